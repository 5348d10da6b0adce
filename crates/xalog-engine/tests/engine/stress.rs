//! The engine on real threads and a real directory, which covers the interleavings between awaits
//! that the simulation cannot produce. `XALOG_STRESS_ROUNDS` makes it run longer.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

use futures::FutureExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{task::JoinSet, time::sleep};
use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_platform::Environment;
use xalog_proto::*;

use crate::support::{delete, get, get_small_options, put, scan, to_xid};

const ACCOUNT_COUNT: usize = 200;
const TRANSFER_CLIENT_COUNT: usize = 6;
const RANGE_CLIENT_COUNT: usize = 4;
const MOVING_ROW_COUNT: usize = 12;
/// Too small for a value cache, so every value is read from the log.
const SMALL_CACHE_SIZE: usize = 64 << 10;
/// Its value cache takes all but the largest values.
const LARGE_CACHE_SIZE: usize = 16 << 20;
const TRANSACTIONS_PER_ROUND: usize = 150;
/// Only a deadlock or a lost wake-up takes this long.
const ROUND_TIMEOUT: Duration = Duration::from_secs(180);

type Rows = BTreeMap<String, Vec<u8>>;
type Writes = BTreeMap<String, Option<Vec<u8>>>;

/// One sequential client, with a model of what its acknowledged commits wrote.
struct Client {
    prefix: String,
    random: StdRng,
    transaction_count: u64,
    balance_changes: Vec<i64>,
    /// The rows under `prefix`, which no other client writes.
    rows: Rows,
    in_doubt: Option<(String, Writes)>,
}

async fn send_request(engine: &Engine, request: Request) -> Result<Response, Error> {
    match engine.handle_durably(request, &"stress".into()).await.unwrap() {
        Response::Error(error) => Err(error),
        response => Ok(response),
    }
}

async fn execute(
    engine: &Engine,
    name: &str,
    branch_token: Vec<u8>,
    operations: Vec<Operation>,
    completion: Completion,
) -> Option<ExecuteResponse> {
    let (xid, completion, lock_timeout_ms) = (to_xid(name), completion.into(), Some(20));
    let request =
        ExecuteRequest { xid, branch_token, operations, completion, lock_timeout_ms, ..Default::default() };
    match send_request(engine, Request::Execute(request)).await {
        Ok(Response::Execute(response)) => Some(response),
        Err(error) if error.code() == ErrorCode::LockConflict => None,
        other => panic!("unexpected response to branch {name}: {other:?}"),
    }
}

/// Sends a decision and its duplicate, and then the opposite decision.
async fn decide_branch(engine: &Engine, name: &str, commits: bool) {
    let commit = Request::Commit(CommitRequest { xid: to_xid(name), ..Default::default() });
    let rollback = Request::Rollback(RollbackRequest {
        xid: to_xid(name),
        heuristic_reason: None,
        ..Default::default()
    });
    let (decision, opposite) = if commits { (commit, rollback) } else { (rollback, commit) };
    let response = send_request(engine, decision.clone()).await.unwrap();
    assert_eq!(send_request(engine, decision).await.unwrap(), response);
    assert_eq!(send_request(engine, opposite).await.unwrap_err().code(), ErrorCode::AlreadyDecided);
}

async fn read(engine: &Engine, operation: Operation, lock_timeout_ms: u32) -> Option<OperationResult> {
    let request = ReadRequest { operations: vec![operation], lock_timeout_ms: Some(lock_timeout_ms) };
    match send_request(engine, Request::Read(request)).await {
        Ok(Response::Read(mut response)) => response.results.pop(),
        Err(error) if error.code() == ErrorCode::LockConflict => None,
        other => panic!("unexpected response to a read: {other:?}"),
    }
}

async fn scan_prefix(engine: &Engine, prefix: &str) -> Option<Rows> {
    let result = read(engine, scan(prefix, &format!("{prefix}~"), 0), 20).await?;
    assert_eq!(result.resume_key, None);
    Some(
        result
            .rows
            .into_iter()
            .map(|row| (String::from_utf8(row.key.into()).unwrap(), row.value.into()))
            .collect(),
    )
}

fn format_account_key(index: usize) -> String {
    format!("account/{index:04}")
}

/// An account with a balance of 0 has no row.
fn parse_balance(value: Option<&Vec<u8>>) -> i64 {
    value.map_or(0, |value| i64::from_be_bytes(*value.first_chunk().unwrap()))
}

impl Client {
    fn new(index: usize) -> Self {
        Self {
            prefix: format!("client{index:02}/"),
            random: StdRng::seed_from_u64(index as u64),
            transaction_count: 0,
            balance_changes: vec![0; ACCOUNT_COUNT],
            rows: Rows::new(),
            in_doubt: None,
        }
    }

    fn allocate_name(&mut self) -> String {
        self.transaction_count += 1;
        format!("{}{:010}", self.prefix, self.transaction_count)
    }

    /// Some values are larger than an inline batch and than a segment.
    fn generate_value(&mut self, number: i64) -> Vec<u8> {
        let max_length = if self.random.random_ratio(1, 300) { 100_000 } else { 1500 };
        let mut value = number.to_be_bytes().to_vec();
        value.resize(self.random.random_range(8..max_length), self.random.random());
        value
    }

    async fn release_outcomes(&self, engine: &Engine) {
        let end_id = format!("{}{:010}", self.prefix, self.transaction_count + 1).into();
        let request = ReleaseOutcomesRequest {
            format_id: 1,
            start_id: self.prefix.clone().into(),
            end_id,
            ..Default::default()
        };
        send_request(engine, Request::ReleaseOutcomes(request)).await.unwrap();
    }

    /// Reads two balances under shared locks and upgrades both. Returns whether it committed.
    async fn transfer_unit(&mut self, engine: &Engine, accounts: [usize; 2]) -> Option<bool> {
        let (name, keys) = (self.allocate_name(), accounts.map(format_account_key));
        let reads = keys.iter().map(|key| get(key)).collect();
        let active = execute(engine, &name, Vec::new(), reads, Completion::Unspecified).await?;
        let mut writes = Vec::new();
        for ((key, result), change) in keys.iter().zip(&active.results).zip([-1, 1]) {
            let balance = parse_balance(result.value.as_ref()) + change;
            writes.push(if balance == 0 { delete(key) } else { put(key, self.generate_value(balance)) });
        }
        let write = |completion| execute(engine, &name, active.branch_token, writes, completion);
        match self.random.random_range(0..10) {
            0 => {
                // The future is dropped at its first wait, so only Rollback reveals the outcome.
                write(Completion::Commit).now_or_never();
                let request =
                    RollbackRequest { xid: to_xid(&name), heuristic_reason: None, ..Default::default() };
                let error = send_request(engine, Request::Rollback(request)).await.err()?;
                assert_eq!(error.state(), BranchState::Committed);
                Some(true)
            }
            1..4 => write(Completion::Commit).await.map(|_| true),
            choice => {
                write(Completion::Prepare).await?;
                decide_branch(engine, &name, choice > 4).await;
                Some(choice > 4)
            }
        }
    }

    async fn run_transfers(&mut self, engine: &Engine) {
        for _ in 0..TRANSACTIONS_PER_ROUND {
            let account_count = if self.random.random_bool(0.3) { 5 } else { ACCOUNT_COUNT };
            let source = self.random.random_range(0..account_count);
            let destination = (source + self.random.random_range(1..account_count)) % account_count;
            if self.transfer_unit(engine, [source, destination]).await == Some(true) {
                self.balance_changes[source] -= 1;
                self.balance_changes[destination] += 1;
            }
        }
        self.release_outcomes(engine).await;
    }

    async fn prepare_writes(&mut self, engine: &Engine) {
        let (name, mut writes) = (self.allocate_name(), Writes::new());
        // Every 50th branch deletes a run of rows, which scans then remember as a deleted range.
        if self.random.random_ratio(1, 50) {
            writes.extend(self.rows.keys().take(40).map(|key| (key.clone(), None)));
        }
        for _ in 0..self.random.random_range(1..6) {
            let key = format!("{}{:03}", self.prefix, self.random.random_range(0..100));
            let value = self.random.random_bool(0.8).then(|| self.generate_value(0));
            writes.insert(key, value);
        }
        let operations =
            writes.iter().map(|(key, value)| value.clone().map_or(delete(key), |value| put(key, value)));
        execute(engine, &name, Vec::new(), operations.collect(), Completion::Prepare).await.unwrap();
        self.in_doubt = Some((name, writes));
    }

    async fn resolve_writes(&mut self, engine: &Engine) {
        let Some((name, writes)) = self.in_doubt.take() else { return };
        assert_eq!(read(engine, get(writes.keys().next().unwrap()), 0).await, None);
        let commits = self.random.random_bool(0.8);
        decide_branch(engine, &name, commits).await;
        for (key, value) in writes.into_iter().filter(|_| commits) {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        assert!(scan_prefix(engine, &self.prefix).await.unwrap() == self.rows, "rows differ after {name}");
    }

    /// Stalls branches for long enough that decisions race with their relocation, and ends in doubt.
    async fn run_range_writes(&mut self, engine: &Engine, max_stall_ms: u64) {
        for _ in 0..TRANSACTIONS_PER_ROUND as u64 / (1 + max_stall_ms / 4) {
            sleep(Duration::from_millis(self.random.random_range(0..=max_stall_ms))).await;
            self.resolve_writes(engine).await;
            if self.random.random_ratio(1, 10) {
                self.release_outcomes(engine).await;
            }
            self.prepare_writes(engine).await;
        }
    }
}

async fn run_load(engine: &Engine, clients: Vec<Client>, cleans_on_demand: bool) -> Vec<Client> {
    let (is_finished, mut observers) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for index in 0..3 {
        let (engine, is_finished) = (engine.clone(), is_finished.clone());
        observers.spawn(async move {
            while !is_finished.load(Ordering::Relaxed) {
                if index == 0 {
                    let accounts = scan_prefix(&engine, "account/").await.unwrap_or_default();
                    assert_eq!(accounts.values().map(|value| parse_balance(Some(value))).sum::<i64>(), 0);
                } else if index == 1 && cleans_on_demand {
                    engine.clean_log().await.unwrap();
                } else {
                    engine.write_checkpoint().await.unwrap();
                    assert_eq!(engine.get_status().damaged_segment_count, 0);
                    engine.list_branches(10, 10);
                }
                sleep(Duration::from_millis(5)).await;
            }
        });
    }
    let tasks = clients.into_iter().enumerate().map(|(index, mut client)| {
        let engine = engine.clone();
        tokio::spawn(async move {
            match index.checked_sub(TRANSFER_CLIENT_COUNT) {
                None => client.run_transfers(&engine).await,
                Some(index) => client.run_range_writes(&engine, [0, 0, 40, 200][index]).await,
            }
            client
        })
    });
    let clients = futures::future::try_join_all(tasks).await.unwrap();
    is_finished.store(true, Ordering::Relaxed);
    observers.join_all().await;
    clients
}

async fn verify_state(engine: &Engine, clients: &[Client]) {
    let accounts = scan_prefix(engine, "account/").await.unwrap();
    for index in 0..ACCOUNT_COUNT {
        let expected: i64 = clients.iter().map(|client| client.balance_changes[index]).sum();
        assert_eq!(parse_balance(accounts.get(&format_account_key(index))), expected, "account {index}");
    }
    let Ok(Response::Recover(page)) = send_request(engine, Request::Recover(Default::default())).await else {
        panic!("Recover failed");
    };
    let expected = clients.iter().filter_map(|client| Some(to_xid(&client.in_doubt.as_ref()?.0)));
    assert!(page.branches.into_iter().map(|branch| branch.xid).eq(expected));
}

fn open_engine(directory: &Path, options: &EngineOptions) -> Engine {
    Engine::open(Environment::from_os(), directory, options.clone(), &RecoveryProgress::default()).unwrap()
}

fn get_round_count() -> usize {
    std::env::var("XALOG_STRESS_ROUNDS").map_or(3, |count| count.parse().unwrap())
}

async fn run_rounds(options: EngineOptions, progress: mpsc::Sender<()>) {
    let directory = tempfile::tempdir().unwrap();
    create_store(&Environment::from_os(), directory.path()).unwrap();
    let mut engine = open_engine(directory.path(), &options);
    let mut clients: Vec<_> = (0..TRANSFER_CLIENT_COUNT + RANGE_CLIENT_COUNT).map(Client::new).collect();
    let (mut cleaned_segment_count, mut committed_count) = (0, 0);
    for round in 0..get_round_count() {
        clients = run_load(&engine, clients, round % 2 == 0).await;
        verify_state(&engine, &clients).await;
        let status = engine.get_status();
        assert_eq!((status.active_count, status.damaged_read_count), (0, 0));
        cleaned_segment_count += status.cleaned_segment_count;
        committed_count += status.committed_count;
        engine.close().await;
        let rebuilds = round % 3 == 1;
        if rebuilds {
            std::fs::remove_dir_all(directory.path().join("index")).unwrap();
        }
        engine = open_engine(directory.path(), &options);
        assert_eq!(engine.get_status().recovery.was_rebuilt, rebuilds);
        verify_state(&engine, &clients).await;
        progress.send(()).unwrap();
    }
    for client in &mut clients {
        client.resolve_writes(&engine).await;
    }
    assert_eq!(engine.get_status().branch_memory_bytes, 0);
    println!("{committed_count} commits, {cleaned_segment_count} cleaned segments");
    assert!(committed_count > 0 && cleaned_segment_count > 0);
    engine.close().await;
}

/// The value holds the row's move count and its key.
fn put_moving_row(key: &str, move_count: i64) -> Operation {
    put(key, [&move_count.to_be_bytes(), key.repeat(30).as_bytes()].concat())
}

fn parse_move_count(key: &[u8], value: &Vec<u8>) -> i64 {
    assert_eq!(value[8..], key.repeat(30));
    parse_balance(Some(value))
}

/// Replaces the only row of a range with one at another key. Only the range lock protects the row.
async fn move_row(engine: &Engine, client: &mut Client) -> Option<()> {
    let (name, range_index) = (client.allocate_name(), client.random.random_range(0..MOVING_ROW_COUNT));
    let prefix = format!("range{range_index:02}/");
    let scans = vec![scan(&prefix, &format!("{prefix}~"), client.random.random_range(0..3))];
    let active = execute(engine, &name, Vec::new(), scans, Completion::Unspecified).await?;
    let [row] = &active.results[0].rows[..] else { panic!("{prefix} has {:?}", active.results) };
    let new_key = format!("{prefix}{:03}", client.random.random_range(0..200));
    let writes = vec![
        delete(str::from_utf8(&row.key).unwrap()),
        put_moving_row(&new_key, parse_move_count(&row.key, &row.value.to_vec()) + 1),
    ];
    if client.random.random_bool(0.5) {
        return execute(engine, &name, active.branch_token, writes, Completion::Commit).await.map(drop);
    }
    execute(engine, &name, active.branch_token, writes, Completion::Prepare).await?;
    decide_branch(engine, &name, true).await;
    Some(())
}

async fn count_moves(engine: &Engine) -> Option<i64> {
    let rows = scan_prefix(engine, "range").await?;
    assert_eq!(rows.len(), MOVING_ROW_COUNT, "{:?}", rows.keys());
    Some(rows.iter().map(|(key, value)| parse_move_count(key.as_bytes(), value)).sum())
}

async fn run_row_moves(options: EngineOptions, progress: mpsc::Sender<()>) {
    let directory = tempfile::tempdir().unwrap();
    create_store(&Environment::from_os(), directory.path()).unwrap();
    let engine = open_engine(directory.path(), &options);
    let puts = (0..MOVING_ROW_COUNT).map(|index| put_moving_row(&format!("range{index:02}/"), 0));
    execute(&engine, "load", Vec::new(), puts.collect(), Completion::Commit).await.unwrap();
    let move_count = Arc::new(AtomicI64::new(0));
    for round in 0..get_round_count() {
        let mut movers = JoinSet::new();
        for index in 0..TRANSFER_CLIENT_COUNT {
            let (engine, move_count) = (engine.clone(), move_count.clone());
            let mut client = Client::new(round * TRANSFER_CLIENT_COUNT + index);
            movers.spawn(async move {
                for _ in 0..TRANSACTIONS_PER_ROUND {
                    let is_moved = move_row(&engine, &mut client).await.is_some();
                    let min_count = move_count.fetch_add(is_moved.into(), Ordering::SeqCst);
                    if client.random.random_ratio(1, 10) {
                        assert!(count_moves(&engine).await.is_none_or(|count| count >= min_count));
                    }
                }
            });
        }
        let freeze_and_clean = async {
            for count in 0.. {
                match count % 4 {
                    0 => engine.clean_log().await.unwrap(),
                    _ => engine.write_checkpoint().await.unwrap(),
                }
            }
        };
        tokio::select! { _ = movers.join_all() => {}, () = freeze_and_clean => {} }
        assert_eq!(count_moves(&engine).await, Some(move_count.load(Ordering::SeqCst)));
        progress.send(()).unwrap();
    }
    let status = engine.get_status();
    println!("{move_count:?} moves, {} cleaned segments", status.cleaned_segment_count);
    assert!(move_count.load(Ordering::SeqCst) > 0);
    engine.close().await;
}

/// The timeout runs outside the runtime, whose threads a deadlock may block.
fn run_stress_test<F: Future<Output = ()> + Send + 'static>(
    syncs_inline: bool,
    cache_size: usize,
    run: impl FnOnce(EngineOptions, mpsc::Sender<()>) -> F,
) {
    let options = EngineOptions { syncs_inline, cache_size, ..get_small_options() };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build().unwrap();
    let (sender, progress) = mpsc::channel();
    let task = runtime.spawn(run(options, sender));
    let end = std::iter::repeat_with(|| progress.recv_timeout(ROUND_TIMEOUT)).find_map(Result::err);
    let result = (end == Some(RecvTimeoutError::Disconnected)).then(|| runtime.block_on(task));
    runtime.shutdown_background();
    result.expect("a round exceeded ROUND_TIMEOUT").unwrap();
}

#[test]
fn concurrent_clients_match_their_models_with_the_writer_thread() {
    run_stress_test(false, SMALL_CACHE_SIZE, run_rounds);
}

#[test]
fn concurrent_clients_match_their_models_with_inline_syncs() {
    run_stress_test(true, SMALL_CACHE_SIZE, run_rounds);
}

#[test]
fn concurrent_clients_match_their_models_with_a_value_cache() {
    run_stress_test(true, LARGE_CACHE_SIZE, run_rounds);
}

#[test]
fn scans_see_no_phantom_while_rows_move_within_their_ranges() {
    run_stress_test(true, LARGE_CACHE_SIZE, run_row_moves);
}
