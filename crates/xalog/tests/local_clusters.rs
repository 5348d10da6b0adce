//! `xalog demo` and `xalog cluster`. The tests of `xalog-harness` have the same target name, so that
//! `cargo test --workspace --test local_clusters` builds both programs.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tempfile::TempDir;
use xalog_launcher::process::run_command;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_xalog");
const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn demo_passes_and_removes_its_files() {
    let directory = TempDir::new().unwrap();
    let output =
        run_command(Command::new(EXECUTABLE).args(["demo", "--directory"]).arg(directory.path())).unwrap();
    assert!(output.contains("All checks passed"), "{output}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn nodes_end_when_the_cluster_process_is_killed() {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["cluster", "--json", "--nodes", "2", "--directory"]).arg(directory.path());
    let mut cluster = command.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(cluster.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let nodes: Value = serde_json::from_str(&line).unwrap();
    let count_running_nodes = || {
        // An exited process has no executable, even before it is reaped.
        let is_running = |process_id: &&Value| fs::read_link(format!("/proc/{process_id}/exe")).is_ok();
        nodes["process_ids"].as_array().unwrap().iter().filter(is_running).count()
    };
    TcpStream::connect(nodes["endpoints"][1].as_str().unwrap()).unwrap();
    assert_eq!(count_running_nodes(), 2);

    cluster.kill().unwrap();
    cluster.wait().unwrap();

    let start_time = Instant::now();
    while count_running_nodes() > 0 {
        assert!(start_time.elapsed() < TIMEOUT, "a node outlived the cluster process");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_subcommand_of_the_harness_names_its_program() {
    for name in ["bench", "bench-backup", "bench-storage", "chaos", "storm"] {
        let error = run_command(Command::new(EXECUTABLE).args([name, "--json"])).unwrap_err().to_string();
        assert!(error.contains("status: 2") && error.contains(&format!("`xalog-harness {name}`")), "{error}");
    }
}
