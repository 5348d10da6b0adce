//! The I/O of a start, a failover, a checkpoint and a follower's return, in a small store and in a large one.
//!
//! Only the manifest and the checkpoint list every segment. So the bytes may grow by a few of their entries for each
//! segment, and the number of operations may not grow. Both stores have tombstones and retained outcomes.

use std::path::Path;

use xalog_engine::{
    EngineOptions,
    offline::generator::{StoreShape, generate_store},
};
use xalog_platform::simulated_scheduler::{Delays, SimulatedScheduler, build_runtime};

use super::*;
use crate::{DATA_DIRECTORY, World, group::LIVENESS_TIMEOUT};

/// Members save the headers of both, which they do not in a smaller store.
const SEGMENT_COUNTS: [u64; 2] = [300, 900];
/// The schedules differ by a few heartbeats, timers and index runs.
const MAX_EXTRA_OPERATION_COUNT: u64 = 100;
/// A segment's entry in a checkpoint, with its sample of an outcome, and in the manifest.
const ENTRY_BYTES: u64 = 128;
/// Longer than the periodic work that follows each event.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// The operations, and the bytes that were read or written, on the disks of all members.
fn count_io(fixture: &Fixture) -> [u64; 2] {
    let disks = fixture.processes[..MEMBER_COUNT].iter().map(|process| &process.host.disk);
    disks.fold([0; 2], |[operation_count, byte_count], disk| {
        let counts =
            [None, Some(IoKind::Open), Some(IoKind::Read)].map(|kind| disk.get_operation_count(kind));
        [
            operation_count + counts.iter().sum::<u64>(),
            byte_count + disk.get_read_bytes() + disk.get_written_bytes(),
        ]
    })
}

async fn measure_event(segment_count: u64, cause_event: &impl AsyncFn(&mut Fixture)) -> [u64; 2] {
    let mut world = World::new(0);
    // The cleaner's work follows the dead data, which grows with the store.
    world.options = EngineOptions { segment_size: 1 << 20, is_cleaner_enabled: false, ..Default::default() };
    world.delays = Delays::default();
    world.disk.set_cache_miss_probability(0.0);
    let shape = StoreShape {
        segment_count,
        values_per_segment: 16,
        key_length: 24,
        value_length: 400,
        has_deletes: true,
        outcomes_per_segment: 8,
    };
    let environment = SimulatedScheduler::new(0).create_environment(&world.disk);
    generate_store(&environment, Path::new(DATA_DIRECTORY), &world.options, &shape).await.unwrap();
    let mut fixture = Fixture::start(0, &world, MEMBER_COUNT).await;
    // The first new runs may complete a merge of the generated ones, whose cost is spread over many checkpoints.
    for index in 0..4 {
        fixture.commit_on_leader(&format!("before-{index}")).await;
        fixture.leader_engine.write_checkpoint().await.unwrap();
    }
    sleep(SETTLING_TIME).await;
    let earlier = count_io(&fixture);
    cause_event(&mut fixture).await;
    sleep(SETTLING_TIME).await;
    let later = count_io(&fixture);
    [later[0] - earlier[0], later[1] - earlier[1]]
}

/// All members together may read or write each segment's entry `max_entry_count` times.
fn check_growth(max_entry_count: u64, cause_event: impl AsyncFn(&mut Fixture)) {
    let [[small_count, small_bytes], [large_count, large_bytes]] = SEGMENT_COUNTS.map(|segment_count| {
        let measure = async { timeout(LIVENESS_TIMEOUT, measure_event(segment_count, &cause_event)).await };
        build_runtime().block_on(measure).unwrap()
    });
    let extra_segment_count = SEGMENT_COUNTS[1] - SEGMENT_COUNTS[0];
    let segment_bytes = max_entry_count * ENTRY_BYTES;
    assert!(
        large_count <= small_count + MAX_EXTRA_OPERATION_COUNT,
        "the operations grow from {small_count} to {large_count} with {SEGMENT_COUNTS:?} segments"
    );
    assert!(
        large_bytes <= small_bytes + segment_bytes * extra_segment_count,
        "the bytes grow from {small_bytes} to {large_bytes} with {SEGMENT_COUNTS:?} segments"
    );
}

#[test]
fn io_of_periodic_positions_does_not_grow() {
    check_growth(1, async |fixture| {
        for index in 0..60 {
            fixture.commit_on_leader(&format!("row-{index}")).await;
            sleep(Duration::from_millis(250)).await;
        }
        fixture.commit_on_leader("last").await;
        let log = fixture.leader_engine.get_log();
        let sequence = log.get_durable_sequence();
        sleep(Duration::from_millis(600)).await;
        assert!(log.get_proven_sequence() >= sequence, "record {sequence} is not proven after 600 ms");
        assert!(log.get_manifest().synced_sequence < sequence, "the manifest has taken record {sequence}");
    });
}

#[test]
fn io_of_a_checkpoint_does_not_grow() {
    check_growth(12, async |fixture| {
        fixture.commit_on_leader("after").await;
        fixture.leader_engine.write_checkpoint().await.unwrap();
    });
}

#[test]
fn io_of_a_failover_does_not_grow() {
    check_growth(12, async |fixture| {
        fixture.kill_process(LEADER_INDEX);
        fixture.commit_on_leader("after").await;
    });
}

#[test]
fn io_of_a_start_of_all_members_does_not_grow() {
    check_growth(32, async |fixture| {
        (0..MEMBER_COUNT).for_each(|index| fixture.kill_process(index));
        (0..MEMBER_COUNT).for_each(|index| fixture.restart_process(index));
        fixture.commit_on_leader("after").await;
    });
}

#[test]
fn io_of_a_followers_return_does_not_grow() {
    check_growth(24, async |fixture| {
        fixture.kill_process(RETAINED_INDEX);
        for index in 0..10 {
            commit_value(&fixture.leader_engine, &format!("row-{index}"), 20_000).await;
        }
        fixture.leader_engine.write_checkpoint().await.unwrap();
        fixture.restart_process(RETAINED_INDEX);
        fixture.wait_for_members(&[0, 1, 2]).await;
    });
}
