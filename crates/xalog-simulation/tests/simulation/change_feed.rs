//! The change feed in a group's random schedules, and the retention of one store's history.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::{sync::Semaphore, time::sleep};
use xalog_client::operation::{delete, increment, put};
use xalog_engine::{Engine, EngineOptions, FeedPosition, Inclusion, RecoveryProgress, create_store};
use xalog_history::StreamError;
use xalog_log::{HistoryError, HistoryPosition, HistoryRetention, SegmentId, is_history_file_name};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{
    COORDINATOR_FORMAT_ID, CommitRequest, CommittedBranch, Completion, ExecuteRequest, Operation, Request,
    Response, RollbackRequest, StoreKey, Voter, Xid, encode_participant_list,
};
use xalog_simulation::{
    DATA_DIRECTORY, Topology,
    feed_consumer::{RowCopy, open_feed},
    requests::{build_field_add, build_update},
};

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

    /// Prepares a branch that a snapshot shows, because its sibling has committed.
    async fn prepare_shown_branch(&self, name: &str, operations: Vec<Operation>) {
        self.execute(name, operations, Completion::Prepare).await;
        let xid = build_xid(name).map(|xid| Xid { branch_qualifier: "sibling".into(), ..xid });
        let (operations, completion) = (vec![put(format!("sibling-{name}"), "")], Completion::Commit.into());
        self.run_request(Request::Execute(ExecuteRequest {
            xid,
            operations,
            completion,
            ..Default::default()
        }))
        .await;
    }

    /// Prepares the only vote of a one-sync transaction, which a snapshot shows if it commits.
    async fn prepare_marked_branch(&self, name: &str, operations: Vec<Operation>) -> Option<Xid> {
        let log = self.engine.get_log();
        let voter = Voter {
            store: StoreKey::from_store_id(&log.get_store_id().0),
            incarnation: log.get_incarnation(),
            synced_position: log.get_durable_sequence(),
        };
        let xid = build_xid(name).map(|xid| Xid { format_id: COORDINATOR_FORMAT_ID, ..xid });
        let (coordinator_context, completion) =
            (encode_participant_list([voter].into_iter()), Completion::Prepare.into());
        self.run_request(Request::Execute(ExecuteRequest {
            xid: xid.clone(),
            operations,
            completion,
            coordinator_context,
            ..Default::default()
        }))
        .await;
        xid
    }

    async fn roll_back(&self, xid: Option<Xid>) {
        self.run_request(Request::Rollback(RollbackRequest { xid, ..Default::default() })).await;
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

    /// Reads no row, so it waits for no decision.
    async fn get_snapshot_position(&self) -> FeedPosition {
        let response =
            self.engine.handle_durably(Request::CreateSnapshot(Default::default()), &Arc::default()).await;
        let Ok(Response::CreateSnapshot(snapshot)) = response else { panic!("{response:?}") };
        snapshot.position.parse().unwrap()
    }

    /// Returns the commits of each page.
    async fn read_pages(&self, position: FeedPosition) -> Result<Vec<Vec<CommittedBranch>>, StreamError> {
        let mut stream = open_feed(&self.engine, position, "").await?;
        let mut pages = Vec::new();
        loop {
            let page;
            (page, stream) = stream.read_page(&Semaphore::new(1)).await?;
            pages.push(page.output.commits.decode_commits().unwrap());
            if page.has_caught_up {
                return Ok(pages);
            }
        }
    }

    /// Requires that the feed turns `copy` into the current rows, and returns its commits.
    async fn check_feed(&self, mut copy: RowCopy) -> Vec<CommittedBranch> {
        let commits = self.read_pages(copy.position.clone()).await.unwrap().concat();
        commits.iter().for_each(|commit| copy.apply_commit(commit.clone()).unwrap());
        copy.check_rows(&self.load_snapshot().await).unwrap();
        commits
    }

    async fn assert_expired(&self, position: FeedPosition) {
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
        store.roll_back(build_xid("abandoned")).await;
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
async fn branches_that_a_snapshot_shows_are_not_repeated_six_hours_later() {
    let mut store = Store::create(HistoryRetention { max_age: Duration::from_secs(3_600), ..UNLIMITED }, 0);
    // More than one page loads.
    let names = Vec::from_iter((0..300).map(|index| format!("shown-{index}")));
    for name in &names {
        store
            .prepare_shown_branch(name, vec![put(name.as_str(), ""), increment("total", 1_000, None, None)])
            .await;
    }
    store.execute("hidden", vec![increment("total", 1 << 40, None, None)], Completion::Prepare).await;
    let mut copy = store.load_snapshot().await;
    let start_position = copy.position.clone();
    for _ in 0..12 {
        sleep(Duration::from_secs(1_800)).await;
        store.write_and_clean().await;
        let commits = store.check_feed(copy.clone()).await;
        assert_eq!(commits.len(), 24);
        commits.into_iter().for_each(|commit| copy.apply_commit(commit).unwrap());
    }
    store.assert_expired(start_position).await;
    store.lose_power();
    for name in &names {
        store.commit(name).await;
    }
    store.commit("hidden").await;
    let [commit] = &store.check_feed(copy).await[..] else { panic!("only one branch was hidden") };
    assert_eq!(commit.xid, build_xid("hidden"));
    assert!(commit.position.parse::<FeedPosition>().unwrap().branches.0.is_empty());
}

#[tokio::test(start_paused = true)]
async fn later_commits_of_a_row_have_the_fields_of_the_branches_that_a_snapshot_shows() {
    let store = Store::create(UNLIMITED, 0);
    let add_to_field =
        |offset, delta| vec![build_update(b"row", vec![build_field_add(offset, delta, None, None)])];
    store.execute("load", vec![put("row", [7; 21])], Completion::Commit).await;
    store.prepare_shown_branch("shown", [add_to_field(1, 1_000), add_to_field(9, -3)].concat()).await;
    store.execute("hidden", add_to_field(9, 1 << 40), Completion::Prepare).await;
    let copy = store.load_snapshot().await;
    store.execute("later", add_to_field(1, 1), Completion::Commit).await;
    store.commit("hidden").await;
    assert_eq!(store.check_feed(copy.clone()).await.len(), 2);
    store.commit("shown").await;
    store.execute("last", add_to_field(9, 1), Completion::Commit).await;
    assert_eq!(store.check_feed(copy).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn the_rollback_of_a_shown_branch_ends_only_the_feeds_that_have_its_writes() {
    let store = Store::create(UNLIMITED, 0);
    store.prepare_shown_branch("shown", vec![put("row", "")]).await;
    let position = store.load_snapshot().await.position;
    store.roll_back(build_xid("shown")).await;
    let result = store.read_pages(position.clone()).await;
    assert!(matches!(result, Err(StreamError::ShownBranchRolledBack(_))), "{result:?}");
    let stream = open_feed(&store.engine, position, "other").await.unwrap();
    assert!(stream.read_page(&Semaphore::new(1)).await.unwrap().0.has_caught_up);
}

#[tokio::test(start_paused = true)]
async fn a_feed_needs_the_decision_of_a_one_sync_branch_only_for_its_counters() {
    for is_committed in [false, true] {
        let store = Store::create(UNLIMITED, 0);
        let xid = store
            .prepare_marked_branch("marked", vec![put("row/1", ""), increment("total", 10, None, None)])
            .await;
        let position = store.get_snapshot_position().await;
        store
            .execute("later", vec![put("row/2", ""), increment("total", 1, None, None)], Completion::Commit)
            .await;
        let read_first_commit = async |key_prefix| {
            let mut stream = open_feed(&store.engine, position.clone(), key_prefix).await?;
            loop {
                let page;
                (page, stream) = stream.read_page(&Semaphore::new(1)).await?;
                if let Some(commit) = page.output.commits.decode_commits().unwrap().into_iter().next() {
                    return Ok(commit);
                }
            }
        };
        assert_eq!(read_first_commit("row/").await.unwrap().xid, build_xid("later"));
        assert!(matches!(read_first_commit("total").await, Err(StreamError::Undecided(_))));

        let decide_branch = async {
            sleep(Duration::from_secs(1)).await;
            match is_committed {
                true => store.run_request(Request::Commit(CommitRequest { xid, ..Default::default() })).await,
                false => store.roll_back(xid).await,
            }
        };
        let (commit, ()) = tokio::join!(read_first_commit("total"), decide_branch);
        assert_eq!(commit.unwrap().changes[0].value(), (if is_committed { 11_i64 } else { 1 }).to_be_bytes());
        assert_eq!(store.read_pages(position).await.unwrap().concat().len(), 1);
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
    assert!(store.read_pages(start.position.clone()).await.unwrap().iter().all(|commits| commits.len() <= 2));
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
    let (old_disk, old_position) = (store.disk.fork(1), store.load_snapshot().await.position.history);
    store.write_and_clean().await;
    let lost_position = store.load_snapshot().await.position.history;
    store.disk = old_disk;
    store.lose_power();
    // The log is first shorter than the lost position, and then longer.
    for _ in 0..3 {
        for position in [lost_position, HistoryPosition { timeline_id: 7, ..old_position }] {
            assert!(matches!(store.read_pages(position.into()).await, Err(StreamError::Diverged { .. })));
        }
        store.read_pages(old_position.into()).await.unwrap();
        store.write_and_clean().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_edited_position_does_not_reveal_the_increments_of_an_undecided_branch() {
    let store = Store::create(UNLIMITED, 0);
    store.execute("hidden", vec![increment("total", 1_000, None, None)], Completion::Prepare).await;
    let hidden_sequence = store.engine.get_log().get_durable_sequence();
    let plain_position = store.load_snapshot().await.position;
    store.prepare_shown_branch("shown", vec![increment("total", 10, None, None)]).await;
    let position = store.load_snapshot().await.position;
    store.execute("later", vec![increment("total", 1, None, None)], Completion::Commit).await;
    let commits = store.read_pages(position.clone()).await.unwrap().concat();
    assert_eq!(commits[0].changes[0].value(), 11_i64.to_be_bytes());

    for mut position in [plain_position, position] {
        position.branches.0.insert(hidden_sequence, Inclusion::Always);
        let result = store.read_pages(position.to_string().parse().unwrap()).await;
        assert!(matches!(result, Err(StreamError::InvalidPosition(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_reads_a_bounded_size_of_earlier_votes() {
    for is_shown in [true, false] {
        let (store, names) =
            (Store::create(UNLIMITED, 0), Vec::from_iter((0..20).map(|index| format!("large-{index}"))));
        for name in &names {
            let operations = vec![put(name.as_str(), vec![7; 600 << 10])];
            match is_shown {
                true => store.prepare_shown_branch(name, operations).await,
                false => store.execute(name, operations, Completion::Prepare).await,
            }
        }
        let position = store.load_snapshot().await.position;
        futures::future::join_all(names.iter().map(|name| store.commit(name))).await;
        let (mut stream, mut page_count) = (open_feed(&store.engine, position, "other").await.unwrap(), 0);
        loop {
            let page;
            (page, stream) = stream.read_page(&Semaphore::new(1)).await.unwrap();
            page_count += 1;
            if page.has_caught_up {
                break;
            }
        }
        // Four votes exceed a page's 2 MiB.
        assert!(page_count >= names.len() / 4, "is_shown is {is_shown}, and page_count {page_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_decision_times_out_while_the_log_grows_by_more_than_a_page() {
    let store = Store::create(UNLIMITED, 0);
    store.prepare_marked_branch("marked", vec![increment("total", 10, None, None)]).await;
    let mut stream = open_feed(&store.engine, store.get_snapshot_position().await, "").await.unwrap();
    for round in 0..10 {
        for index in 0..4 {
            let operations = vec![put("row", vec![7; 900 << 10])];
            store.execute(&format!("{round}-{index}"), operations, Completion::Commit).await;
        }
        sleep(Duration::from_secs(2)).await;
        match stream.read_page(&Semaphore::new(1)).await {
            Ok((_, next_stream)) => stream = next_stream,
            Err(error) => return assert!(matches!(error, StreamError::Undecided(_)), "{error}"),
        }
    }
    panic!("the feed has awaited the decision for 20 s");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_header_hides_no_later_commit_and_is_not_reported_as_expired() {
    for damaged_index in 0..12 {
        let store = Store::create(UNLIMITED, 1);
        let (mut positions, mut batches) = (Vec::new(), Vec::new());
        for index in 0..14 {
            positions.push(store.get_snapshot_position().await);
            let operations = vec![put(index.to_string(), vec![1; 9_000])];
            store.execute(&index.to_string(), operations, Completion::Commit).await;
            batches.push(store.engine.get_log().get_tip().last_batch);
        }
        let batch = batches[damaged_index];
        let path = store.engine.get_log().get_segment_path(batch.segment);
        store.disk.flip_bit(&path, u64::from(batch.offset) + 30, 0);
        let commits = store.read_pages(positions[damaged_index + 2].clone()).await.unwrap().concat();
        assert_eq!(commits.len(), 12 - damaged_index);
        let error = store.read_pages(positions[damaged_index].clone()).await.unwrap_err().to_string();
        assert!(error.contains(&batch.segment.to_string()), "batch {damaged_index}: {error}");
    }
}

/// Returns a store with a history of 16 segments, and about 30 head segments of live rows.
async fn create_store_beyond_its_history() -> Store {
    let store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, 0);
    for index in 0..180 {
        let key = format!("old-{index}");
        store.execute(&key, vec![put(key.as_str(), vec![1; 8_000])], Completion::Commit).await;
    }
    store
}

async fn delete_old_rows(store: &Store) {
    let operations = (0..180).map(|index| delete(format!("old-{index}"))).collect();
    store.execute("purge", operations, Completion::Commit).await;
}

/// Returns a store whose snapshot pins more than its history may have, the snapshot's ID, and a copy at its position.
async fn create_store_with_pinned_segments() -> (Store, u64, RowCopy) {
    let mut store = create_store_beyond_its_history().await;
    let request = Request::CreateSnapshot(Default::default());
    let response = store.engine.handle_durably(request, &Arc::default()).await;
    let Ok(Response::CreateSnapshot(snapshot)) = response else { panic!("{response:?}") };
    let copy = store.load_snapshot().await;
    delete_old_rows(&store).await;
    store.engine.clean_log().await.unwrap();
    store.write_and_clean().await;
    store.write_and_clean().await;
    let pinned_bytes = store.engine.get_log().get_retained_bytes();
    assert!(pinned_bytes > store.retention.max_bytes, "{pinned_bytes} bytes are pinned");
    (store, snapshot.snapshot_id, copy)
}

#[tokio::test(start_paused = true)]
async fn a_restart_during_a_snapshot_keeps_the_history_after_its_position() {
    let (mut store, _, copy) = create_store_with_pinned_segments().await;
    for _ in 0..2 {
        store.lose_power();
        sleep(Duration::from_secs(5)).await;
        assert!(store.engine.get_log().get_history_bytes() <= store.retention.max_bytes);
        assert_eq!(store.check_feed(copy.clone()).await.len(), 49);
    }
}

#[tokio::test(start_paused = true)]
async fn the_release_of_a_snapshot_keeps_the_history_after_its_position() {
    let (mut store, snapshot_id, copy) = create_store_with_pinned_segments().await;
    let release = xalog_proto::ReleaseSnapshotRequest { snapshot_id };
    store.run_request(Request::ReleaseSnapshot(release)).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(store.engine.get_log().get_retained_bytes(), 0);
    assert_eq!(store.check_feed(copy.clone()).await.len(), 49);
    store.lose_power();
    assert_eq!(store.check_feed(copy).await.len(), 49);
}

/// The vote's only copy is in the oldest segment. A power loss before the checkpoint leaves its commit to the replay.
#[tokio::test(start_paused = true)]
async fn the_old_segment_of_a_vote_stays_for_as_long_as_its_commit() {
    for (writes_checkpoint, loses_power) in [(false, false), (false, true), (true, true)] {
        let mut store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, 0);
        store.execute("stalled", vec![put("old-0", "value")], Completion::Prepare).await;
        for index in 1..180 {
            let key = format!("old-{index}");
            store.execute(&key, vec![put(key.as_str(), vec![1; 8_000])], Completion::Commit).await;
        }
        let copy = store.load_snapshot().await;
        store.commit("stalled").await;
        if writes_checkpoint {
            store.engine.write_checkpoint().await.unwrap();
        }
        if loses_power {
            store.lose_power();
        }
        delete_old_rows(&store).await;
        store.write_and_clean().await;
        assert!(!store.engine.get_log().list_segments().contains(&SegmentId::from_head_number(0)));
        assert_eq!(store.check_feed(copy).await.len(), 26);
    }
}

async fn write_old_row(store: &Store, index: usize) {
    let key = format!("old-{index}");
    store.execute(&key, vec![put(key.as_str(), vec![1; 8_000])], Completion::Commit).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_the_old_segment_of_a_vote_for_as_long_as_its_commit() {
    let mut store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, 0);
    store.execute("stalled", vec![put("old-0", "value")], Completion::Prepare).await;
    for index in 1..180 {
        write_old_row(&store, index).await;
    }
    let copy = store.load_snapshot().await;
    store.commit("stalled").await;
    store.disk.lose_power();
    for path in store.disk.list_files(Path::new(DATA_DIRECTORY).join("index")) {
        store.disk.get_file_system().remove_file(&path).unwrap();
    }
    store.engine = Store::open_engine(&store.disk, store.retention, 0);
    assert!(store.engine.get_status().recovery.was_rebuilt);
    delete_old_rows(&store).await;
    store.write_and_clean().await;
    assert!(!store.engine.get_log().list_segments().contains(&SegmentId::from_head_number(0)));
    assert_eq!(store.check_feed(copy).await.len(), 26);
}

#[tokio::test(start_paused = true)]
async fn old_segments_with_rolled_back_votes_evict_no_later_history() {
    for loses_power in [false, true] {
        let mut store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, 0);
        let names = Vec::from_iter((0..180).map(|index| format!("stalled-{index}")));
        for (index, name) in names.iter().enumerate() {
            store.execute(name, vec![put(name.as_str(), "")], Completion::Prepare).await;
            write_old_row(&store, index).await;
        }
        let copy = store.load_snapshot().await;
        store.write_and_clean().await;
        store.write_and_clean().await;
        for name in &names {
            store.roll_back(build_xid(name)).await;
        }
        if loses_power {
            store.lose_power();
        }
        delete_old_rows(&store).await;
        store.engine.clean_log().await.unwrap();
        assert_eq!(store.check_feed(copy).await.len(), 49);
    }
}

/// The snapshot's position lists the vote, so the feed reads it whatever its outcome.
#[tokio::test(start_paused = true)]
async fn the_old_segment_of_a_marked_vote_stays_for_as_long_as_its_rollback() {
    let mut store = Store::create(HistoryRetention { max_bytes: 16 * SEGMENT_SIZE, ..UNLIMITED }, 0);
    let xid = store.prepare_marked_branch("stalled", vec![put("old-0", "value")]).await;
    for index in 1..180 {
        write_old_row(&store, index).await;
    }
    let request = Request::CreateSnapshot(Default::default());
    let response = store.engine.handle_durably(request, &Arc::default()).await;
    let Ok(Response::CreateSnapshot(snapshot)) = response else { panic!("{response:?}") };
    let release = xalog_proto::ReleaseSnapshotRequest { snapshot_id: snapshot.snapshot_id };
    store.run_request(Request::ReleaseSnapshot(release)).await;
    store.roll_back(xid).await;
    delete_old_rows(&store).await;
    store.write_and_clean().await;
    assert!(!store.engine.get_log().list_segments().contains(&SegmentId::from_head_number(0)));
    assert_eq!(store.read_pages(snapshot.position.parse().unwrap()).await.unwrap().concat().len(), 25);
}

#[tokio::test(start_paused = true)]
async fn cleaning_old_segments_keeps_the_history_of_later_ones() {
    let mut store = create_store_beyond_its_history().await;
    let copy = store.load_snapshot().await;
    store.write_and_clean().await;
    store.write_and_clean().await;
    delete_old_rows(&store).await;
    store.engine.clean_log().await.unwrap();
    assert_eq!(store.check_feed(copy).await.len(), 49);
}
