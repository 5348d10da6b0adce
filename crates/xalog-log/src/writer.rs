//! The log's background tasks: the writer, the idle timer and the recorder of the synced position.
//! `head_allocation` has the fourth.

use std::{
    io, mem,
    ops::Range,
    path::PathBuf,
    pin::pin,
    sync::{Arc, atomic::Ordering},
};

use futures::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, sleep, timeout};
use xalog_platform::{file_system::File, thread_priority::ThreadPriority};

use crate::{
    batch::{BLOCK_SIZE, BatchBuilder, SegmentTag, copy},
    error::{IoAction, IoContext, LogError},
    follower::record_write_start,
    head_allocation::run_allocator,
    log::{LogState, WriterState},
    replication::LogTip,
    segment::{Location, SegmentId},
    sending::UnsyncedBatch,
    synced_position::{SyncedPosition, SyncedPositionFile},
    tuning::{
        MAX_RATE_BASED_SEGMENT_SIZE, MAX_REUSED_BUFFER_SIZE, MIN_BUSY_WRITE_RATE, MIN_SEGMENT_COUNT,
        SEGMENT_POLL_INTERVAL, SYNCED_POSITION_INTERVAL, TIMER_INTERVAL,
    },
};

pub(crate) struct HeadFile {
    segment: SegmentId,
    path: PathBuf,
    file: Arc<dyn File>,
    length: u64,
    /// The part of the first batch that the file already has, until that batch is written.
    staged_range: Option<Range<usize>>,
    /// Holds the [`copy`] of the last batch, or is `0..0`.
    copy_range: Range<u64>,
    /// `None` if the volume had no space for it. The manifest then records each position.
    position_file: Option<SyncedPositionFile>,
}

impl HeadFile {
    fn open(shared: &LogState, segment: SegmentId) -> Result<Self, LogError> {
        let path = shared.directory.get_segment_path(segment);
        let file = shared.directory.open_head_for_writing(segment)?;
        Ok(Self {
            segment,
            length: file.get_length().with_path(IoAction::Open, &path)?,
            path,
            file,
            staged_range: None,
            copy_range: 0..0,
            position_file: SyncedPositionFile::open(&shared.directory)?,
        })
    }

    /// Checked before each write, which would change the other name's file too.
    pub fn is_hard_linked(&self, shared: &LogState) -> bool {
        let file_system = &shared.directory.environment.file_system;
        file_system.is_hard_linked(&self.path)
            || self.position_file.as_ref().is_some_and(|file| file_system.is_hard_linked(&file.path))
    }

    /// Whether writing `batch` would take a write of the manifest, in place of its copy or the previous one.
    pub fn needs_manifest(&self, batch: &BatchBuilder) -> bool {
        let range = batch.start.offset.into()..batch.get_end_offset(0) as u64;
        self.position_file.is_none()
            || self.is_copy_overwritten(range.end)
            || copy::choose_range(&range, &self.copy_range, self.length).is_none()
    }

    fn is_copy_overwritten(&self, end_offset: u64) -> bool {
        !self.copy_range.is_empty() && self.copy_range.start < end_offset
    }

    fn write_bytes(&mut self, bytes: &[u8], offset: u32) -> io::Result<()> {
        let Some(Range { start, end }) = self.staged_range.take() else {
            return self.file.write_at(bytes, offset.into());
        };
        self.file.write_at(&bytes[..start], 0)?;
        self.file.write_at(&bytes[end..], end as u64)
    }
}

pub(crate) fn compute_tip(shared: &LogState, batch: &BatchBuilder, sequence: u64) -> LogTip {
    let length = batch.get_end_offset(0) - batch.start.offset as usize;
    let next_batch = batch.start.skip_batch(length, batch.ends_segment);
    LogTip { incarnation: shared.incarnation, last_batch: batch.start, next_batch, sequence }
}

/// Records the new incarnation, and the sync of everything that recovery replayed.
pub(crate) fn write_first_marker(shared: &LogState) -> Result<(), LogError> {
    let get_segment_length = |segment| shared.get_segment_length(segment);
    let mut state = shared.state.lock();
    state.queue.close_batch(false, get_segment_length);
    let (batch, sequence) = state.queue.pop_batch(get_segment_length).expect("a batch was just queued");
    state.tip = Some(compute_tip(shared, &batch, sequence));
    let start = batch.start;
    let HeadFile { file, path, position_file, .. } = HeadFile::open(shared, start.segment)?;
    let bytes = batch.finish(shared.incarnation, shared.directory.get_active_format());
    file.write_at(&bytes, start.offset.into()).with_path(IoAction::Write, &path)?;
    file.sync().with_path(IoAction::Sync, &path)?;
    // The replay may have adopted a batch without a reply, whose records are visible from now on. A single node
    // also records its incarnation, for `LogDirectory::is_end_proven`.
    let is_replicated = shared.directory.get_manifest().properties.contains_key(crate::REPLICATED_PROPERTY);
    match position_file.filter(|_| !is_replicated || sequence > shared.directory.get_proven_sequence()) {
        Some(file) => file
            .record_position(&shared.directory, SyncedPosition { incarnation: shared.incarnation, sequence }),
        None => Ok(()),
    }
}

pub(crate) fn spawn_tasks(shared: &Arc<LogState>) {
    type Task = for<'a> fn(&'a LogState) -> BoxFuture<'a, Result<(), LogError>>;
    let tasks: [(_, Task); 3] = [
        ("log-writer", |shared| Box::pin(run_writer(shared))),
        ("log-recorder", |shared| Box::pin(run_recorder(shared))),
        ("log-allocator", |shared| Box::pin(run_allocator(shared))),
    ];
    for (name, task) in tasks {
        let (owner, guard) = (shared.clone(), shared.running_tasks.subscribe());
        let task = async move {
            if let Err(error) = task(&owner).await {
                owner.fail_with(error);
            }
            drop(guard);
        };
        shared.directory.environment.scheduler.spawn_worker(name, Box::pin(task));
    }
    tokio::spawn(run_timer(shared.clone()));
}

/// Always ends with an error: [`LogError::Closed`], or the write or sync that failed. That write is
/// never retried, because the kernel may already have dropped its pages.
async fn run_writer(shared: &LogState) -> Result<(), LogError> {
    shared.directory.environment.scheduler.set_worker_priority(ThreadPriority::Foreground);
    loop {
        let head = shared.state.lock().take_head_for_sent_batches();
        if let Some(mut head) = head {
            replace_if_hard_linked(shared, &mut head).await?;
            write_sent_batches(shared, &mut head, false).await?;
            shared.state.lock().end_write(head);
            continue;
        }
        let next_batch = {
            let mut state = shared.state.lock();
            let is_closing = shared.is_closing();
            // Closing the log abandons the batches that wait for a follower.
            if state.has_failed || (is_closing && state.unconfirmed.is_full()) {
                return Err(LogError::Closed);
            }
            if is_closing && state.is_marker_due() && state.queue.is_empty() {
                state.queue.close_batch(false, |segment| shared.get_segment_length(segment));
            }
            let next_batch = if state.handed_batch.is_some() {
                state.handed_batch.take()
            } else if !state.can_begin_write() || !(is_closing || state.queue.has_due_batch()) {
                None
            } else if shared.is_synced_by_waiters(&state) {
                shared.hand_over(&state);
                None
            } else if is_closing && state.queue.is_empty() {
                return Err(LogError::Closed);
            } else {
                state.begin_write(shared)
            };
            state.is_writer_idle = next_batch.is_none();
            next_batch.map(|next_batch| (next_batch, state.head.take()))
        };
        let Some(((mut batch, last_sequence), head)) = next_batch else {
            shared.writer_signal.notified().await;
            continue;
        };
        let mut head = match head.filter(|head| head.segment == batch.start.segment) {
            Some(head) => head,
            None => open_next_head(shared, &mut batch).await?,
        };
        replace_if_hard_linked(shared, &mut head).await?;
        // After an error `is_writing` stays set, so no waiter writes either.
        write_batch(shared, &mut head, batch, last_sequence, false).await?;
        shared.state.lock().end_write(head);
    }
}

/// Records the synced position in the manifest, periodically and after the writer's last batch.
async fn run_recorder(shared: &LogState) -> Result<(), LogError> {
    let mut failure = pin!(shared.durable.wait_for(u64::MAX));
    loop {
        match timeout(SYNCED_POSITION_INTERVAL, &mut failure).await {
            Err(_) => shared.directory.persist_synced_position()?,
            Ok(Err(LogError::Closed)) => return shared.directory.persist_synced_position(),
            Ok(_) => return Ok(()),
        }
    }
}

impl WriterState {
    pub fn get_tip(&self) -> LogTip {
        self.tip.expect("starting the log writes a batch")
    }

    /// Whether a batch has left the queue and is not synced yet.
    pub fn is_busy(&self) -> bool {
        self.is_writing || self.is_sending || !self.unsynced_batches.is_empty()
    }

    pub fn can_begin_write(&self) -> bool {
        !self.is_busy() && !self.unconfirmed.is_full()
    }

    /// In a replicated log, a marker also records that a follower has confirmed every batch before it.
    fn is_marker_due(&self) -> bool {
        self.needs_marker && !self.is_busy() && self.unconfirmed.is_empty()
    }

    /// [`Self::begin_send`] for a thread that also writes the batch.
    pub fn begin_write(&mut self, shared: &LogState) -> Option<(BatchBuilder, u64)> {
        self.begin_send(shared).inspect(|_| self.is_writing = true)
    }

    /// Returns `None` unless a batch that was sent ahead waits for the writer thread.
    fn take_head_for_sent_batches(&mut self) -> Option<HeadFile> {
        if self.unsynced_batches.is_empty() || self.has_failed || mem::replace(&mut self.is_writing, true) {
            return None;
        }
        Some(self.head.take().expect("head_extent describes an open file"))
    }

    pub fn end_write(&mut self, head: HeadFile) {
        (self.is_writing, self.head_extent) = (false, (head.segment, head.length));
        self.head = Some(head);
    }
}

/// Opens the segment of `batch`.
async fn open_next_head(shared: &LogState, batch: &mut BatchBuilder) -> Result<HeadFile, LogError> {
    let _operation = shared.track_disk_operation();
    let segment = batch.start.segment;
    shared.allocator_signal.notify_one();
    while !shared.directory.get_manifest().segments.contains_key(&segment) {
        if shared.is_closing() {
            return Err(LogError::Closed);
        }
        sleep(SEGMENT_POLL_INTERVAL).await;
    }
    let is_staged = batch.staged_file.take().map_or(Ok(false), |file| file.replace_head(segment))?;
    if batch.staged_payload.is_some() {
        let (directory, seed) = (shared.directory.clone(), batch.seed);
        // The manifest's lock may be held for a sync.
        let job = move || directory.record_seed(segment, seed);
        shared.directory.environment.scheduler.spawn_blocking(Box::new(job));
    }
    let staged_range = batch.staged_payload.clone().filter(|_| is_staged).map(|(range, _)| range);
    Ok(HeadFile { staged_range, ..open_head(shared, segment).await? })
}

async fn replace_if_hard_linked(shared: &LogState, head: &mut HeadFile) -> Result<(), LogError> {
    if head.is_hard_linked(shared) {
        *head = HeadFile { copy_range: head.copy_range.clone(), ..open_head(shared, head.segment).await? };
    }
    Ok(())
}

/// Waits for the space to copy a hard-linked file. A copy that lacks it has no effect.
async fn open_head(shared: &LogState, segment: SegmentId) -> Result<HeadFile, LogError> {
    let mut has_waited = false;
    loop {
        match HeadFile::open(shared, segment) {
            Err(error) if error.is_storage_full() && !shared.is_closing() => {
                if !mem::replace(&mut has_waited, true) {
                    tracing::error!(%error, "the log waits for free space to copy a hard-linked segment");
                }
                shared.is_out_of_space.store(true, Ordering::Relaxed);
                sleep(TIMER_INTERVAL).await;
            }
            result => {
                if has_waited {
                    shared.allocator_signal.notify_one();
                }
                return result;
            }
        }
    }
}

/// Reserves the space first, so that a full volume delays the batch and cannot fail its write.
async fn extend_head(shared: &LogState, head: &mut HeadFile, length: u64) -> Result<(), LogError> {
    let _operation = shared.track_disk_operation();
    loop {
        match head.file.allocate(length).with_path(IoAction::Allocate, &head.path) {
            Err(error) if error.is_storage_full() && !shared.is_closing() => {
                shared.is_out_of_space.store(true, Ordering::Relaxed);
                sleep(TIMER_INTERVAL).await;
            }
            result => {
                head.length = length;
                shared.allocator_signal.notify_one();
                return result;
            }
        }
    }
}

/// An inline write is ready at its first poll, so dropping a waiter cannot abandon it.
pub(crate) async fn write_batch(
    shared: &LogState,
    head: &mut HeadFile,
    batch: BatchBuilder,
    last_sequence: u64,
    is_inline: bool,
) -> Result<(), LogError> {
    let end_offset = batch.get_end_offset(0) as u64;
    if end_offset > head.length {
        extend_head(shared, head, end_offset).await?;
    }
    shared.send_batch(batch, last_sequence);
    write_sent_batches(shared, head, is_inline).await
}

/// Returns the first of `unsynced_batches` that can share a write, and their concatenation.
fn merge_sent_batches(shared: &LogState) -> (usize, UnsyncedBatch) {
    let batches: Vec<_> = {
        let batches = &shared.state.lock().unsynced_batches;
        let batch_count = batches.iter().take_while(|batch| !batch.is_only_copy).count();
        if batch_count <= 1 {
            return (1, batches[0].clone());
        }
        batches.range(..batch_count).cloned().collect()
    };
    let (tips, parts): (Vec<_>, Vec<_>) = batches.iter().map(|batch| (batch.tip, &batch.bytes[..])).unzip();
    let (start, bytes) = (tips[0].last_batch, parts.concat());
    let tag = SegmentTag::new(shared.directory.identity.salt, start.segment);
    let merged_batch = UnsyncedBatch {
        tip: LogTip { last_batch: start, ..tips[tips.len() - 1] },
        bytes: Arc::new(record_write_start(&bytes, &tips, tag).into_owned()),
        body_length: batches.iter().map(|batch| batch.body_length).sum(),
        ..batches[0]
    };
    (batches.len(), merged_batch)
}

/// Writes and syncs at least the first of `unsynced_batches`.
async fn write_sent_batches(shared: &LogState, head: &mut HeadFile, is_inline: bool) -> Result<(), LogError> {
    let _operation = shared.track_disk_operation();
    let yield_at =
        |point| OptionFuture::from((!is_inline).then(|| shared.directory.environment.yield_at(point)));
    // Until the next batch is synced, only the extra writes below protect an only copy.
    let (batch_count, UnsyncedBatch { tip, bytes, body_length, is_only_copy, .. }) =
        merge_sent_batches(shared);
    let (offset, last_sequence) = (tip.last_batch.offset, tip.sequence);
    let end_offset = u64::from(offset) + bytes.len() as u64;
    yield_at("log.before_write").await;
    if head.is_copy_overwritten(end_offset) {
        // A torn write of this batch could destroy both the stamp and the copy of the previous one.
        shared.directory.persist_synced_position()?;
    }
    let (previous_copy, start_time) = (mem::take(&mut head.copy_range), Instant::now());
    head.write_bytes(&bytes, offset).with_path(IoAction::Write, &head.path)?;
    if is_only_copy
        && let Some(range) = copy::choose_range(&(offset.into()..end_offset), &previous_copy, head.length)
    {
        head.file.write_at(&copy::toggle_mask(&bytes), range.start).with_path(IoAction::Write, &head.path)?;
        head.copy_range = range;
    }
    yield_at("log.before_sync").await;
    head.file.sync().with_path(IoAction::Sync, &head.path)?;
    if is_only_copy && let Some(file) = &head.position_file {
        file.record_position(
            &shared.directory,
            SyncedPosition { incarnation: tip.incarnation, sequence: last_sequence },
        )?;
    }
    let latency = start_time.elapsed();
    // Not synced, so it outlasts only a crash of the process.
    let has_next_block = tip.next_batch.segment == head.segment && end_offset < head.length;
    if is_only_copy && has_next_block {
        let stamp = SegmentTag::new(shared.directory.identity.salt, head.segment)
            .encode_sync_stamp(end_offset as u32);
        head.file.write_at(&stamp, end_offset).with_path(IoAction::Write, &head.path)?;
    }
    shared.directory.synced_sequence.store(last_sequence, Ordering::Release);
    shared.directory.extend_listed_length(head.segment, end_offset as u32);
    if is_only_copy && (head.copy_range.is_empty() || head.position_file.is_none()) {
        shared.directory.persist_synced_position()?;
    }
    yield_at("log.after_sync").await;
    let (mut unused_buffer, mut durable_sequence) = (None, None);
    {
        let mut state = shared.state.lock();
        state.pending_bytes -= body_length as u64;
        shared.pending_bytes.store(state.pending_bytes, Ordering::Relaxed);
        state.statistics.record_batch(bytes.len(), latency);
        for _ in 0..batch_count {
            let UnsyncedBatch { tip, bytes, is_replicated, .. } =
                state.unsynced_batches.pop_front().expect("it was written");
            let previous = state.tip.replace(tip).expect("starting the log writes a batch");
            assert!(
                previous.next_batch == tip.last_batch && previous.sequence <= tip.sequence,
                "{tip:?} does not follow {previous:?}, so a replay would not reach it"
            );
            if !(is_replicated && state.unconfirmed.add_synced_batch(tip, bytes.len())) {
                durable_sequence = Some(tip.sequence);
            }
        }
        if bytes.capacity() <= MAX_REUSED_BUFFER_SIZE {
            state.queue.spare_buffer = Arc::into_inner(bytes).unwrap_or_default();
        } else {
            unused_buffer = Some(bytes);
        }
        state.synced_end = Location { segment: head.segment, offset: end_offset as u32 };
        state.last_sync_latency = latency;
    }
    if let Some(sequence) = durable_sequence {
        shared.advance_durable_sequence(sequence);
    }
    if unused_buffer.is_some() {
        // Returning 64 MiB to the operating system takes as long as many syncs.
        shared.directory.environment.scheduler.spawn_blocking(Box::new(|| drop(unused_buffer)));
    }
    Ok(())
}

/// The preferred size of new segments, given the log's size and the bytes of the last half second.
pub fn compute_segment_size(listed_bytes: u64, recent_bytes: u64) -> u64 {
    (listed_bytes / MIN_SEGMENT_COUNT).max((recent_bytes / 4).min(MAX_RATE_BASED_SEGMENT_SIZE))
}

/// Appends a marker to an idle log, so that its last batch can be told from a torn one. Also sizes
/// new segments: a small store wastes little on spares, and a large or busy one rolls rarely.
async fn run_timer(shared: Arc<LogState>) {
    const SIZING_TICK_COUNT: u64 = 10;
    let (mut previous_bytes, mut recent_bytes, mut listed_bytes) = (0, 0, 0);
    for tick in 0u64.. {
        if shared.is_closing() {
            return;
        }
        let written_bytes = {
            let mut state = shared.state.lock();
            let is_idle = state.statistics.written_bytes == previous_bytes && !state.is_busy();
            // Closing a batch also flushes records for which no inline waiter came.
            if is_idle
                && state.queue.get_only_batch().is_some()
                && (state.is_marker_due() || !state.queue.is_empty())
            {
                state.queue.close_batch(false, |segment| shared.get_segment_length(segment));
                shared.writer_signal.notify_one();
            }
            state.write_rate = 2 * recent_bytes;
            state.statistics.written_bytes
        };
        // Decays to the bytes written in about half a second.
        recent_bytes = recent_bytes * 4 / 5 + (written_bytes - previous_bytes);
        previous_bytes = written_bytes;
        shared.directory.is_busy.store(2 * recent_bytes >= MIN_BUSY_WRITE_RATE, Ordering::Relaxed);
        if tick % SIZING_TICK_COUNT == 0 {
            listed_bytes = shared.directory.get_manifest().sum_segment_lengths();
        }
        let size = compute_segment_size(listed_bytes, recent_bytes)
            .min(shared.segment_size_limit.load(Ordering::Relaxed))
            .clamp(shared.min_segment_size, shared.max_segment_size);
        shared.target_segment_size.store(size - size % BLOCK_SIZE as u64, Ordering::Relaxed);
        {
            let mut files = shared.directory.recyclable_files.lock();
            files.update_capacity(
                2 * recent_bytes,
                size,
                shared.max_segment_size.min(MAX_RATE_BASED_SEGMENT_SIZE),
            );
            if files.find_excess_file().is_some() {
                shared.allocator_signal.notify_one();
            }
        }
        sleep(TIMER_INTERVAL).await;
    }
}
