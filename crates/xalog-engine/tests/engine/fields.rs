//! Field updates. The simulation checks their answers under random requests and crashes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xalog_engine::EngineOptions;
use xalog_platform::simulated_disk::{Fault, IoKind};
use xalog_proto::{
    BranchState, ByteRange,
    Completion::{Commit, Prepare, Unspecified},
    ErrorCode::{ConditionFailed, DataCorrupted, InvalidArgument, InvalidState, LockConflict, Unavailable},
    FieldAdd, FieldCheck, Get, Operation, ReadRequest, Request, Response, field_operation,
    operation::Kind,
};

use crate::{counters::find_counter_value, format::open_fixture, snapshots::create_snapshot, support::*};

const SLOTS: u32 = 0;
const WEIGHT: u32 = 8;
const TARIFF: u32 = 16;
const TARIFF_VERSION: i64 = 0x0123_4567_89ab_cdef;

async fn create_sailing(slot_count: i64) -> TestNode {
    let node = TestNode::create(get_small_options());
    let row = encode_fields(&[slot_count, 1000, TARIFF_VERSION]);
    node.start("load", vec![put("sailing", row)], Commit).await.unwrap();
    node
}

fn book_slots(count: i64) -> Vec<Operation> {
    vec![update("sailing", [check_field(TARIFF, TARIFF_VERSION), add_field(SLOTS, -count)])]
}

fn build_ranged_get(ranges: &[(u32, u32)], options: Get) -> Operation {
    let ranges = ranges.iter().map(|&(offset, length)| ByteRange { offset, length }).collect();
    Operation { kind: Some(Kind::Get(Get { key: "sailing".into(), ranges, ..options })) }
}

fn get_field(offset: u32) -> Operation {
    build_ranged_get(&[(offset, 8)], Get::default())
}

async fn assert_row(node: &TestNode, slot_count: i64, weight: i64) {
    assert_eq!(
        node.read_value("sailing").await.unwrap(),
        encode_fields(&[slot_count, weight, TARIFF_VERSION])
    );
}

#[tokio::test(start_paused = true)]
async fn a_branch_in_doubt_locks_only_its_fields_across_restarts_cleaning_and_rebuilds() {
    let mut node = create_sailing(100).await;
    node.start("in doubt", book_slots(40), Prepare).await.unwrap();
    for round in 0..8 {
        let name = |suffix: &str| format!("{suffix} {round}");
        let operations = [book_slots(5), vec![update("sailing", [add_field(WEIGHT, -1)])]].concat();
        node.start(&name("sale"), operations, if round % 2 == 0 { Prepare } else { Commit }).await.unwrap();
        if round % 3 == 0 {
            node.overwrite_other_keys(round, 200_000).await;
            node.engine.clean_log().await.unwrap();
        }
        node = if round % 4 < 2 { node.lose_power().await } else { node.rebuild().await };
        node.commit(&name("sale")).await.unwrap();
        let free_count = 55 - 5 * i64::from(round);
        let conflicting_operations = [
            book_slots(free_count + 1).remove(0),
            update("sailing", [add_field(TARIFF, 1)]),
            update("sailing", [add_field(SLOTS + 4, 1)]),
            get_field(SLOTS),
            get("sailing"),
            scan("", "", 0),
            increment("sailing", 1),
        ];
        for (index, operation) in conflicting_operations.into_iter().enumerate() {
            let error = node.start(&name(&index.to_string()), vec![operation], Commit).await.unwrap_err();
            assert_eq!((error.code(), error.blocking_xid), (LockConflict, to_xid("in doubt")), "{index}");
        }
        assert_eq!(
            get_code(node.start(&name("sold out"), book_slots(free_count + 41), Commit).await),
            ConditionFailed
        );
        for read_committed in [false, true] {
            let get = build_ranged_get(&[(TARIFF, 8), (WEIGHT, 8)], Get { read_committed, ..Get::default() });
            let expected = encode_fields(&[TARIFF_VERSION, 999 - i64::from(round)]);
            assert_eq!(node.read(get).await.unwrap().value.unwrap(), expected);
        }
    }
    let node = node.lose_power().await;
    node.commit("in doubt").await.unwrap();
    assert_row(&node.rebuild().await, 20, 992).await;
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_only_reads_fields_shares_the_row_with_readers_and_votes_read_only() {
    let node = create_sailing(10).await;
    let operations = vec![
        get_field(WEIGHT),
        update("sailing", [check_field(TARIFF, TARIFF_VERSION)]),
        // These must not extend its lock.
        get_committed("sailing"),
        Operation {
            kind: Some(Kind::Scan(xalog_proto::Scan { read_committed: true, ..Default::default() })),
        },
    ];
    let token = node.start("reader", operations, Unspecified).await.unwrap().branch_token;
    node.start("whole row", vec![get("sailing"), scan("", "", 0)], Commit).await.unwrap();
    node.start("sale", book_slots(1), Commit).await.unwrap();
    assert_eq!(get_code(node.start("put", vec![put("sailing", "")], Commit).await), LockConflict);
    assert_eq!(node.prepare("reader", &token).await.unwrap(), BranchState::ReadOnly);
}

#[tokio::test(start_paused = true)]
async fn a_branch_whose_fields_conflict_locks_the_row_and_sees_its_own_adds() {
    let node = create_sailing(10).await;
    let operations =
        || vec![update("sailing", [add_field(SLOTS, -3), check_field(SLOTS, 7)]), get_field(SLOTS)];
    node.start("holder", vec![get_field(WEIGHT)], Prepare).await.unwrap();
    assert_eq!(get_code(node.start("refused", operations(), Commit).await), LockConflict);
    node.commit("holder").await.unwrap();
    let results = node.start("mixed", operations(), Commit).await.unwrap().results;
    assert_eq!(results[1].value, Some(encode_fields(&[7])));
    assert_row(&node, 7, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_branch_with_more_than_64_fields_of_a_key_locks_its_whole_row() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("sailing", vec![0; 4096])], Commit).await.unwrap();
    let add_to_fields =
        |indexes: std::ops::Range<u32>| update("sailing", indexes.map(|index| add_field(8 * index, 1)));
    node.start("64 fields", vec![add_to_fields(0..64)], Prepare).await.unwrap();
    let operations = || vec![add_to_fields(0..64), add_to_fields(511..512)];
    assert_eq!(get_code(node.start("refused", operations(), Commit).await), LockConflict);
    node.commit("64 fields").await.unwrap();
    node.start("65 fields", operations(), Commit).await.unwrap();
    assert_eq!(
        node.read_value("sailing").await.unwrap(),
        encode_fields(&[&[2; 64][..], &[0; 447], &[1]].concat())
    );
}

#[tokio::test(start_paused = true)]
async fn invalid_operations_and_failed_conditions_name_their_cause() {
    let node = create_sailing(10).await;
    node.start("large", vec![put("large", vec![0; 4097])], Commit).await.unwrap();
    let empty_check = field_operation::Kind::Check(FieldCheck::default());
    let empty_bounds = FieldAdd { minimum: Some(2), maximum: Some(1), ..FieldAdd::default() };
    let get_ranges = |ranges: &[_]| build_ranged_get(ranges, Get::default());
    let valid_add = || add_field(WEIGHT, 1);
    let cases = [
        (update("sailing", []), InvalidArgument, None, "has no fields"),
        (update("sailing", vec![valid_add(); 65]), InvalidArgument, None, "limit of 64"),
        (update("sailing", [valid_add(), empty_check]), InvalidArgument, None, "field 1"),
        (
            update("sailing", [field_operation::Kind::Add(empty_bounds)]),
            InvalidArgument,
            None,
            "exceeds maximum 1",
        ),
        (update("large", [valid_add()]), InvalidArgument, None, "4097 bytes"),
        (get_ranges(&[(0, 1); 65]), InvalidArgument, None, "limit of 64"),
        (get_ranges(&[(0, 1), (0, 0)]), InvalidArgument, None, "range 1"),
        (update("absent", [valid_add()]), ConditionFailed, None, "absent"),
        (update("sailing", [valid_add(), add_field(17, 1)]), ConditionFailed, Some(1), "24 bytes"),
        (update("sailing", [valid_add(), add_field(u32::MAX, 1)]), ConditionFailed, Some(1), "24 bytes"),
        (update("sailing", [valid_add(), add_field(SLOTS, -11)]), ConditionFailed, Some(1), "minimum 0"),
        (update("sailing", [valid_add(), check_field(TARIFF, 0)]), ConditionFailed, Some(1), "offset 16"),
        (get_ranges(&[(0, 1), (u32::MAX, u32::MAX)]), ConditionFailed, Some(1), "24 bytes"),
    ];
    for (index, (operation, code, field_index, text)) in cases.into_iter().enumerate() {
        let error =
            node.start(&index.to_string(), vec![put("other", ""), operation], Commit).await.unwrap_err();
        assert_eq!((error.code(), error.operation_index), (code, Some(1)), "{error:?}");
        assert_eq!(error.failed_condition.and_then(|condition| condition.field_index), field_index);
        assert!(error.message.contains(text), "{}", error.message);
    }
    assert_row(&node, 10, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn the_updated_rows_of_one_branch_fit_in_one_commit_record_also_beside_a_staged_value() {
    let node = TestNode::create(EngineOptions { min_staged_record_bytes: 1 << 10, ..get_small_options() });
    let keys = Vec::from_iter((0..128).map(|index| format!("row/{index}")));
    node.start("load", keys.iter().map(|key| put(key, vec![0; 4096])).collect(), Commit).await.unwrap();
    let build_operations = |count: usize| {
        let updates = keys[..count].iter().map(|key| update(key, [add_field(0, 1)]));
        updates.chain([put("staged", vec![7; 100_000])]).collect()
    };
    assert_eq!(get_code(node.start("too large", build_operations(128), Commit).await), InvalidArgument);
    node.start("one phase", build_operations(120), Commit).await.unwrap();
    node.start("two phases", build_operations(120), Prepare).await.unwrap();
    node.commit("two phases").await.unwrap();
    let node = node.rebuild().await;
    assert_eq!(node.read_value("row/119").await.unwrap()[..16], encode_fields(&[2, 0]));
    assert_eq!(node.read_value("staged").await.unwrap(), [7; 100_000]);
}

#[tokio::test(start_paused = true)]
async fn fields_are_refused_until_format_6_is_active() {
    let node = open_fixture(5);
    node.start("load", vec![put("sailing", encode_fields(&[10, 1000, TARIFF_VERSION]))], Commit)
        .await
        .unwrap();
    for (name, operations) in [("update", book_slots(1)), ("get", vec![get_field(SLOTS)])] {
        let error = node.start(name, operations, Prepare).await.unwrap_err();
        assert_eq!((error.code(), error.state()), (InvalidState, BranchState::RolledBack));
        assert!(error.message.contains("finalize-upgrade"), "{}", error.message);
    }
    node.engine.get_log().raise_active_format(6).unwrap();
    node.start("upgraded", book_slots(1), Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_returns_ranges_of_its_own_version() {
    let node = create_sailing(10).await;
    let snapshot_id = create_snapshot(&node).await;
    node.start("sale", book_slots(1), Commit).await.unwrap();
    let get = build_ranged_get(&[(SLOTS + 7, 1), (SLOTS, 8)], Get { snapshot_id, ..Get::default() });
    assert_eq!(node.read(get).await.unwrap().value.unwrap(), [&[10][..], &encode_fields(&[10])].concat());
}

#[tokio::test(start_paused = true)]
async fn a_read_of_stable_fields_does_not_wait_for_the_sync_of_other_fields() {
    let node = create_sailing(10).await;
    node.start("holder", book_slots(1), Prepare).await.unwrap();
    let (start_time, stall_time) = (Instant::now(), Duration::from_millis(500));
    let stall = node.scheduler.hold_point_after("log.before_sync", 0);
    let read_field = async |offset| {
        sleep(Duration::from_millis(5)).await;
        node.read(get_field(offset)).await.unwrap();
        start_time.elapsed() >= stall_time
    };
    let (result, has_stable_field_waited, has_written_field_waited, ()) = tokio::join!(
        node.start("unsynced", vec![update("sailing", [add_field(WEIGHT, 1)])], Commit),
        read_field(TARIFF),
        read_field(WEIGHT),
        async {
            sleep(stall_time).await;
            drop(stall);
        }
    );
    result.unwrap();
    assert_eq!((has_stable_field_waited, has_written_field_waited), (false, true));
}

/// Returns the time that `operation` waited among bookings that always overlap, and how many of those failed.
async fn run_among_bookings(operation: Operation) -> (Duration, usize) {
    const HOLD_TIME: Duration = Duration::from_millis(10);
    let node = create_sailing(1000).await;
    let run_booking = async |index: u32| {
        sleep(index * Duration::from_millis(2)).await;
        let name = format!("booking {index}");
        node.start_waiting(&name, [vec![get_field(TARIFF)], book_slots(1)].concat(), Prepare, 1000).await?;
        sleep(HOLD_TIME).await;
        node.commit(&name).await
    };
    let (results, wait_time) = tokio::join!(futures::future::join_all((0..200).map(run_booking)), async {
        sleep(Duration::from_millis(51)).await;
        let start_time = Instant::now();
        node.start_waiting("other", vec![operation], Commit, 1000).await.unwrap();
        start_time.elapsed()
    });
    (wait_time, results.iter().filter(|result| result.is_err()).count())
}

#[tokio::test(start_paused = true)]
async fn overlapping_bookings_starve_no_conflicting_operation() {
    let row = encode_fields(&[1000, 1000, TARIFF_VERSION]);
    let tariff_add = update("sailing", [add_field(TARIFF, 0)]);
    for operation in [get("sailing"), scan("", "", 0), put("sailing", row), get_field(SLOTS), tariff_add] {
        let (wait_time, failure_count) = run_among_bookings(operation.clone()).await;
        assert!(wait_time < Duration::from_millis(40) && failure_count == 0, "{wait_time:?}, {operation:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn interleaved_readers_and_bookings_take_one_phase_each() {
    const HOLD_TIME: Duration = Duration::from_millis(50);
    let node = create_sailing(100).await;
    let start_time = Instant::now();
    let run_branch = async |index: u32| {
        sleep(Duration::from_millis(index.into())).await;
        let (name, operations) =
            (index.to_string(), if index.is_multiple_of(2) { book_slots(1) } else { vec![get("sailing")] });
        node.start_waiting(&name, operations, Prepare, 5000).await.unwrap();
        let phase = start_time.elapsed().div_duration_f32(HOLD_TIME) as u32;
        sleep(HOLD_TIME).await;
        node.commit(&name).await.unwrap();
        phase
    };
    let phases = futures::future::join_all((0..20).map(run_branch)).await;
    assert_eq!(phases, [&[0][..], &[1, 2].repeat(9), &[1]].concat());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_waits_for_a_branch_in_doubt_stops_no_booking() {
    let in_doubt_cases = [(book_slots(1), get_field(SLOTS)), (vec![get_field(WEIGHT)], put("sailing", ""))];
    for (held_operations, operation) in in_doubt_cases {
        let node = create_sailing(10).await;
        node.start("in doubt", held_operations, Prepare).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let (waiter, booking) =
            tokio::join!(node.start_waiting("waiter", vec![operation], Commit, 1000), async {
                sleep(Duration::from_millis(5)).await;
                node.start("booking", book_slots(1), Commit).await
            });
        assert_eq!((get_code(waiter), booking.map(drop)), (LockConflict, Ok(())));
    }
}

/// The row is neither cached nor in the log's tail.
async fn restart_with_holders(names: &[&str]) -> TestNode {
    let node = create_sailing(100).await;
    for name in names {
        node.start(name, vec![update("sailing", [add_field(SLOTS, -5)])], Prepare).await.unwrap();
    }
    node.overwrite_other_keys(0, 200_000).await;
    node.engine.write_checkpoint().await.unwrap();
    node.lose_power().await
}

#[tokio::test(start_paused = true)]
async fn a_commit_after_a_restart_repeats_a_failed_read_of_its_row() {
    let node = restart_with_holders(&["holder"]).await;
    node.disk.set_cache_miss_probability(1.0);
    node.disk.schedule_fault(Fault::fail_next(IoKind::Read, "head-000000000000"));
    node.commit("holder").await.unwrap();
    assert_eq!(node.disk.take_injected_faults().len(), 1);
    assert_row(&node, 95, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_branch_stays_in_doubt_while_every_read_of_its_row_fails() {
    let node = restart_with_holders(&["holder"]).await;
    node.disk.set_cache_miss_probability(1.0);
    (0..100).for_each(|_| node.disk.schedule_fault(Fault::fail_next(IoKind::Read, "head-000000000000")));
    let error = node.commit("holder").await.unwrap_err();
    assert_eq!((error.code(), error.retryable), (Unavailable, true));
    assert!(error.message.contains("sailing"), "{}", error.message);
    node.disk.cancel_faults();
    node.commit("holder").await.unwrap();
    assert_row(&node, 95, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn holders_of_a_damaged_row_commit_and_the_row_stays_damaged_until_it_is_written() {
    let names = ["first", "second", "third"];
    let mut node = restart_with_holders(&names).await;
    let (path, offset) = find_counter_value(&node, TARIFF_VERSION);
    node.disk.flip_bit(&path, offset, 0);
    assert_eq!(get_code(node.start("refused", book_slots(1), Commit).await), DataCorrupted);
    node.commit(names[0]).await.unwrap();
    // The earlier value lacks the commit, so it must not return.
    node.disk.flip_bit(&path, offset, 0);
    assert_eq!(get_code(node.read(get_field(TARIFF)).await), DataCorrupted);
    for name in &names[1..] {
        node = node.lose_power().await;
        node.commit(name).await.unwrap();
    }
    assert_eq!(get_code(node.read(get("sailing")).await), DataCorrupted);
    node.start("repair", vec![put("sailing", encode_fields(&[85, 1000, TARIFF_VERSION]))], Commit)
        .await
        .unwrap();
    assert_row(&node.lose_power().await, 85, 1000).await;
}

#[tokio::test(start_paused = true)]
async fn an_add_that_waits_for_its_bound_names_a_holder_of_its_own_field() {
    let node = create_sailing(10).await;
    node.start("weight", vec![update("sailing", [add_field(WEIGHT, -1)])], Prepare).await.unwrap();
    node.start("slots", book_slots(6), Prepare).await.unwrap();
    let error = node.start_waiting("waiter", book_slots(5), Commit, 100).await.unwrap_err();
    assert_eq!((error.code(), error.blocking_xid), (LockConflict, to_xid("slots")));
}

#[tokio::test(start_paused = true)]
async fn a_read_without_a_lock_waits_for_each_earlier_add_to_its_fields_and_for_no_other() {
    let unlocked_options =
        [Get { read_committed: true, ..Get::default() }, Get { last_committed: true, ..Get::default() }];
    for options in unlocked_options {
        let node = create_sailing(10).await;
        node.start("in doubt", vec![update("sailing", [add_field(WEIGHT, -1)])], Prepare).await.unwrap();
        for name in ["first", "second", "third"] {
            node.start(name, book_slots(1), Prepare).await.unwrap();
        }
        let operations = vec![build_ranged_get(&[(SLOTS, 8)], options)];
        let (request, client) =
            (Request::Read(ReadRequest { operations, lock_timeout_ms: None }), "test".into());
        let (result, ()) = tokio::join!(node.engine.handle_durably(request, &client), async {
            for name in ["third", "first", "second"] {
                sleep(Duration::from_millis(5)).await;
                node.start(&format!("after {name}"), book_slots(1), Prepare).await.unwrap();
                node.commit(name).await.unwrap();
            }
        });
        let Ok(Response::Read(mut response)) = result else { panic!("the read has failed") };
        let result = response.results.remove(0);
        assert_eq!((result.value, result.has_undecided_write), (Some(encode_fields(&[7])), false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_conflict_names_a_holder_of_the_requested_bytes() {
    let node = create_sailing(10).await;
    node.start("weight", vec![update("sailing", [add_field(WEIGHT, -1)])], Prepare).await.unwrap();
    node.start("slots", book_slots(1), Prepare).await.unwrap();
    let unlocked_get = build_ranged_get(&[(SLOTS, 8)], Get { read_committed: true, ..Get::default() });
    // More than the lock table searches for a waiter.
    let operations = [vec![unlocked_get], vec![get_field(SLOTS); 100]].concat();
    for timeout_ms in [0, 100] {
        let run_request = async |(index, operation): (usize, &Operation)| {
            let name = format!("{index} {timeout_ms}");
            let error =
                node.start_waiting(&name, vec![operation.clone()], Commit, timeout_ms).await.unwrap_err();
            assert_eq!((error.code(), error.blocking_xid), (LockConflict, to_xid("slots")), "{name}");
        };
        futures::future::join_all(operations.iter().enumerate().map(run_request)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_retry_advice_ignores_a_branch_in_doubt_that_holds_other_fields() {
    let node = create_sailing(10).await;
    node.start("in doubt", vec![update("sailing", [add_field(WEIGHT, -1)])], Prepare).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    node.start("slots", book_slots(6), Prepare).await.unwrap();
    let unlocked_get = build_ranged_get(&[(SLOTS, 8)], Get { read_committed: true, ..Get::default() });
    let cases = [
        (book_slots(5).remove(0), false),
        (get_field(SLOTS), false),
        (unlocked_get, false),
        (get_field(WEIGHT), true),
    ];
    for (index, (operation, is_stalled)) in cases.into_iter().enumerate() {
        let error = node.start(&index.to_string(), vec![operation], Commit).await.unwrap_err();
        assert_eq!((error.code(), error.retry_after_us >= 500_000), (LockConflict, is_stalled), "{index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_behind_a_waiter_names_the_holder_that_blocks_that_waiter() {
    let node = create_sailing(10).await;
    node.start("weight", vec![update("sailing", [add_field(WEIGHT, -1)])], Prepare).await.unwrap();
    node.start("slots", book_slots(1), Prepare).await.unwrap();
    let (_, result) =
        tokio::join!(node.start_waiting("reader", vec![get_field(SLOTS)], Commit, 100), async {
            sleep(Duration::from_millis(5)).await;
            node.start("booking", book_slots(1), Commit).await
        });
    assert_eq!(result.unwrap_err().blocking_xid, to_xid("slots"));
}

#[tokio::test(start_paused = true)]
async fn a_whole_row_request_beside_field_holders_is_counted() {
    let node = create_sailing(10).await;
    node.start("holder", book_slots(1), Prepare).await.unwrap();
    node.start("beside", book_slots(1), Commit).await.unwrap();
    assert_eq!(get_code(node.start("reader", vec![get("sailing")], Commit).await), LockConflict);
    assert_eq!(node.engine.get_status().whole_row_conflict_count, 1);
}
