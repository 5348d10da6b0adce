//! Keeps rows from the machine's other users. The group keeps whatever access the caller's umask gives it.

use std::{
    fs, io,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use rustix::{fs::Mode, process::umask};
use xalog_engine::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME};

/// Covers every file that a command or a library creates, except below a default ACL. It must precede the first thread.
pub fn restrict_umask() {
    umask(umask(Mode::RWXO) | Mode::RWXO);
}

/// Below a default ACL, Linux ignores the umask, and only the requested mode limits the access to a new file.
pub fn build_private_file_options() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.write(true).mode(0o660);
    options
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
