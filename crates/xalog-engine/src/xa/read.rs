//! Operations outside any branch: `Read`, and the dry run of an `Execute`.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use xalog_proto::{ExecuteRequest, ReadRequest, ReadResponse, Response, operation::Kind};

use crate::{
    admission::MemoryCharge, format::branch_id::BranchId, locks::contention::WaitParameters, node::Node,
    operations::OperationExecutor, reads::ReadPriority, reply::Reply, request_error::RequestError,
    request_origin::RequestOrigin, state::workspace::Workspace, xa::active_branch::DropGuard,
};

const MAX_DRY_RUN_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Runs the operations of `request` under their locks, and discards their writes. It logs nothing.
    pub async fn execute_dry_run(
        self: &Arc<Self>,
        request: &ExecuteRequest,
        priority: &mut ReadPriority,
    ) -> Result<(), RequestError> {
        let owner = BranchId::from_read_number(self.read_count.fetch_add(1, Ordering::Relaxed));
        let workspace = Mutex::<Workspace>::default();
        let _guard = DropGuard(Some(|| workspace.lock().release(&owner, &self.locks, &self.flow_control)));
        let own_priority = std::mem::replace(priority, ReadPriority::Admitted);
        // No branch owns its locks, so no timeout or rollback releases them while it waits for another.
        let mut wait_parameters = WaitParameters::for_execute(request);
        wait_parameters.lock_timeout =
            wait_parameters.lock_timeout.min(self.get_branch_timeout(request)).min(MAX_DRY_RUN_LOCK_TIMEOUT);
        let mut executor = OperationExecutor::new(self, &owner, &workspace, wait_parameters, own_priority);
        let result = executor.run_operations(request.operations.clone()).await;
        *priority = executor.read_priority;
        result.map(drop)
    }

    pub async fn read(
        self: &Arc<Self>,
        request: ReadRequest,
        origin: RequestOrigin<'_>,
    ) -> Result<Reply, RequestError> {
        let is_read =
            |kind: &Option<Kind>| matches!(kind, Some(Kind::Get(_) | Kind::Scan(_) | Kind::EstimateRange(_)));
        if let Some(index) = request.operations.iter().position(|operation| !is_read(&operation.kind)) {
            return Err(RequestError::from_invalid_argument("Read accepts only Get, Scan and EstimateRange")
                .with_operation_index(index));
        }
        self.prefetch_operations(None, &request.operations);
        let client_name = origin.client_name.map_or("", |name| name);
        let owner = BranchId::from_reader(self.read_count.fetch_add(1, Ordering::Relaxed), client_name);
        let workspace = Mutex::new(Workspace { memory: MemoryCharge::for_read(), ..Workspace::default() });
        let _guard = DropGuard(Some(|| workspace.lock().release(&owner, &self.locks, &self.flow_control)));
        let mut executor = OperationExecutor::new(
            self,
            &owner,
            &workspace,
            WaitParameters::for_read(request.lock_timeout_ms),
            ReadPriority::for_new_work(origin.client),
        );
        let results = executor.run_read_operations(request.operations).await?;
        Ok(Reply::new(Response::Read(ReadResponse { results }), executor.durable_at))
    }
}
