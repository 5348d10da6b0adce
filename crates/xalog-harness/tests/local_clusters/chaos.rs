//! `xalog-harness chaos` and `xalog-harness storm` on real processes.

use std::{
    fs,
    process::{Command, Output},
};

use serde_json::Value;

fn run_harness(arguments: &str, directory: &tempfile::TempDir) -> Output {
    let mut command = Command::new(crate::HARNESS_EXECUTABLE);
    command.args(arguments.split(' ')).current_dir(directory).output().unwrap()
}

#[track_caller]
fn parse_report(output: Output) -> Value {
    let (report, messages) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{report}\n{messages}");
    serde_json::from_str(&report).unwrap()
}

/// Returns the coverage counts.
fn check_chaos_run(fault_arguments: &str, expected_kind_count: usize) -> Value {
    // A failure may be rare, so its history is kept.
    let mut directory = tempfile::tempdir().unwrap();
    directory.disable_cleanup(true);
    println!("the history is under {:?}", directory.path());
    let arguments = format!("chaos --seed 1 --nodes 3 --rate 400 --directory run --json {fault_arguments}");
    let report = parse_report(run_harness(&arguments, &directory));
    assert_eq!(report["fault_counts"].as_object().unwrap().len(), expected_kind_count);
    for name in [
        "transactions committed on several nodes",
        "branches in doubt across a restart",
        "in-doubt branches required in a listing",
        "lock conflicts checked against their holder",
        "decisions repeated",
        "contradictory decisions refused",
        "dependencies between transactions",
        "field updates",
        "ranged reads",
    ] {
        assert!(report["coverage"][name].as_u64() > Some(0), "the run has no {name}");
    }

    let offline_report = parse_report(run_harness("chaos --check run/history --json", &directory));
    assert_eq!(offline_report["coverage"], report["coverage"]);

    let history = fs::read(directory.path().join("run/history")).unwrap();
    fs::write(directory.path().join("truncated"), &history[..history.len() / 2]).unwrap();
    assert!(!run_harness("chaos --check truncated", &directory).status.success());
    directory.disable_cleanup(false);
    report["coverage"].clone()
}

#[test]
fn promises_hold_under_process_and_network_faults() {
    let kinds = "kill,kill-all,recovery-crash,stop,pause,index-loss,cut,delay,duplicate,coordinator-kill,coordinator-pause";
    let coverage = check_chaos_run(&format!("--fault-count 22 --faults {kinds}"), 11);
    assert!(coverage["votes fenced by a resolver"].as_u64() > Some(0), "{coverage}");
}

#[test]
fn promises_hold_under_failovers_and_a_lost_decision_log() {
    let coverage = check_chaos_run("--failover --fault-count 22 --concurrent-faults 3", 22);
    // Each store has one at its start, one after `kill-all`, and three in the audit.
    assert!(coverage["incarnations that served"].as_u64() > Some(15), "{coverage}");
}

#[test]
fn promises_hold_with_two_voters_and_with_five_and_a_learner() {
    for (size_flags, kinds) in [("--voters 2", "corruption"), ("--voters 5 --learners 1", "demotion")] {
        let faults = format!(
            "--fault-count 10 --concurrent-faults 3 --faults {kinds},old-disk,replacement,partition,kill-all"
        );
        check_chaos_run(&format!("--failover {size_flags} {faults}"), 5);
    }
}

#[test]
#[ignore = "needs root"]
fn promises_hold_when_the_disks_of_members_stall_or_lose_power() {
    check_chaos_run("--failover --fault-count 12 --faults power-loss,disk-stall,kill-all", 3);
}

#[test]
#[ignore = "needs root"]
fn promises_hold_under_power_loss() {
    check_chaos_run("--fault-count 24 --faults power-loss,recovery-crash,coordinator-power-loss", 3);
}

#[test]
fn fault_that_cannot_be_injected_is_refused() {
    let output = run_harness("chaos --endpoints 127.0.0.1:0 --faults kill", &tempfile::tempdir().unwrap());
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the fault kill cannot be injected"));
}

fn run_small_storm(further_arguments: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let workload = include_str!("../../../../workloads/fleet.toml")
        .replace("node_count = 40", "node_count = 4")
        .replace("keys_per_node = 250000", "keys_per_node = 2000")
        .replace("{ min = 2, max = 4 }", "{ min = 2, max = 2 }");
    fs::write(directory.path().join("small.toml"), workload).unwrap();
    let arguments = "storm --workload small.toml --crash kill --rate 200 --duration 1s --json";
    parse_report(run_harness(&format!("{arguments} {further_arguments}"), &directory))
}

#[test]
fn storm_of_silent_nodes_in_their_own_directory_loses_nothing() {
    let report = run_small_storm("--silence 1s --rack-directory rack --prepared 500");
    assert_eq!(report["duplicate_count"], 1000);
    assert!(report["resolved_at_ms"].as_f64().unwrap() >= report["crashed_at_ms"].as_f64().unwrap() + 1000.0);
}

#[test]
fn storm_with_a_second_crash_loses_nothing() {
    let report = run_small_storm("--second-crash");
    assert_eq!(report["in_doubt_count"], 10_000);
    assert_eq!(report["duplicate_count"], 10_000);
    assert!(report["in_doubt_count_after_second_crash"].as_u64().unwrap() < 10_000);
    assert!(report["refused_contradiction_count"].as_u64() > Some(0));
    assert!(report["normal"]["bookings_per_second"].as_u64() > Some(0));
}

#[test]
fn chaos_refuses_a_directory_with_files() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let output = run_harness("chaos --directory .", &directory);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("notes.txt\" exists"), "{output:?}");
    assert_eq!(fs::read_to_string(directory.path().join("notes.txt")).unwrap(), "text");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}
