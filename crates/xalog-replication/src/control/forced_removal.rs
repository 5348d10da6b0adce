//! `remove-member --accept-split-brain-risk`: an election with a smaller quorum, whose winner becomes the sole voter.

use super::{CommandError, Machine, Member, MemberKind, Phase, StoredState, VoterSet, commands::reject};

/// Exists while this member is the candidate or the winner of that election.
pub(super) struct ForcedRemoval {
    address: String,
    /// The other members cannot elect anybody without the retired ID.
    pub new_id: u64,
}

impl Machine {
    /// A leader that every quorum needs would otherwise stay. Any other could not force the removal, and steps down by
    /// itself once too few voters answer.
    pub(super) fn step_down_without_quorum(&mut self) {
        let StoredState { id, membership, .. } = &self.stored;
        if self.forced_removal.is_none()
            && !membership.can_spare(*id)
            && !self.can_change_to(&membership.voters)
        {
            self.step_down("the operator forces a removal");
        }
    }

    /// Succeeds only once the stored membership lacks `address`, so the operator repeats the command until then.
    pub(super) fn force_removal(&mut self, address: String, new_id: u64) -> Result<(), CommandError> {
        let StoredState { id, membership, .. } = &self.stored;
        if membership.contains_id(*id) && membership.find_by_address(&address).is_none() {
            return Ok(());
        }
        if self.forced_removal.is_none() {
            self.step_down_without_quorum();
            self.require_intact_follower()?;
            let StoredState { id, membership, .. } = &self.stored;
            let is_responsive =
                |member: &Member| member.id == *id || self.peers.find_responsive(member).is_some();
            if membership.find_by_address(&address).is_some_and(is_responsive) || self.find_leader().is_some()
            {
                reject!(Unavailable, "{address} or a leader still answers, so the removal needs no force");
            }
            // `FORCED_NECESSITY`
            if membership.can_spare(*id) {
                reject!(
                    Refused,
                    "the other voters can acknowledge records without this member; run the command on one that every \
                     quorum needs, or see `xalog accept-data-loss`"
                );
            }
            self.forced_removal = Some(ForcedRemoval { address, new_id });
            if !self.has_election_quorum(|_| true) {
                self.forced_removal = None;
                reject!(
                    Refused,
                    "the voters are changing, and those that have restarted or do not answer may have acknowledged \
                     records without this member; start them and see `xalog admit-member`, or else `xalog accept-data-loss`"
                );
            }
            self.start_campaign();
        }
        reject!(Unavailable, "this member is collecting the votes and the records of the remaining voters")
    }

    /// `FORCED_RENEWAL`: once the forced quorum has stored the renewed membership, any other leader needs this member's
    /// vote. The other members return as demoted voters.
    pub(super) fn finish_forced_removal(&mut self) {
        let (Phase::Elected, Some(ForcedRemoval { address, new_id })) = (&self.phase, &self.forced_removal)
        else {
            return;
        };
        let (epoch, version) = self.stored.get_view();
        if !self.has_election_quorum(|peer| peer.stored.promised_epoch == epoch) {
            return self.abandon_election();
        }
        if version.epoch != epoch
            || !self.can_store_state()
            || !self.has_election_quorum(|peer| self.has_own_view(peer))
        {
            return;
        }
        let mut state = StoredState { id: *new_id, ..self.stored.clone() };
        let membership = &mut state.membership;
        membership.members.retain(|member| member.address != *address);
        for member in membership.members.iter_mut().filter(|member| member.id == self.stored.id) {
            *member = Member::new(&member.address, *new_id, MemberKind::Voter);
        }
        (membership.voters, membership.old_voters) = (VoterSet::new(vec![*new_id], 1), None);
        membership.version.change_count += 1;
        membership.shrink_version = membership.version;
        self.config.peer_addresses.clear();
        self.store_state(state);
    }
}
