//! Starting and stopping a node.

use std::{fs, path::Path};

use xalog_client::operation::put;
use xalog_proto::ErrorCode;

use crate::support::{group::TestGroup, *};

fn run_serve(data_directory: &Path, arguments: &[&str]) -> CommandResult {
    let data_directory = data_directory.to_str().unwrap();
    run_xalog(
        &[&["serve", "--data-directory", data_directory, "--listen", "127.0.0.1:0"], arguments].concat(),
    )
}

#[test]
fn serve_refuses_a_directory_without_a_store_and_creates_nothing() {
    let directory = create_directory();
    run_serve(directory.path(), &[]).assert_failure(1, "holds no store");
    run_serve(&directory.path().join("missing"), &[]).assert_failure(1, "holds no store");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_directory_in_use_is_refused_and_its_node_is_undisturbed() {
    let node = TestNode::start();
    let client = node.create_client();
    try_put(&client, "key", "before").await.unwrap();
    run_serve(&node.process.data_directory, &[]).assert_failure(1, "in use");
    try_put(&client, "key", "after").await.unwrap();
}

#[tokio::test]
async fn init_never_replaces_a_store() {
    let mut node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    node.process.kill().unwrap();
    run_xalog(&["init", "--data-directory", node.process.data_directory.to_str().unwrap()])
        .assert_failure(1, "already");
    assert_eq!(try_get(&node.crash_and_restart(), "key").await.unwrap().as_deref(), Some("value"));
}

#[test]
fn serve_refuses_a_newer_format() {
    let mut node = TestNode::start();
    node.process.kill().unwrap();
    let path = node.process.data_directory.join("log").join(xalog_log::IDENTITY_FILE_NAME);
    let mut identity = fs::read(&path).unwrap();
    identity[8..12].copy_from_slice(&(xalog_log::format::FORMAT_VERSION + 1).to_le_bytes());
    let (content, checksum) = identity.split_last_chunk_mut::<4>().unwrap();
    *checksum = crc32c::crc32c(content).to_le_bytes();
    fs::write(&path, identity).unwrap();
    run_serve(&node.process.data_directory, &[]).assert_failure(1, "newer than the supported version");
}

#[test]
fn invalid_flags_are_refused_with_their_name() {
    let directory = create_directory();
    for (flag, value) in [
        ("--segment-size", "4 parsecs"),
        ("--segment-size", "4"),
        ("--threads", "0"),
        ("--sync-interval", "2s"),
    ] {
        run_serve(directory.path(), &[flag, value]).assert_failure(2, flag);
    }
    let data_directory = directory.path().to_str().unwrap();
    run_xalog(&["serve", "--data-directory", data_directory, "--listen", "7420"])
        .assert_failure(2, "--listen");
}

/// systemd restarts a process after status 1, but not after 2 or 8.
#[test]
fn transient_startup_failures_exit_with_status_1() {
    let node = TestNode::start();
    // DNS cannot encode a label of more than 63 bytes, so the lookup fails without a query.
    let unknown_host = format!("{}.invalid:0", "a".repeat(64));
    let missing_file = node.directory.path().join("missing.pem");
    let missing_tls_files =
        ["certificate", "key", "ca"].map(|name| format!("--tls-{name}={}", missing_file.display()));
    let directory = create_directory();
    let run_server = |data_directory: &Path, listen: &str, flags: &[&str]| {
        run_xalog(
            &[&["serve", "--data-directory", data_directory.to_str().unwrap(), "--listen", listen], flags]
                .concat(),
        )
    };
    run_server(&node.process.data_directory, "127.0.0.1:0", &[]).assert_failure(1, "in use");
    for (listen, flags, expected_message) in [
        (&unknown_host[..], &[][..], "cannot resolve --listen"),
        (&unknown_host, &["--log-format=json"], r#""message":"cannot resolve --listen"#),
        ("127.0.0.1:0", &["--metrics-listen", &unknown_host], "cannot resolve --metrics-listen"),
        (&node.process.get_endpoint(), &[], "cannot listen"),
        ("127.0.0.1:0", &missing_tls_files.each_ref().map(String::as_str), "cannot read --tls-certificate"),
    ] {
        run_server(directory.path(), listen, flags).assert_failure(1, expected_message);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_member_waits_for_a_peer_whose_replies_are_undecodable() {
    let mut group = TestGroup::start_with(2, &[]).await;
    try_put(&group.create_client(), "key", "value").await.unwrap();
    group.members[0].kill().unwrap();
    group.members[1].kill().unwrap();
    let listener = tokio::net::TcpListener::bind(group.members[1].get_endpoint()).await.unwrap();
    let faulty_peer = tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            // The preface, and an empty frame, which is no valid reply.
            let _ = tokio::io::AsyncWriteExt::write_all(&mut socket, b"elect xalog 1  \n\0\0\0\0").await;
            let _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
        }
    });
    group.members[0].start().unwrap();
    wait_until("the node reports the reply", async || {
        group.run_command(0, &["members"]).stdout.contains("undecodable reply")
    })
    .await;
    faulty_peer.abort();
    faulty_peer.await.unwrap_err();
    group.members[1].start().unwrap();
    assert_eq!(try_get(&group.create_client(), "key").await.unwrap().as_deref(), Some("value"));
}

#[test]
fn listening_beyond_loopback_needs_tls_or_consent() {
    let directory = create_directory();
    let serve = ["serve", "--data-directory", directory.path().to_str().unwrap(), "--listen", "0.0.0.0:0"];
    run_xalog(&serve).assert_failure(2, "--allow-insecure");
    run_serve(directory.path(), &["--metrics-listen", "0.0.0.0:0"]).assert_failure(2, "--allow-insecure");
    run_xalog(&[&serve[..], &["--allow-insecure", "--allow-unsafe-file-system"]].concat())
        .assert_failure(1, "holds no store");
}

#[tokio::test]
async fn sigterm_stops_the_node_despite_waiters_and_decides_nothing() {
    let mut node = TestNode::start();
    let client = node.create_client();
    prepare_branch(&client, "in-doubt", vec![put("key", "value")]).await;
    let waiter = client.read(create_get("key", LONG_TIMEOUT * 10));
    create_branch(&client, "active").execute(vec![put("other", "value")]).await.unwrap();
    assert!(node.process.stop().unwrap().success());
    assert!(waiter.await.unwrap_err().is_retryable());

    let client = node.crash_and_restart();
    assert_eq!(list_in_doubt(&client).await, ["in-doubt"]);
    assert_refused(try_get(&client, "key").await, ErrorCode::LockConflict);
    assert_eq!(try_get(&client, "other").await.unwrap(), None);
}

#[tokio::test]
async fn json_logs_have_one_object_on_each_line() {
    let mut node = TestNode::start_with(&["--log-format", "json"]);
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let refusal = run_serve(&node.process.data_directory, &["--log-format", "json"]).stderr;
    node.process.stop().unwrap();
    let log = fs::read_to_string(&node.process.log_path).unwrap() + &refusal;
    let events: Vec<serde_json::Value> =
        log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        events.iter().any(|event| event["message"] == "serving" && event["in_doubt_count"] == 0),
        "{log}"
    );
    assert_eq!(events.last().unwrap()["level"], "ERROR");
}
