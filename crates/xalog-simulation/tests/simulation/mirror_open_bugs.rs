//! Open bugs of mirrors. Each test states the promise, and is expected to fail. `journal/bugs/` has the reasons.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_log::{SegmentId, StoreId, metadata_file};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::Response;
use xalog_replication::protocol::MirrorPhase;
use xalog_simulation::requests::{build_get, build_read};

use crate::{
    mirror_rejoin::{commit_and_stop_mirror, damage_last_batch},
    mirror_setup::{
        START_TIMEOUT, Setup, add_mirror, build_options, drop_mirror, start_idle_store, try_start,
    },
};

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

/// Starts the node on `disk`. Returns false if it has the row of `key`, or if the start waits or fails.
async fn serves_without_row(setup: &mut Setup, disk: SimulatedDisk, key: u64) -> bool {
    disk.crash_process();
    setup.node_disk = disk;
    let node = setup.create_node();
    let Ok(Ok(engine)) = timeout(START_TIMEOUT, node.open_engine(build_options(), Arc::default())).await
    else {
        return false;
    };
    let request = build_read(vec![build_get(&key.to_be_bytes(), false)]);
    let response = engine.handle_durably(request, &"client".into()).await;
    matches!(response, Ok(Response::Read(response)) if response.results[0].value.is_none())
}

#[test]
#[should_panic(expected = "a start on rolled-back disks lacks an acknowledged row")]
fn a_start_is_refused_if_every_copy_of_a_record_is_rolled_back() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.stop_mirror(1);
        let (node_image, mirror_image) = (setup.node_disk.fork(1), setup.mirror_disks[0].fork(1));
        setup.write_rows([1], Some(1)).await;
        setup.crash_node();
        setup.restart_mirror_on(0, mirror_image);
        setup.start_mirror(1);
        let is_row_lost = serves_without_row(&mut setup, node_image, 1).await;
        assert!(!is_row_lost, "a start on rolled-back disks lacks an acknowledged row");
    });
}

#[test]
#[should_panic(expected = "the damaged mirror waits for the operator")]
fn the_only_mirror_is_repaired_after_damage_to_its_last_batch() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        let tip = commit_and_stop_mirror(&mut setup).await;
        damage_last_batch(&setup, tip, 0);
        setup.start_mirror(0);
        sleep(START_TIMEOUT).await;
        assert!(!setup.needs_decision(), "the damaged mirror waits for the operator");
        setup.wait_for_mirror().await;
    });
}

/// Rewrites the state files of `disk` with only the fields that 0.2.0 stored.
fn downgrade_state_files(disk: &SimulatedDisk) {
    type Members = Vec<(String, u64)>;
    type Format1Fields = (u32, u64, Option<StoreId>, u64, ((u64, u64), Members), bool, Vec<String>);
    let path = Path::new("/data/log/replica");
    let bytes = disk.read_file(path);
    let (fields, _) =
        metadata_file::decode_prefix::<(Format1Fields, Members, Vec<u64>)>(&bytes, path).unwrap();
    disk.write_file(path, &metadata_file::encode(&fields));
    disk.delete_file("/data/log/replica.copy");
}

#[test]
#[should_panic(expected = "the upgraded node waits for the operator")]
fn a_node_that_is_upgraded_during_the_first_copy_starts_without_a_decision() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(0).await;
        setup.crash_node();
        setup.mirror_disks.push(SimulatedDisk::new(3));
        setup.start_mirror(0);
        setup.network.state.lock().file_delay = 2 * START_TIMEOUT;
        let node = setup.create_node();
        assert!(try_start(&node).await.is_none());
        assert_eq!(node.list_mirrors()[0].phase, MirrorPhase::CatchingUp);
        setup.node_disk.crash_process();
        downgrade_state_files(&setup.node_disk);

        setup.network.state.lock().file_delay = Duration::ZERO;
        let node = setup.create_node();
        let result = try_start(&node).await;
        let phase = node.list_mirrors()[0].phase;
        assert_ne!(phase, MirrorPhase::Awaited, "the upgraded node waits for the operator");
        result.unwrap().unwrap();
    });
}

/// Returns the disks after a power loss during `add-mirror`. The last mirror is not listed yet, and only it has the
/// last batch.
async fn interrupt_second_mirrors_addition() -> Setup {
    let mut setup = start_idle_store(1).await;
    setup.mirror_disks.push(SimulatedDisk::new(3));
    setup.start_mirror(1);
    setup.network.state.lock().file_delay = Duration::from_secs(2);
    add_mirror(setup.get_node(), 1).await;
    sleep(Duration::from_secs(1)).await;
    setup.network.state.lock().file_delay = Duration::ZERO;
    assert!(!setup.get_mirror_status(1).has_joined());
    let fork_disks = |setup: &Setup| {
        [&setup.node_disk, &setup.mirror_disks[0], &setup.mirror_disks[1]].map(|disk| disk.fork(1))
    };
    let state_disks = fork_disks(&setup);
    sleep(Duration::from_secs(60)).await;
    let mut disks = fork_disks(&setup);
    setup.stop_mirror(0);
    setup.write_rows([0], None).await;
    setup.crash_node();
    disks[2] = setup.mirror_disks[1].fork(1);
    for (disk, state_disk) in disks.iter().zip(&state_disks) {
        disk.crash_process();
        for path in ["/data/log/replica", "/data/log/replica.copy"] {
            disk.write_file(path, &state_disk.read_file(path));
        }
    }
    let [node_disk, listed_disk, unlisted_disk] = disks;
    setup.node_disk = node_disk;
    setup.restart_mirror_on(0, listed_disk);
    setup.restart_mirror_on(1, unlisted_disk);
    setup
}

#[test]
#[should_panic(expected = "it was dropped, but has records")]
fn a_node_that_is_lost_during_add_mirror_is_replaced_without_a_decision() {
    build_runtime().block_on(async {
        let mut setup = interrupt_second_mirrors_addition().await;
        setup.node_disk = SimulatedDisk::new(4);
        let node = setup.create_node();
        assert!(try_start(&node).await.is_some(), "{:?}", node.list_mirrors());
    });
}

#[test]
#[should_panic(expected = "has records that may have been acknowledged")]
fn an_interrupted_add_mirror_can_be_repeated() {
    build_runtime().block_on(async {
        let mut setup = interrupt_second_mirrors_addition().await;
        setup.open_engine(setup.create_node_with_mirrors(0..1)).await;
        add_mirror(setup.get_node(), 1).await;
    });
}

#[test]
#[should_panic(expected = "the dropped mirror is awaited again")]
fn a_drop_that_a_starting_node_has_reported_survives_its_crash() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(2).await;
        setup.crash_node();
        setup.stop_mirror(1);
        setup.node_disk = SimulatedDisk::new(4);
        setup.network.state.lock().file_delay = 2 * START_TIMEOUT;
        let node = setup.create_node_with_mirrors(0..1);
        let drop_awaited_mirror = async {
            setup.wait_until("the wait", || !node.list_mirrors().is_empty()).await;
            drop_mirror(&node, 1, true).await.unwrap();
            setup.wait_until("the drop", || node.list_mirrors().is_empty()).await;
        };
        assert!(tokio::join!(try_start(&node), drop_awaited_mirror).0.is_none());
        setup.node_disk.crash_process();
        setup.network.state.lock().file_delay = Duration::ZERO;
        let node = setup.create_node_with_mirrors(0..1);
        try_start(&node).await;
        let is_awaited = node.list_mirrors().iter().any(|mirror| mirror.phase == MirrorPhase::Awaited);
        assert!(!is_awaited, "the dropped mirror is awaited again");
    });
}
