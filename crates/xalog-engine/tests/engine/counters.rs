//! Escrow counters.

use std::{path::PathBuf, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_engine::EngineOptions;
use xalog_log::SegmentId;
use xalog_proto::{
    Completion::{Commit, Prepare, Unspecified},
    ErrorCode::{ConditionFailed, DataCorrupted, InvalidArgument, LockConflict},
    Operation, Scan,
    operation::Kind,
};

use crate::support::*;

async fn create_sailing(slot_count: i64) -> TestNode {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![increment("sailing", slot_count)], Commit).await.unwrap();
    node
}

fn sell_slots(count: i64) -> Vec<Operation> {
    vec![increment("sailing", -count)]
}

#[tokio::test(start_paused = true)]
async fn sold_out_never_depends_on_an_undecided_branch() {
    for commits_holder in [false, true] {
        let node = create_sailing(10).await;
        node.start("holder", sell_slots(6), Prepare).await.unwrap();
        node.start("beside", sell_slots(3), Commit).await.unwrap();
        assert_eq!(get_code(node.start("undecided", sell_slots(2), Commit).await), LockConflict);
        assert_eq!(get_code(node.start("too many", sell_slots(8), Commit).await), ConditionFailed);
        let (waiter, ()) = tokio::join!(node.start_waiting("waiter", sell_slots(2), Commit, 1000), async {
            sleep(Duration::from_millis(5)).await;
            match commits_holder {
                true => _ = node.commit("holder").await.unwrap(),
                false => _ = node.roll_back("holder", None).await.unwrap(),
            }
        });
        assert_eq!(waiter.err().map(|error| error.code()), commits_holder.then_some(ConditionFailed));
        assert_eq!(node.read_counter("sailing").await, if commits_holder { 1 } else { 5 });
    }
}

#[tokio::test(start_paused = true)]
async fn reservation_and_later_commits_survive_restarts_cleaning_and_rebuilds() {
    let mut node = create_sailing(100).await;
    node.start("in doubt", sell_slots(40), Prepare).await.unwrap();
    for round in 0..12 {
        let name = format!("sale {round}");
        node.start(&name, sell_slots(5), if round % 2 == 0 { Prepare } else { Commit }).await.unwrap();
        node.commit(&name).await.unwrap();
        if round % 3 == 0 {
            node.overwrite_other_keys(round, 200_000).await;
            node.engine.clean_log().await.unwrap();
        }
        node = if round % 4 < 2 { node.lose_power().await } else { node.rebuild().await };
        let free_count = 55 - 5 * i64::from(round);
        for (count, expected) in [(free_count + 1, LockConflict), (free_count + 41, ConditionFailed)] {
            let result = node.start(&format!("{name}/{count}"), sell_slots(count), Commit).await;
            assert_eq!(get_code(result), expected);
        }
    }
    node.commit("in doubt").await.unwrap();
    assert_eq!(node.rebuild().await.read_counter("sailing").await, 0);
}

#[tokio::test(start_paused = true)]
async fn counter_that_concurrent_holders_replaced_stays_deleted() {
    let node = create_sailing(100).await;
    for name in ["first", "second", "third"] {
        node.start(name, sell_slots(1), Prepare).await.unwrap();
    }
    for name in ["second", "first", "third"] {
        node.commit(name).await.unwrap();
    }
    node.start("delete", vec![delete("sailing")], Commit).await.unwrap();
    for round in 0..3 {
        node.overwrite_other_keys(round, 200_000).await;
        node.engine.clean_log().await.unwrap();
    }
    assert_eq!(node.rebuild().await.read_value("sailing").await, None);
}

#[tokio::test(start_paused = true)]
async fn counter_that_a_branch_increments_and_then_deletes_stays_deleted() {
    let node = create_sailing(100).await;
    node.start("mixed", vec![increment("sailing", -1), delete("sailing")], Commit).await.unwrap();
    for round in 0..3 {
        node.overwrite_other_keys(round, 200_000).await;
        node.engine.clean_log().await.unwrap();
    }
    assert_eq!(node.read_value("sailing").await, None);
    assert_eq!(node.rebuild().await.read_value("sailing").await, None);
}

pub fn find_counter_value(node: &TestNode, value: i64) -> (PathBuf, u64) {
    let find_value = |path: PathBuf| {
        let bytes = node.disk.read_file(&path);
        Some((path, bytes.windows(8).position(|window| window == value.to_be_bytes())? as u64))
    };
    node.disk.list_files("/data/log").into_iter().find_map(find_value).unwrap()
}

/// Afterwards no metadata repeats the values.
async fn move_values_out_of_their_commits(node: TestNode) -> TestNode {
    node.overwrite_other_keys(9, 400_000).await;
    assert_eq!(node.engine.clean_segments(vec![SegmentId::from_head_number(0)]).await.unwrap(), []);
    node.lose_power().await
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_takes_the_damaged_value_of_a_held_counter_from_the_metadata_of_its_commit() {
    let slot_count = 0x0123_4567_89ab_cdef;
    let node = create_sailing(slot_count + 1).await;
    node.start("in doubt", sell_slots(5), Prepare).await.unwrap();
    node.start("sale", sell_slots(1), Commit).await.unwrap();
    node.engine.close().await;
    let (path, offset) = find_counter_value(&node, slot_count);
    node.disk.flip_bit(&path, offset, 0);
    let node = node.rebuild().await;
    node.commit("in doubt").await.unwrap();
    assert_eq!(node.rebuild().await.read_counter("sailing").await, slot_count - 5);
}

#[tokio::test(start_paused = true)]
async fn damaged_value_of_a_held_counter_does_not_prevent_a_rebuild() {
    let slot_count = 0x0123_4567_89ab_cdef;
    let node = create_sailing(slot_count + 1).await;
    node.start("in doubt", sell_slots(5), Prepare).await.unwrap();
    node.start("sale", sell_slots(1), Commit).await.unwrap();
    let node = move_values_out_of_their_commits(node).await;
    let (path, offset) = find_counter_value(&node, slot_count);
    node.disk.flip_bit(&path, offset, 0);
    node.overwrite_other_keys(0, 400_000).await;
    node.engine.clean_log().await.unwrap();
    let node = node.rebuild().await;
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    assert_eq!(get_code(node.start("refused", sell_slots(1), Commit).await), DataCorrupted);
    node.commit("in doubt").await.unwrap();
    assert_eq!(get_code(node.read(get("sailing")).await), DataCorrupted);
    node.start("repair", vec![delete("sailing"), increment("sailing", 7)], Commit).await.unwrap();
    assert_eq!(node.rebuild().await.read_counter("sailing").await, 7);
}

#[tokio::test(start_paused = true)]
async fn restored_segment_does_not_revert_the_commits_on_a_damaged_counter() {
    for rebuilds in [false, true] {
        let slot_count: i64 = 0x0123_4567_89ab_cdef;
        let node = create_sailing(slot_count + 1).await;
        let holder_names = ["first", "second", "third"];
        for name in holder_names {
            node.start(name, sell_slots(5), Prepare).await.unwrap();
        }
        node.start("sale", sell_slots(1), Commit).await.unwrap();
        let node = move_values_out_of_their_commits(node).await;
        let (path, offset) = find_counter_value(&node, slot_count);
        node.disk.flip_bit(&path, offset, 0);
        let mut node = node.rebuild().await;
        node.engine.write_checkpoint().await.unwrap();
        node.disk.flip_bit(&path, offset, 0);
        assert_eq!(get_code(node.start("refused", sell_slots(1), Commit).await), DataCorrupted);

        for name in holder_names {
            node.commit(name).await.unwrap();
            node = if rebuilds { node.rebuild().await } else { node.lose_power().await };
        }
        assert_eq!(get_code(node.read(get("sailing")).await), DataCorrupted);
        node.overwrite_other_keys(0, 400_000).await;
        node.engine.clean_log().await.unwrap();
        let node = node.rebuild().await;
        assert_eq!(get_code(node.read(get("sailing")).await), DataCorrupted);
        node.start("repair", vec![delete("sailing"), increment("sailing", 7)], Commit).await.unwrap();
        assert_eq!(node.rebuild().await.read_counter("sailing").await, 7);
    }
}

#[tokio::test(start_paused = true)]
async fn branch_reads_its_own_increments_once_it_holds_the_key_alone() {
    let node = create_sailing(10).await;
    let operations =
        || vec![increment("sailing", -3), get("sailing"), increment("sailing", -2), get("sailing")];
    node.start("holder", sell_slots(1), Prepare).await.unwrap();
    assert_eq!(get_code(node.start("refused", operations(), Commit).await), LockConflict);
    node.commit("holder").await.unwrap();
    let results = node.start("mixed", operations(), Commit).await.unwrap().results;
    let values: Vec<_> = results.into_iter().filter_map(|result| result.value).collect();
    assert_eq!(values, [6, 4].map(i64::to_be_bytes));
    assert_eq!(node.read_counter("sailing").await, 4);
}

#[tokio::test(start_paused = true)]
async fn value_of_another_length_is_not_a_counter() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("sailing", "123456789")], Commit).await.unwrap();
    let error = node.start("sale", sell_slots(1), Unspecified).await.unwrap_err();
    assert!(error.code() == InvalidArgument && error.message.contains("9 bytes"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn increments_pass_a_reader_that_waits_for_a_stalled_holder() {
    let node = create_sailing(10).await;
    node.start("stalled", sell_slots(1), Prepare).await.unwrap();
    let (reader, ()) =
        tokio::join!(node.start_waiting("reader", vec![get("sailing")], Commit, 60_000), async {
            sleep(Duration::from_millis(1)).await;
            node.start_waiting("queued", sell_slots(2), Commit, 1000).await.unwrap();
            node.start("unqueued", sell_slots(3), Commit).await.unwrap();
            node.commit("stalled").await.unwrap();
        });
    assert_eq!(reader.unwrap().results[0].value.as_deref(), Some(&4i64.to_be_bytes()[..]));
}

#[tokio::test(start_paused = true)]
async fn read_committed_waits_only_for_the_writers_that_it_found() {
    let node = create_sailing(10).await;
    node.start("earlier", sell_slots(1), Prepare).await.unwrap();
    assert_eq!(get_code(node.read(get_committed("sailing")).await), LockConflict);
    let start_time = Instant::now();
    let read = node.start_waiting("reader", vec![get_committed("sailing")], Unspecified, 1000);
    let (reader, ()) = tokio::join!(read, async {
        sleep(Duration::from_millis(10)).await;
        node.start("later", sell_slots(2), Prepare).await.unwrap();
        node.commit("earlier").await.unwrap();
    });
    assert_eq!(reader.unwrap().results[0].value.as_deref(), Some(&9i64.to_be_bytes()[..]));
    assert!(start_time.elapsed() < Duration::from_millis(1000));
    node.commit("later").await.unwrap();
    node.start("writer", vec![put("sailing", "the active reader keeps no lock")], Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn read_committed_scan_waits_for_the_writers_in_its_range_and_keeps_no_lock() {
    let node = create_sailing(10).await;
    let build_scan = || {
        let scan = Scan { start_key: "a".into(), limit: 2, read_committed: true, ..Scan::default() };
        Operation { kind: Some(Kind::Scan(scan)) }
    };
    node.start("insert", vec![put("route", "")], Prepare).await.unwrap();
    assert_eq!(get_code(node.read(build_scan()).await), LockConflict);
    let (reader, ()) =
        tokio::join!(node.start_waiting("reader", vec![build_scan()], Unspecified, 1000), async {
            sleep(Duration::from_millis(10)).await;
            node.start("later", vec![put("port", "")], Prepare).await.unwrap();
            node.commit("insert").await.unwrap();
        });
    let keys: Vec<_> = reader.unwrap().results.remove(0).rows.into_iter().map(|row| row.key).collect();
    assert_eq!(keys, ["route", "sailing"]);
    node.start("writer", vec![delete("route")], Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_counter_takes_100_000_holders_across_a_restart() {
    let node = TestNode::create(EngineOptions::default());
    node.start("load", vec![increment("sailing", 100_000)], Commit).await.unwrap();
    let names: Vec<_> = (0..100_000).map(|index| index.to_string()).collect();
    for chunk in names.chunks(1000) {
        let sales = chunk.iter().map(|name| node.start(name, sell_slots(1), Prepare));
        futures::future::try_join_all(sales).await.unwrap();
    }
    let node = node.lose_power().await;
    assert_eq!(get_code(node.start("one more", sell_slots(1), Prepare).await), LockConflict);
    for chunk in names[1..].chunks(1000) {
        futures::future::try_join_all(chunk.iter().map(|name| node.commit(name))).await.unwrap();
    }
    node.roll_back(&names[0], None).await.unwrap();
    assert_eq!(node.read_counter("sailing").await, 1);
}

#[tokio::test(start_paused = true)]
async fn grant_waits_for_the_sync_of_the_rollback_that_permitted_it() {
    let node = create_sailing(10).await;
    node.start("holder", sell_slots(6), Prepare).await.unwrap();
    let (start_time, stall_time) = (Instant::now(), Duration::from_millis(500));
    let stall = node.scheduler.hold_point_after("log.before_sync", 0);
    tokio::join!(
        async {
            node.start_waiting("waiter", sell_slots(5), Unspecified, 1000).await.unwrap();
            assert!(start_time.elapsed() >= stall_time);
        },
        async {
            sleep(Duration::from_millis(5)).await;
            node.roll_back("holder", None).await.unwrap();
        },
        async {
            sleep(stall_time).await;
            drop(stall);
        }
    );
}

#[tokio::test(start_paused = true)]
async fn last_committed_flags_only_the_keys_and_pages_of_undecided_writers() {
    use xalog_proto::Get;
    let node = create_sailing(10).await;
    let build_get = |key: &str| Operation {
        kind: Some(Kind::Get(Get { key: key.into(), last_committed: true, ..Get::default() })),
    };
    let build_scan =
        |limit| Operation { kind: Some(Kind::Scan(Scan { limit, last_committed: true, ..Scan::default() })) };
    node.start("port", vec![put("port", "")], Commit).await.unwrap();
    node.start("stalled", vec![increment("sailing", -1), put("ticket", "")], Prepare).await.unwrap();
    node.start("later", sell_slots(2), Commit).await.unwrap();

    let result = node.read(build_get("sailing")).await.unwrap();
    assert_eq!((result.value, result.has_undecided_write), (Some(8i64.to_be_bytes().into()), true));
    let result = node.read(build_get("ticket")).await.unwrap();
    assert_eq!((result.value, result.has_undecided_write), (None, true));
    for (limit, expected) in [(1, (1, false)), (0, (2, true))] {
        let page = node.read(build_scan(limit)).await.unwrap();
        assert_eq!((page.rows.len(), page.has_undecided_write), expected);
    }
    let error = node.start("reader", vec![build_get("port")], Commit).await.unwrap_err();
    assert_eq!(error.message, "last_committed is valid only in Read, not in a branch");

    node.commit("stalled").await.unwrap();
    let page = node.read(build_scan(0)).await.unwrap();
    assert_eq!((page.rows.len(), page.has_undecided_write), (3, false));
}
