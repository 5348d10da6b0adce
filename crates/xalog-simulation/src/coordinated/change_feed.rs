//! A consumer that continues the snapshots of a fleet, and resumes from the positions of random commits and pages.
//!
//! A booking writes a new key and increments the counter. So a duplicate repeats a key, and a gap or a wrong value makes
//! the counter differ from the number of rows.

use std::{convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use tokio::{sync::Semaphore, time::sleep};
use xalog_coordinator::StoreKey;
use xalog_history::StreamError;

use super::{
    owner::BOOKING_COUNT_KEY,
    snapshots::{SnapshotReader, check_counter},
};
use crate::feed_consumer::{RowCopy, open_feed};

const MAX_DELAY: Duration = Duration::from_millis(15);
const SUBSCRIPTION_COUNT: usize = 6;

impl SnapshotReader<'_> {
    pub async fn check_feeds(&self) -> Result<Infallible> {
        loop {
            sleep(MAX_DELAY).await;
            if let Some((store, copy)) = self.loaded_copy.take() {
                self.continue_copy(store, copy).await?;
            }
        }
    }

    async fn continue_copy(&self, store: StoreKey, mut copy: RowCopy) -> Result<()> {
        let cluster = &self.link.cluster;
        for _ in 0..SUBSCRIPTION_COUNT {
            sleep(cluster.choose_duration(MAX_DELAY)).await;
            let position = copy.position.clone();
            let read_page =
                async |engine| open_feed(&engine, position, "").await?.read_page(&Semaphore::new(1)).await;
            let page = match cluster.run_on_node(store, read_page).await {
                None => continue,
                Some(Err(StreamError::ShownBranchRolledBack(id)))
                    if self.heuristic_branches.borrow().contains(&(store, id.to_xid())) =>
                {
                    cluster.count_event("an operator's rollback ends a feed");
                    return Ok(());
                }
                Some(result) => result?.0,
            };
            let (page_position, commits) =
                (page.format_feed_position(), page.output.commits.decode_commits()?);
            let applied_count = commits.len().min(cluster.choose_index(2 * commits.len() + 1));
            for commit in &commits[..applied_count] {
                let is_repeated = |key: &Vec<u8>| key != BOOKING_COUNT_KEY && copy.rows.contains_key(key);
                ensure!(
                    !commit.changes.iter().any(|change| is_repeated(&change.key)),
                    "the feed of store {store} repeats {commit:?}"
                );
                copy.apply_commit(commit.clone())?;
                check_counter(store, &copy)?;
                if !copy.position.branches.0.is_empty() {
                    cluster.count_event("a commit precedes that of a branch which the snapshot shows");
                }
            }
            if applied_count == commits.len() {
                copy.position = page_position.parse()?;
            }
        }
        Ok(())
    }
}
