use std::{fmt, time::Duration};

use xalog_client::{ClientError, FailedCondition};
use xalog_log::LogError;
use xalog_proto::{BranchState, ErrorCode, Xid};

use crate::{Decision, StoreKey};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("cannot open the decision log: {0}{advice}", advice = get_copy_advice(.0))]
    Log(LogError),
}

/// A copy that has read the segments before the synced position equals a log that has lost its last batches.
fn get_copy_advice(error: &LogError) -> &'static str {
    match error {
        LogError::Corrupted { reason, .. } if reason.contains("synced") => {
            "; only if the directory was copied while its coordinator ran, delete decisions/synced, which may be newer \
             than the segments"
        }
        _ => "",
    }
}

impl From<LogError> for OpenError {
    fn from(error: LogError) -> Self {
        Self::Log(error)
    }
}

/// A branch whose outcome contradicts its transaction's decision. The transaction is not atomic.
#[derive(Clone, Debug, PartialEq)]
pub struct OutcomeConflict {
    pub xid: Xid,
    pub store: StoreKey,
    pub endpoint: String,
    pub decision: Decision,
    /// `Unspecified` if the node has no record of the branch.
    pub branch_state: BranchState,
    /// An operator decided the branch. The node lists it, and the coordinator reports it in every
    /// epoch, until the operator calls `Forget`.
    pub is_heuristic: bool,
}

impl fmt::Display for OutcomeConflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { xid, store, endpoint, decision, .. } = self;
        let state = match self.branch_state {
            BranchState::Committed => "committed",
            BranchState::RolledBack => "rolled back",
            BranchState::Unspecified => "unknown",
            _ => "not prepared",
        };
        let cause = if self.is_heuristic { " by a heuristic decision" } else { "" };
        write!(
            formatter,
            "the decision for {xid} is {decision}, but its branch on {endpoint} (store {store}) is {state}{cause}"
        )
    }
}

/// Starts the message of an `OutcomeUnknown` for which [`TransactionError::is_xid_committed`] is true.
pub(crate) const COMMITTED_XID_PREFIX: &str = "the stores have committed";

#[derive(Clone, Debug, thiserror::Error)]
pub enum TransactionError {
    /// A request failed. The transaction is rolled back.
    #[error("node {node_index}: {source}")]
    Node { node_index: usize, source: ClientError },
    /// The node has not answered since the coordinator opened, serves the wrong store, or has stopped
    /// responding during `run_with_retries`. The transaction is rolled back.
    #[error("node {node_index} is unavailable: {reason}")]
    Unavailable { node_index: usize, reason: String },
    /// Nothing was sent. The code is `LOCK_CONFLICT`, as if a node had refused.
    #[error(
        "waited in the coordinator for other transactions of this process for the whole lock timeout of {0:?}"
    )]
    KeyTimeout(Duration),
    /// Under `run_with_retries`, the transaction has waited for admission for half of its remaining time, and is
    /// not repeated. Nothing was sent. The code is `OVERLOADED`, as if a node had refused.
    #[error("overloaded: {0}")]
    Overloaded(String),
    /// The transaction is rolled back.
    #[error("{0}")]
    InvalidUse(String),
    /// No decision can be logged, so the transaction ends rolled back.
    #[error("the coordinator is closed, or its decision log has failed or is out of space")]
    Closed,
    /// The transaction is either committed or rolled back as a whole, but this process cannot tell.
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
    /// The transaction is committed, and its delivery continues in the background.
    #[error("the transaction is committed, but the results of its branch on node {node_index} are lost")]
    ResultsLost { node_index: usize },
    /// The decision holds for every other branch. Never empty.
    #[error("{}", .0.iter().map(ToString::to_string).collect::<Vec<_>>().join("; "))]
    Conflict(Vec<OutcomeConflict>),
}

impl TransactionError {
    /// The index of the node that has refused an operation, and that operation's condition.
    pub fn get_failed_condition(&self) -> Option<(usize, FailedCondition<'_>)> {
        match self {
            Self::Node { node_index, source } => Some((*node_index, source.get_failed_condition()?)),
            _ => None,
        }
    }

    /// Whether the same work may succeed in a new transaction.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Node { source, .. } => source.is_transaction_retryable(),
            Self::Unavailable { .. } | Self::KeyTimeout(_) | Self::Overloaded(_) => true,
            _ => false,
        }
    }

    /// Whether the coordinator will never commit any branch of the transaction.
    pub fn is_rolled_back(&self) -> bool {
        !matches!(self, Self::OutcomeUnknown(_) | Self::ResultsLost { .. } | Self::Conflict(_))
    }

    pub fn is_committed(&self) -> bool {
        matches!(self, Self::ResultsLost { .. })
    }

    /// Whether this process or a copy from its memory image has committed the transaction's XID. In a process that
    /// is never copied, it proves the commit even of an `OutcomeUnknown`.
    pub fn is_xid_committed(&self) -> bool {
        self.is_committed()
            || matches!(self, Self::OutcomeUnknown(message) if message.starts_with(COMMITTED_XID_PREFIX))
    }

    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }

    /// A node's advice counts from the arrival of its refusal. 0 would mean no advice.
    pub(crate) fn shorten_retry_delay(&mut self, elapsed_time: Duration) {
        if let Self::Node { source: ClientError::Node(refusal), .. } = self
            && refusal.retry_after_us > 0
        {
            let elapsed_us = elapsed_time.as_micros().try_into().unwrap_or(u32::MAX);
            refusal.retry_after_us = refusal.retry_after_us.saturating_sub(elapsed_us).max(1);
        }
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Node { source, .. } => source.get_code(),
            Self::KeyTimeout(_) => Some(ErrorCode::LockConflict),
            Self::Overloaded(_) => Some(ErrorCode::Overloaded),
            _ => None,
        }
    }
}
