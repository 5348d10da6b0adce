//! Records when a store first takes part in a two-phase commit after a fleet restore. No store of the cut may be
//! restored after that time, or it lacks its branch of that transaction.

use std::sync::Arc;

use tokio::sync::OnceCell;
use xalog_log::Log;
use xalog_proto::{Completion, Request};

use crate::{
    mirroring::FIRST_VOTE_TIME_PROPERTY, node::Node, xa::transaction_lookup::precedes_accepted_loss,
};

/// The sequence number and the time of a prepare record that a recovery has read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecoveredVote {
    pub sequence: u64,
    pub time_unix_ms: i64,
}

fn is_time_missing(log: &Log) -> bool {
    log.get_manifest().properties.get(FIRST_VOTE_TIME_PROPERTY).is_some_and(String::is_empty)
}

/// Another copy gets the property only with a checkpoint from after the first vote. Until then its recovery reads
/// that vote, and `last_vote` is at most one checkpoint later. Blocks.
pub fn restore_first_vote_time(log: &Log, last_vote: Option<RecoveredVote>) {
    if let Some(vote) = last_vote
        && is_time_missing(log)
        && !precedes_accepted_loss(&log.get_manifest(), vote.sequence)
        && let Err(error) = log.set_property(FIRST_VOTE_TIME_PROPERTY, Some(&vote.time_unix_ms.to_string()))
    {
        tracing::warn!(%error, "cannot save the time of the first vote after a fleet restore");
    }
}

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
        let save_time = async || {
            if is_time_missing(&node.log) {
                let time_unix_ms = node.environment.scheduler.get_unix_time_ms();
                node.save_property(FIRST_VOTE_TIME_PROPERTY, time_unix_ms.to_string()).await;
            }
            if is_time_missing(&node.log) { Err(()) } else { Ok(()) }
        };
        // After a failure, as on a full volume, the next vote tries again.
        let _ = self.0.get_or_try_init(save_time).await;
    }
}
