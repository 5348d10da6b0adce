//! The content of `log/replica`, and its conversion from formats 1 to 3.

use std::path::Path;

use prost::Message;
use serde::{Deserialize, Serialize};
use xalog_log::{LogError, StoreId, metadata_file};

use super::{ReplicaState, Role};
use crate::control::{Member, MemberKind, Membership, StoredState, Version, VoterSet};

/// Formats 1 to 3 began with the index of one of the first six roles.
#[derive(Serialize, Deserialize)]
enum StateFile {
    Node(Format3State),
    Mirror(Format3State),
    /// A mirror that has not served yet.
    Promoted(Format3State),
    Backup(Format3State),
    Restored(Format3State),
    Member(Format3State),
    /// With an encoded [`StoredState`].
    Protobuf(Role, #[serde(with = "serde_bytes")] Vec<u8>),
}

/// The leading fields. The others concern only mirrors.
#[derive(Serialize, Deserialize)]
struct Format3State {
    id: u64,
    store_id: Option<StoreId>,
    promised_epoch: u64,
    version: (u64, u64),
    /// Addresses and IDs: of a group's three members, or of a node's mirrors.
    members: Vec<(String, u64)>,
    is_recovered: bool,
    /// The mirrors for which a node no longer waits. A promoted mirror lists itself.
    dropped_addresses: Vec<String>,
}

impl Format3State {
    /// A record was acknowledged by the node and any one mirror, so the first election needs every copy.
    fn convert_node(mut self, is_promoted: bool) -> ReplicaState {
        self.members.retain(|(address, _)| !self.dropped_addresses.contains(address));
        let role = if self.members.is_empty() && !is_promoted { Role::Node } else { Role::Mirrored };
        self.members.insert(0, (String::new(), self.id));
        let copy_count = self.members.len();
        self.convert_state(role, Some(copy_count))
    }

    /// Without `write_quorum` it has no voters, and so never campaigns.
    fn convert_state(self, role: Role, write_quorum: Option<usize>) -> ReplicaState {
        let ids = self.members.iter().map(|(_, id)| *id).collect();
        let membership = Membership {
            version: Version { epoch: self.version.0, change_count: self.version.1 },
            members: self
                .members
                .iter()
                .map(|(address, id)| Member::new(address, *id, MemberKind::Voter))
                .collect(),
            voters: write_quorum
                .map_or_else(VoterSet::default, |write_quorum| VoterSet::new(ids, write_quorum)),
            ..Membership::default()
        };
        let store_id = self.store_id.map_or_else(Vec::new, |store_id| store_id.0.into());
        let promised_epoch = self.promised_epoch.max(self.version.0);
        ReplicaState { role, stored: StoredState { id: self.id, store_id, promised_epoch, membership } }
    }
}

impl ReplicaState {
    pub(super) fn encode(&self) -> Vec<u8> {
        let format = self.stored.membership.get_required_format();
        metadata_file::encode(format, &StateFile::Protobuf(self.role, self.stored.encode_to_vec()))
    }

    /// `path` only labels errors.
    pub(super) fn decode(bytes: &[u8], path: &Path) -> Result<Self, LogError> {
        Ok(match metadata_file::decode(bytes, path)? {
            StateFile::Node(state) => state.convert_node(false),
            StateFile::Promoted(state) => state.convert_node(true),
            StateFile::Mirror(state) => state.convert_state(Role::Mirrored, None),
            StateFile::Backup(state) => state.convert_state(Role::Backup, None),
            StateFile::Restored(state) => state.convert_state(Role::Restored, None),
            StateFile::Member(state) => state.convert_state(Role::Member, Some(2)),
            StateFile::Protobuf(role, bytes) => {
                let describe_error =
                    |error| LogError::from_corruption(path, 0u64, format!("undecodable content: {error}"));
                Self { role, stored: StoredState::decode(&bytes[..]).map_err(describe_error)? }
            }
        })
    }
}
