//! A base is the directory of one store's backup, with each file split into parts.

use std::path::{Component, Path, PathBuf};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::{
    fs::{self, File},
    io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt},
};
use xalog_log::{HistoryPosition, LogTip, StoreId};

use crate::{
    Archive, ArchiveError, Result,
    layout::{get_file_list_path, get_part_path},
    storage::encode_value,
};

pub(crate) const PART_SIZE: u64 = 8 << 20;
const CONCURRENT_PART_COUNT: usize = 8;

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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BaseFile {
    relative_path: PathBuf,
    length: u64,
}

/// Returns each part's file index, and its index in that file.
fn list_parts(files: &[BaseFile]) -> Vec<(usize, u64)> {
    let part_counts = files.iter().map(|file| file.length.div_ceil(PART_SIZE)).enumerate();
    part_counts.flat_map(|(file_index, count)| (0..count).map(move |index| (file_index, index))).collect()
}

async fn list_files(root_directory: &Path) -> std::io::Result<Vec<BaseFile>> {
    let (mut files, mut directories) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(directory) = directories.pop() {
        let mut entries = fs::read_dir(root_directory.join(&directory)).await?;
        while let Some(entry) = entries.next_entry().await? {
            let (relative_path, metadata) = (directory.join(entry.file_name()), entry.metadata().await?);
            match metadata.is_dir() {
                true => directories.push(relative_path),
                false => files.push(BaseFile { relative_path, length: metadata.len() }),
            }
        }
    }
    Ok(files)
}

async fn read_part(path: &Path, file_length: u64, part_index: u64) -> std::io::Result<Bytes> {
    let (mut file, offset) = (File::open(path).await?, part_index * PART_SIZE);
    let mut bytes = vec![0; PART_SIZE.min(file_length - offset) as usize];
    file.seek(std::io::SeekFrom::Start(offset)).await?;
    file.read_exact(&mut bytes).await?;
    Ok(bytes.into())
}

impl Archive {
    pub async fn upload_base(&self, base: &Base, backup_directory: &Path) -> Result<()> {
        let files = &list_files(backup_directory).await.map_err(ArchiveError::for_file(backup_directory))?;
        let uploads = stream::iter(list_parts(files)).map(|(file_index, part_index)| async move {
            let path = backup_directory.join(&files[file_index].relative_path);
            let bytes = read_part(&path, files[file_index].length, part_index).await;
            let bytes = bytes.map_err(ArchiveError::for_file(&path))?;
            self.write_object(&get_part_path(base, file_index, part_index), bytes).await
        });
        uploads.buffer_unordered(CONCURRENT_PART_COUNT).try_collect::<()>().await?;
        self.write_object(&get_file_list_path(base), encode_value(files)).await
    }

    /// Returns the files, and all their parts in order.
    pub(crate) async fn open_base(
        &self,
        base: Base,
    ) -> Result<(Vec<BaseFile>, impl Stream<Item = Result<Bytes>>)> {
        let list_path = get_file_list_path(&base);
        let files: Vec<BaseFile> = self.read_value(&list_path).await?;
        let mut components = files.iter().flat_map(|file| file.relative_path.components());
        if !components.all(|component| matches!(component, Component::Normal(_))) {
            return Err(ArchiveError::from_damage(&list_path, "names a file outside the backup directory"));
        }
        let reads = stream::iter(list_parts(&files)).map(move |(file_index, part_index)| async move {
            self.read_object(&get_part_path(&base, file_index, part_index)).await
        });
        Ok((files, reads.buffered(CONCURRENT_PART_COUNT)))
    }

    /// Makes `backup_directory` what `xalog backup` would have, and reports the length of each part. Overwrites
    /// the files of an interrupted call. Syncs nothing.
    pub async fn download_base(
        &self,
        base: Base,
        backup_directory: &Path,
        mut report_progress: impl FnMut(u64),
    ) -> Result<()> {
        let (files, mut parts) = self.open_base(base).await?;
        for BaseFile { relative_path, length } in files {
            let path = backup_directory.join(relative_path);
            let to_error = ArchiveError::for_file(&path);
            fs::create_dir_all(path.parent().unwrap_or(backup_directory)).await.map_err(to_error)?;
            let mut file = File::create(&path).await.map_err(to_error)?;
            let mut file_parts = parts.by_ref().take(length.div_ceil(PART_SIZE) as usize);
            while let Some(bytes) = file_parts.try_next().await? {
                file.write_all(&bytes).await.map_err(to_error)?;
                report_progress(bytes.len() as u64);
            }
            file.flush().await.map_err(to_error)?;
        }
        Ok(())
    }
}
