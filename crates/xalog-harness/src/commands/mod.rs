//! One module for each subcommand, with its `Arguments` and its `run` function.

mod bench;
mod bench_backup;
mod bench_storage;
mod chaos;
mod storm;

use crate::xalog_binary::XalogBinary;

#[derive(clap::Subcommand)]
pub enum Command {
    Bench(Box<bench::Arguments>),
    BenchBackup(bench_backup::Arguments),
    BenchStorage(bench_storage::Arguments),
    Chaos(chaos::Arguments),
    ChaosCoordinator(chaos::CoordinatorArguments),
    Storm(storm::Arguments),
}

impl Command {
    pub fn run(self, binary: &XalogBinary) -> anyhow::Result<()> {
        match self {
            Self::Bench(arguments) => bench::run(*arguments, binary),
            Self::BenchBackup(arguments) => bench_backup::run(arguments, &binary.find_path()?),
            Self::BenchStorage(arguments) => bench_storage::run(arguments, &binary.find_path()?),
            Self::Chaos(arguments) => chaos::run(arguments, binary),
            Self::ChaosCoordinator(arguments) => chaos::run_coordinator(arguments),
            Self::Storm(arguments) => storm::run(arguments, &binary.find_path()?),
        }
    }
}
