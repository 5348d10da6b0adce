//! The admin client against nodes that answer like each release.

use tonic::{
    Request, Response, Status,
    transport::{Server, server::TcpIncoming},
};
use xalog_client::{AdminClient, ClientError};
use xalog_proto::{
    BranchState, CleanLogRequest, Diagnostics, GetDiagnosticsRequest, GetStatusRequest,
    GetTransactionRequest, GetTransactionResponse, InDoubtBranch, ListBranchesRequest, ListBranchesResponse,
    MAX_FORMAT_METADATA, NodeStatus, RecordTimelinesRequest, TimelineStatus, TransactionBranch,
    WriteCheckpointRequest, Xid,
    admin_server::{Admin, AdminServer},
};

type CallResult<T> = Result<Response<T>, Status>;

/// Every transaction has one vote and one commit.
struct MockNode {
    max_format: u32,
    retained_age_ms: Option<u64>,
}

impl MockNode {
    fn create_response<T>(&self, message: T) -> CallResult<T> {
        let mut response = Response::new(message);
        if self.max_format > 4 {
            response.metadata_mut().insert(MAX_FORMAT_METADATA, self.max_format.into());
        }
        Ok(response)
    }

    fn answer_call_of_format_4<T: Default>(&self) -> CallResult<T> {
        if self.max_format < 4 { Err(Status::unimplemented("")) } else { self.create_response(T::default()) }
    }

    fn answer_maintenance_call(&self) -> CallResult<NodeStatus> {
        assert!(self.max_format >= 4, "a node of an earlier release has got the call");
        self.create_response(NodeStatus::default())
    }

    fn start_server(self) -> AdminClient {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let endpoint = incoming.local_addr().unwrap().to_string();
        tokio::spawn(Server::builder().serve_with_incoming(AdminServer::new(self), incoming));
        AdminClient::new(&endpoint, Default::default()).unwrap()
    }
}

#[tonic::async_trait]
impl Admin for MockNode {
    async fn get_status(&self, _: Request<GetStatusRequest>) -> CallResult<NodeStatus> {
        let metric = (self.max_format >= 4).then(|| ("max_format".into(), self.max_format.into()));
        self.create_response(NodeStatus { metrics: metric.into_iter().collect(), ..Default::default() })
    }

    async fn list_branches(&self, _: Request<ListBranchesRequest>) -> CallResult<ListBranchesResponse> {
        self.create_response(Default::default())
    }

    async fn get_transaction(&self, _: Request<GetTransactionRequest>) -> CallResult<GetTransactionResponse> {
        let create_branch = |state: BranchState| TransactionBranch {
            state: state.into(),
            in_doubt: (state == BranchState::Prepared).then(InDoubtBranch::default),
            ..Default::default()
        };
        let branches = [BranchState::Prepared, BranchState::Committed].map(create_branch).into();
        let retained_age_ms = self.retained_age_ms;
        self.create_response(GetTransactionResponse { branches, retained_age_ms, ..Default::default() })
    }

    async fn write_checkpoint(&self, _: Request<WriteCheckpointRequest>) -> CallResult<NodeStatus> {
        self.answer_maintenance_call()
    }

    async fn clean_log(&self, _: Request<CleanLogRequest>) -> CallResult<NodeStatus> {
        self.answer_maintenance_call()
    }

    async fn record_timelines(&self, _: Request<RecordTimelinesRequest>) -> CallResult<TimelineStatus> {
        self.answer_call_of_format_4()
    }

    async fn get_diagnostics(&self, _: Request<GetDiagnosticsRequest>) -> CallResult<Diagnostics> {
        self.answer_call_of_format_4()
    }
}

fn create_xid() -> Xid {
    Xid { format_id: 1, global_transaction_id: b"booking".into(), branch_qualifier: Vec::new() }
}

async fn run_every_call(max_format: u32) -> [Result<(), ClientError>; 7] {
    let client = MockNode { max_format, retained_age_ms: None }.start_server();
    [
        client.get_status().await.map(drop),
        client.list_branches(Default::default()).await.map(drop),
        client.get_transaction(create_xid()).await.map(drop),
        client.write_checkpoint().await.map(drop),
        client.clean_log().await.map(drop),
        client.record_timelines(Default::default()).await.map(drop),
        client.get_diagnostics(Default::default()).await.map(drop),
    ]
}

#[tokio::test]
async fn every_call_refuses_a_node_before_release_0_3_0() {
    for (index, result) in run_every_call(3).await.into_iter().enumerate() {
        let is_refused = matches!(&result, Err(ClientError::NotSent { reason, .. }) if reason.contains("upgrade nodes before"));
        assert!(is_refused, "call {index}: {result:?}");
    }
}

#[tokio::test]
async fn every_call_accepts_release_0_3_0_and_later() {
    for max_format in [4, 5] {
        run_every_call(max_format).await.into_iter().for_each(Result::unwrap);
    }
}

#[tokio::test]
async fn a_vote_on_release_0_3_0_counts_as_reused_if_outcomes_expire() {
    for (max_format, retained_age_ms, is_reused) in
        [(4, Some(1000), true), (4, None, false), (5, Some(1000), false)]
    {
        let client = MockNode { max_format, retained_age_ms }.start_server();
        let branches = client.get_transaction(create_xid()).await.unwrap().branches;
        assert_eq!(Vec::from_iter(branches.iter().map(|branch| branch.is_reused)), [is_reused, false]);
    }
}
