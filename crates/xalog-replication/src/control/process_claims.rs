//! `SINGLE_PROCESS`: a copy of a directory has its ID, so at most one process of each ID may count as admitted.
//!
//! Before a process is admitted, its witnesses or its voters learn of a claim that names it. Claims spread with the
//! heartbeats, and one that names another process ends an admission. Every quorum with the previous process includes one
//! of those members, so that process learns of the claim before the quorum is confirmed.

use xalog_log::get_epoch_counter;

use super::{Heartbeat, Machine, messages::ProcessClaim};

/// The first format that excludes every binary which ignores claims.
const CLAIM_FORMAT: u32 = 5;

impl Machine {
    /// Whether the process of `peer` is admitted, and the latest claim names it. It has then answered a leader or its voters
    /// at its member's address, even if this member cannot connect to it. Before [`CLAIM_FORMAT`], the process that it has
    /// replaced may ignore the claim and stay admitted.
    pub(super) fn is_admitted_by_claim(&self, peer: &Heartbeat) -> bool {
        let claim = self.process_claims.get(&peer.stored.id);
        peer.is_admitted
            && self.get_required_format() >= CLAIM_FORMAT
            && claim.is_some_and(|claim| claim.process_id == peer.process_id)
    }

    /// Whether `peer` may get a vote although no process can answer at its address. The vote is never one of an admitted
    /// quorum, so a copy wins only as an old disk does, and its voters claim it.
    pub(super) fn may_vote_without_address(&self, peer: &Heartbeat) -> bool {
        let member = self.stored.membership.find_by_id(peer.stored.id);
        !(peer.is_admitted && self.is_admitted)
            && member.is_some_and(|member| self.peers.is_address_unverifiable(&member.address))
    }

    /// Whether the latest claim for `member_id` names another process than `process_id`.
    pub(super) fn is_process_replaced(&self, member_id: u64, process_id: u64) -> bool {
        self.process_claims.get(&member_id).is_some_and(|claim| claim.process_id != process_id)
    }

    /// Whether a claim of this epoch or a later one names the process of `peer`.
    pub(super) fn is_process_claimed(&self, peer: &Heartbeat) -> bool {
        self.process_claims.get(&peer.stored.id).is_some_and(|claim| {
            claim.process_id == peer.process_id
                && claim.epoch_counter >= get_epoch_counter(self.stored.promised_epoch)
        })
    }

    /// An admitted process may be claimed only by the winner of an election, who has the claims of all its voters.
    /// Otherwise it could stay admitted beside the process that has replaced it.
    pub(super) fn claim_process(&mut self, member_id: u64, process_id: u64, epoch: u64) {
        let known = self.process_claims.get(&member_id).copied().unwrap_or_default();
        let epoch_counter = get_epoch_counter(epoch).max(known.epoch_counter);
        let claim_count = known.claim_count.saturating_add(1);
        self.process_claims
            .insert(member_id, ProcessClaim { epoch_counter, claim_count, process_id, member_id });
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
                && !(peer.is_admitted && self.is_process_replaced(peer.stored.id, peer.process_id))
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
            .all(|member| self.peers.find_latest(member).is_some() || self.peers.has_lost_admission(member))
    }

    /// Whether a claim for the previous process may still arrive and end an admission that the next election needs. Once a
    /// blocking quorum has answered, one more voter completes an election quorum without admissions.
    pub(super) fn may_receive_late_claim(&self) -> bool {
        let membership = &self.stored.membership;
        let has_answered = |id| {
            id == self.stored.id
                || membership.find_by_id(id).is_some_and(|member| self.peers.find_latest(member).is_some())
        };
        !self.is_admitted && !self.has_claims_of_all_members() && !membership.is_blocking_quorum(has_answered)
    }

    /// Precedes each admission for which no leader has made a claim.
    pub(super) fn claim_own_process(&mut self) {
        if !self.is_admitted {
            self.claim_process(self.stored.id, self.config.process_id, self.stored.promised_epoch);
        }
    }

    pub(super) fn merge_process_claims(&mut self, peer: &Heartbeat) {
        let (own, membership) = (&self.stored.membership, &peer.stored.membership);
        // An old image of a sole voter admits itself, and must not displace the process that the group has admitted.
        if membership.version < own.version || own.distrusts_sole_voter(membership) {
            return;
        }
        for claim in peer.process_claims.iter().filter(|claim| membership.contains_id(claim.member_id)) {
            let known = self.process_claims.entry(claim.member_id).or_insert(*claim);
            *known = *claim.max(known);
        }
        if self.is_process_replaced(self.stored.id, self.config.process_id) {
            // `CAMPAIGN_END`: the voters of an admitted candidate make no claim for it.
            if self.is_admitted {
                self.abandon_election();
            }
            self.keep_admission_if(false);
            self.step_down("another process has its member ID, and has replaced it");
        }
    }
}
