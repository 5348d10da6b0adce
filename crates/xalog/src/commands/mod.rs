//! One module for each subcommand, with its `Arguments` and its `run` function.

mod bench;
mod bench_storage;
mod chaos;
mod cluster;
mod completions;
mod decisions;
mod demo;
mod local_nodes;
mod recover;
mod resolve;
mod rows;
mod storm;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    Get(rows::GetArguments),
    Put(rows::PutArguments),
    Delete(rows::DeleteArguments),
    Scan(rows::ScanArguments),
    Recover(recover::Arguments),
    /// Commit a branch that is in doubt, as a heuristic decision
    ///
    /// This decides one branch in place of its transaction manager. If another branch of the same
    /// transaction is rolled back, the transaction is split.
    Commit(decisions::DecisionArguments),
    /// Roll back a branch; for one that is in doubt, this is a heuristic decision
    ///
    /// This decides one branch in place of its transaction manager. If another branch of the same
    /// transaction is committed, the transaction is split.
    Rollback(decisions::DecisionArguments),
    Forget(decisions::ForgetArguments),
    Resolve(resolve::Arguments),
    Storm(storm::Arguments),
    Chaos(chaos::Arguments),
    ChaosCoordinator(chaos::CoordinatorArguments),
    Cluster(cluster::Arguments),
    Demo(demo::Arguments),
    Bench(Box<bench::Arguments>),
    BenchStorage(bench_storage::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Get(arguments) => block_on(rows::run_get(arguments)),
            Self::Put(arguments) => block_on(rows::run_put(arguments)),
            Self::Delete(arguments) => block_on(rows::run_delete(arguments)),
            Self::Scan(arguments) => block_on(rows::run_scan(arguments)),
            Self::Recover(arguments) => block_on(recover::run(arguments)),
            Self::Commit(arguments) => block_on(decisions::run_commit(arguments)),
            Self::Rollback(arguments) => block_on(decisions::run_rollback(arguments)),
            Self::Forget(arguments) => block_on(decisions::run_forget(arguments)),
            Self::Resolve(arguments) => resolve::run(arguments),
            Self::Storm(arguments) => storm::run(arguments),
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::ChaosCoordinator(arguments) => chaos::run_coordinator(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Demo(arguments) => demo::run(arguments),
            Self::Bench(arguments) => bench::run(*arguments),
            Self::BenchStorage(arguments) => bench_storage::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}

/// Runs an asynchronous subcommand on the main thread. One that needs more cores builds its own
/// runtime, for example with `#[tokio::main]` on its `run`.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
