//! Finishes the one-sync transactions that their owners have left in doubt.
//!
//! Nothing here depends on the owner being dead, so there is no failure detector: a branch's age
//! decides. A resolver releases no outcome, forgets no heuristic decision and writes no file.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use foldhash::HashSet;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, try_join_all},
    stream::FuturesUnordered,
};
use parking_lot::RwLock;
use tokio::time::{MissedTickBehavior, interval};
use xalog_client::{Client, ClientError, ClientOptions, FleetFile};
use xalog_proto::{BranchFilter, RecoverRequest, Request, Response, Xid};

use crate::{
    CoordinatorId, CoordinatorOptions, Decision, OpenError, StoreKey,
    id::{ONE_SYNC_FORMAT_IDS, PARTICIPANT_LIST_VERSION},
    messages::{create_unexpected_response_error, send_probe},
    one_sync::{OneSyncTransaction, ResponseResult, Transport, Undecided, call_store},
    recovery::resolution::report_unprovable_transaction,
    state::store::build_client_options,
    tuning::{MIN_SCAN_INTERVAL, SCANS_PER_TIMEOUT},
};

/// The `BranchFilter::resolver_group` of every resolver that reaches exactly `stores`.
pub fn compute_resolver_group(stores: impl IntoIterator<Item = StoreKey>) -> u64 {
    stores.into_iter().map(|store| u64::from_be_bytes(store.0)).fold(0, u64::wrapping_add) | 1
}

/// Lists the one-sync transactions that have been prepared on `store` for `min_age`. Unless `resolver_group` is 0, the
/// store omits those that it has just listed for another resolver of that group.
pub async fn list_one_sync_transactions(
    transport: &dyn Transport,
    store: StoreKey,
    min_age: Duration,
    resolver_group: u64,
) -> Result<Vec<OneSyncTransaction>, ClientError> {
    let list_transactions = |format_id| async move {
        let filter = Some(BranchFilter {
            format_id,
            coordinator_context_prefix: vec![PARTICIPANT_LIST_VERSION],
            min_age_ms: min_age.as_millis().try_into().unwrap_or(u32::MAX),
            resolver_group,
        });
        let (mut transactions, mut page_token) = (Vec::new(), Vec::new());
        loop {
            let request =
                Request::Recover(RecoverRequest { page_size: 0, page_token, filter: filter.clone() });
            let Response::Recover(page) = call_store(transport, store, request).await? else {
                return Err(create_unexpected_response_error());
            };
            transactions.extend(page.branches.into_iter().filter_map(|branch| {
                Some(
                    OneSyncTransaction::from_branch(&branch.xid?, &branch.coordinator_context)?
                        .with_owner(branch.owner),
                )
            }));
            page_token = page.next_page_token;
            if page_token.is_empty() {
                return Ok::<_, ClientError>(transactions);
            }
        }
    };
    // Requests that are sent together wake the node once.
    Ok(try_join_all(ONE_SYNC_FORMAT_IDS.map(list_transactions)).await?.into_iter().flatten().collect())
}

/// Resolves the transactions of every coordinator but `excluded_owner`, once a branch has been prepared
/// for `takeover_timeout`. A store that does not answer delays only the transactions that use it.
pub async fn run_resolver(
    transport: &dyn Transport,
    takeover_timeout: Duration,
    excluded_owner: Option<CoordinatorId>,
    report_decision: &(dyn Fn(&Xid, Decision) + Sync),
) -> Infallible {
    let mut ticks = interval((takeover_timeout / SCANS_PER_TIMEOUT).max(MIN_SCAN_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut scans, mut scanned_stores, mut failed_stores) =
        (FuturesUnordered::new(), BTreeSet::new(), BTreeSet::new());
    // Not by XID, because another application's vote under that XID must not displace the transaction.
    let (mut resolutions, mut pending_transactions) =
        (FuturesUnordered::new(), HashSet::<OneSyncTransaction>::default());
    let scan_store = |store, resolver_group| async move {
        (store, list_one_sync_transactions(transport, store, takeover_timeout, resolver_group).await)
    };
    let resolve_transaction = |transaction: OneSyncTransaction| async move {
        let result = transaction.find_decision(transport).await;
        if let Ok(decision) = result
            && transaction.send_decision(transport, decision).await
        {
            report_decision(&transaction.xid, decision);
        }
        (transaction, matches!(result, Err(Undecided::Unprovable(_))))
    };
    let mut unprovable_xids = HashSet::<Xid>::default();
    loop {
        tokio::select! {
            biased;
            Some((transaction, is_unprovable)) = resolutions.next() => {
                pending_transactions.remove(&transaction);
                let OneSyncTransaction { xid, .. } = transaction;
                if is_unprovable && unprovable_xids.insert(xid.clone()) {
                    report_unprovable_transaction(&xid);
                }
            }
            _ = ticks.tick() => {
                let mut idle_stores = transport.list_stores();
                idle_stores.retain(|&store| scanned_stores.insert(store));
                // A resolver that lacks a store must not take the listings of one that has it.
                let answering_stores = idle_stores.iter().copied().filter(|store| !failed_stores.contains(store));
                let resolver_group = compute_resolver_group(answering_stores);
                scans.extend(idle_stores.into_iter().map(|store| scan_store(store, resolver_group)));
            }
            Some((store, result)) = scans.next() => {
                scanned_stores.remove(&store);
                match &result {
                    Err(error) if failed_stores.insert(store) => tracing::warn!(%store, %error, "cannot scan for abandoned transactions"),
                    Err(_) => {}
                    Ok(_) => _ = failed_stores.remove(&store),
                }
                for transaction in result.unwrap_or_default() {
                    let is_excluded = excluded_owner.is_some_and(|owner| owner.decode_xid(&transaction.xid).is_some());
                    if !is_excluded && pending_transactions.insert(transaction.clone()) {
                        resolutions.push(resolve_transaction(transaction));
                    }
                }
            }
        }
    }
}

/// Each client is pinned to the first store that has answered it.
#[derive(Default)]
struct WatchedNodes(RwLock<Vec<Client>>);

fn get_store_key(client: &Client) -> Option<StoreKey> {
    Some(StoreKey::from_store_id(&client.get_history_point()?.store_id.try_into().ok()?))
}

impl Transport for WatchedNodes {
    fn list_stores(&self) -> Vec<StoreKey> {
        self.0.read().iter().filter_map(get_store_key).collect()
    }

    fn send_request(&self, store: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>> {
        let clients = self.0.read();
        let mut clients = clients.iter().filter(|client| get_store_key(client) == Some(store));
        let client = clients.next()?;
        let Some(other_client) = clients.next() else { return Some(client.send_request(request).boxed()) };
        // Either may be a copy, whose missing vote would roll back a commit.
        let message =
            format!("{} and {} both serve store {store}", client.get_endpoint(), other_client.get_endpoint());
        Some(std::future::ready(Err(ClientError::InvalidArgument(message))).boxed())
    }
}

impl WatchedNodes {
    fn add_node(&self, endpoint: &str, options: ClientOptions) -> Result<(), OpenError> {
        let client =
            Client::new(endpoint, options).map_err(|error| OpenError::InvalidArgument(error.to_string()))?;
        // After its first request, a client keeps reconnecting by itself.
        let probe = send_probe(&client);
        tokio::spawn(
            probe.map(|result| result.inspect_err(|error| tracing::warn!(%error, "node is unavailable"))),
        );
        self.0.write().push(client);
        Ok(())
    }

    async fn resolve_transactions(
        &self,
        options: &CoordinatorOptions,
        report_decision: &(dyn Fn(&Xid, Decision) + Sync),
    ) -> Result<Infallible, OpenError> {
        options.validate()?;
        let takeover_timeout = options
            .takeover_timeout
            .ok_or_else(|| OpenError::InvalidArgument("takeover_timeout is unset".into()))?;
        Ok(run_resolver(self, takeover_timeout, None, report_decision).await)
    }
}

/// Runs a resolver without a coordinator. Of `options`, it uses `takeover_timeout`, `request_timeout` and `tls`.
pub async fn watch_nodes(
    endpoints: &[String],
    options: &CoordinatorOptions,
    report_decision: &(dyn Fn(&Xid, Decision) + Sync),
) -> Result<Infallible, OpenError> {
    let nodes = WatchedNodes::default();
    endpoints.iter().try_for_each(|endpoint| nodes.add_node(endpoint, build_client_options(options)))?;
    nodes.resolve_transactions(options, report_decision).await
}

/// [`watch_nodes`] for the stores of `fleet_file`, whose later stores and addresses take effect too.
pub async fn watch_fleet(
    fleet_file: &FleetFile,
    options: &CoordinatorOptions,
    report_decision: &(dyn Fn(&Xid, Decision) + Sync),
) -> Result<Infallible, OpenError> {
    let nodes = WatchedNodes::default();
    let add_stores = async {
        loop {
            let store_count = nodes.0.read().len();
            let store = fleet_file.wait_for_endpoint(store_count).await;
            nodes
                .add_node(store.get_endpoint(), build_client_options(options).with_fleet_endpoint(&store))?;
        }
    };
    tokio::select! {
        biased;
        result = add_stores => result,
        result = nodes.resolve_transactions(options, report_decision) => result,
    }
}
