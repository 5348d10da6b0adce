//! A stalled disk shows in a node's health, and a stalled reader of its log does not stall the node.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use xalog_client::Client;
use xalog_launcher::{cluster::LocalNode, process::spawn_dependent_child};

use super::*;

#[tokio::test]
async fn a_node_is_blocked_while_its_sync_does_not_return() {
    let node = TestNode::start_with(&METRICS_ARGUMENTS);
    let client = node.create_client();
    try_put(&client, "key", "value").await.unwrap();
    let tracer = Tracer::attach(&node, "fdatasync", "delay_enter=600s").await;
    // The writer thread syncs a batch of this size, so the thread that serves /health is not blocked.
    let write = client.execute(create_write("large", 0, MIB / 2));
    wait_until("the node is blocked", async || get_http(&node.process, "/health").ends_with("blocked\n"))
        .await;
    assert!(get_http(&node.process, "/metrics").contains("\nxalog_serving 0"));
    drop(tracer);
    write.await.unwrap();
    wait_until("the node serves", async || get_http(&node.process, "/health").ends_with("serving\n")).await;
}

#[tokio::test]
async fn a_node_serves_while_its_log_is_not_read_and_reports_the_dropped_lines() {
    let directory = create_directory();
    let data_argument = format!("--data-directory={}", directory.path().join("data").display());
    run_xalog(&["init", &data_argument]).assert_success();
    let mut command = Command::new(EXECUTABLE);
    command.args(["serve", &data_argument, "--listen=127.0.0.1:0", "--threads=1"]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = spawn_dependent_child(command).unwrap();
    let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let client = Client::new(first_line.rsplit(' ').next().unwrap(), build_client_options()).unwrap();
    // Each heuristic decision is logged. These exceed the pipe and the node's queue.
    let decide = async |index: usize| {
        let name = index.to_string();
        prepare_branch(&client, &name, vec![put(&*name, "")]).await;
        let request = CommitRequest { heuristic_reason: Some("x".repeat(1000)), ..create_commit(&name) };
        client.commit(request).await.unwrap();
    };
    stream::iter(0..4000).for_each_concurrent(100, decide).await;
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let find_report = move || lines.any(|line| line.unwrap().contains("log lines were dropped"));
    let has_report = tokio::time::timeout(LONG_TIMEOUT, tokio::task::spawn_blocking(find_report)).await;
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(has_report.unwrap().unwrap());
}

#[tokio::test]
async fn followers_report_their_free_space() {
    let mut group = group::TestGroup::create(3);
    group
        .members
        .iter_mut()
        .for_each(|member| member.serve_arguments.extend(METRICS_ARGUMENTS.map(String::from)));
    group.start_members().await;
    let has_metric =
        |process: &LocalNode| get_http(process, "/metrics").contains("\nxalog_volume_available_bytes ");
    wait_until("every member has the metric", async || group.members.iter().all(has_metric)).await;
}
