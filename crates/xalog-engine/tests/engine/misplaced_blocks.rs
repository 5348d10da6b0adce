//! Intact bytes in the wrong place, and damage that the cleaner meets, on a node without followers.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, RecoveryProgress};
use xalog_log::{SegmentId, batch::BLOCK_SIZE};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode,
};

use crate::support::*;

fn get_options() -> EngineOptions {
    EngineOptions { is_cleaner_enabled: false, min_staged_record_bytes: 30_000, ..get_small_options() }
}

/// Returns the segment file and the offset of `pattern`.
fn find_bytes(disk: &SimulatedDisk, pattern: &str) -> (PathBuf, usize) {
    let find_offset = |path: PathBuf| {
        let offset =
            disk.read_file(&path).windows(pattern.len()).position(|bytes| bytes == pattern.as_bytes());
        Some((path, offset?))
    };
    disk.list_files("/data/log").into_iter().find_map(find_offset).unwrap()
}

fn to_segment(path: &Path) -> SegmentId {
    SegmentId::from_file_name(path.file_name().unwrap().to_str().unwrap()).unwrap()
}

/// Overwrites the block of `target` with that of `source`, at the same offset within it. Returns the damaged file.
fn misplace_block(disk: &SimulatedDisk, source: &str, target: &str) -> PathBuf {
    let [(source_path, source_offset), (path, offset)] =
        [source, target].map(|pattern| find_bytes(disk, pattern));
    assert_eq!(source_offset % BLOCK_SIZE, offset % BLOCK_SIZE, "the layouts of the blocks differ");
    let get_block = |offset: usize| offset - offset % BLOCK_SIZE..(offset + 1).next_multiple_of(BLOCK_SIZE);
    let mut bytes = disk.read_file(&path);
    bytes[get_block(offset)].copy_from_slice(&disk.read_file(source_path)[get_block(source_offset)]);
    disk.write_file(&path, &bytes);
    path
}

async fn fill_segment_and_restart(node: TestNode, round: u32) -> TestNode {
    node.overwrite_other_keys(round, 100_000).await;
    node.engine.write_checkpoint().await.unwrap();
    node.lose_power().await
}

fn assert_rebuild_is_refused(node: &TestNode, path: &Path) {
    let disk = node.disk.fork(1);
    delete_index(&disk);
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    let result =
        Engine::open(environment, Path::new(DATA_DIRECTORY), get_options(), &RecoveryProgress::default());
    let error = result.err().expect("the rebuild has ignored the damage").to_string();
    assert!(error.contains(path.to_str().unwrap()), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_older_value_of_the_same_key_fails_its_checksum() {
    // The longer values are staged, and have equal offsets in different segments.
    for padding_length in [0, 40_000] {
        let node = TestNode::create(get_options());
        for number in 0..4 {
            let operations = vec![put("a", vec![0; padding_length]), put("b", format!("balance={number}"))];
            node.start(&number.to_string(), operations, Commit).await.unwrap();
        }
        let node = fill_segment_and_restart(node, 0).await;
        misplace_block(&node.disk, "balance=2", "balance=3");
        assert_eq!(get_code(node.read(get("b")).await), ErrorCode::DataCorrupted);
        assert_eq!(get_code(node.read(scan("b", "c", 0)).await), ErrorCode::DataCorrupted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_staged_value_is_readable_without_the_header_of_its_batch() {
    for has_early_crash in [false, true] {
        let mut node = TestNode::create(get_options());
        node.start("large", vec![put("a", vec![0; 40_000]), put("b", "staged value")], Commit).await.unwrap();
        if has_early_crash {
            // No manifest with the batch's seed has been written yet.
            node = node.lose_power().await;
        }
        let node = fill_segment_and_restart(node, 0).await;
        let (path, _) = find_bytes(&node.disk, "staged value");
        node.disk.write_file(&path, &[&[0; BLOCK_SIZE], &node.disk.read_file(&path)[BLOCK_SIZE..]].concat());
        assert_eq!(node.read_value("b").await.unwrap(), b"staged value");
    }
}

#[tokio::test(start_paused = true)]
async fn a_foreign_record_stops_the_cleaner_and_a_rebuild_instead_of_hiding_a_prepare_record() {
    for is_relocated in [false, true] {
        let mut node = TestNode::create(get_options());
        for (round, name) in [(0, "one"), (1, "two")] {
            // Both records are in one batch, so the second one's block has no batch header.
            let operations = vec![put(&format!("first {name}"), vec![0; 5000])];
            let (first_name, second_name) = (format!("first {name}"), format!("second {name}"));
            let (first, second) = tokio::join!(
                node.start(&first_name, operations, Prepare),
                node.start(&second_name, vec![put(name, format!("value {name}"))], Prepare)
            );
            first.and(second).unwrap();
            node = fill_segment_and_restart(node, round).await;
            if is_relocated {
                let segment = to_segment(&find_bytes(&node.disk, &format!("value {name}")).0);
                assert_eq!(node.engine.clean_segments(vec![segment]).await.unwrap(), []);
                node = node.lose_power().await;
            }
        }
        // Only the record's bytes, because the rest of the two blocks differs in length.
        let [(source_path, source_offset), (path, offset)] =
            ["value one", "value two"].map(|pattern| find_bytes(&node.disk, pattern));
        let length = {
            let mut reader = node.engine.get_log().open_reader(to_segment(&path)).unwrap();
            let mut record_offset = 0;
            while let Some(batch) = reader.read_next_batch().unwrap() {
                let offsets = batch.parse_records().map(|record| record.unwrap().location.offset as usize);
                record_offset = offsets.filter(|start| *start < offset).last().unwrap_or(record_offset);
            }
            offset - record_offset
        };
        let mut bytes = node.disk.read_file(&path);
        let foreign_bytes = &node.disk.read_file(source_path)[source_offset - length..source_offset + 9];
        bytes[offset - length..offset + 9].copy_from_slice(foreign_bytes);
        node.disk.write_file(&path, &bytes);

        let segments = vec![to_segment(&path)];
        assert_eq!(node.engine.clean_segments(segments.clone()).await.unwrap(), segments);
        assert_eq!(node.engine.get_status().damaged_segment_count, 1);
        assert_rebuild_is_refused(&node, &path);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_leaves_a_segment_until_its_damaged_value_is_dead() {
    for (completion, is_requested) in [(Commit, true), (Prepare, true), (Commit, false)] {
        let node = TestNode::create(get_options());
        node.start("row", vec![put("a", "damaged value"), put("b", "intact value")], completion)
            .await
            .unwrap();
        let node = fill_segment_and_restart(node, 0).await;
        let (path, offset) = find_bytes(&node.disk, "damaged value");
        node.disk.flip_bit(&path, offset as u64, 0);
        let segments = vec![to_segment(&path)];
        assert_eq!(node.engine.clean_segments(segments.clone()).await.unwrap(), segments);
        assert_eq!(node.engine.get_status().damaged_segment_count, 1);

        if completion == Prepare {
            node.commit("row").await.unwrap();
        }
        node.start("overwrite", vec![put("a", "new value")], Commit).await.unwrap();
        if is_requested {
            node.engine.clean_segments(segments.clone()).await.unwrap();
        } else {
            // The scrub lets the cleaner try again.
            sleep(Duration::from_secs(35)).await;
            node.engine.clean_log().await.unwrap();
        }
        assert!(!node.engine.get_log().list_segments().contains(&segments[0]));
        assert_eq!(node.engine.get_status().damaged_segment_count, 0);
        assert_eq!(node.rebuild().await.read_value("b").await.unwrap(), b"intact value");
    }
}
