//! Conditional rollbacks, and the `Recover` filter with which a resolver finds its branches.

use std::time::Duration;

use xalog_engine::EngineOptions;
use xalog_log::MIN_SEGMENT_SIZE;
use xalog_proto::{
    BranchFilter,
    BranchState::{self, Committed, Prepared, RolledBack},
    Completion, ErrorCode, ExecuteRequest, RecoverRequest,
    RollbackCondition::{self, UnlessFenced, UnlessVoted},
    RollbackRequest, Xid,
};

use crate::support::*;

/// Returns the branch's state afterwards, and the heuristic flag.
async fn roll_back_conditionally(
    node: &TestNode,
    name: &str,
    condition: RollbackCondition,
) -> (BranchState, bool) {
    let request = RollbackRequest { xid: to_xid(name), condition: condition.into(), ..Default::default() };
    match node.send_rollback(request).await {
        Ok(response) => (response.state(), response.heuristic),
        Err(error) => (error.state(), error.heuristic),
    }
}

async fn create_node_with_votes(names: &[&str]) -> TestNode {
    let node = TestNode::create(EngineOptions { segment_size: MIN_SEGMENT_SIZE, ..get_small_options() });
    for name in names {
        node.start(name, vec![put(name, "value")], Completion::Prepare).await.unwrap();
    }
    node
}

/// From the log's tail, from a checkpoint after cleaning, and from the cleaned log.
async fn restart_node(node: TestNode, round: u32) -> TestNode {
    if round == 1 {
        node.overwrite_other_keys(round, 160_000).await;
        node.engine.clean_log().await.unwrap();
    }
    if round == 2 { node.rebuild().await } else { node.lose_power().await }
}

#[tokio::test(start_paused = true)]
async fn fence_survives_restarts_and_refuses_only_conditional_rollbacks() {
    let mut node = create_node_with_votes(&["a", "b", "unfenced"]).await;
    for name in ["a", "b"] {
        assert_eq!(roll_back_conditionally(&node, name, UnlessVoted).await, (Prepared, false));
    }
    for round in 0..3 {
        node = restart_node(node, round).await;
        assert_eq!(roll_back_conditionally(&node, "b", UnlessFenced).await, (Prepared, false));
        assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches, []);
    }
    assert_eq!(roll_back_conditionally(&node, "unfenced", UnlessFenced).await, (RolledBack, false));
    node.commit("a").await.unwrap();
    node.roll_back("b", None).await.unwrap();
    let node = node.rebuild().await;
    let request = RollbackRequest { xid: to_xid("b"), condition: UnlessFenced.into(), ..Default::default() };
    node.send_rollback(request.clone()).await.unwrap();
    assert_eq!((node.read_value("a").await.is_some(), node.read_value("b").await), (true, None));
    let result = node.send_rollback(RollbackRequest { condition: 9, ..request }).await;
    assert_eq!(get_code(result), ErrorCode::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn branch_that_a_resolver_finds_without_a_vote_can_never_vote() {
    let node = create_node_with_votes(&[]).await;
    node.start("active", vec![put("k", "")], Completion::Unspecified).await.unwrap();
    for name in ["active", "unknown"] {
        assert_eq!(roll_back_conditionally(&node, name, UnlessVoted).await, (RolledBack, false));
    }
    let node = node.lose_power().await;
    for name in ["active", "unknown"] {
        assert_eq!(
            get_code(node.start(name, Vec::new(), Completion::Prepare).await),
            ErrorCode::DuplicateXid
        );
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_heuristic_decision_stays_heuristic_for_a_resolver() {
    let mut node = create_node_with_votes(&["a", "b"]).await;
    let commit = xalog_proto::CommitRequest {
        xid: to_xid("a"),
        heuristic_reason: Some("reason".into()),
        ..Default::default()
    };
    node.engine.handle_durably(xalog_proto::Request::Commit(commit), &"test".into()).await.unwrap();
    node.roll_back("b", Some("reason")).await.unwrap();
    node.forget("a").await.unwrap();
    node.forget("b").await.unwrap();
    for round in 0..3 {
        node = restart_node(node, round).await;
        assert_eq!(roll_back_conditionally(&node, "a", UnlessVoted).await, (Committed, true));
        assert_eq!(roll_back_conditionally(&node, "b", UnlessVoted).await, (RolledBack, true));
        assert!(!node.roll_back("b", None).await.unwrap().heuristic && node.read_value("a").await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn filter_lists_the_old_branches_of_one_format_and_context() {
    let node = create_node_with_votes(&[]).await;
    let prepare_branch = async |xid: &str, context: &str| {
        let request = ExecuteRequest {
            xid: xid.parse().ok(),
            completion: Completion::Prepare.into(),
            coordinator_context: context.into(),
            ..Default::default()
        };
        node.execute(request).await.unwrap();
    };
    for xid in ["0:a:", "1:a:", "1:heuristic:", "1:z:", "2:a:", "-2:a:"] {
        prepare_branch(xid, "marked").await;
    }
    prepare_branch("1:b:", "other").await;
    node.roll_back("heuristic", Some("reason")).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    prepare_branch("1:recent:", "marked").await;

    let filter = Some(BranchFilter {
        format_id: 1,
        coordinator_context_prefix: "mark".into(),
        min_age_ms: 1000,
        resolver_group: 0,
    });
    let mut request = RecoverRequest { page_size: 1, page_token: Vec::new(), filter };
    for expected_xid in ["1:a:", "1:z:"] {
        let page = node.send_recover(request.clone()).await;
        assert_eq!(page.branches[0].xid, expected_xid.parse::<Xid>().ok());
        request.page_token = page.next_page_token;
    }
    assert!(request.page_token.is_empty());
}

#[tokio::test(start_paused = true)]
async fn outcomes_that_a_resolver_may_need_never_expire() {
    let node = TestNode::create(EngineOptions {
        outcome_retention: Some(Duration::from_secs(10)),
        ..get_small_options()
    });
    let xids =
        [xalog_proto::COORDINATOR_FORMAT_ID, 1].map(|format_id| format!("{format_id}:a:").parse().ok());
    for xid in xids.clone() {
        node.execute(ExecuteRequest { xid, completion: Completion::Commit.into(), ..Default::default() })
            .await
            .unwrap();
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    let [retained, expired] =
        xids.map(|xid| RollbackRequest { xid, condition: UnlessVoted.into(), ..Default::default() });
    assert_eq!(node.send_rollback(retained).await.unwrap_err().state(), Committed);
    assert!(node.send_rollback(expired).await.unwrap().was_unknown);
}
