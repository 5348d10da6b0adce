//! Requests at their limits, from many streams and behind branches in doubt, within the sizing rule.

use std::time::Duration;

use futures::future::join_all;
use tonic::{Code, client::Grpc, codegen::http::uri::PathAndQuery};
use tonic_prost::ProstCodec;
use xalog_client::{Client, ClientError, operation::*};
use xalog_proto::*;

use crate::{fixture::*, memory::assert_peak_memory, support::*};

const CACHE_MIB: usize = 16;
/// The further memory that `docs/deployment.md` allows for requests of many megabytes.
const LARGE_REQUEST_BYTES: usize = 274 * MIB;
const STREAM_COUNT: usize = 8;

/// Also returns the node's sizing rule.
fn start_sized_node(branch_memory_mib: usize) -> (TestNode, usize) {
    let arguments =
        [format!("--cache-size={CACHE_MIB}MiB"), format!("--branch-memory={branch_memory_mib}MiB")];
    let node = TestNode::start_with(&[&arguments[0], &arguments[1], "--threads=2"]);
    (node, (CACHE_MIB + branch_memory_mib * 5 / 4 + 256) * MIB)
}

fn create_read(operations: Vec<Operation>, lock_timeout: Duration) -> ReadRequest {
    ReadRequest { operations, ..create_get("", lock_timeout) }
}

/// The node starts a stream's requests in order, so each earlier one has finished or is waiting afterwards.
async fn wait_for_earlier_requests(client: &Client) {
    client.get_store_info(GetStoreInfoRequest::default()).await.unwrap();
}

#[tokio::test]
async fn large_scans_that_wait_for_a_branch_in_doubt_stay_within_the_sizing_rule() {
    const ROW_COUNT: usize = 70_000;
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(128);
    let client = node.create_client();
    for start in (0..ROW_COUNT).step_by(1000) {
        let operations = (start..start + 1000).map(|index| put(format!("{index:05}"), "v")).collect();
        commit_with_retries(&client, operations).await;
    }
    prepare_branch(&client, "holder", vec![put("00005", "w")]).await;
    let scans = [scan("", "", 0), with_read_committed(scan("", "", 0))].into_iter().cycle().take(120);
    let reads = Vec::from_iter(scans.map(|scan| client.read(create_read(vec![scan], LONG_TIMEOUT))));
    wait_for_earlier_requests(&client).await;
    client.commit(create_commit("holder")).await.unwrap();
    for read in reads {
        let rows = read.await.unwrap().results.remove(0).rows;
        assert_eq!((rows.len(), &rows[5].value[..]), (ROW_COUNT, &b"w"[..]));
    }
    assert_peak_memory(&node, max_bytes);
    assert_eq!(node.get_metric("branch_memory_bytes").await, 0);
}

#[tokio::test]
async fn short_scans_over_many_undecided_keys_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(32);
    let client = node.create_client();
    for index in 0..40 {
        let operations = (0..1000).map(|row_index| put(format!("b/{index}/{row_index}"), "v")).collect();
        prepare_branch(&client, &index.to_string(), operations).await;
    }
    try_put(&client, "a", "committed").await.unwrap();
    let request = create_read(vec![with_last_committed(scan_reverse("", "", 10))], Duration::from_secs(2));
    for response in join_all((0..250).map(|_| client.read(request.clone()))).await {
        let page = response.unwrap().results.remove(0);
        assert_eq!(page.rows, [KeyValue { key: "a".into(), value: "committed".into() }]);
        assert!(page.has_undecided_write);
    }
    assert_peak_memory(&node, max_bytes);
}

/// Sends one request on each of [`STREAM_COUNT`] streams, so that all that wait do so together, until `holder` commits.
async fn send_behind_holder(
    node: &TestNode,
    holder: &str,
    create_request: impl Fn(String) -> Request,
) -> Vec<Result<Response, ClientError>> {
    let clients = Vec::from_iter((0..STREAM_COUNT).map(|_| node.create_client()));
    prepare_branch(&clients[0], holder, vec![put("held", "v")]).await;
    let mut responses = Vec::new();
    for (index, client) in clients.iter().enumerate() {
        responses.push(client.send_request(create_request(format!("{holder}-{index}"))));
        wait_for_earlier_requests(client).await;
    }
    clients[0].commit(create_commit(holder)).await.unwrap();
    join_all(responses).await
}

fn create_waiting_execute(name: &str, operations: Vec<Operation>) -> ExecuteRequest {
    let timeout_ms = Some(LONG_TIMEOUT.as_millis() as u32);
    let request = create_execute(name, [vec![get("held")], operations].concat(), Completion::Commit);
    ExecuteRequest { lock_timeout_ms: timeout_ms, branch_timeout_ms: timeout_ms, ..request }
}

#[tokio::test]
async fn valid_requests_at_their_limits_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(512);
    let list_gets = |count: usize, key_length: usize| {
        Vec::from_iter((0..count).map(|index| get_committed(format!("{index:>key_length$}"))))
    };
    let read = |gets| Request::Read(create_read([vec![get("held")], gets].concat(), LONG_TIMEOUT));
    let cases: [&dyn Fn(String) -> Request; 4] = [
        &|_| read(list_gets(15_000, 4096)),
        &|_| read(list_gets(99_999, 1)),
        &|name| Request::Execute(create_waiting_execute(&name, list_gets(15_000, 4096))),
        &|name| Request::Execute(create_waiting_execute(&name, vec![put(&*name, vec![0; 8 * MIB]); 8])),
    ];
    for (index, create_request) in cases.into_iter().enumerate() {
        let results = send_behind_holder(&node, &index.to_string(), create_request).await;
        assert!(results.iter().any(Result::is_ok), "case {index} has no success");
        for result in results.into_iter().filter(Result::is_err) {
            assert_refused(result, ErrorCode::Overloaded);
        }
        assert_peak_memory(&node, max_bytes + LARGE_REQUEST_BYTES);
        assert_eq!(node.get_metric("branch_memory_bytes").await, 0);
    }
}

#[tokio::test]
async fn each_call_with_an_oversized_field_is_refused_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(32);
    let (create_bytes, to_xid) = (|| vec![b'x'; 40 * MIB], |name: String| Some(create_xid(&name)));
    let create_text = || String::from_utf8(create_bytes()).ok();
    let create_long_xid = || Some(Xid { global_transaction_id: create_bytes(), ..Xid::default() });
    let cases: [&dyn Fn(String) -> Request; 15] = [
        &|name| {
            let (coordinator_context, completion) = (create_bytes(), Completion::Prepare.into());
            Request::Execute(ExecuteRequest {
                coordinator_context,
                completion,
                ..create_waiting_execute(&name, vec![])
            })
        },
        &|name| {
            Request::Execute(ExecuteRequest {
                branch_token: create_bytes(),
                ..create_waiting_execute(&name, vec![])
            })
        },
        &|name| Request::Execute(create_waiting_execute(&name, vec![Operation::default(); 100_000])),
        &|_| Request::Read(create_read(vec![get("held"); 100_001], LONG_TIMEOUT)),
        &|name| {
            Request::Prepare(PrepareRequest {
                xid: to_xid(name),
                coordinator_context: create_bytes(),
                ..Default::default()
            })
        },
        &|name| Request::Commit(CommitRequest { heuristic_reason: create_text(), ..create_commit(&name) }),
        &|name| {
            Request::Rollback(RollbackRequest {
                xid: to_xid(name),
                heuristic_reason: create_text(),
                ..Default::default()
            })
        },
        &|_| {
            let filter = BranchFilter { coordinator_context_prefix: create_bytes(), ..Default::default() };
            Request::Recover(RecoverRequest { filter: Some(filter), ..Default::default() })
        },
        &|_| {
            Request::ReleaseOutcomes(ReleaseOutcomesRequest { end_id: create_bytes(), ..Default::default() })
        },
        &|_| {
            Request::GetStoreInfo(GetStoreInfoRequest {
                expected_store_id: create_bytes(),
                ..Default::default()
            })
        },
        &|_| Request::GetBranch(GetBranchRequest { xid: create_long_xid() }),
        &|_| Request::Forget(ForgetRequest { xid: create_long_xid() }),
        &|_| {
            Request::CreateSnapshot(CreateSnapshotRequest {
                exact_prefix: Some(create_bytes()),
                ..Default::default()
            })
        },
        &|_| Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages: vec![create_bytes()] }),
        &|_| Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages: vec![Vec::new(); 1025] }),
    ];
    for (index, create_request) in cases.into_iter().enumerate() {
        for result in send_behind_holder(&node, &index.to_string(), create_request).await {
            let error = assert_refused(result, ErrorCode::InvalidArgument);
            assert!(error.message.contains("exceeds the limit"), "case {index}: {}", error.message);
        }
        assert_peak_memory(&node, max_bytes);
    }
}

/// Encodes to a field 1 with as many empty elements, and takes no memory for them.
#[derive(Clone, prost::Message)]
struct EmptyElements {
    #[prost(message, repeated, tag = "1")]
    elements: Vec<()>,
}

#[tokio::test]
async fn unary_calls_with_millions_of_empty_elements_are_refused_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(32);
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut stub = Grpc::new(node.connect_channel().await);
    let cases = [
        ("/xalog.v1.ResourceManager/AdvanceSnapshot", 20 * MIB, Code::InvalidArgument),
        ("/xalog.v1.ResourceManager/Read", 20 * MIB, Code::InvalidArgument),
        ("/xalog.v1.Admin/CleanLog", MIB, Code::OutOfRange),
    ];
    for (path, element_count, expected_code) in cases {
        let request = tonic::Request::new(EmptyElements { elements: vec![(); element_count] });
        stub.ready().await.unwrap();
        let result =
            stub.unary(request, PathAndQuery::from_static(path), ProstCodec::<_, ()>::default()).await;
        assert_eq!(result.unwrap_err().code(), expected_code);
        assert_peak_memory(&node, max_bytes);
    }
}

#[tokio::test]
async fn a_subscription_with_an_oversized_prefix_is_refused() {
    let node = TestNode::start();
    let mut stub = change_feed_client::ChangeFeedClient::new(node.connect_channel().await);
    let status = stub
        .subscribe(SubscribeRequest { key_prefix: vec![0; MIB], ..Default::default() })
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    assert!(status.message().contains("key_prefix length is 1048576"), "{status}");
}

#[tokio::test]
async fn unread_unary_responses_of_small_rows_count_their_encoded_length() {
    const ROW_COUNT: usize = 70_000;
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(128);
    let client = node.create_client();
    for start in (0..ROW_COUNT).step_by(1000) {
        let operations = (start..start + 1000).map(|index| put(format!("{index:05}"), "v")).collect();
        commit_with_retries(&client, operations).await;
    }
    let (mut stub, mut bodies) = (Grpc::new(node.connect_channel().await), Vec::new());
    // The responses take 54 MB encoded, and 340 MB decoded. A streaming call returns before it reads its response.
    for index in 0..64 {
        let request = create_execute(&index.to_string(), vec![scan("", "", 0)], Completion::Commit);
        let path = PathAndQuery::from_static("/xalog.v1.ResourceManager/Execute");
        stub.ready().await.unwrap();
        let codec = ProstCodec::<_, ExecuteResponse>::default();
        bodies.push(
            stub.server_streaming(tonic::Request::new(request), path, codec).await.unwrap().into_inner(),
        );
    }
    join_all(bodies.iter_mut().map(async |body| {
        let response = body.message().await.unwrap().unwrap();
        assert_eq!((response.state(), response.results[0].rows.len()), (BranchState::Committed, ROW_COUNT));
    }))
    .await;
    assert_peak_memory(&node, max_bytes);
}

/// Returns the number of committed branches. Each reads 8 MiB and writes 28 MiB.
async fn run_large_branches(client: Client, worker_index: usize) -> usize {
    let keys = Vec::from_iter((0..7).map(|index| format!("{worker_index}/{index}")));
    let mut commit_count = 0;
    for index in 0..12 {
        let gets = keys[..2].iter().map(|key| get(&**key));
        let operations = gets.chain(keys.iter().map(|key| put(&**key, vec![index; 4 * MIB]))).collect();
        let request = create_execute(&format!("{worker_index}-{index}"), operations, Completion::Commit);
        commit_count += usize::from(client.execute(request).await.is_ok());
    }
    commit_count
}

#[tokio::test(flavor = "multi_thread")]
async fn large_branches_beside_large_reads_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_sized_node(256);
    let workers = (0..16).map(|index| tokio::spawn(run_large_branches(node.create_client(), index)));
    assert!(join_all(workers).await.into_iter().map(Result::unwrap).sum::<usize>() > 0);
    node.print_peak_memory("large branches");
    assert_peak_memory(&node, max_bytes + LARGE_REQUEST_BYTES);
}
