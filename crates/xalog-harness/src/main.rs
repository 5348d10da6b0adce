//! The `xalog-harness` command line.

mod commands;
mod xalog_binary;

use std::{ffi::c_char, process::ExitCode};

use clap::{CommandFactory, FromArgMatches, Parser};
use tikv_jemallocator::Jemalloc;
use xalog_cli::{exit_status::report_error, path_arguments::refuse_urls};

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// The load generators of all published figures ran with these options. jemalloc reads them before `main`.
#[unsafe(export_name = "_rjem_malloc_conf")]
static mut ALLOCATOR_OPTIONS: *const c_char =
    c"narenas:4,background_thread:true,max_background_threads:1,thp:always".as_ptr();

/// Benchmarks and fault injection for xalog.
#[derive(Parser)]
#[command(name = "xalog-harness", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    binary: xalog_binary::XalogBinary,
}

fn main() -> ExitCode {
    xalog_cli::restrict_umask();
    let matches = refuse_urls(CommandLine::command()).get_matches();
    let CommandLine { command, binary } =
        CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    command.run(&binary).map_or_else(|error| report_error(&error), |()| ExitCode::SUCCESS)
}
