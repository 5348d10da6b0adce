//! An operator's decision waits until the vote is 1 s old, so that the manager's own commit precedes it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xalog_proto::{BranchState, Completion};

use crate::support::*;

const DELAY: Duration = Duration::from_secs(1);

async fn create_node_with_vote() -> TestNode {
    let node = TestNode::create(get_small_options());
    sleep(10 * DELAY).await;
    node.start("a", vec![put("a", "value")], Completion::Prepare).await.unwrap();
    node
}

async fn assert_manager_overtakes_operator(node: &TestNode) {
    let (rollback, commit) = tokio::join!(node.roll_back("a", Some("test")), async {
        sleep(DELAY * 9 / 10).await;
        node.commit("a").await
    });
    assert!(!commit.unwrap().heuristic);
    assert_eq!(rollback.unwrap_err().state(), BranchState::Committed);
}

#[tokio::test(start_paused = true)]
async fn manager_commits_a_young_vote_before_the_operator() {
    assert_manager_overtakes_operator(&create_node_with_vote().await).await;
}

#[tokio::test(start_paused = true)]
async fn restart_makes_an_old_vote_young() {
    let node = create_node_with_vote().await;
    sleep(10 * DELAY).await;
    assert_manager_overtakes_operator(&node.lose_power().await).await;
}

#[tokio::test(start_paused = true)]
async fn old_vote_is_decided_at_once() {
    let node = create_node_with_vote().await;
    sleep(2 * DELAY).await;
    let start_time = Instant::now();
    assert!(node.roll_back("a", Some("test")).await.unwrap().heuristic);
    assert!(start_time.elapsed() < DELAY / 10);
}
