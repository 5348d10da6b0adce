//! A base is one store's [`FileSet`], with each of its files split into parts.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xalog_engine::replication::CheckpointHeader;
use xalog_log::{
    HistoryPosition, IDENTITY_FILE_NAME, LogError, LogTip, MANIFEST_FILE_NAME, StoreId, metadata_file,
};
use xalog_platform::Environment;
use xalog_replication::file_set::{FileEntry, FileSet, MAX_CHUNK_SIZE, StoreFiles};

use crate::{
    Archive, ArchiveError, Result,
    layout::{get_base_prefix, get_file_set_path, get_part_path},
    storage::encode_value,
};

/// A restore reads one part for each request of its transfer.
pub(crate) const PART_SIZE: u64 = MAX_CHUNK_SIZE as u64;
const CONCURRENT_PART_COUNT: usize = 16;
/// For each object of a base. The delays between them take 10 minutes.
const UPLOAD_ATTEMPT_COUNT: u32 = 42;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    pub store_id: StoreId,
    /// Was written before the backup began, so later rounds have every batch after `tip`.
    pub round_number: u64,
    /// The ID and the time of that round, whose writer starts at most one base.
    pub id: u64,
    pub unix_time_ms: u64,
    pub tip: LogTip,
    /// Of the last record of `tip`.
    pub position: HistoryPosition,
    /// Of its segments and index tables.
    pub byte_count: u64,
    /// The store's [`crate::StoreEntry::log_bytes`] in that round.
    pub log_bytes: u64,
}

/// Returns each part's file index, and its index in that file.
fn list_parts(files: &[FileEntry]) -> Vec<(usize, u64)> {
    let part_counts = files.iter().map(|file| file.length.div_ceil(PART_SIZE)).enumerate();
    part_counts.flat_map(|(file_index, count)| (0..count).map(move |index| (file_index, index))).collect()
}

/// Whether the log of `file_set` has every record up to `position`, on its timeline.
pub(crate) fn has_position(file_set: &FileSet, position: HistoryPosition) -> bool {
    position.sequence <= file_set.tip.sequence
        && file_set.manifest.get_history_position(position.sequence) == position
}

/// Writes the files of `file_set` that are neither segments nor tables.
fn write_metadata_files(files: &StoreFiles, file_set: &FileSet, checkpoint: &[u8]) -> Result<(), LogError> {
    let (file_system, mut manifest) = (&*files.environment.file_system, file_set.manifest.clone());
    let lengths = file_set.files.iter().filter_map(|file| Some((file.get_segment()?, file.length as u32)));
    manifest.segments = lengths.collect();
    let identity = metadata_file::encode(manifest.get_active_format(), &file_set.identity);
    metadata_file::replace(file_system, &files.log_directory.join(IDENTITY_FILE_NAME), &identity)?;
    metadata_file::replace(
        file_system,
        &files.log_directory.join(MANIFEST_FILE_NAME),
        &manifest.encode_file(),
    )?;
    metadata_file::replace(file_system, &files.get_checkpoint_path(), checkpoint)
}

impl Archive {
    /// Deletes its parts if it fails.
    pub async fn upload_base(&self, base: &Base, file_set: &FileSet, backup_directory: &Path) -> Result<()> {
        let result = self.upload_base_objects(base, file_set, backup_directory).await;
        if result.is_err()
            && let Err(error) = self.delete_recursively(get_base_prefix(base)).await
        {
            tracing::warn!(%error, "cannot delete the parts of a failed base; pruning will delete them");
        }
        result
    }

    async fn write_base_object(&self, path: object_store::path::Path, body: Bytes) -> Result<()> {
        self.retry_request(UPLOAD_ATTEMPT_COUNT, || self.write_object(&path, body.clone())).await
    }

    /// Returns only after every write has ended, because a cancelled one could create its object later.
    async fn upload_base_objects(
        &self,
        base: &Base,
        file_set: &FileSet,
        backup_directory: &Path,
    ) -> Result<()> {
        let has_failed = AtomicBool::new(false);
        let parts = stream::iter(list_parts(&file_set.files))
            .take_while(|_| future::ready(!has_failed.load(Relaxed)));
        let files = &StoreFiles::new(&Environment::from_os(), backup_directory);
        let uploads = parts.map(|(file_index, part_index)| async move {
            let (file, offset) = (&file_set.files[file_index], part_index * PART_SIZE);
            let (path, mut bytes) =
                (files.get_path(&file.name)?, vec![0; PART_SIZE.min(file.length - offset) as usize]);
            let read_part = move || {
                let result = File::open(&path).and_then(|file| file.read_exact_at(&mut bytes, offset));
                result.map(|()| bytes).map_err(ArchiveError::for_file(&path))
            };
            let bytes = spawn_blocking(read_part).await.expect("the job is not cancelled")?;
            self.write_base_object(get_part_path(base, file_index, part_index), bytes.into()).await
        });
        let results =
            uploads.buffer_unordered(CONCURRENT_PART_COUNT).inspect_err(|_| has_failed.store(true, Relaxed));
        results.fold(Ok(()), |first_result, result| future::ready(first_result.and(result))).await?;
        self.write_base_object(get_file_set_path(base), encode_value(file_set)).await
    }

    pub(crate) async fn read_file_set(&self, base: Base) -> Result<FileSet> {
        self.read_value(&get_file_set_path(&base)).await
    }

    pub(crate) async fn read_part(&self, base: Base, file_index: usize, part_index: u64) -> Result<Bytes> {
        self.read_object(&get_part_path(&base, file_index, part_index)).await
    }

    pub(crate) fn stream_parts(&self, base: Base, file_set: &FileSet) -> impl Stream<Item = Result<Bytes>> {
        let reads = stream::iter(list_parts(&file_set.files));
        reads
            .map(move |(file_index, part_index)| self.read_part(base, file_index, part_index))
            .buffered(CONCURRENT_PART_COUNT)
    }

    /// Fills the empty `directory` with what a restart reads of `base`, which shows its branches and outcomes: the index,
    /// and the log after its checkpoint.
    pub(crate) async fn download_index(&self, base: Base, directory: &Path) -> Result<()> {
        let (file_set, files) =
            (self.read_file_set(base).await?, StoreFiles::new(&Environment::from_os(), directory));
        for path in [&files.log_directory, &files.index_directory] {
            std::fs::create_dir(path).map_err(ArchiveError::for_file(path))?;
        }
        let checkpoint = file_set.checkpoint.clone().unwrap_or_default();
        let header: CheckpointHeader = metadata_file::decode(&checkpoint, &files.get_checkpoint_path())?;
        write_metadata_files(&files, &file_set, &checkpoint)?;
        let mut parts = list_parts(&file_set.files);
        parts.retain(|(file_index, _)| {
            let segment = file_set.files[*file_index].get_segment();
            segment.is_none_or(|segment| segment.is_head() && segment >= header.position.batch.segment)
        });
        let downloads = stream::iter(parts).map(async |(file_index, part_index)| {
            let path = files.get_path(&file_set.files[file_index].name)?;
            let bytes = self.read_part(base, file_index, part_index).await?;
            let file = File::options().create(true).truncate(false).write(true).open(&path);
            file.and_then(|file| file.write_all_at(&bytes, part_index * PART_SIZE))
                .map_err(ArchiveError::for_file(&path))
        });
        downloads.buffer_unordered(CONCURRENT_PART_COUNT).try_collect().await
    }
}
