//! A follower's allocation of spare segments, on the simulated disk.

use std::{env, fs, path::Path, process::Command, time::Duration};

use tokio::time::sleep;
use xalog_log::{
    FollowerLog, HistoryRetention, IoAction, LargePayload, Location, Log, LogDirectory, LogError, LogOptions,
    LogTip, Manifest, RecordBuffer, RecoveringLog, SegmentId,
    batch::BLOCK_SIZE,
    create_log,
    format::{MIN_ACTIVE_FORMAT, TEST_FORMAT_VARIABLE, TEST_FORMAT_VERSION},
    metadata_file,
};
use xalog_platform::{
    Environment,
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};

const DIRECTORY: &str = "/log";
const SEGMENT_SIZE: u64 = 16 << 10;
/// Simulated time, in which the background work finishes.
const SETTLING_TIME: Duration = Duration::from_secs(1);

fn open_follower(disk: &SimulatedDisk) -> Result<FollowerLog, LogError> {
    let environment = SimulatedScheduler::new(1).create_environment(disk);
    FollowerLog::open(&environment, Path::new(DIRECTORY), None)
}

/// Returns a log, and a copy of its disk that lacks several segments.
async fn create_source_and_old_copy() -> (Log, SimulatedDisk) {
    let (disk, directory) = (SimulatedDisk::new(1), Path::new(DIRECTORY));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    let store_id = create_log(&environment, directory).unwrap();
    // With the test format, a new log would start in that.
    let mut manifest = Manifest::new(store_id);
    if manifest.properties.remove("active-format").is_some() {
        metadata_file::replace(
            &*environment.file_system,
            &directory.join("manifest"),
            &manifest.encode_file(),
        )
        .unwrap();
    }
    let options = LogOptions { segment_size: SEGMENT_SIZE, ..Default::default() };
    let mut log = RecoveringLog::open(&environment, directory, options).unwrap();
    log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
    let log = log.start().unwrap();
    sleep(SETTLING_TIME).await;
    let copy = disk.fork(2);
    copy.crash_process();
    for _ in 0..40 {
        let sequence = log.append(&RecordBuffer::from_metadata(vec![7; 100])).sequence;
        log.wait_until_durable(sequence).await.unwrap();
    }
    (log, copy)
}

async fn append_next_batch(source: &Log, follower: &mut FollowerLog) -> Result<(), LogError> {
    let (start, end) = (follower.get_tip().unwrap().next_batch, source.get_tip().next_batch);
    let batch = source.get_directory().read_batches(start, end, 1).unwrap();
    let result = follower.append_batches(&batch, SEGMENT_SIZE);
    sleep(SETTLING_TIME).await;
    result.map(|tip| assert!(tip.is_some(), "the batch at {start:?} does not continue the follower"))
}

#[tokio::test(start_paused = true)]
async fn a_spare_segment_is_not_created_again_after_a_failed_directory_sync() {
    // Each allocation syncs the directory after the segment's creation and after the manifest's rename.
    for skip_count in [1, 3, 0, 2] {
        let (source, disk) = create_source_and_old_copy().await;
        let mut follower = open_follower(&disk).unwrap();
        disk.schedule_fault(Fault { skip_count, ..Fault::fail_next(IoKind::SyncDirectory, "") });
        while disk.take_injected_faults().is_empty() {
            append_next_batch(&source, &mut follower).await.unwrap();
        }
        // A second creation would leave the file empty, although the renamed manifest lists it.
        disk.schedule_fault(Fault {
            effect: FaultEffect::Crash,
            ..Fault::fail_next(IoKind::Allocate, "head")
        });
        let error = loop {
            if let Err(error) = append_next_batch(&source, &mut follower).await {
                break error;
            }
        };
        disk.cancel_faults();
        disk.crash_process();

        let reopened = open_follower(&disk).unwrap();
        assert_eq!(reopened.get_tip(), follower.get_tip());
        for (segment, listed_length) in &reopened.get_directory().get_manifest().segments {
            let file_length = reopened.get_directory().open_reader(*segment).unwrap().get_file_length();
            assert_eq!(file_length, *listed_length as usize, "the length of {segment}");
        }
        assert!(matches!(error, LogError::Io { action: IoAction::Sync, .. }), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_segment_is_created_again_after_the_volume_was_full() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    disk.take_free_space();
    let error = loop {
        if let Err(error) = append_next_batch(&source, &mut follower).await {
            break error;
        }
    };
    assert!(error.is_storage_full(), "{error}");

    disk.set_capacity(1 << 30);
    while follower.get_tip() != Some(source.get_tip()) {
        append_next_batch(&source, &mut follower).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_reopens_after_it_has_written_to_a_truncated_spare_segment() {
    let (source, disk) = create_source_and_old_copy().await;
    disk.write_file(Path::new(DIRECTORY).join("head-000000000001.segment"), &[]);
    let mut follower = open_follower(&disk).unwrap();
    while follower.get_tip().unwrap().last_batch.segment.get_number() == 0 {
        append_next_batch(&source, &mut follower).await.unwrap();
    }
    disk.lose_power();
    assert_eq!(open_follower(&disk).unwrap().get_tip(), follower.get_tip());
}

/// Writes two batches at once. Returns the tip before them.
async fn append_group(source: &Log, follower: &mut FollowerLog) -> LogTip {
    while follower.get_tip().unwrap().next_batch.offset > 0 {
        append_next_batch(source, follower).await.unwrap();
    }
    append_next_batch(source, follower).await.unwrap();
    let tip = follower.get_tip().unwrap();
    let group = source.read_batches(tip.next_batch, source.get_tip().next_batch, 8192).unwrap();
    follower.append_batches(&group, SEGMENT_SIZE).unwrap().unwrap();
    tip
}

#[tokio::test(start_paused = true)]
async fn failed_reads_never_cut_an_intact_group() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    append_group(&source, &mut follower).await;
    for (kind, fault_count) in [(IoKind::Read, 1), (IoKind::Read, 2), (IoKind::Open, 1), (IoKind::Open, 2)] {
        for skip_count in 0.. {
            let disk = disk.fork(1);
            (0..fault_count)
                .for_each(|_| disk.schedule_fault(Fault { skip_count, ..Fault::fail_next(kind, "") }));
            match open_follower(&disk) {
                Ok(reopened) => assert_eq!(reopened.get_tip(), follower.get_tip(), "{kind:?} {skip_count}"),
                Err(error) => assert!(matches!(error, LogError::Io { .. }), "{error}"),
            }
            disk.crash_process();
            assert_eq!(open_follower(&disk).unwrap().get_tip(), follower.get_tip(), "{kind:?} {skip_count}");
            if disk.take_injected_faults().is_empty() {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_group_that_the_manifest_records_as_synced_is_not_cut() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    let start = append_group(&source, &mut follower).await.next_batch;
    follower.get_directory().set_property("name", Some("value")).unwrap();
    disk.lose_power();
    let path = source.get_segment_path(start.segment);
    disk.flip_bit(&path, start.offset.into(), 0);
    let bytes = disk.read_file(&path);
    assert!(matches!(open_follower(&disk), Err(LogError::Corrupted { .. })));
    assert!(disk.read_file(&path) == bytes, "opening the log has changed {path:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_last_group_is_cut_off_and_appended_again() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    let (directory, tip) = (source.get_directory(), append_group(&source, &mut follower).await);
    disk.flip_bit(directory.get_segment_path(tip.next_batch.segment), tip.next_batch.offset.into(), 0);
    // The first start cuts the group off.
    for _ in 0..2 {
        disk.lose_power();
        follower = open_follower(&disk).unwrap();
        assert_eq!(follower.get_tip(), Some(tip));
    }
    append_next_batch(&source, &mut follower).await.unwrap();
    assert!(follower.get_tip() > Some(tip));
}

/// Appends `batch_count` batches of one block each with one write. Returns the tip before them.
fn append_at_once(source: &LogDirectory, follower: &mut FollowerLog, batch_count: usize) -> LogTip {
    let tip = follower.get_tip().unwrap();
    let end = Location { offset: u32::MAX, ..tip.next_batch };
    let batches = source.read_batches(tip.next_batch, end, batch_count * BLOCK_SIZE).unwrap();
    follower.append_batches(&batches, SEGMENT_SIZE).unwrap().unwrap();
    tip
}

/// Returns a follower whose next batch starts a segment.
async fn open_at_segment_start(source: &Log, disk: &SimulatedDisk) -> FollowerLog {
    let mut follower = open_follower(disk).unwrap();
    while follower.get_tip().unwrap().next_batch.offset > 0 {
        append_next_batch(source, &mut follower).await.unwrap();
    }
    follower
}

/// Opens a copy of `disk` in which the blocks of `segment` with `block_indexes` are zero.
fn open_without_blocks(
    disk: &SimulatedDisk,
    segment: SegmentId,
    block_indexes: &[usize],
) -> Result<FollowerLog, LogError> {
    let (disk, path) = (disk.fork(1), Path::new(DIRECTORY).join(segment.to_string()));
    disk.lose_power();
    let mut bytes = disk.read_file(&path);
    block_indexes.iter().for_each(|index| bytes[index * BLOCK_SIZE..][..BLOCK_SIZE].fill(0));
    disk.write_file(&path, &bytes);
    open_follower(&disk)
}

#[tokio::test(start_paused = true)]
async fn lost_batches_are_corruption_exactly_if_a_header_of_a_later_write_remains() {
    let (source, initial_disk) = create_source_and_old_copy().await;
    for first_count in 1..4 {
        let disk = initial_disk.fork(1);
        let mut follower = open_at_segment_start(&source, &disk).await;
        let start = append_at_once(&source, &mut follower, first_count).next_batch;
        append_at_once(&source, &mut follower, 4 - first_count);
        for lost_mask in 1..16 {
            let (lost, kept): (Vec<usize>, Vec<usize>) =
                (0..4).partition(|index| lost_mask >> index & 1 == 1);
            let result = open_without_blocks(&disk, start.segment, &lost);
            if lost[0] < first_count && kept.last() >= Some(&first_count) {
                assert!(matches!(result, Err(LogError::Corrupted { .. })), "{first_count} {lost:?}");
                continue;
            }
            let mut reopened = result.unwrap();
            assert_eq!(
                reopened.get_tip().unwrap().next_batch,
                start.advance_by((lost[0] * BLOCK_SIZE) as u32)
            );
            // Another leader's batches could otherwise be continued by the remaining ones.
            reopened.clean_up().unwrap();
            let header_count =
                reopened.get_directory().open_reader(start.segment).unwrap().read_headers().count();
            assert_eq!(header_count, lost[0], "{first_count} {lost:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn headers_from_another_follower_describe_the_writes_of_their_receiver() {
    let (source, sender_disk) = create_source_and_old_copy().await;
    let disk = sender_disk.fork(1);
    let mut sender = open_at_segment_start(&source, &sender_disk).await;
    let segment = append_at_once(&source, &mut sender, 2).next_batch.segment;
    assert!(open_without_blocks(&sender_disk, segment, &[0]).is_ok());
    let mut follower = open_at_segment_start(&source, &disk).await;
    for _ in 0..2 {
        append_at_once(sender.get_directory(), &mut follower, 1);
    }
    assert!(matches!(open_without_blocks(&disk, segment, &[0]), Err(LogError::Corrupted { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_torn_group_of_format_3_is_cut_off() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_at_segment_start(&source, &disk).await;
    let [tip, _] = [1, 1].map(|batch_count| append_at_once(&source, &mut follower, batch_count));
    let segment = tip.next_batch.segment;
    let group = (segment.0.to_le_bytes(), 0u32.to_le_bytes(), (2 * BLOCK_SIZE as u32).to_le_bytes());
    let bytes = metadata_file::encode(3, &group);
    metadata_file::replace(&*disk.get_file_system(), Path::new("/log/group"), &bytes).unwrap();
    assert_eq!(open_without_blocks(&disk, segment, &[0]).unwrap().get_tip(), Some(tip));
}

#[tokio::test(start_paused = true)]
async fn a_write_of_several_batches_takes_one_sync() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_at_segment_start(&source, &disk).await;
    append_next_batch(&source, &mut follower).await.unwrap();
    disk.schedule_fault(Fault { skip_count: 1, ..Fault::fail_next(IoKind::Sync, "") });
    append_at_once(&source, &mut follower, 3);
    disk.cancel_faults();
    disk.lose_power();
    assert_eq!(open_follower(&disk).unwrap().get_tip(), follower.get_tip());
}

#[tokio::test(start_paused = true)]
async fn an_incarnation_whose_marker_was_cut_off_is_listed_once_after_its_batches_arrive_again() {
    let (disk, directory) = (SimulatedDisk::new(1), Path::new(DIRECTORY));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    create_log(&environment, directory).unwrap();
    let start_log = || {
        let mut log = RecoveringLog::open(&environment, directory, LogOptions::default()).unwrap();
        log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
        log.start().unwrap()
    };
    start_log().close().await;
    let source = start_log();
    source.persist_incarnations().unwrap();
    let (copy, marker) = (disk.fork(1), source.get_tip().last_batch);
    copy.flip_bit(source.get_segment_path(marker.segment), marker.offset.into(), 0);
    let mut follower = open_follower(&copy).unwrap();
    append_next_batch(&source, &mut follower).await.unwrap();
    assert_eq!(follower.get_directory().get_manifest().incarnations, source.get_manifest().incarnations);
}

/// On a real disk, because the promotion must interrupt another thread.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_is_promoted_while_it_fills_a_spare_segment() {
    const SPARE_SIZE: u64 = 256 << 20;
    let (environment, root) = (Environment::from_os(), tempfile::tempdir().unwrap());
    let [source_path, copy_path] = ["source", "copy"].map(|name| root.path().join(name));
    let create_options = || LogOptions { segment_size: SEGMENT_SIZE, ..Default::default() };
    let write_records = async |mut log: RecoveringLog| {
        log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
        let log = log.start().unwrap();
        for _ in 0..20 {
            let sequence = log.append(&RecordBuffer::from_metadata(vec![7; 100])).sequence;
            log.wait_until_durable(sequence).await.unwrap();
        }
        log
    };
    let open_source = || RecoveringLog::open(&environment, &source_path, create_options()).unwrap();
    let list_files = |path| fs::read_dir(path).unwrap().map(Result::unwrap);
    create_log(&environment, &source_path).unwrap();
    write_records(open_source()).await.close().await;
    fs::create_dir(&copy_path).unwrap();
    for file in list_files(&source_path) {
        fs::copy(file.path(), copy_path.join(file.file_name())).unwrap();
    }
    let source = write_records(open_source()).await;

    // The first batch of a segment starts the allocation of a spare.
    let mut follower = FollowerLog::open(&environment, &copy_path, None).unwrap();
    loop {
        let start = follower.get_tip().unwrap().next_batch;
        let batch = source.get_directory().read_batches(start, source.get_tip().next_batch, 1).unwrap();
        let segment_size = if start.offset == 0 { SPARE_SIZE } else { SEGMENT_SIZE };
        follower.append_batches(&batch, segment_size).unwrap().unwrap();
        if start.offset == 0 {
            break;
        }
    }
    while !list_files(&copy_path).any(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 1 << 20)) {
        sleep(Duration::from_millis(1)).await;
    }

    let promoted = write_records(follower.into_recovering_log(&environment, create_options()).unwrap()).await;
    let sequence = promoted.get_durable_sequence();
    promoted.close().await;
    source.close().await;
    assert_eq!(
        FollowerLog::open(&environment, &copy_path, None).unwrap().get_tip().unwrap().sequence,
        sequence
    );
}

/// A promotion replays nothing that the follower has appended, so only the follower can record that seed.
#[tokio::test(start_paused = true)]
async fn a_follower_keeps_the_seed_of_a_staged_batch_that_is_later_than_a_file_set() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    let file_set_manifest = follower.get_directory().get_manifest();
    let mut payload = Box::new(LargePayload::new(100, SEGMENT_SIZE as usize));
    payload.append_bytes(&[7; SEGMENT_SIZE as usize]);
    source.stage_payload(&mut payload).unwrap();
    source.append_with_payload(
        &RecordBuffer::encode_for_payload(&"large", &payload),
        Some(payload),
        xalog_log::SyncMode::Immediate,
    );
    sleep(SETTLING_TIME).await;
    let expected_properties = source.get_manifest().properties.clone();
    assert!(expected_properties.keys().any(|name| name.starts_with("seed-of-")));

    while follower.get_tip() < Some(source.get_tip()) {
        append_next_batch(&source, &mut follower).await.unwrap();
    }
    let directory = follower.get_directory();
    assert_eq!(directory.get_manifest().properties, expected_properties, "after the append");
    directory.adopt_manifest(&file_set_manifest, (*file_set_manifest.segments).clone()).unwrap();
    assert_eq!(directory.get_manifest().properties, expected_properties, "after the file set");
}

/// Release 0.3.0 may have committed a vote of the oldest segment, which the leader has removed last.
#[tokio::test(start_paused = true)]
async fn a_follower_that_removes_many_segments_of_format_4_at_once_keeps_those_that_the_leader_keeps() {
    let (source, disk) = create_source_and_old_copy().await;
    let mut follower = open_follower(&disk).unwrap();
    while follower.get_tip() < Some(source.get_tip()) {
        append_next_batch(&source, &mut follower).await.unwrap();
    }
    let retention = HistoryRetention { max_age: Duration::from_secs(3600), max_bytes: 3 * SEGMENT_SIZE };
    source.get_directory().set_history_retention(retention);
    follower.get_directory().set_history_retention(retention);
    let segments = Vec::from_iter(source.get_manifest().segments.keys().copied());
    for index in [1, 2, 3, 4, 5, 6, 0] {
        source.get_directory().remove_segments(&[segments[index]]).unwrap();
    }
    let manifest = source.get_manifest();
    follower.get_directory().adopt_manifest(&manifest, (*manifest.segments).clone()).unwrap();
    let names = disk.get_file_system().list_directory(Path::new(DIRECTORY)).unwrap();
    let is_kept = |index: &usize| names.iter().any(|name| name.starts_with(&segments[*index].to_string()));
    assert_eq!(Vec::from_iter((0..7).filter(is_kept)), [0, 5, 6], "{names:?}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_raises_its_manifest_before_a_batch_of_a_later_format() {
    // The variable applies to the whole process, so the test runs in a child.
    if env::var_os(TEST_FORMAT_VARIABLE).is_none() {
        let mut command = Command::new(env::current_exe().unwrap());
        let output =
            command.arg("a_follower_raises_its_manifest").env(TEST_FORMAT_VARIABLE, "1").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    let (source, disk) = create_source_and_old_copy().await;
    let read_format = || {
        let bytes = metadata_file::read_bytes(&*disk.get_file_system(), Path::new("/log/manifest"));
        metadata_file::peek_version(&bytes.unwrap().unwrap()).unwrap()
    };
    let mut follower = open_follower(&disk).unwrap();
    while follower.get_tip() < Some(source.get_tip()) {
        append_next_batch(&source, &mut follower).await.unwrap();
    }
    assert_eq!(read_format(), MIN_ACTIVE_FORMAT);
    let (file_set_manifest, tip) = (follower.get_directory().get_manifest(), follower.get_tip());
    source.raise_active_format(TEST_FORMAT_VERSION).unwrap();
    source.wait_until_durable(source.append(&RecordBuffer::from_metadata(vec![7])).sequence).await.unwrap();

    disk.schedule_fault(Fault::fail_next(IoKind::Sync, "manifest"));
    append_next_batch(&source, &mut follower).await.unwrap_err();
    drop(follower);
    let mut follower = open_follower(&disk).unwrap();
    assert_eq!((read_format(), follower.get_tip()), (MIN_ACTIVE_FORMAT, tip));
    append_next_batch(&source, &mut follower).await.unwrap();
    assert_eq!(read_format(), TEST_FORMAT_VERSION, "after the append");
    follower
        .get_directory()
        .adopt_manifest(&file_set_manifest, (*file_set_manifest.segments).clone())
        .unwrap();
    assert_eq!(read_format(), TEST_FORMAT_VERSION, "after the earlier file set");
}
