//! Writes sorted entries as a sequence of table files.

use std::{
    mem,
    sync::{Arc, atomic::Ordering},
};

use xalog_platform::file_system::{File, SMALL_WRITE_SIZE};

use super::{
    FileMetadata, ROOT_MAGIC, StoredPartition, StoredRoot, Table, TableFile,
    block::BlockBuilder,
    fences::{Extent, Fences},
    filter::Filter,
};
use crate::{
    Entry, IndexError, Key,
    entry::EncodedEntry,
    key::get_key_space,
    padded_key::PaddedKey,
    storage::Storage,
    table::FilterHash,
    tuning::{
        BLOCKS_PER_PARTITION, MAX_COPIED_TABLE_SIZE, MAX_OUTCOME_SAMPLE_COUNT, MAX_PARTITION_COUNT,
        TABLE_WRITE_SIZE,
    },
};

struct TableWriter {
    number: u64,
    file: Arc<dyn File>,
    /// The bytes that follow the first `written_length`.
    buffer: Vec<u8>,
    /// The written bytes, for [`TableFile::copy`]. Reading them back could fail.
    copy: Option<Vec<u8>>,
    written_length: u64,
    synced_length: u64,
    first_key: Key,
    last_key: PaddedKey,
    block: BlockBuilder,
    block_fence: Key,
    blocks: Vec<(Key, Extent)>,
    hashes: Vec<FilterHash>,
    partitions: Vec<(Key, Extent)>,
    samples: Vec<(Key, [u8; Entry::FIXED_SIZE])>,
    /// A power of two.
    sample_interval: u32,
    entry_count: u32,
    tombstone_count: u32,
    outcome_count: u32,
}

impl TableWriter {
    fn create(storage: &Storage, number: u64, first_key: &PaddedKey) -> Result<Self, IndexError> {
        let file = storage.file_system.create_file(&storage.get_path(number));
        Ok(Self {
            number,
            file: file.map_err(|error| storage.report_io_error(number, error))?,
            buffer: Vec::new(),
            written_length: 0,
            synced_length: 0,
            first_key: first_key[..].into(),
            last_key: first_key.clone(),
            block: BlockBuilder::default(),
            block_fence: Key::default(),
            copy: None,
            blocks: Vec::new(),
            hashes: Vec::new(),
            partitions: Vec::new(),
            samples: Vec::new(),
            sample_interval: 1,
            entry_count: 0,
            tombstone_count: 0,
            outcome_count: 0,
        })
    }

    fn is_full(&self, storage: &Storage) -> bool {
        self.written_length + (self.buffer.len() + self.block.get_size()) as u64 >= storage.options.table_size
            || self.partitions.len() >= MAX_PARTITION_COUNT
    }

    #[inline]
    fn add(&mut self, storage: &Storage, key: &PaddedKey, entry: EncodedEntry<'_>) -> Result<(), IndexError> {
        let shared_length = key.get_shared_length(&self.last_key);
        assert!(
            self.entry_count == 0 || key.get(shared_length) > self.last_key.get(shared_length),
            "table keys must ascend"
        );
        if self.block.is_empty() {
            // The shortest key that is greater than the previous block's keys.
            self.block_fence = key[..key.len().min(shared_length + 1)].into();
        }
        self.block.add(key, shared_length, entry);
        self.last_key.set_key(key);
        self.hashes.push(FilterHash::from_key(key));
        self.entry_count += 1;
        self.tombstone_count += u32::from(entry.is_tombstone());
        if entry.is_outcome() {
            self.sample_outcome(key, entry);
        }
        if self.block.get_size() >= storage.options.block_size {
            self.finish_block();
            if self.blocks.len() == BLOCKS_PER_PARTITION {
                self.finish_partition();
            }
            let uses_small_writes = storage.uses_small_writes.load(Ordering::Relaxed);
            if self.buffer.len() >= if uses_small_writes { SMALL_WRITE_SIZE } else { TABLE_WRITE_SIZE } {
                let start_offset = self.written_length;
                self.write_buffer(storage)?;
                if self.written_length - self.synced_length >= storage.options.sync_interval {
                    self.sync_file(storage)?;
                } else if uses_small_writes {
                    self.file.start_write_back(start_offset..self.written_length);
                }
            }
        }
        Ok(())
    }

    fn sample_outcome(&mut self, key: &[u8], entry: EncodedEntry<'_>) {
        if self.outcome_count & (self.sample_interval - 1) == 0 {
            if self.samples.len() == MAX_OUTCOME_SAMPLE_COUNT {
                self.samples = mem::take(&mut self.samples).into_iter().step_by(2).collect();
                self.sample_interval *= 2;
            }
            self.samples.extend(entry.decode().map(|entry| (key.into(), entry.encode_fixed())));
        }
        self.outcome_count += 1;
    }

    /// Describes the buffered bytes from `start` on.
    fn get_extent(&self, start: usize) -> Extent {
        let bytes = &self.buffer[start..];
        Extent {
            offset: self.written_length + start as u64,
            length: bytes.len() as u32,
            checksum: crc32c::crc32c(bytes),
        }
    }

    fn append_serialized(&mut self, value: &impl serde::Serialize) -> Extent {
        let start = self.buffer.len();
        postcard::to_io(value, &mut self.buffer).expect("serializing to memory cannot fail");
        self.get_extent(start)
    }

    fn finish_block(&mut self) {
        let start = self.buffer.len();
        self.block.finish(&mut self.buffer);
        let extent = self.get_extent(start);
        self.blocks.push((mem::take(&mut self.block_fence), extent));
    }

    fn finish_partition(&mut self) {
        let filter = Filter::encode(&self.hashes);
        let extent =
            self.append_serialized(&StoredPartition { fences: Fences::new(&self.blocks), filter: &filter });
        self.partitions.push((self.blocks[0].0.clone(), extent));
        self.blocks.clear();
        self.hashes.clear();
    }

    fn write_buffer(&mut self, storage: &Storage) -> Result<(), IndexError> {
        self.file
            .write_at(&self.buffer, self.written_length)
            .map_err(|error| storage.report_io_error(self.number, error))?;
        storage.written_bytes.fetch_add(self.buffer.len() as u64, Ordering::Relaxed);
        self.written_length += self.buffer.len() as u64;
        self.copy.take_if(|_| self.written_length > MAX_COPIED_TABLE_SIZE);
        if let Some(copy) = &mut self.copy {
            copy.extend_from_slice(&self.buffer);
        }
        self.buffer.clear();
        Ok(())
    }

    fn sync_file(&mut self, storage: &Storage) -> Result<(), IndexError> {
        self.synced_length = self.written_length;
        self.file.sync().map_err(|error| storage.report_io_error(self.number, error))
    }

    fn finish(mut self, storage: &Storage, is_durable: bool) -> Result<Table, IndexError> {
        if !self.block.is_empty() {
            self.finish_block();
        }
        if !self.blocks.is_empty() {
            self.finish_partition();
        }
        let samples = mem::take(&mut self.samples);
        let root = self.append_serialized(&StoredRoot {
            magic: ROOT_MAGIC,
            fences: Fences::new(&self.partitions),
            samples,
        });
        self.write_buffer(storage)?;
        if is_durable {
            self.sync_file(storage)?;
        }
        let Self { number, entry_count, tombstone_count, outcome_count, .. } = self;
        let file = TableFile::new(FileMetadata { number, root, entry_count, tombstone_count, outcome_count });
        if let Some(bytes) = self.copy {
            file.copy.get_or_init(|| bytes);
        }
        Ok(Table { file, first_key: self.first_key, last_key: self.last_key[..].into(), is_trimmed: false })
    }
}

/// Starts a new table at each key space and after `table_size` bytes. Removes its files when it is
/// dropped before `finish` succeeds.
pub(crate) struct RunWriter<'a> {
    storage: &'a Storage,
    current: Option<TableWriter>,
    tables: Vec<Table>,
    created_numbers: Vec<u64>,
    is_durable: bool,
}

impl<'a> RunWriter<'a> {
    pub fn new(storage: &'a Storage) -> Self {
        Self { storage, current: None, tables: Vec::new(), created_numbers: Vec::new(), is_durable: true }
    }

    /// For tables that no process reads after a crash, and that are therefore not synced.
    pub fn new_temporary(storage: &'a Storage) -> Self {
        let mut writer = Self::new(storage);
        writer.is_durable = false;
        writer
    }

    fn allocate_number(&mut self) -> u64 {
        let number = self.storage.next_table_number.fetch_add(1, Ordering::Relaxed);
        self.created_numbers.push(number);
        number
    }

    /// Adds a table that is described as `original` is, and whose file has `bytes`. Verifies nothing.
    pub fn add_copy(&mut self, original: &Table, bytes: &[u8]) -> Result<Table, IndexError> {
        let (storage, number) = (self.storage, self.allocate_number());
        let mut writer = TableWriter::create(storage, number, &PaddedKey::default())?;
        for chunk in bytes.chunks(storage.options.sync_interval.max(1) as usize) {
            writer.buffer.extend_from_slice(chunk);
            writer.write_buffer(storage)?;
            writer.sync_file(storage)?;
        }
        let file = TableFile::new(FileMetadata { number, ..original.file.metadata });
        if let Some(copy) = original.file.copy.get() {
            file.copy.get_or_init(|| copy.clone());
        }
        let table = Table { file, ..original.clone() };
        self.tables.push(table.clone());
        Ok(table)
    }

    /// Whether the next entry would start another table.
    pub fn is_table_full(&self) -> bool {
        self.current.as_ref().is_some_and(|table| table.is_full(self.storage))
    }

    /// Keys must ascend.
    #[inline]
    pub fn add(&mut self, key: &PaddedKey, entry: &Entry) -> Result<(), IndexError> {
        self.add_encoded(key, entry.encode(&mut [0; Entry::MAX_ENCODED_SIZE]))
    }

    /// Keys must ascend.
    #[inline]
    pub fn add_encoded(&mut self, key: &PaddedKey, entry: EncodedEntry<'_>) -> Result<(), IndexError> {
        match &mut self.current {
            Some(table)
                if !table.is_full(self.storage) && get_key_space(key) == get_key_space(&table.last_key) =>
            {
                table.add(self.storage, key, entry)
            }
            _ => self.start_table(key, entry),
        }
    }

    #[cold]
    fn start_table(&mut self, key: &PaddedKey, entry: EncodedEntry<'_>) -> Result<(), IndexError> {
        self.finish_table()?;
        let number = self.allocate_number();
        let table = self.current.insert(TableWriter::create(self.storage, number, key)?);
        table.copy = (Some(get_key_space(key)) == self.storage.options.copied_key_space).then(Vec::new);
        table.add(self.storage, key, entry)
    }

    fn finish_table(&mut self) -> Result<(), IndexError> {
        if let Some(table) = self.current.take() {
            self.tables.push(table.finish(self.storage, self.is_durable)?);
        }
        Ok(())
    }

    /// Returns the tables once they and their directory entries are durable.
    pub fn finish(mut self) -> Result<Vec<Table>, IndexError> {
        self.finish_table()?;
        if self.is_durable && !self.tables.is_empty() {
            self.storage.sync_directory()?;
        }
        self.created_numbers.clear();
        Ok(mem::take(&mut self.tables))
    }
}

impl Drop for RunWriter<'_> {
    fn drop(&mut self) {
        self.current = None;
        for number in &self.created_numbers {
            // The caller reports the original error. The next open deletes a file that remains.
            let _ = self.storage.remove_table(*number);
        }
    }
}
