//! Replaces a metadata file that changes often, without taking or freeing a block. On a full volume, another
//! process could get such a block between its release from the reserve and its use.

use std::{
    io::{
        self,
        ErrorKind::{NotFound, PermissionDenied, Unsupported},
    },
    path::Path,
};

use xalog_platform::file_system::FileSystem;

use crate::{
    error::{IoAction, IoContext, LogError},
    metadata_file::get_temporary_path,
};

/// [`crate::metadata_file::replace`], but the previous content stays in the temporary file, which the next call
/// overwrites. The caller holds the directory's lock, and has synced the directory since any earlier process ended.
pub fn replace_by_exchange(file_system: &dyn FileSystem, path: &Path, bytes: &[u8]) -> Result<(), LogError> {
    let temporary_path = get_temporary_path(path);
    let write_file = || {
        let is_reusable =
            |length| length <= bytes.len() as u64 && !file_system.is_hard_linked(&temporary_path);
        let file = match file_system.open_for_writing(&temporary_path) {
            Ok(file) if is_reusable(file.get_length()?) => file,
            Err(error) if !matches!(error.kind(), NotFound | PermissionDenied) => return Err(error),
            _ => file_system.create_file(&temporary_path)?,
        };
        file.write_at(bytes, 0).map(|()| file)
    };
    let file = write_file().with_path(IoAction::Write, &temporary_path)?;
    file.sync().with_path(IoAction::Sync, &temporary_path)?;
    drop(file);
    let result = match file_system.exchange_files(&temporary_path, path) {
        Err(error) if matches!(error.kind(), Unsupported | NotFound) => {
            file_system.rename_file(&temporary_path, path)
        }
        result => result,
    };
    result.with_path(IoAction::Rename, &temporary_path)?;
    // The exchange has happened, so even ENOSPC must not read as "no effect".
    let directory = path.parent().expect("a file path has a parent");
    file_system.sync_directory(directory).map_err(io::Error::other).with_path(IoAction::Sync, directory)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use xalog_platform::file_system::OsFileSystem;

    use super::*;

    #[test]
    fn a_file_that_another_account_wrote_is_replaced_repeatedly() {
        // Only for this thread.
        let mut sets = capabilities(None).unwrap();
        sets.effective.remove(CapabilitySet::DAC_OVERRIDE);
        set_capabilities(None, sets).unwrap();
        for replace_file in [replace_by_exchange, crate::metadata_file::replace] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("manifest");
            fs::write(&path, "first").unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(0o444)).unwrap();
            replace_by_exchange(&OsFileSystem, &path, b"second").unwrap();
            replace_file(&OsFileSystem, &path, b"the third").unwrap();
            assert_eq!(fs::read(&path).unwrap(), b"the third");
        }
    }
}
