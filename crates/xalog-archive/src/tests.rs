use std::{fs, sync::Arc};

use bytes::Bytes;
use futures::StreamExt;
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use xalog_log::{HistoryPosition, LogPosition, LogTip, StoreId};

use crate::{
    base::PART_SIZE,
    layout::{get_file_list_path, get_round_path},
    storage::encode_object,
    *,
};

fn create_archive() -> Archive {
    Archive { objects: Arc::new(InMemory::new()) }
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
    }
}

/// Writes round N, at N seconds, for the Nth event: `.` is a complete round, `s` has a silent store, `b` a new base,
/// and `g` a gap.
async fn write_rounds(archive: &Archive, events: &str) {
    let (Base { store_id, position, tip, .. }, empty_directory) =
        (create_base(0), tempfile::tempdir().unwrap());
    let next_batch = tip.next_batch;
    let mut store = StoreEntry {
        store_id,
        salt: 0,
        chain_round_number: 1,
        position,
        next_batch,
        chunk_count: 0,
        base: None,
    };
    let mut previous = Round::default();
    for (number, event) in (1..).zip(events.chars()) {
        match event {
            'b' => {
                let base = store.base.insert(create_base(number - 1));
                archive.upload_base(base, empty_directory.path()).await.unwrap();
            }
            'g' => (store.chain_round_number, store.base) = (number, None),
            _ => {}
        }
        let (is_complete, stores) = (event != 's', vec![store.clone()]);
        let mut round =
            Round { number, unix_time_ms: number * 1000, is_complete, stores, ..Round::default() };
        round.derive_points(&previous);
        assert!(archive.create_round(&round).await.unwrap());
        assert!(!archive.create_round(&round).await.unwrap());
        previous = round;
    }
}

async fn find_start_and_horizon(archive: &Archive, unix_time_ms: u64) -> Option<(u64, u64)> {
    let point = archive.find_restore_point(unix_time_ms).await.unwrap()?;
    Some((point.start.number, point.horizon_round_number))
}

#[tokio::test]
async fn a_restore_point_has_a_base_and_a_later_complete_round_without_a_gap() {
    let archive = create_archive();
    assert_eq!(find_start_and_horizon(&archive, u64::MAX).await, None);
    write_rounds(&archive, ".b.ss.g.b..s").await;
    let points = [(2, 3), (3, 6), (9, 10), (10, 11)];
    for unix_time_ms in (0..14_000).step_by(500) {
        let expected_point = points.into_iter().rfind(|(start, _)| start * 1000 <= unix_time_ms);
        assert_eq!(find_start_and_horizon(&archive, unix_time_ms).await, expected_point, "{unix_time_ms}");
    }
    archive.objects.delete(&get_round_path(6)).await.unwrap();
    assert_eq!(find_start_and_horizon(&archive, 2000).await, Some((2, 3)));
    assert_eq!(find_start_and_horizon(&archive, u64::MAX).await, Some((10, 11)));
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
async fn a_downloaded_base_equals_the_uploaded_directory() {
    let [source, objects, destination] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let archive = Archive::open(objects.path().to_str().unwrap()).unwrap();
    let files = [("empty", 0), ("log/exact", PART_SIZE), ("log/longer", PART_SIZE + 3)];
    fs::create_dir(source.path().join("log")).unwrap();
    for (name, length) in files {
        fs::write(source.path().join(name), Vec::from_iter((0..length).map(|index| (index % 251) as u8)))
            .unwrap();
    }
    archive.upload_base(&create_base(1), source.path()).await.unwrap();
    archive.download_base(create_base(1), destination.path(), drop).await.unwrap();
    for (name, _) in files {
        assert!(
            fs::read(source.path().join(name)).unwrap() == fs::read(destination.path().join(name)).unwrap()
        );
    }
}

#[tokio::test]
async fn pruning_keeps_every_later_time_and_the_latest_point() {
    let archive = create_archive();
    write_rounds(&archive, &format!(".b{0}b{0}b...sss", ".".repeat(1100))).await;
    // The bases are named by rounds 2, 1103 and 2204.
    for (unix_time_ms, first_number, object_count) in
        [(1_102_000, 1, 2213), (1_103_000, 1102, 1213), (u64::MAX, 2203, 212)]
    {
        let expected_point = find_start_and_horizon(&archive, unix_time_ms).await.unwrap();
        archive.prune_before(unix_time_ms).await.unwrap();
        assert_eq!(find_start_and_horizon(&archive, unix_time_ms).await, Some(expected_point));
        assert_eq!(find_start_and_horizon(&archive, first_number * 1000).await, None);
        assert_eq!(archive.objects.list(None).count().await, object_count);
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty());
        assert_eq!(report.restorable_times, [(first_number + 1) * 1000..=2_206_000]);
    }
}

#[tokio::test]
async fn verification_omits_the_times_that_need_a_damaged_object_or_span_a_gap() {
    let cases = [
        (get_round_path(4), vec![2000..=2000, 6000..=7000, 10_000..=11_000]),
        (get_file_list_path(&create_base(1)), vec![6000..=7000, 10_000..=11_000]),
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

#[tokio::test]
async fn an_invalid_batch_is_not_uploaded() {
    let archive = create_archive();
    write_rounds(&archive, ".").await;
    let round = archive.read_round(1).await.unwrap();
    assert!(archive.write_chunk(&round, &round.stores[0], &[0; 48]).await.is_err());
    assert_eq!(archive.objects.list(None).count().await, 1);
}
