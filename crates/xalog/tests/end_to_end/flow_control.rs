//! Clients that pipeline, wait for locks in large numbers, stop reading or vanish.

use std::{fs, time::Duration};

use futures::{
    StreamExt,
    channel::mpsc::{self, UnboundedSender},
    future::join_all,
    stream::{self, FuturesUnordered},
};
use tonic::Streaming;
use xalog_client::{
    AdminClient, Client,
    operation::{get, put, scan},
};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::*;

/// Sends `requests` on a connection of their own. The stream stays open until both results are dropped.
async fn open_stream(
    node: &TestNode,
    requests: Vec<Request>,
) -> (Streaming<MultiplexResponse>, UnboundedSender<MultiplexRequest>) {
    let (sender, receiver) = mpsc::unbounded();
    for (request, request_id) in requests.into_iter().zip(0..) {
        sender.unbounded_send(MultiplexRequest { request_id, request: Some(request) }).unwrap();
    }
    let mut stub = ResourceManagerClient::new(node.connect_channel().await);
    (stub.multiplex(receiver).await.unwrap().into_inner(), sender)
}

fn read_peak_memory_mib(node: &TestNode) -> u64 {
    let status =
        fs::read_to_string(format!("/proc/{}/status", node.process.get_process_id().unwrap())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
}

async fn receive_values(responses: &mut Streaming<MultiplexResponse>, count: usize, expected: &[u8]) {
    for _ in 0..count {
        match responses.message().await.unwrap().unwrap().response.unwrap() {
            Response::Read(response) => assert!(response.results[0].value() == expected),
            response => panic!("{response:?}"),
        }
    }
}

#[tokio::test]
async fn a_decision_gets_through_behind_more_waiters_than_the_stream_may_hold() {
    let node = TestNode::start();
    let client = node.create_client();
    prepare_branch(&client, "holder", vec![put("key", "new")]).await;
    let waiters: Vec<_> = (0..40_000).map(|_| client.read(create_get("key", LONG_TIMEOUT * 10))).collect();
    client.commit(create_commit("holder")).await.unwrap();
    let (answered, refused): (Vec<_>, Vec<_>) = join_all(waiters).await.into_iter().partition(Result::is_ok);
    assert!(answered.len() >= 30_000 && !refused.is_empty(), "{} were answered", answered.len());
    assert!(answered.into_iter().all(|response| response.unwrap().results[0].value() == b"new"));
    refused.into_iter().for_each(|result| drop(assert_refused(result, ErrorCode::LockConflict)));
}

#[tokio::test]
async fn a_client_that_stops_reading_is_slowed_and_blocks_nobody() {
    const READ_COUNT: usize = 2000;
    let node = TestNode::start_with(&["--threads", "2"]);
    let client = node.create_client();
    let value = vec![7; 1 << 20];
    try_put(&client, "large", value.clone()).await.unwrap();
    let (mut responses, _sender) =
        open_stream(&node, vec![Request::Read(create_get("large", LONG_TIMEOUT)); READ_COUNT]).await;
    receive_values(&mut responses, 1, &value).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    create_branch(&client, "writer")
        .with_lock_timeout(LONG_TIMEOUT)
        .execute_and_commit(vec![put("large", value.clone())])
        .await
        .unwrap();
    receive_values(&mut responses, READ_COUNT - 1, &value).await;
    assert!(read_peak_memory_mib(&node) < 512, "{} MiB", read_peak_memory_mib(&node));
}

#[tokio::test]
async fn large_responses_to_lock_waiters_do_not_accumulate() {
    const READ_COUNT: usize = 2000;
    let node = TestNode::start_with(&["--threads", "2"]);
    let client = node.create_client();
    let value = vec![7; 1 << 20];
    prepare_branch(&client, "holder", vec![put("large", value.clone())]).await;
    let mut requests = vec![Request::Read(create_get("large", LONG_TIMEOUT)); READ_COUNT];
    requests.push(Request::GetStoreInfo(GetStoreInfoRequest::default()));
    let (mut responses, _sender) = open_stream(&node, requests).await;
    // The answer to the last request shows that all the reads are waiting.
    assert_eq!(responses.message().await.unwrap().unwrap().request_id, READ_COUNT as u64);
    client.commit(create_commit("holder")).await.unwrap();
    // This write queues behind every read, so they have all run although their client reads nothing.
    create_branch(&client, "writer")
        .with_lock_timeout(LONG_TIMEOUT)
        .execute_and_commit(vec![put("large", value.clone())])
        .await
        .unwrap();
    receive_values(&mut responses, READ_COUNT, &value).await;
    assert!(read_peak_memory_mib(&node) < 512, "{} MiB", read_peak_memory_mib(&node));
}

#[tokio::test]
async fn closing_a_stream_drops_its_waiting_requests_and_keeps_its_other_branches() {
    let node = TestNode::start();
    let client = node.create_client();
    let create_request = |name, operations, completion| {
        let timeout_ms = Some(u32::MAX);
        let request = create_execute(name, operations, completion);
        Request::Execute(ExecuteRequest {
            lock_timeout_ms: timeout_ms,
            branch_timeout_ms: timeout_ms,
            ..request
        })
    };
    let requests = vec![
        create_request("prepared", vec![put("a", "1")], Completion::Prepare),
        create_request("waiting", vec![put("b", "1"), get("a")], Completion::Prepare),
        create_request("active", vec![put("c", "1")], Completion::Unspecified),
    ];
    let (mut responses, sender) = open_stream(&node, requests).await;
    for _ in 0..2 {
        assert!(matches!(responses.message().await.unwrap().unwrap().response, Some(Response::Execute(_))));
    }
    drop((responses, sender));
    let get_state = async |name| {
        client.get_branch(GetBranchRequest { xid: Some(create_xid(name)) }).await.unwrap().state()
    };
    wait_until("the waiting branch ends", async || get_state("waiting").await == BranchState::RolledBack)
        .await;
    assert_eq!(get_state("prepared").await, BranchState::Prepared);
    assert_eq!(get_state("active").await, BranchState::Active);
    try_put(&client, "b", "2").await.unwrap();
}

#[tokio::test]
async fn unread_responses_to_unary_calls_do_not_accumulate_or_block_other_connections() {
    const READ_COUNT: usize = 1000;
    let node = TestNode::start_with(&["--threads", "2"]);
    let value = vec![7; 1 << 20];
    try_put(&node.create_client(), "large", value.clone()).await.unwrap();
    let request = create_get("large", LONG_TIMEOUT);
    let channel = node.connect_channel().await;
    // Unlike the generated stub, this returns before it has read the response's message.
    let start_read = async || {
        let mut grpc = tonic::client::Grpc::new(channel.clone());
        grpc.ready().await.unwrap();
        let path = "/xalog.v1.ResourceManager/Read".parse().unwrap();
        let codec = tonic_prost::ProstCodec::<ReadRequest, ReadResponse>::default();
        grpc.server_streaming(tonic::Request::new(request.clone()), path, codec).await.unwrap().into_inner()
    };
    let mut calls: FuturesUnordered<_> = (0..READ_COUNT).map(|_| start_read()).collect();
    let unread: Vec<_> =
        calls.by_ref().take_until(tokio::time::sleep(Duration::from_secs(3))).collect().await;

    let mut other_stub = ResourceManagerClient::new(node.connect_channel().await);
    assert!(other_stub.read(request.clone()).await.unwrap().get_ref().results[0].value() == value);
    let check_response = async |mut response: Streaming<ReadResponse>| {
        assert!(response.message().await.unwrap().unwrap().results[0].value() == value);
    };
    stream::iter(unread).chain(calls).for_each_concurrent(None, check_response).await;
    assert!(read_peak_memory_mib(&node) < 512, "{} MiB", read_peak_memory_mib(&node));
}

#[tokio::test]
async fn unread_responses_that_cannot_be_recomputed_are_discarded_past_a_bound() {
    const BRANCH_COUNT: usize = 1000;
    let node = TestNode::start_with(&["--threads", "2"]);
    let client = node.create_client();
    let value = vec![7; 1 << 20];
    prepare_branch(&client, "holder", vec![put("large", value.clone())]).await;
    let create_request = |index: usize| {
        let request = create_execute(&index.to_string(), vec![get("large")], Completion::Commit);
        Request::Execute(ExecuteRequest { lock_timeout_ms: Some(u32::MAX), ..request })
    };
    let requests = (0..BRANCH_COUNT).map(create_request).chain([Request::GetStoreInfo(Default::default())]);
    let (mut responses, _sender) = open_stream(&node, requests.collect()).await;
    assert_eq!(responses.message().await.unwrap().unwrap().request_id, BRANCH_COUNT as u64);
    client.commit(create_commit("holder")).await.unwrap();
    let mut writer = create_branch(&client, "writer").with_lock_timeout(LONG_TIMEOUT);
    writer.execute_and_commit(vec![put("large", "small")]).await.unwrap();
    let mut discarded_count = 0;
    for _ in 0..BRANCH_COUNT {
        match responses.message().await.unwrap().unwrap().response.unwrap() {
            Response::Execute(response) => assert!(response.results[0].value() == value),
            Response::Error(error) if error.code() == ErrorCode::Unavailable => discarded_count += 1,
            response => panic!("{response:?}"),
        }
    }
    assert!((1..=BRANCH_COUNT - 200).contains(&discarded_count), "{discarded_count}");
    assert!(read_peak_memory_mib(&node) < 768, "{} MiB", read_peak_memory_mib(&node));
}

#[tokio::test]
async fn a_pipelined_load_of_many_times_the_branch_memory_completes_by_resending_what_is_refused() {
    let node = TestNode::start_with(&["--branch-memory", "32MiB"]);
    let client = node.create_client();
    let create_request = |index: usize| {
        create_execute(&index.to_string(), vec![put(index.to_string(), vec![7; 1 << 20])], Completion::Commit)
    };
    let mut indexes: Vec<_> = (0..300).collect();
    // The XIDs are reused, which fails if a branch has started and then run out of memory.
    wait_until("every branch has committed", async || {
        let results = join_all(indexes.iter().map(|index| client.execute(create_request(*index)))).await;
        let mut errors = results.into_iter().map(Result::err);
        indexes.retain(|_| {
            errors
                .next()
                .unwrap()
                .inspect(|error| assert_eq!(error.get_code(), Some(ErrorCode::Overloaded), "{error}"))
                .is_some()
        });
        indexes.is_empty()
    })
    .await;
}

#[tokio::test]
async fn other_keys_stay_readable_while_in_doubt_branches_and_their_waiters_fill_the_branch_memory() {
    let mut node = TestNode::start_with(&["--branch-memory=32MiB"]);
    let (client, largest_value) = (node.create_client(), vec![7; 8 << 20]);
    try_put(&client, "~large", largest_value.clone()).await.unwrap();
    try_put(&client, "~small", "value").await.unwrap();
    prepare_branch(&client, "holder", vec![put("locked", "new")]).await;
    // Ever smaller branches leave no room even for one lock.
    for lock_count in [500, 20, 1] {
        for branch_index in 0.. {
            let name = format!("{lock_count}/{branch_index}/");
            let operations = (0..lock_count).map(|index| put(format!("{name}{index:01000}"), "")).collect();
            let result = client.execute(create_execute(&name, operations, Completion::Prepare)).await;
            if result.is_err()
                && assert_refused(result, ErrorCode::Overloaded).message.contains("branch memory")
            {
                break;
            }
        }
    }
    let check_reads = async |client: &Client| {
        assert_eq!(try_get(client, "~small").await.unwrap().unwrap(), "value");
        assert!(client.read_value("~large").await.unwrap().unwrap() == largest_value);
    };
    check_reads(&client).await;
    check_reads(&node.crash_and_restart()).await;
    node.process.serve_arguments[0] = "--branch-memory=16MiB".into();
    let client = node.crash_and_restart();
    check_reads(&client).await;

    let waiters: Vec<_> = (0..10_000).map(|_| client.read(create_get("locked", LONG_TIMEOUT))).collect();
    check_reads(&client).await;
    client.commit(create_commit("holder")).await.unwrap();
    assert!(join_all(waiters).await.into_iter().all(|result| result.unwrap().results[0].value() == b"new"));
}

#[tokio::test]
async fn clients_that_stop_reading_their_scans_leave_another_client_its_group_commit() {
    const SCAN_COUNT: usize = 40;
    const BRANCH_COUNT: usize = 1000;
    let node = TestNode::start_with(&["--threads", "2", "--sync-interval", "10ms"]);
    let client = node.create_client();
    let admin = AdminClient::new(&node.process.get_endpoint(), build_client_options()).unwrap();
    let get_metric = async |name: &str| admin.get_status().await.unwrap().metrics[name] as usize;
    try_put(&client, "tariff", vec![7; 1000]).await.unwrap();
    prepare_branch(&client, "holder", vec![put("large", vec![7; 512 << 10])]).await;
    let read = ReadRequest { operations: vec![scan("l", "m", 0)], ..create_get("", LONG_TIMEOUT) };
    let mut requests = vec![Request::Read(read); SCAN_COUNT];
    requests.push(Request::GetStoreInfo(GetStoreInfoRequest::default()));
    let mut stalled_streams = join_all((0..140).map(|_| open_stream(&node, requests.clone()))).await;
    for (responses, _) in &mut stalled_streams {
        assert_eq!(responses.message().await.unwrap().unwrap().request_id, SCAN_COUNT as u64);
    }
    client.commit(create_commit("holder")).await.unwrap();
    // This write queues behind every scan, so they have all run although their clients read nothing.
    let mut writer = create_branch(&client, "writer").with_lock_timeout(LONG_TIMEOUT);
    writer.execute_and_commit(vec![put("large", vec![7; 512 << 10])]).await.unwrap();
    wait_until("unread responses fill their pool", async || {
        let is_full = get_metric("unsent_response_bytes").await >= 128 << 20;
        // A scan that is refused or times out holds no response.
        if !is_full {
            stalled_streams.push(open_stream(&node, requests.clone()).await);
        }
        is_full
    })
    .await;

    let create_request = |name: String| {
        Request::Execute(create_execute(
            &name,
            vec![get("tariff"), put(&*name, "booking")],
            Completion::Commit,
        ))
    };
    let requests = (0..BRANCH_COUNT).map(|index| create_request(index.to_string())).collect();
    let (responses, _sender) = open_stream(&node, requests).await;
    let responses: Vec<_> = responses.take(BRANCH_COUNT).map(Result::unwrap).collect().await;
    assert!(responses.iter().all(|message| matches!(message.response, Some(Response::Execute(_)))));
    let sync_count = responses.chunk_by(|left, right| left.synced_position == right.synced_position).count();
    assert!(sync_count < BRANCH_COUNT / 2, "{BRANCH_COUNT} pipelined commits took {sync_count} syncs");
}

#[tokio::test]
async fn a_deferred_response_follows_a_later_one_but_an_error_does_not() {
    let node = TestNode::start();
    prepare_branch(&node.create_client(), "prepared", vec![put("key", "value")]).await;
    let create_request =
        |name| Request::Commit(CommitRequest { defers_response: true, ..create_commit(name) });
    // A repeated commit is durable already, so only its flag can delay its response.
    node.create_client().commit(create_commit("prepared")).await.unwrap();
    let invalid_commit = Request::Commit(CommitRequest { defers_response: true, ..Default::default() });
    let requests = vec![create_request("prepared"), invalid_commit, create_request("prepared")];
    let (responses, sender) = open_stream(&node, requests).await;
    drop(sender);
    let responses: Vec<_> = responses.map(|response| response.unwrap()).collect().await;
    let summaries =
        responses.iter().map(|each| (each.request_id, matches!(each.response, Some(Response::Commit(_)))));
    assert_eq!(Vec::from_iter(summaries), [(1, false), (0, true), (2, true)]);
}
