//! Copies a file set's files into a backup or a restored directory, and reads every one of them back.
//!
//! A member has a scrub and a live source. These directories have neither, so a run checks the files that it
//! receives, and a part of those that it keeps, before it installs any.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
};

use xalog_engine::{
    ScrubPosition, ScrubbedFile,
    offline::{TableChecker, create_overlay, is_segment_intact},
};
use xalog_log::{IoAction, IoContext, LogError, metadata_file};
use xalog_platform::parallel::run_jobs;
use xalog_replication::{
    error::{ReplicationError, Result},
    file_set::{FileEntry, FileSet, StoreFiles},
    protocol::run_blocking,
    replica::Replica,
    transfer::{Transfer, TransferProgress},
};

use super::REREAD_DELAYS;

/// For each store. A fleet backup checks all of its stores at once.
const MAX_CHECK_THREAD_COUNT: usize = 4;

/// Which of the files that a run keeps it reads.
#[derive(Clone, Copy, Debug)]
pub enum KeptFileCheck {
    All,
    /// As many bytes as the run copies, and at least `min_bytes`. Each run continues after the last one's files.
    Rotating {
        min_bytes: u64,
    },
}

impl Default for KeptFileCheck {
    fn default() -> Self {
        Self::Rotating { min_bytes: 1 << 30 }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum FileOrigin {
    Installed,
    StagedEarlier,
    StagedNow,
}

/// Reads each of `entries` from the device. Blocks.
fn check_files(
    replica: &Replica,
    file_set: &FileSet,
    entries: Vec<FileEntry>,
    origin: FileOrigin,
) -> Result<Vec<FileEntry>> {
    let files = StoreFiles::new(&create_overlay(&replica.files.environment), &replica.files.data_directory);
    let file_system = &*files.environment.file_system;
    let header =
        file_set.checkpoint.as_ref().map(|bytes| metadata_file::decode(bytes, &files.get_checkpoint_path()));
    let tables = header
        .transpose()?
        .map(|header| TableChecker::new(&files.environment, &files.index_directory, header))
        .transpose()?;
    let table_numbers: BTreeMap<String, u64> = tables.iter().flat_map(TableChecker::list_tables).collect();
    let is_intact = |entry: &FileEntry| -> Result<bool> {
        let path = files.get_path(&entry.name)?;
        if origin != FileOrigin::Installed {
            let staged_path = replica.staging.get_staged_path(entry)?;
            file_system.rename_file(&staged_path, &path).with_path(IoAction::Open, &staged_path)?;
        }
        let file = file_system.open_for_reading(&path).with_path(IoAction::Open, &path)?;
        file.drop_cache().with_path(IoAction::Evict, &path)?;
        match (entry.get_segment(), tables.as_ref().zip(table_numbers.get(&entry.name))) {
            (Some(segment), _) => {
                let mut reader = files.open_segment(path, segment, file_set.identity.salt)?;
                // Every segment but the last one must have the batch that ends it.
                let end = file_set.tip.next_batch;
                match is_segment_intact(
                    &mut reader,
                    if segment == end.segment { end.offset } else { u32::MAX },
                ) {
                    // A file that was just written says nothing about its source if it cannot be read.
                    Err(error @ LogError::Io { .. })
                        if origin != FileOrigin::StagedNow && !error.is_resource_exhausted() =>
                    {
                        Ok(false)
                    }
                    result => Ok(result?),
                }
            }
            (None, Some((tables, number))) => Ok(tables.is_table_intact(*number)?),
            (None, None) => Ok(false),
        }
    };
    let thread_count = files.environment.scheduler.get_parallelism().clamp(1, MAX_CHECK_THREAD_COUNT);
    let results = run_jobs(&mut vec![(); thread_count], entries, |(), entry| {
        Ok::<_, ReplicationError>((!is_intact(&entry)?).then_some(entry))
    })?;
    Ok(results.into_iter().flatten().collect())
}

/// Returns those of the file set's files that are damaged, among the ones of `origin`.
pub async fn find_damaged_files(
    replica: &Arc<Replica>,
    file_set: &FileSet,
    origin: FileOrigin,
    excluded_files: &[FileEntry],
) -> Result<Vec<FileEntry>> {
    let excluded_names: BTreeSet<&str> = excluded_files.iter().map(|file| &*file.name).collect();
    let mut entries = file_set.files.clone();
    entries.retain(|file| !excluded_names.contains(&*file.name));
    let (job_replica, file_set) = (replica.clone(), file_set.clone());
    let job = move || {
        job_replica.staging.retain_files(&mut entries, origin != FileOrigin::Installed)?;
        check_files(&job_replica, &file_set, entries, origin)
    };
    run_blocking(&replica.files.environment, job).await
}

fn to_scrubbed_file(file: &FileEntry) -> Option<ScrubbedFile> {
    let to_table = || Some(ScrubbedFile::Table { number: file.name.split_once('.')?.0.parse().ok()? });
    file.get_segment().map(ScrubbedFile::Segment).or_else(to_table)
}

/// Divides `files` into those that follow `last_file` cyclically, up to `byte_count`, and the others.
fn split_files_after(
    mut files: Vec<FileEntry>,
    last_file: Option<ScrubbedFile>,
    byte_count: u64,
) -> (Vec<FileEntry>, Vec<FileEntry>) {
    files.sort_by_cached_key(|file| (to_scrubbed_file(file) <= last_file, to_scrubbed_file(file)));
    let mut selected_bytes = 0;
    let is_selected = |file: &&FileEntry| {
        selected_bytes += file.length;
        selected_bytes - file.length < byte_count
    };
    let other_files = files.split_off(files.iter().take_while(is_selected).count());
    (files, other_files)
}

/// Makes the next copy of `file_set` replace the damaged files that it would keep or resume with. Returns the
/// names of the former, and the position at which the next check continues, if this one has omitted files.
pub async fn mark_damaged_files(
    replica: &Arc<Replica>,
    file_set: &FileSet,
    check: KeptFileCheck,
) -> Result<(Vec<String>, Option<ScrubbedFile>)> {
    let mut unread_files = replica.connect().list_missing_files(file_set).await?;
    let mut last_file = None;
    if let KeptFileCheck::Rotating { min_bytes } = check {
        let missing_names = BTreeSet::from_iter(unread_files.iter().map(|file| &file.name));
        let kept_files =
            file_set.files.iter().filter(|file| !missing_names.contains(&file.name)).cloned().collect();
        let position = ScrubPosition::new(&replica.files.environment, &replica.files.data_directory);
        let byte_count = min_bytes.max(unread_files.iter().map(|file| file.length).sum());
        let (read_files, omitted_files) =
            split_files_after(kept_files, position.read_last_file().await, byte_count);
        last_file = read_files.last().and_then(to_scrubbed_file).filter(|_| !omitted_files.is_empty());
        unread_files.extend(omitted_files);
    }
    let damaged_files = find_damaged_files(replica, file_set, FileOrigin::Installed, &unread_files).await?;
    let names: Vec<String> = damaged_files.into_iter().map(|file| file.name).collect();
    replica.damaged_names.lock().extend(names.iter().cloned());
    // What an interrupted run has staged says nothing about the source's present copy.
    let staged_files = find_damaged_files(replica, file_set, FileOrigin::StagedEarlier, &[]).await?;
    discard_staged_files(replica, file_set, &staged_files)?;
    Ok((names, last_file))
}

/// Deletes the staged copies of `files`, which are among those of `file_set`.
pub fn discard_staged_files(replica: &Replica, file_set: &FileSet, files: &[FileEntry]) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let mut kept_files = file_set.files.clone();
    kept_files.retain(|file| !files.contains(file));
    replica.staging.delete_staged_except(&kept_files)
}

/// Stages the files that `replica` lacks, and returns those that have arrived damaged.
pub async fn stage_files(
    replica: &Arc<Replica>,
    transfer: &Transfer,
    file_set: &FileSet,
    progress: &TransferProgress,
) -> Result<Vec<FileEntry>> {
    replica.staging.accepts_damaged_segments.store(true, Ordering::Relaxed);
    transfer.copy_files(file_set, progress).await?;
    find_damaged_files(replica, file_set, FileOrigin::StagedNow, &[]).await
}

/// Stages `damaged_files` again after each of [`REREAD_DELAYS`], and returns those that are damaged every time.
pub async fn restage_damaged_files(
    replica: &Arc<Replica>,
    transfer: &Transfer,
    file_set: &FileSet,
    mut damaged_files: Vec<FileEntry>,
) -> Result<Vec<FileEntry>> {
    for delay in REREAD_DELAYS {
        if damaged_files.is_empty() {
            break;
        }
        tokio::time::sleep(delay).await;
        discard_staged_files(replica, file_set, &damaged_files)?;
        transfer.copy_files(file_set, &TransferProgress::default()).await?;
        let mut intact_files = file_set.files.clone();
        intact_files.retain(|file| !damaged_files.contains(file));
        damaged_files = find_damaged_files(replica, file_set, FileOrigin::StagedNow, &intact_files).await?;
    }
    Ok(damaged_files)
}

/// Leaves the index out of `file_set`, and deletes its staged tables. Whoever serves the copy rebuilds it.
pub async fn remove_index(replica: &Arc<Replica>, file_set: &mut FileSet) -> Result<()> {
    file_set.remove_index();
    replica.connect().list_missing_files(file_set).await.map(drop)
}
