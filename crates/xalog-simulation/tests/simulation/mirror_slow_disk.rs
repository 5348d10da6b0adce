//! One of two mirrors is slow to begin a session, or confirms batches while its snapshots are late.

use std::time::Duration;

use tokio::time::sleep;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::protocol::MirrorPhase;
use xalog_simulation::requests::{build_execute, build_put};

use crate::mirror_setup::{CAPACITY, Setup, add_mirror, count_rows, start_idle_store};
use crate::mirror_space::commit_when_admitted;

#[test]
fn the_cleaner_leaves_a_slow_mirror_behind_when_the_volume_of_the_node_is_full() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, 2 * CAPACITY).await;
        setup.node_disk.set_capacity(2 * CAPACITY);
        let row_count = count_rows(25);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(5)).await;
        // Otherwise it would soon refuse batches, and the cleaner does not wait for a mirror that has failed.
        setup.mirror_disks[0].set_capacity(16 * CAPACITY);
        setup.network.state.lock().stalled_write_index = Some(0);
        let mut is_reported = false;
        // The cleaner's output exceeds the budget, and the batches exceed the node's volume.
        for number in 0..count_rows(800) {
            let key = (number * number % row_count).to_be_bytes();
            let commit_row = async {
                for attempt in 0.. {
                    let xid =
                        Xid { global_transaction_id: format!("{number}-{attempt}").into(), ..Xid::default() };
                    let request = build_execute(xid, vec![build_put(&key, &[1; 7000])], Completion::Commit);
                    let response = setup.get_engine().handle_durably(request, &"client".into()).await;
                    if matches!(response, Ok(Response::Execute(_))) {
                        return;
                    }
                    sleep(Duration::from_secs(1)).await;
                }
            };
            setup.wait_for("a commit", commit_row).await;
            let error = setup.get_node().list_mirrors().remove(0).last_error;
            is_reported |= error.is_some_and(|error| error.contains("too slowly"));
        }
        assert!(is_reported);
        setup.audit_rows(setup.get_engine()).await;
    });
}

/// Two mirrors and a node on equal volumes, of which rows take an eighth.
async fn start_on_equal_volumes() -> Setup {
    let mut setup = Setup::start(2, 2 * CAPACITY).await;
    setup.node_disk.set_capacity(2 * CAPACITY);
    setup.write_rows(0..count_rows(25), Some(1)).await;
    sleep(Duration::from_secs(60)).await;
    setup
}

/// Writes twice the capacity of a volume. The rows die in their order, so the cleaner writes little.
async fn overwrite_beyond_capacity(setup: &Setup) {
    for number in 0..count_rows(400) {
        let put = build_put(&(number % count_rows(25)).to_be_bytes(), &[1; 7000]);
        commit_when_admitted(setup.get_engine(), &format!("put{number}"), put).await;
        sleep(Duration::from_millis(5)).await;
    }
    setup.audit_rows(setup.get_engine()).await;
}

#[test]
fn values_are_accepted_while_the_first_snapshot_to_one_of_two_mirrors_stalls() {
    build_runtime().block_on(async {
        let mut setup = start_on_equal_volumes().await;
        setup.crash_node();
        setup.network.state.lock().file_delay = Duration::from_secs(100_000);
        setup.network.state.lock().undelayed_index = Some(1);
        setup.start_node().await;
        overwrite_beyond_capacity(&setup).await;
    });
}

#[test]
fn values_are_accepted_while_the_space_report_of_one_of_two_mirrors_stalls() {
    build_runtime().block_on(async {
        let setup = start_on_equal_volumes().await;
        setup.network.state.lock().stalled_report_index = Some(0);
        sleep(Duration::from_secs(5)).await;
        overwrite_beyond_capacity(&setup).await;
    });
}

#[test]
fn values_are_accepted_while_a_mirror_stalls_within_its_cleaning_budget() {
    build_runtime().block_on(async {
        let setup = start_on_equal_volumes().await;
        setup.network.state.lock().stalled_write_index = Some(0);
        overwrite_beyond_capacity(&setup).await;
    });
}

/// `xalog add-mirror` and `xalog replace-member` wait for as long as no mirror has an error.
fn assert_mirror_is_unreachable(setup: &Setup, index: usize, expected_text: &str) {
    let mirror = setup.get_node().list_mirrors().remove(index);
    assert_eq!(mirror.phase, MirrorPhase::Unreachable, "{mirror:?}");
    assert!(mirror.last_error.as_ref().unwrap().contains(expected_text), "{mirror:?}");
}

#[test]
fn a_new_mirror_has_an_error_during_a_slow_promise_and_then_joins() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.mirror_disks.push(SimulatedDisk::new(1));
        setup.start_mirror(1);
        setup.network.state.lock().promise_delay = Duration::from_secs(60);
        add_mirror(setup.get_node(), 1).await;
        sleep(Duration::from_secs(10)).await;
        assert_mirror_is_unreachable(&setup, 1, "handshake");
        let is_counting = || {
            let mirror = setup.get_node().list_mirrors().remove(1);
            (mirror.phase, mirror.last_error) == (MirrorPhase::Counting, None)
        };
        setup.wait_until("the admission", is_counting).await;
    });
}

#[test]
fn a_mirror_has_an_error_while_the_first_space_report_of_its_session_stalls() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.crash_node();
        setup.network.state.lock().stalled_report_index = Some(0);
        setup.start_node().await;
        sleep(Duration::from_secs(10)).await;
        assert_mirror_is_unreachable(&setup, 0, "space report");
    });
}
