//! Point operations, flushes and the lifetime of table files.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use arc_swap::ArcSwap;
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use smallvec::SmallVec;
use xalog_platform::file_system::{FileSystem, ReadMode};

use crate::{
    Entry, IndexError, IndexOptions, IndexState, Key, ObsoleteFilter, PinnedState,
    cache::pin_epoch,
    compaction,
    deleted_ranges::DeletedRanges,
    key::{get_key_space, hash_key},
    key_order::KeyOrder,
    memtable::{FrozenMemtable, SHARD_COUNT, Shard, get_shard_index},
    row_cache::RowCache,
    shard::ActiveShard,
    sort::write_sorted_entries,
    storage::Storage,
    table::{FilterHash, Table, TableFile, writer::RunWriter},
    tree::{IndexLayout, Role, Run, split_by_key_space},
};

/// A point in the sequence of inserts, at the granularity of memtables. Valid for one open [`Index`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(pub(crate) u64);

#[derive(Clone, Debug, Default)]
pub struct IndexStatistics {
    pub table_count: usize,
    /// Those that await a repair.
    pub damaged_table_count: usize,
    pub run_count: usize,
    /// Entries in current tables, including overwritten ones and tombstones.
    pub entry_count: u64,
    pub tombstone_count: u64,
    /// Bytes of current tables.
    pub disk_bytes: u64,
    /// Bytes of replaced tables that are pinned, being read or not yet deleted.
    pub obsolete_bytes: u64,
    /// Bytes written by flushes and compactions since the index was opened.
    pub written_bytes: u64,
    /// Successful reads from table files, whether the page cache or the device served them.
    pub block_read_count: u64,
    pub cache_bytes: usize,
    /// The filters and block indexes among those.
    pub filter_bytes: usize,
    /// Of filters and block indexes, for lack of memory.
    pub filter_eviction_count: u64,
    pub memtable_bytes: usize,
}

/// Its lock serializes changes of the layout and is never held during I/O.
#[derive(Default)]
pub(crate) struct Catalog {
    /// Every complete table file that is not yet deleted.
    files: BTreeMap<u64, Arc<TableFile>>,
    next_run_id: u64,
    /// The output run IDs of the merges that a thread is working on.
    pub reserved_merges: BTreeSet<u64>,
    /// The number of the table that was last checked for obsolete outcomes.
    pub last_sampled_number: u64,
}

impl Catalog {
    pub fn register_tables<'a>(&mut self, tables: impl IntoIterator<Item = &'a Table>) {
        self.files
            .extend(tables.into_iter().map(|table| (table.file.metadata.number, Arc::clone(&table.file))));
    }

    pub fn allocate_run_id(&mut self) -> u64 {
        self.next_run_id += 1;
        self.next_run_id
    }
}

/// An ordered map from [`Key`] to [`Entry`]. Lock order: `flush_lock`, `catalog`, shards by index.
pub struct Index {
    pub(crate) shards: Box<[CachePadded<Mutex<ActiveShard>>]>,
    pub(crate) deleted_ranges: DeletedRanges,
    pub(crate) layout: ArcSwap<IndexLayout>,
    is_behind: AtomicBool,
    pub(crate) is_stopped: AtomicBool,
    memtable_bytes: CachePadded<AtomicUsize>,
    pub(crate) catalog: CachePadded<Mutex<Catalog>>,
    pub(crate) storage: CachePadded<Storage>,
    flush_lock: Mutex<()>,
}

impl Index {
    /// Opens the index that `state` describes and deletes the other table files in `directory`.
    /// Reads no table, so damage inside one is reported by the first call that reads it.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        options: IndexOptions,
        state: IndexState,
    ) -> Result<Self, IndexError> {
        let index = Self::from_state(file_system, directory, options, state)?;
        index.reconcile_directory()?;
        Ok(index)
    }

    /// Marks missing tables as damaged, and deletes the table files that are not part of the index.
    pub fn reconcile_directory(&self) -> Result<(), IndexError> {
        let listed_numbers: BTreeSet<u64> = self.catalog.lock().files.keys().copied().collect();
        let numbers = BTreeSet::from_iter(self.storage.list_tables()?);
        for Table { file, .. } in self.layout.load().list_tables() {
            if !numbers.contains(&file.metadata.number) {
                file.report_damage(&self.storage, 0, "the file is missing");
            }
        }
        numbers.difference(&listed_numbers).try_for_each(|number| self.storage.remove_table(*number))
    }

    /// [`Self::open`] without I/O. The index takes only inserts before [`Self::reconcile_directory`].
    pub fn from_state(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        mut options: IndexOptions,
        state: IndexState,
    ) -> Result<Self, IndexError> {
        let trees = state.into_trees()?;
        let layout = IndexLayout { trees, active_generation: Generation(1), ..IndexLayout::default() };
        let files = layout.list_tables().map(|table| &table.file.metadata);
        options.reserve_filter_share(
            files.map(|file| u64::from(file.entry_count.saturating_sub(file.outcome_count))).sum(),
        );
        let storage = Storage::new(file_system, directory, options);
        let mut catalog = Catalog { next_run_id: layout.list_runs().count() as u64, ..Catalog::default() };
        catalog.register_tables(layout.list_tables());

        let last_number = catalog.files.keys().next_back().copied().unwrap_or(0);
        storage.next_table_number.store(last_number.wrapping_add(1), Ordering::Relaxed);

        Ok(Self {
            shards: (0..SHARD_COUNT)
                .map(|_| Mutex::new(ActiveShard::new(&storage.options, layout.key_order.clone())).into())
                .collect(),
            deleted_ranges: DeletedRanges::default(),
            is_behind: compaction::is_behind(&layout).into(),
            layout: ArcSwap::from_pointee(layout),
            is_stopped: false.into(),
            memtable_bytes: CachePadded::default(),
            catalog: Mutex::new(catalog).into(),
            storage: storage.into(),
            flush_lock: Mutex::default(),
        })
    }

    /// The latest insert of a key wins, whatever its version. Performs no I/O.
    pub fn insert(&self, key: Key, entry: Entry) {
        let hash = hash_key(&key);
        self.insert_into_shard(&mut self.lock_shard(hash), &key, hash, entry);
    }

    /// [`Self::insert`] for a caller whose versions of a key ascend. Otherwise a rebuild, which keeps the
    /// highest version, would restore a replaced entry. Panics if the active memtable shows a violation.
    pub fn insert_newer(&self, key: Key, entry: Entry) {
        let hash = hash_key(&key);
        let shard = &mut self.lock_shard(hash);
        if let Some(Entry { version, .. }) = shard.memtable.get(&key, hash) {
            assert!(version <= entry.version, "version {} of a key follows version {version}", entry.version);
        }
        self.insert_into_shard(shard, &key, hash, entry);
    }

    pub(crate) fn insert_into_shard(&self, shard: &mut ActiveShard, key: &[u8], hash: u64, entry: Entry) {
        shard.copy_for_views();
        shard.caches.rows.update(key, hash, &entry);
        let added_bytes = shard.memtable.insert(key, hash, entry);
        if added_bytes.is_some() {
            shard.caches.key_order.mark_unsorted(get_shard_index(hash));
        }
        // After the mark, so that a scan which confirms a watch that this misses waits for this shard.
        self.deleted_ranges.exclude_key(key);
        // Memory is allocated in chunks, so the shared counter is rarely written.
        if let Some(added_bytes @ 1..) = added_bytes {
            self.memtable_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        }
    }

    /// Returns the current entry, which may be a tombstone.
    pub fn get(&self, key: &[u8], mode: ReadMode) -> Result<Option<Entry>, IndexError> {
        self.get_since(key, Generation(0), mode)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// The generation of the active memtable. It changes only while all shards are locked.
    pub fn get_generation(&self) -> Generation {
        self.layout.load().active_generation
    }

    /// Like [`Self::get`], but skips memtables and runs that hold only inserts made before `since` was
    /// taken. `None` means that `key` was not inserted since then, or that the insert was dropped.
    pub fn get_since(
        &self,
        key: &[u8],
        since: Generation,
        mode: ReadMode,
    ) -> Result<Option<Entry>, IndexError> {
        let hash = hash_key(key);
        // The shard comes first: an entry that has left it is in every later layout.
        let mut shard = self.lock_shard(hash);
        if let Some(entry) = shard.caches.rows.get(key, hash).or_else(|| shard.memtable.get(key, hash)) {
            return Ok(Some(entry));
        }
        drop(shard);
        let layout = self.layout.load();
        let entry = self.search_layout(&layout, key, hash, since, mode)?;
        if let Some(entry) = entry.filter(|entry| RowCache::is_cacheable(key, entry)) {
            self.fill_row_cache(key, hash, &entry, &layout);
        }
        Ok(entry)
    }

    /// Caches `entry`, which was found in `layout`, unless an insert or a repair may have replaced it.
    fn fill_row_cache(&self, key: &[u8], hash: u64, entry: &Entry, layout: &Arc<IndexLayout>) {
        let shard = self.lock_shard(hash);
        if !Arc::ptr_eq(&self.layout.load(), layout) || shard.memtable.get(key, hash).is_some() {
            return;
        }
        self.fill_caches(shard, |caches| caches.rows.fill(key, hash, entry));
    }

    pub(crate) fn search_layout(
        &self,
        layout: &IndexLayout,
        key: &[u8],
        hash: u64,
        Generation(since): Generation,
        mode: ReadMode,
    ) -> Result<Option<Entry>, IndexError> {
        for memtable in layout.frozen_memtables.iter().take_while(|memtable| memtable.generation >= since) {
            if let Some(entry) = memtable.shards[get_shard_index(hash)].get(key, hash) {
                return Ok(Some(entry));
            }
        }
        let Some(tree) = layout.trees.get(&get_key_space(key)) else { return Ok(None) };
        if tree.empty_ranges.contains(key) {
            return Ok(None);
        }
        let runs = tree.runs.iter().take_while(|run| run.generation >= since);
        let mut files = runs.filter_map(|run| Some(&*run.find_overlap(key, key)?.file)).peekable();
        let is_full_search = since == 0 && files.peek().is_some();
        let filter_hash = FilterHash::from_key(key);
        let entry = match mode {
            ReadMode::CachedOnly => self.search_cached_tables(files, key, filter_hash)?,
            ReadMode::Blocking => files
                .find_map(|file| file.search_blocking(&self.storage, key, filter_hash).transpose())
                .transpose()?,
        };
        if is_full_search && entry.is_none() {
            tree.empty_ranges.sample_absent_key(&self.storage, &tree.runs, key, hash);
        }
        Ok(entry)
    }

    #[inline]
    fn search_cached_tables<'a>(
        &self,
        files: impl Iterator<Item = &'a TableFile>,
        key: &[u8],
        hash: FilterHash,
    ) -> Result<Option<Entry>, IndexError> {
        let guard = pin_epoch();
        // The cached filters are located first, so that their cache misses overlap.
        let mut candidates = SmallVec::<[_; 16]>::new();
        for file in files {
            let partition = if file.has_separate_filters() {
                file.prefetch_separate_filter(key, hash, &guard);
                None
            } else {
                file.find_cached_partition(key, &guard).inspect(|partition| partition.prefetch_filter(hash))
            };
            candidates.push((file, partition));
        }
        for (file, partition) in candidates {
            if file.has_separate_filters()
                && !file.passes_separate_filter(&self.storage, key, hash, &guard)?
            {
                continue;
            }
            let partition = match partition {
                Some(partition) => partition,
                None => file.find_partition(&self.storage, key, &guard)?.partition,
            };
            if let Some(entry) = file.search_partition(&self.storage, partition, key, hash, &guard)? {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Makes the active memtable immutable and starts a new one. Performs no I/O.
    pub fn freeze(&self) {
        let mut catalog = self.catalog.lock();
        let mut shards: Vec<_> = (0..SHARD_COUNT).map(|index| self.lock_shard_at(index)).collect();
        if shards.iter().all(|shard| shard.memtable.is_empty()) {
            return;
        }
        shards.iter_mut().for_each(|shard| shard.copy_for_views());
        let generation = self.get_generation().0;
        let memtable = FrozenMemtable {
            generation,
            key_order: shards[0].caches.key_order.clone(),
            shards: shards.iter_mut().map(|shard| shard.memtable.take_contents()).collect(),
        };
        let key_order = Arc::<KeyOrder>::default();
        shards.iter_mut().for_each(|shard| shard.caches.key_order = key_order.clone());
        self.update_layout(&mut catalog, |_, layout| {
            layout.key_order = key_order;
            layout.active_generation = Generation(generation + 1);
            layout.frozen_memtables.insert(0, Arc::new(memtable));
        });
    }

    pub(crate) fn update_layout(
        &self,
        catalog: &mut Catalog,
        update: impl FnOnce(&mut Catalog, &mut IndexLayout),
    ) {
        let mut layout = IndexLayout::clone(&self.layout.load());
        update(catalog, &mut layout);
        self.is_behind.store(compaction::is_behind(&layout), Ordering::Relaxed);
        self.layout.store(Arc::new(layout));
    }

    /// Writes and syncs the frozen memtables. After an error nothing is lost, and the call can be repeated.
    ///
    /// A compaction may drop a flushed tombstone at once, and its version with it. A caller that must
    /// not reveal an undurable deletion makes the frozen entries durable in its own log first.
    pub fn flush(&self, is_obsolete: &ObsoleteFilter) -> Result<(), IndexError> {
        let _flush_guard = self.flush_lock.lock();
        let mut memtables = self.layout.load().frozen_memtables.clone();
        while let Some(memtable) = memtables.pop() {
            let mut filtered_spaces = [false; 256];
            let mut writer = RunWriter::new(&self.storage);
            let keep = |key: &[u8], entry: &Entry| {
                let is_dropped = entry.is_outcome() && is_obsolete(key, entry);
                filtered_spaces[usize::from(get_key_space(key))] |= is_dropped;
                !is_dropped
            };
            write_sorted_entries(&memtable.shards, keep, &mut writer)?;
            let tables = writer.finish()?;
            self.warm_tables(&tables);

            let generation = memtable.generation;
            self.update_layout(&mut self.catalog.lock(), |catalog, layout| {
                catalog.register_tables(&tables);
                let oldest_generation = layout.frozen_memtables.pop().map(|memtable| memtable.generation);
                assert_eq!(oldest_generation, Some(generation), "memtables must be flushed in order");
                for (key_space, tables) in split_by_key_space(&tables) {
                    let run = Run {
                        id: catalog.allocate_run_id(),
                        generation,
                        role: Role::Idle,
                        tables: tables.into(),
                    };
                    let tree = layout.trees.entry(key_space).or_default();
                    tree.runs.insert(0, run);
                    tree.empty_ranges = Arc::default();
                }
                for key_space in (0..=u8::MAX).filter(|key_space| filtered_spaces[usize::from(*key_space)]) {
                    layout.trees.entry(key_space).or_default().filtered_generation = generation;
                }
            });
            self.memtable_bytes
                .fetch_sub(memtable.shards.iter().map(Shard::get_memory_bytes).sum(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Opens new tables, so that `CachedOnly` reads can reach their pages in the page cache.
    pub(crate) fn warm_tables(&self, tables: &[Table]) {
        for table in tables {
            // A read that needs the table reports the error.
            let _ =
                table.file.get_root(&self.storage, ReadMode::Blocking).and_then(|_| self.load_copy(table));
        }
    }

    /// Pins the current tables, all of which are synced. It does not include memtables.
    ///
    /// Tables that compactions replace stay on disk until their pins are dropped, so the owner should
    /// replace its pin when [`IndexStatistics::obsolete_bytes`] grows, even without new inserts.
    pub fn pin_state(&self) -> PinnedState {
        PinnedState::new(&self.layout.load())
    }

    /// Whether replacing `pin` and calling [`Self::delete_obsolete_tables`] may free a file. It is false while only
    /// other pins and views keep the obsolete tables.
    pub fn has_removable_tables(&self, pin: &PinnedState) -> bool {
        let has_unused_file = || self.catalog.lock().files.values().any(|file| Arc::strong_count(file) == 1);
        self.get_statistics().obsolete_bytes > 0
            && (has_unused_file() || self.measure_obsolete_pinned_tables(pin) > 0)
    }

    /// The bytes of the tables of `pin` that are no longer current.
    pub fn measure_obsolete_pinned_tables(&self, pin: &PinnedState) -> u64 {
        self.sum_obsolete_bytes(
            pin.trees.values().flat_map(|tree| &tree.runs).flat_map(|run| run.tables.iter()),
        )
    }

    /// The bytes of those of `tables` that are no longer current.
    pub(crate) fn sum_obsolete_bytes<'a>(&self, tables: impl Iterator<Item = &'a Table>) -> u64 {
        let current_numbers: BTreeSet<u64> =
            self.layout.load().list_tables().map(|table| table.file.metadata.number).collect();
        let files = tables.map(|table| &table.file.metadata);
        files.filter(|file| !current_numbers.contains(&file.number)).map(|file| file.get_size()).sum()
    }

    /// Deletes the table files that are not current, pinned or being read.
    pub fn delete_obsolete_tables(&self) -> Result<(), IndexError> {
        let files: Vec<(u64, Arc<TableFile>)> =
            self.catalog.lock().files.extract_if(.., |_, file| Arc::strong_count(file) == 1).collect();
        let mut result = Ok(());
        for (number, file) in files {
            if let Err(error) = self.storage.remove_table(number) {
                self.catalog.lock().files.insert(number, file);
                result = result.and(Err(error));
            }
        }
        result
    }

    /// Has flushes and merges write in pieces of [`xalog_platform::file_system::SMALL_WRITE_SIZE`]. The files
    /// are the same.
    pub fn set_small_writes(&self, is_enabled: bool) {
        self.storage.uses_small_writes.store(is_enabled, Ordering::Relaxed);
    }

    /// Returns the allocated bytes of the active and frozen memtables.
    pub fn get_memtable_bytes(&self) -> usize {
        let layout = self.layout.load();
        let key_orders =
            layout.frozen_memtables.iter().map(|memtable| &memtable.key_order).chain([&layout.key_order]);
        self.memtable_bytes.load(Ordering::Relaxed)
            + key_orders.map(|order| order.get_memory_bytes()).sum::<usize>()
    }

    /// Whether so many runs await a merge that inserts should be slowed. If so, [`Self::compact`] has work.
    pub fn is_compaction_behind(&self) -> bool {
        self.is_behind.load(Ordering::Relaxed)
    }

    pub fn get_statistics(&self) -> IndexStatistics {
        let catalog = self.catalog.lock();
        let layout = self.layout.load();
        let total_bytes: u64 = catalog.files.values().map(|file| file.metadata.get_size()).sum();
        drop(catalog);
        let list_files = || layout.list_tables().map(|table| &table.file.metadata);
        let disk_bytes: u64 = list_files().map(|file| file.get_size()).sum();
        let cache = self.storage.cache.get_statistics();
        IndexStatistics {
            table_count: list_files().count(),
            damaged_table_count: layout.list_tables().filter(|table| table.file.is_damaged()).count(),
            run_count: layout.list_runs().filter(|run| !run.tables.is_empty()).count(),
            entry_count: list_files().map(|file| u64::from(file.entry_count)).sum(),
            tombstone_count: list_files().map(|file| u64::from(file.tombstone_count)).sum(),
            disk_bytes,
            obsolete_bytes: total_bytes - disk_bytes,
            written_bytes: self.storage.written_bytes.load(Ordering::Relaxed),
            block_read_count: self.storage.block_read_count.load(Ordering::Relaxed),
            cache_bytes: cache.total_bytes,
            filter_bytes: cache.metadata_bytes,
            filter_eviction_count: cache.metadata_eviction_count,
            memtable_bytes: self.get_memtable_bytes(),
        }
    }
}
