//! What followers and backups need from the engine. `docs/replication.md` describes them.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::{sync::MutexGuard, time::sleep};
pub use xalog_index::is_table_file_intact;
use xalog_index::{IndexState, TableSummary};
use xalog_log::{
    IndexSize, IoAction, Log, LogError, LogPosition, Manifest, PinHolder, REPLICATED_PROPERTY, RecordBuffer,
    ReplicaSpace, SegmentId, SegmentPin, StoreId, metadata_file,
};
use xalog_proto::Bytes;

use crate::{
    admission::follower_space::{FOLLOWER_SPACE_POLL_INTERVAL, wait_for_follower_limit},
    checkpoint::PublishedCheckpoint,
    engine::Engine,
    error::StoreError,
    format::records::LogRecord,
    space::{RESERVED_INODE_COUNT, compute_cleaning_margin},
    store_view::StoreView,
    tuning::MONITOR_IDLE_INTERVAL,
    xa::{commit_hold::CommitHold, update::append_record},
};
pub use crate::{
    checkpoint::{CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME, remove_checkpoint},
    recovery::{
        damaged_values::{DamagedValue, DamagedValues},
        ownership::REPLICA_FILE_NAME,
    },
    space::ReserveTarget,
};

/// The leading fields of a checkpoint file.
#[derive(Deserialize)]
pub struct CheckpointHeader {
    pub store_id: StoreId,
    pub incarnation: u64,
    pub position: LogPosition,
    pub index: IndexState,
}

struct SharedBytes(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A checkpoint and a manifest that belong together, and whose files stay while this exists.
pub struct StorePin {
    /// The file's content. `None` from a rebuild until the next checkpoint.
    pub checkpoint: Option<Bytes>,
    /// `checkpoint` is `None` because the published file is missing or damaged. A new one replaces it.
    pub has_lost_checkpoint: bool,
    pub segments: SegmentPin,
    /// Set while a fleet backup chooses the tip up to which it copies these files.
    pub commit_hold: Option<CommitHold>,
    /// `None` once [`Engine::enforce_table_budget`] has released them.
    tables: Mutex<Option<Arc<PublishedCheckpoint>>>,
}

impl StorePin {
    pub fn release_tables(self) -> SegmentPin {
        self.segments.set_external_bytes(0);
        self.segments
    }
}

impl StoreView<'_> {
    /// The cleaner starts before the replicator is set.
    pub(crate) fn may_have_followers(&self) -> bool {
        self.log.get_replicator().map_or(self.options.has_followers, |replicator| replicator.has_members())
    }

    /// The space of the follower that has the most.
    pub(crate) fn estimate_follower_space(&self, manifest: &Manifest) -> Option<ReplicaSpace> {
        self.log.get_replicator()?.estimate_space(manifest, self.get_index_size())
    }

    pub(crate) fn get_index_size(&self) -> IndexSize {
        let statistics = self.state.index.get_statistics();
        IndexSize { byte_count: statistics.disk_bytes, table_count: statistics.table_count as u64 }
    }

    /// The free space and the reserve: of this volume, or of the follower that has the most if that is less.
    pub(crate) fn measure_usable_bytes(&self) -> Result<u64, LogError> {
        let follower_space = self.estimate_follower_space(&self.log.get_manifest());
        Ok(self
            .space
            .measure_usable_bytes()?
            .min(follower_space.map_or(u64::MAX, |space| space.usable_bytes)))
    }

    /// A pass takes space on a follower, and only the file set after its checkpoint frees any. So they alternate while
    /// the followers use their reserves.
    fn awaits_follower_removals(&self) -> bool {
        self.estimate_follower_space(&self.log.get_manifest()).is_some_and(|space| {
            // No plan counts inodes, so each pass also waits for the checkpoint of the one before.
            space.usable_bytes < space.eventual_bytes.min(self.space.get_follower_reserve().length)
                || (space.usable_inode_count < RESERVED_INODE_COUNT
                    && (space.usable_inode_count < space.eventual_inode_count
                        || !self.state.segments.lock().retired.is_empty()))
        })
    }

    fn can_followers_follow_cleaner(&self) -> bool {
        match self.log.get_replicator() {
            Some(replicator) => {
                replicator.permits_cleaning(&self.log.get_manifest()) && !self.awaits_follower_removals()
            }
            None => !self.options.has_followers,
        }
    }

    /// [`Self::acquire_cleaning_permit`] does not count the output of the passes that are running.
    pub(crate) fn permits_concurrent_passes(&self) -> bool {
        self.log.get_replicator().is_none_or(|replicator| {
            replicator.covers_output(&self.log.get_manifest(), compute_cleaning_margin(self.log))
        })
    }

    /// Waits until the followers have room for the output of one more pass, and returns the result of
    /// `lock_allocation_if_full`. Merges need that lock, so it is not held during the wait.
    pub(crate) async fn acquire_cleaning_permit(&self) -> Option<MutexGuard<'_, ()>> {
        loop {
            while !self.can_followers_follow_cleaner() {
                sleep(FOLLOWER_SPACE_POLL_INTERVAL).await;
            }
            let allocation_guard = self.space.lock_allocation_if_full().await;
            if allocation_guard.is_none() || self.can_followers_follow_cleaner() {
                return allocation_guard;
            }
        }
    }

    /// Of the batches of which no member has an intact copy, as of the segment's last repair.
    pub(crate) fn list_lost_offsets(&self, segment: SegmentId) -> Vec<u32> {
        self.state.lost_batches.lock().get(&segment).cloned().unwrap_or_default()
    }

    /// Returns whether the damage that `error` reports is gone.
    pub(crate) async fn repair_from_follower(&self, error: &LogError) -> bool {
        let (LogError::Corrupted { path, .. } | LogError::Io { action: IoAction::Read, path, .. }) = error
        else {
            return false;
        };
        let Some(replicator) = self.log.get_replicator() else { return false };
        let Some(segment) = path.file_name().and_then(|name| SegmentId::from_file_name(name.to_str()?))
        else {
            return false;
        };
        let is_repaired = replicator.repair_segment(segment).await;
        if is_repaired {
            self.state.segments.lock().clear_damage(segment);
        }
        is_repaired
    }
}

impl Engine {
    pub fn get_log(&self) -> &Log {
        &self.get_node().log
    }

    /// Does not block, and so may miss an export.
    pub fn has_running_export(&self) -> bool {
        self.get_node().snapshots.has_running_export()
    }

    /// File sets have the mark at once, and the result saves it. The replica's state file must be durable, because the
    /// mark without it prevents a start.
    pub fn mark_replicated(&self) -> impl Future<Output = ()> + use<> {
        let node = self.get_node().clone();
        let is_new = node.log.mark_replicated();
        async move {
            if is_new {
                node.save_property(REPLICATED_PROPERTY, String::new()).await;
            }
        }
    }

    /// Makes the writer write a batch, and returns a sequence number that is durable after it.
    pub fn request_batch(&self) -> u64 {
        let node = self.get_node();
        let record = RecordBuffer::encode(&LogRecord::Update { decision: None, writes: Vec::new() }, 8);
        let mut shard = node.state.branches.lock_each_shard().next().expect("there are shards");
        append_record(&node.log, &mut shard, &record, None);
        node.log.get_end_position().sequence
    }

    /// Delays the votes, commits and outcome releases that arrive after this call.
    pub fn hold_commits(&self, timeout: Duration) -> CommitHold {
        self.get_node().commit_holds.start_hold(timeout)
    }

    pub fn is_epoch_confirmed(&self, round: u64) -> bool {
        self.get_log().get_epoch_rounds().is_confirmed(round)
    }

    /// Calls `restore_table` for each table that is found damaged, and never returns. The engine repairs
    /// from the log those for which that future has not made [`Self::restore_table`] succeed.
    pub async fn supply_table_copies<F: Future>(&self, restore_table: impl Fn(TableSummary) -> F) {
        let node = self.get_node();
        node.index_repair.supply_copies(&node.state.index, restore_table).await
    }

    /// Reads the table or segment `file_name`, if the store still has it, and starts its repair if it is damaged.
    pub async fn check_table(&self, file_name: String) {
        if let Some(segment) = SegmentId::from_file_name(&file_name) {
            if let Some(replicator) = self.get_log().get_replicator()
                && replicator.repair_segment(segment).await
            {
                self.get_node().state.segments.lock().clear_damage(segment);
            }
            return;
        }
        let (node, owned_node) = (self.get_node(), self.get_node().clone());
        let job = move || {
            let index = &owned_node.state.index;
            let table = index.list_tables().into_iter().find(|table| table.file_name == file_name);
            table.is_some_and(|table| index.verify_table(table.number).is_err())
        };
        if node.run_disk_job(job).await == Some(true) {
            node.index_repair.trigger.wake_workers();
        }
    }

    /// Replaces the damaged table `number` with `bytes`. Fails unless they are an intact copy.
    pub async fn restore_table(&self, number: u64, bytes: Vec<u8>) -> Result<(), StoreError> {
        let (node, owned_node) = (self.get_node(), self.get_node().clone());
        let job = move || owned_node.state.index.restore_table(number, &bytes);
        node.run_disk_job(job).await.ok_or(LogError::Closed)??;
        node.index_repair.record_repair(&node.checkpointer);
        Ok(())
    }

    pub fn has_index_repair_failed(&self) -> bool {
        self.get_node().index_repair.has_failed()
    }

    /// Follows a repair of `segment`. No member has an intact copy of the batches at `lost_offsets`.
    pub fn record_remaining_damage(&self, segment: SegmentId, is_damaged: bool, lost_offsets: Vec<u32>) {
        let (node, manifest) = (self.get_node(), self.get_log().get_manifest());
        match is_damaged {
            true => node.scrubber.damaged_segments.lock().insert(segment),
            false => node.scrubber.damaged_segments.lock().remove(&segment),
        };
        let mut lost_batches = node.state.lost_batches.lock();
        lost_batches.insert(segment, lost_offsets);
        lost_batches
            .retain(|segment, offsets| !offsets.is_empty() && manifest.segments.contains_key(segment));
    }

    pub fn list_lost_offsets(&self, segment: SegmentId) -> Vec<u32> {
        self.get_node().get_store_view().list_lost_offsets(segment)
    }

    /// Those that a scrub or a repair has left damaged.
    pub fn list_damaged_segments(&self) -> Vec<SegmentId> {
        let (manifest, segments) =
            (self.get_log().get_manifest(), self.get_node().scrubber.damaged_segments.lock());
        segments.iter().copied().filter(|segment| manifest.segments.contains_key(segment)).collect()
    }

    /// For the damage that this process has found as a follower.
    pub async fn repair_known_damage(self, segments: Vec<SegmentId>) {
        self.get_node().scrubber.damaged_segments.lock().extend(&segments);
        let Some(replicator) = self.get_log().get_replicator() else { return };
        for segment in segments {
            replicator.repair_segment(segment).await;
        }
    }

    /// Changes whenever a checkpoint is published.
    pub fn get_checkpoint_time(&self) -> tokio::time::Instant {
        self.get_node().checkpointer.get_published().time
    }

    /// Its writes may use the reserve.
    pub fn get_environment(&self) -> &xalog_platform::Environment {
        &self.get_node().environment
    }

    pub fn get_follower_reserve(&self) -> ReserveTarget {
        self.get_node().space.get_follower_reserve()
    }

    /// Marks the limits of writes as outdated. The caller holds the lock under which it has changed the followers of
    /// [`xalog_log::Replicator::estimate_space`], so no request sees that change and gets an earlier limit.
    pub fn record_follower_change(&self) {
        self.get_node().space.record_follower_change();
    }

    /// Follows each report of a follower's space. The caller holds no lock that
    /// [`xalog_log::Replicator::estimate_space`] needs.
    pub fn apply_follower_reports(&self) {
        self.get_node().space.apply_follower_reports(self.get_node().get_store_view());
    }

    /// Returns once no outdated limit refuses writes, or after a timeout if the monitor has stalled.
    pub async fn wait_for_follower_limit(&self) {
        wait_for_follower_limit(self.get_node().get_store_view(), Some(3 * MONITOR_IDLE_INTERVAL)).await;
    }

    /// Whether the cleaner waits for a file set to free space on the followers.
    pub fn awaits_follower_removals(&self) -> bool {
        self.get_node().get_store_view().awaits_follower_removals()
    }

    /// Returns `None` if a checkpoint is being published; the caller tries again. Blocks.
    pub fn pin_store(&self, holder: PinHolder) -> Result<Option<StorePin>, LogError> {
        let node = self.get_node();
        let published = node.checkpointer.get_published();
        let path = node.checkpointer.index_directory.join(CHECKPOINT_FILE_NAME);
        let mut shared_bytes = published.shared_bytes.lock();
        let mut checkpoint = shared_bytes.upgrade();
        if checkpoint.is_none() && published.position.is_some() {
            checkpoint = metadata_file::read_bytes(&*node.environment.file_system, &path)?.map(Arc::new);
        }
        match checkpoint.as_ref().map(|bytes| metadata_file::decode::<CheckpointHeader>(bytes, &path)) {
            Some(Ok(header)) if header.index.list_file_names() != published.index_pin.list_file_names() => {
                return Ok(None);
            }
            Some(Err(_)) => checkpoint = None,
            _ => {}
        }
        *shared_bytes = checkpoint.as_ref().map(Arc::downgrade).unwrap_or_default();
        drop(shared_bytes);
        let checkpoint = checkpoint.map(|bytes| Bytes::from_owner(SharedBytes(bytes)));
        let segments = SegmentPin::new(node.log.get_directory(), holder);
        // The segments that a checkpoint needs are removed only after the next one is published.
        let is_current = Arc::ptr_eq(&published, &node.checkpointer.get_published());
        let has_lost_checkpoint = published.position.is_some() && checkpoint.is_none();
        Ok(is_current.then_some(StorePin {
            checkpoint,
            has_lost_checkpoint,
            segments,
            commit_hold: None,
            tables: Mutex::new(Some(published)),
        }))
    }

    /// Charges `pin` for the obsolete index tables that it keeps, and releases them once it has expired. Its holder
    /// must check the expiry after each read.
    pub fn enforce_table_budget(&self, pin: &StorePin) {
        let (node, mut tables) = (self.get_node(), pin.tables.lock());
        tables.take_if(|_| pin.segments.check_expiry().is_err());
        // The published checkpoint keeps its tables anyway.
        if let Some(tables) =
            tables.as_ref().filter(|tables| !Arc::ptr_eq(tables, &node.checkpointer.get_published()))
        {
            pin.segments
                .set_external_bytes(node.state.index.measure_obsolete_pinned_tables(&tables.index_pin));
        }
    }

    /// Whether the published checkpoint keeps the table `file_name`.
    pub fn has_published_table(&self, file_name: &str) -> bool {
        self.get_node()
            .checkpointer
            .get_published()
            .index_pin
            .list_file_names()
            .iter()
            .any(|name| name == file_name)
    }
}
