//! A configured endpoint, and the store that it serves.

use std::{
    ops::Index,
    sync::{Arc, OnceLock},
};

use tokio::sync::watch;
use xalog_client::FleetEndpoint;

use crate::state::store::Store;

pub(crate) struct ConfiguredEndpoint {
    pub endpoint: String,
    /// Set if a fleet file states the endpoint's store.
    pub fleet_endpoint: Option<FleetEndpoint>,
    /// Set once the endpoint's store is pinned in the log. Transactions may use it from then on.
    pub store: OnceLock<Arc<Store>>,
    /// Why `store` is not set. Changes after each attempt.
    pub failure: watch::Sender<Option<String>>,
}

/// By `node_index`. A fleet file's reload appends to it, and no reader takes a lock.
pub(crate) struct EndpointList(boxcar::Vec<ConfiguredEndpoint>);

impl EndpointList {
    pub fn new(nodes: Vec<ConfiguredEndpoint>) -> Self {
        Self(nodes.into_iter().collect())
    }

    pub fn len(&self) -> usize {
        self.0.count()
    }

    pub fn get(&self, node_index: usize) -> Option<&ConfiguredEndpoint> {
        self.0.get(node_index)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ConfiguredEndpoint> + Send {
        (0..self.len()).map(|node_index| &self[node_index])
    }

    /// Calls must not overlap.
    pub fn push(&self, node: ConfiguredEndpoint) {
        self.0.push(node);
    }

    pub fn list_endpoints(&self) -> Vec<&str> {
        self.iter().map(|node| &node.endpoint[..]).collect()
    }
}

impl Index<usize> for EndpointList {
    type Output = ConfiguredEndpoint;

    fn index(&self, node_index: usize) -> &ConfiguredEndpoint {
        &self.0[node_index]
    }
}

impl ConfiguredEndpoint {
    pub fn new(endpoint: String) -> Self {
        Self { endpoint, fleet_endpoint: None, store: OnceLock::new(), failure: watch::Sender::new(None) }
    }

    pub fn from_fleet(endpoint: FleetEndpoint) -> Self {
        let node = Self::new(endpoint.get_endpoint().into());
        Self { fleet_endpoint: Some(endpoint), ..node }
    }

    /// Waits for the first attempt to identify the store, but for no later one.
    pub async fn wait_for_store(&self) -> Result<&Arc<Store>, String> {
        let mut receiver = self.failure.subscribe();
        let failure = receiver.wait_for(|failure| failure.is_some() || self.store.get().is_some()).await;
        self.store.get().ok_or_else(|| failure.ok().and_then(|failure| failure.clone()).unwrap_or_default())
    }
}
