//! Writes and syncs batches, and runs the log's background tasks. See [`crate::pipeline`].

use std::{
    mem,
    pin::pin,
    sync::{Arc, atomic::Ordering},
};

use futures::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, timeout};
use xalog_platform::thread_priority::ThreadPriority;

use crate::{
    batch::{SegmentTag, copy},
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    follower::record_write_start,
    head_allocation::run_allocator,
    head_file::{HeadFile, extend_head, open_next_head, replace_if_hard_linked},
    log::LogState,
    pipeline::{Head, NextBatch, TakenBatch, UnsyncedBatch},
    queue::BatchQueue,
    replication::LogTip,
    segment::{Location, SegmentId},
    synced_position::SyncedPosition,
    timers::{run_deferral_timer, run_timer},
    tuning::{MAX_REUSED_BUFFER_SIZE, SYNCED_POSITION_INTERVAL},
};

/// Records the new incarnation, and the sync of everything that recovery replayed.
pub(crate) fn write_first_marker(
    directory: &LogDirectory,
    incarnation: u64,
    queue: &mut BatchQueue,
    get_segment_length: impl Fn(SegmentId) -> usize,
) -> Result<LogTip, LogError> {
    queue.close_batch(false, &get_segment_length);
    let (batch, sequence) = queue.pop_batch(get_segment_length).expect("a batch was just queued");
    let tip = batch.compute_tip(incarnation, sequence);
    let HeadFile { file, path, position_file, .. } = HeadFile::open(directory, tip.last_batch.segment)?;
    let bytes = batch.finish(incarnation, directory.get_active_format());
    file.write_at(&bytes, tip.last_batch.offset.into()).with_path(IoAction::Write, &path)?;
    file.sync().with_path(IoAction::Sync, &path)?;
    // The replay may have adopted a batch without a reply, whose records are visible from now on. A single node
    // also records its incarnation, for `LogDirectory::is_end_proven`.
    let is_replicated = directory.get_manifest().properties.contains_key(crate::REPLICATED_PROPERTY);
    if let Some(file) = position_file.filter(|_| !is_replicated || sequence > directory.get_proven_sequence())
    {
        file.record_position(directory, SyncedPosition { incarnation, sequence })?;
    }
    Ok(tip)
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
    tokio::spawn(run_deferral_timer(shared.clone()));
}

/// What the writer thread does next. It has taken the head file for a write.
enum WriterStep {
    SyncSentBatches(HeadFile),
    WriteBatch(Option<HeadFile>, TakenBatch),
    WaitForSignal,
}

fn choose_step(shared: &LogState) -> Result<WriterStep, LogError> {
    let (mut state, is_closing) = (shared.state.lock(), shared.is_closing());
    state.is_writer_idle = false;
    match state.head {
        Head::Failed => return Err(LogError::Closed),
        Head::Idle(_) if !state.unsynced_batches.is_empty() => {
            let head = state.take_head().expect("a batch is sent ahead only for an open file");
            return Ok(WriterStep::SyncSentBatches(head));
        }
        Head::Idle(_) | Head::Taken => {}
    }
    if is_closing && state.is_marker_due() && state.queue.is_empty() {
        state.queue.close_batch(false, |segment| shared.get_segment_length(segment));
    }
    // Closing the log abandons the batches that wait for a follower.
    if is_closing && (state.unconfirmed.is_full() || (state.queue.is_empty() && !state.is_busy())) {
        return Err(LogError::Closed);
    }
    match shared.plan_next_batch(&state) {
        // The queue is empty only if the log has just begun to close, which signals this thread.
        NextBatch::SendAhead | NextBatch::WriteOnWriterThread
            if state.can_begin_write() && !state.queue.is_empty() =>
        {
            Ok(WriterStep::WriteBatch(state.take_head(), shared.take_batch(&mut state)))
        }
        _ => {
            state.is_writer_idle = true;
            shared.hand_over(state);
            Ok(WriterStep::WaitForSignal)
        }
    }
}

/// Always ends with an error: [`LogError::Closed`], or the write or sync that failed. That write is never retried, because
/// the kernel may already have dropped its pages. The head file then stays taken, so no waiter writes either.
async fn run_writer(shared: &LogState) -> Result<(), LogError> {
    shared.directory.environment.scheduler.set_worker_priority(ThreadPriority::Foreground);
    loop {
        let head = match choose_step(shared)? {
            WriterStep::SyncSentBatches(mut head) => {
                replace_if_hard_linked(shared, &mut head).await?;
                write_sent_batches(shared, &mut head, false).await?;
                head
            }
            WriterStep::WriteBatch(head, mut batch) => {
                let mut head = match head.filter(|head| head.segment == batch.builder.start.segment) {
                    Some(head) => head,
                    None => open_next_head(shared, &mut batch.builder).await?,
                };
                replace_if_hard_linked(shared, &mut head).await?;
                write_batch(shared, &mut head, batch, false).await?;
                head
            }
            WriterStep::WaitForSignal => {
                shared.writer_signal.notified().await;
                continue;
            }
        };
        shared.state.lock().return_head(head);
    }
}

/// Records the synced position in the manifest, periodically and after the writer's last batch.
async fn run_recorder(shared: &LogState) -> Result<(), LogError> {
    let mut failure = pin!(shared.durable.wait_for(u64::MAX));
    loop {
        match timeout(SYNCED_POSITION_INTERVAL, &mut failure).await {
            Err(_) => shared.directory.record_synced_position(shared.incarnation)?,
            Ok(Err(LogError::Closed)) => return shared.directory.persist_synced_position(),
            Ok(_) => return Ok(()),
        }
    }
}

/// An inline write is ready at its first poll, so dropping a waiter cannot abandon it.
pub(crate) async fn write_batch(
    shared: &LogState,
    head: &mut HeadFile,
    batch: TakenBatch,
    is_inline: bool,
) -> Result<(), LogError> {
    let end_offset = batch.builder.get_end_offset(0) as u64;
    if end_offset > head.length {
        extend_head(shared, head, end_offset).await?;
    }
    shared.send_batch(batch);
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
            let previous = mem::replace(&mut state.synced_tip, tip);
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
    }
    shared.synced.advance_to(last_sequence);
    if let Some(sequence) = durable_sequence {
        shared.durable.advance_to(sequence);
    }
    if unused_buffer.is_some() {
        // Returning 64 MiB to the operating system takes as long as many syncs.
        shared.directory.environment.scheduler.spawn_blocking(Box::new(|| drop(unused_buffer)));
    }
    Ok(())
}
