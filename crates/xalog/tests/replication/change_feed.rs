//! The change feed of a real group, through the Rust client and the command line.

use std::{
    collections::BTreeMap,
    fs,
    time::{Duration, Instant},
};

use futures::{TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::timeout;
use tonic::Code;
use xalog_client::{
    Branch, ChangeFeed, Client, ClientError, ClientOptions, Snapshot,
    operation::{delete, increment, put},
};
use xalog_proto::{
    ErrorCode, GetStoreInfoRequest, MultiplexRequest, Operation, Request, Scan,
    resource_manager_client::ResourceManagerClient,
};

use crate::support::{
    LONG_TIMEOUT, TestNode, build_client_options,
    delaying_proxy::{start_delaying_proxy, start_disconnecting_proxy, start_throttling_proxy},
    group::TestGroup,
    run_xalog, wait_until,
};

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

async fn subscribe_from(endpoint: &str, position: Option<&str>) -> Result<ChangeFeed, ClientError> {
    ChangeFeed::subscribe(endpoint, build_client_options(), position, "").await
}

async fn read_first_key(feed: &mut ChangeFeed) -> String {
    String::from_utf8(feed.read_commit().await.unwrap().changes.remove(0).key).unwrap()
}

#[tokio::test]
async fn feed_reads_the_store_of_most_addresses_and_stays_with_it() {
    let (mut group, other_node) = (TestGroup::start().await, TestNode::start());
    let (client, other_client) = (group.create_client(), other_node.create_client());
    let [first_address, second_address] = [1, 2].map(|index| group.members[index].get_endpoint());
    let endpoint = format!("{}+{first_address}+{second_address}", other_node.process.get_endpoint());
    commit_in_two_phases(&client, "earlier", vec![put("earlier", "")]).await;
    let (position, _) = load_snapshot(&client).await;
    let mut feeds = [subscribe_from(&endpoint, None).await, subscribe_from(&endpoint, Some(&position)).await]
        .map(Result::unwrap);
    for key in ["before", "after"] {
        commit_in_two_phases(&other_client, key, vec![put("foreign", "")]).await;
        commit_in_two_phases(&group.connect_to_leader().await, key, vec![put(key, "")]).await;
        for feed in &mut feeds {
            assert_eq!(read_first_key(feed).await, key);
        }
        group.members[0].kill().unwrap();
    }
}

#[tokio::test]
async fn feed_of_one_address_refuses_the_next_store_at_that_address() {
    let mut group = TestGroup::start_with(1, &[]).await;
    let mut feed = subscribe_from(&group.get_endpoint(), None).await.unwrap();
    group.lose_disk(0);
    group.members[0].create_store().unwrap();
    group.members[0].start().unwrap();
    commit_in_two_phases(&group.create_client(), "foreign", vec![put("foreign", "")]).await;
    assert_eq!(feed.read_commit().await.unwrap_err().get_code(), Some(ErrorCode::StaleStore));
}

#[tokio::test]
async fn position_expires_only_once_every_voter_lacks_it() {
    let mut group = TestGroup::create(3);
    group.members[..2].iter_mut().for_each(|member| member.serve_arguments.push("--history-size=0".into()));
    group.start_members().await;
    let client = group.create_client();
    commit_in_two_phases(&client, "earlier", vec![put("earlier", "")]).await;
    let (position, _) = load_snapshot(&client).await;
    commit_in_two_phases(&client, "first", vec![put("first", "")]).await;
    let (endpoint, mut round) = (group.get_endpoint(), 0);
    let mut expire_position = async |group: &TestGroup, index: usize| {
        let is_expired = async || {
            round += 1;
            write_rows(&group.connect_to_leader().await, 40 * round..40 * (round + 1)).await;
            group.run_command(group.wait_for_leader().await, &["clean"]).assert_success();
            let result = subscribe_from(&group.members[index].get_endpoint(), Some(&position)).await;
            result.is_err_and(|error| error.get_code() == Some(ErrorCode::HistoryExpired))
        };
        wait_until("the member lacks the position", is_expired).await;
    };
    expire_position(&group, 0).await;
    expire_position(&group, 1).await;

    // The refusals name the third voter.
    let partial_endpoint = endpoint.rsplit_once('+').unwrap().0;
    let expected_store_id = group.members[0].read_store_id().map(|store_id| store_id.0.into());
    let options = ClientOptions { expected_store_id, ..build_client_options() };
    let feed = ChangeFeed::subscribe(partial_endpoint, options.clone(), Some(&position), "").await;
    assert_eq!(read_first_key(&mut feed.unwrap()).await, "first");

    group.members[2].kill().unwrap();
    group.wait_for_leader().await;
    let short_options = ClientOptions { request_timeout: Duration::from_secs(2), ..options.clone() };
    let error = ChangeFeed::subscribe(&endpoint, short_options, Some(&position), "").await.err().unwrap();
    assert!(error.is_retryable(), "{error}");

    // Neither an alias of a voter's address nor the unreachable address of a former member delays the refusal.
    group.members[2].serve_arguments.push("--history-size=0".into());
    group.members[2].start().unwrap();
    expire_position(&group, 2).await;
    let former_member = TestGroup::create(3);
    let alias = start_delaying_proxy(group.members[2].get_endpoint(), Duration::ZERO);
    let endpoint = format!("{partial_endpoint}+{alias}+{}", former_member.members[0].get_endpoint());
    let error = ChangeFeed::subscribe(&endpoint, options, Some(&position), "").await.err().unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryExpired));
}

#[tokio::test]
async fn feed_on_a_lagging_learner_starts_after_every_acknowledged_commit() {
    let mut group = TestGroup::create_with_spares(1, 1);
    let address = start_delaying_proxy(group.members[1].get_endpoint(), Duration::from_millis(100));
    let arguments = [format!("--advertise={address}"), format!("--peer={}", group.get_endpoint())];
    group.members[1].serve_arguments.extend(arguments);
    group.start_members().await;
    group.members[1].start().unwrap();
    group.run_command(0, &["add-member", "--learner", &address]).assert_success();
    let client = group.create_client();
    for round in 0..3 {
        commit_in_two_phases(&client, format!("past-{round}"), vec![put("past", "")]).await;
        let mut feed = subscribe_from(&group.members[1].get_endpoint(), None).await.unwrap();
        let mut resumed_feed =
            subscribe_from(&group.get_endpoint(), Some(feed.get_position())).await.unwrap();
        commit_in_two_phases(&client, format!("future-{round}"), vec![put("future", "")]).await;
        assert_eq!(read_first_key(&mut feed).await, "future");
        assert_eq!(read_first_key(&mut resumed_feed).await, "future");
    }
}

#[tokio::test]
async fn follower_refuses_a_position_of_another_timeline_beyond_its_log() {
    let group = TestGroup::start().await;
    let follower_endpoint = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    let error = subscribe_from(&follower_endpoint, Some("7-1-1000000")).await.err().unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryDiverged), "{error}");
}

#[tokio::test]
async fn running_feed_resumes_on_members_that_joined_after_its_subscription() {
    let mut group = TestGroup::create(5);
    group.start_members().await;
    group.ensure_leader(0).await;
    let mut feed = subscribe_from(&group.get_endpoint(), None).await.unwrap();
    for (old_index, new_index) in [(1, 3), (2, 4)] {
        group.members[new_index].start().unwrap();
        group.change_members(0, &["replace-member"], &[old_index, new_index]).assert_success();
        group.members[old_index].kill().unwrap();
        group.wait_until_redundant().await;
        commit_in_two_phases(&group.connect_to_leader().await, new_index, vec![put("before", "")]).await;
        assert_eq!(read_first_key(&mut feed).await, "before");
    }
    group.members[0].kill().unwrap();
    commit_in_two_phases(&group.connect_to_leader().await, "after", vec![put("after", "")]).await;
    assert_eq!(read_first_key(&mut feed).await, "after");
}

#[tokio::test]
async fn position_of_an_empty_store_is_valid_only_on_that_store() {
    let [node, other_node] = [(); 2].map(|()| TestNode::start());
    let [endpoint, other_endpoint] = [&node, &other_node].map(|node| node.process.get_endpoint());
    let client = node.create_client();
    let (snapshot_position, _) = load_snapshot(&client).await;
    assert!(snapshot_position.ends_with("-0"), "{snapshot_position}");
    let feed = subscribe_from(&endpoint, None).await.unwrap();
    commit_in_two_phases(&client, "first", vec![put("first", "")]).await;
    for position in [&snapshot_position, feed.get_position()] {
        let error = subscribe_from(&other_endpoint, Some(position)).await.err().unwrap();
        assert_eq!(error.get_code(), Some(ErrorCode::HistoryDiverged));
    }
    // The last one is that of release 0.3.0.
    for position in [&snapshot_position, feed.get_position(), "0-0-0"] {
        assert_eq!(
            read_first_key(&mut subscribe_from(&endpoint, Some(position)).await.unwrap()).await,
            "first"
        );
    }
}

#[tokio::test]
async fn follower_checks_the_store_id_in_the_handshake_of_a_stream() {
    let group = TestGroup::start().await;
    let endpoint = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    let channel = build_client_options().build_transport(&endpoint).unwrap().connect_lazy();
    let own_id = group.members[0].read_store_id().unwrap().0;
    for (store_id, expected_code) in [([1; 16], Code::FailedPrecondition), (own_id, Code::Unavailable)] {
        let handshake = GetStoreInfoRequest { expected_store_id: store_id.into(), ..Default::default() };
        let request = MultiplexRequest { request_id: 1, request: Some(Request::GetStoreInfo(handshake)) };
        let has_expected_code = async || {
            let mut stub = ResourceManagerClient::new(channel.clone());
            stub.multiplex(stream::iter([request.clone()]))
                .await
                .is_err_and(|status| status.code() == expected_code)
        };
        // A loaded machine may delay the request beyond the follower's timeout.
        wait_until("the follower has checked the handshake", has_expected_code).await;
    }
}

/// Starts the members, and adds each spare as a learner. Returns the position before a commit to the key `first`.
async fn start_with_learners(group: &mut TestGroup) -> String {
    group.start_members().await;
    for index in group.member_count..group.members.len() {
        let argument = format!("--peer={}", group.members[0].get_endpoint());
        group.members[index].serve_arguments.push(argument);
        group.members[index].start().unwrap();
        group
            .change_members(group.wait_for_leader().await, &["add-member", "--learner"], &[index])
            .assert_success();
    }
    let client = group.create_client();
    commit_in_two_phases(&client, "earlier", vec![put("earlier", "")]).await;
    let (position, _) = load_snapshot(&client).await;
    commit_in_two_phases(&client, "first", vec![put("first", "")]).await;
    position
}

async fn expire_position_on_voters(group: &TestGroup, position: &str) {
    let mut round = 0;
    for voter in &group.members[..group.member_count] {
        let is_expired = async || {
            round += 1;
            write_rows(&group.connect_to_leader().await, 40 * round..40 * (round + 1)).await;
            group.run_command(group.wait_for_leader().await, &["clean"]).assert_success();
            let result = subscribe_from(&voter.get_endpoint(), Some(position)).await;
            result.is_err_and(|error| error.get_code() == Some(ErrorCode::HistoryExpired))
        };
        wait_until("the voter lacks the position", is_expired).await;
    }
}

fn build_pinned_options(group: &TestGroup, request_timeout: Duration) -> ClientOptions {
    let expected_store_id = group.members[0].read_store_id().map(|store_id| store_id.0.into());
    ClientOptions { expected_store_id, request_timeout, ..build_client_options() }
}

#[tokio::test]
async fn position_does_not_expire_while_an_address_may_be_a_learners_alias() {
    let mut group = TestGroup::create_with_spares(2, 1);
    group.members[..2].iter_mut().for_each(|member| member.serve_arguments.push("--history-size=0".into()));
    let position = start_with_learners(&mut group).await;
    expire_position_on_voters(&group, &position).await;
    let alias = start_delaying_proxy(group.members[2].get_endpoint(), Duration::ZERO);
    let former_member = TestGroup::create_with_spares(1, 0);
    let subscribe_with = async |group: &TestGroup, address: &str, request_timeout| {
        let endpoint = format!("{}+{address}", group.get_endpoint());
        ChangeFeed::subscribe(&endpoint, build_pinned_options(group, request_timeout), Some(&position), "")
            .await
    };
    for address in [&alias, &former_member.get_endpoint()] {
        let mut feed = subscribe_with(&group, address, LONG_TIMEOUT).await.unwrap();
        assert_eq!(read_first_key(&mut feed).await, "first");
    }
    group.members[2].kill().unwrap();
    let error = subscribe_with(&group, &alias, Duration::from_secs(2)).await.err().unwrap();
    assert!(error.is_retryable(), "{error}");
    let error = subscribe_from(&group.get_endpoint(), Some(&position)).await.err().unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryExpired));
}

#[tokio::test]
async fn feed_starts_while_one_of_its_two_learners_is_down() {
    let mut group = TestGroup::create_with_spares(1, 2);
    let position = start_with_learners(&mut group).await;
    group.members[2].kill().unwrap();
    for index in [0, 1] {
        let endpoint = [index, 2].map(|index| group.members[index].get_endpoint()).join("+");
        let mut feed = subscribe_from(&endpoint, Some(&position)).await.unwrap();
        assert_eq!(read_first_key(&mut feed).await, "first");
    }
}

#[tokio::test]
async fn position_expires_on_a_sole_voter_despite_former_members_addresses() {
    let mut group = TestGroup::create_with_spares(1, 0);
    group.add_arguments(&["--history-size=0"]);
    let position = start_with_learners(&mut group).await;
    expire_position_on_voters(&group, &position).await;
    let former_members = TestGroup::create_with_spares(2, 0);
    let endpoint = format!("{}+{}", former_members.get_endpoint(), group.get_endpoint());
    let options = build_pinned_options(&group, LONG_TIMEOUT);
    let error = ChangeFeed::subscribe(&endpoint, options, Some(&position), "").await.err().unwrap();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryExpired), "{error}");
}

#[tokio::test]
async fn feed_on_a_member_without_a_store_is_unavailable() {
    let mut group = TestGroup::create(3);
    group.members[1].start().unwrap();
    let options = ClientOptions { request_timeout: Duration::ZERO, ..build_client_options() };
    let is_unavailable = async || {
        let result = ChangeFeed::subscribe(&group.members[1].get_endpoint(), options.clone(), None, "").await;
        let error = result.err().unwrap();
        assert!(!error.to_string().contains("does not lead"), "{error}");
        error.get_code() == Some(ErrorCode::Unavailable) && error.to_string().contains("no store")
    };
    wait_until("the member answers UNAVAILABLE", is_unavailable).await;
}

#[tokio::test]
async fn expired_position_that_lists_a_branch_in_doubt_is_refused() {
    let mut group = TestGroup::create(3);
    for member in &mut group.members {
        member.serve_arguments.retain(|argument| !argument.starts_with("--segment-size"));
    }
    group.add_arguments(&["--segment-size=8MiB", "--history-size=16MiB"]);
    group.start_members().await;
    let other_node = TestNode::start();
    let clients = [group.connect_to_leader().await, other_node.create_client()];
    for client in &clients {
        crate::support::prepare_branch(client, "stalled", vec![put("booking", "")]).await;
    }
    for index in 0..30 {
        commit_in_two_phases(&clients[0], index, vec![put(format!("row/{index}"), vec![1; 100_000])]).await;
    }
    clients[1].commit(crate::support::create_commit("stalled")).await.unwrap();
    let position =
        Snapshot::create_for_fleet(&clients, LONG_TIMEOUT).await.unwrap()[0].get_position().to_owned();
    let read_first_commit =
        async |endpoint: String| subscribe_from(&endpoint, Some(&position)).await?.read_commit().await;
    let mut round = 0;
    for member in &group.members {
        let is_expired = async || {
            let client = group.connect_to_leader().await;
            for _ in 0..16 {
                round += 1;
                commit_in_two_phases(
                    &client,
                    format!("filler-{round}"),
                    vec![put("filler", vec![1; 1 << 20])],
                )
                .await;
            }
            group.run_command(group.wait_for_leader().await, &["clean"]).assert_success();
            read_first_commit(member.get_endpoint())
                .await
                .is_err_and(|error| error.get_code() == Some(ErrorCode::HistoryExpired))
        };
        wait_until("the member lacks the position", is_expired).await;
    }
    let result = timeout(LONG_TIMEOUT, read_first_commit(group.get_endpoint())).await.unwrap();
    assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::HistoryExpired));
}

/// Cancels each read after 100 ms, and repeats it after a retryable error.
async fn poll_for_commit(feed: &mut ChangeFeed) -> xalog_proto::CommittedBranch {
    let read_commit = async {
        loop {
            match timeout(Duration::from_millis(100), feed.read_commit()).await {
                Ok(Ok(commit)) => return commit,
                Ok(Err(error)) => assert!(error.is_retryable(), "{error}"),
                Err(_) => {}
            }
        }
    };
    timeout(LONG_TIMEOUT, read_commit).await.expect("no commit has arrived")
}

#[tokio::test]
async fn commit_whose_transfer_outlasts_the_timeouts_arrives_whole() {
    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let endpoint = start_throttling_proxy(node.process.get_endpoint());
    let (position, _) = load_snapshot(&client).await;
    // Each takes 4 s.
    let value = Vec::from_iter((0..1u32 << 20).flat_map(u32::to_le_bytes));
    for name in ["first", "second"] {
        commit_in_two_phases(&client, name, vec![put(name, value.clone())]).await;
    }
    let options = ClientOptions { request_timeout: Duration::ZERO, ..build_client_options() };
    let read_first_commit = async || {
        let mut feed = ChangeFeed::subscribe(&endpoint, options.clone(), Some(&position), "").await?;
        feed.read_commit().await.map(|commit| (feed, commit))
    };
    let mut result = None;
    wait_until("the first commit has arrived", async || {
        result = read_first_commit().await.ok();
        result.is_some()
    })
    .await;
    let (mut feed, first_commit) = result.unwrap();
    // Cancellations lose no fragment.
    for (key, commit) in [("first", first_commit), ("second", poll_for_commit(&mut feed).await)] {
        assert!(commit.changes[0].key == key.as_bytes() && commit.changes[0].value() == value);
    }
}

#[tokio::test]
async fn fragments_restart_the_request_timeout() {
    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let (position, _) = load_snapshot(&client).await;
    let value = vec![1; 5 << 20];
    commit_in_two_phases(&client, "large", vec![put("large", value.clone())]).await;
    let options = ClientOptions { request_timeout: Duration::from_secs(10), ..build_client_options() };
    let end_time = Instant::now() + options.request_timeout * 3 / 2;
    let endpoint = start_disconnecting_proxy(node.process.get_endpoint(), end_time);
    let mut feed = ChangeFeed::subscribe(&endpoint, options, Some(&position), "").await.unwrap();
    assert!(feed.read_commit().await.unwrap().changes[0].value() == value);
    assert!(Instant::now() >= end_time, "the proxy has closed no connection");
}

#[tokio::test]
async fn cancelled_reads_leave_a_member_that_does_not_respond() {
    let group = TestGroup::start().await;
    // After a failure, the feed tries the addresses in ascending order.
    let mut indexes = [0, 1, 2];
    indexes.sort_by_key(|index| group.members[*index].get_endpoint());
    group.ensure_leader(indexes[0]).await;
    let endpoint = indexes.map(|index| group.members[index].get_endpoint()).join("+");
    let mut feed = subscribe_from(&endpoint, None).await.unwrap();
    group.members[indexes[1]].pause().unwrap();
    let successor = group.members[indexes[2]].get_endpoint();
    group.run_command(indexes[0], &["transfer-leadership", "--to", &successor]).assert_success();
    // The former leader may send the first commit before it ends the subscription.
    let client = Client::new(&successor, build_client_options()).unwrap();
    for key in ["first", "second"] {
        let has_committed = async || crate::support::try_put(&client, key, "").await.is_ok();
        wait_until("the successor commits", has_committed).await;
        // An attempt with an unknown outcome may have committed too.
        while poll_for_commit(&mut feed).await.changes[0].key != key.as_bytes() {}
    }
    group.members[indexes[1]].resume().unwrap();
}

#[tokio::test]
async fn stalled_consumers_yield_their_memory_to_another() {
    let node = TestNode::start();
    let (client, endpoint) = (node.create_client(), node.process.get_endpoint());
    let (position, _) = load_snapshot(&client).await;
    let operations = Vec::from_iter((0..8).map(|index| put([index], vec![index; 7 << 20])));
    commit_in_two_phases(&client, "large", operations).await;
    // Four pages leave no memory for a fifth.
    let mut stalled_streams = Vec::new();
    for _ in 0..4 {
        let request = xalog_proto::SubscribeRequest {
            position: position.clone(),
            accepts_fragments: true,
            ..Default::default()
        };
        let mut stub = xalog_proto::change_feed_client::ChangeFeedClient::new(node.connect_channel().await);
        let mut responses = stub.subscribe(request).await.unwrap().into_inner();
        responses.message().await.unwrap();
        stalled_streams.push(responses);
    }
    let mut feed = subscribe_from(&endpoint, Some(&position)).await.unwrap();
    assert_eq!(feed.read_commit().await.unwrap().changes.len(), 8);
}

#[tokio::test]
async fn cancelled_creations_release_their_snapshots() {
    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    node.process.pause().unwrap();
    for _ in 0..3 {
        assert!(
            timeout(Duration::from_millis(10), Snapshot::create(&client, 10 * LONG_TIMEOUT)).await.is_err()
        );
    }
    node.process.resume().unwrap();
    let _snapshot = Snapshot::create(&client, 10 * LONG_TIMEOUT).await.unwrap();
    let has_one_snapshot = async || node.run_command(&["status", "--json"]).parse_json()[0]["snapshots"] == 1;
    wait_until("only the last snapshot remains", has_one_snapshot).await;
}

#[tokio::test]
async fn fleet_snapshot_has_its_renewal_interval_on_top_of_its_timeout() {
    let nodes = [(); 2].map(|()| TestNode::start());
    let clients = nodes.each_ref().map(TestNode::create_client);
    for client in &clients {
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    let snapshots = Snapshot::create_for_fleet(&clients, Duration::from_millis(800)).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let error = snapshots[1].get("key").await.unwrap_err();
    assert!(error.to_string().contains("not used for 1s"), "{error}");
}

#[tokio::test]
async fn read_commits_merges_the_responses_that_have_arrived() {
    let node = TestNode::start();
    let (client, endpoint) = (node.create_client(), node.process.get_endpoint());
    let mut feeds =
        [subscribe_from(&endpoint, None).await, subscribe_from(&endpoint, None).await].map(Result::unwrap);
    // The other feed's waits separate the commits' responses.
    for index in 0..40 {
        commit_in_two_phases(&client, index, vec![put(index.to_string(), "")]).await;
        feeds[0].read_commit().await.unwrap();
    }
    let (mut keys, mut read_count) = (Vec::new(), 0);
    while keys.len() < 40 {
        let commits = feeds[1].read_commits().await.unwrap();
        keys.extend(commits.into_iter().map(|mut commit| commit.changes.remove(0).key));
        read_count += 1;
    }
    assert_eq!(keys, Vec::from_iter((0..40).map(|index: u32| index.to_string().into_bytes())));
    assert!(read_count <= 10, "{read_count} reads");
}
