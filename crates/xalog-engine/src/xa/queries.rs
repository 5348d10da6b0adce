//! Requests that report state: `Recover`, `GetBranch` and `GetStoreInfo`.

use std::{
    ops::Bound,
    sync::{Arc, atomic::Ordering},
};

use xalog_log::{PointOrigin, SiblingState, StoreId, StoreRun};
use xalog_proto::{
    ErrorCode, GetBranchRequest, GetBranchResponse, GetStoreInfoRequest, GetStoreInfoResponse, HistoryPoint,
    PROTOCOL_VERSION, RecoverRequest, RecoverResponse, Response,
};

use crate::{
    format::branch_id::BranchId,
    node::Node,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    state::{
        accepted_loss::precedes_accepted_loss,
        branches::{BranchLookup, ListedBranch},
        retention::measure_vote_age_ms,
    },
    tuning::{
        DEFAULT_RECOVER_PAGE_SIZE, MAX_RECOVER_PAGE_BYTES, MAX_RECOVER_PAGE_SIZE, RECOVER_ENTRY_OVERHEAD,
    },
    xa::authorization::CallerPermissions,
};

pub fn check_expected_store_id(store_id: StoreId, expected_id: &[u8]) -> Result<(), Box<xalog_proto::Error>> {
    if expected_id == store_id.0 {
        return Ok(());
    }
    let expected_id = hex::encode(&expected_id[..expected_id.len().min(32)]);
    let message = format!("this is store {store_id}, but the caller expects store {expected_id}");
    Err(RequestError::new(ErrorCode::StaleStore, message).error)
}

impl Node {
    /// Pages are in XID order and the token is the last XID, so a branch that stays in doubt is
    /// listed exactly once, whatever happens between pages.
    pub fn recover(&self, request: RecoverRequest) -> Result<Reply, RequestError> {
        let start = match &request.page_token[..] {
            [] => None,
            token => Some(BranchId::from_key(token).ok_or_else(|| {
                RequestError::from_invalid_argument("page_token is not one that Recover returned")
            })?),
        };
        let filter = request.filter.as_ref();
        if start.is_none() && filter.is_some_and(|filter| !self.resolver_groups.try_start_listing(filter)) {
            return Ok(Reply::new(
                Response::Recover(RecoverResponse { is_skipped: true, ..Default::default() }),
                0,
            ));
        }
        let start = start.max(filter.map(|filter| BranchId::from_parts(filter.format_id, &[], &[])));
        let start = start.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let unix_time_ms = self.environment.scheduler.get_unix_time_ms();
        let page_size = if request.page_size == 0 {
            DEFAULT_RECOVER_PAGE_SIZE
        } else {
            MAX_RECOVER_PAGE_SIZE.min(request.page_size as usize)
        };
        // One more than a page shows whether another page follows.
        let branches = self.state.branches.list_recoverable(start, page_size + 1, filter, unix_time_ms);
        let mut branches = branches.into_iter().peekable();
        let (mut response, mut byte_count) = (RecoverResponse::default(), 0);
        response.branches.reserve(branches.len());
        while let Some(branch) = branches.next() {
            byte_count += branch.get_id().as_key().len() + RECOVER_ENTRY_OVERHEAD;
            match &branch {
                ListedBranch::Prepared(vote) => {
                    byte_count += vote.coordinator_context.len();
                    response.branches.push(vote.to_message());
                }
                ListedBranch::Heuristic(id, heuristic) => {
                    byte_count +=
                        heuristic.details.coordinator_context.len() + heuristic.details.reason.len();
                    response.heuristic_branches.push(heuristic.to_message(id));
                }
            }
            let is_full = response.branches.len() + response.heuristic_branches.len() == page_size
                || byte_count >= MAX_RECOVER_PAGE_BYTES;
            if is_full && branches.peek().is_some() {
                response.next_page_token = branch.get_id().as_key().to_vec();
                break;
            }
        }
        if let Some(filter) = filter {
            self.resolver_groups.record_page(filter, response.branches.len());
        }
        Ok(self.reply_at_log_end(Response::Recover(response)))
    }

    pub async fn get_branch(
        self: &Arc<Self>,
        request: GetBranchRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let manifest = self.log.get_manifest();
        let has_accepted_loss = manifest.get_accepted_loss_bound() > 0;
        let (retained_age_ms, unix_time_ms) =
            (self.get_retained_age_ms(&id), self.environment.scheduler.get_unix_time_ms());
        let time_unix_ms = retained_age_ms.map(|_| unix_time_ms);
        let response = self.with_branch(&id, permissions, ReadPriority::Admitted, |shard, lookup| match lookup {
            BranchLookup::Released | BranchLookup::Expired => Err(RequestError::from_state("report", &id, &lookup)),
            lookup if self.is_unproven_rollback(&id, &lookup) => {
                Ok(GetBranchResponse { has_unproven_rollback: true, may_have_lost_records: has_accepted_loss, retained_age_ms, time_unix_ms, ..Default::default() })
            }
            lookup => Ok(GetBranchResponse {
                was_heuristic: matches!(lookup, BranchLookup::Decided { outcome, is_heuristic, .. } if is_heuristic || outcome.is_heuristic()),
                may_have_lost_records: match lookup {
                    BranchLookup::Active(_) => false,
                    BranchLookup::Prepared { sequence } => precedes_accepted_loss(&manifest, sequence),
                    _ => has_accepted_loss,
                },
                state: lookup.get_state().into(),
                has_unproven_rollback: false,
                in_doubt: shard.prepared.get(&id).map(|branch| branch.vote.to_message()),
                heuristic: shard.heuristics.get(&id).map(|heuristic| heuristic.to_message(&id)),
                age_ms: shard.prepared.get(&id).and_then(|branch| measure_vote_age_ms(branch.start_time, &branch.vote, unix_time_ms)),
                retained_age_ms,
                time_unix_ms,
            }),
        });
        Ok(self.reply_at_log_end(Response::GetBranch(response.await?)))
    }

    pub async fn get_store_info(
        self: &Arc<Self>,
        request: GetStoreInfoRequest,
    ) -> Result<Reply, RequestError> {
        let store_id = self.log.get_store_id();
        for expected_id in request.list_expected_store_ids() {
            check_expected_store_id(store_id, expected_id)
                .map_err(|error| RequestError { error, reveals_state: false })?;
        }
        let synced_position = self.log.get_durable_sequence();
        if let Some(point) = request.known_point
            && !self.log.get_manifest().contains_point(
                point.incarnation,
                point.synced_position,
                synced_position,
            )
        {
            if self.log.get_replicator().is_some() {
                // A deposed leader lacks the points of its successor, and is not stale.
                let rounds = self.log.get_epoch_rounds();
                let round = rounds.get_next_round();
                self.log.request_epoch_round(round);
                rounds.wait_for_confirmation(round).await.map_err(|_| self.lifetime.refuse_stopped())?;
            }
            let reason = format!(
                "a client saw position {} of incarnation {}, which this log does not contain",
                point.synced_position, point.incarnation
            );
            let origin = self.log.get_manifest().find_point_origin(&point.timeline_ids, point.incarnation);
            let has_members = self.log.get_replicator().is_some_and(|replicator| replicator.has_members());
            if origin == PointOrigin::OtherTimeline && !request.skip_stale_mark {
                self.check_sibling(&point.timeline_ids, has_members, &reason).await?;
            }
            if origin == PointOrigin::OtherTimeline {
                let message = format!(
                    "store {store_id} serves after an accepted loss of data, and this client saw lost data \
                     (position {} of incarnation {}); restart the client, after `xalog resolve --accept-data-loss` \
                     if it is a coordinator",
                    point.synced_position, point.incarnation
                );
                let mut refusal = RequestError::new(ErrorCode::StaleStore, message);
                refusal.error.is_loss_accepted = true;
                // The reply waits for the sibling's row.
                refusal.reveals_state = has_members;
                return Err(refusal);
            }
            // Another copy has just confirmed this history. A single node has no such evidence: it may be
            // the disk that the restored copy has replaced.
            if has_members && origin == PointOrigin::Descendant {
                let message = format!(
                    "store {store_id}: {reason}; that client has used a copy of the store that was restored \
                     with an accepted loss of data"
                );
                return Err(RequestError::new(ErrorCode::StaleStore, message));
            }
            if request.skip_stale_mark {
                return Err(RequestError::new(ErrorCode::StaleStore, format!("store {store_id}: {reason}")));
            }
            return Err(self.stale_mark.mark_stale(self.get_writer(), reason));
        }
        request.session.inspect(|session| self.session_epochs.record_session_epoch(session));
        let point = HistoryPoint {
            store_id: store_id.0.to_vec(),
            incarnation: self.log.get_incarnation(),
            synced_position,
            timeline_ids: self.log.get_manifest().timelines.list_point_ids(),
        };
        Ok(Reply::new(
            Response::GetStoreInfo(GetStoreInfoResponse {
                point: Some(point),
                has_rollback_conditions: true,
                reports_expired_outcomes: true,
                protocol_version: PROTOCOL_VERSION,
                ..Default::default()
            }),
            0,
        ))
    }

    /// Marks this store stale if the restore with `timeline_ids` may have replaced it.
    async fn check_sibling(
        self: &Arc<Self>,
        timeline_ids: &[u64],
        has_members: bool,
        reason: &str,
    ) -> Result<(), RequestError> {
        let run = StoreRun {
            has_members,
            start_time_unix_ms: self.known_timelines.start_time_unix_ms,
            current_time_unix_ms: self.log.get_directory().get_unix_time_ms(),
        };
        let state = self.log.get_manifest().find_sibling_state(timeline_ids, run);
        let Some((state, &sibling_id)) = state.zip(timeline_ids.last()) else { return Ok(()) };
        if self.known_timelines.is_sibling_abandoned(sibling_id) {
            return Ok(());
        }
        if has_members && state != SiblingState::Conflicting {
            self.known_timelines.log_abandoned_sibling(self.get_writer(), sibling_id);
        }
        let result = match state {
            SiblingState::Abandoned => return Ok(()),
            SiblingState::NewlyAbandoned => Ok(()),
            SiblingState::Conflicting => {
                let reason = format!(
                    "{reason}, on another restore of this store; if this one is current, run \
                     `xalog accept-data-loss`, and otherwise start the other"
                );
                Err(self.stale_mark.mark_stale(self.get_writer(), reason))
            }
        };
        let (node, timeline_ids) = (self.clone(), timeline_ids.to_vec());
        let job = move || node.log.get_directory().record_sibling(&timeline_ids, run);
        if let Some(Err(error)) = self.run_disk_job(job).await {
            self.report_background_error(error.into());
        }
        result
    }

    pub fn get_last_forget_sequence(&self) -> u64 {
        self.last_forget_sequence.load(Ordering::Acquire)
    }

    pub fn set_last_forget_sequence(&self, sequence: u64) {
        self.last_forget_sequence.fetch_max(sequence, Ordering::AcqRel);
    }
}
