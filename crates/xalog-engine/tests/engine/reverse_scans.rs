//! The range lock and the resume key of a reverse scan.

use xalog_engine::{EngineOptions, Limits};
use xalog_proto::{Completion, ErrorCode, Operation, Scan, operation::Kind};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_limited_reverse_scan_locks_from_its_last_row_to_end_key_also_after_a_restart() {
    let mut node = TestNode::create(get_small_options());
    node.start("load", ["b", "d", "f", "h"].map(|key| put(key, key)).into(), Completion::Commit)
        .await
        .unwrap();
    node.start("writer", vec![put("b", "")], Completion::Prepare).await.unwrap();
    let response = node.start("x", vec![build_scan("a", "h", 2, true)], Completion::Prepare).await.unwrap();
    assert_eq!(Vec::from_iter(response.results[0].rows.iter().map(|row| row.value.clone())), ["f", "d"]);
    assert_eq!(response.results[0].resume_key(), b"d");
    assert_eq!(get_code(node.read(build_scan("a", "h", 3, true)).await), ErrorCode::LockConflict);
    for round in 0..2 {
        for (key, is_locked) in
            [("a", false), ("c~", false), ("d", true), ("e", true), ("g~", true), ("h", false)]
        {
            let result = node.start(&format!("{round}{key}"), vec![put(key, "")], Completion::Commit).await;
            assert_eq!(
                result.err().map(|error| error.code()),
                is_locked.then_some(ErrorCode::LockConflict),
                "{key}"
            );
        }
        node = node.lose_power().await;
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_reverse_scans_return_each_row_once_and_end_at_the_empty_key() {
    let longest_key = "z".repeat(Limits::default().max_key_bytes);
    let expected_keys = [&longest_key, "a\0\0", "a\0", "a", "\0", ""];
    for (limit, scan_response_bytes) in [(1, 1 << 20), (2, 1 << 20), (4, 1 << 20), (0, 1)] {
        let limits = Limits { scan_response_bytes, ..Limits::default() };
        let node = TestNode::create(EngineOptions { limits, ..get_small_options() });
        node.start("load", expected_keys.map(|key| put(key, "")).into(), Completion::Commit).await.unwrap();
        let mut scan = Scan { limit, reverse: true, ..Scan::default() };
        for page_keys in expected_keys.chunks(limit.max(1) as usize) {
            let page = node.read(Operation { kind: Some(Kind::Scan(scan.clone())) }).await.unwrap();
            assert_eq!(Vec::from_iter(page.rows.into_iter().map(|row| row.key)), page_keys);
            assert_eq!(page.resume_key.is_none(), page_keys.contains(&""));
            scan.apply_resume_key(page.resume_key.unwrap_or_default());
        }
    }
}
