//! A group that runs on old disks.

use xalog_log::SegmentId;
use xalog_proto::{ErrorCode, GetStoreInfoRequest, HistoryPoint};
use xalog_replication::protocol::Link;

use super::*;

async fn is_refused_as_stale(engine: &Engine, request: xalog_proto::Request) -> bool {
    match engine.handle_durably(request, &"client".into()).await {
        Ok(Response::Error(error)) if error.code() == ErrorCode::StaleStore => true,
        Ok(Response::Read(_)) => false,
        response => panic!("expected rows or STALE_STORE: {response:?}"),
    }
}

pub fn get_history_point(engine: &Engine) -> HistoryPoint {
    let (store_id, incarnation) = (engine.get_store_id().0.to_vec(), engine.get_log().get_incarnation());
    HistoryPoint {
        store_id,
        incarnation,
        synced_position: engine.get_log().get_durable_sequence(),
        ..Default::default()
    }
}

/// Requires `STALE_STORE`.
async fn present_point(engine: &Engine, point: HistoryPoint) {
    let request = GetStoreInfoRequest { known_point: Some(point), ..Default::default() };
    assert!(is_refused_as_stale(engine, xalog_proto::Request::GetStoreInfo(request)).await);
}

async fn present_later_point(engine: &Engine) {
    present_point(engine, HistoryPoint { synced_position: 1000, ..get_history_point(engine) }).await;
}

/// The store serves until a client presents `point`, and refuses every client from then on.
pub async fn assert_point_reveals_loss(engine: &Engine, point: HistoryPoint) {
    let is_stale = async || is_refused_as_stale(engine, build_read(vec![build_get(b"row", false)])).await;
    assert!(!is_stale().await);
    present_point(engine, point).await;
    assert!(is_stale().await);
}

async fn assert_successor_is_stale(fixture: &mut Fixture) {
    fixture.isolate_member(LEADER_INDEX);
    let successor = fixture.later_leaderships.select_next_some().await;
    let is_stale = is_refused_as_stale(&successor.engine, build_read(vec![build_get(b"row", false)])).await;
    assert!(is_stale, "the successor of a stale leader serves rows");
}

#[test]
fn successor_is_stale_after_the_reply_to_the_only_client() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        present_later_point(&fixture.leader_engine).await;
        assert_successor_is_stale(&mut fixture).await;
    });
}

#[test]
fn successor_is_stale_after_the_first_reply_to_one_of_two_clients() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        let engine = &fixture.leader_engine;
        let run_client = async |delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            present_later_point(engine).await;
        };
        futures::future::select_all([0, 20].map(|delay_ms| Box::pin(run_client(delay_ms)))).await;
        assert_successor_is_stale(&mut fixture).await;
    });
}

#[test]
fn successor_is_stale_although_it_was_unreachable_when_the_mark_was_set() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(RETAINED_INDEX);
        present_later_point(&fixture.leader_engine).await;
        assert_successor_is_stale(&mut fixture).await;
    });
}

/// The last process that had the mark in its memory is gone, and every member has restarted.
#[test]
fn group_is_stale_after_a_power_loss_that_follows_the_reply() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        fixture.isolate_member(RETAINED_INDEX);
        present_later_point(&fixture.leader_engine).await;
        for index in 0..MEMBER_COUNT {
            let disk = fixture.processes[index].host.disk.fork(fixture.seed);
            disk.lose_power();
            fixture.start_process(index, &disk);
        }
        fixture.network.0.lock().cut_links.clear();
        let successor = fixture.later_leaderships.select_next_some().await;
        assert!(is_refused_as_stale(&successor.engine, build_read(vec![build_get(b"row", false)])).await);
    });
}

/// Commits `batch_count` rows on two members, rolls both back, and waits for a leader. That is outside the assumptions of
/// `docs/guarantees.md`. Returns the history point and the leader's disk from before the rollback.
async fn roll_back_every_copy(fixture: &mut Fixture, batch_count: usize) -> (HistoryPoint, SimulatedDisk) {
    roll_back_rows(fixture, batch_count, 1).await
}

async fn roll_back_rows(
    fixture: &mut Fixture,
    batch_count: usize,
    value_length: usize,
) -> (HistoryPoint, SimulatedDisk) {
    sleep(Duration::from_secs(5)).await;
    fixture.isolate_member(REMOVED_INDEX);
    let images = [LEADER_INDEX, RETAINED_INDEX].map(|index| (index, fixture.copy_disk(index)));
    for index in 0..batch_count {
        commit_value(&fixture.leader_engine, &format!("acknowledged row {index}"), value_length).await;
    }
    let newer_state = (get_history_point(&fixture.leader_engine), fixture.copy_disk(LEADER_INDEX));
    for (index, image) in &images {
        fixture.start_process(*index, image);
    }
    fixture.partition_members(&[]);
    fixture.commit_on_leader("later row").await;
    fixture.wait_for_members(&[0, 1, 2]).await;
    newer_state
}

#[test]
fn history_point_reveals_that_every_copy_of_a_record_is_rolled_back() {
    run_schedule(async |mut fixture| {
        let (point, _) = roll_back_every_copy(&mut fixture, 1).await;
        assert_point_reveals_loss(&fixture.leader_engine, point).await;
    });
}

/// An open bug: see `journal/bugs/several-reverted-disks-lose-records.md`.
#[test]
#[should_panic(expected = "the acknowledged row \"acknowledged row 0\" is lost")]
fn group_serves_no_state_without_a_record_whose_every_copy_is_rolled_back() {
    run_schedule(async |mut fixture| {
        roll_back_every_copy(&mut fixture, 1).await;
        assert_row_exists(&fixture.leader_engine, "acknowledged row 0").await;
    });
}

fn has_acknowledged_row(disk: &SimulatedDisk, extension: &str) -> bool {
    let paths = disk.list_files("/data/log").into_iter();
    let mut contents = paths
        .filter(|path| path.extension().is_some_and(|other| other == extension))
        .map(|path| disk.read_file(path));
    contents.any(|bytes| String::from_utf8_lossy(&bytes).contains("acknowledged row 0"))
}

/// Starts the newer disk after `prepare_disk`. A short tail looks like that of any deposed leader, which nobody has
/// confirmed, so it is saved and discarded. A long one is kept.
fn assert_tail_is_kept_or_saved(prepare_disk: impl AsyncFn(&mut Fixture, &SimulatedDisk)) {
    for (batch_count, is_kept) in [(1, false), (xalog_log::MAX_UNCONFIRMED_BATCH_COUNT + 1, true)] {
        run_schedule(async |mut fixture| {
            let (_, disk) = roll_back_every_copy(&mut fixture, batch_count).await;
            assert!(has_acknowledged_row(&disk, "segment"));
            prepare_disk(&mut fixture, &disk).await;
            fixture.start_process(LEADER_INDEX, &disk);
            sleep(Duration::from_secs(20)).await;
            assert_eq!(
                (
                    has_acknowledged_row(&disk, "segment"),
                    has_acknowledged_row(&disk, "discarded"),
                    fixture.get_report(LEADER_INDEX).is_recovered
                ),
                (is_kept, !is_kept, !is_kept),
                "seed {}, {batch_count} batches: {:?}",
                fixture.seed,
                fixture.processes.iter().map(|process| process.member.list_followers()).collect::<Vec<_>>()
            );
        });
    }
}

#[test]
fn newer_disk_keeps_only_a_long_tail_after_an_election_on_older_disks() {
    assert_tail_is_kept_or_saved(async |_, _| {});
}

#[test]
fn newer_disk_with_a_damaged_manifest_keeps_a_long_tail() {
    assert_tail_is_kept_or_saved(async |_, disk| disk.flip_bit("/data/log/manifest", 20, 0));
}

#[test]
fn newer_disk_with_a_damaged_identity_keeps_or_saves_its_tail() {
    assert_tail_is_kept_or_saved(async |_, disk| disk.flip_bit("/data/log/identity", 20, 0));
}

async fn limit_space_to_one_copy(fixture: &mut Fixture, disk: &SimulatedDisk) {
    fixture.kill_process(LEADER_INDEX);
    fixture.commit_on_leader("row of the successor").await;
    // The discard of the copy deletes this segment, which no file set has.
    disk.write_file(format!("/data/log/{}", SegmentId::from_sealed_number(1 << 20)), &vec![0; 32 << 20]);
    disk.flip_bit("/data/log/manifest", 20, 0);
    commit_value(&fixture.leader_engine, "large", 4 << 20).await;
    disk.set_capacity(disk.get_used_bytes() + (1 << 20));
}

#[test]
fn newer_disk_without_space_for_two_copies_keeps_or_saves_its_tail() {
    assert_tail_is_kept_or_saved(limit_space_to_one_copy);
}

#[test]
fn newer_disk_keeps_or_saves_its_tail_if_the_request_for_a_discard_has_no_history() {
    assert_tail_is_kept_or_saved(async |fixture, disk| {
        fixture.network.0.lock().omits_discard_history = true;
        limit_space_to_one_copy(fixture, disk).await;
    });
}

#[test]
fn newer_disk_keeps_its_tail_until_it_has_space_to_save_it() {
    for free_bytes in [40 << 10, 300 << 10, 900 << 10, 2 << 20] {
        run_schedule(async |mut fixture| {
            let (_, disk) = roll_back_rows(&mut fixture, 1, 1 << 20).await;
            disk.delete_file("/data/reserve");
            disk.set_capacity(disk.get_used_bytes() + free_bytes);
            fixture.start_process(LEADER_INDEX, &disk);
            sleep(Duration::from_secs(5)).await;
            assert!(
                has_acknowledged_row(&disk, "segment") || has_acknowledged_row(&disk, "discarded"),
                "seed {}, {free_bytes} free bytes: no file has the row",
                fixture.seed
            );
            disk.set_capacity(1 << 30);
            fixture.wait_until_recovered(LEADER_INDEX).await;
            assert!(has_acknowledged_row(&disk, "discarded"), "seed {}", fixture.seed);
        });
    }
}

/// Release 0.3.0 sends this request. No offer has its token, which is checked afterwards.
#[test]
fn discard_without_a_history_is_refused_for_a_copy_that_ends_in_an_earlier_epoch() {
    run_schedule(async |mut fixture| {
        fixture.network.0.lock().is_call_lost = |address, request| {
            address == format_address(REMOVED_INDEX) && !matches!(request, Request::Control(_))
        };
        fixture.run_command(ControlRequest::TransferLeadership(format_address(RETAINED_INDEX))).await;
        fixture.commit_on_leader("row").await;
        sleep(Duration::from_secs(1)).await;
        for (index, expected_text) in
            [(REMOVED_INDEX, "release 0.3.0"), (LEADER_INDEX, "the copy has changed")]
        {
            let link =
                Link::new(fixture.processes[index].create_peer(), fixture.get_report(index).promised_epoch);
            let error = link.call(Request::DiscardCopy { token: 0, file_set: None }).await.unwrap_err();
            assert!(error.to_string().contains(expected_text), "seed {}: {error}", fixture.seed);
        }
    });
}
