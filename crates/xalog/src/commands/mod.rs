//! One module for each subcommand, with its `Arguments` and its `run` function.

mod completions;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}

/// Runs an asynchronous subcommand on the main thread. One that needs more cores builds its own
/// runtime, for example with `#[tokio::main]` on its `run`.
#[allow(dead_code)]
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
