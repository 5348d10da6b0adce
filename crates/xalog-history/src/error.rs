use xalog_log::{HistoryError, HistoryPosition, LogError};
use xalog_proto::{Error, ErrorCode};

#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(
        "position {requested} is from another store or timeline, or from records that this store has lost; its nearest \
         own position is {own}"
    )]
    Diverged { requested: HistoryPosition, own: HistoryPosition },
    #[error("this member has not reached position {0} yet")]
    NotReached(HistoryPosition),
    #[error("this member neither leads nor has the log of a leader that it hears")]
    NoLeader,
    #[error("{}", .0.message)]
    Refused(Box<Error>),
}

impl From<StreamError> for Error {
    fn from(error: StreamError) -> Self {
        let code = match error {
            StreamError::Refused(error) => return *error,
            StreamError::History(HistoryError::Expired(_)) => ErrorCode::HistoryExpired,
            StreamError::History(HistoryError::Log(LogError::Corrupted { .. })) => ErrorCode::DataCorrupted,
            StreamError::Diverged { .. } => ErrorCode::HistoryDiverged,
            StreamError::History(_) | StreamError::NotReached(_) | StreamError::NoLeader => {
                ErrorCode::Unavailable
            }
        };
        let retryable = code == ErrorCode::Unavailable;
        Self { code: code.into(), message: error.to_string(), retryable, ..Self::default() }
    }
}
