//! What a running transaction knows about its branch on one node.

use crate::{
    id::Voter,
    state::{CoordinatorState, store::Store},
};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BranchStatus {
    Unsent,
    /// May hold locks on its node.
    Open,
    /// Voted read-only, or its node has reported its rollback.
    Finished,
}

pub(crate) struct BranchHandle {
    pub node_index: usize,
    pub status: BranchStatus,
    pub voter: Voter,
    pub token: Vec<u8>,
}

impl BranchHandle {
    pub fn get_store<'a>(&self, shared: &'a CoordinatorState) -> &'a Store {
        let node = &shared.nodes[self.node_index];
        node.store.get().expect("a handle is created only for a node whose store is known")
    }
}
