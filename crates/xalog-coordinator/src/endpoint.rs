//! A configured endpoint, and the store that it serves.

use std::sync::{Arc, OnceLock};

use tokio::sync::watch;
use xalog_client::split_endpoint;

use crate::store::Store;

pub(crate) struct ConfiguredEndpoint {
    pub endpoint: String,
    /// Set once the endpoint's store is pinned in the log. Transactions may use it from then on.
    pub store: OnceLock<Arc<Store>>,
    /// Why `store` is not set. Changes after each attempt.
    pub failure: watch::Sender<Option<String>>,
}

impl ConfiguredEndpoint {
    pub fn new(endpoint: String) -> Self {
        Self { endpoint, store: OnceLock::new(), failure: watch::Sender::new(None) }
    }

    /// A store keeps its pin when its endpoint gains or loses members.
    pub fn shares_address(&self, endpoint: &str) -> bool {
        split_endpoint(endpoint).any(|address| split_endpoint(&self.endpoint).any(|own| own == address))
    }

    /// Waits for the first attempt to identify the store, but for no later one.
    pub async fn wait_for_store(&self) -> Result<&Arc<Store>, String> {
        let mut receiver = self.failure.subscribe();
        let failure = receiver.wait_for(|failure| failure.is_some() || self.store.get().is_some()).await;
        self.store.get().ok_or_else(|| failure.ok().and_then(|failure| failure.clone()).unwrap_or_default())
    }
}
