//! Clients that ask for too much at once, stall or vanish, under a memory cap. Throughout each test,
//! another client's decisions must get through.

mod connections;
mod monitoring;

use std::{os::unix::fs::PermissionsExt, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use h2::{SendStream, client::SendRequest};
use prost::Message;
use tokio::{net::TcpStream, task::JoinHandle, time::sleep};
use xalog_client::operation::*;
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::{fixture::*, support::*, tracer::Tracer};

/// Runs `overload` while branches that were prepared before it are committed one by one.
async fn run_with_decisions(mut node: TestNode, overload: impl AsyncFnOnce(&TestNode)) {
    let (client, names) = (node.connect_fail_fast_client().await, create_names("held", 2000));
    prepare_named_branches(&client, &names).await;
    let commit_slowly = async {
        for name in names.iter().cycle() {
            client.commit(create_commit(name)).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { () = overload(&node) => {}, () = commit_slowly => {} }
    commit_branches(&client, &names).await;
    node.process.check_process().unwrap();
    node.print_peak_memory("overload");
    assert_rows(&node.crash_and_restart(), &get_named_rows(&names)).await;
}

/// Sends bytes without copying them, and can stop in the middle of a message.
struct RawConnection {
    sender: SendRequest<Bytes>,
    task: JoinHandle<Result<(), h2::Error>>,
}

impl RawConnection {
    async fn open(node: &TestNode) -> Self {
        let socket = TcpStream::connect(node.process.get_endpoint()).await.unwrap();
        socket.set_zero_linger().unwrap();
        socket.set_nodelay(true).unwrap();
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(MIB as u32)
            .initial_connection_window_size(MIB as u32)
            .handshake(socket)
            .await
            .unwrap();
        Self { sender, task: tokio::spawn(connection) }
    }

    /// Sends the start of a message: `parts`, and a length that promises `missing_length` more.
    async fn start_call(
        &self,
        method: &str,
        parts: Vec<Bytes>,
        missing_length: usize,
    ) -> (h2::client::ResponseFuture, SendStream<Bytes>) {
        let uri = format!("http://localhost/xalog.v1.ResourceManager/{method}");
        let request = http::Request::post(uri).header("content-type", "application/grpc").body(()).unwrap();
        let mut sender = self.sender.clone().ready().await.unwrap();
        let (response, mut stream) = sender.send_request(request, false).unwrap();
        let length = parts.iter().map(Bytes::len).sum::<usize>() + missing_length;
        let prefix = Bytes::from([&[0][..], &(length as u32).to_be_bytes()].concat());
        [prefix].into_iter().chain(parts).for_each(|part| stream.send_data(part, false).unwrap());
        (response, stream)
    }
}

impl Drop for RawConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn create_write(name: &str, key_index: usize, value_length: usize) -> ExecuteRequest {
    let request =
        create_execute(name, vec![put(format!("~{key_index}"), vec![7; value_length])], Completion::Commit);
    ExecuteRequest { lock_timeout_ms: Some(u32::MAX), ..request }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn thousands_of_pipelined_large_writes_succeed_or_are_refused_without_effect() {
    const WRITE_COUNT: usize = 2000;
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let requests = (0..WRITE_COUNT).map(|index| MultiplexRequest {
            request_id: index as u64,
            request: Some(Request::Execute(create_write(&index.to_string(), index % 200, MIB))),
        });
        let mut stub = ResourceManagerClient::new(node.connect_channel().await);
        let responses = stub.multiplex(stream::iter(requests)).await.unwrap().into_inner();
        let responses: Vec<_> = responses.map(Result::unwrap).collect().await;
        assert_eq!(responses.len(), WRITE_COUNT);
        let client = node.create_client();
        let mut refused_indexes = Vec::new();
        for MultiplexResponse { request_id, response, .. } in responses {
            let expected_state = match response.unwrap() {
                Response::Execute(_) => BranchState::Committed,
                Response::Error(error) if error.code() == ErrorCode::Overloaded && request_id >= 32 => {
                    refused_indexes.push(request_id as usize);
                    BranchState::Unspecified
                }
                response => panic!("{response:?}"),
            };
            let request = GetBranchRequest { xid: Some(create_xid(&request_id.to_string())) };
            assert_eq!(client.get_branch(request).await.unwrap().state(), expected_state);
        }
        // Every write must pass through the capped node. Half of the documented 32 MiB never fills the queue.
        let resend_write = async |index: usize| {
            let is_committed = async || {
                let result = client.execute(create_write(&index.to_string(), index % 200, MIB)).await;
                result.is_ok() || {
                    let refusal = assert_refused(result, ErrorCode::Overloaded);
                    assert!(!refusal.message.contains("queue is full"), "{refusal:?}");
                    false
                }
            };
            wait_until("a refused write has committed", is_committed).await;
        };
        stream::iter(refused_indexes).for_each_concurrent(16, resend_write).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn thousands_of_concurrent_large_unary_writes_succeed_or_are_overloaded() {
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let connections = join_all((0..4).map(|_| RawConnection::open(node))).await;
        let write = Bytes::from(create_write("", 0, 2 * MIB).encode_to_vec());
        let run_call = async |index: usize| {
            // Concatenated messages are merged, so this sets the XID.
            let xid = ExecuteRequest { xid: Some(create_xid(&index.to_string())), ..Default::default() };
            let parts = vec![write.clone(), xid.encode_to_vec().into()];
            let (response, mut stream) = connections[index % 4].start_call("Execute", parts, 0).await;
            let _ = stream.send_data(Bytes::new(), true);
            // Only a refusal has its status in the headers.
            let response = response.await.unwrap();
            let Some(status) = tonic::Status::from_header_map(response.headers()) else { return true };
            let error = Error::decode(status.metadata().get_bin(ERROR_TRAILER).unwrap().to_bytes().unwrap());
            assert!(error.unwrap().retryable, "{status}");
            false
        };
        assert!(join_all((0..2000).map(run_call)).await.contains(&true));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn idle_connections_keep_no_memory_from_their_large_messages() {
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let mut connections = Vec::new();
        let read =
            MultiplexRequest { request_id: 0, request: Some(Request::Read(create_get("~0", LONG_TIMEOUT))) };
        try_put(&node.create_client(), "~0", vec![7; 8 * MIB]).await.unwrap();
        // A field that the node does not know makes the request large without filling the disk.
        let mut padding = Vec::new();
        prost::encoding::bytes::encode(99, &vec![7; 8 * MIB], &mut padding);
        let parts = vec![Bytes::from(read.encode_to_vec()), padding.into()];
        for _ in 0..150 {
            let connection = RawConnection::open(node).await;
            let (response, stream) = connection.start_call("Multiplex", parts.clone(), 0).await;
            let (mut body, mut received_length) = (response.await.unwrap().into_body(), 0);
            while received_length < 8 * MIB {
                let length = body.data().await.unwrap().unwrap().len();
                body.flow_control().release_capacity(length).unwrap();
                received_length += length;
            }
            connections.push((connection, stream, body));
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn many_connections_that_send_the_largest_requests_at_once_take_turns() {
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let request = Some(Request::GetStoreInfo(GetStoreInfoRequest::default()));
        let mut message = MultiplexRequest { request_id: 0, request }.encode_to_vec();
        prost::encoding::bytes::encode(99, &vec![7; 64 * MIB], &mut message);
        let message = Bytes::from(message);
        let run_call = async |_| {
            let connection = RawConnection::open(node).await;
            let (response, _stream) = connection.start_call("Multiplex", vec![message.clone()], 0).await;
            let bytes = response.await.unwrap().into_body().data().await.unwrap().unwrap();
            let response = MultiplexResponse::decode(&bytes[5..]).unwrap().response;
            assert!(matches!(response, Some(Response::GetStoreInfo(_))), "{response:?}");
        };
        join_all((0..40).map(run_call)).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn clients_that_stall_or_vanish_within_a_message_only_delay_large_writes() {
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let (client, start) = (node.create_client(), Bytes::from(vec![0; 32 * MIB]));
        let open_stalled_call = async |method| {
            let connection = RawConnection::open(node).await;
            let call = connection.start_call(method, vec![start.clone()], 32 * MIB).await;
            (connection, call)
        };
        for _ in 0..20 {
            let _vanishing = join_all(["Execute", "Multiplex"].map(open_stalled_call)).await;
            sleep(Duration::from_millis(50)).await;
        }
        let _stalled = join_all(["Execute", "Multiplex", "Multiplex"].map(open_stalled_call)).await;
        sleep(Duration::from_millis(500)).await;
        let operations = create_puts(&create_rows("~", 8, 8 * MIB));
        commit_with_retries(&client, operations).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn many_clients_that_stop_reading_hold_bounded_memory_and_return_it_when_they_vanish() {
    let _permit = acquire_large_test_permit().await;
    run_with_decisions(start_capped_node(), async |node| {
        let client = node.create_client();
        try_put(&client, "~large", vec![7; MIB]).await.unwrap();
        let open_unread_stream = async |_| {
            let connection = RawConnection::open(node).await;
            let request = Some(Request::Read(create_get("~large", LONG_TIMEOUT)));
            let message = MultiplexRequest { request_id: 0, request }.encode_to_vec();
            let (response, mut stream) =
                connection.start_call("Multiplex", vec![message.clone().into()], 0).await;
            let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
            stream.send_data(frame.repeat(1000).into(), false).unwrap();
            let mut body = response.await.unwrap().into_body();
            body.data().await.unwrap().unwrap();
            (connection, stream, body)
        };
        let streams = join_all((0..100).map(open_unread_stream)).await;
        sleep(Duration::from_secs(2)).await;
        commit_operations(&client, vec![put("~large", vec![8; MIB])]).await.unwrap();
        assert!(client.read_value("~large").await.unwrap() == Some(vec![8; MIB]));
        drop(streams);
        wait_until("the responses are freed", async || node.get_metric("unsent_response_bytes").await == 0)
            .await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn a_thousand_connections_queue_thousands_of_lock_waiters_and_all_are_served() {
    let _permit = acquire_large_test_permit().await;
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    run_with_decisions(start_capped_node(), async |node| {
        let client = node.create_client();
        prepare_branch(&client, "holder", vec![add("~counter", 1, None)]).await;
        let clients: Vec<_> = (0..1000).map(|_| node.create_client()).collect();
        let stub = ResourceManagerClient::new(node.connect_channel().await);
        let run_waiter = async |index: usize| {
            let request =
                create_execute(&index.to_string(), vec![add("~counter", 1, None)], Completion::Commit);
            let request = ExecuteRequest {
                lock_timeout_ms: Some(u32::MAX),
                branch_timeout_ms: Some(u32::MAX),
                ..request
            };
            let read = ReadRequest { operations: vec![scan("~", "", 0)], lock_timeout_ms: Some(u32::MAX) };
            match index % 10 {
                0 => drop(stub.clone().execute(request).await.unwrap()),
                1 => drop(clients[index / 10].read(read).await.unwrap()),
                _ => drop(clients[index / 10].execute(request).await.unwrap()),
            }
        };
        let release_waiters = async {
            wait_until("all are waiting", async || node.get_metric("lock_waits_total").await >= 10_000).await;
            stub.clone().commit(create_commit("holder")).await.unwrap();
        };
        tokio::join!(join_all((0..10_000).map(run_waiter)), release_waiters);
        assert_eq!(client.read_value("~counter").await.unwrap().unwrap(), 9001i64.to_be_bytes());
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_cannot_take_the_file_descriptors_that_the_store_needs() {
    let mut node = TestNode::start_with(&[&SMALL_SEGMENTS[..], &["--threads", "2"]].concat());
    let script_path = node.directory.path().join("xalog-with-few-descriptors");
    std::fs::write(&script_path, format!("#!/bin/sh\nulimit -n 256\nexec '{EXECUTABLE}' \"$@\"\n")).unwrap();
    std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    node.process.executable = script_path;
    node.crash_and_restart();
    run_with_decisions(node, async |node| {
        let client = node.connect_fail_fast_client().await;
        let sockets = join_all((0..400).map(|_| TcpStream::connect(node.process.get_endpoint()))).await;
        assert!(sockets.iter().all(Result::is_ok));
        for _ in 0..100 {
            write_churn_batch(&client).await.unwrap();
        }
        drop(sockets);
        assert_free(&node.create_client(), "key").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn decisions_and_probes_overtake_the_new_branches_that_wait_for_admission_on_their_stream() {
    const BRANCH_COUNT: usize = 100;
    let node = TestNode::start_with(&[&SMALL_SEGMENTS[..], &["--branch-memory=128MiB"]].concat());
    let client = node.create_client();
    prepare_branch(&client, "held", vec![put("key", "value")]).await;
    let tracer =
        Tracer::attach_to_paths(&node, "openat", "delay_enter=600s", &["index/checkpoint.tmp"]).await;
    // More than five checkpoint intervals of 4 MiB.
    commit_operations(&client, create_puts(&create_rows("large", 3, 8 * MIB))).await.unwrap();
    wait_until("new branches are throttled", async || node.get_metric("throttles_total").await > 0).await;

    let writes =
        (0..BRANCH_COUNT).map(|index| client.execute(create_write(&index.to_string(), index, 128 << 10)));
    let mut writes: Vec<_> = writes.map(Box::pin).collect();
    let commit = client.commit(create_commit("held"));
    let (recover, probe) = (client.recover(Default::default()), client.get_store_info(Default::default()));
    // This read waits for no sync, and its response shows that the node has run every request before it.
    assert_eq!(try_get(&client, "other").await.unwrap(), None);
    assert!(writes[0].as_mut().now_or_never().is_none(), "the stream was paused until its waiters timed out");
    let refusal = assert_refused(writes.pop().unwrap().await, ErrorCode::Overloaded);
    assert!(refusal.message.contains("checkpointing is behind") && refusal.message.contains("queue is full"));
    tokio::try_join!(commit, recover, probe).unwrap();
    assert_eq!(try_get(&client, "key").await.unwrap().unwrap(), "value");
    drop(tracer);
    commit_with_retries(&client, vec![put("key", "new")]).await;
}
