//! Who belongs to a group, and which of them are a quorum.

use std::fmt;

use prost::{Enumeration, Message};
use xalog_log::format::MIN_ACTIVE_FORMAT;

/// The models cover no more.
pub const MAX_VOTER_COUNT: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Version {
    /// Of the leader that stored it first.
    #[prost(fixed64, tag = 1)]
    pub epoch: u64,
    /// That leader's earlier changes.
    #[prost(uint64, tag = 2)]
    pub change_count: u64,
}

/// What the operator intends. The leader changes the voter set to match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum MemberKind {
    /// It is *demoted* while the voter set lacks it.
    Voter = 0,
    /// A new directory, which becomes a voter once it has caught up.
    Joining = 1,
    Learner = 2,
    /// It stays listed until no voter set has it.
    Leaving = 3,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct Member {
    #[prost(string, tag = 1)]
    pub address: String,
    /// Of its directory. An emptied directory has a new one, because the old one may still run elsewhere.
    #[prost(fixed64, tag = 2)]
    pub id: u64,
    #[prost(enumeration = "MemberKind", tag = 3)]
    pub kind: i32,
    /// The member that leaves once this one has caught up.
    #[prost(string, optional, tag = 4)]
    pub replaced_address: Option<String>,
    /// From format 5 on: the member that this one has replaced, which tells a repeated command from a misspelled one.
    #[prost(string, optional, tag = 5)]
    pub predecessor_address: Option<String>,
}

/// The upper 32 bits of the ID of a member at whose address no directory has answered yet.
const PLACEHOLDER_PREFIX: u64 = 0xffff_ffff;

impl Member {
    pub(super) fn create_placeholder_id(random_number: u64) -> u64 {
        random_number | (PLACEHOLDER_PREFIX << 32)
    }

    pub(super) fn is_placeholder(&self) -> bool {
        self.id >> 32 == PLACEHOLDER_PREFIX
    }

    pub fn new(address: &str, id: u64, kind: MemberKind) -> Self {
        Self {
            address: address.into(),
            id,
            kind: kind.into(),
            replaced_address: None,
            predecessor_address: None,
        }
    }
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct VoterSet {
    /// Sorted.
    #[prost(fixed64, repeated, tag = 1)]
    pub ids: Vec<u64>,
    /// At least a majority of `ids`.
    #[prost(uint32, tag = 2)]
    pub write_quorum: u32,
}

impl VoterSet {
    pub fn new(mut ids: Vec<u64>, write_quorum: usize) -> Self {
        ids.sort_unstable();
        Self { ids, write_quorum: write_quorum as u32 }
    }

    fn count_voters(&self, is_counted: impl Fn(u64) -> bool) -> u32 {
        self.ids.iter().filter(|id| is_counted(**id)).count() as u32
    }

    /// This many voters include one of every write quorum.
    fn get_blocking_count(&self) -> u32 {
        (self.ids.len() as u32 + 1).saturating_sub(self.write_quorum)
    }
}

/// What a voter has shown after its promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Vote {
    pub is_recovered: bool,
    pub has_log: bool,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct Membership {
    #[prost(message, required, tag = 1)]
    pub version: Version,
    /// Sorted by address. No address or ID occurs twice.
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<Member>,
    /// Empty in a directory that has not joined a group.
    #[prost(message, required, tag = 3)]
    pub voters: VoterSet,
    /// `JOINT_MEMBERSHIP`: during a change, every quorum must be one of these voters too.
    #[prost(message, optional, tag = 4)]
    pub old_voters: Option<VoterSet>,
    /// The version with which several voters last became one.
    #[prost(message, required, tag = 5)]
    pub shrink_version: Version,
    /// Every member's binary must support it. The state file has this format version.
    #[prost(uint32, tag = 10)]
    pub required_format: u32,
}

impl Membership {
    /// The number of voters once every join, replacement and removal has finished.
    pub(super) fn count_future_voters(&self) -> usize {
        let is_replaced = |member: &Member| {
            self.members.iter().any(|other| other.replaced_address.as_ref() == Some(&member.address))
        };
        let will_vote = |member: &&Member| {
            matches!(member.kind(), MemberKind::Voter | MemberKind::Joining) && !is_replaced(member)
        };
        self.members.iter().filter(will_vote).count()
    }

    pub fn from_sole_voter(id: u64) -> Self {
        let members = vec![Member::new("", id, MemberKind::Voter)];
        Self { members, voters: VoterSet::new(vec![id], 1), ..Self::default() }
    }

    pub fn get_required_format(&self) -> u32 {
        self.required_format.max(MIN_ACTIVE_FORMAT)
    }

    fn holds_on_each_side(&self, condition: impl Fn(&VoterSet) -> bool) -> bool {
        !self.voters.ids.is_empty() && condition(&self.voters) && self.old_voters.iter().all(condition)
    }

    pub fn is_write_quorum(&self, has_confirmed: impl Fn(u64) -> bool) -> bool {
        self.holds_on_each_side(|side| side.count_voters(&has_confirmed) >= side.write_quorum)
    }

    /// Whether the other voters are a write quorum.
    pub fn can_spare(&self, id: u64) -> bool {
        self.is_write_quorum(|other_id| other_id != id)
    }

    /// `VOTER_RECOVERY`: a voter that is not recovered may have lost promises and records. Only one has, so one
    /// further vote makes up for it. A voter without a log is that one.
    pub(super) fn is_election_quorum(&self, find_vote: impl Fn(u64) -> Option<Vote>) -> bool {
        self.holds_on_each_side(|side| {
            let count_votes =
                |is_counted: fn(Vote) -> bool| side.count_voters(|id| find_vote(id).is_some_and(is_counted));
            let blocking_count = side.get_blocking_count();
            let unrecovered_quorum = (blocking_count + 1).min(side.ids.len() as u32).max(side.write_quorum);
            count_votes(|vote| vote.is_recovered) >= side.write_quorum
                || (count_votes(|_| true) >= unrecovered_quorum
                    && count_votes(|vote| vote.has_log) >= blocking_count)
        })
    }

    /// Whether the other voters are too few, on each side, to have elected a leader or acknowledged a record.
    pub(super) fn is_blocking_quorum(&self, is_witness: impl Fn(u64) -> bool) -> bool {
        self.holds_on_each_side(|side| side.count_voters(&is_witness) >= side.get_blocking_count())
    }

    /// On both sides.
    pub fn has_several_voters(&self) -> bool {
        self.holds_on_each_side(|side| side.ids.len() > 1)
    }

    /// On either side.
    pub fn is_voter(&self, id: u64) -> bool {
        self.old_voters.iter().chain([&self.voters]).any(|side| side.ids.contains(&id))
    }

    /// On both sides.
    pub fn is_stable_voter(&self, id: u64) -> bool {
        self.holds_on_each_side(|side| side.ids.contains(&id))
    }

    pub fn is_sole_voter(&self, id: u64) -> bool {
        self.holds_on_each_side(|side| side.ids == [id])
    }

    pub fn contains_id(&self, id: u64) -> bool {
        self.find_by_id(id).is_some()
    }

    pub fn find_by_id(&self, id: u64) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn find_by_address(&self, address: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.address == address)
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_member =
            |member: &Member| format!("{} ({:?})", member.address, self.get_voting_role(member));
        formatter.write_str(&Vec::from_iter(self.members.iter().map(describe_member)).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_membership(voter_count: u64, write_quorum: usize) -> Membership {
        Membership {
            voters: VoterSet::new((0..voter_count).collect(), write_quorum),
            ..Membership::default()
        }
    }

    #[test]
    fn each_voter_set_has_the_modelled_quorum_sizes() {
        for (voter_count, write_quorum, unrecovered_count, witness_count) in
            [(1, 1, 1, 1), (2, 2, 2, 1), (3, 2, 3, 2), (3, 3, 3, 1), (4, 3, 3, 2), (5, 3, 4, 3)]
        {
            let membership = create_membership(voter_count, write_quorum as usize);
            let find_min_count =
                |is_quorum: &dyn Fn(u64) -> bool| (0..=voter_count).find(|count| is_quorum(*count));
            let is_elected = |count, is_recovered| {
                membership
                    .is_election_quorum(|id| (id < count).then_some(Vote { is_recovered, has_log: true }))
            };
            assert_eq!(
                find_min_count(&|count| membership.is_write_quorum(|id| id < count)),
                Some(write_quorum)
            );
            assert_eq!(find_min_count(&|count| is_elected(count, true)), Some(write_quorum));
            assert_eq!(find_min_count(&|count| is_elected(count, false)), Some(unrecovered_count));
            assert_eq!(
                find_min_count(&|count| membership.is_blocking_quorum(|id| id < count)),
                Some(witness_count)
            );
        }
    }

    #[test]
    fn a_joint_membership_needs_both_sides_and_an_empty_one_has_no_quorum() {
        let joint =
            Membership { old_voters: Some(VoterSet::new(vec![0, 1, 3], 2)), ..create_membership(3, 2) };
        assert!(joint.is_write_quorum(|id| id < 2));
        assert!(!joint.is_write_quorum(|id| id == 0 || id == 2));
        assert!(!joint.is_write_quorum(|id| id == 0 || id == 3));
        assert!(!Membership::default().is_write_quorum(|_| true));
    }

    #[test]
    fn three_voters_elect_with_one_damaged_log_but_not_with_two() {
        let is_elected = |log_count| {
            create_membership(3, 2)
                .is_election_quorum(|id| Some(Vote { is_recovered: false, has_log: id < log_count }))
        };
        assert!(is_elected(2) && !is_elected(1));
    }
}
