//! The cleaner and checkpoints against in-doubt branches, deletes and power loss.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::sleep;
use xalog_client::{Client, operation::*};

use crate::{fixture::*, support::*};

#[tokio::test]
#[ignore = "needs root"]
async fn branches_committed_during_cleaning_keep_every_value_through_power_loss() {
    let mut node = VolumeNode::start(256 * MIB, &SMALL_SEGMENTS);
    let (mut random, mut expected, mut undecided) = (StdRng::seed_from_u64(14), Rows::new(), Vec::new());
    for round in 0..4 {
        let client = node.create_client();
        for name in create_names(&format!("{round}-"), 200) {
            let rows = create_rows(&format!("{name}/"), 5, 1000);
            prepare_branch(&client, &name, create_puts(&rows)).await;
            expected.extend(rows);
            undecided.push(name);
        }
        undecided.shuffle(&mut random);
        let is_finished = Cell::new(false);
        let commit_most = async {
            for name in undecided.drain(10..) {
                sleep(Duration::from_millis(random.random_range(0..10))).await;
                client.commit(create_commit(&name)).await.unwrap();
            }
            is_finished.set(true);
        };
        let churn = async {
            while !is_finished.get() {
                run_churn(&node).await;
            }
        };
        // Power fails in the middle of the churn, as soon as the last commit is acknowledged.
        tokio::select! { () = commit_most => {}, () = churn => {} }
        undecided.sort();
        assert_eq!(list_in_doubt(&node.lose_power_and_restart()).await, undecided);
    }
    run_churn(&node).await;
    let client = node.lose_power_and_restart();
    commit_branches(&client, &undecided).await;
    assert_rows(&client, &expected).await;
    assert_rows(&node.crash_and_rebuild(), &expected).await;
}

#[tokio::test]
async fn a_deleted_row_never_returns_from_a_segment_that_was_not_cleaned() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    let expected = create_rows("long-lived", 950, 1000);
    commit_operations(&client, [create_puts(&expected), vec![put("a", "deleted-value")]].concat())
        .await
        .unwrap();
    run_churn(&node).await;
    prepare_branch(&client, "x", vec![delete("a"), put("~0", "short-lived")]).await;
    client.commit(create_commit("x")).await.unwrap();
    for rebuilds in [false, false, true] {
        run_churn(&node).await;
        let client = if rebuilds { node.crash_and_rebuild() } else { node.crash_and_restart() };
        assert_eq!(try_get(&client, "a").await.unwrap(), None);
        assert_rows(&client, &expected).await;
    }
}

/// Returns when the cleaner has created an output file.
async fn wait_for_cleaner_output(node: &TestNode) {
    let known_files = BTreeSet::from_iter(node.list_files("log", "sealed-"));
    let wait = async {
        while node.list_files("log", "sealed-").iter().all(|path| known_files.contains(path)) {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, wait).await.expect("the cleaner writes no output");
}

#[tokio::test]
#[ignore = "needs root"]
async fn power_loss_during_cleaning_loses_no_row_and_applies_no_unprepared_write() {
    let mut node = VolumeNode::start(256 * MIB, &SMALL_SEGMENTS);
    let in_doubt_rows = create_rows("x/", 50, 2000);
    prepare_branch(&node.create_client(), "x", create_puts(&in_doubt_rows)).await;
    let mut expected = Rows::new();
    for round in 0..8 {
        let client = node.create_client();
        // Live rows between the dead ones give the cleaner something to copy from each segment.
        for batch in 0..12 {
            let rows = create_rows(&format!("{round}/{batch}/"), 20, 2000);
            commit_operations(&client, create_puts(&rows)).await.unwrap();
            write_churn_batch(&client).await.unwrap();
            expected.extend(rows);
        }
        let overwrites = expected.keys().step_by(3).map(|key| put(&**key, "unprepared")).collect();
        create_branch(&client, &format!("active-{round}")).execute(overwrites).await.unwrap();
        let churn = async {
            loop {
                write_churn_batch(&client).await.unwrap();
            }
        };
        let wait_for_fault_time = async {
            wait_for_cleaner_output(&node).await;
            std::thread::sleep(Duration::from_micros(round * round * 200));
        };
        tokio::select! { () = churn => {}, () = wait_for_fault_time => {} }
        node.lose_power_and_restart();
        std::thread::sleep(Duration::from_millis(round * 3));
        assert_eq!(list_in_doubt(&node.lose_power_and_restart()).await, ["x"]);
    }
    let client = node.create_client();
    client.commit(create_commit("x")).await.unwrap();
    expected.extend(in_doubt_rows);
    assert_rows(&client, &expected).await;
    assert_rows(&node.crash_and_rebuild(), &expected).await;
}

/// The history has a bound of its own.
fn list_log_lengths(node: &TestNode) -> impl Iterator<Item = u64> {
    let paths =
        node.list_files("log", "").into_iter().filter(|path| path.extension() != Some("history".as_ref()));
    paths.filter_map(|path| Some(path.metadata().ok()?.len()))
}

fn measure_log_size(node: &TestNode) -> usize {
    list_log_lengths(node).sum::<u64>() as usize
}

#[tokio::test]
async fn old_in_doubt_branches_pin_neither_disk_space_nor_replay() {
    // 2 MiB are live. The rest is the head, spare and recyclable segments, and rounding.
    const MAX_LOG_SIZE: usize = 16 * MIB;
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    prepare_branch(&node.create_client(), "x", vec![put("a", "1")]).await;
    let write_segment = async |client: &Client, name: &str| {
        prepare_branch(client, name, vec![put(name, vec![0; 10_000])]).await;
        for _ in 0..4 {
            write_churn_batch(client).await.unwrap();
        }
    };
    let wait_for_space = async |node: &TestNode| {
        wait_until("the log has shrunk", async || measure_log_size(node) <= MAX_LOG_SIZE).await;
    };
    let names = create_names("stalled", 120);
    for names in names.chunks(40) {
        let client = node.create_client();
        for name in names {
            write_segment(&client, name).await;
        }
        wait_for_space(&node).await;
        node.crash_and_restart();
        assert!(node.get_metric("recovery_replayed_bytes").await <= MAX_LOG_SIZE);
    }
    let client = node.create_client();
    client.commit(create_commit("x")).await.unwrap();
    let live_bytes = node.get_metric("live_bytes").await;
    for name in &names {
        assert!(!create_branch(&client, name).rollback().await.unwrap().was_unknown);
    }
    run_churn(&node).await;
    wait_for_space(&node).await;
    assert!(node.get_metric("live_bytes").await < live_bytes - MIB);
    assert_rows(&node.crash_and_rebuild(), &build_rows(&[("a", "1")])).await;
}

#[tokio::test]
async fn dead_data_in_a_branch_that_exceeds_its_segment_is_counted_and_cleaned() {
    for crashes in [false, true] {
        let mut node = TestNode::start_with(&["--segment-size", "16MiB"]);
        let mut rows = create_rows("row", 40, MIB);
        commit_operations(&node.create_client(), create_puts(&rows)).await.unwrap();
        if crashes {
            node.crash_and_restart();
        }
        assert!(node.get_metric("log_bytes").await >= 40 * MIB);
        node.clean_log().await;
        let deleted_keys = rows.split_off("row000010").into_keys();
        commit_operations(&node.crash_and_restart(), deleted_keys.map(delete).collect()).await.unwrap();
        node.clean_log().await;
        assert_rows(&node.crash_and_restart(), &rows).await;
        assert!(list_log_lengths(&node).max().unwrap() < 40 * MIB as u64);
    }
}
