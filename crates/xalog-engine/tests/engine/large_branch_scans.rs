//! Scans in a branch that has many keys and range locks of its own.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng};
use xalog_engine::{EngineOptions, LockTarget};
use xalog_proto::{Completion, ErrorCode, ExecuteRequest, Operation};

use crate::support::*;

/// Two operations for each row reach the limit of a branch.
const ROW_COUNT: usize = 50_000;

fn build_key(index: usize) -> String {
    format!("{index:06}")
}

/// The operations of one branch, each with the keys that it must return.
struct Script {
    node: TestNode,
    /// Of the next scans.
    is_reverse: bool,
    rows: BTreeSet<usize>,
    steps: Vec<(Operation, Vec<usize>)>,
}

impl Script {
    async fn load_rows(indexes: impl Iterator<Item = usize>, is_reverse: bool) -> Self {
        let (node, rows) = (TestNode::create(EngineOptions::default()), BTreeSet::from_iter(indexes));
        let operations = rows.iter().map(|index| put(&build_key(*index), [1; 8])).collect();
        node.start("load", operations, Completion::Commit).await.unwrap();
        Self { node, is_reverse, rows, steps: Vec::new() }
    }

    fn add_get(&mut self, index: usize) {
        self.steps.push((get(&build_key(index)), Vec::new()));
    }

    fn add_put(&mut self, index: usize) {
        self.rows.insert(index);
        self.steps.push((put(&build_key(index), [2; 8]), Vec::new()));
    }

    fn add_increment(&mut self, index: usize) {
        self.rows.insert(index);
        self.steps.push((increment(&build_key(index), 1), Vec::new()));
    }

    fn add_delete(&mut self, index: usize) {
        self.rows.remove(&index);
        self.steps.push((delete(&build_key(index)), Vec::new()));
    }

    fn add_scan(&mut self, start: usize, end: usize, limit: usize) -> Vec<usize> {
        let rows = self.rows.range(start..end).copied();
        let indexes: Vec<_> =
            if self.is_reverse { rows.rev().take(limit).collect() } else { rows.take(limit).collect() };
        let operation = build_scan(&build_key(start), &build_key(end), limit as u32, self.is_reverse);
        self.steps.push((operation, indexes.clone()));
        indexes
    }

    /// Scans `limit` rows, and deletes the last of them.
    fn add_pop(&mut self, limit: usize) -> Option<usize> {
        self.add_scan(0, ROW_COUNT, limit).pop().inspect(|index| self.add_delete(*index))
    }

    /// Checks every result, and that no key is in two of the branch's range locks. Leaves it prepared.
    async fn run_steps(&self, request_size: usize) {
        let mut branch_token = Vec::new();
        for steps in self.steps.chunks(request_size) {
            let operations = steps.iter().map(|(operation, _)| operation.clone()).collect();
            let request = ExecuteRequest {
                xid: to_xid("x"),
                branch_token,
                operations,
                // The simulated scheduler adds delays to reads.
                branch_timeout_ms: Some(u32::MAX),
                ..Default::default()
            };
            let response = self.node.execute(request).await.unwrap();
            assert_eq!(response.results.len(), steps.len());
            for ((operation, indexes), result) in steps.iter().zip(response.results) {
                let keys: Vec<_> = result.rows.into_iter().map(|row| row.key).collect();
                assert_eq!(keys, Vec::from_iter(indexes.iter().copied().map(build_key)), "{operation:?}");
            }
            branch_token = response.branch_token;
        }
        self.node.prepare("x", &branch_token).await.unwrap();
        let mut ranges = Vec::new();
        for lock in self.node.engine.list_branches(1, usize::MAX).remove(0).locks {
            if let LockTarget::Range { start, end } = lock.target {
                ranges.push((start, end));
            }
        }
        ranges.sort();
        assert!(!ranges.is_empty());
        assert_eq!(ranges.windows(2).find(|pair| pair[0].1 > pair[1].0), None, "two range locks overlap");
    }

    async fn check_linear_work(&self, request_size: usize) {
        self.run_steps(request_size).await;
        let skipped_count = self.node.engine.get_status().scan_skipped_key_count;
        let operation_count = self.steps.len() as u64;
        assert!(
            (1..2 * operation_count).contains(&skipped_count),
            "{operation_count} operations skipped {skipped_count} keys"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn draining_a_queue_takes_linear_work_and_its_locks_survive_a_restart() {
    for is_reverse in [false, true] {
        let mut script = Script::load_rows(0..ROW_COUNT, is_reverse).await;
        (0..ROW_COUNT).for_each(|_| _ = script.add_pop(1));
        script.check_linear_work(usize::MAX).await;
        let node = script.node.lose_power().await;
        let insertion = node.start("insert", vec![put("025000-gap", "")], Completion::Commit).await;
        assert_eq!(get_code(insertion), ErrorCode::LockConflict);
        node.commit("x").await.unwrap();
        assert_eq!(node.read(scan("", "", 0)).await.unwrap().rows, []);
    }
}

#[tokio::test(start_paused = true)]
async fn draining_a_queue_behind_its_first_row_takes_linear_work_in_many_requests() {
    for is_reverse in [false, true] {
        let mut script = Script::load_rows(0..4000, is_reverse).await;
        (1..4000).for_each(|_| _ = script.add_pop(2));
        script.check_linear_work(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reinserting_deleted_rows_takes_linear_work() {
    for is_reverse in [false, true] {
        let (mut script, mut random) =
            (Script::load_rows(0..4000, is_reverse).await, StdRng::seed_from_u64(1));
        let mut deleted_indexes = Vec::new();
        while let Some(index) = script.add_pop(1) {
            deleted_indexes.push(index);
            script.add_put(deleted_indexes[random.random_range(0..deleted_indexes.len())]);
            script.add_pop(1);
        }
        script.check_linear_work(100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scans_over_locks_on_absent_keys_take_linear_work() {
    for is_reverse in [false, true] {
        let mut script = Script::load_rows([0, 4000].into_iter(), is_reverse).await;
        for index in 1..4000 {
            if index % 2 == 0 {
                script.add_get(index);
            } else {
                script.add_put(index);
                script.add_delete(index);
            }
            script.add_scan(0, ROW_COUNT, 10);
        }
        script.check_linear_work(100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nested_scans_over_deleted_rows_take_linear_work() {
    for is_reverse in [false, true] {
        let mut script = Script::load_rows(0..4000, is_reverse).await;
        (0..4000).for_each(|index| script.add_delete(index));
        (1..=2000).for_each(|radius| drop(script.add_scan(2000 - radius, 2000 + radius, 1)));
        script.check_linear_work(100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn random_scans_and_writes_match_a_set() {
    const KEY_COUNT: usize = 1000;
    for seed in 0..10 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut script = Script::load_rows((0..KEY_COUNT).filter(|_| random.random_bool(0.7)), false).await;
        for _ in 0..1000 {
            script.is_reverse = random.random();
            let start = random.random_range(0..KEY_COUNT);
            let end = start + random.random_range(1..200);
            match random.random_range(0..100) {
                0..3 => (start..end).for_each(|index| script.add_delete(index)),
                3..5 => (start..end).for_each(|index| script.add_get(index)),
                5..25 => script.add_put(start),
                25..35 => script.add_increment(start),
                35..45 => _ = script.add_pop(random.random_range(1..10)),
                _ => drop(script.add_scan(start, end, random.random_range(1..20))),
            }
        }
        script.run_steps(random.random_range(1..100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_its_own_increments_and_conflicts_only_with_holders_in_its_covered_range() {
    let node = TestNode::create(get_small_options());
    node.start("holder", vec![increment("b", 1)], Completion::Prepare).await.unwrap();
    let build_operations = |limit| vec![increment("a", 1), increment("b", 1), scan("", "", limit)];
    let response = node.start("x", build_operations(1), Completion::Commit).await.unwrap();
    assert_eq!(response.results[2].rows[0].value[..], 1i64.to_be_bytes());
    assert_eq!(
        get_code(node.start("y", build_operations(2), Completion::Commit).await),
        ErrorCode::LockConflict
    );
}

#[tokio::test(start_paused = true)]
async fn draining_a_queue_with_read_committed_takes_linear_work() {
    use xalog_proto::{Scan, operation::Kind};
    let (node, keys) = (TestNode::create(EngineOptions::default()), Vec::from_iter((0..4000).map(build_key)));
    node.start("load", keys.iter().map(|key| put(key, "")).collect(), Completion::Commit).await.unwrap();
    let scan =
        Operation { kind: Some(Kind::Scan(Scan { limit: 1, read_committed: true, ..Scan::default() })) };
    let operations = keys.iter().flat_map(|key| [scan.clone(), delete(key)]).collect();
    let results = node.start("drain", operations, Completion::Commit).await.unwrap().results;
    assert!(results.iter().flat_map(|result| &result.rows).map(|row| &row.key).eq(&keys));
    assert!(node.engine.get_status().scan_skipped_key_count < 16_000);
}
