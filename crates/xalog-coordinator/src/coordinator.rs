//! A coordinator's handle.

use std::sync::Arc;

use tokio::task::JoinSet;
use xalog_proto::{Operation, OperationResult, ReadRequest, Xid};

use crate::{
    CoordinatorId, TransactionError,
    state::{CoordinatorState, store::Store},
};

/// Stops the background tasks when the last handle or transaction is dropped.
pub(crate) struct Owner {
    pub shared: Arc<CoordinatorState>,
    pub tasks: tokio::sync::Mutex<JoinSet<()>>,
}

/// A handle to one coordinator. Clones share it.
#[derive(Clone)]
pub struct Coordinator(pub(crate) Arc<Owner>);

impl Coordinator {
    pub(crate) fn get_shared(&self) -> &CoordinatorState {
        &self.0.shared
    }

    pub fn get_id(&self) -> CoordinatorId {
        self.get_shared().id
    }

    /// Whether this coordinator created `xid`, in any epoch.
    pub fn owns_xid(&self, xid: &Xid) -> bool {
        self.get_id().decode_xid(xid).is_some()
    }

    pub fn get_node_count(&self) -> usize {
        self.get_shared().nodes.len()
    }

    /// The `node_index` of the fleet file's store with this name. It stays valid until the coordinator is closed.
    pub fn get_node_index(&self, name: &str) -> Result<usize, TransactionError> {
        let shared = self.get_shared();
        let fleet_file = shared.fleet_file.as_ref();
        let fleet_file = fleet_file
            .ok_or_else(|| TransactionError::InvalidUse("the coordinator has no fleet file".into()))?;
        let node_index =
            fleet_file.get_index(name).map_err(|error| TransactionError::InvalidUse(error.to_string()))?;
        if node_index >= shared.nodes.len() {
            shared.add_new_endpoints(fleet_file);
        }
        Ok(node_index)
    }

    /// Reads committed data on one node, outside any transaction. `Get` and `Scan` only.
    pub async fn read(
        &self,
        node_index: usize,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, TransactionError> {
        let stream = self.wait_for_store(node_index).await?.get_stream(self.get_shared().table.get_next_id());
        let response = stream.client.read(ReadRequest { operations, lock_timeout_ms: None }).await;
        response
            .map(|response| response.results)
            .map_err(|source| TransactionError::Node { node_index, source })
    }

    pub(crate) async fn wait_for_store(&self, node_index: usize) -> Result<&Store, TransactionError> {
        let shared = self.get_shared();
        let node = shared.nodes.get(node_index).ok_or_else(|| {
            let node_count = shared.nodes.len();
            TransactionError::InvalidUse(format!(
                "node_index {node_index} is out of range for {node_count} nodes"
            ))
        })?;
        match node.store.get() {
            Some(store) => Ok(store),
            // Boxed because it is rare, and would enlarge every transaction's future.
            None => match Box::pin(node.wait_for_store()).await {
                Ok(store) => Ok(store),
                Err(_) if shared.is_closed() => Err(TransactionError::Closed),
                Err(reason) => Err(TransactionError::Unavailable { node_index, reason }),
            },
        }
    }
}
