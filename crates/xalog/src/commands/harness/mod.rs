//! The subcommands that start local nodes to demonstrate, measure or test them. A production build omits them.

mod bench;
mod bench_backup;
mod bench_storage;
mod chaos;
mod cluster;
mod demo;
mod local_nodes;
mod storm;

use super::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    Storm(storm::Arguments),
    Chaos(chaos::Arguments),
    ChaosCoordinator(chaos::CoordinatorArguments),
    Cluster(cluster::Arguments),
    Demo(demo::Arguments),
    Bench(Box<bench::Arguments>),
    BenchBackup(bench_backup::Arguments),
    BenchStorage(bench_storage::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Storm(arguments) => storm::run(arguments),
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::ChaosCoordinator(arguments) => chaos::run_coordinator(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Demo(arguments) => demo::run(arguments),
            Self::Bench(arguments) => bench::run(*arguments),
            Self::BenchBackup(arguments) => bench_backup::run(arguments),
            Self::BenchStorage(arguments) => bench_storage::run(arguments),
        }
    }
}
