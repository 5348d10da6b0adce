//! The periodic work: branch timeouts, free space, checkpoint triggers and throttling.

use std::sync::Arc;

use tokio::time::{Instant, sleep};
use xalog_log::LogError;

use crate::{
    node::Node,
    space::SpaceNeeds,
    state::segments::MAX_UNCOLLECTED_LOG_BYTES,
    tuning::{MONITOR_BUSY_INTERVAL, MONITOR_IDLE_INTERVAL},
};

/// The first check of free space precedes the first request.
pub fn start_monitor(node: &Arc<Node>) -> Result<(), LogError> {
    let (index, segments) = (
        node.checkpointer.get_published().index_pin.get_state(),
        node.state.segments.lock().copy_for_checkpoint(),
    );
    node.checkpointer.record_base_length(&index, &segments, &node.state.read_released());
    update_space(node, node.compute_space_needs())?;
    node.spawn_worker("monitor", |node| Box::pin(run_monitor(node)));
    Ok(())
}

async fn run_monitor(node: &Arc<Node>) {
    let store = node.get_store_view();
    let (mut needs, mut is_busy) = (node.compute_space_needs(), false);
    let (mut previous_time, mut previous_log_bytes) =
        (Instant::now(), node.checkpointer.get_log_bytes(store));
    let mut collected_log_bytes = 0;
    loop {
        let is_throttled = node.update_throttle();
        sleep(if is_busy || is_throttled { MONITOR_BUSY_INTERVAL } else { MONITOR_IDLE_INTERVAL }).await;
        if previous_time.elapsed() >= MONITOR_IDLE_INTERVAL {
            let log_bytes = node.checkpointer.get_log_bytes(store);
            is_busy = log_bytes - previous_log_bytes > node.options.get_checkpoint_log_bytes() / 16;
            if log_bytes != previous_log_bytes || node.space.is_space_urgent() {
                needs = node.compute_space_needs();
            }
            (previous_time, previous_log_bytes) = (Instant::now(), log_bytes);
            if log_bytes - collected_log_bytes > MAX_UNCOLLECTED_LOG_BYTES {
                let (mut segments, shards) = node.state.lock_segments_and_shards();
                segments.collect_changes(shards);
                collected_log_bytes = log_bytes;
            }
            node.space.check_reserve();
            node.snapshots.enforce_budgets(&node.state.index);
            node.roll_back_expired_branches();
            let is_connected = node
                .log
                .get_replicator()
                .map_or(!node.options.has_followers, |replicator| replicator.is_connected());
            let is_serving = is_connected && node.stale_mark.get_reason().is_none();
            let save_property = |name, value| node.save_property(name, value);
            let uptime_ms = node.retention_clock.advance_clock(&node.log, is_serving, save_property).await;
            if is_serving {
                node.expiry_progress.advance_expiry_threshold(store, uptime_ms);
            }
        }
        if let Err(error) = update_space(node, needs) {
            node.report_background_error(error.into());
        }
        if node.checkpointer.is_checkpoint_due(store) {
            node.checkpointer.trigger.wake_workers();
        }
    }
}

fn update_space(node: &Node, needs: SpaceNeeds) -> Result<(), LogError> {
    let needs = needs.with_prepared_bytes(node.flow_control.get_prepared_bytes());
    node.space.update_state(node.get_store_view(), needs, node.cleaner.needs_deletes())?;
    let free_bytes = node.space.get_free_bytes_for_values();
    if node.space.is_space_urgent() || node.log.is_out_of_space() || node.cleaner.is_plan_outdated(free_bytes)
    {
        node.cleaner.trigger.wake_workers();
    }
    Ok(())
}
