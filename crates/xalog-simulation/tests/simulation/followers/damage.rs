//! File sets and repairs when files are unreadable or damaged, or a disk stalls.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::join_all;
use tokio::time::sleep;
use xalog_log::{LogError, SegmentId, batch::BATCH_HEADER_SIZE};
use xalog_platform::{
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::build_runtime,
};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::control::MemberRole;
use xalog_simulation::{
    DATA_DIRECTORY,
    requests::{build_execute, build_get, build_put, build_read},
};

use super::fixture::{CAPACITY, START_TIMEOUT, Setup, start_idle_store};

#[test]
fn a_file_set_does_not_replace_a_lost_head_segment_with_a_shorter_one() {
    build_runtime().block_on(async {
        // The first head segment has arrived in a file set, so its listed length would not reveal the loss.
        let mut setup = Setup::start(1, CAPACITY).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.lock().file_delay = Duration::from_millis(200);
        setup.network.lock().transfer_count = 0;
        setup.write_rows([1], Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        setup.wait_until("the transfer", || setup.network.lock().transfer_count > 0).await;
        setup.write_rows([2], Some(1)).await;
        let confirmed_tip = setup.get_engine().get_log().get_tip();
        let path = setup.get_engine().get_log().get_segment_path(confirmed_tip.last_batch.segment);
        setup.follower_disks[0].delete_file(path);
        // The follower's report is up to a tick old.
        sleep(Duration::from_millis(60)).await;
        for _ in 0..1000 {
            sleep(Duration::from_millis(10)).await;
            let status = setup.get_follower_report(0);
            assert!(
                !status.is_recovered || status.last_sequence >= confirmed_tip.sequence,
                "{status:?} lacks {confirmed_tip:?}"
            );
        }
        setup.write_rows([3], Some(1)).await;
        setup.audit_follower().await;
    });
}

#[test]
fn one_pass_of_the_scrub_finds_every_damaged_segment() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(1..80, Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        setup.crash_leader();
        let log = setup.get_engine().get_log();
        let (last_segment, mut segments) = (log.get_tip().last_batch.segment, log.list_segments());
        segments.retain(|segment| segment.is_head() && segment.get_successor() < last_segment);
        assert!(segments.len() > 2, "{segments:?}");
        let paths: Vec<_> = segments.into_iter().map(|segment| log.get_segment_path(segment)).collect();
        let read_segments =
            || paths.iter().map(|path| setup.follower_disks[0].read_file(path)[..8192].to_vec());
        let intact_segments: Vec<_> = read_segments().collect();
        paths
            .iter()
            .for_each(|path| setup.follower_disks[0].flip_bit(path, 4096 + BATCH_HEADER_SIZE as u64, 0));

        let disk = setup.follower_disks[0].clone();
        setup.start_follower(0);
        // The pass begins while no leader can repair the first segment.
        sleep(Duration::from_secs(60)).await;
        setup.start_leader().await;
        setup.wait_for_follower().await;
        for (path, bytes) in paths.iter().zip(&intact_segments) {
            assert!(disk.read_file(path).starts_with(bytes), "the follower counts, but {path:?} is damaged");
        }
    });
}

fn damage_first_value(setup: &Setup) {
    let path = setup.get_engine().get_log().get_segment_path(SegmentId::from_head_number(0));
    let offset = setup.leader_disk.read_file(&path).windows(100).position(|bytes| bytes == [7; 100]).unwrap();
    setup.leader_disk.flip_bit(&path, offset as u64, 0);
}

async fn read_row(setup: &Setup, key: u64) -> Response {
    let request = build_read(vec![build_get(&key.to_be_bytes(), false)]);
    setup.wait_for("the read", setup.get_engine().handle_request(request, &"client".into())).await.response
}

async fn read_first_row(setup: &Setup) -> Response {
    read_row(setup, 0).await
}

/// Most of the requests for a repair find that an earlier one has replaced the batch.
#[test]
fn concurrent_reads_of_two_damaged_segments_all_get_their_values() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(0..40, Some(7)).await;
        setup.write_rows([40], Some(8)).await;
        sleep(Duration::from_secs(5)).await;
        damage_first_value(&setup);
        let log = setup.get_engine().get_log();
        let find_value = |segment| {
            let path = log.get_segment_path(segment);
            let offset =
                setup.leader_disk.read_file(&path).windows(100).position(|bytes| bytes == [8; 100])?;
            Some((path, offset as u64))
        };
        let (path, offset) = log.list_segments().into_iter().skip(1).find_map(find_value).unwrap();
        setup.leader_disk.flip_bit(path, offset, 0);
        for response in join_all([0, 40].repeat(8).into_iter().map(|key| read_row(&setup, key))).await {
            assert!(matches!(response, Response::Read(_)), "{response:?}");
        }
    });
}

#[test]
fn a_value_whose_reads_fail_for_a_moment_is_not_reported_as_corrupted() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(0..40, Some(7)).await;
        sleep(Duration::from_secs(5)).await;
        (0..2).for_each(|_| {
            setup.leader_disk.schedule_fault(Fault::fail_next(IoKind::Read, "head-000000000000"))
        });
        let response = read_first_row(&setup).await;
        assert_eq!(setup.leader_disk.take_injected_faults().len(), 2);
        assert!(matches!(response, Response::Read(_)), "{response:?}");
    });
}

#[test]
fn a_repair_that_no_follower_has_refused_is_not_reported_as_corruption() {
    for stops_leader in [true, false] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(1, CAPACITY).await;
            setup.write_rows([0], Some(7)).await;
            damage_first_value(&setup);
            setup.network.lock().stalled_batch_index = Some(0);
            let interrupt_repair = async {
                sleep(Duration::from_secs(1)).await;
                if stops_leader {
                    setup.get_engine().get_log().fail_with(LogError::Closed)
                } else {
                    setup.stop_follower(0)
                }
            };
            let (response, ()) = tokio::join!(read_first_row(&setup), interrupt_repair);
            assert!(matches!(&response, Response::Error(error) if error.retryable), "{response:?}");
        });
    }
}

#[test]
fn a_stalled_follower_does_not_block_a_repair() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, CAPACITY).await;
        setup.write_rows([0], Some(7)).await;
        sleep(Duration::from_secs(5)).await;
        damage_first_value(&setup);
        setup.network.lock().stalled_batch_index = Some(0);
        let response = read_first_row(&setup).await;
        assert!(matches!(response, Response::Read(_)), "{response:?}");
    });
}

#[test]
fn a_damaged_checkpoint_of_the_leader_does_not_delete_the_index_of_its_follower() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows([0], Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        let path = PathBuf::from("/data/index/checkpoint");
        let has_checkpoint = || setup.follower_disks[0].list_files("/data/index").contains(&path);
        setup.wait_until("the file set", has_checkpoint).await;
        setup.leader_disk.flip_bit(&path, 20, 0);
        // Any change of the manifest sends a file set.
        setup.get_engine().get_log().set_property("name", Some("value")).unwrap();
        let has_property = || {
            assert!(has_checkpoint());
            setup.follower_disks[0].read_file("/data/log/manifest").windows(5).any(|bytes| bytes == b"value")
        };
        setup.wait_until("the next file set", has_property).await;
    });
}

#[test]
fn an_installation_waits_for_file_descriptors() {
    for skip_count in 0..8 {
        build_runtime().block_on(async {
            let mut setup = Setup::start(1, CAPACITY).await;
            setup.write_rows(0..2, Some(1)).await;
            let fault = Fault::fail_next(IoKind::Open, "/log/head");
            setup.follower_disks[0].schedule_fault(Fault {
                effect: FaultEffect::Exhaustion,
                skip_count,
                ..fault
            });
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_secs(10)).await;
            setup.write_rows([2], Some(1)).await;
            setup.audit_follower().await;
        });
    }
}

#[test]
fn a_catch_up_ends_when_the_disk_of_the_follower_stalls() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.network.lock().stalled_write_index = Some(0);
        setup.restart_follower_on(0, SimulatedDisk::new(3));
        let is_reported = || {
            let error = setup.list_followers()[0].last_error.clone();
            error.is_some_and(|error| error.contains("has not finished a write"))
        };
        setup.wait_until("the timeout", is_reported).await;
        setup.network.lock().stalled_write_index = None;
        setup.wait_for_follower().await;
    });
}

/// A failover can leave a follower with another leader's segment of the same name.
#[test]
fn the_first_checkpoint_of_a_session_replaces_a_sealed_segment_of_another_version() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.write_rows(0..40, Some(1)).await;
        setup.write_rows((0..40).step_by(2), None).await;
        setup.clean_log().await;
        sleep(Duration::from_secs(5)).await;
        let (log, disk) = (setup.get_engine().get_log(), &setup.follower_disks[0]);
        let segment = log.list_segments().into_iter().rfind(|segment| !segment.is_head()).unwrap();
        let path = log.get_segment_path(segment);
        setup.stop_follower(0);
        disk.write_file(&path, &[disk.read_file(&path), vec![0; 4096]].concat());
        setup.start_follower(0);
        sleep(Duration::from_secs(10)).await;
        assert!(disk.read_file(&path) == setup.leader_disk.read_file(&path));
    });
}

#[test]
fn an_elected_follower_deletes_the_files_of_an_unfinished_transfer() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        let path = PathBuf::from("/data/log/sealed-000000000000.segment.1-2.partial");
        setup.follower_disks.iter().for_each(|disk| disk.write_file(&path, &[0; 100]));
        setup.crash_leader();
        sleep(START_TIMEOUT).await;
        let index =
            (0..2).find(|index| setup.get_follower_report(*index).role == MemberRole::Leader).unwrap();
        assert!(!setup.follower_disks[index].list_files("/data/log").contains(&path));
    });
}

#[test]
fn a_leader_fetches_a_truncated_segment_at_its_start() {
    for is_head in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            setup.write_rows(0..20, Some(1)).await;
            setup.write_rows((0..20).step_by(2), Some(2)).await;
            setup.clean_log().await;
            setup.write_rows(20..40, Some(1)).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_secs(5)).await;
            setup.crash_leader();
            let log = setup.get_engine().get_log();
            let segment =
                log.list_segments().into_iter().find(|segment| segment.is_head() == is_head).unwrap();
            let path = log.get_segment_path(segment);
            setup.leader_disk.write_file(&path, &[]);
            setup.start_leader().await;
            assert!(!setup.leader_disk.read_file(&path).is_empty());
            setup.audit_rows(setup.get_engine()).await;
        });
    }
}

#[test]
fn a_follower_that_has_never_caught_up_does_not_keep_the_cleaner_from_a_dead_damaged_value() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(0, CAPACITY).await;
        setup.write_rows(0..20, Some(7)).await;
        damage_first_value(&setup);
        setup.start_spare(SimulatedDisk::new(3)).await;
        setup.add_follower(0).await;
        setup.wait_until("the failure", || setup.list_followers()[0].last_error.is_some()).await;
        setup.write_rows([0], Some(1)).await;
        let cleaning = setup.get_engine().clean_segments(vec![SegmentId::from_head_number(0)]);
        assert_eq!(setup.wait_for("the cleaning", cleaning).await.unwrap(), []);
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

/// Flips a bit at each of `value_offsets` from the start of row 0's value, on the leader and on its follower.
fn check_cleaning_after_damage_to_every_copy(value_offsets: &[i64]) {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..20, Some(7)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let segment = SegmentId::from_head_number(0);
        let path = setup.get_engine().get_log().get_segment_path(segment);
        for disk in [&setup.leader_disk, &setup.follower_disks[0]] {
            let start = disk.read_file(&path).windows(100).position(|bytes| bytes == [7; 100]).unwrap();
            value_offsets.iter().for_each(|offset| disk.flip_bit(&path, (start as i64 + offset) as u64, 0));
        }
        let clean_segment = async |setup: &Setup| {
            setup.wait_for("the cleaning", setup.get_engine().clean_segments(vec![segment])).await.unwrap()
        };
        assert_eq!(clean_segment(&setup).await, [segment], "a damaged live value was dropped or copied");
        setup.write_rows([0], Some(1)).await;
        assert_eq!(clean_segment(&setup).await, [], "the segment remains");
        let is_removed = || !setup.follower_disks[0].list_files(DATA_DIRECTORY).contains(&path);
        setup.wait_until("the removal on the follower", is_removed).await;
        setup.audit_rows(setup.get_engine()).await;
        setup.audit_follower().await;
    });
}

#[test]
fn a_dead_value_that_is_damaged_on_every_copy_is_cleaned() {
    check_cleaning_after_damage_to_every_copy(&[0]);
    check_cleaning_after_damage_to_every_copy(&[-1]);
}

#[test]
fn a_dead_value_that_is_damaged_together_with_its_checksum_on_every_copy_is_cleaned() {
    check_cleaning_after_damage_to_every_copy(&[-1, 0]);
}

/// Flips a bit in an overwritten value on each copy, lets the follower scrub, and commits. Row 0's value repeats
/// the byte 7 and row 1's the byte 8, in different batches of one segment. `value_bytes` selects the damaged value
/// of the leader and that of the follower.
fn check_commit_after_scrub(value_bytes: [Option<u8>; 2]) {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows([0], Some(7)).await;
        setup.write_rows([1], Some(8)).await;
        setup.write_rows(0..20, Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        // The leader's first scrub ends before the damage.
        sleep(Duration::from_secs(60)).await;
        let path = setup.get_engine().get_log().get_segment_path(SegmentId::from_head_number(0));
        let mut intact_bytes = setup.leader_disk.read_file(&path);
        intact_bytes.truncate(intact_bytes.iter().rposition(|byte| *byte != 0).unwrap());
        for (disk, value_byte) in [&setup.leader_disk, &setup.follower_disks[0]].into_iter().zip(value_bytes)
        {
            let Some(value_byte) = value_byte else { continue };
            let offset = disk.read_file(&path).windows(100).position(|bytes| bytes == [value_byte; 100]);
            disk.flip_bit(&path, offset.unwrap() as u64, 0);
        }
        // A scrub follows each start.
        setup.start_follower(0);
        sleep(Duration::from_secs(60)).await;
        setup.write_rows([20], Some(1)).await;
        setup.audit_rows(setup.get_engine()).await;
        setup.audit_follower().await;
        let is_lost = value_bytes[0] == value_bytes[1];
        assert_eq!(setup.get_follower_report(0).damaged_segment_count, u32::from(is_lost));
        if is_lost {
            return;
        }
        let read_batches = |disk: &SimulatedDisk| disk.read_file(&path)[..intact_bytes.len()].to_vec();
        assert!(read_batches(&setup.leader_disk) == intact_bytes, "{path:?} of the leader is damaged");
        assert!(
            read_batches(&setup.follower_disks[0]) == intact_bytes,
            "{path:?} of the follower is damaged"
        );
    });
}

#[test]
fn a_store_commits_after_the_scrub_finds_a_value_that_is_damaged_only_on_the_follower() {
    check_commit_after_scrub([None, Some(7)]);
}

#[test]
fn a_store_commits_after_the_scrub_finds_a_value_that_is_damaged_on_every_copy() {
    check_commit_after_scrub([Some(7), Some(7)]);
}

#[test]
fn a_store_commits_after_the_scrub_finds_a_segment_with_a_different_damaged_batch_on_each_copy() {
    check_commit_after_scrub([Some(7), Some(8)]);
}

/// Damages the header of row 1's batch on the stopped leader, and the live value of row 0 on the follower and, if
/// `is_value_lost`, on the leader.
async fn damage_one_segment_on_both_copies(is_value_lost: bool) -> Setup {
    let mut setup = Setup::start(1, CAPACITY).await;
    for (key, value_byte) in [(0, 7), (1, 8), (2, 9)] {
        setup.write_rows([key], Some(value_byte)).await;
    }
    setup.crash_leader();
    let path = setup.get_engine().get_log().get_segment_path(SegmentId::from_head_number(0));
    let bytes = setup.leader_disk.read_file(&path);
    let find_value = |byte| bytes.windows(100).position(|window| window == [byte; 100]).unwrap() as u64;
    setup.leader_disk.flip_bit(&path, find_value(8) / 4096 * 4096 + 30, 0);
    setup.follower_disks[0].flip_bit(&path, find_value(7) + 10, 0);
    if is_value_lost {
        setup.leader_disk.flip_bit(&path, find_value(7) + 20, 0);
    }
    setup
}

#[test]
fn a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_batch() {
    build_runtime().block_on(async {
        let mut setup = damage_one_segment_on_both_copies(false).await;
        setup.start_leader().await;
        setup.audit_rows(setup.get_engine()).await;
        sleep(Duration::from_secs(60)).await;
        setup.audit_follower().await;
    });
}

#[test]
fn a_damaged_leader_starts_if_a_live_value_of_the_same_segment_is_damaged_on_both_copies() {
    build_runtime().block_on(async {
        let mut setup = damage_one_segment_on_both_copies(true).await;
        setup.start_leader().await;
        setup.write_rows([0], Some(1)).await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_header() {
    build_runtime().block_on(async {
        let mut setup = damage_one_segment_on_both_copies(false).await;
        let path = setup.get_engine().get_log().get_segment_path(SegmentId::from_head_number(0));
        let offset = setup.leader_disk.read_file(&path).windows(100).position(|window| window == [7; 100]);
        setup.follower_disks[0].flip_bit(&path, offset.unwrap() as u64 / 4096 * 4096 + 30, 0);
        setup.start_leader().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_damaged_leader_starts_after_its_only_follower_has_found_a_different_damaged_batch() {
    build_runtime().block_on(async {
        let mut setup = damage_one_segment_on_both_copies(false).await;
        // For the follower's scrub.
        sleep(Duration::from_secs(60)).await;
        setup.start_leader().await;
        setup.audit_rows(setup.get_engine()).await;
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

#[test]
fn the_cleaner_repairs_a_damaged_live_value_from_a_follower() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..20, Some(7)).await;
        damage_first_value(&setup);
        // The first pass ends with the repair.
        for _ in 0..2 {
            let cleaning = setup.get_engine().clean_segments(vec![SegmentId::from_head_number(0)]);
            setup.wait_for("the cleaning", cleaning).await.unwrap();
        }
        assert!(!setup.get_engine().get_log().list_segments().contains(&SegmentId::from_head_number(0)));
        setup.wait_for_follower().await;
        setup.audit_rows(setup.get_engine()).await;
        setup.audit_follower().await;
    });
}

#[test]
fn a_leader_with_a_damaged_checkpoint_starts_from_its_copy() {
    let count_reads_of_start = |is_damaged| {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            setup.write_rows(0..100, Some(1)).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_secs(5)).await;
            setup.crash_leader();
            assert!(!setup.leader_disk.read_file("/data/index/checkpoint.copy").is_empty());
            if is_damaged {
                setup.leader_disk.flip_bit("/data/index/checkpoint", 20, 0);
            }
            let (disk, kind) = (setup.leader_disk.clone(), Some(IoKind::Read));
            let previous_count = disk.get_operation_count(kind);
            setup.start_leader().await;
            assert!(!setup.get_engine().get_status().recovery.was_rebuilt);
            disk.get_operation_count(kind) - previous_count
        })
    };
    let (intact_count, damaged_count) = (count_reads_of_start(false), count_reads_of_start(true));
    // The margin is for the reads of the damaged checkpoint.
    assert!(
        damaged_count <= intact_count + 5,
        "the start reads the whole log: {damaged_count} reads, and {intact_count} with an intact checkpoint"
    );
}

#[test]
fn a_bad_sector_after_the_first_batch_of_a_segment_is_repaired() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(0..40, Some(7)).await;
        sleep(Duration::from_secs(5)).await;
        let path = setup.get_engine().get_log().get_segment_path(SegmentId::from_head_number(2));
        let offset =
            setup.leader_disk.read_file(&path).windows(100).rposition(|bytes| bytes == [7; 100]).unwrap();
        setup.leader_disk.make_block_unreadable(path, offset as u64);
        setup.audit_rows(setup.get_engine()).await;
    });
}

/// No repair rewrites that block, because it belongs to no batch.
#[test]
fn a_bad_sector_after_the_last_batch_of_a_segment_does_not_stop_a_file_set() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        // The second value does not fit into the rest of its segment.
        for key in [b"a", b"b", b"c"] {
            let xid = Xid { global_transaction_id: key.into(), ..Xid::default() };
            let request = build_execute(xid, vec![build_put(key, &[7; 18_000])], Completion::Commit);
            setup.get_engine().handle_durably(request, &"client".into()).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        let log = setup.get_engine().get_log();
        let find_unused_block = |segment| {
            let (mut reader, mut end_offset) = (log.open_reader(segment).unwrap(), 0);
            while let Some(batch) = reader.read_next_batch().ok()? {
                end_offset += batch.bytes.len();
            }
            (end_offset < reader.get_file_length()).then_some((segment, end_offset as u64))
        };
        let (segment, offset) = log.list_segments().into_iter().find_map(find_unused_block).unwrap();
        setup.leader_disk.make_block_unreadable(log.get_segment_path(segment), offset);
        setup.restart_follower_on(0, SimulatedDisk::new(3));
        setup.write_rows([80], Some(7)).await;
        sleep(Duration::from_secs(5)).await;
        setup.wait_for_follower().await;
        let path = setup.get_engine().get_log().get_segment_path(segment);
        assert!(
            setup.follower_disks[0]
                .read_file(&path)
                .starts_with(&setup.leader_disk.read_file(&path)[..offset as usize])
        );
    });
}

/// A leader and one follower, with sealed segments, tables, a tail after the checkpoint, and unused space.
async fn start_store_with_every_kind_of_file() -> Setup {
    let mut setup = start_idle_store(1).await;
    setup.write_rows(0..10, Some(1)).await;
    setup.get_engine().clean_segments(vec![SegmentId::from_head_number(1)]).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    setup.write_rows(10..14, Some(1)).await;
    sleep(Duration::from_secs(5)).await;
    setup
}

/// Makes one block of the follower or the leader unreadable, restarts that process, and uses the store.
fn restart_with_bad_sector(is_follower: bool, path: &Path, offset: u64) {
    build_runtime().block_on(async {
        let mut setup = start_store_with_every_kind_of_file().await;
        if is_follower {
            setup.follower_disks[0].make_block_unreadable(path, offset);
            setup.stop_follower(0);
            setup.start_follower(0);
        } else {
            setup.leader_disk.make_block_unreadable(path, offset);
            setup.crash_leader();
            setup.start_leader().await;
        }
        sleep(Duration::from_secs(100)).await;
        setup.audit_rows(setup.get_engine()).await;
        setup.write_rows(14..20, Some(2)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        setup.wait_for_follower().await;
    });
}

#[test]
fn a_store_recovers_from_a_bad_sector_in_any_block() {
    for is_follower in [false, true] {
        let blocks = build_runtime().block_on(async {
            let setup = start_store_with_every_kind_of_file().await;
            let disk = if is_follower { &setup.follower_disks[0] } else { &setup.leader_disk };
            let mut blocks = Vec::new();
            for path in ["/data/log", "/data/index"].map(|directory| disk.list_files(directory)).concat() {
                let offsets = (0..disk.read_file(&path).len() as u64).step_by(4096);
                blocks.extend(offsets.map(|offset| (path.clone(), offset)));
            }
            blocks
        });
        assert!(blocks.len() > 40, "{blocks:?}");
        for (path, offset) in blocks {
            println!("is_follower: {is_follower}, {path:?} at offset {offset}");
            restart_with_bad_sector(is_follower, &path, offset);
        }
    }
}

#[test]
fn a_bad_sector_in_the_only_header_of_a_sealed_segment_is_repaired() {
    restart_with_bad_sector(false, Path::new("/data/log/sealed-000000000000.segment"), 0);
}

#[test]
fn the_only_follower_is_repaired_after_damage_to_its_last_batch() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows([1], Some(1)).await;
        setup.stop_follower(0);
        let log = setup.get_engine().get_log();
        let batch = log.get_tip().last_batch;
        setup.follower_disks[0].flip_bit(log.get_segment_path(batch.segment), batch.offset.into(), 0);
        setup.start_follower(0);
        setup.write_rows([2], Some(1)).await;
        setup.audit_follower().await;
    });
}
