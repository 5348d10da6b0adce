//! Decides a transaction of a cut whose only commits are another application's, by asking the stores afterwards.
//!
//! Such a commit proves nothing, because any application can commit under the same global transaction ID. A later commit
//! of the branch in doubt is its own manager's, and follows all votes. If no store has a branch then that the cut
//! lacks, all of those votes are in the cut.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tokio::sync::Mutex;
use xalog_client::{AdminClient, ClientError, ClientOptions, find_leader_address};
use xalog_coordinator::{
    Decision,
    assessment::{Assessment, assess_transaction},
};
use xalog_proto::{BranchState, GetTransactionResponse, TransactionBranch, Xid};

use super::directory::StoreEntry;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Keeps one connection, and replaces it by one to the store's current leader after a failure.
pub struct LeaderClient {
    client: Mutex<AdminClient>,
    endpoint: String,
    options: ClientOptions,
}

impl LeaderClient {
    pub fn new(leader_address: &str, endpoint: String, options: ClientOptions) -> Result<Self, ClientError> {
        Ok(Self { client: AdminClient::new(leader_address, options.clone())?.into(), endpoint, options })
    }

    async fn get_transaction(&self, xid: &Xid) -> Result<GetTransactionResponse, ClientError> {
        let client = self.client.lock().await.clone();
        if let Ok(response) = client.get_transaction(xid.clone()).await {
            return Ok(response);
        }
        let client = AdminClient::new(
            &find_leader_address(&self.endpoint, &self.options).await?,
            self.options.clone(),
        )?;
        *self.client.lock().await = client.clone();
        client.get_transaction(xid.clone()).await
    }
}

pub struct LiveStores {
    /// One for each store of the cut, in its order.
    pub clients: Vec<LeaderClient>,
    /// Precedes the cut.
    pub inspection_time: Instant,
    /// For the decisions of all transactions.
    pub deadline: Instant,
}

/// Whether `later` has every record of the transaction since `cut`, which is at most `cut_age` old, and adds only its
/// manager's commits of the votes in `cut`.
fn adds_only_commits(
    store: &StoreEntry,
    cut: &GetTransactionResponse,
    later: &GetTransactionResponse,
    cut_age: Duration,
) -> bool {
    let continues_cut = later.store_id == cut.store_id
        && later.timeline_id == cut.timeline_id
        && (later.intact_history.iter()).any(|point| {
            point.incarnation == store.incarnation && point.synced_position >= store.last_record
        });
    let has_all_outcomes = !later.is_released
        && !later.is_expired
        && later.retained_age_ms.is_none_or(|age_ms| Duration::from_millis(age_ms) > cut_age);
    let expected_states = cut.branches.iter().filter(|branch| !branch.was_unknown).map(|branch| {
        (&branch.xid, if branch.in_doubt.is_some() { BranchState::Committed } else { branch.state() }, false)
    });
    let later_branches = later.branches.iter().filter(|branch| !branch.was_unknown);
    continues_cut
        && has_all_outcomes
        && later_branches.map(|branch| (&branch.xid, branch.state(), branch.is_heuristic)).eq(expected_states)
}

pub fn assess_responses(
    xid: &Xid,
    stores: &[StoreEntry],
    responses: &[GetTransactionResponse],
) -> Assessment {
    let answers = stores.iter().zip(responses).map(|(store, response)| (&store.endpoint[..], Some(response)));
    assess_transaction(xid, &Vec::from_iter(answers))
}

impl LiveStores {
    /// Repeats the query until every store answers and `is_final` accepts the responses, or the deadline has passed.
    async fn poll_stores(
        &self,
        xid: &Xid,
        is_final: impl Fn(&[GetTransactionResponse]) -> bool,
    ) -> Option<Vec<GetTransactionResponse>> {
        loop {
            match try_join_all(self.clients.iter().map(|client| client.get_transaction(xid))).await {
                Ok(responses) if is_final(&responses) => return Some(responses),
                _ if Instant::now() >= self.deadline => return None,
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns the commit of an undecided transaction with the `responses` of the cut, if the stores prove it now.
    pub async fn prove_commit(
        &self,
        xid: &Xid,
        stores: &[StoreEntry],
        mut responses: Vec<GetTransactionResponse>,
    ) -> Option<Assessment> {
        for branch in responses.iter_mut().flat_map(|response| &mut response.branches) {
            branch.application_name.clear();
        }
        let assessment = assess_responses(xid, stores, &responses);
        if assessment.decision != Some(Decision::Commit) || !assessment.is_proven {
            return None;
        }
        let is_in_doubt = |branch: &TransactionBranch| branch.in_doubt.is_some();
        let is_decided = |responses: &[GetTransactionResponse]| {
            !responses.iter().flat_map(|response| &response.branches).any(is_in_doubt)
        };
        self.poll_stores(xid, is_decided).await?;
        // One store may have answered the previous query before a vote, and another after the commit.
        let later_responses = self.poll_stores(xid, |_| true).await?;
        let cut_age = self.inspection_time.elapsed();
        let mut triples = stores.iter().zip(&responses).zip(&later_responses);
        triples.all(|((store, cut), later)| adds_only_commits(store, cut, later, cut_age)).then(|| {
            Assessment {
                reason: "its manager has committed since the cut, which has all of its votes".into(),
                ..assessment
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use xalog_proto::HistoryPoint;

    use super::*;

    #[test]
    fn commit_is_not_proven_by_a_store_that_may_lack_a_record_or_has_another_one() {
        let store =
            StoreEntry { endpoint: "node".into(), store_id: "1".into(), incarnation: 2, last_record: 3 };
        let vote = TransactionBranch { in_doubt: Some(Default::default()), ..Default::default() };
        let cut = GetTransactionResponse { branches: vec![vote], ..Default::default() };
        let later = GetTransactionResponse {
            branches: vec![TransactionBranch { state: BranchState::Committed.into(), ..Default::default() }],
            intact_history: vec![HistoryPoint { incarnation: 2, synced_position: 3, ..Default::default() }],
            retained_age_ms: Some(1001),
            ..Default::default()
        };
        assert!(adds_only_commits(&store, &cut, &later, Duration::from_secs(1)));
        let changes: [fn(&mut GetTransactionResponse); _] = [
            |later| later.store_id.push(1),
            |later| later.timeline_id = 1,
            |later| later.intact_history[0].incarnation = 1,
            |later| later.intact_history[0].synced_position = 2,
            |later| later.is_released = true,
            |later| later.is_expired = true,
            |later| later.retained_age_ms = Some(1000),
            |later| later.branches.clear(),
            |later| later.branches.push(later.branches[0].clone()),
            |later| later.branches[0].is_heuristic = true,
            |later| later.branches[0].set_state(BranchState::RolledBack),
        ];
        for change_response in changes {
            let mut later = later.clone();
            change_response(&mut later);
            assert!(!adds_only_commits(&store, &cut, &later, Duration::from_secs(1)), "{later:?}");
        }
    }
}
