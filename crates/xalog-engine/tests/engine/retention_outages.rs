//! `outcome_retention` counts no time in which a client could not have learnt an outcome.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{advance, sleep};
use xalog_engine::EngineOptions;
use xalog_proto::{Completion::Commit, ErrorCode};

use crate::support::*;

const RETENTION: Duration = Duration::from_secs(10);

#[tokio::test(start_paused = true)]
async fn an_outcome_outlasts_an_outage_of_any_length_and_then_expires() {
    for outage in ["suspended process", "stalled disk", "missing follower"] {
        let options = EngineOptions { outcome_retention: Some(RETENTION), ..EngineOptions::default() };
        let node = TestNode::create(EngineOptions {
            has_followers: outage == "missing follower",
            ..options.clone()
        });
        node.start("payment", vec![put("key", "value")], Commit).await.unwrap();
        let hold = (outage == "stalled disk").then(|| node.scheduler.hold_point("log.before_sync"));
        node.start("unanswered", vec![put("other", "value")], Commit).now_or_never();
        for _ in 0..4 {
            if outage == "suspended process" {
                advance(RETENTION).await;
            }
            sleep(if outage == "suspended process" { Duration::from_millis(200) } else { RETENTION }).await;
        }
        drop(hold);
        assert_eq!(get_code(node.roll_back("payment", None).await), ErrorCode::AlreadyDecided, "{outage}");

        node.engine.close().await;
        let node = TestNode::open(node.disk, options);
        sleep(3 * RETENTION).await;
        assert!(node.roll_back("payment", None).await.unwrap().was_unknown, "{outage}");
    }
}
