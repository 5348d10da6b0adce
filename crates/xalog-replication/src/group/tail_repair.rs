//! Without a leader, a member whose log has no tip fetches its damaged batches from the others. Otherwise different
//! damage on too many copies would prevent every election, although each batch is intact somewhere.

use std::{convert::Infallible, sync::Arc};

use tokio::time::{sleep, timeout};

use super::GroupMember;
use crate::{
    error::Result,
    follower::Follower,
    protocol::{Link, Request, run_blocking},
    tuning::{HEARTBEAT_TIMEOUT, TAIL_REPAIR_INTERVAL},
};

impl GroupMember {
    pub(super) async fn repair_tail(&self, follower: &Arc<Follower>) -> Infallible {
        loop {
            sleep(TAIL_REPAIR_INTERVAL).await;
            while self
                .repair_next_batch(follower)
                .await
                .inspect_err(|error| tracing::warn!(%error, "cannot repair a batch without a leader"))
                .unwrap_or(false)
            {}
        }
    }

    /// Returns whether it has replaced one.
    async fn repair_next_batch(&self, follower: &Arc<Follower>) -> Result<bool> {
        let (sources, replica) = (self.machine.lock().list_repair_sources(), follower.replica.clone());
        if sources.is_empty() {
            return Ok(false);
        }
        let Some(location) = run_blocking(&self.environment, move || replica.find_damaged_batch()).await?
        else {
            return Ok(false);
        };
        for (address, epoch) in sources {
            let (link, follower) = (Link::new(self.transport.connect(&address)?, epoch), follower.clone());
            if let Ok(Ok(bytes)) =
                timeout(HEARTBEAT_TIMEOUT, link.call(Request::ReadBatch { location })).await
                && run_blocking(&self.environment, move || follower.restore_batch(location, &bytes)).await?
            {
                tracing::warn!(segment = %location.segment, offset = location.offset, address, "repaired a damaged batch");
                return Ok(true);
            }
        }
        Ok(false)
    }
}
