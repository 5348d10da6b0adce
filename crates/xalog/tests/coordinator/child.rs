//! A coordinator in a process of its own: this test binary, started again.

use std::{
    env,
    io::{BufRead, BufReader, Lines, Write, stdin},
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use xalog_client::operation;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions};
use xalog_launcher::process::spawn_dependent_child;

const EVENT_PREFIX: &str = "event: ";
const UNKNOWN_PREFIX: &str = "coordinator unknown outcome: ";
const ROLLBACK_PREFIX: &str = "rollback: ";

/// The points at which a booking reports and waits.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Step {
    Executed,
    Prepared,
    Logged,
    Delivered,
}

pub struct CoordinatorProcess {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    /// Of the bookings whose rollback was reported before the latest event.
    pub rolled_back_keys: Vec<String>,
    pub unknown_outcome_errors: Vec<String>,
}

impl CoordinatorProcess {
    /// With `key`, runs one booking step by step. Without, runs bookings until it is killed.
    pub fn start(directory: &Path, endpoints: &[String], key: Option<&str>) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "child::run_coordinator_process", "--ignored", "--nocapture"]);
        command.env("CHILD_DIRECTORY", directory).env("CHILD_ENDPOINTS", endpoints.join(","));
        command.envs(key.map(|key| ("CHILD_KEY", key))).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = spawn_dependent_child(command).unwrap();
        Self {
            lines: BufReader::new(child.stdout.take().unwrap()).lines(),
            child,
            rolled_back_keys: Vec::new(),
            unknown_outcome_errors: Vec::new(),
        }
    }

    /// Returns `None` once the process has ended.
    pub fn read_event(&mut self) -> Option<String> {
        self.lines.by_ref().map(Result::unwrap).find_map(|line| {
            self.rolled_back_keys.extend(line.split_once(ROLLBACK_PREFIX).map(|(_, key)| key.to_owned()));
            self.unknown_outcome_errors
                .extend(line.split_once(UNKNOWN_PREFIX).map(|(_, error)| error.to_owned()));
            Some(line.split_once(EVENT_PREFIX)?.1.to_owned())
        })
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Returns once every thread has stopped.
    pub fn pause_process(&self) {
        self.send_signal(Signal::STOP);
        waitpid(Some(Pid::from_child(&self.child)), WaitOptions::UNTRACED).unwrap();
    }

    /// Lets the booking run until `step`, and returns that step's details.
    pub fn advance_to(&mut self, step: Step) -> String {
        loop {
            writeln!(self.child.stdin.as_ref().unwrap()).unwrap();
            let event = self.read_event().expect("the coordinator process has ended");
            if let Some(details) = event.strip_prefix(&format!("{step:?} ")) {
                return details.into();
            }
        }
    }

    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

impl Drop for CoordinatorProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

fn wait_for_parent() {
    assert!(stdin().read_line(&mut String::new()).unwrap() > 0);
}

fn report_step(step: Step, details: impl std::fmt::Display) {
    println!("{EVENT_PREFIX}{step:?} {details}");
    wait_for_parent();
}

fn build_branches(coordinator: &Coordinator, key: &str) -> Vec<Branch> {
    let operations = vec![operation::put(key, "booked")];
    (0..coordinator.get_node_count())
        .map(|node_index| Branch { node_index, operations: operations.clone() })
        .collect()
}

async fn run_stepped_booking(coordinator: Coordinator, key: &str) {
    wait_for_parent();
    let mut transaction = coordinator.begin();
    let xid = transaction.get_xid();
    transaction.set_branch_timeout(Duration::from_secs(3600));
    transaction.execute_branches(build_branches(&coordinator, key)).await.unwrap();
    report_step(Step::Executed, &xid);
    let prepared = match transaction.prepare().await {
        Ok(prepared) => prepared,
        Err(error) => {
            return report_step(Step::Delivered, format!("rolled back: {}", error.is_rolled_back()));
        }
    };
    report_step(Step::Prepared, &xid);
    let decided = prepared.log_commit().await.unwrap();
    report_step(Step::Logged, &xid);
    report_step(
        Step::Delivered,
        decided.deliver().await.map_or_else(|error| format!("{error:?}"), |delivery| format!("{delivery:?}")),
    );
}

/// Reports the key of each committed booking.
async fn run_bookings(coordinator: Coordinator) {
    loop {
        let transaction = coordinator.begin();
        let key = transaction.get_xid().to_string();
        match transaction.execute_and_decide(build_branches(&coordinator, &key)).await {
            Ok(_) => println!("{EVENT_PREFIX}{key}"),
            Err(error) if error.is_rolled_back() => println!("{ROLLBACK_PREFIX}{key}"),
            Err(error) if error.is_outcome_unknown() => println!("{UNKNOWN_PREFIX}{error}"),
            Err(error) => panic!("{error}"),
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the entry point of the other tests' child processes"]
async fn run_coordinator_process() {
    let Some(directory) = env::var_os("CHILD_DIRECTORY") else { return };
    let endpoints: Vec<String> = env::var("CHILD_ENDPOINTS").unwrap().split(',').map(String::from).collect();
    let options = CoordinatorOptions { log_segment_size: 64 << 10, ..CoordinatorOptions::default() };
    let coordinator = Coordinator::open(directory.as_ref(), &endpoints, options).await.unwrap();
    match env::var("CHILD_KEY") {
        Ok(key) => {
            assert!(coordinator.recover(Duration::from_secs(60)).await.is_complete());
            run_stepped_booking(coordinator, &key).await
        }
        Err(_) => {
            let workers = (0..16).map(|_| run_bookings(coordinator.clone()));
            futures::future::join_all(workers).await;
        }
    }
}
