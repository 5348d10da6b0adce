//! The files that a killed archiver leaves in a directory. `object_store` writes an object as `NAME#NUMBER` first, and
//! omits such names from its listings.

use std::{fs, io, time::Duration};

use object_store::path::Path;

use crate::{Archive, ArchiveError, Result};

/// Another archiver may be writing a younger file of a marker.
pub(crate) const MIN_ABANDONED_AGE: Duration = Duration::from_secs(3600);

fn delete_in_directory(directory: &std::path::Path, min_age: Duration) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let suffix = name.to_str().and_then(|name| name.rsplit_once('#'));
        if suffix.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
            && entry.metadata()?.modified()?.elapsed().unwrap_or_default() >= min_age
        {
            fs::remove_file(entry.path())?;
        }
    }
    // A running archiver writes no expired object, but may be about to write a marker.
    if min_age.is_zero() {
        let _ = fs::remove_dir(directory);
    }
    Ok(())
}

impl Archive {
    /// Deletes those directly under `prefix` that have not been written for `min_age`.
    pub(crate) async fn delete_temporary_files(&self, prefix: &Path, min_age: Duration) -> Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        let directory = root.join(prefix.as_ref());
        let delete_files = move || match delete_in_directory(&directory, min_age) {
            // Another archiver may be pruning too.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(ArchiveError::for_file(&directory)),
        };
        let result = tokio::task::spawn_blocking(delete_files).await;
        result.map_err(|error| ArchiveError::for_file(root)(error.into()))?
    }
}
