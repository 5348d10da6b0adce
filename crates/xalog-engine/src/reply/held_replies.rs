//! Connects a [`ReplyQueue`] to the log. Every reply to a client passes through here, also in the simulation.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::time::{Sleep, sleep};
use xalog_log::{LogError, SyncMode};
use xalog_proto::MAX_RESPONSE_DELAY;

use super::{
    Reply,
    queue::{LogProgress, ReplyQueue},
};
use crate::{
    engine::Engine,
    error::{Failure, StoreError},
};

/// A wait for the log, which is kept for as long as the queue needs the same `Target`.
pub(super) struct LogWait<Target>(pub Option<(Target, BoxFuture<'static, Result<(), LogError>>)>);

impl<Target: Copy + PartialEq> LogWait<Target> {
    /// Registers no waker if `target` is `None`.
    pub fn poll_target(
        &mut self,
        target: Option<Target>,
        start_wait: impl FnOnce(Target) -> BoxFuture<'static, Result<(), LogError>>,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), LogError>> {
        self.0.take_if(|(awaited_target, _)| Some(*awaited_target) != target);
        let Some(target) = target else { return Poll::Pending };
        let result = self.0.get_or_insert_with(|| (target, start_wait(target))).1.poll_unpin(context);
        self.0.take_if(|_| result.is_ready());
        result
    }
}

/// The replies to one client that may not be sent yet. `T` is what the caller needs to send one.
pub struct HeldReplies<T> {
    engine: Engine,
    queue: ReplyQueue<T>,
    /// The last argument of [`xalog_log::Log::request_sync`].
    requested_sequence: u64,
    commit_wait: LogWait<(u64, SyncMode)>,
    round_wait: LogWait<u64>,
    /// Set while the queue has deferred replies.
    deferral_timer: Option<Pin<Box<Sleep>>>,
}

fn read_progress(engine: &Engine) -> LogProgress {
    let log = engine.get_log();
    LogProgress {
        durable_sequence: log.get_durable_sequence(),
        confirmed_round: log.get_epoch_rounds().get_confirmed_round(),
    }
}

impl<T> HeldReplies<T> {
    pub fn new(engine: &Engine) -> Self {
        Self {
            engine: engine.clone(),
            queue: ReplyQueue::new(read_progress(engine)),
            requested_sequence: 0,
            commit_wait: LogWait(None),
            round_wait: LogWait(None),
            deferral_timer: None,
        }
    }

    pub fn get_reply_count(&self) -> usize {
        self.queue.get_reply_count()
    }

    /// At least the [`Reply::durable_at`] of every reply that has been taken.
    pub fn get_durable_sequence(&self) -> u64 {
        self.queue.get_progress().durable_sequence
    }

    /// Requests no sync, so that one can cover a burst of replies. The caller then polls [`Self::poll_progress`].
    pub fn add_reply(&mut self, reply: Reply, tag: T) {
        self.queue.add_reply(reply, tag);
    }

    /// For a reply that nobody waits for. It is not taken before another reply has been, [`MAX_RESPONSE_DELAY`] has
    /// passed, or [`Self::release_deferred_replies`] is called.
    pub fn add_deferred_reply(&mut self, reply: Reply, tag: T) {
        if !self.queue.has_deferred_replies() {
            self.deferral_timer = Some(Box::pin(sleep(MAX_RESPONSE_DELAY)));
        }
        self.queue.add_deferred_reply(reply, tag);
    }

    pub fn release_deferred_replies(&mut self) {
        self.queue.release_deferred_replies();
    }

    pub fn take_sendable_reply(&mut self) -> Option<(Reply, T)> {
        if self.queue.get_reply_count() == 0 {
            return None;
        }
        // Other threads write the log's progress, so it is read only if the known one does not suffice.
        self.queue.take_sendable_reply().or_else(|| {
            self.queue.record_progress(read_progress(&self.engine));
            self.queue.take_sendable_reply()
        })
    }

    /// Requests the syncs that the replies need, and is ready when one may have become sendable. After an error, only the
    /// sendable ones remain. Registers no waker while there are no replies.
    pub fn poll_progress(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        self.deferral_timer.take_if(|_| !self.queue.has_deferred_replies());
        if self.deferral_timer.as_mut().is_some_and(|timer| timer.poll_unpin(context).is_ready()) {
            self.release_deferred_replies();
            return Poll::Ready(Ok(()));
        }
        let (engine, commit_target) = (&self.engine, self.queue.get_awaited_sequence());
        // The wait requests its own sync, but a later batch need not wait for the commit of that one.
        if let (Some(due_sequence), Some((sequence, _))) = (self.queue.get_due_sequence(), commit_target)
            && due_sequence > sequence.max(self.requested_sequence)
        {
            self.requested_sequence = due_sequence;
            engine.get_log().request_sync(due_sequence);
        }
        let wait_for_commit = |(sequence, sync_mode)| {
            let engine = engine.clone();
            if sync_mode == SyncMode::Deferred {
                return async move { engine.get_log().wait_for_deferred_sync(sequence).await }.boxed();
            }
            let may_sync_inline = engine.get_log().may_sync_inline();
            if may_sync_inline {
                engine.get_log().request_sync(sequence);
            }
            let wait = async move { engine.get_log().wait_until_durable(sequence).await };
            // A wait that syncs on this thread is a task, which runs after the transport has written.
            match may_sync_inline {
                true => tokio::spawn(wait).map(|result| result.unwrap_or(Err(LogError::Closed))).boxed(),
                false => wait.boxed(),
            }
        };
        let wait_for_round = |round| {
            let rounds = engine.get_log().get_epoch_rounds().clone();
            async move { rounds.wait_for_confirmation(round).await }.boxed()
        };
        let result = match self.commit_wait.poll_target(commit_target, wait_for_commit, context) {
            Poll::Pending => {
                self.round_wait.poll_target(self.queue.get_awaited_round(), wait_for_round, context)
            }
            result => result,
        };
        result.map(|result| {
            self.queue.record_progress(read_progress(&self.engine));
            result.map_err(|error| {
                self.queue.discard_unsendable_replies();
                StoreError::from(error).into()
            })
        })
    }

    /// Never returns while there are no replies.
    pub async fn wait_for_sendable_reply(&mut self) -> Result<(Reply, T), Failure> {
        loop {
            if let Some(entry) = self.take_sendable_reply() {
                return Ok(entry);
            }
            if let Err(failure) = poll_fn(|context| self.poll_progress(context)).await {
                return self.take_sendable_reply().ok_or(failure);
            }
        }
    }
}

impl Engine {
    /// Holds the reply to a client that has no other.
    pub async fn wait_until_sendable(&self, reply: Reply) -> Result<Reply, Failure> {
        let mut replies = HeldReplies::new(self);
        replies.add_reply(reply, ());
        Ok(replies.wait_for_sendable_reply().await?.0)
    }
}
