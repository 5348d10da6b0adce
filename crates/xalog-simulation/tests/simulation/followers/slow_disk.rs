//! One of two followers is slow to begin a session, or confirms batches while its file sets are late.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xalog_log::PinHolder;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::control::MemberPhase;
use xalog_simulation::{
    DATA_DIRECTORY,
    requests::{build_delete, build_execute, build_put},
};

use super::fixture::{CAPACITY, Setup, count_rows, start_idle_store};
use super::space::commit_when_admitted;

#[test]
fn the_cleaner_leaves_a_slow_follower_behind_when_the_volume_of_the_leader_is_full() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, 2 * CAPACITY).await;
        setup.leader_disk.set_capacity(2 * CAPACITY);
        let row_count = count_rows(25);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(5)).await;
        // Otherwise it would soon refuse batches, and the cleaner does not wait for a follower that has failed.
        setup.follower_disks[0].set_capacity(16 * CAPACITY);
        setup.network.lock().stalled_write_index = Some(0);
        // The cleaner's output exceeds the budget, and the batches exceed the leader's volume.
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
        }
        sleep(Duration::from_secs(10)).await;
        assert!(setup.list_followers()[0].last_error().contains("too slowly"));
        setup.audit_rows(setup.get_engine()).await;
    });
}

/// Two followers and a leader on equal volumes, of which rows take an eighth.
async fn start_on_equal_volumes() -> Setup {
    let mut setup = Setup::start(2, 2 * CAPACITY).await;
    setup.leader_disk.set_capacity(2 * CAPACITY);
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
fn values_are_accepted_while_the_first_file_set_to_one_of_two_followers_stalls() {
    build_runtime().block_on(async {
        let mut setup = start_on_equal_volumes().await;
        setup.crash_leader();
        setup.network.lock().file_delay = Duration::from_secs(100_000);
        setup.network.lock().undelayed_index = Some(1);
        setup.start_leader().await;
        overwrite_beyond_capacity(&setup).await;
    });
}

#[test]
fn values_are_accepted_while_the_space_report_of_one_of_two_followers_stalls() {
    build_runtime().block_on(async {
        let setup = start_on_equal_volumes().await;
        setup.network.lock().stalled_report_index = Some(0);
        sleep(Duration::from_secs(5)).await;
        overwrite_beyond_capacity(&setup).await;
    });
}

#[test]
fn values_are_accepted_while_a_follower_stalls_within_its_cleaning_budget() {
    build_runtime().block_on(async {
        let setup = start_on_equal_volumes().await;
        setup.network.lock().stalled_write_index = Some(0);
        overwrite_beyond_capacity(&setup).await;
    });
}

#[test]
fn the_cleaner_does_not_wait_for_a_slow_follower_on_volumes_with_free_space() {
    build_runtime().block_on(async {
        let (mut setup, row_count) = (Setup::start(2, 4 * CAPACITY).await, count_rows(120));
        setup.write_rows(0..row_count, Some(1)).await;
        setup.write_rows((0..row_count).step_by(4), None).await;
        sleep(Duration::from_secs(5)).await;
        // Each chunk arrives before the timeout for a stalled disk. The cleaner's output exceeds the budget.
        setup.network.lock().file_delay = Duration::from_secs(2);
        setup.network.lock().undelayed_index = Some(1);
        let log = setup.get_engine().get_log();
        let old_segments = log.list_segments();
        setup.clean_log().await;
        let error = setup.list_followers().remove(0).last_error;
        assert_eq!(error, None, "the cleaner has waited until the transfer was overdue");
        let (segments, paths) = (log.list_segments(), setup.follower_disks[0].list_files(DATA_DIRECTORY));
        let victims = Vec::from_iter(old_segments.iter().filter(|segment| !segments.contains(segment)));
        assert!(victims.len() > old_segments.len() / 2, "only {} segments were cleaned", victims.len());
        assert!(
            victims.iter().all(|victim| paths.contains(&log.get_segment_path(**victim))),
            "the cleaner has waited until the slow follower removed a victim"
        );
        setup.wait_for_follower().await;
        setup.audit_follower().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_pin_of_a_lagging_follower_expires_before_the_leader_throttles_writes() {
    build_runtime().block_on(async {
        let (mut setup, row_count) = (Setup::start(2, 8 * CAPACITY).await, count_rows(200));
        setup.leader_disk.set_capacity(8 * CAPACITY);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().file_delay = Duration::from_secs(2);
        setup.network.lock().undelayed_index = Some(1);
        let throttle_count = setup.get_engine().get_status().throttle_count;
        let mut max_retained_bytes = 0;
        for number in 0..8 * row_count {
            setup.write_rows([number % row_count], Some(2)).await;
            max_retained_bytes = max_retained_bytes.max(setup.get_engine().get_log().get_retained_bytes());
            sleep(Duration::from_millis(30)).await;
        }
        assert!(
            (CAPACITY..4 * CAPACITY).contains(&max_retained_bytes),
            "pins kept {max_retained_bytes} bytes"
        );
        assert_eq!(setup.get_engine().get_status().throttle_count, throttle_count);
        setup.network.lock().file_delay = Duration::ZERO;
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

#[test]
fn the_pin_of_a_lagging_follower_expires_for_its_index_tables_alone_and_the_transfer_continues() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        setup.network.lock().file_delay = Duration::from_secs(2);
        setup.network.lock().undelayed_index = Some(1);
        let list_tables = |setup: &Setup| {
            let paths = setup.leader_disk.list_files(DATA_DIRECTORY).into_iter();
            Vec::from_iter(
                paths.filter(|path| path.extension().is_some_and(|extension| extension == "table")),
            )
        };
        let add_runs = async |setup: &Setup, name: &str, run_count: usize| {
            for index in 0..run_count {
                commit_when_admitted(setup.get_engine(), &format!("{name}-{index}"), build_put(b"key", b""))
                    .await;
                setup.get_engine().write_checkpoint().await.unwrap();
                sleep(Duration::from_millis(10)).await;
            }
        };
        add_runs(&setup, "first", 1).await;
        sleep(Duration::from_millis(1100)).await;
        let pinned_tables = list_tables(&setup);
        let count_remaining =
            |setup: &Setup| list_tables(setup).iter().filter(|path| pinned_tables.contains(path)).count();
        add_runs(&setup, "second", 12).await;
        sleep(Duration::from_millis(300)).await;
        let kept_count = count_remaining(&setup);

        setup.get_engine().get_log().expire_lowest_holder(PinHolder::Follower).unwrap();
        sleep(Duration::from_millis(300)).await;
        add_runs(&setup, "third", 1).await;
        assert!(
            count_remaining(&setup) < kept_count,
            "the expired pin has released none of {kept_count} tables"
        );
        commit_when_admitted(setup.get_engine(), "last", build_delete(b"key")).await;
        sleep(Duration::from_secs(4)).await;
        assert_eq!(setup.list_followers().remove(0).last_error, None);
        setup.network.lock().file_delay = Duration::ZERO;
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

/// Returns the longest simulated time of one commit, while rows that take a quarter of each volume are overwritten in a
/// scattered order, and the first follower takes `follower_rate` bytes a second.
fn measure_longest_commit(follower_rate: Option<f64>) -> Duration {
    build_runtime().block_on(async {
        let (mut setup, row_count) = (Setup::start(2, 8 * CAPACITY).await, count_rows(200));
        setup.leader_disk.set_capacity(8 * CAPACITY);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().first_follower_rate = follower_rate;
        let mut longest_duration = Duration::ZERO;
        for number in 0..8 * row_count {
            let key = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % row_count;
            let (put, start_time) = (build_put(&key.to_be_bytes(), &[2; 7000]), Instant::now());
            commit_when_admitted(setup.get_engine(), &format!("put{number}"), put).await;
            longest_duration = longest_duration.max(start_time.elapsed());
            sleep(Duration::from_millis(30)).await;
        }
        longest_duration
    })
}

/// The batches alone are 273 KB a second.
#[test]
fn no_commit_waits_for_a_follower_that_is_slower_than_the_load() {
    let usual_duration = measure_longest_commit(None);
    for rate in [50e3, 150e3, 270e3] {
        let duration = measure_longest_commit(Some(rate));
        assert!(
            duration <= usual_duration + Duration::from_millis(100),
            "{duration:?} at {rate} bytes a second"
        );
    }
}

/// `xalog add-member` and `xalog replace-member` wait for as long as no follower has an error.
fn assert_follower_is_unreachable(setup: &Setup, index: usize, expected_text: &str) {
    let follower = setup.list_followers().remove(index);
    assert_eq!(follower.phase(), MemberPhase::Unreachable, "{follower:?}");
    assert!(follower.last_error.as_ref().unwrap().contains(expected_text), "{follower:?}");
}

#[test]
fn a_follower_has_an_error_while_the_first_space_report_of_its_session_stalls() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.crash_leader();
        setup.network.lock().stalled_report_index = Some(0);
        setup.start_leader().await;
        sleep(Duration::from_secs(10)).await;
        assert_follower_is_unreachable(&setup, 0, "space report");
    });
}

#[test]
fn a_new_follower_has_an_error_during_a_slow_handshake_and_then_joins() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.start_spare(SimulatedDisk::new(1)).await;
        setup.network.lock().handshake_delay = Duration::from_secs(60);
        setup.add_follower(1).await;
        sleep(Duration::from_secs(10)).await;
        assert_follower_is_unreachable(&setup, 1, "handshake");
        let is_counting = || {
            let follower = setup.list_followers().remove(1);
            (follower.phase(), follower.last_error) == (MemberPhase::Counting, None)
        };
        setup.wait_until("the recovery", is_counting).await;
    });
}
