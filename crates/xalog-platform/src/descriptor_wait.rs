//! Turns a lack of file descriptors into a delay for the opens that writes need.
//!
//! Such an open fails before it has any effect, so unlike a write or a sync it is safe to repeat.

use std::{
    fs, io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use rustix::io::Errno;

const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// A lack that lasts this long is a leak or a wrong limit. The error then stops the node, whose exit
/// frees its descriptors.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Blocks while the process or the machine has no free file descriptor.
pub fn open_with_retries(options: &fs::OpenOptions, path: &Path) -> io::Result<fs::File> {
    wait_for_descriptor(path, || options.open(path))
}

/// [`open_with_retries`] for any way to `open` the path.
pub fn wait_for_descriptor<T>(path: &Path, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut deadline = None;
    loop {
        match open() {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                let deadline = *deadline.get_or_insert_with(|| {
                    tracing::warn!(%error, ?path, "waiting up to {TIMEOUT:?} for a free file descriptor");
                    Instant::now() + TIMEOUT
                });
                if Instant::now() >= deadline {
                    return Err(error);
                }
                thread::sleep(RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}
