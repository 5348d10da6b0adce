use std::{error::Error as _, sync::Arc, time::Duration};

use prost::Message;
use xalog_proto::{BranchState, ERROR_TRAILER, ErrorCode};

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The client refused the options or the request. Nothing was sent.
    #[error("{0}")]
    InvalidArgument(String),
    /// The node refused the request, or refused this client's store ID or history point.
    #[error("{}: {}", .0.code().as_str_name().trim_start_matches("ERROR_CODE_"), .0.message)]
    Node(Box<xalog_proto::Error>),
    /// The request was not sent and never will be.
    #[error("node {endpoint} is unreachable: {reason}")]
    NotSent { endpoint: Arc<str>, reason: Arc<str> },
    /// The request may have been sent, and may still take effect.
    #[error("node {endpoint} did not answer, so the outcome is unknown: {reason}")]
    Unanswered { endpoint: Arc<str>, reason: Arc<str> },
    /// [`crate::Branch::commit`] failed within [`crate::run_with_retries`]. The decision stands, so a new
    /// attempt would apply the work twice.
    #[error("the branch has not acknowledged its commit: {0}")]
    UndeliveredCommit(Box<ClientError>),
}

/// The bound or check that does not hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FailedCondition<'a> {
    pub key: &'a [u8],
    /// The index in the operations that the caller has passed for this store.
    pub operation_index: usize,
    /// The index in an update's fields or a get's ranges. `None` for other operations, and if the key is absent.
    pub field_index: Option<usize>,
}

impl ClientError {
    /// `None` for another error, and for a node of protocol version 1, which reports only `operation_index`.
    pub fn get_failed_condition(&self) -> Option<FailedCondition<'_>> {
        let error = self.get_node_error()?;
        let condition = error.failed_condition.as_ref()?;
        Some(FailedCondition {
            key: &condition.key,
            operation_index: error.operation_index? as usize,
            field_index: condition.field_index.map(|index| index as usize),
        })
    }

    /// Whether the same work may succeed later. An `Execute` is retried only under a new XID, after
    /// `Rollback` has settled the old one; every other request is idempotent and can be resent.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::InvalidArgument(_) => false,
            Self::Node(error) => error.retryable,
            Self::NotSent { .. } | Self::Unanswered { .. } => true,
            Self::UndeliveredCommit(cause) => cause.is_retryable(),
        }
    }

    /// Whether the same work may succeed under a new XID, once this branch is rolled back.
    pub fn is_transaction_retryable(&self) -> bool {
        match self {
            Self::UndeliveredCommit(_) => false,
            // An active branch vanishes when its node restarts or fails over, or when its timeout ends.
            // A resolver may roll it back even before it starts.
            Self::Node(error) if !error.retryable => match error.code() {
                ErrorCode::UnknownXid => true,
                ErrorCode::AlreadyDecided | ErrorCode::DuplicateXid => {
                    error.state() == BranchState::RolledBack
                }
                _ => false,
            },
            _ => self.is_retryable(),
        }
    }

    /// Whether the request may have taken effect although it failed.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Unanswered { .. } | Self::UndeliveredCommit(_))
            || self.get_code() == Some(ErrorCode::Unavailable)
    }

    /// Whether the error proves that the branch has committed.
    pub fn is_committed(&self) -> bool {
        self.get_node_error().is_some_and(|error| error.state() == BranchState::Committed)
    }

    /// How long the node advises to wait before the next attempt.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        let delay_us = self.get_node_error()?.retry_after_us;
        (delay_us > 0).then(|| Duration::from_micros(delay_us.into()))
    }

    /// Whether the node advises to run fewer transactions at once.
    pub fn is_congested(&self) -> bool {
        self.get_node_error().is_some_and(|error| error.is_congested)
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        self.get_node_error().map(xalog_proto::Error::code)
    }

    pub fn get_node_error(&self) -> Option<&xalog_proto::Error> {
        match self {
            Self::Node(error) => Some(error),
            Self::UndeliveredCommit(cause) => cause.get_node_error(),
            _ => None,
        }
    }
}

/// The node's error in the trailer of a failed call.
pub(crate) fn decode_refusal(status: &tonic::Status) -> Option<ClientError> {
    let trailer = status.metadata().get_bin(ERROR_TRAILER)?.to_bytes().ok()?;
    Some(ClientError::Node(xalog_proto::Error::decode(trailer).ok()?.into()))
}

/// The innermost cause, because the outer layers of a transport error say only "transport error".
pub fn describe_status(status: &tonic::Status) -> String {
    let cause = std::iter::successors(status.source(), |&error| error.source())
        .last()
        .map_or_else(|| format!("{:?}: {}", status.code(), status.message()), ToString::to_string);
    // HTTP/2 reads the alert of a TLS server as the header of a frame.
    cause.replace(
        "connection error detected: frame with invalid size",
        "the server answered in TLS, or in another protocol than HTTP/2",
    )
}
