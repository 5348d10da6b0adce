//! The policy for a full volume: which writes are admitted, and how much space is reserved for the work that
//! frees more. See `journal/full-volume.md`.

mod closed_store;
mod followers;
mod inode_reserve;
mod needs;
mod peak_size;
mod reserve;
mod reserved_file_system;
mod write_kind;

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    time::Duration,
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_log::{Log, LogError, PinHolder, SegmentId};
use xalog_proto::{ErrorCode, RollbackCondition};

pub use self::{
    closed_store::{FollowerReserve, attach_reserve, use_reserve},
    followers::{ReserveTarget, SpaceDemand, refuse_for_followers},
    inode_reserve::{BACKGROUND_INODE_COUNT, INODE_RESERVE_DIRECTORY_NAME, RESERVED_INODE_COUNT},
    needs::{SpaceNeeds, estimate_vote_bytes},
    reserve::{RESERVE_FILE_NAME, Reserve},
    write_kind::WriteKind,
};
use self::{followers::limit_log_to_followers, peak_size::PeakSize};
use crate::{request_error::RequestError, state::workspace::Workspace, store_view::StoreView};

/// Smaller records rely on the spare segments and on the usual size of the reserve.
pub const MIN_LARGE_RECORD_SIZE: usize = 1 << 20;
/// Usually enough for a checkpoint, a pass over dead segments, and the checkpoint that removes them.
const DECISION_DELAY: Duration = Duration::from_secs(1);
/// Background work that lacks space fails again within this time.
const FAILED_WORK_TIMEOUT: Duration = Duration::from_secs(2);
/// Many times the interval of [`DiskSpace::update_state`].
const STALLED_UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// A vote enlarges two checkpoints, and a merge.
const RESERVE_BYTES_PER_VOTE_BYTE: u64 = 3;
/// Prepared deletes of up to one byte in this many of a segment rely on the segments in the reserve.
const SEGMENT_BYTES_PER_UNRESERVED_VOTE_BYTE: u64 = 4;
/// The outcomes of rolled-back deletes, of up to 200 bytes each, may take a tenth of a segment in the reserve.
const SEGMENT_BYTES_PER_RESERVE_ROLLBACK: u64 = 2 << 10;
/// Bounds an outcome. A deleted row of this length makes up for one branch that has deleted none.
const OUTCOME_BYTES: u64 = 200;
const OMITTED_REASON: &str = "see the node's log";
const SPARE_SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// New segments take at most this fraction of the free space each.
const SEGMENTS_PER_FREE_SPACE: u64 = 16;
/// The outputs of two passes, and two spare segments.
const CLEANING_MARGIN_SEGMENT_COUNT: u64 = 4;

/// The space that running passes and the allocator may take before a checkpoint removes any victim.
pub fn compute_cleaning_margin(log: &Log) -> u64 {
    CLEANING_MARGIN_SEGMENT_COUNT * log.get_target_segment_size()
}

fn get_rollback_limit(log: &Log) -> u64 {
    log.get_target_segment_size() / SEGMENT_BYTES_PER_RESERVE_ROLLBACK
}

pub struct DiskSpace {
    reserve: Arc<Reserve>,
    /// Only the reserve is left.
    is_full: AtomicBool,
    /// As of the latest [`Self::update_state`]: the free space, and the least at which values are admitted.
    available_bytes: AtomicU64,
    required_bytes: AtomicU64,
    /// What the follower with the most space can take before new values are refused.
    follower_bytes_for_values: AtomicU64,
    /// Every follower refuses values, or needs its reserve until it has removed what the node has removed.
    are_followers_low: AtomicBool,
    /// The followers have less room for values than this volume.
    are_followers_limiting: AtomicBool,
    /// How often the followers in the estimate of space have changed, and that count at the latest update's start.
    follower_change_count: AtomicU64,
    applied_follower_change_count: AtomicU64,
    spare_segment_floor: AtomicU64,
    recycling_capacity: AtomicU64,
    /// For each [`WriteKind`], the `admitted_bytes` up to which it is admitted.
    write_limits: [AtomicU64; 3],
    /// Since the latest update. Padded, because every branch reads `is_full`.
    admitted_bytes: CachePadded<AtomicU64>,
    /// The branches that were rolled back since [`WriteKind::FreesNothing`] was last admitted.
    reserve_rollback_count: AtomicU64,
    /// Likewise the owners' conditional rollbacks of unknown XIDs.
    reserve_owner_rollback_count: AtomicU64,
    /// Likewise the resolvers', but only those at the cleaning floor.
    reserve_resolver_rollback_count: AtomicU64,
    /// Likewise the released ranges that merged with no other.
    reserve_range_count: AtomicU64,
    /// Likewise the branches of deletes that found no row, less those for which deleted rows have made up.
    empty_delete_count: AtomicU64,
    /// One more head segment would leave too little to clean it.
    is_at_cleaning_floor: AtomicBool,
    /// When background work last failed for lack of space.
    failed_work_time: Mutex<Option<Instant>>,
    /// When [`Self::update_state`] last ended, and when a write was last refused.
    update_time: Mutex<Instant>,
    refusal_time: Mutex<Option<Instant>>,
    /// Held while the reserve's target is lowered, so that it stays large enough for an admitted record.
    peak_size: Mutex<PeakSize>,
    /// The latest segment for which decisions were delayed, and until when.
    decision_delay: Mutex<Option<(SegmentId, Instant)>>,
    allocation_lock: tokio::sync::Mutex<()>,
}

impl DiskSpace {
    pub fn new(reserve: Arc<Reserve>) -> Self {
        Self {
            // A former follower's file has an addition for the cleaner's output, which each new leader would multiply.
            peak_size: Mutex::new(PeakSize::new(
                reserve.get_length().min(reserved_file_system::VOTE_RESERVE_BYTES),
            )),
            reserve,
            is_full: AtomicBool::new(false),
            available_bytes: AtomicU64::new(0),
            required_bytes: AtomicU64::new(0),
            follower_bytes_for_values: AtomicU64::new(u64::MAX),
            are_followers_low: AtomicBool::new(false),
            are_followers_limiting: AtomicBool::new(false),
            follower_change_count: AtomicU64::new(0),
            applied_follower_change_count: AtomicU64::new(0),
            spare_segment_floor: AtomicU64::new(0),
            recycling_capacity: AtomicU64::new(0),
            write_limits: Default::default(),
            admitted_bytes: CachePadded::default(),
            reserve_rollback_count: AtomicU64::new(0),
            reserve_owner_rollback_count: AtomicU64::new(0),
            reserve_resolver_rollback_count: AtomicU64::new(0),
            reserve_range_count: AtomicU64::new(0),
            empty_delete_count: AtomicU64::new(0),
            is_at_cleaning_floor: AtomicBool::new(false),
            failed_work_time: Mutex::new(None),
            update_time: Mutex::new(Instant::now()),
            refusal_time: Mutex::new(None),
            decision_delay: Mutex::new(None),
            allocation_lock: Default::default(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// The free space at the latest update, without the reserve.
    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed)
    }

    pub fn get_follower_reserve(&self) -> ReserveTarget {
        ReserveTarget {
            length: self.reserve.get_target_length(),
            spare_segment_floor: self.spare_segment_floor.load(Relaxed),
            recycling_capacity: self.recycling_capacity.load(Relaxed),
        }
    }

    fn are_followers_full(&self) -> bool {
        self.follower_bytes_for_values.load(Relaxed) == 0
    }

    /// Whether background work must free all that it can, for this volume or for those of the followers.
    pub fn is_space_urgent(&self) -> bool {
        self.is_full() || self.are_followers_low.load(Relaxed)
    }

    /// Whether writes lack space while a disk may have stalled. `checkpoint_start_time` is that of the running
    /// checkpoint's writes, without which no file is removed. The update writes to each reserve, and only it renews
    /// the limits of writes and wakes the checkpointer.
    pub fn is_blocked_by_disk(&self, checkpoint_start_time: Option<Instant>) -> bool {
        let update_time =
            Some(*self.update_time.lock()).filter(|time| time.elapsed() >= STALLED_UPDATE_TIMEOUT);
        let start_time = checkpoint_start_time.into_iter().chain(update_time).min();
        start_time.is_some() && (self.is_space_urgent() || *self.refusal_time.lock() >= start_time)
    }

    /// The part of the free space above the level at which new values are refused, here or on the followers.
    pub fn get_free_bytes_for_values(&self) -> u64 {
        let own_bytes = self.get_available_bytes().saturating_sub(self.required_bytes.load(Relaxed));
        own_bytes.min(self.follower_bytes_for_values.load(Relaxed))
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        self.reserve.get_length()
    }

    /// The free space and the reserve.
    pub fn measure_usable_bytes(&self) -> Result<u64, LogError> {
        self.reserve.measure_usable_bytes()
    }

    /// No new work may use the log's last spare segments. Those are for the branches that have already started.
    pub fn check_write(&self, log: &Log, kind: WriteKind) -> Result<(), RequestError> {
        let is_refused = match kind {
            WriteKind::StoresValues => self.is_full() || self.are_followers_full(),
            WriteKind::FreesNothing => self.is_limit_reached(kind),
            WriteKind::DeletesRows => false,
        };
        if is_refused || log.is_out_of_space() { Err(self.refuse_write(0)) } else { Ok(()) }
    }

    fn is_limit_reached(&self, kind: WriteKind) -> bool {
        self.write_limits[kind as usize].load(Relaxed) == 0
    }

    /// [`Self::check_write`] for a new branch. Deletes free nothing if their branch is rolled back. After too many
    /// such branches, the rest of the reserve is kept for deletes that commit in their first request.
    pub fn check_start(&self, log: &Log, kind: WriteKind, is_one_phase: bool) -> Result<(), RequestError> {
        self.check_write(log, kind)?;
        let rollback_count = self.reserve_rollback_count.load(Relaxed);
        if rollback_count > 0 && !is_one_phase && rollback_count > get_rollback_limit(log) {
            let message = format!(
                "the volume is nearly full, and {rollback_count} rolled-back branches have used its reserve; \
                 free some space, or delete rows in single requests with COMPLETION_COMMIT"
            );
            return Err(RequestError::new(ErrorCode::StorageFull, message));
        }
        Ok(())
    }

    /// Admits the rollback of an unknown XID, whose outcome frees nothing. A resolver sends one for each transaction
    /// that is in doubt elsewhere. An owner may send one for each refused branch, so those have a share of the reserve.
    /// A resolver's have a share only of the last segment above the cleaning floor, without which no row could be deleted.
    pub fn admit_unknown_rollback(
        &self,
        log: &Log,
        condition: RollbackCondition,
    ) -> Result<(), RequestError> {
        let result = self.check_write(log, WriteKind::FreesNothing);
        let take_share = |count: &AtomicU64| count.fetch_add(1, Relaxed) < get_rollback_limit(log);
        match condition {
            RollbackCondition::UnlessVoted
                if result.is_ok()
                    || !self.is_at_cleaning_floor.load(Relaxed)
                    || take_share(&self.reserve_resolver_rollback_count) =>
            {
                self.check_last_segment(log)
            }
            RollbackCondition::UnlessFenced
                if result.is_err() && take_share(&self.reserve_owner_rollback_count) =>
            {
                self.check_last_segment(log)
            }
            _ => result,
        }
    }

    /// Admits a released range that merges with no other, and so stays in every checkpoint. It may free outcomes, so
    /// such ranges have a share of the reserve.
    pub fn admit_disjoint_range(&self, log: &Log) -> Result<(), RequestError> {
        self.check_write(log, WriteKind::FreesNothing).or_else(|refusal| {
            let has_share = self.reserve_range_count.fetch_add(1, Relaxed) < get_rollback_limit(log);
            if has_share { Ok(()) } else { Err(refusal) }
        })
    }

    /// Returns what a heuristic decision stores of `reason`. It cannot be refused, but its vote has reserved no
    /// space for a reason.
    pub fn fit_reason(&self, log: &Log, reason: String) -> String {
        let is_omitted =
            reason.len() > OMITTED_REASON.len() && self.check_write(log, WriteKind::FreesNothing).is_err();
        if is_omitted { OMITTED_REASON.into() } else { reason }
    }

    pub fn record_rollback(&self) {
        if self.is_limit_reached(WriteKind::FreesNothing) {
            self.reserve_rollback_count.fetch_add(1, Relaxed);
        }
    }

    /// Whether the rest of the reserve is kept for branches that start with the delete of an existing row.
    pub fn refuses_empty_deletes(&self, log: &Log) -> bool {
        let count = self.empty_delete_count.load(Relaxed);
        count > 0 && count > get_rollback_limit(log)
    }

    /// A failed one-phase commit leaves an outcome and deletes no row, and [`Self::check_start`] does not limit it.
    pub fn record_failed_commit(&self) {
        if self.is_limit_reached(WriteKind::FreesNothing) {
            self.empty_delete_count.fetch_add(1, Relaxed);
        }
    }

    /// Follows the admission of the record of `workspace`.
    pub fn record_deletes(&self, workspace: &Workspace) {
        if !self.is_limit_reached(WriteKind::FreesNothing) {
            return;
        }
        let deletes = workspace.keys.values().filter(|key| matches!(key.write, Some(None)));
        let rows = deletes.filter_map(|key| key.committed.flatten());
        let credit: u64 = rows.map(|row| (u64::from(row.length) / OUTCOME_BYTES).max(1)).sum();
        let update_count =
            |count: u64| Some(if credit == 0 { count + 1 } else { count.saturating_sub(credit) });
        let _ = self.empty_delete_count.fetch_update(Relaxed, Relaxed, update_count);
    }

    /// A release may use the first spare segment, because outcomes may be all that can be freed. So may a resolver's
    /// fences and rollbacks, without which branches stay locked on other stores.
    pub fn check_last_segment(&self, log: &Log) -> Result<(), RequestError> {
        log.get_head_without_spare().map_or(Ok(()), |_| self.check_write(log, WriteKind::DeletesRows))
    }

    /// Admits a record of about `record_bytes`. For a vote, `vote_bytes` is its [`estimate_vote_bytes`], and
    /// `prepared_bytes` the sum for the other prepared branches. Its decision cannot be refused, so the space
    /// for that must be there now.
    pub fn admit_record(
        &self,
        log: &Log,
        kind: WriteKind,
        record_bytes: usize,
        vote_bytes: u64,
        prepared_bytes: u64,
    ) -> Result<(), RequestError> {
        self.check_write(log, kind)?;
        let unreserved_bytes = log.get_target_segment_size() / SEGMENT_BYTES_PER_UNRESERVED_VOTE_BYTE;
        let byte_count = match kind {
            WriteKind::DeletesRows if vote_bytes == 0 || prepared_bytes + vote_bytes <= unreserved_bytes => {
                return Ok(());
            }
            // The spare segments limit its record, and it may take the room of the merge.
            WriteKind::DeletesRows => (RESERVE_BYTES_PER_VOTE_BYTE - 1) * vote_bytes,
            _ => record_bytes as u64 + RESERVE_BYTES_PER_VOTE_BYTE * vote_bytes,
        };
        let limit = self.write_limits[kind as usize].load(Relaxed);
        let add_bytes = |admitted_bytes| Some(admitted_bytes + byte_count).filter(|sum| *sum <= limit);
        let result = self.admitted_bytes.fetch_update(Relaxed, Relaxed, add_bytes);
        result.map(drop).map_err(|_| self.refuse_write(byte_count))
    }

    #[cold]
    pub fn refuse_write(&self, record_bytes: u64) -> RequestError {
        *self.refusal_time.lock() = Some(Instant::now());
        if self.reserve.get_missing_inode_count() > 0 {
            let message = "the volume has no free inode; delete other files on it, or delete rows";
            return RequestError::new(ErrorCode::StorageFull, message);
        }
        if !self.is_full() && (self.is_space_urgent() || self.are_followers_limiting.load(Relaxed)) {
            return refuse_for_followers();
        }
        let message = format!(
            "the volume is nearly full: {} bytes were free at the last check, and new values need more than {}; \
             free some space or delete rows",
            self.get_available_bytes(),
            self.required_bytes.load(Relaxed) + record_bytes
        );
        RequestError::new(ErrorCode::StorageFull, message)
    }

    /// Notices a lost reserve, which the next [`Self::update_state`] creates again.
    pub fn check_reserve(&self) {
        self.reserve.check_files();
    }

    pub fn record_failed_work(&self) {
        *self.failed_work_time.lock() = Some(Instant::now());
    }

    /// Delays a decision that would go to the log's last segment, once for each such segment. A
    /// decision that comes alone takes a whole block. If those blocks took the last free bytes, no
    /// checkpoint could be written, and so they could never be cleaned. Where the next segment would take
    /// those bytes, the delay therefore lasts while background work succeeds and `can_clean` holds.
    pub async fn wait_for_spare_segment(&self, log: &Log, can_clean: impl Fn() -> bool) {
        while let Some(segment) = log.get_head_without_spare().filter(|_| log.is_out_of_space()) {
            let deadline = {
                let mut delay = self.decision_delay.lock();
                delay.take_if(|(delayed_segment, _)| *delayed_segment != segment);
                delay.get_or_insert_with(|| (segment, Instant::now() + DECISION_DELAY)).1
            };
            let has_work_failed =
                self.failed_work_time.lock().is_some_and(|time| time.elapsed() < FAILED_WORK_TIMEOUT);
            let must_wait = self.is_space_urgent()
                && self.is_at_cleaning_floor.load(Relaxed)
                && !has_work_failed
                && can_clean();
            if Instant::now() >= deadline && !must_wait {
                return;
            }
            sleep(SPARE_SEGMENT_POLL_INTERVAL).await;
        }
    }

    /// On a full volume, or with full followers, a cleaning pass or a compaction step holds this lock, from its check of the free
    /// space to its end, so that no two count on the same bytes. Otherwise it returns `None`.
    pub async fn lock_allocation_if_full(&self) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        match self.is_space_urgent() {
            true => Some(self.allocation_lock.lock().await),
            false => None,
        }
    }

    /// Whether an earlier [`Self::extend_reserve`] still provides for `write_bytes` of unwritten records.
    pub fn covers_write(&self, write_bytes: u64) -> bool {
        let mut peak_size = self.peak_size.lock();
        let (is_covered, size) =
            (self.reserve.get_covered_write_bytes() >= write_bytes, peak_size.extended_size);
        peak_size.record_size(if is_covered { size } else { 0 });
        is_covered
    }

    /// Makes the reserve large enough to write a record of `record_bytes`, which is the last of
    /// `write_bytes` unwritten ones, and to clean it later. Returns whether the record is admitted.
    pub fn extend_reserve(
        &self,
        store: StoreView<'_>,
        current_needs: SpaceNeeds,
        record_bytes: u64,
        write_bytes: u64,
        kind: WriteKind,
    ) -> Result<bool, LogError> {
        let (segment_size, needs) =
            (store.log.get_target_segment_size(), current_needs.with_record(record_bytes));
        let length = needs.get_reserve_size(segment_size) + needs.get_write_extension(write_bytes);
        let growth_bytes = length.saturating_sub(self.reserve.get_length());
        let follower_space = store.estimate_follower_space(&store.log.get_manifest());
        if self.reserve.measure_free_bytes()? >= growth_bytes + needs.get_headroom(segment_size)
            && follower_space.is_none_or(|space| space.eventual_bytes >= length)
        {
            let mut peak_size = self.peak_size.lock();
            peak_size.record_size(length);
            peak_size.extended_size = peak_size.extended_size.max(length);
            drop(peak_size);
            match self.reserve.grow_to(length, write_bytes) {
                Err(error) if error.is_storage_full() => {}
                result => return result.map(|()| true),
            }
        }
        Ok(kind == WriteKind::DeletesRows
            && current_needs.permits_write(write_bytes, store.measure_usable_bytes()?))
    }

    /// Lowers the reserve's target to the recent needs, unless the volume would stay full: another process
    /// would then get the surplus.
    fn release_surplus(&self, log: &Log, reserve_size: u64, required_headroom: u64) {
        let mut peak_size = self.peak_size.lock();
        let size = peak_size.record_size(reserve_size);
        let min_surplus_bytes = if self.is_full() { 0 } else { size / 8 };
        if self.reserve.get_target_length() > size + min_surplus_bytes
            && self.get_available_bytes() + self.reserve.get_length() >= size + required_headroom
            && log.get_pending_bytes() < MIN_LARGE_RECORD_SIZE as u64
        {
            self.reserve.lower_target_to(size);
            peak_size.extended_size = 0;
        }
    }

    /// New values are admitted while the reserve is complete and the headroom is free beside it.
    /// `needs_deletes` says that nothing can be cleaned or merged before more rows are deleted.
    pub fn update_state(
        &self,
        store: StoreView<'_>,
        needs: SpaceNeeds,
        needs_deletes: bool,
    ) -> Result<(), LogError> {
        let (log, segment_size) = (store.log, store.log.get_target_segment_size());
        let (reserve_size, headroom) =
            (needs.get_reserve_size(segment_size), needs.get_headroom(segment_size));
        // The margin is for a record that is refused because it would cross the threshold.
        let required_headroom = headroom + headroom.max(needs.get_prepared_bytes()) / 16;
        self.release_surplus(log, reserve_size, required_headroom);
        // The history has ended before the cleaner hurries, or the largest branch is refused.
        let write_extension = needs.get_write_extension(store.options.limits.max_branch_bytes as u64);
        let required_bytes =
            reserve_size.max(self.reserve.get_length()) + write_extension + required_headroom;
        log.limit_history(required_bytes + 2 * compute_cleaning_margin(log))?;
        // While space is plentiful, small changes of the size are not worth a change of the file.
        let is_close = reserve_size.saturating_sub(self.reserve.get_length())
            <= reserve_size.min(self.get_free_bytes_for_values()) / 8
            && !self.is_full();
        self.reserve.refill_to(if is_close { 0 } else { reserve_size })?;
        let available_bytes = self.reserve.measure_free_bytes()?;
        let missing_inode_count = self.reserve.get_missing_inode_count();
        let lacks_inodes = RESERVED_INODE_COUNT - missing_inode_count <= BACKGROUND_INODE_COUNT;
        let floor = if needs_deletes { needs.get_cleaning_floor() } else { needs.get_spare_segment_floor() };
        log.set_free_space_floor(if lacks_inodes && !needs_deletes { u64::MAX / 2 } else { floor });
        self.spare_segment_floor.store(floor, Relaxed);
        self.recycling_capacity.store(log.get_recycling_capacity(), Relaxed);
        // Read first, so that a record that is synced meanwhile counts twice and is never missed.
        let pending_bytes = log.get_pending_bytes();
        // A follower that has no inode for a file set never frees one, so deletes leave it some in any case.
        let inode_floor = if needs_deletes { BACKGROUND_INODE_COUNT / 2 } else { BACKGROUND_INODE_COUNT };
        let follower_change_count = self.follower_change_count.load(Acquire);
        let follower_space = limit_log_to_followers(store, floor, inode_floor, segment_size);
        let follower_lacks_inodes = follower_space.usable_inode_count <= BACKGROUND_INODE_COUNT;
        let missing_follower_inode_count =
            RESERVED_INODE_COUNT.saturating_sub(follower_space.eventual_inode_count);
        let (follower_bytes, eventual_follower_bytes) =
            (follower_space.usable_bytes, follower_space.eventual_bytes);
        if follower_space.has_file_set_failed
            && (follower_lacks_inodes || follower_bytes < floor + segment_size)
        {
            self.record_failed_work();
        }
        let least_free_bytes = available_bytes.min(eventual_follower_bytes.saturating_sub(reserve_size));
        log.limit_segment_size(least_free_bytes / SEGMENTS_PER_FREE_SPACE);
        let missing_bytes = self.reserve.get_missing_bytes();
        let required_bytes = missing_bytes + required_headroom;
        self.available_bytes.store(available_bytes, Relaxed);
        self.required_bytes.store(required_bytes, Relaxed);
        let usable_bytes = self.measure_usable_bytes()?.saturating_sub(pending_bytes);
        // A follower does no work of its own beside its reserve, and needs less headroom. A late file set refuses no value.
        let follower_bytes_for_values = match missing_follower_inode_count {
            0 => eventual_follower_bytes.saturating_sub(reserve_size + headroom / 4),
            _ => 0,
        };
        self.follower_bytes_for_values.store(follower_bytes_for_values, Relaxed);
        let is_follower_reserve_used =
            follower_bytes < reserve_size || follower_space.usable_inode_count < RESERVED_INODE_COUNT;
        self.are_followers_low.store(follower_bytes_for_values == 0 || is_follower_reserve_used, Relaxed);
        let least_bytes = usable_bytes.min(follower_bytes.saturating_sub(pending_bytes));
        let value_bytes = usable_bytes.saturating_sub(reserve_size.max(self.reserve.get_length()) + headroom);
        // Padding and the unused ends of segments take up to the other third, and the next update measures them.
        // Records must fit before that file set too: in a spare segment, and above the floor.
        let follower_value_bytes = (follower_bytes_for_values - follower_bytes_for_values / 3)
            .min(follower_bytes.saturating_sub(floor).saturating_add(segment_size))
            .saturating_sub(pending_bytes);
        self.are_followers_limiting.store(follower_value_bytes < value_bytes, Relaxed);
        let has_inodes = missing_inode_count.max(missing_follower_inode_count) <= RESERVED_INODE_COUNT / 4;
        for (kind, limit) in [
            (WriteKind::StoresValues, value_bytes.min(follower_value_bytes)),
            (
                WriteKind::FreesNothing,
                if has_inodes {
                    usable_bytes.min(eventual_follower_bytes).saturating_sub(reserve_size - segment_size)
                } else {
                    0
                },
            ),
            (WriteKind::DeletesRows, least_bytes.saturating_sub(needs.get_cleaning_floor())),
        ] {
            self.write_limits[kind as usize].store(limit, Relaxed);
        }
        self.admitted_bytes.store(0, Relaxed);
        if !self.is_limit_reached(WriteKind::FreesNothing) {
            self.reserve_rollback_count.store(0, Relaxed);
            self.empty_delete_count.store(0, Relaxed);
        }
        if self.check_write(log, WriteKind::FreesNothing).is_ok() {
            self.reserve_owner_rollback_count.store(0, Relaxed);
            self.reserve_resolver_rollback_count.store(0, Relaxed);
            self.reserve_range_count.store(0, Relaxed);
        }
        self.is_at_cleaning_floor.store(
            lacks_inodes || follower_lacks_inodes || least_bytes < needs.get_cleaning_floor() + segment_size,
            Relaxed,
        );
        let is_full = missing_bytes > 0 || missing_inode_count > 0 || available_bytes < required_bytes;
        match (self.is_full.swap(is_full, Relaxed), is_full) {
            (false, true) => tracing::warn!(
                available_bytes,
                required_bytes,
                reserve_size,
                missing_inode_count,
                "the volume is nearly full; refusing new values"
            ),
            (true, false) => {
                tracing::info!(available_bytes, "the volume has free space; accepting new values")
            }
            _ => {}
        }
        self.applied_follower_change_count.store(follower_change_count, Release);
        // If only the followers lack space, an expired pin would fail the file transfer that frees theirs.
        if is_full || (log.is_out_of_space() && (lacks_inodes || usable_bytes < floor + segment_size)) {
            log.expire_lowest_holder(PinHolder::Repair)?;
            log.delete_unused_files()?;
        } else if self.get_free_bytes_for_values() < 2 * compute_cleaning_margin(log) {
            // Snapshots and bases expire before a value is refused. The other pins stay until the volume is full.
            if available_bytes < required_bytes + 2 * compute_cleaning_margin(log) {
                log.expire_lowest_holder(PinHolder::Base)?;
            }
            // A victim that waits to be recycled frees nothing.
            log.get_directory().delete_recyclable_files()?;
        }
        *self.update_time.lock() = Instant::now();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use xalog_platform::simulated_disk::SimulatedDisk;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_refusal_during_a_stalled_update_shows_a_blocked_disk() {
        let reserve = Reserve::new(&SimulatedDisk::new(1).get_file_system(), Path::new("/data"), &["log"]);
        let space = DiskSpace::new(Arc::new(reserve));
        sleep(STALLED_UPDATE_TIMEOUT).await;
        assert!(!space.is_blocked_by_disk(None), "no write lacks space");
        space.refuse_write(0);
        assert!(space.is_blocked_by_disk(None));

        sleep(STALLED_UPDATE_TIMEOUT).await;
        *space.update_time.lock() = Instant::now();
        assert!(!space.is_blocked_by_disk(Some(Instant::now())), "the refusal precedes the checkpoint");
    }
}
