//! A store that has answered `STALE_STORE` refuses every request, also after a failover, until its loss is accepted.

use std::{path::Path, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_engine::Engine;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{ErrorCode, GetStoreInfoRequest, HistoryPoint, Request, Response};
use xalog_replication::accept_data_loss;
use xalog_simulation::requests::{build_get, build_read};

use super::fixture::{START_TIMEOUT, Setup, start_idle_store};

async fn is_refused_as_stale(engine: &Engine, request: Request) -> bool {
    let response = engine.handle_durably(request, &"client".into()).await.unwrap();
    matches!(response, Response::Error(error) if error.code() == ErrorCode::StaleStore)
}

async fn is_stale(engine: &Engine) -> bool {
    is_refused_as_stale(engine, build_read(vec![build_get(b"row", false)])).await
}

async fn present_later_point(engine: &Engine) {
    let (store_id, incarnation) = (engine.get_store_id().0.to_vec(), engine.get_log().get_incarnation());
    let known_point =
        Some(HistoryPoint { store_id, incarnation, synced_position: 1000, ..Default::default() });
    let request = GetStoreInfoRequest { known_point, ..Default::default() };
    assert!(is_refused_as_stale(engine, Request::GetStoreInfo(request)).await);
}

/// No file set takes the manifest's property to a follower.
async fn start_without_file_sets(follower_count: usize) -> Setup {
    let setup = start_idle_store(follower_count).await;
    setup.network.lock().file_delay = 100 * START_TIMEOUT;
    sleep(Duration::from_secs(2)).await;
    setup
}

#[test]
fn a_follower_is_stale_although_it_has_received_no_file_set() {
    build_runtime().block_on(async {
        let setup = start_without_file_sets(1).await;
        present_later_point(setup.get_engine()).await;
        assert!(is_stale(&setup.open_follower_copy().unwrap()).await, "the successor serves");
    });
}

#[test]
fn an_old_leader_disk_gets_the_mark_from_either_follower() {
    for stopped_index in 0..2 {
        build_runtime().block_on(async {
            let mut setup = start_without_file_sets(2).await;
            let image = setup.leader_disk.fork(1);
            setup.stop_follower(stopped_index);
            present_later_point(setup.get_engine()).await;
            setup.crash_leader();
            image.crash_process();
            setup.leader_disk = image;
            setup.network.lock().file_delay = Duration::ZERO;
            setup.start_follower(stopped_index);
            setup.start_leader().await;
            assert!(is_stale(setup.get_engine()).await, "the successor serves");
        });
    }
}

#[test]
fn a_second_client_waits_for_the_mark_of_a_single_node() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(0).await;
        let engine = setup.get_engine().clone();
        let mut first_request = Box::pin(present_later_point(&engine));
        assert!(futures::poll!(&mut first_request).is_pending());
        tokio::select! {
            biased;
            is_stale = is_stale(&engine) => assert!(is_stale),
            () = first_request => {}
        }
        setup.crash_leader();
        setup.start_leader().await;
        assert!(is_stale(setup.get_engine()).await, "the restarted leader serves");
    });
}

#[test]
fn a_transaction_lookup_waits_for_the_mark() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let engine = setup.get_engine();
        let mut first_request = Box::pin(present_later_point(engine));
        while engine.get_status().stale_reason.is_none() {
            tokio::task::yield_now().await;
            assert!(futures::poll!(&mut first_request).is_pending());
        }
        setup.stop_follower(0);
// The leader steps down after 600 ms.
        let lookup = engine.get_transaction(None);
        tokio::select! {
            result = timeout(Duration::from_millis(300), lookup) => assert!(result.is_err(), "no copy has the mark: {result:?}"),
            () = first_request => panic!("no copy has the mark"),
        }
    });
}

#[test]
fn an_accepted_loss_removes_the_mark_of_a_replicated_store_until_the_next_one() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        for has_checkpoint in [false, true] {
            present_later_point(setup.get_engine()).await;
            if has_checkpoint {
                setup.get_engine().write_checkpoint().await.unwrap();
            }
            sleep(Duration::from_secs(5)).await;
            assert!(is_stale(&setup.open_follower_copy().unwrap()).await);
            setup.crash_leader();
            accept_data_loss(&setup.create_environment(&setup.leader_disk), Path::new("/data")).unwrap();
            setup.restart_follower_on(0, SimulatedDisk::new(3));
            setup.start_leader().await;
            assert!(!is_stale(setup.get_engine()).await);
            sleep(Duration::from_secs(5)).await;
            assert!(!is_stale(&setup.open_follower_copy().unwrap()).await);
        }
    });
}
