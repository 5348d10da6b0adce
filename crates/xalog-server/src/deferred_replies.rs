//! Replies for which no caller waits, which travel with their stream's next reply.
//!
//! In a large fleet a stream carries a request every few milliseconds, so each reply would otherwise cost a write
//! here, and a wake-up on both sides. See `journal/java-transport.md`.

use std::{collections::VecDeque, pin::Pin, task::Context, time::Duration};

use futures::FutureExt;
use tokio::time::{Sleep, sleep};

/// Well below the 100 ms after which a client probes a silent leader.
const MAX_DELAY: Duration = Duration::from_millis(25);

pub(crate) struct DeferredReplies<T> {
    /// In the order of arrival, each with the sequence number that must be committed first.
    replies: VecDeque<(u64, T)>,
    /// Ends at most [`MAX_DELAY`] after the first reply's arrival.
    timer: Option<Pin<Box<Sleep>>>,
}

impl<T> DeferredReplies<T> {
    pub fn new() -> Self {
        Self { replies: VecDeque::new(), timer: None }
    }

    pub fn get_reply_count(&self) -> usize {
        self.replies.len()
    }

    pub fn add_reply(&mut self, durable_at: u64, reply: T) {
        self.replies.push_back((durable_at, reply));
        self.timer.get_or_insert_with(|| Box::pin(sleep(MAX_DELAY)));
    }

    pub fn take_reply(&mut self, committed_sequence: u64) -> Option<T> {
        let (_, reply) = self.replies.pop_front_if(|(durable_at, _)| *durable_at <= committed_sequence)?;
        self.timer.take_if(|_| self.replies.is_empty());
        Some(reply)
    }

    pub fn poll_timeout(&mut self, context: &mut Context<'_>) -> bool {
        self.timer.as_mut().is_some_and(|timer| timer.poll_unpin(context).is_ready())
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, task::Poll};

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reply_waits_for_its_commit_and_later_ones_do_not_extend_its_timeout() {
        let (mut replies, start_time) = (DeferredReplies::new(), Instant::now());
        replies.add_reply(1, "first");
        replies.add_reply(2, "second");
        sleep(MAX_DELAY / 2).await;
        replies.add_reply(3, "third");
        assert_eq!([replies.take_reply(1), replies.take_reply(1)], [Some("first"), None]);
        poll_fn(|context| if replies.poll_timeout(context) { Poll::Ready(()) } else { Poll::Pending }).await;
        assert_eq!(start_time.elapsed(), MAX_DELAY);
        while replies.take_reply(u64::MAX).is_some() {}
        assert!(!poll_fn(|context| Poll::Ready(replies.poll_timeout(context))).await);
    }
}
