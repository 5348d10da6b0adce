//! The protocol of marked transactions, which are committed once every vote is durable.
//!
//! It needs no decision log and keeps no state, so the owner, its recovery, other processes and the
//! simulation all run this code. `model/one_sync.pml` checks its rules.

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use tokio::time::sleep;
use xalog_client::ClientError;
use xalog_proto::{
    BranchState, ErrorCode, GetBranchRequest, HistoryPoint, Request, Response, RollbackCondition,
    RollbackRequest, Xid,
};

pub use crate::id::{Voter, encode_marked_context};
use crate::{
    Decision, FORMAT_ID, StoreKey,
    id::decode_marked_context,
    inquiry::{CommitRule, Evidence, infer_decision},
    messages::{Acknowledgement, build_decision_request},
    tuning::ROLLBACK_RETRY_DELAY,
};

pub type ResponseResult = Result<Response, ClientError>;

/// Reaches participants by store ID.
pub trait Transport: Sync {
    fn list_stores(&self) -> Vec<StoreKey>;

    /// Sends `request` at once, whether or not the result is polled. Returns `None` if it cannot, and
    /// trying again would not help.
    fn send_request(&self, store: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>>;
}

pub(crate) fn call_store(
    transport: &dyn Transport,
    store: StoreKey,
    request: Request,
) -> BoxFuture<'static, ResponseResult> {
    transport.send_request(store, request).unwrap_or_else(|| {
        std::future::ready(Err(ClientError::InvalidArgument(format!("store {store} is not connected"))))
            .boxed()
    })
}

/// What the response to a conditional rollback proves. None of these changes afterwards.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    /// Of the whole transaction.
    Outcome(Decision),
    /// The participant has voted yes, and the owner can no longer withdraw that vote.
    Vote,
    /// A commit is released only when no branch is in doubt, so one that still is must roll back. The
    /// outcome itself is unknown: a later process of a paused owner may have committed and released.
    Release,
}

fn extract_proof(result: &ResponseResult) -> Option<Proof> {
    let (state, is_heuristic) = match result {
        Ok(Response::Rollback(response)) => (response.state(), response.heuristic),
        Err(error) if error.get_code() == Some(ErrorCode::OutcomeReleased) => return Some(Proof::Release),
        Err(ClientError::Node(error)) => (error.state(), error.heuristic),
        _ => return None,
    };
    match state {
        _ if is_heuristic => Some(Proof::Vote),
        BranchState::Committed => Some(Proof::Outcome(Decision::Commit)),
        BranchState::RolledBack => Some(Proof::Outcome(Decision::Rollback)),
        BranchState::Prepared | BranchState::ReadOnly => Some(Proof::Vote),
        BranchState::Unspecified | BranchState::Active => None,
    }
}

/// Whether this failure of a request for a vote shows that the branch never votes. After a refusal that
/// reports no state, such as a lock conflict, a copy of the request can still prepare.
pub fn excludes_vote(error: &ClientError) -> bool {
    let Some(refusal) = error.get_node_error() else { return matches!(error, ClientError::NotSent { .. }) };
    // A copy may have voted, and an operator may have rolled it back and forgotten that.
    let is_earlier_outcome = matches!(refusal.code(), ErrorCode::DuplicateXid | ErrorCode::AlreadyDecided);
    refusal.state() == BranchState::RolledBack && !is_earlier_outcome
}

#[derive(Clone, Debug)]
pub struct MarkedTransaction {
    pub xid: Xid,
    pub voters: Vec<Voter>,
}

impl MarkedTransaction {
    /// Returns `None` unless the branch belongs to a marked transaction.
    pub fn from_branch(xid: &Xid, coordinator_context: &[u8]) -> Option<Self> {
        let voters = decode_marked_context(coordinator_context).filter(|_| xid.format_id == FORMAT_ID)?;
        Some(Self { xid: xid.clone(), voters })
    }

    fn send_rollback(
        &self,
        transport: &dyn Transport,
        voter: Voter,
        condition: RollbackCondition,
    ) -> BoxFuture<'static, ResponseResult> {
        let request = RollbackRequest {
            xid: Some(self.xid.clone()),
            heuristic_reason: None,
            condition: condition.into(),
            known_point: Some(HistoryPoint {
                store_id: Vec::new(),
                incarnation: voter.incarnation,
                synced_position: voter.synced_position,
            }),
        };
        call_store(transport, voter.store, Request::Rollback(request))
    }

    /// For the owner, while it lacks a vote. The rollbacks are sent by this call, so no branch keeps its
    /// locks across a sync. The future returns `Rollback` once one is durable, `Commit` if a resolver has made
    /// every vote final, and otherwise `None`. It retries for as long as a participant is unreachable.
    pub fn roll_back_as_owner<'a>(&'a self, transport: &'a dyn Transport) -> BoxFuture<'a, Option<Decision>> {
        let mut attempts = FuturesUnordered::new();
        for &voter in &self.voters {
            let send_rollback = move || self.send_rollback(transport, voter, RollbackCondition::UnlessFenced);
            let first_response = send_rollback();
            attempts.push(async move {
                let mut result = first_response.await;
                while result.as_ref().is_err_and(ClientError::is_retryable) {
                    sleep(ROLLBACK_RETRY_DELAY).await;
                    result = send_rollback().await;
                }
                extract_proof(&result)
            });
        }
        Box::pin(async move {
            let mut vote_count = 0;
            while let Some(proof) = attempts.next().await {
                match proof {
                    Some(Proof::Outcome(decision)) => return Some(decision),
                    Some(Proof::Vote) => vote_count += 1,
                    Some(Proof::Release) | None => {}
                }
            }
            (vote_count == self.voters.len()).then_some(Decision::Commit)
        })
    }

    /// Every call that succeeds, in any process, finds the same decision, unless the transaction has
    /// finished everywhere. The error has the stores whose answers are missing.
    pub async fn find_decision(&self, transport: &dyn Transport) -> Result<Decision, Vec<StoreKey>> {
        let mut probes = Vec::new();
        for voter in &self.voters {
            let request = Request::GetBranch(GetBranchRequest { xid: Some(self.xid.clone()) });
            probes.push(call_store(transport, voter.store, request).map(extract_state).shared());
        }
        let may_have_voted = |state| {
            std::future::ready(!matches!(state, None | Some(BranchState::Unspecified | BranchState::Active)))
        };
        let may_commit = FuturesUnordered::from_iter(probes.clone()).all(may_have_voted).boxed().shared();
        let mut answers = FuturesUnordered::new();
        for (&voter, state) in self.voters.iter().zip(probes) {
            let may_commit = may_commit.clone();
            answers.push(async move {
                // A fence would keep a live owner from rolling back for as long as a sibling is unreachable.
                if state.await.ok_or(Some(voter.store))? == BranchState::Prepared && !may_commit.await {
                    return Err(None);
                }
                let result = self.send_rollback(transport, voter, RollbackCondition::UnlessVoted).await;
                extract_proof(&result).ok_or(Some(voter.store))
            });
        }
        let (mut evidence, mut missing_stores) = (Vec::new(), Vec::new());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Proof::Outcome(Decision::Commit)) => evidence.push(Evidence::Committed),
                Ok(Proof::Outcome(Decision::Rollback) | Proof::Release) => {
                    evidence.push(Evidence::NotCommitted)
                }
                Ok(Proof::Vote) => evidence.push(Evidence::Inconclusive),
                Err(store) => missing_stores.extend(store),
            }
            let padded_evidence = (0..self.voters.len()).map(|index| evidence.get(index).copied());
            if let Some(decision) = infer_decision(CommitRule::AllVotes, padded_evidence) {
                return Ok(decision);
            }
        }
        Err(missing_stores)
    }

    /// Sends `decision` once to every participant. A branch that it misses is found by the next scan.
    /// Returns whether one has confirmed it. None confirms the rollback that follows a released commit.
    pub(crate) async fn send_decision(&self, transport: &dyn Transport, decision: Decision) -> bool {
        let mut responses = Vec::new();
        for voter in &self.voters {
            responses.push(call_store(
                transport,
                voter.store,
                build_decision_request(decision, self.xid.clone()),
            ));
        }
        let responses = join_all(responses).await;
        let is_confirmed = responses.iter().any(Result::is_ok);
        for (response, Voter { store, .. }) in responses.into_iter().zip(&self.voters) {
            if let Ok(Acknowledgement::Contrary { is_heuristic: true, .. }) =
                Acknowledgement::from_response(response)
            {
                tracing::error!(xid = %self.xid, %store, %decision, "a heuristic decision contradicts its transaction");
            }
        }
        is_confirmed
    }
}

/// Returns `None` if `GetBranch` got no answer.
fn extract_state(result: ResponseResult) -> Option<BranchState> {
    match result {
        Ok(Response::GetBranch(branch)) => Some(branch.state()),
        Err(error) if error.get_code() == Some(ErrorCode::OutcomeReleased) => Some(BranchState::Unspecified),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_durable_rollback_by_the_request_itself_excludes_a_vote() {
        for (code, state, expected) in [
            (ErrorCode::ConditionFailed, BranchState::RolledBack, true),
            (ErrorCode::LockConflict, BranchState::Unspecified, false),
            (ErrorCode::DuplicateXid, BranchState::RolledBack, false),
            (ErrorCode::AlreadyDecided, BranchState::RolledBack, false),
        ] {
            let refusal = xalog_proto::Error { code: code.into(), state: state.into(), ..Default::default() };
            assert_eq!(excludes_vote(&ClientError::Node(refusal.into())), expected, "{code:?}");
        }
    }
}
