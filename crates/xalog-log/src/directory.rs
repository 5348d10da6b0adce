//! The log's directory: its manifest, the life cycle of segment files, and random reads.
//!
//! A file is complete, synced and durably named before the manifest lists it, and is deleted or
//! recycled only after a durable manifest omits it.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    io,
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use xalog_platform::{
    file_system::{DirectRead, File, FileSystem, ReadMode},
    scheduler::Environment,
};

use crate::{
    checksum_seed::ChecksumSeed,
    error::{IoAction, IoContext, LogError, retry_failed_read},
    exchanged_file::replace_by_exchange,
    format::{MIN_ACTIVE_FORMAT, get_max_format},
    hard_links::COPY_SEGMENT,
    history::History,
    manifest::{IDENTITY_FILE_NAME, Identity, Incarnation, MANIFEST_FILE_NAME, Manifest, StoreId},
    metadata_file,
    pin::{Pins, UnpinnedFile},
    reader::SegmentReader,
    recycling::RecyclableFiles,
    segment::{Location, SegmentId},
    synced_position::{DeferredRecords, Slots, read_slots},
    unbound_values::VerifiedBlocks,
};

#[derive(Debug)]
pub enum ReadError {
    /// Only with [`ReadMode::CachedOnly`].
    WouldBlock,
    /// The manifest no longer lists the segment, and no snapshot keeps it.
    SegmentRemoved,
    Failed(LogError),
}

/// Creates an empty log in `directory`, which must be missing or empty.
pub fn create_log(environment: &Environment, directory: &Path) -> Result<StoreId, LogError> {
    create_log_in_format(environment, directory, get_max_format())
}

/// [`create_log`] for a log that a release with `format` as its newest must open.
pub fn create_log_in_format(
    environment: &Environment,
    directory: &Path,
    format: u32,
) -> Result<StoreId, LogError> {
    let file_system = &*environment.file_system;
    file_system.create_directory(directory).with_path(IoAction::Create, directory)?;
    let _lock = lock_directory(file_system, directory)?;
    // An interrupted creation leaves a manifest at most, because the identity is written last.
    let names = file_system.list_directory(directory).with_path(IoAction::List, directory)?;
    if names.iter().any(|name| name != MANIFEST_FILE_NAME && !name.ends_with(".tmp")) {
        return Err(LogError::NotEmpty(directory.into()));
    }
    let manifest_path = directory.join(MANIFEST_FILE_NAME);
    match metadata_file::read::<Manifest>(file_system, &manifest_path) {
        Err(LogError::Corrupted { .. }) => return Err(LogError::UnrelatedFile(manifest_path)),
        // The store has lost its other files, and a new one in its place would hide that.
        Ok(Some(manifest)) if manifest.is_used() => return Err(LogError::NotEmpty(directory.into())),
        result => result?,
    };
    let generate_random = || environment.scheduler.generate_random();
    let store_id =
        StoreId((u128::from(generate_random()) << 64 | u128::from(generate_random())).to_be_bytes());
    let mut manifest = Manifest::create_in_format(store_id, format);
    manifest.set_creation_time(environment.scheduler.get_unix_time_ms());
    metadata_file::replace(file_system, &manifest_path, &manifest.encode_file())?;
    let identity = Identity { store_id, salt: generate_random() };
    metadata_file::replace(
        file_system,
        &directory.join(IDENTITY_FILE_NAME),
        &metadata_file::encode(manifest.get_active_format(), &identity),
    )?;
    Ok(store_id)
}

fn lock_directory(file_system: &dyn FileSystem, path: &Path) -> Result<Box<dyn Any + Send + Sync>, LogError> {
    match file_system.lock_directory(path) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(LogError::InUse(path.into())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(LogError::NoStore(path.into())),
        result => result.with_path(IoAction::Lock, path),
    }
}

pub struct LogDirectory {
    pub(crate) environment: Environment,
    pub(crate) identity: Identity,
    /// The highest sequence number that is synced in this directory.
    pub(crate) synced_sequence: AtomicU64,
    /// The content of [`crate::SYNCED_POSITION_FILE_NAME`].
    pub(crate) synced_positions: Mutex<Slots>,
    pub(crate) deferred_records: Mutex<DeferredRecords>,
    pub(crate) free_space_floor: AtomicU64,
    pub(crate) is_busy: AtomicBool,
    path: PathBuf,
    /// The format version of the manifest's file.
    stored_format: AtomicU32,
    lock: RwLock<Option<Box<dyn Any + Send + Sync>>>,
    manifest: RwLock<Arc<Manifest>>,
    /// Serializes manifest writes. True while `manifest` has incarnations or lengths that the file lacks.
    pub(crate) is_manifest_dirty: Mutex<bool>,
    next_sealed_number: AtomicU64,
    open_segments: Cache<SegmentId, Arc<dyn File>>,
    /// Of the segments in which a checksum has not matched the usual seed.
    pub(crate) first_seeds: RwLock<BTreeMap<SegmentId, ChecksumSeed>>,
    pub(crate) verified_blocks: VerifiedBlocks,
    /// Grows after a segment leaves `open_segments`, and before its file can be recycled.
    removal_count: AtomicU64,
    /// Grows when a listed segment gets another file, while `manifest` is write-locked.
    replacement_count: AtomicU64,
    pub(crate) recyclable_files: Mutex<RecyclableFiles>,
    /// Their files are deleted after their removal, instead of being recycled.
    unrecyclable_segments: Mutex<BTreeSet<SegmentId>>,
    /// Segment files that the manifest did not list at startup.
    unlisted_files: Mutex<Vec<SegmentId>>,
    pub(crate) pins: Mutex<Pins>,
    pub(crate) history: Mutex<History>,
    /// Held while a file enters or leaves the history. Unlike `history`, also during the I/O.
    pub(crate) history_files_lock: Mutex<()>,
}

impl LogDirectory {
    /// Whether the log writes so fast that background work should use small writes. Beside slower
    /// logs, which may share a disk, the additional requests cost more than they save.
    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Ordering::Relaxed)
    }

    /// Locks the directory and accounts for every listed segment. Changes nothing.
    pub(crate) fn open(environment: &Environment, path: &Path) -> Result<Self, LogError> {
        let file_system = &*environment.file_system;
        let lock = lock_directory(file_system, path)?;
        // After a process crash, the newest manifest may be named only in the page cache.
        file_system.sync_directory(path).with_path(IoAction::Sync, path)?;
        let names = file_system.list_directory(path).with_path(IoAction::List, path)?;
        let files: BTreeSet<SegmentId> =
            names.iter().filter_map(|name| SegmentId::from_file_name(name)).collect();
        let missing = |name: &str| LogError::from_corruption(&path.join(name), 0u64, "file is missing");
        let manifest_path = path.join(MANIFEST_FILE_NAME);
        let has_used_manifest = || match metadata_file::read::<Manifest>(file_system, &manifest_path) {
            // Another program's file.
            Err(LogError::Corrupted { .. }) => Ok(false),
            result => Ok::<_, LogError>(result?.is_some_and(|manifest| manifest.is_used())),
        };
        let identity: Identity = match metadata_file::read(file_system, &path.join(IDENTITY_FILE_NAME))? {
            Some(identity) => identity,
            None if files.is_empty() && !has_used_manifest()? => return Err(LogError::NoStore(path.into())),
            None => return Err(missing(IDENTITY_FILE_NAME)),
        };
        let manifest_bytes = metadata_file::read_bytes(file_system, &manifest_path)?
            .ok_or_else(|| missing(MANIFEST_FILE_NAME))?;
        let manifest: Manifest = metadata_file::decode(&manifest_bytes, &manifest_path)?;
        if manifest.store_id != identity.store_id {
            let reason = format!("manifest of store {} in store {}", manifest.store_id, identity.store_id);
            return Err(LogError::from_corruption(&manifest_path, 0u64, reason));
        }
        if let Some(segment) = manifest.segments.keys().find(|segment| !files.contains(segment)) {
            return Err(missing(&segment.to_string()));
        }
        let unlisted_files =
            files.into_iter().filter(|segment| !manifest.segments.contains_key(segment)).collect();
        let history = History::from_file_names(&names, &manifest);
        let mut directory = Self::new(environment, path, identity, manifest);
        *directory.synced_positions.get_mut() = read_slots(file_system, path, identity.salt)?;
        *directory.history.get_mut() = history;
        *directory.stored_format.get_mut() = metadata_file::peek_version(&manifest_bytes).unwrap_or(0);
        (*directory.lock.write(), *directory.unlisted_files.lock()) = (Some(lock), unlisted_files);
        Ok(directory)
    }

    /// Moves the lock and the files to a directory that uses `environment`. Nothing may change this one any more.
    pub(crate) fn transfer_ownership(&self, environment: &Environment) -> Self {
        let mut successor =
            Self::new(environment, &self.path, self.identity, Manifest::clone(&self.get_manifest()));
        *successor.stored_format.get_mut() = self.stored_format.load(Ordering::Relaxed);
        *successor.lock.write() = self.lock.write().take();
        *successor.is_manifest_dirty.lock() = *self.is_manifest_dirty.lock();
        *successor.recyclable_files.lock() = std::mem::take(&mut self.recyclable_files.lock());
        successor.pins.lock().files = std::mem::take(&mut self.pins.lock().files);
        *successor.synced_positions.get_mut() = *self.synced_positions.lock();
        *successor.history.get_mut() = self.history.lock().clone();
        successor
    }

    fn new(environment: &Environment, path: &Path, identity: Identity, manifest: Manifest) -> Self {
        Self {
            environment: environment.clone(),
            identity,
            synced_sequence: AtomicU64::new(manifest.synced_sequence),
            synced_positions: Mutex::default(),
            deferred_records: Mutex::default(),
            free_space_floor: AtomicU64::new(0),
            is_busy: AtomicBool::new(false),
            path: path.into(),
            stored_format: AtomicU32::new(manifest.get_active_format()),
            lock: RwLock::default(),
            next_sealed_number: AtomicU64::new(manifest.next_sealed_number),
            manifest: RwLock::new(Arc::new(manifest)),
            is_manifest_dirty: Mutex::new(false),
            open_segments: Cache::new(environment.file_system.get_max_cached_file_count()),
            first_seeds: RwLock::default(),
            verified_blocks: VerifiedBlocks::default(),
            removal_count: AtomicU64::new(0),
            replacement_count: AtomicU64::new(0),
            recyclable_files: Mutex::default(),
            unrecyclable_segments: Mutex::default(),
            unlisted_files: Mutex::default(),
            pins: Mutex::default(),
            history: Mutex::default(),
            history_files_lock: Mutex::default(),
        }
    }

    pub(crate) fn unlock(&self) {
        // The next owner of the directory deletes them, and may reuse their names.
        self.pins.lock().files.clear();
        self.recyclable_files.lock().take_all_files();
        self.lock.write().take();
    }

    /// Delays the next owner of the directory until the guard is dropped, or fails if the log has closed.
    /// A job that may outlive the log takes it before it changes a file.
    pub fn hold_ownership(&self) -> Result<impl Sized, LogError> {
        let guard = self.lock.read();
        guard.is_some().then_some(guard).ok_or(LogError::Closed)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_segment_path(&self, segment: SegmentId) -> PathBuf {
        self.path.join(segment.to_string())
    }

    pub fn get_identity(&self) -> Identity {
        self.identity
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.manifest.read().clone()
    }

    /// The format in which every batch and file of the store is written.
    pub fn get_active_format(&self) -> u32 {
        self.stored_format.load(Ordering::Relaxed).max(MIN_ACTIVE_FORMAT)
    }

    /// A release without `format` would take its batches for a torn tail, and only the manifest keeps it from
    /// opening the log. That must therefore be rewritten before the first of them.
    pub fn raise_active_format(&self, format: u32) -> Result<(), LogError> {
        if self.stored_format.load(Ordering::Relaxed) >= format {
            return Ok(());
        }
        self.update_manifest(|manifest| manifest.raise_active_format(format))
    }

    /// Readers see the change only once it is durable.
    pub(crate) fn update_manifest(&self, change: impl FnOnce(&mut Manifest)) -> Result<(), LogError> {
        self.write_manifest(change, metadata_file::replace)
    }

    fn write_manifest(
        &self,
        change: impl FnOnce(&mut Manifest),
        replace_file: fn(&dyn FileSystem, &Path, &[u8]) -> Result<(), LogError>,
    ) -> Result<(), LogError> {
        let mut is_dirty = self.is_manifest_dirty.lock();
        let mut manifest = Manifest::clone(&self.get_manifest());
        manifest.synced_sequence = self.synced_sequence.load(Ordering::Acquire);
        change(&mut manifest);
        manifest.remove_unused_seeds();
        self.history.lock().update_properties(&mut manifest);
        // A file set may be older than the batches that follow it here.
        manifest.raise_active_format(self.get_active_format());
        let format = manifest.get_active_format();
        let path = self.path.join(MANIFEST_FILE_NAME);
        replace_file(&*self.environment.file_system, &path, &manifest.encode_file())?;
        *self.manifest.write() = Arc::new(manifest);
        *is_dirty = false;
        self.stored_format.store(format, Ordering::Relaxed);
        Ok(())
    }

    /// Records, in memory, an incarnation that a batch header names. Starting therefore needs no
    /// free space.
    pub(crate) fn add_incarnation(&self, incarnation: Incarnation) {
        let mut is_dirty = self.is_manifest_dirty.lock();
        Arc::make_mut(&mut self.manifest.write()).incarnations.push(incarnation);
        *is_dirty = true;
    }

    /// Durably forgets the incarnations after `last_id`, whose batches were all cut off. Otherwise the batches that
    /// replace those would list one twice, or extend an incarnation that seems to have ended.
    pub(crate) fn remove_later_incarnations(&self, last_id: u64) -> Result<(), LogError> {
        if self.get_manifest().incarnations.last().is_none_or(|last| last.id <= last_id) {
            return Ok(());
        }
        self.update_manifest(|manifest| manifest.incarnations.retain(|listed| listed.id <= last_id))
    }

    /// Sets a property in memory, for the next write of the manifest.
    pub(crate) fn set_volatile_property(&self, name: String, value: String) {
        let mut is_dirty = self.is_manifest_dirty.lock();
        Arc::make_mut(&mut self.manifest.write()).properties.insert(name, value);
        *is_dirty = true;
    }

    /// Records, in memory, that a synced batch ends at `end_offset`. One that is larger than its
    /// segment has extended the file, and all accounting of space goes by the listed length.
    pub(crate) fn extend_listed_length(&self, segment: SegmentId, end_offset: u32) {
        let is_shorter = |length: &u32| *length < end_offset;
        if self.manifest.read().segments.get(&segment).is_some_and(is_shorter) {
            let mut is_dirty = self.is_manifest_dirty.lock();
            Arc::make_mut(&mut self.manifest.write())
                .segments
                .entry(segment)
                .and_modify(|length| *length = end_offset);
            *is_dirty = true;
        }
    }

    /// Must precede the publication of a position from which a replay will skip earlier batches.
    pub fn persist_incarnations(&self) -> Result<(), LogError> {
        let is_dirty = *self.is_manifest_dirty.lock();
        if is_dirty { self.update_manifest(|_| ()) } else { self.persist_late_references() }
    }

    /// Makes the manifest prove every record that is synced. The log's own proof lies in the next block, where
    /// the same damage can take it. It may use the caller's reserve, and does nothing if that is exhausted.
    pub fn persist_synced_position(&self) -> Result<(), LogError> {
        if self.synced_sequence.load(Ordering::Acquire) <= self.get_manifest().synced_sequence {
            return Ok(());
        }
        let _guard = self.hold_ownership()?;
        self.write_manifest(|_| (), replace_by_exchange)
            .or_else(|error| if error.is_storage_full() { Ok(()) } else { Err(error) })
    }

    /// Durably sets a property, or removes it if `value` is `None`.
    pub fn set_property(&self, name: &str, value: Option<&str>) -> Result<(), LogError> {
        self.update_manifest(|manifest| {
            match value {
                Some(value) => manifest.properties.insert(name.into(), value.into()),
                None => manifest.properties.remove(name),
            };
        })
    }

    pub(crate) fn take_recyclable_file(
        &self,
        lengths: RangeInclusive<u32>,
    ) -> Result<Option<(SegmentId, u32)>, LogError> {
        loop {
            let Some((segment, file_length)) = self.recyclable_files.lock().take_longest_file() else {
                return Ok(None);
            };
            if lengths.contains(&file_length) && !self.is_hard_linked(segment) {
                return Ok(Some((segment, file_length)));
            }
            self.delete_file(segment)?;
        }
    }

    /// Makes later reads open the file of [`COPY_SEGMENT`], which has been renamed to `segment`.
    pub(crate) fn record_replaced_file(&self, segment: SegmentId) {
        self.unlisted_files.lock().retain(|unlisted_segment| *unlisted_segment != COPY_SEGMENT);
        let _manifest = self.manifest.write();
        self.replacement_count.fetch_add(1, Ordering::SeqCst);
        self.open_segments.remove(&segment);
    }

    /// Gives the file of `old_segment`, which is removed, to `segment`, which is not listed yet. After an
    /// error the file may have either name, so both are discarded. Returns false if the file is missing.
    pub(crate) fn recycle_file(&self, old_segment: SegmentId, segment: SegmentId) -> Result<bool, LogError> {
        let old_path = self.get_segment_path(old_segment);
        let result = self.environment.file_system.rename_file(&old_path, &self.get_segment_path(segment));
        if result.is_err() {
            self.discard_file(old_segment);
            self.discard_file(segment);
        }
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|()| true).with_path(IoAction::Recycle, &old_path),
        }
    }

    pub(crate) fn allocate_sealed_id(&self) -> SegmentId {
        SegmentId::from_sealed_number(self.next_sealed_number.fetch_add(1, Ordering::Relaxed))
    }

    /// Lists a sealed segment whose file is complete and synced.
    pub(crate) fn add_sealed_segment(
        &self,
        segment: SegmentId,
        length: u32,
        relocated_sequences: Option<(u64, u64)>,
    ) -> Result<(), LogError> {
        self.environment.file_system.sync_directory(&self.path).with_path(IoAction::Sync, &self.path)?;
        self.update_manifest(|manifest| {
            manifest.segments.insert(segment, length);
            relocated_sequences.inspect(|sequences| manifest.set_relocated_sequences(segment, *sequences));
            manifest.next_sealed_number = manifest.next_sealed_number.max(segment.get_number() + 1);
        })
    }

    /// Atomically removes segments from the log. A head segment must be older than the segment of
    /// some durable record.
    pub fn remove_segments(&self, segments: &[SegmentId]) -> Result<(), LogError> {
        if segments.is_empty() {
            return Ok(());
        }
        let mut removed_files = Vec::new();
        self.update_manifest(|manifest| {
            removed_files
                .extend(segments.iter().filter_map(|segment| manifest.segments.remove_entry(segment)));
            self.add_pending_segments(manifest, &removed_files);
        })?;
        self.release_files(removed_files)
    }

    /// A recycled file becomes a head segment unchanged, so an unreadable block or a missing end would fail a start.
    pub fn exclude_from_recycling(&self, segment: SegmentId) {
        self.unrecyclable_segments.lock().insert(segment);
    }

    /// Recycles or deletes the files of removed segments, as soon as no pin keeps them.
    pub(crate) fn release_files(&self, removed_files: Vec<(SegmentId, u32)>) -> Result<(), LogError> {
        for UnpinnedFile { segment, length, is_recyclable } in self.take_unpinned_files(removed_files) {
            self.open_segments.remove(&segment);
            self.first_seeds.write().remove(&segment);
            self.removal_count.fetch_add(1, Ordering::SeqCst);
            let is_recyclable = !self.unrecyclable_segments.lock().remove(&segment) && is_recyclable;
            if self.add_to_history(segment, Some(length), is_recyclable) {
                continue;
            }
            if !is_recyclable {
                // A failure must not abandon the remaining files, and the next start deletes this one.
                self.discard_file(segment);
            } else {
                self.recyclable_files.lock().add_file((segment, length));
            }
        }
        self.trim_history()?;
        self.delete_excess_files()
    }

    pub(crate) fn delete_excess_files(&self) -> Result<(), LogError> {
        loop {
            let Some((segment, _)) = self.recyclable_files.lock().take_excess_file() else { return Ok(()) };
            self.delete_file(segment)?;
        }
    }

    /// Deletes the files that wait to be recycled, and those that a crash left unlisted.
    pub fn delete_unused_files(&self) -> Result<(), LogError> {
        let mut segments = std::mem::take(&mut *self.unlisted_files.lock());
        segments.retain(|segment| !self.add_to_history(*segment, None, false));
        segments
            .extend(self.recyclable_files.lock().take_all_files().into_iter().map(|(segment, _)| segment));
        segments.into_iter().try_for_each(|segment| self.delete_file(segment))
    }

    pub fn delete_recyclable_files(&self) -> Result<(), LogError> {
        let files = self.recyclable_files.lock().take_all_files();
        files.into_iter().try_for_each(|(segment, _)| self.delete_file(segment))
    }

    pub fn get_recyclable_bytes(&self) -> u64 {
        self.recyclable_files.lock().sum_lengths()
    }

    pub(crate) fn delete_file(&self, segment: SegmentId) -> Result<(), LogError> {
        let _guard = self.hold_ownership()?;
        self.open_segments.remove(&segment);
        let path = self.get_segment_path(segment);
        match self.environment.file_system.remove_file(&path) {
            // The file was lost while its segment was listed, and nothing needs it any more.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_path(IoAction::Delete, &path),
        }
    }

    /// Deletes a file that was never listed. If that fails, the next startup deletes it.
    pub(crate) fn discard_file(&self, segment: SegmentId) {
        if let Err(error) = self.delete_file(segment) {
            tracing::debug!(%error, "unlisted segment file remains");
        }
    }

    pub fn open_segment_file(&self, segment: SegmentId) -> Result<Arc<dyn File>, LogError> {
        let path = self.get_segment_path(segment);
        let file = retry_failed_read(|| self.environment.file_system.open_for_reading(&path));
        file.with_path(IoAction::Open, &path)
    }

    pub fn open_reader(&self, segment: SegmentId) -> Result<SegmentReader, LogError> {
        let file = self.open_segment_file(segment)?;
        SegmentReader::new(file, self.get_segment_path(segment), segment, self.identity.salt)
    }

    /// Only a listed or pinned segment enters the cache, so the eviction at its release is final.
    fn open_segment(&self, segment: SegmentId, mode: ReadMode) -> io::Result<Arc<dyn File>> {
        let replacement_count = self.replacement_count.load(Ordering::SeqCst);
        let file = self.environment.file_system.open_in_mode(&self.get_segment_path(segment), mode)?;
        let manifest = self.manifest.read();
        if !manifest.segments.contains_key(&segment) {
            drop(manifest);
            let pins = self.pins.lock();
            if !pins.is_kept_for_snapshot(segment) {
                return Err(io::ErrorKind::NotFound.into());
            }
            self.open_segments.insert(segment, file.clone());
            return Ok(file);
        }
        // A replaced file has the bytes that this caller needs, but lacks later batches.
        if self.replacement_count.load(Ordering::SeqCst) == replacement_count {
            self.open_segments.insert(segment, file.clone());
        }
        Ok(file)
    }

    /// Starts reading `range` into the page cache, if `segment` is open.
    pub fn prefetch_range(&self, segment: SegmentId, range: Range<u32>) {
        if let Some(file) = self.open_segments.get(&segment) {
            file.prefetch_range(range.start.into(), range.len() as u64);
        }
    }

    /// See [`File::plan_direct_read`]. Blocks to open the file.
    pub fn plan_direct_read(&self, segment: SegmentId, range: Range<u32>) -> Option<DirectRead> {
        self.get_segment_file(segment, ReadMode::Blocking)
            .ok()?
            .plan_direct_read(range.start.into(), range.len())
    }

    fn get_segment_file(&self, segment: SegmentId, mode: ReadMode) -> io::Result<Arc<dyn File>> {
        self.open_segments.get(&segment).map_or_else(|| self.open_segment(segment, mode), Ok)
    }

    /// [`Self::read_at`] for a segment that must stay listed during the read. Blocks.
    pub fn read_listed_bytes(&self, location: Location, length: usize) -> Result<Vec<u8>, LogError> {
        let mut bytes = vec![0; length];
        self.read_at(location, &mut bytes, ReadMode::Blocking)
            .map_err(|error| self.to_log_error(error, location))?;
        Ok(bytes)
    }

    /// For a blocking read of a segment that must stay listed.
    pub(crate) fn to_log_error(&self, error: ReadError, location: Location) -> LogError {
        match error {
            ReadError::Failed(error) => error,
            error => {
                let path = self.get_segment_path(location.segment);
                LogError::from_corruption(&path, location.offset, format!("a read failed with {error:?}"))
            }
        }
    }

    /// Reads synced bytes. Success proves that the file was not recycled before the read ended, so a
    /// reader needs no pin.
    pub fn read_at(&self, location: Location, buffer: &mut [u8], mode: ReadMode) -> Result<(), ReadError> {
        let segment = location.segment;
        let removal_count = self.removal_count.load(Ordering::SeqCst);
        let result = retry_failed_read(|| {
            self.get_segment_file(segment, mode)?.read_at(buffer, location.offset.into(), mode)
        });
        let may_be_removed = result.is_err() || self.removal_count.load(Ordering::SeqCst) != removal_count;
        if may_be_removed
            && !self.get_manifest().segments.contains_key(&segment)
            && !self.pins.lock().is_kept_for_snapshot(segment)
        {
            return Err(ReadError::SegmentRemoved);
        }
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(ReadError::WouldBlock),
            // The segment is listed and the bytes are synced, so they must exist.
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                let path = self.get_segment_path(segment);
                Err(ReadError::Failed(LogError::from_corruption(&path, location.offset, error)))
            }
            Err(error) => Err(error)
                .with_path(IoAction::Read, &self.get_segment_path(segment))
                .map_err(ReadError::Failed),
            Ok(()) => Ok(()),
        }
    }
}
