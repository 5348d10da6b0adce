//! Each `xalog-harness bench-storage` scenario at a tiny scale. A scenario fails at any wrong answer.

use std::process::Command;

use serde_json::Value;
use xalog_launcher::process::run_command;

/// The figures of each case, after the one that describes the machine.
fn run_scenario(arguments: &str) -> Vec<Value> {
    let mut command = Command::new(crate::HARNESS_EXECUTABLE);
    command.args(["bench-storage", "--json", "--segment-size=256KiB"]).args(arguments.split(' '));
    let output = run_command(&mut command).unwrap();
    output.lines().skip(1).map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn restart_replays_a_tail_and_keeps_every_row() {
    let cases = run_scenario(
        "restart --data-size 1MB --prepared 20 --rate 500 --crashes 1 --observation-time 2s --no-power-loss",
    );
    assert!(cases[0]["replayed_mib"][0].as_f64() > Some(0.0), "{}", cases[0]);
    assert!(cases[0]["audited_row_count"].as_u64() > Some(2358), "{}", cases[0]);
}

#[test]
fn deleted_rows_stay_deleted_after_a_rebuild() {
    let cases = run_scenario("deletes --written-size 2MB");
    assert!(cases[0]["row_count"].as_u64() > Some(7000), "{}", cases[0]);
    assert_eq!(cases[1]["audited_row_count"], 100);
}

#[test]
fn outcomes_survive_cleaning_restart_and_rebuild() {
    let cases = run_scenario("outcomes --count 3000 --xid-styles narayana --duration 10ms");
    assert_eq!(cases[2]["checked_outcome_count"], 3000);
}

#[test]
fn every_operation_case_passes_its_audit() {
    let cases = run_scenario("operations --data-size 1MB --duration 50ms --concurrency 2 --prepared 50");
    assert_eq!(cases.len(), 15);
    assert!(cases.iter().all(|case| case["audited_row_count"].as_u64() >= Some(100)));
}

#[test]
fn a_generated_store_with_sparse_segments_serves_its_rows_after_restarts() {
    let cases = run_scenario(
        "large-store --rows 2000 --sparse-size 400MB --deletes --segment-outcomes 10 --rate 500 --warm-up 50ms --duration 200ms",
    );
    assert!(cases[0]["segment_count"].as_u64() > Some(20), "{}", cases[0]);
    assert!(cases[1]["per_second"].as_f64() > Some(0.0), "{}", cases[1]);
}
