//! The addresses of a store's members, and the search for the one that leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};
use tonic::transport::Channel;
use xalog_proto::{
    ErrorCode, GetStoreInfoRequest, GetStoreInfoResponse, resource_manager_client::ResourceManagerClient,
};

use crate::{
    ClientError, ClientOptions,
    error::{decode_refusal, describe_status},
    tuning::{MEMBER_PROBE_TIMEOUT, MIN_POLL_INTERVAL, POLL_INTERVAL_DIVISOR, STORE_CHECK_TIMEOUT},
};

/// The addresses in `endpoint`: `HOST:PORT`, or the members of one store joined by `+`.
pub fn split_endpoint(endpoint: &str) -> impl Iterator<Item = &str> {
    endpoint.split('+').map(str::trim)
}

/// The address of the member that serves the store at `endpoint`. Waits for one for `connect_timeout`.
pub async fn find_leader_address(endpoint: &str, options: &ClientOptions) -> Result<String, ClientError> {
    let members = MemberSet::new(endpoint, options.clone())?;
    Ok(members.find_leader(options.expected_store_id.as_deref(), |_| true).await?.address)
}

/// A node without peers is its own leader.
#[derive(Clone)]
pub(crate) struct Leader {
    pub address: String,
    pub channel: Channel,
    pub incarnation: u64,
}

struct Addresses {
    /// Never dropped, because the addresses that members report may be unreachable from here.
    configured: BTreeSet<String>,
    /// The latest `member_addresses`.
    reported: Vec<String>,
    /// The `leader_epoch` and `leader_address` of the `NOT_LEADER` with the highest epoch.
    leader_hint: Option<(u64, String)>,
    /// A member has answered `NOT_LEADER`, even if without a hint.
    has_follower: bool,
}

impl Addresses {
    fn is_group(&self) -> bool {
        self.configured.len() > 1 || !self.reported.is_empty() || self.has_follower
    }

    fn get_hinted_address(&self) -> Option<&String> {
        self.leader_hint.as_ref().map(|(_, address)| address)
    }
}

pub(crate) struct MemberSet {
    pub endpoint: Arc<str>,
    addresses: watch::Sender<Addresses>,
    options: ClientOptions,
}

impl MemberSet {
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        split_endpoint(endpoint).try_for_each(|address| options.build_transport(address).map(drop))?;
        let addresses = Addresses {
            configured: split_endpoint(endpoint).map(String::from).collect(),
            reported: Vec::new(),
            leader_hint: None,
            has_follower: false,
        };
        Ok(Self { endpoint: endpoint.trim().into(), addresses: watch::Sender::new(addresses), options })
    }

    pub fn is_group(&self) -> bool {
        self.addresses.borrow().is_group()
    }

    /// `None` for a group.
    pub fn get_only_address(&self) -> Option<String> {
        let addresses = self.addresses.borrow();
        addresses.configured.first().filter(|_| !addresses.is_group()).cloned()
    }

    pub async fn wait_until_group(&self) {
        let _ = self.addresses.subscribe().wait_for(Addresses::is_group).await;
    }

    pub fn record_members(&self, member_addresses: Vec<String>) {
        self.addresses.send_modify(|addresses| addresses.reported = member_addresses);
    }

    /// Returns whether `error` is `NOT_LEADER`.
    pub fn record_leader_hint(&self, error: &ClientError) -> bool {
        let Some(refusal) = error.get_node_error().filter(|refusal| refusal.code() == ErrorCode::NotLeader)
        else {
            return false;
        };
        self.addresses.send_modify(|addresses| {
            addresses.has_follower = true;
            let is_latest = addresses.leader_hint.as_ref().is_none_or(|hint| hint.0 <= refusal.leader_epoch);
            if is_latest && !refusal.leader_address.is_empty() {
                addresses.leader_hint = Some((refusal.leader_epoch, refusal.leader_address.clone()));
            }
        });
        true
    }

    fn list_addresses(&self) -> BTreeSet<String> {
        let addresses = self.addresses.borrow();
        let learned = addresses.reported.iter().chain(addresses.get_hinted_address());
        addresses.configured.iter().chain(learned).cloned().collect()
    }

    /// The request has no `known_point` and no session, so it affects no member. Opens `channel` if unset.
    async fn probe_member(
        &self,
        address: &str,
        channel: &mut Option<Channel>,
        store_id: Option<&[u8]>,
    ) -> Result<(Channel, GetStoreInfoResponse), ClientError> {
        let channel = match channel {
            Some(channel) => channel.clone(),
            None => channel.insert(self.options.build_transport(address)?.connect_lazy()).clone(),
        };
        let request = GetStoreInfoRequest {
            expected_store_id: store_id.unwrap_or_default().into(),
            ..Default::default()
        };
        match ResourceManagerClient::new(channel.clone()).get_store_info(request).await {
            Ok(response) => Ok((channel, response.into_inner())),
            Err(status) => Err(decode_refusal(&status).unwrap_or_else(|| ClientError::NotSent {
                endpoint: address.into(),
                reason: describe_status(&status).into(),
            })),
        }
    }

    /// Polls each member independently, so one that never answers delays no other. Ends with the first that
    /// serves an incarnation for which `is_acceptable` holds, or after `connect_timeout`.
    pub async fn find_leader(
        &self,
        store_id: Option<&[u8]>,
        is_acceptable: impl Fn(u64) -> bool,
    ) -> Result<Leader, ClientError> {
        let probe_after = |delay: Option<Duration>, address: String, mut channel: Option<Channel>| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            let result =
                timeout(MEMBER_PROBE_TIMEOUT, self.probe_member(&address, &mut channel, store_id)).await;
            let result = result.unwrap_or_else(|_| {
                channel = None;
                Err(ClientError::NotSent { endpoint: address.as_str().into(), reason: "no response".into() })
            });
            (address, channel, result)
        };
        let start_time = Instant::now();
        let deadline = sleep(self.options.connect_timeout).deadline();
        let (mut probes, mut polled_addresses) = (FuturesUnordered::new(), BTreeSet::new());
        let mut failures = BTreeMap::new();
        loop {
            for address in self.list_addresses() {
                if polled_addresses.insert(address.clone()) {
                    probes.push(probe_after(None, address, None));
                }
            }
            let Ok(Some((address, channel, result))) = timeout_at(deadline, probes.next()).await else {
                return Err(self.combine_failures(failures));
            };
            match result {
                Ok((channel, GetStoreInfoResponse { point: Some(point), member_addresses, .. }))
                    if is_acceptable(point.incarnation) =>
                {
                    self.record_members(member_addresses);
                    if store_id.is_none() {
                        self.check_unlisted_addresses(&address, &point.store_id).await?;
                    }
                    return Ok(Leader { address, channel, incarnation: point.incarnation });
                }
                Ok(_) => {}
                Err(error) => {
                    self.record_leader_hint(&error);
                    // Any other address may have passed from a replaced member to another store.
                    if !error.is_retryable() && self.addresses.borrow().get_hinted_address() == Some(&address)
                    {
                        return Err(error);
                    }
                    failures.insert(address.clone(), error);
                }
            }
            let interval =
                (start_time.elapsed() / POLL_INTERVAL_DIVISOR).min(self.options.max_reconnect_backoff);
            probes.push(probe_after(Some(interval.max(MIN_POLL_INTERVAL)), address, channel));
        }
    }

    /// Otherwise two stores that are joined by `+` instead of a comma would get each other's writes.
    async fn check_unlisted_addresses(
        &self,
        leader_address: &str,
        store_id: &[u8],
    ) -> Result<(), ClientError> {
        let reported = self.addresses.borrow().reported.clone();
        let mut checks = Vec::new();
        for address in split_endpoint(&self.endpoint) {
            if address != leader_address && !reported.iter().any(|member| member == address) {
                checks.push(async move {
                    let result =
                        timeout(STORE_CHECK_TIMEOUT, self.probe_member(address, &mut None, None)).await;
                    (result.ok()?.ok()?.1.point?.store_id != store_id).then_some(address)
                });
            }
        }
        join_all(checks).await.into_iter().flatten().next().map_or(Ok(()), |address| {
            Err(ClientError::InvalidArgument(format!(
                "{leader_address} and {address} serve different stores, but + joins the members of one store"
            )))
        })
    }

    fn combine_failures(&self, failures: BTreeMap<String, ClientError>) -> ClientError {
        let has_follower = failures.values().any(|error| error.get_code() == Some(ErrorCode::NotLeader));
        if let Some(refusal) = failures.values().find(|error| !error.is_retryable() && !has_follower) {
            return refusal.clone();
        }
        let describe_member = |address: String| match failures.get(&address) {
            Some(ClientError::NotSent { reason, .. }) => format!("{address}: {reason}"),
            Some(error) => format!("{address}: {error}"),
            None => format!("{address}: no response"),
        };
        let reasons: Vec<String> = self.list_addresses().into_iter().map(describe_member).collect();
        let reason = format!("no member leads ({})", reasons.join("; "));
        ClientError::NotSent { endpoint: self.endpoint.clone(), reason: reason.into() }
    }
}
