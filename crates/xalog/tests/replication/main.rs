//! Followers and conversions on real processes. The simulation and `xalog-harness chaos` cover the interleavings.

mod archive;
mod bookings;
mod change_feed;
mod conversion;
mod fleet_file;
mod follower_confirmation;
mod followers;
mod lost_segment;
mod membership;
mod outdated_copies;
mod reads;
mod repair;
#[path = "../support/mod.rs"]
mod support;
mod two_histories;
mod upgrade;

use support::*;
use xalog_client::{Client, operation};

/// Leaves a row, a branch in doubt and an outcome.
async fn fill_store(client: &Client) {
    try_put(client, "row", "value").await.unwrap();
    prepare_branch(client, "in-doubt", vec![operation::put("locked", "pending")]).await;
    prepare_branch(client, "decided", vec![operation::put("other", "value")]).await;
    client.commit(create_commit("decided")).await.unwrap();
}

async fn check_store(client: &Client) {
    assert_eq!(try_get(client, "row").await.unwrap().as_deref(), Some("value"));
    assert_eq!(list_in_doubt(client).await, ["in-doubt"]);
    assert_refused(try_get(client, "locked").await, xalog_proto::ErrorCode::LockConflict);
    client.commit(create_commit("decided")).await.unwrap();
}
