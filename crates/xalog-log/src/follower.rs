//! A log that receives finished batches of another log, at the same locations.
//!
//! A follower writes all batches that have arrived at once, and a power loss may keep any of them. So each
//! header records where its write starts, and proves to a recovery only the sync of what precedes that.

mod format_3;

use std::{
    borrow::Cow,
    collections::BTreeMap,
    mem,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
};

use parking_lot::Mutex;
use xalog_platform::{file_system::File, scheduler::Environment};

pub use self::format_3::GROUP_FILE_NAME;
use crate::{
    batch::{BLOCK_SIZE, SegmentTag},
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    head_allocation::ReplicationRole,
    log::{LogOptions, MAX_SEGMENT_SIZE, MIN_SEGMENT_SIZE},
    manifest::{Incarnation, Manifest},
    reader::Batch,
    recovery::{RecoveringLog, TornTail},
    replication::LogTip,
    segment::{LogPosition, SegmentId},
    tuning::{SPARE_SEGMENT_COUNT, URGENT_SEGMENT_SIZE},
};

struct Allocator {
    directory: Arc<LogDirectory>,
    /// Held while a head segment is added.
    lock: Mutex<()>,
    segment_size: AtomicU32,
    is_cancelled: AtomicBool,
    /// The first error other than a full volume. The manifest on disk may then list a segment that
    /// the one in memory lacks, and another attempt would truncate its file.
    failure: OnceLock<LogError>,
}

impl Allocator {
    fn check_failure(&self) -> Result<(), LogError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Waits for a running one.
    fn cancel_allocations(&self) {
        self.is_cancelled.store(true, Ordering::Release);
        drop(self.lock.lock());
    }

    /// Spare segments leave the free space floor. One that a batch waits for is small, and may take everything.
    fn allocate_through(&self, number: u64, is_spare: bool) -> Result<(), LogError> {
        while self.directory.get_manifest().next_head_number <= number {
            let _guard = self.lock.lock();
            if self.is_cancelled.load(Ordering::Acquire) {
                return Err(LogError::Closed);
            }
            self.check_failure()?;
            if self.directory.get_manifest().next_head_number <= number {
                let mut length = self.segment_size.load(Ordering::Relaxed);
                if is_spare {
                    self.directory.check_free_space(length.into())?;
                } else {
                    length = length.min(URGENT_SEGMENT_SIZE);
                }
                self.directory
                    .add_head_segment(length, ReplicationRole::Member, &self.is_cancelled)
                    .inspect_err(|error| {
                        // A promotion cancels the fill with `Closed`, which leaves only an unlisted file.
                        if !error.is_storage_full() && !matches!(error, LogError::Closed) {
                            self.failure.get_or_init(|| error.clone());
                        }
                    })?;
            }
        }
        Ok(())
    }
}

/// An error for which [`LogError::is_storage_full`] holds has no effect. Any other is final.
pub struct FollowerLog {
    allocator: Arc<Allocator>,
    tip: Option<LogTip>,
    /// Dealt with before the first append, so that opening a log changes nothing in it.
    cleanup: Option<Option<TornTail>>,
    head: Option<(SegmentId, Arc<dyn File>, u64)>,
    /// A failed write may have left bytes after the tip.
    may_have_torn_tail: bool,
}

impl FollowerLog {
    /// Locks the log, and verifies it from `checkpoint` to its end.
    pub fn open(
        environment: &Environment,
        path: &Path,
        checkpoint: Option<LogPosition>,
    ) -> Result<Self, LogError> {
        let mut log = RecoveringLog::open(environment, path, LogOptions::default())?;
        let directory = log.get_directory().clone();
        format_3::cut_incomplete_group(&directory)?;
        let manifest = directory.get_manifest();
        let is_outdated = |position: &LogPosition| {
            let mut numbers = position.batch.segment.get_number()..manifest.next_head_number;
            numbers.any(|number| !manifest.segments.contains_key(&SegmentId::from_head_number(number)))
        };
        let from = checkpoint.filter(|position| !is_outdated(position));
        let end = log.replay(from, |_| Ok::<(), LogError>(()))?;
        directory.synced_sequence.store(end.position.sequence, Ordering::Release);
        let allocator = Allocator {
            directory,
            lock: Mutex::default(),
            segment_size: AtomicU32::new(0),
            is_cancelled: AtomicBool::new(false),
            failure: OnceLock::new(),
        };
        let cleanup = Some(end.torn_tail);
        Ok(Self {
            allocator: Arc::new(allocator),
            tip: end.tip,
            cleanup,
            head: None,
            may_have_torn_tail: false,
        })
    }

    pub fn get_directory(&self) -> &Arc<LogDirectory> {
        &self.allocator.directory
    }

    /// `None` if no node has started on the log yet.
    pub fn get_tip(&self) -> Option<LogTip> {
        self.tip
    }

    /// Verifies, writes and syncs batches of one segment that follow `self.get_tip()`. New segments
    /// get `segment_size` bytes. Returns `None`, without any effect, if `bytes` are not such batches.
    pub fn append_batches(&mut self, bytes: &[u8], segment_size: u64) -> Result<Option<LogTip>, LogError> {
        let Some((previous, (tips, format))) =
            self.tip.and_then(|tip| Some((tip, self.parse_batches(tip, bytes)?)))
        else {
            return Ok(None);
        };
        let directory = self.get_directory().clone();
        self.allocator.check_failure()?;
        self.clean_up()?;
        directory.raise_active_format(format)?;
        directory.remove_later_incarnations(previous.incarnation)?;
        let start = previous.next_batch;
        let end_offset = start.offset + bytes.len() as u32;
        let path = directory.get_segment_path(start.segment);
        let file = self.open_head(start.segment, end_offset.into(), segment_size)?;
        let bytes = record_write_start(bytes, &tips, SegmentTag::new(directory.identity.salt, start.segment));
        let had_torn_tail = mem::replace(&mut self.may_have_torn_tail, true);
        file.write_at(&bytes, start.offset.into()).with_path(IoAction::Write, &path)?;
        file.sync().with_path(IoAction::Sync, &path)?;
        let mut last = previous;
        for tip in tips {
            if tip.incarnation != last.incarnation {
                directory
                    .add_incarnation(Incarnation { id: tip.incarnation, first_sequence: last.sequence + 1 });
            }
            last = tip;
        }
        directory.synced_sequence.store(last.sequence, Ordering::Release);
        (self.tip, self.may_have_torn_tail) = (Some(last), had_torn_tail);
        Ok(self.tip)
    }

    /// Stops following, without unlocking or reading the log. The result writes through `environment`.
    pub fn into_recovering_log(
        mut self,
        environment: &Environment,
        options: LogOptions,
    ) -> Result<RecoveringLog, LogError> {
        self.allocator.cancel_allocations();
        self.allocator.check_failure()?;
        self.clean_up()?;
        let followed_tip = self.tip.filter(|_| !self.may_have_torn_tail);
        Ok(RecoveringLog::new(self.get_directory().transfer_ownership(environment), options, followed_tip))
    }

    /// Cuts off a torn tail, deletes unlisted files and extends truncated spare segments, once.
    pub fn clean_up(&mut self) -> Result<(), LogError> {
        let Some(torn_tail) = self.cleanup else { return Ok(()) };
        self.get_directory().delete_unused_files()?;
        self.tip.map_or(Ok(()), |tip| self.get_directory().extend_spare_segments(tip.next_batch.segment))?;
        torn_tail.map_or(Ok(()), |torn_tail| self.get_directory().cut_torn_tail(torn_tail))?;
        // A failed read does not end the process, so the next append must try again.
        self.cleanup = None;
        Ok(())
    }

    /// Returns the tip after each batch, and their latest format.
    fn parse_batches(&self, mut tip: LogTip, mut bytes: &[u8]) -> Option<(Vec<LogTip>, u32)> {
        let segment = tip.next_batch.segment;
        let tag = SegmentTag::new(self.get_directory().identity.salt, segment);
        let (mut tips, mut format) = (Vec::new(), 0);
        while !bytes.is_empty() || tips.is_empty() {
            let batch = Batch::parse(bytes, tag, tip.next_batch).filter(|batch| {
                batch.location.segment == segment
                    && batch.header.first_sequence == tip.sequence + 1
                    && batch.header.incarnation >= tip.incarnation
                    && batch.is_intact()
            })?;
            self.get_directory().record_seed(segment, batch.header.seed);
            tip = batch.compute_tip();
            tips.push(tip);
            format = format.max(batch.header.format);
            bytes = &bytes[batch.bytes.len()..];
        }
        Some((tips, format))
    }

    /// Returns the segment's file, with space reserved for `length` bytes.
    fn open_head(
        &mut self,
        segment: SegmentId,
        length: u64,
        segment_size: u64,
    ) -> Result<Arc<dyn File>, LogError> {
        let directory = self.get_directory().clone();
        let path = directory.get_segment_path(segment);
        let (file, mut file_length) = match self.head.take() {
            Some((open_segment, file, file_length))
                if open_segment == segment && !directory.is_hard_linked(segment) =>
            {
                (file, file_length)
            }
            _ => {
                let allocator = self.allocator.clone();
                let size = segment_size
                    .clamp(MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE)
                    .next_multiple_of(BLOCK_SIZE as u64);
                allocator.segment_size.store(size as u32, Ordering::Relaxed);
                allocator.allocate_through(segment.get_number(), false)?;
                directory.environment.scheduler.spawn_blocking(Box::new(move || {
                    // After a full volume, the append that needs the segment repeats the attempt. The
                    // next append reports any other error.
                    let _ = allocator.allocate_through(segment.get_number() + SPARE_SEGMENT_COUNT, true);
                }));
                let file = directory.open_head_for_writing(segment)?;
                let file_length = file.get_length().with_path(IoAction::Open, &path)?;
                (file, file_length)
            }
        };
        if file_length < length {
            file.allocate(length).with_path(IoAction::Allocate, &path)?;
            file_length = length;
        }
        Ok(self.head.insert((segment, file, file_length)).1.clone())
    }
}

impl Drop for FollowerLog {
    fn drop(&mut self) {
        self.allocator.cancel_allocations();
        self.allocator.directory.unlock();
    }
}

/// Returns `bytes`, the batches of `tips`, with the headers of one write. The sender's headers may describe the
/// writes in which it received them itself.
pub(crate) fn record_write_start<'a>(bytes: &'a [u8], tips: &[LogTip], tag: SegmentTag) -> Cow<'a, [u8]> {
    let mut bytes = Cow::Borrowed(bytes);
    for offset in tips.iter().map(|tip| tip.last_batch.offset) {
        let index = (offset - tips[0].last_batch.offset) as usize;
        let block_count = index / BLOCK_SIZE;
        if tag.read_unsynced_block_count(&bytes[index..]) != Some(block_count) {
            tag.write_unsynced_block_count(&mut bytes.to_mut()[index..], offset, block_count);
        }
    }
    bytes
}

impl LogDirectory {
    /// Takes over the cleaning and the properties of `source`, a manifest of a prefix of this log.
    /// `lengths` has every segment of it. Later head segments stay.
    pub fn adopt_manifest(
        &self,
        source: &Manifest,
        lengths: BTreeMap<SegmentId, u32>,
    ) -> Result<(), LogError> {
        let mut removed_files = Vec::new();
        self.update_manifest(|manifest| {
            let old_lengths = std::mem::replace(&mut manifest.segments, lengths.into());
            let own_files = Vec::from_iter(
                old_lengths
                    .list_difference(&manifest.segments)
                    .map(|segment| (segment, old_lengths[&segment])),
            );
            let later_heads: Vec<_>;
            (later_heads, removed_files) = own_files.into_iter().partition(|(segment, _)| {
                segment.is_head() && segment.get_number() >= source.next_head_number
            });
            manifest.segments.extend(later_heads);
            source.sort_by_removal_time(&mut removed_files);
            self.add_pending_segments(manifest, &removed_files);
            manifest.next_sealed_number = manifest.next_sealed_number.max(source.next_sealed_number);
            manifest
                .incarnations
                .retain(|own| source.incarnations.last().is_none_or(|last| last.id < own.id));
            manifest.incarnations.splice(0..0, source.incarnations.iter().copied());
            manifest.adopt_properties(source);
            manifest.timelines.clone_from(&source.timelines);
        })?;
        self.release_files(removed_files)
    }
}
