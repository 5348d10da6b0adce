//! The engine's answer to a request, and the wait before it may be sent.

mod held_replies;
mod provisional_replies;
mod queue;

use xalog_log::SyncMode;
use xalog_proto::Response;

pub use self::{
    held_replies::HeldReplies,
    provisional_replies::{ProvisionalReplies, ProvisionalReply},
};
use crate::trace::RequestTrace;

/// A response, which must not be sent before the log is durable up to `durable_at`, and
/// `epoch_round` is confirmed.
#[derive(Debug)]
pub struct Reply {
    pub response: Response,
    pub durable_at: u64,
    /// Whether the wait for `durable_at` starts a sync at once.
    pub sync_mode: SyncMode,
    /// See [`xalog_log::EpochRounds`]. Zero if the reply needs no confirmation.
    pub epoch_round: u64,
    pub trace: RequestTrace,
}

impl Reply {
    pub fn new(response: Response, durable_at: u64) -> Self {
        Self {
            response,
            durable_at,
            sync_mode: SyncMode::Immediate,
            epoch_round: 0,
            trace: RequestTrace::default(),
        }
    }
}
