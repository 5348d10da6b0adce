//! The change feed in a group's random schedules, and the retention of one store's history.

use std::{path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tokio::{sync::Semaphore, time::sleep};
use xalog_client::operation::{delete, increment, put};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_history::{BatchStream, ChangeDecoder, HistorySource, StreamError};
use xalog_log::{ConfirmedLog, HistoryError, HistoryPosition, HistoryRetention, is_history_file_name};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{
    CommitRequest, CommittedBranch, Completion, ExecuteRequest, Operation, Request, Response,
    RollbackRequest, Xid,
};
use xalog_simulation::{DATA_DIRECTORY, Topology, feed_consumer::RowCopy};

use crate::group::run_campaign;

const SEGMENT_SIZE: u64 = 64 << 10;
const UNLIMITED: HistoryRetention = HistoryRetention { max_age: Duration::MAX, max_bytes: u64::MAX };

#[test]
fn a_consumer_has_the_rows_of_each_snapshot_while_members_fail() {
    let coverage = run_campaign(Topology::Feed, "--feed", 0..28);
    for name in [
        "from a leader",
        "from a follower",
        "equals a snapshot",
        "another member has the position",
        "starts again from a snapshot",
    ] {
        assert!(coverage.get_count("feed", name) > 0, "no run has {name:?}\n{coverage}");
    }
}

struct SingleNode(Engine);

impl HistorySource for SingleNode {
    fn get_confirmed_log(&self) -> Option<ConfirmedLog> {
        self.0.get_log().get_confirmed_log()
    }

    fn get_leading_engine(&self) -> Option<Engine> {
        Some(self.0.clone())
    }

    fn wait_for_confirmation(&self, _sequence: u64) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

fn build_xid(name: &str) -> Option<Xid> {
    Some(Xid { format_id: 1, global_transaction_id: name.into(), branch_qualifier: Vec::new() })
}

struct Store {
    disk: SimulatedDisk,
    retention: HistoryRetention,
    engine: Engine,
    commit_count: u64,
}

impl Store {
    fn open_engine(disk: &SimulatedDisk, history_retention: HistoryRetention, seed: u64) -> Engine {
        let mut options =
            EngineOptions { segment_size: SEGMENT_SIZE, history_retention, ..Default::default() };
        options.limits.max_branch_bytes = 1 << 20;
        options.limits.scan_response_bytes = 64 << 10;
        let environment = SimulatedScheduler::new(seed).create_environment(disk);
        Engine::open(environment, Path::new(DATA_DIRECTORY), options, &RecoveryProgress::default()).unwrap()
    }

    fn create(retention: HistoryRetention, seed: u64) -> Self {
        let disk = SimulatedDisk::new(seed);
        create_store(&SimulatedScheduler::new(seed).create_environment(&disk), Path::new(DATA_DIRECTORY))
            .unwrap();
        Self { engine: Self::open_engine(&disk, retention, seed), disk, retention, commit_count: 0 }
    }

    fn lose_power(&mut self) {
        self.disk.lose_power();
        self.engine = Self::open_engine(&self.disk, self.retention, self.commit_count);
    }

    async fn run_request(&self, request: Request) {
        let response = self.engine.handle_durably(request, &Arc::default()).await.unwrap();
        assert!(!matches!(response, Response::Error(_)), "{response:?}");
    }

    async fn execute(&self, name: &str, operations: Vec<Operation>, completion: Completion) {
        let request = ExecuteRequest {
            xid: build_xid(name),
            operations,
            completion: completion.into(),
            ..Default::default()
        };
        self.run_request(Request::Execute(request)).await;
    }

    async fn commit(&self, name: &str) {
        self.run_request(Request::Commit(CommitRequest { xid: build_xid(name), ..Default::default() })).await;
    }

    /// Fills about four segments with overwritten values, and cleans them.
    async fn write_and_clean(&mut self) {
        for _ in 0..24 {
            self.commit_count += 1;
            let value = self.commit_count.to_le_bytes().repeat(1_000);
            let operations = vec![
                put(format!("row-{}", self.commit_count % 12), value),
                increment("total", 1, None, None),
            ];
            self.execute(&self.commit_count.to_string(), operations, Completion::Commit).await;
        }
        self.engine.clean_log().await.unwrap();
    }

    async fn load_snapshot(&self) -> RowCopy {
        RowCopy::load_snapshot(&self.engine).await.unwrap()
    }

    /// Returns the commits of each page.
    async fn read_pages(&self, position: HistoryPosition) -> Result<Vec<Vec<CommittedBranch>>, StreamError> {
        let (environment, source) =
            (self.engine.get_environment().clone(), Arc::new(SingleNode(self.engine.clone())));
        let mut stream =
            BatchStream::open(environment, source, Some(position), ChangeDecoder::default()).await?;
        let mut pages = Vec::new();
        loop {
            let page;
            (page, stream) = stream.read_page(&Semaphore::new(1)).await?;
            pages.push(page.output.commits);
            if page.has_caught_up {
                return Ok(pages);
            }
        }
    }

    /// Requires that the feed turns `copy` into the current rows, and returns its commits.
    async fn check_feed(&self, mut copy: RowCopy) -> Vec<CommittedBranch> {
        let commits = self.read_pages(copy.position).await.unwrap().concat();
        commits.iter().for_each(|commit| copy.apply_commit(commit.clone()).unwrap());
        copy.check_rows(&self.load_snapshot().await).unwrap();
        commits
    }

    async fn assert_expired(&self, position: HistoryPosition) {
        let result = self.read_pages(position).await.map(drop);
        assert!(matches!(result, Err(StreamError::History(HistoryError::Expired(_)))), "{result:?}");
    }

    fn list_history_files(&self) -> Vec<std::path::PathBuf> {
        let mut paths = self.disk.list_files(DATA_DIRECTORY);
        paths.retain(|path| is_history_file_name(path.file_name().unwrap().to_str().unwrap()));
        paths
    }

    fn measure_history(&self) -> u64 {
        self.list_history_files().iter().map(|path| self.disk.read_file(path).len() as u64).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn the_history_survives_cleaning_and_power_losses() {
    for seed in 0..10 {
        let mut store = Store::create(UNLIMITED, seed);
        let start = store.load_snapshot().await;
        for _ in 0..4 {
            store.write_and_clean().await;
            store.lose_power();
        }
        assert!(store.measure_history() >= 8 * SEGMENT_SIZE);
        assert_eq!(store.check_feed(start).await.len() as u64, store.commit_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_outlasts_the_retention_holds_no_history_and_appears_whole_at_its_commit() {
    for seed in 0..6 {
        let mut store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, seed);
        let start = store.load_snapshot().await;
        let operations =
            vec![put("stalled", "value"), delete("absent"), increment("total", 1_000, None, None)];
        store.execute("stalled", operations, Completion::Prepare).await;
        store.execute("abandoned", vec![put("abandoned", "value")], Completion::Prepare).await;
        for _ in 0..10 {
            let copy = store.load_snapshot().await;
            store.write_and_clean().await;
            assert_eq!(store.check_feed(copy).await.len(), 24);
            assert!(store.measure_history() <= store.retention.max_bytes);
        }
        store.assert_expired(start.position).await;

        let copy = store.load_snapshot().await;
        store.commit("stalled").await;
        store
            .run_request(Request::Rollback(RollbackRequest {
                xid: build_xid("abandoned"),
                ..Default::default()
            }))
            .await;
        let commits = store.check_feed(copy.clone()).await;
        assert_eq!(Vec::from_iter(commits.iter().map(|commit| commit.changes.len())), [3]);

        // The last copy of the prepare record leaves the log.
        let mut segments = store.engine.get_log().list_segments();
        segments.retain(|segment| !segment.is_head());
        assert_eq!(store.engine.clean_segments(segments).await.unwrap(), []);
        store.lose_power();
        assert_eq!(store.check_feed(copy).await, commits);
    }
}

#[tokio::test(start_paused = true)]
async fn the_commits_of_one_batch_are_split_into_pages_of_bounded_size() {
    let (store, names) =
        (Store::create(UNLIMITED, 0), Vec::from_iter((0..20).map(|index| format!("large-{index}"))));
    let start = store.load_snapshot().await;
    for name in &names {
        store.execute(name, vec![put(name.as_str(), vec![7; 600 << 10])], Completion::Prepare).await;
    }
    futures::future::join_all(names.iter().map(|name| store.commit(name))).await;
    assert!(store.read_pages(start.position).await.unwrap().iter().all(|commits| commits.len() <= 2));
    assert_eq!(store.check_feed(start).await.len(), names.len());
}

#[tokio::test(start_paused = true)]
async fn the_history_expires_by_age() {
    let mut store = Store::create(HistoryRetention { max_age: Duration::from_secs(60), ..UNLIMITED }, 0);
    let start = store.load_snapshot().await;
    store.write_and_clean().await;
    sleep(Duration::from_secs(50)).await;
    store.check_feed(start.clone()).await;
    sleep(Duration::from_secs(20)).await;
    store.assert_expired(start.position).await;
}

#[tokio::test(start_paused = true)]
async fn the_history_is_given_up_before_a_write_is_refused() {
    let mut store = Store::create(UNLIMITED, 0);
    let start = store.load_snapshot().await;
    store.write_and_clean().await;
    let free_bytes = 12 << 20;
    store.disk.set_capacity(store.disk.get_used_bytes() + free_bytes);
    for _ in 0..60 {
        store.write_and_clean().await;
        sleep(Duration::from_millis(200)).await;
        assert!((1..=free_bytes / 2).contains(&store.measure_history()), "{}", store.measure_history());
    }
    store.assert_expired(start.position).await;
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_damaged_history_file_gives_an_error_and_no_gap() {
    for is_deleted in [false, true] {
        let mut store = Store::create(UNLIMITED, 0);
        let start = store.load_snapshot().await;
        store.write_and_clean().await;
        let path = &store.list_history_files()[1];
        let mut bytes = store.disk.read_file(path);
        bytes[5_000] ^= 1;
        if is_deleted {
            store.disk.delete_file(path)
        } else {
            store.disk.write_file(path, &bytes)
        }
        store.assert_expired(start.position).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_position_of_another_timeline_or_of_a_lost_record_has_diverged() {
    let mut store = Store::create(UNLIMITED, 0);
    store.write_and_clean().await;
    let (old_disk, old_position) = (store.disk.fork(1), store.load_snapshot().await.position);
    store.write_and_clean().await;
    let lost_position = store.load_snapshot().await.position;
    store.disk = old_disk;
    store.lose_power();
    // The log is first shorter than the lost position, and then longer.
    for _ in 0..3 {
        for position in [lost_position, HistoryPosition { timeline_id: 7, ..old_position }] {
            assert!(matches!(store.read_pages(position).await, Err(StreamError::Diverged { .. })));
        }
        store.read_pages(old_position).await.unwrap();
        store.write_and_clean().await;
    }
}
