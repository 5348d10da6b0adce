//! `STOP_REQUEST`: a member announces its shutdown, and stays recovered until the silent voters are demoted.
//!
//! Its next process needs witnesses like any other. No promise depends on a request, because any demotion is safe.

use super::{Heartbeat, Machine, Member, MemberRole};
use crate::tuning::DEMOTION_TIMEOUT_TICKS;

impl Machine {
    /// Gives up the recovered state, which permits this member's demotion even if its machine is silent afterwards. A
    /// leader without a successor stays recovered, because it serves until it exits.
    pub(super) fn revoke_own_recovery(&mut self) {
        if !self.is_leader() {
            self.is_stopping = true;
            self.stay_recovered_if(false);
        }
    }

    /// Whether the responsive voters that keep running are too few to recover those that stop. A voter of release 0.3.0
    /// announces no shutdown, so it counts as one that stops.
    pub(super) fn lacks_restart_witnesses(&self) -> bool {
        !self.stored.membership.is_blocking_quorum(|id| match id == self.stored.id {
            true => !self.is_stop_requested,
            false => self
                .find_responsive_peer(id)
                .is_some_and(|peer| peer.is_stop_requested == Some(false) && !self.is_unusable_witness(peer)),
        })
    }

    /// Whether this leader stops, the log of `peer` has stalled, and the successor may run release 0.3.0, whose witnesses
    /// must store its epoch.
    pub(super) fn is_unusable_witness(&self, peer: &Heartbeat) -> bool {
        self.is_stop_requested
            && self.is_leader()
            && peer.is_log_stalled == Some(true)
            && self.list_responsive_peers().any(|other| {
                other.is_stop_requested.is_none() && self.stored.membership.is_voter(other.stored.id)
            })
    }

    /// Whether this member's next process needs a demotion, for which the leader needs this process.
    ///
    /// It does not wait for a voter whose process has just ended, so the shutdown of a whole group demotes nobody.
    pub fn should_delay_shutdown(&self) -> bool {
        let membership = &self.stored.membership;
        // A voter that has missed some heartbeats may answer again within the timeout of the shutdown.
        let may_be_recovered = |id| match id == self.stored.id {
            true => self.is_recovered,
            false => membership.find_by_id(id).is_some_and(|member| {
                !self.peers.has_lost_recovery(member)
                    && self.peers.find_latest(member).is_some_and(|peer| peer.is_recovered)
            }),
        };
        let is_silent = |member: &Member| {
            self.peers.find_responsive(member).is_none()
                && self.is_silent_for_other_voters(member)
                && (!self.peers.has_lost_recovery(member)
                    || self.peers.is_silent_for(member, DEMOTION_TIMEOUT_TICKS))
        };
        let awaits_demotion = |member: &Member| {
            membership.is_voter(member.id)
                && (is_silent(member)
                    || self.peers.find_responsive(member).is_some_and(|peer| self.is_unusable_witness(peer)))
                && membership.is_write_quorum(|id| id != member.id && may_be_recovered(id))
        };
        membership.is_voter(self.stored.id)
            && self.lacks_restart_witnesses()
            && self.list_other_members().any(awaits_demotion)
    }

    /// The voters that may fail at one time, and at least 1.
    pub fn count_spare_voters(&self) -> usize {
        let voters = &self.stored.membership.voters;
        voters.ids.len().saturating_sub(voters.write_quorum as usize).max(1)
    }

    pub fn knows_candidate(&self) -> bool {
        self.list_responsive_peers().any(|peer| peer.role() == MemberRole::Candidate)
    }

    /// Whether this member knows a leader that has not answered a heartbeat of the step with `serial_number` or a later one.
    pub fn awaits_leader_reply(&self, serial_number: u64) -> bool {
        self.find_leader()
            .and_then(|leader| self.stored.membership.find_by_address(&leader.address))
            .is_some_and(|leader| self.peers.find_later_than(leader, serial_number).is_none())
    }
}
