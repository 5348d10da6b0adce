//! Dead rows stop counting as live, so that the cleaner frees them.

use xalog_proto::Completion::{Commit, Prepare};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn rows_that_moved_while_their_deletes_were_in_doubt_are_freed_after_a_rebuild() {
    let node = TestNode::create(get_small_options());
    let keys: Vec<String> = (0..50).map(|index| format!("row/{index}")).collect();
    for key in &keys {
        node.start(key, vec![put(key, [1; 20_000])], Commit).await.unwrap();
    }
    let segments = node.engine.get_log().list_segments();
    node.start("deletion", keys.iter().map(|key| delete(key)).collect(), Prepare).await.unwrap();
    node.overwrite_other_keys(0, 400_000).await;
    assert_eq!(node.engine.clean_segments(segments).await.unwrap(), []);
    let node = node.rebuild().await;
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    node.commit("deletion").await.unwrap();
    // Ten other keys have 8,000 bytes each.
    let live_bytes = node.engine.get_status().live_bytes;
    assert!(live_bytes < 100_000, "{live_bytes} bytes count as live");
}
