//! Says at startup which guarantees the file systems of a data directory do not provide, and refuses those that
//! are known to lose acknowledged commits.

use std::{collections::BTreeSet, fs, net::SocketAddr, os::unix::fs::MetadataExt, path::Path};

use anyhow::Result;
use clap::Args;
use rustix::fs::{major, minor, statfs};
use xalog_engine::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME};

use crate::exit_status::ExitStatus;

const COPY_ON_WRITE: &str = "an overwrite needs new space, so a full volume can stop the process, decisions \
                             included, and prevent its restart until space is freed";
const VOLATILE: &str = "a reboot or a power loss destroys the store, acknowledged commits included";
const UNJOURNALLED: &str = "a power loss can damage the file system, and so lose acknowledged commits";
const REMOTE: &str = "the server reports a failed write late, when the node may take it for a full volume";
const UNTESTED: &str = "neither durability after a power loss nor service on a full volume is tested";

#[derive(Args)]
pub struct FileSystemArguments {
    /// Start on tmpfs, ramfs, NFS or ext4 without a journal, which can lose acknowledged commits
    #[arg(long, env = "XALOG_ALLOW_UNSAFE_FILE_SYSTEM", value_parser = clap::builder::BoolishValueParser::new())]
    allow_unsafe_file_system: bool,
}

/// Returns the name of the file system and its limitation, or `None` if it is supported. `magic` is the
/// `f_type` of `statfs`.
fn find_limitation(magic: u32, device: u64) -> Option<(&'static str, &'static str)> {
    match magic {
        0xef53 => lacks_ext4_journal(device).then_some(("ext4 without a journal", UNJOURNALLED)),
        // XFS.
        0x5846_5342 => None,
        0x9123_683e => Some(("btrfs", COPY_ON_WRITE)),
        0x2fc1_2fc1 => Some(("ZFS", COPY_ON_WRITE)),
        0xca45_1a4e => Some(("bcachefs", COPY_ON_WRITE)),
        0x0102_1994 => Some(("tmpfs", VOLATILE)),
        0x8584_58f6 => Some(("ramfs", VOLATILE)),
        0x794c_7630 => Some(("overlayfs", UNTESTED)),
        0x6969 => Some(("NFS", REMOTE)),
        _ => Some(("this file system", UNTESTED)),
    }
}

/// False if sysfs does not tell.
fn lacks_ext4_journal(device: u64) -> bool {
    let read_journal_task = || {
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
        fs::read_to_string(Path::new("/sys/fs/ext4").join(link.file_name()?).join("journal_task")).ok()
    };
    read_journal_task().is_some_and(|task| task.trim() == "<none>")
}

/// Some development machines have only ext4 without a journal, so a server that no other machine can reach
/// may use it.
fn is_refused(limitation: &str, listen_address: SocketAddr) -> bool {
    [VOLATILE, REMOTE].contains(&limitation)
        || limitation == UNJOURNALLED && !listen_address.ip().to_canonical().is_loopback()
}

/// Refuses each unsupported volume of the store, or logs one warning for it.
pub fn check_file_systems(
    data_directory: &Path,
    listen_address: SocketAddr,
    arguments: &FileSystemArguments,
) -> Result<()> {
    let data_directory = std::path::absolute(data_directory)?;
    let mut devices = BTreeSet::new();
    for directory in [LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME].map(|name| data_directory.join(name)) {
        // A missing directory is going to be created on the volume of its nearest ancestor.
        let inspect_volume =
            |path: &Path| Some((statfs(path).ok()?.f_type as u32, fs::metadata(path).ok()?.dev()));
        if let Some((magic, device)) = directory.ancestors().find_map(inspect_volume)
            && devices.insert(device)
            && let Some((name, limitation)) = find_limitation(magic, device)
        {
            // The index is derived from the log.
            let holds_log = directory.ends_with(LOG_DIRECTORY_NAME);
            if holds_log && is_refused(limitation, listen_address) && !arguments.allow_unsafe_file_system {
                return Err(ExitStatus::InvalidArgument.with_message(format!(
                    "{directory:?} is on {name}: {limitation}; use XFS or ext4 with a journal, or pass \
                     --allow-unsafe-file-system"
                )));
            }
            tracing::warn!(
                ?directory,
                "{name} is not supported: {limitation}; use XFS, or ext4 with a journal"
            );
        }
    }
    Ok(())
}
