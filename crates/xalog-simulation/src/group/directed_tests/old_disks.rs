//! A group that runs on old disks.

use xalog_proto::{ErrorCode, GetStoreInfoRequest, HistoryPoint};

use super::*;
use crate::requests::{build_get, build_read};

async fn is_refused_as_stale(engine: &Engine, request: xalog_proto::Request) -> bool {
    match engine.handle_durably(request, &"client".into()).await {
        Ok(Response::Error(error)) if error.code() == ErrorCode::StaleStore => true,
        Ok(Response::Read(_)) => false,
        response => panic!("expected rows or STALE_STORE: {response:?}"),
    }
}

/// Presents a history point after the end of the log, and requires `STALE_STORE`.
async fn present_later_point(engine: &Engine) {
    let (store_id, incarnation) = (engine.get_store_id().0.to_vec(), engine.get_log().get_incarnation());
    let known_point =
        Some(HistoryPoint { store_id, incarnation, synced_position: 1000, ..Default::default() });
    let request = GetStoreInfoRequest { known_point, ..Default::default() };
    assert!(is_refused_as_stale(engine, xalog_proto::Request::GetStoreInfo(request)).await);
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

/// An open bug: `journal/bugs/k7-short-tail-is-discarded.md`.
#[test]
#[should_panic(expected = "the last copy of an acknowledged record is discarded")]
fn newer_disk_keeps_its_last_batch_after_an_election_on_older_disks() {
    run_schedule(async |mut fixture| {
        sleep(Duration::from_secs(5)).await;
        let copy_disk = |fixture: &Fixture, index: usize| {
            let disk = fixture.processes[index].host.disk.fork(fixture.seed);
            disk.crash_process();
            disk
        };
        fixture.isolate_member(REMOVED_INDEX);
        let images = [LEADER_INDEX, RETAINED_INDEX].map(|index| (index, copy_disk(&fixture, index)));
        commit_value(&fixture.leader_engine, "acknowledged row", 1).await;
        // No marker follows the commit.
        let newer_disk = copy_disk(&fixture, LEADER_INDEX);
        let has_row = |disk: &SimulatedDisk| {
            let mut contents = disk.list_files("/data/log").into_iter().map(|path| disk.read_file(path));
            contents.any(|bytes| String::from_utf8_lossy(&bytes).contains("acknowledged row"))
        };
        assert!(has_row(&newer_disk));

        for (index, image) in &images {
            fixture.start_process(*index, image);
        }
        fixture.network.0.lock().cut_links.clear();
        fixture.later_leaderships.select_next_some().await;
        for index in 0..MEMBER_COUNT {
            fixture.wait_for_admission(index).await;
        }
        fixture.start_process(LEADER_INDEX, &newer_disk);
        sleep(Duration::from_secs(20)).await;
        assert!(has_row(&newer_disk), "the last copy of an acknowledged record is discarded");
    });
}
