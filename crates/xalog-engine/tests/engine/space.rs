//! What the cleaner keeps and what it gives back.

use std::time::Duration;

use tokio::time::sleep;
use xalog_engine::EngineOptions;
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode,
};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn stalled_branches_pin_only_their_own_bytes() {
    let mut node = TestNode::create(get_small_options());
    for round in 0..40 {
        node.start(&format!("x{round}"), vec![put(&format!("key{round}"), [round as u8; 100])], Prepare)
            .await
            .unwrap();
        node.overwrite_other_keys(round, 400_000).await;
        if round % 15 == 14 {
            node = node.lose_power().await;
        }
    }
    sleep(Duration::from_secs(20)).await;
    let log_bytes = node.engine.get_status().log_bytes;
    assert!(log_bytes < 1 << 20, "{log_bytes} bytes remain of 16 MB");
    let node = node.rebuild().await;
    for round in 0..40 {
        if round % 2 == 0 {
            node.commit(&format!("x{round}")).await.unwrap();
        } else {
            node.roll_back(&format!("x{round}"), None).await.unwrap();
        }
    }
    node.release("x", "y").await.unwrap();
    node.overwrite_other_keys(40, 400_000).await;
    node.engine.clean_log().await.unwrap();
    let node = node.rebuild().await;
    assert_eq!(node.recover(0, Vec::new()).await.branches, []);
    for round in 0..40 {
        assert_eq!(node.read_value(&format!("key{round}")).await, (round % 2 == 0).then(|| vec![round; 100]));
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_rows_and_their_tombstones_give_their_space_back() {
    let node = TestNode::create(get_small_options());
    // These rows keep their segments worth keeping, and so hold the horizon back.
    node.start("cold", (0..500).map(|index| put(&format!("cold{index}"), [1; 1000])).collect(), Commit)
        .await
        .unwrap();
    for round in 0..300 {
        let keys: Vec<String> = (0..100).map(|index| format!("{round:0100}/{index}")).collect();
        node.start(&format!("{round:03}put"), keys.iter().map(|key| put(key, "value")).collect(), Commit)
            .await
            .unwrap();
        node.start(&format!("{round:03}delete"), keys.iter().map(|key| delete(key)).collect(), Prepare)
            .await
            .unwrap();
        node.commit(&format!("{round:03}delete")).await.unwrap();
        node.release(&format!("{round:03}"), &format!("{:03}", round + 1)).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;
    let log_bytes = node.engine.get_status().log_bytes;
    assert!(log_bytes < 1_500_000, "{log_bytes} bytes remain; the tombstones alone were 3.3 MB");
    let node = node.rebuild().await;
    assert_eq!(node.read(scan("0", "1", 0)).await.unwrap().rows, []);
    assert_eq!(node.read(scan("cold", "", 0)).await.unwrap().rows.len(), 500);
}

#[tokio::test(start_paused = true)]
async fn outcomes_outlive_cleaning_until_they_are_released_or_expire() {
    let node = TestNode::create(EngineOptions {
        outcome_retention: Some(Duration::from_secs(3600)),
        ..get_small_options()
    });
    for index in 0..2000 {
        node.roll_back(&format!("x{index:04}"), None).await.unwrap();
    }
    node.overwrite_other_keys(0, 200_000).await;
    node.engine.clean_log().await.unwrap();
    let node = node.rebuild().await;
    assert!(node.roll_back("x0007", None).await.unwrap().was_unknown);
    let has_rollback = async |node: &TestNode, name| {
        let error = node.commit(name).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::UnknownXid);
        error.has_unproven_rollback
    };
    assert!(has_rollback(&node, "x0007").await && has_rollback(&node, "x1007").await);
    node.release("x", "x1").await.unwrap();
    assert_eq!(get_code(node.start("x0007", vec![], Prepare).await), ErrorCode::OutcomeReleased);
    tokio::time::advance(Duration::from_secs(7200)).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!has_rollback(&node, "x1007").await);
    node.engine.clean_log().await.unwrap();
    node.engine.close().await;
    // Without a retention period, only outcomes that are really gone stay unknown.
    let node = TestNode::open(node.disk, get_small_options()).rebuild().await;
    assert!(!has_rollback(&node, "x1007").await);
    assert_eq!(get_code(node.commit("x0007").await), ErrorCode::OutcomeReleased);
}

#[tokio::test(start_paused = true)]
async fn a_full_volume_still_serves_decisions_and_deletes_and_then_recovers() {
    let node = TestNode::create(get_small_options());
    node.disk.set_capacity(4 << 20);
    node.start("x", vec![put("a", "1")], Prepare).await.unwrap();
    let mut row_count = 0;
    let error = loop {
        match node
            .start(&format!("put{row_count}"), vec![put(&format!("row{row_count}"), [0; 10_000])], Commit)
            .await
        {
            Ok(_) => row_count += 1,
            Err(error) => break error,
        }
    };
    assert_eq!((error.code(), error.retryable), (ErrorCode::StorageFull, true));
    assert!(row_count > 200, "only {row_count} rows of 10 kB fit in 4 MiB");
    // Another program takes the rest.
    node.disk.set_capacity(node.disk.get_used_bytes());
    let node = node.lose_power().await;
    node.commit("x").await.unwrap();
    assert_eq!(node.read_value("a").await.unwrap(), b"1");
    node.start("delete", (0..row_count).map(|index| delete(&format!("row{index}"))).collect(), Commit)
        .await
        .unwrap();
    sleep(Duration::from_secs(30)).await;
    node.start("after", vec![put("b", [0; 10_000])], Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_fills_between_two_checkpoints_is_cleaned_before_it_refuses_a_value() {
    // Two values fit in a segment of 4 MiB, and leave 30% of it unused.
    const VALUE_LENGTH: usize = 1440 << 10;
    for capacity_mib in [160, 176, 192, 208] {
        let node = TestNode::create(EngineOptions::default());
        node.disk.set_capacity(capacity_mib << 20);
        let mut row_count = 0;
        let error = loop {
            let name = format!("row{row_count}");
            match node.start(&name, vec![put(&name, vec![1; VALUE_LENGTH])], Commit).await {
                Ok(_) => row_count += 1,
                Err(error) => break error,
            }
            sleep(Duration::from_millis(60)).await;
        };
        assert_eq!(error.code(), ErrorCode::StorageFull);
        let used_percent = 100 * (row_count * VALUE_LENGTH) as u64 / (capacity_mib << 20);
        assert!(used_percent >= 60, "values were refused at {used_percent}% of {capacity_mib} MiB");
    }
}
