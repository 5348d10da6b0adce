//! The change feed of a real group, through the Rust client and the command line.

use std::{collections::BTreeMap, fs};

use futures::TryStreamExt;
use serde_json::{Value, json};
use xalog_client::{
    Branch, ChangeFeed, Client, Snapshot,
    operation::{delete, increment, put},
};
use xalog_proto::{ErrorCode, Operation, Scan};

use crate::support::{LONG_TIMEOUT, build_client_options, group::TestGroup, run_xalog};

fn start_branch(client: &Client, name: impl std::fmt::Display) -> Branch {
    Branch::new(client, format!("1:{name}:feed").parse().unwrap())
}

async fn commit_in_two_phases(client: &Client, name: impl std::fmt::Display, operations: Vec<Operation>) {
    let mut branch = start_branch(client, name);
    branch.execute_and_prepare(operations, Vec::new()).await.unwrap();
    branch.commit().await.unwrap();
}

async fn write_rows(client: &Client, numbers: std::ops::Range<i64>) {
    for number in numbers {
        let operations = vec![
            put(format!("row/{}", number % 7), number.to_be_bytes().repeat(1_000)),
            delete(format!("row/{}", (number + 3) % 7)),
            increment("total", 1, None, None),
        ];
        commit_in_two_phases(client, number, operations).await;
    }
}

async fn load_snapshot(client: &Client) -> (String, BTreeMap<Vec<u8>, Vec<u8>>) {
    let snapshot = Snapshot::create(client, LONG_TIMEOUT).await.unwrap();
    let pages: Vec<_> = snapshot.scan(Scan::default()).try_collect().await.unwrap();
    let rows = pages.into_iter().flat_map(|page| page.rows).map(|row| (row.key.into(), row.value.into()));
    (snapshot.get_position().into(), rows.collect())
}

#[tokio::test]
async fn a_consumer_has_the_rows_of_the_store_after_failovers_and_cleaning() {
    const ROUND_LENGTH: i64 = 30;
    let mut group = TestGroup::start().await;
    write_rows(&group.connect_to_leader().await, 0..ROUND_LENGTH).await;
    let (position, mut rows) = load_snapshot(&group.create_client()).await;
    let mut feed = ChangeFeed::subscribe(&group.get_endpoint(), build_client_options(), Some(&position), "")
        .await
        .unwrap();
    let mut positions = Vec::new();
    for round in 1..=3 {
        let numbers = round * ROUND_LENGTH..(round + 1) * ROUND_LENGTH;
        write_rows(&group.connect_to_leader().await, numbers.clone()).await;
        let leader = group.wait_for_leader().await;
        group.run_command(leader, &["clean"]).assert_success();
        group.members[leader].kill().unwrap();
        for number in numbers {
            let commit = feed.read_commit().await.unwrap();
            for change in commit.changes {
                rows.remove(&change.key);
                rows.extend(change.value.map(|value| (change.key, value)));
            }
            assert_eq!(rows[&b"total"[..]], (number + 1).to_be_bytes());
            positions.push(commit.position);
        }
        group.members[leader].start().unwrap();
        group.wait_until_redundant().await;
    }
    assert!(rows == load_snapshot(&group.create_client()).await.1);

    // A consumer that was down meanwhile finds the same commits on each member.
    for member in &group.members {
        let mut feed =
            ChangeFeed::subscribe(&member.get_endpoint(), build_client_options(), Some(&position), "")
                .await
                .unwrap();
        for position in &positions {
            assert_eq!(&feed.read_commit().await.unwrap().position, position);
        }
    }
}

#[tokio::test]
async fn changes_continues_an_export_and_refuses_a_position_that_it_cannot_continue() {
    let mut group = TestGroup::start_with(3, &["--history-size=0"]).await;
    let (client, path) = (group.create_client(), group.directory.path().join("rows.jsonl"));
    commit_in_two_phases(&client, "first", vec![put("a/1", "old")]).await;
    let export = group.run_command(0, &["export", path.to_str().unwrap(), "--json"]);
    let summary: Value = serde_json::from_str(&export.stdout).unwrap();
    let position = summary["positions"].as_object().unwrap().values().next().unwrap().as_str().unwrap();
    assert_eq!(fs::read_to_string(path).unwrap().lines().count(), 1);

    start_branch(&client, "undecided").execute_and_prepare(vec![put("a/2", "")], Vec::new()).await.unwrap();
    commit_in_two_phases(&client, "other", vec![put("b/1", "")]).await;
    commit_in_two_phases(&client, "second", vec![delete("a/1"), put("a/3", [0xff]), put("b/2", "")]).await;
    let result = group.run_command(1, &["changes", "--from", position, "--prefix=a/", "--limit=1", "--json"]);
    let commit: Value = serde_json::from_str(&result.stdout).unwrap();
    assert_eq!(commit["xid"], "1:second:feed");
    assert_eq!(commit["changes"], json!([{"key": "a/1", "value": null}, {"key": "a/3", "value_hex": "ff"}]));
    assert!(
        run_xalog(&["changes", "--from=7", "--endpoint", &group.get_endpoint()])
            .stderr
            .contains("INVALID_ARGUMENT")
    );

    let get_refusal = async |endpoint: String| {
        ChangeFeed::subscribe(&endpoint, build_client_options(), Some(position), "").await.err()?.get_code()
    };
    // A removed segment can still be read until its file is recycled.
    for round in 0..100 {
        if get_refusal(group.members[0].get_endpoint()).await.is_some() {
            break;
        }
        write_rows(&client, 40 * round..40 * (round + 1)).await;
        group.run_command(0, &["clean"]).assert_success();
    }
    assert_eq!(get_refusal(group.members[0].get_endpoint()).await, Some(ErrorCode::HistoryExpired));
    group.serve_alone(0);
    assert_eq!(get_refusal(group.members[0].get_endpoint()).await, Some(ErrorCode::HistoryDiverged));
}

#[tokio::test]
async fn a_consumer_that_does_not_read_delays_no_commit_and_misses_none() {
    let group = TestGroup::start_with(1, &[]).await;
    let client = group.create_client();
    commit_in_two_phases(&client, "earlier", vec![put("earlier", "")]).await;
    let mut feed =
        ChangeFeed::subscribe(&group.get_endpoint(), build_client_options(), None, "").await.unwrap();
    for number in 0..12 {
        commit_in_two_phases(&client, number, vec![put("large", vec![number; 4 << 20])]).await;
    }
    for number in 0..12 {
        assert!(feed.read_commit().await.unwrap().changes[0].value() == vec![number; 4 << 20]);
    }
}
