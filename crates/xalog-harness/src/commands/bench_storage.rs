use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use xalog_cli::arguments::parse_size;
use xalog_harness::{
    bench::dataset::LOAD_BATCH_BYTES,
    machine::Machine,
    storage_benchmarks::{
        ScenarioContext,
        figures::Figures,
        large_store::{LoadOptions, StoreOptions, measure_large_store},
        memory::{MemoryOptions, measure_memory},
        operations::{OperationCase, OperationOptions, measure_operation},
        outcomes::{XidStyle, measure_outcomes},
        restart::{ROW_BYTES_PER_SMALL_SEGMENT, RestartOptions, measure_many_files, measure_restart},
        space::{self, StalledOptions},
    },
};
use xalog_launcher::command_line::{NodeArguments, create_temporary_directory, run_until_signal};

use super::bench::{create_count_parser, parse_positive_duration, parse_rate};

/// Measure one node's restart time, memory, disk use, cleaning, or other kinds of request
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    /// Where to create the temporary directory [default: $TMPDIR]
    #[arg(long, global = true)]
    directory: Option<PathBuf>,
    /// Print each result as one line of JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    node_arguments: NodeArguments,
}

#[derive(Subcommand)]
enum Scenario {
    /// Restart time after a crash under load, late in the checkpoint cycle
    Restart {
        #[arg(long, value_name = "SIZE", default_value = "400MB", value_parser = parse_size)]
        data_size: u64,
        #[command(flatten)]
        crash: CrashArguments,
    },
    /// Restart time as the data grows
    Growth {
        #[arg(long, value_name = "SIZE,...", default_value = "200MB,2GB,20GB", value_delimiter = ',', value_parser = parse_size)]
        data_sizes: Vec<u64>,
        #[command(flatten)]
        crash: CrashArguments,
    },
    /// Restart time with as many files as a store of 2 TB has, made small
    ManyFiles {
        #[arg(long, value_name = "COUNT", default_value_t = 45_000, value_parser = create_count_parser(1 << 20))]
        segment_count: usize,
        #[arg(long, value_name = "COUNT", default_value_t = 1500, value_parser = create_count_parser(1 << 20))]
        table_count: usize,
        #[command(flatten)]
        crash: CrashArguments,
    },
    /// Memory and disk reads of larger-than-memory.toml, at several sizes
    Memory {
        #[arg(long, value_name = "COUNT,...", default_value = "4000000,40000000", value_delimiter = ',')]
        row_counts: Vec<u64>,
        /// Branches that stay prepared
        #[arg(long, value_name = "COUNT", default_value_t = 5000)]
        prepared: u64,
        #[arg(long, value_name = "COUNT", default_value_t = 384, value_parser = create_count_parser(1 << 20))]
        concurrency: usize,
        /// Of the warm-up, and of the measurement
        #[arg(long, default_value = "15s", value_parser = parse_positive_duration)]
        duration: Duration,
    },
    /// Device I/O for each branch and restart time, in a generated store of up to terabytes
    LargeStore {
        #[command(flatten)]
        store: StoreArguments,
        /// Branches a second
        #[arg(long, default_value = "2250", value_parser = parse_rate)]
        rate: f64,
        #[arg(long, default_value = "30s", value_parser = parse_positive_duration)]
        warm_up: Duration,
        #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
        duration: Duration,
        /// Run a group of three
        #[arg(long)]
        group: bool,
        /// Release no outcome, as a JTA manager does
        #[arg(long)]
        retain_outcomes: bool,
    },
    /// Only generate the store of large-store, and keep it
    Generate {
        data_directory: PathBuf,
        #[command(flatten)]
        store: StoreArguments,
    },
    /// Log space and write amplification in the steady state
    Space {
        #[arg(long, value_name = "SIZE", default_value = "2GB", value_parser = parse_size)]
        live_size: u64,
        #[arg(long, value_name = "SIZE", default_value = "12GB", value_parser = parse_written_size)]
        written_size: u64,
        /// One run for each skew of the key choice
        #[arg(long, value_name = "THETA,...", default_value = "0,0.7", value_delimiter = ',')]
        key_zipf_thetas: Vec<f64>,
    },
    /// Disk use and restart time with and without branches that stay in doubt
    Stalled {
        #[arg(long, value_name = "SIZE", default_value = "400MB", value_parser = parse_size)]
        live_size: u64,
        #[arg(long, value_name = "SIZE", default_value = "75GB", value_parser = parse_written_size)]
        written_size: u64,
        /// Of the rewritten rows; larger values write the same volume sooner
        #[arg(long, value_name = "SIZE", default_value = "4KiB", value_parser = parse_size)]
        value_size: u64,
        /// Branches that stay prepared
        #[arg(long, value_name = "COUNT", default_value_t = 5000)]
        prepared: u64,
        /// Crash the node under the log traffic of this many ordinary branches a second
        #[arg(long, default_value = "22500", value_parser = parse_rate)]
        rate: f64,
        /// Of each node in each of eight rounds
        #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = create_count_parser(1000))]
        crashes: usize,
    },
    /// Disk use under traffic that deletes what it inserts
    Deletes {
        #[arg(long, value_name = "SIZE", default_value = "4GB", value_parser = parse_written_size)]
        written_size: u64,
    },
    /// Space, memory and throughput with outcomes that are never released
    Outcomes {
        #[arg(long, default_value_t = 100_000_000, value_parser = create_count_parser(1 << 30))]
        count: usize,
        #[arg(
            long,
            value_enum,
            value_name = "STYLE,...",
            default_value = "narayana,random",
            value_delimiter = ','
        )]
        xid_styles: Vec<XidStyle>,
        /// Of each throughput measurement
        #[arg(long, default_value = "10s", value_parser = parse_positive_duration)]
        duration: Duration,
    },
    /// Disk use while the coordinator releases outcomes around a stalled transaction
    ReleasedOutcomes {
        #[arg(long, default_value_t = 20_000_000, value_parser = create_count_parser(1 << 40))]
        count: usize,
    },
    /// Latency at a fixed rate, before and while the cleaner runs
    Cleaning {
        #[arg(long, value_name = "SIZE", default_value = "2GB", value_parser = parse_written_size)]
        live_size: u64,
        /// Branches a second
        #[arg(long, default_value = "22500", value_parser = parse_rate)]
        rate: f64,
        #[arg(long, default_value = "120s", value_parser = parse_positive_duration)]
        duration: Duration,
    },
    /// Throughput and latency of each kind of request
    Operations {
        /// The cases to run [default: all]
        #[arg(value_enum)]
        cases: Vec<OperationCase>,
        #[arg(long, value_name = "SIZE", default_value = "424MB", value_parser = parse_size)]
        data_size: u64,
        /// Of each case
        #[arg(long, default_value = "5s", value_parser = parse_positive_duration)]
        duration: Duration,
        #[arg(long, value_name = "COUNT", default_value_t = 512, value_parser = create_count_parser(1 << 16))]
        concurrency: usize,
        /// Prepared branches for the case recover, and range locks for the case range-locks
        #[arg(long, value_name = "COUNT", default_value_t = 100_000)]
        prepared: u64,
    },
}

#[derive(Args)]
struct StoreArguments {
    /// Live rows with scattered keys; dead values add 39%
    #[arg(long, value_name = "COUNT", default_value_t = 500_000, value_parser = create_count_parser(1 << 34))]
    rows: usize,
    #[arg(long, value_name = "BYTES", default_value_t = 24, value_parser = clap::value_parser!(u16).range(9..=1024))]
    key_size: u16,
    #[arg(long, value_name = "BYTES", default_value_t = 400, value_parser = create_count_parser(8 << 10))]
    value_size: usize,
    /// Further live data in sparse segments, which take 1.4 GB for each TB
    #[arg(long, value_name = "SIZE", default_value = "0", value_parser = parse_size)]
    sparse_size: u64,
    /// The dead values are deleted rows with tombstones, instead of overwritten ones
    #[arg(long)]
    deletes: bool,
    /// Retained outcomes in each segment
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    segment_outcomes: u16,
}

impl StoreArguments {
    fn build_options(&self) -> StoreOptions {
        StoreOptions {
            row_count: self.rows as u64,
            key_length: self.key_size.into(),
            value_length: self.value_size as u32,
            sparse_bytes: self.sparse_size,
            has_deletes: self.deletes,
            outcomes_per_segment: self.segment_outcomes.into(),
        }
    }
}

#[derive(Args)]
struct CrashArguments {
    /// Branches a second
    #[arg(long, default_value = "22500", value_parser = parse_rate)]
    rate: f64,
    /// Saturate the node instead
    #[arg(long, conflicts_with = "rate")]
    saturate: bool,
    /// Branches that stay prepared
    #[arg(long, value_name = "COUNT", default_value_t = 5000)]
    prepared: u64,
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = create_count_parser(1000))]
    crashes: usize,
    /// How long to watch latency after each restart
    #[arg(long, default_value = "12s", value_parser = parse_positive_duration)]
    observation_time: Duration,
    /// Crash with SIGKILL and evict the page cache. A power loss, the default, needs root
    #[arg(long)]
    no_power_loss: bool,
    /// Also report throughput and p99 for every 100 ms
    #[arg(long)]
    timeline: bool,
}

impl CrashArguments {
    fn build_options(&self, data_bytes: u64) -> RestartOptions {
        RestartOptions {
            data_bytes,
            prepared_count: self.prepared,
            rate: (!self.saturate).then_some(self.rate),
            crash_count: self.crashes,
            observation_time: self.observation_time,
            is_power_loss: !self.no_power_loss,
            has_timeline: self.timeline,
        }
    }
}

fn parse_written_size(text: &str) -> Result<u64, String> {
    Some(parse_size(text)?).filter(|size| *size > 0).ok_or_else(|| "expected a size above zero".into())
}

#[tokio::main]
pub async fn run(arguments: Arguments, executable: &Path) -> Result<()> {
    let directory = create_temporary_directory(arguments.directory.as_deref())?;
    let cluster_options = arguments.node_arguments.build_cluster_options(executable, directory.path(), 1);
    let context =
        ScenarioContext { cluster_options, load_batch_bytes: LOAD_BATCH_BYTES, is_json: arguments.json };
    context.report_figures(
        Figures::new("machine").add_value("machine", Machine::measure(directory.path())?.to_string()),
    )?;
    run_until_signal(run_scenario(context, arguments.scenario)).await
}

async fn run_scenario(context: ScenarioContext, scenario: Scenario) -> Result<()> {
    match scenario {
        Scenario::Restart { data_size, crash } => {
            measure_restart(&context, &crash.build_options(data_size)).await?
        }
        Scenario::Growth { data_sizes, crash } => {
            for data_size in data_sizes {
                measure_restart(&context, &crash.build_options(data_size)).await?;
            }
        }
        Scenario::ManyFiles { segment_count, table_count, crash } => {
            let options = crash.build_options(segment_count as u64 * ROW_BYTES_PER_SMALL_SEGMENT);
            measure_many_files(&context, &options, table_count as u64).await?;
        }
        Scenario::Memory { row_counts, prepared, concurrency, duration } => {
            measure_memory(
                &context,
                &MemoryOptions { row_counts, prepared_count: prepared, concurrency, duration },
            )
            .await?;
        }
        Scenario::LargeStore { store, rate, warm_up, duration, group, retain_outcomes } => {
            let options =
                LoadOptions { rate, warm_up, duration, is_group: group, retains_outcomes: retain_outcomes };
            measure_large_store(&context, &store.build_options(), &options).await?;
        }
        Scenario::Generate { data_directory, store } => {
            context.report_figures(store.build_options().generate_store(&data_directory).await?)?;
        }
        Scenario::Space { live_size, written_size, key_zipf_thetas } => {
            for theta in key_zipf_thetas {
                space::measure_space(&context, live_size, written_size, theta).await?;
            }
        }
        Scenario::Stalled { live_size, written_size, value_size, prepared, rate, crashes } => {
            let options = StalledOptions {
                live_bytes: live_size,
                written_bytes: written_size,
                value_bytes: value_size as usize,
                stalled_count: prepared,
                rate,
                crash_count: crashes,
            };
            space::measure_stalled_branches(&context, &options).await?;
        }
        Scenario::Deletes { written_size } => space::measure_deletes(&context, written_size).await?,
        Scenario::Outcomes { count, xid_styles, duration } => {
            for style in xid_styles {
                measure_outcomes(&context, style, count as u64, duration).await?;
            }
        }
        Scenario::ReleasedOutcomes { count } => {
            space::measure_released_outcomes(&context, count as u64).await?
        }
        Scenario::Cleaning { live_size, rate, duration } => {
            space::measure_cleaning(&context, live_size, rate, duration).await?
        }
        Scenario::Operations { cases, data_size, duration, concurrency, prepared } => {
            let options =
                OperationOptions { data_bytes: data_size, duration, concurrency, prepared_count: prepared };
            for case in if cases.is_empty() { OperationCase::value_variants() } else { &cases } {
                measure_operation(&context, *case, &options).await?;
            }
        }
    }
    Ok(())
}
