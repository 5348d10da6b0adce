//! Opening a log: replaying its head segments, and telling a torn tail from corruption.

use std::{
    collections::BTreeMap,
    ops::Bound,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use xalog_platform::{
    file_system::{File, ReadMode},
    scheduler::Environment,
};

use crate::{
    batch::{BLOCK_SIZE, BatchHeader},
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError, catch_failed_read, retry_failed_read},
    format::MIN_ACTIVE_FORMAT,
    log::{Log, LogOptions},
    manifest::{Incarnation, MANIFEST_FILE_NAME, Manifest},
    metadata_file,
    reader::SegmentReader,
    record::Record,
    replication::LogTip,
    segment::{Location, LogPosition, SegmentId},
    segment_scan::ScannedHead,
    tuning::{MAX_PREFETCHED_BYTES, PREFETCH_SIZE, REPLAY_STEP_BYTES},
};

/// Bytes after the last complete batch that belong to a batch whose sync is not on record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TornTail {
    pub location: Location,
    pub length: u32,
}

/// Where a replay ended.
#[derive(Clone, Copy, Debug)]
pub struct LogEnd {
    /// The last record.
    pub position: LogPosition,
    /// Where the next batch goes.
    pub next_batch: Location,
    /// The last batch, if there is one.
    pub tip: Option<LogTip>,
    pub torn_tail: Option<TornTail>,
    pub replayed_bytes: u64,
}

/// A replay that can be continued.
pub struct ReplayCursor {
    /// Records up to this one are not passed to the visitor. `None` if segments may have been cleaned.
    skipped_sequence: Option<u64>,
    /// `None` at a batch that is known to be synced, but whose predecessor was not read.
    next_sequence: Option<u64>,
    end: LogEnd,
    /// The end of the last replayed batch in each segment.
    end_offsets: BTreeMap<SegmentId, u32>,
    /// Their records are not read again.
    scanned_heads: BTreeMap<SegmentId, ScannedHead>,
}

impl ReplayCursor {
    /// Starts after `from`. `None` starts at the first head segment that is still listed.
    pub fn new(from: Option<LogPosition>) -> Self {
        let position = from.unwrap_or(LogPosition::START);
        Self {
            skipped_sequence: from.map(|position| position.sequence),
            next_sequence: (position == LogPosition::START).then_some(1),
            end: LogEnd {
                position,
                next_batch: position.batch,
                tip: None,
                torn_tail: None,
                replayed_bytes: 0,
            },
            end_offsets: BTreeMap::new(),
            scanned_heads: BTreeMap::new(),
        }
    }

    /// Replays the listed head segments that are not among `heads`, and checks that all are continuous.
    pub fn from_scanned_heads(heads: impl Iterator<Item = ScannedHead>) -> Self {
        Self {
            scanned_heads: heads.map(|head| (head.tip.last_batch.segment, head)).collect(),
            ..Self::new(None)
        }
    }

    pub fn get_end(&self) -> LogEnd {
        self.end
    }

    /// Replays up to about 4 MiB of the batches up to `tip`, which a [`crate::FollowerLog`] has
    /// synced in `directory`. That log may append meanwhile.
    pub fn replay_step<E: From<LogError>>(
        &mut self,
        directory: &LogDirectory,
        tip: LogTip,
        mut visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let start = self.end.next_batch;
        let mut reader = directory.open_reader(start.segment)?;
        if start.segment == tip.next_batch.segment {
            reader.limit_length(tip.next_batch.offset);
        }
        let manifest = directory.get_manifest();
        let mut replay = Replay::new(directory, &manifest, self);
        while replay.cursor.end.next_batch < tip.next_batch.min(start.advance_by(REPLAY_STEP_BYTES)) {
            replay.replay_synced_batch(&mut reader, &mut visitor)?;
        }
        Ok(())
    }
}

/// A locked log that is not yet writable. Nothing changes on disk before [`Self::start`], except that a replay
/// restores the last batch from its copy.
pub struct RecoveringLog {
    directory: Arc<LogDirectory>,
    options: LogOptions,
    end: Option<LogEnd>,
    /// Head segments that [`Self::prefetch_tail`] has already synced and evicted.
    synced_files: BTreeMap<SegmentId, Arc<dyn File>>,
    /// The last batch, if this process has followed the log up to it. Nothing is written after it.
    followed_tip: Option<LogTip>,
    required_sequence: u64,
}

impl RecoveringLog {
    pub fn open(environment: &Environment, directory: &Path, options: LogOptions) -> Result<Self, LogError> {
        Ok(Self::new(LogDirectory::open(environment, directory)?, options, None))
    }

    pub(crate) fn new(directory: LogDirectory, options: LogOptions, followed_tip: Option<LogTip>) -> Self {
        Self {
            directory: Arc::new(directory),
            options,
            end: None,
            synced_files: BTreeMap::new(),
            followed_tip,
            required_sequence: 0,
        }
    }

    /// Proves that the records up to `sequence` were synced, so that a replay reports their loss as corruption.
    pub fn require_records(&mut self, sequence: u64) {
        self.required_sequence = sequence;
    }

    pub fn get_directory(&self) -> &Arc<LogDirectory> {
        &self.directory
    }

    /// Lists the segments that are synced to their ends, with their lengths.
    pub fn list_complete_segments(&self) -> Result<Vec<(SegmentId, u32)>, LogError> {
        let (mut segments, mut is_later_head_used) = (Vec::new(), false);
        for (&segment, &length) in self.directory.get_manifest().segments.iter().rev() {
            if is_later_head_used || !segment.is_head() {
                segments.push((segment, length));
            } else {
                // The replay of the remaining segments meets an unreadable block again.
                is_later_head_used = is_segment_used(&self.directory, segment, true)?;
            }
        }
        segments.reverse();
        Ok(segments)
    }

    /// Starts reading the log after `from` into the page cache, so that the device works while the
    /// caller prepares and runs [`Self::replay`]; see `journal/restart.md`.
    pub fn prefetch_tail(&mut self, from: LogPosition) -> Result<(), LogError> {
        if self.followed_tip.is_some() {
            return Ok(());
        }
        let manifest = self.directory.get_manifest();
        let (mut location, mut ranges, mut total_bytes) = (from.batch, Vec::new(), 0);
        while let Some(&length) = manifest.segments.get(&location.segment)
            && total_bytes < MAX_PREFETCHED_BYTES
        {
            let (file, is_last) = open_synced_file(&self.directory, &manifest, location.segment)?;
            self.synced_files.insert(location.segment, file.clone());
            ranges.push((file, u64::from(location.offset)..u64::from(length)));
            total_bytes += u64::from(length.saturating_sub(location.offset));
            if is_last {
                break;
            }
            location = Location { segment: location.segment.get_successor(), offset: 0 };
        }
        // A hint allocates its pages before it returns, which would delay the caller.
        self.directory.environment.scheduler.spawn_blocking(Box::new(move || {
            for (file, range) in ranges {
                range
                    .step_by(PREFETCH_SIZE)
                    .for_each(|offset| file.prefetch_range(offset, PREFETCH_SIZE as u64));
            }
        }));
        Ok(())
    }

    /// Calls `visitor` on every durable record after `from`, in order. `None` replays every head
    /// segment that is still listed.
    pub fn replay<E: From<LogError>>(
        &mut self,
        from: Option<LogPosition>,
        visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<LogEnd, E> {
        self.finish_replay(ReplayCursor::new(from), visitor)
    }

    /// Calls `visitor` on every durable record after `cursor`, in order.
    pub fn finish_replay<E: From<LogError>>(
        &mut self,
        mut cursor: ReplayCursor,
        mut visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<LogEnd, E> {
        // Only the general path skips cleaned segments.
        let followed_tip = self.followed_tip.filter(|_| cursor.skipped_sequence.is_some());
        while let Some(tip) = followed_tip.filter(|tip| cursor.end.next_batch < tip.next_batch) {
            cursor.replay_step(&self.directory, tip, &mut visitor)?;
        }
        // Searching for the end would evict the last segment, and read all of it from the device.
        let is_end_known = followed_tip.is_some() && cursor.end.tip == followed_tip;
        let mut manifest = self.directory.get_manifest();
        if manifest.synced_sequence < self.required_sequence {
            Arc::make_mut(&mut manifest).synced_sequence = self.required_sequence;
        }
        let mut replay = Replay::new(&self.directory, &manifest, &mut cursor);
        replay.synced_files = std::mem::take(&mut self.synced_files);
        loop {
            let segment = replay.cursor.end.next_batch.segment;
            if let Some(head) = replay.cursor.scanned_heads.remove(&segment) {
                replay.skip_head(head)?;
            } else if manifest.segments.contains_key(&segment) {
                if is_end_known || !replay.replay_segment(&mut visitor)? {
                    break;
                }
            } else if segment.get_number() >= manifest.next_head_number {
                // The crash came before this segment was listed, so nothing was written to it.
                break;
            } else if let (None, Some(next_segment)) =
                (replay.cursor.skipped_sequence, list_later_heads(&manifest, segment).next())
            {
                // The cleaner removed the segments in between.
                replay.cursor.end.next_batch = Location { segment: next_segment, offset: 0 };
                replay.cursor.next_sequence = None;
            } else {
                return Err(replay
                    .to_error("the replay needs this segment, but the manifest does not list it")
                    .into());
            }
        }
        let required_sequence = self
            .directory
            .get_proven_sequence()
            .max(manifest.synced_sequence)
            .max(replay.cursor.skipped_sequence.unwrap_or(0));
        if replay.cursor.next_sequence.is_none_or(|next_sequence| next_sequence <= required_sequence) {
            return Err(replay
                .to_error(format!("the log ends before synced record {required_sequence}"))
                .into());
        }
        // The writer would wait forever for a segment that is neither listed nor still to be created.
        let mut spare_numbers = replay.cursor.end.next_batch.segment.get_number()..manifest.next_head_number;
        if let Some(number) = spare_numbers
            .find(|number| !manifest.segments.contains_key(&SegmentId::from_head_number(*number)))
        {
            let path = self.directory.get_path().join(MANIFEST_FILE_NAME);
            return Err(LogError::from_corruption(
                &path,
                0u64,
                format!("head segment {number} is not listed"),
            )
            .into());
        }
        for (segment, end_offset) in cursor.end_offsets {
            self.directory.extend_listed_length(segment, end_offset);
        }
        Ok(*self.end.insert(cursor.end))
    }

    /// Cuts off a torn tail, and starts a new incarnation after the last [`Self::replay`]. The
    /// incarnation is durable when this returns.
    pub fn start(self) -> Result<Log, LogError> {
        self.start_after(0)
    }

    /// [`Self::start`], with an incarnation ID whose counter also exceeds that of `epoch`.
    pub fn start_after(self, epoch: u64) -> Result<Log, LogError> {
        let random = self.directory.environment.scheduler.generate_random();
        let floor = self.directory.get_manifest().get_incarnation_floor().max(epoch);
        self.start_incarnation(Incarnation::generate_id(floor, random))
    }

    /// [`Self::start`], with an incarnation ID that the caller has agreed with followers.
    pub fn start_incarnation(self, incarnation: u64) -> Result<Log, LogError> {
        if incarnation <= self.directory.get_manifest().get_incarnation_floor() {
            return Err(LogError::Superseded(format!(
                "another process has started since incarnation {incarnation} was chosen"
            )));
        }
        let end = self.end.expect("replay precedes start");
        self.directory.synced_sequence.store(end.position.sequence, Ordering::Release);
        // A follower has done so, and its files that wait to be recycled are still of use.
        if self.followed_tip.is_none() {
            self.directory.delete_unused_files()?;
            self.directory.extend_spare_segments(end.next_batch.segment)?;
        }
        if let Some(torn_tail) = end.torn_tail {
            self.directory.cut_torn_tail(torn_tail)?;
        }
        self.directory.raise_active_format(MIN_ACTIVE_FORMAT)?;
        Log::start(self.directory, self.options, end, incarnation)
    }
}

impl LogDirectory {
    fn restore_batch(&self, Location { segment, offset }: Location, bytes: &[u8]) -> Result<(), LogError> {
        let (path, file) = (self.get_segment_path(segment), self.open_head_for_writing(segment)?);
        tracing::warn!(path = %path.display(), offset, "restoring a torn or damaged batch at the end of the log from its copy");
        file.write_at(bytes, offset.into()).with_path(IoAction::Write, &path)?;
        file.sync().with_path(IoAction::Sync, &path)
    }

    /// Gives the head segments after `open_segment`, in which a replay has ended, their listed lengths. They have no
    /// batch, but once one has, a replay takes a shorter file for a loss of records.
    pub(crate) fn extend_spare_segments(&self, open_segment: SegmentId) -> Result<(), LogError> {
        let manifest = self.get_manifest();
        for segment in list_later_heads(&manifest, open_segment) {
            let (length, listed_length) =
                (self.open_reader(segment)?.get_file_length(), manifest.segments[&segment]);
            if length < listed_length as usize {
                let (path, file) = (self.get_segment_path(segment), self.open_head_for_writing(segment)?);
                tracing::warn!(path = %path.display(), length, listed_length, "extending a truncated spare segment");
                file.allocate(listed_length.into()).with_path(IoAction::Allocate, &path)?;
                file.sync().with_path(IoAction::Sync, &path)?;
            }
        }
        Ok(())
    }

    /// The bytes are saved because damage to both the last batch and every proof of its sync looks the same.
    pub(crate) fn cut_torn_tail(&self, TornTail { location, length }: TornTail) -> Result<(), LogError> {
        let file_system = &*self.environment.file_system;
        let path = self.get_segment_path(location.segment);
        let file = self.open_head_for_writing(location.segment)?;
        let mut bytes = vec![0; length as usize];
        for (offset, block) in (location.offset..).step_by(BLOCK_SIZE).zip(bytes.chunks_mut(BLOCK_SIZE)) {
            let result = retry_failed_read(|| file.read_at(block, offset.into(), ReadMode::Blocking));
            if catch_failed_read(result.with_path(IoAction::Read, &path), true)?.is_none() {
                tracing::warn!(path = %path.display(), offset, "overwriting an unreadable block after the end of the log; check the device");
                block.fill(0);
            }
        }
        let copy_path =
            path.with_extension(format!("{}-{:08x}.torn", location.offset, crc32c::crc32c(&bytes)));
        let saved_to = match metadata_file::replace(file_system, &copy_path, &bytes) {
            Ok(()) => copy_path.display().to_string(),
            Err(error) if error.is_storage_full() => "nowhere, because the volume is full".into(),
            Err(error) => return Err(error),
        };
        tracing::warn!(path = %path.display(), offset = location.offset, length, saved_to, "cut off an incomplete batch at the end of the log");
        bytes.fill(0);
        file.write_at(&bytes, location.offset.into()).with_path(IoAction::Write, &path)?;
        file.sync().with_path(IoAction::Sync, &path)
    }
}

fn list_later_heads(manifest: &Manifest, segment: SegmentId) -> impl Iterator<Item = SegmentId> {
    let later_segments = manifest.segments.range((Bound::Excluded(segment), Bound::Unbounded));
    later_segments.map(|(segment, _)| *segment).filter(|segment| segment.is_head())
}

fn is_segment_used(
    directory: &LogDirectory,
    segment: SegmentId,
    is_unreadable_unused: bool,
) -> Result<bool, LogError> {
    let header = directory.open_reader(segment)?.read_header(0);
    Ok(catch_failed_read(header, is_unreadable_unused)?.flatten().is_some())
}

/// After a process crash the tail may be in the page cache only. After a failed sync the cache
/// may hold pages that will never reach the device. Syncing and then evicting covers both.
/// Also returns whether the next segment is unused.
fn open_synced_file(
    directory: &LogDirectory,
    manifest: &Manifest,
    segment: SegmentId,
) -> Result<(Arc<dyn File>, bool), LogError> {
    let path = directory.get_segment_path(segment);
    let file = directory.environment.file_system.open_for_reading(&path).with_path(IoAction::Open, &path)?;
    // A batch in the next segment proves that this one is synced to its end.
    let successor = segment.get_successor();
    let is_last =
        !(manifest.segments.contains_key(&successor) && is_segment_used(directory, successor, true)?);
    if is_last {
        file.sync().with_path(IoAction::Sync, &path)?;
        file.drop_cache().with_path(IoAction::Evict, &path)?;
    }
    Ok((file, is_last))
}

struct Replay<'a> {
    directory: &'a LogDirectory,
    manifest: &'a Manifest,
    synced_files: BTreeMap<SegmentId, Arc<dyn File>>,
    last_incarnation: u64,
    cursor: &'a mut ReplayCursor,
}

impl<'a> Replay<'a> {
    fn new(directory: &'a LogDirectory, manifest: &'a Manifest, cursor: &'a mut ReplayCursor) -> Self {
        let last_incarnation = manifest.incarnations.last().map_or(0, |incarnation| incarnation.id);
        Self { directory, manifest, synced_files: BTreeMap::new(), last_incarnation, cursor }
    }

    fn to_error(&self, reason: impl ToString) -> LogError {
        let Location { segment, offset } = self.cursor.end.next_batch;
        LogError::from_corruption(&self.directory.get_segment_path(segment), offset, reason)
    }

    /// Returns whether the log continues in the next segment.
    fn replay_segment<E: From<LogError>>(
        &mut self,
        visitor: &mut impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<bool, E> {
        let segment = self.cursor.end.next_batch.segment;
        let mut reader = self.open_synced_reader(segment)?;
        loop {
            let offset = self.cursor.end.next_batch.offset;
            let result = reader.read_batch(offset).map(|batch| batch.is_some_and(|batch| batch.is_intact()));
            if !matches!(result, Ok(true)) {
                // An unreadable block may otherwise hide an acknowledged batch.
                let is_end_proven = self.cursor.end.tip.is_some_and(|tip| self.directory.is_end_proven(tip));
                catch_failed_read(result, is_end_proven)?;
                let remainder = reader.scan_remainder(offset, is_end_proven)?;
                if !remainder.has_later_batch && !self.is_sync_recorded_elsewhere(is_end_proven)? {
                    let location = self.cursor.end.next_batch;
                    // Each incarnation starts with a marker, which has no copy.
                    let continues_log = |(header, _): &(BatchHeader, _)| {
                        self.cursor.end.tip.is_some_and(|tip| {
                            (tip.incarnation, tip.sequence + 1) == (header.incarnation, header.first_sequence)
                        })
                    };
                    if let Some((_, bytes)) = remainder.copied_batch.filter(continues_log) {
                        self.directory.restore_batch(location, &bytes)?;
                        reader = self.directory.open_reader(segment)?;
                    } else if self.cursor.next_sequence > Some(self.directory.get_proven_sequence()) {
                        let length = remainder.written_end - offset;
                        self.cursor.end.torn_tail = (length > 0).then_some(TornTail { location, length });
                        return Ok(false);
                    }
                }
                // The batch is synced. If only payload bytes are damaged, its records still parse.
            }
            self.replay_synced_batch(&mut reader, visitor)?;
            if self.cursor.end.next_batch.segment != segment {
                return Ok(true);
            }
        }
    }

    fn open_synced_reader(&mut self, segment: SegmentId) -> Result<SegmentReader, LogError> {
        let file = match self.synced_files.remove(&segment) {
            Some(file) => file,
            None => open_synced_file(self.directory, self.manifest, segment)?.0,
        };
        let path = self.directory.get_segment_path(segment);
        let reader = SegmentReader::new(file, path, segment, self.directory.identity.salt)?;
        let (length, listed_length) = (reader.get_file_length(), self.manifest.segments[&segment]);
        if length < listed_length as usize {
            return Err(
                self.to_error(format!("file has {length} bytes, but the manifest lists {listed_length}"))
            );
        }
        Ok(reader)
    }

    /// Whether the caller's position, the manifest or a later segment proves that the batch at
    /// `next_batch` was synced.
    fn is_sync_recorded_elsewhere(&self, is_end_proven: bool) -> Result<bool, LogError> {
        if self.cursor.next_sequence.is_none_or(|sequence| sequence <= self.manifest.synced_sequence) {
            return Ok(true);
        }
        for segment in list_later_heads(self.manifest, self.cursor.end.next_batch.segment) {
            if is_segment_used(self.directory, segment, is_end_proven)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn replay_synced_batch<E: From<LogError>>(
        &mut self,
        reader: &mut SegmentReader,
        visitor: &mut impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let offset = self.cursor.end.next_batch.offset;
        let batch =
            reader.read_batch(offset)?.ok_or_else(|| self.to_error("synced batch is damaged or missing"))?;
        self.start_batch(Incarnation {
            id: batch.header.incarnation,
            first_sequence: batch.header.first_sequence,
        })?;
        self.directory.record_seed(batch.location.segment, batch.header.seed);
        let tip = batch.visit_records_in_sequence(batch.header.first_sequence, |record| {
            if Some(record.sequence) <= self.cursor.skipped_sequence {
                return Ok(());
            }
            self.cursor.end.position = LogPosition { sequence: record.sequence, batch: batch.location };
            visitor(record)
        })?;
        self.advance_cursor(tip, offset + batch.bytes.len() as u32);
        Ok(())
    }

    fn skip_head(&mut self, head: ScannedHead) -> Result<(), LogError> {
        // This checks the file's length.
        self.open_synced_reader(head.tip.last_batch.segment)?;
        for incarnation in head.incarnations {
            self.start_batch(incarnation)?;
            self.cursor.next_sequence = None;
        }
        self.cursor.end.position = head.last_record.unwrap_or(self.cursor.end.position);
        self.advance_cursor(head.tip, head.end_offset);
        Ok(())
    }

    /// `batch` has the incarnation and the first sequence number of the next batch.
    fn start_batch(&mut self, batch: Incarnation) -> Result<(), LogError> {
        if let Some(expected) = self.cursor.next_sequence.filter(|expected| *expected != batch.first_sequence)
        {
            return Err(self
                .to_error(format!("batch starts at record {}, expected {expected}", batch.first_sequence)));
        }
        if batch.id > self.last_incarnation {
            self.last_incarnation = batch.id;
            self.directory.add_incarnation(batch);
        }
        Ok(())
    }

    fn advance_cursor(&mut self, tip: LogTip, end_offset: u32) {
        let end = &mut self.cursor.end;
        end.replayed_bytes += u64::from(end_offset - end.next_batch.offset);
        (end.tip, end.next_batch) = (Some(tip), tip.next_batch);
        self.cursor.next_sequence = Some(tip.sequence + 1);
        self.cursor.end_offsets.insert(tip.last_batch.segment, end_offset);
    }
}
