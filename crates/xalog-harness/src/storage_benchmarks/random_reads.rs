//! The disk's rate of random reads, which bounds a node whose data outgrows its memory.

use std::{
    fs::File,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::fs::OFlags;

use super::{figures::compute_rate, store_files::list_segments};

const BLOCK_BYTES: u64 = 4096;
const QUEUE_DEPTHS: [usize; 3] = [32, 64, 128];

/// Direct I/O needs an aligned buffer.
#[repr(align(4096))]
struct Block([u8; BLOCK_BYTES as usize]);

/// Reads blocks of a store's own segments, bypassing the page cache, for `duration` at each queue
/// depth. Returns the highest number of reads a second.
pub fn measure_random_reads(data_directory: &Path, duration: Duration) -> Result<f64> {
    let mut files = Vec::new();
    for path in list_segments(data_directory) {
        let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&path);
        let file = file.with_context(|| format!("cannot open {path:?} for direct I/O"))?;
        files.push((file.metadata()?.len() / BLOCK_BYTES, file));
    }
    let mut max_rate = 0.0_f64;
    for queue_depth in QUEUE_DEPTHS {
        let start_time = Instant::now();
        let read_count = thread::scope(|scope| {
            let spawn_reader = |_| scope.spawn(|| read_random_blocks(&files, start_time + duration));
            let readers: Vec<_> = (0..queue_depth).map(spawn_reader).collect();
            readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).sum::<Result<u64>>()
        })?;
        max_rate = max_rate.max(compute_rate(read_count, start_time.elapsed()));
    }
    Ok(max_rate)
}

/// Each file comes with its block count. Returns the number of reads.
fn read_random_blocks(files: &[(u64, File)], deadline: Instant) -> Result<u64> {
    let (mut block, mut read_count) = (Block([0; BLOCK_BYTES as usize]), 0);
    while Instant::now() < deadline {
        let (block_count, file) = &files[rand::random_range(0..files.len())];
        file.read_exact_at(&mut block.0, rand::random_range(0..*block_count) * BLOCK_BYTES)?;
        read_count += 1;
    }
    Ok(read_count)
}
