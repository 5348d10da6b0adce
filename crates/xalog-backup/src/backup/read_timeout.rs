//! A node checks a lease only before and after a read, so the caller must detect a stalled disk.

use std::sync::{Arc, Mutex};

use futures::future::BoxFuture;
use tokio::time::{Instant, timeout_at};
use xalog_replication::{
    LEASE_DURATION, fail,
    protocol::{Call, Peer, Reply},
};

/// Fails a call after [`LEASE_DURATION`] without a reply on any connection of the transfer. Those share one link, so a
/// single call may take longer.
pub(super) struct TimedPeer {
    pub peer: Arc<dyn Peer>,
    pub last_reply_time: Arc<Mutex<Instant>>,
}

impl Peer for TimedPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let (mut reply, last_reply_time) = (self.peer.call(call), self.last_reply_time.clone());
        Box::pin(async move {
            let lock_time = || last_reply_time.lock().expect("no holder panics");
            let mut deadline = Instant::now() + LEASE_DURATION;
            while deadline > Instant::now() {
                if let Ok(reply) = timeout_at(deadline, &mut reply).await {
                    *lock_time() = Instant::now();
                    return reply;
                }
                deadline = *lock_time() + LEASE_DURATION;
            }
            fail!(
                Unreachable,
                "the node has answered no read for {LEASE_DURATION:?}; its disk may be stalled"
            )
        })
    }
}
