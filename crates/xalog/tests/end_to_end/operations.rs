//! Status, branch listings, maintenance, metrics, and what a node does when its files fail.

use std::{fs, io::Write};

use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::{Value, json};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use xalog_client::operation::{get, put, scan};
use xalog_proto::*;

use crate::support::*;

#[track_caller]
fn find_sample(metrics: &str, series: &str) -> f64 {
    let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("{series} is missing from {metrics}")).parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_every_node_and_fails_if_one_is_down() {
    let (node, mut other_node) = (TestNode::start(), TestNode::start());
    prepare_branch(&node.create_client(), "booking", vec![put("key", "value")]).await;
    let table = node.run_command(&["status"]).assert_success();
    let columns: Vec<Vec<&str>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    assert_eq!(
        columns[0],
        ["ENDPOINT", "STATE", "STORE_ID", "ACTIVE", "IN_DOUBT", "OLDEST", "LOG", "LIVE", "FREE"]
    );
    assert_eq!([columns[1][1], columns[1][3], columns[1][4]], ["serving", "0", "1"]);
    node.run_command(&["status", "--store-id", columns[1][2]]).assert_success();
    node.run_command(&["status", "--store-id", &"0".repeat(32)]).assert_failure(8, "not serving");

    other_node.process.kill().unwrap();
    let endpoints = format!("{}, {}", node.process.get_endpoint(), other_node.process.get_endpoint());
    let result = node.run_command(&["status", "--json", "--endpoints", &endpoints]);
    let nodes: Value = serde_json::from_str(&result.stdout).unwrap();
    assert_eq!((&nodes[0]["in_doubt_branches"], &nodes[1]["state"]), (&json!(1), &json!("unreachable")));
    result.assert_failure(6, "1 of 2 nodes");
    let file_content = format!("\u{feff}{}\r\n", endpoints.replace(',', "\r\n\r\n"));
    node.run_command(&["status", "--endpoints", &file_content]).assert_failure(6, "1 of 2 nodes");
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_shows_who_holds_and_who_waits() {
    let node = TestNode::start();
    let client = node.create_client();
    prepare_branch(&client, "holder", vec![put("slot\x1b", "value"), scan("a", "b", 0)]).await;
    let request = create_execute("waiter", vec![get("slot\x1b")], Completion::Unspecified);
    let _waiter = client.execute(ExecuteRequest { lock_timeout_ms: Some(u32::MAX), ..request });
    let find_branch = |xid: &str| {
        let listing = node.run_command(&["branches", "--json"]).parse_json();
        listing["branches"]
            .as_array()
            .unwrap()
            .iter()
            .find(|branch| branch["xid"] == xid)
            .cloned()
            .unwrap_or_default()
    };
    wait_until("the request waits", async || find_branch("1:waiter:")["awaited_key"] == "slot\x1b").await;
    let holder = find_branch("1:holder:");
    let expected_locks = json!([
        { "access": "put", "key": "slot\x1b", "waiter_count": 1 },
        { "access": "shared", "start_key": "a", "end_key": "b", "waiter_count": 0 },
    ]);
    assert_eq!((&holder["state"], &holder["locks"]), (&json!("prepared"), &expected_locks));
    assert!(holder["client"].as_str().unwrap().starts_with("127.0.0.1:"));
    let table = node.run_command(&["branches"]).assert_success();
    assert!(table.contains(r"put slot\u{1b}, shared [a..b)") && !table.contains('\x1b'), "{table}");
    assert_eq!(node.run_command(&["branches", "--json", "--limit", "1"]).parse_json()["is_truncated"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_and_clean_run_on_demand_and_keep_an_in_doubt_branch() {
    let mut node = TestNode::start_with(&["--segment-size", "1MiB"]);
    let client = node.create_client();
    prepare_branch(&client, "in-doubt", vec![put("held", "value")]).await;
    let status = node.run_command(&["checkpoint", "--json"]).parse_json();
    assert!(status["checkpoints_total"].as_u64().unwrap() >= 1, "{status}");
    for _ in 0..100 {
        try_put(&client, "overwritten", vec![1; 100_000]).await.unwrap();
    }
    let status = node.run_command(&["clean", "--json"]).parse_json();
    assert!(status["cleaned_segments_total"].as_u64().unwrap() >= 5, "{status}");
    let client = node.crash_and_restart();
    client.commit(create_commit("in-doubt")).await.unwrap();
    assert_eq!(try_get(&client, "held").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn metrics_count_what_happened_and_match_the_documents() {
    let node = TestNode::start_with(&METRICS_ARGUMENTS);
    let client = node.create_client();
    prepare_branch(&client, "holder", vec![put("key", "value")]).await;
    try_put(&client, "other", "value").await.unwrap();
    assert_refused(try_get(&client, "key").await, ErrorCode::LockConflict);
    let metrics = get_http(&node.process, "/metrics");
    for (series, expected) in [
        ("xalog_serving", 1.0),
        ("xalog_in_doubt_branches", 1.0),
        ("xalog_committed_branches_total", 1.0),
        ("xalog_lock_conflicts_total", 1.0),
        (r#"xalog_request_errors_total{code="LOCK_CONFLICT"}"#, 1.0),
        (r#"xalog_request_duration_seconds_count{call="Execute"}"#, 2.0),
        (r#"xalog_request_duration_seconds_bucket{le="+Inf",call="Execute"}"#, 2.0),
    ] {
        assert_eq!(find_sample(&metrics, series), expected, "{series}");
    }
    assert!(find_sample(&metrics, "xalog_sync_duration_seconds_count") >= 2.0);

    // Only the members of a group export the metrics of elections.
    let mut group = group::TestGroup::create(3);
    group.members[0].serve_arguments.extend(METRICS_ARGUMENTS.map(String::from));
    group.start_members().await;
    let metrics = metrics + &get_http(&group.members[0], "/metrics");
    let names: Vec<&str> =
        metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()).collect();
    for name in &names {
        assert!(
            include_str!("../../../../docs/metrics.md").contains(&format!("`{name}")),
            "{name} is not documented"
        );
    }
    let words = include_str!("../../../../deploy/alerts.yml")
        .split(|character: char| character != '_' && !character.is_alphanumeric());
    // The tests of their reloads check the metrics that need TLS.
    let needs_tls = |word: &str| word.starts_with("xalog_tls_") || word.starts_with("xalog_access_rules_");
    for word in words.filter(|word| word.starts_with("xalog_") && !needs_tls(word)) {
        let is_sample = |line: &str| line.split(['{', ' ']).next() == Some(word);
        assert!(metrics.lines().any(is_sample), "an alert uses the unknown metric {word}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_report_the_oldest_active_branch_and_retained_outcomes() {
    let node = TestNode::start_with(&[&METRICS_ARGUMENTS[..], &["--segment-size=64KiB"]].concat());
    let client = node.create_client();
    let get_metric = |name| find_sample(&get_http(&node.process, "/metrics"), name);
    let [mut older, mut newer] = ["older", "newer"].map(|name| create_branch(&client, name));
    older.execute(vec![xalog_client::operation::put("a", "")]).await.unwrap();
    let start_time = std::time::Instant::now();
    for _ in 0..100 {
        try_put(&client, "key", vec![0; 4096]).await.unwrap();
    }
    newer.execute(vec![xalog_client::operation::put("b", "")]).await.unwrap();
    let min_age = start_time.elapsed().as_secs_f64();
    assert!(get_metric("xalog_oldest_active_age_seconds") >= min_age);
    for branch in [&mut older, &mut newer] {
        branch.rollback().await.unwrap();
    }
    assert_eq!(get_metric("xalog_oldest_active_age_seconds"), 0.0);

    node.run_command(&["clean"]).assert_success();
    let outcome_bytes = get_metric("xalog_retained_outcome_bytes");
    assert!((1000.0..20_000.0).contains(&outcome_bytes), "{outcome_bytes}");
    let request = xalog_proto::ReleaseOutcomesRequest {
        format_id: 1,
        start_id: "a".into(),
        end_id: "z".into(),
        ..Default::default()
    };
    client.release_outcomes(request).await.unwrap();
    assert_eq!(get_metric("xalog_retained_outcome_bytes"), 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn health_status_and_metrics_answer_during_recovery_and_requests_wait_for_it() {
    let mut node = TestNode::start_with(&METRICS_ARGUMENTS);
    try_put(&node.create_client(), "key", "value").await.unwrap();
    node.run_command(&["checkpoint"]).assert_success();
    node.process.kill().unwrap();
    // Recovery blocks in opening this FIFO until it has a writer, and then finds no valid checkpoint.
    let checkpoint_path = node.process.data_directory.join("index/checkpoint");
    fs::remove_file(&checkpoint_path).unwrap();
    mkfifoat(CWD, &checkpoint_path, Mode::RWXU).unwrap();
    node.process.start().unwrap();
    assert!(node.process.stop().unwrap().success(), "SIGTERM must interrupt recovery");

    let client = node.crash_and_restart();
    let response = client.read(create_get("key", LONG_TIMEOUT));
    assert!(get_http(&node.process, "/health").starts_with("HTTP/1.0 503"));
    assert_eq!(find_sample(&get_http(&node.process, "/metrics"), "xalog_serving"), 0.0);
    let result = node.run_command(&["status"]);
    assert!(result.exit_code == Some(5) && result.stdout.contains("recovering"), "{result:?}");
    let channel =
        build_client_options().build_transport(&node.process.get_endpoint()).unwrap().connect_lazy();
    let mut changes =
        HealthClient::new(channel).watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);

    drop(fs::File::create(&checkpoint_path).unwrap());
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::Serving);
    assert_eq!(response.await.unwrap().results[0].value(), b"value");
    assert!(get_http(&node.process, "/health").starts_with("HTTP/1.0 200"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_store_is_not_healthy() {
    let node = TestNode::start_with(&METRICS_ARGUMENTS);
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let known_point =
        client.get_history_point().map(|point| HistoryPoint { synced_position: 1 << 40, ..point });
    assert_refused(
        client.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await,
        ErrorCode::StaleStore,
    );
    assert!(get_http(&node.process, "/health").ends_with("stale\n"));
    assert_eq!(find_sample(&get_http(&node.process, "/metrics"), "xalog_stale"), 1.0);
    node.run_command(&["status"]).assert_failure(8, "not serving");
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_the_index_of_a_running_node_is_repaired_in_the_same_process() {
    let mut node = TestNode::start();
    let client = node.create_client();
    let operations = (0..50_000).map(|index| put(format!("row/{index}"), index.to_string())).collect();
    create_branch(&client, "load").execute_and_commit(operations).await.unwrap();
    prepare_branch(&client, "in-doubt", vec![put("held", "value")]).await;
    node.run_command(&["checkpoint"]).assert_success();
    let client = node.crash_and_restart();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let incarnation = client.get_history_point().unwrap().incarnation;
    let entries = fs::read_dir(node.process.data_directory.join("index")).unwrap().map(Result::unwrap);
    for entry in
        entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "table"))
    {
        let zeros = vec![0; entry.metadata().unwrap().len() as usize];
        fs::File::options().write(true).open(entry.path()).unwrap().write_all(&zeros).unwrap();
    }
    wait_until("the index is rebuilt", async || match try_get(&client, "row/25000").await {
        Ok(value) => value.unwrap() == "25000" || panic!("the value is wrong"),
        Err(error) => !error.is_retryable() && panic!("{error}"),
    })
    .await;
    assert_eq!(client.get_history_point().unwrap().incarnation, incarnation);
    assert_eq!(list_in_doubt(&client).await, ["in-doubt"]);
    node.process.check_process().unwrap();
}

#[tokio::test]
async fn a_failed_write_ends_the_process_with_an_error() {
    let mut node = TestNode::start_with(&["--segment-size", "1MiB"]);
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fs::rename(&node.process.data_directory, node.directory.path().join("moved")).unwrap();
    let client = client.with_request_timeout(std::time::Duration::from_secs(1));
    let mut exit_status = None;
    wait_until("the node needs a new file", async || {
        let _ = try_put(&client, "key", vec![1; 500_000]).await;
        exit_status = node.process.poll_exit().unwrap();
        exit_status.is_some()
    })
    .await;
    assert_eq!(exit_status.unwrap().code(), Some(1));
    assert!(
        node.process.read_log_tail().contains("the node failed: cannot"),
        "{}",
        node.process.read_log_tail()
    );
}
