//! The exit statuses listed in docs/command-line.md.

use std::{fmt, io, process::ExitCode};

use xalog_archive::ArchiveError;
use xalog_client::ClientError;
use xalog_engine::{Failure, StoreError};
use xalog_fleet::FleetFileError;
use xalog_log::LogError;
use xalog_proto::ErrorCode;
use xalog_replication::ReplicationError;

#[derive(Clone, Copy, Debug)]
pub enum ExitStatus {
    Failure = 1,
    InvalidArgument = 2,
    NotFound = 3,
    Refused = 4,
    Retryable = 5,
    Unreachable = 6,
    OutcomeUnknown = 7,
    DamagedStore = 8,
    /// A branch contradicts its transaction's decision.
    NotAtomic = 9,
    /// `verify` found damage in the index or in dead values only.
    HarmlessDamage = 10,
}

impl ExitStatus {
    /// An error that ends the process with this status.
    pub fn with_message(self, message: impl fmt::Display) -> anyhow::Error {
        StatusError { status: self, message: message.to_string() }.into()
    }
}

#[derive(Debug)]
struct StatusError {
    status: ExitStatus,
    message: String,
}

impl fmt::Display for StatusError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for StatusError {}

impl From<&ClientError> for ExitStatus {
    fn from(error: &ClientError) -> Self {
        match error {
            _ if error.is_outcome_unknown() => Self::OutcomeUnknown,
            ClientError::NotSent { .. } => Self::Unreachable,
            _ if error.is_retryable() => Self::Retryable,
            _ => match error.get_code() {
                None | Some(ErrorCode::InvalidArgument) => Self::InvalidArgument,
                Some(ErrorCode::SnapshotExpired) => Self::Retryable,
                Some(ErrorCode::UnknownXid) => Self::NotFound,
                Some(ErrorCode::StaleStore | ErrorCode::DataCorrupted) => Self::DamagedStore,
                Some(_) => Self::Refused,
            },
        }
    }
}

impl From<&ArchiveError> for ExitStatus {
    fn from(error: &ArchiveError) -> Self {
        match error {
            ArchiveError::InvalidArgument(_) => Self::InvalidArgument,
            ArchiveError::Damaged { .. } => Self::DamagedStore,
            ArchiveError::UnsupportedVersion { .. } => Self::Refused,
            ArchiveError::Backup(error) => error.into(),
            _ => Self::Failure,
        }
    }
}

impl From<&FleetFileError> for ExitStatus {
    fn from(error: &FleetFileError) -> Self {
        match error {
            FleetFileError::Unwritable(..) => Self::Failure,
            _ => Self::InvalidArgument,
        }
    }
}

impl From<&ReplicationError> for ExitStatus {
    fn from(error: &ReplicationError) -> Self {
        match error {
            ReplicationError::Unreachable(_) | ReplicationError::NotListening(_) => Self::Unreachable,
            ReplicationError::Refused(_)
            | ReplicationError::FileSetNeeded(_)
            | ReplicationError::HandshakeNeeded
            | ReplicationError::DiscardNeeded { .. }
            | ReplicationError::Store(StoreError::Log(LogError::UnrelatedFile(_))) => Self::Refused,
            ReplicationError::Superseded(_) => Self::Retryable,
            ReplicationError::Incomplete(_)
            | ReplicationError::DamagedFile(_)
            | ReplicationError::Store(StoreError::Log(
                LogError::Corrupted { .. } | LogError::Superseded(_),
            )) => Self::DamagedStore,
            ReplicationError::Store(_) => Self::Failure,
        }
    }
}

/// Prints `error` with its causes and returns the exit code for it.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    // The reader of standard output has what it needs, as in `xalog scan | head`.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::from(128 + 13);
    }
    eprintln!("error: {error:#}");
    ExitCode::from(find_exit_status(error) as u8)
}

pub fn find_exit_status(error: &anyhow::Error) -> ExitStatus {
    let status = error.chain().find_map(|cause| {
        let status = cause.downcast_ref::<StatusError>().map(|error| error.status);
        let status = status.or_else(|| cause.downcast_ref::<ReplicationError>().map(ExitStatus::from));
        let status = status.or_else(|| cause.downcast_ref::<ArchiveError>().map(ExitStatus::from));
        let status = status.or_else(|| cause.downcast_ref::<FleetFileError>().map(ExitStatus::from));
        status.or_else(|| cause.downcast_ref::<ClientError>().map(ExitStatus::from))
    });
    let is_corrupted = || {
        error.chain().any(|cause| {
            matches!(cause.downcast_ref(), Some(LogError::Corrupted { .. }))
                // A supervisor must not restart a replaced node, which would take the store back.
                || matches!(cause.downcast_ref(), Some(Failure::Storage(LogError::Superseded(_))))
                || matches!(cause.downcast_ref(), Some(StoreError::Log(LogError::Corrupted { .. })))
        })
    };
    status.unwrap_or_else(|| if is_corrupted() { ExitStatus::DamagedStore } else { ExitStatus::Failure })
}
