//! What a log holds after crashes and damage, on the simulated disk.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use xalog_log::{
    Appended, Location, Log, LogEnd, LogError, LogOptions, LogPosition, MIN_SEGMENT_SIZE, RecordBuffer,
    RecoveringLog, SYNCED_POSITION_FILE_NAME, SegmentId, create_log, metadata_file,
};
use xalog_platform::{
    simulated_disk::{Fault, IoKind, SimulatedDisk, Writeback},
    simulated_scheduler::SimulatedScheduler,
};

const DIRECTORY: &str = "/log";

fn create_disk(seed: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(seed);
    create_log(&SimulatedScheduler::new(seed).create_environment(&disk), Path::new(DIRECTORY)).unwrap();
    disk
}

fn open_log(disk: &SimulatedDisk, from: Option<LogPosition>) -> Result<(Log, Vec<u64>, LogEnd), LogError> {
    let environment = SimulatedScheduler::new(disk.get_crash_count()).create_environment(disk);
    let mut log = RecoveringLog::open(
        &environment,
        Path::new(DIRECTORY),
        LogOptions { segment_size: 2 * MIN_SEGMENT_SIZE, ..LogOptions::default() },
    )?;
    let mut numbers = Vec::new();
    let end = log.replay(from, |record| record.decode().map(|number| numbers.push(number)))?;
    Ok((log.start()?, numbers, end))
}

fn append_number(log: &Log, number: u64, payload_length: usize) -> Appended {
    let mut record = RecordBuffer::encode(&number, 0);
    record.extend_payload(&vec![0xa5; payload_length]);
    log.append(&record)
}

async fn append_durably(log: &Log, number: u64) -> Appended {
    let appended = append_number(log, number, 100);
    log.wait_until_durable(appended.sequence).await.unwrap();
    appended
}

fn get_segment_path(segment: SegmentId) -> PathBuf {
    Path::new(DIRECTORY).join(segment.to_string())
}

/// Starts at the block of `location`. Returns the file.
fn zero_segment_from(disk: &SimulatedDisk, location: Location) -> PathBuf {
    let path = get_segment_path(location.segment);
    let mut bytes = disk.read_file(&path);
    bytes[location.offset as usize / 4096 * 4096..].fill(0);
    disk.write_file(&path, &bytes);
    path
}

fn assert_corrupted(disk: &SimulatedDisk, expected_path: &Path) {
    match open_log(disk, None) {
        Err(LogError::Corrupted { path, .. }) => assert_eq!(path, expected_path),
        other => panic!("expected corruption, got {:?}", other.map(|(_, numbers, _)| numbers)),
    }
}

#[tokio::test(start_paused = true)]
async fn every_durable_record_survives_a_crash_at_any_step() {
    for seed in 0..300 {
        let disk = create_disk(seed);
        let mut durable_count = 0;
        for round in 0..4 {
            let (log, numbers, _) = open_log(&disk, None).unwrap();
            assert!(numbers.len() as u64 >= durable_count, "seed {seed}");
            assert!(numbers.iter().copied().eq(0..numbers.len() as u64), "seed {seed}");
            disk.schedule_fault(Fault::crash_after((seed * 7 + round * 13) % 60));
            for number in numbers.len() as u64.. {
                // Some records are larger than a segment.
                let sequence =
                    append_number(&log, number, (number * number * 977 % 40_000) as usize).sequence;
                if number % 3 == 0 && log.wait_until_durable(sequence).await.is_err() {
                    break;
                }
            }
            durable_count = log.get_durable_sequence();
            log.close().await;
            if (seed + round) % 3 != 0 {
                disk.lose_power();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_of_an_earlier_format_has_the_current_version_before_its_first_new_record() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    // Afterwards the spare segments exist, so a start has no other reason to write the manifest.
    tokio::time::sleep(Duration::from_secs(1)).await;
    log.close().await;
    let file_system = SimulatedScheduler::new(1).create_environment(&disk).file_system;
    let path = Path::new(DIRECTORY).join("manifest");
    let read_manifest = || metadata_file::read_bytes(&*file_system, &path).unwrap().unwrap();
    let mut manifest: xalog_log::Manifest = metadata_file::decode(&read_manifest(), &path).unwrap();
    manifest.properties.remove("active-format").unwrap();
    let bytes = metadata_file::encode(1, &manifest);
    metadata_file::replace(&*file_system, &path, &bytes).unwrap();

    let (_log, numbers, _) = open_log(&disk, None).unwrap();
    assert_eq!(numbers, [0]);
    assert_eq!(metadata_file::peek_version(&read_manifest()), Some(xalog_log::format::MIN_ACTIVE_FORMAT));
}

#[tokio::test(start_paused = true)]
async fn replay_resumes_after_a_position_and_skips_removed_segments() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    for number in 0..20 {
        append_durably(&log, number).await;
    }
    let position = log.get_end_position();
    append_durably(&log, 20).await;
    log.remove_segments(&[SegmentId::from_head_number(1)]).unwrap();
    log.close().await;
    let (log, numbers, _) = open_log(&disk, Some(position)).unwrap();
    assert_eq!(numbers, [20]);
    log.close().await;
    assert_eq!(open_log(&disk, None).unwrap().1, (0..7).chain(15..=20).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn damage_before_an_idle_marker_is_corruption() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    let location = append_durably(&log, 0).await.location;
    tokio::time::sleep(Duration::from_secs(1)).await;
    disk.lose_power();
    let path = get_segment_path(location.segment);
    for offset in [location.offset - 8, location.offset + 20] {
        let disk = disk.fork(1);
        disk.flip_bit(&path, offset.into(), 0);
        assert_corrupted(&disk, &path);
    }
    // Damage to a payload is left to the payload's own checksums.
    disk.flip_bit(&path, u64::from(location.offset) + 50, 0);
    assert_eq!(open_log(&disk, None).unwrap().1, [0]);
}

#[tokio::test(start_paused = true)]
async fn damage_that_takes_the_last_batches_with_their_marker_is_corruption() {
    for ending in ["close", "idle", "load"] {
        let disk = create_disk(1);
        let (log, ..) = open_log(&disk, None).unwrap();
        // Afterwards the spare segments exist, so nothing else writes the manifest.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let location = append_durably(&log, 0).await.location;
        match ending {
            "close" => log.close().await,
            "idle" => tokio::time::sleep(Duration::from_secs(1)).await,
            _ => {
                for number in 1..5 {
                    tokio::time::sleep(Duration::from_millis(150)).await;
                    append_durably(&log, number).await;
                }
            }
        }
        disk.lose_power();
        for segment in log.list_segments() {
            let (path, is_first) = (get_segment_path(segment), segment == location.segment);
            let mut bytes = disk.read_file(&path);
            bytes[if is_first { location.offset as usize / 4096 * 4096 } else { 0 }..].fill(0);
            disk.write_file(&path, &bytes);
        }
        assert_corrupted(&disk, &get_segment_path(location.segment));
    }
}

/// Runs `crash` right after the sync of record 1, and then damages that record. Also returns its file.
async fn damage_last_batch(crash: fn(&SimulatedDisk)) -> (SimulatedDisk, PathBuf) {
    let disk = create_disk(1);
    disk.set_writeback(Writeback::Nothing);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let location = append_durably(&log, 1).await.location;
    crash(&disk);
    let path = get_segment_path(location.segment);
    disk.flip_bit(&path, location.offset.into(), 0);
    (disk, path)
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_very_last_batch_is_corruption_after_a_process_crash() {
    let (disk, path) = damage_last_batch(SimulatedDisk::crash_process).await;
    assert_corrupted(&disk, &path);
}

#[tokio::test(start_paused = true)]
async fn the_very_last_batch_is_restored_from_its_copy_after_a_power_loss() {
    let (disk, _) = damage_last_batch(SimulatedDisk::lose_power).await;
    for _ in 0..2 {
        let (_, numbers, end) = open_log(&disk, None).unwrap();
        assert_eq!((numbers, end.torn_tail), (vec![0, 1], None));
        disk.lose_power();
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_restarts_after_it_has_written_to_a_truncated_spare_segment() {
    for (spare_number, length) in [(1, 0), (1, 5000), (2, MIN_SEGMENT_SIZE as usize)] {
        let (disk, spare) = (create_disk(1), SegmentId::from_head_number(spare_number));
        let (log, ..) = open_log(&disk, None).unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        disk.lose_power();
        drop(log);
        disk.write_file(get_segment_path(spare), &disk.read_file(get_segment_path(spare))[..length]);
        let ((log, ..), mut record_count) = (open_log(&disk, None).unwrap(), 1);
        while append_durably(&log, record_count - 1).await.location.segment != spare {
            record_count += 1;
        }
        disk.lose_power();
        assert_eq!(open_log(&disk, None).unwrap().1, Vec::from_iter(0..record_count));
    }
}

/// The batches take every position in their segments, so some leave no room for a copy. The power fails either
/// after the last reply, or in the write of one more batch.
#[tokio::test(start_paused = true)]
async fn erasing_the_last_acknowledged_batches_never_shortens_the_log_silently() {
    let (mut restored_count, mut refused_count) = (0, 0);
    for seed in 0..2000 {
        let (disk, record_count) = (create_disk(seed), 1 + seed % 12);
        let choose_length = |number: u64| [100, 100, 5000, 9000][(seed / 12 + number * number) as usize % 4];
        let (log, ..) = open_log(&disk, None).unwrap();
        let mut last = None;
        for number in 0..record_count {
            let appended = last.insert(append_number(&log, number, choose_length(number)));
            log.wait_until_durable(appended.sequence).await.unwrap();
        }
        if seed % 5 > 0 {
            disk.schedule_fault(Fault {
                kind: Some(IoKind::Sync),
                path_substring: "head",
                ..Fault::crash_after(0)
            });
            let appended = append_number(&log, record_count, choose_length(record_count));
            log.wait_until_durable(appended.sequence).await.unwrap_err();
        }
        disk.lose_power();
        let Appended { location, length, .. } = last.unwrap();
        let (path, start) = (get_segment_path(location.segment), location.offset as usize / 4096 * 4096);
        let mut bytes = disk.read_file(&path);
        // Some ranges take earlier batches too.
        let start = start.saturating_sub(seed as usize / 48 % 4 * 4096);
        bytes[start..((location.offset + length) as usize).next_multiple_of(4096)].fill(0);
        disk.write_file(&path, &bytes);
        match open_log(&disk, None) {
            Ok((_, numbers, _)) => {
                assert!(numbers.len() as u64 >= record_count, "seed {seed} has only the records {numbers:?}");
                restored_count += 1;
            }
            Err(LogError::Corrupted { .. }) => refused_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    assert!(restored_count > 0 && refused_count > 0, "{restored_count} restored, {refused_count} refused");
}

/// A start that cut the log there would leave those copies for a later start to adopt, in place of newer records.
#[tokio::test(start_paused = true)]
async fn the_copy_of_a_later_batch_proves_the_sync_of_an_erased_marker() {
    let (disk, path) = damage_last_batch(SimulatedDisk::crash_process).await;
    let mut bytes = disk.read_file(&path);
    // After the first marker and record 0: the idle marker, record 1 and its stamp.
    bytes[2 * 4096..5 * 4096].fill(0);
    disk.write_file(&path, &bytes);
    assert_corrupted(&disk, &path);
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_a_discarded_history_is_not_adopted() {
    let (disk, path) = damage_last_batch(SimulatedDisk::crash_process).await;
    let mut bytes = disk.read_file(&path);
    let copy_start = bytes.len() - 4096;
    let copy = bytes[copy_start..].to_vec();
    bytes[2 * 4096..].fill(0);
    disk.write_file(&path, &bytes);
    disk.delete_file(Path::new(DIRECTORY).join(SYNCED_POSITION_FILE_NAME));
    // Its marker replaces the idle one, so the log ends where the copied batch was.
    assert_eq!(open_log(&disk, None).unwrap().1, [0]);
    disk.lose_power();
    let mut bytes = disk.read_file(&path);
    bytes[copy_start..].copy_from_slice(&copy);
    disk.write_file(&path, &bytes);
    assert_eq!(open_log(&disk, None).unwrap().1, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_last_batch_without_an_intact_copy_is_corruption() {
    let (disk, path) = damage_last_batch(SimulatedDisk::lose_power).await;
    disk.flip_bit(&path, disk.read_file(&path).len() as u64 - 4096 + 50, 0);
    assert_corrupted(&disk, &path);
}

/// No reply has been sent, because the power fails between the batch's sync and that of its position.
async fn write_unacknowledged_batch() -> (SimulatedDisk, Location) {
    let disk = create_disk(1);
    disk.set_writeback(Writeback::Nothing);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    disk.schedule_fault(Fault { path_substring: SYNCED_POSITION_FILE_NAME, ..Fault::crash_after(0) });
    let Appended { sequence, location, .. } = append_number(&log, 1, 100);
    log.wait_until_durable(sequence).await.unwrap_err();
    disk.lose_power();
    (disk, location)
}

#[tokio::test(start_paused = true)]
async fn an_unacknowledged_batch_that_a_start_has_adopted_is_not_cut_off() {
    let (disk, location) = write_unacknowledged_batch().await;
    let (_log, numbers, _) = open_log(&disk, None).unwrap();
    assert_eq!(numbers, [0, 1]);
    disk.lose_power();
    assert_corrupted(&disk, &zero_segment_from(&disk, location));
}

#[tokio::test(start_paused = true)]
async fn an_unacknowledged_batch_without_an_intact_copy_is_cut_off_and_saved() {
    let (disk, location) = write_unacknowledged_batch().await;
    let path = get_segment_path(location.segment);
    disk.flip_bit(&path, location.offset.into(), 0);
    disk.flip_bit(&path, disk.read_file(&path).len() as u64 - 4096 + 50, 0);
    let (_, numbers, end) = open_log(&disk, None).unwrap();
    assert_eq!((numbers, end.torn_tail.unwrap().length), (vec![0], 4096));
    let copy = disk
        .list_files(DIRECTORY)
        .into_iter()
        .find(|path| path.extension().is_some_and(|extension| extension == "torn"));
    assert!(disk.read_file(copy.unwrap()).windows(100).any(|window| window == [0xa5; 100]));
}

#[tokio::test(start_paused = true)]
async fn zeroing_the_end_of_the_log_with_its_copies_is_corruption_after_any_crash() {
    for (seed, crash) in
        (0..200).zip([SimulatedDisk::lose_power, SimulatedDisk::crash_process].iter().cycle())
    {
        let disk = create_disk(seed);
        let (log, ..) = open_log(&disk, None).unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut location = append_durably(&log, 0).await.location;
        for number in 1..=seed % 11 {
            location = append_durably(&log, number).await.location;
        }
        crash(&disk);
        location.offset = location.offset.saturating_sub(seed as u32 % 7 * 4096);
        assert_corrupted(&disk, &zero_segment_from(&disk, location));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_or_damaged_synced_position_prevents_no_start_and_is_written_again() {
    let position_path = Path::new(DIRECTORY).join(SYNCED_POSITION_FILE_NAME);
    for content in [None, Some(&[][..]), Some(&[0xff; 5000]), Some(&[0xff; 8192])] {
        let disk = create_disk(1);
        append_durably(&open_log(&disk, None).unwrap().0, 0).await;
        disk.lose_power();
        match content {
            Some(bytes) => disk.write_file(&position_path, bytes),
            None => disk.delete_file(&position_path),
        }
        let (log, numbers, _) = open_log(&disk, None).unwrap();
        assert_eq!(numbers, [0]);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let location = append_durably(&log, 1).await.location;
        disk.lose_power();
        assert_corrupted(&disk, &zero_segment_from(&disk, location));
    }
}

/// An earlier release can replace the log and leave the file.
#[tokio::test(start_paused = true)]
async fn a_synced_position_of_a_replaced_history_is_ignored() {
    let position_path = Path::new(DIRECTORY).join(SYNCED_POSITION_FILE_NAME);
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    let old_disk = disk.fork(2);
    append_durably(&log, 1).await;
    old_disk.lose_power();
    open_log(&old_disk, None).unwrap().0.close().await;
    old_disk.write_file(&position_path, &disk.read_file(&position_path));
    assert_eq!(open_log(&old_disk, None).unwrap().1, [0]);
}

#[tokio::test(start_paused = true)]
async fn any_missing_file_is_corruption() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    for number in 0..20 {
        append_durably(&log, number).await;
    }
    log.close().await;
    let mut paths = disk.list_files(DIRECTORY);
    // One holds the previous manifest, and is never read. The other holds only a proof.
    paths.retain(|path| !path.ends_with("manifest.tmp") && !path.ends_with(SYNCED_POSITION_FILE_NAME));
    assert!(paths.len() >= 5);
    for path in paths {
        let disk = disk.fork(1);
        disk.delete_file(&path);
        assert_corrupted(&disk, &path);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_of_which_only_the_manifest_is_left_is_neither_absent_nor_created_again() {
    let disk = create_disk(1);
    open_log(&disk, None).unwrap().0.close().await;
    disk.list_files(DIRECTORY)
        .iter()
        .filter(|path| !path.ends_with("manifest"))
        .for_each(|path| disk.delete_file(path));
    assert_corrupted(&disk, &Path::new(DIRECTORY).join("identity"));
    let result = create_log(&SimulatedScheduler::new(1).create_environment(&disk), Path::new(DIRECTORY));
    assert!(matches!(result, Err(LogError::NotEmpty(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_trust_the_cached_pages_of_a_failed_sync() {
    let disk = create_disk(1);
    disk.set_writeback(Writeback::Nothing);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    disk.schedule_fault(Fault::fail_next(IoKind::Sync, "head"));
    assert!(log.wait_until_durable(append_number(&log, 1, 10).sequence).await.is_err());
    assert!(log.wait_until_durable(append_number(&log, 2, 10).sequence).await.is_err());
    disk.crash_process();
    assert_eq!(open_log(&disk, None).unwrap().1, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_of_a_repaired_batch_fails_the_log_and_leaves_the_damage_visible() {
    let disk = create_disk(1);
    disk.set_writeback(Writeback::Nothing);
    let (log, ..) = open_log(&disk, None).unwrap();
    let Location { segment, offset } = append_durably(&log, 0).await.location;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (batch_offset, mut reader) = (offset / 4096 * 4096, log.open_reader(segment).unwrap());
    let batch = reader.read_batch(batch_offset).unwrap().unwrap();
    disk.flip_bit(get_segment_path(segment), u64::from(offset) + 50, 0);
    disk.schedule_fault(Fault::fail_next(IoKind::Sync, "head"));
    log.overwrite_batch(&batch).unwrap_err();
    assert_eq!(log.find_segment_damage(segment, 0, log.get_tip()).unwrap(), Some(batch_offset));
    assert!(log.wait_until_durable(append_number(&log, 1, 10).sequence).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn recycled_segments_never_replay_their_old_records() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    let mut first_kept = 0;
    for number in 0..100 {
        let head = append_durably(&log, number).await.location.segment;
        let old_segments: Vec<_> =
            log.list_segments().into_iter().filter(|segment| *segment < head).collect();
        if !old_segments.is_empty() {
            first_kept = number;
        }
        log.remove_segments(&old_segments).unwrap();
    }
    let zero_filled_count = disk.get_operation_count(Some(IoKind::Allocate));
    assert!(zero_filled_count <= 5, "{zero_filled_count} of 13 segments were not recycled");
    disk.lose_power();
    let (_, numbers, end) = open_log(&disk, None).unwrap();
    assert_eq!((numbers, end.torn_tail), ((first_kept..100).collect(), None));
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_does_not_contain_later_history() {
    let disk = create_disk(1);
    let (log, ..) = open_log(&disk, None).unwrap();
    append_durably(&log, 0).await;
    let old_disk = disk.fork(2);
    append_durably(&log, 1).await;
    old_disk.lose_power();
    let (old_log, ..) = open_log(&old_disk, None).unwrap();
    append_durably(&old_log, 7).await;
    let contains = |sequence| {
        old_log.get_manifest().contains_point(log.get_incarnation(), sequence, old_log.get_durable_sequence())
    };
    assert_eq!((contains(1), contains(2)), (true, false));
}
