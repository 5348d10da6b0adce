//! Records when a store first takes part in a two-phase commit after a fleet restore. No store of the cut may be
//! restored after that time, or it lacks its branch of that transaction.

use std::sync::Arc;

use tokio::sync::OnceCell;
use xalog_proto::{Completion, Request};

use crate::{mirroring::FIRST_VOTE_TIME_PROPERTY, node::Node};

/// Initialized once the manifest needs no such time, or has it.
#[derive(Default)]
pub struct FirstVote(OnceCell<()>);

impl FirstVote {
    pub fn may_be_request(&self, request: &Request) -> bool {
        !self.0.initialized()
            && match request {
                Request::Prepare(_) => true,
                Request::Execute(request) => request.completion() == Completion::Prepare,
                _ => false,
            }
    }

    pub async fn record_time(&self, node: &Arc<Node>) {
        let is_missing =
            || node.log.get_manifest().properties.get(FIRST_VOTE_TIME_PROPERTY).is_some_and(String::is_empty);
        let save_time = async || {
            if is_missing() {
                let time_unix_ms = node.environment.scheduler.get_unix_time_ms();
                node.save_property(FIRST_VOTE_TIME_PROPERTY, time_unix_ms.to_string()).await;
            }
            if is_missing() { Err(()) } else { Ok(()) }
        };
        // After a failure, as on a full volume, the next vote tries again.
        let _ = self.0.get_or_try_init(save_time).await;
    }
}
