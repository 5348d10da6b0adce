//! `CommitRequest.responds_before_sync`.

use xalog_proto::{CommitRequest, Completion::Prepare, ErrorCode, Request, Response};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn only_the_commit_of_a_prepared_branch_responds_before_its_sync() {
    let node = TestNode::create(get_small_options());
    for name in ["prepared", "heuristic", "rolled back"] {
        node.start_waiting(name, vec![put(name, "value")], Prepare, 0).await.unwrap();
    }
    let send_commit = async |name, heuristic_reason| {
        let request = CommitRequest {
            xid: to_xid(name),
            heuristic_reason,
            responds_before_sync: true,
            ..Default::default()
        };
        node.engine.handle_request(Request::Commit(request), &"test".into()).await
    };
    node.roll_back("rolled back", Some("reason")).await.unwrap();
    let response = send_commit("rolled back", None).await.response;
    assert!(matches!(&response, Response::Error(error) if error.code() == ErrorCode::AlreadyDecided));

    let durable_sequence = node.engine.get_durable_sequence();
    let reply = send_commit("prepared", None).await;
    assert!(matches!(reply.response, Response::Commit(_)) && reply.durable_at <= durable_sequence);
    assert!(send_commit("prepared", None).await.durable_at > durable_sequence);
    assert!(send_commit("heuristic", Some("reason".into())).await.durable_at > durable_sequence);
}
