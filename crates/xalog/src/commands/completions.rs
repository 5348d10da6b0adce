use std::io::{self, Write};

use clap::{Args, CommandFactory};
use clap_complete::Shell;

/// Print a shell completion script
#[derive(Args)]
pub struct Arguments {
    shell: Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // `generate` panics when its writer fails, as standard output does behind a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::CommandLine::command(), "xalog", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
