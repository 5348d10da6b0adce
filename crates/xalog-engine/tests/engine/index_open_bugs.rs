//! Open bugs of a damaged index. Each test states the promise, and is expected to fail. `journal/bugs/` has the reasons.

use xalog_proto::Completion;

use crate::support::*;

async fn create_node_with_prepared_branch() -> TestNode {
    let node = TestNode::create(get_small_options());
    node.start("branch", vec![put("key", "value")], Completion::Prepare).await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restart has read the whole log")]
async fn a_restart_with_a_damaged_checkpoint_finds_prepared_branches_without_a_rebuild() {
    let node = create_node_with_prepared_branch().await;
    for round in 0..2 {
        node.overwrite_other_keys(round, 256 << 10).await;
        node.engine.write_checkpoint().await.unwrap();
    }
    node.disk.flip_bit("/data/index/checkpoint", 20, 0);
    let node = node.lose_power().await;
    assert_eq!(node.recover(0, Vec::new()).await.branches.len(), 1);
    assert!(!node.engine.get_status().recovery.was_rebuilt, "the restart has read the whole log");
}
