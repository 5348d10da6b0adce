//! The protocol of one-sync transactions, which are committed once every vote is durable.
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
    BranchState, ErrorCode, ExpectedVote, GetBranchRequest, HistoryPoint, Request, Response,
    RollbackCondition, RollbackRequest, Xid,
};

use crate::{
    Decision, StoreKey,
    id::{ONE_SYNC_FORMAT_IDS, decode_participant_list},
    messages::{Acknowledgement, add_expected_vote, build_decision_request},
    participant_states::{Answer, CommitRule, Evidence, MissingAnswer, collect_decision, weigh_evidence},
    tuning::ROLLBACK_RETRY_DELAY,
};
pub use crate::{
    id::{OrderedId, Voter, encode_participant_list},
    participant_states::Undecided,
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

/// What the response to a conditional decision shows. A prepared branch in it is fenced.
pub(crate) fn extract_answer(result: &ResponseResult) -> Option<Answer> {
    if let Some(answer) = result.as_ref().err().and_then(Answer::from_discarded_outcome) {
        return Some(answer);
    }
    let (state, is_heuristic) = match result {
        Ok(Response::Rollback(response)) => (response.state(), response.heuristic),
        Ok(Response::Commit(response)) => (response.state(), response.heuristic),
        Err(ClientError::Node(error)) => (error.state(), error.heuristic),
        _ => return None,
    };
    let evidence = Evidence::from_state(state, is_heuristic);
    // A branch that the request has not rolled back can still vote.
    (evidence != Evidence::NotVoted)
        .then(|| Answer { is_listed: state == BranchState::Prepared, ..evidence.into() })
}

/// Whether this failure of a request for a vote shows that the branch never votes. After a refusal that
/// reports no state, such as a lock conflict, a copy of the request can still prepare.
pub fn excludes_vote(error: &ClientError) -> bool {
    let Some(refusal) = error.get_node_error() else { return matches!(error, ClientError::NotSent { .. }) };
    // A copy may have voted, and an operator may have rolled it back and forgotten that.
    let is_earlier_outcome = matches!(refusal.code(), ErrorCode::DuplicateXid | ErrorCode::AlreadyDecided);
    refusal.state() == BranchState::RolledBack && !is_earlier_outcome
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OneSyncTransaction {
    pub xid: Xid,
    pub voters: Vec<Voter>,
    /// Any application can vote under any XID, so every request names the vote that `voters` are from.
    expected_vote: ExpectedVote,
}

impl OneSyncTransaction {
    /// For the process that has started the transaction.
    pub fn create_as_owner(xid: Xid, voters: Vec<Voter>) -> Self {
        Self { xid, voters, expected_vote: ExpectedVote { is_own: true, ..Default::default() } }
    }

    /// `owner` is the `InDoubtBranch::owner` of the branch that was passed to [`Self::from_branch`].
    pub(crate) fn with_owner(mut self, owner: Vec<u8>) -> Self {
        self.expected_vote.owner = owner;
        self
    }

    /// Returns `None` unless the branch belongs to a one-sync transaction.
    pub fn from_branch(xid: &Xid, coordinator_context: &[u8]) -> Option<Self> {
        let voters = decode_participant_list(coordinator_context)
            .filter(|_| ONE_SYNC_FORMAT_IDS.contains(&xid.format_id))?;
        let expected_vote =
            ExpectedVote { coordinator_context: coordinator_context.into(), ..Default::default() };
        Some(Self { xid: xid.clone(), voters, expected_vote })
    }

    pub(crate) fn list_stores(&self) -> Vec<StoreKey> {
        self.voters.iter().map(|voter| voter.store).collect()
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
                incarnation: voter.incarnation,
                synced_position: voter.synced_position,
                ..Default::default()
            }),
            is_verified: false,
            expected_vote: Some(self.expected_vote.clone().into()),
        };
        call_store(transport, voter.store, Request::Rollback(request))
    }

    /// For the owner, while it lacks a vote. The rollbacks are sent by this call, so no branch keeps its
    /// locks across a sync. The future returns `Rollback` once one is durable, `Commit` if a resolver has made
    /// every vote final, and otherwise `None`. It retries for as long as a participant is unreachable.
    pub fn roll_back_as_owner<'a>(&'a self, transport: &'a dyn Transport) -> BoxFuture<'a, Option<Decision>> {
        let mut attempts = FuturesUnordered::new();
        for (index, &voter) in self.voters.iter().enumerate() {
            let send_rollback = move || self.send_rollback(transport, voter, RollbackCondition::UnlessFenced);
            let first_response = send_rollback();
            attempts.push(async move {
                let mut result = first_response.await;
                while result.as_ref().is_err_and(ClientError::is_retryable) {
                    sleep(ROLLBACK_RETRY_DELAY).await;
                    result = send_rollback().await;
                }
                // These answers have no order, so none shows a branch in doubt after a release.
                (index, extract_answer(&result).map(|answer| Answer { is_listed: false, ..answer }))
            });
        }
        Box::pin(async move {
            let mut answers = vec![None; self.voters.len()];
            while let Some((index, answer)) = attempts.next().await {
                answers[index] = answer;
                if let Some(decision) = weigh_evidence(CommitRule::AllVotes, &answers).get_decision() {
                    return Some(decision);
                }
            }
            None
        })
    }

    /// Every call that succeeds, in any process, finds the same decision, unless every branch has one already.
    pub async fn find_decision(&self, transport: &dyn Transport) -> Result<Decision, Undecided> {
        let ask_voters = |has_seen_release: bool| {
            let send_probe = |voter: &Voter| {
                let request = Request::GetBranch(GetBranchRequest { xid: Some(self.xid.clone()) });
                call_store(transport, voter.store, request).map(Answer::from_branch_result).shared()
            };
            let probes: Vec<_> = self.voters.iter().map(send_probe).collect();
            let may_have_voted =
                |probe: Option<Answer>| {
                    std::future::ready(probe.is_some_and(|probe| {
                        probe.evidence != Evidence::NotVoted || probe.may_have_lost_records
                    }))
                };
            let may_commit = FuturesUnordered::from_iter(probes.clone()).all(may_have_voted).boxed().shared();
            let mut answers = Vec::new();
            for (&voter, probe) in self.voters.iter().zip(probes) {
                let may_commit = may_commit.clone();
                answers.push(async move {
                    let probe = probe.await.ok_or(MissingAnswer::Unanswered)?;
                    // A fence would keep a live owner from rolling back for as long as a sibling is unreachable.
                    if probe.is_prepared() && !has_seen_release && !may_commit.await {
                        return Err(MissingAnswer::Withheld);
                    }
                    self.ask_voter(transport, voter, probe).await.ok_or(MissingAnswer::Unanswered)
                });
            }
            answers
        };
        collect_decision(CommitRule::AllVotes, &self.list_stores(), ask_voters).await
    }

    /// Makes the state that `probe` has shown final.
    async fn ask_voter(&self, transport: &dyn Transport, voter: Voter, probe: Answer) -> Option<Answer> {
        let result = self.send_rollback(transport, voter, RollbackCondition::UnlessVoted).await;
        if result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::StaleStore)) {
            // Without an accepted loss it is an old disk, and the current one may return.
            return probe.may_have_lost_records.then_some(probe);
        }
        let mut answer = extract_answer(&result)?;
        // Only `GetBranch` tells a listed heuristic decision from a forgotten one.
        answer.is_listed |= matches!(probe.evidence, Evidence::Heuristic(_)) && probe.is_listed;
        Some(answer)
    }

    /// Sends `decision` once to every participant. A branch that it misses is found by the next scan.
    /// Returns whether one has confirmed it.
    pub(crate) async fn send_decision(&self, transport: &dyn Transport, decision: Decision) -> bool {
        let mut responses = Vec::new();
        for voter in &self.voters {
            responses.push(call_store(
                transport,
                voter.store,
                add_expected_vote(
                    build_decision_request(decision, self.xid.clone()),
                    self.expected_vote.clone(),
                ),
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
