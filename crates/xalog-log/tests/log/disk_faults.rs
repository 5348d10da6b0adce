//! The log by itself under crashes, I/O errors and damaged files.

use std::{path::Path, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_log::{Log, LogError, LogOptions, MIN_SEGMENT_SIZE, RecordBuffer, RecoveringLog, create_log};
use xalog_platform::{
    simulated_disk::{BLOCK_SIZE, Fault, FaultEffect, SimulatedDisk},
    simulated_scheduler::{SimulatedScheduler, build_runtime},
};

const DIRECTORY: &str = "/log";

fn create_disk(seed: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::new(seed);
    let environment =
        build_runtime().block_on(async { SimulatedScheduler::new(seed).create_environment(&disk) });
    create_log(&environment, Path::new(DIRECTORY)).unwrap();
    disk
}

/// Returns the metadata of every record.
fn open_log(disk: &SimulatedDisk, seed: u64) -> Result<(Log, Vec<Vec<u8>>), LogError> {
    let environment = SimulatedScheduler::new(seed).create_environment(disk);
    let options = LogOptions { segment_size: MIN_SEGMENT_SIZE, ..LogOptions::default() };
    let mut log = RecoveringLog::open(&environment, Path::new(DIRECTORY), options)?;
    let mut records = Vec::new();
    log.replay(None, |record| {
        records.push(record.metadata.to_vec());
        Ok::<_, LogError>(())
    })?;
    Ok((log.start()?, records))
}

#[derive(Default)]
struct History {
    records: Vec<Vec<u8>>,
    durable_count: usize,
}

/// Checks that the log holds a prefix of `history` that includes its durable part, and extends both.
async fn recover_and_append(disk: &SimulatedDisk, history: &mut History, seed: u64) -> Result<Log, LogError> {
    let (log, records) = open_log(disk, seed)?;
    assert!(history.records.starts_with(&records), "seed {seed}: the log has a record that was not appended");
    assert!(records.len() >= history.durable_count, "seed {seed}: a durable record is lost");
    *history = History { durable_count: records.len(), records };
    let mut random = SmallRng::seed_from_u64(seed);
    for _ in 0..random.random_range(0..12) {
        let max_length = [50, 50, 3_000, 40_000][random.random_range(0..4)];
        let mut metadata = vec![0; random.random_range(0..max_length)];
        random.fill(&mut metadata[..]);
        history.records.push(metadata.clone());
        let sequence = log.append(&RecordBuffer::from_metadata(metadata)).sequence;
        if random.random() {
            log.wait_until_durable(sequence).await?;
            history.durable_count = history.records.len();
        }
    }
    tokio::time::sleep(Duration::from_millis([0, 2, 300][random.random_range(0..3)])).await;
    Ok(log)
}

#[test]
fn durable_records_survive_any_mix_of_crashes_and_errors() {
    for seed in 0..300 {
        let (disk, mut history, mut random) =
            (create_disk(seed), History::default(), SmallRng::seed_from_u64(seed));
        for _ in 0..10 {
            let effect = if random.random() { FaultEffect::Crash } else { FaultEffect::Error };
            disk.schedule_fault(Fault { effect, ..Fault::crash_after(random.random_range(0..50)) });
            let result = build_runtime().block_on(recover_and_append(&disk, &mut history, random.random()));
            let has_fault_occurred = !disk.take_injected_faults().is_empty();
            if let Err(error) = result {
                assert!(has_fault_occurred && matches!(error, LogError::Io { .. }), "seed {seed}: {error}");
            }
            if random.random() { disk.lose_power() } else { disk.crash_process() }
        }
    }
}

#[test]
fn damaged_or_missing_file_never_shortens_an_idle_log() {
    let mut error_count = 0;
    for seed in 0..20 {
        let (disk, mut history, mut random) =
            (create_disk(seed), History::default(), SmallRng::seed_from_u64(seed));
        for _ in 0..3 {
            build_runtime().block_on(async {
                let _log = recover_and_append(&disk, &mut history, random.random()).await.unwrap();
                // Until the idle marker follows it, damage to the last batch looks like a torn tail.
                tokio::time::sleep(Duration::from_secs(1)).await;
            });
            disk.lose_power();
        }
        for path in disk.list_files(DIRECTORY) {
            let contents = disk.read_file(&path);
            for damage_index in 0..24 {
                let damaged_disk = disk.fork(seed);
                let offset = random.random_range(0..contents.len());
                match damage_index {
                    0 => damaged_disk.delete_file(&path),
                    1..4 => damaged_disk.write_file(&path, &contents[..offset]),
                    // Batch headers are at the start of a block.
                    4..14 => damaged_disk.flip_bit(
                        &path,
                        (offset - offset % 4096 + offset % 4096 % 64) as u64,
                        random.random_range(0..8),
                    ),
                    _ => damaged_disk.flip_bit(&path, offset as u64, random.random_range(0..8)),
                }
                match build_runtime().block_on(async { open_log(&damaged_disk, seed) }) {
                    Ok((_, records)) => {
                        assert!(
                            records == history.records,
                            "seed {seed}: damage {damage_index} to {path:?} at {offset} leaves {} records of {}",
                            records.len(),
                            history.records.len()
                        )
                    }
                    Err(LogError::Corrupted { path: reported_path, .. }) if reported_path == path => {
                        error_count += 1
                    }
                    Err(error) => {
                        panic!("seed {seed}: damage {damage_index} to {path:?} at {offset} gave: {error}")
                    }
                }
            }
        }
    }
    assert!(error_count > 0);
}

#[test]
fn a_start_without_a_spare_segment_needs_only_two_free_blocks() {
    let disk = create_disk(1);
    build_runtime().block_on(async {
        // Uses up every listed segment on a full volume.
        let (log, _) = open_log(&disk, 1).unwrap();
        disk.take_free_space();
        let mut records = Vec::new();
        loop {
            let metadata = vec![records.len() as u8; 100];
            let sequence = log.append(&RecordBuffer::from_metadata(metadata.clone())).sequence;
            if tokio::time::timeout(Duration::from_secs(1), log.wait_until_durable(sequence)).await.is_err() {
                break;
            }
            records.push(metadata);
        }
        assert!(!records.is_empty());

        let mut log = Some(log);
        for (free_block_count, can_start) in [(1, false), (2, true), (2, true), (100, true)] {
            disk.lose_power();
            drop(log.take());
            disk.set_capacity(disk.get_used_bytes() + free_block_count * BLOCK_SIZE as u64);
            match open_log(&disk, 1) {
                Ok((started_log, recovered_records)) => {
                    assert_eq!(recovered_records, records);
                    log = Some(started_log);
                }
                Err(error) => assert!(error.is_storage_full(), "{error}"),
            }
            assert_eq!(log.is_some(), can_start, "free_block_count {free_block_count}");
        }
    });
}
