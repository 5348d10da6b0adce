//! The leader's changes of the membership. Each follows from the stored membership and the latest heartbeats, so a new
//! leader resumes where the last one stopped.

use super::{
    Heartbeat, MAX_VOTER_COUNT, Machine, Member, MemberKind, MemberRole, Membership, Phase, StoredState,
    Version, VoterSet,
};
use crate::tuning::DEMOTION_TIMEOUT_TICKS;

/// The first format that has [`Member::predecessor_address`].
const PREDECESSOR_FORMAT: u32 = 5;
const TWO_HISTORIES_ADVICE: &str = "see \"Two histories of one store\" in docs/runbook.md";

impl Machine {
    pub(super) fn change_membership(&mut self) {
        let current = &self.stored.membership;
        if !self.can_store_state() {
            return;
        }
        let planned = match current.old_voters {
            Some(_) if self.is_membership_final() => Membership { old_voters: None, ..current.clone() },
            Some(_) => return,
            None => self.plan_membership(),
        };
        // A sole voter has had no election. It stores nothing while it has no member to tell of its epoch.
        let needs_renewal = current.version.epoch != self.stored.promised_epoch && current.members.len() > 1;
        if planned != *current || needs_renewal {
            self.store_membership(planned);
        }
    }

    /// Gives `membership` this leader's next version. It takes effect once it is stored.
    pub(super) fn store_membership(&mut self, mut membership: Membership) {
        let (epoch, version) = self.stored.get_view();
        let change_count = if version.epoch == epoch { version.change_count + 1 } else { 0 };
        membership.version = Version { epoch, change_count };
        membership.required_format = membership.required_format.max(self.get_required_format());
        if membership.is_sole_voter(self.stored.id) && !self.stored.is_sole_voter() {
            membership.shrink_version = membership.version;
        }
        membership.members.sort_by(|left, right| left.address.cmp(&right.address));
        self.store_state(StoredState { membership, ..self.stored.clone() });
    }

    /// `RETAINED_LOG`: the old voters can elect nobody without the new ones, which have every acknowledged record.
    /// Every later leader then has this membership, or one that follows from it.
    pub(super) fn is_membership_final(&self) -> bool {
        let (Phase::Leader(leadership), membership) = (&self.phase, &self.stored.membership) else {
            return false;
        };
        let Some(retained_tip) = leadership.retained_tip else { return false };
        membership.is_write_quorum(|id| {
            let peer = membership.find_by_id(id).and_then(|member| self.peers.find_latest(member));
            let peer_tip =
                peer.filter(|peer| peer.is_recovered && self.has_own_view(peer)).and_then(|peer| peer.tip);
            (if id == self.stored.id { self.log.tip } else { peer_tip }) >= Some(retained_tip)
        })
    }

    fn plan_membership(&self) -> Membership {
        let current = &self.stored.membership;
        let mut planned = current.clone();
        planned.members.retain(|member| member.kind() != MemberKind::Leaving || current.is_voter(member.id));
        self.list_new_directories(&mut planned);
        self.finish_joins(&mut planned);
        let mut voters = self.plan_voters(&planned, true);
        if voters != current.voters && !self.can_change_to(&voters) {
            voters = self.plan_voters_without_removals(&planned);
        }
        if voters != current.voters && self.can_change_to(&voters) {
            planned.old_voters = Some(std::mem::replace(&mut planned.voters, voters));
        }
        planned
    }

    /// Lists the directories that answer at the address of a member without a vote.
    fn list_new_directories(&self, planned: &mut Membership) {
        for index in 0..planned.members.len() {
            if let Some(peer) = self.peers.find_responsive_at(&planned.members[index].address)
                && !planned.is_voter(planned.members[index].id)
                && !planned.contains_id(peer.stored.id)
                && peer.may_join(&self.stored)
                && self.find_join_blocker(&planned.members[index].address, peer).is_none()
            {
                let member = &mut planned.members[index];
                member.id = peer.stored.id;
                if member.kind() == MemberKind::Voter {
                    member.set_kind(MemberKind::Joining);
                }
            }
        }
    }

    /// A directory that is listed under another member's name would be unreachable once that name is up to date.
    pub(super) fn find_name_blocker(&self, address: &str, peer: &Heartbeat) -> Option<String> {
        let member = self.stored.membership.find_by_address(&peer.own_address)?;
        (member.address != address && !member.address.is_empty()).then(|| {
            format!("it answers as {}, so its name is outdated or its --advertise is wrong", member.address)
        })
    }

    /// Returns why the directory of `peer`, which is not listed at `address`, cannot become a member.
    pub(super) fn find_join_blocker(&self, address: &str, peer: &Heartbeat) -> Option<String> {
        if self.stored.membership.contains_id(peer.stored.id) {
            return Some(
                "it has another member's directory, or a copy of it; start it on an empty one".into(),
            );
        }
        let is_led_by_other = peer.role() == MemberRole::Leader
            || !self.can_be_followed_by(peer)
            || peer.tip.is_some_and(|tip| tip.epoch > self.stored.promised_epoch);
        let reason = "it leads this store, or has a later epoch than the leader; start it with --peer on an empty directory";
        self.find_name_blocker(address, peer)
            .or_else(|| peer.find_format_blocker(self.get_required_format()))
            .or_else(|| self.find_foreign_history(peer))
            .or_else(|| is_led_by_other.then(|| reason.into()))
    }

    /// Epochs and tips order only the copies of one history. A member ID in common shows an unbroken chain of elections.
    pub(super) fn find_foreign_history(&self, peer: &Heartbeat) -> Option<String> {
        let membership = &peer.stored.membership;
        let has_common_member =
            membership.members.iter().any(|member| self.stored.membership.contains_id(member.id));
        if let Some((own_id, id)) = self.stored.get_store_id().zip(peer.stored.get_store_id())
            && own_id != id
        {
            Some(format!(
                "it belongs to store {id}, not to store {own_id}; run `xalog init` on one member only"
            ))
        } else if let Some((own_id, id)) = self.log.timeline_id.zip(peer.timeline_id)
            && own_id != id
        {
            Some(format!(
                "it is on timeline {id:016x}, not on timeline {own_id:016x}; {TWO_HISTORIES_ADVICE}"
            ))
        } else if membership.version != Version::default() && !has_common_member {
            Some(format!("it belongs to another group of this store; {TWO_HISTORIES_ADVICE}"))
        } else {
            None
        }
    }

    /// Whether `member`, which has sent `peer`, is meant to vote, and gets no answer at this member's address.
    pub(super) fn is_silent_for_voter(&self, member: &Member, peer: &Heartbeat) -> bool {
        member.kind() != MemberKind::Learner && peer.silent_ids.contains(&self.stored.id)
    }

    fn finish_joins(&self, planned: &mut Membership) {
        let mut replaced_addresses = Vec::new();
        for member in &mut planned.members {
            // A voter that cannot connect to the leader would not vote for it after a restart.
            if self.peers.find_responsive(member).is_some_and(|peer| {
                peer.has_caught_up && self.has_own_view(peer) && !self.is_silent_for_voter(member, peer)
            }) {
                if let Some(address) = member.replaced_address.take() {
                    member.predecessor_address =
                        (self.get_required_format() >= PREDECESSOR_FORMAT).then(|| address.clone());
                    replaced_addresses.push(address);
                }
                if member.kind() == MemberKind::Joining {
                    member.set_kind(MemberKind::Voter);
                }
            }
        }
        for member in planned.members.iter_mut().filter(|member| replaced_addresses.contains(&member.address))
        {
            member.set_kind(MemberKind::Leaving);
        }
    }

    /// A demotion removes failover. So `member` must have lost its recovered state, without which it could not stand in
    /// for a failed voter either, or a stopping voter could not return without the demotion.
    fn should_demote(&self, member: &Member) -> bool {
        if self.peers.find_responsive(member).is_some_and(|peer| self.is_unusable_witness(peer)) {
            return self.lacks_restart_witnesses();
        }
        self.peers.is_silent_for(member, DEMOTION_TIMEOUT_TICKS)
            && self.is_silent_for_other_voters(member)
            && (self.peers.has_lost_recovery(member) || self.lacks_restart_witnesses())
    }

    pub(super) fn is_silent_for_other_voters(&self, member: &Member) -> bool {
        self.list_responsive_peers()
            .filter(|peer| self.stored.membership.is_voter(peer.stored.id))
            .all(|peer| peer.silent_ids.contains(&member.id))
    }

    /// The voter set that the kinds in `planned` call for. With `keeps_leader`, a leaving leader stays in it.
    pub(super) fn plan_voters(&self, planned: &Membership, keeps_leader: bool) -> VoterSet {
        let current = &self.stored.membership.voters;
        let is_intended = |member: &&Member| {
            member.kind() == MemberKind::Voter || (keeps_leader && member.id == self.stored.id)
        };
        let intended_voters = planned.members.iter().filter(is_intended);
        // A demoted directory returns before it catches up, because it is a witness and a vote already.
        let is_available = |member: &&Member| match current.ids.contains(&member.id) {
            true => member.id == self.stored.id || !self.should_demote(member),
            false => self
                .peers
                .find_responsive(member)
                .is_some_and(|peer| self.has_own_view(peer) && !self.is_unusable_witness(peer)),
        };
        let ids: Vec<u64> = intended_voters.clone().filter(is_available).map(|member| member.id).collect();
        // A demotion never lowers the write quorum. Nor does an emptied voter, which is joining.
        let is_joining = |member: &&Member| {
            member.kind() == MemberKind::Joining
                && member.replaced_address.is_none()
                && !member.is_placeholder()
        };
        let (intended_count, joining_count) =
            (intended_voters.count(), planned.members.iter().filter(is_joining).count());
        let kept_quorum = (current.write_quorum as usize).min((intended_count + joining_count) / 2 + 1);
        let write_quorum = (intended_count / 2 + 1).min(ids.len()).max(kept_quorum);
        VoterSet::new(ids, write_quorum)
    }

    /// A removal may have to wait for an emptied voter, which can join again only after its demotion.
    fn plan_voters_without_removals(&self, planned: &Membership) -> VoterSet {
        let mut planned = planned.clone();
        for member in planned.members.iter_mut().filter(|member| member.kind() == MemberKind::Leaving) {
            member.set_kind(MemberKind::Voter);
        }
        self.plan_voters(&planned, true)
    }

    /// A change cannot be abandoned, so it begins only while the members that count could finish it.
    pub(super) fn can_change_to(&self, voters: &VoterSet) -> bool {
        let old_voters = Some(self.stored.membership.voters.clone());
        let joint = Membership { voters: voters.clone(), old_voters, ..Membership::default() };
        let is_counting =
            |id| id == self.stored.id || self.find_responsive_peer(id).is_some_and(|peer| peer.has_caught_up);
        voters.ids.len() <= MAX_VOTER_COUNT && joint.is_write_quorum(is_counting)
    }
}
