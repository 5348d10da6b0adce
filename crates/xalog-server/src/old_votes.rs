//! Tells resolvers when they have work, so that idle ones need not poll.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::sleep;
use xalog_proto::{BranchFilter, ORDERED_FORMAT_ID, RecoverRequest, Request, Response};

use crate::node::OpenEngine;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// With [`CHECK_INTERVAL`], a vote is reported by the resolvers' takeover timeout of 2 s.
const MIN_AGE_MS: u32 = 1500;

/// Maintains [`OpenEngine::has_old_votes`].
pub(crate) async fn monitor_old_votes(engine: &OpenEngine) -> Infallible {
    let filter = BranchFilter { format_id: ORDERED_FORMAT_ID, min_age_ms: MIN_AGE_MS, ..Default::default() };
    let request = RecoverRequest { filter: Some(filter), page_size: 1, ..Default::default() };
    loop {
        let reply = engine.handle_request(Request::Recover(request.clone()), &Arc::default()).await;
        let has_old_votes = !matches!(reply.response, Response::Recover(page) if page.branches.is_empty());
        engine
            .has_old_votes
            .send_if_modified(|value| std::mem::replace(value, has_old_votes) != has_old_votes);
        sleep(CHECK_INTERVAL).await;
    }
}
