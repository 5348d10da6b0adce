use std::{
    error::Error,
    io, iter,
    path::{Path, PathBuf},
};

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

pub(crate) const MISSING_REASON: &str = "is missing";
pub(crate) const UNREADABLE_REASON: &str = "is unreadable: each read fails with an I/O error";
/// Linux's `EIO`, and `EBADMSG` and `EUCLEAN`, with which file systems report a failed checksum or a corrupt inode.
const MEDIA_ERROR_CODES: [i32; 3] = [5, 74, 117];

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0}")]
    InvalidArgument(String),
    /// Also for an object that is missing.
    #[error("archive object {object} {reason}")]
    Damaged { object: String, reason: String },
    #[error("archive object {object} has version {version}, which needs a later release")]
    UnsupportedVersion { object: String, version: u32 },
    #[error("cannot access the archive: {}", describe_with_cause(.0))]
    Storage(Box<object_store::Error>),
    #[error("cannot access {0:?}: {1}")]
    LocalFile(PathBuf, io::Error),
    #[error(transparent)]
    Client(#[from] xalog_client::ClientError),
    #[error(transparent)]
    Backup(#[from] xalog_replication::ReplicationError),
    #[error("{0}")]
    Store(String),
    /// A store cannot continue its chain.
    #[error("{0}")]
    Gap(String),
    /// A store lacks an archived position.
    #[error("{0}")]
    Diverged(String),
}

/// `object_store`'s own text omits why a connection failed, such as an untrusted certificate.
pub(crate) fn describe_with_cause(error: &object_store::Error) -> String {
    let causes = iter::successors(error.source(), |&error| error.source());
    let (text, root_cause) = (error.to_string(), causes.last().map(ToString::to_string).unwrap_or_default());
    if text.contains(&root_cause) { text } else { format!("{text}: {root_cause}") }
}

impl ArchiveError {
    pub(crate) fn from_damage(object: &impl ToString, reason: impl Into<String>) -> Self {
        Self::Damaged { object: object.to_string(), reason: reason.into() }
    }

    fn find_io_error(&self) -> Option<&io::Error> {
        match self {
            Self::LocalFile(_, error) => Some(error),
            Self::Storage(error) => iter::successors(error.source(), |&error| error.source())
                .find_map(|error| error.downcast_ref()),
            _ => None,
        }
    }

    /// Whether a device or a file system has failed to return stored data.
    pub(crate) fn is_media_error(&self) -> bool {
        self.find_io_error()
            .and_then(io::Error::raw_os_error)
            .is_some_and(|code| MEDIA_ERROR_CODES.contains(&code))
    }

    /// Whether a volume or a quota is full.
    pub(crate) fn is_storage_full(&self) -> bool {
        match self.find_io_error() {
            Some(error) => matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded),
            // `object_store` has a server's error code only as text.
            None => ["QuotaExceeded", "StorageFull"].iter().any(|code| self.to_string().contains(code)),
        }
    }

    /// Whether this is damage that the server or the device has reported, and a later read may not find.
    pub(crate) fn is_unavailable_object(&self) -> bool {
        matches!(self, Self::Damaged { reason, .. } if reason == MISSING_REASON || reason == UNREADABLE_REASON)
    }

    pub(crate) fn for_file(path: &Path) -> impl Fn(io::Error) -> Self + Copy {
        move |error| Self::LocalFile(path.into(), error)
    }
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        Self::Storage(error.into())
    }
}

impl From<xalog_log::LogError> for ArchiveError {
    fn from(error: xalog_log::LogError) -> Self {
        Self::Backup(error.into())
    }
}

/// Separates damage, which is permanent, from errors that say nothing about the object.
pub(crate) fn catch_damage<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if !matches!(error, ArchiveError::Damaged { .. }) => Err(error),
        result => Ok(result),
    }
}
