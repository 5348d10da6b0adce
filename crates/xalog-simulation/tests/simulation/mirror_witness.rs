//! Evidence that a node must keep during a repair, or obtain from a mirror that it has dropped.

use std::time::Duration;

use tokio::time::sleep;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_replication::protocol::MirrorPhase;

use crate::mirror_setup::{START_TIMEOUT, Setup, add_mirror, drop_mirror, start_idle_store, try_start};

const MANIFEST_PATH: &str = "/data/log/manifest";

#[test]
fn a_mirror_that_is_rolled_back_during_its_repair_is_no_witness() {
    // Without any downtime, no call of the session fails.
    for (is_promise_lost, downtime_ms) in [(true, 1000), (false, 1000), (false, 0)] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let image = setup.mirror_disks[0].fork(1);
            setup.write_rows([1], Some(1)).await;
            setup.stop_mirror(0);
            setup.mirror_disks[0].flip_bit(MANIFEST_PATH, 0, 0);
            setup.network.state.lock().lost_promise_index = is_promise_lost.then_some(0);
            setup.network.state.lock().file_delay = Duration::from_secs(10);
            setup.start_mirror(0);
            sleep(Duration::from_secs(5)).await;

            setup.stop_mirror(0);
            if downtime_ms > 0 {
                sleep(Duration::from_millis(downtime_ms)).await;
            }
            setup.restart_mirror_on(0, image);
            setup.network.state.lock().lost_promise_index = None;
            setup.network.state.lock().file_delay = Duration::ZERO;
            sleep(START_TIMEOUT).await;
            assert!(setup.needs_decision(), "{:?}", setup.get_node().list_mirrors());
        });
    }
}

/// The mirror stays admitted while it lags, so a successor could have started from it.
#[test]
fn a_snapshot_does_not_hide_a_rollback_during_its_transfer() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        let image = setup.mirror_disks[0].fork(1);
        setup.write_rows([1], Some(1)).await;
        sleep(Duration::from_secs(1)).await;
        setup.stop_mirror(0);
        setup.write_rows(0..40, Some(2)).await;
        setup.stop_mirror(1);
        setup.network.state.lock().file_delay = Duration::from_secs(10);
        setup.start_mirror(0);
        sleep(Duration::from_secs(5)).await;

        setup.restart_mirror_on(0, image);
        setup.network.state.lock().file_delay = Duration::ZERO;
        sleep(START_TIMEOUT).await;
        let mirrors = setup.get_node().list_mirrors();
        assert_eq!(mirrors[0].phase, MirrorPhase::Unreachable, "{mirrors:?}");
    });
}

#[test]
fn a_former_mirror_shows_an_old_disk_although_it_is_damaged_or_dropped_again() {
    for is_damaged in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let remove_mirror = async |setup: &Setup| {
                drop_mirror(setup.get_node(), 0, true).await.unwrap();
                setup.wait_until("the notification", || !setup.get_mirror_status(0).has_joined()).await;
            };
            remove_mirror(&setup).await;
            let image = setup.node_disk.fork(1);
            // The directory has a new ID.
            setup.restart_mirror_on(0, SimulatedDisk::new(3));
            add_mirror(setup.get_node(), 0).await;
            setup.wait_for_mirror().await;
            setup.write_rows([0], Some(1)).await;
            if is_damaged {
                setup.stop_mirror(0);
                setup.mirror_disks[0].flip_bit("/data/log/identity", 0, 0);
                setup.start_mirror(0);
            } else {
                remove_mirror(&setup).await;
            }
            setup.crash_node();
            image.crash_process();
            setup.node_disk = image;
            let result = try_start(&setup.create_node_with_mirrors(0..0)).await.unwrap();
            let error = result.expect_err("an old disk serves alone");
            assert!(error.to_string().contains("is older than"), "{error}");
        });
    }
}

/// The node has crashed. Only the first mirror, which it is dropping, has its last records.
async fn crash_during_drop() -> Setup {
    let mut setup = start_idle_store(2).await;
    setup.stop_mirror(1);
    setup.write_rows(0..3, Some(1)).await;
    drop_mirror(setup.get_node(), 0, false).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(setup.get_node().list_mirrors()[0].phase, MirrorPhase::Dropping);
    setup.crash_node();
    setup.start_mirror(1);
    setup
}

#[test]
fn a_node_restarts_without_a_decision_while_a_drop_is_pending() {
    build_runtime().block_on(async {
        let mut setup = crash_during_drop().await;
        setup.open_engine(setup.create_node_with_mirrors(1..2)).await;
        assert_eq!(setup.get_mirror_status(0).promised_epoch, setup.get_engine().get_log().get_incarnation());
        setup.audit_rows(setup.get_engine()).await;
        setup.wait_until("the notification", || !setup.get_mirror_status(0).has_joined()).await;
        assert_eq!(setup.get_node().list_mirrors().len(), 1);
    });
}

/// The other mirror's directory may have been promoted. That node needs only the dropping mirror, which this one
/// would not ask again.
#[test]
fn a_dropping_mirror_is_no_witness_without_a_remaining_member() {
    build_runtime().block_on(async {
        let mut setup = crash_during_drop().await;
        setup.restart_mirror_on(1, SimulatedDisk::new(3));
        let node = setup.create_node_with_mirrors(1..2);
        let drop_empty_mirror = async {
            sleep(START_TIMEOUT / 2).await;
            drop_mirror(&node, 1, false).await
        };
        let (start_result, drop_result) = tokio::join!(try_start(&node), drop_empty_mirror);
        assert!(start_result.is_none(), "the node serves alone without an accepted risk: {start_result:?}");
        let error = drop_result.unwrap_err();
        assert!(error.to_string().contains("risks a split brain"), "{error}");
    });
}

#[test]
fn a_dropping_mirror_that_has_promised_a_successor_is_no_witness() {
    build_runtime().block_on(async {
        let mut setup = crash_during_drop().await;
        let image = setup.mirror_disks[1].fork(1);
        let old_node_disk = std::mem::replace(&mut setup.node_disk, SimulatedDisk::new(3));
        setup.start_node().await;
        setup.write_rows([0], Some(2)).await;
        setup.crash_node();

        setup.restart_mirror_on(1, image);
        setup.node_disk = old_node_disk;
        let node = setup.create_node_with_mirrors(1..2);
        assert!(try_start(&node).await.is_none(), "a replaced node does not wait");
        assert!(drop_mirror(&node, 1, false).await.is_err());
    });
}

#[test]
fn a_newer_disk_keeps_its_last_batches_after_a_start_on_older_disks() {
    for is_damaged in [false, true] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let (node_image, mirror_image) = (setup.node_disk.fork(1), setup.mirror_disks[0].fork(1));
            setup.write_rows([1], Some(1)).await;
            // No marker follows the commit.
            setup.crash_node();
            node_image.crash_process();
            let newer_disk = std::mem::replace(&mut setup.node_disk, node_image);
            setup.restart_mirror_on(0, mirror_image);
            setup.start_node().await;
            setup.crash_node();

            if is_damaged {
                newer_disk.flip_bit(MANIFEST_PATH, 0, 0);
            }
            setup.node_disk = newer_disk;
            let result = try_start(&setup.create_node()).await.unwrap();
            let error = result.expect_err("the newer disk has discarded an acknowledged row");
            assert!(error.to_string().contains("may have been acknowledged"), "{error}");
        });
    }
}

/// The promise of the new membership reaches the restarted process before the next heartbeat does.
#[test]
fn a_checkpoint_does_not_hide_a_rollback_during_a_change_of_the_membership() {
    for delay_ms in (0..1000).step_by(100) {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let image = setup.mirror_disks[0].fork(1);
            setup.write_rows([1], Some(1)).await;
            setup.mirror_disks.push(SimulatedDisk::new(3));
            setup.start_mirror(1);
            sleep(Duration::from_secs(3)).await;
            setup.get_engine().write_checkpoint().await.unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
            setup.restart_mirror_on(0, image);
            add_mirror(setup.get_node(), 1).await;
            sleep(START_TIMEOUT).await;
            let phase = setup.get_node().list_mirrors()[0].phase;
            assert_ne!(phase, MirrorPhase::Counting, "a rolled-back mirror counts without a witness");
        });
    }
}
