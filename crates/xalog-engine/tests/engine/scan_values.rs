//! Scans of rows whose values are adjacent in the log.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng};
use xalog_engine::EngineOptions;
use xalog_platform::simulated_disk::IoKind;
use xalog_proto::{Completion, ErrorCode, OperationResult};

use crate::support::*;

const ROW_COUNT: usize = 500;

type Rows = BTreeMap<String, Vec<u8>>;

fn build_key(index: usize) -> String {
    format!("key{index:03}")
}

fn collect_rows(result: &OperationResult) -> Rows {
    result.rows.iter().map(|row| (String::from_utf8(row.key.to_vec()).unwrap(), row.value.to_vec())).collect()
}

async fn load_rows() -> (TestNode, Rows) {
    let node =
        TestNode::create(EngineOptions { segment_size: 1 << 20, cache_size: 0, ..get_small_options() });
    let rows: Rows =
        (0..ROW_COUNT).map(|index| (build_key(index), format!("<{index:0>298}>").into())).collect();
    let operations = rows.iter().map(|(key, value)| put(key, value.clone())).collect();
    node.start("load", operations, Completion::Commit).await.unwrap();
    (node, rows)
}

#[tokio::test(start_paused = true)]
async fn adjacent_values_share_their_reads_although_other_rows_are_between_them() {
    let (node, mut rows) = load_rows().await;
    for key in (0..ROW_COUNT).step_by(5).map(build_key) {
        node.start(&key, vec![put(&key, "new")], Completion::Commit).await.unwrap();
        rows.insert(key, "new".into());
    }
    // A miss repeats reads.
    node.disk.set_cache_miss_probability(0.0);
    let initial_count = node.disk.get_operation_count(Some(IoKind::Read));
    assert_eq!(collect_rows(&node.read(scan("", "", 0)).await.unwrap()), rows);
    let read_count = node.disk.get_operation_count(Some(IoKind::Read)) - initial_count;
    // Each rewritten row may take a read of its own.
    assert!(read_count < ROW_COUNT as u64 / 5 + 30, "{read_count} reads for {ROW_COUNT} rows");
}

#[tokio::test(start_paused = true)]
async fn scans_return_the_current_rows_while_writes_scatter_them() {
    let (node, mut rows) = load_rows().await;
    node.disk.set_cache_miss_probability(0.1);
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..200 {
        let (first_index, stride) = (random.random_range(0..ROW_COUNT), random.random_range(1..10));
        let mut operations = Vec::new();
        for key in (first_index..ROW_COUNT).step_by(stride).take(random.random_range(1..20)).map(build_key) {
            let length = [0, 30, 300, 5000, 40_000][random.random_range(0..21) / 5];
            if random.random_bool(0.1) {
                operations.push(delete(&key));
                rows.remove(&key);
            } else {
                let value: Vec<u8> = (0..length).map(|_| random.random()).collect();
                operations.push(put(&key, value.clone()));
                rows.insert(key, value);
            }
        }
        let (start_key, limit) = (build_key(random.random_range(0..ROW_COUNT)), random.random_range(1..150));
        operations.push(scan(&start_key, "", limit));
        let response = node.start(&round.to_string(), operations, Completion::Commit).await.unwrap();
        let expected_rows = rows.range(start_key..).take(limit as usize);
        assert!(collect_rows(response.results.last().unwrap()).iter().eq(expected_rows), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_value_fails_only_the_scans_that_return_it() {
    let (node, mut rows) = load_rows().await;
    let damaged_value = rows.remove("key100").unwrap();
    for path in node.disk.list_files("/data/log") {
        let bytes = node.disk.read_file(&path);
        if let Some(offset) = bytes.windows(damaged_value.len()).position(|window| window == damaged_value) {
            node.disk.flip_bit(&path, offset as u64 + 7, 0);
        }
    }
    let error = node.read(scan("", "", 0)).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::DataCorrupted);
    assert!(error.message.contains("key100"), "{error:?}");

    node.start("delete", vec![delete("key100")], Completion::Commit).await.unwrap();
    assert_eq!(collect_rows(&node.read(scan("", "", 0)).await.unwrap()), rows);
}
