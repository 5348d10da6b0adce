use xalog_engine::BranchId;
use xalog_log::{HistoryError, HistoryPosition, LogError};
use xalog_proto::{Error, ErrorCode};

#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(
        "position {requested} is from another store or timeline, or from records that this store has lost; this store \
         is on timeline {:x}", .own.timeline_id
    )]
    Diverged { requested: HistoryPosition, own: HistoryPosition },
    #[error(
        "the position's snapshot shows branch {0}, which was rolled back although its transaction has committed"
    )]
    ShownBranchRolledBack(BranchId),
    #[error(
        "the position's snapshot shows the increments of branch {0} only if that commits, and this member has no decision of it; decide it, and read again"
    )]
    Undecided(BranchId),
    #[error("cannot continue from the position: {0}")]
    InvalidPosition(String),
    #[error("this member has not reached position {0} yet")]
    NotReached(HistoryPosition),
    #[error("this member neither leads nor has the log of a leader that it hears")]
    NoLeader,
    #[error("{}", .0.message)]
    Refused(Box<Error>),
}

impl From<LogError> for StreamError {
    fn from(error: LogError) -> Self {
        Self::History(error.into())
    }
}

impl From<StreamError> for Error {
    fn from(error: StreamError) -> Self {
        let code = match error {
            StreamError::Refused(error) => return *error,
            StreamError::History(HistoryError::Expired(_)) => ErrorCode::HistoryExpired,
            StreamError::History(HistoryError::Log(LogError::Corrupted { .. })) => ErrorCode::DataCorrupted,
            StreamError::Diverged { .. } | StreamError::ShownBranchRolledBack(_) => {
                ErrorCode::HistoryDiverged
            }
            StreamError::Undecided(_) => ErrorCode::LockConflict,
            StreamError::InvalidPosition(_) => ErrorCode::InvalidArgument,
            StreamError::History(_) | StreamError::NotReached(_) | StreamError::NoLeader => {
                ErrorCode::Unavailable
            }
        };
        let retryable = code == ErrorCode::Unavailable;
        Self { code: code.into(), message: error.to_string(), retryable, ..Self::default() }
    }
}
