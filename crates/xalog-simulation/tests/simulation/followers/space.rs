//! Followers whose volumes are too small for two copies of the store, or whose file sets are late.

use std::{path::Path, time::Duration};

use tokio::time::{Instant, sleep, timeout};
use xalog_engine::{Engine, RESERVED_INODE_COUNT, use_reserve};
use xalog_platform::{
    simulated_disk::{Fault, SimulatedDisk},
    simulated_scheduler::build_runtime,
};
use xalog_proto::{
    BranchState, CommitRequest, Completion, ErrorCode, Operation, Request, Response, RollbackCondition,
    RollbackRequest, Xid,
};
use xalog_replication::control::{MemberPhase, MemberRole};
use xalog_simulation::{DATA_DIRECTORY, requests::*};

use super::fixture::{
    CAPACITY, DEADLOCK_TIMEOUT, LEADER_ADDRESS, Setup, VOTE_RESERVE_BYTES, count_rows, start_idle_store,
    start_with_outdated_follower,
};

/// Followers at over 72% of their capacity, on which every segment has a dead value.
async fn start_fragmented_store(follower_count: usize) -> Setup {
    let mut setup = Setup::start(follower_count, CAPACITY).await;
    for key in 0..count_rows(72) {
        setup.write_rows([key], Some(1)).await;
        // One interval of the leader's monitor admits only a part of the free space.
        sleep(Duration::from_millis(10)).await;
    }
    setup.write_rows((0..count_rows(72)).step_by(4), None).await;
    setup
}

/// Another process fills the volume of the first follower, and has taken its reserve too, while the cleaner runs.
async fn check_copy_survives_full_volume(setup: &Setup) {
    setup.follower_disks[0].delete_file(Path::new(DATA_DIRECTORY).join("reserve"));
    setup.follower_disks[0].take_free_space();
    let free_space = async {
        let get_error = || setup.list_followers().remove(0).last_error.unwrap_or_default();
        setup.wait_until("the report", || get_error().contains("free space on that volume")).await;
        sleep(Duration::from_secs(60)).await;
        setup.audit_follower().await;
        setup.follower_disks[0].set_capacity(CAPACITY + VOTE_RESERVE_BYTES);
    };
    tokio::join!(setup.clean_log(), free_space);
    setup.wait_for_follower().await;
    assert_eq!(setup.count_discards(), 0);
}

#[test]
fn a_follower_with_late_file_sets_delays_the_leader_and_never_fills_its_volume() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 1 << 20).await;
        setup.network.lock().file_delay = Duration::from_secs(1);
        // Four times the follower's capacity, of which 70 KB stay live.
        for number in 0..600 {
            setup.write_rows([number % 10], Some(7)).await;
            if number % 10 == 0 {
                setup.clean_log().await;
            }
        }
    });
}

#[test]
fn the_only_follower_stays_complete_while_the_whole_store_is_cleaned() {
    build_runtime().block_on(async {
        let mut setup = start_fragmented_store(1).await;
        setup.network.lock().file_delay = Duration::from_millis(200);
        let engine = setup.get_engine().clone();
        let cleaning = tokio::spawn(async move { timeout(DEADLOCK_TIMEOUT, engine.clean_log()).await });
        while !cleaning.is_finished() {
            setup.write_rows([1], Some(setup.branch_count as u8)).await;
            setup.audit_follower().await;
            sleep(Duration::from_secs(2)).await;
        }
        cleaning.await.unwrap().unwrap().unwrap();
        setup.wait_for_follower().await;
        setup.audit_follower().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_cleaner_waits_for_the_only_follower_while_its_transfer_stalls() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        setup.network.lock().file_delay = Duration::from_secs(60);
        let end_stall = async {
            sleep(Duration::from_secs(60)).await;
            setup.network.lock().file_delay = Duration::ZERO;
        };
        tokio::join!(setup.clean_log(), end_stall);
        setup.wait_for_follower().await;
        setup.audit_follower().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_only_follower_keeps_its_copy_when_another_process_fills_its_volume() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        sleep(Duration::from_secs(5)).await;
        check_copy_survives_full_volume(&setup).await;
    });
}

/// The restarted follower is not recovered before it has the pending batch, for which it has no space.
#[test]
fn the_only_follower_keeps_its_copy_when_it_restarts_on_a_full_volume() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 8 * CAPACITY).await;
        setup.network.lock().file_delay = Duration::from_secs(60);
        // The follower keeps these dead values, so a file set would fit in place of its copy.
        setup.write_rows((0..300).map(|number| number % 20), Some(1)).await;
        let _ = timeout(Duration::from_secs(10), setup.get_engine().clean_log()).await;
        setup.stop_follower(0);
        setup.network.lock().file_delay = Duration::ZERO;
        setup.follower_disks[0].take_free_space();
        for index in 0..30 {
            let name = format!("pending {index}");
            let xid = Xid { global_transaction_id: name.clone().into(), ..Xid::default() };
            let request =
                build_execute(xid, vec![build_put(name.as_bytes(), &[1; 20_000])], Completion::Commit);
            let _ = timeout(
                Duration::from_millis(100),
                setup.get_engine().handle_durably(request, &"client".into()),
            )
            .await;
        }
        setup.start_follower(0);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(setup.count_discards(), 0);
        let follower = setup.list_followers().remove(0);
        assert!(!setup.get_follower_report(0).is_recovered, "{follower:?}");
        assert!(
            follower.last_error.as_ref().is_some_and(|error| error.contains("free space")),
            "{follower:?}"
        );
        setup.audit_follower().await;
        setup.follower_disks[0].set_capacity(8 * CAPACITY);
        setup.wait_for_follower().await;
    });
}

#[test]
fn an_outdated_follower_is_complete_or_marked_incomplete_after_each_power_loss() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_follower().await;
        let (image, mut refusal_count) = (setup.follower_disks[0].fork(0), 0);
        // Every operation up to the first deletions, and every seventh of the transfer.
        for skip_count in (0..20).chain((20..).step_by(7)) {
            let disk = image.fork(skip_count);
            setup.follower_disks[0] = disk.clone();
            disk.set_capacity(CAPACITY + VOTE_RESERVE_BYTES);
            setup.start_follower(0);
            let crash_count = disk.get_crash_count();
            disk.schedule_fault(Fault::crash_after(skip_count));
            let has_crashed = || disk.get_crash_count() > crash_count;
            setup.wait_until("the crash", || has_crashed() || setup.has_follower_caught_up()).await;
            if !has_crashed() {
                break;
            }
            setup.stop_follower(0);
            // Opening the engine fails if a segment is missing.
            match setup.open_follower_copy() {
                Ok(engine) => engine.close().await,
                Err(error) => {
                    refusal_count += usize::from(error.to_string().contains("the copy is incomplete"))
                }
            }
            setup.start_follower(0);
            setup.wait_for_follower().await;
            setup.audit_follower().await;
            setup.stop_follower(0);
            setup.wait_until("the disconnection", || !setup.has_follower_caught_up()).await;
        }
        assert!(refusal_count > 10, "only {refusal_count} crashes interrupted the replacement");
    });
}

#[test]
fn a_late_duplicate_of_a_discard_has_no_effect() {
    build_runtime().block_on(async {
        let setup = start_with_outdated_follower().await;
        setup.start_follower(0);
        setup.wait_for_follower().await;
        let call = setup.network.lock().discard_calls[0].clone();
        let error = setup.get_member("0").create_peer().call(call).await.unwrap_err();
        assert!(error.to_string().contains("the copy has changed"), "{error}");
        setup.audit_follower().await;
    });
}

#[test]
fn a_leader_with_an_outdated_disk_catches_up_without_room_for_two_copies() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..count_rows(55), Some(1)).await;
        let image = setup.leader_disk.fork(1);
        setup.overwrite_rows(count_rows(55)).await;
        setup.wait_for_follower().await;
        setup.crash_leader();
        image.lose_power();
        image.set_capacity(CAPACITY + VOTE_RESERVE_BYTES);
        setup.leader_disk = image;
        setup.start_leader().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_full_follower_keeps_its_copy_while_the_other_does_not_answer() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(2).await;
        sleep(Duration::from_secs(5)).await;
        setup.stop_follower(1);
        check_copy_survives_full_volume(&setup).await;
    });
}

#[test]
fn a_follower_that_lags_deletes_its_tables_to_make_room_on_a_separate_index_volume() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, 100 * CAPACITY).await;
        setup.write_rows(0..600, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.stop_follower(0);
        let index_directory = Path::new(DATA_DIRECTORY).join("index");
        setup.overwrite_rows(600).await;
        sleep(Duration::from_secs(60)).await;
        // The index of either copy fits beside a second checkpoint, but both do not.
        let measure_index = |disk: &SimulatedDisk| -> u64 {
            let paths = disk.list_files(&index_directory).into_iter();
            paths.map(|path| (disk.read_file(path).len() as u64).next_multiple_of(4096)).sum()
        };
        let sizes = [&setup.leader_disk, &setup.follower_disks[0]].map(measure_index);
        setup.follower_disks[0]
            .add_volume(&index_directory, VOTE_RESERVE_BYTES + sizes[0] + sizes[1] - (12 << 10));
        setup.start_follower(0);
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

/// Returns false for `STORAGE_FULL`.
pub async fn try_commit(engine: &Engine, name: String, operation: Operation) -> bool {
    try_commit_all(engine, name, vec![operation]).await
}

pub async fn try_commit_all(engine: &Engine, name: String, operations: Vec<Operation>) -> bool {
    let xid = Xid { global_transaction_id: name.into_bytes(), ..Xid::default() };
    let (request, client) = (build_execute(xid, operations, Completion::Commit), "client".into());
    match timeout(DEADLOCK_TIMEOUT, engine.handle_durably(request, &client)).await.expect("a commit hangs") {
        Ok(Response::Execute(_)) => true,
        Ok(Response::Error(error)) if error.code() == ErrorCode::StorageFull => false,
        response => panic!("{response:?}"),
    }
}

#[test]
fn values_are_refused_before_the_smaller_volume_of_the_only_follower_is_full() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let (engine, mut row_count) = (setup.get_engine(), 0u64);
        let put_row = async |name: &str, number: u64| {
            sleep(Duration::from_millis(100)).await;
            let key = format!("row{number}");
            try_commit(engine, format!("{name}{number}"), build_put(key.as_bytes(), &[1; 7000])).await
        };
        while put_row("fill", row_count).await {
            row_count += 1;
        }
        assert!(row_count > count_rows(60), "only {row_count} rows fit");
        assert!(try_commit(engine, "delete".into(), build_delete(b"row0")).await);

        // The idle leader notices that the volume has grown.
        sleep(Duration::from_secs(60)).await;
        setup.follower_disks[0].set_capacity(2 * CAPACITY + VOTE_RESERVE_BYTES);
        sleep(Duration::from_secs(60)).await;
        for number in row_count..row_count + count_rows(50) {
            assert!(put_row("after", number).await);
        }
    });
}

#[test]
fn values_are_refused_while_the_index_volume_of_the_only_follower_is_full() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let (disk, index_directory) = (&setup.follower_disks[0], Path::new(DATA_DIRECTORY).join("index"));
        setup.stop_follower(0);
        disk.add_volume(&index_directory, VOTE_RESERVE_BYTES + (64 << 10));
        setup.start_follower(0);
        sleep(Duration::from_secs(60)).await;
        assert!(!try_commit(setup.get_engine(), "put".into(), build_put(b"row", b"value")).await);
    });
}

/// The reserves exceed their initial size, so a full follower has no surplus in its reserve.
async fn start_with_large_reserves(follower_count: usize) -> Setup {
    let setup = Setup::start(follower_count, 100 * CAPACITY).await;
    assert!(try_commit(setup.get_engine(), "large".into(), build_put(b"large", &vec![1; 1 << 20])).await);
    sleep(Duration::from_secs(5)).await;
    setup
}

/// A follower's reserve includes the cleaner's output, and a leader asks its followers for more than its own.
#[test]
fn a_leader_does_not_pass_the_reserve_on_that_it_had_as_a_follower() {
    build_runtime().block_on(async {
        let mut setup = start_with_large_reserves(0).await;
        let usual_length = setup.get_engine().get_follower_reserve().length;
        setup.crash_leader();
        let path = Path::new(DATA_DIRECTORY).join("reserve");
        let file = setup.leader_disk.get_file_system().open_for_writing(&path).unwrap();
        file.allocate(3 * usual_length).and_then(|()| file.sync()).unwrap();
        setup.start_leader().await;
        sleep(Duration::from_secs(2)).await;
        let length = setup.get_engine().get_follower_reserve().length;
        assert!(length < 2 * usual_length, "{length} bytes instead of {usual_length}");
    });
}

fn find_leading_follower(setup: &Setup) -> Option<usize> {
    (0..setup.follower_disks.len()).find(|index| setup.get_follower_report(*index).role == MemberRole::Leader)
}

#[test]
fn a_full_leader_of_five_transfers_its_leadership_beside_one_full_or_lagging_follower() {
    for (index, is_full) in (0..4).flat_map(|index| [(index, false), (index, true)]) {
        build_runtime().block_on(async {
            let setup = start_with_large_reserves(4).await;
            if is_full {
                setup.follower_disks[index].take_free_space();
            } else {
                setup.network.lock().stalled_write_index = Some(index);
                setup.get_engine().write_checkpoint().await.unwrap();
            }
            sleep(Duration::from_secs(30)).await;
            setup.leader_disk.take_free_space();
            sleep(Duration::from_secs(7)).await;
            let successor_index = find_leading_follower(&setup).expect("the full leader has stayed");
            assert!(!is_full || successor_index != index);
        });
    }
}

#[test]
fn a_leader_that_stops_does_not_choose_a_full_follower() {
    for full_index in 0..4 {
        build_runtime().block_on(async {
            let setup = start_with_large_reserves(4).await;
            setup.follower_disks[full_index].take_free_space();
            sleep(Duration::from_secs(5)).await;
            let leader = setup.get_member(LEADER_ADDRESS);
            assert_eq!(leader.fetch_stop_blocker(true).await, None);
            leader.prepare_shutdown().await;
            assert_ne!(find_leading_follower(&setup).unwrap(), full_index);
        });
    }
}

#[test]
fn a_leader_that_stops_does_not_choose_a_follower_whose_index_has_not_arrived() {
    for (index, other_index) in [(0, 1), (1, 0)] {
        build_runtime().block_on(async {
            let setup = start_idle_store(2).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_secs(5)).await;
            setup.stop_follower(index);
            let disk = &setup.follower_disks[index];
            disk.list_files(Path::new(DATA_DIRECTORY).join("index"))
                .iter()
                .for_each(|path| disk.delete_file(path));
            setup.network.lock().stalled_write_index = Some(index);
            setup.start_follower(index);
            sleep(Duration::from_secs(2)).await;
            assert_eq!(setup.list_followers()[index].phase(), MemberPhase::Counting);
            setup.get_member(LEADER_ADDRESS).prepare_shutdown().await;
            assert_eq!(find_leading_follower(&setup), Some(other_index));
        });
    }
}

/// The cleaner follows the other follower, so the slow one lacks more output than fits beside its copy. An open bug: see
/// `journal/bugs/failure-beside-slow-follower-refuses-writes.md`.
#[test]
#[should_panic(expected = "overwrites are refused")]
fn rows_can_be_overwritten_after_a_follower_fails_beside_one_that_lacks_the_output_of_the_cleaner() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, 4 * CAPACITY).await;
        let row_count = 4 * count_rows(62);
        setup.write_rows(0..row_count, Some(1)).await;
        setup.write_rows((0..row_count).step_by(7), None).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().undelayed_index = Some(1);
        setup.network.lock().file_delay = Duration::from_secs(8);
        setup.clean_log().await;
        setup.stop_follower(1);
        setup.network.lock().file_delay = Duration::ZERO;
        sleep(Duration::from_secs(60)).await;
        for key in (1..row_count).step_by(2) {
            let put = build_put(&key.to_be_bytes(), &[2; 7000]);
            let is_committed = try_commit(setup.get_engine(), format!("overwrite{key}"), put).await;
            assert!(is_committed, "overwrites are refused from row {key} on: {:?}", setup.list_followers());
            sleep(Duration::from_millis(100)).await;
        }
    });
}

#[test]
fn a_follower_is_not_safe_to_stop_while_the_other_is_full() {
    build_runtime().block_on(async {
        let setup = start_with_large_reserves(2).await;
        setup.follower_disks[0].take_free_space();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(setup.get_member("0").fetch_stop_blocker(true).await, None);
        let blocker = setup.get_member("1").fetch_stop_blocker(true).await;
        assert!(blocker.as_ref().is_some_and(|reason| reason.ends_with("free some on 0")), "{blocker:?}");
    });
}

#[test]
fn a_leader_is_not_safe_to_stop_while_no_follower_has_an_index() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        setup.network.lock().file_delay = Duration::from_secs(100);
        for (index, disk) in setup.follower_disks.iter().enumerate() {
            setup.stop_follower(index);
            disk.list_files(Path::new(DATA_DIRECTORY).join("index"))
                .iter()
                .for_each(|path| disk.delete_file(path));
            setup.start_follower(index);
            sleep(Duration::from_secs(2)).await;
        }
        let blocker = setup.get_member(LEADER_ADDRESS).fetch_stop_blocker(true).await;
        assert!(blocker.as_ref().is_some_and(|reason| reason.contains("index")), "{blocker:?}");
        setup.network.lock().file_delay = Duration::ZERO;
        sleep(Duration::from_secs(200)).await;
        assert_eq!(setup.get_member(LEADER_ADDRESS).fetch_stop_blocker(true).await, None);
    });
}

/// Otherwise it could not be restarted before an operator has repaired both followers.
#[test]
fn a_leader_is_safe_to_stop_if_no_follower_can_store_an_index() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        let index_directory = Path::new(DATA_DIRECTORY).join("index");
        for (index, disk) in setup.follower_disks.iter().enumerate() {
            setup.stop_follower(index);
            disk.list_files(&index_directory).iter().for_each(|path| disk.delete_file(path));
            disk.add_volume(&index_directory, VOTE_RESERVE_BYTES);
            setup.start_follower(index);
            sleep(Duration::from_secs(5)).await;
        }
        let followers = setup.list_followers();
        assert!(followers.iter().all(|follower| follower.last_error.is_some()), "{followers:?}");
        assert_eq!(setup.get_member(LEADER_ADDRESS).fetch_stop_blocker(true).await, None);
    });
}

/// The cleaner frees those files, which are then deleted or recycled.
#[test]
fn a_follower_keeps_running_if_the_files_of_dead_segments_are_missing() {
    for capacity in [CAPACITY, 100 * CAPACITY] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(1, capacity).await;
            setup.write_rows(0..count_rows(30), Some(1)).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let engine = setup.get_engine().clone();
            let log = engine.get_log();
            let open_segment = log.get_tip().last_batch.segment;
            setup.network.lock().file_delay = Duration::from_secs(20);
            let segments = log.list_segments();
            setup.write_rows(0..count_rows(30), None).await;
            setup.clean_log().await;
            for segment in segments.into_iter().filter(|segment| segment.is_head() && *segment < open_segment)
            {
                setup.follower_disks[0].delete_file(log.get_segment_path(segment));
            }
            setup.network.lock().file_delay = Duration::ZERO;
            sleep(Duration::from_secs(60)).await;
            assert_eq!(setup.get_exit_reason("0"), None);
            setup.write_rows(0..count_rows(30), Some(2)).await;
            setup.audit_follower().await;
        });
    }
}

/// Returns the number of rows that an idle store accepts before its first refusal, with `interval` between them.
fn count_accepted_rows(interval: Option<Duration>) -> u64 {
    build_runtime().block_on(async {
        let (setup, mut row_count) = (start_idle_store(1).await, 0u64);
        let build_row = |number: u64| build_put(&number.to_be_bytes(), &[1; 7000]);
        while try_commit(setup.get_engine(), format!("put{row_count}"), build_row(row_count)).await {
            row_count += 1;
            if let Some(interval) = interval {
                sleep(interval).await;
            }
        }
        row_count
    })
}

/// An open bug: see `journal/bugs/space-monitor-causes-refusals.md`.
#[test]
#[should_panic(expected = "a burst is refused")]
fn values_that_fit_on_the_only_follower_are_accepted_within_one_interval_of_the_monitor() {
    let (burst_count, paced_count) =
        (count_accepted_rows(None), count_accepted_rows(Some(Duration::from_millis(100))));
    assert!(
        burst_count >= paced_count * 9 / 10,
        "a burst is refused after {burst_count} of {paced_count} rows"
    );
}

#[test]
fn values_are_accepted_while_one_of_two_followers_has_room() {
    for large_index in 0..2 {
        build_runtime().block_on(async {
            let setup = start_idle_store(2).await;
            setup.follower_disks[large_index].set_capacity(4 * CAPACITY);
            sleep(Duration::from_secs(60)).await;
            for number in 0..count_rows(150) {
                let put = build_put(&number.to_be_bytes(), &[1; 7000]);
                assert!(try_commit(setup.get_engine(), format!("put{number}"), put).await, "row {number}");
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

/// Its deletes have the keys `small0`, `small1` and so on, which need not exist.
async fn fill_until_deletes_are_refused(engine: &Engine) {
    let mut row_count = 0u64;
    while try_commit(engine, format!("fill{row_count}"), build_put(&row_count.to_be_bytes(), &[1; 7000]))
        .await
    {
        row_count += 1;
        sleep(Duration::from_millis(100)).await;
    }
    // These deletes free nothing or less than their outcomes take, so only a refusal can end them.
    for first_number in (0..).step_by(50) {
        let deletes = (first_number..first_number + 50u64).map(|number| {
            try_commit(engine, format!("{number:-<64}"), build_delete(format!("small{number}").as_bytes()))
        });
        if futures::future::join_all(deletes).await.contains(&true) {
            sleep(Duration::from_millis(100)).await;
            continue;
        }
        sleep(Duration::from_secs(60)).await;
        let delete = build_delete(format!("small{first_number}").as_bytes());
        if !try_commit(engine, format!("retry{first_number}"), delete).await {
            break;
        }
    }
}

#[test]
fn deletes_are_refused_before_their_outcomes_fill_the_only_follower() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let engine = setup.get_engine();
        let build_xid = |name: &str| Xid { global_transaction_id: name.into(), ..Xid::default() };
        let (voted_xid, client) = (build_xid("voted"), "client".into());
        let prepare = build_execute(voted_xid.clone(), vec![build_put(b"voted", b"")], Completion::Prepare);
        engine.handle_durably(prepare, &client).await.unwrap();
        for first_number in (0..5000).step_by(500) {
            let puts = (first_number..first_number + 500)
                .map(|number| build_put(format!("small{number}").as_bytes(), b""));
            assert!(try_commit_all(engine, format!("put{first_number}"), puts.collect()).await);
        }
        fill_until_deletes_are_refused(engine).await;
        assert!(
            !try_commit(engine, "last".into(), build_delete(b"small4999")).await,
            "the follower has room"
        );
        // A resolver needs the fence of the first branch and the rollback of the second.
        for (xid, expected_state) in
            [(voted_xid, BranchState::Prepared), (build_xid("unknown"), BranchState::RolledBack)]
        {
            let condition = RollbackCondition::UnlessVoted.into();
            let request =
                Request::Rollback(RollbackRequest { xid: Some(xid), condition, ..Default::default() });
            let state = match engine.handle_durably(request, &client).await.unwrap() {
                Response::Rollback(response) => response.state(),
                Response::Error(error) if error.code() != ErrorCode::StorageFull => error.state(),
                response => panic!("{response:?}"),
            };
            assert_eq!(state, expected_state);
        }
        setup.follower_disks[0].set_capacity(4 * CAPACITY);
        sleep(Duration::from_secs(60)).await;
        assert!(try_commit(engine, "after".into(), build_put(b"after", b"value")).await);
    });
}

/// Repeats a refused `operation` until the store admits it.
pub async fn commit_when_admitted(engine: &Engine, name: &str, operation: Operation) {
    let start_time = Instant::now();
    for attempt in 0.. {
        if try_commit(engine, format!("{name}/{attempt}"), operation.clone()).await {
            return;
        }
        assert!(start_time.elapsed() < DEADLOCK_TIMEOUT, "{name} is refused: {:?}", engine.get_status());
        sleep(Duration::from_millis(200)).await;
    }
}

#[test]
fn rows_can_be_deleted_after_another_process_has_filled_the_only_follower() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..count_rows(50), Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.follower_disks[0].take_free_space();
        for key in 0..count_rows(50) {
            commit_when_admitted(
                setup.get_engine(),
                &format!("delete{key}"),
                build_delete(&key.to_be_bytes()),
            )
            .await;
        }
        commit_when_admitted(setup.get_engine(), "after", build_put(b"after", b"value")).await;
    });
}

/// Another process fills the only follower `fill_delay` after the last write. File sets are slow until then.
fn check_deletes_after_fill_during_late_file_set(cleans_log: bool, fill_delay: Duration) {
    check_deletes_after_fill(Duration::from_secs(120), cleans_log, fill_delay);
}

fn check_deletes_after_fill(idle_time: Duration, cleans_log: bool, fill_delay: Duration) {
    build_runtime().block_on(async {
        let (mut setup, row_count) = (Setup::start(1, 100 * CAPACITY).await, count_rows(60));
        // The reserves shrink from their initial size to what the store needs.
        sleep(idle_time).await;
        setup.write_rows(0..row_count, Some(1)).await;
        setup.write_rows((0..row_count).step_by(4), None).await;
        setup.network.lock().file_delay = Duration::from_secs(1);
        if cleans_log {
            let engine = setup.get_engine().clone();
            tokio::spawn(async move { engine.clean_log().await });
        }
        sleep(fill_delay).await;
        setup.follower_disks[0].take_free_space();
        setup.network.lock().file_delay = Duration::ZERO;
        for key in (0..row_count).filter(|key| key % 4 != 0) {
            let delete = build_delete(&key.to_be_bytes());
            commit_when_admitted(setup.get_engine(), &format!("delete{key}"), delete).await;
        }
    });
}

#[test]
fn rows_can_be_deleted_after_the_only_follower_is_filled_while_the_cleaner_is_ahead() {
    for delay_ms in (0..30_000).step_by(800) {
        eprintln!("the fill follows after {delay_ms} ms");
        check_deletes_after_fill_during_late_file_set(true, Duration::from_millis(delay_ms));
    }
}

#[test]
fn rows_can_be_deleted_after_the_only_follower_is_filled_directly_after_writes() {
    for delay_ms in (0..1500).step_by(50) {
        eprintln!("the fill follows after {delay_ms} ms");
        check_deletes_after_fill_during_late_file_set(false, Duration::from_millis(delay_ms));
    }
}

#[test]
fn rows_can_be_deleted_after_a_fill_at_any_time_between_two_reports_of_the_only_follower() {
    for (idle_ms, delay_ms) in
        (120_000..121_000).step_by(100).flat_map(|idle| [100, 200, 300].map(|delay| (idle, delay)))
    {
        eprintln!("the fill follows {idle_ms} ms of idleness and {delay_ms} ms after the writes");
        check_deletes_after_fill(Duration::from_millis(idle_ms), false, Duration::from_millis(delay_ms));
    }
}

/// Writes rows as fast as the store admits them, until it has refused them for 3 s. Returns their number.
async fn fill_with_rows(engine: &Engine, value_length: usize) -> u64 {
    let (mut row_count, mut last_success_time) = (0u64, Instant::now());
    for attempt in 0.. {
        let rows = (row_count..row_count + (8000 / value_length) as u64).map(|number| number.to_be_bytes());
        let puts: Vec<_> = rows.map(|key| build_put(&key, &vec![1; value_length])).collect();
        let put_count = puts.len() as u64;
        if try_commit_all(engine, format!("fill{attempt}"), puts).await {
            (row_count, last_success_time) = (row_count + put_count, Instant::now());
        } else if last_success_time.elapsed() < Duration::from_secs(3) {
            sleep(Duration::from_millis(100)).await;
        } else {
            break;
        }
    }
    row_count
}

#[test]
fn scattered_deletes_free_a_follower_that_fast_writes_have_filled() {
    for (value_length, file_delay_ms) in [(7000, 0), (7000, 300), (400, 0), (400, 300), (150, 50)] {
        build_runtime().block_on(async {
            let setup = start_idle_store(1).await;
            setup.network.lock().file_delay = Duration::from_millis(file_delay_ms);
            let engine = setup.get_engine();
            let row_count = fill_with_rows(engine, value_length).await;
            for key in (0..4).flat_map(|offset| (offset..row_count).step_by(7)) {
                commit_when_admitted(engine, &format!("delete{key}"), build_delete(&key.to_be_bytes())).await;
            }
            commit_when_admitted(engine, "after", build_put(b"after", b"value")).await;
        });
    }
}

#[test]
fn a_large_record_waits_until_the_follower_has_removed_the_segments_that_the_leader_has_freed() {
    build_runtime().block_on(async {
        let setup = Setup::start(1, 8 * CAPACITY).await;
        let engine = setup.get_engine();
        let row_count = fill_with_rows(engine, 7000).await;
        setup.network.lock().file_delay = Duration::from_secs(1);
        let deletes = (0..row_count).map(|key| build_delete(&key.to_be_bytes())).collect();
        assert!(try_commit_all(engine, "delete".into(), deletes).await);
        for number in 0..3 {
            let start_time = Instant::now();
            let keys = (0..2).map(|index| format!("large{number}/{index}"));
            let puts: Vec<_> = keys.map(|key| build_put(key.as_bytes(), &[1; 1 << 20])).collect();
            while !try_commit_all(engine, format!("{number}/{:?}", start_time.elapsed()), puts.clone()).await
            {
                assert!(start_time.elapsed() < DEADLOCK_TIMEOUT, "{:?}", engine.get_status());
                sleep(Duration::from_millis(100)).await;
            }
        }
    });
}

#[test]
fn late_file_sets_interrupt_neither_of_two_followers() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        setup.network.lock().file_delay = Duration::from_millis(300);
        for number in 0..count_rows(400) {
            let put = build_put(&(number % 10).to_be_bytes(), &[2; 7000]);
            commit_when_admitted(setup.get_engine(), &format!("put{number}"), put).await;
            if number % 10 == 0 {
                setup.clean_log().await;
            }
            let followers = setup.list_followers();
            assert!(followers.iter().all(|follower| follower.last_error.is_none()), "{followers:?}");
        }
    });
}

#[test]
fn a_follower_with_slow_file_sets_and_no_room_for_two_copies_delays_no_write() {
    for interval_ms in [5, 20] {
        let measure_writes = |file_delay_ms| {
            measure_writes_beside_slow_follower(
                Duration::from_millis(interval_ms),
                Duration::from_millis(file_delay_ms),
            )
        };
        let usual_duration = measure_writes(0);
        for file_delay_ms in [100, 300, 1000, 2000] {
            let ratio = measure_writes(file_delay_ms).div_duration_f64(usual_duration);
            assert!(
                ratio <= 1.05,
                "a file delay of {file_delay_ms} ms makes the writes take {ratio} times as long"
            );
        }
    }
}

/// Returns the simulated time of the writes. Afterwards the leader fails, and the two followers must go on.
fn measure_writes_beside_slow_follower(interval: Duration, file_delay: Duration) -> Duration {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, CAPACITY).await;
        setup.leader_disk.set_capacity(CAPACITY);
        let row_count = count_rows(50);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().file_delay = file_delay;
        setup.network.lock().undelayed_index = Some(1);
        let start_time = Instant::now();
        for number in 0..3 * row_count {
            // Each pass has its own value, so that the audit detects a lost overwrite.
            let (key, value_byte) = (number % row_count, 2 + (number / row_count) as u8);
            let put = build_put(&key.to_be_bytes(), &[value_byte; 7000]);
            commit_when_admitted(setup.get_engine(), &format!("put{number}"), put).await;
            setup.rows.insert(key, Some(value_byte));
            sleep(interval).await;
        }
        let duration = start_time.elapsed();
        setup.write_rows([0], None).await;
        setup.crash_leader();
        let has_write_quorum = || {
            let reports = [0, 1].map(|index| setup.get_follower_report(index));
            reports.iter().any(|report| report.role == MemberRole::Leader)
                && reports.iter().all(|report| report.has_caught_up)
                && reports[0].last_sequence == reports[1].last_sequence
        };
        while !has_write_quorum() {
            assert!(
                start_time.elapsed() < DEADLOCK_TIMEOUT,
                "{:?}",
                ["0", "1"].map(|address| setup.get_member(address).list_members())
            );
            sleep(Duration::from_millis(50)).await;
        }
        setup.audit_follower().await;
        duration
    })
}

#[test]
fn conditional_rollbacks_of_unknown_xids_leave_the_only_follower_room_for_decisions() {
    for condition in [RollbackCondition::UnlessFenced, RollbackCondition::UnlessVoted] {
        build_runtime().block_on(async {
            let setup = start_idle_store(1).await;
            let (engine, client) = (setup.get_engine(), "client".into());
            let build_xid = |name: String| Xid { global_transaction_id: name.into(), ..Xid::default() };
            let voted_xid = build_xid("voted".into());
            let prepare =
                build_execute(voted_xid.clone(), vec![build_put(b"voted", b"")], Completion::Prepare);
            engine.handle_durably(prepare, &client).await.unwrap();
            fill_with_rows(engine, 7000).await;
            // Their outcomes would take the follower's whole volume.
            for first_number in (0..30_000).step_by(50) {
                let rollbacks = (first_number..first_number + 50).map(|number| {
                    let xid = Some(build_xid(format!("{number:-<64}")));
                    let request = RollbackRequest { xid, condition: condition.into(), ..Default::default() };
                    engine.handle_durably(Request::Rollback(request), &client)
                });
                setup.wait_for("a rollback", futures::future::join_all(rollbacks)).await;
                sleep(Duration::from_millis(50)).await;
            }
            let commit = Request::Commit(CommitRequest { xid: Some(voted_xid), ..Default::default() });
            let response = setup.wait_for("the commit", engine.handle_durably(commit, &client)).await;
            assert!(matches!(response, Ok(Response::Commit(_))), "{response:?}");
            if condition == RollbackCondition::UnlessFenced {
                commit_when_admitted(engine, "delete", build_delete(&0u64.to_be_bytes())).await;
            }
        });
    }
}

#[test]
fn a_refusal_for_the_space_of_the_followers_names_them() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        // The values of one monitor interval exceed what is left, although none of them does alone.
        let (engine, client) = (setup.get_engine(), "client".into());
        let commits = (0..count_rows(100)).map(|number| {
            let xid = Xid { global_transaction_id: format!("put{number}").into(), ..Xid::default() };
            let put = build_put(&number.to_be_bytes(), &[1; 7000]);
            engine.handle_durably(build_execute(xid, vec![put], Completion::Commit), &client)
        });
        let mut refusal_count = 0;
        for response in setup.wait_for("the commits", futures::future::join_all(commits)).await {
            if let Ok(Response::Error(error)) = response {
                assert!(error.message.contains("the volumes of too many followers"), "{error:?}");
                refusal_count += 1;
            }
        }
        assert!(refusal_count > 0);
    });
}

#[test]
fn rows_can_be_deleted_while_the_only_follower_has_a_few_free_segments() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        fill_until_deletes_are_refused(setup.get_engine()).await;
        let is_deleted =
            try_commit(setup.get_engine(), "delete".into(), build_delete(&0u64.to_be_bytes())).await;
        assert!(is_deleted, "no row can be deleted");
    });
}

/// The deletes of absent rows that are refused must not include the repetition of one that has found its row.
#[test]
fn a_repeated_delete_reports_its_commit_while_deletes_of_absent_rows_are_refused() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let engine = setup.get_engine();
        assert!(try_commit(engine, "put".into(), build_put(b"row", b"value")).await);
        assert!(try_commit(engine, "delete".into(), build_delete(b"row")).await);
        fill_until_deletes_are_refused(engine).await;
        let xid = Xid { global_transaction_id: "delete".into(), ..Xid::default() };
        let request = build_execute(xid, vec![build_delete(b"row")], Completion::Commit);
        let response = engine.handle_durably(request, &"client".into()).await;
        let Ok(Response::Error(error)) = response else { panic!("{response:?}") };
        assert_eq!((error.code(), error.state()), (ErrorCode::DuplicateXid, BranchState::Committed));
    });
}

#[test]
fn a_script_that_deletes_mostly_absent_rows_empties_a_full_follower() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows((0..count_rows(50)).map(|number| 10 * number), Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup.follower_disks[0].take_free_space();
        for key in 0..10 * count_rows(50) {
            let delete = build_delete(&key.to_be_bytes());
            commit_when_admitted(setup.get_engine(), &format!("delete{key}"), delete).await;
        }
        commit_when_admitted(setup.get_engine(), "after", build_put(b"after", b"value")).await;
    });
}

#[test]
fn a_large_record_waits_for_the_follower_no_longer_than_its_remaining_time() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 8 * CAPACITY).await;
        let row_count = count_rows(720);
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        // The cleaner removes the dead segments, and the follower keeps them.
        setup.network.lock().file_delay = Duration::from_secs(100_000);
        let engine = setup.get_engine();
        let deletes = (0..row_count).map(|key| build_delete(&key.to_be_bytes())).collect();
        assert!(try_commit_all(engine, "delete".into(), deletes).await);
        sleep(Duration::from_secs(60)).await;

        let puts = (0..2).map(|index| build_put(&[index], &[1; 1 << 20])).collect();
        let xid = Xid { global_transaction_id: "large".into(), ..Xid::default() };
        let Request::Execute(mut request) = build_execute(xid, puts, Completion::Commit) else {
            unreachable!()
        };
        request.remaining_time_ms = Some(500);
        let start_time = Instant::now();
        let response = engine.handle_durably(Request::Execute(request), &"client".into()).await;
        assert!(
            matches!(&response, Ok(Response::Error(error)) if error.code() == ErrorCode::StorageFull),
            "{response:?}"
        );
        assert_eq!(start_time.elapsed().as_millis() / 100, 5, "in simulated time: {response:?}");
    });
}

async fn start_with_inode_reserve() -> Setup {
    let setup = Setup::start(1, 100 * CAPACITY).await;
    let disk = &setup.follower_disks[0];
    setup.stop_follower(0);
    disk.set_max_file_count(10_000);
    setup.start_follower(0);
    sleep(Duration::from_secs(60)).await;
    let reserved_files = disk.list_files(Path::new(DATA_DIRECTORY).join("reserve.inodes"));
    assert_eq!(reserved_files.len() as u64, RESERVED_INODE_COUNT);
    setup
}

/// Fails if the only follower still reports a lack of inodes after a minute.
async fn assert_follower_recovers_inodes(setup: &Setup) {
    sleep(Duration::from_secs(60)).await;
    let error = setup.list_followers().remove(0).last_error.unwrap_or_default();
    assert!(!error.contains("free inodes"), "the follower lacks inodes for good: {error}");
}

/// An open bug: see `journal/bugs/only-mirror-still-runs-out-of-inodes.md`.
#[test]
#[should_panic(expected = "the follower lacks inodes for good")]
fn the_only_follower_keeps_inodes_for_a_file_set_if_the_leader_opens_hundreds_of_segments_a_second() {
    build_runtime().block_on(async {
        let setup = start_with_inode_reserve().await;
        let (disk, engine, client) = (&setup.follower_disks[0], setup.get_engine(), "client".into());
        disk.set_max_file_count(disk.list_files("/").len() as u64);
        let overwrite_row = async |key: u64| {
            sleep(Duration::from_millis(key)).await;
            for number in 0..8 {
                let xid = Xid { global_transaction_id: format!("{key}/{number}").into(), ..Xid::default() };
                let put = build_put(&key.to_be_bytes(), &[1; 30_000]);
                engine
                    .handle_durably(build_execute(xid, vec![put], Completion::Commit), &client)
                    .await
                    .unwrap();
            }
        };
        tokio::join!(
            futures::future::join_all((0..100).map(&overwrite_row)),
            assert_follower_recovers_inodes(&setup)
        );
    });
}

#[test]
fn the_only_follower_installs_a_file_set_that_has_more_new_files_than_its_reserve_has_inodes() {
    for delay_s in [1, 10, 15, 20, 30, 60] {
        check_cleaning_beside_inode_exhaustion(Duration::from_secs(delay_s));
    }
}

/// Other files take every free inode of the only follower `delay` after a cleaning has begun.
fn check_cleaning_beside_inode_exhaustion(delay: Duration) {
    build_runtime().block_on(async {
        let mut setup = start_with_inode_reserve().await;
        setup.write_rows(0..1000, Some(1)).await;
        setup.write_rows((0..1000).step_by(4), None).await;
        setup.wait_for_follower().await;
        setup.network.lock().file_delay = Duration::from_secs(2);
        let take_inodes = async {
            sleep(delay).await;
            let disk = &setup.follower_disks[0];
            disk.set_max_file_count(disk.list_files("/").len() as u64);
            setup.network.lock().file_delay = Duration::ZERO;
            assert_follower_recovers_inodes(&setup).await;
        };
        tokio::join!(setup.clean_log(), take_inodes);
    });
}

/// The deleted reserve stands for inodes that another process takes after the follower has counted them, and the open
/// handles for those that it frees later. An open bug: see `journal/bugs/only-mirror-still-runs-out-of-inodes.md`.
#[test]
#[should_panic(expected = "cannot install a file set")]
fn a_follower_that_loses_its_last_inode_during_an_installation_keeps_running() {
    build_runtime().block_on(async {
        let mut setup = start_with_inode_reserve().await;
        setup.write_rows([0], Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let (disk, data_directory) = (&setup.follower_disks[0], Path::new(DATA_DIRECTORY));
        let _handles = ["index/checkpoint", "reserve"]
            .map(|name| disk.get_file_system().open_for_reading(&data_directory.join(name)).unwrap());
        disk.list_files(data_directory.join("reserve.inodes")).iter().for_each(|path| disk.delete_file(path));
        // For the staged checkpoint and `log/install`.
        disk.set_max_file_count(disk.list_files("/").len() as u64 + 2);
        setup.get_engine().get_log().get_directory().set_property("name", Some("value")).unwrap();
        sleep(Duration::from_secs(60)).await;
        if let Some(failure) = setup.get_exit_reason("0") {
            panic!("the follower has exited: {failure}");
        }
    });
}

#[test]
fn a_follower_that_uses_its_reserved_inodes_is_complete_after_each_power_loss() {
    for skip_count in 0..150 {
        build_runtime().block_on(async {
            let mut setup = start_with_inode_reserve().await;
            setup.write_rows(0..40, Some(1)).await;
            let disk = setup.follower_disks[0].clone();
            disk.set_max_file_count(disk.list_files("/").len() as u64);
            let crash_count = disk.get_crash_count();
            disk.schedule_fault(Fault::crash_after(skip_count));
            let mut key = 0;
            let engine = setup.get_engine().clone();
            let delete_rows = async {
                loop {
                    setup.write_rows([key], None).await;
                    key += 1;
                    sleep(Duration::from_millis(200)).await;
                }
            };
            let wait_for_crash = async {
                while disk.get_crash_count() == crash_count {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! {
                biased;
                () = wait_for_crash => {}
                () = delete_rows => {}
            }
            setup.stop_follower(0);
            let copy = setup.open_follower_copy().unwrap();
            assert!(copy.get_log().get_tip().sequence >= engine.get_durable_sequence());
            copy.close().await;
            setup.start_follower(0);
            setup.write_rows([key], None).await;
            setup.audit_follower().await;
        });
    }
}

/// Other files take every free inode of the only follower, and overwrites start after `write_delay`.
fn check_overwrites_after_inode_exhaustion(write_delay: Duration) {
    build_runtime().block_on(async {
        let setup = start_with_inode_reserve().await;
        let disk = &setup.follower_disks[0];
        disk.set_max_file_count(disk.list_files("/").len() as u64);
        sleep(write_delay).await;
        for number in 0..600u64 {
            let put = build_put(&(number % 10).to_be_bytes(), &[1; 20_000]);
            try_commit(setup.get_engine(), format!("put{number}"), put).await;
        }
        commit_when_admitted(setup.get_engine(), "delete", build_delete(&0u64.to_be_bytes())).await;
    });
}

#[test]
fn the_store_answers_after_the_only_follower_has_reported_its_lack_of_inodes() {
    check_overwrites_after_inode_exhaustion(Duration::from_secs(60));
}

#[test]
fn the_store_answers_after_fast_writes_before_the_only_follower_reports_its_lack_of_inodes() {
    check_overwrites_after_inode_exhaustion(Duration::ZERO);
}

#[test]
fn an_empty_follower_that_lacks_inodes_refuses_its_first_file_set_and_keeps_running() {
    for free_inode_count in 0..12 {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            let disk = SimulatedDisk::new(3);
            setup.start_spare(disk.clone()).await;
            disk.set_max_file_count(disk.list_files("/").len() as u64 + free_inode_count);
            setup.add_follower(1).await;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(setup.get_exit_reason("1"), None, "with {free_inode_count} free inodes");
            disk.set_max_file_count(10_000);
            let is_counting = || setup.list_followers()[1].phase() == MemberPhase::Counting;
            setup.wait_until("the recovery", is_counting).await;
        });
    }
}

/// Shows the effect of a process that takes each inode which the follower releases, and not that race. See
/// `journal/bugs/only-mirror-still-runs-out-of-inodes.md`.
#[test]
#[should_panic(expected = "the follower refuses batches and file sets")]
fn rows_can_be_deleted_after_another_process_has_taken_the_reserved_inodes_of_the_only_follower() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 100 * CAPACITY).await;
        setup.write_rows(0..1000, Some(1)).await;
        setup.wait_for_follower().await;
        let disk = &setup.follower_disks[0];
        setup.stop_follower(0);
        disk.list_files(Path::new(DATA_DIRECTORY).join("reserve.inodes"))
            .iter()
            .for_each(|path| disk.delete_file(path));
        disk.set_max_file_count(disk.list_files("/").len() as u64);
        setup.start_follower(0);
        for number in 0..1000u64 {
            let delete = try_commit(
                setup.get_engine(),
                format!("delete{number}"),
                build_delete(&number.to_be_bytes()),
            );
            if timeout(Duration::from_secs(30), delete).await.is_err() {
                let error = setup.list_followers().remove(0).last_error.unwrap_or_default();
                assert!(
                    !error.contains("free inodes"),
                    "the follower refuses batches and file sets: {error}"
                );
                panic!("the delete of row {number} has timed out: {error}");
            }
        }
    });
}

#[test]
fn values_are_accepted_once_a_follower_with_room_counts_beside_a_full_one() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.follower_disks[0].take_free_space();
        setup.start_spare(SimulatedDisk::new(3)).await;
        // Between two runs of the leader's monitor.
        sleep(Duration::from_millis(60_020)).await;
        setup.add_follower(1).await;
        let recovery = async {
            while setup.list_followers()[1].phase() != MemberPhase::Counting {
                sleep(Duration::from_millis(1)).await;
            }
        };
        setup.wait_for("the recovery", recovery).await;
        setup.write_rows([1], Some(1)).await;
    });
}

/// XFS frees an unlinked inode in the background. Open handles stand for that delay, or for another process that
/// takes each released inode.
#[test]
fn a_delayed_release_of_inodes_does_not_consume_the_reserve() {
    build_runtime().block_on(async {
        let setup = Setup::start(1, CAPACITY).await;
        let (disk, data_directory) = (&setup.follower_disks[0], Path::new(DATA_DIRECTORY));
        setup.stop_follower(0);
        disk.set_max_file_count(10_000);
        setup.start_follower(0);
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().processes.remove("0");
        let list_reserved_files = || disk.list_files(data_directory.join("reserve.inodes"));
        let file_system = disk.get_file_system();
        let handles = Vec::from_iter(
            list_reserved_files().iter().map(|path| file_system.open_for_reading(path).unwrap()),
        );
        assert_eq!(handles.len() as u64, RESERVED_INODE_COUNT);
        disk.set_max_file_count(disk.list_files("/").len() as u64);
        let environment = use_reserve(&setup.create_environment(disk), data_directory);
        environment.file_system.create_file(&data_directory.join("log/new")).unwrap();
        assert_eq!(list_reserved_files().len() as u64, RESERVED_INODE_COUNT - 1);
    });
}

/// Returns while the first follower, which has never restarted, receives the files that replace its discarded copy.
async fn start_with_discarding_follower() -> Setup {
    let mut setup = Setup::start(2, CAPACITY).await;
    setup.write_rows(0..count_rows(55), Some(1)).await;
    sleep(Duration::from_secs(5)).await;
    setup.network.lock().file_delay = Duration::from_secs(20);
    setup.network.lock().undelayed_index = Some(1);
    setup.overwrite_rows(count_rows(55)).await;
    setup.wait_until("the discard", || !setup.get_follower_report(0).is_recovered).await;
    assert!(setup.open_follower_copy().is_err());
    setup
}

#[test]
fn the_leader_may_fail_while_a_follower_replaces_its_copy() {
    build_runtime().block_on(async {
        let setup = start_with_discarding_follower().await;
        setup.crash_leader();
        setup.network.lock().file_delay = Duration::ZERO;
        let has_write_quorum = || {
            setup.get_follower_report(1).role == MemberRole::Leader
                && setup.get_follower_report(0).has_caught_up
        };
        for _ in 0..100 {
            if has_write_quorum() {
                return setup.audit_follower().await;
            }
            sleep(Duration::from_millis(50)).await;
        }
        panic!("the two followers are no write quorum after 5 s");
    });
}

#[test]
fn a_follower_that_restarts_while_it_replaces_its_copy_elects_nobody() {
    build_runtime().block_on(async {
        let setup = start_with_discarding_follower().await;
        setup.crash_leader();
        setup.start_follower(0);
        sleep(Duration::from_secs(10)).await;
        assert_ne!(setup.get_follower_report(1).role, MemberRole::Leader);
    });
}

#[test]
fn a_lifted_limit_on_spare_segments_ends_the_lack_of_space_at_once() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        let engine = setup.get_engine().clone();
        for key in 0..count_rows(50) {
            if !engine.get_log().is_out_of_space() {
                engine.get_log().limit_spare_segments(0);
                setup.write_rows([key], Some(1)).await;
                sleep(Duration::from_millis(1)).await;
            }
        }
        assert!(engine.get_log().is_out_of_space());
        engine.get_log().limit_spare_segments(u64::MAX);
        assert!(!engine.get_log().is_out_of_space());
    });
}
