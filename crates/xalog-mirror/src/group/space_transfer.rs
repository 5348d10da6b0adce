//! A leader whose own volume is full transfers its leadership to a follower that can store values.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::time::{Instant, sleep};

use super::member::GroupMember;
use crate::{mirror_set::MirrorSet, tuning::HEARTBEAT_INTERVAL};

/// Longer than a cleaning pass and its checkpoint usually take, which may free enough.
const FULL_LEADER_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a successor would admit the values that this leader refuses. It needs space itself, and a follower with
/// space, which this member is not. So the successor of a full member never transfers the leadership back to it.
fn can_successor_store_values(set: &MirrorSet) -> bool {
    let Some(demand) = set.engine.get_successor_demand() else { return false };
    let (manifest, followers) =
        (set.engine.get_log().get_manifest(), set.state.lock().list_current_reports());
    followers.is_some_and(|reports| reports.iter().all(|report| report.meets_demand(&manifest, demand)))
}

impl GroupMember {
    /// Runs until the engine of `set` stops.
    pub(super) async fn transfer_while_full(self: Arc<Self>, set: Arc<MirrorSet>) {
        let mut start_time = Instant::now();
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            // The timeout doubles without limit, so that the transfers also end if a follower's report is misleading.
            let transfer_count = self.space_transfer_count.load(Ordering::Relaxed);
            if !self.has_elections() || !can_successor_store_values(&set) {
                start_time = Instant::now();
            } else if start_time.elapsed()
                >= FULL_LEADER_TIMEOUT.saturating_mul(2u32.saturating_pow(transfer_count))
            {
                tracing::warn!(
                    "transferring the leadership, because this volume is full and both followers have space"
                );
                // Counted first, because the step-down ends this task.
                self.space_transfer_count.store(transfer_count + 1, Ordering::Relaxed);
                if let Err(error) = self.transfer_leadership(None).await {
                    tracing::warn!(%error, "cannot transfer the leadership");
                    self.space_transfer_count.store(transfer_count, Ordering::Relaxed);
                }
                start_time = Instant::now();
            }
        }
    }
}
