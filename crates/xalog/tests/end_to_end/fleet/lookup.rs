use serde_json::{Value, json};
use xalog_coordinator::Coordinator;
use xalog_proto::GetBranchRequest;

use super::*;

/// The `field` of each branch of each of `groups`.
fn list_branch_fields(groups: &Value, field: &str) -> Value {
    let list_fields = |group: &Value| {
        Value::from_iter(group["branches"].as_array().unwrap().iter().map(|branch| branch[field].clone()))
    };
    groups.as_array().unwrap().iter().map(list_fields).collect()
}

#[tokio::test]
async fn listings_group_branches_by_transaction_and_name_unreachable_nodes() {
    let mut fleet = Fleet::start(3, &[]).await;
    for (name, node_index) in [("old", 0), ("new", 0), ("new", 1), ("old", 1)] {
        fleet.prepare_branch(name, node_index).await;
    }
    for subcommand in ["branches", "recover"] {
        let listing = fleet.run_command(&[subcommand, "--json"]).parse_json();
        let mut groups: Vec<Vec<String>> =
            serde_json::from_value(list_branch_fields(&listing["transactions"], "xid")).unwrap();
        groups.iter_mut().for_each(|group| group.sort());
        groups.sort();
        assert_eq!(groups, [["1:new:branch-0", "1:new:branch-1"], ["1:old:branch-0", "1:old:branch-1"]]);
    }
    fleet.cluster.nodes[2].kill().unwrap();
    for subcommand in ["branches", "recover"] {
        let result = fleet.run_command(&[subcommand]);
        assert!(
            result.stdout.starts_with("TRANSACTION")
                && result.stdout.matches(&fleet.get_endpoint(1)).count() == 2,
            "{result:?}"
        );
        result.assert_failure(6, &fleet.get_endpoint(2));
    }
}

#[tokio::test]
async fn transaction_shows_every_branch_and_the_supported_decision() {
    let mut fleet = Fleet::start(3, &[]).await;
    let first_branch = fleet.prepare_branch("booking-7", 0).await;
    fleet.prepare_branch("booking-7", 1).await;
    // Its outcome's index key starts with that of the other transaction.
    fleet.prepare_branch("booking-70", 2).await.commit().await.unwrap();
    let look_up = |fleet: &Fleet, expected_code| {
        // PostgreSQL's gid for another branch of 1:booking-7.
        let result = fleet.run_command(&["transaction", "--json", "1_Ym9va2luZy03_cGc="]);
        assert_eq!(result.exit_code, Some(expected_code), "{result:?}");
        let report: Value = serde_json::from_str(&result.stdout).unwrap();
        json!([list_branch_fields(&report["stores"], "state"), report["decision"], report["is_proven"]])
    };
    assert_eq!(look_up(&fleet, 0), json!([[["prepared"], ["prepared"], []], "rollback", false]));

    first_branch.commit().await.unwrap();
    run_xalog(&["checkpoint", "--endpoint", &fleet.get_endpoint(0)]).assert_success();
    fleet.cluster.nodes[0].kill().unwrap();
    assert_eq!(look_up(&fleet, 6), json!([[["prepared"], []], null, false]));
    let text = fleet.run_command(&["transaction", "1:booking-7:"]).stdout;
    assert!(
        text.contains(&format!("Decision: unknown, because {} has not answered", fleet.get_endpoint(0))),
        "{text}"
    );
    fleet.cluster.nodes[0].start().unwrap();
    fleet.wait_until_ready().await;
    assert_eq!(look_up(&fleet, 0), json!([[["committed"], ["prepared"], []], "commit", true]));

    fleet.decide_branch("rollback", "booking-7", 1);
    fleet.decide_branch("forget", "booking-7", 1);
    assert_eq!(
        look_up(&fleet, 9),
        json!([[["committed"], ["heuristically_rolled_back"], []], "commit", true])
    );
    fleet.run_command(&["transaction", "1:booking:"]).assert_failure(3, "no store has a record");
    run_xalog(&["transaction", "1:booking-7:"]).assert_failure(2, "--endpoints");
}

/// Returns once no checkpoint of the node has the outcome of `xid`, which is released or may expire.
async fn wait_until_outcome_is_discarded(fleet: &Fleet, node_index: usize, xid: &str) {
    let (client, endpoint) = (fleet.create_client(node_index), fleet.get_endpoint(node_index));
    wait_until("the outcome has been discarded", async || {
        for index in 0..20 {
            try_put(&client, &format!("row-{index}"), vec![0; 10_000]).await.unwrap();
        }
        for subcommand in ["clean", "checkpoint"] {
            run_xalog(&[subcommand, "--endpoint", &endpoint]).assert_success();
        }
        !run_xalog(&["transaction", xid, "--endpoints", &endpoint]).stdout.contains(" committed ")
    })
    .await;
}

#[tokio::test]
async fn listed_heuristic_decision_outlives_its_outcome_and_an_expired_commit_is_not_called_rolled_back() {
    let fleet = Fleet::start(2, &["--outcome-retention=1s"]).await;
    for node_index in 0..2 {
        fleet.prepare_branch("booking", node_index).await;
    }
    fleet.decide_branch("commit", "booking", 0);
    fleet.prepare_branch("later", 0).await.commit().await.unwrap();
    wait_until_outcome_is_discarded(&fleet, 0, "1:later:").await;
    let report = fleet.run_command(&["transaction", "--json", "1:booking:"]).parse_json();
    assert_eq!(
        list_branch_fields(&report["stores"], "state"),
        json!([["heuristically_committed"], ["prepared"]])
    );
    assert_eq!((&report["decision"], &report["is_proven"]), (&json!("commit"), &json!(false)));

    run_xalog(&["rollback", "1:later:branch-0", "--endpoint", &fleet.get_endpoint(0)])
        .assert_failure(7, "may have expired");
}

#[tokio::test]
async fn restore_follows_the_manager_against_a_heuristic_decision_and_reports_the_split() {
    for (heuristic, flag, expected_node_index) in [("rollback", "--commit", 1), ("commit", "--rollback", 0)] {
        let mut fleet = Fleet::start(2, &[]).await;
        for node_index in 0..2 {
            fleet.prepare_branch("booking", node_index).await;
        }
        fleet.decide_branch(heuristic, "booking", 0);
        fleet.back_up().assert_success();
        fleet.restore_backup("restored", &[flag, "1:booking:"]).assert_failure(9, "has split");

        // The same backup as release 0.2.0 describes it.
        let mut manifest: serde_json::Value = fleet.read_manifest_without_checksum().parse().unwrap();
        let transaction = manifest["in_doubt_transactions"][0].as_object_mut().unwrap();
        transaction.retain(|name, _| !name.contains("heuristic"));
        std::fs::write(fleet.get_path("backup/fleet.json"), manifest.to_string()).unwrap();
        fleet.restore_backup("earlier", &[flag, "1:booking:"]).assert_failure(9, "has split");

        fleet.serve_restored_stores().await;
        assert_eq!(fleet.find_key("booking").await, [expected_node_index]);
    }
}

/// Forwards the next connection of `listener` until its client closes it.
async fn forward_connection(listener: &tokio::net::TcpListener, endpoint: &str) {
    let mut client = listener.accept().await.unwrap().0;
    let mut node = tokio::net::TcpStream::connect(endpoint).await.unwrap();
    let _ = tokio::io::copy_bidirectional(&mut client, &mut node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_is_released_between_the_answers_of_two_stores_is_no_rollback() {
    check_lookup_during_release(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_is_released_after_the_release_of_its_id_on_another_store_is_no_rollback() {
    check_lookup_during_release(3).await;
}

/// The first two stores are the participants.
async fn check_lookup_during_release(store_count: usize) {
    let fleet = Fleet::start(store_count, &[]).await;
    let endpoints = fleet.cluster.get_endpoints();
    let coordinator =
        Coordinator::open(&fleet.get_path("coordinator"), &endpoints, Default::default()).await.unwrap();
    let build_branch =
        |node_index| xalog_coordinator::Branch { node_index, operations: vec![operation::put("k", "v")] };
    let prepare = coordinator
        .run_with_retries(|transaction| transaction.execute_and_prepare([0, 1].map(build_branch).into()));
    let prepared = prepare.await.result.unwrap().0;
    let xid = prepared.get_xid();

    let wait_for_release = async |node_index| {
        let client = fleet.create_client(node_index);
        let is_released =
            async || client.get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await.is_err();
        wait_until("the outcome is released", is_released).await;
    };
    if store_count > 2 {
        wait_for_release(2).await;
    }

    let bind = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listeners = [bind().await, bind().await];
    let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
    let arguments = [xid.to_string(), [&addresses, &endpoints[2..]].concat().join(",")];
    let lookup = tokio::task::spawn_blocking(move || {
        run_xalog(&["transaction", "--json", &arguments[0], "--endpoints", &arguments[1]]).stdout
    });
    // The third store's release causes a second round.
    if store_count > 2 {
        tokio::join!(
            forward_connection(&listeners[0], &endpoints[0]),
            forward_connection(&listeners[1], &endpoints[1])
        );
    }
    forward_connection(&listeners[0], &endpoints[0]).await;
    prepared.commit().await.unwrap();
    wait_for_release(1).await;
    wait_until_outcome_is_discarded(&fleet, 1, &xid.to_string()).await;
    for (listener, endpoint) in listeners.into_iter().zip(endpoints) {
        tokio::spawn(async move {
            loop {
                forward_connection(&listener, &endpoint).await;
            }
        });
    }
    let report: Value = serde_json::from_str(&lookup.await.unwrap()).unwrap();
    assert_ne!(report["decision"], "rollback", "{report}");
}

/// Only the wall clock has the age of a vote from before its node's start, and that may have been set back.
#[tokio::test]
async fn missing_outcome_is_doubted_once_the_voting_node_has_restarted() {
    for (restarted_node_index, expected) in [(0, json!([null, 1])), (1, json!(["rollback", 0]))] {
        let mut fleet = Fleet::start(2, &["--outcome-retention=1h"]).await;
        fleet.prepare_branch("booking", 0).await;
        let get_results = |fleet: &Fleet| {
            let report = fleet.run_command(&["transaction", "--json", "1:booking:"]).parse_json();
            json!([report["decision"], fleet.back_up().parse_json()["undecided_transaction_count"]])
        };
        wait_until("no outcome is doubted", async || get_results(&fleet) == json!(["rollback", 0])).await;
        fleet.cluster.nodes[restarted_node_index].restart().unwrap();
        fleet.wait_until_ready().await;
        assert_eq!(get_results(&fleet), expected);
    }
}

/// A machine whose clocks have both stopped for a day reports a young vote, with a time that is a day old for the others.
#[tokio::test]
async fn missing_outcome_is_doubted_if_the_vote_is_old_by_the_clock_of_the_other_store() {
    let mut fleet = Fleet::start(2, &["--outcome-retention=1h"]).await;
    let library_path = build_preload_library("clock_offset", &fleet.get_path(""));
    fleet.cluster.nodes[0].variables =
        vec![("LD_PRELOAD", library_path.display().to_string().leak()), ("CLOCK_OFFSET_S", "-86400")];
    fleet.cluster.nodes[0].restart().unwrap();
    fleet.wait_until_ready().await;
    fleet.prepare_branch("old", 0).await;
    fleet.prepare_branch("young", 1).await;
    let get_decision =
        |xid| fleet.run_command(&["transaction", "--json", xid]).parse_json()["decision"].clone();
    assert_eq!([get_decision("1:old:"), get_decision("1:young:")], [json!(null), json!("rollback")]);
    assert_eq!(fleet.back_up().parse_json()["undecided_transaction_count"], 1);
}
