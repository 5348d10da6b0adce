//! The sizing rule of `docs/deployment.md`, on a real process.

use std::{
    fs::{self, File},
    io::Read,
};

use futures::{StreamExt, future::join_all, stream};
use xalog_client::{Client, operation::*};
use xalog_launcher::{cluster::LocalNode, process::ProcessUsage};
use xalog_proto::{Completion, ErrorCode, ExecuteRequest};

use crate::{
    fixture::*,
    support::{group::TestGroup, *},
    tracer::Tracer,
};

const CACHE_SIZE: usize = 16 * MIB;
const BRANCH_MEMORY: usize = 16 * MIB;
const MAX_RESIDENT_BYTES: usize = CACHE_SIZE + BRANCH_MEMORY * 5 / 4 + 256 * MIB;
const BRANCH_COUNT: usize = 2000;
const ROWS_PER_BRANCH: usize = 100;
const KEY_LENGTH: usize = 2000;

fn list_keys(branch_index: usize) -> impl Iterator<Item = String> {
    (0..ROWS_PER_BRANCH)
        .map(move |row_index| format!("{:.>KEY_LENGTH$}", branch_index * ROWS_PER_BRANCH + row_index))
}

/// Long keys with empty values are the worst case: each byte of the log is also one of a memtable.
#[tokio::test]
async fn loading_and_cleaning_rows_that_are_all_key_stays_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let node = TestNode::start_with(&[
        &format!("--cache-size={CACHE_SIZE}"),
        &format!("--branch-memory={BRANCH_MEMORY}"),
    ]);
    let client = node.create_client();
    let put_rows = |index| commit_with_retries(&client, list_keys(index).map(|key| put(key, "")).collect());
    stream::iter(0..BRANCH_COUNT).for_each_concurrent(16, put_rows).await;
    let delete_rows = |index| commit_with_retries(&client, list_keys(index).step_by(5).map(delete).collect());
    stream::iter(0..BRANCH_COUNT).for_each_concurrent(16, delete_rows).await;
    node.clean_log().await;

    let kept_row_count = BRANCH_COUNT * ROWS_PER_BRANCH * 4 / 5;
    assert!(node.get_metric("cleaner_written_bytes_total").await > kept_row_count * KEY_LENGTH / 2);
    let mut row_count = 0;
    visit_rows(&client, "", "~", |_, _| row_count += 1).await.unwrap();
    assert_eq!(row_count, kept_row_count);
    node.print_peak_memory("long keys");
    assert_peak_memory(&node, MAX_RESIDENT_BYTES);
}

pub fn assert_peak_memory(node: &TestNode, max_bytes: usize) {
    assert_process_memory(&node.process, max_bytes);
}

fn assert_process_memory(process: &LocalNode, max_bytes: usize) {
    let peak_bytes =
        ProcessUsage::measure(process.get_process_id().unwrap()).unwrap().peak_resident_bytes as usize;
    assert!(peak_bytes <= max_bytes, "{peak_bytes} bytes were resident, expected at most {max_bytes}");
}

/// Returns a node with the default branch memory, and its sizing rule.
fn start_node_with_small_cache() -> (TestNode, usize) {
    (TestNode::start_with(&[&format!("--cache-size={CACHE_SIZE}")]), CACHE_SIZE + (640 + 256) * MIB)
}

/// Returns false once the branch memory is full.
async fn try_start_branch(client: &Client, request: ExecuteRequest) -> bool {
    let result = client.execute(ExecuteRequest { branch_timeout_ms: Some(u32::MAX), ..request }).await;
    result.is_ok() || !assert_refused(result, ErrorCode::Overloaded).message.contains("branch memory")
}

#[tokio::test]
async fn filling_the_branch_memory_with_locks_stays_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_node_with_small_cache();
    let client = node.create_client();
    for index in 0.. {
        let operations = (0..2000).map(|key_index| delete(format!("{index:06}{key_index:06}"))).collect();
        if !try_start_branch(&client, create_execute(&index.to_string(), operations, Completion::Unspecified))
            .await
        {
            break;
        }
    }
    assert_peak_memory(&node, max_bytes);
}

async fn try_prepare_with_context(client: &Client, index: usize) -> bool {
    let request = create_execute(&index.to_string(), vec![put(index.to_string(), "")], Completion::Prepare);
    try_start_branch(client, ExecuteRequest { coordinator_context: vec![index as u8; 4096], ..request }).await
}

async fn fill_with_prepared_branches(client: &Client) {
    let prepare = |index| try_prepare_with_context(client, index);
    stream::iter(0..).map(prepare).buffer_unordered(1000).all(async |has_memory| has_memory).await;
}

#[tokio::test]
async fn backups_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (node, max_bytes) = start_node_with_small_cache();
    fill_with_prepared_branches(&node.create_client()).await;
    node.run_command(&["checkpoint", "--timeout=120s"]).assert_success();
    let back_up = || {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_str().unwrap();
        node.run_command(&["backup", "--timeout=120s", "--backup-directory", path]).assert_success();
        assert!(directory.path().join("index/checkpoint").metadata().unwrap().len() > 40_000 * 4096);
    };
    std::thread::scope(|scope| [(); 3].map(|()| scope.spawn(back_up)).map(|thread| thread.join().unwrap()));
    assert_peak_memory(&node, max_bytes);
}

#[tokio::test]
async fn a_follower_receives_a_checkpoint_of_several_chunks() {
    let group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    let prepare = async |index| assert!(try_prepare_with_context(&client, index).await);
    stream::iter(0..1200).for_each_concurrent(32, prepare).await;
    group.run_command(0, &["checkpoint"]).assert_success();
    let read_checkpoint =
        |process: &LocalNode| fs::read(process.data_directory.join("index/checkpoint")).ok();
    assert!(read_checkpoint(&group.members[0]).unwrap().len() > 4 * MIB);
    let is_replicated = async || read_checkpoint(&group.members[1]) == read_checkpoint(&group.members[0]);
    wait_until("the follower has the leader's checkpoint", is_replicated).await;
}

#[tokio::test]
async fn a_follower_with_as_many_in_doubt_branches_as_fit_stays_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (mut node, max_bytes) = start_node_with_small_cache();
    fill_with_prepared_branches(&node.create_client()).await;
    node.run_command(&["checkpoint", "--timeout=120s"]).assert_success();
    node.process.stop().unwrap();
    let mut group = TestGroup::create(3);
    group.members[0].data_directory = node.process.data_directory.clone();
    group
        .members
        .iter_mut()
        .for_each(|member| member.serve_arguments.push(format!("--cache-size={CACHE_SIZE}")));
    group.start_members().await;
    let read_header = |member: &LocalNode| {
        let mut bytes = [0; 64];
        File::open(member.data_directory.join("index/checkpoint"))
            .and_then(|mut file| file.read_exact(&mut bytes))
            .ok()
            .map(|()| bytes)
    };
    let first_header = read_header(&group.members[0]);
    // Without a new record, the next checkpoint can equal the first.
    create_branch(&group.connect_to_leader().await, "0").commit().await.unwrap();
    wait_until("the followers have a second checkpoint", async || {
        let headers: Vec<_> = group.members.iter().map(read_header).collect();
        let leader = group.wait_for_leader().await;
        if headers[leader] == first_header {
            group.run_command(leader, &["checkpoint", "--timeout=120s"]);
        }
        headers.iter().all(|header| *header != first_header)
    })
    .await;
    group.members.iter().for_each(|member| assert_process_memory(member, max_bytes));

    // The successor has no replay of so large a checkpoint.
    let leader = group.wait_for_leader().await;
    group.wait_until_redundant().await;
    group.members[leader].kill().unwrap();
    create_branch(&group.connect_to_leader().await, "1").commit().await.unwrap();
    assert_process_memory(&group.members[group.wait_for_leader().await], max_bytes);
}

#[tokio::test]
async fn checkpoints_of_as_many_in_doubt_branches_as_fit_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let (mut node, max_bytes) = start_node_with_small_cache();
    fill_with_prepared_branches(&node.create_client()).await;
    for _ in 0..2 {
        node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        node.run_command(&["checkpoint", "--timeout=120s"]).assert_success();
        assert_peak_memory(&node, max_bytes);
        node.crash_and_restart();
    }
}

#[tokio::test]
async fn large_values_that_wait_for_the_disk_stay_within_the_sizing_rule() {
    let _permit = acquire_large_test_permit().await;
    let mut node = TestNode::start_with(&["--cache-size=32MiB", "--branch-memory=128MiB", "--threads=4"]);
    try_put(&node.create_client(), "large", vec![7; 8 * MIB]).await.unwrap();
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    // Every read misses the page cache, and then has its buffer filled for a while.
    let injections = [("preadv2", "error=EAGAIN"), ("pread64", "delay_exit=300ms")];
    let _tracer = Tracer::attach_with_injections(&node.process, &injections, &[]).await;
    let clients: Vec<_> = (0..4).map(|_| node.create_client()).collect();
    let read = async |index: usize| {
        let (client, name) = (&clients[index % 4], index.to_string());
        let operations = vec![if index < 32 { get("large") } else { scan("large", "m", 0) }];
        let result = client.execute(create_execute(&name, operations, Completion::Unspecified)).await;
        result.is_ok() || assert_refused(result, ErrorCode::Overloaded).message.is_empty()
    };
    assert!(join_all((0..64).map(read)).await.contains(&true));
    assert_peak_memory(&node, (32 + 160 + 256) * MIB);
}
