//! Detects that an open engine can send no response, because its disk or its followers have stopped.
//!
//! No other figure shows that: a sync has a duration only once it has returned.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tokio::time::{sleep, timeout};
use xalog_proto::Request;

use crate::{
    node::OpenEngine,
    tuning::{STALL_PROBE_INTERVAL, STALL_PROBE_TIMEOUT},
};

/// Sets [`OpenEngine::is_stalled`] while an empty read waits too long for what any response may need:
/// the sync of the log's end, and a follower's confirmation.
pub(crate) async fn monitor_stalls(engine: &OpenEngine) -> Infallible {
    loop {
        sleep(STALL_PROBE_INTERVAL).await;
        let mut probe = pin!(async {
            let mut reply = engine.handle_request(Request::Read(Default::default()), &Arc::default()).await;
            reply.durable_at = engine.get_log().get_end_position().sequence;
            // A failure ends the engine, and is reported there.
            let _ = engine.wait_until_sendable(reply).await;
        });
        if timeout(STALL_PROBE_TIMEOUT, &mut probe).await.is_err() {
            tracing::warn!(
                "responses have waited for {STALL_PROBE_TIMEOUT:?} for the log's sync or for a follower"
            );
            engine.is_stalled.store(true, Relaxed);
            probe.await;
            engine.is_stalled.store(false, Relaxed);
            tracing::info!("responses no longer wait");
        }
    }
}
