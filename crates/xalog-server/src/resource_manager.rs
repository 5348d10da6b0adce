//! The `ResourceManager` service.

use std::{sync::Arc, time::Instant};

use tonic::{Status, Streaming};
use xalog_proto::{resource_manager_server::ResourceManager, *};

use crate::{
    admission::PendingBudgets,
    multiplex::MultiplexStream,
    node::Node,
    request_metrics::Call,
    status_code::{convert_to_status, create_stopping_error},
};

pub(crate) struct ResourceManagerService {
    node: Arc<Node>,
    /// All unary calls together count as one stream.
    pending_budgets: PendingBudgets,
}

/// The name under which `xalog branches` shows the caller.
fn format_client<T>(call: &tonic::Request<T>) -> Arc<str> {
    call.remote_addr().map(|address| address.to_string()).unwrap_or_default().into()
}

impl ResourceManagerService {
    pub fn new(node: Arc<Node>) -> Self {
        Self { pending_budgets: PendingBudgets::new(&node.pools), node }
    }

    async fn run_unary_call(&self, call: tonic::Request<Request>) -> Result<Response, Status> {
        let (client, arrival_time) = (format_client(&call), Instant::now());
        let engine = self.node.wait_for_engine(call.metadata()).await?;
        let mut request = call.into_inner();
        let call = Call::from(&request);
        let reservation = self.pending_budgets.admit_request(&mut request).reserve_memory();
        let stopping = || convert_to_status(create_stopping_error());
        let reply = engine
            .stop_token
            .run_until_cancelled(engine.handle(request, &client))
            .await
            .ok_or_else(stopping)?;
        drop(reservation);
        engine.wait_until_durable(reply.durable_at).await.map_err(|_| stopping())?;
        self.node.request_metrics.create_recorder().record_response(
            Some(call),
            arrival_time,
            &reply.response,
        );
        Ok(reply.response)
    }
}

macro_rules! implement_service {
    ($($method:ident: $variant:ident($request:ty) -> $response:ty;)*) => {
        #[tonic::async_trait]
        impl ResourceManager for ResourceManagerService {
            $(async fn $method(
                &self,
                call: tonic::Request<$request>,
            ) -> Result<tonic::Response<$response>, Status> {
                match self.run_unary_call(call.map(Request::$variant)).await? {
                    Response::$variant(response) => Ok(response.into()),
                    Response::Error(error) => Err(convert_to_status(error)),
                    _ => unreachable!("the engine answers a request with its own response type"),
                }
            })*

            type MultiplexStream = MultiplexStream;

            async fn multiplex(
                &self,
                call: tonic::Request<Streaming<MultiplexRequest>>,
            ) -> Result<tonic::Response<MultiplexStream>, Status> {
                let client = format_client(&call);
                let (metadata, _, requests) = call.into_parts();
                let engine = self.node.wait_for_engine(&metadata).await?;
                Ok(MultiplexStream::new(&self.node, engine, client, requests).into())
            }
        }
    };
}

implement_service! {
    execute: Execute(ExecuteRequest) -> ExecuteResponse;
    prepare: Prepare(PrepareRequest) -> PrepareResponse;
    commit: Commit(CommitRequest) -> CommitResponse;
    rollback: Rollback(RollbackRequest) -> RollbackResponse;
    recover: Recover(RecoverRequest) -> RecoverResponse;
    read: Read(ReadRequest) -> ReadResponse;
    release_outcomes: ReleaseOutcomes(ReleaseOutcomesRequest) -> ReleaseOutcomesResponse;
    get_store_info: GetStoreInfo(GetStoreInfoRequest) -> GetStoreInfoResponse;
    get_branch: GetBranch(GetBranchRequest) -> GetBranchResponse;
    forget: Forget(ForgetRequest) -> ForgetResponse;
}
