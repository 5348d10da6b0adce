//! Seeded mutation fuzzing of the decoders. Checksums are recomputed, so that a mutation reaches the
//! decoder and the code that uses its result. Any result is acceptable except a panic or a hang.

use std::{path::Path, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use xalog_engine::{
    Engine, LOG_DIRECTORY_NAME, RecoveryProgress,
    records::{LogRecord, decode_record, unpack_decisions},
};
use xalog_log::{
    ChecksumSeed, Location, LogError, LogOptions, Record, RecordBuffer, RecoveringLog, SealedWriter,
    SegmentId,
};
use xalog_platform::simulated_scheduler::{SimulatedScheduler, build_runtime};
use xalog_proto::{Completion, Response};
use xalog_simulation::{DATA_DIRECTORY, World, catch_task_panics, requests::*};

use crate::script::{create_used_world, get_seed_count};

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    const MAX_U32_VARINT: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0x0f];
    const MAX_U64_VARINT: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
    for _ in 0..[1, 1, 1, 2, 5][random.random_range(0..5)] {
        if bytes.is_empty() {
            bytes.push(random.random());
        }
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..9) {
            0 | 1 => bytes[index] ^= 1 << random.random_range(0..8),
            2 => bytes[index] = random.random(),
            3 => bytes[index] = random.random_range(0..3),
            4 => bytes[index] = bytes[index].wrapping_add_signed(if random.random() { 1 } else { -1 }),
            5 => drop(bytes.splice(index..=index, MAX_U32_VARINT.iter().copied())),
            6 => drop(bytes.splice(index..=index, MAX_U64_VARINT.iter().copied())),
            7 => drop(bytes.remove(index)),
            _ => bytes.truncate(index),
        }
    }
}

/// Opens the store, and reads, decides, writes and cleans. Returns whether it opened.
fn exercise_store(world: &World) -> bool {
    let run = async {
        let environment = SimulatedScheduler::new(0).create_environment(&world.disk);
        let result = Engine::open(
            environment,
            Path::new(DATA_DIRECTORY),
            world.options.clone(),
            &RecoveryProgress::default(),
        );
        let Ok(engine) = result else { return false };
        let send = async |request| engine.handle_durably(request, &Arc::from("fuzzing")).await.ok();
        if let Some(Response::Recover(listing)) = send(build_recover(0)).await {
            let _ = engine.clean_log().await;
            for branch in listing.branches {
                send(build_decision(branch.xid.unwrap(), true, None)).await;
            }
        }
        engine.list_branches(100, 100);
        send(build_read(vec![build_scan(&[], &[], 0)])).await;
        let puts = world.workload.keys.iter().map(|key| build_put(key, b"value")).collect();
        send(build_execute(world.model.get_xid(world.workload.get_probe_index(0)), puts, Completion::Commit))
            .await;
        let _ = engine.clean_log().await;
        engine.get_status();
        true
    };
    catch_task_panics(|| {
        build_runtime().block_on(async { tokio::time::timeout(Duration::from_secs(600), run).await })
    })
    .unwrap()
    .unwrap()
}

fn fuzz_metadata_file(file_name: &str) {
    /// The magic number and the format version.
    const HEADER_LENGTH: usize = 12;
    let (mut opened_count, mut total_count) = (0, 0);
    for seed in 0..get_seed_count(12) {
        let (world, mut random) = (create_used_world(seed), SmallRng::seed_from_u64(seed));
        let path =
            world.disk.list_files(DATA_DIRECTORY).into_iter().find(|path| path.ends_with(file_name)).unwrap();
        let contents = world.disk.read_file(&path);
        for _ in 0..150 {
            let mut body = contents[HEADER_LENGTH..contents.len() - 4].to_vec();
            mutate_bytes(&mut body, &mut random);
            let mut mutated = [&contents[..HEADER_LENGTH], &body].concat();
            mutated.extend(crc32c::crc32c(&mutated).to_le_bytes());
            let world = world.fork(0);
            world.disk.write_file(&path, &mutated);
            opened_count += u64::from(exercise_store(&world));
            total_count += 1;
        }
    }
    assert!(
        opened_count > total_count / 50,
        "only {opened_count} of {total_count} mutations passed the decoder"
    );
}

#[test]
fn mutated_manifest_causes_no_panic() {
    fuzz_metadata_file("manifest");
}

#[test]
fn mutated_checkpoint_causes_no_panic() {
    fuzz_metadata_file("checkpoint");
}

fn open_log(world: &World) -> RecoveringLog {
    let environment = SimulatedScheduler::new(0).create_environment(&world.disk);
    let options = LogOptions { segment_size: world.options.segment_size, ..LogOptions::default() };
    RecoveringLog::open(&environment, &Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME), options).unwrap()
}

/// Returns the metadata and the payload of every record.
fn list_records(world: &World) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut records = Vec::new();
    let mut add_record = |record: Record<'_>| {
        records.push((record.metadata.to_vec(), record.payload.to_vec()));
        Ok::<_, LogError>(())
    };
    let mut log = build_runtime().block_on(async { open_log(&world.fork(0)) });
    log.replay(None, &mut add_record).unwrap();
    for segment in log.get_directory().get_manifest().segments.keys().filter(|segment| !segment.is_head()) {
        let mut reader = log.get_directory().open_reader(*segment).unwrap();
        while let Some(batch) = reader.read_next_batch().unwrap() {
            batch.parse_records().try_for_each(|record| add_record(record?)).unwrap();
        }
    }
    records
}

#[test]
fn mutated_record_is_decoded_or_refused() {
    let (mut decoded_count, mut refused_count) = (0, 0);
    let (location, path) = (Location { segment: SegmentId(0), offset: 0 }, Path::new("segment"));
    for seed in 0..get_seed_count(12) {
        let (records, mut random) = (list_records(&create_used_world(seed)), SmallRng::seed_from_u64(seed));
        for (metadata, payload) in records.iter().cycle().take(20_000) {
            let (mut metadata, seed) = (metadata.clone(), ChecksumSeed::UNBOUND);
            mutate_bytes(&mut metadata, &mut random);
            assert!(
                Record::parse(&metadata, location, path, seed).is_err(),
                "the bytes have no valid checksum"
            );
            let record = Record { sequence: 1, location, metadata: &metadata, payload, seed, path };
            let is_decoded = match decode_record(&record) {
                Ok(LogRecord::Decisions(packed)) => unpack_decisions(&packed, &record).is_ok(),
                result => result.is_ok(),
            };
            *if is_decoded { &mut decoded_count } else { &mut refused_count } += 1;
        }
    }
    assert!(decoded_count > 0 && refused_count > 0);
}

#[test]
fn mutated_record_in_the_log_causes_no_panic_in_a_replay_or_a_rebuild() {
    let mut opened_count = 0;
    for seed in 0..get_seed_count(12) {
        let (world, mut random) = (create_used_world(seed), SmallRng::seed_from_u64(seed));
        let records = list_records(&world);
        let summary = records
            .iter()
            .find(|(metadata, _)| matches!(postcard::from_bytes(metadata), Ok(LogRecord::Summary(_))));
        for _ in 0..100 {
            let (mut metadata, payload) = records.choose(&mut random).unwrap().clone();
            mutate_bytes(&mut metadata, &mut random);
            let mut record = RecordBuffer::from_metadata(metadata);
            record.extend_payload(&payload);
            let world = world.fork(0);
            build_runtime().block_on(async {
                let mut log = open_log(&world);
                log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
                let log = log.start().unwrap();
                if let Some((summary, _)) = summary.filter(|_| random.random()) {
                    let mut writer = SealedWriter::create(log.get_directory()).unwrap();
                    writer.append(&RecordBuffer::from_metadata(summary.clone()), 0).unwrap();
                    writer.append(&record, random.random_range(0..200)).unwrap();
                    writer.publish().unwrap();
                } else {
                    log.wait_until_durable(log.append(&record).sequence).await.unwrap();
                }
            });
            let rebuilt = world.fork(0);
            rebuilt.delete_derived_state();
            opened_count += u64::from(exercise_store(&world.fork(0))) + u64::from(exercise_store(&rebuilt));
        }
    }
    assert!(opened_count > 0);
}
