//! Closes the connections of clients that have stopped reading, while their responses exclude those of others.
//!
//! Nothing else frees the bytes that HTTP/2 has buffered. A paused client loses its responses with its
//! connection, so none is closed while the node has the memory.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};

use crate::{
    budget::Pool,
    connection::CloseSignal,
    tuning::{EVICTION_INTERVAL, LIVENESS_CHECK_INTERVAL, MAX_UNRESPONSIVE_CHECK_COUNT},
};

/// Counts the pieces of one stream's responses that the transport got, and those that it has written.
#[derive(Default)]
pub(crate) struct SendProgress {
    pub queued_count: AtomicU64,
    pub written_count: AtomicU64,
}

/// The node's memory for responses.
pub(crate) struct ReplyPool {
    pub memory: Arc<Pool>,
    /// Notified when a stream within its own limit finds `memory` exhausted.
    pub shortage_signal: Notify,
    /// Held while a connection closes, so that no more are closed than the shortage requires.
    eviction_lock: Mutex<()>,
}

impl ReplyPool {
    pub fn new(memory: Arc<Pool>) -> Arc<Self> {
        Arc::new(Self { memory, shortage_signal: Notify::new(), eviction_lock: Mutex::new(()) })
    }

    /// Must run on the thread that writes the socket, so that a stall of one stalls the other.
    pub async fn evict_when_stalled(
        self: Arc<Self>,
        progress: Arc<SendProgress>,
        close_signal: Arc<CloseSignal>,
    ) {
        loop {
            self.shortage_signal.notified().await;
            let mut stalled_check_count = 0;
            while self.memory.exceeds_total_limit() {
                let written_count = progress.written_count.load(Relaxed);
                let has_unwritten_bytes = progress.queued_count.load(Relaxed) > written_count;
                sleep(LIVENESS_CHECK_INTERVAL).await;
                let is_stalled =
                    || has_unwritten_bytes && progress.written_count.load(Relaxed) == written_count;
                stalled_check_count = if is_stalled() { stalled_check_count + 1 } else { 0 };
                if stalled_check_count < MAX_UNRESPONSIVE_CHECK_COUNT {
                    continue;
                }
                let _guard = self.eviction_lock.lock().await;
                if is_stalled() && self.memory.is_exhausted() {
                    close_signal
                        .close_connection("its responses are unread, and the node lacks memory for others");
                    return sleep(EVICTION_INTERVAL).await;
                }
            }
        }
    }
}
