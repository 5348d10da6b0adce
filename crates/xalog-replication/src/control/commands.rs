//! The operator's commands. A change only records the intention, and may be repeated.

use super::{
    Heartbeat, MAX_VOTER_COUNT, Machine, Member, MemberKind, Membership, Phase,
    first_membership::PEER_BLOCKER,
};
use crate::tuning::MAX_MEMBER_COUNT;

/// Each `directory` is the reply of the new member to a heartbeat.
#[derive(Clone, Debug)]
pub enum Command {
    AddMember {
        address: String,
        directory: Heartbeat,
        is_learner: bool,
    },
    ReplaceMember {
        old_address: String,
        new_address: String,
        directory: Heartbeat,
    },
    RemoveMember {
        address: String,
    },
    /// Makes a member without a leader the sole voter, under the random `new_id`.
    ForceRemoval {
        address: String,
        new_id: u64,
    },
    /// Lets another member force a removal. It starts no election, because only one member may force it.
    StepDownWithoutQuorum,
    /// The operator states that a follower's disk has lost nothing.
    ForceAdmission,
    FinalizeUpgrade,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommandError {
    Refused(String),
    /// The command may succeed later, or on another member.
    Unavailable(String),
}

macro_rules! reject {
    ($variant:ident, $($message:tt)*) => {
        return Err(CommandError::$variant(format!($($message)*)))
    };
}
pub(super) use reject;

impl Machine {
    pub(super) fn run_command(&mut self, command: Command) -> Result<(), CommandError> {
        let planned = match command {
            Command::StepDownWithoutQuorum => {
                self.step_down_without_quorum();
                return Ok(());
            }
            Command::ForceAdmission => return self.force_admission(),
            Command::ForceRemoval { address, new_id } => return self.force_removal(address, new_id),
            _ if self.get_engine_report().is_none() => {
                reject!(Unavailable, "this member does not lead its group")
            }
            _ if !self.can_store_state() || self.stored.membership.old_voters.is_some() => {
                reject!(Unavailable, "the previous change of the membership is not stored on a quorum yet")
            }
            Command::AddMember { address, directory, is_learner } => {
                let kind = if is_learner { MemberKind::Learner } else { MemberKind::Joining };
                self.plan_addition(Member::new(&address, directory.stored.id, kind), &directory)?
            }
            Command::ReplaceMember { old_address, new_address, directory } => {
                self.plan_replacement(old_address, &new_address, &directory)?
            }
            Command::FinalizeUpgrade => self.plan_upgrade()?,
            Command::RemoveMember { address } => {
                let planned = self.plan_removal(&address)?;
                self.config.peer_addresses.retain(|peer_address| *peer_address != address);
                planned
            }
        };
        if planned != self.stored.membership {
            self.store_membership(planned);
        }
        Ok(())
    }

    /// `member` may be a learner that is to vote.
    fn plan_addition(&self, member: Member, directory: &Heartbeat) -> Result<Membership, CommandError> {
        let (mut planned, address) = (self.stored.membership.clone(), member.address.clone());
        let listed = planned.find_by_address(&address);
        match (listed.map(Member::kind), member.kind()) {
            (None, _) | (Some(MemberKind::Learner), MemberKind::Joining) => {}
            (Some(MemberKind::Leaving), _) => reject!(Unavailable, "{address} is still being removed"),
            (Some(MemberKind::Voter | MemberKind::Joining), MemberKind::Learner) => {
                reject!(Refused, "{address} is a voter; remove it before adding it as a learner")
            }
            _ if listed.is_some_and(|listed| listed.replaced_address == member.replaced_address) => {
                return Ok(planned);
            }
            _ => reject!(Refused, "{address} is already a member"),
        }
        if member.id == 0 {
            reject!(Unavailable, "{address} has not opened its directory yet");
        }
        if listed.is_none_or(|listed| listed.id != member.id)
            && let Some(reason) = self.find_join_blocker(&address, directory)
        {
            reject!(Refused, "{address} cannot join: {reason}");
        }
        // Its first call to a peer may be in progress.
        if !directory.may_join(&self.stored) {
            reject!(Unavailable, "{address} cannot join: {PEER_BLOCKER}");
        }
        if self.stored.is_sole_voter() && self.config.own_address.is_empty() {
            reject!(Refused, "{address} could not connect to this node; restart the node with --advertise");
        }
        // A new replacement of a member supersedes an unfinished one.
        let is_superseded = |other: &Member| {
            other.replaced_address.is_some() && other.replaced_address == member.replaced_address
        };
        planned.members.retain(|other| other.address != address && !is_superseded(other));
        planned.members.push(member);
        if planned.count_future_voters() > MAX_VOTER_COUNT {
            reject!(
                Refused,
                "a group has at most {MAX_VOTER_COUNT} voters; pass --learner, or use `xalog replace-member`"
            );
        }
        if planned.members.len() > MAX_MEMBER_COUNT {
            reject!(Refused, "a group has at most {MAX_MEMBER_COUNT} members");
        }
        Ok(planned)
    }

    fn plan_replacement(
        &self,
        old_address: String,
        new_address: &str,
        directory: &Heartbeat,
    ) -> Result<Membership, CommandError> {
        let membership = &self.stored.membership;
        let new_member = membership.find_by_address(new_address);
        // A repeated command finds the replacement finished. Without a record of it, only a voter can stand in for anybody.
        let has_replaced_old_member = |member: &Member| match &member.predecessor_address {
            Some(address) => *address == old_address,
            None => member.kind() == MemberKind::Voter,
        };
        let kind = match membership.find_by_address(&old_address) {
            Some(Member { replaced_address: Some(address), .. }) => {
                reject!(Refused, "{old_address} is still replacing {address}; replace that member instead")
            }
            Some(old) if old.kind() == MemberKind::Learner => MemberKind::Learner,
            Some(old) if old.kind() != MemberKind::Leaving => MemberKind::Joining,
            Some(_) if new_member.is_some() => return Ok(membership.clone()),
            None if new_member.is_some_and(has_replaced_old_member) => return Ok(membership.clone()),
            _ => reject!(Refused, "{old_address:?} is not a member of this group; see `xalog members`"),
        };
        let member = Member::new(new_address, directory.stored.id, kind);
        self.plan_addition(Member { replaced_address: Some(old_address), ..member }, directory)
    }

    fn plan_removal(&self, address: &str) -> Result<Membership, CommandError> {
        let mut planned = self.stored.membership.clone();
        let Some(member) = planned.members.iter_mut().find(|member| member.address == address) else {
            return Ok(planned);
        };
        if !self.can_change_to(&self.stored.membership.voters) {
            reject!(Unavailable, "too few voters count for any change; see `xalog members`");
        }
        member.set_kind(MemberKind::Leaving);
        member.replaced_address = None;
        if self.stored.membership.is_voter(member.id)
            && !self.can_change_to(&self.plan_voters(&planned, false))
        {
            reject!(
                Refused,
                "without {address}, too few voters would count; remove or replace those that are down first"
            );
        }
        Ok(planned)
    }

    pub(super) fn require_intact_follower(&self) -> Result<(), CommandError> {
        if !matches!(self.phase, Phase::Follower) || self.is_stopping || !self.can_store_state() {
            reject!(Unavailable, "this member leads, is starting or stopping, or is storing a promise");
        }
        if !self.stored.membership.contains_id(self.stored.id) {
            reject!(Refused, "this directory has not joined a group, or was removed from it");
        }
        if self.log.tip.is_none() {
            reject!(Refused, "this member's log is empty or damaged");
        }
        Ok(())
    }

    fn force_admission(&mut self) -> Result<(), CommandError> {
        self.require_intact_follower()?;
        if self.may_receive_late_claim() {
            reject!(
                Unavailable,
                "too few voters have answered this member since its start, and a later answer could end its recovered state; \
                 start the other voters that have a disk, and repeat the command"
            );
        }
        self.claim_own_process();
        self.is_recovered = true;
        Ok(())
    }
}
