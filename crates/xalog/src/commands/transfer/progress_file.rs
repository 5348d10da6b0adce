//! The file in which a run records its progress for the next one.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;
use xalog_log::{format::MIN_ACTIVE_FORMAT, metadata_file};
use xalog_platform::file_system::{FileSystem, OsFileSystem};

use super::get_parent_directory;
use crate::exit_status::ExitStatus;

/// A run changes the file only if no other has since it last read or wrote it. So a later run can take over
/// from a suspended one, which then cannot bring its older progress back.
pub struct ProgressFile {
    pub path: PathBuf,
    /// What `path` named then. While it is open, no other file gets its inode number.
    current: Option<File>,
}

impl ProgressFile {
    /// Also returns the progress, if the file exists. One before format version `min_version` has other fields,
    /// which may decode without an error.
    pub fn open<T: DeserializeOwned>(path: &Path, min_version: u32) -> Result<(Self, Option<T>)> {
        let mut file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok((Self { path: path.into(), current: None }, None));
            }
            result => result.with_context(|| format!("cannot open {path:?}"))?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).with_context(|| format!("cannot read {path:?}"))?;
        let create_error = |error: String| {
            ExitStatus::InvalidArgument.with_message(format!(
                "{path:?} is not a progress file of this command and release: {error}; move it away to start from the beginning"
            ))
        };
        if let Some(version) = metadata_file::peek_version(&bytes).filter(|version| *version < min_version) {
            return Err(create_error(format!("it has format version {version}")));
        }
        let progress =
            metadata_file::decode(&bytes, path).map_err(|error| create_error(error.to_string()))?;
        Ok((Self { path: path.into(), current: Some(file) }, Some(progress)))
    }

    /// Locks the current file until it is dropped. Returns false if another run has replaced it, or is about to.
    fn lock_current_file(&self) -> io::Result<bool> {
        let Some(file) = &self.current else { return Ok(!self.path.try_exists()?) };
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) => return Ok(false),
            result => result?,
        }
        match fs::metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => Ok(result?.ino() == file.metadata()?.ino()),
        }
    }

    pub fn check_ownership(&self) -> Result<()> {
        if self.lock_current_file().with_context(|| format!("cannot lock {:?}", self.path))? {
            return Ok(());
        }
        Err(self.create_takeover_error())
    }

    pub fn create_takeover_error(&self) -> anyhow::Error {
        let message =
            format!("another run of this command has taken over {:?}, or it was deleted", self.path);
        ExitStatus::Refused.with_message(message)
    }

    pub fn save(&mut self, progress: &impl Serialize) -> Result<()> {
        let describe_failure = || format!("cannot write {:?}", self.path);
        let directory = get_parent_directory(&self.path)?;
        let write_file = || {
            // The directory is the user's, where any fixed temporary name may be in use.
            let mut file = NamedTempFile::with_prefix_in(".xalog-progress-", &directory)?;
            file.write_all(&metadata_file::encode(MIN_ACTIVE_FORMAT, progress))?;
            file.as_file().sync_data().map(|()| file)
        };
        let file = write_file().with_context(describe_failure)?;
        self.check_ownership()?;
        let result = if self.current.is_some() {
            file.persist(&self.path)
        } else {
            file.persist_noclobber(&self.path)
        };
        self.current = Some(result.with_context(describe_failure)?);
        OsFileSystem.sync_directory(&directory).with_context(describe_failure)
    }

    pub fn delete(&mut self) -> Result<()> {
        self.check_ownership()?;
        fs::remove_file(&self.path).with_context(|| format!("cannot delete {:?}", self.path))?;
        self.current = None;
        // After a power loss, the file would make the next run skip the work that this one has completed.
        let result = OsFileSystem.sync_directory(&get_parent_directory(&self.path)?);
        result.with_context(|| format!("cannot sync the deletion of {:?}", self.path))
    }
}
