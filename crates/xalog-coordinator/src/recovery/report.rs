//! What recovery has done, and what it is waiting for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
    time::Duration,
};

use tokio::time::{sleep, timeout};
use xalog_proto::{BranchState, Xid};

use crate::{
    Coordinator, Decision, OutcomeConflict, StoreKey,
    id::TransactionId,
    recovery::release::release_earlier_epochs,
    state::{CoordinatorState, recovery_results::UnresolvedTransaction, store::Store, table::Phase},
    tuning::RECOVERY_POLL_INTERVAL,
};

/// Counts and conflicts are totals since the coordinator opened.
#[derive(Clone, Debug, Default)]
pub struct RecoveryReport {
    /// Branches that a scan found in doubt and that recovery committed.
    pub committed_branch_count: u64,
    pub rolled_back_branch_count: u64,
    /// Heuristic decisions that matched the coordinator's.
    pub forgotten_heuristic_count: u64,
    pub unresolved: Vec<UnresolvedTransaction>,
    pub unreachable: Vec<UnreachableNode>,
    /// Nodes that were scanned, and for which an unresolved transaction waits, each with its latest error.
    pub refusing: Vec<UnreachableNode>,
    pub conflicts: Vec<OutcomeConflict>,
    /// Logged commits that no participant has after an accepted loss of data. They are lost, but atomic.
    pub discarded_xids: Vec<Xid>,
}

impl RecoveryReport {
    /// Whether every node was scanned and every decision delivered. Check `conflicts` as well.
    pub fn is_complete(&self) -> bool {
        self.unresolved.is_empty() && self.unreachable.is_empty()
    }
}

#[derive(Clone, Debug)]
pub struct UnreachableNode {
    pub endpoint: Option<String>,
    pub store: Option<StoreKey>,
    pub reason: String,
}

impl CoordinatorState {
    /// Logs a conflict once, and keeps it for the transaction's caller and for the report.
    pub(crate) fn report_conflict(
        &self,
        id: TransactionId,
        store: &Store,
        decision: Decision,
        branch_state: BranchState,
        is_heuristic: bool,
    ) {
        let (xid, endpoint) = (self.id.encode_xid(id), store.get_endpoint().unwrap_or_default());
        let conflict =
            OutcomeConflict { xid, store: store.key, endpoint, decision, branch_state, is_heuristic };
        let mut conflicts = self.recovery_results.conflicts.lock();
        let conflicts = conflicts.entry(id).or_default();
        if conflicts.iter().all(|reported| reported.store != store.key) {
            tracing::error!(%conflict, "a transaction is not atomic");
            conflicts.push(conflict);
        }
    }

    /// `scan_counts` has the `served_scan_count` that each store must reach; others need one scan.
    fn list_unreachable_nodes(&self, scan_counts: &BTreeMap<StoreKey, u64>) -> Vec<UnreachableNode> {
        let mut unreachable = Vec::new();
        for node in self.nodes.iter().filter(|node| node.store.get().is_none()) {
            let reason = node.failure.borrow().clone().unwrap_or_else(|| "it has not answered yet".into());
            unreachable.push(UnreachableNode { endpoint: Some(node.endpoint.clone()), store: None, reason });
        }
        for store in self.stores.list_stores() {
            if store.served_scan_count.load(Ordering::SeqCst) >= *scan_counts.get(&store.key).unwrap_or(&1) {
                continue;
            }
            let endpoint = store.get_endpoint();
            match unreachable.iter_mut().find(|node| node.store.is_none() && node.endpoint == endpoint) {
                Some(node) => node.store = Some(store.key),
                None => {
                    let default_reason = if store.is_connected() {
                        "its scan has not ended"
                    } else {
                        "no listed endpoint serves it"
                    };
                    let reason = store.last_error.lock().clone().unwrap_or_else(|| default_reason.into());
                    unreachable.push(UnreachableNode { endpoint, store: Some(store.key), reason });
                }
            }
        }
        unreachable
    }

    fn list_refusing_nodes(
        &self,
        unresolved: &[UnresolvedTransaction],
        unreachable: &[UnreachableNode],
    ) -> Vec<UnreachableNode> {
        let mut keys: BTreeSet<_> =
            unresolved.iter().flat_map(|transaction| &transaction.pending_stores).collect();
        keys.retain(|&&key| unreachable.iter().all(|node| node.store != Some(key)));
        let describe_store = |key| {
            let store = self.stores.stores.read().get(key)?.clone();
            let reason = store.last_error.lock().clone().or_else(|| store.last_refusal.lock().clone())?;
            Some(UnreachableNode { endpoint: store.get_endpoint(), store: Some(store.key), reason })
        };
        keys.into_iter().filter_map(describe_store).collect()
    }

    /// Omits what callers are still working on.
    fn list_unresolved_transactions(&self) -> Vec<UnresolvedTransaction> {
        let mut unresolved = BTreeMap::new();
        self.table.visit_entries(|id, entry| {
            let decision = match entry.phase {
                Phase::Running | Phase::Prepared => return,
                // A commit that its caller is still delivering has no waiter.
                Phase::Committing { .. } if id.epoch == self.table.epoch && entry.waiter.is_none() => return,
                Phase::Committing { .. } => Some(Decision::Commit),
                Phase::RollingBack => Some(Decision::Rollback),
                Phase::Resolving { .. } => None,
            };
            let pending_stores: Vec<StoreKey> = entry.list_pending_stores().collect();
            let is_unprovable = entry.phase == Phase::Resolving { is_unprovable: true };
            if is_unprovable || !pending_stores.is_empty() {
                unresolved.insert(
                    id,
                    UnresolvedTransaction {
                        xid: self.id.encode_xid(id),
                        decision,
                        pending_stores,
                        is_unprovable,
                    },
                );
            }
        });
        for (id, status) in self.table.list_separate_votes() {
            if let Some(status) = status {
                unresolved.entry(id).or_insert(status);
            }
        }
        let unadopted_xids = self.recovery_results.unadopted_xids.lock();
        let unadopted = unadopted_xids.values().flatten().map(|xid| UnresolvedTransaction {
            xid: xid.clone(),
            decision: None,
            pending_stores: Vec::new(),
            is_unprovable: false,
        });
        unresolved.into_values().chain(unadopted).collect()
    }
}

impl Coordinator {
    /// Scans every node now, and waits until recovery has nothing left to do or `max_wait` has
    /// passed. Recovery runs without this call too, and never touches a running transaction.
    pub async fn recover(&self, max_wait: Duration) -> RecoveryReport {
        let shared = self.get_shared();
        let scan_counts =
            shared.stores.list_stores().iter().map(|store| (store.key, store.request_scan())).collect();
        let wait_until_idle = async {
            // A scan queues its work before it counts as served, hence the order of the two checks.
            while !shared.list_unreachable_nodes(&scan_counts).is_empty()
                || shared.stores.queued_count.load(Ordering::SeqCst) > 0
            {
                sleep(RECOVERY_POLL_INTERVAL).await;
            }
            if shared.options.release_interval.is_some() {
                release_earlier_epochs(shared).await;
            }
        };
        let _ = timeout(max_wait, wait_until_idle).await;
        let recovery_results = &shared.recovery_results;
        let (unreachable, unresolved) =
            (shared.list_unreachable_nodes(&scan_counts), shared.list_unresolved_transactions());
        RecoveryReport {
            committed_branch_count: recovery_results.committed_branch_count.load(Ordering::Relaxed),
            rolled_back_branch_count: recovery_results.rolled_back_branch_count.load(Ordering::Relaxed),
            forgotten_heuristic_count: recovery_results.forgotten_heuristic_count.load(Ordering::Relaxed),
            refusing: shared.list_refusing_nodes(&unresolved, &unreachable),
            unresolved,
            unreachable,
            discarded_xids: recovery_results.discarded_xids.lock().clone(),
            conflicts: recovery_results.conflicts.lock().values().flatten().cloned().collect(),
        }
    }
}
