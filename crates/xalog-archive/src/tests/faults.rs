//! An archive whose requests fail or are slow.

use std::{
    fmt, io,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use tokio::time::{Instant, sleep};

use super::*;
use crate::{
    archiver::load_last_round,
    layout::{LAST_ROUND_PATH, parse_round_number},
    pruning::Pruner,
};

type StoreResult<T> = object_store::Result<T>;
/// Receives the request's method and path, and the number of objects.
type FaultInjector = dyn Fn(&str, &Path, usize) -> StoreResult<()> + Send + Sync;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

struct FaultyStore {
    objects: Arc<dyn ObjectStore>,
    inject_fault: Box<FaultInjector>,
}

impl fmt::Debug for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> StoreResult<PutResult> {
        (self.inject_fault)("PUT", path, self.objects.list(None).count().await)?;
        self.objects.put_opts(path, payload, options).await
    }

    /// Like `reqwest`, it times out if it is polled too late.
    async fn get_opts(&self, path: &Path, options: GetOptions) -> StoreResult<GetResult> {
        let start_time = Instant::now();
        // Later rounds arrive later, so their reads are pending when a stream yields the first.
        sleep(Duration::from_millis(10 + parse_round_number(path).unwrap_or(0))).await;
        if start_time.elapsed() > READ_TIMEOUT {
            return create_error(io::ErrorKind::TimedOut.into());
        }
        (self.inject_fault)("GET", path, 0)?;
        self.objects.get_opts(path, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> StoreResult<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, StoreResult<Path>>,
    ) -> BoxStream<'static, StoreResult<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> StoreResult<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> StoreResult<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

fn create_error<T>(error: io::Error) -> StoreResult<T> {
    Err(object_store::Error::Generic { store: "test", source: error.into() })
}

async fn create_faulty_archive(
    events: &str,
    inject_fault: impl Fn(&str, &Path, usize) -> StoreResult<()> + Send + Sync + 'static,
) -> Archive {
    let archive = create_archive();
    write_rounds(&archive, events).await;
    let store = FaultyStore { objects: archive.objects, inject_fault: Box::new(inject_fault) };
    Archive::from_objects(Arc::new(store), None)
}

/// Uploads a base of 40 parts.
async fn upload_small_files(archive: &Archive) -> Result<()> {
    let source = tempfile::tempdir().unwrap();
    fs::create_dir(source.path().join("index")).unwrap();
    let files = (0..40).map(|number| {
        let name = format!("{number}.table");
        fs::write(source.path().join("index").join(&name), [number]).unwrap();
        FileEntry { name, length: 1, version: (0, 0) }
    });
    archive.upload_base(&create_base(1), &create_file_set(files.collect()), source.path()).await
}

#[tokio::test(start_paused = true)]
async fn a_base_is_uploaded_and_read_although_every_third_request_fails() {
    let request_count = AtomicU64::new(0);
    let archive = create_faulty_archive("", move |_, _, _| match request_count.fetch_add(1, Relaxed) % 3 {
        0 => create_error(io::ErrorKind::TimedOut.into()),
        _ => Ok(()),
    })
    .await;
    let start_time = Instant::now();
    assert!(archive.read_round(1).await.is_err() && start_time.elapsed() < Duration::from_secs(1));
    archive.find_round_numbers().await.unwrap();
    upload_small_files(&archive).await.unwrap();
    for index in 0..40 {
        assert_eq!(archive.read_part(create_base(1), index, 0).await.unwrap(), [index as u8][..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_base_leaves_no_part() {
    let archive = create_faulty_archive("", |_, _, object_count| match object_count {
        ..20 => Ok(()),
        _ => create_error(io::ErrorKind::StorageFull.into()),
    })
    .await;
    assert!(upload_small_files(&archive).await.unwrap_err().is_storage_full());
    assert_eq!(archive.objects.list(None).count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_archive_is_pruned_once_its_retention_has_passed() {
    let archive = create_faulty_archive(".b..b..b", |method, _, object_count| match (method, object_count) {
        ("PUT", 11..) => create_error(io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    })
    .await;
    let (mut pruner, retention) = (Pruner::default(), Duration::from_secs(100));
    for (idle_seconds, expected_times) in [(0, 2000..=8000), (97, 5000..=8000), (1000, 8000..=8000)] {
        sleep(Duration::from_secs(idle_seconds)).await;
        pruner.prune_archive(&archive, retention).await.unwrap();
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty());
        assert_eq!(report.restorable_times, [expected_times]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_consumer_causes_no_timeout_of_buffered_reads() {
    let archive = create_faulty_archive(&".".repeat(100), |_, _, _| Ok(())).await;
    let archive = Archive { read_attempt_count: 1, ..archive };
    let mut rounds = pin!(archive.stream_rounds(1..=100));
    for number in 1..=100 {
        assert_eq!(rounds.try_next().await.unwrap().unwrap().number, number);
        sleep(2 * READ_TIMEOUT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_listed_last_round_is_damaged_only_if_it_stays_missing() {
    for (missing_seconds, expected_number) in [(3, 4), (1000, 3)] {
        let end_time = Instant::now() + Duration::from_secs(missing_seconds);
        let archive = create_faulty_archive(".b..", move |_, path, _| {
            match *path == get_round_path(4) && Instant::now() < end_time {
                true => Err(object_store::Error::NotFound { path: path.to_string(), source: "404".into() }),
                false => Ok(()),
            }
        })
        .await;
        let (last_number, round) = load_last_round(&archive).await.unwrap();
        assert_eq!((last_number, round.number), (4, expected_number));
    }
}

#[tokio::test(start_paused = true)]
async fn the_number_of_a_deleted_round_that_the_marker_names_is_not_used_again() {
    for (marked_number, expected_number) in [(3, 4), (4, 4), (9, 9)] {
        let archive = create_faulty_archive(".b..", |_, _, _| Ok(())).await;
        archive.write_last_round_marker(marked_number).await.unwrap();
        let (last_number, round) = load_last_round(&archive).await.unwrap();
        assert_eq!((last_number, round.number), (expected_number, 4));
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_round_affects_only_the_times_that_need_it() {
    for (failure_count, expected_times) in
        [(1, vec![2000..=8000]), (u64::MAX, vec![2000..=3000, 6000..=8000])]
    {
        let read_count = AtomicU64::new(0);
        let archive = create_faulty_archive(".b...b..", move |_, path, _| {
            match *path == get_round_path(4) && read_count.fetch_add(1, Relaxed) < failure_count {
                true => create_error(io::Error::from_raw_os_error(5)),
                false => Ok(()),
            }
        })
        .await;
        let archive = Archive { directory: Some("unused".into()), ..archive };
        let report = archive.verify_objects(|_, _| ()).await.unwrap();
        assert_eq!(report.damage.len(), expected_times.len() - 1);
        assert_eq!(report.restorable_times, expected_times);
        assert_eq!(find_round_number(&archive, 7000).await, Some(7));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_round_is_intact_after_an_outage_of_all_reads_that_outlasts_the_timeout() {
    let end_time = Instant::now() + Duration::from_secs(70);
    let archive = create_faulty_archive(&".".repeat(100), move |_, _, _| match Instant::now() < end_time {
        true => create_error(io::Error::from_raw_os_error(5)),
        false => Ok(()),
    })
    .await;
    let archive = Archive { directory: Some("unused".into()), ..archive };
    let (last_number, round) = load_last_round(&archive).await.unwrap();
    assert_eq!((last_number, round.number), (100, 100));
}

/// Returns the numbers of the damaged rounds, and `u64::MAX` for a damaged marker.
async fn verify_after_deletion(events: &str, marked_number: u64, paths: &[Path]) -> Vec<u64> {
    let archive = create_archive();
    write_rounds(&archive, events).await;
    archive.write_last_round_marker(marked_number).await.unwrap();
    for path in paths {
        archive.objects.delete(path).await.unwrap();
    }
    archive.verify_objects(|_, _| ()).await.unwrap().damage.iter().map(|(number, _)| *number).collect()
}

#[tokio::test]
async fn verification_reports_the_deleted_newest_rounds() {
    assert_eq!(verify_after_deletion(".b..", 4, &[get_round_path(3), get_round_path(4)]).await, [3, 4]);
    assert!(verify_after_deletion(".b..", 4, &[LAST_ROUND_PATH.into()]).await.is_empty());
}

#[tokio::test]
async fn verification_reports_a_newest_round_that_is_deleted_with_its_marker() {
    let paths = [get_round_path(4), LAST_ROUND_PATH.into()];
    assert_eq!(verify_after_deletion("mb..", 4, &paths).await, [u64::MAX]);
}

/// See `journal/bugs/verify-passes-unmarked-deleted-round.md`.
#[tokio::test]
#[should_panic(expected = "the deletion is undetected")]
async fn verification_reports_a_newest_round_that_is_deleted_before_the_marker_names_it() {
    assert_eq!(
        verify_after_deletion("mb..", 3, &[get_round_path(4)]).await,
        [4],
        "the deletion is undetected"
    );
}

#[tokio::test(start_paused = true)]
async fn an_archiver_counts_a_gap_if_only_the_marker_remains_of_all_rounds() {
    for (marked_number, expected_gap_count) in [(0, 0), (4, 1)] {
        let (archive, metrics) = (create_archive(), ArchiveMetrics::default());
        archive.write_last_round_marker(marked_number).await.unwrap();
        let (directory, interval) = (tempfile::tempdir().unwrap(), Duration::from_secs(10));
        let options = ArchiverOptions {
            endpoints: Vec::new(),
            fleet_file: None,
            retired_store_ids: Vec::new(),
            accepted_change_round_number: None,
            client_options: Default::default(),
            staging_directory: directory.path().into(),
            retention: interval,
            base_interval: interval,
            round_interval: interval,
        };
        tokio::time::timeout(10 * interval, run_archiver(&archive, options, &metrics)).await.unwrap_err();
        archive.read_round(marked_number + 2).await.unwrap();
        assert_eq!(metrics.gaps.get(), expected_gap_count);
    }
}
