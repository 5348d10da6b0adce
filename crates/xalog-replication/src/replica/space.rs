//! Frees the space that a file set needs on a replica's volume.
//!
//! Files that can be recomputed go first, and leave the copy complete. Segments go only at the request of
//! the sender, who knows whether the store depends on this copy.

use std::{collections::BTreeSet, path::Path};

use xalog_engine::{RESERVED_INODE_COUNT, ownership::is_table_file_name, replication::ReserveTarget};
use xalog_log::{IoAction, IoContext, LogError, LogTip, SegmentId};

use super::{Content, Damage, Replica};
use crate::{
    error::{ReplicationError, Result, fail},
    file_set::FileEntry,
    space_report::{ReportedSegments, SpaceReport, estimate_installation_bytes},
    state::{ReplicaState, Role},
};

/// A file system takes at most one byte in this many for the block maps of new files.
const BLOCK_MAP_RATIO: u64 = 256;

/// A file set's files, and those of them that the replica lacks.
pub(super) struct FileSetFiles<'a> {
    pub tip: LogTip,
    pub all_files: &'a [FileEntry],
    pub absent_files: &'a [FileEntry],
    /// `all_files` omits segments that the replica keeps.
    pub is_incremental: bool,
}

impl FileSetFiles<'_> {
    fn list_kept_names(&self) -> BTreeSet<String> {
        let list_names =
            |files: &[FileEntry]| BTreeSet::from_iter(files.iter().map(|file| file.name.clone()));
        &list_names(self.all_files) - &list_names(self.absent_files)
    }
}

fn add_block_map_bytes(byte_count: u64) -> u64 {
    byte_count + byte_count / BLOCK_MAP_RATIO
}

fn describe_shortage(directory: &Path, available_bytes: u64, required_bytes: u64) -> String {
    format!(
        "the volume of {directory:?} has {available_bytes} bytes free, but a file set needs {required_bytes}"
    )
}

/// What a `DiscardCopy` with this token deletes. Any later listing or append cancels it, so that a
/// delayed request has no effect.
pub(super) struct DiscardOffer {
    token: u64,
    kept_names: BTreeSet<String>,
}

fn is_obsolete(kept_names: &BTreeSet<String>, name: &str) -> bool {
    (SegmentId::from_file_name(name).is_some() || is_table_file_name(name)) && !kept_names.contains(name)
}

impl Replica {
    /// The staged checkpoint, `log/install`, the manifest and the identity. In a first copy, they replace no file.
    pub const INSTALLATION_INODE_COUNT: u64 = 4;

    /// Includes the history, and the files that only wait to be recycled.
    pub fn measure_available_bytes(&self) -> Result<u64> {
        let recyclable_bytes = self
            .get_log()
            .map_or(0, |(directory, _)| directory.get_recyclable_bytes() + directory.get_history_bytes());
        Ok(self.measure_free_bytes(&self.files.log_directory)? + recyclable_bytes)
    }

    /// Later spare segments leave the floor of `reserve`.
    pub(super) fn report_space(&self, reserve: ReserveTarget, known_digest: u64) -> Result<SpaceReport> {
        let (directory, tip) = self.require_log()?;
        directory.set_free_space_floor(reserve.spare_segment_floor);
        // Batches and a file set may take as much again before the next report.
        directory.limit_history(2 * reserve.length)?;
        // A spare segment needs free space above the floor even if it recycles a file.
        let spare_bytes = self.measure_available_bytes()?.saturating_sub(reserve.spare_segment_floor);
        directory.set_recycling_capacity(reserve.recycling_capacity.min(spare_bytes / 4))?;
        // A file that waits to be recycled frees no inode. Above this count, the leader refuses nothing for inodes.
        if self.count_available_inodes(&self.files.log_directory)? < 2 * RESERVED_INODE_COUNT {
            directory.delete_recyclable_files()?;
            directory.delete_history()?;
        }
        let index_directory = &self.files.index_directory;
        let lengths = directory.get_manifest().segments.clone();
        let segments_digest = lengths.get_digest();
        Ok(SpaceReport {
            reserve_length: reserve.length,
            segments: if segments_digest == known_digest {
                Default::default()
            } else {
                ReportedSegments::new(lengths)
            },
            segments_digest,
            open_head_number: tip.next_batch.segment.get_number(),
            // The next file set creates a lost `index/` again, and sends every table.
            table_count: Some(self.count_tables().unwrap_or(0)),
            has_index_volume: self.has_index_volume().unwrap_or(false),
            table_bytes: self.staging.measure_directory(index_directory, is_table_file_name).unwrap_or(0),
            available_inode_count: self
                .count_available_inodes(&self.files.log_directory)?
                .min(self.count_available_inodes(index_directory).unwrap_or(u64::MAX)),
            index_available_bytes: self.measure_free_bytes(index_directory).unwrap_or(0),
            available_bytes: self.measure_available_bytes()?,
        })
    }

    fn count_tables(&self) -> Result<u64> {
        let path = &self.files.index_directory;
        let names =
            self.files.environment.file_system.list_directory(path).with_path(IoAction::List, path)?;
        Ok(names.iter().filter(|name| is_table_file_name(name)).count() as u64)
    }

    fn has_index_volume(&self) -> Result<bool> {
        let [log_volume_id, index_volume_id] =
            [&self.files.log_directory, &self.files.index_directory].map(|path| {
                self.files.environment.file_system.get_volume_id(path).with_path(IoAction::Inspect, path)
            });
        Ok(log_volume_id? != index_volume_id?)
    }

    pub fn count_available_inodes(&self, path: &Path) -> Result<u64> {
        let count =
            self.files.environment.file_system.count_free_inodes(path).with_path(IoAction::Inspect, path)?;
        Ok(count.unwrap_or(u64::MAX))
    }

    fn measure_free_bytes(&self, path: &Path) -> Result<u64> {
        Ok(self.files.environment.file_system.get_available_bytes(path).with_path(IoAction::Read, path)?)
    }

    /// Frees enough to write `new_files` and `checkpoint_bytes` and to install `file_set`, if the copy can stay
    /// complete. The caller holds the lock on `removed_segments`.
    pub(super) fn ensure_free_space(
        &self,
        file_set: &FileSetFiles<'_>,
        new_files: &[FileEntry],
        checkpoint_bytes: u64,
    ) -> Result<()> {
        self.discard_offer.lock().take();
        let sum_lengths = |is_table: bool| -> u64 {
            new_files
                .iter()
                .filter(|file| is_table_file_name(&file.name) == is_table)
                .map(|file| file.length)
                .sum()
        };
        let (log_bytes, index_bytes) = (sum_lengths(false), sum_lengths(true) + checkpoint_bytes);
        if !self.has_index_volume()? {
            // Bytes come first, because the files that are deleted for them free inodes too.
            self.ensure_log_space(file_set, log_bytes + index_bytes, true)?;
            return self.ensure_free_inodes(&self.files.log_directory, new_files.len());
        }
        let directory = &self.files.index_directory;
        let (available_bytes, required_bytes) =
            (self.measure_free_bytes(directory)?, add_block_map_bytes(index_bytes));
        if available_bytes < required_bytes
            && !self.delete_obsolete_tables(file_set, required_bytes - available_bytes)?
        {
            let message = describe_shortage(directory, available_bytes, required_bytes);
            fail!(Refused, "{message}; free space on that volume, or enlarge it");
        }
        self.ensure_log_space(file_set, log_bytes, false)?;
        let table_count = new_files.iter().filter(|file| is_table_file_name(&file.name)).count();
        self.ensure_free_inodes(directory, table_count)?;
        self.ensure_free_inodes(&self.files.log_directory, new_files.len() - table_count)
    }

    /// Staged files that are never installed would take the inodes of batches, and an installation that lacks one
    /// after its commit ends the process.
    fn ensure_free_inodes(&self, directory: &Path, file_count: usize) -> Result<()> {
        let required_count = file_count as u64 + Self::INSTALLATION_INODE_COUNT;
        if self.count_available_inodes(directory)? >= required_count {
            return Ok(());
        }
        self.delete_unused_segments()?;
        let available_count = self.count_available_inodes(directory)?;
        if available_count < required_count {
            fail!(
                Refused,
                "the volume of {directory:?} has {available_count} free inodes, but a file set needs {required_count}; \
                 delete other files on that volume"
            );
        }
        Ok(())
    }

    pub(crate) fn delete_unused_segments(&self) -> Result<()> {
        if let Content::Intact(log) = &mut *self.content.lock() {
            log.clean_up()?;
            log.get_directory().delete_unused_files()?;
        }
        match self.get_log() {
            Some((directory, _)) => Ok(directory.delete_history().map(drop)?),
            None => self.staging.delete_files(|_, name| xalog_log::is_history_file_name(name)),
        }
    }

    /// Does so only if that frees `missing_bytes`, and returns whether it did. Until the file set is installed,
    /// whoever serves the copy has to rebuild the index.
    fn delete_obsolete_tables(&self, file_set: &FileSetFiles<'_>, missing_bytes: u64) -> Result<bool> {
        // A leader waits for its follower, whereas a backup must stay whole until its successor is complete.
        let state = ReplicaState::read(&self.files.environment, &self.files.data_directory)?;
        let kept_names = file_set.list_kept_names();
        let is_obsolete_table = |name: &str| is_table_file_name(name) && !kept_names.contains(name);
        if state.is_some_and(|state| state.role == Role::Backup)
            || self.staging.measure_files(is_obsolete_table)? < missing_bytes
        {
            return Ok(false);
        }
        // The simulation accepts a missing table only on a follower that has reached this point.
        drop(self.files.environment.scheduler.get_delay("follower.before_table_deletion"));
        self.close_standby_files();
        self.staging.delete_files(|_, name| is_obsolete_table(name))?;
        Ok(self.staging.sync_directories().map(|()| true)?)
    }

    /// `has_tables` says that the volume of `log/` holds `index/` too.
    fn ensure_log_space(&self, file_set: &FileSetFiles<'_>, byte_count: u64, has_tables: bool) -> Result<()> {
        let own_manifest = self.get_manifest().filter(|_| file_set.is_incremental);
        let file_count =
            file_set.all_files.len() + own_manifest.map_or(0, |manifest| manifest.segments.len());
        let required_bytes = add_block_map_bytes(byte_count) + estimate_installation_bytes(file_count);
        if self.measure_free_bytes(&self.files.log_directory)? >= required_bytes {
            return Ok(());
        }
        if file_set.is_incremental {
            fail!(Incomplete, "a copy that must free space needs the entry of each file");
        }
        // Some file systems report freed blocks late, so the sums do not measure again.
        let available_bytes = self.measure_available_bytes()?;
        self.delete_unused_segments()?;
        if available_bytes >= required_bytes {
            return Ok(self.staging.sync_directories()?);
        }
        if has_tables && self.delete_obsolete_tables(file_set, required_bytes - available_bytes)? {
            return Ok(());
        }
        let message = describe_shortage(&self.files.data_directory, available_bytes, required_bytes);
        let kept_names = file_set.list_kept_names();
        let obsolete_bytes = self.staging.measure_files(|name| {
            is_obsolete(&kept_names, name) && (has_tables || !is_table_file_name(name))
        })?;
        // A copy without a tip cannot identify its last head segment, and receives that one again.
        let last_head = file_set.all_files.iter().rfind(|file| {
            kept_names.contains(&file.name) && file.get_segment().is_some_and(SegmentId::is_head)
        });
        if available_bytes + obsolete_bytes < required_bytes + last_head.map_or(0, |file| file.length) {
            fail!(Refused, "{message}; free space on that volume, or enlarge it");
        }
        let token = self.files.environment.scheduler.generate_random();
        // The batches after the file set may have been confirmed. The sender needs a later file set.
        let content = self.content.lock();
        if !matches!(&*content, Content::Intact(log) if log.get_tip() > Some(file_set.tip)) {
            *self.discard_offer.lock() = Some(DiscardOffer { token, kept_names });
        }
        Err(ReplicationError::DiscardNeeded { message, token })
    }

    /// Returns the tip, and the one before a discard by this process. They are read together, because a report with
    /// neither ends its recovered state.
    pub fn get_tip_or_discarded_tip(&self) -> (Option<LogTip>, Option<LogTip>) {
        match &*self.content.lock() {
            Content::Intact(log) => (log.get_tip(), None),
            Content::Damaged(Damage { error: LogError::Corrupted { path, .. }, reached_tip, .. })
                if *path == self.staging.get_incomplete_path() =>
            {
                (None, *reached_tip)
            }
            _ => (None, None),
        }
    }

    /// Deletes the files that the offer's file set lacks. Until a file set is installed, the copy is
    /// treated as a damaged one, also after a crash: it has no tip, and cannot be promoted.
    pub(super) fn discard_copy(&self, token: u64) -> Result<()> {
        let _guard = self.removed_segments.lock();
        let mut content = self.content.lock();
        let Some(offer) = self.discard_offer.lock().take_if(|offer| offer.token == token) else {
            fail!(Refused, "the copy has changed since the file set for which it was to be discarded")
        };
        self.set_confirmable_tip(None);
        self.staging.mark_incomplete()?;
        *content = Content::Damaged(content.describe_damage(self.staging.create_incomplete_error()));
        drop(content);
        self.close_standby_files();
        tracing::warn!("the volume is too small for two copies; replacing the old one with a file set");
        let result = self.staging.delete_files(|_, name| is_obsolete(&offer.kept_names, name));
        self.files.forget_headers();
        result.and_then(|()| Ok(self.staging.sync_directories()?))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::*;
    use crate::transfer::{Pace, Transfer, TransferProgress};

    #[tokio::test(start_paused = true)]
    async fn a_file_set_that_lacks_inodes_fails_before_the_commit_of_its_installation() {
        check_first_copy_with_few_inodes(false).await;
        check_first_copy_with_few_inodes(true).await;
    }

    async fn check_first_copy_with_few_inodes(has_checkpoint: bool) {
        for free_inode_count in 0..100 {
            let (disk, path) = (Arc::new(SimulatedDisk::new(1)), Path::new("/data"));
            let environment = SimulatedScheduler::new(1).create_environment(&disk);
            create_store(&environment, path).unwrap();
            let progress = RecoveryProgress::default();
            let engine =
                Engine::open(environment.clone(), path, EngineOptions::default(), &progress).unwrap();
            if has_checkpoint {
                engine.write_checkpoint().await.unwrap();
            }
            engine.close().await;
            drop(engine);
            let source = Replica::open(&environment, path).unwrap();
            let copy = Replica::create(&environment, Path::new("/copy")).unwrap();
            disk.set_max_file_count(disk.list_files("/").len() as u64 + free_inode_count);
            let transfer =
                Transfer::new(Pace::BACKGROUND, || Ok((source.connect(), copy.connect()))).unwrap();
            let file_set = source.describe_store().unwrap();
            let Err(error) = transfer.copy_file_set(file_set, &TransferProgress::default()).await else {
                assert!(free_inode_count > 0);
                return;
            };
            assert!(!disk.list_files("/copy").iter().any(|path| path.ends_with("install")), "{error}");
        }
        panic!("no file set was installed");
    }
}
