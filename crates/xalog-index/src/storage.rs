//! The index directory: table file names, open handles, reads and the block cache.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use quick_cache::{OptionsBuilder, UnitWeighter, sync::DefaultLifecycle};
use xalog_platform::file_system::{File, FileSystem, ReadMode};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use crate::{IndexError, IndexOptions, cache::Cache};

pub(crate) fn format_file_name(number: u64) -> String {
    format!("{number:08}.table")
}

fn parse_file_name(name: &str) -> Option<u64> {
    let number: u64 = name.strip_suffix(".table")?.parse().ok()?;
    (format_file_name(number) == name).then_some(number)
}

pub fn is_table_file_name(name: &str) -> bool {
    parse_file_name(name).is_some()
}

pub(crate) struct Storage {
    pub file_system: Arc<dyn FileSystem>,
    pub directory: PathBuf,
    pub options: IndexOptions,
    pub cache: Cache,
    pub next_table_number: AtomicU64,
    pub written_bytes: AtomicU64,
    pub block_read_count: AtomicU64,
    pub uses_small_writes: AtomicBool,
    open_files: quick_cache::sync::Cache<u64, Arc<dyn File>, UnitWeighter, Xxh3DefaultBuilder>,
}

impl Storage {
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &Path, options: IndexOptions) -> Self {
        let file_limit = options.max_open_files.min(file_system.get_max_cached_file_count()).max(1);
        // The default hasher and shard count vary between processes, and with them the order of I/O.
        let file_cache_options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(file_limit)
            .weight_capacity(file_limit as u64)
            .build()
            .expect("the capacities are set");
        Self {
            file_system,
            directory: directory.to_owned(),
            cache: Cache::new(options.cache_size, options.get_block_limit(), options.extra_filter_bytes),
            options,
            next_table_number: 1.into(),
            written_bytes: 0.into(),
            block_read_count: 0.into(),
            uses_small_writes: false.into(),
            open_files: quick_cache::sync::Cache::with_options(
                file_cache_options,
                UnitWeighter,
                Xxh3DefaultBuilder,
                DefaultLifecycle::default(),
            ),
        }
    }

    pub fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format_file_name(number))
    }

    pub fn report_io_error(&self, number: u64, source: io::Error) -> IndexError {
        IndexError::Io { path: self.get_path(number), source }
    }

    fn report_directory_error(&self, source: io::Error) -> IndexError {
        IndexError::Io { path: self.directory.clone(), source }
    }

    /// Returns the numbers of the table files in ascending order. Creates a missing directory.
    pub fn list_tables(&self) -> Result<Vec<u64>, IndexError> {
        let names = match self.file_system.list_directory(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.file_system.create_directory(&self.directory).map(|()| Vec::new())
            }
            result => result,
        };
        let names = names.map_err(|error| self.report_directory_error(error))?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| parse_file_name(name)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn sync_directory(&self) -> Result<(), IndexError> {
        self.file_system.sync_directory(&self.directory).map_err(|error| self.report_directory_error(error))
    }

    pub fn close_table(&self, number: u64) {
        self.open_files.remove(&number);
    }

    pub fn remove_table(&self, number: u64) -> Result<(), IndexError> {
        self.close_table(number);
        match self.file_system.remove_file(&self.get_path(number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(self.report_io_error(number, error)),
            _ => Ok(()),
        }
    }

    fn get_file(&self, number: u64, mode: ReadMode) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.open_files.get(&number) {
            return Ok(file);
        }
        let file = self.file_system.open_in_mode(&self.get_path(number), mode)?;
        self.open_files.insert(number, Arc::clone(&file));
        Ok(file)
    }

    /// A hint, so the read that follows reports any error.
    pub fn prefetch_bytes(&self, number: u64, offset: u64, length: u64) {
        if let Ok(file) = self.get_file(number, ReadMode::Blocking) {
            file.prefetch_range(offset, length);
        }
    }

    /// Reads without verifying a checksum.
    pub fn read_bytes(&self, number: u64, offset: u64, length: usize, mode: ReadMode) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        xalog_log::retry_failed_read(|| self.get_file(number, mode)?.read_at(&mut bytes, offset, mode))?;
        self.block_read_count.fetch_add(1, Ordering::Relaxed);
        Ok(bytes)
    }
}
