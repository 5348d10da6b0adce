//! The reuse of removed segments' files, on the simulated disk.

use std::{path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tokio::time::sleep;
use xalog_log::{
    ExpiryCause, Location, Log, LogError, LogOptions, LogTip, Manifest, PinHolder, ReadError, RecordBuffer,
    RecoveringLog, Replicator, SealedWriter, SegmentId, SegmentPin, create_log,
};
use xalog_platform::{
    file_system::ReadMode,
    simulated_disk::{Fault, IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};

const DIRECTORY: &str = "/log";
const RECORD_LENGTH: usize = 30_000;

fn open_log(disk: &SimulatedDisk) -> Log {
    let environment = SimulatedScheduler::new(disk.get_crash_count()).create_environment(disk);
    let mut log = RecoveringLog::open(&environment, Path::new(DIRECTORY), LogOptions::default()).unwrap();
    log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
    log.start().unwrap()
}

async fn create_idle_log(seed: u64) -> (SimulatedDisk, Log) {
    let disk = SimulatedDisk::new(seed);
    create_log(&SimulatedScheduler::new(seed).create_environment(&disk), Path::new(DIRECTORY)).unwrap();
    let log = open_log(&disk);
    sleep(Duration::from_secs(10)).await;
    (disk, log)
}

/// Every byte of each record is `record_count`.
fn write_sealed_segment(log: &Log, record_count: u8) -> Result<SegmentId, LogError> {
    let mut writer = SealedWriter::create(log.get_directory())?;
    for _ in 0..record_count {
        writer.append(&RecordBuffer::from_metadata(vec![record_count; RECORD_LENGTH]), 0)?;
    }
    let segment = writer.get_segment();
    writer.publish().map(|_| segment)
}

fn add_removed_files(log: &Log, file_count: usize) {
    let segments: Vec<_> = (0..file_count).map(|_| write_sealed_segment(log, 4).unwrap()).collect();
    log.remove_segments(&segments).unwrap();
}

fn check_sealed_segment(log: &Log, segment: SegmentId, record_count: u8) {
    let mut reader = log.open_reader(segment).unwrap();
    assert_eq!(reader.get_file_length(), log.get_manifest().segments[&segment] as usize);
    let mut records = Vec::new();
    while let Some(batch) = reader.read_next_batch().unwrap() {
        records.extend(batch.parse_records().map(|record| record.unwrap().metadata.to_vec()));
    }
    assert!(records == vec![vec![record_count; RECORD_LENGTH]; record_count.into()]);
}

#[tokio::test(start_paused = true)]
async fn a_sealed_segment_in_a_recycled_file_is_exact_or_unlisted_after_a_crash_at_any_step() {
    for record_count in [1, 4, 40] {
        for skip_count in 0.. {
            let (disk, log) = create_idle_log(skip_count).await;
            add_removed_files(&log, 3);
            let recyclable_bytes = log.get_recyclable_bytes();
            disk.schedule_fault(Fault::crash_after(skip_count));
            let published_segment = write_sealed_segment(&log, record_count).ok();
            assert_eq!(log.get_recyclable_bytes(), recyclable_bytes / 3 * 2);
            disk.cancel_faults();
            disk.lose_power();

            let log = open_log(&disk);
            let sealed_segment = log.list_segments().into_iter().find(|segment| !segment.is_head());
            sealed_segment.inspect(|segment| check_sealed_segment(&log, *segment, record_count));
            if published_segment.is_some() {
                assert_eq!(sealed_segment, published_segment);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_segment_beside_a_busy_log_has_small_batches_and_survives_a_power_loss() {
    let (disk, log) = create_idle_log(1).await;
    let count_batches = |segment| log.open_reader(segment).unwrap().read_headers().count();
    assert_eq!(count_batches(write_sealed_segment(&log, 50).unwrap()), 2);
    for _ in 0..40 {
        let sequence = log.append(&RecordBuffer::from_metadata(vec![7; 1 << 20])).sequence;
        log.wait_until_durable(sequence).await.unwrap();
    }
    sleep(Duration::from_millis(110)).await;
    assert!(log.is_busy());
    let segment = write_sealed_segment(&log, 52).unwrap();
    assert_eq!(count_batches(segment), 11);
    sleep(Duration::from_secs(1)).await;
    assert!(!log.is_busy());

    disk.lose_power();
    check_sealed_segment(&open_log(&disk), segment, 52);
}

#[tokio::test(start_paused = true)]
async fn sealed_segments_leave_the_last_files_to_head_segments() {
    let (_disk, log) = create_idle_log(1).await;
    add_removed_files(&log, 2);
    let recyclable_bytes = log.get_recyclable_bytes();
    write_sealed_segment(&log, 1).unwrap();
    assert!(recyclable_bytes > 0 && log.get_recyclable_bytes() == recyclable_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_busy_log_keeps_more_removed_files_than_an_idle_one() {
    let (disk, log) = create_idle_log(1).await;
    add_removed_files(&log, 8);
    assert_eq!(disk.get_operation_count(Some(IoKind::Remove)), 5);
    let idle_bytes = log.get_recyclable_bytes();

    for _ in 0..50 {
        let sequence = log.append(&RecordBuffer::from_metadata(vec![7; RECORD_LENGTH])).sequence;
        log.wait_until_durable(sequence).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    add_removed_files(&log, 8);
    assert_eq!(disk.get_operation_count(Some(IoKind::Remove)), 5);

    let busy_bytes = log.get_recyclable_bytes();
    sleep(Duration::from_secs(30)).await;
    assert!(idle_bytes < busy_bytes && log.get_recyclable_bytes() == idle_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_too_long_for_a_head_segment_is_deleted() {
    let (disk, log) = create_idle_log(1).await;
    let mut writer = SealedWriter::create(log.get_directory()).unwrap();
    writer
        .append(&RecordBuffer::from_metadata(vec![7; 2 * log.get_target_segment_size() as usize]), 0)
        .unwrap();
    let segment = writer.get_segment();
    writer.publish().unwrap();
    log.remove_segments(&[segment]).unwrap();
    assert!(!disk.list_files(DIRECTORY).contains(&log.get_segment_path(segment)));
}

struct SilentReplicator;

impl Replicator for SilentReplicator {
    fn send_batch(&self, _: LogTip, _: &[u8], _: LogTip) {}
    fn send_requested_round(&self) {}
    fn has_members(&self) -> bool {
        true
    }
    fn is_connected(&self) -> bool {
        true
    }
    fn permits_cleaning(&self, _: &Manifest) -> bool {
        true
    }
    fn repair_segment(&self, _: SegmentId) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_log_without_followers_recycles_short_files_as_head_segments() {
    for is_replicated in [false, true] {
        let (_disk, log) = create_idle_log(1).await;
        if is_replicated {
            log.set_replicator(Arc::new(SilentReplicator));
        }
        log.remove_segments(&[write_sealed_segment(&log, 75).unwrap()]).unwrap();
        let new_head = SegmentId::from_head_number(log.get_manifest().next_head_number);
        for _ in 0..5 {
            log.append(&RecordBuffer::from_metadata(vec![7; 1 << 20]));
            sleep(Duration::from_secs(60)).await;
        }
        let length = u64::from(log.get_manifest().segments[&new_head]);
        assert_eq!(length == log.get_target_segment_size(), is_replicated, "{new_head} has {length} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_gives_a_recycled_file_the_target_size_before_it_lists_it() {
    for record_count in [100, 200] {
        let (disk, log) = create_idle_log(1).await;
        log.set_replicator(Arc::new(SilentReplicator));
        log.remove_segments(&[write_sealed_segment(&log, record_count).unwrap()]).unwrap();
        let new_head = SegmentId::from_head_number(log.get_manifest().next_head_number);
        while !log.list_segments().contains(&new_head) {
            log.append(&RecordBuffer::from_metadata(vec![7; 1 << 20]));
            sleep(Duration::from_secs(60)).await;
        }
        disk.lose_power();
        let bytes = disk.read_file(log.get_segment_path(new_head));
        assert_eq!(bytes[1000], record_count, "{new_head} is not the recycled file");
        assert_eq!(bytes.len() as u64, log.get_target_segment_size());
        assert_eq!(bytes.len(), log.get_manifest().segments[&new_head] as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_reads_a_removed_segment_until_it_expires_and_a_follower_keeps_the_file() {
    let (_disk, log) = create_idle_log(1).await;
    let segment = write_sealed_segment(&log, 4).unwrap();
    let [snapshot_pin, follower_pin] =
        [PinHolder::Snapshot, PinHolder::Follower].map(|holder| SegmentPin::new(log.get_directory(), holder));
    log.remove_segments(&[segment]).unwrap();
    let (location, mut bytes) = (Location { segment, offset: 1000 }, [0; 8]);
    log.read_at(location, &mut bytes, ReadMode::Blocking).unwrap();
    assert_eq!(bytes, [4; 8]);

    log.expire_lowest_holder(PinHolder::Repair).unwrap();
    assert_eq!(snapshot_pin.check_expiry().unwrap_err().cause, ExpiryCause::LowSpace);
    assert!(follower_pin.check_expiry().is_ok() && log.open_reader(segment).is_ok());

    log.expire_lowest_holder(PinHolder::Repair).unwrap();
    assert!(follower_pin.check_expiry().is_err() && log.open_reader(segment).is_err());
    assert!(matches!(log.read_at(location, &mut bytes, ReadMode::Blocking), Err(ReadError::SegmentRemoved)));
    assert_eq!((log.get_retained_bytes(), log.get_recyclable_bytes()), (0, 0));
}
