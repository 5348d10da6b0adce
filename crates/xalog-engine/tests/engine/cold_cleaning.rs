//! Cleaning needs no lookup for each value, and tombstones need no copy of cold data.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use tokio::time::sleep;
use xalog_engine::EngineOptions;
use xalog_proto::{
    Completion::{Commit, Prepare},
    Operation,
};

use crate::support::*;

const ROW_COUNT: usize = 10_000;
const ROWS_PER_BRANCH: usize = 50;

/// Consecutive positions are far apart in the index.
fn format_key(position: usize) -> String {
    format!("row/{:05}", position * 3571 % ROW_COUNT)
}

async fn commit_in_two_phases(node: &TestNode, name: &str, operations: impl Iterator<Item = Operation>) {
    node.start(name, operations.collect(), Prepare).await.unwrap();
    node.commit(name).await.unwrap();
    // For the monitor and the paced passes.
    sleep(Duration::from_millis(50)).await;
}

/// The marks of one sweep cover a fifth of the rows. The restart discards all that the load left in memory.
async fn create_cold_store() -> TestNode {
    let node = TestNode::create(EngineOptions {
        cache_size: 256 << 10,
        segment_size: 128 << 10,
        ..get_small_options()
    });
    for first in (0..ROW_COUNT).step_by(ROWS_PER_BRANCH) {
        let puts = (first..first + ROWS_PER_BRANCH).map(|position| put(&format_key(position), [0; 770]));
        commit_in_two_phases(&node, &format!("load/{first}"), puts).await;
    }
    node.engine.clean_log().await.unwrap();
    node.lose_power().await
}

fn list_sealed_segments(node: &TestNode) -> BTreeSet<PathBuf> {
    node.disk
        .list_files("/data/log")
        .into_iter()
        .filter(|path| path.to_string_lossy().contains("sealed"))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn two_turnovers_of_a_cold_log_look_up_almost_no_keys() {
    let node = create_cold_store().await;
    let (mut expected_bytes, mut position) = (vec![0; ROW_COUNT], 0usize);
    for branch_index in 0..400usize {
        let puts = (0..ROWS_PER_BRANCH).map(|_| {
            position = (position * 1_103_515_245 + 12_345) % (1 << 31);
            expected_bytes[(position >> 8) % ROW_COUNT] = branch_index as u8;
            put(&format_key(position >> 8), [branch_index as u8; 770])
        });
        commit_in_two_phases(&node, &format!("update/{branch_index}"), puts).await;
    }
    let status = node.engine.get_status();
    assert!(status.cleaner_written_bytes > 770 * ROW_COUNT as u64, "{status:?}");
    assert!(status.cleaner_lookup_count < ROW_COUNT as u64 / 100, "{status:?}");
    assert!(status.index_sweep_count * 8 < status.cleaned_segment_count, "{status:?}");
    for node in [node.clone(), TestNode::open(node.disk.fork(1).into(), get_small_options()).rebuild().await]
    {
        for (position, byte) in expected_bytes.iter().enumerate() {
            assert_eq!(node.read_value(&format_key(position)).await.unwrap(), [*byte; 770]);
        }
    }
}

async fn add_tombstones(node: &TestNode, round: usize) {
    let list_keys = || (0..50).map(|index| format!("queue/{round:03}/{index:0190}"));
    node.start(&format!("put/{round}"), list_keys().map(|key| put(&key, "")).collect(), Commit)
        .await
        .unwrap();
    commit_in_two_phases(node, &format!("take/{round}"), list_keys().map(|key| delete(&key))).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_with_a_damaged_live_value_keeps_no_tombstone() {
    let node = TestNode::create(EngineOptions { segment_size: 128 << 10, ..get_small_options() });
    let puts = vec![put("damaged", [0xd7; 1000]), put("deleted", [1; 50_000]), put("kept", "value")];
    node.start("first", puts, Commit).await.unwrap();
    node.start("delete", vec![delete("deleted")], Commit).await.unwrap();
    let path = "/data/log/head-000000000000.segment";
    let offset = node.disk.read_file(path).windows(1000).position(|bytes| bytes == [0xd7; 1000]).unwrap();
    node.disk.flip_bit(path, offset as u64, 0);
    for round in 0..200 {
        add_tombstones(&node, round).await;
    }
    node.engine.clean_log().await.unwrap();
    let status = node.engine.get_status();
    // A tenth of the tombstones.
    assert!(status.damaged_segment_count == 1 && status.pinned_bytes < 200_000, "{status:?}");
    // As a repair does.
    node.disk.flip_bit(path, offset as u64, 0);
    let node = node.rebuild().await;
    assert_eq!(node.read_value("deleted").await, None);
    assert_eq!(node.read_value("kept").await.unwrap(), b"value");
    assert_eq!(node.read_value("damaged").await.unwrap(), [0xd7; 1000]);
}

#[tokio::test(start_paused = true)]
async fn tombstones_are_dropped_without_a_copy_of_the_cold_segments_that_hold_their_values() {
    let node = create_cold_store().await;
    let cold_segments = list_sealed_segments(&node);
    let is_deleted = |position: &usize| position.is_multiple_of(50);
    let deletes = (0..ROW_COUNT).filter(is_deleted).map(|position| delete(&format_key(position)));
    commit_in_two_phases(&node, "delete", deletes).await;
    // Tombstones of 80% of the live data. Cleaning starts after about 180 rounds.
    let mut pinned_shares = Vec::new();
    for round in 0..600 {
        add_tombstones(&node, round).await;
        let status = node.engine.get_status();
        pinned_shares.push(status.pinned_bytes as f64 / status.live_bytes as f64);
    }
    // The limit is 3% and a segment, or 4.8%. A sweep may wait until the share is 1.5 times that, and the share rises
    // in steps of a segment. It falls over several sweeps, so one sample would depend on the phase.
    let mean_share = pinned_shares[200..].iter().sum::<f64>() / 400.0;
    assert!(
        mean_share < 1.0 / 20.0 && pinned_shares.iter().all(|share| *share < 0.115),
        "{pinned_shares:.3?}"
    );
    node.engine.clean_log().await.unwrap();
    let copied_count = cold_segments.difference(&list_sealed_segments(&node)).count();
    assert!(copied_count * 10 < cold_segments.len(), "{copied_count} of {} were copied", cold_segments.len());

    let key = format_key(ROW_COUNT / 2);
    let holds_key =
        |path: &&PathBuf| node.disk.read_file(path).windows(key.len()).any(|bytes| bytes == key.as_bytes());
    let segments = list_sealed_segments(&node);
    let holders: Vec<_> = segments.iter().filter(holds_key).collect();
    assert!(
        matches!(holders[..], [path] if cold_segments.contains(path)),
        "the deleted key is in {holders:?}"
    );
    let node = node.rebuild().await;
    for position in 0..ROW_COUNT {
        assert_eq!(node.read_value(&format_key(position)).await.is_none(), is_deleted(&position));
    }
}

/// Leaves the branch "cold" in doubt, alone in a head segment that stays too full to be a victim.
async fn create_store_with_eager_lists() -> TestNode {
    let options =
        EngineOptions { always_writes_live_lists: true, is_cleaner_enabled: false, ..get_small_options() };
    let node = TestNode::create(options);
    node.start("cold", vec![put("large", vec![1; 500_000]), put("small", "")], Prepare).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    node
}

async fn turn_over_hot_segments(node: &TestNode) {
    for round in 10..13 {
        node.overwrite_other_keys(round, 200_000).await;
        node.engine.clean_log().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_released_decision_stays_while_a_segment_with_a_live_list_holds_its_prepare_record() {
    let node = create_store_with_eager_lists().await;
    node.commit("cold").await.unwrap();
    node.release("cold", "cole").await.unwrap();
    turn_over_hot_segments(&node).await;
    let node = node.rebuild().await;
    assert_eq!(node.recover(0, Vec::new()).await.branches, []);
    assert_eq!(node.read_value("small").await, Some(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn an_index_repair_revives_no_row_if_a_damaged_live_list_is_restored_while_it_runs() {
    let node = create_store_with_eager_lists().await;
    node.commit("cold").await.unwrap();
    node.start("delete", vec![delete("small")], Commit).await.unwrap();
    node.start("bound", vec![put("~", "")], Commit).await.unwrap();
    turn_over_hot_segments(&node).await;
    node.engine.close().await;
    let index_paths = node.disk.list_files("/data/index");
    index_paths
        .iter()
        .filter(|path| !path.ends_with("checkpoint"))
        .for_each(|path| node.disk.delete_file(path));
    let node = TestNode::open(node.disk, get_small_options());
    let mut hold = node.scheduler.hold_point("repair.before_scan");
    let flip_first_records = || {
        let offset = xalog_log::batch::BATCH_HEADER_SIZE as u64;
        list_sealed_segments(&node).iter().for_each(|path| node.disk.flip_bit(path, offset, 0));
    };
    flip_first_records();
    hold.wait_until_reached().await;
    // As a follower does after the scrubber has found the damage.
    flip_first_records();
    hold.release();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(node.read_value("small").await, None);
    assert_eq!(node.read_value("large").await, Some(vec![1; 500_000]));
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_deleted_during_the_sweep_for_its_live_list_keeps_its_tombstone() {
    let node = create_store_with_eager_lists().await;
    node.commit("cold").await.unwrap();
    let mut hold = node.scheduler.hold_point("cleaner.before_sweep");
    let delete_row = async {
        hold.wait_until_reached().await;
        node.start("delete", vec![delete("small")], Commit).await.unwrap();
        drop(hold);
    };
    tokio::join!(node.engine.clean_log(), delete_row).0.unwrap();
    node.engine.close().await;
    // A later list would exclude the row.
    let node = TestNode::open(node.disk, get_small_options());
    turn_over_hot_segments(&node).await;
    assert_eq!(node.rebuild().await.read_value("small").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_volume_without_room_for_the_usual_dead_data_is_cleaned_before_it_refuses_a_write() {
    let node = create_cold_store().await;
    let status = node.engine.get_status();
    // The headroom is about as large as the reserve.
    node.disk.set_capacity(node.disk.get_used_bytes() + status.reserve_bytes + status.live_bytes * 35 / 100);
    for branch_index in 0..1000 {
        let puts = (0..10).map(|index| put(&format_key((branch_index * 10 + index) * 7), [1; 770]));
        commit_in_two_phases(&node, &format!("update/{branch_index}"), puts).await;
    }
    assert!(node.engine.get_status().cleaned_segment_count > 0);
}
