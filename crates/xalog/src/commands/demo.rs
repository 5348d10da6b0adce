mod freight;
mod steps;

use std::{env, path::PathBuf};

use clap::Args;
use xalog_launcher::command_line::{create_temporary_directory, run_until_signal};

use self::steps::run_demo;

/// Run bookings on three nodes, fail one over, kill one between the two phases, and check the results
#[derive(Args)]
pub struct Arguments {
    /// Where to create the temporary directory [default: $TMPDIR]
    #[arg(long)]
    directory: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = create_temporary_directory(arguments.directory.as_deref())?;
    super::block_on(run_until_signal(run_demo(&env::current_exe()?, directory.path())))
}
