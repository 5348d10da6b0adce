//! The output files of an export, which have the suffix `.partial` until all are complete.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use xalog_platform::file_system::{FileSystem, OsFileSystem};

use crate::{
    commands::transfer::{append_suffix, get_parent_directory, progress_file::ProgressFile},
    exit_status::ExitStatus,
    private_files::build_private_file_options,
};

const EXTENSION: &str = "jsonl";

pub fn check_path_unused(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() {
        let message = format!(
            "{path:?} exists; delete it or choose another name. If an interrupted export has written it, it is complete, \
             because an incomplete file has the suffix .partial"
        );
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    Ok(())
}

pub fn get_store_path(directory: &Path, store_id: &[u8]) -> PathBuf {
    directory.join(hex::encode(store_id)).with_extension(EXTENSION)
}

/// The files of an earlier export would pass for a part of this snapshot.
pub fn check_directory_unused(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            check_path_unused(&path)?;
        }
    }
    Ok(())
}

pub struct OutputFile {
    pub file: File,
    pub partial_path: PathBuf,
    pub initial_length: u64,
    /// Otherwise the file is deleted when it is dropped, because it is empty and no saved progress needs it.
    pub is_kept: bool,
}

impl Drop for OutputFile {
    fn drop(&mut self) {
        if !self.is_kept
            && let (Ok(own), Ok(named)) = (self.file.metadata(), self.partial_path.symlink_metadata())
            && own.ino() == named.ino()
        {
            // The export has failed with an error of its own.
            let _ = fs::remove_file(&self.partial_path);
        }
    }
}

fn get_partial_path(path: &Path) -> PathBuf {
    append_suffix(path, ".partial")
}

impl OutputFile {
    pub fn open(path: &Path) -> Result<Self> {
        let partial_path = get_partial_path(path);
        let file = build_private_file_options().create(true).append(true).open(&partial_path);
        let file = file.with_context(|| format!("cannot create {partial_path:?}"))?;
        file.try_lock().with_context(|| format!("another export is writing {partial_path:?}"))?;
        let metadata = file.metadata()?;
        // Until the lock, another export could publish this file as its result.
        anyhow::ensure!(
            partial_path.metadata().is_ok_and(|named| named.ino() == metadata.ino()),
            "another export has just renamed or deleted {partial_path:?}"
        );
        if metadata.nlink() > 1 {
            let message =
                format!("{partial_path:?} has another hard link; replace it by a copy, or delete it");
            return Err(ExitStatus::InvalidArgument.with_message(message));
        }
        Ok(Self { file, partial_path, initial_length: metadata.len(), is_kept: metadata.len() > 0 })
    }
}

pub fn publish_file(path: &Path) -> Result<()> {
    check_path_unused(path)?;
    fs::rename(get_partial_path(path), path).with_context(|| format!("cannot create {path:?}"))?;
    Ok(OsFileSystem.sync_directory(&get_parent_directory(path)?)?)
}

/// Reverses [`publish_file`], if an interrupted run has published `path` with `length` bytes.
pub fn withdraw_file(path: &Path, length: u64, progress_file: &ProgressFile) -> Result<()> {
    if path.metadata().is_ok_and(|metadata| metadata.len() == length) && !get_partial_path(path).exists() {
        // A run holds this lock until it has deleted its progress file, after which `path` is its result.
        let file =
            File::options().append(true).open(path).with_context(|| format!("cannot open {path:?}"))?;
        file.try_lock().with_context(|| format!("another export is writing {path:?}"))?;
        progress_file.check_ownership()?;
        fs::rename(path, get_partial_path(path)).with_context(|| format!("cannot rename {path:?}"))?;
    }
    Ok(())
}
