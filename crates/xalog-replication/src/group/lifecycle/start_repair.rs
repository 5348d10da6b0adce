//! The winner of an election replaces the damaged batches at which its engine fails to open. Leaving the leadership to
//! another member is no substitute: a sole voter has no successor, and the successor may have the same damage.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};
use xalog_engine::StoreError;
use xalog_log::{IoAction, Location, LogError, LogTip, SegmentId};

use super::GroupMember;
use crate::{
    control::{MemberPhase, ReplicationPlan},
    error::{ReplicationError, Result},
    protocol::{Link, Request, run_blocking},
    replica::Replica,
    tuning::{HEARTBEAT_TIMEOUT, TICK_INTERVAL},
};

/// Returns the segment whose damage `error` reports, and the log's error.
pub(super) fn find_damaged_segment(error: &ReplicationError) -> Option<(SegmentId, &LogError)> {
    let ReplicationError::Store(StoreError::Log(error)) = error else { return None };
    let (LogError::Corrupted { path, .. } | LogError::Io { action: IoAction::Read, path, .. }) = error else {
        return None;
    };
    let segment = SegmentId::from_file_name(path.file_name()?.to_str()?)?;
    (!error.is_resource_exhausted()).then_some((segment, error))
}

/// Shared by the attempts of one start.
pub(super) struct StartRepair<'a> {
    member: &'a GroupMember,
    plan: &'a ReplicationPlan,
    /// `None` if the damage hides it.
    elected_tip: Option<LogTip>,
    /// A sector that stays bad must not be written in a loop.
    written_batches: BTreeSet<Location>,
}

impl<'a> StartRepair<'a> {
    pub fn new(member: &'a GroupMember, plan: &'a ReplicationPlan, elected_tip: Option<LogTip>) -> Self {
        Self { member, plan, elected_tip, written_batches: BTreeSet::new() }
    }

    /// Returns whether it has replaced a batch of the segment that `error` reports. The directory must be unlocked.
    pub async fn repair_segment(&mut self, error: &ReplicationError) -> Result<bool> {
        let Some((segment, error)) = find_damaged_segment(error) else { return Ok(false) };
        let mut addresses = self.list_responsive_addresses().await;
        if addresses.is_empty() {
            return Ok(false);
        }
        let (environment, error) = (self.member.environment.clone(), error.clone());
        let data_directory = self.member.options.data_directory.clone();
        let open_replica = move || {
            Replica::open(&environment, &data_directory).inspect(|replica| replica.report_damage(error))
        };
        let replica = run_blocking(&self.member.environment, open_replica).await?;
        let result = self.repair_batches(&replica, segment, &mut addresses).await;
        self.member.environment.run_blocking(move || replica.close()).await;
        result
    }

    /// A sole voter can be elected before any member has answered it.
    async fn list_responsive_addresses(&self) -> Vec<String> {
        let list_addresses = || {
            let members = self.member.machine.lock().list_members().members.into_iter();
            let members = members.filter(|member| member.phase() != MemberPhase::Unreachable);
            let addresses = members.map(|member| member.address);
            Vec::from_iter(addresses.filter(|address| self.plan.followers.contains_key(address)))
        };
        let wait_for_members = async {
            while !self.plan.needs_followers() && list_addresses().len() < self.plan.followers.len() {
                sleep(TICK_INTERVAL).await;
            }
        };
        let _ = timeout(HEARTBEAT_TIMEOUT, wait_for_members).await;
        list_addresses()
    }

    async fn repair_batches(
        &mut self,
        replica: &Arc<Replica>,
        segment: SegmentId,
        addresses: &mut Vec<String>,
    ) -> Result<bool> {
        let (previous_count, mut start_offset) = (self.written_batches.len(), Some(0));
        while let Some(offset) = start_offset {
            let (owned_replica, tip) = (replica.clone(), self.elected_tip);
            let job = move || owned_replica.find_segment_damage(Location { segment, offset }, tip);
            let Some((location, next_header_offset)) = run_blocking(&self.member.environment, job).await?
            else {
                break;
            };
            let is_written = !self.written_batches.contains(&location)
                && self.repair_batch(replica, location, addresses).await?
                && self.written_batches.insert(location);
            start_offset = if is_written { Some(location.offset) } else { next_header_offset };
        }
        Ok(self.written_batches.len() > previous_count)
    }

    /// Asks all of `addresses` at once, and removes those that time out. Returns whether one has supplied the batch.
    async fn repair_batch(
        &self,
        replica: &Arc<Replica>,
        location: Location,
        addresses: &mut Vec<String>,
    ) -> Result<bool> {
        let fetch_batch = |address: String| async move {
            let reply = timeout(HEARTBEAT_TIMEOUT, self.fetch_batch(&address, location)).await;
            (address, reply)
        };
        let mut replies: FuturesUnordered<_> = addresses.iter().cloned().map(fetch_batch).collect();
        while let Some((address, reply)) = replies.next().await {
            addresses.retain(|other| *other != address || reply.is_ok());
            let (Ok(Ok(bytes)), replica) = (reply, replica.clone()) else { continue };
            let job = move || replica.overwrite_damaged_batch(location, &bytes);
            if run_blocking(&self.member.environment, job).await? {
                tracing::warn!(segment = %location.segment, offset = location.offset, address, "repaired a damaged batch");
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A member that has not voted learns of the epoch from a later heartbeat.
    async fn fetch_batch(&self, address: &str, location: Location) -> Result<Bytes> {
        let link = Link::new(self.member.transport.connect(address)?, self.plan.membership.version.epoch);
        loop {
            match link.call(Request::ReadBatch { location }).await {
                Err(ReplicationError::Superseded(_)) if self.member.machine.lock().is_leader() => {
                    sleep(TICK_INTERVAL).await
                }
                result => return result,
            }
        }
    }
}
