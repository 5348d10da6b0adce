//! The node's unlabelled figures, shared by the Prometheus endpoint and `Admin.GetStatus`.

use std::path::PathBuf;

use xalog_engine::{EngineStatus, Environment};
use xalog_proto::NodeState;
use xalog_tls::TlsContext;

use crate::node::{Phase, ServerState};

#[derive(Debug)]
pub(crate) struct Metric {
    /// Without the prefix `xalog_`. A name that ends in `_total` is a counter, any other a gauge.
    pub name: &'static str,
    pub help: &'static str,
    pub value: f64,
}

pub(crate) struct MetricsReading {
    pub state: NodeState,
    /// `None` until recovery has finished.
    pub engine_status: Option<EngineStatus>,
    pub metrics: Vec<Metric>,
}

macro_rules! list_metrics {
    ($($name:ident = $value:expr, $help:literal;)*) => {
        vec![$(Metric { name: stringify!($name), help: $help, value: $value as f64 }),*]
    };
}

pub(crate) use list_metrics;

impl MetricsReading {
    /// Runs off the request threads, because the engine visits every prepared branch and segment.
    pub async fn collect(node: &ServerState) -> Self {
        let phase = node.get_phase();
        let state = node.get_state(&phase).await;
        let mut metrics = list_metrics! {
            serving = u8::from(state == NodeState::Serving), "1 if the node has recovered and answers requests";
            blocked = u8::from(state == NodeState::Blocked), "1 while responses wait for a stalled sync or a recovered follower";
            following = u8::from(state == NodeState::Following), "1 if this is a recovered member that follows a leader";
            rebuilding = u8::from(state == NodeState::Rebuilding), "1 while the index is rebuilt from the log";
            stale = u8::from(state == NodeState::Stale), "1 if the store lacks records that it acknowledged";
            slow_requests_total = node.diagnostics.get_slow_totals().request_count, "Requests that took --slow-request-threshold or longer";
            unsent_response_bytes = node.pools.replies.memory.get_total_bytes(), "Responses that wait for a sync or for their client";
        };
        metrics.extend(crate::group::list_member_metrics(&node.member));
        metrics.extend(crate::change_feed::list_feed_metrics(node));
        let mut engine_status = None;
        match phase {
            Phase::Recovering(progress) => metrics.extend(list_metrics! {
                rebuild_completed_bytes = progress.get_completed_bytes(), "Log bytes that the rebuild has read";
                rebuild_size_bytes = progress.get_total_bytes(), "Log bytes that the rebuild has to read";
            }),
            Phase::Serving(engine) => {
                engine_status = tokio::task::spawn_blocking(move || engine.get_status()).await.ok();
            }
            Phase::Following(report) => {
                metrics.extend(list_metrics! {
                    damaged_segments = report.damaged_segment_count, "Segments in which the cleaner or the scrubber found corruption";
                });
                metrics.extend(measure_volume(node.log_directory.clone()).await);
            }
            Phase::Stopping => {}
        }
        metrics.extend(node.tls.iter().flat_map(list_tls_metrics));
        metrics.extend(node.access_rules.iter().map(|file| file.get_status()).flat_map(|status| list_metrics! {
            access_rules_checksum = status.checksum, "CRC-32C of the access rules in use";
            access_rules_reload_failed = u8::from(status.has_reload_failed), "1 while the access rules' file is unusable, and earlier rules are in use";
        }));
        metrics.extend(engine_status.iter().flat_map(list_engine_metrics));
        metrics.extend(engine_status.iter().flat_map(|status| list_volume_metrics(status.available_bytes)));
        Self { state, engine_status, metrics }
    }
}

fn list_volume_metrics(available_bytes: u64) -> Vec<Metric> {
    list_metrics! {
        volume_available_bytes = available_bytes, "Free space on the data directory's volume";
    }
}

/// For a copy without an engine. Returns nothing while `log_directory` does not exist.
pub(crate) async fn measure_volume(log_directory: PathBuf) -> Vec<Metric> {
    let measure = move || Environment::from_os().file_system.get_available_bytes(&log_directory);
    tokio::task::spawn_blocking(measure)
        .await
        .ok()
        .and_then(Result::ok)
        .map_or_else(Vec::new, list_volume_metrics)
}

pub(crate) fn list_tls_metrics(tls: &TlsContext) -> Vec<Metric> {
    let status = tls.get_status();
    list_metrics! {
        tls_certificate_expiry_timestamp_seconds = status.certificate_expiry_time, "Unix time at which the certificate chain in use expires";
        tls_ca_expiry_timestamp_seconds = status.ca_expiry_time, "Unix time at which the first trusted authority expires";
        tls_reload_failed = u8::from(status.has_reload_failed), "1 while the TLS files are unusable, and earlier ones are in use";
    }
}

fn list_engine_metrics(status: &EngineStatus) -> Vec<Metric> {
    let oldest_age = status.oldest_in_doubt_age.unwrap_or_default();
    list_metrics! {
        recovery_duration_seconds = status.recovery.duration.as_secs_f64(), "Time that the latest recovery took";
        recovery_replayed_bytes = status.recovery.replayed_bytes, "Log bytes that the latest recovery read";
        restore_unconfirmed = u8::from(status.timeline.phase() == xalog_proto::RestorePhase::Unconfirmed), "1 while a store of a restored fleet refuses votes and commits";
        active_branches = status.active_count, "Branches that have started and not voted";
        oldest_active_age_seconds = status.oldest_active_age.unwrap_or_default().as_secs_f64(), "Age of the oldest active branch, or 0";
        in_doubt_branches = status.in_doubt_count, "Prepared branches that await their decision";
        oldest_in_doubt_age_seconds = oldest_age.as_secs_f64(), "Age of the oldest prepared branch, or 0";
        heuristic_branches = status.heuristic_count, "Heuristic decisions that are not forgotten";
        committed_branches_total = status.committed_count, "Branches committed";
        rolled_back_branches_total = status.rolled_back_count, "Branches rolled back";
        read_only_branches_total = status.read_only_count, "Branches that voted read-only";
        released_ranges = status.released_range_count, "XID ranges whose outcomes are released";
        branch_memory_bytes = status.branch_memory_bytes, "Memory for buffered writes, locks and waiting requests";
        lock_waits_total = status.lock_wait_count, "Lock requests that had to wait";
        escrow_waits_total = status.escrow_wait_count, "Waits of increments and field adds for the decisions of other ones";
        whole_row_conflicts_total = status.whole_row_conflict_count, "Requests for a whole row that conflicted with its increments or field adds";
        lock_conflicts_total = status.lock_conflict_count, "Lock requests that were refused";
        congestion_conflicts_total = status.congestion_conflict_count, "Lock conflicts that told the client to reduce its concurrency limit";
        log_bytes = status.log_bytes, "Size of all segment files";
        live_bytes = status.live_bytes, "Estimated values, in-doubt prepare records and outcomes in the log";
        retained_outcome_bytes = status.retained_outcome_bytes, "Outcomes that the cleaner has copied, and that are neither released nor expired";
        pinned_bytes = status.pinned_bytes, "Tombstones and released decisions that cannot be dropped yet";
        retained_segment_bytes = status.retained_segment_bytes, "Removed segments that are kept for followers, backups and snapshots";
        snapshots = status.snapshot_count, "Snapshots that are neither released nor expired";
        snapshot_hold_seconds_total = status.snapshot_hold_time.as_secs_f64(), "Time for which fleet snapshots have held commits";
        segments = status.segment_count, "Segments in the log";
        damaged_segments = status.damaged_segment_count, "Segments in which the cleaner or the scrubber found corruption";
        damaged_index_tables = status.index.damaged_table_count, "Index tables that await their repair";
        index_repairs_total = status.index_repair_count, "Repairs of index tables, from a follower or from the log";
        scrubbed_bytes_total = status.scrubbed_bytes, "Bytes of the files that the scrubber has checked";
        damaged_reads_total = status.damaged_read_count, "Reads that failed with DATA_CORRUPTED";
        log_written_bytes_total = status.log.written_bytes, "Bytes appended to the log, without the cleaner's";
        reserve_bytes = status.reserve_bytes, "Space held back for decisions and cleaning on a full volume";
        storage_full = u8::from(status.is_storage_full), "1 while new writes get STORAGE_FULL";
        checkpoints_total = status.checkpoint_count, "Checkpoints published";
        checkpoint_lag_bytes = status.replay_bytes, "Log bytes that a restart would replay now";
        index_bytes = status.index.disk_bytes + status.index.obsolete_bytes, "Size of all index tables";
        index_cache_bytes = status.index.cache_bytes, "Index blocks, rows and values in the cache";
        index_filter_bytes = status.index.filter_bytes, "The filters and block indexes among those";
        index_filter_evictions_total = status.index.filter_eviction_count, "Filters evicted for lack of memory; each costs a later read";
        memtable_bytes = status.index.memtable_bytes, "Memory of the index entries that are not yet in a table";
        index_block_reads_total = status.index.block_read_count, "Index blocks read because the cache lacked them";
        index_written_bytes_total = status.index.written_bytes, "Bytes written by index flushes and compactions";
        cleaned_segments_total = status.cleaned_segment_count, "Segments that the cleaner has emptied";
        cleaner_written_bytes_total = status.cleaner_written_bytes, "Live bytes that the cleaner has copied";
        cleaner_sweeps_total = status.index_sweep_count, "Sequential reads of the whole index by the cleaner";
        cleaner_sweep_seconds_total = status.sweep_time.as_secs_f64(), "Duration of the finished sweeps, during which no segment is cleaned";
        cleaner_lookups_total = status.cleaner_lookup_count, "Keys that the cleaner has looked up singly";
        throttled = u8::from(status.is_throttled), "1 while new branches are slowed for the log or background work to catch up";
        throttles_total = status.throttle_count, "Times that throttling began";
        admission_queue_requests = status.admission_waiter_count, "New branches and reads that wait for admission";
    }
}
