//! The slow-request log, `xalog top` and `/health` name the delay or the limit that a test injects.

use std::{
    fs, process,
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use rustix::fs::{Advice, fadvise};
use serde_json::{Value, json};
use tokio::time::sleep;
use xalog_client::{Client, ClientOptions, operation::*};
use xalog_launcher::cluster::LocalNode;
use xalog_proto::{Completion, ErrorCode, ExecuteRequest, OverloadLimit};

use crate::{
    fixture::*,
    support::{group::TestGroup, *},
    tracer::Tracer,
};

const DELAY: Duration = Duration::from_millis(400);
const INJECTED_DELAY: &str = "delay_enter=400ms";
/// Only injected delays exceed it, so that the noise of other tests does not exhaust the log's rate.
const SERVE_ARGUMENTS: [&str; 3] =
    ["--metrics-listen=127.0.0.1:0", "--log-format=json", "--slow-request-threshold=250ms"];
/// For how long `top` shows a conflict at least.
const MIN_WINDOW: Duration = Duration::from_secs(5);

fn list_events(process: &LocalNode, message: &str) -> Vec<Value> {
    let log = fs::read_to_string(&process.log_path).unwrap();
    let events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    events.filter(|event| event["message"] == message).collect()
}

/// Returns the line of the slow request whose `field` is `value`. The injected delay must be in `phase`, and the
/// `idle_phases` must have none of it. Any other may be long on a busy machine.
async fn assert_phase(
    process: &LocalNode,
    (field, value): (&str, String),
    phase: &str,
    idle_phases: &[&str],
) -> Value {
    let find_event = || list_events(process, "slow request").into_iter().find(|event| event[field] == value);
    wait_until("the request is logged", async || find_event().is_some()).await;
    let event = find_event().unwrap();
    let get_time = |phase: &str| event[format!("{phase}_ms")].as_f64().unwrap();
    assert!(get_time(phase) >= 200.0, "{event}");
    assert!(idle_phases.iter().all(|idle_phase| get_time(idle_phase) < get_time(phase) / 2.0), "{event}");
    let sum: f64 = ["queue", "lock", "read", "sync", "replication", "other"].map(get_time).iter().sum();
    assert!((sum - get_time("total")).abs() < 1.0, "{event}");
    event
}

fn select_branch(name: &str) -> (&'static str, String) {
    ("xid", create_xid(name).to_string())
}

fn create_named_client(endpoint: &str, application_name: &str) -> Client {
    let options = ClientOptions { application_name: Some(application_name.into()), ..build_client_options() };
    Client::new(endpoint, options).unwrap()
}

fn format_client_name(application_name: &str) -> String {
    let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap();
    format!("{}@{}/{application_name}", process::id(), host.trim())
}

async fn commit_put(client: &Client, name: &str, key: &[u8], value_length: usize) {
    let request = create_execute(name, vec![put(key, vec![1; value_length])], Completion::Commit);
    client.execute(ExecuteRequest { lock_timeout_ms: Some(60_000), ..request }).await.unwrap();
}

#[tokio::test]
async fn a_lock_wait_is_logged_with_its_key_and_blocker_as_data() {
    let node = TestNode::start_with(&SERVE_ARGUMENTS[2..]);
    let [holder, waiter] =
        ["bill\ning\x1b[2J", "booking"].map(|name| create_named_client(&node.process.get_endpoint(), name));
    let key = b"slot\n\x1b[2J\" lock_ms=0\xff";
    prepare_branch(&holder, "holder", vec![put(&key[..], "")]).await;
    let decide = async {
        wait_until("the request waits", async || node.get_metric("lock_waits_total").await > 0).await;
        sleep(DELAY).await;
        holder.commit(create_commit("holder")).await.unwrap();
    };
    tokio::join!(commit_put(&waiter, "waiter", key, 1), decide);
    let read_log = || fs::read_to_string(&node.process.log_path).unwrap();
    wait_until("the request is logged", async || read_log().contains(" key=")).await;
    let (log, holder_name) = (read_log(), format_client_name(r"bill\\ning\\u{1b}[2J"));
    let line = log.lines().find(|line| line.contains(" key=")).unwrap();
    for expected in [
        format!("call=Execute xid=\"{}\" client=127.0.0.1:", create_xid("waiter")),
        format!("client_name=\"{}\"", format_client_name("booking")),
        "queue_ms=0.0 ".into(),
        format!(
            r#"key="slot\n\x1b[2J\" lock_ms=0\xff" blocking_xid="{}" blocking_client="{holder_name}""#,
            create_xid("holder")
        ),
    ] {
        assert!(line.contains(&expected), "{expected} is not in {line}");
    }
    let lock_time = line.split(" lock_ms=").nth(1).unwrap().split(' ').next().unwrap();
    assert!(lock_time.parse::<f64>().unwrap() >= 400.0, "{line}");
    assert!(!node.run_command(&["top"]).assert_success().contains('\x1b') && !log.contains('\x1b'));
}

#[tokio::test]
async fn a_slow_disk_is_logged_as_sync_and_its_backlog_as_queue_and_in_health() {
    let node = TestNode::start_with(&SERVE_ARGUMENTS);
    let client = node.create_client();
    try_put(&client, "key", "value").await.unwrap();
    let tracer = Tracer::attach(&node, "fdatasync", INJECTED_DELAY).await;
    commit_put(&client, "synced", b"key", 1).await;
    assert_phase(&node.process, select_branch("synced"), "sync", &["queue", "lock", "read", "replication"])
        .await;
    drop(tracer);

    let tracer = Tracer::attach(&node, "fdatasync", "delay_enter=600s").await;
    let (mut writes, start_count) = (Vec::new(), node.get_metric("committed_branches_total").await);
    // Each write is in the log before the next is sent, so none waits in the queue.
    while !get_http(&node.process, "/health").contains("\nlimited by write_rate: the log has ") {
        let name = format!("large{}", writes.len());
        writes.push(client.execute(create_execute(
            &name,
            vec![put(&*name, vec![1; MIB / 2])],
            Completion::Commit,
        )));
        let is_logged =
            async || node.get_metric("committed_branches_total").await == start_count + writes.len();
        wait_until("the write is in the log", is_logged).await;
    }
    assert!(get_http(&node.process, "/metrics").contains("\nxalog_overload_limit{limit=\"write_rate\"} 1"));
    let request = ExecuteRequest {
        remaining_time_ms: Some(400),
        ..create_execute("queued", vec![put("key", "")], Completion::Commit)
    };
    assert_eq!(
        assert_refused(client.execute(request).await, ErrorCode::Overloaded).limit(),
        OverloadLimit::WriteRate
    );
    let event = assert_phase(
        &node.process,
        select_branch("queued"),
        "queue",
        &["lock", "read", "sync", "replication"],
    )
    .await;
    assert_eq!(event["error"], "OVERLOADED");
    drop(tracer);
    try_join_all(writes).await.unwrap();
}

#[tokio::test]
async fn a_slow_cache_miss_is_logged_as_a_read() {
    let mut node = TestNode::start_with(&SERVE_ARGUMENTS);
    commit_put(&node.create_client(), "load", b"key", MIB).await;
    node.create_admin_client().write_checkpoint().await.unwrap();
    let client = node.crash_and_restart();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    for path in node.list_files("log", "head-") {
        fadvise(fs::File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
    let _tracer = Tracer::attach(&node, "pread64,io_submit,io_uring_enter", INJECTED_DELAY).await;
    assert!(try_get(&client, "key").await.unwrap().is_some());
    assert_phase(&node.process, ("call", "Read".into()), "read", &["queue", "lock", "sync", "replication"])
        .await;
}

#[tokio::test]
async fn a_group_tells_slow_followers_from_the_slow_disk_of_its_leader() {
    let mut group = TestGroup::start_with(3, &SERVE_ARGUMENTS).await;
    let client = group.connect_to_leader().await;
    let delay_syncs =
        |index: usize| Tracer::attach_to_process(&group.members[index], "fdatasync", INJECTED_DELAY, &[]);
    let tracers = join_all([1, 2].map(delay_syncs)).await;
    commit_put(&client, "replicated", b"key", 1).await;
    assert_phase(
        &group.members[0],
        select_branch("replicated"),
        "replication",
        &["queue", "lock", "read", "sync"],
    )
    .await;
    drop(tracers);

    // A read waits for a follower to confirm the leadership.
    group.members[1..].iter().for_each(|member| member.pause().unwrap());
    let read = client.read(create_get("absent", Duration::ZERO));
    sleep(DELAY).await;
    group.members[1..].iter().for_each(|member| member.resume().unwrap());
    read.await.unwrap();
    assert_phase(
        &group.members[0],
        ("call", "Read".into()),
        "replication",
        &["queue", "lock", "read", "sync"],
    )
    .await;

    // Two followers would commit without the leader's sync.
    group.ensure_leader(0).await;
    group.members[2].kill().unwrap();
    let _tracer = Tracer::attach_to_process(&group.members[0], "fdatasync", INJECTED_DELAY, &[]).await;
    commit_put(&client, "synced", b"key", 1).await;
    assert_phase(
        &group.members[0],
        select_branch("synced"),
        "sync",
        &["queue", "lock", "read", "replication"],
    )
    .await;
}

#[tokio::test]
async fn every_slow_request_is_logged_or_counted_as_suppressed() {
    let node = TestNode::start_with(&[&SERVE_ARGUMENTS[..2], &["--slow-request-threshold=0s"]].concat());
    let client = node.create_client();
    join_all((0..1000).map(|_| try_get(&client, "key"))).await;
    // The clients' handshakes are requests too.
    let is_complete = async || {
        let slow_count =
            node.create_admin_client().get_status().await.unwrap().metrics["slow_requests_total"] as u64;
        let reports = list_events(&node.process, "further slow requests were not logged");
        let suppressed_count: u64 =
            reports.iter().map(|event| event["suppressed_count"].as_u64().unwrap()).sum();
        let line_count = list_events(&node.process, "slow request").len();
        assert!(slow_count >= 1000 && line_count <= 10 * (reports.len() + 2));
        suppressed_count + line_count as u64 == slow_count
    };
    wait_until("the log accounts for every request", is_complete).await;
}

#[tokio::test]
async fn health_names_a_limit_that_refuses_work() {
    let node = TestNode::start_with(&[&SERVE_ARGUMENTS[..], &["--branch-memory=1MiB"]].concat());
    let client = node.create_client();
    try_put(&client, "key", "").await.unwrap();
    assert!(get_http(&node.process, "/health").ends_with("\r\n\r\nserving\n"));
    let puts = Vec::from_iter((0..3).map(|index| put(format!("key{index}"), vec![1; MIB / 2])));
    let error = assert_refused(commit_operations(&client, puts).await, ErrorCode::Overloaded);
    let health = get_http(&node.process, "/health");
    assert!(
        health.contains(" 200 OK")
            && health.ends_with(&format!("serving\nlimited by branch_memory: {}\n", error.message)),
        "{health}"
    );
    assert_eq!(
        node.run_command(&["top", "--json"]).parse_json()["stores"][0]["limits"],
        json!({"branch_memory": error.message})
    );
}

#[tokio::test]
async fn top_ranks_the_keys_of_a_fleet_and_goes_on_without_a_store() {
    let (node, mut dead_node, paused_node) = (TestNode::start(), TestNode::start(), TestNode::start());
    let mut group = TestGroup::start().await;
    let [node_endpoint, dead_endpoint, paused_endpoint] =
        [&node, &dead_node, &paused_node].map(|node| node.process.get_endpoint());
    dead_node.process.kill().unwrap();
    paused_node.process.pause().unwrap();
    for endpoint in [&node_endpoint, &group.get_endpoint()] {
        prepare_branch(
            &create_named_client(endpoint, "billing"),
            "holder",
            vec![put("hot", ""), put("warm", "")],
        )
        .await;
    }
    // The name must survive the failover.
    group.members[0].kill().unwrap();
    let leader_index = group.wait_for_leader().await;
    let branches = group.run_command(leader_index, &["branches", "--json"]).parse_json();
    assert_eq!(branches["branches"][0]["client_name"], format_client_name("billing"));

    let [node_client, group_client] =
        [&node_endpoint, &group.get_endpoint()].map(|endpoint| create_named_client(endpoint, "booking"));
    // `top` finds the leader from a follower's address.
    let follower_endpoint = group.members[3 - leader_index].get_endpoint();
    let endpoints =
        [&dead_endpoint, &paused_endpoint, &node_endpoint, &follower_endpoint].map(String::as_str).join(",");
    let run_top = || {
        let result = run_xalog(&["top", "--endpoints", &endpoints, "--json"]);
        (serde_json::from_str::<Value>(&result.stdout).unwrap(), result)
    };
    // On a busy machine, the first conflicts can leave the window before `top` asks. Such an attempt is discarded
    // whatever it shows, and the next starts from an empty window.
    let mut attempt = None;
    wait_until("the conflicts and the report fit in one window", async || {
        if attempt.is_some() && run_top().0["keys"] != json!([]) {
            return false;
        }
        let start_time = Instant::now();
        for (client, key, count) in [(&node_client, "warm", 1), (&group_client, "hot", 100)] {
            for result in join_all((0..count).map(|_| try_get(client, key))).await {
                assert_eq!(
                    assert_refused(result, ErrorCode::LockConflict).holder.unwrap().client_name,
                    format_client_name("billing")
                );
            }
        }
        attempt = Some(run_top());
        start_time.elapsed() < MIN_WINDOW
    })
    .await;
    let (report, result) = attempt.unwrap();
    result.assert_failure(6, "no result from 2 of 4 stores");
    let create_key = |endpoint: &str, key: &str, conflict_count: u64| {
        json!({
            "endpoint": endpoint, "key": key, "conflict_count": conflict_count, "wait_count": 0, "wait_ms": 0.0,
            "blocking_xid": create_xid("holder").to_string(),
            "blocking_client": format_client_name("billing"), "waiting_client": format_client_name("booking"),
        })
    };
    assert_eq!(
        report["keys"],
        json!([create_key(&follower_endpoint, "hot", 100), create_key(&node_endpoint, "warm", 1)])
    );
    assert_eq!(
        [0, 1].map(|index| &report["unreachable"][index]["endpoint"]),
        [&dead_endpoint, &paused_endpoint].map(String::as_str)
    );
    let members = report["members"].as_array().unwrap();
    assert_eq!((members.len(), &members[0]["state"]), (4, &json!("unreachable")), "{report}");
    assert_eq!(members[0]["address"], group.members[0].get_endpoint());

    let text =
        run_xalog(&["top", "--endpoints", &endpoints, "--count=2", "--interval=100ms", "--timeout=300ms"])
            .stdout;
    assert_eq!(text.matches(&format!("\n{dead_endpoint}: ")).count(), 2, "{text}");
}

#[tokio::test]
async fn top_lists_a_follower_with_a_slow_disk_first() {
    let group = TestGroup::start().await;
    let client = group.connect_to_leader().await;
    let _tracer = Tracer::attach_to_process(&group.members[2], "fdatasync", INJECTED_DELAY, &[]).await;
    let writer = tokio::spawn(async move {
        loop {
            let _ = try_put(&client, "key", "value").await;
        }
    });
    let is_first = async || {
        let report = run_xalog(&["top", "--endpoints", &group.get_endpoint(), "--json", "--limit=1"]);
        let member = serde_json::from_str::<Value>(&report.stdout).unwrap()["members"][0].take();
        member["address"] == group.members[2].get_endpoint()
            && member["sync_delay_ms"].as_f64().unwrap() >= 100.0
    };
    wait_until("the slow follower is listed first", is_first).await;
    writer.abort();
}
