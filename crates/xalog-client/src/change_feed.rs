//! The change feed of one store. It has connections of its own, so a slow consumer delays no request.

use std::{time::Duration, vec};

use tokio::time::{Instant, sleep};
use xalog_proto::{CommittedBranch, SubscribeRequest, SubscribeResponse};

use crate::{
    ClientError, ClientOptions,
    error::{decode_refusal, describe_status},
    feed_failures::FeedFailures,
    members::MemberSet,
    split_endpoint,
    subscription::Subscription,
};

/// A member responds twice a second. Each further attempt waits longer, because a distant or busy member may need that.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(30);

/// Yields a store's commits in order, each once, and resumes on another member after a failure.
pub struct ChangeFeed {
    /// Its `expected_store_id` is set before the first subscription, or for one address by the first response.
    options: ClientOptions,
    endpoint: String,
    /// Only a fleet file replaces them, because the addresses that members report may be unreachable from here.
    configured_addresses: Vec<String>,
    reported_addresses: Vec<String>,
    address: String,
    /// Its position follows `commits`.
    request: SubscribeRequest,
    subscription: Option<Subscription>,
    /// These outlast a call, which may be cancelled, or return a response without progress.
    failures: FeedFailures,
    failure_time: Option<Instant>,
    /// The request timeout starts at the first failure, and again at each one that follows a fragment.
    timeout_start_time: Option<Instant>,
    commits: vec::IntoIter<CommittedBranch>,
    /// Precedes `commits`, unless that is empty.
    consumed_position: String,
}

/// Any one address may have passed from a replaced member to another store.
async fn identify_store(members: &MemberSet, request_timeout: Duration) -> Result<Vec<u8>, ClientError> {
    let start_time = Instant::now();
    loop {
        match members.find_store_id().await {
            Err(error) if error.is_retryable() && start_time.elapsed() < request_timeout => {}
            result => return result,
        }
    }
}

impl ChangeFeed {
    /// Starts after `position`, or else at the present, with the changes to the keys under `key_prefix`. An `endpoint`
    /// with one address reads from that member, even if it is a follower or a learner.
    pub async fn subscribe(
        endpoint: &str,
        mut options: ClientOptions,
        position: Option<&str>,
        key_prefix: impl Into<Vec<u8>>,
    ) -> Result<Self, ClientError> {
        if position == Some("") {
            return Err(ClientError::InvalidArgument("position is empty".into()));
        }
        let addresses = Vec::from_iter(split_endpoint(endpoint).map(String::from));
        let members = MemberSet::new(endpoint, options.clone())?;
        if addresses.len() > 1 && options.expected_store_id.is_none() {
            options.expected_store_id = Some(identify_store(&members, options.request_timeout).await?);
        }
        let position = position.unwrap_or_default().into();
        let request = SubscribeRequest {
            position,
            key_prefix: key_prefix.into(),
            prefers_leader: addresses.len() > 1,
            accepts_fragments: true,
        };
        let (subscription, failures, failure_time, commits, consumed_position) = Default::default();
        let mut feed = Self {
            options,
            endpoint: endpoint.into(),
            address: addresses[0].clone(),
            configured_addresses: addresses,
            reported_addresses: members.list_reported_addresses(),
            request,
            subscription,
            failures,
            failure_time,
            timeout_start_time: None,
            commits,
            consumed_position,
        };
        feed.receive_response().await?;
        // The response of a node up to 0.3.0 has no store ID.
        if feed.options.expected_store_id.is_none() {
            feed.options.expected_store_id =
                Some(identify_store(&members, feed.options.request_timeout).await?);
        }
        Ok(feed)
    }

    /// A feed from this position has exactly the commits that this one has not returned yet.
    pub fn get_position(&self) -> &str {
        if self.commits.len() == 0 { &self.request.position } else { &self.consumed_position }
    }

    /// Waits for the next commit. Cancelling it loses none, and it may be called again after an error.
    ///
    /// Fails with `HISTORY_EXPIRED` or `HISTORY_DIVERGED` if the store cannot continue from [`Self::get_position`], or
    /// with a retryable error if no member has served the feed for the options' `request_timeout`.
    pub async fn read_commit(&mut self) -> Result<CommittedBranch, ClientError> {
        loop {
            if let Some(commit) = self.commits.next() {
                self.consumed_position.clone_from(&commit.position);
                return Ok(commit);
            }
            self.receive_response().await?;
        }
    }

    /// Like [`Self::read_commit`], for the commits that have arrived. Returns none after about half a second without
    /// any, and the position may have advanced even then.
    pub async fn read_commits(&mut self) -> Result<Vec<CommittedBranch>, ClientError> {
        if self.commits.len() == 0 {
            self.receive_response().await?;
        }
        Ok(std::mem::take(&mut self.commits).collect())
    }

    async fn receive_response(&mut self) -> Result<(), ClientError> {
        let result = self.read_from_any_member().await;
        // A refusal shows that records follow the position, so a response without progress does not serve the feed.
        if result.is_err() || !self.failures.has_refusal() || self.request.position != self.consumed_position
        {
            (self.failures, self.failure_time, self.timeout_start_time) = Default::default();
        }
        result
    }

    async fn read_from_any_member(&mut self) -> Result<(), ClientError> {
        loop {
            let address = self.address.clone();
            let subscription = self
                .subscription
                .get_or_insert_with(|| Subscription::new(&self.options, &address, self.request.clone()));
            // Fragments do not reset this, because a link may deliver only some of them within a shorter timeout.
            let failure_duration = self.failure_time.map_or(Duration::ZERO, |time| time.elapsed());
            let response_timeout = RESPONSE_TIMEOUT + failure_duration.min(self.options.request_timeout);
            let status = match subscription.read_response(response_timeout).await {
                Ok(SubscribeResponse { commits, position, member_addresses, store_id, .. }) => {
                    if !store_id.is_empty() {
                        self.options.expected_store_id.get_or_insert(store_id);
                    }
                    self.commits = commits.into_iter();
                    self.consumed_position = std::mem::replace(&mut self.request.position, position);
                    self.record_members(member_addresses);
                    return Ok(());
                }
                Err(status) => status,
            };
            if subscription.has_fragments() {
                self.timeout_start_time = None;
            }
            self.failure_time.get_or_insert_with(Instant::now);
            let error = decode_refusal(&status).unwrap_or_else(|| ClientError::NotSent {
                endpoint: address.as_str().into(),
                reason: describe_status(&status).into(),
            });
            if let Some(members) = error.get_node_error().and_then(|error| error.members.as_ref()) {
                self.record_members(members.voter_addresses.clone());
            }
            self.subscription = None;
            self.failures.record_failure(address, error)?;
            if let Some(addresses) = self.options.find_fleet_addresses(&self.endpoint) {
                self.request.prefers_leader = addresses.len() > 1;
                self.configured_addresses = addresses;
            }
            self.address = self.find_next_address(&self.failures);
            if let Some(refusal) =
                self.failures.find_final_refusal(&self.configured_addresses, &self.reported_addresses)
            {
                return Err(refusal);
            }
            if self.timeout_start_time.get_or_insert_with(Instant::now).elapsed()
                >= self.options.request_timeout
            {
                return Err(std::mem::take(&mut self.failures).into_timeout_error(&self.configured_addresses));
            }
            // Also after a follower's `NOT_LEADER`, because the leader may be unreachable.
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn record_members(&mut self, mut voter_addresses: Vec<String>) {
        voter_addresses.retain(|address| !address.is_empty());
        if self.request.prefers_leader && !voter_addresses.is_empty() {
            self.reported_addresses = voter_addresses;
        }
    }

    fn find_next_address(&self, failures: &FeedFailures) -> String {
        let learners = failures.list_learners_to_query(&self.configured_addresses);
        let addresses = self.configured_addresses.iter().chain(&self.reported_addresses).chain(learners);
        addresses.min_by_key(|address| (**address <= self.address, *address)).unwrap_or(&self.address).clone()
    }
}
