//! What an operator can see of a running engine.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use xalog_index::{IndexStatistics, Key};
use xalog_log::{LogStatistics, StoreId};
use xalog_proto::{BranchState, Xid};

use crate::{
    cleaner::measure_space,
    engine::Node,
    format::{
        branch_id::BranchId,
        keys::{KeyRange, to_user_key},
        records::{LockedKey, Outcome},
    },
    state::segments::Availability,
};

#[derive(Clone, Debug, Default)]
pub struct RecoveryReport {
    pub duration: Duration,
    pub replayed_bytes: u64,
    /// The part of `replayed_bytes` that a standby had replayed before the engine was opened.
    pub standby_bytes: u64,
    pub was_rebuilt: bool,
}

#[derive(Default)]
pub(crate) struct Counters {
    lock_wait_count: AtomicU64,
    lock_conflict_count: AtomicU64,
    escrow_wait_count: AtomicU64,
    damaged_read_count: AtomicU64,
    scan_skipped_key_count: AtomicU64,
    throttle_count: AtomicU64,
    checkpoint_count: AtomicU64,
    checkpoint_written_bytes: AtomicU64,
    cleaned_segment_count: AtomicU64,
    cleaner_written_bytes: AtomicU64,
    index_sweep_count: AtomicU64,
    cleaner_lookup_count: AtomicU64,
}

impl Counters {
    pub fn add_lock_wait(&self) {
        self.lock_wait_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_lock_conflict(&self) {
        self.lock_conflict_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_escrow_wait(&self) {
        self.escrow_wait_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_scan_skipped_keys(&self, key_count: usize) {
        // Most scans skip none, and must not contend for the cache line.
        if key_count > 0 {
            self.scan_skipped_key_count.fetch_add(key_count as u64, Ordering::Relaxed);
        }
    }

    pub fn add_damaged_read(&self) {
        self.damaged_read_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_throttle(&self) {
        self.throttle_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_checkpoint(&self, file_length: usize) {
        self.checkpoint_count.fetch_add(1, Ordering::Relaxed);
        self.checkpoint_written_bytes.fetch_add(file_length as u64, Ordering::Relaxed);
    }

    pub fn add_cleaned_segments(&self, count: usize) {
        self.cleaned_segment_count.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn add_index_sweep(&self) {
        self.index_sweep_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_cleaner_lookups(&self, key_count: usize) {
        self.cleaner_lookup_count.fetch_add(key_count as u64, Ordering::Relaxed);
    }

    pub fn add_cleaner_output(&self, length: u32) {
        self.cleaner_written_bytes.fetch_add(length.into(), Ordering::Relaxed);
    }
}

/// Counts and written bytes are since the engine was opened.
#[derive(Clone, Debug)]
pub struct EngineStatus {
    pub store_id: StoreId,
    pub incarnation: u64,
    pub durable_sequence: u64,
    pub stale_reason: Option<String>,
    pub recovery: RecoveryReport,

    pub active_count: u64,
    pub oldest_active_age: Option<Duration>,
    pub in_doubt_count: u64,
    pub oldest_in_doubt_age: Option<Duration>,
    pub heuristic_count: u64,
    pub committed_count: u64,
    pub rolled_back_count: u64,
    pub read_only_count: u64,
    pub released_range_count: u64,
    pub branch_memory_bytes: u64,
    pub lock_wait_count: u64,
    pub lock_conflict_count: u64,
    /// Waits of increments whose bounds depended on undecided branches.
    pub escrow_wait_count: u64,

    /// Every segment file, including spares and those that await removal or reuse.
    pub log_bytes: u64,
    /// An estimate of the values, in-doubt prepare records and retained outcomes in the log.
    pub live_bytes: u64,
    /// The outcomes among those. They count once the cleaner has copied them.
    pub retained_outcome_bytes: u64,
    /// Tombstones and released decisions that cannot be dropped yet.
    pub pinned_bytes: u64,
    pub segment_count: u64,
    pub damaged_segment_count: u64,
    pub damaged_read_count: u64,
    pub scrubbed_bytes: u64,
    pub index_repair_count: u64,
    /// Keys that scans examined without returning them: their branch had deleted them, or found them absent.
    pub scan_skipped_key_count: u64,
    pub available_bytes: u64,
    pub reserve_bytes: u64,
    pub is_storage_full: bool,

    pub checkpoint_count: u64,
    pub checkpoint_sequence: u64,
    pub checkpoint_written_bytes: u64,
    /// What a restart would replay now.
    pub replay_bytes: u64,
    pub cleaned_segment_count: u64,
    pub cleaner_written_bytes: u64,
    pub index_sweep_count: u64,
    pub cleaner_lookup_count: u64,
    pub is_throttled: bool,
    pub throttle_count: u64,
    pub admission_waiter_count: u64,
    pub log: LogStatistics,
    pub index: IndexStatistics,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LockTarget {
    Key(Vec<u8>),
    /// An empty `end` means no upper bound.
    Range {
        start: Vec<u8>,
        end: Vec<u8>,
    },
}

#[derive(Clone, Debug)]
pub struct LockSummary {
    pub target: LockTarget,
    /// `shared`, `exclusive`, `put` or `delete`.
    pub access: &'static str,
    /// Other requests that wait for the key, or for a key in the range.
    pub waiter_count: usize,
}

#[derive(Clone, Debug)]
pub struct BranchSummary {
    pub xid: Xid,
    /// Committed or rolled back for a heuristic decision that is not forgotten.
    pub state: BranchState,
    /// Since it started, was prepared or was decided, according to its state.
    pub age: Duration,
    /// Unknown after a restart.
    pub client: Option<Arc<str>>,
    pub heuristic_reason: Option<String>,
    pub lock_count: usize,
    pub write_count: usize,
    /// Over all of its locks, listed or not.
    pub waiter_count: usize,
    /// The key that an active branch is waiting for.
    pub awaited_key: Option<Vec<u8>>,
    pub locks: Vec<LockSummary>,
}

/// The owners of the waiting requests, by key.
type Waiters = BTreeMap<Key, Vec<BranchId>>;

impl BranchSummary {
    fn new(id: &BranchId, state: BranchState, age: Duration, client: Option<Arc<str>>) -> Self {
        Self {
            xid: id.to_xid(),
            state,
            age,
            client,
            heuristic_reason: None,
            lock_count: 0,
            write_count: 0,
            waiter_count: 0,
            awaited_key: None,
            locks: Vec::new(),
        }
    }

    fn add_lock(
        &mut self,
        lock_limit: usize,
        access: &'static str,
        waiter_count: usize,
        get_target: impl FnOnce() -> LockTarget,
    ) {
        self.lock_count += 1;
        self.waiter_count += waiter_count;
        if self.locks.len() < lock_limit {
            self.locks.push(LockSummary { target: get_target(), access, waiter_count });
        }
    }

    fn add_locks(
        &mut self,
        id: &BranchId,
        keys: impl Iterator<Item = impl std::borrow::Borrow<LockedKey>>,
        ranges: &[KeyRange],
        waiters: &Waiters,
        lock_limit: usize,
    ) {
        for locked in keys {
            let LockedKey { key, access } = locked.borrow();
            let key_waiters = waiters.get(key).map_or(&[][..], Vec::as_slice);
            if key_waiters.contains(id) {
                self.awaited_key = Some(to_user_key(key).to_vec());
                continue;
            }
            self.write_count += usize::from(access.is_write());
            self.add_lock(lock_limit, access.get_name(), key_waiters.len(), || {
                LockTarget::Key(to_user_key(key).to_vec())
            });
        }
        for KeyRange { start, end } in ranges {
            let waiter_count = waiters
                .range::<Key, _>(start..end)
                .flat_map(|(_, owners)| owners)
                .filter(|owner| *owner != id)
                .count();
            self.add_lock(lock_limit, "shared", waiter_count, || LockTarget::Range {
                start: to_user_key(start).to_vec(),
                end: to_user_key(end).to_vec(),
            });
        }
    }
}

impl Node {
    fn get_age(&self, time_unix_ms: i64) -> Duration {
        Duration::from_millis(
            self.environment.scheduler.get_unix_time_ms().saturating_sub(time_unix_ms).max(0) as u64,
        )
    }

    pub fn get_status(&self) -> EngineStatus {
        let (mut active_count, mut in_doubt_count, mut heuristic_count, mut outcome_counts) =
            (0, 0, 0, [0; Outcome::ALL.len()]);
        let (mut oldest_start_time, mut oldest_prepare_time) = (None, None);
        for shard in self.state.branches.lock_each_shard() {
            active_count += shard.active.len() as u64;
            in_doubt_count += shard.prepared.len() as u64;
            heuristic_count += shard.heuristics.len() as u64;
            outcome_counts.iter_mut().zip(shard.outcome_counts).for_each(|(total, count)| *total += count);
            oldest_start_time =
                shard.active.values().map(|branch| branch.start_time).chain(oldest_start_time).min();
            oldest_prepare_time = shard
                .prepared
                .values()
                .map(|branch| branch.vote.time_unix_ms)
                .chain(oldest_prepare_time)
                .min();
        }
        let filter = self.get_store_view().create_outcome_filter(self.state.read_released().clone());
        let manifest = self.log.get_manifest();
        let (space, damaged_segment_count) = {
            let (mut table, shards) = self.state.lock_segments_and_shards();
            table.collect_changes(shards);
            let scrubbed_damage = self.scrubber.damaged_segments.lock();
            let damaged_count = (table.segments.iter())
                .filter(|(segment, usage)| {
                    usage.availability == Availability::Damaged || scrubbed_damage.contains(segment)
                })
                .count();
            (measure_space(&table, &manifest, &filter), damaged_count as u64)
        };
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        let count_outcomes = |state| {
            let outcomes = Outcome::ALL.into_iter().filter(|outcome| outcome.to_state() == state);
            outcomes.map(|outcome| outcome_counts[outcome as usize]).sum()
        };
        let counters = &self.counters;
        EngineStatus {
            store_id: self.log.get_store_id(),
            incarnation: self.log.get_incarnation(),
            durable_sequence: self.log.get_durable_sequence(),
            stale_reason: self.stale_reason.get().cloned(),
            recovery: self.recovery_report.clone(),
            active_count,
            oldest_active_age: oldest_start_time.map(|time| time.elapsed()),
            in_doubt_count,
            oldest_in_doubt_age: oldest_prepare_time.map(|time| self.get_age(time)),
            heuristic_count,
            committed_count: count_outcomes(BranchState::Committed),
            rolled_back_count: count_outcomes(BranchState::RolledBack),
            read_only_count: count_outcomes(BranchState::ReadOnly),
            released_range_count: filter.released.get_range_count() as u64,
            branch_memory_bytes: self.admission.usage.memory_bytes.load(Ordering::Relaxed) as u64,
            lock_wait_count: load(&counters.lock_wait_count),
            escrow_wait_count: load(&counters.escrow_wait_count),
            lock_conflict_count: load(&counters.lock_conflict_count),
            log_bytes: manifest.segments.values().map(|length| u64::from(*length)).sum::<u64>()
                + self.log.get_recyclable_bytes(),
            live_bytes: space.live_bytes,
            retained_outcome_bytes: space.outcome_bytes,
            pinned_bytes: space.pinned_bytes,
            segment_count: manifest.segments.len() as u64,
            damaged_segment_count,
            scrubbed_bytes: load(&self.scrubber.checked_bytes),
            index_repair_count: self.index_repair.get_repair_count(),
            damaged_read_count: load(&counters.damaged_read_count),
            scan_skipped_key_count: load(&counters.scan_skipped_key_count),
            available_bytes: self.space.get_available_bytes(),
            reserve_bytes: self.space.get_reserve_bytes(),
            is_storage_full: self.space.check_write(&self.log, true).is_err(),
            checkpoint_count: load(&counters.checkpoint_count),
            checkpoint_sequence: self
                .checkpointer
                .get_published()
                .position
                .map_or(0, |position| position.sequence),
            checkpoint_written_bytes: load(&counters.checkpoint_written_bytes),
            replay_bytes: self.checkpointer.get_replay_bytes(self.get_store_view()),
            cleaned_segment_count: load(&counters.cleaned_segment_count),
            cleaner_written_bytes: load(&counters.cleaner_written_bytes),
            index_sweep_count: load(&counters.index_sweep_count),
            cleaner_lookup_count: load(&counters.cleaner_lookup_count),
            is_throttled: self.is_throttled(),
            throttle_count: load(&counters.throttle_count),
            admission_waiter_count: self.admission_queue.get_waiter_count() as u64,
            log: self.log.get_statistics(),
            index: self.state.index.get_statistics(),
        }
    }

    pub fn list_branches(&self, limit: usize, lock_limit: usize) -> Vec<BranchSummary> {
        let mut waiters = Waiters::new();
        for (key, owner) in self.locks.list_waiters() {
            waiters.entry(key).or_default().push(owner);
        }
        let mut summaries = Vec::new();
        for shard in self.state.branches.lock_each_shard() {
            let active: Vec<_> = shard.active.values().cloned().collect();
            let prepared: Vec<_> = shard.prepared.values().cloned().collect();
            for (id, heuristic) in &shard.heuristics {
                let summary = BranchSummary::new(
                    id,
                    heuristic.outcome.to_state(),
                    self.get_age(heuristic.details.time_unix_ms),
                    None,
                );
                summaries.push(BranchSummary {
                    heuristic_reason: Some(heuristic.details.reason.clone()),
                    ..summary
                });
            }
            drop(shard);
            for branch in active {
                let mut summary = BranchSummary::new(
                    &branch.id,
                    BranchState::Active,
                    branch.start_time.elapsed(),
                    Some(branch.client.clone()),
                );
                let workspace = branch.workspace.lock();
                summary.awaited_key = workspace.range_wait_key.as_ref().map(|key| to_user_key(key).to_vec());
                summary.add_locks(
                    &branch.id,
                    workspace.list_locked_keys(std::iter::empty()),
                    &workspace.ranges,
                    &waiters,
                    lock_limit,
                );
                summaries.push(summary);
            }
            for branch in prepared {
                let vote = branch.vote;
                let mut summary = BranchSummary::new(
                    &vote.id,
                    BranchState::Prepared,
                    self.get_age(vote.time_unix_ms),
                    branch.client,
                );
                summary.add_locks(&vote.id, vote.keys.iter(), &vote.ranges, &waiters, lock_limit);
                summaries.push(summary);
            }
            summaries.sort_by_key(|summary| std::cmp::Reverse(summary.age));
            summaries.truncate(limit);
        }
        summaries
    }
}
