//! A failed open or read says nothing about a file, so it must not make the node discard one, or stop.

use std::{path::Path, time::Duration};

use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, StoreError};
use xalog_log::{LogError, SegmentId};
use xalog_platform::{
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::Completion::{Commit, Prepare};

use crate::support::*;

/// Has a row, a branch in doubt and a heuristic decision in its first segment, which is full.
async fn create_used_node() -> TestNode {
    let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
    node.start("row", vec![put("key", "value")], Commit).await.unwrap();
    node.start("in doubt", vec![put("pending", "value")], Prepare).await.unwrap();
    node.start("heuristic", vec![put("undone", "value")], Prepare).await.unwrap();
    node.roll_back("heuristic", Some("a reason")).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    node.engine.write_checkpoint().await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn no_failed_open_or_read_of_a_start_causes_a_rebuild_or_a_report_of_corruption() {
    let node = create_used_node().await;
    node.engine.clean_log().await.unwrap();
    node.engine.close().await;
    let faults = [IoKind::Open, IoKind::Read].map(|kind| {
        [FaultEffect::Error, FaultEffect::Exhaustion]
            .map(|effect| Fault { effect, ..Fault::fail_next(kind, "") })
    });
    for (fault, has_checkpoint) in
        faults.as_flattened().iter().flat_map(|fault| [(fault, true), (fault, false)])
    {
        for skip_count in 0.. {
            let disk = node.disk.fork(1);
            if !has_checkpoint {
                delete_index(&disk);
            }
            disk.schedule_fault(Fault { skip_count, ..fault.clone() });
            let (environment, progress) =
                (SimulatedScheduler::new(1).create_environment(&disk), RecoveryProgress::default());
            let error =
                Engine::open(environment, Path::new(DATA_DIRECTORY), get_small_options(), &progress).err();
            let injected_faults = disk.take_injected_faults();
            assert!(
                matches!(error, None | Some(StoreError::Log(LogError::Io { .. }))),
                "{injected_faults:?}: {error:?}"
            );
            assert!(!(has_checkpoint && progress.is_rebuilding()), "{injected_faults:?} caused a rebuild");
            disk.crash_process();
            if injected_faults.is_empty() {
                break;
            }
            let restarted = TestNode::open(disk.into(), get_small_options());
            assert_eq!(restarted.engine.get_status().recovery.was_rebuilt, !has_checkpoint);
            assert_eq!(restarted.recover(0, Vec::new()).await.branches.len(), 1);
            assert_eq!(restarted.read_value("key").await.unwrap(), b"value");
            restarted.engine.close().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn failed_reads_of_the_output_of_a_pass_do_not_stop_the_node() {
    for fault_count in [1, 2, 5] {
        let node = create_used_node().await;
        (0..fault_count).for_each(|_| node.disk.schedule_fault(Fault::fail_next(IoKind::Read, "sealed")));
        let segments = vec![SegmentId::from_head_number(0)];
        while !node.engine.clean_segments(segments.clone()).await.unwrap().is_empty() {
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(node.disk.take_injected_faults().len(), fault_count);
        node.commit("in doubt").await.unwrap();
        let node = node.rebuild().await;
        for key in ["key", "pending"] {
            assert_eq!(node.read_value(key).await.unwrap(), b"value");
        }
    }
}

/// The output is listed, and no repair can replace it. The restart discards it, because no checkpoint knows it.
#[tokio::test(start_paused = true)]
async fn damage_to_an_output_before_its_swap_stops_the_node_and_loses_nothing() {
    let node = create_used_node().await;
    let mut hold = node.scheduler.hold_point("cleaner.after_publish");
    let damage_output = async {
        hold.wait_until_reached().await;
        let log = node.engine.get_log();
        let output = log.list_segments().into_iter().rfind(|segment| !segment.is_head()).unwrap();
        let path = log.get_segment_path(output);
        let offset = node.disk.read_file(&path).windows(3).position(|bytes| bytes == b"key").unwrap();
        node.disk.flip_bit(path, offset as u64, 0);
        drop(hold);
        output
    };
    let segments = vec![SegmentId::from_head_number(0)];
    let (_, output) = tokio::join!(node.engine.clean_segments(segments.clone()), damage_output);
    let failure = node.engine.wait_for_failure().await.to_string();
    assert!(failure.contains("differs from what the cleaner has just written"), "{failure}");

    let node = node.lose_power().await;
    assert_eq!(node.engine.clean_segments(segments).await.unwrap(), []);
    assert!(!node.engine.get_log().list_segments().contains(&output));
    node.commit("in doubt").await.unwrap();
    let node = node.rebuild().await;
    for key in ["key", "pending"] {
        assert_eq!(node.read_value(key).await.unwrap(), b"value");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_although_the_details_of_a_heuristic_decision_are_unreadable() {
    let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
    node.start("heuristic", vec![put("undone", "value")], Prepare).await.unwrap();
    node.roll_back("heuristic", Some("a reason")).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    node.engine.write_checkpoint().await.unwrap();
    node.engine.close().await;
    node.disk.crash_process();
    (0..100).for_each(|_| node.disk.schedule_fault(Fault::fail_next(IoKind::Read, "head-000000000000")));
    let node = TestNode::open(node.disk, get_small_options());
    assert!(!node.disk.take_injected_faults().is_empty());
    assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches.len(), 1);
    node.forget("heuristic").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_with_a_bad_sector_after_the_end_of_its_log() {
    let node = TestNode::create(get_small_options());
    node.start("row", vec![put("key", "value")], Commit).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    node.engine.close().await;
    let (log, mut spare_block_count) = (node.engine.get_log(), 0);
    let end = log.get_tip().next_batch;
    for (&segment, &length) in log.get_manifest().segments.range(end.segment..) {
        let offsets = if segment == end.segment { end.offset..length } else { 0..1 };
        spare_block_count += usize::from(segment != end.segment);
        for offset in offsets.step_by(4096) {
            let disk = node.disk.fork(offset.into());
            disk.make_block_unreadable(log.get_segment_path(segment), offset.into());
            disk.lose_power();
            let restarted = TestNode::open(disk.into(), get_small_options());
            restarted.overwrite_other_keys(0, 200_000).await;
            assert_eq!(restarted.rebuild().await.read_value("key").await.unwrap(), b"value");
        }
    }
    assert!(spare_block_count > 0);
}

/// The last batch and its copy are lost. So is the position that `log/synced` has for it, or the other one, or neither.
#[tokio::test(start_paused = true)]
async fn a_node_does_not_start_if_a_bad_sector_may_hide_an_acknowledged_batch() {
    let node = TestNode::create(get_small_options());
    for name in ["first", "second", "third"] {
        node.start(name, vec![put(name, "value")], Commit).await.unwrap();
    }
    let (log, disk) = (node.engine.get_log(), node.disk.fork(0));
    let (location, path) = (log.get_tip().last_batch, log.get_segment_path(log.get_tip().last_batch.segment));
    let mut bytes = disk.read_file(&path);
    bytes[location.offset as usize..].fill(0);
    disk.write_file(&path, &bytes);
    for slot_offset in [None, Some(0), Some(4096)] {
        let disk = disk.fork(1);
        disk.lose_power();
        disk.make_block_unreadable(&path, location.offset.into());
        slot_offset.into_iter().for_each(|offset| disk.flip_bit(path.with_file_name("synced"), offset, 0));
        let (environment, progress) =
            (SimulatedScheduler::new(1).create_environment(&disk), RecoveryProgress::default());
        let error =
            Engine::open(environment, Path::new(DATA_DIRECTORY), get_small_options(), &progress).err();
        assert!(matches!(error, Some(StoreError::Log(LogError::Io { .. }))), "{slot_offset:?}: {error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_loses_nothing_at_an_unreadable_block() {
    let (segment, mut outcome_counts) = (SegmentId::from_head_number(0), [0; 2]);
    let value = "v".repeat(10_000);
    for offset in (0..).step_by(4096) {
        let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
        node.start("rows", vec![put("dead", &*value), put("live", &*value)], Commit).await.unwrap();
        node.start("in doubt", vec![put("pending", &*value)], Prepare).await.unwrap();
        node.start("overwrite", vec![put("dead", "new")], Commit).await.unwrap();
        node.overwrite_other_keys(0, 200_000).await;
        node.engine.write_checkpoint().await.unwrap();
        let path = node.engine.get_log().get_segment_path(segment);
        let bytes = node.disk.read_file(&path);
        if offset >= bytes.len() as u64 {
            break;
        }
        node.disk.make_block_unreadable(&path, offset);
        let is_cleaned = node.engine.clean_segments(vec![segment]).await.unwrap().is_empty();
        outcome_counts[usize::from(is_cleaned)] += 1;
        if !is_cleaned {
            node.disk.write_file(&path, &bytes);
        }
        let node = node.rebuild().await;
        node.commit("in doubt").await.unwrap();
        for (key, expected) in [("dead", "new"), ("live", &value), ("pending", &value)] {
            assert_eq!(node.read_value(key).await.unwrap(), expected.as_bytes(), "offset {offset}");
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

/// A start reads the whole last head segment, and compares its length with the manifest.
async fn check_restarts_while_files_are_recycled(mut node: TestNode) {
    for round in 0..40 {
        node.start(&format!("round {round}"), vec![put("row", "v".repeat(10_000))], Commit).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let disk = node.disk.fork(round);
        disk.lose_power();
        TestNode::open(disk.into(), get_small_options()).engine.close().await;
    }
    node = node.lose_power().await;
    assert_eq!(node.read_value("key").await.unwrap(), b"value");
}

#[tokio::test(start_paused = true)]
async fn a_segment_with_a_bad_sector_in_a_dead_value_is_cleaned() {
    let node = create_used_node().await;
    let (log, segment) = (node.engine.get_log(), SegmentId::from_head_number(1));
    let path = log.get_segment_path(segment);
    let is_in_value = |block: &[u8]| block[0] > 0 && block.iter().all(|byte| *byte == block[0]);
    let block_index = node.disk.read_file(&path).chunks(2048).step_by(2).position(is_in_value).unwrap();
    node.disk.make_block_unreadable(path, block_index as u64 * 4096);
    assert_eq!(node.engine.clean_segments(vec![segment]).await.unwrap(), [], "the segment remains");
}

/// Cleans the first segment, which holds two large dead values, after `damage_file`.
async fn check_damaged_file_is_not_recycled(damage_file: impl Fn(&SimulatedDisk, &Path)) {
    let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
    node.start("key", vec![put("key", "value")], Commit).await.unwrap();
    let (log, segment) = (node.engine.get_log(), SegmentId::from_head_number(0));
    let value = "v".repeat(log.get_manifest().segments[&segment] as usize / 3);
    for name in ["first", "second", "third"] {
        node.start(name, vec![put("row", &*value)], Commit).await.unwrap();
    }
    damage_file(&node.disk, &log.get_segment_path(segment));
    assert_eq!(node.engine.clean_segments(vec![segment]).await.unwrap(), []);
    check_restarts_while_files_are_recycled(node).await;
}

#[tokio::test(start_paused = true)]
async fn a_victim_with_a_bad_sector_is_not_recycled() {
    check_damaged_file_is_not_recycled(|disk, path| {
        let is_in_value = |block: &[u8]| block == [b'v'; 4096];
        let block_index = disk.read_file(path).chunks(4096).rposition(is_in_value).unwrap();
        disk.make_block_unreadable(path, block_index as u64 * 4096);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_victim_that_is_truncated_after_its_last_batch_is_not_recycled() {
    check_damaged_file_is_not_recycled(|disk, path| {
        let bytes = disk.read_file(path);
        disk.write_file(path, &bytes[..bytes.len() - 4096]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_returns_to_victims_whose_reads_have_failed() {
    let node = TestNode::create(get_small_options());
    node.start("row", vec![put("key", "value")], Commit).await.unwrap();
    // The first scrub, which would also let the cleaner return, has ended by then.
    sleep(Duration::from_secs(600)).await;
    let (segment, log) = (SegmentId::from_head_number(0), node.engine.get_log());
    (0..1000).for_each(|_| node.disk.schedule_fault(Fault::fail_next(IoKind::Read, "head-000000000000")));
    node.overwrite_other_keys(0, 1_000_000).await;
    sleep(Duration::from_secs(60)).await;
    assert!(!node.disk.take_injected_faults().is_empty() && log.list_segments().contains(&segment));
    node.disk.cancel_faults();
    node.overwrite_other_keys(1, 1_000_000).await;
    sleep(Duration::from_secs(600)).await;
    node.engine.clean_log().await.unwrap();
    assert!(!log.list_segments().contains(&segment), "the segment is still treated as damaged");
    assert_eq!(node.read_value("key").await.unwrap(), b"value");
}
