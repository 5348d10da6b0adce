use std::{process::ExitCode, time::Instant};

use clap::Parser;
use xalog_simulation::{Campaign, Topology};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL_SEED_COUNT: u64 = 2000;

/// Runs the engine through crash schedules on a simulated disk, and checks it against a model.
#[derive(Parser)]
struct Arguments {
    /// Crash schedules to verify.
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Runs only this seed, and prints every request, reply and fault.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["schedules", "first_seed"])]
    trace: Option<u64>,
    /// Simulates one-sync transactions on three nodes, with an owner that fails and two resolvers.
    #[arg(long)]
    coordinated: bool,
    /// Simulates a group of one to five voters, with pauses, partitions, lost disks, membership changes and backups.
    #[arg(long, conflicts_with_all = ["coordinated"])]
    group: bool,
    /// Reads snapshots, of one node in even seeds and of a fleet in odd ones.
    #[arg(long, conflicts_with_all = ["coordinated", "group"])]
    snapshots: bool,
    /// Runs a group with a consumer of its change feed.
    #[arg(long, conflicts_with_all = ["coordinated", "group", "snapshots"])]
    feed: bool,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value = "1")]
    max_violations: std::num::NonZeroUsize,
}

fn main() -> std::io::Result<ExitCode> {
    let arguments = Arguments::parse();
    let campaign = Campaign {
        seeds: arguments.trace.map_or(arguments.first_seed..u64::MAX, |seed| seed..seed.saturating_add(1)),
        thread_count: arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
        max_schedule_count: arguments.schedules,
        max_violation_count: arguments.max_violations.get(),
        is_traced: arguments.trace.is_some(),
        topology: match arguments {
            Arguments { coordinated: true, .. } => Topology::Coordinated,
            Arguments { group: true, .. } => Topology::Group,
            Arguments { snapshots: true, .. } => Topology::Snapshots,
            Arguments { feed: true, .. } => Topology::Feed,
            _ => Topology::SingleNode,
        },
    };
    if campaign.is_traced {
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).without_time().init();
    }
    let start_time = Instant::now();
    let report = campaign.run_seeds(|report| {
        if report.coverage.get_count("total", "seeds") % PROGRESS_INTERVAL_SEED_COUNT == 0 {
            eprintln!("{} crash schedules after {:.0?}", report.get_schedule_count(), start_time.elapsed());
        }
    });
    print!("{}", report.coverage);
    for (seed, error) in &report.violations {
        println!("\nviolation in seed {seed} (repeat it with --trace {seed}): {error:#}");
    }
    let (schedule_count, violation_count) = (report.get_schedule_count(), report.violations.len());
    println!(
        "\n{schedule_count} crash schedules, {violation_count} violations, {:.1?}",
        start_time.elapsed()
    );
    Ok(if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
