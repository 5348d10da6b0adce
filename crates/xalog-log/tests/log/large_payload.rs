//! A staged payload is written before its record is appended, and only then.

use std::{path::Path, time::Duration};

use xalog_log::{LargePayload, LogError, LogOptions, RecordBuffer, RecoveringLog, create_log};
use xalog_platform::{
    simulated_disk::{Fault, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};

const DIRECTORY: &str = "/log";
const SEGMENT_SIZE: usize = 64 << 10;

fn replay_log(disk: &SimulatedDisk) -> (RecoveringLog, Vec<(String, Vec<u8>)>) {
    let environment = SimulatedScheduler::new(1).create_environment(disk);
    let options = LogOptions { segment_size: SEGMENT_SIZE as u64, ..LogOptions::default() };
    let (mut log, mut records) =
        (RecoveringLog::open(&environment, Path::new(DIRECTORY), options).unwrap(), Vec::new());
    log.replay(None, |record| record.decode().map(|name| records.push((name, record.payload.to_vec()))))
        .unwrap();
    (log, records)
}

/// Returns the records that survive a power loss, and whether all three were acknowledged.
async fn append_records(
    seed: u64,
    length: usize,
    after_staging: impl FnOnce(&SimulatedDisk),
) -> (Vec<(String, Vec<u8>)>, bool) {
    let disk = SimulatedDisk::new(seed);
    create_log(&SimulatedScheduler::new(1).create_environment(&disk), Path::new(DIRECTORY)).unwrap();
    let log = replay_log(&disk).0.start().unwrap();
    let mut payload = Box::new(LargePayload::new(100, length));
    payload.append_bytes(&vec![7; length]);
    log.stage_payload(&mut payload).unwrap();
    after_staging(&disk);
    log.append(&RecordBuffer::encode(&"before", 0));
    let mut record = RecordBuffer::encode_for_payload(&"large", &payload);
    record.extend_payload(b"end");
    log.append_with_payload(&record, Some(payload), xalog_log::SyncMode::Immediate);
    let result: Result<(), LogError> =
        log.wait_until_durable(log.append(&RecordBuffer::encode(&"after", 0)).sequence).await;
    disk.lose_power();
    disk.cancel_faults();
    (replay_log(&disk).1, result.is_ok())
}

#[tokio::test(start_paused = true)]
async fn a_staged_record_survives_a_power_loss_at_each_operation_whole_or_not_at_all() {
    for (seed, length) in (0..).zip([SEGMENT_SIZE / 2, 3 * SEGMENT_SIZE].repeat(5)) {
        let payload = [&vec![7; length][..], b"end"].concat();
        let expected =
            [("before".into(), Vec::new()), ("large".into(), payload), ("after".into(), Vec::new())];
        for skip_count in 0.. {
            let schedule_crash = |disk: &SimulatedDisk| disk.schedule_fault(Fault::crash_after(skip_count));
            let (records, is_acknowledged) =
                append_records(seed * 1000 + skip_count, length, schedule_crash).await;
            assert!(expected.starts_with(&records));
            if is_acknowledged {
                assert_eq!(records.len(), expected.len());
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_log_leaves_its_unlisted_files_to_the_next_owner() {
    let disk = SimulatedDisk::new(1);
    create_log(&SimulatedScheduler::new(1).create_environment(&disk), Path::new(DIRECTORY)).unwrap();
    let log = replay_log(&disk).0.start().unwrap();
    let payloads = [(); 8].map(|()| {
        let mut payload = LargePayload::new(100, SEGMENT_SIZE);
        payload.append_bytes(&[7; SEGMENT_SIZE]);
        log.stage_payload(&mut payload).unwrap();
        payload
    });
    log.close().await;
    let (next_log, paths) = (replay_log(&disk).0, disk.list_files(DIRECTORY));
    drop(payloads);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(disk.list_files(DIRECTORY), paths);
    next_log.start().unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_writer_does_not_write_a_staged_payload_again() {
    let flip_staged_bit = |disk: &SimulatedDisk| {
        let path =
            disk.list_files(DIRECTORY).into_iter().find(|path| path.to_string_lossy().contains("sealed"));
        disk.flip_bit(path.unwrap(), SEGMENT_SIZE as u64, 0);
    };
    let (records, _) = append_records(1, 2 * SEGMENT_SIZE, flip_staged_bit).await;
    assert_eq!(records[1].1.iter().filter(|byte| **byte == 6).count(), 1);
}
