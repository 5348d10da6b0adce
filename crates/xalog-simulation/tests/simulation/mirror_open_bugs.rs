//! Open bugs of mirrors. Each test states the promise, and is expected to fail. `journal/bugs/` has the reasons.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xalog_log::SegmentId;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};

use crate::mirror_setup::{START_TIMEOUT, add_mirror, drop_mirror, start_idle_store, try_start};

#[test]
#[should_panic(expected = "a replaced node acknowledges")]
fn an_only_mirror_that_is_rolled_back_to_the_replacement_is_refused() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        let old_engine = setup.get_engine().clone();
        setup.stop_mirror(0);
        let image = setup.mirror_disks[0].fork(1);

        // The successor has the only mirror on a network of its own, so the old node is cut off.
        let mut successor = start_idle_store(0).await;
        (successor.node_disk, successor.mirror_disks) = (SimulatedDisk::new(3), setup.mirror_disks.clone());
        successor.start_mirror(0);
        successor.open_engine(successor.create_node_of_store(0..1, Some(old_engine.get_store_id()))).await;
        successor.write_rows([0], Some(1)).await;
        successor.stop_mirror(0);

        setup.restart_mirror_on(0, image);
        let commit = old_engine.get_log().wait_until_durable(old_engine.request_batch());
        assert!(!matches!(timeout(START_TIMEOUT, commit).await, Ok(Ok(()))), "a replaced node acknowledges");
    });
}

#[test]
#[should_panic(expected = "a dropped mirror is promoted")]
fn a_mirror_that_has_been_stopped_since_its_drop_cannot_be_promoted() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.stop_mirror(0);
        drop_mirror(setup.get_node(), 0, true).await.unwrap();
        setup.write_rows([0], Some(1)).await;
        assert!(setup.promote_copy().is_err(), "a dropped mirror is promoted");
    });
}

#[test]
#[should_panic(expected = "an old disk serves alone")]
fn a_disk_from_before_the_first_mirror_does_not_serve_alone() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(0).await;
        let image = setup.node_disk.fork(1);
        setup.mirror_disks.push(SimulatedDisk::new(3));
        setup.start_mirror(0);
        add_mirror(setup.get_node(), 0).await;
        sleep(Duration::from_secs(5)).await;
        setup.write_rows([0], Some(1)).await;
        setup.audit_mirror().await;
        setup.crash_node();
        image.crash_process();
        setup.node_disk = image;
        let result = try_start(&setup.create_node_with_mirrors(0..0)).await;
        assert!(!matches!(result, Some(Ok(()))), "an old disk serves alone");
    });
}

#[test]
#[should_panic(expected = "DataCorrupted")]
fn damage_to_a_cleaner_output_that_no_mirror_has_is_repaired() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(0..20, Some(7)).await;
        sleep(Duration::from_secs(5)).await;
        setup.network.state.lock().file_delay = START_TIMEOUT;
        let log = setup.get_engine().get_log();
        setup.get_engine().clean_segments(vec![SegmentId::from_head_number(1)]).await.unwrap();
        let output = log.list_segments().into_iter().rfind(|segment| !segment.is_head()).unwrap();
        setup.node_disk.flip_bit(log.get_segment_path(output), 1000, 0);
        setup.audit_rows(setup.get_engine()).await;
    });
}
