use xalog_engine::StoreError;
use xalog_log::LogError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ReplicationError {
    /// The request may or may not have taken effect.
    #[error("{0}")]
    Unreachable(String),
    /// The host has refused the connection for a heartbeat, so no process listens at that address.
    #[error("{0}")]
    NotListening(String),
    /// A leader with a later epoch has taken over.
    #[error("{0}")]
    Superseded(String),
    /// The request is invalid, or the state of its receiver does not permit it.
    #[error("{0}")]
    Refused(String),
    /// The directory may lack acknowledged records, and nothing can supply them.
    #[error("{0}")]
    Incomplete(String),
    /// The source of a copy holds a damaged file of this name.
    #[error("the source's {0} is damaged; see \"Corruption\" in docs/runbook.md")]
    DamagedFile(String),
    /// A follower takes no further batches until a file set has freed space.
    #[error("{0}")]
    FileSetNeeded(String),
    /// A file set fits only in place of the destination's copy. `token` is for `Request::DiscardCopy`.
    #[error("{message}; free space on that volume, or enlarge it")]
    DiscardNeeded { message: String, token: u64 },
    /// A transport has reconnected to a process that has not shown its copy to the sender.
    #[error("it has restarted since the last handshake, or its name resolves to another member")]
    HandshakeNeeded,
    /// An error of this process. It reaches another as `Refused`.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<LogError> for ReplicationError {
    fn from(error: LogError) -> Self {
        Self::Store(error.into())
    }
}

impl ReplicationError {
    /// See [`LogError::is_resource_exhausted`].
    pub fn is_resource_exhausted(&self) -> bool {
        matches!(self, Self::Store(StoreError::Log(error)) if error.is_resource_exhausted())
    }

    pub fn into_remote(self) -> Self {
        match self {
            Self::Store(error) => Self::Refused(error.to_string()),
            error => error,
        }
    }
}

pub type Result<T, E = ReplicationError> = std::result::Result<T, E>;

/// Returns early with a formatted [`ReplicationError`] of the given variant.
#[macro_export]
macro_rules! fail {
    ($variant:ident, $($message:tt)*) => {
        return Err($crate::error::ReplicationError::$variant(format!($($message)*)))
    };
}

pub(crate) use fail;
