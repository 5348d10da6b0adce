use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustix::io::Errno;

use crate::pin::PinExpired;

/// Whether the process or the machine lacks file descriptors or memory, which says nothing about the file.
pub fn is_resource_exhausted(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Runs `read` a second time if it fails, because one error says nothing about a file. An error that this
/// returns, other than `WouldBlock` and [`is_resource_exhausted`], is a reason to repair the file from a copy.
/// No error ever shows that the bytes are absent or wrong, so none permits discarding them.
pub fn retry_failed_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    match read() {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock && !is_resource_exhausted(&error) => read(),
        result => result,
    }
}

/// The operation that an I/O error interrupted. Its lowercase name is the verb of the error message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoAction {
    Access,
    Allocate,
    Copy,
    Create,
    Delete,
    Evict,
    Extend,
    Inspect,
    Install,
    List,
    Lock,
    Open,
    Read,
    Recycle,
    Rename,
    Sync,
    Truncate,
    Write,
}

impl fmt::Display for IoAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    #[error("{} holds no store; check that its volume is mounted, or create a new store with `xalog init`", .0.display())]
    NoStore(PathBuf),
    #[error("{} already holds a store or other files", .0.display())]
    NotEmpty(PathBuf),
    #[error("{0:?} exists and belongs to no store in its directory; use an empty directory")]
    UnrelatedFile(PathBuf),
    #[error("{} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error("{} has format version {found}, which is newer than the supported version {supported}; use a later release", .path.display())]
    NewerFormat { path: PathBuf, found: u32, supported: u32 },
    #[error("corruption in {} at offset {offset}: {reason}", .path.display())]
    Corrupted { path: PathBuf, offset: u64, reason: String },
    #[error("cannot {action} {}: {cause}", .path.display())]
    Io { action: IoAction, path: PathBuf, cause: Arc<io::Error> },
    /// Another node has taken over, or the directory may not serve without its followers.
    #[error("{0}")]
    Superseded(String),
    #[error(transparent)]
    Expired(#[from] PinExpired),
    #[error("the log is closed")]
    Closed,
}

impl LogError {
    pub fn from_corruption(path: &Path, offset: impl Into<u64>, reason: impl ToString) -> Self {
        Self::Corrupted { path: path.into(), offset: offset.into(), reason: reason.to_string() }
    }

    /// A read that failed for this reason may be repeated.
    pub fn is_resource_exhausted(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_resource_exhausted(cause))
    }

    /// The file's content is unknown, and nothing has changed. Unlike a write or a sync, the read may be repeated.
    pub fn is_failed_read(&self) -> bool {
        self.is_resource_exhausted() || matches!(self, Self::Io { action: IoAction::Read, .. })
    }

    /// The operation had no effect, and may be repeated once the volume has free space.
    pub fn is_storage_full(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_storage_full(cause))
    }
}

pub fn is_storage_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Adds the action and the path to an I/O error.
pub trait IoContext<T> {
    fn with_path(self, action: IoAction, path: &Path) -> Result<T, LogError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, action: IoAction, path: &Path) -> Result<T, LogError> {
        self.map_err(|cause| LogError::Io { action, path: path.into(), cause: Arc::new(cause) })
    }
}

/// With `is_tolerated`, returns `None` for a read that the device has failed.
pub(crate) fn catch_failed_read<T>(
    result: Result<T, LogError>,
    is_tolerated: bool,
) -> Result<Option<T>, LogError> {
    match result {
        Err(error) if is_tolerated && error.is_failed_read() && !error.is_resource_exhausted() => Ok(None),
        result => result.map(Some),
    }
}
