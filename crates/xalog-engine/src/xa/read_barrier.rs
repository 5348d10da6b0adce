//! Confirms that no other node has replaced this one before a reply reveals state.

use xalog_log::Log;
use xalog_proto::{ErrorCode, Request, Response};

use crate::reply::Reply;

/// Keeps a replaced node from answering: the reply waits until a follower has confirmed a message that
/// was sent after the request arrived. The fields are as of that arrival.
pub(crate) struct ReadBarrier {
    sent_sequence: u64,
    next_round: u64,
}

impl ReadBarrier {
    /// Returns `None` without followers, and if no reply to `request` can be stale.
    pub fn for_request(log: &Log, request: &Request) -> Option<Self> {
        let sent_sequence = log.get_sent_sequence()?;
        let is_exempt = match request {
            // The liveness probe. Its point is in every successor's history. A node that is known to
            // have lost its followers does not answer, so that a coordinator stops waiting for its votes.
            Request::GetStoreInfo(request) => {
                request.session.is_none() && log.get_replicator()?.is_connected()
            }
            _ => false,
        };
        (!is_exempt).then(|| Self { sent_sequence, next_round: log.get_epoch_rounds().get_next_round() })
    }

    pub fn apply_to_reply(self, log: &Log, reply: &mut Reply) {
        if matches!(&reply.response, Response::Recover(page) if page.is_skipped) {
            return;
        }
        // A lock conflict names a holder, which a successor may have decided.
        let is_refusal = matches!(&reply.response, Response::Error(error)
            if (error.retryable && error.code() != ErrorCode::LockConflict) || error.code() == ErrorCode::InvalidArgument);
        // Otherwise the batch that makes the reply durable is such a message.
        if reply.durable_at <= self.sent_sequence && !is_refusal {
            reply.epoch_round = self.next_round;
            log.request_epoch_round(self.next_round);
        }
    }
}
