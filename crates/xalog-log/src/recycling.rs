//! The files of removed segments, which wait to become new segments.
//!
//! Their blocks are already written. Reusing one saves a head segment its zero fill, and the device
//! a discard and an allocation. See `journal/shared-disk.md`.

use crate::{
    directory::LogDirectory,
    error::LogError,
    segment::SegmentId,
    tuning::{MIN_RECYCLABLE_FILE_COUNT, RECYCLING_CAPACITY_SECONDS, RECYCLING_DECAY_FACTOR},
};

/// A removed segment and the length of its file.
type RecyclableFile = (SegmentId, u32);

#[derive(Default)]
pub(crate) struct RecyclableFiles {
    /// Ascending by length.
    files: Vec<RecyclableFile>,
    /// Files beyond [`MIN_RECYCLABLE_FILE_COUNT`] are kept while all of them fit in this many bytes.
    byte_capacity: u64,
    max_file_length: Option<u64>,
}

impl RecyclableFiles {
    /// Called at each tick of the log's timer. `write_rate` is in bytes a second. The bound on log space
    /// counts on [`MIN_RECYCLABLE_FILE_COUNT`] files of `max_segment_size`, so smaller files take no more.
    pub fn update_capacity(&mut self, write_rate: u64, segment_size: u64, max_segment_size: u64) {
        let decayed_capacity = (self.byte_capacity as f64 * RECYCLING_DECAY_FACTOR) as u64;
        self.byte_capacity = (RECYCLING_CAPACITY_SECONDS * write_rate)
            .max(decayed_capacity)
            .min(MIN_RECYCLABLE_FILE_COUNT as u64 * max_segment_size);
        self.max_file_length = Some(2 * segment_size);
    }

    pub fn sum_lengths(&self) -> u64 {
        self.files.iter().map(|(_, length)| u64::from(*length)).sum()
    }

    pub fn add_file(&mut self, file: RecyclableFile) {
        self.files.insert(self.files.partition_point(|(_, length)| *length <= file.1), file);
    }

    /// The index of a file that is too long for a head segment, or that the capacity has no room for.
    pub fn find_excess_file(&self) -> Option<usize> {
        let longest_length = u64::from(self.files.last()?.1);
        if self.max_file_length.is_some_and(|max_length| longest_length > max_length) {
            return Some(self.files.len() - 1);
        }
        (self.files.len() > MIN_RECYCLABLE_FILE_COUNT && self.sum_lengths() > self.byte_capacity).then_some(0)
    }

    pub fn take_excess_file(&mut self) -> Option<RecyclableFile> {
        self.find_excess_file().map(|index| self.files.remove(index))
    }

    pub fn take_longest_file(&mut self) -> Option<RecyclableFile> {
        self.files.pop()
    }

    /// Takes the shortest file, but leaves half of the capacity for head segments, which gain more.
    pub fn take_surplus_file(&mut self) -> Option<RecyclableFile> {
        (self.files.len() >= MIN_RECYCLABLE_FILE_COUNT && self.sum_lengths() > self.byte_capacity / 2)
            .then(|| self.files.remove(0))
    }

    pub fn take_all_files(&mut self) -> Vec<RecyclableFile> {
        std::mem::take(&mut self.files)
    }
}

impl LogDirectory {
    /// The bytes of removed segments' files that may be kept, which follows the write rate.
    pub fn get_recycling_capacity(&self) -> u64 {
        self.recyclable_files.lock().byte_capacity
    }

    /// For a follower, which has no timer that measures the write rate.
    pub fn set_recycling_capacity(&self, byte_capacity: u64) -> Result<(), LogError> {
        self.recyclable_files.lock().byte_capacity = byte_capacity;
        self.delete_excess_files()
    }
}
