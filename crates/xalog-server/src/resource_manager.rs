//! The `ResourceManager` service.

use std::{sync::Arc, time::Instant};

use tonic::{Extensions, Status, Streaming};
use xalog_proto::{resource_manager_server::ResourceManager, *};

use crate::{
    authorization::Authorizer,
    client_name::ClientIdentity,
    connection::ConnectionInfo,
    group::add_member_addresses,
    node::{ServerState, check_store_id},
    pools::PendingBudgets,
    replies::copy_read,
    request_metrics::Call,
    status_code::{convert_to_status, create_error, create_stopping_error},
};

pub(crate) struct ResourceManagerService {
    node: Arc<ServerState>,
    /// All unary calls together count as one stream.
    pending_budgets: PendingBudgets,
}

impl ResourceManagerService {
    pub fn new(node: Arc<ServerState>) -> Self {
        Self { pending_budgets: PendingBudgets::new(&node.pools), node }
    }

    async fn run_unary_call(&self, call: tonic::Request<Request>) -> Result<(Response, Extensions), Status> {
        let (ConnectionInfo { client, host, caller, reply_budget, .. }, arrival_time) =
            (ConnectionInfo::from_extensions(call.extensions()), Instant::now());
        let authorizer = Authorizer::new(&self.node, caller);
        let permissions = authorizer.authorize_request(call.get_ref()).map_err(convert_to_status)?;
        let phase = self.node.wait_for_phase(call.metadata()).await?;
        if let Request::GetStoreInfo(request) = call.get_ref() {
            if request.session.is_some() {
                let message = "session requires a Multiplex stream";
                return Err(convert_to_status(create_error(ErrorCode::InvalidArgument, message)));
            }
            request
                .list_expected_store_ids()
                .try_for_each(|expected_id| check_store_id(phase.get_store_id(), expected_id))?;
        }
        self.node.member.record_client_request(host);
        let engine = phase.into_engine()?;
        let client = ClientIdentity::new(client, call.metadata());
        let mut request = call.into_inner();
        let call = Call::from(&request);
        let reservation = self.pending_budgets.assign_budget(&mut request).reserve_memory();
        let run_request = async {
            let (read, handle_request) = (copy_read(&request), |request| {
                engine.handle_from(request, client.to_origin(None, permissions.as_ref()))
            });
            reply_budget.wait_for_capacity(handle_request(request).await, read, handle_request).await
        };
        let stopping = || convert_to_status(create_stopping_error());
        let mut reply = engine.stop_token.run_until_cancelled(run_request).await.ok_or_else(stopping)?;
        drop(reservation);
        authorizer.log_denial(call, &reply.response);
        add_member_addresses(&self.node.member, &mut reply.response);
        let mut extensions = Extensions::new();
        if let Some(reservation) = reply_budget.reserve_unary_reply(&mut reply.response) {
            extensions.insert(reservation);
        }
        let reply = engine.wait_until_sendable(reply).await.map_err(|_| stopping())?;
        let latency = arrival_time.elapsed();
        self.node.diagnostics.record_reply(&engine, &client, Some(call), latency, &reply);
        self.node.request_metrics.create_recorder().record_response(Some(call), latency, &reply.response);
        Ok((reply.response, extensions))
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
                    (Response::$variant(response), extensions) => {
                        Ok(tonic::Response::from_parts(Default::default(), response, extensions))
                    }
                    (Response::Error(error), _) => Err(convert_to_status(error)),
                    _ => unreachable!("the engine answers a request with its own response type"),
                }
            })*

            type MultiplexStream = futures::stream::Empty<Result<MultiplexResponse, Status>>;

            async fn multiplex(
                &self,
                _: tonic::Request<Streaming<MultiplexRequest>>,
            ) -> Result<tonic::Response<Self::MultiplexStream>, Status> {
                unreachable!("the router passes this call to multiplex::open_stream")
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
    create_snapshot: CreateSnapshot(CreateSnapshotRequest) -> CreateSnapshotResponse;
    advance_snapshot: AdvanceSnapshot(AdvanceSnapshotRequest) -> AdvanceSnapshotResponse;
    release_snapshot: ReleaseSnapshot(ReleaseSnapshotRequest) -> ReleaseSnapshotResponse;
}
