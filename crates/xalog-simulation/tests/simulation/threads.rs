//! Real threads on the simulated disk. The deterministic scheduler switches tasks only at named
//! points, so it cannot find a race between two statements. These runs can, but do not repeat.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::sync::Semaphore;
use xalog_engine::{Engine, Environment, RecoveryProgress};
use xalog_proto::{Completion, ErrorCode, Operation, ReleaseOutcomesRequest, Request, Response, Xid};
use xalog_simulation::{DATA_DIRECTORY, World, requests::*};

use crate::script::get_seed_count;

const CLIENT_COUNT: u8 = 6;
const SHARED_KEY_COUNT: u8 = 8;
const PRIVATE_KEY_COUNT: u8 = 24;
const SHARED_PREFIX: u8 = 0xf0;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Owns the keys that start with its index, and moves amounts between the shared keys.
struct Client {
    index: u8,
    random: SmallRng,
    transaction_count: u32,
    rows: Rows,
    /// The rows after a transaction that has no acknowledged outcome yet.
    pending_rows: Option<Rows>,
    /// Its vote is acknowledged, and no rollback was sent.
    must_commit: bool,
}

/// Returns `None` for a retryable refusal, and fails with the engine's `Failure` or another error.
async fn send_request(engine: &Engine, request: Request) -> Result<Option<Response>> {
    match engine.handle_durably(request, &Arc::from("threads")).await? {
        // Only the power loss justifies it, which fails every read of the process that is still running.
        Response::Error(error) if error.message.contains("index table") => bail!("{error:?}"),
        Response::Error(error) if matches!(error.code(), ErrorCode::LockConflict | ErrorCode::Overloaded) => {
            Ok(None)
        }
        Response::Error(error) => bail!("{error:?}"),
        response => Ok(Some(response)),
    }
}

async fn scan_prefix(engine: &Engine, prefix: u8) -> Result<Option<Rows>> {
    let response = send_request(engine, build_read(vec![build_scan(&[prefix], &[prefix + 1], 0)])).await?;
    let Some(Response::Read(mut response)) = response else { return Ok(None) };
    Ok(Some(
        response.results.remove(0).rows.into_iter().map(|row| (row.key.into(), row.value.into())).collect(),
    ))
}

async fn check_shared_sum(engine: &Engine) -> Result<()> {
    let rows = scan_prefix(engine, SHARED_PREFIX).await?.unwrap_or_default();
    let sum: i64 = rows.values().map(|value| i64::from_be_bytes(value[..].try_into().unwrap())).sum();
    assert_eq!(sum, 0, "a transfer is half applied");
    Ok(())
}

impl Client {
    fn build_xid(&self, number: u32) -> Xid {
        Xid {
            format_id: self.index.into(),
            global_transaction_id: number.to_be_bytes().into(),
            branch_qualifier: Vec::new(),
        }
    }

    fn generate_operations(&mut self) -> Vec<Operation> {
        let rows = self.pending_rows.insert(self.rows.clone());
        let mut operations = Vec::new();
        for _ in 0..2 {
            let bound = self.random.random_range(0..PRIVATE_KEY_COUNT);
            let key = vec![self.index, self.random.random_range(0..=bound)];
            if self.random.random_bool(0.3) {
                operations.push(build_delete(&key));
                rows.remove(&key);
            } else {
                let value = self.transaction_count.to_be_bytes().repeat(self.random.random_range(1..200));
                operations.push(build_put(&key, &value));
                rows.insert(key, value);
            }
        }
        if self.random.random() {
            operations.extend([1, -1].map(|delta| {
                build_add(&[SHARED_PREFIX, self.random.random_range(0..SHARED_KEY_COUNT)], delta, None)
            }));
        }
        operations
    }

    async fn run_transaction(&mut self, engine: &Engine) -> Result<()> {
        self.transaction_count += 1;
        let xid = self.build_xid(self.transaction_count);
        let completion = if self.random.random() { Completion::Prepare } else { Completion::Commit };
        let mut request = build_execute(xid.clone(), self.generate_operations(), completion);
        if let Request::Execute(execute) = &mut request {
            execute.lock_timeout_ms = Some(self.random.random_range(0..3));
        }
        let mut is_committed = send_request(engine, request).await?.is_some();
        if is_committed && completion == Completion::Prepare {
            self.must_commit = true;
            if self.random.random_bool(0.1) {
                // Long enough for the prepare record to be relocated.
                tokio::time::sleep(Duration::from_millis(self.random.random_range(0..40))).await;
            }
            is_committed = self.random.random_bool(0.8);
            self.must_commit = is_committed;
            send_request(engine, build_decision(xid, is_committed, None))
                .await?
                .expect("a decision is never refused");
        }
        self.must_commit = false;
        if let Some(rows) = self.pending_rows.take().filter(|_| is_committed) {
            self.rows = rows;
        }
        match self.random.random_range(0..8) {
            // After the power loss, an unreadable table refuses the scan. Before it, any error fails the test.
            0 => {
                assert_eq!(scan_prefix(engine, self.index).await?.context("the scan was refused")?, self.rows)
            }
            1 => check_shared_sum(engine).await?,
            2 => {
                let [start_id, end_id] =
                    [0, self.transaction_count + 1].map(|number| number.to_be_bytes().into());
                let request = ReleaseOutcomesRequest {
                    format_id: self.index.into(),
                    start_id,
                    end_id,
                    ..Default::default()
                };
                send_request(engine, Request::ReleaseOutcomes(request)).await?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn check_recovery(&mut self, engine: &Engine) -> Result<()> {
        let rows = scan_prefix(engine, self.index).await?.context("a lock has no owner")?;
        let is_committed = self.pending_rows.take().is_some_and(|pending_rows| rows == pending_rows);
        ensure!(
            is_committed || (!self.must_commit && rows == self.rows),
            "client {} has wrong rows",
            self.index
        );
        (self.rows, self.must_commit) = (rows, false);
        Ok(())
    }
}

async fn run_process(world: &World, clients: Vec<Client>, may_rebuild: bool) -> Result<Vec<Client>> {
    let environment = Environment { file_system: world.disk.get_file_system(), ..Environment::from_os() };
    let engine = Engine::open(
        environment,
        Path::new(DATA_DIRECTORY),
        world.options.clone(),
        &RecoveryProgress::default(),
    )?;
    ensure!(may_rebuild || !engine.get_status().recovery.was_rebuilt, "the node rejected its own checkpoint");
    let Some(Response::Recover(listing)) = send_request(&engine, build_recover(0)).await? else {
        bail!("no listing")
    };
    for xid in listing.branches.into_iter().filter_map(|branch| branch.xid) {
        let client = &clients[xid.format_id as usize];
        ensure!(
            client.pending_rows.is_some() && xid == client.build_xid(client.transaction_count),
            "{xid} was decided"
        );
        send_request(&engine, build_decision(xid, true, None)).await?;
    }
    check_shared_sum(&engine).await?;
    engine.write_checkpoint().await?;

    let (progress, crash_count) = (Arc::new(Semaphore::new(0)), world.disk.get_crash_count());
    let mut tasks = Vec::new();
    for mut client in clients {
        client.check_recovery(&engine).await?;
        let (engine, disk, progress) = (engine.clone(), world.disk.clone(), progress.clone());
        tasks.push(tokio::spawn(async move {
            let _closer = CloseOnDrop(&progress);
            loop {
                match client.run_transaction(&engine).await {
                    Ok(()) => progress.add_permits(1),
                    Err(_) if disk.get_crash_count() != crash_count => return Ok(client),
                    Err(error) => return Err(error),
                }
            }
        }));
    }
    let clean_continuously = async { while engine.clean_log().await.is_ok() {} };
    tokio::select! { _ = progress.acquire_many(600) => {}, () = clean_continuously => {} }
    let failure = futures::FutureExt::now_or_never(engine.wait_for_failure());
    world.disk.lose_power();
    engine.close().await;
    ensure!(failure.is_none(), "the engine failed: {failure:?}");
    futures::future::try_join_all(tasks).await?.into_iter().collect()
}

/// Ends the wait for progress when a client fails.
struct CloseOnDrop<'a>(&'a Semaphore);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[test]
fn parallel_clients_keep_their_rows_through_continuous_cleaning_and_power_losses() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_time().build().unwrap();
    for seed in 0..get_seed_count(3) {
        let mut world = World::new(seed);
        world.options.limits = Default::default();
        world.options.outcome_retention = None;
        world.create_store().unwrap();
        let create_client = |index| Client {
            index,
            random: SmallRng::seed_from_u64(seed << 8 | u64::from(index)),
            transaction_count: 0,
            rows: Rows::new(),
            pending_rows: None,
            must_commit: false,
        };
        let mut clients = (0..CLIENT_COUNT).map(create_client).collect();
        for process_index in 0..6 {
            let is_rebuilt = process_index % 3 == 2;
            if is_rebuilt {
                world.delete_derived_state();
            }
            let result = runtime.block_on(run_process(&world, clients, is_rebuilt));
            clients =
                result.unwrap_or_else(|error| panic!("seed {seed}, process {process_index}: {error:#}"));
        }
    }
}
