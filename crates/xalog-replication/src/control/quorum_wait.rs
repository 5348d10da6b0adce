//! A leader that waits for a write quorum although its heartbeats are answered. No promise depends on it.
//!
//! The duration of the wait is no reason to step down, because a catch-up or a slow disk delays any leader.

use std::collections::BTreeSet;

use super::{Heartbeat, Machine, Phase, Tip, membership::Vote};
use crate::tuning::{DEMOTION_TIMEOUT_TICKS, REPLICATION_TIMEOUT_TICKS, UNRECOVERED_FOLLOWER_TICKS};

#[derive(Default)]
pub(super) struct QuorumWait {
    /// The furthest that a write quorum has confirmed to this leader.
    confirmed_tip: Option<Tip>,
    /// For how long that has been before the sent tip, while the followers could have elected another leader.
    tick_count: u32,
    /// The followers whose sessions have failed since `tick_count` reached [`REPLICATION_TIMEOUT_TICKS`].
    failed_ids: BTreeSet<u64>,
    /// For how long a follower has needed its own election. A voter that returns answers one member before another.
    unrecovered_tick_count: u32,
}

impl Machine {
    pub(super) fn record_session_failure(&mut self, follower_id: u64) {
        if let Phase::Leader(leadership) = &mut self.phase
            && leadership.quorum_wait.tick_count >= REPLICATION_TIMEOUT_TICKS
        {
            leadership.quorum_wait.failed_ids.insert(follower_id);
        }
    }

    /// Runs at every tick.
    pub(super) fn check_quorum_wait(&mut self) {
        let Some(engine) = self.get_engine_report() else { return };
        let blocks_follower = self.list_followers().any(|peer| self.needs_own_election(peer));
        let can_elect_successor = self.stored.membership.is_election_quorum(|id| {
            let peer = self.list_followers().find(|peer| peer.stored.id == id)?;
            (peer.is_log_stalled == Some(false)).then(|| peer.get_vote(None))
        });
        let Phase::Leader(leadership) = &mut self.phase else { return };
        let wait = &mut leadership.quorum_wait;
        wait.unrecovered_tick_count = if blocks_follower { wait.unrecovered_tick_count + 1 } else { 0 };
        if wait.unrecovered_tick_count >= UNRECOVERED_FOLLOWER_TICKS {
            return self.step_down("it reaches too few voters to recover a follower that reaches them");
        }
        let has_progress = engine.confirmed_tip > wait.confirmed_tip;
        if has_progress || engine.confirmed_tip >= Some(engine.sent_tip) || !can_elect_successor {
            (wait.confirmed_tip, wait.tick_count) = (engine.confirmed_tip.max(wait.confirmed_tip), 0);
            return wait.failed_ids.clear();
        }
        wait.tick_count = wait.tick_count.saturating_add(1);
        if !self.stored.membership.is_write_quorum(|id| !wait.failed_ids.contains(&id)) {
            self.step_down_and_abstain("its heartbeats reach the followers, but its log does not");
        }
    }

    /// Whether this leader can neither commit nor recover `follower`, which could win an election without a recovered
    /// state.
    fn needs_own_election(&self, follower: &Heartbeat) -> bool {
        if follower.is_recovered || follower.tip.is_none() || !self.has_own_view(follower) {
            return false;
        }
        let membership = &self.stored.membership;
        let is_silent = |id| {
            membership
                .find_by_id(id)
                .is_none_or(|member| self.peers.is_silent_for(member, DEMOTION_TIMEOUT_TICKS))
        };
        let is_counting =
            |id| id == self.stored.id || self.find_responsive_peer(id).is_some_and(|peer| peer.is_recovered);
        let find_vote =
            |id| (!follower.silent_ids.contains(&id)).then_some(Vote { is_recovered: false, has_log: true });
        membership.is_stable_voter(follower.stored.id)
            && !membership.is_write_quorum(is_counting)
            && !membership.is_blocking_quorum(|id| id != follower.stored.id && !is_silent(id))
            && membership.is_election_quorum(find_vote)
    }
}
