use serde_json::{Value, json};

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
