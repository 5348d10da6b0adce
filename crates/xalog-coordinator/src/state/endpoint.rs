//! A configured endpoint, and the store that it serves.

use std::sync::{Arc, OnceLock};

use tokio::sync::watch;

use crate::state::store::Store;

pub(crate) struct ConfiguredEndpoint {
    pub endpoint: String,
    /// Set once the endpoint's store is pinned in the log. Transactions may use it from then on.
    pub store: OnceLock<Arc<Store>>,
    /// Why `store` is not set. Changes after each attempt.
    pub failure: watch::Sender<Option<String>>,
}

pub(crate) fn list_endpoints(nodes: &[ConfiguredEndpoint]) -> Vec<&str> {
    nodes.iter().map(|node| &node.endpoint[..]).collect()
}

impl ConfiguredEndpoint {
    pub fn new(endpoint: String) -> Self {
        Self { endpoint, store: OnceLock::new(), failure: watch::Sender::new(None) }
    }

    /// Waits for the first attempt to identify the store, but for no later one.
    pub async fn wait_for_store(&self) -> Result<&Arc<Store>, String> {
        let mut receiver = self.failure.subscribe();
        let failure = receiver.wait_for(|failure| failure.is_some() || self.store.get().is_some()).await;
        self.store.get().ok_or_else(|| failure.ok().and_then(|failure| failure.clone()).unwrap_or_default())
    }
}
