//! The coordinator and `xalog resolve` with real processes that are killed at each protocol step.

mod child;
mod log_copies;
mod operator;
mod takeover;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::Duration,
};

use child::{CoordinatorProcess, Step};
use serde_json::Value;
use tempfile::TempDir;
use xalog_client::{Branch, Client, ClientOptions, operation};
use xalog_launcher::cluster::{ClusterOptions, LocalCluster};
use xalog_proto::{ReadRequest, Xid};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_xalog");
const NODE_COUNT: usize = 3;
const UNREACHABLE: i32 = 6;
const NOT_ATOMIC: i32 = 9;

struct Setup {
    cluster: LocalCluster,
    coordinator_directory: PathBuf,
    directory: TempDir,
}

fn run_xalog(arguments: &[&str]) -> Output {
    Command::new(EXECUTABLE).args(arguments).output().unwrap()
}

fn copy_directory(source: &Path, target: &Path) {
    let _ = fs::remove_dir_all(target);
    assert!(Command::new("cp").arg("-R").arg(source).arg(target).status().unwrap().success());
}

impl Setup {
    fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let cluster =
            LocalCluster::start(&ClusterOptions::new(EXECUTABLE, directory.path(), NODE_COUNT)).unwrap();
        Self { cluster, coordinator_directory: directory.path().join("coordinator"), directory }
    }

    fn start_coordinator(&self, key: Option<&str>) -> CoordinatorProcess {
        CoordinatorProcess::start(&self.coordinator_directory, &self.cluster.get_endpoints(), key)
    }

    /// Kills the coordinator when nodes 0 and 1 have committed and node 2 has not. Returns the XID.
    fn kill_between_commits(&mut self, key: &str) -> String {
        let mut coordinator = self.start_coordinator(Some(key));
        let xid = coordinator.advance_to(Step::Logged);
        self.cluster.nodes[2].kill().unwrap();
        assert_eq!(coordinator.advance_to(Step::Delivered), "Pending");
        coordinator.kill();
        self.cluster.nodes[2].start().unwrap();
        xid
    }

    fn run_resolve(&self, arguments: &[&str]) -> Output {
        run_xalog(
            &[&["resolve", "--directory", self.coordinator_directory.to_str().unwrap()], arguments].concat(),
        )
    }

    /// Returns the JSON report.
    fn resolve(&self, expected_status: i32, arguments: &[&str]) -> Value {
        let timeout = if expected_status == UNREACHABLE { "2s" } else { "60s" };
        let output = self.run_resolve(&[&["--json", "--timeout", timeout], arguments].concat());
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Each node's keys. Fails if a branch keeps a lock on any key.
    #[tokio::main(flavor = "current_thread")]
    async fn list_keys(&self) -> Vec<BTreeSet<String>> {
        let mut key_sets = Vec::new();
        for endpoint in self.cluster.get_endpoints() {
            let client = Client::new(&endpoint, ClientOptions::default()).unwrap();
            client.wait_until_ready(Duration::from_secs(60)).await.unwrap();
            let (mut keys, mut start_key) = (BTreeSet::new(), Some(Vec::new()));
            while let Some(key) = start_key {
                let request = ReadRequest {
                    operations: vec![operation::scan(key, "", 0)],
                    lock_timeout_ms: Some(30_000),
                };
                let result = client.read(request).await.unwrap().results.remove(0);
                keys.extend(result.rows.into_iter().map(|row| String::from_utf8(row.key.into()).unwrap()));
                start_key = result.resume_key;
            }
            key_sets.push(keys);
        }
        key_sets
    }

    /// Starts a branch of `xid` on each node. It is not bound to its stream, so it outlives its client.
    #[tokio::main(flavor = "current_thread")]
    async fn start_unbound_branches(&self, xid: &Xid, key: &str) {
        for endpoint in self.cluster.get_endpoints() {
            let client = Client::new(&endpoint, ClientOptions::default()).unwrap();
            client.wait_until_ready(Duration::from_secs(60)).await.unwrap();
            let mut branch = Branch::new(&client, xid.clone()).with_branch_timeout(Duration::from_secs(3600));
            branch.execute(vec![operation::put(key, "booked")]).await.unwrap();
        }
    }

    fn assert_presence(&self, key: &str, expected: bool) {
        let presence: Vec<bool> = self.list_keys().iter().map(|keys| keys.contains(key)).collect();
        assert_eq!(presence, [expected; NODE_COUNT], "key {key}");
    }
}

#[test]
fn booking_is_atomic_when_the_coordinator_is_killed_at_any_step() {
    let mut setup = Setup::start();
    for (step, kills_nodes) in [Step::Executed, Step::Prepared, Step::Logged, Step::Delivered]
        .into_iter()
        .flat_map(|step| [(step, false), (step, true)])
    {
        let key = format!("{step:?}-{kills_nodes}");
        setup.start_coordinator(Some(&key)).advance_to(step);
        if kills_nodes {
            setup.cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
        }
        let report = setup.resolve(0, &[]);
        let get_expected_count = |expected_step| if step == expected_step { NODE_COUNT } else { 0 };
        assert_eq!(report["rolled_back_branch_count"], get_expected_count(Step::Prepared), "{key}");
        assert_eq!(report["committed_branch_count"], get_expected_count(Step::Logged), "{key}");
        setup.assert_presence(&key, step >= Step::Logged);
    }
}

#[test]
fn new_epoch_frees_the_keys_of_active_branches_that_are_not_bound_to_a_stream() {
    let setup = Setup::start();
    let xid = setup.start_coordinator(Some("bound")).advance_to(Step::Executed).parse().unwrap();
    setup.start_unbound_branches(&Xid { branch_qualifier: "unbound".into(), ..xid }, "unbound");
    setup.resolve(0, &[]);
    setup.assert_presence("unbound", false);
}

#[test]
fn booking_is_atomic_when_a_node_is_killed_at_any_step() {
    let mut setup = Setup::start();
    for step in [Step::Executed, Step::Prepared, Step::Logged] {
        let key = format!("{step:?}");
        let mut coordinator = setup.start_coordinator(Some(&key));
        coordinator.advance_to(step);
        setup.cluster.nodes[1].kill().unwrap();
        let expected = if step == Step::Executed { "rolled back: true" } else { "Pending" };
        assert_eq!(coordinator.advance_to(Step::Delivered), expected);
        setup.cluster.nodes[1].start().unwrap();
        setup.assert_presence(&key, step != Step::Executed);
    }
}

#[test]
fn restarted_coordinator_finishes_a_commit_that_was_killed_between_two_nodes() {
    let mut setup = Setup::start();
    setup.kill_between_commits("first");
    setup.start_coordinator(Some("second")).advance_to(Step::Delivered);
    setup.assert_presence("first", true);
}

#[test]
fn old_log_never_rolls_back_a_branch_whose_sibling_has_committed() {
    let mut setup = Setup::start();
    setup.start_coordinator(Some("first")).advance_to(Step::Delivered);
    let backup = setup.directory.path().join("backup");
    copy_directory(&setup.coordinator_directory, &backup);
    let xid = setup.kill_between_commits("second");
    copy_directory(&backup, &setup.coordinator_directory);

    setup.cluster.nodes[..2].iter_mut().for_each(|node| node.kill().unwrap());
    let report = setup.resolve(UNREACHABLE, &[]);
    assert_eq!(
        (report["rolled_back_branch_count"].as_u64(), report["committed_branch_count"].as_u64()),
        (Some(0), Some(0))
    );
    setup.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    assert_eq!(setup.resolve(0, &[])["committed_branch_count"], 1, "{xid}");
    setup.assert_presence("second", true);
}

#[test]
fn resolve_does_not_wait_for_the_store_that_it_retires() {
    let mut setup = Setup::start();
    setup.kill_between_commits("booking");
    setup.cluster.nodes[0].kill().unwrap();
    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let report = setup.resolve(UNREACHABLE, &[]);
    let node = report["unreachable"].as_array().unwrap().iter().find(|node| node["endpoint"] == endpoint);
    let report = setup.resolve(0, &["--retire-store", node.unwrap()["store"].as_str().unwrap()]);
    assert_eq!(report["unreachable"], serde_json::json!([]));
}

#[test]
fn lost_log_is_resolved_from_the_coordinator_id() {
    let mut setup = Setup::start();
    let xid = setup.kill_between_commits("booking");
    fs::remove_dir_all(&setup.coordinator_directory).unwrap();
    let output = setup.run_resolve(&[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("has no decision log"), "{output:?}");
    assert!(!output.status.success() && !setup.coordinator_directory.exists());

    let (global_id, endpoints) = (xid.split(':').nth(1).unwrap(), setup.cluster.get_endpoints().join(","));
    assert_eq!(
        setup.resolve(0, &["--coordinator-id", global_id, "--endpoints", &endpoints])["committed_branch_count"],
        1
    );
    setup.assert_presence("booking", true);
}

#[test]
fn old_node_disk_is_marked_stale() {
    let mut setup = Setup::start();
    let (data_directory, backup) =
        (setup.cluster.nodes[0].data_directory.clone(), setup.directory.path().join("backup"));
    setup.cluster.nodes[0].kill().unwrap();
    copy_directory(&data_directory, &backup);
    setup.cluster.nodes[0].start().unwrap();
    setup.start_coordinator(Some("booking")).advance_to(Step::Logged);
    setup.cluster.nodes[0].kill().unwrap();
    copy_directory(&backup, &data_directory);
    setup.cluster.nodes[0].start().unwrap();

    let endpoint = setup.cluster.nodes[0].get_endpoint();
    let is_reported =
        (0..30).any(|_| setup.resolve(UNREACHABLE, &[])["unreachable"].to_string().contains("STALE_STORE"));
    assert!(is_reported);
    let output = run_xalog(&["get", "booking", "--endpoint", &endpoint]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("STALE_STORE"), "{output:?}");
}

#[test]
fn resolve_reports_a_contrary_heuristic_decision_until_it_is_forgotten() {
    let setup = Setup::start();
    let mut coordinator = setup.start_coordinator(Some("booking"));
    let xid = coordinator.advance_to(Step::Logged);
    let output = setup.run_resolve(&[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("in use"), "{output:?}");
    coordinator.kill();

    let endpoint = setup.cluster.nodes[1].get_endpoint();
    assert!(run_xalog(&["rollback", &xid, "--reason", "stuck", "--endpoint", &endpoint]).status.success());
    let conflict = &setup.resolve(NOT_ATOMIC, &[])["conflicts"][0];
    assert_eq!(
        [&conflict["xid"], &conflict["endpoint"], &conflict["branch_state"]],
        [&*xid, &*endpoint, "rolled_back"]
    );
    let table = String::from_utf8(setup.run_resolve(&[]).stdout).unwrap();
    assert!(table.contains("NOT ATOMIC") && table.contains(&xid), "{table}");

    assert!(run_xalog(&["forget", &xid, "--endpoint", &endpoint]).status.success());
    setup.resolve(NOT_ATOMIC, &[]);
    setup.resolve(0, &[]);
}

#[test]
fn no_booking_is_lost_or_split_when_processes_are_killed_under_load() {
    let mut setup = Setup::start();
    let (mut acknowledged_keys, mut rolled_back_keys) = (BTreeSet::new(), BTreeSet::new());
    for round in 0..6 {
        let mut coordinator = setup.start_coordinator(None);
        for phase in 0..2 {
            acknowledged_keys.extend((0..400).map(|_| coordinator.read_event().unwrap()));
            setup.cluster.nodes[(round + phase) % NODE_COUNT].restart().unwrap();
        }
        acknowledged_keys.extend((0..round * 100).map(|_| coordinator.read_event().unwrap()));
        coordinator.kill();
        acknowledged_keys.extend(std::iter::from_fn(|| coordinator.read_event()));
        // The other nodes can always make a rollback durable.
        assert_eq!(coordinator.unknown_outcome_errors.first(), None);
        rolled_back_keys.extend(coordinator.rolled_back_keys.drain(..));
    }
    setup.resolve(0, &[]);
    let key_sets = setup.list_keys();
    assert!(key_sets.iter().all(|keys| *keys == key_sets[0]));
    assert!(key_sets[0].is_superset(&acknowledged_keys));
    assert!(key_sets[0].is_disjoint(&rolled_back_keys));
}
