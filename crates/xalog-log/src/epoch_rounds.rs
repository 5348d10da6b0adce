//! Proves that no other node had replaced this one when a request arrived, without writing anything.
//!
//! Each message to a follower starts a *round*. A follower answers only the node of its promised epoch, so a
//! confirmed round covers every request that arrived before it started.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::{error::LogError, log::Log, sequence_waiter::SequenceWaiter};

pub struct EpochRounds {
    started_round: AtomicU64,
    /// The highest round that a reply waits for.
    requested_round: AtomicU64,
    pub(crate) confirmed: SequenceWaiter,
}

impl Default for EpochRounds {
    fn default() -> Self {
        Self { started_round: 0.into(), requested_round: 0.into(), confirmed: SequenceWaiter::new(0) }
    }
}

impl EpochRounds {
    /// The first round that starts after this call.
    pub fn get_next_round(&self) -> u64 {
        self.started_round.load(SeqCst) + 1
    }

    /// Must precede the sending of the message to which the returned round belongs.
    pub fn start_round(&self) -> u64 {
        self.started_round.fetch_add(1, SeqCst) + 1
    }

    pub fn get_requested_round(&self) -> u64 {
        self.requested_round.load(SeqCst)
    }

    /// Reports that a follower which counts has answered the message of `round`. It covers earlier rounds.
    pub fn confirm_round(&self, round: u64) {
        // A store without members confirms a round that no message has started. Later requests must not
        // share it, because they may arrive after a follower has joined.
        self.started_round.fetch_max(round, SeqCst);
        self.confirmed.advance_to(round);
    }

    pub fn get_confirmed_round(&self) -> u64 {
        self.confirmed.get_sequence()
    }

    /// Holds for round 0, which stands for none.
    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed.get_sequence()
    }

    /// Fails if the log closes or fails first.
    pub async fn wait_for_confirmation(&self, round: u64) -> Result<(), LogError> {
        self.confirmed.wait_for(round).await
    }
}

impl Log {
    pub fn get_epoch_rounds(&self) -> &std::sync::Arc<EpochRounds> {
        &self.0.epoch_rounds
    }

    /// Has the replicator send `round`, or a later one, to every follower.
    pub fn request_epoch_round(&self, round: u64) {
        let requested_round = &self.0.epoch_rounds.requested_round;
        // Of the requests that share a round, only the first writes to this cache line.
        if requested_round.load(SeqCst) < round
            && requested_round.fetch_max(round, SeqCst) < round
            && let Some(replicator) = self.get_replicator()
        {
            replicator.send_requested_round();
        }
    }
}
