//! Finds out which store each endpoint serves, and checks it against the log.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::sleep;
use xalog_client::Client;
use xalog_proto::{GetStoreInfoRequest, GetStoreInfoResponse, Session};

use crate::{
    StoreKey,
    decision_log::{Record, StoreRecord},
    endpoint::ConfiguredEndpoint,
    recovery::RecoveryWorker,
    shared::Shared,
    store::{Store, build_client_options},
    tuning::{MAX_PROBE_BACKOFF, MIN_PROBE_BACKOFF},
};

impl ConfiguredEndpoint {
    fn extract_store_id(&self, response: GetStoreInfoResponse) -> Result<[u8; 16], String> {
        let store_id = response.point.unwrap_or_default().store_id;
        store_id.try_into().map_err(|_| format!("{} reported a store ID that is not 16 bytes", self.endpoint))
    }

    /// Refuses a store if the log has another one at this endpoint.
    fn check_pin(&self, shared: &Shared, key: StoreKey) -> Result<(), String> {
        let endpoint = &self.endpoint;
        let is_pinned = |store: &Store| {
            store.record.lock().as_ref().is_some_and(|record| self.shares_address(&record.endpoint))
        };
        let stores = shared.stores.list_stores();
        let pinned_keys: Vec<StoreKey> =
            stores.iter().filter(|store| is_pinned(store)).map(|store| store.key).collect();
        match pinned_keys.first() {
            Some(pinned_key) if !pinned_keys.contains(&key) && !shared.options.repin_endpoints => {
                Err(format!(
                    "{endpoint} serves store {key}, but the decision log has store {pinned_key} there; \
                 restore that store, or retire it, or repin the endpoints"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Connects the store that this endpoint serves.
    async fn connect_store(&self, shared: &Shared) -> Result<(Arc<Store>, [u8; 16]), String> {
        // A client pins the first store that answers, so each probe needs a new one.
        let probe = Client::new(&self.endpoint, build_client_options(&shared.options))
            .map_err(|error| error.to_string())?;
        let response = probe.get_store_info(GetStoreInfoRequest::default()).await;
        let store_id = self.extract_store_id(response.map_err(|error| error.to_string())?)?;
        let key = StoreKey::from_store_id(&store_id);
        if shared.stores.retired_keys.contains(&key) {
            return Err(format!("{} serves store {key}, which is retired", self.endpoint));
        }
        // A known store is connected wherever it is: recovery names it by its ID, so that is safe.
        if !shared.stores.stores.read().contains_key(&key) {
            self.check_pin(shared, key)?;
        }
        let store = shared.stores.get_or_create_store(key);
        let _record_guard = store.record.lock();
        if let Some(stream) = store.get_streams().first() {
            return Err(format!(
                "{} and {} both serve store {key}",
                self.endpoint,
                stream.client.get_endpoint()
            ));
        }
        let session = Session { owner_id: shared.id.0.into(), epoch: shared.table.epoch };
        store.connect(store_id, &probe, session, &shared.options).map_err(|error| error.to_string())?;
        Ok((store.clone(), store_id))
    }

    /// A store is in the log before it takes part in a transaction, so that recovery looks for it.
    async fn pin_store(&self, shared: &Shared, store: &Arc<Store>, store_id: [u8; 16]) -> Result<(), String> {
        self.check_pin(shared, store.key)?;
        let record = StoreRecord { store_id, endpoint: self.endpoint.clone() };
        let log_sequence = {
            // Compaction copies the record under this lock, so it cannot append an older one later.
            let mut logged_record = store.record.lock();
            *logged_record = Some(record.clone());
            shared.append_record(&Record::Store(record))
        };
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
pub(crate) async fn run_endpoint(shared: Arc<Shared>, node_index: usize) {
    let node = &shared.nodes[node_index];
    let (store, store_id) = node.retry_until_success(|| node.connect_store(&shared)).await;
    tokio::join!(
        node.retry_until_success(|| node.pin_store(&shared, &store, store_id)),
        RecoveryWorker::new(&shared, &store).run(),
        join_all(store.get_streams().iter().map(|stream| stream.window.serve_waiters(&stream.client))),
    );
}
