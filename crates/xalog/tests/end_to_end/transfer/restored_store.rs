//! An import does not succeed on a store that has lost the rows of one of its connections.

use std::sync::Arc;

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};

use super::*;

/// Stalls each connection until it has one of `permits`.
async fn run_proxy(listener: TcpListener, node_address: String, permits: Arc<Semaphore>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (node_address, permits) = (node_address.clone(), permits.clone());
        tokio::spawn(async move {
            let _permit = permits.acquire().await.unwrap();
            copy_bidirectional(&mut client, &mut TcpStream::connect(node_address).await?).await
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_wrote_nothing_before_a_restore_does_not_hide_the_loss() {
    let mut node = TestNode::start();
    let rows: String = (0..2100).map(|index| format!("row/{index:04},imported\n")).collect();
    let input = write_input(&node, format!("key,value\n{rows}"));
    let [backup, copy] = ["backup", "copy"].map(|name| get_path(&node, name));
    node.run_command(&["backup", "--backup-directory", &backup]).assert_success();
    run_xalog(&["restore", "--backup-directory", &backup, "--data-directory", &copy, "--accept-data-loss"])
        .assert_success();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (endpoint, permits) = (listener.local_addr().unwrap().to_string(), Arc::new(Semaphore::new(1)));
    tokio::spawn(run_proxy(listener, node.process.get_endpoint(), permits.clone()));
    let run_import = move || {
        run_xalog(&["import", &input, "--connections=2", "--retry-timeout=1h", "--endpoint", &endpoint])
    };
    let first_run = tokio::task::spawn_blocking(run_import.clone());
    // A connection writes its rows of the second chunk only after the response to its first commit.
    wait_until("one connection has written all of its rows", async || {
        node.run_command(&["scan"]).assert_success().contains("row/2")
    })
    .await;

    node.process.data_directory = copy.into();
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    permits.add_permits(100);
    let expected_message = "resumes only on a store that has its earlier work";
    first_run.await.unwrap().assert_failure(8, expected_message);
    run_import().assert_failure(8, expected_message);
}
