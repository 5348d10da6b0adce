//! `xalog dump` after the cleaner has moved records, or a segment is lost.

use super::*;

/// Fills more than one segment of 1 MiB with rows that stay live.
async fn fill_segment(client: &xalog_client::Client, prefix: &str) {
    for index in 0..15 {
        try_put(client, &format!("{prefix}/{index}"), vec![b'v'; 200_000]).await.unwrap();
    }
}

#[tokio::test]
async fn dump_prints_the_history_of_a_key_in_order_wherever_its_records_are() {
    let mut node = TestNode::start_with(&["--segment-size=1MiB"]);
    let client = node.create_client();
    try_put(&client, "price", "100").await.unwrap();
    let mut branch = create_branch(&client, "booking");
    branch.execute_and_prepare(vec![operation::put("price", "999")], Vec::new()).await.unwrap();
    fill_segment(&client, "first").await;
    branch.rollback().await.unwrap();
    try_put(&client, "price", "latest-price").await.unwrap();
    fill_segment(&client, "second").await;
    node.process.stop().unwrap();
    let directory = node.process.data_directory.clone();
    let records = run_json("dump", &directory, &["--key", "price"], 0);
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let segments = std::collections::BTreeSet::from_iter(
        records[2..].iter().map(|record| record["segment"].as_str().unwrap()),
    );
    for segment in segments {
        node.run_command(&["clean", "--segment", segment]).assert_success();
    }
    node.process.stop().unwrap();

    let records = run_json("dump", &directory, &["--key", "price"], 0);
    let describe_record = |record: &Value| {
        let is_moved = record["segment"].as_str().unwrap().starts_with("sealed");
        (record["keys"][0]["value"].as_str().or(record["outcome"].as_str()).unwrap().to_owned(), is_moved)
    };
    assert_eq!(
        records.iter().map(describe_record).collect::<Vec<_>>(),
        [("100", false), ("999", false), ("rolled_back", true), ("latest-price", true)]
            .map(|(text, is_moved)| (text.to_owned(), is_moved))
    );
}

#[tokio::test]
async fn dump_prints_the_records_after_a_missing_segment() {
    let mut node = TestNode::start_with(&["--segment-size=1MiB"]);
    let client = node.create_client();
    fill_segment(&client, "first").await;
    try_put(&client, "later", "value").await.unwrap();
    node.process.kill().unwrap();
    fs::remove_file(node.process.data_directory.join("log/head-000000000000.segment")).unwrap();
    let result = run_offline("dump", &node.process.data_directory, &[]);
    assert!(result.stdout.contains("put later = value"), "{result:?}");
    result.assert_failure(8, "head-000000000000.segment at offset 0: file is missing");
}
