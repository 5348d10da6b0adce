//! Proves that a value from before format version 3 was written where it is read.
//!
//! Its own checksum also fits any other value of its key, and only that of its batch is tied to a position. So the
//! first read checks the whole batch and caches a CRC of each of its blocks, which suffices for later reads.

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use xalog_platform::file_system::ReadMode;

use crate::{
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader},
    checksum_seed::ChecksumSeed,
    directory::{LogDirectory, ReadError},
    error::LogError,
    reader::{Batch, ValueDamageCheck},
    record::CHECKSUM_SIZE,
    segment::Location,
    tuning::{MAX_SMALL_BATCH_LENGTH, MAX_VERIFIED_GROUP_COUNT, PREFETCH_SIZE},
};

const BLOCKS_PER_GROUP: usize = 64;
const SEGMENT_LOCK_COUNT: usize = 127;

/// The CRC of each block whose batch has been verified.
pub(crate) struct VerifiedBlocks {
    /// By the location of the group's first block. A CRC of 0 stands for an unverified block.
    groups: Cache<Location, [u32; BLOCKS_PER_GROUP]>,
    /// One for several segments. The reads that need one batch wait for the first, instead of each verifying it.
    segment_locks: [Mutex<()>; SEGMENT_LOCK_COUNT],
    /// Only one thread at a time buffers a batch above [`MAX_SMALL_BATCH_LENGTH`].
    large_batch_lock: Mutex<()>,
}

impl Default for VerifiedBlocks {
    fn default() -> Self {
        Self {
            groups: Cache::new(MAX_VERIFIED_GROUP_COUNT),
            segment_locks: std::array::from_fn(|_| Mutex::default()),
            large_batch_lock: Mutex::default(),
        }
    }
}

/// Returns the group of the block at `location`, and the block's index in it.
fn find_group(location: Location) -> (Location, usize) {
    let offset_in_group = location.offset as usize % (BLOCKS_PER_GROUP * BLOCK_SIZE);
    (Location { offset: location.offset - offset_in_group as u32, ..location }, offset_in_group / BLOCK_SIZE)
}

impl VerifiedBlocks {
    fn get_checksum(&self, location: Location) -> Option<u32> {
        let (group, index) = find_group(location);
        self.groups.get(&group).map(|checksums| checksums[index]).filter(|checksum| *checksum != 0)
    }

    /// A race between two batches of one group only makes one of them be verified again.
    fn add_batch(&self, batch: &Batch<'_>) {
        for (block, offset) in batch.bytes.chunks(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE)) {
            let (group, index) = find_group(batch.location.advance_by(offset));
            let mut checksums = self.groups.get(&group).unwrap_or([0; BLOCKS_PER_GROUP]);
            checksums[index] = crc32c::crc32c(block);
            self.groups.insert(group, checksums);
        }
    }
}

impl LogDirectory {
    /// Whether `checksum` is the one that was written at `location`. Fails if its batch cannot prove either.
    pub(crate) fn verify_unbound_checksum(
        &self,
        location: Location,
        checksum: &[u8],
        mode: ReadMode,
        has_only_value_damage: ValueDamageCheck,
    ) -> Result<bool, ReadError> {
        if self.is_in_verified_blocks(location, checksum, mode)? {
            return Ok(true);
        }
        if mode == ReadMode::CachedOnly {
            return Err(ReadError::WouldBlock);
        }
        let _segment_guard =
            self.verified_blocks.segment_locks[location.segment.0 as usize % SEGMENT_LOCK_COUNT].lock();
        if self.is_in_verified_blocks(location, checksum, mode)? {
            return Ok(true);
        }
        let (start, header) = self.find_preceding_header(location)?;
        let (length, index) = (header.get_batch_length(), (location.offset - start.offset) as usize);
        if index + CHECKSUM_SIZE > length {
            return Err(self.report_unverifiable_batch(start.advance_by(length as u32)));
        }
        if header.seed != ChecksumSeed::UNBOUND {
            return Ok(false);
        }
        let _guard = (length > MAX_SMALL_BATCH_LENGTH).then(|| self.verified_blocks.large_batch_lock.lock());
        let mut bytes = vec![0; length];
        self.read_at(start, &mut bytes, mode)?;
        let batch = Batch::parse(&bytes, self.get_tag(start.segment), start)
            .filter(|batch| batch.has_proven_positions(has_only_value_damage))
            .ok_or_else(|| self.report_unverifiable_batch(start))?;
        self.verified_blocks.add_batch(&batch);
        Ok(bytes[index..].starts_with(checksum))
    }

    fn is_in_verified_blocks(
        &self,
        location: Location,
        checksum: &[u8],
        mode: ReadMode,
    ) -> Result<bool, ReadError> {
        let (index, mut bytes) = (location.offset as usize % BLOCK_SIZE, [0; 2 * BLOCK_SIZE]);
        let start = Location { offset: location.offset - index as u32, ..location };
        let bytes = &mut bytes[..(index + CHECKSUM_SIZE).next_multiple_of(BLOCK_SIZE)];
        for (block, offset) in bytes.chunks_mut(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE)) {
            let Some(expected) = self.verified_blocks.get_checksum(start.advance_by(offset)) else {
                return Ok(false);
            };
            self.read_at(start.advance_by(offset), block, mode)?;
            if crc32c::crc32c(block) != expected {
                return Ok(false);
            }
        }
        Ok(bytes[index..].starts_with(checksum))
    }

    /// Returns the last valid header at or before `location`. Blocks.
    fn find_preceding_header(&self, location: Location) -> Result<(Location, BatchHeader), ReadError> {
        let (tag, mut bytes) = (self.get_tag(location.segment), [0; BATCH_HEADER_SIZE]);
        for (step, offset) in (0..location.offset + 1).step_by(BLOCK_SIZE).rev().enumerate() {
            // The kernel does not read ahead backwards.
            if step % (PREFETCH_SIZE / BLOCK_SIZE) == 1 {
                self.prefetch_range(location.segment, offset.saturating_sub(PREFETCH_SIZE as u32)..offset);
            }
            let start = Location { offset, ..location };
            self.read_at(start, &mut bytes, ReadMode::Blocking)?;
            if let Some(header) = BatchHeader::parse(&bytes, tag, offset) {
                return Ok((start, header));
            }
        }
        Err(self.report_unverifiable_batch(Location { offset: 0, ..location }))
    }

    fn report_unverifiable_batch(&self, start: Location) -> ReadError {
        let path = self.get_segment_path(start.segment);
        ReadError::Failed(LogError::from_corruption(&path, start.offset, UNVERIFIABLE_BATCH_REASON))
    }
}

pub(crate) const UNVERIFIABLE_BATCH_REASON: &str =
    "a batch from before format version 3 is damaged, so any value in it could be misplaced";

#[cfg(test)]
mod tests {
    use std::{path::Path, sync::Barrier, thread};

    use xalog_platform::{
        simulated_disk::{IoKind, SimulatedDisk},
        simulated_scheduler::SimulatedScheduler,
    };

    use super::*;
    use crate::{RecordBuffer, batch::BatchBuilder, create_log, segment::SegmentId};

    #[tokio::test]
    async fn concurrent_reads_verify_a_batch_once() {
        const BLOCK_COUNT: usize = 4000;
        const THREAD_COUNT: usize = 8;
        let (disk, path) = (SimulatedDisk::new(1), Path::new("/log"));
        let environment = SimulatedScheduler::new(1).create_environment(&disk);
        create_log(&environment, path).unwrap();
        let directory = LogDirectory::open(&environment, path).unwrap();
        let start = Location { segment: SegmentId::from_sealed_number(0), offset: 0 };
        let mut batch = BatchBuilder::new(directory.get_identity().salt, start, 1, Vec::new());
        batch.seed = ChecksumSeed::UNBOUND;
        let mut record = RecordBuffer::from_metadata(Vec::new());
        record.extend_payload(&vec![7; BLOCK_COUNT * BLOCK_SIZE]);
        batch.push_record(&record, 1);
        let bytes = batch.finish(1, directory.get_active_format());
        disk.write_file(directory.get_segment_path(start.segment), &bytes);
        directory.add_sealed_segment(start.segment, bytes.len() as u32, None).unwrap();

        let (location, barrier) =
            (start.advance_by((BLOCK_COUNT * BLOCK_SIZE) as u32), Barrier::new(THREAD_COUNT));
        let verify_checksum = || {
            barrier.wait();
            assert!(
                directory.verify_unbound_checksum(location, &[7; 4], ReadMode::Blocking, |_| false).unwrap()
            );
        };
        thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(verify_checksum))));
        // The search for the header reads each block once.
        let read_count = disk.get_operation_count(Some(IoKind::Read));
        assert!(read_count < 2 * BLOCK_COUNT as u64, "{read_count} reads");
    }
}
