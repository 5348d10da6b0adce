//! `GetTransaction` and `RecordTimelines`, which are no [`Request`] and so wait for durability themselves.

use std::sync::Arc;

use xalog_proto::{
    ErrorCode, GetTransactionResponse, RecordTimelinesRequest, Request, Response, TimelineStatus, Xid,
};

use crate::{
    engine::Engine,
    format::branch_id::BranchId,
    node::Node,
    request_error::RequestError,
    xa::{read_barrier::ReadBarrier, transaction_lookup::find_transaction},
};

fn to_first_branch_id(xid: Option<Xid>) -> Result<BranchId, RequestError> {
    BranchId::from_request(xid.map(|xid| xid.to_transaction_xid()).as_ref())
}

impl Node {
    async fn get_transaction(
        self: &Arc<Self>,
        xid: Option<Xid>,
    ) -> Result<GetTransactionResponse, RequestError> {
        let (node, first_id) = (self.clone(), to_first_branch_id(xid)?);
        let job = move || {
            find_transaction(
                &node.state,
                &node.log.get_manifest(),
                node.log.get_durable_sequence(),
                &first_id,
                node.retention_clock.get_expiry_timestamp(),
                Some(node.environment.scheduler.get_unix_time_ms()),
            )
        };
        let result =
            self.environment.run_blocking(job).await.ok_or_else(|| self.lifetime.refuse_stopped())?;
        let mut response =
            result.map_err(|error| RequestError::new(ErrorCode::Unavailable, error.to_string()))?;
        let current_horizon = self.retention_clock.get_highest_horizon(&self.log.get_manifest()).into();
        response.outcome_horizon_unix_s = response.outcome_horizon_unix_s.max(current_horizon);
        response.retained_age_ms = self.retention_clock.get_retained_age_ms(&self.log.get_manifest());
        Ok(response)
    }
}

impl Engine {
    /// The `GetTransaction` call. Its result is evidence for a decision, so it waits as a `GetBranch` does.
    pub async fn get_transaction(
        &self,
        xid: Option<Xid>,
    ) -> Result<GetTransactionResponse, Box<xalog_proto::Error>> {
        self.run_linearizably(async || self.get_node().get_transaction(xid).await).await
    }

    /// The `RecordTimelines` call. Its result is durable.
    pub async fn record_timelines(
        &self,
        request: &RecordTimelinesRequest,
    ) -> Result<TimelineStatus, Box<xalog_proto::Error>> {
        let node = self.get_node();
        self.run_linearizably(async || node.known_timelines.record_timelines(node.get_writer(), request))
            .await
    }

    /// Returns the result of `action` once all that it has seen is durable, and this node still leads.
    async fn run_linearizably<T>(
        &self,
        action: impl AsyncFnOnce() -> Result<T, RequestError>,
    ) -> Result<T, Box<xalog_proto::Error>> {
        let node = self.get_node();
        let read_barrier = ReadBarrier::for_request(&node.log, &Request::GetBranch(Default::default()));
        let result = match node.stale_mark.check_not_stale(&node.log) {
            Ok(()) => Ok(action().await.map_err(|refusal| refusal.error)?),
            Err(refusal) => Err(refusal.error),
        };
        let mut reply = node.reply_at_log_end(Response::GetBranch(Default::default()));
        if let Some(read_barrier) = read_barrier {
            read_barrier.apply_to_reply(&node.log, &mut reply);
        }
        self.wait_until_sendable(reply).await.map_err(|_| node.lifetime.refuse_stopped().error)?;
        result
    }
}
