//! `delete` of a prefix or a range, `estimate`, and `scan --keys-only`.

use serde_json::json;
use xalog_client::{ChangeFeed, Client, RangeDelete, operation::put};
use xalog_proto::KeySelection;

use crate::support::{group::TestGroup, *};

async fn load_rows(client: &Client, row_count: usize) {
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let keys =
        (0..row_count).map(|index| format!("2025/{index:05}")).chain(["2024/0".into(), "2026/0".into()]);
    create_branch(client, "load")
        .execute_and_commit(keys.map(|key| put(key, "value")).collect())
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_is_estimated_previewed_and_deleted_around_a_key_in_doubt() {
    let node = TestNode::start();
    let client = node.create_client();
    load_rows(&client, 5000).await;
    let run_command = |line: &str| node.run_command(&line.split(' ').collect::<Vec<_>>());
    prepare_branch(&client, "in doubt", vec![put("2025/00007", "new")]).await;
    assert_eq!(run_command("estimate --json").parse_json()["row_count"], 5002);
    assert_eq!(run_command("estimate --prefix 2024/").assert_success(), "1 row of 11 B\n");
    assert_eq!(
        run_command("delete --prefix 2025/ --dry-run").assert_success(),
        "would delete 5,000 rows of 73.24 KiB, from 2025/00000 to 2025/04999\n"
    );
    let mut feed =
        ChangeFeed::subscribe(client.get_endpoint(), build_client_options(), None, "2025/").await.unwrap();

    let result = run_command("delete --prefix 2025/ --yes");
    assert_eq!(result.stdout, "skipped 2025/00007\ndeleted 4,999 rows of 73.23 KiB\n");
    result.assert_failure(5, "locked or in doubt: 1");
    client.commit(create_commit("in doubt")).await.unwrap();
    assert_eq!(run_command("scan --keys-only").assert_success(), "2024/0\n2025/00007\n2026/0\n");
    assert_eq!(run_command("scan --keys-only --json --limit 1").parse_json(), json!({ "key": "2024/0" }));
    assert_eq!(
        run_command("delete --start 2024/0 --end 2026/0 --yes --json").parse_json(),
        json!({ "row_count": 2, "byte_count": 24, "is_exact": true, "skipped_count": 0, "skipped": [], "resume": null })
    );
    assert_eq!(run_command("delete --prefix 2025/ --yes").assert_success(), "deleted 0 rows of 0 B\n");

    let mut delete_count = 0;
    while delete_count < 5000 {
        delete_count +=
            feed.read_commit().await.unwrap().changes.iter().filter(|change| change.value.is_none()).count();
    }
    assert_eq!(delete_count, 5000);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_missing_or_empty_argument_deletes_a_row() {
    let node = TestNode::start();
    load_rows(&node.create_client(), 1).await;
    for (line, expected_message) in [
        ("--yes", "required"),
        ("--yes --start=2", "required"),
        ("--yes --end=3", "--end requires --start"),
        ("--yes --prefix=", "--prefix is empty"),
        ("--yes --start= --end=3", "--start is empty"),
        ("--yes --start=2 --end=", "--end is empty"),
        ("--yes --start=3 --end=2", "is below start_key"),
        ("--yes --hex --prefix=2", "not hexadecimal"),
        ("--prefix=2", "requires --yes"),
        ("--dry-run 2024/0", "cannot be used with"),
        ("--yes --prefix=2 2024/0", "cannot be used with"),
    ] {
        node.run_command(&Vec::from_iter(["delete"].into_iter().chain(line.split(' '))))
            .assert_failure(2, expected_message);
    }
    assert_eq!(node.run_command(&["scan"]).assert_success().lines().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_delete_survives_a_failover_and_claims_no_wrong_count() {
    let mut group = TestGroup::start().await;
    let client = Client::new(&group.get_endpoint(), build_client_options()).unwrap();
    load_rows(&client, 50_000).await;
    let leader = group.wait_for_leader().await;
    let mut delete = RangeDelete::new(KeySelection::from_prefix("2025/"));
    delete.run_batch(&client).await.unwrap();
    let kill_leader = async {
        tokio::time::sleep(std::time::Duration::from_millis(3)).await;
        group.members[leader].kill().unwrap();
    };
    tokio::join!(delete.run(&client), kill_leader).0.unwrap();
    assert_eq!(delete.is_exact, delete.row_count == 50_000, "{delete:?}");
    assert!(delete.row_count <= 50_000);
    assert_eq!(client.estimate_range(KeySelection::default()).await.unwrap().row_count, 2);
}
