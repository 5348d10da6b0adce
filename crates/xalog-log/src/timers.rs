//! Closes the batches for which nothing waits, and sizes new segments.

use std::sync::{Arc, atomic::Ordering};

use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    batch::BLOCK_SIZE,
    log::LogState,
    tuning::{
        MAX_RATE_BASED_SEGMENT_SIZE, MAX_SYNC_DELAY, MIN_BUSY_WRITE_RATE, MIN_SEGMENT_COUNT, TIMER_INTERVAL,
    },
};

/// Starts the sync of a deferred record that no other sync has covered within [`MAX_SYNC_DELAY`]. One timer for the log
/// wakes at most once in that time, however many records are deferred.
pub(crate) async fn run_deferral_timer(shared: Arc<LogState>) {
    while !shared.is_closing() {
        let Some(deferral) = shared.state.lock().queue.last_deferral else {
            shared.deferral_signal.notified().await;
            continue;
        };
        sleep_until(deferral.time + MAX_SYNC_DELAY).await;
        let mut state = shared.state.lock();
        if state.queue.last_deferral != Some(deferral) {
            continue;
        }
        state.queue.last_deferral = None;
        if !state.queue.is_in_open_batch(deferral.sequence) {
            continue;
        }
        if state.can_begin_write() && state.next_sync_time <= Instant::now() {
            // An open batch would be left to a waiter, and there may be none.
            state.queue.close_batch(false, |segment| shared.get_segment_length(segment));
        } else {
            // Each closed batch takes a sync of its own, so a slow disk would fall behind.
            state.queue.mark_due(deferral.sequence);
            state.queue.record_deferral(deferral.sequence);
        }
        shared.hand_over(state);
    }
}

/// The preferred size of new segments, given the log's size and the bytes of the last half second.
pub fn compute_segment_size(listed_bytes: u64, recent_bytes: u64) -> u64 {
    (listed_bytes / MIN_SEGMENT_COUNT).max((recent_bytes / 4).min(MAX_RATE_BASED_SEGMENT_SIZE))
}

/// Appends a marker to an idle log, so that its last batch can be told from a torn one. Also sizes
/// new segments: a small store wastes little on spares, and a large or busy one rolls rarely.
pub(crate) async fn run_timer(shared: Arc<LogState>) {
    const SIZING_TICK_COUNT: u64 = 10;
    let (mut previous_bytes, mut recent_bytes, mut listed_bytes) = (0, 0, 0);
    for tick in 0u64.. {
        if shared.is_closing() {
            return;
        }
        let written_bytes = {
            let mut state = shared.state.lock();
            let is_idle = state.statistics.written_bytes == previous_bytes && !state.is_busy();
            // Closing a batch also flushes records for which no inline waiter came.
            if is_idle
                && state.queue.get_only_batch().is_some()
                && (state.is_marker_due() || !state.queue.is_empty())
            {
                state.queue.close_batch(false, |segment| shared.get_segment_length(segment));
                shared.writer_signal.notify_one();
            }
            state.write_rate = 2 * recent_bytes;
            state.statistics.written_bytes
        };
        // Decays to the bytes written in about half a second.
        recent_bytes = recent_bytes * 4 / 5 + (written_bytes - previous_bytes);
        previous_bytes = written_bytes;
        shared.directory.is_busy.store(2 * recent_bytes >= MIN_BUSY_WRITE_RATE, Ordering::Relaxed);
        if tick % SIZING_TICK_COUNT == 0 {
            listed_bytes = shared.directory.get_manifest().sum_segment_lengths();
        }
        let size = compute_segment_size(listed_bytes, recent_bytes)
            .min(shared.segment_size_limit.load(Ordering::Relaxed))
            .clamp(shared.min_segment_size, shared.max_segment_size);
        shared.target_segment_size.store(size - size % BLOCK_SIZE as u64, Ordering::Relaxed);
        {
            let mut files = shared.directory.recyclable_files.lock();
            files.update_capacity(
                2 * recent_bytes,
                size,
                shared.max_segment_size.min(MAX_RATE_BASED_SEGMENT_SIZE),
            );
            if files.find_excess_file().is_some() {
                shared.allocator_signal.notify_one();
            }
        }
        sleep(TIMER_INTERVAL).await;
    }
}
