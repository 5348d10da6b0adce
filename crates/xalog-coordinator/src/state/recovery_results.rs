//! What recovery has done and found since the coordinator opened.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use xalog_proto::Xid;

use crate::{Decision, OutcomeConflict, StoreKey, id::TransactionId};

#[derive(Clone, Debug)]
pub struct UnresolvedTransaction {
    pub xid: Xid,
    /// `None` while it depends on a participant's answer.
    pub decision: Option<Decision>,
    /// The participants that have not responded. Empty for a branch that this process must leave
    /// alone: its epoch is later than this one, or its `coordinator_context` is malformed.
    pub pending_stores: Vec<StoreKey>,
    /// Waiting does not help: `pending_stores`, or else the decision log, have lost the evidence of the
    /// decision. An operator must decide the branches, and then forget them.
    pub is_unprovable: bool,
}

#[derive(Default)]
pub(crate) struct RecoveryResults {
    pub committed_branch_count: AtomicU64,
    pub rolled_back_branch_count: AtomicU64,
    pub forgotten_heuristic_count: AtomicU64,
    pub conflicts: Mutex<BTreeMap<TransactionId, Vec<OutcomeConflict>>>,
    pub discarded_xids: Mutex<Vec<Xid>>,
    pub unadopted_xids: Mutex<BTreeMap<StoreKey, Vec<Xid>>>,
}

impl RecoveryResults {
    pub fn count_resolved_branch(&self, decision: Decision) {
        let counter = match decision {
            Decision::Commit => &self.committed_branch_count,
            Decision::Rollback => &self.rolled_back_branch_count,
        };
        counter.fetch_add(1, Ordering::Relaxed);
    }

    pub fn set_unadopted_xids(&self, store: StoreKey, xids: Vec<Xid>) {
        if let Some(xid) = xids.first() {
            tracing::error!(
                %store, %xid, branch_count = xids.len(),
                "this coordinator's ID is on branches that it cannot have created: another process \
                 uses a copy of the decision log, or the clock is behind the time of a lost epoch"
            );
        }
        self.unadopted_xids.lock().insert(store, xids);
    }

    pub fn list_conflicts(&self, id: TransactionId) -> Vec<OutcomeConflict> {
        self.conflicts.lock().get(&id).cloned().unwrap_or_default()
    }
}
