//! What an operator can see of a running engine.

pub mod branch_list;
pub mod counters;

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use xalog_index::IndexStatistics;
use xalog_log::{LogStatistics, StoreId};
use xalog_proto::{BranchState, TimelineStatus};

use crate::{
    cleaner::measure_space,
    format::records::Outcome,
    node::Node,
    space::WriteKind,
    state::segments::Availability,
    status::{branch_list::compute_age, counters::RecoveryReport},
};

/// Counts and written bytes are since the engine was opened.
#[derive(Clone, Debug)]
pub struct EngineStatus {
    pub store_id: StoreId,
    pub incarnation: u64,
    pub durable_sequence: u64,
    pub stale_reason: Option<String>,
    pub timeline: TimelineStatus,
    /// As in a history point.
    pub timeline_ids: Vec<u64>,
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
    /// The lock conflicts with `Error.is_congested`.
    pub congestion_conflict_count: u64,
    /// Waits of increments and field adds whose bounds depended on undecided branches.
    pub escrow_wait_count: u64,
    /// Requests for a whole row that found it held by those.
    pub whole_row_conflict_count: u64,

    /// Every segment file, including spares and those that await removal or reuse.
    pub log_bytes: u64,
    /// An estimate of the values, in-doubt prepare records and retained outcomes in the log.
    pub live_bytes: u64,
    /// The outcomes among those. They count once the cleaner has copied them.
    pub retained_outcome_bytes: u64,
    /// Tombstones and released decisions that cannot be dropped yet.
    pub pinned_bytes: u64,
    /// Removed segments whose files are kept for followers, backups and snapshots.
    pub retained_segment_bytes: u64,
    pub snapshot_count: u64,
    pub snapshot_hold_time: Duration,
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
    pub sweep_time: Duration,
    pub cleaner_lookup_count: u64,
    pub is_throttled: bool,
    pub throttle_count: u64,
    pub admission_waiter_count: u64,
    pub log: LogStatistics,
    pub index: IndexStatistics,
}

pub fn collect_status(node: &Node) -> EngineStatus {
    let (mut active_count, mut in_doubt_count, mut heuristic_count, mut outcome_counts) =
        (0, 0, 0, [0; Outcome::ALL.len()]);
    let (mut oldest_start_time, mut oldest_prepare_time) = (None, None);
    for shard in node.state.branches.lock_each_shard() {
        active_count += shard.active.len() as u64;
        in_doubt_count += shard.prepared.len() as u64;
        heuristic_count += shard.heuristics.len() as u64;
        outcome_counts.iter_mut().zip(shard.outcome_counts).for_each(|(total, count)| *total += count);
        oldest_start_time =
            shard.active.values().map(|branch| branch.start_time).chain(oldest_start_time).min();
        oldest_prepare_time =
            shard.prepared.values().map(|branch| branch.vote.time_unix_ms).chain(oldest_prepare_time).min();
    }
    let filter = node.get_store_view().create_outcome_filter(node.state.read_released().clone());
    let manifest = node.log.get_manifest();
    let (space, damaged_segment_count) = {
        let (mut table, shards) = node.state.lock_segments_and_shards();
        table.collect_changes(shards);
        let scrubbed_damage = node.scrubber.damaged_segments.lock();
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
    let counters = &node.counters;
    EngineStatus {
        store_id: node.log.get_store_id(),
        incarnation: node.log.get_incarnation(),
        durable_sequence: node.log.get_durable_sequence(),
        timeline: node.known_timelines.get_status(),
        timeline_ids: node.log.get_manifest().timelines.list_point_ids(),
        stale_reason: node.stale_mark.get_reason().cloned(),
        recovery: node.recovery_report.clone(),
        active_count,
        oldest_active_age: oldest_start_time.map(|time| time.elapsed()),
        in_doubt_count,
        oldest_in_doubt_age: oldest_prepare_time.map(|time| compute_age(&*node.environment.scheduler, time)),
        heuristic_count,
        committed_count: count_outcomes(BranchState::Committed),
        rolled_back_count: count_outcomes(BranchState::RolledBack),
        read_only_count: count_outcomes(BranchState::ReadOnly),
        released_range_count: filter.released.get_range_count() as u64,
        branch_memory_bytes: node.flow_control.usage.memory_bytes.load(Ordering::Relaxed) as u64,
        lock_wait_count: load(&counters.lock_wait_count),
        escrow_wait_count: load(&counters.escrow_wait_count),
        whole_row_conflict_count: node.locks.get_whole_row_conflict_count(),
        lock_conflict_count: load(&counters.lock_conflict_count),
        congestion_conflict_count: load(&counters.congestion_conflict_count),
        log_bytes: manifest.sum_segment_lengths() + node.log.get_recyclable_bytes(),
        live_bytes: space.live_bytes,
        retained_outcome_bytes: space.outcome_bytes,
        pinned_bytes: space.pinned_bytes,
        retained_segment_bytes: node.log.get_retained_bytes(),
        snapshot_count: node.snapshots.get_snapshot_count() as u64,
        snapshot_hold_time: node.snapshots.get_total_hold_time(),
        segment_count: manifest.segments.len() as u64,
        damaged_segment_count,
        scrubbed_bytes: load(&node.scrubber.checked_bytes),
        index_repair_count: node.index_repair.get_repair_count(),
        damaged_read_count: load(&counters.damaged_read_count),
        scan_skipped_key_count: load(&counters.scan_skipped_key_count),
        available_bytes: node.space.get_available_bytes(),
        reserve_bytes: node.space.get_reserve_bytes(),
        is_storage_full: node.space.check_write(&node.log, WriteKind::StoresValues).is_err(),
        checkpoint_count: load(&counters.checkpoint_count),
        checkpoint_sequence: node
            .checkpointer
            .get_published()
            .position
            .map_or(0, |position| position.sequence),
        checkpoint_written_bytes: load(&counters.checkpoint_written_bytes),
        replay_bytes: node.checkpointer.get_replay_bytes(node.get_store_view()),
        cleaned_segment_count: load(&counters.cleaned_segment_count),
        cleaner_written_bytes: load(&counters.cleaner_written_bytes),
        index_sweep_count: load(&counters.index_sweep_count),
        sweep_time: Duration::from_millis(load(&counters.sweep_time_ms)),
        cleaner_lookup_count: load(&counters.cleaner_lookup_count),
        is_throttled: node.is_throttled(),
        throttle_count: load(&counters.throttle_count),
        admission_waiter_count: node.admission_queue.get_waiter_count() as u64,
        log: node.log.get_statistics(),
        index: node.state.index.get_statistics(),
    }
}
