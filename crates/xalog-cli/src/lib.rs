//! What the command lines of `xalog` and `xalog-harness` share.

pub mod arguments;
pub mod exit_status;
pub mod path_arguments;
pub mod store_selection;

use rustix::{fs::Mode, process::umask};

/// Covers every file that a command or a library creates, except below a default ACL. It must precede the first thread.
pub fn restrict_umask() {
    umask(umask(Mode::RWXO) | Mode::RWXO);
}

/// Runs an asynchronous subcommand on the main thread. One that needs more cores builds its own
/// runtime, for example with `#[tokio::main]` on its `run`.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
