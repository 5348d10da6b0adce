//! An import that learns too late whether a batch has committed does not write it again.

use std::{future::pending, sync::Arc};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use xalog_proto::{BranchState, GetBranchRequest};

use super::*;

const IMPORTED_VALUE: &str = "imported";

#[derive(Clone, Copy, PartialEq)]
enum ProxyState {
    BeforeCommit,
    /// No response reaches the client.
    Blocked,
    Repaired,
}

/// Forwards the first commit, and closes its connection without a response once `state` is `Repaired`.
async fn forward_connection(
    mut client: TcpStream,
    node_address: String,
    state: Arc<watch::Sender<ProxyState>>,
) -> std::io::Result<()> {
    let mut receiver = state.subscribe();
    let initial_state = *receiver.wait_for(|state| *state != ProxyState::Blocked).await.unwrap();
    let mut node = TcpStream::connect(node_address).await?;
    if initial_state == ProxyState::Repaired {
        return copy_bidirectional(&mut client, &mut node).await.map(drop);
    }
    let (mut requests, mut responses) = (Vec::new(), Vec::new());
    while !String::from_utf8_lossy(&requests).contains(IMPORTED_VALUE) {
        let offset = requests.len();
        let byte_count = tokio::select! {
            result = client.read_buf(&mut requests) => result?,
            result = node.read_buf(&mut responses) => result?,
        };
        if byte_count == 0 {
            return Ok(());
        }
        node.write_all(&requests[offset..]).await?;
        client.write_all(&std::mem::take(&mut responses)).await?;
    }
    state.send_replace(ProxyState::Blocked);
    let forward_requests = async {
        let _ = tokio::io::copy(&mut client, &mut node).await;
        pending().await
    };
    tokio::select! {
        () = forward_requests => {}
        _ = receiver.wait_for(|state| *state == ProxyState::Repaired) => {}
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_does_not_repeat_an_unanswered_commit_whose_outcome_has_expired() {
    let node = TestNode::start_with(&["--outcome-retention=1s"]);
    let (client, input) =
        (node.create_client(), write_input(&node, format!("key,value\nkey,{IMPORTED_VALUE}\n")));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    let state = Arc::new(watch::Sender::new(ProxyState::BeforeCommit));
    let (node_address, proxy_state) = (node.process.get_endpoint(), state.clone());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(forward_connection(stream, node_address.clone(), proxy_state.clone()));
        }
    });
    let import = tokio::task::spawn_blocking(move || {
        run_xalog(&["import", &input, "--connections=1", "--retry-timeout=1h", "--endpoint", &endpoint])
    });
    wait_until("the row is imported", async || matches!(try_get(&client, "key").await, Ok(Some(_)))).await;
    let update = vec![operation::put("key", "updated")];
    create_branch(&client, "update").execute_and_commit(update).await.unwrap();
    wait_until("a later outcome has expired", async || {
        let response = client.get_branch(GetBranchRequest { xid: Some(create_xid("update")) }).await;
        response.unwrap().state() == BranchState::Unspecified
    })
    .await;
    state.send_replace(ProxyState::Repaired);
    let result = import.await.unwrap();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("updated"));
    result.assert_failure(4, "may have expired");
}
