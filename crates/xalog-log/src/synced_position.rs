//! Evidence outside the segments of how far a log without followers has acknowledged records.
//!
//! Damage that takes the last batches with their copies leaves the bytes of an earlier crash. So each such batch is
//! recorded here after its own sync and before any reply. The record is therefore true after any crash, and a log that
//! ends before it has lost records. Two slots alternate, so that a torn write spares the previous position.
//! See `journal/synced-position.md`. The leader of a large store records its periodic position here too.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
};

use xalog_platform::file_system::{File, FileSystem, ReadMode};

use crate::{
    batch::BLOCK_SIZE,
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError, retry_failed_read},
    format::MIN_ACTIVE_FORMAT,
    manifest::{Manifest, REPLICATED_PROPERTY},
    metadata_file,
    record::{read_u32, read_u64},
    replication::LogTip,
    tuning::SEGMENTS_PER_MANIFEST_INTERVAL,
};

pub const SYNCED_POSITION_FILE_NAME: &str = "synced";
const SLOT_COUNT: usize = 2;
/// The incarnation (8) and the sequence number (8) precede it.
const CHECKSUM_OFFSET: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncedPosition {
    pub incarnation: u64,
    pub sequence: u64,
}

/// The salt excludes the file of another store.
fn compute_checksum(slot: &[u8], salt: u64) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&salt.to_le_bytes()), &slot[..CHECKSUM_OFFSET])
}

/// A whole block, so that a write never has to read the device.
fn encode_slot(position: SyncedPosition, salt: u64) -> [u8; BLOCK_SIZE] {
    let mut slot = [0; BLOCK_SIZE];
    slot[..8].copy_from_slice(&position.incarnation.to_le_bytes());
    slot[8..CHECKSUM_OFFSET].copy_from_slice(&position.sequence.to_le_bytes());
    let checksum = compute_checksum(&slot, salt);
    slot[CHECKSUM_OFFSET..][..size_of::<u32>()].copy_from_slice(&checksum.to_le_bytes());
    slot
}

/// A slot that is missing, damaged or unreadable proves nothing, and is `None`.
pub(crate) type Slots = [Option<SyncedPosition>; SLOT_COUNT];

pub(crate) fn read_slots(
    file_system: &dyn FileSystem,
    log_directory: &Path,
    salt: u64,
) -> Result<Slots, LogError> {
    let path = log_directory.join(SYNCED_POSITION_FILE_NAME);
    let file = match retry_failed_read(|| file_system.open_for_reading(&path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Slots::default()),
        result => result.with_path(IoAction::Open, &path)?,
    };
    let read_slot = |index: usize| {
        let (mut slot, offset) = ([0; BLOCK_SIZE], (index * BLOCK_SIZE) as u64);
        let result = retry_failed_read(|| file.read_at(&mut slot, offset, ReadMode::Blocking));
        match result.with_path(IoAction::Read, &path) {
            Err(error) if error.is_resource_exhausted() => Err(error),
            Err(error) => {
                tracing::warn!(offset, %error, "cannot read a synced position");
                Ok(None)
            }
            Ok(()) => Ok((read_u32(&slot, CHECKSUM_OFFSET) == compute_checksum(&slot, salt))
                .then(|| SyncedPosition { incarnation: read_u64(&slot, 0), sequence: read_u64(&slot, 8) })),
        }
    };
    Ok([read_slot(0)?, read_slot(1)?])
}

pub(crate) struct SyncedPositionFile {
    pub path: PathBuf,
    file: Arc<dyn File>,
}

fn is_writable_in_place(file_system: &dyn FileSystem, file: &dyn File, path: &Path) -> bool {
    file.get_length().ok() == Some((SLOT_COUNT * BLOCK_SIZE) as u64) && !file_system.is_hard_linked(path)
}

/// The periodic positions that the file has taken in place of the manifest.
#[derive(Clone, Copy, Default)]
pub(crate) struct DeferredRecords {
    interval_count: usize,
    last_sequence: u64,
}

impl SyncedPositionFile {
    /// Unlike [`Self::open`], it never replaces the file, which the writer has open.
    fn open_existing(directory: &LogDirectory) -> Option<Self> {
        let (file_system, path) =
            (&*directory.environment.file_system, directory.get_path().join(SYNCED_POSITION_FILE_NAME));
        let file = file_system.open_for_writing(&path).ok()?;
        is_writable_in_place(file_system, &*file, &path).then_some(Self { path, file })
    }

    /// Replaces a file that is missing, truncated, hard-linked or another account's. Returns `None` if the volume has
    /// no space for that.
    pub fn open(directory: &LogDirectory) -> Result<Option<Self>, LogError> {
        let (file_system, salt) = (&*directory.environment.file_system, directory.identity.salt);
        let path = directory.get_path().join(SYNCED_POSITION_FILE_NAME);
        let file = match file_system.open_for_writing(&path) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) =>
            {
                None
            }
            result => Some(result.with_path(IoAction::Open, &path)?),
        };
        let file = match file.filter(|file| is_writable_in_place(file_system, &**file, &path)) {
            Some(file) => file,
            None => {
                let slots = *directory.synced_positions.lock();
                let blocks = slots.map(|slot| slot.map_or([0; BLOCK_SIZE], |slot| encode_slot(slot, salt)));
                match metadata_file::replace(file_system, &path, blocks.as_flattened()) {
                    Err(error) if error.is_storage_full() => return Ok(None),
                    result => result?,
                }
                file_system.open_for_writing(&path).with_path(IoAction::Open, &path)?
            }
        };
        Ok(Some(Self { path, file }))
    }

    /// Overwrites the older slot. The records up to `position` must be synced.
    pub fn record_position(
        &self,
        directory: &LogDirectory,
        position: SyncedPosition,
    ) -> Result<(), LogError> {
        let offset = {
            let mut slots = directory.synced_positions.lock();
            let index = usize::from(slots[1] < slots[0]);
            slots[index] = Some(position);
            (index * BLOCK_SIZE) as u64
        };
        let slot = encode_slot(position, directory.identity.salt);
        self.file.write_at(&slot, offset).with_path(IoAction::Write, &self.path)?;
        self.file.sync().with_path(IoAction::Sync, &self.path)
    }
}

/// A position of an earlier incarnation than the last does not count: it may be of a history that an earlier release has
/// replaced.
fn select_position(slots: Slots, manifest: &Manifest) -> Option<SyncedPosition> {
    let position = slots.into_iter().flatten().max();
    position.filter(|position| position.incarnation >= manifest.get_incarnation_floor())
}

/// For a log that does not open.
pub fn read_synced_position(
    file_system: &dyn FileSystem,
    log_directory: &Path,
    salt: u64,
    manifest: &Manifest,
) -> Result<Option<SyncedPosition>, LogError> {
    Ok(select_position(read_slots(file_system, log_directory, salt)?, manifest))
}

impl LogDirectory {
    /// Called at each [`crate::tuning::SYNCED_POSITION_INTERVAL`]. The manifest grows with the log, so a long one takes
    /// the position in few intervals, and the file in the others. See `journal/device-writes.md`.
    pub(crate) fn record_synced_position(&self, incarnation: u64) -> Result<(), LogError> {
        let (sequence, manifest) = (self.synced_sequence.load(Ordering::Acquire), self.get_manifest());
        let DeferredRecords { interval_count, last_sequence } =
            std::mem::take(&mut *self.deferred_records.lock());
        let is_recorded = sequence == last_sequence;
        // If the writer records each batch in the file, the manifest is the only proof that outlasts damage to that.
        let may_defer = (interval_count + 1) * SEGMENTS_PER_MANIFEST_INTERVAL < manifest.segments.len()
            && !*self.is_manifest_dirty.lock()
            && (is_recorded || sequence > self.get_proven_sequence());
        if may_defer && !is_recorded {
            let Some(file) = SyncedPositionFile::open_existing(self) else {
                return self.persist_synced_position();
            };
            let _guard = self.hold_ownership()?;
            file.record_position(self, SyncedPosition { incarnation, sequence })?;
        }
        if !may_defer {
            return self.persist_synced_position();
        }
        *self.deferred_records.lock() =
            DeferredRecords { interval_count: interval_count + 1, last_sequence: sequence };
        Ok(())
    }

    /// Whether a log that ends at `tip` provably has every batch that was acknowledged, and the first of the last
    /// incarnation. The other slot could have a later position, and followers' confirmations and release 0.3.0 record none.
    pub(crate) fn is_end_proven(&self, tip: LogTip) -> bool {
        let (manifest, slots) = (self.get_manifest(), *self.synced_positions.lock());
        manifest.get_active_format() > MIN_ACTIVE_FORMAT
            && !manifest.properties.contains_key(REPLICATED_PROPERTY)
            && slots.iter().all(Option::is_some)
            && select_position(slots, &manifest)
                .is_some_and(|position| position.incarnation == tip.incarnation)
            && tip.sequence >= self.get_proven_sequence()
    }

    /// The last record that a file other than the segments proves to be synced.
    pub fn get_proven_sequence(&self) -> u64 {
        let manifest = self.get_manifest();
        let position = select_position(*self.synced_positions.lock(), &manifest);
        manifest.synced_sequence.max(position.map_or(0, |position| position.sequence))
    }
}
