//! The `xalog` command line.

mod allocator;
mod commands;
mod file_system_check;
mod fleet;
mod fleet_summary;
mod linked_directories;
mod log_writer;
mod memory_defaults;
mod narayana;
mod output;
mod private_files;
mod records;
mod removed_arguments;
mod restore_time;
mod sort_directory;
mod transaction_xid;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use xalog_cli::{arguments, exit_status, path_arguments};

/// A storage node whose database is an append-only log and which is an XA participant.
#[derive(Parser)]
#[command(name = "xalog", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    xalog_cli::restrict_umask();
    xalog_index::set_hash_seed(rand::random());
    let matches = path_arguments::refuse_urls(CommandLine::command())
        .try_get_matches()
        .unwrap_or_else(|error| removed_arguments::explain_removed_argument(error).exit());
    match CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()).command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit_status::report_error(&error),
    }
}
