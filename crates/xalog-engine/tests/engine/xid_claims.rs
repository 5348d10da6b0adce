//! The owners of XIDs, which access rules need, are durable, and the claims of series are bounded.

use std::sync::Arc;

use xalog_access::{Permissions, RuleSet, Subject};
use xalog_engine::{EngineOptions, RequestOrigin};
use xalog_proto::{
    CommitRequest, Completion, ErrorCode, ExecuteRequest, GetBranchRequest, Request, Response,
};

use crate::support::*;

const RULES: &[u8] = br#"application = [
    { name = "a", subjects = [{ CN = "a" }], write = [""] },
    { name = "b", subjects = [{ CN = "b" }], write = [""] },
]"#;

/// Returns the code of a refusal.
async fn send_request(node: &TestNode, name: &str, request: Request) -> Option<ErrorCode> {
    send_under_rules(node, RULES, name, request).await
}

async fn send_under_rules(node: &TestNode, rules: &[u8], name: &str, request: Request) -> Option<ErrorCode> {
    let (rules, subject) = (RuleSet::parse(rules).unwrap(), Subject::from_attributes([("CN", name)]));
    let permissions = Arc::new(Permissions::new(rules.into(), subject.into()));
    let origin = RequestOrigin {
        client: &name.into(),
        client_name: None,
        presence: None,
        permissions: Some(&permissions),
    };
    let reply = node.engine.handle_from(request, origin).await;
    node.engine.wait_until_sendable(&reply).await.unwrap();
    if let Response::Error(error) = reply.response { Some(error.code()) } else { None }
}

#[tokio::test(start_paused = true)]
async fn latest_claims_survive_cleaning_a_power_loss_and_a_rebuild() {
    let mut node = TestNode::create(get_small_options());
    let start_time_ms = node.create_owner(0).start_time_ms;
    let create_xid = |random_bits| Owner { start_time_ms, random_bits }.create_xid(0);
    for random_bits in 0..10_002 {
        let (operations, completion) = (vec![put("key", "value")], Completion::Commit.into());
        let request =
            ExecuteRequest { xid: create_xid(random_bits), operations, completion, ..Default::default() };
        assert_eq!(send_request(&node, "a", Request::Execute(request)).await, None);
    }
    for step in 0..4 {
        match step {
            0 => {}
            1 => node = node.lose_power().await,
            2 => node.engine.clean_log().await.unwrap(),
            _ => node = node.rebuild().await,
        }
        for (random_bits, is_claimed) in [(0, false), (1, false), (2, true), (10_001, true)] {
            let request = Request::GetBranch(GetBranchRequest { xid: create_xid(random_bits) });
            assert_eq!(send_request(&node, "a", request.clone()).await, None);
            let expected = is_claimed.then_some(ErrorCode::PermissionDenied);
            assert_eq!(
                send_request(&node, "b", request).await,
                expected,
                "series {random_bits} in step {step}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn revoked_subject_decides_its_votes_after_a_replay_cleaning_and_a_rebuild() {
    let mut node = TestNode::create(EngineOptions { min_staged_record_bytes: 10_000, ..get_small_options() });
    let start_time_ms = node.create_owner(0).start_time_ms;
    let list_xids = |step: u64| {
        let ordered_xid = Owner { start_time_ms, random_bits: 1 }.create_xid(step);
        [(ordered_xid, 1), (to_xid(&format!("small-{step}")), 1), (to_xid(&format!("large-{step}")), 20_000)]
    };
    for (index, (xid, value_length)) in (0..3).flat_map(list_xids).enumerate() {
        let operations = vec![put(&index.to_string(), vec![1; value_length])];
        let request =
            ExecuteRequest { xid, operations, completion: Completion::Prepare.into(), ..Default::default() };
        assert_eq!(send_request(&node, "a", Request::Execute(request)).await, None);
    }
    for step in 0..3 {
        if step == 1 {
            node.overwrite_other_keys(0, 500_000).await;
            node.engine.clean_log().await.unwrap();
        }
        node = if step < 2 { node.lose_power().await } else { node.rebuild().await };
        for (xid, _) in list_xids(step) {
            let description = format!("{xid:?} in step {step}");
            let commit = Request::Commit(CommitRequest { xid, ..Default::default() });
            let refusal = send_request(&node, "b", commit.clone()).await;
            assert_eq!(refusal, Some(ErrorCode::PermissionDenied), "{description}");
            assert_eq!(
                send_under_rules(&node, b"application = []", "a", commit).await,
                None,
                "{description}"
            );
        }
    }
}
