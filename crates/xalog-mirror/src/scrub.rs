//! Reads every segment now and then, so that damage is found while the other copy is intact.

use std::time::Duration;

use tokio::time::sleep;
use xalog_log::{LogDirectory, LogTip, SegmentId};

const FIRST_PASS_DELAY: Duration = Duration::from_secs(30);
const PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// One pass over 2 TB takes a day and a half.
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// The segments that have batches, with their lengths.
pub fn list_used_segments(directory: &LogDirectory, tip: LogTip) -> Vec<(SegmentId, u32)> {
    let segments = directory.get_manifest().segments.clone().into_iter();
    segments.filter(|(segment, _)| !segment.is_head() || *segment <= tip.last_batch.segment).collect()
}

/// The offset up to which a segment is synced, or `u32::MAX` if it is full.
pub fn get_end_offset(segment: SegmentId, tip: LogTip) -> u32 {
    if segment == tip.next_batch.segment { tip.next_batch.offset } else { u32::MAX }
}

/// Never returns.
pub async fn scrub_segments<L: Future<Output = Vec<(SegmentId, u32)>>, C: Future>(
    list_segments: impl Fn() -> L,
    check_segment: impl Fn(SegmentId) -> C,
) {
    sleep(FIRST_PASS_DELAY).await;
    loop {
        for (segment, length) in list_segments().await {
            check_segment(segment).await;
            sleep(Duration::from_secs_f64(f64::from(length) / BYTES_PER_SECOND)).await;
        }
        sleep(PASS_INTERVAL).await;
    }
}
