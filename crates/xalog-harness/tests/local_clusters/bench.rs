//! `xalog-harness bench` and its audit, on real node processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use serde_json::Value;
use tempfile::TempDir;
use xalog_client::{Branch, operation};
use xalog_harness::{
    bench::{
        dataset::Dataset,
        group::{Group, GroupOptions},
        ledger::NodeLedger,
        stalled::StalledBranches,
    },
    workload::{RowKind, Workload},
};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster},
    process::run_command,
    session::{NodeSession, XidSequence, list_in_doubt_xids, retry_request},
};

use crate::{HARNESS_EXECUTABLE, get_xalog_path};

const TIMEOUT: Duration = Duration::from_secs(120);
const WORKLOAD: &str = "
seed = 3
node_count = 2
keys_per_node = 2000
key_bytes = 16
value_bytes = { min = 32, max = 300 }
nodes_per_booking = { min = 1, max = 2 }
node_zipf_theta = 0.5
key_zipf_theta = 0.7
read_only_branch_ratio = 0.2
rollback_ratio = 0.1
stalled_branches_per_node = 3
branch = { reads = 1, updates = 2, inserts = 2, deletes = 1, scans = 1, scan_rows = 5 }
load = { burst_factor = 2.0, burst_seconds = 0.2, burst_period_seconds = 0.5 }
";

struct TestBench {
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestBench {
    fn start(node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let cluster =
            LocalCluster::start(&ClusterOptions::new(get_xalog_path(), directory.path(), node_count))
                .unwrap();
        let bench = Self { cluster, directory };
        fs::write(bench.get_workload_path(), WORKLOAD).unwrap();
        bench
    }

    fn get_workload_path(&self) -> PathBuf {
        self.directory.path().join("workload.toml")
    }

    fn add_counters(&self) {
        let workload = WORKLOAD.replace("reads = 1,", "reads = 1, committed_reads = 2,");
        let counters = "counters = { count_per_node = 5, zipf_theta = 1.2, increments = 2 }";
        fs::write(self.get_workload_path(), workload + counters).unwrap();
    }

    /// Uses this cluster's nodes if it has any.
    fn spawn_bench(&self, arguments: &str) -> Child {
        let mut command = Command::new(HARNESS_EXECUTABLE);
        command.args(["bench", "--json", "--warm-up=0s", "--workload"]).arg(self.get_workload_path());
        if !self.cluster.get_endpoints().is_empty() {
            command.args(["--endpoints", &self.cluster.get_endpoints().join(",")]);
        }
        command.args(arguments.split(' ')).current_dir(&self.directory);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    async fn create_dataset(&self) -> Dataset {
        let session = NodeSession::connect(&self.cluster.nodes[0].get_endpoint(), TIMEOUT).await.unwrap();
        Dataset::new(session, &Workload::read_file(&self.get_workload_path()).unwrap(), 0)
    }
}

fn read_passing_report(bench: Child) -> Value {
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["audit_passed"], true);
    assert_eq!(report["audit"]["stalled_branch_count"], 6);
    assert!(report["audit"]["row_count"].as_u64() > Some(4000), "{report}");
    report
}

fn wait_for_load_start(bench: &mut Child) {
    wait_for_line(bench, "Running bookings");
}

fn wait_for_line(bench: &mut Child, prefix: &str) {
    let mut lines = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with(prefix)));
}

#[test]
fn bench_reuses_its_own_nodes_in_both_modes_and_loops() {
    let bench = TestBench::start(0);
    let mut row_count = 0;
    for arguments in ["--concurrency 4", "--rate 100 --mode interactive --coordinators 2"] {
        let report =
            read_passing_report(bench.spawn_bench(&format!("--duration 1s --directory run {arguments}")));
        let get_latency = |name: &str| report["latency_ms"][name].as_f64().unwrap();
        assert!(get_latency("p50") > 0.0 && ["p50", "p99", "p999", "max"].map(get_latency).is_sorted());
        let commit_point_latency = report["commit_point_latency_ms"]["p50"].as_f64().unwrap();
        assert!(0.0 < commit_point_latency && commit_point_latency <= get_latency("p50"), "{report}");
        assert_eq!(report["bookings_per_second"].as_f64(), report["committed_count"].as_f64());
        assert!(report["retry_count"].is_u64() && report["failed_count"].is_u64());
        assert!(report["audit"]["row_count"].as_u64().unwrap() > row_count);
        row_count = report["audit"]["row_count"].as_u64().unwrap();
    }
}

#[test]
fn group_shares_nodes_and_a_changed_workload_replaces_their_rows() {
    let bench = TestBench::start(2);
    let members =
        [(); 3].map(|()| bench.spawn_bench("--duration 1s --concurrency 2 --group a --group-size 3"));
    let reports = members.map(read_passing_report);
    assert!(reports.iter().all(|report| report["committed_count"] == reports[0]["committed_count"]));
    assert_eq!(reports[0]["coordinator_count"], 3);

    fs::write(bench.get_workload_path(), WORKLOAD.replace("key_bytes = 16", "key_bytes = 40")).unwrap();
    read_passing_report(bench.spawn_bench("--duration 300ms --concurrency 2"));
}

#[test]
fn audit_passes_across_a_node_crash_and_after_a_killed_bench() {
    let mut bench = TestBench::start(2);
    let mut killed_run = bench.spawn_bench("--duration 1h --concurrency 8 --directory run");
    wait_for_load_start(&mut killed_run);
    thread::sleep(Duration::from_millis(200));
    killed_run.kill().unwrap();
    killed_run.wait().unwrap();

    let mut run = bench.spawn_bench("--duration 2s --concurrency 8 --directory run");
    wait_for_load_start(&mut run);
    thread::sleep(Duration::from_millis(200));
    bench.cluster.nodes[0].restart().unwrap();
    read_passing_report(run);
}

#[tokio::test]
async fn interrupted_bench_leaves_nothing_in_doubt() {
    let bench = TestBench::start(2);
    for process_count in [1, 3] {
        let mut run =
            bench.spawn_bench(&format!("--duration 1h --concurrency 8 --processes {process_count}"));
        wait_for_load_start(&mut run);
        run_command(Command::new("sh").args(["-c", &format!("kill -INT {}", run.id())])).unwrap();
        assert!(!run.wait_with_output().unwrap().status.success());
        for endpoint in bench.cluster.get_endpoints() {
            let session = NodeSession::connect(&endpoint, TIMEOUT).await.unwrap();
            assert_eq!(list_in_doubt_xids(&session.client).await.unwrap().len(), 0);
        }
    }
}

#[tokio::test]
async fn processes_divide_the_rate_and_increment_counters_beside_stalled_branches() {
    let bench = TestBench::start(2);
    bench.add_counters();
    let (dataset, mut increment_count) = (bench.create_dataset().await, 0);
    for mode in ["one-shot", "interactive", "one-shot --field-updates", "interactive --field-updates"] {
        let report = read_passing_report(
            bench.spawn_bench(&format!("--duration 1s --rate 64 --processes 3 --mode {mode}")),
        );
        assert_eq!(
            [&report["process_count"], &report["coordinator_count"], &report["failed_count"]],
            [3, 3, 0]
        );
        // With its bursts, the run has 90 bookings.
        let finished_counts =
            ["committed_count", "rolled_back_count"].map(|name| report[name].as_u64().unwrap());
        assert!(finished_counts.iter().sum::<u64>() <= 90, "{report}");
        let new_count = dataset.scan_rows().await.unwrap().ledger.increments.get_weight_sum();
        assert!((40..=182).contains(&(new_count - increment_count)), "{new_count} after {increment_count}");
        increment_count = new_count;
    }
    assert_eq!(dataset.session.find_first_key(b"xb/group/", b"xb/group0").await.unwrap(), None);
}

#[test]
fn bench_fails_when_a_generator_process_is_killed() {
    let bench = TestBench::start(2);
    let mut run = bench.spawn_bench("--duration 1h --rate 2 --processes 2 --deadline 100ms");
    wait_for_load_start(&mut run);
    let is_child = |process_id: &u32| {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{}\n", run.id()))
    };
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let child_id =
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find(is_child).unwrap();
    run_command(Command::new("sh").args(["-c", &format!("kill -KILL {child_id}")])).unwrap();
    let output = run.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(&format!("generator process {child_id} ended")),
        "{message}"
    );
}

#[tokio::test]
async fn group_exchanges_messages_larger_than_a_value() {
    let bench = TestBench::start(1);
    let options = GroupOptions { name: "large".into(), size: 2 };
    let exchange_message = async |length| {
        let group = Group::join_group(bench.create_dataset().await.session, Some(&options)).await.unwrap();
        group.exchange_messages("load", "x".repeat(length)).await.unwrap().concat().len()
    };
    assert_eq!(tokio::join!(exchange_message(17 << 20), exchange_message(0)), (17 << 20, 17 << 20));
}

#[tokio::test]
async fn report_counts_refused_and_late_bookings() {
    let bench = TestBench::start(2);
    bench.add_counters();
    let dataset = bench.create_dataset().await;
    let mut run = bench.spawn_bench("--duration 3s --concurrency 4 --deadline 1us");
    wait_for_load_start(&mut run);
    // No stalled branch holds this counter.
    let key = dataset.codec.build_key(RowKind::Counter, (dataset.hottest_counter_id.unwrap() + 1) % 5);
    let (client, xids) = (&dataset.session.client, XidSequence::default());
    let lock_counter = || async {
        let mut branch = Branch::new(client, xids.allocate_xid());
        branch.execute(vec![operation::get_for_update(&key[..])]).await.map(|_| branch)
    };
    let holder = retry_request(client, lock_counter).await.unwrap();
    wait_for_line(&mut run, "Auditing");
    holder.rollback().await.unwrap();

    let report = read_passing_report(run);
    let refused_count = report["refused_count"].as_u64().unwrap();
    let refused_counts = report["per_second"]["refused_count"].as_array().unwrap();
    assert!(refused_count > 0 && report["refusal_latency_ms"]["max"].as_f64() > Some(0.0), "{report}");
    assert_eq!(refused_counts.iter().filter_map(Value::as_u64).sum::<u64>(), refused_count);
    assert_eq!([&report["failed_count"], &report["retry_count"]], [refused_count, 0]);
    assert_eq!(report["late_count"], report["committed_count"]);
    assert_eq!(report["goodput_per_second"], 0.0);
}

#[tokio::test]
async fn audit_detects_every_kind_of_wrong_counter() {
    let bench = TestBench::start(1);
    bench.add_counters();
    let dataset = bench.create_dataset().await;
    let ledger = dataset.load_rows().await.unwrap().ledger;
    assert_eq!(dataset.audit_rows(&ledger).await.unwrap().row_count, 2005);
    let build_key = |id| dataset.codec.build_key(RowKind::Counter, id);
    for (write, expected_message) in [
        (dataset.codec.build_increment(3), "row xb/c000000000003 is off by +1"),
        (dataset.codec.build_increment(5), "row xb/c000000000005 was never written"),
        (operation::delete(build_key(2)), "row xb/c000000000002 is missing"),
        (operation::put(build_key(1), [0; 9]), "row xb/c000000000001 has 9 bytes, expected 8"),
    ] {
        dataset.session.commit_operations(|| vec![write.clone()]).await.unwrap();
        let message = dataset.audit_rows(&ledger).await.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[tokio::test]
async fn bench_fails_when_a_node_has_a_row_that_no_booking_inserted() {
    let bench = TestBench::start(2);
    let dataset = bench.create_dataset().await;
    // The audit cannot start while the second node is paused: it still has to answer the coordinator.
    let mut run = bench.spawn_bench("--duration 3s --rate 20");
    wait_for_load_start(&mut run);
    bench.cluster.nodes[1].pause().unwrap();
    let (key, value) = (
        dataset.codec.build_key(RowKind::Inserted, 1 << 40),
        dataset.codec.build_value(RowKind::Inserted, 1 << 40),
    );
    dataset.session.put_value(&key, &value).await.unwrap();
    bench.cluster.nodes[1].resume().unwrap();

    let output = run.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["audit_passed"]), (Some(1), &Value::Bool(false)));
    assert!(
        report["audit"]["errors"][0].as_str().unwrap().contains("row xb/n000100000000 is off by +1"),
        "{report}"
    );
}

#[tokio::test]
async fn audit_detects_every_kind_of_wrong_row() {
    let bench = TestBench::start(1);
    let dataset = bench.create_dataset().await;
    let (session, codec) = (&dataset.session, dataset.codec);
    dataset.load_rows().await.unwrap();
    let build_row = |kind, id| (codec.build_key(kind, id), Some(codec.build_value(kind, id)));
    let change_row = |id, index: usize| {
        let (key, mut value) = build_row(RowKind::Preloaded, id);
        value.as_mut().unwrap()[index] ^= 1;
        (key, value)
    };
    let write_rows = async |rows: &[(Vec<u8>, Option<Vec<u8>>)]| {
        let build_write = |(key, value): &(Vec<u8>, Option<Vec<u8>>)| match value {
            Some(value) => operation::put(&key[..], &value[..]),
            None => operation::delete(&key[..]),
        };
        session.commit_operations(|| rows.iter().map(build_write).collect()).await.unwrap();
    };
    let mut ledger = NodeLedger::default();
    ledger.updates.add_weight(5, 1);
    ledger.inserted_rows.add_weight(7, 1);
    write_rows(&[change_row(5, 7), build_row(RowKind::Inserted, 7)]).await;

    for (rows, expected_message) in [
        (vec![build_row(RowKind::Preloaded, 5)], "row xb/k000000000005 is off by -1"),
        (
            vec![build_row(RowKind::Preloaded, 5), change_row(6, 7)],
            "found 1 updates, committed 1: several rows differ",
        ),
        (vec![change_row(1, 20)], "row xb/k000000000001 has wrong contents"),
        (vec![(codec.build_key(RowKind::Preloaded, 2), None)], "row xb/k000000000002 is missing"),
        (vec![(codec.build_key(RowKind::Preloaded, 1999), None)], "is missing"),
        (vec![build_row(RowKind::Preloaded, 2000)], "was never written"),
        (vec![(b"xb/nz".to_vec(), Some(vec![]))], "key xb/nz was never written"),
        (vec![(codec.build_key(RowKind::Inserted, 7), None)], "row xb/n000000000007 is off by -1"),
        (vec![build_row(RowKind::Inserted, 1 << 40)], "row xb/n000100000000 is off by +1"),
    ] {
        assert_eq!(dataset.audit_rows(&ledger).await.unwrap().row_count, 2001);
        let mut original_rows = Vec::new();
        for (key, _) in &rows {
            original_rows.push((key.clone(), session.get_value(key).await.unwrap()));
        }
        write_rows(&rows).await;
        let message = dataset.audit_rows(&ledger).await.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
        write_rows(&original_rows).await;
    }
}

#[tokio::test]
async fn audit_detects_a_stalled_branch_that_was_decided() {
    let bench = TestBench::start(1);
    let dataset = bench.create_dataset().await;
    let stalled_branches = StalledBranches::new(&dataset);
    stalled_branches.prepare_branches(1).await.unwrap();
    stalled_branches.check_locked(0).await.unwrap();
    for xid in list_in_doubt_xids(&dataset.session.client).await.unwrap() {
        Branch::new(&dataset.session.client, xid).rollback().await.unwrap();
    }
    assert!(stalled_branches.check_locked(0).await.is_err());
    assert!(stalled_branches.audit_and_resolve().await.unwrap_err().to_string().contains("does not list"));
}

#[tokio::test]
async fn rows_that_no_benchmark_wrote_are_left_alone() {
    let bench = TestBench::start(1);
    let dataset = bench.create_dataset().await;
    dataset.session.put_value(b"xb/key", b"mine").await.unwrap();
    assert!(dataset.load_rows().await.unwrap_err().to_string().contains("xb/key"));
    assert_eq!(dataset.session.get_value(b"xb/key").await.unwrap().unwrap(), b"mine");
}

#[test]
fn bench_starts_groups_and_reuses_them() {
    let bench = TestBench::start(0);
    for _ in 0..2 {
        read_passing_report(bench.spawn_bench("--failover --directory run --duration 500ms --concurrency 8"));
    }
    assert!(bench.directory.path().join("run/node-1-member-2/log/replica").exists());
}

#[test]
fn no_booking_fails_in_a_failover_and_the_report_has_its_gap() {
    let mut bench = TestBench::start(0);
    let options = ClusterOptions::new(get_xalog_path(), bench.directory.path(), 2);
    bench.cluster = LocalCluster::start(&ClusterOptions { has_failover: true, ..options }).unwrap();
    fs::write(bench.get_workload_path(), WORKLOAD.replace("rollback_ratio = 0.1", "rollback_ratio = 0.5"))
        .unwrap();
    let mut process = bench.spawn_bench("--duration 4s --deadline 60s --concurrency 32");
    // The first progress line of the load.
    wait_for_line(&mut process, "     ");
    let group = &mut bench.cluster.groups[1];
    let leader_index = group.wait_for_redundancy().unwrap();
    group.members[leader_index].kill().unwrap();

    let report = read_passing_report(process);
    assert_eq!(report["failed_count"], 0, "{}", report["first_failure"]);
    // No member starts an election sooner.
    let is_failover = |gap: &Value| gap["node_index"] == 1 && gap["duration_ms"].as_f64() > Some(250.0);
    assert!(report["commit_gaps"].as_array().unwrap().iter().any(is_failover), "{report}");
}

#[test]
fn report_relates_the_hottest_keys_rate_to_the_lock_hold_time() {
    let bench = TestBench::start(0);
    let report = read_passing_report(bench.spawn_bench("--duration 1s --concurrency 8"));
    let rate = report["hottest_key_updates_per_second"].as_f64().unwrap();
    for bound in [&report["idle_key_bound"], &report["loaded_key_bound"]] {
        let [hold_time_ms, max_rate, share] =
            ["hold_time_ms", "updates_per_second", "share_reached"].map(|name| bound[name].as_f64().unwrap());
        assert!(
            (hold_time_ms * max_rate - 1e3).abs() < 10.0 && (share - rate / max_rate).abs() < 0.01,
            "{report}"
        );
    }
}
