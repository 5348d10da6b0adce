use std::sync::Arc;

use xalog_index::IndexError;
use xalog_log::{IoAction, LogError};

/// Why a store cannot be created or opened, or why background work failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Log(#[from] LogError),
    /// Only derived state is affected, so a rebuild from the log repairs it.
    #[error("the index is damaged: {0}")]
    IndexDamaged(String),
    /// Only the work that needs the damaged part fails, until the running node has repaired the table.
    #[error("an index table is being repaired: {0}")]
    TableDamaged(String),
}

impl StoreError {
    /// The operation may be repeated once the volume has free space.
    pub fn is_storage_full(&self) -> bool {
        matches!(self, Self::Log(error) if error.is_storage_full())
    }
}

impl From<IndexError> for StoreError {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::Io { path, source } => {
                Self::Log(LogError::Io { action: IoAction::Access, path, cause: Arc::new(source) })
            }
            error @ IndexError::Damaged { .. } => Self::TableDamaged(error.to_string()),
            error => Self::IndexDamaged(error.to_string()),
        }
    }
}

/// Why a running engine stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// Close the engine and open it again, which rebuilds the index.
    #[error("the index is damaged: {0}")]
    IndexDamaged(String),
    /// A write or a sync failed. The process must exit.
    #[error(transparent)]
    Storage(LogError),
    #[error("the engine is closed")]
    Closed,
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Log(LogError::Closed) => Self::Closed,
            StoreError::Log(error) => Self::Storage(error),
            StoreError::IndexDamaged(reason) | StoreError::TableDamaged(reason) => Self::IndexDamaged(reason),
        }
    }
}
