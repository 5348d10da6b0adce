//! The errors that requests get.

use xalog_proto::{BranchState, Error, ErrorCode};

use crate::{format::branch_id::BranchId, state::branches::BranchLookup};

pub struct RequestError {
    pub error: Box<Error>,
    /// The error reports state, so it may be sent only once the log is durable up to its present end.
    pub reveals_state: bool,
}

impl RequestError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        use ErrorCode::{
            DataCorrupted, InvalidArgument, LockConflict, Overloaded, StaleStore, StorageFull, Unavailable,
        };
        let retryable = matches!(code, LockConflict | Overloaded | StorageFull | Unavailable);
        Self {
            error: Box::new(Error {
                code: code.into(),
                message: message.into(),
                retryable,
                ..Error::default()
            }),
            reveals_state: !retryable && !matches!(code, InvalidArgument | StaleStore | DataCorrupted),
        }
    }

    pub fn from_invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    /// Refuses a `value` above the limit named `name`.
    pub fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), Self> {
        if value > limit {
            return Err(Self::from_invalid_argument(format!(
                "{name} is {value}, which exceeds the limit of {limit}"
            )));
        }
        Ok(())
    }

    /// The refusal of `action` because the branch is in the state `known`.
    pub fn from_state(action: &str, id: &BranchId, known: &BranchLookup) -> Self {
        let (code, reason) = match known {
            BranchLookup::Unknown => {
                (ErrorCode::UnknownXid, "it never started here, or was active when the node restarted".into())
            }
            BranchLookup::Released => (
                ErrorCode::OutcomeReleased,
                "its transaction is finished and its outcome was released".into(),
            ),
            BranchLookup::Active(_) => (ErrorCode::InvalidState, "it is active".into()),
            BranchLookup::Prepared { .. } => (ErrorCode::InvalidState, "it is prepared".into()),
            BranchLookup::Decided { outcome, is_heuristic, .. } => {
                let origin = if *is_heuristic { " by an operator's heuristic decision" } else { "" };
                (ErrorCode::AlreadyDecided, format!("it {}{origin}", outcome.describe()))
            }
        };
        let mut refusal =
            Self::new(code, format!("cannot {action} branch {id}: {reason}")).with_state(known.get_state());
        refusal.error.heuristic = matches!(known, BranchLookup::Decided { is_heuristic: true, .. });
        refusal
    }

    pub fn with_state(mut self, state: BranchState) -> Self {
        self.error.state = state.into();
        self.reveals_state = true;
        self
    }

    pub fn with_operation_index(mut self, index: usize) -> Self {
        self.error.operation_index = Some(index as u32);
        self
    }
}
