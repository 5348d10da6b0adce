//! Mirrors that return after damage, a discard or a drop.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_log::{LogTip, batch::BATCH_HEADER_SIZE};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_replication::protocol::MirrorPhase;
use xalog_simulation::DATA_DIRECTORY;

use crate::mirror_setup::{
    CAPACITY, Setup, add_mirror, build_options, drop_mirror, start_idle_store, start_with_outdated_mirror,
};

/// Stops the first mirror before a marker follows the commit, and returns its tip.
pub async fn commit_and_stop_mirror(setup: &mut Setup) -> LogTip {
    setup.write_rows([0], Some(1)).await;
    let tip = setup.get_mirror_status(0).tip.unwrap();
    setup.stop_mirror(0);
    tip
}

pub fn damage_last_batch(setup: &Setup, tip: LogTip, offset_in_batch: usize) {
    let path = setup.get_engine().get_log().get_segment_path(tip.last_batch.segment);
    setup.mirror_disks[0].flip_bit(path, u64::from(tip.last_batch.offset) + offset_in_batch as u64, 0);
}

/// An image from during the write of that batch has the same bytes.
#[test]
fn the_only_mirror_needs_a_decision_after_damage_to_its_last_batch() {
    for (offset_in_batch, restarts_node) in
        [(0, false), (BATCH_HEADER_SIZE, false), (0, true), (BATCH_HEADER_SIZE, true)]
    {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let tip = commit_and_stop_mirror(&mut setup).await;
            damage_last_batch(&setup, tip, offset_in_batch);
            // The node writes the marker that proves the confirmation.
            sleep(Duration::from_secs(1)).await;
            setup.start_mirror(0);
            assert!(setup.get_mirror_status(0).tip.unwrap() < tip);
            if restarts_node {
                setup.crash_node();
                setup.start_node_without_first_mirror(true).await;
            } else {
                setup.wait_until("the refusal", || setup.needs_decision()).await;
                drop_mirror(setup.get_node(), 0, true).await.unwrap();
                setup.wait_until("the drop", || setup.get_node().list_mirrors().is_empty()).await;
            }
            add_mirror(setup.get_node(), 0).await;
            setup.wait_for_mirror().await;
            setup.write_rows([1], Some(1)).await;
            setup.audit_mirror().await;
        });
    }
}

#[test]
fn a_mirror_whose_only_batch_is_damaged_is_not_admitted() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        let tip = setup.get_mirror_status(0).tip.unwrap();
        setup.crash_node();
        setup.stop_mirror(0);
        damage_last_batch(&setup, tip, 0);
        setup.start_mirror(0);
        assert!(!setup.get_mirror_status(0).is_admitted);
        setup.start_node_without_first_mirror(true).await;
        setup.restart_mirror_on(0, SimulatedDisk::new(3));
        add_mirror(setup.get_node(), 0).await;
        setup.wait_for_mirror().await;
        setup.write_rows([0], Some(1)).await;
        setup.audit_mirror().await;
    });
}

#[test]
fn a_rolled_back_mirror_with_a_torn_tail_needs_a_decision() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        let tip = commit_and_stop_mirror(&mut setup).await;
        let image = setup.mirror_disks[0].fork(1);
        setup.start_mirror(0);
        commit_and_stop_mirror(&mut setup).await;
        setup.mirror_disks[0] = image;
        damage_last_batch(&setup, tip, BATCH_HEADER_SIZE);
        setup.start_mirror(0);
        setup.wait_until("the refusal", || setup.needs_decision()).await;
    });
}

#[test]
fn a_snapshot_from_before_a_restart_with_damage_does_not_restore_the_admission() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.network.state.lock().file_delay = Duration::from_millis(100);
        setup.network.state.lock().transfer_count = 0;
        setup.write_rows([1], Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        setup.wait_until("the transfer", || setup.network.state.lock().transfer_count > 0).await;
        setup.network.state.lock().file_delay = Duration::ZERO;
        let confirmed_tip = commit_and_stop_mirror(&mut setup).await;
        setup.mirror_disks[0].flip_bit(Path::new(DATA_DIRECTORY).join("log/manifest"), 0, 0);
        setup.start_mirror(0);
        sleep(Duration::from_millis(150)).await;
        let status = setup.get_mirror_status(0);
        assert!(
            !status.is_admitted || status.tip >= Some(confirmed_tip),
            "{status:?} lacks {confirmed_tip:?}"
        );
        setup.write_rows([2], Some(1)).await;
        setup.audit_mirror().await;
    });
}

#[test]
fn an_emptied_mirror_waits_for_the_one_that_has_discarded_its_copy() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_mirror().await;
        setup.network.state.lock().file_delay = Duration::from_secs(2);
        setup.start_mirror(0);
        setup.wait_until("the discard", || setup.get_mirror_status(0).tip.is_none()).await;
        setup.stop_mirror(1);
        setup.mirror_disks[1] = SimulatedDisk::new(3);
        setup.start_mirror(1);
        setup
            .wait_until("the admission", || setup.needs_decision() || setup.get_mirror_status(1).is_admitted)
            .await;
        assert!(!setup.needs_decision(), "{:?}", setup.get_node().list_mirrors());
        assert_eq!(setup.get_node().list_mirrors()[0].phase, MirrorPhase::Counting);
    });
}

#[test]
fn a_node_starts_after_a_new_mirror_has_discarded_its_copy() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_mirror().await;
        drop_mirror(setup.get_node(), 0, false).await.unwrap();
        setup.wait_until("the drop", || setup.get_node().list_mirrors().len() == 1).await;
        setup.network.state.lock().file_delay = Duration::from_secs(1);
        setup.start_mirror(0);
        add_mirror(setup.get_node(), 0).await;
        setup.wait_until("the discard", || setup.get_mirror_status(0).tip.is_none()).await;
        setup.crash_node();
        setup.start_node().await;
        setup.wait_for_mirror().await;
        setup.audit_mirror().await;
    });
}

#[test]
fn a_mirror_that_promised_an_aborted_startup_is_added_again() {
    for restarts_node in [false, true] {
        build_runtime().block_on(async {
            let mut setup = Setup::start(2, CAPACITY).await;
            setup.write_rows([0], Some(1)).await;
            setup.wait_until("the admission", || setup.get_mirror_status(1).is_admitted).await;
            setup.crash_node();
            let network = setup.network.clone();
            network.state.lock().lost_promise_index = Some(1);
            if restarts_node {
                let node = setup.create_node();
                assert!(
                    timeout(Duration::from_secs(5), node.open_engine(build_options(), Arc::default()))
                        .await
                        .is_err()
                );
                setup.node_disk.lose_power();
                setup.stop_mirror(0);
            }
            let node = setup.create_node();
            let drop_first_mirror = async {
                sleep(Duration::from_secs(5)).await;
                network.state.lock().mirrors.remove(&0);
                network.state.lock().lost_promise_index = None;
                sleep(Duration::from_secs(5)).await;
                drop_mirror(&node, 0, false).await.unwrap();
            };
            tokio::join!(setup.open_engine(node.clone()), drop_first_mirror);
            setup.wait_until("the drop", || node.list_mirrors().len() == 1).await;
            setup.stop_mirror(0);
            setup.start_mirror(0);
            add_mirror(&node, 0).await;
            setup.wait_for_mirror().await;
            setup.audit_mirror().await;
        });
    }
}
