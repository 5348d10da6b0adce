//! Updates every stream's window, and wakes the transactions that a node's failure or return concerns.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use crate::{state::CoordinatorState, tuning::STREAM_CHECK_INTERVAL};

/// One task checks every stream, so that the cost does not grow with the transactions that wait.
pub(crate) async fn run_stream_checks(shared: Arc<CoordinatorState>) {
    let list_stores = || shared.nodes.iter().filter_map(|node| node.store.get());
    // The store and the index of each stream that the previous check found unresponsive.
    let mut unresponsive_streams = foldhash::HashSet::default();
    loop {
        sleep(STREAM_CHECK_INTERVAL).await;
        let (now, mut has_recovered_stream) = (Instant::now(), false);
        for store in list_stores() {
            for (index, stream) in store.get_streams().iter().enumerate() {
                stream.window.update_size(stream.client.get_progress(), now);
                if !stream.client.is_unresponsive() {
                    has_recovered_stream |= unresponsive_streams.remove(&(store.key, index));
                } else if unresponsive_streams.insert((store.key, index)) {
                    stream.window.interrupt_waiters();
                }
            }
            // Even without a change, because a stream can fail and recover between two checks.
            if store.is_available() {
                store.availability_signal.notify_waiters();
            }
        }
        // A node that responds again also matters to those that wait for another: they now hold its locks.
        for stream in list_stores().flat_map(|store| store.get_streams()) {
            if has_recovered_stream && stream.client.is_unresponsive() {
                stream.client.wake_pending_requests();
            }
        }
    }
}
