//! Finds out which store each endpoint serves, and checks it against the log.

use std::{pin::pin, sync::Arc};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::sleep;
use xalog_client::{Client, ClientError, ClientOptions, FleetFile};
use xalog_proto::{GetStoreInfoRequest, GetStoreInfoResponse, Session};

use crate::{
    StoreKey, TransactionError,
    recovery::RecoveryWorker,
    state::{
        CoordinatorState,
        decision_log::{Record, StoreRecord},
        endpoint::ConfiguredEndpoint,
        store::{Store, build_client_options},
    },
    tuning::{MAX_PROBE_BACKOFF, MIN_PROBE_BACKOFF},
};

impl ConfiguredEndpoint {
    fn extract_store_id(&self, response: GetStoreInfoResponse) -> Result<[u8; 16], String> {
        let store_id = response.point.unwrap_or_default().store_id;
        store_id.try_into().map_err(|_| format!("{} reported a store ID that is not 16 bytes", self.endpoint))
    }

    /// Looks for the pinned store first. Without its ID, most of the endpoint's addresses must be its members,
    /// which no longer holds after two replacements.
    async fn probe_store(
        &self,
        shared: &CoordinatorState,
    ) -> Result<(Client, GetStoreInfoResponse), ClientError> {
        // A client pins the first store that answers, so each probe needs a new one.
        let probe_with_id = async |expected_store_id| {
            let fleet_endpoint = self.fleet_endpoint.clone();
            let options =
                ClientOptions { expected_store_id, fleet_endpoint, ..build_client_options(&shared.options) };
            let probe = Client::new(&self.endpoint, options)?;
            probe.get_store_info(GetStoreInfoRequest::default()).await.map(|response| (probe, response))
        };
        if let Some(endpoint) = &self.fleet_endpoint {
            return probe_with_id(Some(endpoint.get_store().id.into())).await;
        }
        let pinned_key = shared.pins.lock().find_only_store(&self.endpoint);
        let pinned_store = pinned_key.and_then(|key| shared.stores.stores.read().get(&key).cloned());
        if let Some(store_id) = pinned_store.and_then(|store| Some(store.record.lock().as_ref()?.store_id)) {
            match probe_with_id(Some(store_id.into())).await {
                // The store that serves instead is either repinned, or named in its refusal.
                Err(error) if shared.options.repin_endpoints || !error.is_retryable() => {}
                result => return result,
            }
        }
        probe_with_id(None).await
    }

    /// Connects and pins the store that this endpoint serves. Returns it with the sequence number of its pin.
    ///
    /// A refused store gets no request, even if the log knows it: it may be a copy.
    async fn connect_store(&self, shared: &CoordinatorState) -> Result<(Arc<Store>, u64), String> {
        let endpoint = &self.endpoint;
        let (probe, response) = self.probe_store(shared).await.map_err(|error| error.to_string())?;
        let store_id = self.extract_store_id(response)?;
        let key = StoreKey::from_store_id(&store_id);
        if shared.stores.retired_keys.contains(&key) {
            return Err(format!("{endpoint} serves store {key}, which is retired"));
        }
        // Compaction copies the records under these locks, so it cannot append older ones later.
        let mut pins = shared.pins.lock();
        // A fleet file states which store belongs here.
        if !shared.options.repin_endpoints && self.fleet_endpoint.is_none() {
            pins.check_store(endpoint, key, &shared.nodes.list_endpoints())?;
        }
        let store = shared.stores.get_or_create_store(key);
        let mut logged_record = store.record.lock();
        if let Some(stream) = store.get_streams().first() {
            return Err(format!("{endpoint} and {} both serve store {key}", stream.client.get_endpoint()));
        }
        let session = Session { owner_id: shared.id.0.into(), epoch: shared.table.epoch };
        store
            .connect(store_id, &probe, self.fleet_endpoint.clone(), session, &shared.options)
            .map_err(|error| error.to_string())?;
        let record = logged_record.insert(StoreRecord { store_id, endpoint: endpoint.clone() });
        let mut log_sequence = shared.append_record(&Record::Store(record.clone()));
        let previous_pins = pins.clone();
        pins.pin_store(endpoint, key);
        if *pins != previous_pins {
            log_sequence = shared.append_record(&Record::Pins(pins.clone()));
        }
        Ok((store.clone(), log_sequence))
    }

    /// A store is in the log before it takes part in a transaction, so that recovery looks for it.
    async fn publish_store(
        &self,
        shared: &CoordinatorState,
        store: &Arc<Store>,
        log_sequence: u64,
    ) -> Result<(), String> {
        shared.log.wait_until_durable(log_sequence).await.map_err(|error| error.to_string())?;
        self.store.get_or_init(|| store.clone());
        self.failure.send_replace(None);
        Ok(())
    }

    async fn retry_until_success<T, F: Future<Output = Result<T, String>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let mut backoff = MIN_PROBE_BACKOFF;
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(reason) => {
                    if self.failure.send_replace(Some(reason.clone())).as_ref() != Some(&reason) {
                        tracing::warn!(endpoint = self.endpoint, reason, "node is unavailable");
                    }
                }
            }
            sleep(backoff).await;
            backoff = (backoff * 2).min(MAX_PROBE_BACKOFF);
        }
    }
}

/// The background task of one endpoint.
pub(crate) async fn run_endpoint(shared: Arc<CoordinatorState>, node_index: usize) {
    let node = &shared.nodes[node_index];
    let (store, log_sequence) = node.retry_until_success(|| node.connect_store(&shared)).await;
    tokio::join!(
        node.retry_until_success(|| node.publish_store(&shared, &store, log_sequence)),
        RecoveryWorker::new(&shared, &store).run(),
        join_all(store.get_streams().iter().map(|stream| stream.window.serve_waiters(&stream.client))),
    );
}

impl CoordinatorState {
    /// Appends the stores that reloads have added. [`run_new_endpoints`] connects them.
    pub fn add_new_endpoints(&self, fleet_file: &FleetFile) {
        let _guard = self.pins.lock();
        for endpoint in fleet_file.list_endpoints().into_iter().skip(self.nodes.len()) {
            let node = ConfiguredEndpoint::from_fleet(endpoint);
            if self.is_closed() {
                node.failure.send_replace(Some(TransactionError::Closed.to_string()));
            }
            self.nodes.push(node);
        }
    }
}

/// Runs [`run_endpoint`] for each store of `fleet_file` from `first_index` on, once a reload has added it. They share
/// this task, so that `close` has stopped them when it has stopped this.
pub(crate) async fn run_new_endpoints(
    shared: Arc<CoordinatorState>,
    fleet_file: FleetFile,
    first_index: usize,
) {
    let mut endpoint_tasks = FuturesUnordered::new();
    for node_index in first_index.. {
        let mut addition = pin!(fleet_file.wait_for_endpoint(node_index));
        tokio::select! {
            _ = &mut addition => {}
            () = endpoint_tasks.by_ref().collect() => drop(addition.await),
        }
        shared.add_new_endpoints(&fleet_file);
        endpoint_tasks.push(run_endpoint(shared.clone(), node_index));
    }
}
