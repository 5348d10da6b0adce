//! Retention: keeps the files of removed segments for the readers that still need them.
//!
//! Each pin has a holder, which sets its priority and its budget. A pin that costs too much expires alone. Its files
//! are then deleted and never recycled, so a read that succeeds has the right bytes even after the expiry.
//! A file that no pin keeps passes to the [`crate::history`], the only holder that survives a restart.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use crate::{
    directory::LogDirectory, error::LogError, manifest::Manifest, segment::SegmentId,
    tuning::MIN_RETENTION_LIMIT,
};

/// In ascending priority: when space is short, the first one expires first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PinHolder {
    Snapshot,
    /// An archiver's backup.
    Base,
    Backup,
    Follower,
    Repair,
}

impl PinHolder {
    /// The bytes that one pin may keep, if all together may keep `limit`.
    fn get_budget(self, limit: u64) -> u64 {
        if self == Self::Snapshot { limit / 2 } else { limit }
    }
}

impl fmt::Display for PinHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExpiryCause {
    #[error("its budget is {0} bytes")]
    Budget(u64),
    #[error("all readers together may keep {0} bytes")]
    TotalLimit(u64),
    #[error("the volume is nearly full")]
    LowSpace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the files kept for a {holder} have expired: they took {byte_count} bytes, and {cause}")]
pub struct PinExpired {
    pub holder: PinHolder,
    pub byte_count: u64,
    pub cause: ExpiryCause,
}

struct PinState {
    holder: PinHolder,
    manifest: Arc<Manifest>,
    /// Head segments that follow the manifest's are covered up to this number.
    last_head_number: u64,
    external_bytes: AtomicU64,
    /// Set under the mutex of [`Pins`].
    expiry: OnceLock<PinExpired>,
}

impl PinState {
    fn covers_segment(&self, segment: SegmentId) -> bool {
        let later_heads = self.manifest.next_head_number..=self.last_head_number;
        self.manifest.segments.contains_key(&segment)
            || (segment.is_head() && later_heads.contains(&segment.get_number()))
    }

    fn keeps_segment(&self, segment: SegmentId) -> bool {
        self.expiry.get().is_none() && self.covers_segment(segment)
    }

    fn set_expiry(&self, byte_count: u64, cause: ExpiryCause) {
        let expiry = self.expiry.get_or_init(|| PinExpired { holder: self.holder, byte_count, cause });
        tracing::warn!("{expiry}");
    }
}

/// The file of a removed segment that no pin keeps.
pub(crate) struct UnpinnedFile {
    pub segment: SegmentId,
    pub length: u32,
    /// False if the holder of an expired pin may be reading it.
    pub is_recyclable: bool,
}

#[derive(Default)]
pub(crate) struct Pins {
    states: Vec<Arc<PinState>>,
    /// Files that only pins keep, with their lengths.
    pub files: BTreeMap<SegmentId, u32>,
}

impl Pins {
    /// Only snapshots read single values. The other holders open whole files.
    pub fn is_kept_for_snapshot(&self, segment: SegmentId) -> bool {
        self.states.iter().any(|pin| pin.holder == PinHolder::Snapshot && pin.keeps_segment(segment))
    }

    fn is_kept(&self, segment: SegmentId) -> bool {
        self.states.iter().any(|pin| pin.keeps_segment(segment))
    }

    fn sum_lengths(&self, is_included: impl Fn(SegmentId) -> bool) -> u64 {
        self.files
            .iter()
            .filter(|(segment, _)| is_included(**segment))
            .map(|(_, length)| u64::from(*length))
            .sum()
    }

    fn measure_cost(&self, pin: &PinState) -> u64 {
        self.sum_lengths(|segment| pin.covers_segment(segment)) + pin.external_bytes.load(Ordering::Relaxed)
    }

    /// The unexpired pins that take any space, with their bytes.
    fn list_costs(&self) -> impl Iterator<Item = (&PinState, u64)> {
        let pins = self.states.iter().filter(|pin| pin.expiry.get().is_none());
        pins.map(|pin| (&**pin, self.measure_cost(pin))).filter(|(_, byte_count)| *byte_count > 0)
    }

    fn enforce_limit(&self, limit: u64) {
        for (pin, byte_count) in self.list_costs() {
            let budget = pin.holder.get_budget(limit);
            if byte_count > budget {
                pin.set_expiry(byte_count, ExpiryCause::Budget(budget));
            }
        }
        while self.sum_lengths(|segment| self.is_kept(segment)) > limit
            && let Some((pin, byte_count)) =
                self.list_costs().min_by_key(|(pin, byte_count)| (pin.holder, Reverse(*byte_count)))
        {
            pin.set_expiry(byte_count, ExpiryCause::TotalLimit(limit));
        }
    }

    /// Returns whether a pin has expired.
    fn expire_lowest_holder(&self, max_holder: PinHolder) -> bool {
        let lowest_holder = self.list_costs().map(|(pin, _)| pin.holder).min();
        let Some(holder) = lowest_holder.filter(|holder| *holder <= max_holder) else { return false };
        for (pin, byte_count) in self.list_costs().filter(|(pin, _)| pin.holder == holder) {
            pin.set_expiry(byte_count, ExpiryCause::LowSpace);
        }
        true
    }

    fn take_unpinned_files(&mut self) -> Vec<UnpinnedFile> {
        let states = &self.states;
        self.files
            .extract_if(.., |segment, _| !states.iter().any(|pin| pin.keeps_segment(*segment)))
            .map(|(segment, length)| {
                let is_recyclable = !states.iter().any(|pin| pin.covers_segment(segment));
                UnpinnedFile { segment, length, is_recyclable }
            })
            .collect()
    }
}

/// Keeps the files of the segments in its manifest, and of later head segments, until it is dropped or expires.
pub struct SegmentPin {
    directory: Arc<LogDirectory>,
    state: Arc<PinState>,
}

impl SegmentPin {
    /// Covers every later head segment.
    pub fn new(directory: &Arc<LogDirectory>, holder: PinHolder) -> Self {
        Self::with_last_head(directory, holder, u64::MAX)
    }

    pub fn with_last_head(directory: &Arc<LogDirectory>, holder: PinHolder, last_head_number: u64) -> Self {
        // Locked first, so that no segment of the manifest is released before the pin is registered.
        let mut pins = directory.pins.lock();
        let state = Arc::new(PinState {
            holder,
            manifest: directory.get_manifest(),
            last_head_number,
            external_bytes: AtomicU64::new(0),
            expiry: OnceLock::new(),
        });
        pins.states.push(state.clone());
        Self { directory: directory.clone(), state }
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.state.manifest
    }

    pub fn check_expiry(&self) -> Result<(), PinExpired> {
        self.state.expiry.get().map_or(Ok(()), |expiry| Err(*expiry))
    }

    /// Expires the pin if the files that it keeps take more than `budget_bytes`.
    pub fn enforce_budget(&self, budget_bytes: u64) {
        let pins = self.directory.pins.lock();
        let byte_count = pins.measure_cost(&self.state);
        if byte_count > budget_bytes && self.check_expiry().is_ok() {
            self.state.set_expiry(byte_count, ExpiryCause::Budget(budget_bytes));
            drop(pins);
            self.directory.release_files_later(Vec::new());
        }
    }

    /// Charges the pin for other files that its holder keeps, and must release once the pin has expired.
    pub fn set_external_bytes(&self, byte_count: u64) {
        if self.state.external_bytes.swap(byte_count, Ordering::Relaxed) < byte_count {
            self.directory.release_files_later(Vec::new());
        }
    }
}

impl Drop for SegmentPin {
    fn drop(&mut self) {
        let mut pins = self.directory.pins.lock();
        pins.states.retain(|state| !Arc::ptr_eq(state, &self.state));
        if pins.files.is_empty() {
            return;
        }
        drop(pins);
        self.directory.release_files_later(Vec::new());
    }
}

impl LogDirectory {
    /// The bytes of the removed segments that pins keep.
    pub fn get_retained_bytes(&self) -> u64 {
        self.pins.lock().sum_lengths(|_| true)
    }

    /// Frees space: the history expires, or else the pins of the lowest holder up to `max_holder` that takes any. A
    /// caller that still lacks space repeats the call.
    pub fn expire_lowest_holder(&self, max_holder: PinHolder) -> Result<(), LogError> {
        if self.delete_history()? {
            return Ok(());
        }
        let has_expired = self.pins.lock().expire_lowest_holder(max_holder);
        if has_expired { self.release_files(Vec::new()) } else { Ok(()) }
    }

    /// Runs [`Self::release_files`] off the calling thread.
    pub(crate) fn release_files_later(self: &Arc<Self>, files: Vec<(SegmentId, u32)>) {
        let directory = self.clone();
        self.environment.scheduler.spawn_blocking(Box::new(move || {
            if let Err(error) = directory.release_files(files) {
                tracing::debug!(%error, "an unlisted segment file remains");
            }
        }));
    }

    /// Takes the files of segments that the manifest no longer lists, and returns those of them and
    /// of earlier ones that no pin keeps.
    pub(crate) fn take_unpinned_files(&self, files: Vec<(SegmentId, u32)>) -> Vec<UnpinnedFile> {
        let mut pins = self.pins.lock();
        pins.files.extend(files);
        if !pins.states.is_empty() {
            let log_bytes = self.get_manifest().sum_segment_lengths();
            pins.enforce_limit(MIN_RETENTION_LIMIT.max(log_bytes));
        }
        pins.take_unpinned_files()
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, path::Path};

    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::{ExpiryCause::*, PinHolder::*, *};
    use crate::create_log;

    /// Each pin covers a range of sealed segments. All of those are removed, and have 10 bytes.
    fn create_pins(ranges: &[(PinHolder, Range<u64>)]) -> Pins {
        let environment = SimulatedScheduler::new(1).create_environment(&SimulatedDisk::new(1));
        create_log(&environment, Path::new("/log")).unwrap();
        let empty_manifest = LogDirectory::open(&environment, Path::new("/log")).unwrap().get_manifest();
        let mut pins = Pins::default();
        for (holder, numbers) in ranges.iter().cloned() {
            let segments = numbers.map(|number| (SegmentId::from_sealed_number(number), 10)).collect();
            let manifest = Arc::new(Manifest { segments, ..Manifest::clone(&empty_manifest) });
            pins.files.extend(&manifest.segments);
            let (external_bytes, expiry) = Default::default();
            pins.states.push(Arc::new(PinState {
                holder,
                manifest,
                last_head_number: 0,
                external_bytes,
                expiry,
            }));
        }
        pins
    }

    fn list_causes(pins: &Pins) -> Vec<Option<ExpiryCause>> {
        pins.states.iter().map(|pin| pin.expiry.get().map(|expiry| expiry.cause)).collect()
    }

    #[tokio::test]
    async fn a_pin_above_its_budget_expires_alone_and_its_files_are_not_recycled() {
        let mut pins = create_pins(&[(Backup, 0..11), (Follower, 2..11), (Snapshot, 8..11)]);
        pins.enforce_limit(100);
        assert_eq!(list_causes(&pins), [Some(Budget(100)), None, None]);
        let files = pins.take_unpinned_files();
        let files = Vec::from_iter(files.iter().map(|file| (file.segment.get_number(), file.is_recyclable)));
        assert_eq!(files, [(0, false), (1, false)]);
    }

    #[tokio::test]
    async fn external_bytes_count_towards_the_budget() {
        let pins = create_pins(&[(Snapshot, 0..5), (Snapshot, 0..5)]);
        pins.states[1].external_bytes.store(1, Ordering::Relaxed);
        pins.enforce_limit(100);
        assert_eq!(list_causes(&pins), [None, Some(Budget(50))]);
    }

    #[tokio::test]
    async fn the_total_limit_expires_the_largest_pin_of_the_lowest_holder() {
        let pins = create_pins(&[(Follower, 0..5), (Backup, 5..9), (Snapshot, 9..10), (Snapshot, 10..13)]);
        pins.enforce_limit(100);
        assert_eq!(list_causes(&pins), [None, None, None, Some(TotalLimit(100))]);
    }

    #[tokio::test]
    async fn low_space_expires_one_holder_at_a_time_and_no_pin_that_takes_no_space() {
        let pins = create_pins(&[(Follower, 0..1), (Backup, 0..2), (Snapshot, 0..3), (Snapshot, 0..0)]);
        assert!(pins.expire_lowest_holder(Snapshot) && !pins.expire_lowest_holder(Snapshot));
        assert_eq!(list_causes(&pins), [None, None, Some(LowSpace), None]);
        assert!(pins.expire_lowest_holder(Repair));
        assert_eq!(list_causes(&pins), [None, Some(LowSpace), Some(LowSpace), None]);
    }
}
