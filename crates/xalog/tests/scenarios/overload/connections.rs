//! What one connection sends or leaves unread neither closes it, delays its decisions, nor fills the node.

use std::future::poll_fn;

use h2::{Reason, RecvStream};

use super::*;
use crate::memory::assert_peak_memory;

fn encode_request(request: Request) -> Bytes {
    let message = MultiplexRequest { request_id: 0, request: Some(request) }.encode_to_vec();
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into()
}

struct RawStream {
    sender: SendStream<Bytes>,
    body: RecvStream,
    unread: Vec<u8>,
}

impl RawStream {
    /// Returns once the node has accepted the stream.
    async fn open(connection: &RawConnection, request: Request) -> Self {
        let (response, sender) =
            connection.start_call("Multiplex", vec![encode_request(request).slice(5..)], 0).await;
        Self { sender, body: response.await.unwrap().into_body(), unread: Vec::new() }
    }

    /// Opens a stream that the node does not read until its three responses, with the key `~large`, are read.
    async fn open_paused(connection: &RawConnection) -> Self {
        let read = Request::Read(create_get("~large", LONG_TIMEOUT));
        let mut stream = Self::open(connection, read.clone()).await;
        (0..2).for_each(|_| stream.send_request(read.clone()));
        stream
    }

    /// In a DATA frame of its own.
    fn send_request(&mut self, request: Request) {
        self.sender.send_data(encode_request(request), false).unwrap();
    }

    async fn receive_response(&mut self) -> Response {
        loop {
            let length =
                self.unread.get(1..5).map(|bytes| u32::from_be_bytes(bytes.try_into().unwrap()) as usize);
            if let Some(message) = length.and_then(|length| self.unread.get(5..5 + length)) {
                let response = MultiplexResponse::decode(message).unwrap().response.unwrap();
                self.unread.drain(..5 + message.len());
                return response;
            }
            let bytes = self.body.data().await.unwrap().unwrap();
            self.body.flow_control().release_capacity(bytes.len()).unwrap();
            self.unread.extend(bytes);
        }
    }
}

fn create_probe() -> Request {
    Request::GetStoreInfo(GetStoreInfoRequest::default())
}

#[tokio::test]
async fn a_full_window_of_decisions_in_separate_frames_is_answered() {
    const DECISION_COUNT: usize = 80_000;
    let node = TestNode::start();
    try_put(&node.create_client(), "~large", vec![7; 4 * MIB]).await.unwrap();
    let connection = RawConnection::open(&node).await;
    let mut stream = RawStream::open_paused(&connection).await;
    for index in 0..DECISION_COUNT {
        let xid = Some(create_xid(&index.to_string()));
        stream.send_request(Request::Rollback(RollbackRequest { xid, ..Default::default() }));
    }
    // There is capacity once most frames are written, and the node accepts the next stream after them.
    stream.sender.reserve_capacity(1);
    while stream.sender.capacity() == 0 {
        poll_fn(|context| stream.sender.poll_capacity(context)).await.unwrap().unwrap();
    }
    drop(RawStream::open(&connection, create_probe()).await);
    let mut rollback_count = 0;
    for _ in 0..3 + DECISION_COUNT {
        rollback_count += usize::from(matches!(stream.receive_response().await, Response::Rollback(_)));
    }
    assert_eq!(rollback_count, DECISION_COUNT);
}

/// Frames of one byte exhaust the budget with three streams, where whole decisions need about 75. An open bug: see
/// `journal/bugs/decision-burst-of-paused-streams.md`.
#[tokio::test]
#[should_panic(expected = "the node has closed the connection")]
async fn full_windows_of_small_frames_on_several_paused_streams_leave_their_connection_open() {
    const FRAME_COUNT: usize = 2_000_000;
    const CLOSURE_MESSAGE: &str = "the node has closed the connection";
    let node = TestNode::start();
    try_put(&node.create_client(), "~large", vec![7; 4 * MIB]).await.unwrap();
    let connection = RawConnection::open(&node).await;
    let xid = Some(create_xid("branch"));
    let decision = encode_request(Request::Rollback(RollbackRequest { xid, ..Default::default() }));
    let mut streams = Vec::new();
    for _ in 0..3 {
        streams.push(RawStream::open_paused(&connection).await);
    }
    for RawStream { sender, .. } in &mut streams {
        for index in 0..FRAME_COUNT {
            let offset = index % decision.len();
            sender.send_data(decision.slice(offset..=offset), false).expect(CLOSURE_MESSAGE);
            // There is capacity once most frames are written.
            sender.reserve_capacity(1);
            while sender.capacity() == 0 {
                let capacity = poll_fn(|context| sender.poll_capacity(context)).await;
                capacity.and_then(Result::ok).expect(CLOSURE_MESSAGE);
            }
        }
    }
}

#[tokio::test]
async fn calls_that_are_cancelled_while_the_node_is_paused_leave_their_connection_open() {
    let node = TestNode::start();
    let connection = RawConnection::open(&node).await;
    let mut stream = RawStream::open(&connection, create_probe()).await;
    stream.receive_response().await;
    node.process.pause().unwrap();
    for _ in 0..200 {
        let (_response, mut sender) = connection.start_call("Read", Vec::new(), 0).await;
        // Lets the connection write the call, which it would otherwise discard.
        sleep(Duration::from_millis(1)).await;
        sender.send_reset(Reason::CANCEL);
    }
    node.process.resume().unwrap();
    for _ in 0..2 {
        stream.send_request(create_probe());
        assert!(matches!(stream.receive_response().await, Response::GetStoreInfo(_)));
    }
}

#[tokio::test]
async fn paused_streams_do_not_stop_the_decisions_of_their_connection() {
    let node = TestNode::start();
    let client = node.create_client();
    try_put(&client, "~large", vec![7; 2 * MIB]).await.unwrap();
    prepare_branch(&client, "holder", vec![put("key", "value")]).await;
    let connection = RawConnection::open(&node).await;
    let mut streams = Vec::new();
    for index in 0..8 {
        let mut stream = RawStream::open_paused(&connection).await;
        stream.send_request(Request::Execute(create_write(&index.to_string(), index, 3 * MIB)));
        streams.push(stream);
    }
    // Streams are written in turns, so this request ends after the others have filled their windows.
    let mut stream = RawStream::open(&connection, Request::Execute(create_write("last", 8, 3 * MIB))).await;
    stream.send_request(Request::Commit(create_commit("holder")));
    wait_until("the branch is committed", async || list_in_doubt(&client).await.is_empty()).await;
}

/// Runs `test` on a stream of a connection on which two other calls send the largest request a byte at a time.
async fn run_beside_slow_senders(node: &TestNode, test: impl AsyncFnOnce(RawStream)) {
    let connection = RawConnection::open(node).await;
    let mut slow_calls =
        join_all((0..2).map(|_| connection.start_call("Multiplex", Vec::new(), MAX_REQUEST_SIZE))).await;
    let send_slowly = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            slow_calls.iter_mut().for_each(|(_, sender)| sender.send_data(vec![0].into(), false).unwrap());
        }
    };
    let run_test = async {
        // The node has read the lengths of the slow requests when it answers a later one.
        let mut stream = RawStream::open(&connection, create_probe()).await;
        stream.receive_response().await;
        stream.send_request(create_probe());
        stream.receive_response().await;
        test(stream).await
    };
    tokio::select! { () = send_slowly => {}, result = tokio::time::timeout(LONG_TIMEOUT, run_test) => result.unwrap() }
}

#[tokio::test]
async fn a_decision_passes_a_large_request_while_other_clients_fill_the_receive_pool() {
    let node = TestNode::start();
    prepare_branch(&node.create_client(), "holder", vec![put("key", "value")]).await;
    run_beside_slow_senders(&node, async |mut stream| {
        stream.send_request(Request::Execute(create_write("large", 0, 8 * MIB)));
        stream.send_request(Request::Commit(create_commit("holder")));
        let response = stream.receive_response().await;
        assert!(
            matches!(&response, Response::Error(error) if error.code() == ErrorCode::Overloaded),
            "{response:?}"
        );
        assert!(matches!(stream.receive_response().await, Response::Commit(_)));
    })
    .await;
}

/// An open bug: see `journal/bugs/decision-burst-of-paused-streams.md`.
#[tokio::test]
#[should_panic(expected = "the large request is refused")]
async fn a_large_request_is_accepted_beside_slow_senders_that_have_sent_only_a_few_bytes() {
    run_beside_slow_senders(&TestNode::start(), async |mut stream| {
        stream.send_request(Request::Execute(create_write("large", 0, 8 * MIB)));
        let response = stream.receive_response().await;
        assert!(matches!(response, Response::Execute(_)), "the large request is refused: {response:?}");
    })
    .await;
}

#[tokio::test]
async fn repeated_reads_that_wait_for_a_branch_do_not_block_its_decision() {
    let node = TestNode::start();
    let client = node.create_client();
    commit_operations(&client, create_puts(&create_rows("row/", 2000, 1000))).await.unwrap();
    prepare_branch(&client, "first", vec![put("row/", "1")]).await;
    let scan =
        Scan { start_key: "row/".into(), end_key: "row0".into(), read_committed: true, ..Default::default() };
    let operations = vec![Operation { kind: Some(xalog_proto::operation::Kind::Scan(scan)) }];
    let read = ReadRequest { operations, ..create_get("", LONG_TIMEOUT / 2) };
    let reads: Vec<_> = (0..40).map(|_| client.read(read.clone())).collect();
    wait_until("the reads wait", async || node.get_metric("lock_waits_total").await >= 40).await;
    let second = create_execute("second", vec![put("row/", "2")], Completion::Prepare);
    let vote = client.execute(ExecuteRequest { lock_timeout_ms: Some(u32::MAX), ..second });
    wait_until("the vote waits", async || node.get_metric("lock_waits_total").await >= 41).await;
    // These commands block the client's only thread, so it reads no response before the reads have had their turn.
    node.run_command(&["commit", &create_xid("first").to_string()]).assert_success();
    // Each read frees branch memory when it has run.
    let read_memory =
        || node.run_command(&["status", "--json"]).parse_json()[0]["branch_memory_bytes"].take();
    loop {
        let earlier_memory = read_memory();
        std::thread::sleep(std::time::Duration::from_secs(1));
        if read_memory() == earlier_memory {
            break;
        }
    }
    vote.await.unwrap();
    // The responses exceed the stream's budget, so some reads run again, and find the second branch.
    wait_until("reads wait again", async || node.get_metric("lock_waits_total").await >= 41 + 8).await;
    client.commit(create_commit("second")).await.unwrap();
    assert_eq!(join_all(reads).await.into_iter().filter(Result::is_err).count(), 0);
}

#[tokio::test]
async fn the_unread_responses_of_many_connections_have_a_total_and_exclude_no_other_client() {
    let _permit = acquire_large_test_permit().await;
    let node = TestNode::start_with(&["--threads=2", "--cache-size=32MiB", "--branch-memory=128MiB"]);
    let (client, value) = (node.create_client(), vec![7; 8 * MIB]);
    try_put(&client, "~large", value.clone()).await.unwrap();
    let mut connections = Vec::new();
    for _ in 0..70 {
        let connection = RawConnection::open(&node).await;
        connections.push((RawStream::open_paused(&connection).await, connection));
    }
    wait_until("another client reads the value", async || match client.read_value("~large").await {
        Ok(actual) => actual.unwrap() == value,
        result => assert_refused(result, ErrorCode::Overloaded).message.is_empty(),
    })
    .await;
    // The sizing rule, with its addition for clients that stop reading.
    assert_peak_memory(&node, (32 + 160 + 256 + 256) * MIB);
}

#[tokio::test]
async fn a_request_with_millions_of_operations_is_refused_before_it_is_decoded() {
    let node = TestNode::start();
    let connection = RawConnection::open(&node).await;
    let create_body = |tag: u8| [tag << 3 | 2, 0].repeat(8_000_000);
    for (method, request_tag, operations_tag) in [("Execute", 2, 3), ("Read", 7, 1)] {
        let (response, mut sender) =
            connection.start_call(method, vec![create_body(operations_tag).into()], 0).await;
        sender.send_data(Bytes::new(), true).unwrap();
        let status = tonic::Status::from_header_map(response.await.unwrap().headers()).unwrap();
        assert_eq!(status.code(), tonic::Code::InvalidArgument);

        let mut message = Vec::new();
        prost::encoding::bytes::encode(request_tag, &create_body(operations_tag), &mut message);
        let (response, sender) = connection.start_call("Multiplex", vec![message.into()], 0).await;
        let mut stream = RawStream { sender, body: response.await.unwrap().into_body(), unread: Vec::new() };
        let response = stream.receive_response().await;
        assert!(matches!(response, Response::Error(error) if error.code() == ErrorCode::InvalidArgument));
    }
    assert_peak_memory(&node, 256 * MIB);
}
