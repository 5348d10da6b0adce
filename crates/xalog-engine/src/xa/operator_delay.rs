//! Delays an operator's decision until the branch's vote is [`OPERATOR_DELAY`] old.
//!
//! A manager sends all commits at once while its votes are younger than half of that, so it cannot follow a contrary
//! decision of its first branch. See `crates/xalog-coordinator/model/jta_commits.pml`.

use std::time::Duration;

use xalog_proto::{CommitRequest, Request, RollbackRequest};

use crate::{
    format::branch_id::BranchId,
    node::Node,
    trace::{WaitKind, start_wait},
};

/// Part of protocol version 2.
const OPERATOR_DELAY: Duration = Duration::from_secs(1);

impl Node {
    /// Returns `None` unless `request` is an operator's decision of a prepared branch.
    pub(super) fn find_operator_delay(&self, request: &Request) -> Option<Duration> {
        let (Request::Commit(CommitRequest { xid, heuristic_reason: Some(_), .. })
        | Request::Rollback(RollbackRequest { xid, heuristic_reason: Some(_), .. })) = request
        else {
            return None;
        };
        let id = BranchId::from_request(xid.as_ref()).ok()?;
        let shard = self.state.branches.lock_shard(&id);
        let branch = shard.prepared.get(&id)?;
        let vote_age = match branch.start_time {
            // Only the wall clock has the time of the vote, and it may have stepped forward.
            Some(start_time) => {
                let age_ms =
                    self.environment.scheduler.get_unix_time_ms().saturating_sub(branch.vote.time_unix_ms);
                start_time.elapsed().min(Duration::from_millis(age_ms.max(0) as u64))
            }
            // Another machine's clock may have dated it, and its manager needs time to resend a lost commit.
            None => self.lifetime.start_time.elapsed(),
        };
        OPERATOR_DELAY.checked_sub(vote_age)
    }
}

pub(super) async fn wait_for_operator_delay(delay: Duration) {
    let _wait = start_wait(WaitKind::Queue);
    tokio::time::sleep(delay).await;
}
