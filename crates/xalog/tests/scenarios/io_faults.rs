//! One failed sync, failed write or short write in a real process, followed by power loss.

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use xalog_client::{Client, operation::*};
use xalog_log::{
    IDENTITY_FILE_NAME, Identity, MANIFEST_FILE_NAME, Manifest, SegmentId,
    batch::{BLOCK_SIZE, BatchHeader, SegmentTag},
    metadata_file,
};
use xalog_proto::ErrorCode;

use crate::{fixture::*, support::*, tracer::Tracer};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Prepare,
    Commit,
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// This call, counted from 1 in each thread, fails with EIO and has no effect.
    Error(&'static str, usize),
    /// The kernel writes only the first sector of a write. The next write succeeds.
    ShortWrite,
}

fn limit_file_size(node: &TestNode, size: Option<u64>) {
    let process_id = Pid::from_raw(node.get_process_id() as i32);
    prlimit(process_id, Resource::Fsize, Rlimit { current: size, maximum: None }).unwrap();
}

/// Returns the end of the first segment's batches, once the last is a marker and the manifest records its position.
async fn wait_for_idle_log(node: &TestNode) -> u64 {
    let path = &node.list_files("log", "head-")[0];
    let find_end = || {
        let read_file = |name| fs::read(path.with_file_name(name)).unwrap();
        let identity: Identity = metadata_file::decode(&read_file(IDENTITY_FILE_NAME), path).unwrap();
        let manifest: Manifest = metadata_file::decode(&read_file(MANIFEST_FILE_NAME), path).unwrap();
        let (bytes, tag) =
            (fs::read(path).unwrap(), SegmentTag::new(identity.salt, SegmentId::from_head_number(0)));
        let parse_header = |offset| Some((offset, BatchHeader::parse(&bytes[offset..], tag, offset as u32)?));
        let (offset, header) = (0..bytes.len()).step_by(BLOCK_SIZE).rev().find_map(parse_header)?;
        let is_idle = header.body_length == 0 && header.first_sequence == manifest.synced_sequence + 1;
        is_idle.then_some((offset + BLOCK_SIZE) as u64)
    };
    wait_until("the log is idle", async || find_end().is_some()).await;
    find_end().unwrap()
}

async fn run_step(node: &TestNode, client: &Client, step: Step) -> bool {
    match step {
        Step::Prepare => {
            let operations = create_puts(&create_rows("x/", 3, 5000));
            create_branch(client, "x").execute_and_prepare(operations, Vec::new()).await.is_ok()
        }
        Step::Commit => client.commit(create_commit("x")).await.is_ok(),
        Step::Checkpoint => node.create_admin_client().write_checkpoint().await.is_ok(),
    }
}

async fn inject_fault(step: Step, fault: Fault) {
    println!("{fault:?} during {step:?}");
    let mut node = VolumeNode::start(256 * MIB, &[]);
    let client = node.connect_fail_fast_client().await;
    node.create_admin_client().write_checkpoint().await.unwrap();
    let mut expected = create_rows("old", 1000, 100);
    commit_operations(&client, create_puts(&expected)).await.unwrap();
    if step != Step::Prepare {
        assert!(run_step(&node, &client, Step::Prepare).await);
    }
    let log_end = wait_for_idle_log(&node).await;
    let (is_acknowledged, tracer);
    if let Fault::Error(system_call, call_number) = fault {
        tracer = Tracer::attach(&node, system_call, &format!("error=EIO:when={call_number}")).await;
        is_acknowledged = run_step(&node, &client, step).await;
        assert!(!is_acknowledged, "{}", tracer.read_trace());
    } else {
        // A write that crosses RLIMIT_FSIZE is short. The limit is lifted while that call is delayed.
        tracer = Tracer::attach(&node, "pwrite64", "delay_exit=2s:when=1").await;
        limit_file_size(&node, Some(if step == Step::Checkpoint { 512 } else { log_end + 512 }));
        let lift_limit = async {
            wait_until("a write is short", async || tracer.read_trace().contains("= 512")).await;
            limit_file_size(&node, None);
        };
        (is_acknowledged, ()) = tokio::join!(run_step(&node, &client, step), lift_limit);
    }
    drop(tracer);
    let later_names = create_names("later", 20);
    let mut later_results = Vec::new();
    for name in &later_names {
        later_results
            .push(create_branch(&client, name).execute_and_commit(vec![put(&**name, &**name)]).await);
    }
    if fault != Fault::ShortWrite {
        wait_until("the node exits", async || {
            node.process.poll_exit().unwrap().inspect(|status| assert_eq!(status.code(), Some(1))).is_some()
        })
        .await;
        assert!(node.process.read_log_tail().contains("Input/output error"));
        assert!(step == Step::Checkpoint || later_results.iter().all(Result::is_err));
    }

    let client = node.lose_power_and_restart();
    for (name, result) in later_names.iter().zip(later_results) {
        let is_committed = settle_branch(&client, name).await;
        assert!(is_committed || result.is_err());
        expected.extend(get_named_rows(is_committed.then_some(name)));
    }
    let in_doubt = list_in_doubt(&client).await;
    assert!(!(step == Step::Commit && is_acknowledged) || in_doubt.is_empty());
    if step == Step::Prepare && !is_acknowledged && in_doubt.is_empty() {
        assert_refused(client.commit(create_commit("x")).await, ErrorCode::UnknownXid);
    } else {
        client.commit(create_commit("x")).await.unwrap();
        expected.extend(create_rows("x/", 3, 5000));
    }
    assert_rows(&client, &expected).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_failed_sync_stops_the_node_and_loses_nothing_acknowledged() {
    for step in [Step::Prepare, Step::Commit, Step::Checkpoint] {
        inject_fault(step, Fault::Error("fdatasync", 1)).await;
    }
    // The later syncs of a checkpoint: its other files, and the directory.
    for fault in [Fault::Error("fdatasync", 2), Fault::Error("fdatasync", 3), Fault::Error("fsync", 1)] {
        inject_fault(Step::Checkpoint, fault).await;
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_failed_write_stops_the_node_and_loses_nothing_acknowledged() {
    for step in [Step::Prepare, Step::Commit, Step::Checkpoint] {
        inject_fault(step, Fault::Error("pwrite64", 1)).await;
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_short_write_loses_nothing_acknowledged() {
    for step in [Step::Prepare, Step::Commit, Step::Checkpoint] {
        inject_fault(step, Fault::ShortWrite).await;
    }
}
