//! A `Read` has no effect, so it can give up its locks and start again.
//!
//! It does so instead of holding them behind a stalled branch. Overlapping reads would otherwise keep keys
//! that this branch has not locked from every writer, for as long as it is in doubt.

use tokio::time::Instant;
use xalog_index::Key;
use xalog_proto::{Operation, OperationResult};

use crate::{
    admission::MemoryCharge,
    format::keys::to_user_key,
    locks::{LockMode, fields::Field},
    operations::{OperationExecutor, estimate_request_memory},
    request_error::RequestError,
    state::workspace::Workspace,
};

/// A wait that was abandoned because the holder of `key` has stalled.
pub struct StalledWait {
    pub key: Key,
    /// False for a `read_committed` or `last_committed` operation.
    pub takes_lock: bool,
    /// Empty for the whole row.
    pub fields: Vec<Field>,
}

impl OperationExecutor<'_> {
    /// [`Self::run_operations`] for a `Read`. The lock timeout covers both of its attempts.
    pub async fn run_read_operations(
        &mut self,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, RequestError> {
        self.is_restartable = operations.len() > 1;
        let result = self.run_operations(operations).await;
        let (Err(refusal), Some(wait)) = (&result, self.stalled_wait.take()) else { return result };
        // Further restarts could alternate between two busy keys, and never end.
        self.is_restartable = false;
        let operations = self.pending_operations.take_operations();
        Box::pin(self.wait_without_other_locks(wait, estimate_request_memory(&operations))).await.map_err(
            |mut error| {
                error.error.operation_index = refusal.error.operation_index;
                error
            },
        )?;
        Box::pin(self.run_operations(operations)).await
    }

    /// The request's `request_bytes` stay charged during the wait.
    async fn wait_without_other_locks(
        &mut self,
        wait: StalledWait,
        request_bytes: usize,
    ) -> Result<(), RequestError> {
        {
            let mut workspace = self.lock_workspace()?;
            workspace.release(self.owner, &self.node.locks, &self.node.flow_control);
            *workspace = Workspace { memory: MemoryCharge::for_read(), ..Workspace::default() };
            self.charge_memory(&mut workspace, request_bytes)?;
        }
        (self.response_bytes, self.request_memory) = (0, 0);
        match wait {
            // It keeps this lock, so that the next attempt does not wait for the key again.
            StalledWait { key, takes_lock: true, fields } => {
                drop(self.lock_fields(to_user_key(&key), LockMode::for_read(&fields), &fields).await?)
            }
            // After a timeout, the next attempt is refused or flags the key.
            StalledWait { key, fields, .. } => {
                drop(self.try_wait_for_writers(&key, &fields, Instant::now()).await?)
            }
        }
        self.lock_workspace()?.memory.subtract_bytes(request_bytes, &self.node.flow_control);
        Ok(())
    }
}
