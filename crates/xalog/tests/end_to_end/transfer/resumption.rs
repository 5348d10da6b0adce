//! A resumed import writes no row twice, and only the latest run of an import goes on.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use xalog_log::{format::MIN_ACTIVE_FORMAT, metadata_file};

use super::*;

const ROW_COUNT: usize = 20_000;
const LOCKED_KEY: &str = "row/005000";

/// Returns a file whose import stops at [`LOCKED_KEY`] until the branch `blocker` is decided.
async fn create_blocked_input(node: &TestNode) -> String {
    prepare_branch(&node.create_client(), "blocker", vec![operation::put(LOCKED_KEY, "locked")]).await;
    let lines: String = (0..ROW_COUNT).map(|index| format!("row/{index:06},imported\n")).collect();
    write_input(node, format!("key,value\n{lines}"))
}

async fn release_locked_key(node: &TestNode) {
    create_branch(&node.create_client(), "blocker").rollback().await.unwrap();
}

/// Overwrites every row, as an application might, and returns their number.
async fn update_rows(node: &TestNode) -> usize {
    let rows = node.run_command(&["scan"]).assert_success();
    let operations: Vec<_> =
        rows.lines().map(|line| operation::put(line.split_once('\t').unwrap().0, "updated")).collect();
    create_branch(&node.create_client(), "update").execute_and_commit(operations).await.unwrap().len()
}

#[track_caller]
fn assert_updates_kept(node: &TestNode, updated_count: usize) {
    let rows = node.run_command(&["scan"]).assert_success();
    assert_eq!((rows.matches("updated").count(), rows.lines().count()), (updated_count, ROW_COUNT));
}

fn find_progress_path(input: &str, node: &TestNode) -> String {
    format!("{input}.{}.progress", node.process.read_store_id().unwrap())
}

/// Returns the progress file as a run leaves it that is killed before it has saved any of its later commits.
async fn run_import_to_end(node: &TestNode, input: &str) -> Vec<u8> {
    // With the last key locked, the run never releases its outcomes.
    let last_key = format!("row/{:06}", ROW_COUNT - 1);
    prepare_branch(&node.create_client(), "last", vec![operation::put(last_key, "locked")]).await;
    let mut child = spawn_command(node, &["import", input, "--connections=2"]);
    wait_for_retry(&mut child);
    let old_progress = fs::read(find_progress_path(input, node)).unwrap();
    release_locked_key(node).await;
    // Each connection commits in order, and only the last chunk has the locked key.
    let client = node.create_client();
    wait_until("all chunks but the last are committed", async || {
        let keys = (17_950..18_000).map(|index| format!("row/{index:06}"));
        let values = futures::future::join_all(keys.map(async |key| try_get(&client, &key).await)).await;
        values.iter().all(|value| matches!(value, Ok(Some(_))))
    })
    .await;
    child.kill().unwrap();
    child.wait().unwrap();
    old_progress
}

#[tokio::test]
async fn a_resumed_import_keeps_the_updates_of_rows_that_a_failed_run_wrote() {
    let node = TestNode::start_with(&["--outcome-retention=1s"]);
    let input = create_blocked_input(&node).await;
    node.run_command(&["import", &input, "--connections=2", "--retry-timeout=0s"])
        .assert_failure(5, "stopped after 4000 rows");
    release_locked_key(&node).await;
    let updated_count = update_rows(&node).await;
    assert!(updated_count > 4000);
    node.run_command(&["import", &input, "--connections=3"]).assert_success();
    assert_updates_kept(&node, updated_count);
}

#[tokio::test]
async fn a_resumed_import_keeps_the_updates_of_rows_that_a_killed_run_wrote_after_its_last_save() {
    let mut node = TestNode::start();
    let input = create_blocked_input(&node).await;
    let old_progress = run_import_to_end(&node, &input).await;
    fs::write(find_progress_path(&input, &node), old_progress).unwrap();
    create_branch(&node.crash_and_restart(), "last").rollback().await.unwrap();
    let updated_count = update_rows(&node).await;
    node.run_command(&["import", &input]).assert_success();
    assert_updates_kept(&node, updated_count);
}

#[tokio::test]
async fn an_import_does_not_resume_if_the_outcomes_of_a_killed_run_may_have_expired() {
    let node = TestNode::start_with(&["--outcome-retention=1s"]);
    let input = create_blocked_input(&node).await;
    let mut child = spawn_command(&node, &["import", &input]);
    wait_for_retry(&mut child);
    child.kill().unwrap();
    child.wait().unwrap();
    let kill_time = std::time::Instant::now();
    wait_until("the store's retained age is less than the run's", async || {
        let xid = Some(create_xid("unknown"));
        let response =
            node.create_client().rollback(xalog_proto::RollbackRequest { xid, ..Default::default() }).await;
        u128::from(response.unwrap().retained_age_ms.unwrap()) < kill_time.elapsed().as_millis()
    })
    .await;
    node.run_command(&["import", &input]).assert_failure(4, "may have expired");
}

type Connection = ((u64, u64), u64, Option<std::time::SystemTime>);
type Progress = ([u8; 16], u64, [u8; 16], Vec<(Vec<u8>, u64, u64)>, u64, Vec<Connection>);

fn edit_progress(path: &str, edit: impl FnOnce(&mut Progress)) {
    let mut progress: Progress = metadata_file::decode(&fs::read(path).unwrap(), Path::new(path)).unwrap();
    edit(&mut progress);
    fs::write(path, metadata_file::encode(MIN_ACTIVE_FORMAT, &progress)).unwrap();
}

/// Moves the times in a progress file, as if the importer's wall clock had stepped back by `step`.
fn advance_saved_times(path: &str, step: Duration) {
    edit_progress(path, |progress| {
        progress.5.iter_mut().flat_map(|connection| &mut connection.2).for_each(|time| *time += step);
    });
}

/// Resumes a run as release 0.3.0 leaves it: without witnesses. It has saved no batch of its two connections, of
/// which `commit_count` have committed one.
async fn resume_run_without_witnesses(node: &TestNode, commit_count: u64) -> CommandResult {
    const IMPORT_ID: [u8; 16] = [7; 16];
    let input = create_blocked_input(node).await;
    node.run_command(&["import", &input, "--connections=2", "--retry-timeout=0s"])
        .assert_failure(5, "stopped after 4000 rows");
    release_locked_key(node).await;
    let mut epoch = 0;
    edit_progress(&find_progress_path(&input, node), |progress| {
        (progress.0, epoch) = (IMPORT_ID, progress.4);
        progress.5.fill(((0, 0), 0, Some(std::time::SystemTime::now())));
    });
    for connection_index in 0..commit_count {
        let fields = [epoch, connection_index, 0, 0].map(u64::to_be_bytes);
        let xid = xalog_proto::Xid {
            format_id: xalog_proto::IMPORT_FORMAT_ID,
            global_transaction_id: [&IMPORT_ID[..], fields.as_flattened()].concat(),
            branch_qualifier: Vec::new(),
        };
        let mut branch = xalog_client::Branch::new(&node.create_client(), xid);
        branch.execute_and_commit(vec![operation::put("row/000000", "updated")]).await.unwrap();
    }
    node.run_command(&["import", &input])
}

#[tokio::test]
async fn an_unsaved_commit_is_the_witness_of_an_import_of_the_previous_release() {
    let node = TestNode::start_with(&["--outcome-retention=30d"]);
    resume_run_without_witnesses(&node, 2).await.assert_success();
    assert_updates_kept(&node, 1);
}

/// An open bug: see `journal/bugs/upgraded-import-refuses-to-resume.md`.
#[tokio::test]
#[should_panic(expected = "no outcome has expired")]
async fn an_import_of_the_previous_release_resumes_if_a_connection_has_committed_nothing() {
    let node = TestNode::start_with(&["--outcome-retention=30d"]);
    assert_eq!(resume_run_without_witnesses(&node, 1).await.exit_code, Some(0), "no outcome has expired");
}

#[tokio::test]
async fn an_import_does_not_resume_over_expired_outcomes_after_a_backward_step_of_its_clock() {
    let mut node = TestNode::start_with(&["--outcome-retention=1s"]);
    let input = create_blocked_input(&node).await;
    let old_progress = run_import_to_end(&node, &input).await;
    let (client, kill_time) = (node.create_client(), std::time::Instant::now());
    create_branch(&client, "last").rollback().await.unwrap();
    update_rows(&node).await;
    wait_until("a later outcome has expired", async || {
        let request = xalog_proto::GetBranchRequest { xid: Some(create_xid("update")) };
        client.get_branch(request).await.unwrap().state() == xalog_proto::BranchState::Unspecified
    })
    .await;
    node.run_command(&["checkpoint"]).assert_success();
    // The retained age now grows, and the run seems to have been killed just now.
    *node.process.serve_arguments.last_mut().unwrap() = "--outcome-retention=1h".into();
    node.crash_and_restart();
    let path = find_progress_path(&input, &node);
    fs::write(&path, old_progress).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    advance_saved_times(&path, kill_time.elapsed());
    node.run_command(&["import", &input]).assert_failure(4, "may have expired");
}

#[tokio::test]
async fn a_suspended_import_that_another_run_has_completed_leaves_no_progress_file() {
    let node = TestNode::start();
    let input = create_blocked_input(&node).await;
    let mut child = spawn_command(&node, &["import", &input]);
    wait_for_retry(&mut child);
    let send_signal = |signal| kill_process(Pid::from_child(&child), signal).unwrap();
    let progress_path = find_progress_path(&input, &node);
    // A run that is suspended within the rename of its progress file excludes others.
    wait_until("the run is suspended outside a save", async || {
        send_signal(Signal::CONT);
        send_signal(Signal::STOP);
        let result = node.run_command(&["import", &input, "--retry-timeout=0s"]);
        result.exit_code == Some(5)
    })
    .await;
    release_locked_key(&node).await;
    node.run_command(&["import", &input]).assert_success();
    send_signal(Signal::CONT);
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(4, "has taken over");
    assert!(!Path::new(&progress_path).exists());
    node.run_command(&["import", &input]).assert_success();
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_superseded_import_that_reconnects_writes_nothing() {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };

    let mut node = TestNode::start();
    let input = create_blocked_input(&node).await;
    let last_key = format!("row/{:06}", ROW_COUNT - 1);
    prepare_branch(&node.create_client(), "last", vec![operation::put(last_key, "locked")]).await;
    let mut child = spawn_command(&node, &["import", &input, "--connections=1"]);
    wait_for_retry(&mut child);
    let send_signal = |signal| kill_process(Pid::from_child(&child), signal).unwrap();
    let progress_path = find_progress_path(&input, &node);
    wait_until("the run is suspended outside a save", async || {
        send_signal(Signal::CONT);
        send_signal(Signal::STOP);
        rustix::process::waitpid(Some(Pid::from_child(&child)), rustix::process::WaitOptions::UNTRACED)
            .unwrap();
        fs::File::open(&progress_path).unwrap().try_lock().is_ok()
    })
    .await;
    // The restart ends the stream before the next run can fence it.
    node.crash_and_restart();
    release_locked_key(&node).await;
    node.run_command(&["import", &input, "--retry-timeout=0s"]).assert_failure(5, "stopped after 19000 rows");
    create_branch(&node.create_client(), "last").rollback().await.unwrap();
    let updated_count = update_rows(&node).await;

    // The periodic save, which also detects the takeover, is slow.
    let mut tracer = Command::new("strace")
        .args(["--trace=fdatasync", "--inject=fdatasync:delay_enter=3s", &format!("--attach={}", child.id())])
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut trace = BufReader::new(tracer.stderr.take().unwrap()).lines();
    assert!(trace.any(|line| line.unwrap().contains("attached")));
    send_signal(Signal::CONT);
    tracer.wait().unwrap();
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(4, "has taken over");
    node.run_command(&["import", &input]).assert_success();
    assert_updates_kept(&node, updated_count);
}

/// Starts an import that gets `signal` during the save of its progress that precedes its first row: at `fdatasync`
/// before the rename, or at `fsync` after it. Its standard error has the trace.
fn spawn_import_with_signal(node: &TestNode, input: &str, system_call: &str, signal: &str) -> Child {
    // The first run also saves before its check.
    let save_number = if Path::new(&find_progress_path(input, node)).exists() { 2 } else { 3 };
    let mut command = Command::new("strace");
    command.args([
        "--daemonize",
        "--trace=fsync,fdatasync",
        &format!("--inject={system_call}:signal={signal}:when={save_number}"),
    ]);
    command.args([EXECUTABLE, "import", input, "--endpoint", &node.process.get_endpoint()]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_superseded_import_writes_nothing_after_its_successor_is_killed_and_the_rollbacks_expire() {
    use std::io::{BufRead, BufReader};

    let mut node = TestNode::start();
    let (client, input) = (node.create_client(), write_input(&node, "key,value\nkey,imported\n"));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut first_run = spawn_import_with_signal(&node, &input, "fsync", "STOP");
    let mut trace = BufReader::new(first_run.stderr.as_mut().unwrap()).lines();
    assert!(trace.any(|line| line.unwrap().contains("stopped by SIGSTOP")));
    assert_eq!(spawn_import_with_signal(&node, &input, "fsync", "KILL").wait().unwrap().code(), None);

    create_branch(&client, "later").execute_and_commit(vec![operation::put("other", "")]).await.unwrap();
    node.process.serve_arguments.push("--outcome-retention=1s".into());
    let client = node.crash_and_restart();
    wait_until("a later outcome has expired", async || {
        let request = xalog_proto::GetBranchRequest { xid: Some(create_xid("later")) };
        client.get_branch(request).await.unwrap().state() == xalog_proto::BranchState::Unspecified
    })
    .await;
    kill_process(Pid::from_child(&first_run), Signal::CONT).unwrap();
    CommandResult::from(first_run.wait_with_output().unwrap()).assert_failure(4, "has taken over");
    assert_eq!(try_get(&client, "key").await.unwrap(), None, "the progress file lacks this commit");
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn an_import_resumes_after_runs_that_are_killed_between_their_release_and_their_save() {
    let node = TestNode::start();
    let input = create_blocked_input(&node).await;
    let old_progress = run_import_to_end(&node, &input).await;
    fs::write(find_progress_path(&input, &node), old_progress).unwrap();
    for _ in 0..2 {
        let exit_status = spawn_import_with_signal(&node, &input, "fdatasync", "KILL").wait().unwrap();
        assert_eq!(exit_status.code(), None);
    }
    create_branch(&node.create_client(), "last").rollback().await.unwrap();
    let updated_count = update_rows(&node).await;
    node.run_command(&["import", &input]).assert_success();
    assert_updates_kept(&node, updated_count);
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn an_import_that_is_suspended_during_its_check_writes_nothing_after_another_has_completed() {
    assert_suspended_import_writes_nothing("read", |input, _| input.into()).await;
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn an_import_that_is_suspended_without_a_progress_file_writes_nothing_after_another_has_completed() {
    assert_suspended_import_writes_nothing("openat", find_progress_path).await;
}

/// Suspends the first run at its first `system_call` on the result of `find_path`.
async fn assert_suspended_import_writes_nothing(system_call: &str, find_path: fn(&str, &TestNode) -> String) {
    use std::io::{BufRead, BufReader};

    let node = TestNode::start();
    let (client, input) = (node.create_client(), write_input(&node, "key,value\nkey,imported\n"));
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut command = Command::new("strace");
    command.args(["--daemonize", &format!("--trace={system_call}")]);
    command.arg(format!("--inject={system_call}:signal=STOP:when=1"));
    command.args(["--trace-path", &find_path(&input, &node)]);
    command.args([EXECUTABLE, "import", &input, "--endpoint", &node.process.get_endpoint()]);
    let mut first_run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut trace = BufReader::new(first_run.stderr.as_mut().unwrap()).lines();
    assert!(trace.any(|line| line.unwrap().contains("stopped by SIGSTOP")));
    node.run_command(&["import", &input]).assert_success();
    try_put(&client, "key", "updated").await.unwrap();
    kill_process(Pid::from_child(&first_run), Signal::CONT).unwrap();
    let result = CommandResult::from(first_run.wait_with_output().unwrap());
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("updated"));
    result.assert_failure(4, "has taken over");
    assert!(!Path::new(&find_progress_path(&input, &node)).exists());
}

#[tokio::test]
async fn an_import_that_loses_its_node_does_not_report_that_nothing_was_sent() {
    let mut node = TestNode::start();
    let input = create_blocked_input(&node).await;
    let mut child = spawn_command(&node, &["import", &input, "--connections=1", "--retry-timeout=5s"]);
    wait_for_retry(&mut child);
    node.process.kill().unwrap();
    let result = CommandResult::from(child.wait_with_output().unwrap());
    // On a stalled machine, the lock conflict can outlast the timeout before the node is killed.
    let expected_code = if result.stderr.contains("resumes it: LOCK_CONFLICT") { 5 } else { 7 };
    result.assert_failure(expected_code, "stopped after 5000 rows");
    node.run_command(&["import", &input]).assert_failure(6, "unreachable");
}

#[test]
fn an_import_of_invalid_rows_leaves_no_progress_file() {
    let node = TestNode::start();
    let input = write_input(&node, "key,value\nk\n");
    node.run_command(&["import", &input]).assert_failure(2, "nothing was imported");
    assert!(!Path::new(&find_progress_path(&input, &node)).exists());
}

#[test]
fn an_import_refuses_a_progress_file_of_release_0_2() {
    let node = TestNode::start();
    let input = write_input(&node, "key,value\nk,v\n");
    let progress = include_bytes!("progress-0.2.0");
    fs::write(find_progress_path(&input, &node), progress).unwrap();
    node.run_command(&["import", &input]).assert_failure(2, "it has format version 2");
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn import_syncs_the_deletion_of_its_progress_file() {
    let node = TestNode::start();
    let input = write_input(&node, "key,value\nkey,imported\n");
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut command = Command::new("strace");
    command.args([
        "--follow-forks",
        "--decode-fds=path",
        "--string-limit=4096",
        "--trace=unlink,unlinkat,fsync",
    ]);
    command.args([EXECUTABLE, "import", &input, "--endpoint", &node.process.get_endpoint()]);
    let trace = CommandResult::from(command.output().unwrap()).stderr;
    let (_, later_calls) = trace.rsplit_once(&format!("{}\"", find_progress_path(&input, &node))).unwrap();
    let directory = format!("<{}>", node.directory.path().canonicalize().unwrap().display());
    assert!(later_calls.lines().any(|line| line.contains("fsync(") && line.contains(&directory)), "{trace}");
}
