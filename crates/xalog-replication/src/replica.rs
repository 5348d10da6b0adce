//! A data directory that no engine has open: a follower, a backup or a restored copy.

mod damage;
mod repair_requests;
mod space;
mod standby;
mod tail_repair;

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use parking_lot::{Mutex, RwLock};
use xalog_engine::{Standby, ownership::check_store_names_unused};
use xalog_log::{
    FollowerLog, Identity, IoAction, IoContext, LogDirectory, LogError, LogTip, Manifest, SegmentId, StoreId,
};
use xalog_platform::Environment;

pub use self::damage::LogScanner;
use self::{
    damage::Damage,
    repair_requests::RepairRequests,
    space::{DiscardOffer, FileSetFiles},
};
use crate::{
    condition::Watched,
    control::RecordId,
    error::{Result, fail},
    exhaustion::block_while_exhausted,
    file_set::{FileEntry, FileSet, MAX_CHUNK_SIZE, SegmentEntry, StoreFiles, catch_file_damage},
    protocol::{Link, LocalPeer, Reply, Request, Response},
    staging::{Installation, Staging},
};

enum Content {
    Empty,
    Damaged(Damage),
    Intact(FollowerLog),
}

/// What a follower may confirm to a client.
#[derive(Clone, Copy, Default)]
pub(crate) struct ConfirmableLog {
    /// 0 while the follower stores another promise, and once it has failed or closed.
    pub promised_epoch: u64,
    /// That of the latest append, unless the copy has been discarded since. After damage it is like an
    /// acknowledgement that is still on its way to the leader.
    synced_tip: Option<LogTip>,
}

impl ConfirmableLog {
    /// `CHECK_TIP_EPOCH`, `CHECK_SEQUENCE`: a log that ends in another epoch may have another record with that number.
    pub fn has_record(&self, record: RecordId) -> bool {
        self.synced_tip.is_some_and(|tip| tip.incarnation == record.epoch && tip.sequence >= record.sequence)
    }
}

/// Lock order: `lock`, `removed_segments`, `content`, then `discard_offer`, `repair_requests` or `confirmable_log`.
pub struct Replica {
    pub files: Arc<StoreFiles>,
    pub staging: Staging,
    /// Segments and tables that a file set must replace, although their versions match.
    pub damaged_names: Mutex<BTreeSet<String>>,
    pub(crate) repair_requests: Mutex<RepairRequests>,
    pub(crate) confirmable_log: Watched<ConfirmableLog>,
    content: Mutex<Content>,
    /// Serializes installations. The open log may still recycle the files of these segments.
    removed_segments: Mutex<BTreeSet<SegmentId>>,
    discard_offer: Mutex<Option<DiscardOffer>>,
    standby: OnceLock<Standby>,
    /// That of `content`, for readers that must not wait for an append.
    reported_log: Mutex<Weak<LogDirectory>>,
    /// `None` after [`Self::close`]. Read-locked during every request.
    lock: RwLock<Option<Box<dyn Any + Send + Sync>>>,
}

fn open_log(files: &StoreFiles) -> Result<Content, LogError> {
    let checkpoint = files.read_checkpoint()?.map(|(_, header)| header.position);
    match FollowerLog::open(&files.environment, &files.log_directory, checkpoint) {
        Ok(log) => {
            log.get_directory()
                .set_history_retention(files.history_retention.get().copied().unwrap_or_default());
            Ok(Content::Intact(log))
        }
        Err(LogError::NoStore(_)) => Ok(Content::Empty),
        Err(error @ (LogError::Corrupted { .. } | LogError::Io { action: IoAction::Read, .. }))
            if !error.is_resource_exhausted() =>
        {
            Ok(Content::Damaged(Damage::read(files, error)?))
        }
        Err(error) => Err(error),
    }
}

impl Replica {
    /// Locks the directory, which must exist, and completes an interrupted installation.
    pub fn open(environment: &Environment, data_directory: &Path) -> Result<Arc<Self>> {
        let file_system = &*environment.file_system;
        let lock = match file_system.lock_directory(data_directory) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Err(LogError::InUse(data_directory.into()))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(LogError::NoStore(data_directory.into()))
            }
            result => result.with_path(IoAction::Lock, data_directory),
        }?;
        let files = Arc::new(StoreFiles::new(environment, data_directory));
        // After a process crash, a promise or an installation may be named only in the page cache.
        match file_system.sync_directory(&files.log_directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.with_path(IoAction::Sync, &files.log_directory)?,
        }
        let replica = Self {
            staging: Staging::new(files.clone()),
            files,
            damaged_names: Mutex::default(),
            repair_requests: Mutex::default(),
            confirmable_log: Watched::new(ConfirmableLog::default()),
            content: Mutex::new(Content::Empty),
            removed_segments: Mutex::default(),
            discard_offer: Mutex::default(),
            standby: OnceLock::new(),
            reported_log: Mutex::default(),
            lock: RwLock::new(Some(lock)),
        };
        if let Some(installation) = replica.staging.read_installation()? {
            replica.apply_to_closed_log(&installation)?;
        }
        *replica.content.lock() = match replica.staging.is_marked_incomplete()? {
            true => {
                Content::Damaged(Damage::read(&replica.files, replica.staging.create_incomplete_error())?)
            }
            false => open_log(&replica.files)?,
        };
        Ok(Arc::new(replica))
    }

    /// [`Self::open`] for a directory that may be missing.
    pub fn create(environment: &Environment, data_directory: &Path) -> Result<Arc<Self>> {
        environment
            .file_system
            .create_directory(data_directory)
            .with_path(IoAction::Create, data_directory)?;
        let replica = Self::open(environment, data_directory)?;
        // A valid checkpoint shows that the files are derived from a log that was lost.
        if replica.is_empty() && replica.files.read_checkpoint()?.is_none() {
            check_store_names_unused(&*environment.file_system, data_directory)?;
        }
        Ok(replica)
    }

    /// For a directory that is about to serve, and so receives no file set that would do this, or that needs their space.
    pub fn delete_staged_files(&self) -> Result<()> {
        let _guard = self.removed_segments.lock();
        self.staging.create_directories()?;
        self.staging.delete_staged_except(&[])
    }

    /// Unlocks the directory, even if a job of an abandoned transfer still refers to this replica.
    pub fn close(&self) {
        drop(self.close_for_promotion());
    }

    pub fn connect(self: &Arc<Self>) -> Link {
        let replica = self.clone();
        Link::new(
            LocalPeer::create(&self.files.environment, move |call| replica.execute(call.request, call.data)),
            0,
        )
    }

    /// The log and its tip, if the copy is intact.
    pub fn get_log(&self) -> Option<(Arc<LogDirectory>, Option<LogTip>)> {
        match &*self.content.lock() {
            Content::Intact(log) => Some((log.get_directory().clone(), log.get_tip())),
            _ => None,
        }
    }

    pub fn get_tip(&self) -> Option<LogTip> {
        self.get_log()?.1
    }

    /// The caller holds `content`.
    fn set_confirmable_tip(&self, tip: Option<LogTip>) {
        self.confirmable_log.modify(|log| log.synced_tip = tip);
    }

    pub fn is_empty(&self) -> bool {
        matches!(*self.content.lock(), Content::Empty)
    }

    pub fn get_damage(&self) -> Option<LogError> {
        match &*self.content.lock() {
            Content::Damaged(damage) => Some(damage.error.clone()),
            _ => None,
        }
    }

    /// For damage that opening the log does not find.
    pub fn report_damage(&self, error: LogError) {
        let mut content = self.content.lock();
        // The caller's own rules decide which of the batches may be discarded.
        *content = Content::Damaged(Damage { reached_tip: None, ..content.describe_damage(error) });
    }

    /// Requests the repair of a damaged segment. The copy loses its tip only if the damage hides that. Returns false, without
    /// a check, while it is unknown what the segment should hold. Fails only if the process lacks file descriptors or memory.
    pub fn check_segment(&self, segment: SegmentId) -> Result<bool> {
        let Some((directory, Some(tip))) = self.get_log() else {
            return self.check_segment_of_damaged_copy(segment);
        };
        let find_damage = || match self.files.is_segment_replaced(&directory, segment)? {
            true => Ok(Some(0)),
            false => directory.find_segment_damage(segment, 0, tip),
        };
        if (segment.is_head() && segment > tip.last_batch.segment) || find_damage()?.is_none() {
            return Ok(true);
        }
        // An installation may have removed or replaced the file during the first reading.
        let _guard = self.removed_segments.lock();
        let is_current = self.get_log().is_some_and(|(current, _)| Arc::ptr_eq(&current, &directory));
        if is_current
            && directory.get_manifest().segments.contains_key(&segment)
            && let Some(offset) = find_damage()?
        {
            let path = directory.get_segment_path(segment);
            let error = LogError::from_corruption(&path, offset, "batch is damaged");
            if self.is_log_end_hidden(&directory, segment)? {
                self.content.lock().mark_damaged(error);
            } else {
                tracing::error!(%error, "requesting the repair of a segment; the copy still counts");
                self.repair_requests.lock().request_repair(segment);
            }
        }
        Ok(is_current)
    }

    /// Fails unless the copy is intact and a node has started on it.
    pub fn require_log(&self) -> Result<(Arc<LogDirectory>, LogTip)> {
        match (self.get_log(), self.get_damage()) {
            (Some((directory, Some(tip))), _) => Ok((directory, tip)),
            (_, Some(error)) => Err(error.into()),
            _ => fail!(Incomplete, "{:?} holds no complete copy of a store", self.files.data_directory),
        }
    }

    /// Also of a damaged copy, if that much is readable.
    pub fn get_manifest(&self) -> Option<Arc<Manifest>> {
        self.content.lock().get_manifest()
    }

    /// Also of a damaged copy, if that much is readable.
    pub fn get_identity(&self) -> Option<Identity> {
        self.content.lock().get_identity()
    }

    pub fn get_store_id(&self) -> Option<StoreId> {
        self.get_manifest().map(|manifest| manifest.store_id).or_else(|| Some(self.get_identity()?.store_id))
    }

    /// Runs the requests that read or change the copy. The caller has checked their epoch.
    pub fn execute(&self, request: Request, data: Bytes) -> Reply {
        let lock = self.lock.read();
        lock.as_ref().ok_or(LogError::Closed)?;
        let data = match request {
            Request::Append { previous, segment_size } => {
                let tip = match &mut *self.content.lock() {
                    Content::Intact(log) if log.get_tip() == Some(previous) => {
                        self.discard_offer.lock().take();
                        let tip = if data.is_empty() {
                            Some(previous)
                        } else {
                            let tip = log.append_batches(&data, segment_size)?;
                            self.standby.get().inspect(|standby| standby.report_append(log));
                            tip
                        };
                        self.set_confirmable_tip(tip);
                        tip
                    }
                    _ => None,
                };
                let Some(tip) = tip else {
                    fail!(Refused, "the batches do not continue this copy of the log")
                };
                return Ok((Response::Tip(tip), Bytes::new()));
            }
            Request::ReadAfter { tip } => match self.require_log()? {
                (directory, own_tip)
                    if tip < own_tip
                        && catch_file_damage(directory.verify_prefix(tip, own_tip))? == Some(true) =>
                {
                    directory
                        .read_batches(tip.next_batch, own_tip.next_batch, MAX_CHUNK_SIZE as usize)?
                        .into()
                }
                _ => Bytes::new(),
            },
            Request::ReadBatch { location } => self.read_batch_for_repair(location)?,
            Request::OpenFileSet => {
                let file_set = Box::new(self.describe_store()?);
                return Ok((Response::FileSet { file_set, lease: 0 }, Bytes::new()));
            }
            Request::ReadFile { name, offset, length } => self.files.read_chunk(&name, offset, length)?,
            Request::ListMissingFiles { identity, tip, files, is_incremental } => {
                let _guard = self.removed_segments.lock();
                let (mut absent_files, _) = self.list_absent_files(identity, tip, &files, is_incremental)?;
                self.staging.create_directories()?;
                absent_files.extend(self.select_files_for_repair(&files, &absent_files)?);
                match is_incremental {
                    true => drop(self.staging.delete_written_except(&absent_files)?),
                    false => self.staging.delete_staged_except(&absent_files)?,
                }
                let mut missing_files = absent_files.clone();
                missing_files.retain(|file| !self.staging.is_staged(file));
                let file_set =
                    FileSetFiles { tip, all_files: &files, absent_files: &absent_files, is_incremental };
                self.ensure_free_space(&file_set, &missing_files, 0)?;
                return Ok((Response::MissingFiles(missing_files), Bytes::new()));
            }
            Request::WriteFile { salt, file, offset, checks } => {
                self.staging.write_chunk(salt, &file, offset, &data, &checks).map(|()| Bytes::new())?
            }
            Request::ReserveSpace { reserve, segments_digest } => {
                return Ok((Response::Space(self.report_space(reserve, segments_digest)?), Bytes::new()));
            }
            Request::DiscardCopy { token, .. } => self.discard_copy(token).map(|()| Bytes::new())?,
            Request::Install { file_set, .. } => {
                self.install_file_set(*file_set)?;
                self.get_manifest()
                    .inspect(|manifest| self.repair_requests.lock().retain_listed_segments(manifest));
                self.report_installation();
                Bytes::new()
            }
            _ => fail!(Refused, "this is a follower, but the request is for a leader"),
        };
        Ok((Response::Done, data))
    }

    pub fn describe_store(&self) -> Result<FileSet> {
        let _guard = self.removed_segments.lock();
        let (directory, tip) = self.require_log()?;
        let checkpoint = self.files.read_checkpoint()?.map(|(bytes, _)| bytes);
        self.files.describe_store(
            directory.get_identity(),
            Manifest::clone(&directory.get_manifest()),
            tip,
            checkpoint,
        )
    }

    /// Returns the log if it contains the one that ends at `tip`, within the same incarnation.
    fn get_covering_log(&self, tip: LogTip) -> Option<Arc<LogDirectory>> {
        let (directory, own_tip) = self.get_log()?;
        own_tip.filter(|own_tip| own_tip.incarnation == tip.incarnation && *own_tip >= tip).map(|_| directory)
    }

    /// Returns those of a file set's `files` that are not part of this copy, and the copy's segments.
    fn list_absent_files(
        &self,
        identity: Identity,
        tip: LogTip,
        files: &[FileEntry],
        is_incremental: bool,
    ) -> Result<(Vec<FileEntry>, Vec<SegmentEntry>)> {
        if let Some(own_id) = self.get_store_id().filter(|own_id| *own_id != identity.store_id) {
            let directory = &self.files.data_directory;
            fail!(Refused, "{directory:?} holds store {own_id}, not store {}", identity.store_id);
        }
        let (own_tip, is_covered) = (self.get_tip(), self.get_covering_log(tip).is_some());
        let has_damage =
            || self.repair_requests.lock().get_segment_count() > 0 || !self.damaged_names.lock().is_empty();
        if is_incremental && (!is_covered || has_damage()) {
            fail!(Incomplete, "a copy that is damaged or behind needs the entry of each file");
        }
        let mut own_files = match self.files.read_checkpoint()? {
            Some((_, header)) => self.files.list_tables(&header)?.0,
            None => Vec::new(),
        };
        let list_segments =
            |manifest: Arc<Manifest>| self.files.list_segments(&manifest, identity.salt, own_tip);
        let own_segments = self.get_manifest().map(list_segments).transpose()?.unwrap_or_default();
        let find_entry =
            |file: &FileEntry| Some(own_segments[find_segment(&own_segments, file.get_segment()?)?]);
        own_files.extend(files.iter().filter_map(find_entry).map(FileEntry::from));
        let mut own_files: BTreeMap<String, FileEntry> =
            own_files.into_iter().map(|file| (file.name.clone(), file)).collect();
        if is_covered {
            self.check_tail_files(tip, own_tip, &own_segments)?;
        }
        if let Some(LogError::Corrupted { path, .. } | LogError::Io { path, .. }) = self.get_damage() {
            own_files.retain(|name, _| !path.ends_with(name));
        }
        own_files.retain(|name, _| !self.damaged_names.lock().contains(name));
        let is_present = |file: &FileEntry| {
            let is_common_head = is_covered && file.get_segment().is_some_and(SegmentId::is_head);
            own_files.get(&file.name).is_some_and(|own| is_common_head || self.files.has_content(own, file))
        };
        Ok((files.iter().filter(|file| !is_present(file)).cloned().collect(), own_segments))
    }

    /// A file set that ends at `tip` cannot supply the later batches, up to `own_tip`. If `own_segments` lacks one of
    /// their segments, the copy is damaged: it stops confirming, and accepts only a file set that has them all.
    fn check_tail_files(
        &self,
        tip: LogTip,
        own_tip: Option<LogTip>,
        own_segments: &[SegmentEntry],
    ) -> Result<()> {
        let Some((directory, own_tip)) = self.get_covering_log(tip).zip(own_tip) else { return Ok(()) };
        let is_lost = |segment: &SegmentId| {
            (tip.last_batch.segment..=own_tip.last_batch.segment).contains(segment)
                && segment.is_head()
                && find_segment(own_segments, *segment).is_none()
        };
        if let Some(segment) = directory.get_manifest().segments.keys().copied().find(is_lost) {
            let path = directory.get_segment_path(segment);
            let error = LogError::from_corruption(&path, 0u64, "file is missing, truncated or unreadable");
            self.content.lock().mark_damaged(error.clone());
            return Err(error.into());
        }
        Ok(())
    }

    fn install_file_set(&self, file_set: FileSet) -> Result<()> {
        let mut removed_segments = self.removed_segments.lock();
        let covering_log = self.get_covering_log(file_set.tip);
        let is_incremental = file_set.is_incremental();
        let (mut staged_files, own_segments) =
            self.list_absent_files(file_set.identity, file_set.tip, &file_set.files, is_incremental)?;
        if is_incremental {
            check_omitted_segments(&file_set, &own_segments)?;
        }
        if let Some(file) = staged_files.iter().find(|file| !self.staging.is_staged(file)) {
            fail!(Refused, "the file set's {} has not arrived", file.name);
        }
        let mut repaired_files = self.list_damaged_files(&file_set.files, &staged_files);
        repaired_files.retain(|file| self.staging.is_staged(file));
        // Head segments differ in length between copies, so the log would not open with its own manifest.
        let repairs_head = repaired_files.iter().filter_map(FileEntry::get_segment).any(SegmentId::is_head);
        let interrupts_appends = repairs_head && covering_log.is_some();
        let covering_log = covering_log.filter(|_| !repairs_head);
        staged_files.extend(repaired_files);
        let files = FileSetFiles {
            tip: file_set.tip,
            all_files: &file_set.files,
            absent_files: &staged_files,
            is_incremental,
        };
        self.ensure_free_space(
            &files,
            &[],
            file_set.checkpoint.as_ref().map_or(0, |bytes| bytes.len() as u64),
        )?;
        let mut installation = Installation { file_set, staged_files, keeps_tail: covering_log.is_some() };
        let reuses_name = |directory: &LogDirectory| {
            let manifest = directory.get_manifest();
            let mut segments = installation.staged_files.iter().filter_map(FileEntry::get_segment);
            segments.any(|segment| {
                removed_segments.contains(&segment) || manifest.segments.contains_key(&segment)
            })
        };
        // The usual case, in which appends continue meanwhile.
        if let Some(directory) = covering_log.filter(|directory| !reuses_name(directory)) {
            if let Content::Intact(log) = &mut *self.content.lock() {
                log.clean_up()?;
            }
            let old_manifest = directory.get_manifest();
            self.staging.commit_installation(&mut installation)?;
            self.record_replacements(&installation.staged_files);
            let result = block_while_exhausted(|| {
                self.staging.rename_files(&installation)?;
                self.staging.merge_manifest(&installation, &directory)?;
                self.staging.finish_installation(&installation)
            });
            removed_segments
                .extend(old_manifest.segments.list_difference(&directory.get_manifest().segments));
            return result.map_err(convert_to_final_error);
        }
        let mut content = self.content.lock();
        let (tip, reached_tip) = (installation.file_set.tip, content.get_reached_tip());
        // The batches after the file set may have been confirmed, also if the copy was damaged since.
        let replaces_tail = !installation.keeps_tail
            || installation
                .staged_files
                .iter()
                .any(|file| file.get_segment() == Some(tip.last_batch.segment));
        if replaces_tail && reached_tip > Some(tip) {
            if interrupts_appends {
                fail!(
                    FileSetNeeded,
                    "it repairs a head segment, which needs a transfer without concurrent appends"
                );
            }
            fail!(Refused, "this copy of the log is ahead of the file set, or was before it was damaged");
        }
        self.staging.commit_installation(&mut installation)?;
        let error = LogError::from_corruption(&self.files.log_directory, 0u64, "an installation has failed");
        *content = Content::Damaged(content.describe_damage(error));
        removed_segments.clear();
        self.damaged_names.lock().clear();
        self.record_replacements(&installation.staged_files);
        block_while_exhausted(|| self.apply_to_closed_log(&installation)).map_err(convert_to_final_error)?;
        match block_while_exhausted(|| Ok(open_log(&self.files)?))? {
            Content::Damaged(damage) => *content = Content::Damaged(Damage { reached_tip, ..damage }),
            reopened if reopened.get_reached_tip() >= reached_tip => *content = reopened,
            _ => fail!(Refused, "the log no longer reaches {reached_tip:?} after an installation"),
        }
        Ok(())
    }

    fn apply_to_closed_log(&self, installation: &Installation) -> Result<()> {
        self.files.forget_headers();
        // The operator may have deleted `index/` since a crash interrupted the installation.
        self.staging.create_directories()?;
        self.staging.rename_files(installation)?;
        if !installation.keeps_tail {
            self.staging.replace_manifest(installation)?;
        } else {
            match open_log(&self.files)? {
                Content::Intact(log) => self.staging.merge_manifest(installation, log.get_directory())?,
                // The log may open the next time, with a manifest that lacks the checkpoint's segments.
                Content::Damaged(Damage { error: error @ LogError::Io { .. }, .. }) => {
                    return Err(error.into());
                }
                Content::Damaged(_) | Content::Empty => {}
            }
        }
        self.staging.finish_installation(installation)
    }
}

/// `entries` are in ascending order.
fn find_segment(entries: &[SegmentEntry], segment: SegmentId) -> Option<usize> {
    entries.binary_search_by_key(&segment, |entry| entry.segment).ok()
}

/// Fails unless each segment of the file set's manifest is among its files or `own_segments`.
fn check_omitted_segments(file_set: &FileSet, own_segments: &[SegmentEntry]) -> Result<()> {
    let described_segments = BTreeSet::from_iter(file_set.files.iter().filter_map(FileEntry::get_segment));
    let pairs = file_set
        .manifest
        .segments
        .keys()
        .merge_join_by(own_segments, |segment, own| (*segment).cmp(&own.segment));
    let mut absent_segments = pairs.filter(|pair| pair.is_left()).filter_map(EitherOrBoth::left);
    match absent_segments.find(|segment| !described_segments.contains(segment)) {
        Some(segment) => fail!(Incomplete, "the file set omits {segment}, which this copy lacks"),
        None => Ok(()),
    }
}

/// After its commit, only opening the directory again completes an installation. So even a full
/// volume must not read as an error without effect.
fn convert_to_final_error(error: crate::ReplicationError) -> crate::ReplicationError {
    let cause = Arc::new(io::Error::other(error));
    LogError::Io { action: IoAction::Install, path: "a file set".into(), cause }.into()
}

#[cfg(test)]
mod tests;
