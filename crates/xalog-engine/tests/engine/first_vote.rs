//! A copy whose manifest is from before the first vote after a fleet restore finds that vote in its log.

use xalog_engine::mirroring::FIRST_VOTE_TIME_PROPERTY;
use xalog_log::{ACCEPTED_LOSS_PROPERTY, get_epoch_counter};
use xalog_proto::Completion;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn recovery_records_a_vote_from_after_the_restore_and_none_from_before() {
    for is_rebuilt in [false, true] {
        let restart_without_time = async |node: TestNode| {
            node.engine.get_log().set_property(FIRST_VOTE_TIME_PROPERTY, Some("")).unwrap();
            let node = if is_rebuilt { node.rebuild().await } else { node.lose_power().await };
            let time = node.engine.get_log().get_manifest().properties[FIRST_VOTE_TIME_PROPERTY].clone();
            (node, time)
        };
        let node = TestNode::create(get_small_options());
        node.engine.write_checkpoint().await.unwrap();
        node.start("before", vec![put("a", "value")], Completion::Prepare).await.unwrap();
        let loss_counter = get_epoch_counter(node.engine.get_log().get_incarnation()) + 1;
        node.engine.get_log().set_property(ACCEPTED_LOSS_PROPERTY, Some(&loss_counter.to_string())).unwrap();
        let (node, time) = restart_without_time(node).await;
        assert_eq!(time, "", "is_rebuilt {is_rebuilt}");

        node.start("after", vec![put("b", "value")], Completion::Prepare).await.unwrap();
        node.commit("after").await.unwrap();
        let (_, time) = restart_without_time(node).await;
        assert!(time.parse::<i64>().is_ok(), "is_rebuilt {is_rebuilt}: {time:?}");
    }
}
