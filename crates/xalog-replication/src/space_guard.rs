//! Keeps a follower from filling its volume with batches while its file sets are late.
//!
//! Only a file set frees a follower's space, and it first needs room for the cleaner's output. So batches
//! may take half of the space that the last file set left, and then the leader must send the next, at full speed.
//! That applies only to a follower that every commit needs. Otherwise the leader would go on meanwhile, and the file set
//! might then fit only if this copy were discarded.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use xalog_engine::RESERVED_INODE_COUNT;
use xalog_log::{SPARE_SEGMENT_COUNT, SegmentId};

use crate::{
    error::{ReplicationError, Result, fail},
    protocol::{Reply, Request, Response},
    replica::Replica,
};

/// The leader leaves half of the reserved inodes to file sets, so a report may exceed the truth by this many.
const INODE_REPORT_TOLERANCE: u64 = RESERVED_INODE_COUNT / 8;

pub struct SpaceGuard {
    /// The `available_inode_count` of the last report, or 0 once the leader has been told that it is outdated.
    reported_inode_count: AtomicU64,
    /// The available bytes below which the last report is misleading, or 0 once the leader has been told.
    min_reported_bytes: AtomicU64,
    /// The number of the head segment in which the last file set ends.
    file_set_head_number: AtomicU64,
}

impl SpaceGuard {
    /// After a restart, the checkpoint stands for the last file set.
    pub fn new(replica: &Replica) -> Self {
        // Without it, the first file set is at worst requested late.
        let checkpoint = replica.files.read_checkpoint().ok().flatten();
        let checkpoint_batch = checkpoint.map(|(_, header)| header.position.batch);
        let batch = checkpoint_batch.or(replica.get_tip().map(|tip| tip.last_batch));
        Self {
            reported_inode_count: AtomicU64::new(0),
            min_reported_bytes: AtomicU64::new(0),
            file_set_head_number: batch.map_or(0, |batch| batch.segment.get_number()).into(),
        }
    }

    /// [`Replica::execute`], unless `request` opens a head segment that must wait for a file set.
    pub fn execute(&self, replica: &Replica, request: Request, data: Bytes, is_required: bool) -> Reply {
        let mut file_set_head = None;
        match &request {
            Request::Append { previous, .. } if previous.next_batch.offset == 0 && !data.is_empty() => {
                self.check_inodes(replica)?;
                if is_required {
                    self.check_space(replica, previous.next_batch.segment)?;
                }
            }
            Request::Install { file_set, .. } => file_set_head = Some(file_set.tip.last_batch.segment),
            _ => {}
        }
        let is_append = matches!(request, Request::Append { .. });
        let reply = replica.execute(request, data).map_err(|error| match error {
            // Background file sets wait for the batches, so only one in place of the batches can free space.
            ReplicationError::Store(cause) if is_append && cause.is_storage_full() => {
                ReplicationError::FileSetNeeded(cause.to_string())
            }
            error => error,
        })?;
        if let Some(head) = file_set_head {
            self.file_set_head_number.store(head.get_number(), Ordering::Relaxed);
        }
        if let (Response::Space(report), _) = &reply {
            self.reported_inode_count.store(report.available_inode_count, Ordering::Relaxed);
            let min_bytes = (report.available_bytes / 2).min(2 * report.reserve_length);
            self.min_reported_bytes.store(min_bytes, Ordering::Relaxed);
        }
        Ok(reply)
    }

    /// The leader limits itself by the last report, and could use every reserved inode before the next. A refusal ends
    /// its session, and the next one gets a report before its first batch.
    fn check_inodes(&self, replica: &Replica) -> Result<()> {
        // The next report names the cause of a failure.
        let Ok(count) = replica.count_available_inodes(&replica.files.log_directory) else { return Ok(()) };
        let is_outdated = |reported_count| (reported_count > count + INODE_REPORT_TOLERANCE).then_some(0);
        if count < RESERVED_INODE_COUNT
            && let Ok(reported_count) =
                self.reported_inode_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, is_outdated)
        {
            fail!(
                Refused,
                "the free inodes of its volume have fallen from {reported_count} to {count} since its last report"
            );
        }
        // This segment and the spare ones must leave enough for an installation, which may be running.
        if count <= Replica::INSTALLATION_INODE_COUNT + SPARE_SEGMENT_COUNT {
            fail!(
                FileSetNeeded,
                "its volume has only {count} free inodes; delete other files on that volume"
            );
        }
        Ok(())
    }

    /// Counts only whole segments after the file set, so the append that follows one is never refused.
    fn check_space(&self, replica: &Replica, next_head: SegmentId) -> Result<()> {
        let Some((directory, _)) = replica.get_log() else { return Ok(()) };
        let manifest = directory.get_manifest();
        let numbers = self.file_set_head_number.load(Ordering::Relaxed) + 1..next_head.get_number();
        let lengths =
            numbers.filter_map(|number| manifest.segments.get(&SegmentId::from_head_number(number)));
        let appended_bytes: u64 = lengths.map(|length| u64::from(*length)).sum();
        let available_bytes = replica.measure_available_bytes()?;
        // As for inodes: the leader could use the whole reserve before the next report.
        let is_outdated = |min_bytes| (available_bytes < min_bytes).then_some(0);
        if appended_bytes <= available_bytes
            && self.min_reported_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, is_outdated).is_ok()
        {
            fail!(
                Refused,
                "the free space of its volume has fallen to {available_bytes} bytes since its last report"
            );
        }
        if appended_bytes > available_bytes {
            fail!(
                FileSetNeeded,
                "it needs a file set to free space: it has appended {appended_bytes} bytes since the last, and \
                 its volume has {available_bytes} bytes free"
            );
        }
        Ok(())
    }
}
