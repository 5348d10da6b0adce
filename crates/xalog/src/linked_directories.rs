//! Keeps two data directories from sharing a `log/` or an `index/`. `cp -a` copies a symbolic link and not its
//! target, so such a copy would change the original.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{XattrFlags, getxattr, setxattr},
    io::Errno,
};
use xalog_engine::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME};

/// On the target of a link: the path of the data directory that last used it. Unlike a file, it is no part of
/// the store, and outlasts the deletion of the directory's contents.
const OWNER_ATTRIBUTE: &str = "user.xalog.data-directory";
const MAX_PATH_LENGTH: usize = 4096;

/// Returns the device and the inode number, or `None` if nothing is at `path`. Follows links.
fn identify_file(path: &Path) -> io::Result<Option<(u64, u64)>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(|metadata| Some((metadata.dev(), metadata.ino()))),
    }
}

fn claim_link(data_directory: &Path, name: &str) -> Result<()> {
    let (link, mut buffer) = (data_directory.join(name), [0; MAX_PATH_LENGTH]);
    let owner = match getxattr(&link, OWNER_ATTRIBUTE, &mut buffer) {
        Err(Errno::NODATA) => None,
        Err(Errno::OPNOTSUPP) => {
            tracing::warn!(
                ?link,
                "without extended attributes, a copy that shares this link's target goes unnoticed"
            );
            return Ok(());
        }
        result => Some(Path::new(OsStr::from_bytes(&buffer[..result?]))),
    };
    // The owner may have been moved or deleted, or the target may be a copy of the owner's.
    if let Some(owner) = owner
        && identify_file(&owner.join(name))? == identify_file(&link)?
    {
        ensure!(
            identify_file(owner)? == identify_file(data_directory)?,
            "its target belongs to {owner:?}; to use a copy, copy the target too and point the link at that"
        );
        return Ok(());
    }
    let path = fs::canonicalize(data_directory)?;
    setxattr(&link, OWNER_ATTRIBUTE, path.as_os_str().as_bytes(), XattrFlags::empty())?;
    Ok(fs::File::open(&link)?.sync_all()?)
}

/// Must precede every change to `data_directory`. Fails if another data directory uses the target of a link.
pub fn claim_linked_directories(data_directory: &Path) -> Result<()> {
    for name in [LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME] {
        let link = data_directory.join(name);
        if link.is_symlink() && identify_file(&link)?.is_some() {
            claim_link(data_directory, name).with_context(|| format!("cannot use the link {link:?}"))?;
        }
    }
    Ok(())
}
