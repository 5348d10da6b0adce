//! Replaces the damaged batches and index tables of a running leader with a follower's.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{sleep, timeout},
};
use xalog_engine::TableSummary;
use xalog_log::{
    Batch, Location, LogDirectory, LogError, Manifest, PinHolder, ReadError, SegmentId, SegmentPin,
    SegmentReader,
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag},
};
use xalog_platform::file_system::ReadMode;

use crate::{
    error::{ReplicationError, Result, fail},
    exhaustion::retry_while_exhausted,
    file_set::{MAX_CHUNK_SIZE, StoreFiles, catch_file_damage, find_readable_header},
    open_store::OpenStore,
    protocol::{Request, run_blocking},
    replicator::{FollowerState, LeaderReplicator, RepairRequest, ReplicatorState},
    tuning::{HEARTBEAT_TIMEOUT, SESSION_RETRY_DELAY},
};

/// A follower may still have a sealed segment of the same number from an earlier leader. Without a header
/// that names this segment's incarnation, only equal bytes after the header identify the batch.
fn is_of_own_segment(
    directory: &LogDirectory,
    files: &StoreFiles,
    batch: &Batch<'_>,
) -> Result<bool, LogError> {
    if let Some(incarnation) = files.find_known_incarnation(batch.location.segment) {
        return Ok(incarnation == batch.header.incarnation);
    }
    if let Some(header) = find_readable_header(&mut directory.open_reader(batch.location.segment)?)? {
        return Ok(header.incarnation == batch.header.incarnation);
    }
    let mut own_bytes = vec![0; batch.bytes.len() - BATCH_HEADER_SIZE];
    let body_location = batch.location.advance_by(BATCH_HEADER_SIZE as u32);
    match directory.read_at(body_location, &mut own_bytes, ReadMode::Blocking) {
        Ok(()) => Ok(own_bytes == batch.bytes[BATCH_HEADER_SIZE..]),
        Err(ReadError::Failed(error)) if error.is_resource_exhausted() => Err(error),
        // Unreadable bytes identify nothing.
        Err(ReadError::Failed(_)) => Ok(false),
        // The cleaner has removed the segment, so it needs no repair.
        Err(ReadError::SegmentRemoved) => Ok(false),
        Err(ReadError::WouldBlock) => unreachable!("the read mode is Blocking"),
    }
}

/// A follower that this leader has not matched may have a discarded tail. An incarnation writes each location once,
/// so a batch with records of this log's history is this log's. `manifest` lists the incarnations up to `last_sequence`.
pub(crate) fn is_of_own_history(
    manifest: &Manifest,
    last_sequence: u64,
    batch: &Batch<'_>,
    read_header: impl FnOnce(Location) -> Result<Option<BatchHeader>, LogError>,
) -> Result<bool, LogError> {
    let tip = batch.compute_tip();
    if !manifest.contains_point(tip.incarnation, tip.sequence, last_sequence) {
        return Ok(false);
    }
    let mut later_incarnations = manifest.incarnations.iter().filter(|listed| listed.id > tip.incarnation);
    let successor = later_incarnations.next().filter(|next| next.first_sequence == tip.sequence + 1);
    let Some(successor) = successor.filter(|_| batch.header.body_length == 0) else { return Ok(true) };
    // This log may have the first batch of `successor` here instead. If that is a marker too, and `successor` has
    // a later batch, either marker gives the same history.
    if !manifest.segments.contains_key(&tip.next_batch.segment) {
        return Ok(false);
    }
    Ok(read_header(tip.next_batch)?.is_some_and(|header| {
        header.first_sequence == tip.sequence + 1
            && [tip.incarnation, successor.id].contains(&header.incarnation)
    }))
}

/// Returns false, without any effect, if `bytes` may not be the batch that was at `location`. `is_matched` says
/// that their sender has this log's head segments.
fn overwrite_batch(
    store: &OpenStore,
    location: Location,
    bytes: &[u8],
    is_matched: bool,
) -> Result<bool, LogError> {
    let log = store.engine.get_log();
    let tag = SegmentTag::new(log.get_identity().salt, location.segment);
    let Some(batch) = Batch::parse(bytes, tag, location).filter(Batch::is_intact) else { return Ok(false) };
    let read_header = |location: Location| log.open_reader(location.segment)?.read_header(location.offset);
    let is_own = match location.segment.is_head() {
        true => {
            is_matched || is_of_own_history(&log.get_manifest(), log.get_tip().sequence, &batch, read_header)?
        }
        false => is_of_own_segment(log, &store.files, &batch)?,
    };
    if !is_own {
        return Ok(false);
    }
    log.overwrite_batch(&batch).map(|()| true)
}

/// Returns the offset of the first valid header after the one at `start_offset`.
pub fn find_next_header_offset(
    reader: &mut SegmentReader,
    start_offset: u32,
) -> Result<Option<u32>, LogError> {
    for offset in (start_offset..reader.get_file_length() as u32).step_by(BLOCK_SIZE).skip(1) {
        if catch_file_damage(reader.read_header(offset))?.flatten().is_some() {
            return Ok(Some(offset));
        }
    }
    Ok(None)
}

/// Whether `follower`, which has answered `ReadBatch` with `refusal`, has no intact copy of the records at `location`. One
/// that has not installed a sealed segment may have them in the cleaner's victims.
fn proves_lack_of_records(follower: &FollowerState, refusal: &ReplicationError, location: Location) -> bool {
    let is_head = location.segment.is_head();
    match refusal {
        ReplicationError::Incomplete(_) => true,
        ReplicationError::DamagedFile(_) => {
            is_head || follower.cleaning_budget.is_some_and(|budget| budget.has_installed(location.segment))
        }
        _ => is_head && follower.highest_tip.is_some_and(|tip| tip.next_batch <= location),
    }
}

/// Whether `follower`, which is matched and has answered `ReadBatch` with `reply`, may have the records of `segment` in
/// another file, or in another version of this one.
fn may_hold_records(follower: &FollowerState, reply: &Result<Bytes>, segment: SegmentId) -> bool {
    match reply {
        Ok(_) | Err(ReplicationError::DamagedFile(_)) => true,
        // A failed read of a listed segment is a refusal too.
        Err(ReplicationError::Refused(_)) => {
            follower.space_report.as_ref().is_some_and(|report| report.lacks_segment(segment))
        }
        Err(_) => false,
    }
}

impl LeaderReplicator {
    pub async fn supply_table_copies(self: Arc<Self>) {
        self.engine.supply_table_copies(|table| self.restore_table(table)).await;
    }

    /// The engine verifies each copy, so any follower may supply it.
    async fn restore_table(&self, table: TableSummary) {
        let addresses: Vec<String> = self.state.lock().followers.keys().cloned().collect();
        for address in addresses {
            match self.copy_table(&address, &table).await {
                Ok(()) => return tracing::warn!(table.file_name, address, "restored a damaged index table"),
                Err(error) => {
                    tracing::warn!(table.file_name, address, %error, "cannot restore an index table")
                }
            }
        }
    }

    async fn copy_table(&self, address: &str, table: &TableSummary) -> Result<()> {
        let (link, mut bytes) = (self.connect(address)?, Vec::new());
        for offset in (0..table.length).step_by(MAX_CHUNK_SIZE as usize) {
            let length = (table.length - offset).min(MAX_CHUNK_SIZE.into()) as u32;
            let request = Request::ReadFile { name: table.file_name.clone(), offset, length };
            let Ok(chunk) = timeout(HEARTBEAT_TIMEOUT, link.call(request)).await else {
                fail!(Unreachable, "it did not answer within {HEARTBEAT_TIMEOUT:?}")
            };
            bytes.extend_from_slice(&chunk?);
        }
        Ok(self.engine.restore_table(table.number, bytes).await?)
    }

    pub async fn serve_repairs(self: Arc<Self>, mut requests: UnboundedReceiver<RepairRequest>) {
        let mut repaired_segments = BTreeSet::new();
        while let Some((segment, responder)) = requests.recv().await {
            let holder_addresses = Mutex::default();
            let result = retry_while_exhausted(|| self.repair_segment(segment, &holder_addresses)).await;
            if let Err(error) = &result {
                tracing::error!(%segment, %error, "cannot repair a segment from a follower");
            }
            if let Err(ReplicationError::Unreachable(_)) = result {
                self.member.transfer_for_damage(segment, &holder_addresses.into_inner()).await;
            }
            // The requests that queued during a repair report the same damage.
            let is_repaired =
                result.is_ok_and(|batch_count| batch_count > 0 || repaired_segments.contains(&segment));
            if requests.is_empty() {
                repaired_segments.clear();
            } else if is_repaired {
                repaired_segments.insert(segment);
            }
            let _ = responder.send(is_repaired);
        }
    }

    /// Returns the number of batches that it replaced. A batch that no follower supplies does not stop it, and is an
    /// error only if that number is 0.
    async fn repair_segment(
        self: &Arc<Self>,
        segment: SegmentId,
        holder_addresses: &Mutex<BTreeSet<String>>,
    ) -> Result<usize> {
        let log = self.engine.get_log();
        // Keeps the file from being recycled, which would turn a repair into damage.
        let pin = SegmentPin::new(log.get_directory(), PinHolder::Repair);
        let tip = log.get_tip();
        if !pin.get_manifest().segments.contains_key(&segment)
            || (segment.is_head() && segment > tip.last_batch.segment)
        {
            return Ok(0);
        }
        let (mut next_offset, mut repaired_offset, mut batch_count, mut first_error) =
            (Some(0), None, 0, None);
        let mut lost_offsets = Vec::new();
        while let Some(start_offset) = next_offset {
            let directory = log.get_directory().clone();
            let job = move || Ok(directory.find_segment_damage(segment, start_offset, tip)?);
            let Some(offset) = run_blocking(&self.member.environment, job).await? else { break };
            if repaired_offset == Some(offset) {
                fail!(Refused, "offset {offset} stays damaged")
            }
            let location = Location { segment, offset };
            match self.repair_batch(location, holder_addresses).await {
                Ok(()) => {
                    (next_offset, repaired_offset, batch_count) =
                        (Some(offset), Some(offset), batch_count + 1)
                }
                Err(error @ (ReplicationError::Unreachable(_) | ReplicationError::Incomplete(_))) => {
                    lost_offsets.extend(matches!(error, ReplicationError::Incomplete(_)).then_some(offset));
                    first_error.get_or_insert(error);
                    let directory = log.get_directory().clone();
                    let job = move || match catch_file_damage(directory.open_reader(segment))? {
                        Some(mut reader) => Ok(find_next_header_offset(&mut reader, offset)?),
                        None => Ok(None),
                    };
                    next_offset = run_blocking(&self.member.environment, job).await?;
                }
                Err(error) => return Err(error),
            }
        }
        self.engine.record_remaining_damage(segment, first_error.is_some(), lost_offsets);
        first_error.filter(|_| batch_count == 0).map_or(Ok(batch_count), Err)
    }

    /// Each attempt resolves `address` again, which may lead to another member.
    async fn read_batch(&self, address: &str, location: Location) -> Result<Bytes> {
        let link = self.connect(address)?;
        let process_id = self.state.lock().followers.get(address).and_then(|follower| follower.process_id);
        if let Some(process_id) = process_id {
            link.fetch_status_of(process_id).await?;
        }
        link.call(Request::ReadBatch { location }).await
    }

    /// Returns the reply and whether the follower is matched, or `None` if it is silent without a session. During a
    /// session a failed call is no reply.
    async fn fetch_batch(&self, address: &str, location: Location) -> Option<(Result<Bytes>, bool)> {
        let own_address = address.to_owned();
        // Only a follower that this leader has matched has the same head segments.
        let is_unmatched = move |state: &ReplicatorState| {
            state.followers.get(&own_address).is_none_or(|follower| follower.confirmed_tip.is_none())
        };
        let request_batch = async {
            loop {
                match self.read_batch(address, location).await {
                    Err(
                        ReplicationError::Unreachable(_)
                        | ReplicationError::Superseded(_)
                        | ReplicationError::HandshakeNeeded,
                    ) => sleep(SESSION_RETRY_DELAY).await,
                    result => return result,
                }
            }
        };
        tokio::select! {
            biased;
            () = self.state.wait_until(is_unmatched) => {}
            reply = request_batch => return Some((reply, true)),
        }
        // Matching the follower may need the damaged batch.
        let reply = timeout(HEARTBEAT_TIMEOUT, self.read_batch(address, location)).await;
        Some((reply.ok()?, false))
    }

    /// Adds to `holder_addresses` the followers that may have the batch's records in another file, or in another version of
    /// this one.
    async fn repair_batch(
        self: &Arc<Self>,
        location: Location,
        holder_addresses: &Mutex<BTreeSet<String>>,
    ) -> Result<()> {
        let addresses: Vec<String> = self.state.lock().followers.keys().cloned().collect();
        // All are asked at once, so that a stalled one delays nothing.
        let fetch_batch = |address| async move { (address, self.fetch_batch(address, location).await) };
        let mut replies: FuturesUnordered<_> =
            addresses.iter().map(String::as_str).map(fetch_batch).collect();
        let (mut is_lost, mut holders) = (true, Vec::new());
        while let Some((address, reply)) = replies.next().await {
            let lacks_records = match (&reply, self.state.lock().followers.get(address)) {
                (Some((Err(refusal), _)), Some(follower)) => {
                    proves_lack_of_records(follower, refusal, location)
                }
                _ => false,
            };
            is_lost &= lacks_records;
            let is_holder = match (&reply, self.state.lock().followers.get(address)) {
                (Some((reply, true)), Some(follower)) => {
                    !lacks_records && may_hold_records(follower, reply, location.segment)
                }
                _ => false,
            };
            holders.extend(is_holder.then(|| address.to_owned()));
            let (Some((Ok(bytes), is_matched)), replicator) = (reply, self.clone()) else { continue };
            let job = move || Ok(overwrite_batch(&replicator.store, location, &bytes, is_matched)?);
            if run_blocking(&self.member.environment, job).await? {
                tracing::warn!(segment = %location.segment, offset = location.offset, address, "repaired a damaged batch");
                return Ok(());
            }
        }
        holder_addresses.lock().extend(holders);
        if self.state.lock().is_unreplicated(location) {
            let log = self.engine.get_log();
            let error = LogError::from_corruption(
                &log.get_segment_path(location.segment),
                location.offset,
                "batch is damaged",
            );
            self.member.step_down_without_tip(log.get_incarnation(), error);
        } else if is_lost {
            fail!(
                Incomplete,
                "no member has an intact copy of the batch at offset {}; see \"Corruption\" in docs/runbook.md",
                location.offset
            );
        }
        fail!(
            Unreachable,
            "no follower has supplied the batch at offset {}; if the followers count, move the segment out of log/ \
             and restart the leader",
            location.offset
        )
    }
}
