//! The state that is derived from the log, and the effect of each record on it. Requests and
//! replay apply records through the same functions.

pub mod accepted_loss;
pub mod branches;
mod commit_owners;
pub mod liveness;
pub mod released;
pub mod retention;
pub mod scan_gaps;
pub mod sealed_identity;
pub mod segments;
pub mod stream_liveness;
pub mod values;
pub mod workspace;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU32},
};

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard};
use parking_lot::{Mutex, MutexGuard};
use xalog_index::{Entry, Index, Key, KeyUse, MAX_PREFETCHED_KEY_COUNT, Value};
use xalog_log::{Location, SegmentId};

use crate::{
    format::{
        keys::KeyRange,
        records::{Decision, LockedKey, get_row_size, list_writes},
    },
    state::{
        branches::{AllShards, BranchShard, BranchTable, PreparedBranch},
        released::ReleasedRanges,
        segments::SegmentTable,
    },
};

pub struct State {
    pub index: Index,
    pub branches: BranchTable,
    pub segments: Mutex<SegmentTable>,
    /// By segment, the offsets of the batches of which no member has an intact copy.
    pub lost_batches: Mutex<BTreeMap<SegmentId, Vec<u32>>>,
    /// The lowest timestamp of the decisions in the log's tail at the start, or 0 after a rebuild.
    pub lowest_replayed_timestamp: AtomicU32,
    /// Written only while every branch shard is locked.
    /// Every new branch reads it, and a sharded lock keeps that on the reader's own cache line.
    released: ShardedLock<Arc<ReleasedRanges>>,
}

impl State {
    pub fn new(
        index: Index,
        segments: SegmentTable,
        released: Arc<ReleasedRanges>,
        branches: BranchTable,
    ) -> Self {
        Self {
            index,
            branches,
            segments: Mutex::new(segments),
            released: ShardedLock::new(released),
            lost_batches: Mutex::default(),
            lowest_replayed_timestamp: u32::MAX.into(),
        }
    }

    pub fn read_released(&self) -> ShardedLockReadGuard<'_, Arc<ReleasedRanges>> {
        self.released.read().expect("a panic aborts the process")
    }

    /// The table comes first. It is held for a time that grows with the segment count, and waiting for
    /// it with the shards locked would hold off every request for that long.
    pub fn lock_segments_and_shards(&self) -> (MutexGuard<'_, SegmentTable>, AllShards<'_>) {
        let segments = self.segments.lock();
        (segments, self.branches.lock_all_shards())
    }

    pub fn apply_prepare(&self, shard: &mut BranchShard, branch: PreparedBranch) {
        shard.usage_changes.add_live_bytes(branch.location.segment, branch.record_length.into());
        shard.prepared.entry(branch.vote.id.clone()).or_insert(branch);
    }

    /// Returns the prepared branch that it decides, whose locks the caller releases.
    pub fn apply_decision(
        &self,
        shard: &mut BranchShard,
        decision: &Decision,
        sequence: u64,
    ) -> Option<PreparedBranch> {
        self.index.insert_newer(Key::from(decision.id.as_key()), decision.to_entry(sequence));
        let branch = decision.prepare_sequence.and_then(|_| shard.prepared.remove(&decision.id))?;
        shard.usage_changes.add_live_bytes(branch.location.segment, -i64::from(branch.record_length));
        if decision.outcome.is_committed() {
            self.apply_writes(shard, &branch.vote.keys, branch.get_payload_location(), sequence);
        }
        branch.decision_signal.as_ref().map(|signal| signal.set((decision.outcome, sequence)));
        Some(branch)
    }

    /// Points the index at the values in the record whose payload starts at `payload`.
    pub fn apply_writes(&self, shard: &mut BranchShard, keys: &[LockedKey], payload: Location, version: u64) {
        let mut later_writes = list_writes(keys, payload).skip(MAX_PREFETCHED_KEY_COUNT);
        for (index, write) in list_writes(keys, payload).enumerate() {
            if index > 0 && index % MAX_PREFETCHED_KEY_COUNT == 0 {
                self.index.prefetch_keys(later_writes.by_ref().map(|write| (write.key, KeyUse::Insert)));
            }
            if let Value::Location { segment, length, .. } = write.value {
                shard.usage_changes.add_live_bytes(SegmentId(segment), get_row_size(write.key, length));
            }
            if let Some(replaced) = write.replaced {
                shard.usage_changes.add_dead_value(write.key, replaced);
            }
            self.index.insert_newer(write.key.clone(), Entry { version, value: write.value });
        }
    }

    /// Keeps cached keys cached across their update. `values` are those of the puts among `keys`, whose
    /// payload starts at `payload`. The locks keep readers from needing the old values before the decision.
    pub fn cache_values(&self, keys: &[LockedKey], payload: Location, values: &[&[u8]]) {
        let puts = list_writes(keys, payload).filter(|write| write.value != Value::Tombstone);
        for (value, write) in values.iter().zip(puts).filter(|(_, write)| write.replaced.is_some()) {
            self.index.replace_cached_value(write.key, write.value, value);
        }
    }

    pub fn apply_release(&self, range: KeyRange) {
        Arc::make_mut(&mut self.released.write().expect("a panic aborts the process")).insert(range);
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use futures::FutureExt;
    use xalog_platform::Environment;
    use xalog_proto::{Request, Response};

    use crate::{Engine, EngineOptions, RecoveryProgress, create_store};

    /// The cleaner holds the table while it ranks every segment, which takes long in a large store.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn requests_run_while_background_work_waits_for_the_segment_table() {
        let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::from_os());
        create_store(&environment, directory.path()).unwrap();
        let (options, progress) = (EngineOptions::default(), RecoveryProgress::default());
        let engine = Engine::open(environment, directory.path(), options, &progress).unwrap();
        let response = thread::scope(|scope| {
            let node = engine.get_node();
            let _table = node.state.segments.lock();
            scope.spawn(|| engine.get_status());
            node.cleaner.trigger.wake_workers();
            engine.write_checkpoint().now_or_never();
            thread::sleep(Duration::from_millis(200));
            let (sender, receiver) = mpsc::channel();
            let client_engine = engine.clone();
            scope.spawn(move || {
                let request = Request::Recover(Default::default());
                sender
                    .send(
                        client_engine
                            .handle_request(request, &"test".into())
                            .now_or_never()
                            .unwrap()
                            .response,
                    )
                    .ok()
            });
            receiver.recv_timeout(Duration::from_secs(20))
        });
        assert!(matches!(response, Ok(Response::Recover(_))), "{response:?}");
        engine.close().await;
    }
}
