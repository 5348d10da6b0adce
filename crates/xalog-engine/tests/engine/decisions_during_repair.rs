//! Decisions whose outcomes are in a table that is being repaired.

use std::time::Duration;

use tokio::{task::JoinSet, time::sleep};
use xalog_proto::{Completion, ErrorCode};

use crate::support::*;

/// Stands for the time that a pass over a long log takes.
const REPAIR_DURATION: Duration = Duration::from_secs(60);

/// Returns a node that has lost the outcome of the branch `committed`, and has the branch `in doubt`.
async fn create_node_without_tables() -> TestNode {
    let node = TestNode::create(get_small_options());
    for name in ["committed", "in doubt"] {
        node.start(name, vec![put(name, "value")], Completion::Prepare).await.unwrap();
    }
    node.commit("committed").await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    let paths = node.disk.list_files("/data/index");
    let tables = paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "table"));
    tables.for_each(|path| node.disk.delete_file(path));
    node.lose_power().await
}

#[tokio::test(start_paused = true)]
async fn a_repeated_decision_waits_for_the_repair_and_gets_the_original_outcome() {
    let node = create_node_without_tables().await;
    let mut hold = node.scheduler.hold_point("repair.before_scan");
    hold.wait_until_reached().await;
    let finish_repair = async {
        sleep(REPAIR_DURATION).await;
        node.commit("in doubt").await.unwrap();
        drop(hold);
    };
    let (commit, rollback, ()) =
        tokio::join!(node.commit("committed"), node.roll_back("committed", None), finish_repair);
    commit.unwrap();
    assert_eq!(get_code(rollback), ErrorCode::AlreadyDecided);
}

/// Repeats a commit 2,000 times during a repair that takes one second. Returns the errors.
async fn repeat_commits_during_repair() -> Vec<xalog_proto::Error> {
    let node = create_node_without_tables().await;
    let mut hold = node.scheduler.hold_point("repair.before_scan");
    hold.wait_until_reached().await;
    let spawn_commit = |node: TestNode| async move { node.commit("committed").await };
    let mut commits: JoinSet<_> = (0..2000).map(|_| spawn_commit(node.clone())).collect();
    sleep(Duration::from_millis(500)).await;
    assert!(commits.try_join_next().is_none());
    sleep(Duration::from_millis(500)).await;
    drop(hold);
    commits.join_all().await.into_iter().filter_map(Result::err).collect()
}

#[tokio::test(start_paused = true)]
async fn a_long_repair_keeps_too_few_decisions_waiting_to_block_their_stream() {
    let refusals = repeat_commits_during_repair().await;
    assert_eq!(refusals.len(), 2000 - 512);
    assert!(refusals.iter().all(|error| error.code() == ErrorCode::Overloaded));
}

#[tokio::test(start_paused = true)]
async fn a_decision_that_waits_for_a_repair_ends_with_the_engine() {
    let node = create_node_without_tables().await;
    let mut hold = node.scheduler.hold_point("repair.before_scan");
    hold.wait_until_reached().await;
    let close_engine = async {
        sleep(Duration::from_secs(1)).await;
        node.engine.close().await
    };
    assert_eq!(get_code(tokio::join!(node.commit("committed"), close_engine).0), ErrorCode::Unavailable);
}

/// An open bug; see `journal/bugs/k39-repeated-decision-is-refused-during-repair.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a repeated commit is refused")]
async fn any_number_of_repeated_decisions_get_the_original_outcome() {
    assert!(repeat_commits_during_repair().await.is_empty(), "a repeated commit is refused");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_decision_gets_the_original_outcome_after_a_failed_repair() {
    let node = create_node_without_tables().await;
    let mut hold = node.scheduler.hold_point("repair.before_scan");
    hold.wait_until_reached().await;
    // The records of the branch `committed` stay intact.
    let path = "/data/log/head-000000000000.segment";
    let offset = node.disk.read_file(path).windows(8).position(|bytes| bytes == b"in doubt").unwrap();
    node.disk.flip_bit(path, offset as u64, 0);
    drop(hold);
    sleep(REPAIR_DURATION).await;
    node.commit("committed").await.expect("a repeated commit is refused");
}
