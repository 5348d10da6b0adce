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

use crate::{
    checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint, Checkpointer},
    cleaner::Cleaner,
    error::StoreError,
    store_view::StoreView,
    tuning::{
        FIRST_SCRUB_DELAY, MIN_SCRUB_FILE_BYTES, SCRUB_BYTES_PER_SECOND, SCRUB_INTERVAL, SCRUB_RETRY_DELAY,
    },
};

/// Never returns. `list_files` returns the files of one pass, with their lengths.
pub async fn scrub_files<T, L: Future<Output = Vec<(T, u64)>>, C: Future>(
    list_files: impl Fn() -> L,
    check_file: impl Fn(T) -> C,
) {
    sleep(FIRST_SCRUB_DELAY).await;
    loop {
        for (file, length) in list_files().await {
            check_file(file).await;
            sleep(Duration::from_secs_f64(length.max(MIN_SCRUB_FILE_BYTES) as f64 / SCRUB_BYTES_PER_SECOND))
                .await;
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

#[derive(Clone, Copy)]
enum StoreFile {
    Checkpoint,
    Table { number: u64 },
    Segment(SegmentId),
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
            std::iter::once((StoreFile::Checkpoint, checkpointer.get_published().file_length))
                .chain(tables.map(|table| (StoreFile::Table { number: table.number }, table.length)))
                .chain(segments.map(|(segment, length)| (StoreFile::Segment(segment), length)))
                .map(|(file, length)| ((file, length), length))
                .collect()
        };
        let report_error = &report_error;
        scrub_files(list_files, |(file, length)| async move {
            loop {
                let result = match file {
                    StoreFile::Checkpoint => check_checkpoint(store, checkpointer).await,
                    StoreFile::Table { number } => store.state.index.verify_table(number).map_err(Into::into),
                    StoreFile::Segment(segment) => self.check_segment(store, segment).await,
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
            if let StoreFile::Segment(segment) = file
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
