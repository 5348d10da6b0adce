//! Copies of held replies, which a client may use once a follower has confirmed their token.
//!
//! See `journal/follower-confirmation.md`.

use std::{
    collections::VecDeque,
    task::{Context, Poll},
};

use futures::FutureExt;
use xalog_proto::Response;

use super::{Reply, held_replies::LogWait};
use crate::{engine::Engine, tuning::MAX_PROVISIONAL_REPLY_SIZE};

/// The leader has synced the record `durable_at`, and the reply is not sendable yet.
pub struct ProvisionalReply<T> {
    pub response: Response,
    pub durable_at: u64,
    pub tag: T,
    epoch_round: u64,
}

/// The caller also holds each reply in [`super::HeldReplies`], which requests its sync and limits their number.
pub struct ProvisionalReplies<T> {
    engine: Engine,
    /// Ordered by `durable_at`.
    replies: VecDeque<ProvisionalReply<T>>,
    sync_wait: LogWait<u64>,
}

impl<T> ProvisionalReplies<T> {
    pub fn new(engine: &Engine) -> Self {
        Self { engine: engine.clone(), replies: VecDeque::new(), sync_wait: LogWait(None) }
    }

    fn is_sendable(&self, durable_at: u64, epoch_round: u64) -> bool {
        durable_at <= self.engine.get_durable_sequence() && self.engine.is_epoch_confirmed(epoch_round)
    }

    /// Copies `reply` if it is a small and successful step of a transaction.
    pub fn offer_reply(&mut self, reply: &Reply, create_tag: impl FnOnce() -> T) {
        let &Reply { ref response, durable_at, epoch_round, .. } = reply;
        let (Response::Execute(_) | Response::Prepare(_) | Response::Commit(_) | Response::Read(_)) =
            response
        else {
            return;
        };
        if response.encoded_len() <= MAX_PROVISIONAL_REPLY_SIZE && !self.is_sendable(durable_at, epoch_round)
        {
            let index = self.replies.partition_point(|other| other.durable_at <= durable_at);
            let (response, tag) = (response.clone(), create_tag());
            self.replies.insert(index, ProvisionalReply { response, durable_at, tag, epoch_round });
        }
    }

    /// `TOKEN_LEADER_SYNC`: a read waits too, because it may show an unsynced commit.
    pub fn take_synced_reply(&mut self) -> Option<ProvisionalReply<T>> {
        loop {
            let log = self.engine.get_log();
            let reply = self.replies.pop_front_if(|reply| reply.durable_at <= log.get_synced_sequence())?;
            if !self.is_sendable(reply.durable_at, reply.epoch_round) {
                return Some(reply);
            }
        }
    }

    /// Is ready when a reply may have become synced. Registers no waker while there are none.
    pub fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let wait_for_sync = |sequence| {
            let engine = self.engine.clone();
            async move { engine.get_log().watch_synced_sequence(sequence).await }.boxed()
        };
        let target = self.replies.front().map(|reply| reply.durable_at);
        // The held replies report the log's failure.
        let result = self.sync_wait.poll_target(target, wait_for_sync, context);
        result.map(|result| result.unwrap_or_else(|_| self.replies.clear()))
    }
}
