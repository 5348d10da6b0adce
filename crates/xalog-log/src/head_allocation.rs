//! Makes head segments ahead of the writer, from recycled or zero-filled files.
//!
//! Overwriting written blocks needs no metadata update, which halves the time of a sync. See
//! `journal/log-writes.md`.

use std::{
    future::ready,
    ops::Range,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::FutureExt;
use tokio::time::timeout;
use xalog_platform::file_system::File;

use crate::{
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    log::LogState,
    segment::SegmentId,
    tuning::{
        BACKGROUND_WRITE_SIZE, FILL_RATE_FACTOR, MAX_FILL_PAUSE, MIN_FILL_PAUSE, PACED_FILL_SIZE,
        SPARE_SEGMENT_COUNT, STORAGE_FULL_RETRY_INTERVAL,
    },
};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReplicationRole {
    /// A recycled file keeps its length.
    Standalone,
    /// A recycled file gets the target size, so that all members' files of a segment have about one length. A follower
    /// would waste the rest of a longer file than its leader's, and would allocate blocks in each sync past a shorter one.
    Member,
}

pub(crate) async fn run_allocator(shared: &LogState) -> Result<(), LogError> {
    while !shared.is_closing() {
        let open_number = shared.state.lock().queue.get_open_segment().get_number();
        let next_number = shared.directory.get_manifest().next_head_number;
        if next_number > open_number + SPARE_SEGMENT_COUNT {
            shared.is_out_of_space.store(false, Ordering::Relaxed);
            shared.directory.delete_excess_files()?;
            shared.allocator_signal.notified().await;
            continue;
        }
        // A segment that the writer already needs, or that barely fits, is made as small as possible.
        let is_urgent = next_number <= open_number || shared.is_out_of_space.load(Ordering::Relaxed);
        let length = if is_urgent {
            shared.min_segment_size
        } else {
            shared.target_segment_size.load(Ordering::Relaxed)
        };
        shared.state.lock().statistics.allocation_step_count += 1;
        shared.directory.environment.yield_at("log.before_allocating_head").await;
        let directory = &shared.directory;
        let role = shared.replication.get().map_or(ReplicationRole::Standalone, |_| ReplicationRole::Member);
        let add_segment = async {
            if next_number > open_number {
                shared.check_spare_segment(next_number, length)?;
            }
            directory.add_paced_head_segment(length as u32, role, |offset| pace_fill(shared, offset)).await
        };
        match add_segment.await {
            Err(error) if error.is_storage_full() => {
                shared.is_out_of_space.store(true, Ordering::Relaxed);
                let _ = timeout(STORAGE_FULL_RETRY_INTERVAL, shared.allocator_signal.notified()).await;
            }
            Err(LogError::Closed) => break,
            result => result?,
        }
    }
    Ok(())
}

/// Waits until the piece at `offset` is due, and returns its size. A fill at full speed delays the syncs
/// of every log on the disk, and logs with equal loads all fill at the same moment.
async fn pace_fill(shared: &LogState, offset: usize) -> Option<usize> {
    let (write_rate, open_number) = {
        let mut state = shared.state.lock();
        state.statistics.allocation_step_count += 1;
        (state.write_rate, state.queue.get_open_segment().get_number())
    };
    let has_spare = shared.directory.get_manifest().next_head_number > open_number + 1;
    // An idle log has an infinite pause, and no syncs to delay.
    let pause = Duration::try_from_secs_f64(PACED_FILL_SIZE as f64 / (FILL_RATE_FACTOR * write_rate as f64));
    let size = match pause {
        Ok(pause) if pause >= MIN_FILL_PAUSE && has_spare => {
            if offset > 0 {
                // The writer signals when it opens a segment, which may have been the last spare.
                let _ = timeout(pause.min(MAX_FILL_PAUSE), shared.allocator_signal.notified()).await;
            }
            PACED_FILL_SIZE
        }
        _ => BACKGROUND_WRITE_SIZE,
    };
    (!shared.is_closing()).then_some(size)
}

impl LogDirectory {
    /// Lists the next head segment, of about `length` bytes. Only one thread may call this.
    pub(crate) fn add_head_segment(
        &self,
        length: u32,
        role: ReplicationRole,
        is_cancelled: &AtomicBool,
    ) -> Result<(), LogError> {
        let pace_fill = |_| ready((!is_cancelled.load(Ordering::Acquire)).then_some(BACKGROUND_WRITE_SIZE));
        self.add_paced_head_segment(length, role, pace_fill)
            .now_or_never()
            .expect("only pace_fill can be pending")
    }

    /// `pace_fill` maps an offset to the number of zeros to write there, or to `None` to cancel.
    async fn add_paced_head_segment<F: Future<Output = Option<usize>>>(
        &self,
        mut length: u32,
        role: ReplicationRole,
        pace_fill: impl Fn(usize) -> F,
    ) -> Result<(), LogError> {
        let segment = SegmentId::from_head_number(self.get_manifest().next_head_number);
        let (file_system, path) = (&*self.environment.file_system, self.get_segment_path(segment));
        let add_segment = async move {
            match self.take_recyclable_file(length / 2..=length.saturating_mul(2))? {
                Some((old_segment, old_length)) if self.recycle_file(old_segment, segment)? => {
                    if role == ReplicationRole::Member {
                        self.resize_file(&path, length as usize, pace_fill).await?;
                    } else {
                        length = old_length;
                    }
                }
                _ => {
                    let file = file_system.create_file(&path).with_path(IoAction::Create, &path)?;
                    append_zeros(&*file, &path, 0..length as usize, pace_fill).await?;
                }
            }
            file_system.sync_directory(self.get_path()).with_path(IoAction::Sync, self.get_path())?;
            self.update_manifest(|manifest| {
                manifest.segments.insert(segment, length);
                manifest.next_head_number += 1;
            })
        };
        let result = add_segment.await;
        if result.as_ref().is_err_and(LogError::is_storage_full) {
            self.discard_file(segment);
        }
        result
    }

    async fn resize_file<F: Future<Output = Option<usize>>>(
        &self,
        path: &Path,
        length: usize,
        pace_fill: impl Fn(usize) -> F,
    ) -> Result<(), LogError> {
        let file_system = &*self.environment.file_system;
        let file = file_system.open_for_writing(path).with_path(IoAction::Open, path)?;
        let old_length = file.get_length().with_path(IoAction::Open, path)? as usize;
        if old_length <= length {
            return append_zeros(&*file, path, old_length..length, pace_fill).await;
        }
        file_system.truncate_file(path, length as u64).with_path(IoAction::Recycle, path)?;
        file.sync().with_path(IoAction::Sync, path)
    }
}

/// Writes and syncs zeros in `range`, which starts at the end of `file`.
async fn append_zeros<F: Future<Output = Option<usize>>>(
    file: &dyn File,
    path: &Path,
    mut range: Range<usize>,
    pace_fill: impl Fn(usize) -> F,
) -> Result<(), LogError> {
    file.allocate(range.end as u64).with_path(IoAction::Allocate, path)?;
    let zeros = vec![0; BACKGROUND_WRITE_SIZE.min(range.len())];
    while !range.is_empty() {
        let size = pace_fill(range.start).await.ok_or(LogError::Closed)?.min(range.len());
        file.write_at(&zeros[..size], range.start as u64).with_path(IoAction::Write, path)?;
        file.sync().with_path(IoAction::Sync, path)?;
        range.start += size;
    }
    Ok(())
}
