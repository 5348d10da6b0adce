//! Keeps rows from the machine's other users. The group keeps whatever access the caller's umask gives it.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use rustix::fs::Mode;
use xalog_engine::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME};
use xalog_platform::file_system::{FileSystem, OsFileSystem};

/// Below a default ACL, Linux ignores the umask, and only the requested mode limits the access to a new file.
pub fn build_private_file_options() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.write(true).mode(0o660);
    options
}

/// After any failure or power loss, `path` has its previous content or `bytes`. Follows a symbolic link to an existing file.
pub fn replace_private_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let directory = path.with_file_name("");
    // The directory is the user's, where any fixed temporary name may be in use.
    let mut file = tempfile::Builder::new()
        .prefix(".xalog-")
        .make_in(&directory, |path| build_private_file_options().create_new(true).open(path))?;
    if let Ok(metadata) = path.metadata() {
        file.as_file().set_permissions(metadata.permissions())?;
    }
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    OsFileSystem.sync_directory(&directory)
}

fn remove_world_access(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & Mode::RWXO.bits() == 0 {
        return Ok(());
    }
    fs::set_permissions(path, PermissionsExt::from_mode(mode & !Mode::RWXO.bits()))
}

/// For a store that an earlier release or another tool has created. `data_directory` itself may be a mount point of
/// another owner, and has no rows.
pub fn restrict_store_directories(data_directory: &Path) {
    for path in [LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME].map(|name| data_directory.join(name)) {
        if let Err(error) = remove_world_access(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(?path, %error, "cannot remove other users' access to a directory with rows");
        }
    }
}
