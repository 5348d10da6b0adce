//! Followers that count although they have damaged batches, and request their repair.

use std::{path::PathBuf, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_log::SegmentId;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{Completion, Xid};
use xalog_replication::{
    control::{MemberPhase, MemberRole},
    protocol::{ControlRequest, Link},
};
use xalog_simulation::requests::{build_execute, build_put};

use super::fixture::{CAPACITY, LEADER_ADDRESS, Setup};

/// Includes a follower's first scrub, and its first repeated request.
const SCRUB_DURATION: Duration = Duration::from_secs(60);

/// A segment from before the checkpoint, in which the values of rows 0, 1 and 2 repeat the bytes 7, 8 and 9.
struct Segment {
    path: PathBuf,
    intact_bytes: Vec<u8>,
}

impl Segment {
    fn read_from_leader(setup: &Setup, segment: SegmentId) -> Self {
        let path = setup.get_engine().get_log().get_segment_path(segment);
        Self { intact_bytes: setup.leader_disk.read_file(&path), path }
    }

    fn find_value(&self, value_byte: u8) -> usize {
        self.intact_bytes.windows(100).position(|bytes| bytes == [value_byte; 100]).unwrap() + 10
    }

    fn damage_value(&self, disk: &SimulatedDisk, value_byte: u8) {
        disk.flip_bit(&self.path, self.find_value(value_byte) as u64, 0);
    }

    fn damage_header(&self, disk: &SimulatedDisk, value_byte: u8) {
        disk.flip_bit(&self.path, self.find_value(value_byte) as u64 / 4096 * 4096 + 30, 0);
    }

    fn is_value_intact(&self, disk: &SimulatedDisk, value_byte: u8) -> bool {
        disk.read_file(&self.path)[self.find_value(value_byte)] == value_byte
    }
}

/// Returns after every member's first scrub. In a sealed segment the three values share a batch.
async fn start_store(follower_count: usize, is_sealed: bool) -> (Setup, Segment) {
    let mut setup = Setup::start(follower_count, CAPACITY).await;
    for (key, value_byte) in [(0, 7), (1, 8), (2, 9)] {
        setup.write_rows([key], Some(value_byte)).await;
    }
    setup.write_rows(3..60, Some(1)).await;
    setup.get_engine().write_checkpoint().await.unwrap();
    let mut segment = SegmentId::from_head_number(0);
    if is_sealed {
        assert_eq!(setup.get_engine().clean_segments(vec![segment]).await.unwrap(), []);
        segment = SegmentId::from_sealed_number(0);
    }
    sleep(SCRUB_DURATION).await;
    let segment = Segment::read_from_leader(&setup, segment);
    (setup, segment)
}

/// Restarts the first follower, and commits once a second around its scrub. Fails if it loses its recovered state.
async fn scrub_follower(setup: &mut Setup) {
    setup.start_follower(0);
    setup.wait_until("the recovery", || setup.get_follower_report(0).is_recovered).await;
    for step in 0..SCRUB_DURATION.as_millis() / 20 {
        sleep(Duration::from_millis(20)).await;
        assert!(setup.get_follower_report(0).is_recovered);
        if step % 50 == 0 && (25..45).contains(&(step / 50)) {
            setup.write_rows([100], None).await;
        }
    }
}

fn assert_damage_is_reported(setup: &Setup) {
    let follower = &setup.list_followers()[0];
    assert_eq!(follower.phase(), MemberPhase::Counting);
    assert!(follower.last_error().contains("damaged"), "{follower:?}");
    assert_eq!(setup.get_follower_report(0).damaged_segment_count, 1);
}

#[test]
fn a_follower_stays_recovered_while_a_transfer_beside_commits_repairs_it() {
    for (is_sealed, damages_header) in [(false, false), (false, true), (true, false), (true, true)] {
        build_runtime().block_on(async {
            let (mut setup, segment) = start_store(1, is_sealed).await;
            segment.damage_value(&setup.follower_disks[0], 7);
            if damages_header {
                segment.damage_header(&setup.follower_disks[0], 7);
            }
            // The follower's log is then ahead of each transfer that runs beside the appends.
            setup.network.lock().file_delay = Duration::from_millis(1500);
            scrub_follower(&mut setup).await;
            assert!(segment.is_value_intact(&setup.follower_disks[0], 7));
            assert_eq!(setup.get_follower_report(0).damaged_segment_count, 0);
            setup.wait_for_follower().await;
            setup.audit_follower().await;
        });
    }
}

#[test]
fn a_batch_that_is_damaged_on_every_copy_is_reported_and_stops_no_checkpoint() {
    for damage_batch in [Segment::damage_value, Segment::damage_header] {
        build_runtime().block_on(async {
            let (mut setup, segment) = start_store(1, false).await;
            damage_batch(&segment, &setup.leader_disk, 7);
            damage_batch(&segment, &setup.follower_disks[0], 7);
            scrub_follower(&mut setup).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            let read_checkpoint = |disk: &SimulatedDisk| disk.read_file("/data/index/checkpoint");
            let has_checkpoint =
                || read_checkpoint(&setup.leader_disk) == read_checkpoint(&setup.follower_disks[0]);
            setup.wait_until("the checkpoint", has_checkpoint).await;
            assert_damage_is_reported(&setup);
        });
    }
}

#[test]
fn a_value_that_is_damaged_on_every_copy_stops_no_repair_of_a_later_batch() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(1, false).await;
        [7, 8].into_iter().for_each(|value_byte| segment.damage_value(&setup.leader_disk, value_byte));
        [7, 9].into_iter().for_each(|value_byte| segment.damage_value(&setup.follower_disks[0], value_byte));
        scrub_follower(&mut setup).await;
        assert!(segment.is_value_intact(&setup.leader_disk, 8));
        assert!(segment.is_value_intact(&setup.follower_disks[0], 9));
        assert_damage_is_reported(&setup);

        setup.write_rows([0], Some(1)).await;
        assert_eq!(
            setup.get_engine().clean_segments(vec![SegmentId::from_head_number(0)]).await.unwrap(),
            []
        );
        setup.wait_for_follower().await;
        assert_eq!(setup.get_follower_report(0).damaged_segment_count, 0);
        setup.audit_follower().await;
    });
}

#[test]
fn a_damaged_batch_does_not_replace_one_that_has_the_only_intact_copy_of_a_value() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(1, true).await;
        segment.damage_value(&setup.leader_disk, 7);
        segment.damage_value(&setup.follower_disks[0], 8);
        scrub_follower(&mut setup).await;
        assert!(segment.is_value_intact(&setup.leader_disk, 8));
        assert!(segment.is_value_intact(&setup.follower_disks[0], 7));
        assert_damage_is_reported(&setup);
    });
}

#[test]
fn two_damaged_voters_elect_a_leader_and_are_repaired_when_the_only_intact_copy_returns() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(2, false).await;
        setup.stop_follower(1);
        // Until the demotion, after which either of the others may restart.
        sleep(Duration::from_secs(10)).await;
        segment.damage_value(&setup.leader_disk, 7);
        segment.damage_value(&setup.follower_disks[0], 7);
        scrub_follower(&mut setup).await;
        setup.crash_leader();
        setup.start_leader().await;
        setup.write_rows(60..70, Some(1)).await;
        sleep(SCRUB_DURATION).await;
        assert_damage_is_reported(&setup);
        assert_eq!(setup.get_engine().get_status().damaged_segment_count, 1);

        setup.start_follower(1);
        let is_repaired = || {
            assert!(segment.is_value_intact(&setup.follower_disks[1], 7));
            segment.is_value_intact(&setup.follower_disks[0], 7)
        };
        setup.wait_until("the repair", is_repaired).await;
        assert!(segment.is_value_intact(&setup.leader_disk, 7));
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

#[test]
fn damage_after_the_checkpoint_ends_the_recovered_state_only_if_it_stops_a_replay() {
    for damages_header in [false, true] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(1, CAPACITY).await;
            setup.write_rows(0..2, Some(7)).await;
            setup.crash_leader();
            let damage_batch = if damages_header { Segment::damage_header } else { Segment::damage_value };
            let segment = Segment::read_from_leader(&setup, SegmentId::from_head_number(0));
            damage_batch(&segment, &setup.follower_disks[0], 7);
            sleep(SCRUB_DURATION).await;
            assert_eq!(setup.open_follower_copy().is_err(), damages_header);
            assert_eq!(setup.get_follower_report(0).is_recovered, !damages_header);
        });
    }
}

/// Its log is the latest, so it wins every election, but it cannot send that batch.
#[test]
fn a_damaged_batch_that_no_follower_has_received_is_discarded() {
    for follower_count in [1, 2] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(follower_count, CAPACITY).await;
            setup.write_rows([0], Some(1)).await;
            (0..follower_count).for_each(|index| setup.stop_follower(index));
            for key in [b"a", b"b"] {
                let xid = Xid { global_transaction_id: key.into(), ..Xid::default() };
                let request = build_execute(xid, vec![build_put(key, &[7; 200])], Completion::Commit);
                let client = "client".into();
                let commit = setup.get_engine().handle_durably(request, &client);
                assert!(timeout(Duration::from_millis(10), commit).await.is_err());
            }
            setup.crash_leader();
            let last_segment = setup.get_engine().get_log().get_tip().last_batch.segment;
            Segment::read_from_leader(&setup, last_segment).damage_value(&setup.leader_disk, 7);
            setup.start_leader_process(follower_count);
            sleep(SCRUB_DURATION).await;
            (0..follower_count).for_each(|index| setup.start_follower(index));
            let has_recovered = || {
                setup.get_member(LEADER_ADDRESS).get_report().role == MemberRole::Leader
                    && setup.has_follower_caught_up()
            };
            setup.wait_until("the recovery", has_recovered).await;
            setup.audit_follower().await;
        });
    }
}

#[test]
fn a_damaged_batch_that_a_stopped_follower_may_have_is_kept() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(2, CAPACITY).await;
        setup.stop_follower(0);
        setup.write_rows(0..2, Some(7)).await;
        let segment = Segment::read_from_leader(&setup, SegmentId::from_head_number(0));
        // Until the demotion.
        sleep(Duration::from_secs(10)).await;
        setup.crash_leader();
        setup.start_leader().await;
        setup.stop_follower(1);
        segment.damage_value(&setup.leader_disk, 7);
        setup.start_follower(0);
        setup.wait_until("the failure", || setup.list_followers()[0].last_error().contains("damaged")).await;
        sleep(SCRUB_DURATION).await;
        assert!(!segment.is_value_intact(&setup.leader_disk, 7));
        assert!(setup.get_member(LEADER_ADDRESS).get_report().is_recovered);
        setup.start_follower(1);
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

#[test]
fn an_empty_member_catches_up_past_a_batch_that_is_damaged_on_every_copy() {
    for (is_sealed, damages_header) in [(false, false), (false, true), (true, false)] {
        build_runtime().block_on(async {
            let (mut setup, segment) = start_store(2, is_sealed).await;
            let damage_batch = if damages_header { Segment::damage_header } else { Segment::damage_value };
            damage_batch(&segment, &setup.leader_disk, 7);
            damage_batch(&segment, &setup.follower_disks[1], 7);
            setup.restart_follower_on(0, SimulatedDisk::new(3));
            setup.wait_until("the recovery", || setup.get_follower_report(0).has_caught_up).await;
            assert_eq!(setup.get_follower_report(0).damaged_segment_count, 1);
            assert_eq!(
                setup.follower_disks[0].read_file(&segment.path),
                setup.leader_disk.read_file(&segment.path)
            );
        });
    }
}

#[test]
fn an_empty_member_refuses_a_damaged_batch_while_the_member_with_the_intact_one_is_stopped() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(2, false).await;
        setup.stop_follower(1);
        segment.damage_value(&setup.leader_disk, 7);
        segment.damage_value(&setup.follower_disks[0], 7);
        setup.start_spare(SimulatedDisk::new(3)).await;
        setup.add_follower(2).await;
        sleep(SCRUB_DURATION).await;
        assert!(!setup.follower_disks[2].list_files("/data").contains(&segment.path));
        setup.start_follower(1);
        setup.wait_until("the recovery", || setup.get_follower_report(2).has_caught_up).await;
        assert!(segment.is_value_intact(&setup.follower_disks[2], 7));
    });
}

#[test]
fn one_request_cleans_a_dead_value_that_is_damaged_with_its_checksum_on_every_copy() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(1, false).await;
        setup.write_rows([0], Some(1)).await;
        for disk in [&setup.leader_disk, &setup.follower_disks[0]] {
            segment.damage_value(disk, 7);
            disk.flip_bit(&segment.path, segment.find_value(7) as u64 - 11, 0);
        }
        assert_eq!(
            setup.get_engine().clean_segments(vec![SegmentId::from_head_number(0)]).await.unwrap(),
            []
        );
    });
}

#[test]
fn a_member_remembers_its_damage_through_changes_of_its_role() {
    build_runtime().block_on(async {
        let (mut setup, segment) = start_store(1, false).await;
        segment.damage_value(&setup.leader_disk, 7);
        segment.damage_value(&setup.follower_disks[0], 7);
        scrub_follower(&mut setup).await;
        let link = Link::new(setup.get_member(LEADER_ADDRESS).create_peer(), 0);
        link.run_command(ControlRequest::TransferLeadership("0".into())).await.unwrap();
        // Its priority returns the leadership before any scrub.
        setup.wait_for_leadership().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(setup.get_follower_report(0).damaged_segment_count, 1);
        assert_eq!(setup.get_engine().get_status().damaged_segment_count, 1);
    });
}

#[test]
fn a_table_that_is_damaged_before_its_transfer_reaches_no_follower() {
    for needs_catch_up in [false, true] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(1, 4 * CAPACITY).await;
            sleep(SCRUB_DURATION).await;
            let old_image = setup.follower_disks[0].fork(5);
            setup.network.lock().file_delay = Duration::from_secs(5);
            setup.write_rows(0..60, Some(1)).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            let mut paths = setup.leader_disk.list_files("/data/index");
            paths.retain(|path| path.extension().is_some_and(|extension| extension == "table"));
            paths.iter().for_each(|path| setup.leader_disk.flip_bit(path, 10, 0));
            let damaged_tables = Vec::from_iter(paths.iter().map(|path| setup.leader_disk.read_file(path)));
            setup.network.lock().file_delay = Duration::ZERO;
            if needs_catch_up {
                setup.restart_follower_on(0, old_image);
            }
            sleep(Duration::from_secs(20)).await;
            let paths = setup.follower_disks[0].list_files("/data/index");
            assert!(paths.contains(&"/data/index/checkpoint".into()));
            assert!(
                paths.iter().all(|path| !damaged_tables.contains(&setup.follower_disks[0].read_file(path)))
            );
            setup.wait_for_follower().await;
            setup.audit_follower().await;
        });
    }
}
