//! The addresses of a store's members, and the search for the one that leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout, timeout_at},
};
use tonic::transport::Channel;
use xalog_proto::{
    ErrorCode, GetStoreInfoRequest, GetStoreInfoResponse, resource_manager_client::ResourceManagerClient,
};

use crate::{
    ClientError, ClientOptions, HostCache, Transport,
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
    /// Only a fleet file replaces them, because the addresses that members report may be unreachable from here.
    configured: BTreeSet<String>,
    /// The latest `member_addresses`.
    reported: Vec<String>,
    /// The address at which the latest search has found the leader, unless that is configured.
    learned_leader: Option<String>,
    /// By `store_id`, the `leader_epoch` and `leader_address` of the `NOT_LEADER` with the highest epoch. An
    /// address may have passed from a replaced member to another store, whose epochs are unrelated.
    leader_hints: BTreeMap<Vec<u8>, (u64, String)>,
    /// A member has answered `NOT_LEADER`, even if without a hint.
    has_follower: bool,
}

impl Addresses {
    fn is_group(&self) -> bool {
        self.configured.len() > 1 || !self.reported.is_empty() || self.has_follower
    }

    /// Omits those that are known to be of another store than `store_id`.
    fn list_hinted_addresses(&self, store_id: Option<&[u8]>) -> impl Iterator<Item = &String> {
        let hints = self.leader_hints.iter();
        hints
            .filter(move |(id, _)| id.is_empty() || store_id.is_none_or(|store_id| store_id == *id))
            .map(|(_, hint)| &hint.1)
    }
}

pub(crate) struct MemberSet {
    pub endpoint: Arc<str>,
    addresses: watch::Sender<Addresses>,
    options: ClientOptions,
    hosts: HostCache,
}

impl MemberSet {
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        split_endpoint(endpoint).try_for_each(|address| options.build_transport(address).map(drop))?;
        let addresses = Addresses {
            configured: split_endpoint(endpoint).map(String::from).collect(),
            reported: Vec::new(),
            learned_leader: None,
            leader_hints: BTreeMap::new(),
            has_follower: false,
        };
        Ok(Self {
            endpoint: endpoint.trim().into(),
            addresses: watch::Sender::new(addresses),
            options,
            hosts: HostCache::default(),
        })
    }

    pub fn build_transport(&self, address: &str) -> Result<Transport, ClientError> {
        Ok(self.options.build_transport(address)?.with_host_cache(self.hosts.clone()))
    }

    pub fn is_group(&self) -> bool {
        self.addresses.borrow().is_group()
    }

    fn reload_addresses(&self) {
        if let Some(configured) = self.options.find_fleet_addresses(&self.endpoint).map(BTreeSet::from_iter) {
            self.addresses.send_if_modified(|addresses| {
                std::mem::replace(&mut addresses.configured, configured) != addresses.configured
            });
        }
    }

    /// `None` for a group.
    pub fn get_only_address(&self) -> Option<String> {
        self.reload_addresses();
        let addresses = self.addresses.borrow();
        addresses.configured.first().filter(|_| !addresses.is_group()).cloned()
    }

    pub async fn wait_until_group(&self) {
        let _ = self.addresses.subscribe().wait_for(Addresses::is_group).await;
    }

    /// A sole voter reports no member, and may have moved from the configured address.
    pub fn record_members(&self, member_addresses: Vec<String>) {
        self.addresses.send_modify(|addresses| {
            addresses.reported = match member_addresses.is_empty() {
                true => Vec::from_iter(addresses.learned_leader.clone()),
                false => member_addresses,
            }
        });
    }

    fn record_leader(&self, address: &String) {
        self.addresses.send_modify(|addresses| {
            addresses.learned_leader = (!addresses.configured.contains(address)).then(|| address.clone())
        });
    }

    /// Returns whether `error` is `NOT_LEADER`.
    pub fn record_leader_hint(&self, error: &ClientError) -> bool {
        let Some(refusal) = error.get_node_error().filter(|refusal| refusal.code() == ErrorCode::NotLeader)
        else {
            return false;
        };
        self.addresses.send_modify(|addresses| {
            addresses.has_follower = true;
            if !refusal.leader_address.is_empty() {
                let hint = addresses.leader_hints.entry(refusal.store_id.clone()).or_default();
                if hint.0 <= refusal.leader_epoch {
                    *hint = (refusal.leader_epoch, refusal.leader_address.clone());
                }
            }
        });
        true
    }

    pub fn list_addresses(&self, store_id: Option<&[u8]>) -> BTreeSet<String> {
        let addresses = self.addresses.borrow();
        let learned = addresses.reported.iter().chain(addresses.list_hinted_addresses(store_id));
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
            None => channel.insert(self.build_transport(address)?.connect_lazy()).clone(),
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

    /// The first probe has no timeout, because the member may be distant, or at its name's second address. Beside it,
    /// each further probe has a new connection, which waits for no retransmission of a lost packet.
    async fn probe_until_answered(
        &self,
        address: &str,
        channel: &mut Option<Channel>,
        store_id: Option<&[u8]>,
    ) -> Result<(Channel, GetStoreInfoResponse), ClientError> {
        let repeat_probe = async {
            sleep(MEMBER_PROBE_TIMEOUT).await;
            loop {
                let mut channel = None;
                let probe = self.probe_member(address, &mut channel, store_id);
                if let Ok(result) = timeout(MEMBER_PROBE_TIMEOUT, probe).await {
                    return (channel, result);
                }
            }
        };
        let (new_channel, result) = tokio::select! {
            biased;
            result = self.probe_member(address, channel, store_id) => return result,
            answer = repeat_probe => answer,
        };
        *channel = new_channel;
        result
    }

    /// Polls each member independently, so one that never answers delays no other. Ends with the first that
    /// serves an incarnation for which `is_acceptable` holds, or `connect_timeout` after every name has been
    /// looked up.
    pub async fn find_leader(
        &self,
        store_id: Option<&[u8]>,
        is_acceptable: impl Fn(u64) -> bool,
    ) -> Result<Leader, ClientError> {
        self.search_for_leader(store_id, is_acceptable, &mut ProbeResults::new()).await
    }

    /// The store that [`Self::find_leader`] accepts. If no leader is reachable, that of most configured addresses.
    pub async fn find_store_id(&self) -> Result<Vec<u8>, ClientError> {
        let mut results = ProbeResults::new();
        let error = match self.search_for_leader(None, |_| true, &mut results).await {
            Ok(leader) => {
                let store_id = get_stated_store_id(&results, &leader.address);
                return Ok(store_id.expect("a leader has a history point").clone());
            }
            Err(error) => error,
        };
        let configured = &self.addresses.borrow().configured;
        let stated_ids = configured.iter().filter_map(|address| get_stated_store_id(&results, address));
        let is_majority =
            |id: &&Vec<u8>| 2 * stated_ids.clone().filter(|other| other == id).count() > configured.len();
        stated_ids.clone().find(is_majority).filter(|_| error.is_retryable()).cloned().ok_or(error)
    }

    pub fn list_reported_addresses(&self) -> Vec<String> {
        self.addresses.borrow().reported.clone()
    }

    async fn search_for_leader(
        &self,
        store_id: Option<&[u8]>,
        is_acceptable: impl Fn(u64) -> bool,
        results: &mut ProbeResults,
    ) -> Result<Leader, ClientError> {
        let probe_after = |delay: Option<Duration>, address: String, mut channel: Option<Channel>| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            self.hosts.wait_for_first_lookup(&address).await;
            let result = self.probe_until_answered(&address, &mut channel, store_id).await;
            (address, channel, result)
        };
        let start_time = Instant::now();
        let mut deadline = sleep(self.options.connect_timeout).deadline();
        let (mut probes, mut polled_addresses) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut leaders, mut check_deadline) = (BTreeMap::new(), None);
        loop {
            self.reload_addresses();
            let addresses = self.list_addresses(store_id);
            for address in &addresses {
                if polled_addresses.insert(address.clone()) {
                    probes.push(probe_after(None, address.clone(), None));
                }
            }
            // The end of the check is an event too.
            let wake_time = check_deadline.filter(|time| *time > Instant::now()).unwrap_or(deadline);
            let is_resolving = addresses.iter().any(|address| self.hosts.is_first_lookup_pending(address));
            let event = timeout_at(wake_time.min(deadline), probes.next()).await;
            if is_resolving {
                deadline = sleep(self.options.connect_timeout).deadline();
            }
            match event {
                Ok(Some((address, channel, result))) => {
                    leaders.remove(&address);
                    let result = result.map(|(channel, info)| {
                        let incarnation = info.point.as_ref().map(|point| point.incarnation);
                        if let Some(incarnation) = incarnation.filter(|id| is_acceptable(*id)) {
                            let leader = Leader { address: address.clone(), channel, incarnation };
                            leaders.insert(address.clone(), (leader, info.clone()));
                            check_deadline.get_or_insert(Instant::now() + STORE_CHECK_TIMEOUT);
                        }
                        info
                    });
                    if let Err(error) = &result {
                        self.record_leader_hint(error);
                    }
                    results.insert(address.clone(), result);
                    let interval = (start_time.elapsed() / POLL_INTERVAL_DIVISOR)
                        .min(self.options.max_reconnect_backoff);
                    probes.push(probe_after(Some(interval.max(MIN_POLL_INTERVAL)), address, channel));
                }
                _ if wake_time < deadline => {}
                _ => return Err(self.combine_failures(&addresses, results)),
            }
            let is_check_over = check_deadline.is_some_and(|time| time <= Instant::now());
            for (leader, info) in leaders.values() {
                if store_id.is_some()
                    || self.is_endpoint_store(&leader.address, info, results, is_check_over)?
                {
                    self.record_leader(&leader.address);
                    self.record_members(info.member_addresses.clone());
                    return Ok(leader.clone());
                }
            }
            if let Some(refusal) = self.find_final_refusal(store_id, results) {
                return Err(refusal.clone());
            }
        }
    }

    /// Whether a client without a store ID may pin the store of this leader. Most of the configured addresses
    /// must be its members. Another store may have taken the address of a replaced member, but if there are
    /// more addresses than members, two stores are joined by `+` instead of a comma.
    fn is_endpoint_store(
        &self,
        leader_address: &str,
        info: &GetStoreInfoResponse,
        results: &ProbeResults,
        is_check_over: bool,
    ) -> Result<bool, ClientError> {
        let store_id = info.point.as_ref().map(|point| &point.store_id);
        let configured = &self.addresses.borrow().configured;
        let get_stated_id = |address: &String| {
            let is_listed =
                info.member_addresses.contains(address) || info.learner_addresses.contains(address);
            get_stated_store_id(results, address).or(store_id.filter(|_| is_listed))
        };
        let stated_ids: Vec<_> = configured.iter().map(get_stated_id).collect();
        let count_addresses = |id| stated_ids.iter().filter(|stated_id| **stated_id == id).count();
        let is_majority = |address_count| 2 * address_count > configured.len();
        let has_majority = is_majority(count_addresses(store_id));
        let has_extra_addresses = configured.len() > info.member_addresses.len();
        let is_majority_possible = stated_ids
            .iter()
            .any(|id| is_majority(count_addresses(*id) + id.map_or(0, |_| count_addresses(None))));
        if ((has_majority && has_extra_addresses) || !is_majority_possible)
            && let Some(address) = configured
                .iter()
                .find(|address| get_stated_id(address).is_some_and(|id| Some(id) != store_id))
        {
            return Err(ClientError::InvalidArgument(format!(
                "{leader_address} and {address} serve different stores, but + joins the members of one store"
            )));
        }
        let is_silent = |address| get_stated_id(address).is_none() && !results.contains_key(address);
        let is_check_pending = has_extra_addresses && !is_check_over && configured.iter().any(is_silent);
        Ok(has_majority && !is_check_pending)
    }

    /// The refusal of the leader that this store's followers name, or of every address.
    fn find_final_refusal<'a>(
        &self,
        store_id: Option<&[u8]>,
        results: &'a ProbeResults,
    ) -> Option<&'a ClientError> {
        let all_addresses = self.list_addresses(store_id);
        let addresses = self.addresses.borrow();
        // The address in the hint of an earlier search may have passed to another store.
        let is_current = |id: &[u8], address: &str| {
            let mut errors = results.values().filter_map(|result| result.as_ref().err()?.get_node_error());
            errors.any(|error| error.store_id == id && error.leader_address == address)
        };
        let mut own_hints = addresses.leader_hints.iter().filter(|(id, (_, address))| {
            store_id.is_none_or(|store_id| store_id == *id) && is_current(id, address)
        });
        own_hints.find_map(|(_, (_, address))| get_refusal(results, address)).or_else(|| {
            let refusals = all_addresses.iter().map(|address| get_refusal(results, address));
            refusals.collect::<Option<Vec<_>>>()?.pop()
        })
    }

    fn combine_failures(&self, addresses: &BTreeSet<String>, results: &ProbeResults) -> ClientError {
        let has_follower = results
            .values()
            .any(|result| result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::NotLeader)));
        // One refusal may come from another store at a replaced member's address.
        let refusals: Vec<_> = addresses.iter().filter_map(|address| get_refusal(results, address)).collect();
        if 2 * refusals.len() > addresses.len() && !has_follower {
            return refusals[0].clone();
        }
        let describe_member = |address: &String| match results.get(address) {
            Some(Ok(_)) => format!(
                "{address}: it serves, but is outdated or not confirmed by most of the endpoint's addresses \
                 (if members are gone, update the endpoint or set the store ID)"
            ),
            Some(Err(ClientError::NotSent { reason, .. })) => format!("{address}: {reason}"),
            Some(Err(error)) => format!("{address}: {error}"),
            None => format!("{address}: no response"),
        };
        let reasons: Vec<String> = addresses.iter().map(describe_member).collect();
        let reason = format!("no member leads ({})", reasons.join("; "));
        ClientError::NotSent { endpoint: self.endpoint.clone(), reason: reason.into() }
    }
}

/// The latest result of each address that a search has heard from.
type ProbeResults = BTreeMap<String, Result<GetStoreInfoResponse, ClientError>>;

fn get_stated_store_id<'a>(results: &'a ProbeResults, address: &str) -> Option<&'a Vec<u8>> {
    match results.get(address)? {
        Ok(info) => info.point.as_ref().map(|point| &point.store_id),
        Err(error) => error.get_node_error().map(|error| &error.store_id).filter(|id| !id.is_empty()),
    }
}

fn get_refusal<'a>(results: &'a ProbeResults, address: &str) -> Option<&'a ClientError> {
    results.get(address)?.as_ref().err().filter(|error| !error.is_retryable())
}
