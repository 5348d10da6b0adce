//! Random faults of one simulated disk.

use std::path::Path;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use xalog_log::{SegmentId, batch::BATCH_HEADER_SIZE};
use xalog_platform::simulated_disk::{Fault, FaultEffect, SimulatedDisk};

use crate::{DATA_DIRECTORY, workload::choose_one, world::has_file};

const LOG_DIRECTORY: &str = "/data/log";

pub fn choose_disk_fault(random: &mut SmallRng) -> Fault {
    let effect = choose_one(random, &[FaultEffect::Crash, FaultEffect::Crash, FaultEffect::Error]);
    let path_substring = choose_one(
        random,
        &["", "", "", "head", "manifest", "replica", "install", "head", "staged", "partial"],
    );
    let max_skip_count = if path_substring.is_empty() { choose_one(random, &[20, 200]) } else { 8 };
    Fault { effect, kind: None, path_substring, skip_count: random.random_range(0..max_skip_count) }
}

pub fn fill_volume(disk: &SimulatedDisk, random: &mut SmallRng) {
    // Otherwise a write would hardly ever fail.
    if random.random_bool(0.7) && has_file(disk, "reserve") {
        disk.delete_file(Path::new(DATA_DIRECTORY).join("reserve"));
    }
    disk.set_capacity(disk.get_used_bytes() + choose_one(random, &[0, 4 << 10, 40 << 10]));
}

fn is_segment(path: &Path) -> bool {
    path.file_name().and_then(|name| SegmentId::from_file_name(name.to_str()?)).is_some()
}

/// Deletes a segment, or deletes or damages a metadata file. The next start notices each of these.
pub fn damage_log(disk: &SimulatedDisk, random: &mut SmallRng) -> Option<()> {
    let name = choose_one(random, &["", "", "manifest", "identity", "replica", "replica.copy"]);
    let mut paths = disk.list_files(LOG_DIRECTORY);
    paths.retain(|path| if name.is_empty() { is_segment(path) } else { path.ends_with(name) });
    let path = paths.choose(random)?;
    if is_segment(path) || random.random_bool(0.25) {
        disk.delete_file(path);
    } else {
        disk.flip_bit(path, random.random_range(0..disk.read_file(path).len() as u64), 0);
    }
    Some(())
}

/// Flips a bit, which may stay unnoticed until the scrub, in a segment that all `other_disks` have too.
pub fn damage_batch(
    disk: &SimulatedDisk,
    other_disks: &[SimulatedDisk],
    random: &mut SmallRng,
) -> Option<()> {
    let read_header = |disk: &SimulatedDisk, path: &Path| {
        let exists = disk.list_files(LOG_DIRECTORY).iter().any(|listed| listed == path);
        exists.then(|| disk.read_file(path))?.get(..BATCH_HEADER_SIZE).map(Vec::from)
    };
    let mut paths = disk.list_files(LOG_DIRECTORY);
    paths.retain(|path| {
        let header = read_header(disk, path).filter(|_| is_segment(path));
        header.is_some() && other_disks.iter().all(|other| read_header(other, path) == header)
    });
    let path = paths.choose(random)?;
    // Most bytes of a block are padding.
    let length = disk.read_file(path).len() as u64;
    let block_start = random.random_range(0..length) / 4096 * 4096;
    disk.flip_bit(path, (block_start + random.random_range(0..160)) % length, random.random_range(0..8));
    Some(())
}
