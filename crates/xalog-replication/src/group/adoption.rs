//! Before the winner of an election opens its engine, it copies the latest log of its voters.

use std::sync::{Arc, atomic::Ordering};

use tokio::time::Instant;
use xalog_log::{LogTip, MIN_SEGMENT_SIZE, STALE_PROPERTY};

use super::GroupMember;
use crate::{
    control::{LogReport, Tip},
    error::{Result, fail},
    follower::Follower,
    protocol::{Link, LocalPeer, Request},
    transfer::{Pace, Transfer},
};

impl GroupMember {
    /// Each of `sources` has promised `epoch`, and has the log that ends at `tip`.
    pub(super) async fn adopt_log(
        &self,
        follower: &Arc<Follower>,
        epoch: u64,
        tip: Tip,
        sources: &[String],
    ) -> Result<LogReport> {
        let mut errors = Vec::new();
        follower.replica.staging.is_adopting.store(true, Ordering::Relaxed);
        for address in sources {
            let start_time = Instant::now();
            tracing::info!(address, last_record = tip.sequence, "catching up from a voter");
            match self.copy_log(follower, epoch, tip, address).await.map(|()| follower.describe_log()) {
                Ok(log) if log.tip >= Some(tip) => {
                    tracing::info!(
                        address,
                        elapsed_ms = start_time.elapsed().as_millis() as u64,
                        "caught up"
                    );
                    return Ok(log);
                }
                Ok(_) => errors.push(format!("{address}: the copy lacks record {}", tip.sequence)),
                Err(error) => errors.push(format!("{address}: {error}")),
            }
        }
        fail!(Unreachable, "cannot adopt the latest log; {}", errors.join("; "))
    }

    async fn copy_log(
        &self,
        follower: &Arc<Follower>,
        epoch: u64,
        latest_tip: Tip,
        address: &str,
    ) -> Result<()> {
        let (replica, own_follower) = (&follower.replica, follower.clone());
        let source = Link::new(self.transport.connect(address)?, epoch);
        let destination = Link::new(
            LocalPeer::create(&self.environment, move |call| own_follower.execute_call(call)),
            epoch,
        );
        // A file transfer also replaces the mark of a stale store.
        let is_stale =
            replica.get_manifest().is_some_and(|manifest| manifest.properties.contains_key(STALE_PROPERTY));
        let is_near =
            |tip: &LogTip| !is_stale && tip.next_batch.segment.get_number() + 1 >= latest_tip.segment_number;
        while let Some(tip) = replica.get_tip().filter(is_near).filter(|tip| Tip::from(*tip) < latest_tip) {
            let batches = source.call(Request::ReadAfter { tip }).await?;
            if batches.is_empty() {
                break;
            }
            destination.append_batches(tip, MIN_SEGMENT_SIZE, batches).await?;
        }
        if replica.get_tip().map(Tip::from) < Some(latest_tip) {
            let (file_set, _) = source.open_file_set().await?;
            let connect =
                || Ok((Link::new(self.transport.connect_for_files(address)?, epoch), destination.clone()));
            Transfer::new(Pace::CATCH_UP, connect)?.overwrite_copy(file_set, &self.progress).await?;
        }
        Ok(())
    }
}
