//! Connections that end before their first call.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn both_sides_name_the_cause_of_a_rejected_handshake() {
    let authority = Authority::generate();
    let valid = authority.issue_certificate("127.0.0.1");
    let expired = authority.issue_with_expiry("127.0.0.1", 2020);
    let other_name = authority.issue_certificate("other-node");
    let untrusted =
        TlsOptions { ca_pem: valid.ca_pem.clone(), ..Authority::generate().issue_certificate("127.0.0.1") };
    for (node_tls, client_tls, client_message, node_message) in [
        (&valid, &expired, "client's certificate: it has expired", "expired on Jan  1 00:00:00 2020"),
        (&expired, &valid, "expired on Jan  1 00:00:00 2020", "server's certificate: it has expired"),
        (&valid, &untrusted, "no authority in the server's CA file", "no authority in the server's CA file"),
        (&untrusted, &valid, "no authority in the client's CA file", "no authority in the client's CA file"),
        (&other_name, &valid, "not valid for name \"127.0.0.1\"", "does not name the host"),
    ] {
        let node = start_node(node_tls);
        for arguments in [&["get", "key"][..], &["checkpoint"], &["members"]] {
            run_with_tls(&node, client_tls, arguments).assert_failure(6, client_message);
        }
        wait_for_log_event(&node.process, "rejected a connection", node_message).await;
    }
    let node = start_node(&valid);
    node.run_command(&["get", "key"]).assert_failure(6, "does it require TLS?");
    // HTTP/2 discards the cause if it reads the alert before it has sent the call.
    wait_until("status names the cause", async || {
        node.run_command(&["status"]).stdout.contains("answered in TLS")
    })
    .await;
    wait_for_log_event(&node.process, "rejected a connection", "the client does not use TLS").await;
    let node = TestNode::start_with(&METRICS_ARGUMENTS);
    run_with_tls(&node, &valid, &["get", "key"]).assert_failure(6, "the server does not use TLS");
    wait_for_log_event(&node.process, "rejected a connection", "the client uses TLS").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_without_a_complete_preface_are_closed_and_others_stay_open() {
    let tls = Authority::generate().issue_certificate("127.0.0.1");
    let (tls_node, group) = (start_node(&tls), TestGroup::start_with(2, &[]).await);
    let client = create_client(&tls_node, Some(tls.clone()));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut branch = create_branch(&client, "holder");
    branch.execute_and_prepare(vec![operation::put("key", "value")], Vec::new()).await.unwrap();
    // It fails if its connection is closed.
    let pending_read = client.read(create_get("key", LONG_TIMEOUT));

    let metrics_address =
        list_log_events(&tls_node.process, "/metrics")[0]["address"].as_str().unwrap().into();
    let tls_address = tls_node.process.get_endpoint();
    let mut sockets: Vec<Box<dyn xalog_tls::Socket>> = Vec::new();
    for address in
        [&tls_address, &group.members[0].get_endpoint(), &group.members[1].get_endpoint(), &metrics_address]
    {
        for prefix in [&b""[..], b"PRI * HTTP", b"\x16\x03\x01", b"xalog app"] {
            let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
            tokio::io::AsyncWriteExt::write_all(&mut socket, prefix).await.unwrap();
            sockets.push(Box::new(socket));
        }
    }
    let socket = tokio::net::TcpStream::connect(&tls_address).await.unwrap();
    let context = xalog_tls::TlsContext::new(&tls).unwrap();
    sockets.push(xalog_tls::connect_handshake(socket, &tls_address, Some(&context)).await.unwrap());
    for (index, mut socket) in sockets.into_iter().enumerate() {
        // A reset closes it too.
        let result =
            tokio::time::timeout(LONG_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
        assert!(result.is_ok(), "connection {index} is still open");
    }
    branch.commit().await.unwrap();
    assert_eq!(pending_read.await.unwrap().results[0].value.as_deref(), Some(&b"value"[..]));
}
