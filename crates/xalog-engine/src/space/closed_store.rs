//! The reserve of a directory whose engine is not open.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use xalog_log::LogError;
use xalog_platform::Environment;

use super::{
    Reserve,
    reserved_file_system::{ReservedFileSystem, VOTE_RESERVE_BYTES},
};
use crate::format::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME};

/// Returns an environment whose writes may use the reserve. Changes nothing.
pub fn attach_reserve(environment: Environment, data_directory: &Path) -> (Environment, Arc<Reserve>) {
    let subdirectory_names = [LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME];
    let reserve = Arc::new(Reserve::new(&environment.file_system, data_directory, &subdirectory_names));
    let file_system = ReservedFileSystem {
        file_system: environment.file_system,
        reserve: reserve.clone(),
        follower_vote_bytes: None,
    };
    (Environment { file_system: Arc::new(file_system), ..environment }, reserve)
}

/// Returns an environment whose writes may use the reserve, which the next start refills. The caller holds the
/// directory's lock.
pub fn use_reserve(environment: &Environment, data_directory: &Path) -> Environment {
    attach_reserve(environment.clone(), data_directory).0
}

/// The reserve of a follower, whose size the node sets. A follower starts with the one that it had
/// as the leader. Deleting that file instead would leave a leader that restarts on a full volume without one.
pub struct FollowerReserve {
    /// Its writes may use the reserve, except the part for the member's votes.
    pub environment: Environment,
    reserve: Arc<Reserve>,
    is_loaded: AtomicBool,
}

impl FollowerReserve {
    /// Changes nothing.
    pub fn new(environment: &Environment, data_directory: &Path) -> Self {
        let (file_system, (_, reserve)) =
            (environment.file_system.clone(), attach_reserve(environment.clone(), data_directory));
        let file_system = Arc::new(ReservedFileSystem {
            file_system,
            reserve: reserve.clone(),
            follower_vote_bytes: Some(VOTE_RESERVE_BYTES),
        });
        Self {
            environment: Environment { file_system, ..environment.clone() },
            reserve,
            is_loaded: AtomicBool::new(false),
        }
    }

    /// Sets aside `length` bytes or as many as before, beside the space for votes. The caller holds the lock of
    /// the directory, which must have a copy of the store: an empty one with a reserve is refused.
    pub fn refill(&self, length: Option<u64>) -> Result<(), LogError> {
        if !self.is_loaded.swap(true, Ordering::Relaxed) {
            self.reserve.load_files()?;
        }
        self.reserve.check_files();
        self.reserve.lower_target_to(length.unwrap_or(u64::MAX).saturating_add(VOTE_RESERVE_BYTES));
        self.reserve.refill_to(length.unwrap_or(0).saturating_add(VOTE_RESERVE_BYTES))
    }
}
