//! Each documented limit at its boundary, unary and on `Multiplex`, under a memory cap.

use futures::{StreamExt, stream};
use prost::Message;
use xalog_client::{Client, operation::*};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::{fixture::*, support::*};

const MAX_KEY_LENGTH: usize = 4096;
const MAX_VALUE_LENGTH: usize = 8 * MIB;
const MAX_BRANCH_SIZE: usize = 65 * MIB;
const MAX_OPERATION_COUNT: usize = 100_000;
const MAX_PREPARED_COUNT: usize = 200_000;

async fn execute_request(
    node: &TestNode,
    is_unary: bool,
    request: ExecuteRequest,
) -> Result<ExecuteResponse, Error> {
    if !is_unary {
        let result = node.create_client().execute(request).await;
        return result.map_err(|error| error.get_node_error().unwrap_or_else(|| panic!("{error}")).clone());
    }
    let mut stub =
        ResourceManagerClient::new(node.connect_channel().await).max_decoding_message_size(usize::MAX);
    stub.execute(request).await.map(tonic::Response::into_inner).map_err(|status| {
        let trailer = status.metadata().get_bin(ERROR_TRAILER).unwrap_or_else(|| panic!("{status}"));
        Error::decode(trailer.to_bytes().unwrap()).unwrap()
    })
}

/// A branch that writes `create_rows(limit)` must survive everything, and one with `limit + 1` must
/// be refused with both numbers.
async fn check_boundary(limit: usize, create_rows: impl Fn(usize) -> Rows) {
    let _permit = acquire_large_test_permit().await;
    for is_unary in [false, true] {
        let mut node = start_capped_node();
        let request = create_execute("beyond", create_puts(&create_rows(limit + 1)), Completion::Prepare);
        let error = execute_request(&node, is_unary, request).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidArgument);
        assert!(
            [limit, limit + 1].iter().all(|number| error.message.contains(&number.to_string())),
            "{error:?}"
        );

        let rows = create_rows(limit);
        let request = create_execute("x", create_puts(&rows), Completion::Prepare);
        execute_request(&node, is_unary, request).await.unwrap();
        assert_eq!(list_in_doubt(&node.crash_and_restart()).await, ["x"]);
        // The segments around the record fill up and die, so the cleaner may move it.
        for _ in 0..80 {
            write_churn_batch(&node.create_client()).await.unwrap();
        }
        node.clean_log().await;
        assert_blocked(&node.crash_and_restart(), rows.keys().next_back().unwrap()).await;
        node.crash_and_rebuild().commit(create_commit("x")).await.unwrap();
        assert_rows(&node.crash_and_restart(), &rows).await;

        let request = create_execute("get", rows.keys().map(|key| get(&**key)).collect(), Completion::Commit);
        let results = execute_request(&node, is_unary, request).await.unwrap().results;
        assert!(results.iter().map(OperationResult::value).eq(rows.values()));
        let deletes = rows.keys().map(|key| delete(&**key)).collect();
        execute_request(&node, is_unary, create_execute("delete", deletes, Completion::Commit))
            .await
            .unwrap();
        node.clean_log().await;
        assert_rows(&node.crash_and_rebuild(), &Rows::new()).await;
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn keys_of_4_kib_are_the_longest() {
    // Keys that differ only in their last bytes cannot be shortened in the index.
    check_boundary(MAX_KEY_LENGTH, |length| create_rows(&"k".repeat(length - 6), 3000, 10)).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn values_of_8_mib_are_the_longest() {
    check_boundary(MAX_VALUE_LENGTH, |length| create_rows("k", 1, length)).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn branches_of_65_mib_are_the_largest_and_may_exceed_a_segment() {
    check_boundary(MAX_BRANCH_SIZE, |size| {
        let mut rows = create_rows("k", 8, MAX_VALUE_LENGTH);
        let used_size: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        rows.insert("l".into(), create_value("l", size - used_size - 1));
        rows
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn branches_have_at_most_100_000_operations() {
    check_boundary(MAX_OPERATION_COUNT, |count| create_rows("k", count, 600)).await;
}

async fn assert_overloaded(node: &TestNode, operations: Vec<Operation>, limit: usize) {
    for is_unary in [false, true] {
        let name = format!("{:x}", rand::random::<u128>());
        let request = create_execute(&name, operations.clone(), Completion::Prepare);
        let error = execute_request(node, is_unary, request).await.unwrap_err();
        assert_eq!((error.code(), error.retryable), (ErrorCode::Overloaded, true));
        assert!(error.message.contains(&limit.to_string()), "{error:?}");
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_node_at_its_prepared_limit_restarts_and_decides_with_less_memory_than_they_take() {
    let _permit = acquire_large_test_permit().await;
    let mut node = start_capped_node();
    let names = create_names("x", MAX_PREPARED_COUNT);
    prepare_named_branches(&node.create_client(), &names).await;
    assert_overloaded(&node, vec![put("k", "v")], MAX_PREPARED_COUNT).await;
    assert!(list_in_doubt(&node.crash_and_restart()).await == names);
    assert_overloaded(&node, vec![put("k", "v")], MAX_PREPARED_COUNT).await;
    node.clean_log().await;
    node.process.serve_arguments[0] = "--branch-memory=16MiB".into();
    assert!(list_in_doubt(&node.crash_and_restart()).await == names);
    assert_overloaded(&node, vec![put("k", "v")], 16 * MIB).await;
    let client = node.crash_and_rebuild();
    let (committed, rolled_back) = names.split_at(MAX_PREPARED_COUNT - 2000);
    commit_branches(&client, committed).await;
    let stub = ResourceManagerClient::new(node.connect_channel().await);
    let roll_back = async |name: &String| {
        let request =
            RollbackRequest { xid: Some(create_xid(name)), heuristic_reason: None, ..Default::default() };
        assert!(!stub.clone().rollback(request).await.unwrap().get_ref().was_unknown);
    };
    stream::iter(rolled_back).for_each_concurrent(100, roll_back).await;
    assert_eq!(node.get_metric("branch_memory_bytes").await, 0);
    assert_rows(&node.crash_and_restart(), &get_named_rows(committed)).await;
}

type CreateOperations = fn(&str) -> Vec<Operation>;

/// Starts branches until branch memory is exhausted. Returns the names of those that were admitted.
async fn exhaust_branch_memory(
    client: &Client,
    completion: Completion,
    create_operations: CreateOperations,
) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let name = format!("{:016x}", rand::random::<u64>());
        let request = create_execute(&name, create_operations(&name), completion);
        match client.execute(ExecuteRequest { branch_timeout_ms: Some(u32::MAX), ..request }).await {
            Ok(_) => names.push(name),
            result => {
                if assert_refused(result, ErrorCode::Overloaded).message.contains("branch memory") {
                    return names;
                }
            }
        }
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn buffered_writes_key_locks_and_range_locks_are_all_bounded_by_branch_memory() {
    let _permit = acquire_large_test_permit().await;
    let mut node = start_capped_node();
    let create_values = |name: &str| create_puts(&create_rows(name, 4, MAX_VALUE_LENGTH));
    let create_key_locks = |name: &str| create_names(name, 50_000).into_iter().map(get_for_update).collect();
    let create_long_locks =
        |name: &str| create_names(&name.repeat(255), 2000).into_iter().map(delete).collect();
    let create_range_locks = |name: &str| {
        let keys = create_names(&name.repeat(64), 2000).into_iter();
        keys.map(|key| scan(&*key, format!("{key}z"), 0)).collect()
    };
    let cases: [(Completion, CreateOperations); 4] = [
        (Completion::Unspecified, create_values),
        (Completion::Prepare, create_key_locks),
        (Completion::Prepare, create_long_locks),
        (Completion::Prepare, create_range_locks),
    ];
    for (completion, create_operations) in cases {
        let mut client = node.create_client();
        let names = exhaust_branch_memory(&client, completion, create_operations).await;
        node.print_peak_memory(&format!("{} branches", names.len()));
        if completion == Completion::Prepare {
            node.clean_log().await;
            node.print_peak_memory("checkpoint");
            client = node.crash_and_restart();
            assert_eq!(list_in_doubt(&client).await.len(), names.len());
            node.print_peak_memory("restart");
        }
        for name in &names {
            assert!(!create_branch(&client, name).rollback().await.unwrap().was_unknown);
        }
        assert_eq!(node.get_metric("branch_memory_bytes").await, 0);
    }
}
