//! Mirrors whose volumes are too small for two copies of the store, or whose snapshots are late.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xalog_platform::{simulated_disk::Fault, simulated_scheduler::build_runtime};

use crate::mirror_setup::{CAPACITY, DEADLOCK_TIMEOUT, Setup, count_rows, start_with_outdated_mirror};

/// Mirrors at over 72% of their capacity, on which every segment has a dead value.
async fn start_fragmented_store(mirror_count: usize) -> Setup {
    let mut setup = Setup::start(mirror_count, CAPACITY).await;
    setup.write_rows(0..count_rows(72), Some(1)).await;
    setup.write_rows((0..count_rows(72)).step_by(4), None).await;
    setup
}

/// Another process fills the volume of the first mirror while the cleaner runs.
async fn check_copy_survives_full_volume(setup: &Setup) {
    setup.mirror_disks[0].take_free_space();
    let free_space = async {
        let get_error = || setup.get_node().list_mirrors().remove(0).last_error.unwrap_or_default();
        setup.wait_until("the report", || get_error().contains("free space on that volume")).await;
        sleep(Duration::from_secs(60)).await;
        setup.audit_mirror().await;
        setup.mirror_disks[0].set_capacity(CAPACITY);
    };
    tokio::join!(setup.clean_log(), free_space);
    setup.wait_for_mirror().await;
    assert_eq!(setup.count_discards(), 0);
}

#[test]
fn a_mirror_with_late_snapshots_delays_the_node_and_never_fills_its_volume() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 1 << 20).await;
        setup.network.state.lock().file_delay = Duration::from_secs(1);
        // Four times the mirror's capacity, of which 70 KB stay live.
        for number in 0..600 {
            setup.write_rows([number % 10], Some(7)).await;
            if number % 10 == 0 {
                setup.clean_log().await;
            }
        }
    });
}

#[test]
fn the_only_mirror_stays_complete_while_the_whole_store_is_cleaned() {
    build_runtime().block_on(async {
        let mut setup = start_fragmented_store(1).await;
        setup.network.state.lock().file_delay = Duration::from_millis(200);
        let engine = setup.get_engine().clone();
        let cleaning = tokio::spawn(async move { timeout(DEADLOCK_TIMEOUT, engine.clean_log()).await });
        while !cleaning.is_finished() {
            setup.write_rows([1], Some(setup.branch_count as u8)).await;
            setup.audit_mirror().await;
            sleep(Duration::from_secs(2)).await;
        }
        cleaning.await.unwrap().unwrap().unwrap();
        setup.wait_for_mirror().await;
        setup.audit_mirror().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_cleaner_waits_for_the_only_mirror_while_it_is_down() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        setup.stop_mirror(0);
        let restart_mirror = async {
            sleep(Duration::from_secs(60)).await;
            setup.start_mirror(0);
        };
        tokio::join!(setup.clean_log(), restart_mirror);
        setup.wait_for_mirror().await;
        setup.audit_mirror().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_only_mirror_keeps_its_copy_when_another_process_fills_its_volume() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        sleep(Duration::from_secs(5)).await;
        check_copy_survives_full_volume(&setup).await;
    });
}

#[test]
fn an_outdated_mirror_is_complete_or_refuses_promotion_after_each_power_loss() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_mirror().await;
        let (image, mut refusal_count) = (setup.mirror_disks[0].fork(0), 0);
        // Every operation up to the first deletions, and every seventh of the transfer.
        for skip_count in (0..20).chain((20..).step_by(7)) {
            let disk = image.fork(skip_count);
            setup.mirror_disks[0] = disk.clone();
            disk.set_capacity(CAPACITY);
            setup.start_mirror(0);
            let crash_count = disk.get_crash_count();
            disk.schedule_fault(Fault::crash_after(skip_count));
            let has_crashed = || disk.get_crash_count() > crash_count;
            setup.wait_until("the crash", || has_crashed() || setup.has_mirror_caught_up()).await;
            if !has_crashed() {
                break;
            }
            setup.stop_mirror(0);
            // Opening the engine fails if a segment is missing.
            match setup.promote_copy() {
                Ok(engine) => engine.close().await,
                Err(error) => {
                    refusal_count += usize::from(error.to_string().contains("the copy is incomplete"))
                }
            }
            setup.start_mirror(0);
            setup.wait_for_mirror().await;
            setup.audit_mirror().await;
            setup.stop_mirror(0);
            setup.wait_until("the disconnection", || !setup.has_mirror_caught_up()).await;
        }
        assert!(refusal_count > 10, "only {refusal_count} crashes interrupted the replacement");
    });
}

#[test]
fn a_late_duplicate_of_a_discard_has_no_effect() {
    build_runtime().block_on(async {
        let setup = start_with_outdated_mirror().await;
        setup.start_mirror(0);
        setup.wait_for_mirror().await;
        let call = setup.network.state.lock().discard_calls[0].clone();
        let error = setup.network.create_peer("0", false).call(call).await.unwrap_err();
        assert!(error.to_string().contains("the copy has changed"), "{error}");
        setup.audit_mirror().await;
    });
}

#[test]
fn a_node_with_an_outdated_disk_catches_up_without_room_for_two_copies() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..count_rows(55), Some(1)).await;
        let image = setup.node_disk.fork(1);
        setup.overwrite_rows(count_rows(55)).await;
        setup.wait_for_mirror().await;
        setup.get_engine().close().await;
        image.lose_power();
        image.set_capacity(CAPACITY);
        setup.node_disk = image;
        setup.start_node().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_full_mirror_keeps_its_copy_while_the_other_does_not_answer() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(2).await;
        sleep(Duration::from_secs(5)).await;
        setup.stop_mirror(1);
        check_copy_survives_full_volume(&setup).await;
    });
}
