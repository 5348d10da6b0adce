//! The XA state machine. [`Node::dispatch_request`] is its entry.
//!
//! A request finds its branch's state through [`Node::with_branch`]. A transition appends its record and
//! applies it under the lock of the XID's shard, so the log and the state have one order. The reply
//! names the record that must be durable before it is sent.
//!
//! | From | Request | To | Module |
//! |---|---|---|---|
//! | Unknown | `Execute` | Active | [`execute`] |
//! | Unknown | `Rollback` | Rolled back, so that a late `Execute` is refused | [`decisions`] |
//! | Active | `Execute` with its token | Active; with a completion, prepared or committed | [`execute`] |
//! | Active | `Prepare` | Prepared, or read-only if it has no write | [`completion`] |
//! | Active | A vote with `new_xid` | Renamed; the new XID has the vote | [`rename`] |
//! | Active | A failed operation or the branch timeout | Rolled back | [`active_branch`] |
//! | Active | `Rollback` | Rolled back | [`decisions`] |
//! | Prepared | `Commit`, `Rollback` | Committed, rolled back; heuristic with a reason | [`decisions`] |
//! | Prepared | `Rollback` with `UNLESS_VOTED` | Prepared and fenced | [`vote_fence`] |
//! | Heuristic | `Forget` | The same outcome, no longer listed | [`decisions`] |
//! | Unknown, active or decided | `ReleaseOutcomes` | Released | [`decisions`] |
//! | Unknown, decided or released | The expiry threshold passes an ordered ID | Expired | [`expiry_threshold`] |
//!
//! A repeated `Prepare` or decision gets its first answer while the state is unchanged. Any other request
//! is refused by [`RequestError::from_state`]. [`update`] appends every decision.

mod active_branch;
pub mod authorization;
pub mod commit_hold;
mod completion;
mod decisions;
pub mod epoch_gaps;
mod execute;
mod expected_vote;
pub mod expiry_threshold;
pub mod known_timelines;
mod large_record;
mod linearizable_calls;
mod lost_decisions;
mod operator_delay;
pub mod outcome_owners;
pub mod prefetch;
pub mod queries;
pub mod range_shares;
mod read;
pub mod read_barrier;
mod release_bounds;
mod rename;
pub mod resolver_groups;
mod restored_rows;
pub mod stale_mark;
pub mod transaction_lookup;
pub mod update;
pub mod vote_fence;
pub mod xid_claims;

use std::sync::Arc;

use xalog_index::{Entry, Generation, Value};
use xalog_platform::file_system::ReadMode;
use xalog_proto::{OutcomeExpiry, Request};

use crate::{
    admission::request_size::check_request_size,
    format::{branch_id::BranchId, records::Outcome},
    node::Node,
    operations::blockers::hide_holder,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    request_origin::RequestOrigin,
    state::{
        branches::{BranchLookup, BranchShard},
        released::{Coverage, is_expired},
    },
    trace::{WaitKind, start_wait},
    xa::authorization::{CallerPermissions, authorize_branch, authorize_request, hide_foreign_reasons},
};

impl Node {
    pub async fn dispatch_request(
        self: &Arc<Self>,
        mut request: Request,
        origin: RequestOrigin<'_>,
    ) -> Result<Reply, RequestError> {
        check_request_size(&request)?;
        let permissions = origin.permissions;
        if let Some(permissions) = permissions {
            authorize_request(&self.xid_claims, permissions, &mut request)?;
        }
        let mut hold_refusal = None;
        if self.commit_holds.may_hold_request(&request) {
            let _wait = start_wait(WaitKind::Queue);
            hold_refusal = Box::pin(self.commit_holds.hold_request(&mut request)).await.err();
        }
        if let Some(delay) = self.find_operator_delay(&request) {
            Box::pin(operator_delay::wait_for_operator_delay(delay)).await;
        }
        if self.lifetime.is_stopped() {
            return Err(self.lifetime.refuse_stopped());
        }
        self.stale_mark.check_not_stale(&self.log)?;
        if self.log.is_out_of_space() && matches!(request, Request::Commit(_) | Request::Rollback(_)) {
            let can_clean = || {
                self.options.is_cleaner_enabled
                    && !self.cleaner.needs_deletes()
                    && !self.lifetime.is_stopped()
            };
            let _wait = start_wait(WaitKind::Queue);
            Box::pin(self.space.wait_for_spare_segment(&self.log, can_clean)).await;
        }
        let result = match request {
            Request::Execute(request) => self.execute(request, origin, hold_refusal).await,
            Request::Prepare(request) => self.prepare(request, permissions).await,
            Request::Commit(request) => self.commit(request, permissions).await,
            Request::Rollback(request) => {
                self.check_rollback_after_loss(&request, permissions)?;
                self.roll_back(request, permissions).await
            }
            Request::Recover(request) => {
                let mut reply = self.recover(request)?;
                if let Some(permissions) = permissions {
                    hide_foreign_reasons(&self.xid_claims, permissions, &mut reply.response);
                }
                Ok(reply)
            }
            Request::Read(request) => self.read(request, origin).await,
            Request::ReleaseOutcomes(request) => {
                self.release_outcomes(Box::pin(self.include_unused_gap(request)).await, permissions)
            }
            Request::GetStoreInfo(request) => self.get_store_info(request).await,
            Request::GetBranch(request) => self.get_branch(request, permissions).await,
            Request::Forget(request) => self.forget(request, permissions),
            Request::CreateSnapshot(request) => Box::pin(self.create_snapshot(request, permissions)).await,
            Request::AdvanceSnapshot(request) => Box::pin(self.advance_snapshot(request, permissions)).await,
            Request::ReleaseSnapshot(request) => Ok(self.release_snapshot(request)),
        };
        match result {
            Err(refusal) if permissions.is_some() && refusal.error.holder.is_some() => {
                Err(Box::pin(self.hide_foreign_holder(refusal, permissions)).await)
            }
            result => result,
        }
    }

    /// A lock conflict names only a branch that the caller may inspect. The node's own log names every holder.
    async fn hide_foreign_holder(
        self: &Arc<Self>,
        mut refusal: RequestError,
        permissions: CallerPermissions<'_>,
    ) -> RequestError {
        let Ok(id) = BranchId::from_request(refusal.error.blocking_xid.as_ref()) else { return refusal };
        if self.with_branch(&id, permissions, ReadPriority::Admitted, |_, _| Ok(())).await.is_err() {
            hide_holder(&mut refusal, &id);
        }
        refusal
    }

    /// Runs `action` with the XID's shard locked and its state known, if `permissions` extend to the branch. The shard
    /// is not held while an outcome is read from the disk.
    pub fn with_branch<T>(
        self: &Arc<Self>,
        id: &BranchId,
        permissions: CallerPermissions<'_>,
        priority: ReadPriority,
        action: impl FnOnce(&mut BranchShard, BranchLookup) -> Result<T, RequestError>,
    ) -> impl Future<Output = Result<T, RequestError>> {
        self.with_branch_and_owner(id, permissions, priority, |shard, lookup, _| action(shard, lookup))
    }

    /// [`Self::with_branch`] for an `action` that also takes the owner number of an outcome.
    async fn with_branch_and_owner<T>(
        self: &Arc<Self>,
        id: &BranchId,
        permissions: CallerPermissions<'_>,
        mut priority: ReadPriority,
        action: impl FnOnce(&mut BranchShard, BranchLookup, u32) -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        let mut earlier_lookup = None;
        loop {
            {
                let mut shard = self.state.branches.lock_shard(id);
                if let Some((lookup, owner_number)) = self.find_state(&shard, id, earlier_lookup) {
                    authorize_branch(&self.xid_claims, permissions, &shard, id, &lookup, owner_number)?;
                    return action(&mut shard, lookup, owner_number);
                }
            }
            earlier_lookup = Some(Box::pin(self.read_outcome(id, &mut priority)).await?);
        }
    }

    /// Returns the `earlier_lookup` of [`Self::find_state`].
    async fn read_outcome(
        self: &Arc<Self>,
        id: &BranchId,
        priority: &mut ReadPriority,
    ) -> Result<(Generation, Option<Entry>), RequestError> {
        let key = id.clone();
        let lookup = self.run_read(priority, move |node, mode| {
            let generation = node.state.index.get_generation();
            Ok((generation, node.state.index.get(key.as_key(), mode)?))
        });
        lookup.await
    }

    /// The rollback of an unknown XID keeps that XID from starting. It is no outcome if a commit may have
    /// expired before it.
    fn is_unproven_rollback(&self, id: &BranchId, lookup: &BranchLookup) -> bool {
        matches!(lookup, BranchLookup::Decided { outcome: Outcome::RolledBackUnknown, .. })
            && self.get_retained_age_ms(id).is_some()
    }

    /// [`RequestError::from_state`], for a request that may concern a branch whose outcome has expired.
    fn create_state_error(&self, action: &str, id: &BranchId, lookup: &BranchLookup) -> RequestError {
        if !self.is_unproven_rollback(id, lookup) {
            return RequestError::from_state(action, id, lookup);
        }
        let mut refusal = RequestError::from_state(action, id, &BranchLookup::Unknown);
        refusal.error.has_unproven_rollback = true;
        refusal
    }

    fn get_retained_age_ms(&self, id: &BranchId) -> Option<u64> {
        if OutcomeExpiry::from_format_id(id.get_format_id()) != OutcomeExpiry::AfterRetention {
            return None;
        }
        self.retention_clock.get_retained_age_ms(&self.log.get_manifest())
    }

    /// Also returns the owner number of an outcome. Returns `None` if that needs the disk,
    /// or if the lookup fails: the blocking one reports why.
    fn find_state(
        &self,
        shard: &BranchShard,
        id: &BranchId,
        earlier_lookup: Option<(Generation, Option<Entry>)>,
    ) -> Option<(BranchLookup, u32)> {
        if let Some(lookup) = shard.find_branch(id) {
            return Some((lookup, 0));
        }
        let coverage = self.state.read_released().find_coverage(id.get_transaction_key());
        if coverage == Some(Coverage::Released) {
            return Some((BranchLookup::Released, 0));
        }
        let index = &self.state.index;
        let entry = match earlier_lookup {
            None => index.get(id.as_key(), ReadMode::CachedOnly).ok()?,
            Some((generation, entry)) => {
                index.get_since(id.as_key(), generation, ReadMode::CachedOnly).ok()?.or(entry)
            }
        };
        let decided = entry.and_then(|entry| match entry.value {
            Value::Outcome { kind, time, owner_number }
                if !is_expired(id.as_key(), time, self.retention_clock.get_expiry_timestamp())
                    && !coverage.is_some_and(|coverage| coverage.includes_outcome(time)) =>
            {
                Some((
                    BranchLookup::Decided {
                        outcome: Outcome::from_kind(kind)?,
                        sequence: entry.version,
                        is_heuristic: false,
                    },
                    owner_number,
                ))
            }
            _ => None,
        });
        Some(decided.unwrap_or(if coverage.is_some() {
            (BranchLookup::Expired, 0)
        } else {
            (BranchLookup::Unknown, 0)
        }))
    }
}
