use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use clap::Args;
use xalog_cli::exit_status::ExitStatus;
use xalog_harness::{
    storm::{Crash, StormOptions, run_storm},
    workload::Workload,
};
use xalog_launcher::command_line::{NodeArguments, create_temporary_directory, run_until_signal};

use super::bench::{create_count_parser, parse_positive_duration, parse_rate};

/// Crash half of a loaded cluster with branches in doubt, and time their resolution
#[derive(Args)]
pub struct Arguments {
    /// The workload file; the second half of its nodes crashes
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    #[arg(long, value_enum, default_value_t = Crash::PowerLoss)]
    crash: Crash,
    /// Freeze the nodes for this long first; a machine without power closes no connection
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    silence: Option<Duration>,
    /// Branches in doubt on each node that crashes
    #[arg(long, value_name = "COUNT", default_value_t = 5000, value_parser = create_count_parser(100_000))]
    prepared: usize,
    /// Crash the nodes and their coordinator again during the resolution
    #[arg(long)]
    second_crash: bool,
    /// Bookings a second: half on the surviving nodes alone, half on all nodes
    #[arg(long, default_value = "10000", value_parser = parse_rate)]
    rate: f64,
    /// How long to measure before the crash, and again after the resolution
    #[arg(long, default_value = "5s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Keep the files in a temporary directory under this one [default: $TMPDIR]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Keep the nodes that crash under this directory, so that the survivors can have another disk
    #[arg(long)]
    rack_directory: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node_arguments: NodeArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments, executable: &Path) -> Result<()> {
    let refuse_arguments =
        |error: anyhow::Error| ExitStatus::InvalidArgument.with_message(format!("{error:#}"));
    let workload = Workload::read_file(&arguments.workload).map_err(refuse_arguments)?;
    let directory = create_temporary_directory(arguments.directory.as_deref())?;
    let rack_directory = arguments
        .rack_directory
        .as_deref()
        .map(|parent| create_temporary_directory(Some(parent)))
        .transpose()?;
    let options = StormOptions {
        cluster: arguments.node_arguments.build_cluster_options(
            executable,
            directory.path(),
            workload.node_count,
        ),
        workload,
        directory: directory.path().into(),
        rack_directory: rack_directory.as_ref().map(|directory| directory.path().into()),
        crash: arguments.crash,
        silence: arguments.silence.unwrap_or_default(),
        prepared_count_per_node: arguments.prepared,
        has_second_crash: arguments.second_crash,
        bookings_per_second: arguments.rate,
        steady_duration: arguments.duration,
    };
    options.validate().map_err(refuse_arguments)?;
    let report = run_until_signal(run_storm(&options)).await?;
    println!("{}", if arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
