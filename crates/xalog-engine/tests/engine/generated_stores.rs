//! The generator's stores are valid, and stay so through a rebuild and a cleaner that has little memory.

use std::{path::Path, sync::Arc};

use xalog_engine::{
    EngineOptions,
    offline::{
        OfflineStore,
        generator::{StoreShape, generate_store},
    },
};
use xalog_platform::{
    simulated_disk::{Fault, IoKind, SimulatedDisk},
    simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::BranchState;

use crate::support::*;

pub async fn generate_disk(options: &EngineOptions, shape: &StoreShape) -> Arc<SimulatedDisk> {
    let disk = Arc::new(SimulatedDisk::new(1));
    let environment = SimulatedScheduler::new(1).create_environment(&disk);
    generate_store(&environment, Path::new(DATA_DIRECTORY), options, shape).await.unwrap();
    disk.lose_power();
    disk
}

pub async fn read_row(node: &TestNode, shape: &StoreShape, row_number: u64) -> Option<Vec<u8>> {
    let get = xalog_proto::Get { key: shape.build_key(row_number), ..Default::default() };
    let operation = xalog_proto::Operation { kind: Some(xalog_proto::operation::Kind::Get(get)) };
    node.read(operation).await.unwrap().value
}

async fn check_contents(node: &TestNode, shape: &StoreShape) {
    for row_number in 0..shape.segment_count * shape.values_per_segment {
        let expected = (row_number < shape.get_row_count()).then(|| vec![0; shape.value_length as usize]);
        assert_eq!(read_row(node, shape, row_number).await, expected, "row {row_number} of {shape:?}");
    }
    for outcome_number in 0..shape.segment_count * shape.outcomes_per_segment {
        assert_eq!(
            node.get_state(Some(StoreShape::build_xid(outcome_number))).await,
            Ok(BranchState::Committed)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn every_shape_passes_verification_and_keeps_its_contents_through_cleaning_and_rebuilds() {
    for (row_count, value_length, has_deletes) in
        [(100, 40_000, false), (100, 40_000, true), (3000, 100, false), (3000, 100, true)]
    {
        let (options, shape) =
            (get_small_options(), StoreShape::from_rows(row_count, 24, value_length, 32 << 10));
        let shape = StoreShape { has_deletes, outcomes_per_segment: 5, ..shape };
        let disk = generate_disk(&options, &shape).await;
        let environment = SimulatedScheduler::new(2).create_environment(&disk.fork(2));
        let store = OfflineStore::open(&environment, Path::new(DATA_DIRECTORY)).unwrap();
        let verification = store.verify(1, &|_| (), &|fault| panic!("{fault:?} in {shape:?}")).unwrap();
        assert_eq!(verification.live_value_count, Some(shape.get_row_count() + 1));

        check_contents(&TestNode::open(disk.fork(3).into(), options.clone()).rebuild().await, &shape).await;
        let node = TestNode::open(disk, options);
        assert!(!node.engine.get_status().recovery.was_rebuilt);
        check_contents(&node, &shape).await;
        node.engine.clean_log().await.unwrap();
        assert!(node.engine.get_status().cleaned_segment_count >= shape.segment_count / 2);
        check_contents(&node, &shape).await;
        check_contents(&node.rebuild().await, &shape).await;
    }
}

/// The simulation's `large_stores` has the cases of a group.
#[tokio::test(start_paused = true)]
async fn a_start_reads_no_more_files_in_a_larger_store() {
    let options = EngineOptions { is_cleaner_enabled: false, ..EngineOptions::default() };
    let mut counts = Vec::new();
    for row_count in [500, 5000] {
        let shape = StoreShape::from_rows(row_count, 24, 400, 8 << 10);
        let disk =
            generate_disk(&options, &StoreShape { has_deletes: true, outcomes_per_segment: 8, ..shape })
                .await;
        let count_reads =
            || disk.get_operation_count(Some(IoKind::Open)) + disk.get_operation_count(Some(IoKind::Read));
        let earlier_count = count_reads();
        TestNode::open(disk.clone(), options.clone()).recover(0, Vec::new()).await;
        counts.push(count_reads() - earlier_count);
    }
    assert!(counts[1] <= counts[0], "{counts:?}");
}

/// A sweep's marks take more than twice the memory limit of 8 KiB.
async fn open_store_with_little_memory(has_deletes: bool) -> (TestNode, StoreShape) {
    let options = EngineOptions { cache_size: 128 << 10, is_cleaner_enabled: false, ..get_small_options() };
    let shape = StoreShape { has_deletes, ..StoreShape::from_rows(120_000, 9, 1, 8 << 10) };
    (TestNode::open(generate_disk(&options, &shape).await, options), shape)
}

async fn check_row_sample(node: &TestNode, shape: &StoreShape) {
    for row_number in (0..shape.segment_count * shape.values_per_segment).step_by(37) {
        let expected = (row_number < shape.get_row_count()).then(|| vec![0]);
        assert_eq!(read_row(node, shape, row_number).await, expected, "row {row_number}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_number_of_sweeps_does_not_depend_on_the_memory_for_marks() {
    for has_deletes in [false, true] {
        let (node, shape) = open_store_with_little_memory(has_deletes).await;
        node.engine.clean_log().await.unwrap();
        let status = node.engine.get_status();
        // With 1,024 marks each, the victims alone would take 100 sweeps.
        assert!(status.index_sweep_count <= if has_deletes { 64 } else { 32 }, "{status:?}");
        assert!(status.cleaned_segment_count > shape.segment_count / 2, "{status:?}");
        // The last victims are looked up, because that reads less than a sweep.
        assert!(status.cleaner_lookup_count < shape.get_row_count() / 10, "{status:?}");
        check_row_sample(&node, &shape).await;
        let node = node.rebuild().await;
        check_row_sample(&node, &shape).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_writes_and_damage_of_the_mark_file_lose_no_row() {
    let (node, shape) = open_store_with_little_memory(false).await;
    let path = Path::new("/data/index/marks");
    node.disk.schedule_fault(Fault { skip_count: 30, ..Fault::fail_next(IoKind::Write, "marks") });
    let damage_marks = async {
        let mut bit_index = 0;
        loop {
            // Between a sweep and the pass that loads its marks.
            let mut hold = node.scheduler.hold_point("cleaner.before_plan");
            hold.wait_until_reached().await;
            if bit_index < 8 && node.disk.list_files("/data/index").contains(&path.into()) {
                (0..node.disk.read_file(path).len() as u64)
                    .step_by(500)
                    .for_each(|offset| node.disk.flip_bit(path, offset, bit_index));
                bit_index += 1;
            }
        }
    };
    tokio::select! {
        biased;
        () = damage_marks => unreachable!("the loop never ends"),
        result = node.engine.clean_log() => result.map(drop).unwrap(),
    }
    assert_eq!(node.disk.take_injected_faults().len(), 1);
    assert!(node.engine.get_status().cleaner_lookup_count > 0);
    assert!(!node.disk.list_files("/data/index").contains(&path.into()));
    check_row_sample(&node.rebuild().await, &shape).await;
}
