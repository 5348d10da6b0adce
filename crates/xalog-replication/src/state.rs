//! The file `log/replica`: what a directory is, and what it has promised.

mod files;

use serde::{Deserialize, Serialize};
use xalog_log::StoreId;
use xalog_platform::Environment;

use crate::tuning::MAX_FORMER_MEMBER_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    Mirror,
    /// A mirror that has not served yet. Another mirror may have records that it lacks.
    Promoted,
    Backup,
    /// A copy of a backup. It serves after it has caught up from mirrors, or its loss is accepted.
    Restored,
    /// Of a group with elections, whether it leads or follows.
    Member,
}

impl Role {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Node | Self::Promoted => "a node's store",
            Self::Mirror => "a mirror",
            Self::Backup => "a backup",
            Self::Member => "a member of a group",
            Self::Restored => "a restored backup",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    /// Recognizes the mirror at another address.
    pub id: u64,
}

/// The epoch of the node that chose the members, and the count of its earlier choices.
pub type MembershipVersion = (u64, u64);

/// A mirror that has left the membership, and may not know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerMember {
    pub member: Member,
    /// The first version without it. A mirror that has a later one has been told, or added again.
    pub removal_version: MembershipVersion,
}

/// The mirrors that may hold the only other copy of an acknowledged record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub version: MembershipVersion,
    /// Sorted by address.
    pub members: Vec<Member>,
    /// These are the three members of a group, its leader included.
    pub has_elections: bool,
    /// Oldest first. Every member has them, so that a successor goes on telling them.
    pub former_members: Vec<FormerMember>,
}

/// The file has no field for `has_elections`, which follows from the role. `former_members` come later.
mod stored_membership {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Membership;

    pub fn serialize<S: Serializer>(membership: &Membership, serializer: S) -> Result<S::Ok, S::Error> {
        (membership.version, &membership.members).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Membership, D::Error> {
        let (version, members) = Deserialize::deserialize(deserializer)?;
        Ok(Membership { version, members, ..Membership::default() })
    }
}

impl Membership {
    /// Records the members and former members of `previous` that this membership does not list.
    pub fn record_former_members(&mut self, previous: &Self) {
        let removal_version = self.version;
        let removed =
            previous.members.iter().map(|member| FormerMember { member: member.clone(), removal_version });
        let mut former_members: Vec<_> = previous.former_members.iter().cloned().chain(removed).collect();
        former_members.retain(|FormerMember { member, .. }| {
            !self.contains_id(member.id) && !self.contains_address(&member.address)
        });
        former_members.drain(..former_members.len().saturating_sub(MAX_FORMER_MEMBER_COUNT));
        self.former_members = former_members;
    }

    pub fn find_id(&self, address: &str) -> Option<u64> {
        self.members.iter().find(|member| member.address == address).map(|member| member.id)
    }

    pub fn contains_id(&self, id: u64) -> bool {
        self.members.iter().any(|member| member.id == id)
    }

    pub fn contains_address(&self, address: &str) -> bool {
        self.members.iter().any(|member| member.address == address)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub role: Role,
    pub id: u64,
    /// Of a mirror: set by the first node that obtains its promise.
    pub store_id: Option<StoreId>,
    pub promised_epoch: u64,
    #[serde(with = "stored_membership")]
    pub membership: Membership,
    /// Of a mirror: every member has listed it, and it has caught up since it last lost anything.
    /// A group's member ignores the stored value, which an old disk would restore.
    pub is_admitted: bool,
    /// Of a node: members that the operator has dropped, and that it no longer waits for.
    pub dropped_addresses: Vec<String>,
    /// Of a node: the epochs that it chose while it had every acknowledged record, and that a mirror may
    /// still hold as its promise. In the file they follow the former members.
    #[serde(skip)]
    pub own_epochs: Vec<u64>,
    /// Of a node: members that it has listed but never admitted. A member leaves this list before it counts,
    /// and must from then on show the batches that were confirmed. In the file they follow `own_epochs`.
    #[serde(skip)]
    pub new_member_ids: Vec<u64>,
}

impl ReplicaState {
    pub fn new(environment: &Environment, role: Role) -> Self {
        Self {
            role,
            id: environment.scheduler.generate_random(),
            store_id: None,
            promised_epoch: 0,
            membership: Membership::default(),
            is_admitted: false,
            dropped_addresses: Vec::new(),
            own_epochs: Vec::new(),
            new_member_ids: Vec::new(),
        }
    }

    /// Returns [`Self::new_member_ids`] after a change of the membership from `previous` to `planned`.
    pub fn list_new_member_ids(&self, planned: &Membership, previous: &Membership) -> Vec<u64> {
        let is_new = |id: &u64| self.new_member_ids.contains(id) || !previous.contains_id(*id);
        // A group's members know their own admission.
        planned
            .members
            .iter()
            .map(|member| member.id)
            .filter(|id| !planned.has_elections && is_new(id))
            .collect()
    }

    /// The addresses of the members that the operator has not dropped.
    pub fn list_remaining_addresses(&self) -> Vec<String> {
        let addresses = self.membership.members.iter().map(|member| member.address.clone());
        addresses.filter(|address| !self.dropped_addresses.contains(address)).collect()
    }
}
