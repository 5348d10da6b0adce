//! Without a leader, a member whose log has no tip fetches its damaged batches from the others. Otherwise different
//! damage on too many copies would prevent every election, although each batch is intact somewhere. Likewise, the
//! winner of an election asks the others for a damaged value before it leaves the leadership to them.

use std::{convert::Infallible, sync::Arc};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use xalog_engine::replication::DamagedValue;
use xalog_log::Location;

use super::GroupMember;
use crate::{
    control::ReplicationPlan,
    error::{ReplicationError, Result},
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

    /// Fails if the member at `address` may have the records of the batch at `location` without sending it.
    async fn has_intact_batch(&self, address: &str, epoch: u64, location: Location) -> Result<bool> {
        let link = Link::new(self.transport.connect(address)?, epoch);
        match link.call(Request::ReadBatch { location }).await {
            Ok(_) => Ok(true),
            Err(ReplicationError::DamagedFile(_) | ReplicationError::Incomplete(_)) => Ok(false),
            // An intact copy that lacks a sealed segment has the records in the cleaner's victims.
            Err(error @ ReplicationError::Refused(_)) => {
                link.fetch_status().await?.tip.map_or(Ok(false), |_| Err(error))
            }
            // An empty directory promises an epoch only once a leader that serves has listed it.
            Err(error @ ReplicationError::Superseded(_)) => {
                let peer = self.probe_address(address, Box::default()).await?;
                let is_open = peer.stored.id != 0;
                let is_empty =
                    peer.stored.promised_epoch == 0 && peer.tip.is_none() && peer.active_format == 0;
                if is_open && is_empty { Ok(false) } else { Err(error) }
            }
            Err(error) => Err(error),
        }
    }

    /// Whether no other leader could start with `value`. A member that does not answer is awaited only if the loss
    /// would be permanent.
    pub(super) async fn is_value_lost(&self, plan: &ReplicationPlan, value: DamagedValue) -> bool {
        let ask_member = |address| async move {
            let reply = self.has_intact_batch(address, plan.membership.version.epoch, value.batch);
            let result = timeout(HEARTBEAT_TIMEOUT, reply).await;
            let result = result.unwrap_or_else(|error| Err(ReplicationError::Unreachable(error.to_string())));
            result.unwrap_or_else(|error| {
                tracing::warn!(address, %error, "this member may have an intact copy of a damaged value");
                value.is_loss_permanent
            })
        };
        !join_all(plan.followers.keys().map(String::as_str).map(ask_member)).await.contains(&true)
    }

    /// Returns whether it has replaced one.
    async fn repair_next_batch(&self, follower: &Arc<Follower>) -> Result<bool> {
        let (sources, replica) = (self.machine.lock().list_repair_sources(), follower.replica.clone());
        if sources.is_empty() {
            return Ok(false);
        }
        let mut next_location = run_blocking(&self.environment, move || replica.find_damaged_batch()).await?;
        while let Some(location) = next_location {
            if self.repair_batch(follower, &sources, location).await? {
                return Ok(true);
            }
            let replica = follower.replica.clone();
            next_location =
                run_blocking(&self.environment, move || replica.find_later_damaged_batch(location)).await?;
        }
        Ok(false)
    }

    /// Returns whether one of `sources`, each an address and its epoch, has supplied the batch.
    async fn repair_batch(
        &self,
        follower: &Arc<Follower>,
        sources: &[(String, u64)],
        location: Location,
    ) -> Result<bool> {
        for (address, epoch) in sources {
            let (link, follower) = (Link::new(self.transport.connect(address)?, *epoch), follower.clone());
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
