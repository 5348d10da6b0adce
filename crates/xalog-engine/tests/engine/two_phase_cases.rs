//! Runs the events of `proto/two-phase-cases.txt` on two nodes, and checks the assessment and a fleet snapshot.

use std::time::Duration;

use tokio::time::sleep;
use xalog_coordinator::assessment::assess_transaction;
use xalog_engine::EngineOptions;
use xalog_proto::*;

use crate::{
    snapshots::{call_node, create_fleet, create_fleet_snapshot, get_visibility},
    support::*,
};

const CASES: &str = include_str!("../../../../proto/two-phase-cases.txt");
const RETENTION: Duration = Duration::from_secs(20);

fn create_xid(branch: &str) -> Option<Xid> {
    to_xid("booking").map(|xid| Xid { branch_qualifier: branch.into(), ..xid })
}

/// A branch that starts writes `key`.
async fn run_action(node: &TestNode, branch: &str, action: &str, key: &str) {
    let xid = create_xid(branch);
    let heuristic_reason = action.starts_with("heuristic").then(|| "test".into());
    let start_branch = async |operation, completion: Completion| {
        let (xid, operations, completion) = (xid.clone(), vec![operation], completion.into());
        node.execute(ExecuteRequest { xid, operations, completion, ..Default::default() }).await.unwrap()
    };
    match action.trim_start_matches("heuristic_") {
        "start" => drop(start_branch(put(key, ""), Completion::Unspecified).await),
        "vote" => drop(start_branch(put(key, ""), Completion::Prepare).await),
        "read_only" => {
            let branch_token = start_branch(get(key), Completion::Unspecified).await.branch_token;
            node.send_prepare(PrepareRequest { xid, branch_token, ..Default::default() }).await.unwrap();
        }
        "commit" => {
            let request = CommitRequest { xid, heuristic_reason, ..Default::default() };
            call_node(node, Request::Commit(request)).await.unwrap();
        }
        "rollback" => {
            let request = RollbackRequest { xid, heuristic_reason, ..Default::default() };
            node.send_rollback(request).await.unwrap();
        }
        "step" => node.scheduler.adjust_unix_time(2 * RETENTION.as_millis() as i64),
        "release" => drop(node.release("booking", "bookinh").await.unwrap()),
        _ => panic!("action {action} is unknown"),
    }
}

/// Returns the assessment, and the visibility of the last write of `a1`. Besides the events of the shared cases,
/// `STORE:step` moves a wall clock forward by twice the retention, and `wait` lets 3/4 of the retention pass.
async fn run_case(events: &[&str]) -> [String; 2] {
    let nodes = create_fleet(EngineOptions { outcome_retention: Some(RETENTION), ..get_small_options() });
    sleep(2 * RETENTION).await;
    let mut undecided_key = String::new();
    for (index, event) in events.iter().enumerate() {
        match event.split_once(':') {
            Some((branch, action)) => {
                let key = index.to_string();
                run_action(&nodes[usize::from(branch.starts_with('b'))], branch, action, &key).await;
                if *event == "a1:vote" {
                    undecided_key = key;
                }
            }
            None if *event == "expire" => sleep(2 * RETENTION).await,
            None if *event == "wait" => sleep(3 * RETENTION / 4).await,
            None if *event == "flush" => {
                for node in &nodes {
                    node.engine.write_checkpoint().await.unwrap();
                }
            }
            None => assert_eq!(*event, "unflushed"),
        }
    }
    let mut responses = Vec::new();
    for node in &nodes {
        responses.push(node.engine.get_transaction(create_xid("")).await.unwrap());
    }
    let answers = Vec::from_iter(responses.iter().map(|response| ("node", Some(response))));
    let assessment = assess_transaction(&create_xid("").unwrap(), &answers);
    let suffix = if assessment.is_proven { "" } else { "?" };
    let decision = assessment.decision.map_or("unknown".into(), |decision| format!("{decision}{suffix}"));
    let visibility = get_visibility(&nodes[0], create_fleet_snapshot(&nodes).await[0], &undecided_key).await;
    for node in nodes {
        node.engine.close().await;
    }
    [decision, visibility.into()]
}

#[tokio::test(start_paused = true)]
async fn assessment_and_snapshot_follow_the_shared_cases() {
    let lines = Vec::from_iter(CASES.lines().filter(|line| !line.is_empty() && !line.starts_with('#')));
    assert!(!lines.is_empty());
    let mut failures = Vec::new();
    for line in lines {
        let fields = Vec::from_iter(line.split('|').map(str::trim));
        let mut variants = vec![fields[0].to_string()];
        if fields[0].contains("expire") && !fields[0].ends_with("unflushed") {
            variants.push(fields[0].replace("expire", "expire flush"));
        }
        for events in variants {
            let results = run_case(&Vec::from_iter(events.split(' '))).await;
            if results != fields[1..3] {
                failures.push(format!("{events}: expected {:?}, got {results:?}", &fields[1..3]));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// For the other store, a step of its own clock equals a suspension of the vote's machine.
#[tokio::test(start_paused = true)]
async fn missing_outcome_is_doubted_if_the_vote_is_old_by_the_clock_of_the_other_store() {
    assert_eq!(run_case(&["a1:vote", "b:step"]).await, ["unknown", "refused"]);
    assert_eq!(run_case(&["a:step", "a1:vote"]).await, ["rollback?", "flagged"]);
}

#[tokio::test(start_paused = true)]
async fn commit_that_precedes_a_vote_does_not_decide_it() {
    let events = ["a1:vote", "b1:vote", "a1:commit", "expire", "flush", "b1:commit", "wait", "a1:vote"];
    assert_eq!(run_case(&events).await, ["unknown", "refused"]);
    assert_eq!(run_case(&["b1:vote", "b1:commit", "wait", "a1:vote"]).await, ["unknown", "refused"]);
}

#[tokio::test(start_paused = true)]
async fn no_step_of_one_clock_makes_a_commit_precede_its_vote() {
    for (step, index) in
        ["a:step", "b:step"].into_iter().flat_map(|step| [0, 2, 3].map(|index| (step, index)))
    {
        let mut events = vec!["a1:vote", "b1:vote", "b1:commit"];
        events.insert(index, step);
        assert_eq!(run_case(&events).await, ["commit", "shown"], "{events:?}");
    }
}

/// An open bug: see `journal/bugs/corrected-clock-doubts-commit.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the commit is doubted")]
async fn correction_of_a_slow_clock_does_not_make_a_commit_precede_its_vote() {
    // Between the steps, the clock of b is slow.
    let events = ["a:step", "a1:vote", "b1:vote", "b1:commit", "b:step"];
    assert_eq!(run_case(&events).await[0], "commit", "the commit is doubted");
}

/// An open bug: see `journal/bugs/unexpired-outcome-decides-reused-xid.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the earlier transaction's commit has decided it")]
async fn reused_xid_does_not_follow_an_earlier_commit_that_another_store_still_retains() {
    let events = ["a1:vote", "b1:vote", "a1:commit", "expire", "flush", "b1:commit", "a1:vote"];
    assert_ne!(run_case(&events).await[0], "commit", "the earlier transaction's commit has decided it");
}
