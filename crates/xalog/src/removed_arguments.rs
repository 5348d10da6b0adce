//! What to do instead of the commands, flags and variables of earlier releases.

use std::env;

use clap::error::{ContextKind, ContextValue};

use crate::exit_status::ExitStatus;

const CONVERSION_ADVICE: &str = "to convert a node and its mirrors, restart each with `xalog serve --peer` and \
                                 the addresses of the others; see \"Converting mirrors\" in docs/upgrade.md";

const HARNESS_SUBCOMMANDS: [&str; 5] = ["bench", "bench-backup", "bench-storage", "chaos", "storm"];

fn find_replacement(argument: &str) -> Option<&'static str> {
    Some(match argument {
        "mirror" | "--mirror" => {
            "run `xalog serve --peer` on every member of a group, and `xalog init` on one"
        }
        "promote" => "a group elects its leader, and `xalog transfer-leadership` chooses another",
        "add-mirror" => "use `xalog add-member`",
        "drop-mirror" => "use `xalog remove-member` or `xalog replace-member`",
        "--mirrors" | "--mirror-directory" => "use --failover",
        _ => return None,
    })
}

/// Returns any other error unchanged.
pub fn explain_removed_argument(error: clap::Error) -> clap::Error {
    if let Some(ContextValue::String(name)) = error.get(ContextKind::InvalidSubcommand)
        && HARNESS_SUBCOMMANDS.contains(&name.as_str())
    {
        let message = format!(
            "'{name}' has moved; run `xalog-harness {name}` with the same flags\n\n  \
             tip: `cargo install --locked --path crates/xalog-harness` installs it\n"
        );
        return clap::Error::raw(error.kind(), message);
    }
    if let Some(ContextValue::String(argument)) =
        error.get(ContextKind::InvalidSubcommand).or(error.get(ContextKind::InvalidArg))
        && let Some(replacement) = find_replacement(argument)
    {
        let message = format!(
            "'{argument}' was removed with mirror mode; {replacement}\n\n  tip: {CONVERSION_ADVICE}\n"
        );
        return clap::Error::raw(error.kind(), message);
    }
    error
}

/// If the variable were ignored, a disk from before the first mirror would serve alone.
pub fn check_removed_variable() -> anyhow::Result<()> {
    if env::var_os("XALOG_MIRROR").is_some_and(|addresses| !addresses.is_empty()) {
        let message =
            format!("XALOG_MIRROR was removed with mirror mode; set XALOG_PEER instead: {CONVERSION_ADVICE}");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    Ok(())
}
