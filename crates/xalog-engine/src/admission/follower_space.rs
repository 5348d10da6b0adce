//! Delays work for which the followers have room only after their next file set. `STORAGE_FULL` would ask for an
//! operator who has nothing to do.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xalog_log::{ReplicaSpace, SPARE_SEGMENT_COUNT};

use crate::{
    request_error::RequestError,
    space::{BACKGROUND_INODE_COUNT, refuse_for_followers},
    store_view::StoreView,
};

pub const FOLLOWER_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_FOLLOWER_SPACE_WAIT: Duration = Duration::from_secs(10);

/// Whether the follower with the most space can take `byte_count` and stay above the floor: now, and after a file set
/// that leaves `inode_count` inodes.
fn check_follower_space(store: StoreView<'_>, byte_count: u64, inode_count: u64) -> Option<(bool, bool)> {
    let ReplicaSpace { usable_bytes, eventual_bytes, eventual_inode_count, has_file_set_failed, .. } =
        store.estimate_follower_space(&store.log.get_manifest())?;
    let required_bytes = byte_count + store.space.get_follower_reserve().spare_segment_floor;
    let fits_later = eventual_bytes >= required_bytes && eventual_inode_count >= inode_count;
    Some((usable_bytes >= required_bytes, fits_later && !has_file_set_failed))
}

async fn wait_for_file_set(store: StoreView<'_>, timeout: Duration, must_wait: impl Fn() -> bool) {
    let deadline = Instant::now() + timeout.min(MAX_FOLLOWER_SPACE_WAIT);
    while Instant::now() < deadline && !store.lifetime.is_stopped() && must_wait() {
        sleep(FOLLOWER_SPACE_POLL_INTERVAL).await;
    }
}

pub(crate) async fn wait_for_follower_limit(store: StoreView<'_>, remaining_time: Option<Duration>) {
    let must_wait = || store.space.has_outdated_follower_limit();
    wait_for_file_set(store, remaining_time.unwrap_or(Duration::MAX), must_wait).await;
}

pub(super) async fn wait_for_spare_segments_on_followers(
    store: StoreView<'_>,
    remaining_time: Option<Duration>,
) {
    let must_wait = || {
        let spare_bytes = SPARE_SEGMENT_COUNT * store.log.get_target_segment_size();
        store.log.is_out_of_space()
            && !store.space.is_full()
            && check_follower_space(store, spare_bytes, BACKGROUND_INODE_COUNT + SPARE_SEGMENT_COUNT)
                .is_some_and(|(_, fits_later)| fits_later)
    };
    wait_for_file_set(store, remaining_time.unwrap_or(Duration::MAX), must_wait).await;
}

/// A large record extends its segment, so the limit on spare segments does not cover it. A follower that could
/// not take it would install no later file set either.
pub(super) async fn admit_record_on_followers(
    store: StoreView<'_>,
    record_bytes: u64,
    deadline: Option<Instant>,
) -> Result<(), RequestError> {
    let check_space = || check_follower_space(store, store.log.get_pending_bytes() + record_bytes, 0);
    let timeout = deadline.map_or(Duration::MAX, |deadline| deadline.duration_since(Instant::now()));
    wait_for_file_set(store, timeout, || check_space() == Some((false, true))).await;
    match check_space() {
        Some((false, _)) => Err(refuse_for_followers()),
        _ => Ok(()),
    }
}
