//! A volume that the node has filled itself, and that only deletes can free.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::time::{Instant, sleep};
use xalog_engine::EngineOptions;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode, Operation,
};

use crate::support::*;

/// Simulated time for which a request may be refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(120);

/// What another process does once the node refuses new values.
#[derive(Clone, Copy, PartialEq)]
enum Competitor {
    TakesFreeSpaceOnce,
    KeepsTakingFreeSpace,
    LeavesReserveOfFourSegments,
}

#[derive(Debug)]
struct Shape {
    capacity: u64,
    value_length: usize,
    rows_per_branch: usize,
    in_doubt_count: usize,
}

fn list_keys(shape: &Shape, number: usize) -> impl Iterator<Item = String> {
    (0..shape.rows_per_branch).map(move |index| format!("load/{number:06}/{index:04}"))
}

fn create_puts(shape: &Shape, number: usize) -> Vec<Operation> {
    list_keys(shape, number).map(|key| put(&key, vec![1; shape.value_length])).collect()
}

/// Returns the number of committed branches.
async fn fill_volume(node: &TestNode, shape: &Shape) -> usize {
    let (mut branch_count, mut refusal_count) = (0, 0);
    while refusal_count < 3 {
        let puts = create_puts(shape, branch_count);
        match node.start(&format!("put{branch_count}/{refusal_count}"), puts, Commit).await {
            Ok(_) => (branch_count, refusal_count) = (branch_count + 1, 0),
            Err(error) => {
                assert_eq!(error.code(), ErrorCode::StorageFull, "{error:?}");
                refusal_count += 1;
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
    branch_count
}

async fn commit_with_retries(node: &TestNode, shape: &Shape, name: &str, operations: Vec<Operation>) {
    let start_time = Instant::now();
    for attempt in 0.. {
        let name = format!("{name}/{attempt}");
        if node.start(&name, operations.clone(), Prepare).await.is_ok() {
            node.commit(&name).await.unwrap();
            return;
        }
        let status = node.engine.get_status();
        assert!(start_time.elapsed() < REFUSAL_TIMEOUT, "{name} is refused for {shape:?}: {status:?}");
        sleep(Duration::from_millis(200)).await;
    }
}

async fn keep_taking_free_space(disk: Arc<SimulatedDisk>) {
    loop {
        sleep(Duration::from_millis(230)).await;
        disk.take_free_space();
    }
}

async fn check_recovery_through_deletes(seed: u64, value_length: usize, competitor: Competitor) {
    let mut random = SmallRng::seed_from_u64(seed);

    // Single decisions take a block each, which only a whole reserve provides for.
    let has_many_in_doubt = seed.is_multiple_of(5) && competitor != Competitor::LeavesReserveOfFourSegments;
    let shape = Shape {
        capacity: random.random_range(5 << 20..if value_length < 500 { 10 << 20 } else { 24 << 20 }),
        value_length,
        rows_per_branch: random.random_range(8000..50_000) / (value_length + 20),
        in_doubt_count: random.random_range(0..if has_many_in_doubt { 1500 } else { 100 }),
    };
    let segment_size = [128 << 10, 256 << 10][random.random_range(0..2)];
    let node = TestNode::create(EngineOptions {
        segment_size,
        index_table_size: [32 << 10, 256 << 10, 64 << 20][seed as usize % 3],
        ..get_small_options()
    });
    node.disk.set_capacity(shape.capacity);
    let names: Vec<String> = (0..shape.in_doubt_count).map(|index| format!("held{index}")).collect();
    for name in &names {
        node.start(name, vec![put(name, "value")], Prepare).await.unwrap();
    }
    let branch_count = fill_volume(&node, &shape).await;
    if competitor == Competitor::LeavesReserveOfFourSegments {
        let path = node.disk.list_files("/").into_iter().find(|path| path.ends_with("reserve")).unwrap();
        node.disk.write_file(&path, &vec![0; 4 * segment_size as usize]);
    }
    node.disk.take_free_space();
    let competitor_task = (competitor == Competitor::KeepsTakingFreeSpace)
        .then(|| tokio::spawn(keep_taking_free_space(node.disk.clone())));
    let mut node = node.lose_power().await;
    for name in &names {
        tokio::time::timeout(REFUSAL_TIMEOUT, node.commit(name))
            .await
            .unwrap_or_else(|_| panic!("{name} is blocked for {shape:?}: {:?}", node.engine.get_status()))
            .unwrap();
    }

    // In this order no segment has much dead data until all have.
    let mut keys: Vec<String> = (0..branch_count).flat_map(|number| list_keys(&shape, number)).collect();
    keys.shuffle(&mut random);
    let (deleted_keys, kept_keys) = keys.split_at(keys.len() * 2 / 3);
    for keys in deleted_keys.chunks(deleted_keys.len().div_ceil(8)) {
        let delete_rows = async |keys: &[String]| {
            commit_with_retries(&node, &shape, &keys[0], keys.iter().map(|key| delete(key)).collect()).await;
        };
        let branches = stream::iter(keys.chunks(random.random_range(10..100)));
        branches.for_each_concurrent(random.random_range(1..16), delete_rows).await;
        if random.random_bool(0.3) {
            node = node.lose_power().await;
        }
    }
    competitor_task.inspect(|task| task.abort());
    // Without the other process's file, the deletes must have made room for half as many rows.
    node.disk.set_capacity(shape.capacity);
    for number in branch_count..branch_count + branch_count / 3 {
        commit_with_retries(&node, &shape, &format!("put{number}"), create_puts(&shape, number)).await;
    }

    let node = node.rebuild().await;
    for (keys, value) in [(deleted_keys, None), (kept_keys, Some(vec![1; value_length]))] {
        for key in keys.iter().step_by(50) {
            assert_eq!(node.read_value(key).await, value);
        }
    }
}

fn run_seeds(seed_count: usize, competitor: Competitor) {
    // `XALOG_SEED_FACTOR=100` makes a longer run.
    let factor: usize = std::env::var("XALOG_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap());
    let seeds = [20, 100, 500, 4000].iter().cycle().take(seed_count * factor).enumerate();
    let has_failed = |(seed, value_length): &(usize, &usize)| {
        let check = check_recovery_through_deletes(*seed as u64, **value_length, competitor);
        catch_unwind(AssertUnwindSafe(|| build_runtime().block_on(check))).is_err()
    };
    assert_eq!(seeds.filter(has_failed).collect::<Vec<_>>(), [], "seeds and value lengths");
}

#[test]
fn scattered_deletes_free_a_volume_that_is_full_of_rows_of_any_size() {
    run_seeds(12, Competitor::TakesFreeSpaceOnce);
}

#[test]
fn a_process_that_keeps_taking_free_space_does_not_get_the_reserve() {
    run_seeds(8, Competitor::KeepsTakingFreeSpace);
}

#[test]
fn deletes_free_a_volume_whose_reserve_has_no_room_for_a_merge() {
    // Not every seed can recover from this. These need the floor of spare segments to be lowered.
    for (seed, value_length) in [(23, 500), (29, 500), (32, 300), (40, 300)] {
        let competitor = Competitor::LeavesReserveOfFourSegments;
        build_runtime().block_on(check_recovery_through_deletes(seed, value_length, competitor));
    }
}

/// Fills the volume with prepared increments of 50 keys each. Their commits take as much log as the prepares did.
async fn check_increments_commit_on_full_volume(shares_keys: bool, restarts_before_commits: bool) {
    let build_key = |name: &str, index| format!("{}/{index:-<400}", if shares_keys { "" } else { name });
    let build_increments = |name: &str| (0..50).map(|index| increment(&build_key(name, index), 1)).collect();
    let (node, names) =
        commit_holders_of_full_volume(Vec::new(), build_increments, restarts_before_commits).await;
    let expected_value = if shares_keys { names.len() as i64 } else { 1 };
    assert_eq!(node.read_counter(&build_key(&names[0], 0)).await, expected_value);
}

/// Returns the restarted node, and the names of the branches.
async fn commit_holders_of_full_volume(
    initial_operations: Vec<Operation>,
    build_operations: impl Fn(&str) -> Vec<Operation>,
    restarts_before_commits: bool,
) -> (TestNode, Vec<String>) {
    let mut node = TestNode::create(EngineOptions { segment_size: 128 << 10, ..get_small_options() });
    node.disk.set_capacity(24 << 20);
    node.start("load", initial_operations, Commit).await.unwrap();
    let (mut names, mut refusal_count) = (Vec::new(), 0);
    while refusal_count < 3 {
        let name = format!("{}/{refusal_count}", names.len());
        match node.start(&name, build_operations(&name), Prepare).await {
            Ok(_) => {
                refusal_count = 0;
                names.push(name);
            }
            Err(error) => {
                assert_eq!(error.code(), ErrorCode::StorageFull);
                refusal_count += 1;
                sleep(Duration::from_secs(2)).await;
            }
        }
    }
    assert!(names.len() > 100 && node.engine.get_status().is_storage_full, "{} branches", names.len());
    node.disk.take_free_space();
    if restarts_before_commits {
        node = node.lose_power().await;
    }
    let commits = futures::future::try_join_all(names.iter().map(|name| node.commit(name)));
    let result = tokio::time::timeout(REFUSAL_TIMEOUT, commits).await;
    result.unwrap_or_else(|_| panic!("a commit is blocked: {:?}", node.engine.get_status())).unwrap();
    (node.lose_power().await, names)
}

/// Each commit takes a hundred times as much log as its prepare did.
#[tokio::test(start_paused = true)]
async fn holders_of_fields_that_filled_the_volume_can_commit() {
    for restarts_before_commits in [false, true] {
        let keys = Vec::from_iter((0..8).map(|index| format!("row/{index}")));
        let puts = keys.iter().map(|key| put(key, vec![0; 4096])).collect();
        let build_updates = |_: &str| keys.iter().map(|key| update(key, [add_field(0, 1)])).collect();
        let (node, names) = commit_holders_of_full_volume(puts, build_updates, restarts_before_commits).await;
        assert_eq!(node.read_value("row/7").await.unwrap()[..8], encode_fields(&[names.len() as i64]));
    }
}

#[tokio::test(start_paused = true)]
async fn holders_that_filled_the_volume_can_commit() {
    check_increments_commit_on_full_volume(true, false).await;
}

/// Each commit also adds 50 index entries.
#[tokio::test(start_paused = true)]
async fn holders_of_distinct_counters_that_filled_the_volume_can_commit_after_a_restart() {
    check_increments_commit_on_full_volume(false, true).await;
}
