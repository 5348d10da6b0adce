//! How much log a restart may have to replay.

use std::time::Duration;

use xalog_engine::EngineOptions;
use xalog_proto::Completion::{Commit, Prepare};

use crate::support::*;

const INTERVAL_BYTES: u64 = 1 << 20;

/// The longest tail, in percent of the interval, beside branches whose keys have `key_length` bytes.
async fn measure_longest_tail(stalled_count: usize, key_length: usize) -> u64 {
    let node = TestNode::create(EngineOptions {
        checkpoint_log_bytes: INTERVAL_BYTES,
        is_cleaner_enabled: false,
        ..EngineOptions::default()
    });
    for index in 0..stalled_count {
        let operations = vec![put(&format!("{index:0key_length$}"), "")];
        node.start(&index.to_string(), operations, Prepare).await.unwrap();
    }
    node.engine.write_checkpoint().await.unwrap();
    // The bound also holds for the first checkpoint cycle of a process.
    let node = node.lose_power().await;
    let mut max_bytes = 0;
    for index in 0..150 {
        node.start(&format!("x{index}"), vec![put("key", [1; 20_000])], Commit).await.unwrap();
        max_bytes = max_bytes.max(node.engine.get_status().replay_bytes);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    100 * max_bytes / INTERVAL_BYTES
}

#[tokio::test(start_paused = true)]
async fn stalled_branches_shorten_the_tail_by_up_to_half_unless_the_checkpoint_is_large() {
    for (stalled_count, key_length, expected_percent) in
        [(0, 4, 100), (64, 4, 75), (500, 4, 50), (500, 400, 100)]
    {
        let percent = measure_longest_tail(stalled_count, key_length).await;
        assert!(percent.abs_diff(expected_percent) <= 5, "{percent}% beside {stalled_count} branches");
    }
}
