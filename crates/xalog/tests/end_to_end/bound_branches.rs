//! The end of an active branch whose client has disappeared.

use std::time::Duration;

use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::JoinHandle,
};
use xalog_client::{
    Client, ClientOptions,
    operation::{get, put},
};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::*;

/// Forwards one connection until the sender is dropped. The task then returns both sockets, still open.
async fn connect_through_proxy(node: &TestNode) -> (Client, oneshot::Sender<()>, JoinHandle<[TcpStream; 2]>) {
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), build_client_options()).unwrap();
    let mut node_socket = TcpStream::connect(node.process.get_endpoint()).await.unwrap();
    let (stop_sender, stop_receiver) = oneshot::channel();
    let proxy = tokio::spawn(async move {
        let mut client_socket = listener.accept().await.unwrap().0;
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut client_socket, &mut node_socket) => {}
            _ = stop_receiver => {}
        }
        [client_socket, node_socket]
    });
    (client, stop_sender, proxy)
}

#[tokio::test]
async fn a_closed_or_silent_connection_ends_only_its_bound_active_branches() {
    for is_silent in [false, true] {
        let node = TestNode::start();
        // Sends no pings, and is idle for longer than the silent client.
        let options = ClientOptions { keepalive_interval: LONG_TIMEOUT, ..build_client_options() };
        let idle_client = Client::new(&node.process.get_endpoint(), options).unwrap();
        let mut idle = create_branch(&idle_client, "idle").with_stream_binding();
        idle.execute(vec![put("idle", "1")]).await.unwrap();

        let (client, stop_sender, proxy) = connect_through_proxy(&node).await;
        let mut prepared = create_branch(&client, "prepared").with_stream_binding();
        prepared.execute(vec![put("prepared", "1")]).await.unwrap();
        prepared.prepare(Vec::new()).await.unwrap();
        create_branch(&client, "unbound").execute(vec![put("unbound", "1")]).await.unwrap();
        create_branch(&client, "bound").with_stream_binding().execute(vec![put("bound", "1")]).await.unwrap();
        drop(stop_sender);
        let _open_sockets = is_silent.then_some(proxy.await.unwrap());

        // Shorter than the branch timeout and than the time after which a silent connection is closed.
        let wait_timeout = Duration::from_secs(30);
        let observer = node.create_client();
        let is_free = async || matches!(try_get(&observer, "bound").await, Ok(None));
        tokio::time::timeout(wait_timeout, wait_until("the bound key is free", is_free)).await.unwrap();
        assert_refused(try_get(&observer, "unbound").await, ErrorCode::LockConflict);
        idle.prepare(Vec::new()).await.unwrap();
        assert_eq!(list_in_doubt(&observer).await, ["idle", "prepared"]);
    }
}

#[tokio::test]
async fn a_pause_of_the_node_keeps_bound_branches() {
    let node = TestNode::start();
    let mut branch = create_branch(&node.create_client(), "bound").with_stream_binding();
    branch.execute(vec![put("key", "1")]).await.unwrap();
    node.process.pause().unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    node.process.resume().unwrap();
    assert_eq!(branch.prepare(Vec::new()).await.unwrap(), BranchState::Prepared);
}

#[tokio::test]
async fn a_unary_call_cannot_bind_a_branch() {
    let node = TestNode::start();
    let request = create_execute("unary", vec![put("key", "1")], Completion::Unspecified);
    let mut client = ResourceManagerClient::new(node.connect_channel().await);
    let status = client.execute(ExecuteRequest { bind_to_stream: true, ..request }).await.unwrap_err();
    assert!(status.message().contains("bind_to_stream requires a Multiplex stream"), "{status}");
    assert_eq!(try_get(&node.create_client(), "key").await.unwrap(), None);
}

#[tokio::test]
async fn the_node_limits_the_branch_timeout() {
    let node = TestNode::start_with(&["--max-branch-timeout", "2s"]);
    let client = node.create_client();
    let mut branch = create_branch(&client, "long").with_branch_timeout(Duration::MAX);
    branch.execute(vec![put("key", "1")]).await.unwrap();
    wait_until("the key is free", async || try_get(&client, "key").await.is_ok()).await;
    assert_refused(branch.prepare(Vec::new()).await, ErrorCode::AlreadyDecided);
}

async fn read_and_commit_over_slow_link(value_length: usize, time_per_byte: Duration) {
    let node = TestNode::start();
    try_put(&node.create_client(), "document", vec![0; value_length]).await.unwrap();
    let endpoint = delaying_proxy::start_proxy(node.process.get_endpoint(), Duration::ZERO, time_per_byte);
    let client = Client::new(&endpoint, build_client_options()).unwrap();
    let mut branch = create_branch(&client, "reader").with_stream_binding();
    branch.execute(vec![get("document")]).await.expect("the branch is lost");
    branch.execute_and_commit(vec![put("total", "1")]).await.expect("the branch is lost");
}

/// The node's ping waits in the proxy for over 3 s, and the response is too small for a window update.
#[tokio::test]
async fn a_client_keeps_its_branch_while_a_large_response_crosses_a_slow_link() {
    read_and_commit_over_slow_link(3_900_000, Duration::from_micros(1)).await;
}

/// A frame of 256 KiB would take 10 s.
#[tokio::test]
async fn a_client_keeps_its_branch_on_a_link_of_25_kb_per_second() {
    read_and_commit_over_slow_link(600_000, Duration::from_micros(40)).await;
}
