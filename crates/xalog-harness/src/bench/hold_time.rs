//! Measures how long a transaction holds a key that nobody else wants, which bounds a hot key's rate.

use std::time::{Duration, Instant};

use anyhow::Result;
use xalog_client::operation;
use xalog_coordinator::{Branch, Coordinator, LockPolicy};

use super::{load::LoadControl, statistics::LatencyHistogram};
use crate::workload::Workload;

const IDLE_MEASUREMENT_TIME: Duration = Duration::from_millis(300);
const LOADED_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Commits a transaction that locks one key on the fewest nodes that a booking has, and writes nothing.
/// Returns the time from sending its branches until the commit can be sent. A node sees the same time
/// between the two requests.
async fn measure_hold_time(
    coordinator: &Coordinator,
    workload: &Workload,
    sample_index: u64,
) -> Result<Duration> {
    let build_branch = |offset| Branch {
        node_index: (sample_index as usize + offset) % workload.node_count,
        operations: vec![operation::get_for_update(format!("xb/hold/{}", coordinator.get_id()))],
    };
    let branches = (0..workload.nodes_per_booking.min).map(build_branch).collect();
    let mut transaction = coordinator.begin();
    // With a policy, the transaction does not queue in the coordinator.
    transaction.set_lock_policy(LockPolicy::Parallel { lock_timeout: Duration::ZERO });
    let start_time = Instant::now();
    let decided = transaction.execute_and_prepare(branches).await?.0.log_commit().await?;
    let hold_time = start_time.elapsed();
    decided.deliver().await?;
    Ok(hold_time)
}

/// Runs one transaction after another on nodes that have no other load.
pub(super) async fn measure_idle_hold_times(
    coordinator: &Coordinator,
    workload: &Workload,
) -> LatencyHistogram {
    let (mut hold_times, start_time) = (LatencyHistogram::default(), Instant::now());
    while start_time.elapsed() < IDLE_MEASUREMENT_TIME
        && let Ok(hold_time) = measure_hold_time(coordinator, workload, hold_times.get_count()).await
    {
        hold_times.record_latency(hold_time);
    }
    hold_times
}

/// Samples from the end of `warm_up` to the end of the run. A failure is left to the bookings to report.
pub(super) async fn measure_loaded_hold_times(
    coordinator: &Coordinator,
    workload: &Workload,
    control: &LoadControl,
    warm_up: Duration,
) -> LatencyHistogram {
    let mut hold_times = LatencyHistogram::default();
    control.sleep_until(warm_up).await;
    for sample_index in (0..).take_while(|_| !control.is_finished()) {
        if let Ok(hold_time) = measure_hold_time(coordinator, workload, sample_index).await {
            hold_times.record_latency(hold_time);
        }
        tokio::time::sleep(LOADED_SAMPLE_INTERVAL).await;
    }
    hold_times
}
