use std::{
    env,
    ffi::OsString,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    process::{self, Command},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, builder::RangedU64ValueParser};
use serde::{Deserialize, Serialize};
use xalog_cli::{
    arguments::{TlsArguments, parse_duration, split_endpoint_list},
    exit_status::ExitStatus,
};
use xalog_harness::{
    bench::{
        Bench, BenchOptions,
        booking_runner::Mode,
        generator_processes::GeneratorProcesses,
        group::GroupOptions,
        load::{LoadOptions, Pace, estimate_cores_per_thread},
        report::BenchReport,
    },
    interrupts::find_disk_interrupt_cpu,
    machine::Machine,
    workload::Workload,
};
use xalog_launcher::{
    cluster::{LocalCluster, group::GroupSize},
    command_line::{NodeArguments, create_temporary_directory, run_until_signal},
    process::CpuList,
};

use crate::xalog_binary::XalogBinary;

const REMOTE_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A local node's exit is noticed at once, so this only has to cover its recovery.
const LOCAL_CONNECT_TIMEOUT: Duration = Duration::from_secs(3600);

/// Load a workload's rows, run its bookings, and audit every row
#[derive(Args)]
pub struct Arguments {
    /// The workload file; workloads/ has examples
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// How long to measure, after the warm-up
    #[arg(long, default_value = "30s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// How long to run before measuring
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    warm_up: Duration,
    /// Open loop: start this many bookings a second
    #[arg(long, conflicts_with = "concurrency", value_parser = parse_rate)]
    rate: Option<f64>,
    /// Closed loop: keep this many bookings in flight
    #[arg(long, value_name = "COUNT", default_value_t = 64, value_parser = create_count_parser(1 << 20))]
    concurrency: usize,
    #[arg(long, value_enum, default_value_t = Mode::OneShot)]
    mode: Mode,
    /// A different workload on the same rows: add to a row with a field update, and read only its stable bytes
    #[arg(long)]
    field_updates: bool,
    /// Give a booking up after this time, and count a later commit as late
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_positive_duration)]
    deadline: Duration,
    /// Divide the load among this many processes that share no state
    #[arg(long, value_name = "COUNT", default_value_t = 1, conflicts_with = "group", value_parser = create_count_parser(256))]
    processes: usize,
    /// Keep all files here, and reuse the rows of an earlier run [default: a temporary directory]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Use these nodes instead of starting any; writes keys that start with "xb/"
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', conflicts_with = "NodeArguments")]
    endpoints: Vec<String>,
    /// Make each node a group with automatic failover
    #[arg(long, conflicts_with = "endpoints")]
    failover: bool,
    #[command(flatten)]
    member_counts: GroupSize,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Coordinators in each process, each with its own log, thread and streams [default: by load]
    #[arg(long, value_name = "COUNT", value_parser = create_count_parser(256))]
    coordinators: Option<usize>,
    /// Streams from each coordinator to each node; each runs on one thread of the node at a time
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = create_count_parser(64))]
    streams_per_node: usize,
    /// With --rate: further bookings queue while their latency runs [default: the rate, 256 to 65536]
    #[arg(long, value_name = "COUNT", requires = "rate", value_parser = create_count_parser(1 << 20))]
    max_in_flight: Option<usize>,
    /// Run the load generator on these CPUs, such as 8-23
    #[arg(long, value_name = "LIST")]
    generator_cpus: Option<CpuList>,
    /// Join the other processes that use this new name and the same endpoints, as one run
    #[arg(long, value_name = "NAME", requires_all = ["group_size", "endpoints"])]
    group: Option<String>,
    /// The number of processes in the group
    #[arg(long, value_name = "COUNT", requires = "group", value_parser = create_count_parser(1000))]
    group_size: Option<usize>,
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<ProcessSetup>(text))]
    process_setup: Option<ProcessSetup>,
    #[command(flatten)]
    node_arguments: NodeArguments,
    #[command(flatten)]
    tls: TlsArguments,
}

/// What the first process determines for a run. Its children get this after its own arguments.
#[derive(Clone, Serialize, Deserialize)]
struct ProcessSetup {
    process_index: usize,
    workload: Workload,
    endpoints: Vec<String>,
    /// Unlike a `PathBuf`, it is serializable when it is not UTF-8.
    directory: OsString,
    machine: Machine,
    coordinator_count: usize,
    group: Option<GroupOptions>,
}

pub fn create_count_parser(max_count: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=max_count)
}

pub fn parse_rate(text: &str) -> Result<f64> {
    text.parse()
        .ok()
        .filter(|rate| (0.001..=1e8).contains(rate))
        .context("expected a number from 0.001 to 100000000")
}

pub fn parse_positive_duration(text: &str) -> Result<Duration> {
    Some(parse_duration(text)?)
        .filter(|duration| !duration.is_zero())
        .context("expected a duration above zero")
}

pub fn run(arguments: Arguments, binary: &XalogBinary) -> Result<()> {
    if let Some(setup) = &arguments.process_setup {
        arguments.apply_generator_cpus(find_default_cpus(Path::new(&setup.directory)))?;
        // The parent has the same report, and prints it.
        return run_bench(arguments.build_bench_options(setup, None)?, None, None).map(drop);
    }
    let workload = Workload::read_file(&arguments.workload)
        .and_then(|mut workload| {
            workload.field_updates |= arguments.field_updates;
            workload.validate().map(|()| workload)
        })
        .map_err(|error| ExitStatus::InvalidArgument.with_message(format!("{error:#}")))?;
    let temporary_directory;
    let directory = if let Some(directory) = &arguments.directory {
        fs::create_dir_all(directory).with_context(|| format!("cannot create --directory {directory:?}"))?;
        directory
    } else {
        temporary_directory = create_temporary_directory(None)?;
        temporary_directory.path()
    };
    let machine = Machine::measure(directory)?;
    let default_cpus = find_default_cpus(directory);
    let start_cluster = || {
        let mut options = arguments.node_arguments.build_cluster_options(
            &binary.find_path()?,
            directory,
            workload.node_count,
        );
        options.cores_per_thread = estimate_cores_per_thread(&workload);
        options.has_failover = arguments.failover;
        options.group_size = arguments.member_counts;
        options.cpu_list = options.cpu_list.or(default_cpus);
        LocalCluster::start(&options)
    };
    let cluster = arguments.endpoints.is_empty().then(start_cluster).transpose()?;
    // After the nodes have started, so that they do not inherit it, and before any runtime thread has.
    arguments.apply_generator_cpus(default_cpus)?;
    let remote_endpoints = || split_endpoint_list(&arguments.endpoints);
    let setup = ProcessSetup {
        process_index: 0,
        coordinator_count: arguments.build_load_options().get_coordinator_count(&workload),
        workload,
        endpoints: cluster.as_ref().map_or_else(remote_endpoints, LocalCluster::get_endpoints),
        directory: directory.into(),
        machine,
        group: arguments.build_group_options()?,
    };
    let options = arguments.build_bench_options(&setup, cluster.as_ref())?;
    let children =
        (arguments.processes > 1).then(|| spawn_children(&setup, arguments.processes)).transpose()?;
    let report = run_bench(options, cluster, children)?;
    if arguments.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(io::stdout(), "\n{report}")?;
    }
    ensure!(report.audit_passed, "the audit failed: {}", report.audit.errors[0].escape_debug());
    Ok(())
}

fn find_default_cpus(directory: &Path) -> Option<CpuList> {
    find_disk_interrupt_cpu(directory).and_then(CpuList::from_current_thread_without)
}

fn spawn_children(setup: &ProcessSetup, process_count: usize) -> Result<GeneratorProcesses> {
    let mut children = GeneratorProcesses::default();
    for process_index in 1..process_count {
        let child_setup = serde_json::to_string(&ProcessSetup { process_index, ..setup.clone() })?;
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args_os().skip(1)).args(["--process-setup", &child_setup]);
        let log_path = Path::new(&setup.directory).join(format!("generator-{process_index}.log"));
        children.spawn_process(command, log_path)?;
    }
    Ok(children)
}

/// `children` is dropped before `cluster`, so they can still deliver their decisions.
#[tokio::main]
async fn run_bench(
    options: BenchOptions,
    mut cluster: Option<LocalCluster>,
    mut children: Option<GeneratorProcesses>,
) -> Result<BenchReport> {
    let mut run_phases = async |bench: &Bench| {
        let Some(children) = &mut children else { return bench.run_phases().await };
        let (report, ()) = tokio::try_join!(bench.run_phases(), children.wait_for_exits())?;
        bench.delete_group_rows().await?;
        Ok(report)
    };
    if let Some(cluster) = &mut cluster {
        return tokio::select! {
            error = cluster.wait_for_failure() => Err(error),
            result = run_until_signal(async { run_phases(&Bench::connect(options).await?).await }) => result,
        };
    }
    let bench = Bench::connect(options).await?;
    let result = run_until_signal(run_phases(&bench)).await;
    if result.is_err()
        && let Err(error) = run_until_signal(bench.roll_back_stalled_branches()).await
    {
        eprintln!("the stalled branches stay in doubt until the next run: {error:#}");
    }
    result
}

impl Arguments {
    fn apply_generator_cpus(&self, default_cpus: Option<CpuList>) -> Result<()> {
        let Some(cpu_list) = self.generator_cpus.or(default_cpus) else { return Ok(()) };
        cpu_list.apply_to_current_thread().context("cannot apply --generator-cpus")
    }

    fn build_group_options(&self) -> Result<Option<GroupOptions>> {
        if self.processes > 1 {
            let name = format!("processes-{}-{}", process::id(), UNIX_EPOCH.elapsed()?.as_nanos());
            return Ok(Some(GroupOptions { name, size: self.processes }));
        }
        Ok(self.group.clone().zip(self.group_size).map(|(name, size)| GroupOptions { name, size }))
    }

    fn build_load_options(&self) -> LoadOptions {
        let pace = self.rate.map_or(Pace::Concurrency(self.concurrency), Pace::Rate);
        LoadOptions {
            mode: self.mode,
            warm_up: self.warm_up,
            deadline: self.deadline,
            process_count: self.processes,
            coordinator_count: self.coordinators,
            streams_per_node: self.streams_per_node,
            max_in_flight: self.max_in_flight,
            ..LoadOptions::new(pace, self.duration)
        }
    }

    fn build_bench_options(
        &self,
        setup: &ProcessSetup,
        cluster: Option<&LocalCluster>,
    ) -> Result<BenchOptions> {
        let ProcessSetup { process_index, workload, endpoints, directory, machine, coordinator_count, group } =
            setup.clone();
        let load = LoadOptions {
            process_index,
            coordinator_count: Some(coordinator_count),
            tls: self.tls.get_files().map(|files| files.read_options()).transpose()?,
            ..self.build_load_options()
        };
        Ok(BenchOptions {
            workload,
            endpoints,
            directory: directory.into(),
            machine,
            load,
            node_process_ids: cluster.map(LocalCluster::get_process_ids).unwrap_or_default(),
            connect_timeout: if self.endpoints.is_empty() {
                LOCAL_CONNECT_TIMEOUT
            } else {
                REMOTE_CONNECT_TIMEOUT
            },
            group,
        })
    }
}
