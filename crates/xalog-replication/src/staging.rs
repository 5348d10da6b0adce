//! Receiving a file set without endangering the copy that a directory already has.
//!
//! Files arrive under staged names. Writing `log/install` commits the file set, and the steps after
//! it can be repeated, so a crash at any point leaves the old copy or the new one. The exception is a copy
//! that was discarded for lack of space, which `log/incomplete` marks.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xalog_engine::{
    ownership::is_table_file_name,
    replication::{CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME, is_table_file_intact},
};
use xalog_log::{
    GROUP_FILE_NAME, IDENTITY_FILE_NAME, IoAction, IoContext, LogDirectory, LogError, MANIFEST_FILE_NAME,
    Manifest, SYNCED_POSITION_FILE_NAME, SegmentId, batch::BLOCK_SIZE, metadata_file,
};
use xalog_platform::file_system::{File, FileSystem};

use crate::{
    error::{ReplicationError, Result, fail},
    file_set::{FileEntry, FileSet, StoreFiles},
    protocol::FileChecks,
    repair::find_next_header_offset,
};

const INSTALL_FILE_NAME: &str = "install";
/// An empty file, which needs no free block.
const INCOMPLETE_FILE_NAME: &str = "incomplete";

#[derive(Serialize, Deserialize)]
pub struct Installation {
    /// Its checkpoint, if any, is empty here and staged.
    pub file_set: FileSet,
    pub staged_files: Vec<FileEntry>,
    /// The directory's log contains the file set's, and keeps its later batches.
    pub keeps_tail: bool,
}

pub struct Staging {
    pub files: Arc<StoreFiles>,
    /// Set by an owner that checks the received segments itself.
    pub accepts_damaged_segments: AtomicBool,
    /// Set while the winner of an election adopts a log, whose sender repairs nothing.
    pub is_adopting: AtomicBool,
    /// The segments that have arrived with damage since the last installation, and whether the staged file has some.
    received_damage: Mutex<BTreeMap<SegmentId, bool>>,
    /// The bytes that this process has written to each unfinished file.
    partial_lengths: Mutex<BTreeMap<PathBuf, u64>>,
    /// Includes the staged path of each file of which this process has written a part that may remain.
    written_paths: Mutex<BTreeSet<PathBuf>>,
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Whether a transfer created `name`. Unrelated files may have the same extensions.
fn is_staged_file_name(name: &str) -> bool {
    let Some(stem) = name.strip_suffix(".staged").or(name.strip_suffix(".partial")) else { return false };
    stem == CHECKPOINT_FILE_NAME
        || stem.rsplit_once('.').is_some_and(|(file_name, _version)| {
            SegmentId::from_file_name(file_name).is_some() || is_table_file_name(file_name)
        })
}

impl Staging {
    pub fn new(files: Arc<StoreFiles>) -> Self {
        Self {
            files,
            accepts_damaged_segments: AtomicBool::new(false),
            is_adopting: AtomicBool::new(false),
            received_damage: Mutex::default(),
            partial_lengths: Mutex::default(),
            written_paths: Mutex::default(),
        }
    }

    fn get_file_system(&self) -> &dyn FileSystem {
        &*self.files.environment.file_system
    }

    pub fn get_staged_path(&self, file: &FileEntry) -> Result<PathBuf> {
        let extension = format!("{:x}-{:x}.staged", file.version.0, file.version.1);
        Ok(self.files.get_path(&file.name)?.with_added_extension(extension))
    }

    fn list_directories(&self) -> [&Path; 2] {
        [&self.files.log_directory, &self.files.index_directory]
    }

    pub fn sync_directories(&self) -> Result<(), LogError> {
        let sync = |path| self.get_file_system().sync_directory(path).with_path(IoAction::Sync, path);
        self.list_directories().into_iter().try_for_each(sync)
    }

    pub fn create_directories(&self) -> Result<(), LogError> {
        let create = |path| self.get_file_system().create_directory(path).with_path(IoAction::Create, path);
        self.list_directories().into_iter().try_for_each(create)
    }

    pub fn is_staged(&self, file: &FileEntry) -> bool {
        self.get_staged_path(file).is_ok_and(|path| self.files.get_length(&path).is_ok())
    }

    /// Keeps those of `files` for which [`Self::is_staged`] equals `is_staged`, without an attempt to open each.
    pub fn retain_files(&self, files: &mut Vec<FileEntry>, is_staged: bool) -> Result<()> {
        let mut staged_names = BTreeSet::new();
        for directory in self.list_directories() {
            let names =
                self.get_file_system().list_directory(directory).with_path(IoAction::List, directory)?;
            let stems = names.iter().filter_map(|name| name.strip_suffix(".staged")?.rsplit_once('.'));
            staged_names.extend(stems.map(|(file_name, _version)| file_name.to_owned()));
        }
        files.retain(|file| (staged_names.contains(&file.name) && self.is_staged(file)) == is_staged);
        Ok(())
    }

    pub fn write_chunk(
        &self,
        salt: u64,
        entry: &FileEntry,
        offset: u64,
        bytes: &[u8],
        checks: &FileChecks,
    ) -> Result<()> {
        let result = self.write_and_check_chunk(salt, entry, offset, bytes, checks);
        // Afterwards, so that no deletion forgets the file before it exists.
        self.written_paths.lock().insert(self.get_staged_path(entry)?);
        result
    }

    /// Each chunk is synced, so that a sync of the log never queues behind a whole file.
    fn write_and_check_chunk(
        &self,
        salt: u64,
        entry: &FileEntry,
        offset: u64,
        bytes: &[u8],
        checks: &FileChecks,
    ) -> Result<()> {
        let (file_system, staged_path) = (self.get_file_system(), self.get_staged_path(entry)?);
        let path = staged_path.with_extension("partial");
        let expected_offset = self.partial_lengths.lock().get(&path).copied();
        let file = match expected_offset {
            None if offset == 0 => file_system.create_file(&path),
            Some(length) if offset <= length => file_system.open_for_writing(&path),
            _ => fail!(Refused, "{} lacks the bytes before offset {offset}", entry.name),
        };
        let file = file.with_path(IoAction::Open, &path)?;
        let end_offset = offset + bytes.len() as u64;
        let result =
            file.write_at(bytes, offset).and_then(|()| file.sync()).with_path(IoAction::Write, &path);
        if result.is_ok() && end_offset < entry.length {
            self.partial_lengths.lock().insert(path, end_offset);
            return Ok(());
        }
        self.partial_lengths.lock().remove(&path);
        result?;
        if let Some(segment) = entry.get_segment()
            && !self.accepts_damaged_segments.load(Ordering::Relaxed)
        {
            // A full segment must end with the batch that says so.
            let end_offset =
                if segment.is_head() && entry.version.1 > 0 { entry.length as u32 } else { u32::MAX };
            self.merge_own_batches(&*file, &path, salt, segment, end_offset, &checks.lost_offsets)?;
        }
        if checks.verifies_table
            && !is_table_file_intact(&*file, entry.length, entry.version.0 as u32)
                .with_path(IoAction::Read, &path)?
        {
            return Err(ReplicationError::DamagedFile(entry.name.clone()));
        }
        Ok(file_system.rename_file(&path, &staged_path).with_path(IoAction::Rename, &path)?)
    }

    /// Replaces each damaged batch of the received `file` with this directory's, or fails. That may be damaged too, but
    /// in other values, so a damaged batch never replaces another. One at `lost_offsets` stays if the directory has none.
    fn merge_own_batches(
        &self,
        file: &dyn File,
        path: &Path,
        salt: u64,
        segment: SegmentId,
        end_offset: u32,
        lost_offsets: &[u32],
    ) -> Result<()> {
        let mut reader = self.files.open_segment(path.into(), segment, salt)?;
        let (mut next_offset, mut has_damage) = (0, false);
        while let Some(offset) = reader.find_damage(next_offset, end_offset)? {
            // The first refusal makes a leader repair its file from any follower.
            let was_refused = self.received_damage.lock().insert(segment, true).is_some();
            let may_merge = was_refused || self.is_adopting.load(Ordering::Relaxed);
            let header = reader.read_header(offset)?.filter(|_| may_merge);
            let mut own_reader = self
                .files
                .open_segment(self.files.log_directory.join(segment.to_string()), segment, salt)
                .ok();
            // A header has the incarnation, the sequence number and the checksum of the records, so no batch of another
            // history matches.
            let own_batch = own_reader.as_mut().and_then(|reader| reader.read_batch(offset).ok()?);
            if own_batch.is_none() && lost_offsets.contains(&offset) {
                has_damage = true;
                next_offset = find_next_header_offset(&mut reader, offset)?.unwrap_or(end_offset);
                continue;
            }
            let Some(batch) = own_batch.filter(|batch| Some(batch.header) == header) else {
                return Err(ReplicationError::DamagedFile(segment.to_string()));
            };
            file.write_at(batch.bytes, offset.into())
                .and_then(|()| file.sync())
                .with_path(IoAction::Write, path)?;
            has_damage |= !batch.is_intact();
            next_offset =
                if batch.header.ends_segment { end_offset } else { offset + batch.bytes.len() as u32 };
        }
        self.received_damage.lock().entry(segment).and_modify(|is_damaged| *is_damaged = has_damage);
        Ok(())
    }

    /// Returns the segments that this process has staged with damage since the last call.
    pub fn take_damaged_segments(&self) -> BTreeSet<SegmentId> {
        let received_damage = std::mem::take(&mut *self.received_damage.lock());
        received_damage
            .into_iter()
            .filter_map(|(segment, has_damage)| has_damage.then_some(segment))
            .collect()
    }

    /// Deletes the staged files that are not among `files`, and so belong to an abandoned file set.
    pub fn delete_staged_except(&self, files: &[FileEntry]) -> Result<()> {
        let kept_paths = self.delete_written_except(files)?;
        self.delete_files(|path, name| is_staged_file_name(name) && !kept_paths.contains(path))
    }

    /// [`Self::delete_staged_except`] for the files that this process has written, which lists no directory. Returns
    /// the staged paths of `files`.
    pub fn delete_written_except(&self, files: &[FileEntry]) -> Result<BTreeSet<PathBuf>> {
        let kept_paths =
            files.iter().map(|file| self.get_staged_path(file)).collect::<Result<BTreeSet<_>>>()?;
        self.partial_lengths.lock().clear();
        let mut written_paths = self.written_paths.lock();
        let partial_paths = written_paths.iter().map(|path| path.with_extension("partial"));
        for path in partial_paths.chain(written_paths.difference(&kept_paths).cloned()) {
            ignore_not_found(self.get_file_system().remove_file(&path)).with_path(IoAction::Delete, &path)?;
        }
        written_paths.retain(|path| kept_paths.contains(path));
        Ok(kept_paths)
    }

    pub fn measure_files(&self, is_selected: impl Fn(&str) -> bool) -> Result<u64> {
        self.list_directories().iter().map(|directory| self.measure_directory(directory, &is_selected)).sum()
    }

    pub fn measure_directory(&self, directory: &Path, is_selected: impl Fn(&str) -> bool) -> Result<u64> {
        let mut names =
            self.get_file_system().list_directory(directory).with_path(IoAction::Read, directory)?;
        names.sort_unstable();
        // The open log may rename a file meanwhile.
        let measure = |name: &String| self.files.get_length(&directory.join(name)).unwrap_or(0);
        Ok(names.iter().filter(|name| is_selected(name)).map(measure).sum())
    }

    pub fn delete_files(&self, is_unused: impl Fn(&Path, &str) -> bool) -> Result<()> {
        self.list_directories().iter().try_for_each(|directory| self.delete_files_in(directory, &is_unused))
    }

    fn delete_files_in(&self, directory: &Path, is_unused: impl Fn(&Path, &str) -> bool) -> Result<()> {
        let mut names =
            self.get_file_system().list_directory(directory).with_path(IoAction::List, directory)?;
        names.retain(|name| is_unused(&directory.join(name), name));
        names.sort_unstable();
        for path in names.iter().map(|name| directory.join(name)) {
            ignore_not_found(self.get_file_system().remove_file(&path)).with_path(IoAction::Delete, &path)?;
        }
        Ok(())
    }

    pub fn get_incomplete_path(&self) -> PathBuf {
        self.files.log_directory.join(INCOMPLETE_FILE_NAME)
    }

    /// Durably marks the copy as incomplete until the next installation.
    pub fn mark_incomplete(&self) -> Result<(), LogError> {
        let (path, directory) = (self.get_incomplete_path(), &self.files.log_directory);
        self.get_file_system().create_file(&path).with_path(IoAction::Create, &path)?;
        // The file exists, so even ENOSPC must not read as "no effect".
        self.get_file_system()
            .sync_directory(directory)
            .map_err(io::Error::other)
            .with_path(IoAction::Sync, directory)
    }

    pub fn is_marked_incomplete(&self) -> Result<bool, LogError> {
        let path = self.get_incomplete_path();
        match self.get_file_system().open_for_reading(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true).with_path(IoAction::Open, &path),
        }
    }

    pub fn create_incomplete_error(&self) -> LogError {
        let reason = "the copy is incomplete, because a file set has begun to replace it";
        LogError::from_corruption(&self.get_incomplete_path(), 0u64, reason)
    }

    fn get_install_path(&self) -> PathBuf {
        self.files.log_directory.join(INSTALL_FILE_NAME)
    }

    pub fn read_installation(&self) -> Result<Option<Installation>, LogError> {
        metadata_file::read(self.get_file_system(), &self.get_install_path())
    }

    /// The point after which the file set replaces the directory's copy, whatever happens.
    pub fn commit_installation(&self, installation: &mut Installation) -> Result<(), LogError> {
        if let Some(bytes) = &mut installation.file_set.checkpoint {
            let path = self.files.get_checkpoint_path().with_extension("staged");
            metadata_file::replace(self.get_file_system(), &path, &std::mem::take(bytes))?;
        }
        self.sync_directories()?;
        metadata_file::replace(
            self.get_file_system(),
            &self.get_install_path(),
            &metadata_file::encode(installation.file_set.manifest.get_active_format(), installation),
        )
    }

    /// Gives the staged files their names.
    pub fn rename_files(&self, installation: &Installation) -> Result<()> {
        let rename = |source: &Path, destination: &Path| {
            ignore_not_found(self.get_file_system().rename_file(source, destination))
                .with_path(IoAction::Rename, source)
        };
        // It is from a time when this directory served the store, and describes the files that are replaced now.
        let copy_path = self.files.index_directory.join(CHECKPOINT_COPY_FILE_NAME);
        ignore_not_found(self.get_file_system().remove_file(&copy_path))
            .with_path(IoAction::Delete, &copy_path)?;
        for file in &installation.staged_files {
            rename(&self.get_staged_path(file)?, &self.files.get_path(&file.name)?)?;
        }
        let path = self.files.get_checkpoint_path();
        if installation.file_set.checkpoint.is_some() {
            rename(&path.with_extension("staged"), &path)?;
        } else {
            ignore_not_found(self.get_file_system().remove_file(&path)).with_path(IoAction::Delete, &path)?;
        }
        Ok(self.sync_directories()?)
    }

    /// Head segments differ in length between copies. `known_lengths` saves opening most of them.
    fn measure_segments(
        &self,
        installation: &Installation,
        known_lengths: &BTreeMap<SegmentId, u32>,
    ) -> Result<BTreeMap<SegmentId, u32>, LogError> {
        let staged: BTreeSet<_> =
            installation.staged_files.iter().filter_map(FileEntry::get_segment).collect();
        let synced_end = installation.file_set.tip.next_batch;
        let mut known_lengths = known_lengths.iter().peekable();
        let measure = |(&segment, &source_length): (&SegmentId, &u32)| {
            while known_lengths.next_if(|(known, _)| **known < segment).is_some() {}
            let known_entry = known_lengths.next_if(|(known, _)| **known == segment);
            let known_length = known_entry.map(|(_, length)| *length).filter(|_| !staged.contains(&segment));
            if let Some(length) = known_length.filter(|length| *length >= source_length) {
                return Ok((segment, length));
            }
            // A power loss during an extension can leave part of a block, which readers ignore.
            let file_length = match self.files.get_length(&self.files.log_directory.join(segment.to_string()))
            {
                // A committed installation must complete, or the directory never opens. The copy is then a damaged one.
                Err(LogError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                    source_length.into()
                }
                result => result?,
            };
            let mut length = (file_length - file_length % BLOCK_SIZE as u64) as u32;
            if segment == synced_end.segment {
                // A concurrent append may have extended the file without having synced it yet.
                length = length.min(known_length.unwrap_or(0).max(synced_end.offset));
            }
            Ok((segment, length))
        };
        installation.file_set.manifest.segments.iter().map(measure).collect()
    }

    /// For an installation that keeps the tail.
    pub fn merge_manifest(
        &self,
        installation: &Installation,
        directory: &LogDirectory,
    ) -> Result<(), LogError> {
        let lengths = self.measure_segments(installation, &directory.get_manifest().segments)?;
        directory.adopt_manifest(&installation.file_set.manifest, lengths)
    }

    /// For an installation that replaces the log, which must be closed.
    pub fn replace_manifest(&self, installation: &Installation) -> Result<()> {
        let mut manifest = installation.file_set.manifest.clone();
        let manifest_path = self.files.log_directory.join(MANIFEST_FILE_NAME);
        let previous = metadata_file::read::<Manifest>(self.get_file_system(), &manifest_path).ok().flatten();
        let mut known_lengths =
            previous.as_ref().map(|previous| BTreeMap::clone(&previous.segments)).unwrap_or_default();
        known_lengths.remove(&installation.file_set.tip.next_batch.segment);
        *manifest.segments = self.measure_segments(installation, &known_lengths)?;
        let keeps_history =
            self.files.history_retention.get().is_some_and(|retention| retention.is_enabled());
        if let Some(previous) = previous.filter(|_| keeps_history) {
            manifest.inherit_history_segments(&previous);
        }
        let replace = |name, bytes: Vec<u8>| {
            metadata_file::replace(self.get_file_system(), &self.files.log_directory.join(name), &bytes)
        };
        replace(MANIFEST_FILE_NAME, manifest.encode_file())?;
        replace(
            IDENTITY_FILE_NAME,
            metadata_file::encode(manifest.get_active_format(), &installation.file_set.identity),
        )?;
        // Batches of a discarded history must not survive in a file that is recycled. The history recycles none
        // that it finds at a start.
        self.delete_files(|_, name| {
            [GROUP_FILE_NAME, SYNCED_POSITION_FILE_NAME].contains(&name)
                || SegmentId::from_file_name(name)
                    .filter(|segment| !keeps_history || !manifest.is_history_segment(*segment))
                    .is_some_and(|segment| !manifest.segments.contains_key(&segment))
        })
    }

    pub fn finish_installation(&self, installation: &Installation) -> Result<()> {
        let incomplete_path = self.get_incomplete_path();
        let names: BTreeSet<&str> = installation.file_set.files.iter().map(|file| &*file.name).collect();
        self.delete_files_in(&self.files.index_directory, |_, name| {
            (is_table_file_name(name) && !names.contains(name)) || name == xalog_engine::MARK_FILE_NAME
        })?;
        ignore_not_found(self.get_file_system().remove_file(&incomplete_path))
            .with_path(IoAction::Delete, &incomplete_path)?;
        self.sync_directories()?;
        let (path, directory) = (self.get_install_path(), &self.files.log_directory);
        self.get_file_system().remove_file(&path).with_path(IoAction::Delete, &path)?;
        Ok(self.get_file_system().sync_directory(directory).with_path(IoAction::Sync, directory)?)
    }
}

#[cfg(test)]
mod tests {
    use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
    use xalog_log::Location;
    use xalog_platform::{
        simulated_disk::{Fault, IoKind, SimulatedDisk},
        simulated_scheduler::SimulatedScheduler,
    };

    use super::*;
    use crate::replica::Replica;

    async fn create_replica() -> (SimulatedDisk, Arc<Replica>, FileSet) {
        let (disk, path) = (SimulatedDisk::new(1), Path::new("/data"));
        let environment = SimulatedScheduler::new(1).create_environment(&disk);
        create_store(&environment, path).unwrap();
        let progress = RecoveryProgress::default();
        Engine::open(environment.clone(), path, EngineOptions::default(), &progress).unwrap().close().await;
        let replica = Replica::open(&environment, path).unwrap();
        let (file_set, _) = replica.connect().open_file_set().await.unwrap();
        (disk, replica, file_set)
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_installation_completes_without_the_index_directory() {
        let (disk, replica, file_set) = create_replica().await;
        let (environment, tip) = (&replica.files.environment, file_set.tip);
        let mut installation = Installation { file_set, staged_files: Vec::new(), keeps_tail: true };
        Staging::new(replica.files.clone()).commit_installation(&mut installation).unwrap();
        let log_copy = Path::new("/copy/log");
        environment.file_system.create_directory(log_copy).unwrap();
        for path in disk.list_files("/data/log") {
            disk.write_file(log_copy.join(path.file_name().unwrap()), &disk.read_file(&path));
        }
        assert_eq!(Replica::open(environment, Path::new("/copy")).unwrap().get_tip(), Some(tip));
    }

    #[tokio::test(start_paused = true)]
    async fn an_installation_removes_the_copy_of_the_previous_checkpoint() {
        let (disk, replica, file_set) = create_replica().await;
        let copy_path = replica.files.index_directory.join(CHECKPOINT_COPY_FILE_NAME);
        disk.write_file(&copy_path, b"checkpoint");
        let installation = Installation { file_set, staged_files: Vec::new(), keeps_tail: true };
        Staging::new(replica.files.clone()).rename_files(&installation).unwrap();
        assert!(!disk.list_files("/data/index").contains(&copy_path));
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_installation_that_has_lost_a_segment_leaves_a_damaged_copy() {
        for keeps_tail in [false, true] {
            let (_disk, replica, mut file_set) = create_replica().await;
            let segment = SegmentId::from_sealed_number(file_set.manifest.next_sealed_number);
            file_set.manifest.next_sealed_number += 1;
            file_set.manifest.segments.insert(segment, BLOCK_SIZE as u32);
            let mut installation = Installation { file_set, staged_files: Vec::new(), keeps_tail };
            Staging::new(replica.files.clone()).commit_installation(&mut installation).unwrap();
            replica.close();
            let reopened = Replica::open(&replica.files.environment, Path::new("/data")).unwrap();
            let damage = reopened.get_damage().unwrap().to_string();
            assert!(damage.contains(&segment.to_string()), "{damage}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_installation_completes_after_failed_reads() {
        let (disk, replica, mut file_set) = create_replica().await;
        file_set.manifest.properties.insert("name".into(), "value".into());
        let mut installation = Installation { file_set, staged_files: Vec::new(), keeps_tail: true };
        Staging::new(replica.files.clone()).commit_installation(&mut installation).unwrap();
        replica.close();
        let open_replica = || Replica::open(&replica.files.environment, Path::new("/data"));
        (0..10).for_each(|_| disk.schedule_fault(Fault::fail_next(IoKind::Read, "/log/head")));
        drop(open_replica());
        disk.cancel_faults();
        assert!(open_replica().unwrap().get_manifest().unwrap().properties.contains_key("name"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_listed_length_has_only_whole_blocks_that_are_synced() {
        let (disk, replica, file_set) = create_replica().await;
        let Location { segment, offset: synced_length } = file_set.tip.next_batch;
        let file_length = synced_length as usize + BLOCK_SIZE + 100;
        disk.write_file(format!("/data/log/{segment}"), &vec![0; file_length]);

        let mut installation = Installation { file_set, staged_files: Vec::new(), keeps_tail: true };
        let staging = Staging::new(replica.files.clone());
        let measure = |installation: &_| staging.measure_segments(installation, &BTreeMap::new()).unwrap();
        assert_eq!(measure(&installation)[&segment], synced_length);
        installation.file_set.tip.next_batch = Location { segment: segment.get_successor(), offset: 0 };
        assert_eq!(measure(&installation)[&segment], synced_length + BLOCK_SIZE as u32);
    }
}
