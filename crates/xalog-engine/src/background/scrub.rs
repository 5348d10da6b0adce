//! Reads every file periodically, so that damage is found while a follower, a backup or the log can still
//! repair it. Nodes and followers share the schedule.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::sleep;
use xalog_log::{LogError, SegmentId};
use xalog_platform::thread_priority::ThreadPriority;

use super::scrub_position::{ScrubPosition, ScrubbedFile};
use crate::{
    checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint, Checkpointer},
    cleaner::Cleaner,
    error::StoreError,
    store_view::StoreView,
    tuning::{
        FIRST_SCRUB_DELAY, MAX_UNSAVED_SCRUB_BYTES, MIN_SCRUB_FILE_BYTES, SCRUB_BYTES_PER_SECOND,
        SCRUB_INTERVAL, SCRUB_RETRY_DELAY,
    },
};

/// Never returns. `list_files` returns the files of one pass, with their lengths. The first pass resumes at `position`.
pub async fn scrub_files<L: Future<Output = Vec<(ScrubbedFile, u64)>>, C: Future>(
    position: ScrubPosition,
    list_files: impl Fn() -> L,
    check_file: impl Fn(ScrubbedFile, u64) -> C,
) {
    sleep(FIRST_SCRUB_DELAY).await;
    let mut saved_file = position.read_last_file().await;
    loop {
        let (mut files, mut unsaved_bytes) = (list_files().await, 0);
        files.retain(|(file, _)| Some(*file) > saved_file);
        files.sort_unstable();
        for (file, length) in files {
            check_file(file, length).await;
            let byte_count = length.max(MIN_SCRUB_FILE_BYTES);
            unsaved_bytes += byte_count;
            if unsaved_bytes >= MAX_UNSAVED_SCRUB_BYTES {
                (saved_file, unsaved_bytes) = (Some(file), 0);
                position.write_last_file(saved_file).await;
            }
            sleep(Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND)).await;
        }
        if saved_file.take().is_some() {
            position.write_last_file(None).await;
        }
        sleep(SCRUB_INTERVAL).await;
    }
}

#[derive(Default)]
pub(crate) struct Scrubber {
    pub checked_bytes: AtomicU64,
    /// Those that no follower has repaired. The cleaner may have removed some since.
    pub damaged_segments: Mutex<BTreeSet<SegmentId>>,
}

impl Scrubber {
    /// Runs until the node stops.
    pub async fn scrub_store(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        cleaner: &Cleaner,
        report_error: impl Fn(StoreError),
    ) {
        store.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        let list_files = || async {
            let tables = store.state.index.list_tables().into_iter();
            let segments = store.log.list_used_segments(store.log.get_tip()).into_iter();
            std::iter::once((ScrubbedFile::Checkpoint, checkpointer.get_published().file_length))
                .chain(tables.map(|table| (ScrubbedFile::Table { number: table.number }, table.length)))
                .chain(segments.map(|(segment, length)| (ScrubbedFile::Segment(segment), length)))
                .collect()
        };
        let report_error = &report_error;
        let position = ScrubPosition::from_index_directory(store.environment, &checkpointer.index_directory);
        scrub_files(position, list_files, |file, length| async move {
            loop {
                let result = match file {
                    ScrubbedFile::Checkpoint => check_checkpoint(store, checkpointer).await,
                    ScrubbedFile::Table { number } => {
                        store.state.index.verify_table(number).map_err(Into::into)
                    }
                    ScrubbedFile::Segment(segment) => self.check_segment(store, segment).await,
                };
                match result {
                    Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                        sleep(SCRUB_RETRY_DELAY).await
                    }
                    Err(error) => break report_error(error),
                    Ok(()) => break,
                }
            }
            // The cleaner may have removed the segment. After any other error, the next scrub tries again.
            if let ScrubbedFile::Segment(segment) = file
                && store.log.has_unbound_checksums(segment).unwrap_or(false)
            {
                cleaner.report_unbound_segment(segment);
            }
            self.checked_bytes.fetch_add(length, Ordering::Relaxed);
        })
        .await
    }

    async fn check_segment(&self, store: StoreView<'_>, segment: SegmentId) -> Result<(), StoreError> {
        let find_damage = || store.log.find_segment_damage(segment, 0, store.log.get_tip());
        let damage = find_damage()?;
        // If the damage remains, it may no longer affect a live value.
        store.state.segments.lock().clear_damage(segment);
        // A segment's file is deleted or recycled only after the manifest omits it.
        if let Some(offset) = damage.filter(|_| store.log.get_manifest().segments.contains_key(&segment)) {
            let error =
                LogError::from_corruption(&store.log.get_segment_path(segment), offset, "batch is damaged");
            // A repair may have replaced only some of the damaged batches.
            if !store.repair_from_follower(&error).await || find_damage()?.is_some() {
                tracing::error!(%error, "scrubbing found damage that no follower has repaired");
                self.damaged_segments.lock().insert(segment);
                return Ok(());
            }
        }
        self.damaged_segments.lock().remove(&segment);
        Ok(())
    }
}

/// A restart would have to rebuild the index, whereas a running node can write another checkpoint.
async fn check_checkpoint(store: StoreView<'_>, checkpointer: &Checkpointer) -> Result<(), StoreError> {
    let path = checkpointer.index_directory.join(CHECKPOINT_FILE_NAME);
    match Checkpoint::read_file(&*store.environment.file_system, &path).map(|checkpoint| checkpoint.is_some())
    {
        Ok(true) => Ok(()),
        Err(error) if error.is_resource_exhausted() => Err(error.into()),
        _ => {
            tracing::warn!(path = %path.display(), "replacing a damaged or missing checkpoint");
            checkpointer.trigger.request_run().await
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tokio::time::timeout;
    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pass_resumes_after_a_restart_and_the_next_one_starts_at_the_first_file() {
        let environment = SimulatedScheduler::new(1).create_environment(&SimulatedDisk::new(1));
        environment.file_system.create_directory(Path::new("/data/index")).unwrap();
        let file_length = MAX_UNSAVED_SCRUB_BYTES / 2;
        let file_duration = Duration::from_secs_f64(file_length as f64 / SCRUB_BYTES_PER_SECOND);
        let run_process = async |file_count: u32| {
            let numbers = Mutex::new(Vec::new());
            let list_files = || async {
                (0..7).rev().map(|number| (ScrubbedFile::Table { number }, file_length)).collect()
            };
            let check_file = |file, _| {
                let ScrubbedFile::Table { number } = file else { panic!("{file:?}") };
                numbers.lock().push(number);
                async {}
            };
            let scrub =
                scrub_files(ScrubPosition::new(&environment, Path::new("/data")), list_files, check_file);
            timeout(FIRST_SCRUB_DELAY + file_duration * file_count - file_duration / 2, scrub)
                .await
                .unwrap_err();
            numbers.into_inner()
        };
        assert_eq!(run_process(3).await, [0, 1, 2]);
        assert_eq!(run_process(9).await, [2, 3, 4, 5, 6]);
        assert_eq!(run_process(2).await, [0, 1]);
    }
}
