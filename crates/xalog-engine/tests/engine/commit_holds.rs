//! A hold of commits respects `remaining_time_ms`.

use std::time::Duration;

use xalog_proto::{BranchState, Completion, ErrorCode, ExecuteRequest};

use crate::support::*;

const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

fn create_request(name: &str, completion: Completion, remaining_time_ms: u32) -> ExecuteRequest {
    ExecuteRequest {
        xid: to_xid(name),
        operations: vec![put("key", name)],
        completion: completion.into(),
        lock_timeout_ms: Some(60_000),
        remaining_time_ms: Some(remaining_time_ms),
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn held_request_is_rolled_back_at_its_deadline() {
    let node = TestNode::create(get_small_options());
    let _hold = node.engine.hold_commits(HOLD_TIMEOUT);
    for completion in [Completion::Commit, Completion::Prepare] {
        for is_continued in [false, true] {
            let name = format!("{completion:?}-{is_continued}");
            let mut request = create_request(&name, completion, 20);
            if is_continued {
                let response = node.start(&name, vec![put("key", "")], Completion::Unspecified).await;
                request.branch_token = response.unwrap().branch_token;
            }
            let error = node.execute(request).await.unwrap_err();
            assert_eq!(
                (error.code(), error.state()),
                (ErrorCode::Overloaded, BranchState::RolledBack),
                "{name}"
            );
            assert!(error.retryable);
        }
    }
    node.execute(create_request("later", Completion::Commit, 20_000)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lock_wait_gets_only_the_time_that_a_hold_has_left() {
    let node = TestNode::create(get_small_options());
    node.start("holder", vec![put("key", "")], Completion::Prepare).await.unwrap();
    let _hold = node.engine.hold_commits(HOLD_TIMEOUT);
    let error = node.execute(create_request("held", Completion::Commit, 11_000)).await.unwrap_err();
    assert!(error.message.ends_with("lock_timeout_ms is 1000"), "{error:?}");
}
