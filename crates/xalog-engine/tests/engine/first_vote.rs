//! Under format 3, a follower's manifest could be from before the first vote after a fleet restore.

use xalog_proto::{Completion, RestorePhase};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn recovery_imports_a_vote_from_after_a_restore_of_format_3_and_none_from_before() {
    for (is_rebuilt, has_voted) in [(false, false), (false, true), (true, false), (true, true)] {
        let node = TestNode::create(get_small_options());
        node.engine.write_checkpoint().await.unwrap();
        node.start("before", vec![put("a", "value")], Completion::Prepare).await.unwrap();
        let node = node.lose_power().await;
        if has_voted {
            node.start("after", vec![put("b", "value")], Completion::Prepare).await.unwrap();
            node.commit("after").await.unwrap();
        }
        // The restore precedes this incarnation, and a check has passed.
        let log = node.engine.get_log();
        log.set_property("accepted_loss", Some(&(log.get_incarnation() >> 32).to_string())).unwrap();
        log.set_property("restored-cut", Some(&format!("cut {}", log.get_store_id()))).unwrap();

        let expected_phase = if has_voted { RestorePhase::Voted } else { RestorePhase::Confirmed };
        let get_phase = |node: &TestNode| node.engine.get_status().timeline.phase();
        let node = if is_rebuilt { node.rebuild().await } else { node.lose_power().await };
        assert_eq!(get_phase(&node), expected_phase, "is_rebuilt: {is_rebuilt}");
        node.engine.write_checkpoint().await.unwrap();
        assert_eq!(get_phase(&node.lose_power().await), expected_phase, "after a checkpoint");
    }
}
