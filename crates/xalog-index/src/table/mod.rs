//! Table files. A table is a static tree of three levels: one root, partitions that each hold a
//! filter, and data blocks.

pub(crate) mod block;
pub(crate) mod cursor;
pub(crate) mod fences;
pub(crate) mod file_check;
mod filter;
pub(crate) mod writer;

use std::{
    io,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use xalog_platform::file_system::ReadMode;

pub(crate) use self::filter::FilterHash;
use self::{
    block::Block,
    fences::{Extent, Fences},
    filter::Filter,
};
use crate::{
    Entry, IndexError, Key, ObsoleteFilter,
    cache::{Cacheable, Guard, Owner, Slots},
    storage::Storage,
};

/// Starts the root. The last byte is the format version.
const ROOT_MAGIC: [u8; 8] = *b"xalogix\x01";
/// Bounds the allocation that a malformed extent can cause.
const MAX_READ_LENGTH: u64 = 1 << 28;

#[derive(Serialize, Deserialize)]
struct StoredRoot {
    magic: [u8; 8],
    fences: Fences,
    /// Evenly spaced outcomes, which estimate the obsolete share of the table.
    samples: Vec<(Key, [u8; Entry::FIXED_SIZE])>,
}

#[derive(Serialize, Deserialize)]
struct StoredPartition<'a> {
    fences: Fences,
    #[serde(with = "serde_bytes")]
    filter: &'a [u8],
}

pub(crate) struct Root {
    pub fences: Fences,
    pub partitions: Slots<Partition>,
    /// Empty unless [`TableFile::has_separate_filters`].
    filters: Slots<Filter>,
    samples: Vec<(Key, [u8; Entry::FIXED_SIZE])>,
}

impl Root {
    fn decode(bytes: Vec<u8>) -> Option<Self> {
        let StoredRoot { magic: ROOT_MAGIC, fences, samples } = postcard::from_bytes(&bytes).ok()? else {
            return None;
        };
        Some(Self {
            partitions: Slots::new(fences.extents.len()),
            filters: Slots::new(0),
            fences: fences.validate()?,
            samples,
        })
    }
}

impl Cacheable for Root {
    fn get_memory_bytes(&self) -> usize {
        let sample_bytes: usize =
            self.samples.iter().map(|sample| size_of_val(sample) + sample.0.len()).sum();
        self.fences.get_memory_bytes()
            + self.partitions.get_memory_bytes()
            + self.filters.get_memory_bytes()
            + sample_bytes
    }
}

pub(crate) struct Partition {
    filter: Filter,
    pub fences: Fences,
    pub blocks: Slots<Block>,
}

impl Partition {
    #[inline]
    pub fn prefetch_filter(&self, hash: FilterHash) {
        self.filter.prefetch_line(hash);
    }

    fn decode(bytes: Vec<u8>) -> Option<Self> {
        let StoredPartition { fences, filter } = postcard::from_bytes(&bytes).ok()?;
        Some(Self {
            filter: Filter::decode(filter)?,
            blocks: Slots::new(fences.extents.len()),
            fences: fences.validate()?,
        })
    }
}

impl Cacheable for Partition {
    fn get_memory_bytes(&self) -> usize {
        self.filter.get_memory_bytes() + self.fences.get_memory_bytes() + self.blocks.get_memory_bytes()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FoundPartition<'a> {
    pub partition: &'a Partition,
    root: &'a Root,
    index: usize,
}

impl FoundPartition<'_> {
    /// Whether the partition is also the one for `key`, which follows the key that it was found for.
    #[inline]
    pub fn covers_later_key(&self, key: &[u8]) -> bool {
        self.root.fences.is_before_next_child(self.index, key)
    }
}

/// What the index state records of a table file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FileMetadata {
    pub number: u64,
    /// The root ends the file.
    pub root: Extent,
    pub entry_count: u32,
    pub tombstone_count: u32,
    pub outcome_count: u32,
}

impl FileMetadata {
    pub fn get_size(&self) -> u64 {
        self.root.offset.saturating_add(self.root.length.into())
    }
}

/// The file is not deleted while an `Arc` of this exists outside the index's catalog.
pub(crate) struct TableFile {
    pub metadata: FileMetadata,
    root: Slots<Root>,
    owner: Owner,
    /// The error of the first read that found damage.
    pub damage: OnceLock<String>,
    /// The whole file; see [`crate::IndexOptions::copied_key_space`].
    pub copy: OnceLock<Vec<u8>>,
}

impl TableFile {
    pub fn new(metadata: FileMetadata) -> Arc<Self> {
        Arc::new(Self {
            metadata,
            root: Slots::new(1),
            owner: Owner::default(),
            damage: OnceLock::new(),
            copy: OnceLock::new(),
        })
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.get().is_some()
    }

    /// Marks the table, and returns the error for the read that found the damage.
    #[cold]
    pub fn report_damage(&self, storage: &Storage, offset: u64, reason: impl ToString) -> IndexError {
        let path = storage.get_path(self.metadata.number);
        let error = IndexError::Damaged { path, offset, reason: reason.to_string() };
        self.damage.get_or_init(|| error.to_string());
        error
    }

    pub fn report_malformed_block(&self, storage: &Storage, extent: Extent) -> IndexError {
        self.report_damage(storage, extent.offset, "malformed block or unsupported format version")
    }

    pub fn read_bytes(
        &self,
        storage: &Storage,
        offset: u64,
        length: u64,
        mode: ReadMode,
    ) -> Result<Vec<u8>, IndexError> {
        debug_assert!(
            mode == ReadMode::CachedOnly || !crossbeam_epoch::is_pinned(),
            "a blocking read under a pinned epoch keeps all evicted blocks in memory"
        );
        if length > MAX_READ_LENGTH || offset.saturating_add(length) > self.metadata.get_size() {
            return Err(self.report_damage(storage, offset, format!("invalid block length {length}")));
        }
        storage.read_bytes(self.metadata.number, offset, length as usize, mode).map_err(|error| match error {
            _ if error.kind() == io::ErrorKind::WouldBlock => IndexError::WouldBlock,
            _ if xalog_log::is_resource_exhausted(&error) => {
                storage.report_io_error(self.metadata.number, error)
            }
            _ => self.report_damage(storage, offset, format!("reading {length} bytes failed: {error}")),
        })
    }

    pub fn verify_checksum(&self, storage: &Storage, extent: Extent, bytes: &[u8]) -> Result<(), IndexError> {
        let checksum = crc32c::crc32c(bytes);
        if checksum != extent.checksum {
            let reason = format!("checksum is {checksum:08x}, expected {:08x}", extent.checksum);
            return Err(self.report_damage(storage, extent.offset, reason));
        }
        Ok(())
    }

    pub fn decode_block<T>(
        &self,
        storage: &Storage,
        extent: Extent,
        bytes: Vec<u8>,
        decode: fn(Vec<u8>) -> Option<T>,
    ) -> Result<T, IndexError> {
        self.verify_checksum(storage, extent, &bytes)?;
        decode(bytes).ok_or_else(|| self.report_malformed_block(storage, extent))
    }

    #[cold]
    fn read_extent<T>(
        &self,
        storage: &Storage,
        extent: Extent,
        mode: ReadMode,
        decode: fn(Vec<u8>) -> Option<T>,
    ) -> Result<T, IndexError> {
        self.decode_block(
            storage,
            extent,
            self.read_bytes(storage, extent.offset, extent.length.into(), mode)?,
            decode,
        )
    }

    pub fn read_root(&self, storage: &Storage, mode: ReadMode) -> Result<Root, IndexError> {
        let mut root = self.read_extent(storage, self.metadata.root, mode, Root::decode)?;
        if self.has_separate_filters() {
            root.filters = Slots::new(root.fences.extents.len());
        }
        Ok(root)
    }

    pub fn read_partition(
        &self,
        storage: &Storage,
        extent: Extent,
        mode: ReadMode,
    ) -> Result<Partition, IndexError> {
        self.read_extent(storage, extent, mode, Partition::decode)
    }

    pub fn read_block(&self, storage: &Storage, extent: Extent, mode: ReadMode) -> Result<Block, IndexError> {
        self.read_extent(storage, extent, mode, Block::decode)
    }

    pub fn get_root(&self, storage: &Storage, mode: ReadMode) -> Result<Arc<Root>, IndexError> {
        storage.cache.get_or_load_shared(&self.owner, &self.root, 0, || self.read_root(storage, mode))
    }

    pub fn get_partition(
        &self,
        storage: &Storage,
        root: &Root,
        index: usize,
        mode: ReadMode,
    ) -> Result<Arc<Partition>, IndexError> {
        let load = || self.read_partition(storage, root.fences.extents[index], mode);
        storage.cache.get_or_load_shared(&self.owner, &root.partitions, index, load)
    }

    pub fn get_block(
        &self,
        storage: &Storage,
        partition: &Partition,
        index: usize,
        mode: ReadMode,
    ) -> Result<Arc<Block>, IndexError> {
        let load = || self.read_block(storage, partition.fences.extents[index], mode);
        storage.cache.get_or_load_shared(&self.owner, &partition.blocks, index, load)
    }

    /// Nearly every lookup of an outcome is for a new XID, and needs only a filter, which is half of a partition. So
    /// the filters of outcomes are cached alone.
    #[inline]
    pub fn has_separate_filters(&self) -> bool {
        self.metadata.outcome_count > 0
    }

    #[inline]
    pub fn prefetch_separate_filter(&self, key: &[u8], hash: FilterHash, guard: &Guard) {
        if let Some(root) = self.root.get(0, guard)
            && let Some(filter) = root.filters.get(root.fences.find_child(key), guard)
        {
            filter.prefetch_line(hash);
        }
    }

    /// Fails with [`IndexError::WouldBlock`] instead of waiting for the device.
    #[inline]
    pub fn passes_separate_filter(
        &self,
        storage: &Storage,
        key: &[u8],
        hash: FilterHash,
        guard: &Guard,
    ) -> Result<bool, IndexError> {
        let root = self.find_root(storage, guard)?;
        let index = root.fences.find_child(key);
        let filter = storage.cache.get_or_load(&self.owner, &root.filters, index, guard, || {
            // A blocking lookup caches the whole partition.
            match root.partitions.get(index, guard) {
                Some(partition) => Ok(partition.filter.clone()),
                None => (self.read_partition(storage, root.fences.extents[index], ReadMode::CachedOnly))
                    .map(|partition| partition.filter),
            }
        })?;
        Ok(filter.may_contain(hash))
    }

    #[inline]
    fn find_root<'a>(&'a self, storage: &Storage, guard: &'a Guard) -> Result<&'a Root, IndexError> {
        storage
            .cache
            .get_or_load(&self.owner, &self.root, 0, guard, || self.read_root(storage, ReadMode::CachedOnly))
    }

    #[inline]
    pub fn find_cached_partition<'a>(&'a self, key: &[u8], guard: &'a Guard) -> Option<&'a Partition> {
        let root = self.root.get(0, guard)?;
        root.partitions.get(root.fences.find_child(key), guard)
    }

    /// Fails with [`IndexError::WouldBlock`] instead of waiting for the device.
    #[inline]
    pub fn find_partition<'a>(
        &'a self,
        storage: &Storage,
        key: &[u8],
        guard: &'a Guard,
    ) -> Result<FoundPartition<'a>, IndexError> {
        let root = self.find_root(storage, guard)?;
        let index = root.fences.find_child(key);
        let partition = storage.cache.get_or_load(&self.owner, &root.partitions, index, guard, || {
            self.read_partition(storage, root.fences.extents[index], ReadMode::CachedOnly)
        })?;
        Ok(FoundPartition { partition, root, index })
    }

    /// Fails with [`IndexError::WouldBlock`] instead of waiting for the device.
    #[inline]
    pub fn search_partition(
        &self,
        storage: &Storage,
        partition: &Partition,
        key: &[u8],
        hash: FilterHash,
        guard: &Guard,
    ) -> Result<Option<Entry>, IndexError> {
        if !partition.filter.may_contain(hash) {
            return Ok(None);
        }
        let index = partition.fences.find_child(key);
        let block = storage.cache.get_or_load(&self.owner, &partition.blocks, index, guard, || {
            self.read_block(storage, partition.fences.extents[index], ReadMode::CachedOnly)
        })?;
        block.get(key).map_err(|_| self.report_malformed_block(storage, partition.fences.extents[index]))
    }

    /// [`Self::find_partition`] and [`Self::search_partition`] for a caller that may wait for the device.
    pub fn search_blocking(
        &self,
        storage: &Storage,
        key: &[u8],
        hash: FilterHash,
    ) -> Result<Option<Entry>, IndexError> {
        let root = self.get_root(storage, ReadMode::Blocking)?;
        let partition =
            self.get_partition(storage, &root, root.fences.find_child(key), ReadMode::Blocking)?;
        if !partition.filter.may_contain(hash) {
            return Ok(None);
        }
        let index = partition.fences.find_child(key);
        let block = self.get_block(storage, &partition, index, ReadMode::Blocking)?;
        block.get(key).map_err(|_| self.report_malformed_block(storage, partition.fences.extents[index]))
    }

    /// Returns false only if a cached filter excludes `key`. Reads nothing. The replacement of a damaged
    /// table may have keys that its filters lack.
    pub fn may_contain(&self, key: &[u8], hash: FilterHash, guard: &Guard) -> bool {
        self.is_damaged()
            || self
                .find_cached_partition(key, guard)
                .is_none_or(|partition| partition.filter.may_contain(hash))
    }

    /// Estimates whether a third of the entries are obsolete outcomes.
    pub fn is_worth_filtering(
        &self,
        storage: &Storage,
        is_obsolete: &ObsoleteFilter,
    ) -> Result<bool, IndexError> {
        let FileMetadata { entry_count, outcome_count, .. } = self.metadata;
        if u64::from(outcome_count) * 3 < u64::from(entry_count) {
            return Ok(false);
        }
        let samples = &self.get_root(storage, ReadMode::Blocking)?.samples;
        let obsolete_count =
            samples.iter().filter(|(key, entry)| is_obsolete(key, &Entry::decode_fixed(entry))).count();
        Ok(obsolete_count > 0
            && obsolete_count * outcome_count as usize * 3 >= samples.len() * entry_count as usize)
    }
}

/// The keys of a table file that belong to a run.
#[derive(Clone)]
pub(crate) struct Table {
    pub file: Arc<TableFile>,
    /// Entries below this bound were already merged into another run.
    pub first_key: Key,
    pub last_key: Key,
    /// Whether the file has entries below `first_key`.
    pub is_trimmed: bool,
}

#[cfg(test)]
mod tests;
