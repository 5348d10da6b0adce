//! Old, damaged and empty data directories.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use xalog_launcher::process::run_command;

use super::system::ChaosNode;

/// Replaces `destination` with a synced copy of `source`, which may be on another volume.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    run_command(Command::new("cp").arg("-a").arg(source).arg(destination))?;
    // A sync of the whole file system would wait for the writes of unrelated processes.
    let parent = destination.join("..");
    run_command(Command::new("find").arg(destination).args(["-exec", "sync"]).arg(parent).args(["{}", "+"]))
        .map(drop)
}

/// Deletes a segment, or garbles the manifest or the identity. Startup notices each of these.
pub fn damage_log(data_directory: &Path, random: &mut SmallRng) -> Result<()> {
    let directory = data_directory.join("log");
    if random.random_bool(0.3) {
        let path = directory.join(["manifest", "identity"].choose(random).expect("the list is not empty"));
        let mut bytes = fs::read(&path)?;
        let index = random.random_range(0..bytes.len());
        bytes[index] ^= 1;
        return Ok(fs::write(path, bytes)?);
    }
    let mut paths = fs::read_dir(&directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
    paths.sort();
    Ok(fs::remove_file(paths.choose(random).context("the log has no segment")?)?)
}

/// Loses the disk of a stopped node, and starts it.
pub fn restart_with_empty_disk(node: &mut ChaosNode) -> Result<()> {
    fs::remove_dir_all(&node.process.data_directory)?;
    node.process.start()
}
