//! Divides a request's latency into phases that do not overlap.

use std::time::Duration;

use xalog_engine::Reply;
use xalog_log::Log;

pub(crate) const PHASE_NAMES: [&str; 6] = ["queue", "lock", "read", "sync", "replication", "other"];

/// In the order of [`PHASE_NAMES`].
pub(super) type PhaseTimes = [Duration; PHASE_NAMES.len()];

pub(super) fn divide_latency(log: &Log, reply: &Reply, latency: Duration) -> PhaseTimes {
    let [queue, lock, read] = reply
        .trace
        .waits
        .as_ref()
        .map(|waits| [waits.queue_time, waits.lock_time, waits.read_time])
        .unwrap_or_default();
    let commit_wait =
        reply.trace.end_time.map(|time| log.analyze_wait(reply.durable_at, reply.epoch_round, time));
    let [sync, replication] =
        commit_wait.map(|wait| [wait.sync_time, wait.replication_time]).unwrap_or_default();
    [queue, lock, read, sync, replication, latency.saturating_sub(queue + lock + read + sync + replication)]
}
