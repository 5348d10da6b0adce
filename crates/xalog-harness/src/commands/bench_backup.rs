use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use xalog_harness::fleet_backup::BackupBench;
use xalog_launcher::command_line::{NodeArguments, create_temporary_directory};

use super::bench::{create_count_parser, parse_positive_duration};

/// One full backup and then incremental ones. Starting over bounds the disk space.
const ROUNDS_PER_FLEET: usize = 4;
const RATE_PER_CLIENT: f64 = 10.0;

/// Back a fleet up under load, restore it, and audit every row
///
/// Prints one JSON object for each round.
#[derive(Args)]
pub struct Arguments {
    /// The number of node processes
    #[arg(long, value_name = "COUNT", default_value_t = 40, value_parser = create_count_parser(146))]
    nodes: usize,
    /// Bookings a second
    #[arg(long, default_value_t = 30_000, value_parser = create_count_parser(1_000_000))]
    rate: usize,
    /// The number of backups, each with its restore and audit
    #[arg(long, value_name = "COUNT", default_value_t = 20, value_parser = create_count_parser(1 << 20))]
    rounds: usize,
    /// How long the load runs before each backup
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_positive_duration)]
    warm_up: Duration,
    /// The parent of the temporary directories [default: $TMPDIR]
    #[arg(long)]
    directory: Option<PathBuf>,
    #[command(flatten)]
    node_arguments: NodeArguments,
}

pub fn run(arguments: Arguments, executable: &Path) -> Result<()> {
    let (rate, mut pauses) = (arguments.rate as f64, Vec::new());
    while pauses.len() < arguments.rounds {
        let directory = create_temporary_directory(arguments.directory.as_deref())?;
        let options =
            arguments.node_arguments.build_cluster_options(executable, directory.path(), arguments.nodes);
        let bench = BackupBench::start_fleet(options, rate, (rate / RATE_PER_CLIENT).ceil() as usize)?;
        for round in (pauses.len() + 1..=arguments.rounds).take(ROUNDS_PER_FLEET) {
            let report = bench.run_round(arguments.warm_up).with_context(|| format!("round {round}"))?;
            writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
            pauses.push(Duration::from_micros(report.backup.pause_us));
        }
    }
    pauses.sort_unstable();
    let round_count = pauses.len();
    eprintln!(
        "All {round_count} audits passed. Pause: median {:.1?}, maximum {:.1?}",
        pauses[round_count / 2],
        pauses[round_count - 1]
    );
    Ok(())
}
