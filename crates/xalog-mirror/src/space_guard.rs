//! Keeps a mirror from filling its volume with batches while its snapshots are late.
//!
//! Only a snapshot frees a mirror's space, and it first needs room for the cleaner's output. So batches
//! may take half of the space that the last snapshot left, and then the node must send the next, at full speed.
//! That applies only to a store's only mirror. With another, the node would go on meanwhile, and the snapshot
//! might then fit only if this copy were discarded.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use xalog_log::SegmentId;

use crate::{
    error::{MirrorError, Result, fail},
    protocol::{Reply, Request},
    replica::Replica,
};

pub struct SpaceGuard {
    /// The number of the head segment in which the last snapshot ends.
    snapshot_head_number: AtomicU64,
}

impl SpaceGuard {
    /// After a restart, the checkpoint stands for the last snapshot.
    pub fn new(replica: &Replica) -> Self {
        // Without it, the first snapshot is at worst requested late.
        let checkpoint = replica.files.read_checkpoint().ok().flatten();
        let checkpoint_batch = checkpoint.map(|(_, header)| header.position.batch);
        let batch = checkpoint_batch.or(replica.get_tip().map(|tip| tip.last_batch));
        Self { snapshot_head_number: batch.map_or(0, |batch| batch.segment.get_number()).into() }
    }

    /// [`Replica::execute`], unless `request` opens a head segment that must wait for a snapshot.
    pub fn execute(&self, replica: &Replica, request: Request, data: Bytes, is_only_mirror: bool) -> Reply {
        let mut snapshot_head = None;
        match &request {
            Request::Append { previous, .. }
                if is_only_mirror && previous.next_batch.offset == 0 && !data.is_empty() =>
            {
                self.check_space(replica, previous.next_batch.segment)?;
            }
            Request::Install { snapshot, .. } => snapshot_head = Some(snapshot.tip.last_batch.segment),
            _ => {}
        }
        let is_append = matches!(request, Request::Append { .. });
        let reply = replica.execute(request, data).map_err(|error| match error {
            // Background snapshots wait for the batches, so only one in place of the batches can free space.
            MirrorError::Store(cause) if is_append && cause.is_storage_full() => {
                MirrorError::SnapshotNeeded(cause.to_string())
            }
            error => error,
        })?;
        if let Some(head) = snapshot_head {
            self.snapshot_head_number.store(head.get_number(), Ordering::Relaxed);
        }
        Ok(reply)
    }

    /// Counts only whole segments after the snapshot, so the append that follows one is never refused.
    fn check_space(&self, replica: &Replica, next_head: SegmentId) -> Result<()> {
        let Some((directory, _)) = replica.get_log() else { return Ok(()) };
        let manifest = directory.get_manifest();
        let numbers = self.snapshot_head_number.load(Ordering::Relaxed) + 1..next_head.get_number();
        let lengths =
            numbers.filter_map(|number| manifest.segments.get(&SegmentId::from_head_number(number)));
        let appended_bytes: u64 = lengths.map(|length| u64::from(*length)).sum();
        let available_bytes = replica.measure_available_bytes()?;
        if appended_bytes > available_bytes {
            fail!(
                SnapshotNeeded,
                "it needs a snapshot to free space: it has appended {appended_bytes} bytes since the last, and \
                 its volume has {available_bytes} bytes free"
            );
        }
        Ok(())
    }
}
