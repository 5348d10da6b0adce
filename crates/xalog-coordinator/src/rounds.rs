//! A trial: runs transactions in rounds, so that no request arrives while its log is being synced.
//! See `journal/coordinator-hot-keys.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::{sync::Notify, task::yield_now, time::timeout};

use crate::coordinator::Shared;

const VOTE_TIMEOUT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Rounds {
    demand: Notify,
    start: Notify,
    /// Transactions that have started and lack a vote.
    voting_count: AtomicUsize,
    votes_complete: Notify,
    decision: Notify,
}

impl Rounds {
    pub async fn wait_for_start(&self) {
        let start = self.start.notified();
        self.demand.notify_one();
        start.await;
        self.voting_count.fetch_add(1, SeqCst);
    }

    pub fn finish_voting(&self) {
        if self.voting_count.fetch_sub(1, SeqCst) == 1 {
            self.votes_complete.notify_waiters();
        }
    }

    pub async fn wait_for_decision(&self) {
        let decision = self.decision.notified();
        self.demand.notify_one();
        decision.await;
    }
}

pub(crate) async fn run_rounds(shared: Arc<Shared>) {
    let rounds = &shared.rounds;
    loop {
        rounds.demand.notified().await;
        let votes_complete = rounds.votes_complete.notified();
        rounds.start.notify_waiters();
        yield_now().await;
        if rounds.voting_count.load(SeqCst) > 0 {
            let _ = timeout(VOTE_TIMEOUT, votes_complete).await;
        }
        rounds.decision.notify_waiters();
        yield_now().await;
        let _ = shared.durable.wait_for(shared.log.get_end_position().sequence).await;
    }
}
