//! The monotonic ages by which a fleet backup tells whether an outcome may have expired. Only a running node
//! knows them.

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use xalog_client::{AdminClient, Client, ClientError, ClientOptions};
use xalog_proto::{GetTransactionResponse, Xid};

pub const CONCURRENT_QUERY_COUNT: usize = 16;

/// `TransactionBranch::age_ms` of each branch that is in doubt on one store.
type VoteAges = HashMap<Option<Xid>, Option<u64>>;

/// By store index. The ages are from shortly before the cut.
pub struct FleetAges {
    pub retained_ages_ms: Vec<Option<u64>>,
    /// Each store's wall clock.
    pub times_unix_ms: Vec<Option<i64>>,
    /// Empty if no store discards outcomes.
    pub vote_ages_ms: Vec<VoteAges>,
    /// From after the cut, so that they cover each XID that was reused before it. Empty if no store discards outcomes.
    pub expiry_timestamps: Vec<Option<u32>>,
}

pub async fn query_vote_ages(address: &str, options: &ClientOptions) -> Result<VoteAges, ClientError> {
    let votes = Client::new(address, options.clone())?.recover_all().await?.branches;
    let client = AdminClient::new(address, options.clone())?;
    let queries = stream::iter(votes).map(|vote| client.get_transaction(vote.xid.unwrap_or_default()));
    let responses: Vec<_> = queries.buffer_unordered(CONCURRENT_QUERY_COUNT).try_collect().await?;
    let branches = responses.into_iter().flat_map(|response| response.branches);
    Ok(branches
        .filter(|branch| branch.in_doubt.is_some())
        .map(|branch| (branch.xid, branch.age_ms))
        .collect())
}

impl FleetAges {
    /// `response` is read from the backup of the store at `store_index`.
    pub fn add_to_response(
        &self,
        store_index: usize,
        mut response: GetTransactionResponse,
        time_until_cut: Duration,
    ) -> GetTransactionResponse {
        response.retained_age_ms = self.retained_ages_ms[store_index];
        response.time_unix_ms = self.times_unix_ms[store_index];
        for vote in response.branches.iter_mut().filter(|branch| branch.in_doubt.is_some()) {
            // A vote that the store has not listed was cast afterwards.
            let find_age = |ages: &VoteAges| ages.get(&vote.xid).copied().unwrap_or(Some(0));
            let earlier_age_ms = self.vote_ages_ms.get(store_index).and_then(find_age);
            vote.age_ms = earlier_age_ms.map(|age_ms| age_ms + time_until_cut.as_millis() as u64);
        }
        response
    }
}
