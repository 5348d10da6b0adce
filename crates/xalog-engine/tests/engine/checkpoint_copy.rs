//! A start whose checkpoint is damaged or missing uses the copy, instead of reading the whole log.

use std::path::Path;

use xalog_engine::{
    Engine, RecoveryProgress, StoreError,
    offline::{Impact, OfflineStore},
};
use xalog_log::LogError;
use xalog_platform::simulated_disk::{Fault, IoKind};
use xalog_proto::Completion;

use crate::support::*;

const PATH: &str = "/data/index/checkpoint";
const COPY_PATH: &str = "/data/index/checkpoint.copy";

async fn create_checkpointed_node() -> TestNode {
    let node = TestNode::create(get_small_options());
    node.start("row", vec![put("key", "value")], Completion::Commit).await.unwrap();
    node.start("branch", vec![put("locked", "value")], Completion::Prepare).await.unwrap();
    for round in 0..2 {
        node.overwrite_other_keys(round, 256 << 10).await;
        node.engine.write_checkpoint().await.unwrap();
    }
    node
}

/// Returns whether the restart has read the whole log.
async fn restart_and_check_state(node: TestNode) -> bool {
    let node = node.lose_power().await;
    assert_eq!(node.recover(0, Vec::new()).await.branches.len(), 1);
    assert_eq!(node.read_value("key").await.unwrap(), b"value");
    node.engine.get_status().recovery.was_rebuilt
}

#[tokio::test(start_paused = true)]
async fn a_restart_with_a_damaged_or_missing_checkpoint_finds_prepared_branches_without_a_rebuild() {
    for is_missing in [false, true] {
        let node = create_checkpointed_node().await;
        if is_missing {
            node.disk.delete_file(PATH)
        } else {
            node.disk.flip_bit(PATH, 20, 0)
        }
        assert!(!restart_and_check_state(node).await, "the restart has read the whole log");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_outdated_copy_causes_a_rebuild() {
    for is_outdated in [false, true] {
        let node = create_checkpointed_node().await;
        if is_outdated {
            let (old_copy, segments) =
                (node.disk.read_file(COPY_PATH), node.engine.get_log().list_segments());
            node.overwrite_other_keys(2, 256 << 10).await;
            assert_eq!(node.engine.clean_segments(segments).await.unwrap(), []);
            node.disk.write_file(COPY_PATH, &old_copy);
        } else {
            node.disk.flip_bit(COPY_PATH, 20, 0);
        }
        node.disk.flip_bit(PATH, 20, 0);
        assert!(restart_and_check_state(node).await);
    }
}

/// Closes `node`, and makes the next start's first operation of `kind` on the checkpoint fail.
async fn fail_checkpoint_access(node: &TestNode, kind: IoKind) {
    node.engine.close().await;
    node.disk.crash_process();
    node.disk.schedule_fault(Fault::fail_next(kind, "checkpoint"));
}

#[tokio::test(start_paused = true)]
async fn a_start_with_an_unreadable_checkpoint_uses_the_copy() {
    for kind in [IoKind::Open, IoKind::Read] {
        let node = create_checkpointed_node().await;
        fail_checkpoint_access(&node, kind).await;
        let node = TestNode::open(node.disk, get_small_options());
        assert_eq!(node.disk.take_injected_faults().len(), 1);
        assert!(!node.engine.get_status().recovery.was_rebuilt);
        assert!(!restart_and_check_state(node).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_does_not_replace_an_unreadable_checkpoint() {
    let node = create_checkpointed_node().await;
    node.disk.flip_bit(COPY_PATH, 20, 0);
    fail_checkpoint_access(&node, IoKind::Read).await;
    let (environment, progress) =
        (node.scheduler.create_environment(&node.disk), RecoveryProgress::default());
    let error = Engine::open(environment, Path::new(DATA_DIRECTORY), get_small_options(), &progress).err();
    assert!(matches!(error, Some(StoreError::Log(LogError::Io { .. }))), "{error:?}");
    assert!(!restart_and_check_state(node).await);
}

#[tokio::test(start_paused = true)]
async fn verification_reports_an_unreadable_checkpoint_as_a_fault_of_the_index() {
    let node = create_checkpointed_node().await;
    node.engine.close().await;
    node.disk.make_block_unreadable(PATH, 0);
    let store = OfflineStore::open(&node.scheduler.create_environment(&node.disk), Path::new(DATA_DIRECTORY));
    let faults = std::sync::Mutex::new(Vec::new());
    store
        .unwrap()
        .verify(1, &|_| {}, &|fault| faults.lock().unwrap().push((fault.impact, fault.path)))
        .unwrap();
    assert_eq!(faults.into_inner().unwrap(), [(Impact::Index, PATH.into())]);
}

/// An open bug; see `journal/bugs/memory-has-no-hard-bound.md`. The sizing rule allows for one checkpoint's bytes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "transfers hold 3 checkpoints")]
async fn transfers_that_start_at_different_checkpoints_hold_one_in_memory() {
    let (node, mut pins) = (create_checkpointed_node().await, Vec::new());
    for round in 2..5 {
        node.overwrite_other_keys(round, 8000).await;
        node.engine.write_checkpoint().await.unwrap();
        pins.push(node.engine.pin_store(xalog_log::PinHolder::Backup).unwrap().unwrap());
    }
    let mut buffers = Vec::from_iter(pins.iter().filter_map(|pin| Some(pin.checkpoint.as_ref()?.as_ptr())));
    buffers.dedup();
    assert!(buffers.len() <= 1, "transfers hold {} checkpoints", buffers.len());
}
