//! What a node without followers still answers when both its index tables and its log are damaged.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::sleep;
use xalog_engine::EngineOptions;
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode,
};

use crate::support::*;

const REPAIR_DURATION: Duration = Duration::from_secs(10);

/// Ends with a batch that a restart reads in place of the earlier ones.
async fn write_checkpoint_after_other_keys(node: &TestNode) {
    node.start(&format!("last {}", node.engine.get_durable_sequence()), vec![put("~", "")], Commit)
        .await
        .unwrap();
    node.engine.write_checkpoint().await.unwrap();
}

fn delete_tables(node: &TestNode) {
    let paths = node.disk.list_files("/data/index");
    let tables = paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "table"));
    tables.for_each(|path| node.disk.delete_file(path));
}

/// Flips a bit in the first record that has the XID or the key `name`, and restarts without any table.
async fn restart_with_damage(node: TestNode, name: &str) -> TestNode {
    write_checkpoint_after_other_keys(&node).await;
    let path = "/data/log/head-000000000000.segment";
    let offset = node.disk.read_file(path).windows(name.len()).position(|bytes| bytes == name.as_bytes());
    node.disk.flip_bit(path, offset.unwrap() as u64, 0);
    delete_tables(&node);
    node.lose_power().await
}

#[tokio::test(start_paused = true)]
async fn a_row_that_the_damaged_record_may_have_replaced_stays_unreadable() {
    for (operation, completion) in
        [(put("key", "new"), Commit), (delete("key"), Commit), (put("key", "new"), Prepare)]
    {
        let node = TestNode::create(get_small_options());
        node.start("earlier", vec![put("key", "old")], Commit).await.unwrap();
        node.start("damaged", vec![operation], completion).await.unwrap();
        node.start("later", vec![put("other", "value")], Commit).await.unwrap();
        node.commit("damaged").await.unwrap();
        let node = restart_with_damage(node, "damaged").await;
        sleep(REPAIR_DURATION).await;
        assert_eq!(get_code(node.read(get("key")).await), ErrorCode::Overloaded);
        assert_eq!(node.read_value("other").await.unwrap(), b"value");
        node.commit("earlier").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_outcome_that_the_damaged_record_may_have_replaced_after_its_expiry_stays_unreadable() {
    let retention = Duration::from_secs(100);
    let node = TestNode::create(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    node.roll_back("reused", None).await.unwrap();
    sleep(3 * retention).await;
    node.start("reused", vec![put("damaged", "value")], Commit).await.unwrap();
    let node = restart_with_damage(node, "damaged").await;
    sleep(REPAIR_DURATION).await;
    assert_eq!(get_code(node.roll_back("reused", None).await), ErrorCode::Overloaded);
}

/// The commit's entry is in the memtable, in a new table, or in a new table that is lost too.
#[tokio::test(start_paused = true)]
async fn a_commit_during_the_pass_is_not_replaced_by_an_older_entry() {
    for (is_flushed, is_lost) in [(false, false), (true, false), (true, true)] {
        let node = TestNode::create(get_small_options());
        node.start("damaged", vec![put("other", "value")], Commit).await.unwrap();
        node.start("row", vec![put("key", "old")], Commit).await.unwrap();
        node.start("in doubt", vec![put("key", "new")], Prepare).await.unwrap();
        let node = restart_with_damage(node, "damaged").await;
        let mut hold = node.scheduler.hold_point("repair.after_sort");
        hold.wait_until_reached().await;
        node.commit("in doubt").await.unwrap();
        if is_flushed {
            node.engine.write_checkpoint().await.unwrap();
        }
        if is_lost {
            let paths = node.disk.list_files("/data/index");
            let is_table = |path: &&std::path::PathBuf| {
                path.parent().unwrap().ends_with("index")
                    && path.extension().is_some_and(|extension| extension == "table")
            };
            paths.iter().filter(is_table).for_each(|path| node.disk.flip_bit(path, 0, 0));
        }
        drop(hold);
        sleep(6 * REPAIR_DURATION).await;
        assert_eq!(node.read_value("key").await.unwrap(), b"new");
    }
}

/// Returns the rows, and whether each branch has committed.
async fn run_random_work(
    node: &TestNode,
    random: &mut SmallRng,
) -> (BTreeMap<String, Option<Vec<u8>>>, BTreeMap<String, bool>) {
    let (mut rows, mut outcomes, mut prepared) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for number in 0..200 {
        let (name, key) = (format!("branch {number}"), format!("key {}", random.random_range(0..30)));
        let value = random.random_bool(0.8).then(|| name.repeat(random.random_range(1..50)).into_bytes());
        let operation = value.clone().map_or(delete(&key), |value| put(&key, value));
        if node.start(&name, vec![operation], Prepare).await.is_ok() {
            prepared.push((name, key, value));
        }
        while prepared.len() > if number < 199 { 4 } else { 0 } {
            let (name, key, value) = prepared.remove(random.random_range(0..prepared.len()));
            let commits = random.random_bool(0.8);
            if commits {
                node.commit(&name).await.unwrap();
                rows.insert(key, value);
            } else {
                node.roll_back(&name, None).await.unwrap();
            }
            outcomes.insert(name, commits);
        }
        if number < 190 && random.random_ratio(1, 100) {
            node.engine.clean_log().await.unwrap();
        }
    }
    (rows, outcomes)
}

#[tokio::test(start_paused = true)]
async fn random_damage_to_the_log_never_gives_a_wrong_answer() {
    let (mut salvaged_count, mut refused_count) = (0, 0);
    for seed in 0..100 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
        let (rows, outcomes) = run_random_work(&node, random).await;
        write_checkpoint_after_other_keys(&node).await;
        let log = node.engine.get_log();
        let mut segments = log.list_segments();
        segments.retain(|segment| {
            !segment.is_head() || segment.get_successor() < log.get_tip().last_batch.segment
        });
        for _ in 0..random.random_range(1..4) {
            let path = log.get_segment_path(*segments.choose(random).unwrap());
            // Headers and metadata are at the starts of blocks.
            let block_index = random.random_range(0..node.disk.read_file(&path).len() as u64 / 4096);
            node.disk.flip_bit(path, block_index * 4096 + random.random_range(0..90), 0);
        }
        delete_tables(&node);
        let mut node = node.lose_power().await;
        for _ in 0..2 {
            sleep(REPAIR_DURATION).await;
            let is_damaged = node.engine.get_status().index.damaged_table_count > 0;
            for (key, value) in &rows {
                match node.read(get(key)).await {
                    Ok(result) => {
                        assert_eq!(&result.value, value, "seed {seed}, {key}");
                        salvaged_count += usize::from(is_damaged);
                    }
                    Err(error) => {
                        assert!(
                            matches!(error.code(), ErrorCode::Overloaded | ErrorCode::DataCorrupted),
                            "{error:?}"
                        );
                        refused_count += 1;
                    }
                }
            }
            for (name, has_committed) in &outcomes {
                let code = node.commit(name).await.err().map(|error| error.code());
                let expected_code = (!has_committed).then_some(ErrorCode::AlreadyDecided);
                assert!(
                    code == expected_code || code == Some(ErrorCode::Overloaded),
                    "seed {seed}, {name}: {code:?}"
                );
            }
            node = node.lose_power().await;
        }
        node.engine.close().await;
    }
    assert!(
        salvaged_count > 500 && refused_count > 500,
        "{salvaged_count} salvaged, {refused_count} refused"
    );
}
