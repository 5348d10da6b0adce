//! The sizing rule of `docs/deployment.md`, on a real process.

use futures::{StreamExt, stream};
use xalog_client::operation::*;
use xalog_harness::process::ProcessUsage;

use crate::{fixture::*, support::*};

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
    let peak_bytes = ProcessUsage::measure(node.get_process_id()).unwrap().peak_resident_bytes as usize;
    assert!(
        peak_bytes <= MAX_RESIDENT_BYTES,
        "{peak_bytes} bytes were resident, expected at most {MAX_RESIDENT_BYTES}"
    );
}
