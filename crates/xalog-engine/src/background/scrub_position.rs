//! How far the periodic check of a directory has come. A pass over terabytes outlasts a process, and a run of a backup.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xalog_log::{SegmentId, format::MIN_ACTIVE_FORMAT, metadata_file};
use xalog_platform::Environment;

use crate::format::INDEX_DIRECTORY_NAME;

const FILE_NAME: &str = "scrub";

/// A pass checks the files in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScrubbedFile {
    Checkpoint,
    Table { number: u64 },
    Segment(SegmentId),
}

/// A file that names the last checked file. Its loss only repeats checks, so no error is returned.
pub struct ScrubPosition {
    environment: Environment,
    path: PathBuf,
}

impl ScrubPosition {
    pub fn new(environment: &Environment, data_directory: &Path) -> Self {
        Self::from_index_directory(environment, &data_directory.join(INDEX_DIRECTORY_NAME))
    }

    pub(crate) fn from_index_directory(environment: &Environment, index_directory: &Path) -> Self {
        Self { environment: environment.clone(), path: index_directory.join(FILE_NAME) }
    }

    /// `None` is the start of a pass.
    pub async fn read_last_file(&self) -> Option<ScrubbedFile> {
        let (file_system, path) = (self.environment.file_system.clone(), self.path.clone());
        self.environment.run_blocking(move || metadata_file::read(&*file_system, &path).ok()??).await?
    }

    pub async fn write_last_file(&self, file: Option<ScrubbedFile>) {
        let (file_system, path) = (self.environment.file_system.clone(), self.path.clone());
        let bytes = metadata_file::encode(MIN_ACTIVE_FORMAT, &file);
        let write_file = move || metadata_file::replace_without_directory_sync(&*file_system, &path, &bytes);
        if let Some(Err(error)) = self.environment.run_blocking(write_file).await {
            tracing::warn!(%error, "cannot save the position of the scrub");
        }
    }
}
