//! What a generated gRPC client sees.

use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::{Code, Status};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use xalog_client::operation::{check, get, put};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::*;

#[track_caller]
fn assert_status<T: std::fmt::Debug>(result: Result<T, Status>, code: Code, error_code: ErrorCode) -> Error {
    let status = result.unwrap_err();
    let trailer = status.metadata().get_bin("xalog-error-bin").unwrap().to_bytes().unwrap();
    let error = Error::decode(trailer).unwrap();
    assert_eq!((status.code(), error.code(), status.message()), (code, error_code, &*error.message));
    error
}

#[tokio::test]
async fn every_unary_call_works() {
    let node = TestNode::start();
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    let xid = Some(create_xid("a"));
    let response =
        stub.execute(create_execute("a", vec![put("key", "value")], Completion::Unspecified)).await;
    let branch_token = response.unwrap().into_inner().branch_token;
    let vote = stub.prepare(PrepareRequest { xid: xid.clone(), branch_token, ..Default::default() }).await;
    assert_eq!(vote.unwrap().get_ref().state(), BranchState::Prepared);
    assert_eq!(stub.recover(RecoverRequest::default()).await.unwrap().get_ref().branches[0].xid, xid);
    let request =
        CommitRequest { xid: xid.clone(), heuristic_reason: Some("test".into()), ..Default::default() };
    assert!(stub.commit(request).await.unwrap().get_ref().heuristic);
    stub.forget(ForgetRequest { xid: xid.clone() }).await.unwrap();
    let branch = stub.get_branch(GetBranchRequest { xid: xid.clone() }).await.unwrap().into_inner();
    assert_eq!((branch.state(), branch.heuristic), (BranchState::Committed, None));
    let response = stub.read(create_get("key", LONG_TIMEOUT)).await.unwrap().into_inner();
    assert_eq!(response.results[0].value(), b"value");
    let request =
        RollbackRequest { xid: Some(create_xid("z")), heuristic_reason: None, ..Default::default() };
    assert!(stub.rollback(request).await.unwrap().get_ref().was_unknown);
    let point = stub.get_store_info(GetStoreInfoRequest::default()).await.unwrap().into_inner().point;
    assert_eq!(point.unwrap().store_id.len(), 16);
    let request = ReleaseOutcomesRequest {
        format_id: 1,
        start_id: b"a".into(),
        end_id: b"b".into(),
        ..Default::default()
    };
    stub.release_outcomes(request).await.unwrap();
    assert_status(
        stub.commit(create_commit("a")).await,
        Code::FailedPrecondition,
        ErrorCode::OutcomeReleased,
    );
}

#[tokio::test]
async fn a_unary_refusal_has_the_nearest_status_and_the_error_in_a_trailer() {
    let node = TestNode::start();
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    let holder = create_execute("holder", vec![put("key", "value")], Completion::Prepare);
    stub.execute(holder.clone()).await.unwrap();
    assert_status(stub.execute(holder).await, Code::AlreadyExists, ErrorCode::DuplicateXid);
    let result = stub.read(create_get("key", Default::default())).await;
    assert_eq!(
        assert_status(result, Code::Aborted, ErrorCode::LockConflict).blocking_xid,
        Some(create_xid("holder"))
    );
    assert_status(stub.commit(create_commit("unknown")).await, Code::NotFound, ErrorCode::UnknownXid);
    assert_status(
        stub.commit(CommitRequest::default()).await,
        Code::InvalidArgument,
        ErrorCode::InvalidArgument,
    );
    let request = create_execute("check", vec![get("a"), check("b", Some(vec![1]))], Completion::Commit);
    let error =
        assert_status(stub.execute(request).await, Code::FailedPrecondition, ErrorCode::ConditionFailed);
    assert_eq!(error.operation_index, Some(1));
}

#[tokio::test]
async fn store_id_metadata_pins_unary_calls_and_streams() {
    fn pin_store<T>(message: T, store_id: &str) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("xalog-store-id", store_id.parse().unwrap());
        request
    }
    let node = TestNode::start();
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    let point =
        stub.get_store_info(GetStoreInfoRequest::default()).await.unwrap().into_inner().point.unwrap();
    let (request, other_id) = (RecoverRequest::default(), "0".repeat(32));
    let result = stub.recover(pin_store(request.clone(), &other_id)).await;
    assert_status(result, Code::FailedPrecondition, ErrorCode::StaleStore);
    let result = stub.multiplex(pin_store(stream::empty(), &other_id)).await;
    assert_status(result, Code::FailedPrecondition, ErrorCode::StaleStore);
    let result = stub.recover(pin_store(request.clone(), "not hexadecimal")).await;
    assert_status(result, Code::InvalidArgument, ErrorCode::InvalidArgument);
    stub.recover(pin_store(request, &hex::encode_upper(point.store_id))).await.unwrap();
}

#[tokio::test]
async fn a_half_closed_stream_answers_every_request_and_survives_an_empty_one() {
    let node = TestNode::start();
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    let requests = (0..1000).map(|request_id| {
        let name = format!("branch-{request_id}");
        let execute = create_execute(&name, vec![put(&*name, "value")], Completion::Prepare);
        MultiplexRequest { request_id, request: (request_id != 7).then_some(Request::Execute(execute)) }
    });
    let responses = stub.multiplex(stream::iter(requests)).await.unwrap().into_inner();
    let mut responses: Vec<MultiplexResponse> = responses.try_collect().await.unwrap();
    responses.sort_by_key(|response| response.request_id);
    assert!(responses.iter().map(|response| response.request_id).eq(0..1000));
    let Some(Response::Error(error)) = responses.remove(7).response else { panic!("request 7 succeeded") };
    assert_eq!(error.code(), ErrorCode::InvalidArgument);
    assert!(responses.iter().all(|response| matches!(response.response, Some(Response::Execute(_)))));
    assert!(responses.iter().map(|response| response.synced_position).max().unwrap() >= 999);
}

#[tokio::test]
async fn a_branch_of_64_mib_fits_in_one_request_and_one_response() {
    let node = TestNode::start();
    let client = node.create_client();
    let create_value = |index: u8| vec![index; 8 << 20];
    prepare_branch(&client, "large", (0..8).map(|index| put([index], create_value(index))).collect()).await;
    client.commit(create_commit("large")).await.unwrap();
    let request =
        ReadRequest { operations: (0..8).map(|index| get([index])).collect(), lock_timeout_ms: None };
    let results = client.read(request).await.unwrap().results;
    assert!(results.into_iter().map(|result| result.value.unwrap()).eq((0..8).map(create_value)));
}

#[tokio::test]
async fn health_reports_a_serving_node() {
    let node = TestNode::start();
    let mut health = HealthClient::new(node.connect_channel().await);
    for service in ["", "xalog.v1.ResourceManager"] {
        let response = health.check(HealthCheckRequest { service: service.into() }).await.unwrap();
        assert_eq!(response.get_ref().status(), ServingStatus::Serving);
    }
}

#[tokio::test]
async fn both_reflection_versions_list_the_services() {
    let node = TestNode::start();
    let channel = node.connect_channel().await;
    macro_rules! list_services {
        ($version:ident) => {{
            use tonic_reflection::pb::$version::{
                ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
                server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
            };
            let message_request = Some(MessageRequest::ListServices(String::new()));
            let requests = stream::iter([ServerReflectionRequest { message_request, ..Default::default() }]);
            let responses =
                ServerReflectionClient::new(channel.clone()).server_reflection_info(requests).await;
            let response = responses.unwrap().into_inner().next().await.unwrap().unwrap().message_response;
            let Some(MessageResponse::ListServicesResponse(listing)) = response else {
                panic!("{response:?}")
            };
            listing.service.into_iter().map(|service| service.name).collect::<Vec<_>>()
        }};
    }
    for names in [list_services!(v1), list_services!(v1alpha)] {
        for expected in ["xalog.v1.ResourceManager", "xalog.v1.Admin", "grpc.health.v1.Health"] {
            assert!(names.iter().any(|name| name == expected), "{names:?}");
        }
    }
}

#[tokio::test]
async fn an_oversized_message_ends_its_stream_after_the_earlier_responses() {
    let node = TestNode::start();
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    let requests = [1, MAX_REQUEST_SIZE].map(|size| {
        let execute = create_execute(&size.to_string(), vec![put("key", vec![0; size])], Completion::Prepare);
        MultiplexRequest { request_id: size as u64, request: Some(Request::Execute(execute)) }
    });
    let mut responses = stub.multiplex(stream::iter(requests)).await.unwrap().into_inner();
    assert_eq!(responses.message().await.unwrap().unwrap().request_id, 1);
    let status = responses.message().await.unwrap_err();
    assert!(status.message().contains(&MAX_REQUEST_SIZE.to_string()), "{status}");
    assert_eq!(list_in_doubt(&node.create_client()).await, ["1"]);
}

#[tokio::test]
async fn each_branch_state_answers_as_the_protocol_page_says() {
    use ErrorCode::{AlreadyDecided, InvalidState, OutcomeReleased, UnknownXid};
    let node = TestNode::start();
    let client = node.create_client();
    let expected_errors = [
        ("unknown", [Some(UnknownXid), Some(UnknownXid), None]),
        ("active", [None, Some(InvalidState), None]),
        ("prepared", [None, None, None]),
        ("committed", [Some(AlreadyDecided), None, Some(AlreadyDecided)]),
        ("rolled-back", [Some(AlreadyDecided), Some(AlreadyDecided), None]),
        ("read-only", [None, Some(AlreadyDecided), Some(AlreadyDecided)]),
        ("released", [Some(OutcomeReleased); 3]),
    ];
    let request = ReleaseOutcomesRequest {
        format_id: 1,
        start_id: b"released".into(),
        end_id: b"releasee".into(),
        ..Default::default()
    };
    client.release_outcomes(request).await.unwrap();
    for (state, errors) in expected_errors {
        for (call, expected) in ["prepare", "commit", "rollback"].into_iter().zip(errors) {
            let name = format!("{state}-{call}");
            let mut branch = create_branch(&client, &name);
            if !["unknown", "released"].contains(&state) {
                branch
                    .execute(vec![if state == "read-only" { get(&*name) } else { put(&*name, "") }])
                    .await
                    .unwrap();
            }
            match state {
                "prepared" | "read-only" => _ = branch.prepare(Vec::new()).await.unwrap(),
                "committed" => _ = branch.execute_and_commit(Vec::new()).await.unwrap(),
                "rolled-back" => _ = branch.rollback().await.unwrap(),
                _ => {}
            }
            let error = match call {
                "prepare" => branch.prepare(Vec::new()).await.err(),
                "commit" => branch.commit().await.err(),
                _ => branch.rollback().await.err(),
            };
            assert_eq!(error.map(|error| error.get_code().unwrap()), expected, "{name}");
        }
    }
}
