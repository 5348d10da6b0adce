//! Requests that need the disk, when there are more than it can serve.

mod support;

use futures::future::join_all;
use support::*;
use xalog_log::simulated_scheduler::BLOCKING_JOB_POINT;
use xalog_proto::{Completion::Commit, ErrorCode};

#[tokio::test(start_paused = true)]
async fn an_overloaded_disk_finishes_admitted_branches_and_refuses_the_rest() {
    let node = TestNode::create(get_small_options());
    let keys: Vec<String> = (0..300).map(|index| format!("key{index:03}")).collect();
    node.start("load", keys.iter().map(|key| put(key, [1; 5000])).collect(), Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;

    let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
    let branches = join_all(keys.iter().map(|key| node.start(key, vec![get(key), put(key, [2])], Commit)));
    let resume_disk = async {
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        drop(hold);
    };
    let (results, ()) = tokio::join!(branches, resume_disk);

    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 128);
    for (key, result) in keys.iter().zip(results) {
        let expected = if result.is_ok() { vec![2] } else { vec![1; 5000] };
        assert!(result.err().is_none_or(|error| error.code() == ErrorCode::Overloaded));
        assert_eq!(node.read_value(key).await, Some(expected));
    }
}
