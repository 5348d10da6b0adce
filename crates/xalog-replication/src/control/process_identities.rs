//! `SINGLE_PROCESS`: a copy of a directory has its ID, so at most one process of each ID may count as recovered.
//!
//! Before a process is recovered, its witnesses or its voters learn of a claim that names it. Claims spread with the
//! heartbeats, and one that names another process ends a recovered state. Every quorum with the previous process
//! includes one of those members, so that process learns of the claim before the quorum is confirmed.

use xalog_log::get_epoch_counter;

use super::{Heartbeat, Machine, messages::ProcessIdentity};

/// The first format that excludes every binary which ignores claims.
const CLAIM_FORMAT: u32 = 5;

impl Machine {
    /// Whether the process of `peer` is recovered, and the latest claim names it. It has then answered a leader or its
    /// voters at its member's address, even if this member cannot connect to it. Before [`CLAIM_FORMAT`], the process
    /// that it has replaced may ignore the claim and stay recovered.
    pub(super) fn is_recovered_by_identity(&self, peer: &Heartbeat) -> bool {
        let identity = self.process_identities.get(&peer.stored.id);
        peer.is_recovered
            && self.get_required_format() >= CLAIM_FORMAT
            && identity.is_some_and(|identity| identity.process_id == peer.process_id)
    }

    /// Whether `peer` may get a vote although no process can answer at its address. The vote is never one of a
    /// recovered quorum, so a copy wins only as an old disk does, and its voters claim it.
    pub(super) fn may_vote_without_address(&self, peer: &Heartbeat) -> bool {
        let member = self.stored.membership.find_by_id(peer.stored.id);
        !(peer.is_recovered && self.is_recovered)
            && member.is_some_and(|member| self.peers.is_address_unverifiable(&member.address))
    }

    /// Whether the latest claim for `member_id` names another process than `process_id`.
    pub(super) fn is_process_replaced(&self, member_id: u64, process_id: u64) -> bool {
        self.process_identities.get(&member_id).is_some_and(|identity| identity.process_id != process_id)
    }

    /// Whether a claim of this epoch or a later one names the process of `peer`.
    pub(super) fn is_process_claimed(&self, peer: &Heartbeat) -> bool {
        self.process_identities.get(&peer.stored.id).is_some_and(|identity| {
            identity.process_id == peer.process_id
                && identity.epoch_counter >= get_epoch_counter(self.stored.promised_epoch)
        })
    }

    /// A recovered process may be claimed only by the winner of an election, who has the claims of all its voters.
    /// Otherwise it could stay recovered beside the process that has replaced it.
    pub(super) fn claim_process(&mut self, member_id: u64, process_id: u64, epoch: u64) {
        let known = self.process_identities.get(&member_id).copied().unwrap_or_default();
        let epoch_counter = get_epoch_counter(epoch).max(known.epoch_counter);
        let claim_count = known.claim_count.saturating_add(1);
        self.process_identities
            .insert(member_id, ProcessIdentity { epoch_counter, claim_count, process_id, member_id });
    }

    /// `CLAIM_RENEWAL`: every witness of an earlier claim may have restarted and forgotten it. So the winner of an election
    /// claims its own process and `voters`, which are pairs of a member ID and a process ID.
    pub(super) fn claim_voters(&mut self, voters: Vec<(u64, u64)>) {
        for (member_id, process_id) in voters.into_iter().chain([(self.stored.id, self.config.process_id)]) {
            self.claim_process(member_id, process_id, self.stored.promised_epoch);
        }
    }

    /// A leader does the same for each follower that it meets later. Returns the IDs of the processes that it has claimed.
    pub(super) fn claim_followers(&mut self) -> Vec<u64> {
        let followers = self.list_responsive_peers().filter(|peer| {
            self.has_own_view(peer)
                && !self.is_process_claimed(peer)
                && !(peer.is_recovered && self.is_process_replaced(peer.stored.id, peer.process_id))
        });
        let followers = Vec::from_iter(followers.map(|peer| (peer.stored.id, peer.process_id)));
        for (member_id, process_id) in &followers {
            self.claim_process(*member_id, *process_id, self.stored.promised_epoch);
        }
        followers.into_iter().map(|(_, process_id)| process_id).collect()
    }

    /// Whether each other member has answered this process, or its own has ended.
    pub fn has_claims_of_all_members(&self) -> bool {
        self.list_other_members()
            .all(|member| self.peers.find_latest(member).is_some() || self.peers.has_lost_recovery(member))
    }

    /// Whether a claim for the previous process may still arrive and end a recovered state that the next election
    /// needs. Once a blocking quorum has answered, one more voter completes an election quorum without recovered
    /// voters.
    pub(super) fn may_receive_late_claim(&self) -> bool {
        let membership = &self.stored.membership;
        let has_answered = |id| {
            id == self.stored.id
                || membership.find_by_id(id).is_some_and(|member| self.peers.find_latest(member).is_some())
        };
        !self.is_recovered
            && !self.has_claims_of_all_members()
            && !membership.is_blocking_quorum(has_answered)
    }

    /// Precedes each recovery for which no leader has made a claim.
    pub(super) fn claim_own_process(&mut self) {
        if !self.is_recovered {
            self.claim_process(self.stored.id, self.config.process_id, self.stored.promised_epoch);
        }
    }

    pub(super) fn merge_process_identities(&mut self, peer: &Heartbeat) {
        let (own, membership) = (&self.stored.membership, &peer.stored.membership);
        // An old image of a sole voter declares itself recovered, and must not displace the process that the group has
        // recovered.
        if membership.version < own.version || own.distrusts_sole_voter(membership) {
            return;
        }
        for identity in
            peer.process_identities.iter().filter(|identity| membership.contains_id(identity.member_id))
        {
            let known = self.process_identities.entry(identity.member_id).or_insert(*identity);
            *known = *identity.max(known);
        }
        if self.is_process_replaced(self.stored.id, self.config.process_id) {
            // `CAMPAIGN_END`: the voters of a recovered candidate make no claim for it.
            if self.is_recovered {
                self.abandon_election();
            }
            self.stay_recovered_if(false);
            self.step_down("another process has its member ID, and has replaced it");
        }
    }
}
