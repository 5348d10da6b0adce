//! When a reply that nobody waits for is sent.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use xalog_engine::{EngineOptions, HeldReplies};
use xalog_proto::{Completion::Prepare, *};

use crate::support::*;

/// Prepares the branch `name`, and holds the reply to its commit.
async fn defer_commit(node: &TestNode, replies: &mut HeldReplies<String>, name: &str) {
    node.start(name, vec![put(name, "value")], Prepare).await.unwrap();
    let request =
        Request::Commit(CommitRequest { xid: to_xid(name), defers_sync: true, ..Default::default() });
    replies.add_deferred_reply(node.engine.handle_request(request, &"client".into()).await, name.into());
}

fn take_names(replies: &mut HeldReplies<String>) -> Vec<String> {
    std::iter::from_fn(|| replies.wait_for_sendable_reply().now_or_never())
        .map(|entry| entry.unwrap().1)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_deferred_reply_follows_the_next_reply_but_its_record_is_synced_without_one() {
    let node = TestNode::create(EngineOptions::default());
    let (log, mut replies) = (node.engine.get_log(), HeldReplies::new(&node.engine));
    defer_commit(&node, &mut replies, "first").await;
    let commit_sequence = log.get_end_position().sequence;
    sleep(Duration::from_millis(50)).await;
    assert!(log.get_durable_sequence() >= commit_sequence);
    assert_eq!(take_names(&mut replies), [""; 0]);

    defer_commit(&node, &mut replies, "unsynced").await;
    let probe = Request::GetStoreInfo(GetStoreInfoRequest::default());
    let mut reply = node.engine.handle_request(probe, &"client".into()).await;
    reply.durable_at = 0;
    replies.add_reply(reply, "probe".into());
    assert_eq!(take_names(&mut replies), ["probe", "first"]);
    let (reply, name) = replies.wait_for_sendable_reply().await.unwrap();
    assert_eq!(name, "unsynced");
    assert!(log.get_durable_sequence() >= reply.durable_at);
}

#[tokio::test(start_paused = true)]
async fn a_later_deferred_reply_does_not_extend_the_delay() {
    let node = TestNode::create(EngineOptions::default());
    let mut replies = HeldReplies::new(&node.engine);
    for round in 0..2 {
        defer_commit(&node, &mut replies, &format!("first-{round}")).await;
        let start_time = Instant::now();
        sleep(Duration::from_millis(100)).await;
        defer_commit(&node, &mut replies, &format!("second-{round}")).await;
        replies.wait_for_sendable_reply().await.unwrap();
        assert_eq!(start_time.elapsed(), Duration::from_millis(250));
        assert_eq!(take_names(&mut replies), [format!("second-{round}")]);
    }
}
