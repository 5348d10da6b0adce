//! A node uses a mirror, or serves its own disk, only with evidence that neither is old.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_log::MAX_UNCONFIRMED_BATCH_COUNT;
use xalog_platform::{
    simulated_disk::{Fault, IoKind, SimulatedDisk},
    simulated_scheduler::build_runtime,
};
use xalog_replication::{
    MirroredNode, accept_data_loss, drop_mirrors_offline, promote_mirror,
    protocol::{Link, MirrorPhase, Request},
};
use xalog_simulation::DATA_DIRECTORY;

use crate::mirror_setup::{
    START_TIMEOUT, Setup, add_mirror, drop_mirror, start_idle_store, start_with_outdated_mirror, try_start,
};

/// Returns the node, which has given up a start that waits for `expected_reason`.
async fn assert_restart_waits(setup: &Setup, expected_reason: &str) -> Arc<MirroredNode> {
    setup.crash_node();
    let node = setup.create_node();
    assert!(try_start(&node).await.is_none(), "the node does not wait: {:?}", node.list_mirrors());
    let mirrors = node.list_mirrors();
    assert!(mirrors[0].last_error.as_ref().unwrap().contains(expected_reason), "{mirrors:?}");
    node
}

async fn write_confirmed_batches(setup: &mut Setup) {
    setup.write_rows(0..=MAX_UNCONFIRMED_BATCH_COUNT as u64, Some(1)).await;
}

async fn remove_only_mirror(setup: &Setup) {
    drop_mirror(setup.get_node(), 0, true).await.unwrap();
    setup.wait_until("the drop", || setup.get_node().list_mirrors().is_empty()).await;
}

/// Returns a copy of `disk` that has only the files whose paths satisfy `is_kept`.
fn copy_files(disk: &SimulatedDisk, is_kept: impl Fn(&str) -> bool) -> SimulatedDisk {
    let copy = disk.fork(1);
    let paths = copy.list_files(DATA_DIRECTORY).into_iter();
    paths.filter(|path| !is_kept(path.to_str().unwrap())).for_each(|path| copy.delete_file(path));
    copy
}

#[test]
fn a_rolled_back_mirror_is_no_witness_after_a_restart() {
    for is_rolled_back in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(2).await;
            let image = setup.mirror_disks[1].fork(1);
            write_confirmed_batches(&mut setup).await;
            sleep(Duration::from_secs(1)).await;
            setup.stop_mirror(0);
            if is_rolled_back {
                setup.restart_mirror_on(1, image);
            }
            let node = assert_restart_waits(&setup, "it is stopped").await;
            assert_eq!(drop_mirror(&node, 0, false).await.is_err(), is_rolled_back);
        });
    }
}

async fn assert_image_is_refused(mut setup: Setup, image: SimulatedDisk) {
    setup.restart_mirror_on(0, image);
    assert_eq!(setup.get_mirror_status(0).tip, None);
    setup.wait_until("the refusal", || setup.needs_decision()).await;
    assert_restart_waits(&setup, "--accept-split-brain-risk").await;
}

#[test]
fn an_image_from_before_the_first_copy_is_no_witness() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        let image = copy_files(&setup.mirror_disks[0], |path| path.contains("replica"));
        assert_image_is_refused(setup, image).await;
    });
}

#[test]
fn an_old_log_beside_a_current_index_is_no_witness() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        let image = copy_files(&setup.mirror_disks[0], |path| path.contains("/log/"));
        write_confirmed_batches(&mut setup).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        for path in setup.mirror_disks[0].list_files("/data/index") {
            image.write_file(&path, &setup.mirror_disks[0].read_file(&path));
        }
        assert_image_is_refused(setup, image).await;
    });
}

#[test]
fn a_damaged_mirror_that_has_its_last_batch_is_a_witness() {
    for (name, restarts_node) in
        [("manifest", false), ("manifest", true), ("identity", false), ("identity", true)]
    {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            setup.stop_mirror(0);
            setup.mirror_disks[0].flip_bit(Path::new("/data/log").join(name), 0, 0);
            setup.start_mirror(0);
            if restarts_node {
                setup.crash_node();
                setup.start_node().await;
            }
            setup.write_rows([1], Some(1)).await;
            setup.audit_mirror().await;
        });
    }
}

#[test]
fn a_node_restarts_without_a_decision_during_the_first_copy() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        remove_only_mirror(&setup).await;
        write_confirmed_batches(&mut setup).await;
        setup.restart_mirror_on(0, SimulatedDisk::new(3));
        setup.network.state.lock().file_delay = 2 * START_TIMEOUT;
        setup.crash_node();
        let node = setup.create_node();
        assert!(try_start(&node).await.is_none());
        assert_eq!(node.list_mirrors()[0].phase, MirrorPhase::CatchingUp);
        setup.node_disk.crash_process();
        setup.network.state.lock().file_delay = Duration::ZERO;
        setup.start_node().await;
        setup.audit_mirror().await;
    });
}

#[test]
fn a_delayed_promise_request_does_not_replace_a_later_promise() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.crash_node();
        setup.network.state.lock().lost_promise_index = Some(0);
        assert!(try_start(&setup.create_node()).await.is_none());
        setup.network.state.lock().lost_promise_index = None;
        setup.node_disk = SimulatedDisk::new(3);
        setup.start_node().await;

        let delayed_call = setup.network.state.lock().lost_promise_calls.pop().unwrap();
        let successor_epoch = setup.get_engine().get_log().get_incarnation();
        assert!(delayed_call.epoch > successor_epoch);
        assert!(setup.network.create_peer("0", false).call(delayed_call).await.is_err());
        assert_eq!(setup.get_mirror_status(0).promised_epoch, successor_epoch);
    });
}

#[test]
fn a_start_names_the_mirror_that_gives_no_promise() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.crash_node();
        setup.network.state.lock().lost_promise_index = Some(0);
        setup.start_node_without_first_mirror(false).await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_damaged_node_keeps_the_intact_batches_that_its_mirror_lacks() {
    for name in ["manifest", "identity"] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            let image = setup.mirror_disks[0].fork(1);
            setup.write_rows(0..2, Some(1)).await;
            setup.crash_node();
            setup.node_disk.flip_bit(Path::new("/data/log").join(name), 0, 0);
            setup.restart_mirror_on(0, image);
            setup.start_node().await;
            setup.audit_rows(setup.get_engine()).await;
        });
    }
}

#[test]
fn a_start_waits_for_a_mirror_that_has_lost_its_copy() {
    for is_emptied in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(2).await;
            setup.stop_mirror(1);
            let old_node_disk = setup.node_disk.fork(1);
            setup.write_rows(0..3, Some(1)).await;
            setup.crash_node();
            old_node_disk.crash_process();
            setup.node_disk = old_node_disk;
            let disk = copy_files(&setup.mirror_disks[0], |path| !is_emptied && !path.ends_with("manifest"));
            setup.restart_mirror_on(0, disk);
            setup.start_mirror(1);
            assert_restart_waits(&setup, "records that only it").await;
        });
    }
}

#[test]
fn a_disk_from_a_mirrors_first_copy_waits_only_if_that_mirror_is_emptied() {
    for is_emptied in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(2).await;
            drop_mirror(setup.get_node(), 0, false).await.unwrap();
            setup.wait_until("the drop", || setup.get_node().list_mirrors().len() == 1).await;
            setup.restart_mirror_on(0, SimulatedDisk::new(3));
            setup.network.state.lock().file_delay = Duration::from_secs(2);
            setup.network.state.lock().undelayed_index = Some(1);
            // Unlike `add-mirror`, a start lists the mirror before its first copy.
            setup.crash_node();
            setup.start_node().await;
            sleep(Duration::from_secs(1)).await;
            assert_eq!(setup.get_mirror_status(0).reached_tip, None);
            setup.network.state.lock().file_delay = Duration::ZERO;
            if !is_emptied {
                setup.crash_node();
                setup.start_node().await;
                return setup.audit_rows(setup.get_engine()).await;
            }

            let old_node_disk = setup.node_disk.fork(1);
            setup.wait_for_mirror().await;
            setup.stop_mirror(1);
            setup.write_rows(0..3, Some(1)).await;
            setup.crash_node();
            old_node_disk.crash_process();
            setup.node_disk = old_node_disk;
            setup.restart_mirror_on(0, SimulatedDisk::new(4));
            setup.start_mirror(1);
            assert_restart_waits(&setup, "it has lost its copy").await;
        });
    }
}

#[test]
fn a_drop_that_no_mirror_has_stored_does_not_hide_a_mirror_of_the_successor() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.stop_mirror(0);
        setup.network.state.lock().lost_promise_index = Some(1);
        drop_mirror(setup.get_node(), 0, false).await.unwrap();
        setup.wait_until("the drop", || setup.get_node().list_mirrors().len() == 1).await;
        setup.crash_node();
        setup.network.state.lock().lost_promise_index = None;
        setup.start_mirror(0);

        let old_node_disk = std::mem::replace(&mut setup.node_disk, SimulatedDisk::new(3));
        setup.start_node().await;
        setup.stop_mirror(1);
        setup.write_rows([0], Some(1)).await;
        setup.crash_node();
        setup.start_mirror(1);

        setup.node_disk = old_node_disk;
        setup.open_engine(setup.create_node_with_mirrors(0..0)).await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_dropped_mirror_with_a_full_volume_cannot_be_promoted() {
    build_runtime().block_on(async {
        let setup = start_idle_store(1).await;
        setup.mirror_disks[0].take_free_space();
        remove_only_mirror(&setup).await;
        sleep(Duration::from_secs(5)).await;
        setup.mirror_disks[0].set_capacity(u64::MAX / 2);
        let error = setup.promote_copy().err().expect("the dropped mirror was promoted");
        assert!(error.to_string().contains("was dropped"), "{error}");
        setup.wait_until("the notification", || !setup.get_mirror_status(0).has_joined()).await;
    });
}

#[test]
fn a_disk_from_before_a_mirror_was_added_again_does_not_serve_alone() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        remove_only_mirror(&setup).await;
        let image = setup.node_disk.fork(1);
        add_mirror(setup.get_node(), 0).await;
        setup.wait_for_mirror().await;
        setup.write_rows([0], Some(1)).await;
        setup.crash_node();
        image.crash_process();
        setup.node_disk = image;
        let error = try_start(&setup.create_node_with_mirrors(0..0)).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("--mirror 0"), "{error}");
        setup.start_node().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_copy_of_one_mirror_does_not_count_as_the_other() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        let copy = setup.mirror_disks[0].fork(1);
        copy.crash_process();
        setup.stop_mirror(1);
        setup
            .wait_until("the session's end", || setup.get_node().list_mirrors()[1].last_error.is_some())
            .await;
        setup.restart_mirror_on(1, copy);
        setup.write_rows([0], Some(1)).await;
        sleep(Duration::from_secs(5)).await;
        let mirrors = setup.get_node().list_mirrors();
        assert_eq!([mirrors[0].phase, mirrors[1].phase], [MirrorPhase::Counting, MirrorPhase::Unreachable]);
        assert!(mirrors[1].last_error.as_ref().unwrap().contains("a copy of it"), "{mirrors:?}");
    });
}

#[test]
fn a_missing_or_damaged_state_file_is_restored_from_its_copy() {
    for is_missing in [true, false] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(1).await;
            // The second loss shows that the first start has restored the redundancy.
            for path in ["/data/log/replica", "/data/log/replica.copy", "/data/log/replica"] {
                setup.crash_node();
                setup.stop_mirror(0);
                for disk in [&setup.node_disk, &setup.mirror_disks[0]] {
                    if is_missing { disk.delete_file(path) } else { disk.flip_bit(path, 20, 0) }
                }
                setup.start_mirror(0);
                assert!(setup.mirror_disks[0].list_files(DATA_DIRECTORY).contains(&path.into()));
                setup.open_engine(setup.create_node_with_mirrors(0..0)).await;
                assert_eq!(setup.get_node().list_mirrors().len(), 1, "the node serves alone");
                setup.write_rows([1], Some(1)).await;
                setup.audit_mirror().await;
            }
        });
    }
}

#[test]
fn a_copy_that_has_lost_both_state_files_serves_alone_only_after_an_accepted_loss() {
    for (is_added_later, is_mirror) in [(false, false), (false, true), (true, false), (true, true)] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(usize::from(!is_added_later)).await;
            if is_added_later {
                setup.mirror_disks.push(SimulatedDisk::new(3));
                setup.start_mirror(0);
                add_mirror(setup.get_node(), 0).await;
            }
            setup.write_rows([1], Some(1)).await;
            sleep(START_TIMEOUT).await;
            setup.crash_node();
            setup.stop_mirror(0);
            let disk = if is_mirror { &setup.mirror_disks[0] } else { &setup.node_disk };
            setup.node_disk = copy_files(disk, |path| !path.contains("/replica"));

            let result = try_start(&setup.create_node_with_mirrors(0..0)).await.unwrap();
            let error = result.expect_err("the copy serves alone").to_string();
            assert!(error.contains("has lost log/replica"), "{error}");

            accept_data_loss(&setup.create_environment(&setup.node_disk), Path::new(DATA_DIRECTORY)).unwrap();
            try_start(&setup.create_node_with_mirrors(0..0)).await.unwrap().unwrap();
        });
    }
}

#[test]
fn a_failed_sync_of_the_replicated_mark_stops_the_node() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(0).await;
        setup.mirror_disks.push(SimulatedDisk::new(3));
        setup.start_mirror(0);
        setup.node_disk.schedule_fault(Fault::fail_next(IoKind::Sync, "manifest"));
        add_mirror(setup.get_node(), 0).await;
        let failure = timeout(START_TIMEOUT, setup.get_engine().wait_for_failure()).await;
        assert_eq!(setup.node_disk.take_injected_faults().len(), 1);
        assert!(failure.is_ok(), "the node serves after a failed sync");
    });
}

#[test]
fn a_failed_sync_of_the_state_files_stops_the_node() {
    // Both files are written for the membership, and again for the first admission.
    for skip_count in 0..4 {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(0).await;
            setup.mirror_disks.push(SimulatedDisk::new(3));
            setup.start_mirror(0);
            setup
                .node_disk
                .schedule_fault(Fault { skip_count, ..Fault::fail_next(IoKind::Sync, "log/replica") });
            add_mirror(setup.get_node(), 0).await;
            let failure = timeout(START_TIMEOUT, setup.get_engine().wait_for_failure()).await;
            assert_eq!(setup.node_disk.take_injected_faults().len(), 1);
            assert!(failure.is_ok(), "the node serves after the failure of sync {skip_count}");
            sleep(Duration::from_secs(1)).await;
            let reply = Link::new(setup.get_node().create_peer(), 0).call(Request::ListMirrors).await;
            assert!(reply.is_err(), "the failed node reports that it has no mirror");
            setup.crash_node();
            setup.start_node().await;
            setup.wait_for_mirror().await;
            setup.audit_mirror().await;
        });
    }
}

#[test]
fn a_start_waits_for_an_unlisted_mirror_only_if_it_is_more_than_one_batch_ahead() {
    for batch_count in [1, 2] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(0).await;
            setup.mirror_disks.push(SimulatedDisk::new(3));
            setup.start_mirror(0);
            setup.network.state.lock().file_delay = Duration::from_secs(2);
            add_mirror(setup.get_node(), 0).await;
            sleep(Duration::from_secs(1)).await;
            setup.network.state.lock().file_delay = Duration::ZERO;
            assert!(!setup.get_mirror_status(0).has_joined());
            let unlisted_mirror_disk = setup.mirror_disks[0].fork(1);
            setup.wait_for_mirror().await;
            sleep(Duration::from_secs(60)).await;

            // The disks of a power loss before the node has listed the mirror, which has synced a batch first.
            let node_disk = copy_files(&setup.node_disk, |path| !path.contains("replica"));
            setup.write_rows(0..batch_count, None).await;
            setup.crash_node();
            setup.stop_mirror(0);
            for path in ["/data/log/replica", "/data/log/replica.copy"] {
                setup.mirror_disks[0].write_file(path, &unlisted_mirror_disk.read_file(path));
            }
            setup.start_mirror(0);
            node_disk.crash_process();
            setup.node_disk = node_disk;
            if batch_count == 1 {
                let node = setup.create_node();
                assert!(try_start(&node).await.is_some(), "the node waits: {:?}", node.list_mirrors());
                setup.node_disk.crash_process();
                setup.start_node().await;
                setup.audit_rows(setup.get_engine()).await;
            } else {
                assert_restart_waits(&setup, "has records that this directory").await;
            }
        });
    }
}

#[test]
fn a_starting_node_lists_its_mirrors_before_it_awaits_one() {
    build_runtime().block_on(async {
        let setup = start_idle_store(2).await;
        setup.crash_node();
        setup.network.state.lock().promise_delay = Duration::from_secs(1);
        let node = setup.create_node_with_mirrors(0..1);
        let list_mirrors = async {
            sleep(Duration::from_millis(900)).await;
            Link::new(node.create_peer(), 0).call_for_mirrors(Request::ListMirrors).await.unwrap()
        };
        let (result, mirrors) = tokio::join!(try_start(&node), list_mirrors);
        result.unwrap().unwrap();
        let phases: Vec<_> = mirrors.iter().map(|mirror| (&*mirror.address, mirror.phase)).collect();
        assert_eq!(phases, [("0", MirrorPhase::Starting), ("1", MirrorPhase::Starting)]);
    });
}

#[test]
fn a_replacement_waits_for_a_mirror_that_lacks_the_promise_of_the_latest_log() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        let image = setup.mirror_disks[0].fork(1);
        setup.crash_node();
        setup.start_node().await;
        sleep(Duration::from_secs(5)).await;
        setup.crash_node();
        setup.restart_mirror_on(0, image);
        setup.node_disk = SimulatedDisk::new(3);
        assert_restart_waits(&setup, "its copy is incomplete").await;
    });
}

#[test]
fn a_successor_tells_a_mirror_that_was_dropped_while_it_was_down() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.stop_mirror(0);
        drop_mirror(setup.get_node(), 0, false).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        setup.crash_node();
        setup.node_disk = SimulatedDisk::new(3);
        setup.open_engine(setup.create_node_with_mirrors(1..2)).await;
        setup.start_mirror(0);
        setup.wait_until("the notification", || !setup.get_mirror_status(0).is_admitted).await;
    });
}

/// The copy is of the node and detached from its mirror, or of that mirror and promoted.
#[test]
fn a_copy_does_not_fence_a_mirror_that_the_original_has_added_again() {
    for is_promoted in [false, true] {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(2).await;
            drop_mirror(setup.get_node(), 0, false).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let copy = if is_promoted { &setup.mirror_disks[1] } else { &setup.node_disk }.fork(1);
            add_mirror(setup.get_node(), 0).await;
            setup.wait_for_mirror().await;

            copy.crash_process();
            let (environment, path) = (setup.create_environment(&copy), Path::new(DATA_DIRECTORY));
            if is_promoted {
                promote_mirror(&environment, path, &[], false).unwrap();
            } else {
                drop_mirrors_offline(&environment, path, &["1".into()], true).unwrap();
            }
            setup.node_disk = copy;
            try_start(&setup.create_node_with_mirrors(0..0)).await.unwrap().unwrap();
            sleep(Duration::from_secs(5)).await;
            let epoch = setup.get_engine().get_log().get_incarnation();
            assert_eq!(setup.get_mirror_status(0).promised_epoch, epoch);
        });
    }
}

#[test]
fn a_start_outlasts_a_mirror_that_is_slow_to_promise() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.crash_node();
        setup.network.state.lock().promise_delay = Duration::from_secs(20);
        setup.start_node().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_promoted_mirror_restarts_without_a_decision_while_the_other_catches_up() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_mirror().await;
        setup.crash_node();
        setup.stop_mirror(1);
        setup.node_disk = setup.mirror_disks.pop().unwrap();
        setup.node_disk.set_capacity(u64::MAX / 2);
        promote_mirror(&setup.create_environment(&setup.node_disk), Path::new(DATA_DIRECTORY), &[], false)
            .unwrap();
        setup.start_mirror(0);
        setup.network.state.lock().file_delay = 2 * START_TIMEOUT;
        assert!(try_start(&setup.create_node()).await.is_none());
        setup.node_disk.crash_process();
        setup.network.state.lock().file_delay = Duration::ZERO;
        setup.start_node().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_start_on_a_rolled_back_mirror_waits_if_a_dropped_mirror_has_later_records() {
    // `None` promotes the image. Otherwise an empty directory starts with that many mirrors in `--mirror`.
    let listed_counts = [None, Some(1), Some(2)];
    for (listed_count, has_later_record) in
        listed_counts.into_iter().flat_map(|count| [(count, true), (count, false)])
    {
        build_runtime().block_on(async {
            let mut setup = start_idle_store(2).await;
            let image = setup.mirror_disks[0].fork(1);
            if has_later_record {
                setup.write_rows([1], Some(1)).await;
                sleep(Duration::from_secs(1)).await;
            }
            drop_mirror(setup.get_node(), 1, false).await.unwrap();
            setup.wait_until("the removal", || !setup.get_mirror_status(1).has_joined()).await;
            setup.crash_node();

            let node = if let Some(listed_count) = listed_count {
                setup.restart_mirror_on(0, image);
                setup.node_disk = SimulatedDisk::new(3);
                setup.create_node_with_mirrors(0..listed_count)
            } else {
                setup.stop_mirror(0);
                image.crash_process();
                promote_mirror(&setup.create_environment(&image), Path::new(DATA_DIRECTORY), &[], false)
                    .unwrap();
                setup.node_disk = image;
                setup.create_node_with_mirrors(0..0)
            };
            let accept_loss = async {
                if has_later_record {
                    sleep(START_TIMEOUT).await;
                    let mirrors = node.list_mirrors();
                    assert!(
                        mirrors
                            .iter()
                            .any(|mirror| mirror.address == "1" && mirror.phase == MirrorPhase::Awaited),
                        "the node starts without an acknowledged row: {mirrors:?}"
                    );
                    drop_mirror(&node, 1, false).await.unwrap_err();
                    drop_mirror(&node, 1, true).await.unwrap();
                }
            };
            tokio::join!(setup.open_engine(node.clone()), accept_loss);
        });
    }
}
