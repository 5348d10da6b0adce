//! The temporary directory of a verification. It can reach hundreds of gigabytes, so a signal must not leave it behind.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process,
    sync::{Mutex, MutexGuard},
    thread,
};

use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

/// After a signal it stays locked until the process exits.
static STATE: Mutex<State> = Mutex::new(State { path: None, has_handler: false });

struct State {
    path: Option<PathBuf>,
    has_handler: bool,
}

fn lock_state() -> MutexGuard<'static, State> {
    STATE.lock().expect("no holder panics")
}

/// The handler lasts as long as the process, because Tokio never restores the default action.
fn spawn_signal_handler() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let _guard = runtime.enter();
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let handle_signal = move || {
        let kind = runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => SignalKind::interrupt(),
                _ = terminate.recv() => SignalKind::terminate(),
            }
        });
        let state = lock_state();
        // The sort's threads may create files until the directory is gone.
        while let Some(Err(error)) = state.path.as_ref().map(fs::remove_dir_all)
            && error.kind() == io::ErrorKind::DirectoryNotEmpty
        {}
        process::exit(128 + kind.as_raw_value())
    };
    thread::Builder::new().name("signal-handler".into()).spawn(handle_signal).map(drop)
}

/// In `TMPDIR`, and deleted when it is dropped, or at SIGINT or SIGTERM. Only one may exist at a time.
pub struct SortDirectory(TempDir);

impl SortDirectory {
    pub fn create() -> io::Result<Self> {
        let mut state = lock_state();
        if !state.has_handler {
            spawn_signal_handler()?;
            state.has_handler = true;
        }
        let directory = TempDir::with_prefix("xalog-verify-")?;
        state.path = Some(directory.path().into());
        Ok(Self(directory))
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    /// Never returns once a signal has begun to delete the files, whose absence would look like a fault of the store.
    pub fn block_if_interrupted() {
        drop(lock_state());
    }
}

impl Drop for SortDirectory {
    fn drop(&mut self) {
        let mut state = lock_state();
        // Under the lock, so that a signal does not end the process during the deletion.
        let _ = state.path.take().map(fs::remove_dir_all);
    }
}
