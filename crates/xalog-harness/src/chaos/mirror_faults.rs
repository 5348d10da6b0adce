//! The faults of a node that has mirrors. One copy of a store at a time loses data: each such fault
//! starts and ends with every mirror counting.

use std::{
    ffi::OsString,
    fs,
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    FaultKind, RESOLUTION_TIMEOUT,
    system::{ChaosNode, Crash},
};
use crate::{cluster::LocalNode, process::run_command};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RISK_FLAG: &str = "--accept-split-brain-risk";

fn run_on_node(node: &LocalNode, arguments: &[&str]) -> Result<String> {
    run_command(Command::new(&node.executable).args(arguments).args(["--endpoint", &node.get_endpoint()]))
}

fn count_counting_mirrors(listing: &str) -> usize {
    listing.matches(r#""state":"counting""#).count()
}

/// Returns the first output of `xalog mirrors` that `is_expected` accepts.
fn wait_for_mirrors(node: &mut LocalNode, is_expected: impl Fn(&str) -> bool) -> Result<String> {
    let start_time = Instant::now();
    loop {
        node.check_process()?;
        let listing = run_on_node(node, &["mirrors", "--json"])?;
        if is_expected(&listing) {
            return Ok(listing);
        }
        ensure!(start_time.elapsed() < RESOLUTION_TIMEOUT, "the mirrors stay in this state: {listing}");
        sleep(POLL_INTERVAL);
    }
}

fn wait_for_redundancy(node: &mut LocalNode) -> Result<()> {
    let mirror_count = node.mirrors.len();
    wait_for_mirrors(node, |listing| count_counting_mirrors(listing) == mirror_count).map(drop)
}

/// Follows `docs/replication.md` if the node refuses its only mirror, which lacks its last confirmed batch.
fn replace_only_mirror(node: &mut LocalNode, is_damaged: bool) -> Result<()> {
    let is_settled = |listing: &str| listing.contains(RISK_FLAG) || count_counting_mirrors(listing) == 1;
    if wait_for_mirrors(node, is_settled)?.contains(RISK_FLAG) {
        let address = node.mirrors[0].get_endpoint();
        run_on_node(node, &["drop-mirror", &address, RISK_FLAG])?;
        if is_damaged {
            node.mirrors[0].kill()?;
            fs::remove_dir_all(&node.mirrors[0].data_directory)?;
            node.mirrors[0].start()?;
        }
        run_on_node(node, &["add-mirror", &address])?;
    }
    Ok(())
}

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

/// The names of the head segments that may have the last batch. Two spare ones follow the one in use.
fn list_last_head_names(data_directory: &Path) -> Result<Vec<OsString>> {
    let entries = fs::read_dir(data_directory.join("log"))?;
    let mut names = entries.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| {
        name.to_str().is_some_and(|name| name.starts_with("head-") && name.ends_with(".segment"))
    });
    names.sort();
    Ok(names.split_off(names.len().saturating_sub(3)))
}

/// Loses the disk of a stopped node, and starts it.
pub fn restart_with_empty_disk(node: &mut ChaosNode) -> Result<()> {
    fs::remove_dir_all(&node.process.data_directory)?;
    node.process.start()
}

pub fn inject_mirror_fault(
    node: &mut ChaosNode,
    kind: FaultKind,
    downtime: Duration,
    pause: Duration,
    random: &mut SmallRng,
) -> Result<()> {
    let index = random.random_range(0..node.process.mirrors.len());
    node.process.check_process()?;
    let mirror = &mut node.process.mirrors[index];
    match kind {
        FaultKind::MirrorKill => {
            mirror.kill()?;
            sleep(pause);
            return mirror.start();
        }
        FaultKind::MirrorPause => {
            mirror.pause()?;
            sleep(pause);
            return mirror.resume();
        }
        _ => {}
    }
    let (node_directory, mirror_directory) =
        (node.process.data_directory.clone(), mirror.data_directory.clone());
    let image = mirror_directory.with_added_extension("old");
    wait_for_redundancy(&mut node.process)?;
    match kind {
        FaultKind::DiskLoss => {
            node.crash(Crash::Kill)?;
            sleep(downtime);
            restart_with_empty_disk(node)?;
        }
        FaultKind::OldDisk => {
            node.crash(Crash::Kill)?;
            copy_directory(&node_directory, &image)?;
            node.process.start()?;
            wait_for_redundancy(&mut node.process)?;
            sleep(pause);
            node.crash(Crash::Kill)?;
            copy_directory(&image, &node_directory)?;
            node.process.start()?;
        }
        FaultKind::Corruption => {
            node.crash(Crash::Kill)?;
            damage_log(&node_directory, random)?;
            node.process.start()?;
        }
        FaultKind::Promotion => {
            node.crash(Crash::Kill)?;
            let mirror = &mut node.process.mirrors[index];
            mirror.kill()?;
            run_command(&mut mirror.build_command("promote"))?;
            copy_directory(&mirror_directory, &node_directory)?;
            fs::remove_dir_all(&mirror_directory)?;
            mirror.start()?;
            node.process.start()?;
        }
        _ => {
            let (variant, mirror_count) = (random.random_range(0..3), node.process.mirrors.len());
            let mirror = &mut node.process.mirrors[index];
            if variant == 0 {
                mirror.kill()?;
                copy_directory(&mirror_directory, &image)?;
                mirror.start()?;
                sleep(pause);
            }
            mirror.kill()?;
            wait_for_mirrors(&mut node.process, |listing| count_counting_mirrors(listing) < mirror_count)?;
            let last_head_names = list_last_head_names(&mirror_directory)?;
            match variant {
                0 => copy_directory(&image, &mirror_directory)?,
                1 => damage_log(&mirror_directory, random)?,
                _ => fs::remove_dir_all(&mirror_directory)?,
            }
            // After other damage, the mirror shows that it is not old, so the node must repair it by itself.
            let may_lack_last_batch =
                variant != 1 || list_last_head_names(&mirror_directory)? != last_head_names;
            node.process.mirrors[index].start()?;
            if mirror_count == 1 && may_lack_last_batch {
                replace_only_mirror(&mut node.process, variant == 1)?;
            }
        }
    }
    wait_for_redundancy(&mut node.process)
}
