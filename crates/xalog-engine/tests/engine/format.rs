//! A stored copy of each format version must keep opening, with every answer unchanged.
//!
//! `XALOG_WRITE_FIXTURE=1` writes the copy of the current version. A released one is never rewritten.

use std::{fs, path::PathBuf, time::Duration};

use xalog_engine::{
    EngineOptions,
    offline::OfflineStore,
    records::{LogRecord, VALUE_CHECKSUM_SIZE, compute_value_checksum, get_payload_location},
};
use xalog_log::{MIN_SEGMENT_SIZE, RecordFinder, SegmentId, format::FORMAT_VERSION};
use xalog_platform::{
    scheduler::Scheduler, simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode,
};

use crate::support::*;

/// The path and content of each file.
type Files = Vec<(PathBuf, Vec<u8>)>;

fn get_options() -> EngineOptions {
    EngineOptions { segment_size: MIN_SEGMENT_SIZE, ..get_small_options() }
}

fn get_fixture_path(version: u32) -> String {
    format!("{}/tests/fixtures/format-{version}.lz4", env!("CARGO_MANIFEST_DIR"))
}

/// Leaves every kind of record in the log, both before and after the checkpoint.
async fn write_fixture() {
    let node = TestNode::create(get_options());
    for (round, prefix) in [(0, "old"), (1, "new")] {
        let name = |suffix| format!("{prefix}/{suffix}");
        node.start(&name("load"), vec![put(&name("kept"), prefix), put(&name("deleted"), "")], Commit)
            .await
            .unwrap();
        node.start(&name("stock"), vec![increment(&name("counter"), 100)], Commit).await.unwrap();
        node.start(
            &name("delete"),
            vec![delete(&name("deleted")), increment(&name("counter"), -10)],
            Prepare,
        )
        .await
        .unwrap();
        node.start(&name("row"), vec![put(&name("fields"), encode_fields(&[100, 7]))], Commit).await.unwrap();
        let sell_slots = |count: i64| update(&name("fields"), [check_field(8, 7), add_field(0, -count)]);
        node.start(&name("update"), vec![sell_slots(10)], Commit).await.unwrap();
        let operations = vec![
            sell_slots(60),
            put(&name("pending"), prefix),
            scan(&name("r1"), &name("r9"), 0),
            increment(&name("counter"), -60),
        ];
        node.start(&name("in doubt"), operations, Prepare).await.unwrap();
        node.commit(&name("delete")).await.unwrap();
        node.start(&name("heuristic"), vec![put(&name("undone"), "")], Prepare).await.unwrap();
        node.roll_back(&name("heuristic"), Some("reason")).await.unwrap();
        node.release(&name("y"), &name("z")).await.unwrap();
        if round == 0 {
            node.overwrite_other_keys(round, 32_000).await;
            node.engine.clean_log().await.unwrap();
        }
    }
    node.engine.close().await;
    let paths =
        ["/data/log", "/data/index"].into_iter().flat_map(|directory| node.disk.list_files(directory));
    let files: Files = paths.map(|path| (path.clone(), node.disk.read_file(path))).collect();
    assert!(files.iter().any(|(path, _)| path.to_string_lossy().contains("sealed")));
    let bytes = lz4_flex::block::compress_prepend_size(&postcard::to_allocvec(&files).unwrap());
    fs::write(get_fixture_path(FORMAT_VERSION), bytes).unwrap();
}

pub fn open_fixture(version: u32) -> TestNode {
    TestNode::open(load_fixture(version).into(), get_options())
}

fn load_fixture(version: u32) -> SimulatedDisk {
    let bytes =
        lz4_flex::block::decompress_size_prepended(&fs::read(get_fixture_path(version)).unwrap()).unwrap();
    let disk = SimulatedDisk::new(1);
    for (path, content) in postcard::from_bytes::<Files>(&bytes).unwrap() {
        disk.get_file_system().create_directory(path.parent().unwrap()).unwrap();
        disk.write_file(path, &content);
    }
    disk
}

/// Flips a bit at each of `offsets` in the first or last value of a sealed record, counted from its checksum, and
/// deletes that value. Returns whether the cleaner then removes the segment.
async fn clean_damaged_dead_value(version: u32, is_last_value: bool, offsets: &[u32]) -> bool {
    let node = open_fixture(version);
    let segment =
        node.engine.get_log().list_segments().into_iter().find(|segment| !segment.is_head()).unwrap();
    let path = node.engine.get_log().get_segment_path(segment);
    let mut reader = node.engine.get_log().open_reader(segment).unwrap();
    let mut records = reader.read_next_batch().unwrap().unwrap().parse_records().map(Result::unwrap);
    let rows = records.find(|record| matches!(record.decode(), Ok(LogRecord::Rows(_)))).unwrap();
    let Ok(LogRecord::Rows(decoded_rows)) = rows.decode() else { unreachable!() };
    let lengths: Vec<_> = decoded_rows.iter().filter_map(|row| row.length).collect();
    let preceding_lengths = &lengths[..if is_last_value { lengths.len() - 1 } else { 0 }];
    let start = preceding_lengths.iter().map(|length| VALUE_CHECKSUM_SIZE + length).sum::<u32>();
    for offset in offsets {
        node.disk.flip_bit(&path, (get_payload_location(&rows).offset + start + offset).into(), 0);
    }
    let damaged_row = decoded_rows.iter().filter(|row| row.length.is_some()).nth(preceding_lengths.len());
    match damaged_row.unwrap().key.strip_prefix(&[0]) {
        Some(key) => {
            drop(node.start("deletion", vec![delete(str::from_utf8(key).unwrap())], Commit).await.unwrap())
        }
        None => drop(node.forget("old/heuristic").await.unwrap()),
    }
    let node = if offsets.len() == 1 { node.rebuild().await } else { node };
    node.engine.clean_segments(vec![segment]).await.unwrap().is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_damaged_dead_value_of_an_earlier_version_stops_neither_a_rebuild_nor_the_cleaner() {
    for (version, offset) in [(1, 0), (1, 4), (2, 3), (2, 4)] {
        for is_last_value in [false, true] {
            let is_cleaned = clean_damaged_dead_value(version, is_last_value, &[offset]).await;
            assert!(is_cleaned, "version {version}, offset {offset}, is_last_value {is_last_value}");
        }
    }
}

/// Their record checksums do not cover a position, so any record of such a batch could be another segment's.
/// An intact last value proves nothing, because the other record may end with the same key.
#[tokio::test(start_paused = true)]
async fn a_sealed_batch_of_an_earlier_version_with_unexplained_damage_is_not_cleaned() {
    for (version, is_last_value) in [(1, false), (1, true), (2, false), (2, true)] {
        assert!(!clean_damaged_dead_value(version, is_last_value, &[0, 4]).await, "version {version}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the segment remains")]
async fn damage_across_a_dead_value_of_an_earlier_version_and_its_checksum_is_cleaned() {
    assert!(clean_damaged_dead_value(2, false, &[0, 4]).await, "the segment remains");
}

/// The cleaner of each fixture has relocated that branch. Up to version 3, the manifest does not say so.
#[tokio::test(start_paused = true)]
async fn the_change_feed_finds_a_vote_that_an_earlier_version_has_relocated() {
    for version in 1..=FORMAT_VERSION {
        let node = open_fixture(version);
        let log = node.engine.get_log();
        let segment = log.list_segments().into_iter().find(|segment| !segment.is_head()).unwrap();
        let mut reader = log.open_reader(segment).unwrap();
        let mut records = reader.read_next_batch().unwrap().unwrap().parse_records().map(Result::unwrap);
        let sequence = records.find(|record| record.sequence != 0).unwrap().sequence;
        let check_vote = |node: &TestNode| {
            let log = node.engine.get_log().get_confirmed_log().unwrap();
            let result = RecordFinder::default().visit_record(&log, sequence, |record| record.decode());
            assert!(matches!(result, Ok(LogRecord::Prepare(_))), "version {version}: {:?}", result.err());
        };
        node.commit("old/in doubt").await.unwrap();
        check_vote(&node);
        check_vote(&node.lose_power().await);
    }
}

/// A value of `PREFIX/kept` after its checksum, which covers no position.
fn encode_unbound_value(prefix: &str, value: &[u8]) -> Vec<u8> {
    let checksum = compute_value_checksum(format!("\0{prefix}/kept").as_bytes(), value);
    [&checksum.to_le_bytes(), value].concat()
}

/// Replaces the value of `PREFIX/kept` with another one that passes its own checksum.
fn misplace_value(node: &TestNode, prefix: &str) {
    let (current, misplaced) =
        (encode_unbound_value(prefix, prefix.as_bytes()), encode_unbound_value(prefix, b"bad"));
    for path in node.disk.list_files("/data/log") {
        let mut bytes = node.disk.read_file(&path);
        if let Some(offset) = bytes.windows(current.len()).position(|window| window == current) {
            bytes[offset..offset + misplaced.len()].copy_from_slice(&misplaced);
            node.disk.write_file(&path, &bytes);
        }
    }
}

/// The value of `old/kept` is in a sealed segment, and that of `new/kept` in a head segment.
#[tokio::test(start_paused = true)]
async fn another_value_of_the_same_key_is_neither_returned_nor_copied_in_a_segment_of_an_earlier_version() {
    for (version, prefix) in [(1, "old"), (1, "new"), (2, "old"), (2, "new")] {
        let (node, key) = (open_fixture(version), format!("{prefix}/kept"));
        misplace_value(&node, prefix);
        assert_eq!(get_code(node.read(get(&key)).await), ErrorCode::DataCorrupted);
        assert_eq!(get_code(node.read(scan(&key, &format!("{key}0"), 0)).await), ErrorCode::DataCorrupted);
        let segments = node.engine.get_log().list_segments();
        node.overwrite_other_keys(2, 100_000).await;
        assert_eq!(node.engine.clean_segments(segments).await.unwrap().len(), 1);
        assert_eq!(get_code(node.read(get(&key)).await), ErrorCode::DataCorrupted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_value_of_an_earlier_version_that_is_misplaced_after_its_batch_was_verified_is_not_returned() {
    let node = open_fixture(2);
    // Its start has read the details of a heuristic decision in the same batch.
    assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches.len(), 2);
    misplace_value(&node, "old");
    assert_eq!(get_code(node.read(get("old/kept")).await), ErrorCode::DataCorrupted);
}

/// Flips a bit at each of `offsets` in one value, counted from its checksum, and reads another value of its batch.
async fn check_neighbour_of_damaged_value(offsets: &[u64]) {
    let node = open_fixture(2);
    let path = "/data/log/sealed-000000000000.segment";
    let stored = encode_unbound_value("old", b"old");
    let offset = node.disk.read_file(path).windows(stored.len()).position(|bytes| bytes == stored).unwrap();
    offsets.iter().for_each(|distance| node.disk.flip_bit(path, offset as u64 + distance, 0));
    let node = node.lose_power().await;
    assert_eq!(get_code(node.read(get("old/kept")).await), ErrorCode::DataCorrupted);
    let heuristic_branches = node.recover(0, Vec::new()).await.heuristic_branches;
    assert!(
        heuristic_branches.iter().all(|branch| branch.reason == "reason"),
        "an intact value is unreadable"
    );
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_a_value_of_an_earlier_version_leaves_the_rest_of_its_batch_readable() {
    check_neighbour_of_damaged_value(&[5]).await;
}

/// Known bug: that damage leaves nothing that proves the position of the other values.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an intact value is unreadable")]
async fn damage_across_a_value_of_an_earlier_version_and_its_checksum_leaves_its_batch_readable() {
    check_neighbour_of_damaged_value(&[0, 5]).await;
}

/// Replaces every segment of the fixture.
async fn clean_fixture(version: u32) -> TestNode {
    let node = open_fixture(version);
    let segments = node.engine.get_log().get_manifest().segments.keys().copied().collect();
    node.overwrite_other_keys(2, 100_000).await;
    node.engine.clean_log().await.unwrap();
    assert!(node.engine.get_status().index_sweep_count > 0);
    assert_eq!(node.engine.clean_segments(segments).await.unwrap(), []);
    node
}

fn list_unbound_segments(node: &TestNode) -> Vec<SegmentId> {
    let (log, mut segments) = (node.engine.get_log(), node.engine.get_log().list_segments());
    segments.retain(|segment| log.has_unbound_checksums(*segment).unwrap());
    segments
}

/// Fills the fixture's last segment, with so many live rows that its dead data is not worth cleaning. Returns before the
/// first scrub.
async fn extend_fixture(version: u32) -> TestNode {
    let options = EngineOptions { is_cleaner_enabled: true, ..get_options() };
    let node = TestNode::open(load_fixture(version).into(), options);
    for index in 0..100 {
        let key = format!("live/{index}");
        node.start(&key, vec![put(&key, vec![1; 15_000])], Commit).await.unwrap();
    }
    node.engine.write_checkpoint().await.unwrap();
    node
}

async fn wait_for_scrub(node: TestNode) -> TestNode {
    tokio::time::sleep(Duration::from_secs(120)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_rewrites_exactly_the_segments_of_versions_1_and_2() {
    for version in 1..=FORMAT_VERSION {
        let node = extend_fixture(version).await;
        let (mut segments, unbound_segments) =
            (node.engine.get_log().list_segments(), list_unbound_segments(&node));
        assert_eq!(unbound_segments.is_empty(), version > 2);
        let node = wait_for_scrub(node).await;
        segments.retain(|segment| !node.engine.get_log().list_segments().contains(segment));
        assert_eq!(segments, unbound_segments, "version {version}");
        assert_eq!(list_unbound_segments(&node), []);
    }
}

#[tokio::test(start_paused = true)]
async fn segments_of_an_earlier_version_are_not_rewritten_while_the_volume_is_nearly_full() {
    let node = extend_fixture(2).await;
    let unbound_segments = list_unbound_segments(&node);
    node.disk.set_capacity(node.disk.get_used_bytes() + 30 * MIN_SEGMENT_SIZE);
    let node = wait_for_scrub(node).await;
    node.start("admitted", vec![put("key", "value")], Commit).await.unwrap();
    assert_eq!(list_unbound_segments(&node), unbound_segments);
    node.disk.set_capacity(1 << 30);
    node.engine.write_checkpoint().await.unwrap();
    assert_eq!(list_unbound_segments(&wait_for_scrub(node).await), []);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_of_an_earlier_version_stays_and_stops_no_other_rewrite() {
    let node = extend_fixture(2).await;
    misplace_value(&node, "old");
    let node = wait_for_scrub(node).await;
    assert_eq!(list_unbound_segments(&node), [SegmentId::from_sealed_number(0)]);
    assert_eq!(get_code(node.read(get("old/kept")).await), ErrorCode::DataCorrupted);
}

#[tokio::test(start_paused = true)]
async fn every_format_version_opens_whole_from_its_checkpoint_and_from_its_log() {
    if std::env::var_os("XALOG_WRITE_FIXTURE").is_some() {
        write_fixture().await;
    }
    for version in 1..=FORMAT_VERSION {
        let from_checkpoint = open_fixture(version);
        assert!(!from_checkpoint.engine.get_status().recovery.was_rebuilt);
        let (cleaned, rebuilt) = (clean_fixture(version).await, clean_fixture(version).await.rebuild().await);
        let rewritten = wait_for_scrub(extend_fixture(version).await).await.rebuild().await;
        for node in [from_checkpoint, open_fixture(version).rebuild().await, cleaned, rebuilt, rewritten] {
            let listed = node.recover(0, Vec::new()).await;
            assert_eq!((listed.branches.len(), listed.heuristic_branches.len()), (2, 2));
            for prefix in ["old", "new"] {
                let name = |suffix| format!("{prefix}/{suffix}");
                assert_eq!(node.read_value(&name("kept")).await.unwrap(), prefix.as_bytes());
                assert_eq!(
                    (node.read_value(&name("deleted")).await, node.read_value(&name("undone")).await),
                    (None, None)
                );
                assert_eq!(
                    get_code(node.start(&name("gap"), vec![put(&name("r5"), "")], Commit).await),
                    ErrorCode::LockConflict
                );
                assert_eq!(get_code(node.roll_back(&name("delete"), None).await), ErrorCode::AlreadyDecided);
                assert_eq!(get_code(node.commit(&name("y1")).await), ErrorCode::OutcomeReleased);
                if version >= 2 {
                    let sale =
                        node.start(&name("sale"), vec![increment(&name("counter"), -31)], Commit).await;
                    assert_eq!(get_code(sale), ErrorCode::LockConflict);
                }
                if version >= 6 {
                    for (suffix, add) in [("field sale", add_field(0, -31)), ("tariff", add_field(8, 1))] {
                        let result =
                            node.start(&name(suffix), vec![update(&name("fields"), [add])], Commit).await;
                        assert_eq!(get_code(result), ErrorCode::LockConflict);
                    }
                }
                node.commit(&name("in doubt")).await.unwrap();
                if version >= 6 {
                    assert_eq!(node.read_value(&name("fields")).await.unwrap(), encode_fields(&[30, 7]));
                }
                if version >= 2 {
                    assert_eq!(node.read_counter(&name("counter")).await, 30);
                }
                assert_eq!(node.read_value(&name("pending")).await.unwrap(), prefix.as_bytes());
            }
        }
    }
}

/// Release 0.2.0 saved a horizon before any outcome expired, so a store that it created has lost none.
#[tokio::test(start_paused = true)]
async fn a_store_that_version_2_created_reports_the_rollback_of_an_unknown_xid() {
    let mut node = open_fixture(2);
    node.roll_back("never started", None).await.unwrap();
    for _ in 0..2 {
        assert_eq!(get_code(node.commit("never started").await), ErrorCode::AlreadyDecided);
        node = node.lose_power().await;
    }
}

/// The store cannot prove that no outcome has expired under release 0.1.0.
#[tokio::test(start_paused = true)]
async fn a_store_of_version_1_fences_an_unknown_xid_without_claiming_its_rollback() {
    let node = open_fixture(1);
    node.roll_back("never started", None).await.unwrap();
    let error = node.commit("never started").await.unwrap_err();
    assert_eq!((error.code(), error.has_unproven_rollback), (ErrorCode::UnknownXid, true));
    let result = node.start("never started", Vec::new(), xalog_proto::Completion::Commit).await;
    assert_eq!(get_code(result), ErrorCode::DuplicateXid);
}

/// Release 0.2.0 adds these properties to a store of 0.1.0, whatever has expired before.
#[tokio::test(start_paused = true)]
async fn lookup_doubts_missing_outcomes_of_version_1_after_an_upgrade_through_version_2() {
    let vote_time_unix_ms = open_fixture(1).recover(0, Vec::new()).await.branches[0].prepare_time_unix_ms;
    let clock = format!("600000 {vote_time_unix_ms} 0 0");
    for (name, value) in [("outcome-horizon", "1"), ("retention-clock", &clock)] {
        let node = open_fixture(1);
        node.engine.get_log().set_property(name, Some(value)).unwrap();
        let response = node.lose_power().await.engine.get_transaction(to_xid("expired")).await.unwrap();
        assert!(response.outcome_horizon_unix_s * 1000 > vote_time_unix_ms, "{name}: {response:?}");
    }
}

/// Release 0.2.0 saves only its clock if it runs without a retention period.
#[tokio::test(start_paused = true)]
async fn a_rollback_of_an_unknown_xid_is_unproven_after_an_upgrade_from_version_1_through_version_2() {
    let node = open_fixture(1);
    let upgrade_time_unix_ms = node.scheduler.get_unix_time_ms();
    let clock = format!("3600000 {upgrade_time_unix_ms} 0 0");
    node.engine.get_log().set_property("retention-clock", Some(&clock)).unwrap();
    node.engine.get_log().set_property("outcome-horizon", None).unwrap();
    let node = node.restart_with_clock_step(3_600_000).await;
    let response = node.roll_back("expired", None).await.unwrap();
    assert!(response.proves_rollback(Duration::from_secs(3500)), "{response:?}");
    assert!(!response.proves_rollback(Duration::from_secs(3700)), "{response:?}");
    assert!(node.commit("expired").await.unwrap_err().has_unproven_rollback);
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_at_an_upgrade_does_not_prove_the_rollback_of_an_earlier_branch() {
    const DAY_MS: i64 = 86_400_000;
    let node = open_fixture(1);
    let upgrade_time_unix_ms = node.scheduler.get_unix_time_ms();
    let node = node.restart_with_clock_step(-DAY_MS).await;
    // The clock's state is saved after 600 s.
    tokio::time::sleep(Duration::from_secs(700)).await;
    let node = node.restart_with_clock_step(DAY_MS).await;
    let lookup = node.engine.get_transaction(to_xid("expired")).await.unwrap();
    let response = node.roll_back("expired", None).await.unwrap();
    assert!(response.proves_rollback(Duration::from_secs(500)), "{response:?}");
    assert!(!response.proves_rollback(Duration::from_secs(710)), "{response:?}");
    assert!(lookup.outcome_horizon_unix_s * 1000 > upgrade_time_unix_ms, "{lookup:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restart_soon_after_an_upgrade_still_proves_the_rollback_of_a_later_branch() {
    let node = open_fixture(1);
    tokio::time::sleep(Duration::from_secs(60)).await;
    let branch_age = Duration::from_secs(30);
    assert!(node.roll_back("before", None).await.unwrap().proves_rollback(branch_age));
    let response = node.restart_with_clock_step(0).await.roll_back("after", None).await.unwrap();
    assert!(response.proves_rollback(branch_age), "the restart has moved the horizon: {response:?}");
}

#[tokio::test(start_paused = true)]
async fn a_heuristic_decision_of_version_1_stays_heuristic_after_forget() {
    let node = open_fixture(1);
    node.forget("old/heuristic").await.unwrap();
    let response = node.rebuild().await.engine.get_transaction(to_xid("old/heuristic")).await.unwrap();
    assert!(response.branches[0].is_heuristic, "{response:?}");
}

/// Release 0.1.0 recorded neither that an outcome is heuristic, nor that outcomes have expired.
#[tokio::test(start_paused = true)]
async fn lookup_on_a_store_of_version_1_shows_heuristic_decisions_and_doubts_missing_outcomes() {
    let xid = to_xid("old/heuristic");
    let look_up = async |node: &TestNode| node.engine.get_transaction(xid.clone()).await.unwrap();
    let node = open_fixture(1);
    let response = look_up(&node).await;
    assert!(response.branches[0].is_heuristic, "{response:?}");
    let vote_time_unix_ms = node.recover(0, Vec::new()).await.branches[0].prepare_time_unix_ms;
    assert!(response.outcome_horizon_unix_s * 1000 > vote_time_unix_ms, "{response:?}");

    tokio::time::sleep(std::time::Duration::from_secs(700)).await;
    assert_eq!(look_up(&node.rebuild().await).await.outcome_horizon_unix_s, response.outcome_horizon_unix_s);
    assert_eq!(look_up(&TestNode::create(get_options())).await.outcome_horizon_unix_s, 0);

    // A fleet backup reads the same evidence from the files.
    let node = open_fixture(1);
    node.engine.close().await;
    let store =
        OfflineStore::open(&SimulatedScheduler::new(1).create_environment(&node.disk), "/data".as_ref());
    assert_eq!(store.unwrap().get_transaction(&xid.unwrap()).unwrap().branches, response.branches);
}
