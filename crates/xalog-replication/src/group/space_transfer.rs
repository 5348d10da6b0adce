//! A leader whose own volume is full transfers its leadership to a follower that can store values.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use super::member::GroupMember;
use crate::{mirror_set::MirrorSet, tuning::HEARTBEAT_INTERVAL};

/// Longer than a cleaning pass and its checkpoint usually take, which may free enough.
const FULL_LEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// Members that pass the leadership around have similar timeouts, so it returns to each within far fewer than this many.
const RESET_TIMEOUT_COUNT: u32 = 32;

/// The timeout doubles without limit, so that the transfers also end if a follower's report is misleading.
#[derive(Clone, Copy, Default)]
pub(super) struct TransferBackoff {
    /// The time of this process's last transfer, and the timeout that preceded it.
    last_transfer: Option<(Instant, Duration)>,
}

impl TransferBackoff {
    /// For a shortage that began at `start_time`. One that begins long after the last transfer is unrelated to it.
    fn get_timeout(self, start_time: Instant) -> Duration {
        match self.last_transfer {
            Some((time, timeout)) if start_time - time < timeout.saturating_mul(RESET_TIMEOUT_COUNT) => {
                timeout.saturating_mul(2)
            }
            _ => FULL_LEADER_TIMEOUT,
        }
    }
}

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
            let backoff = *self.space_transfer_backoff.lock();
            let timeout = backoff.get_timeout(start_time);
            if !self.has_elections() || !can_successor_store_values(&set) {
                start_time = Instant::now();
            } else if start_time.elapsed() >= timeout {
                tracing::warn!(
                    "transferring the leadership, because this volume is full and both followers have space"
                );
                // Counted first, because the step-down ends this task.
                self.space_transfer_backoff.lock().last_transfer = Some((Instant::now(), timeout));
                if let Err(error) = self.transfer_leadership(None).await {
                    tracing::warn!(%error, "cannot transfer the leadership");
                    *self.space_transfer_backoff.lock() = backoff;
                }
                start_time = Instant::now();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_doubles_while_the_leadership_returns_and_resets_after_a_long_interval() {
        let (mut backoff, mut time) = (TransferBackoff::default(), Instant::now());
        for transfer_count in 0..10 {
            let timeout = backoff.get_timeout(time);
            assert_eq!(timeout, FULL_LEADER_TIMEOUT * (1 << transfer_count));
            backoff.last_transfer = Some((time + timeout, timeout));
            time += 3 * timeout;
        }
        assert_eq!(backoff.get_timeout(time + Duration::from_secs(86_400)), FULL_LEADER_TIMEOUT);
    }
}
