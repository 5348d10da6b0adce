mod faults;

use std::{fs, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use xalog_log::{HistoryPosition, Identity, LogPosition, LogTip, Manifest, StoreId};
use xalog_replication::file_set::{FileEntry, FileSet};

use crate::{
    base::PART_SIZE,
    layout::{get_chunk_path, get_file_set_path, get_round_path},
    storage::encode_object,
    *,
};

const YEAR_MS: u64 = 365 * 86_400_000;

fn create_archive() -> Archive {
    Archive::from_objects(Arc::new(InMemory::new()), None)
}

fn create_base(round_number: u64) -> Base {
    let location = LogPosition::START.batch;
    Base {
        store_id: StoreId([1; 16]),
        round_number,
        id: round_number,
        unix_time_ms: 0,
        tip: LogTip { incarnation: 0, last_batch: location, next_batch: location, sequence: 0 },
        position: HistoryPosition { timeline_id: 0, incarnation: 0, sequence: 0 },
        byte_count: 0,
        log_bytes: 0,
    }
}

fn create_file_set(files: Vec<FileEntry>) -> FileSet {
    let Base { store_id, tip, .. } = create_base(0);
    FileSet {
        identity: Identity { store_id, salt: 0 },
        tip,
        manifest: Manifest::new(store_id),
        checkpoint: None,
        files,
    }
}

/// Writes round N, at N seconds, for the Nth event: `.` is a complete round, `s` has a silent store, `b` a new base,
/// `g` a gap, and `m` follows the marker. `+` and `-` are complete rounds that first step the clock by a year. `B` is `s` with
/// a new base, and `h` is `s` with an operator's commit.
async fn write_rounds(archive: &Archive, events: &str) {
    let Base { store_id, position, tip, .. } = create_base(0);
    let mut store = StoreEntry {
        store_id,
        endpoint: String::new(),
        salt: 0,
        chain_round_number: 1,
        start: None,
        position,
        next_batch: tip.next_batch,
        chunk_count: 0,
        log_bytes: 0,
        base: None,
    };
    let (mut previous, mut clock_offset_ms) = (Round::default(), 0);
    for (number, event) in (1..).zip(events.chars()) {
        match event {
            'b' | 'B' => {
                let base = store.base.insert(create_base(number - 1));
                archive.upload_base(base, &create_file_set(Vec::new()), "".as_ref()).await.unwrap();
            }
            'g' => (store.chain_round_number, store.base) = (number, None),
            '+' => clock_offset_ms += YEAR_MS,
            '-' => clock_offset_ms -= YEAR_MS,
            _ => {}
        }
        let mut round = Round {
            number,
            is_complete: !"sBh".contains(event),
            stores: vec![store.clone()],
            ..Round::default()
        };
        round.set_times(&previous, number * 1000 + clock_offset_ms, 1000);
        round.link_to_previous(&previous);
        round.checks.has_marker = event == 'm';
        round.checks.heuristic_round_numbers = previous.checks.heuristic_round_numbers;
        round.checks.heuristic_round_numbers.extend((event == 'h').then_some((store_id, number)));
        assert!(archive.create_round(&round).await.unwrap());
        assert!(!archive.create_round(&round).await.unwrap());
        previous = round;
    }
}

async fn find_round_number(archive: &Archive, unix_time_ms: u64) -> Option<u64> {
    archive.find_restore_point(unix_time_ms).await.unwrap().ok().map(|point| point.round.number)
}

#[tokio::test]
async fn a_restore_point_is_a_complete_round_with_a_base() {
    let archive = create_archive();
    assert_eq!(archive.find_latest_point().await.unwrap(), None);
    assert_eq!(find_round_number(&archive, 0).await, None);
    write_rounds(&archive, ".b.ss.g.b..s").await;
    for unix_time_ms in (0..14_000).step_by(500) {
        let expected_number = [2, 3, 6, 9, 10, 11].into_iter().rfind(|number| number * 1000 <= unix_time_ms);
        assert_eq!(find_round_number(&archive, unix_time_ms).await, expected_number, "{unix_time_ms}");
    }
    archive.objects.delete(&get_round_path(6)).await.unwrap();
    assert_eq!(find_round_number(&archive, 6000).await, Some(3));
    assert_eq!(archive.find_latest_point().await.unwrap().unwrap().round.number, 11);
}

#[tokio::test]
async fn a_time_without_a_point_gets_the_nearest_points_and_the_gap() {
    let archive = create_archive();
    write_rounds(&archive, &format!(".b.g{0}b.{1}", ".".repeat(30), "s".repeat(30))).await;
    for (unix_time_ms, expected) in
        [(0, (None, Some(2), 0)), (18_001, (Some(3), Some(35), 1)), (60_000, (Some(36), None, 0))]
    {
        let Err(miss) = archive.find_restore_point(unix_time_ms).await.unwrap() else {
            panic!("{unix_time_ms}")
        };
        let get_number = |point: RestorePoint| point.round.number;
        assert_eq!(
            (miss.previous_point.map(get_number), miss.next_point.map(get_number), miss.gaps.len()),
            expected
        );
    }
}

#[tokio::test]
async fn pruning_deletes_the_temporary_files_of_a_killed_archiver() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::open(directory.path().to_str().unwrap()).unwrap();
    write_rounds(&archive, ".b...b...b...").await;
    let create_file = |name: &str, modification_time| {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::File::create(&path).unwrap().set_modified(modification_time).unwrap();
        path
    };
    let (old_time, recent_time) = (std::time::UNIX_EPOCH, std::time::SystemTime::now());
    let abandoned_paths = [
        create_file(&format!("{}#1", get_file_set_path(&create_base(1))), recent_time),
        create_file("first-round/000000000001.marker#1", old_time),
        create_file("last-round/newest.marker#1", old_time),
    ];
    let kept_paths = [
        create_file(&format!("{}#1", get_file_set_path(&create_base(13))), old_time),
        create_file("last-round/newest.marker#2", recent_time),
        create_file("last-round/heartbeat.marker", old_time),
    ];
    archive.prune_objects(1000).await.unwrap();
    assert_eq!(abandoned_paths.map(|path| path.exists()), [false; 3]);
    assert_eq!(kept_paths.map(|path| path.exists()), [true; 3]);
}

#[tokio::test]
async fn a_clock_that_jumps_forward_and_back_prunes_nothing_early_and_hides_no_time() {
    let archive = create_archive();
    write_rounds(&archive, ".b..+.b..-.b.").await;
    archive.prune_objects(20_000).await.unwrap();
    for (unix_time_ms, number) in [(2000, 2), (4500, 4), (YEAR_MS + 7000, 7), (10_000, 10), (13_000, 13)] {
        assert_eq!(find_round_number(&archive, unix_time_ms).await, Some(number));
    }
    let times = archive.verify_objects(|_, _| ()).await.unwrap().restorable_times;
    assert_eq!(times, [2000..=4000, YEAR_MS + 5000..=YEAR_MS + 9000, 10_000..=13_000]);
}

#[tokio::test]
async fn only_a_time_that_the_clock_has_shown_twice_has_an_earlier_occasion() {
    let (archive, mut previous) = (create_archive(), Round::default());
    for (number, time_s) in (1..).zip([100, 110, 120, 130, 105, 115, 125, 135]) {
        let mut round = Round { number, ..Round::default() };
        round.set_times(&previous, time_s * 1000, 0);
        archive.create_round(&round).await.unwrap();
        previous = round;
    }
    for (number, time_s, expected) in [(1, 100, false), (6, 116, true), (8, 136, false)] {
        assert_eq!(archive.has_earlier_occasion(number, time_s * 1000).await.unwrap(), expected, "{time_s}");
    }
}

#[tokio::test]
async fn a_changed_truncated_or_misplaced_object_is_damaged_and_a_later_version_is_not() {
    let (archive, path) = (create_archive(), Path::from("object"));
    let encode = |path: &Path, version| Bytes::from(encode_object(path, version, "body".into())).to_vec();
    let read_bytes = async |bytes: Vec<u8>| {
        archive.objects.put(&path, bytes.into()).await.unwrap();
        archive.read_object(&path).await
    };
    let intact_bytes = encode(&path, 1);
    let mut cases = vec![encode(&"other".into(), 1)];
    for index in 0..intact_bytes.len() {
        let mut changed_bytes = intact_bytes.clone();
        changed_bytes[index] ^= 2;
        cases.extend([changed_bytes, intact_bytes[..index].to_vec()]);
    }
    for bytes in cases {
        assert!(
            matches!(read_bytes(bytes).await, Err(ArchiveError::Damaged { object, .. }) if object == "object")
        );
    }
    assert_eq!(read_bytes(intact_bytes).await.unwrap(), "body");
    assert!(matches!(
        read_bytes(encode(&path, 2)).await,
        Err(ArchiveError::UnsupportedVersion { version: 2, .. })
    ));
}

#[tokio::test]
async fn the_parts_of_a_base_are_its_files() {
    let (archive, source) = (create_archive(), tempfile::tempdir().unwrap());
    fs::create_dir(source.path().join("index")).unwrap();
    let (mut files, mut expected_bytes) = (Vec::new(), Vec::new());
    for (number, length) in [0, PART_SIZE, PART_SIZE + 3].into_iter().enumerate() {
        let (name, bytes) =
            (format!("{number}.table"), Vec::from_iter((0..length).map(|index| (index % 251) as u8)));
        fs::write(source.path().join("index").join(&name), &bytes).unwrap();
        files.push(FileEntry { name, length, version: (0, 0) });
        expected_bytes.extend(bytes);
    }
    archive.upload_base(&create_base(1), &create_file_set(files), source.path()).await.unwrap();
    let file_set = archive.read_file_set(create_base(1)).await.unwrap();
    let parts: Vec<_> = archive.stream_parts(create_base(1), &file_set).try_collect().await.unwrap();
    assert!(parts.concat() == expected_bytes);
}

#[tokio::test]
async fn pruning_keeps_every_later_time_and_the_latest_point() {
    let archive = create_archive();
    write_rounds(&archive, &format!(".b{0}b{0}b...sss", ".".repeat(1100))).await;
    // The bases are named by rounds 2, 1103 and 2204.
    for (unix_time_ms, first_number, object_count) in
        [(1_102_000, 1, 2213), (1_103_000, 1102, 1213), (2_210_000, 2203, 212)]
    {
        let expected_number = find_round_number(&archive, unix_time_ms).await.unwrap();
        archive.prune_objects(2_210_000 - unix_time_ms).await.unwrap();
        assert_eq!(find_round_number(&archive, unix_time_ms).await, Some(expected_number));
        assert_eq!(find_round_number(&archive, first_number * 1000).await, None);
        assert_eq!(archive.objects.list(None).count().await, object_count);
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty());
        assert_eq!(report.restorable_times, [(first_number + 1) * 1000..=2_207_000]);
    }
}

#[tokio::test]
async fn pruning_deletes_the_expired_objects_of_an_outage_that_no_point_needs() {
    // The points are rounds 2 to 10, and 202. The bases start at rounds 1, 10, 100, 150 and 200.
    let silence = "s".repeat(49);
    let events = format!(".b........B{}h{}B{silence}B{silence}B.", "s".repeat(68), "s".repeat(20));
    for (retention_s, expected_bases, deleted_chunks) in [
        (195, vec![1, 10, 100, 150, 200], 0..0),
        (40, vec![1, 150, 200], 71..150),
        (1, vec![1, 200], 71..200),
    ] {
        let (archive, mut chunk_paths) = (create_archive(), Vec::new());
        write_rounds(&archive, &events).await;
        for number in 1..=202 {
            let round = archive.read_round(number).await.unwrap();
            chunk_paths.push((number, get_chunk_path(&round, &round.stores[0], 0)));
            archive.write_object(&chunk_paths.last().unwrap().1, Bytes::new()).await.unwrap();
        }
        archive.prune_objects(retention_s * 1000).await.unwrap();
        let paths: Vec<_> =
            archive.objects.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
        let bases = (1..=202).filter(|number| paths.contains(&get_file_set_path(&create_base(*number))));
        assert_eq!(Vec::from_iter(bases), expected_bases);
        for (number, path) in &chunk_paths {
            assert_eq!(paths.contains(path), *number == 80 || !deleted_chunks.contains(number), "{path}");
        }
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty(), "{:?}", report.damage);
        assert_eq!(report.restorable_times, [2000..=10_000, 202_000..=202_000]);

        // A round that names a chunk makes a verification read it.
        for number in [70, 80, 90, 201] {
            let (mut round, path) = (archive.read_round(number).await.unwrap(), get_round_path(number));
            round.stores[0].chunk_count = 1;
            archive.objects.delete(&path).await.unwrap();
            archive.create_round(&round).await.unwrap();
            archive.objects.delete(&get_chunk_path(&round, &round.stores[0], 0)).await.unwrap();
        }
        archive.objects.delete(&get_file_set_path(&create_base(200))).await.unwrap();
        let damage = archive.verify_objects(|_, _| ()).await.unwrap().damage;
        assert_eq!(Vec::from_iter(damage.iter().map(|(number, _)| *number)), [70, 80, 201, 200]);
    }
}

#[tokio::test]
async fn verification_accepts_a_pruned_outage_that_ends_with_a_gap_or_a_retirement() {
    for is_retired in [false, true] {
        // The bases start at rounds 1, 3, 5 and 7. Pruning uses round 8.
        let archive = create_archive();
        write_rounds(&archive, ".b.BsBsBsg").await;
        if is_retired {
            let round = Round { stores: Vec::new(), ..archive.read_round(10).await.unwrap() };
            archive.objects.delete(&get_round_path(10)).await.unwrap();
            archive.create_round(&round).await.unwrap();
        }
        archive.prune_objects(2000).await.unwrap();
        assert!(archive.read_file_set(create_base(5)).await.is_err());
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty(), "{:?}", report.damage);
        assert_eq!(report.restorable_times, [2000..=3000]);

        archive.objects.delete(&get_file_set_path(&create_base(7))).await.unwrap();
        assert!(matches!(archive.verify_objects(|_, _| ()).await.unwrap().damage[..], [(7, _)]));
    }
}

#[tokio::test]
async fn verification_omits_the_times_that_need_a_damaged_object_or_span_a_gap() {
    let cases = [
        (get_round_path(4), vec![2000..=3000, 6000..=8000, 10_000..=12_000]),
        (get_file_set_path(&create_base(1)), vec![6000..=8000, 10_000..=12_000]),
    ];
    for (path, expected_times) in cases {
        let archive = create_archive();
        write_rounds(&archive, ".b...b..gb..").await;
        archive.objects.delete(&path).await.unwrap();
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(
            matches!(&report.damage[..], [(_, ArchiveError::Damaged { object, .. })] if object == path.as_ref())
        );
        assert!(matches!(&report.gaps[..], [gap] if gap.round.number == 9));
        assert_eq!(report.restorable_times, expected_times);
    }
}

/// `object_store` lists the marker `rounds/GROUP/` in that group, and without its last slash.
#[tokio::test]
async fn a_directory_marker_is_no_round() {
    let archive = create_archive();
    write_rounds(&archive, ".b").await;
    archive.objects.put(&"rounds/000000001000/000000001000".into(), Default::default()).await.unwrap();
    assert_eq!(archive.find_round_numbers().await.unwrap(), 1..=2);
}

#[tokio::test]
async fn a_round_has_its_checks_after_the_fields_that_release_0_3_0_reads() {
    let (archive, left_timelines) = (create_archive(), [(StoreId([1; 16]), 7)].into());
    let old_round = Round { number: 1, ..Round::default() };
    let round = Round {
        checks: RoundChecks { has_passed_fleet_check: true, left_timelines, ..RoundChecks::default() },
        ..old_round.clone()
    };
    archive.create_round(&round).await.unwrap();
    assert_eq!(archive.read_round(1).await.unwrap(), round);
    assert_eq!(
        postcard::from_bytes(&archive.read_object(&get_round_path(1)).await.unwrap()),
        Ok(old_round.clone())
    );
    archive.write_object(&get_round_path(1), storage::encode_value(&old_round)).await.unwrap();
    assert_eq!(archive.read_round(1).await.unwrap(), old_round);
}

#[tokio::test]
async fn an_invalid_batch_is_not_uploaded() {
    let archive = create_archive();
    write_rounds(&archive, ".").await;
    let round = archive.read_round(1).await.unwrap();
    assert!(archive.write_chunk(&round, &round.stores[0], &[0; 48]).await.is_err());
    assert_eq!(archive.objects.list(None).count().await, 1);
}
