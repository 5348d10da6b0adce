//! The replies of one stream that wait for a follower to confirm the node's epoch.

use std::{
    collections::{BTreeMap, VecDeque},
    task::{Context, Poll, ready},
};

use futures::{FutureExt, future::BoxFuture};
use xalog_engine::{Engine, Failure};

pub(crate) struct UnconfirmedReplies<T> {
    /// By `Reply::epoch_round`. No queue is empty.
    queues: BTreeMap<u64, VecDeque<T>>,
    reply_count: usize,
    /// The first round of `queues`, and the wait for it.
    waiter: Option<(u64, BoxFuture<'static, Result<(), Failure>>)>,
}

impl<T> UnconfirmedReplies<T> {
    pub fn new() -> Self {
        Self { queues: BTreeMap::new(), reply_count: 0, waiter: None }
    }

    pub fn get_reply_count(&self) -> usize {
        self.reply_count
    }

    pub fn add_reply(&mut self, epoch_round: u64, reply: T) {
        self.queues.entry(epoch_round).or_default().push_back(reply);
        self.reply_count += 1;
    }

    /// Takes a reply whose round is confirmed. Registers no waker while there are no replies.
    pub fn poll_confirmed(&mut self, engine: &Engine, context: &mut Context<'_>) -> Poll<Result<T, Failure>> {
        let Some(mut queue) = self.queues.first_entry() else { return Poll::Pending };
        let round = *queue.key();
        if !engine.is_epoch_confirmed(round) {
            self.waiter.take_if(|(awaited_round, _)| *awaited_round != round);
            let (_, confirmation) = self.waiter.get_or_insert_with(|| {
                let engine = engine.clone();
                (round, async move { engine.wait_for_epoch_confirmation(round).await }.boxed())
            });
            let result = ready!(confirmation.poll_unpin(context));
            self.waiter = None;
            result?;
        }
        let reply = queue.get_mut().pop_front().expect("no queue is empty");
        if queue.get().is_empty() {
            queue.remove();
        }
        self.reply_count -= 1;
        Poll::Ready(Ok(reply))
    }
}
