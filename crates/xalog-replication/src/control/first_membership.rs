//! `FIRST_MEMBERSHIP`: a directory without a store joins only a group that has a member at an address of its `--peer`.
//! Its own address may still be that of another store's dead member, whose leader would fill it.

use std::collections::BTreeMap;

use prost::Message;

use super::{Heartbeat, Machine, StoredState};

pub(super) const PEER_BLOCKER: &str = "it has no store, and no address of its --peer has answered it as a member of this \
    group; correct its --peer or pass --store-id, or remove this address if another store uses it now";

/// A directory that belongs to a group, at an address of `--peer`.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct PeerDirectory {
    #[prost(fixed64, tag = 1)]
    id: u64,
    #[prost(bytes = "vec", tag = 2)]
    store_id: Vec<u8>,
}

/// By address.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct PeerDirectories {
    #[prost(btree_map = "string, message", tag = 1)]
    directories: BTreeMap<String, PeerDirectory>,
}

impl PeerDirectories {
    /// Whether one of them is a member of the group that `state` describes.
    pub(super) fn has_member_of(&self, state: &StoredState) -> bool {
        self.directories
            .values()
            .any(|peer| peer.store_id == state.store_id && state.membership.contains_id(peer.id))
    }
}

impl Heartbeat {
    pub(super) fn may_join(&self, state: &StoredState) -> bool {
        self.peer_directories.as_ref().is_none_or(|peers| peers.has_member_of(state))
    }
}

impl Machine {
    /// The addresses that this directory calls to find its group. Empty once it has a store, as with `--store-id`.
    pub(super) fn list_discovery_addresses(&self) -> &[String] {
        if self.stored.id != 0 && self.stored.store_id.is_empty() { &self.config.peer_addresses } else { &[] }
    }

    /// `None` if any group of this directory's store may list it.
    pub(super) fn get_peer_directories(&self) -> Option<&PeerDirectories> {
        (!self.list_discovery_addresses().is_empty()).then_some(&self.peer_directories)
    }

    /// A reply identifies a peer under any spelling of its address.
    pub(super) fn record_peer_reply(&mut self, address: &str, peer: &Heartbeat) {
        if peer.stored.membership.voters.ids.is_empty() {
            self.peer_directories.directories.remove(address);
        } else {
            self.record_peer_directory(address, peer.stored.id, &peer.stored);
        }
    }

    /// A call identifies the voters that answer its sender, to which a learner may be unable to connect.
    pub(super) fn record_peer_call(&mut self, caller: &Heartbeat) {
        let membership = &caller.stored.membership;
        for member in &membership.members {
            if membership.is_voter(member.id) && !caller.silent_ids.contains(&member.id) {
                self.record_peer_directory(&member.address, member.id, &caller.stored);
            }
        }
    }

    fn record_peer_directory(&mut self, address: &str, id: u64, state: &StoredState) {
        if self.list_discovery_addresses().iter().any(|peer_address| peer_address == address) {
            let directory = PeerDirectory { id, store_id: state.store_id.clone() };
            self.peer_directories.directories.insert(address.into(), directory);
        }
    }
}
