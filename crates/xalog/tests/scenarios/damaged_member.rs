//! One flipped bit in the log of a member that becomes the leader.

use std::{fs, os::unix::fs::FileExt};

use xalog_log::batch::BLOCK_SIZE;
use xalog_proto::NodeState;

use crate::{
    fixture::{get_file_name, list_directory},
    support::{group::TestGroup, *},
};

#[tokio::test]
async fn a_new_leader_fetches_a_damaged_last_batch_that_its_followers_need_in_order_to_match() {
    let group = TestGroup::start().await;
    let successor = (group.wait_for_leader().await + 1) % 3;
    try_put(&group.connect_to_leader().await, "seat", "sold to one customer").await.unwrap();
    // Returns the last batch, once that is a marker after the commit.
    let find_marker = || {
        let mut paths = list_directory(&group.members[successor].data_directory.join("log"));
        paths.retain(|path| get_file_name(path).starts_with("head-"));
        paths.sort();
        let mut files: Vec<_> =
            paths.into_iter().filter_map(|path| Some((fs::read(&path).ok()?, path))).collect();
        files.iter().find(|(bytes, _)| bytes.windows(20).any(|window| window == b"sold to one customer"))?;
        files.retain(|(bytes, _)| bytes.first_chunk().is_some_and(|tag| *tag != [0; 8]));
        let (bytes, path) = files.pop()?;
        let offset = BLOCK_SIZE * bytes.chunks(BLOCK_SIZE).rposition(|block| block[..8] == bytes[..8])?;
        (bytes[offset + 16..offset + 20] == [0; 4]).then(|| (path, offset + 24, bytes[offset + 24]))
    };
    let mut marker = None;
    wait_until("the follower has the marker", async || {
        marker = find_marker();
        marker.is_some()
    })
    .await;
    let (path, offset, byte) = marker.unwrap();
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[byte ^ 1], offset as u64).unwrap();

    wait_until("the damaged member leads", async || {
        group.run_command(
            successor,
            &["transfer-leadership", "--to", &group.members[successor].get_endpoint()],
        );
        group.get_state(successor).await == Some(NodeState::Serving)
    })
    .await;
    let value = try_get(&group.connect_to_leader().await, "seat").await.unwrap();
    assert_eq!(value.as_deref(), Some("sold to one customer"));
}
