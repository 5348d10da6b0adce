use std::{
    error::Error,
    io, iter,
    path::{Path, PathBuf},
};

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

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
