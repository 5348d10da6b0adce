//! Keeps the first header of each full segment in one file, so that a restart or a failover of a large store does not
//! open every segment to describe it. `journal/segment-headers.md` has the options.
//!
//! Nothing invalidates the file. A reader checks its highest head segment and its highest sealed one, which proves the
//! lower ones. One incarnation writes one log, so equal head segments have equal predecessors. A manifest that lists a
//! sealed segment descends from its writer's, and no later incarnation reuses a lower number.
//!
//! The checked segment itself is not proven, because a failover may have replaced the batches after its first one.

use std::collections::BTreeSet;

use xalog_log::{IoAction, IoContext, LogDirectory, LogError, LogTip, Manifest, SegmentId, metadata_file};

use super::{StoreFiles, catch_file_damage};

/// In the index directory, with the other derived files.
const FILE_NAME: &str = "segment-headers";
/// The most segments that a start opens. A store with fewer has no file.
pub(super) const MAX_UNSAVED_COUNT: usize = 256;

/// A segment that no longer grows, the incarnation of its first batch, and its file's length.
pub(super) type SegmentHeader = (SegmentId, u64, u64);

impl StoreFiles {
    /// A failure only costs the next start its time.
    pub(super) fn save_headers(&self, manifest: &Manifest, salt: u64, headers: &[SegmentHeader]) {
        let bytes = metadata_file::encode(manifest.get_active_format(), &(salt, headers));
        let (file_system, path) = (&*self.environment.file_system, self.index_directory.join(FILE_NAME));
        if let Err(error) = metadata_file::replace_without_directory_sync(file_system, &path, &bytes) {
            tracing::warn!(%error, "cannot save the headers of the segments");
        }
    }

    /// Returns the saved headers that still hold for the log that ends at `tip`, in the order in which they were saved.
    pub(super) fn load_headers(
        &self,
        manifest: &Manifest,
        salt: u64,
        tip: LogTip,
    ) -> Result<Vec<SegmentHeader>, LogError> {
        let (file_system, directory) = (&*self.environment.file_system, &self.log_directory);
        let content = metadata_file::read::<(u64, Vec<SegmentHeader>)>(
            file_system,
            &self.index_directory.join(FILE_NAME),
        );
        let Some((_, mut headers)) =
            catch_file_damage(content)?.flatten().filter(|content| content.0 == salt)
        else {
            return Ok(Vec::new());
        };
        let names = file_system.list_directory(directory).with_path(IoAction::List, directory)?;
        let present_segments =
            BTreeSet::from_iter(names.iter().filter_map(|name| SegmentId::from_file_name(name)));
        headers.retain(|(segment, _, file_length)| {
            let is_full = !segment.is_head() || *segment < tip.last_batch.segment;
            let is_listed =
                manifest.segments.get(segment).is_some_and(|length| u64::from(*length) <= *file_length);
            is_full && is_listed && present_segments.contains(segment)
        });
        for is_head in [false, true] {
            let is_of_kind = |header: &SegmentHeader| header.0.is_head() == is_head;
            let Some((segment, incarnation, _)) = headers.iter().copied().filter(is_of_kind).max() else {
                continue;
            };
            let reader = self.open_segment(directory.join(segment.to_string()), segment, salt);
            let header = catch_file_damage(reader.and_then(|mut reader| reader.read_header(0)))?.flatten();
            let is_same_history = header.is_some_and(|header| header.incarnation == incarnation);
            headers.retain(|header| !is_of_kind(header) || (is_same_history && header.0 < segment));
        }
        Ok(headers)
    }

    /// Whether the file of `segment` is of another history than its known header. No checksum shows that, and a
    /// listing does not open the file.
    pub(crate) fn is_segment_replaced(
        &self,
        directory: &LogDirectory,
        segment: SegmentId,
    ) -> Result<bool, LogError> {
        let Some(incarnation) = self.find_known_incarnation(segment) else { return Ok(false) };
        let header = directory.open_reader(segment).and_then(|mut reader| reader.read_header(0));
        Ok(catch_file_damage(header)?.flatten().is_some_and(|header| header.incarnation != incarnation))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
    use xalog_platform::{
        Environment,
        simulated_disk::{IoKind, SimulatedDisk},
        simulated_scheduler::SimulatedScheduler,
    };
    use xalog_proto::{Completion, ExecuteRequest, Operation, Put, Request, Xid, operation::Kind};

    use super::*;
    use crate::{ReplicationError, file_set::FileEntry, replica::Replica};

    const SEGMENT_SIZE: usize = 64 << 10;
    const SEGMENT_COUNT: usize = 2 * MAX_UNSAVED_COUNT;

    fn create_environment(disk: &SimulatedDisk, seed: u64) -> Environment {
        SimulatedScheduler::new(seed).create_environment(disk)
    }

    /// Fills [`SEGMENT_COUNT`] head segments in an incarnation that `seed` chooses, and cleans half of them.
    async fn fill_store(disk: &SimulatedDisk, seed: u64) {
        let options = EngineOptions { segment_size: SEGMENT_SIZE as u64, ..EngineOptions::default() };
        let environment = create_environment(disk, seed);
        let engine =
            Engine::open(environment, Path::new("/data"), options, &RecoveryProgress::default()).unwrap();
        for index in 0..SEGMENT_COUNT {
            let key = index.to_be_bytes().to_vec();
            let request = ExecuteRequest {
                xid: Some(Xid {
                    format_id: 1,
                    global_transaction_id: key.clone(),
                    branch_qualifier: Vec::new(),
                }),
                operations: vec![Operation {
                    kind: Some(Kind::Put(Put { key, value: vec![1; SEGMENT_SIZE] })),
                }],
                completion: Completion::Commit.into(),
                ..Default::default()
            };
            engine.handle_durably(Request::Execute(request), &"test".into()).await.unwrap();
        }
        engine.write_checkpoint().await.unwrap();
        let mut segments = engine.get_log().list_segments();
        segments.truncate(SEGMENT_COUNT / 2);
        engine.clean_segments(segments).await.unwrap();
        engine.close().await;
    }

    fn create_empty_store() -> SimulatedDisk {
        let disk = SimulatedDisk::new(1);
        create_store(&create_environment(&disk, 1), Path::new("/data")).unwrap();
        disk
    }

    /// Returns the files that a new process lists, and the number of its reads.
    fn list_files(disk: &SimulatedDisk, saves_headers: bool) -> (crate::error::Result<Vec<FileEntry>>, u64) {
        let replica = Replica::open(&create_environment(disk, 1), Path::new("/data")).unwrap();
        if saves_headers {
            replica.files.enable_saved_headers();
        }
        let start_count = disk.get_operation_count(Some(IoKind::Read));
        let files = replica.describe_store().map(|file_set| file_set.files);
        (files, disk.get_operation_count(Some(IoKind::Read)) - start_count)
    }

    #[tokio::test(start_paused = true)]
    async fn a_restart_lists_the_same_files_without_reading_them() {
        let disk = create_empty_store();
        fill_store(&disk, 1).await;
        let (expected_files, first_read_count) = list_files(&disk, true);
        assert!(first_read_count > MAX_UNSAVED_COUNT as u64, "{first_read_count}");
        let (files, read_count) = list_files(&disk, true);
        assert_eq!(files.unwrap(), *expected_files.as_ref().unwrap());
        assert!(read_count < 10, "{read_count}");

        disk.flip_bit("/data/index/segment-headers", 100, 0);
        assert_eq!(list_files(&disk, true).0.unwrap(), expected_files.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn the_headers_of_another_history_with_the_same_names_are_ignored() {
        let disk = create_empty_store();
        let other_disk = disk.fork(2);
        fill_store(&disk, 1).await;
        fill_store(&other_disk, 2).await;
        let [expected_files, other_files] = [(&disk, false), (&other_disk, true)]
            .map(|(disk, saves_headers)| list_files(disk, saves_headers).0.unwrap());
        for is_head in [false, true] {
            let find_file = |files: &[FileEntry]| {
                files.iter().find(|file| file.get_segment().unwrap().is_head() == is_head).cloned().unwrap()
            };
            let (file, other_file) = (find_file(&expected_files), find_file(&other_files));
            assert!(
                file.name == other_file.name && file.version != other_file.version,
                "{file:?}, {other_file:?}"
            );
        }
        disk.write_file("/data/index/segment-headers", &other_disk.read_file("/data/index/segment-headers"));
        assert_eq!(list_files(&disk, true).0.unwrap(), expected_files);
    }

    /// A failover can replace the rest of a full head segment, and a follower extends the file but not its listed length.
    #[tokio::test(start_paused = true)]
    async fn the_last_saved_head_segment_may_have_grown_in_another_history() {
        let disk = create_empty_store();
        fill_store(&disk, 1).await;
        list_files(&disk, true).0.unwrap();
        let content = metadata_file::decode::<(u64, Vec<SegmentHeader>)>(
            &disk.read_file("/data/index/segment-headers"),
            Path::new(FILE_NAME),
        );
        let segments = content.unwrap().1.into_iter().map(|header| header.0);
        let path = format!("/data/log/{}", segments.filter(|segment| segment.is_head()).max().unwrap());
        disk.write_file(&path, &[disk.read_file(&path), vec![0; SEGMENT_SIZE]].concat());
        let [files, expected_files] =
            [true, false].map(|saves_headers| list_files(&disk, saves_headers).0.unwrap());
        assert_eq!(files.iter().zip(&expected_files).find(|(file, expected)| file != expected), None);
    }

    #[tokio::test(start_paused = true)]
    async fn the_scrub_finds_an_intact_segment_of_another_history() {
        let disk = create_empty_store();
        let other_disk = disk.fork(2);
        fill_store(&disk, 1).await;
        fill_store(&other_disk, 2).await;
        let files = list_files(&disk, true).0.unwrap();
        let segments = Vec::from_iter(files.iter().filter_map(FileEntry::get_segment));
        let replaced_segments = [false, true].map(|is_head| {
            let segment = *segments.iter().find(|segment| segment.is_head() == is_head).unwrap();
            let path = format!("/data/log/{segment}");
            disk.write_file(&path, &other_disk.read_file(&path));
            segment
        });
        let replica = Replica::open(&create_environment(&disk, 1), Path::new("/data")).unwrap();
        replica.files.enable_saved_headers();
        assert_eq!(replica.describe_store().unwrap().files, files);
        let count_requests = || replica.repair_requests.lock().get_segment_count();
        for segment in segments {
            let earlier_count = count_requests();
            assert!(replica.check_segment(segment).unwrap());
            assert_eq!(count_requests() > earlier_count, replaced_segments.contains(&segment), "{segment}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_deleted_segment_is_not_listed() {
        let disk = create_empty_store();
        fill_store(&disk, 1).await;
        let name = list_files(&disk, true).0.unwrap().swap_remove(0).name;
        let replica = Replica::open(&create_environment(&disk, 1), Path::new("/data")).unwrap();
        replica.files.enable_saved_headers();
        disk.delete_file(format!("/data/log/{name}"));
        assert!(
            matches!(replica.describe_store(), Err(ReplicationError::DamagedFile(found)) if found == name)
        );
    }
}
