//! `xalog-harness chaos`, and the hidden subcommand that its coordinator processes run.

use std::{
    future,
    io::{self, BufWriter, Write},
    ops::ControlFlow,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::Args;
use indicatif::ProgressBar;
use xalog_cli::{
    arguments::{parse_duration, parse_size, split_endpoint_list},
    exit_status::ExitStatus,
};
use xalog_engine::ownership::{LOST_AND_FOUND_NAME, check_entries};
use xalog_harness::{
    chaos::{ChaosOptions, FaultKind, HISTORY_FILE_NAME, Nodes, run_chaos, run_coordinator_load},
    history::{History, checker::check_history, read_events},
};
use xalog_launcher::{
    cluster::group::GroupSize,
    command_line::{create_temporary_directory, run_until_signal},
};
use xalog_platform::file_system::OsFileSystem;

use super::bench::{create_count_parser, parse_rate};
use crate::xalog_binary::XalogBinary;

/// Run a cluster under load and random faults, and check what its clients saw
#[derive(Args)]
pub struct Arguments {
    /// The kinds of faults [default: all that apply and need no root]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', value_enum)]
    faults: Vec<FaultKind>,
    /// Every kind of fault that applies, power loss included (needs root)
    #[arg(long, conflicts_with = "faults")]
    all_faults: bool,
    /// Inject at least this many faults
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    fault_count: usize,
    /// Run for at least this long
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    duration: Duration,
    /// Faults in progress at a time
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = create_count_parser(100))]
    concurrent_faults: usize,
    /// Determines the faults and the operations, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Number of nodes to start
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = create_count_parser(100))]
    nodes: usize,
    /// Make each node a group with automatic failover
    #[arg(long, conflicts_with = "endpoints")]
    failover: bool,
    #[command(flatten)]
    group_size: GroupSize,
    /// Use these running nodes, whose stores must be empty, instead of starting any
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["nodes", "segment_size", "cache_size", "serve_arguments"])]
    endpoints: Vec<String>,
    /// Number of coordinator processes
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = create_count_parser(100))]
    coordinators: usize,
    /// Transactions that the coordinators start each second, at most
    #[arg(long, default_value = "1000", value_parser = parse_rate)]
    rate: f64,
    /// Small segments keep the cleaner and the checkpoints busy
    #[arg(long, value_name = "SIZE", default_value = "256KiB", value_parser = parse_size)]
    segment_size: u64,
    /// A small cache makes reads go to the disk
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = parse_size)]
    cache_size: u64,
    /// An empty directory for the history, data and logs [default: a temporary one, kept on failure]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Check a saved history instead of running
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
    /// Print a saved history, one event a line, instead of running
    #[arg(long, value_name = "FILE", exclusive = true)]
    print: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// A further argument for each `xalog serve`
    #[arg(long = "serve-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    serve_arguments: Vec<String>,
}

#[derive(Args)]
#[command(hide = true)]
pub struct CoordinatorArguments {
    load_json: String,
}

pub fn run(arguments: Arguments, binary: &XalogBinary) -> Result<()> {
    if let Some(path) = &arguments.print {
        return print_history(path);
    }
    if let Some(path) = &arguments.check {
        let report = check_history(&History::load(path)?);
        println!("{}", if arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
        ensure!(report.is_valid(), "the history {path:?} violates a guarantee");
        return Ok(());
    }

    let nodes = if arguments.endpoints.is_empty() {
        let sizes = [
            format!("--segment-size={}", arguments.segment_size),
            format!("--cache-size={}", arguments.cache_size),
        ];
        Nodes::Local {
            executable: binary.find_path()?,
            count: arguments.nodes,
            group_size: arguments.failover.then_some(arguments.group_size),
            serve_arguments: [&sizes, &arguments.serve_arguments[..]].concat(),
        }
    } else {
        Nodes::Remote { endpoints: split_endpoint_list(&arguments.endpoints) }
    };
    let mut fault_kinds = arguments.faults;
    if fault_kinds.is_empty() {
        fault_kinds
            .extend(nodes.list_fault_kinds().filter(|kind| arguments.all_faults || !kind.needs_root()));
    }
    let mut temporary_directory = None;
    let directory = match arguments.directory {
        Some(directory) => {
            // The faults delete and damage the stores in it.
            check_entries(&OsFileSystem, &directory, |name| name != LOST_AND_FOUND_NAME)?;
            directory
        }
        None => temporary_directory.insert(create_temporary_directory(None)?).path().into(),
    };
    let options = ChaosOptions {
        coordinator_executable: std::env::current_exe()?,
        directory,
        nodes,
        coordinator_count: arguments.coordinators,
        transactions_per_second: arguments.rate,
        fault_kinds,
        fault_count: arguments.fault_count,
        duration: arguments.duration,
        concurrent_fault_count: arguments.concurrent_faults,
        seed: arguments.seed.unwrap_or_else(|| rand::random::<u32>().into()),
    };
    options.validate().map_err(|error| ExitStatus::InvalidArgument.with_message(error))?;
    let kind_names: Vec<String> = options.fault_kinds.iter().map(FaultKind::to_string).collect();
    eprintln!("seed {}, directory {:?}, faults {}", options.seed, options.directory, kind_names.join(","));

    let progress = ProgressBar::new(options.fault_count as u64);
    // The run has to end by itself, to unmount its volumes.
    let signal_handler = thread::spawn(|| xalog_cli::block_on(run_until_signal(future::pending())));
    let report = run_chaos(&options, &|fault_count| {
        progress.set_position(fault_count as u64);
        if signal_handler.is_finished() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    progress.finish_and_clear();
    println!("{}", if arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
    temporary_directory.iter_mut().for_each(|directory| directory.disable_cleanup(!report.check.is_valid()));
    let history_path = options.directory.join(HISTORY_FILE_NAME);
    ensure!(report.check.is_valid(), "the history {history_path:?} violates a guarantee; --print shows it");
    Ok(())
}

pub fn run_coordinator(arguments: CoordinatorArguments) -> Result<()> {
    xalog_cli::block_on(run_coordinator_load(serde_json::from_str(&arguments.load_json)?))
}

fn print_history(path: &Path) -> Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    read_events(path, |index, event| Ok(writeln!(output, "{index} {event}")?))?;
    Ok(output.flush()?)
}
