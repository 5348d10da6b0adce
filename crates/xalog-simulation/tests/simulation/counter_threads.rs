//! Real threads commit increments of one counter, and adds to fields of one row, under different branch shards. No await separates the steps
//! of such a commit, so the deterministic scheduler cannot interleave them.

use std::{path::Path, sync::Arc};

use anyhow::{Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::sync::{RwLock, Semaphore, watch};
use xalog_engine::{Engine, Environment, RecoveryProgress};
use xalog_proto::{Completion, ErrorCode, Request, Response, Xid};
use xalog_simulation::{DATA_DIRECTORY, World, requests::*};

use crate::script::get_seed_count;

const CLIENT_COUNT: u8 = 16;
const COMMITS_PER_PROCESS: u32 = 1500;
const COUNTER_KEY: &[u8] = b"counter";
const ROW_KEY: &[u8] = b"row";
const FIELD_COUNT: u32 = 2;
const MAX_ABSOLUTE_VALUE: i64 = 100;
/// Of the branch that stays in doubt during the first processes.
const STALLED_DELTA: i64 = -5;
const STALLED_PROCESS_COUNT: u8 = 4;

/// Each transaction adds its delta to the counter, to its client's field of the row, and to a key that only its client writes.
struct Client {
    index: u8,
    random: SmallRng,
    acknowledged_sum: i64,
    /// Of a transaction that has no acknowledged outcome yet.
    pending_delta: i64,
}

fn build_xid(id: &[u8]) -> Xid {
    Xid { format_id: 0, global_transaction_id: id.into(), branch_qualifier: Vec::new() }
}

/// Returns `None` for a refusal that contention or a bound causes.
async fn send_request(engine: &Engine, request: Request) -> Result<Option<Response>> {
    use ErrorCode::{ConditionFailed, LockConflict, Overloaded};
    match engine.handle_durably(request, &Arc::from("threads")).await? {
        // Only the power loss justifies it, which fails every read of the process that is still running.
        Response::Error(error) if error.message.contains("index table") => bail!("{error:?}"),
        Response::Error(error) if [ConditionFailed, LockConflict, Overloaded].contains(&error.code()) => {
            Ok(None)
        }
        Response::Error(error) => bail!("{error:?}"),
        response => Ok(Some(response)),
    }
}

impl Client {
    /// Returns whether it committed.
    async fn run_transaction(&mut self, engine: &Engine) -> Result<bool> {
        let (xid, delta) = (build_xid(&self.random.random::<[u8; 16]>()), self.random.random_range(-9..=9));
        let mut operations = vec![
            build_add(&[self.index], delta, None),
            build_increment(COUNTER_KEY, delta, Some(-MAX_ABSOLUTE_VALUE), Some(MAX_ABSOLUTE_VALUE)),
            build_update(
                ROW_KEY,
                vec![build_field_add(8 * (u32::from(self.index) % FIELD_COUNT), delta, None, None)],
            ),
        ];
        operations.extend(self.random.random_bool(0.05).then(|| build_get(COUNTER_KEY, false)));
        let completion = if self.random.random() { Completion::Prepare } else { Completion::Commit };
        self.pending_delta = delta;
        let mut is_committed =
            send_request(engine, build_execute(xid.clone(), operations, completion)).await?.is_some();
        if is_committed && completion == Completion::Prepare {
            is_committed = self.random.random_bool(0.8);
            let response = send_request(engine, build_decision(xid, is_committed, None)).await?;
            ensure!(response.is_some(), "a decision was refused");
        }
        self.acknowledged_sum += i64::from(is_committed) * std::mem::take(&mut self.pending_delta);
        Ok(is_committed)
    }

    async fn check_recovery(&mut self, engine: &Engine) -> Result<()> {
        let response = send_request(engine, build_read(vec![build_get(&[self.index], false)])).await?;
        let Some(Response::Read(response)) = response else { bail!("a lock has no owner") };
        let sum = response.results[0]
            .value
            .as_deref()
            .map_or(0, |bytes| i64::from_be_bytes(bytes.try_into().unwrap()));
        let expected_sums =
            [0, std::mem::take(&mut self.pending_delta)].map(|delta| self.acknowledged_sum + delta);
        ensure!(
            expected_sums.contains(&sum),
            "client {} has {sum}, not one of {expected_sums:?}",
            self.index
        );
        self.acknowledged_sum = sum;
        Ok(())
    }
}

/// Commits the clients' branches in doubt, and then requires the counter to equal the sum of their keys.
async fn check_counter(engine: &Engine, clients: &mut [Client], process_index: u8) -> Result<()> {
    let (stalled_xid, is_stalled) = (build_xid(b"stalled"), process_index < STALLED_PROCESS_COUNT);
    if process_index == 0 {
        let put = build_put(ROW_KEY, &[0; 8 * FIELD_COUNT as usize]);
        send_request(engine, build_execute(build_xid(b"row"), vec![put], Completion::Commit)).await?;
        let increment = build_increment(COUNTER_KEY, STALLED_DELTA, Some(-MAX_ABSOLUTE_VALUE), None);
        send_request(engine, build_execute(stalled_xid.clone(), vec![increment], Completion::Prepare))
            .await?;
    }
    let Some(Response::Recover(listing)) = send_request(engine, build_recover(0)).await? else {
        bail!("no listing")
    };
    let xids = listing.branches.into_iter().filter_map(|branch| branch.xid);
    for xid in xids.filter(|xid| !is_stalled || *xid != stalled_xid) {
        send_request(engine, build_decision(xid, true, None)).await?;
    }
    let mut sum = if is_stalled { 0 } else { STALLED_DELTA };
    let mut field_sums = [0; FIELD_COUNT as usize];
    for client in clients {
        client.check_recovery(engine).await?;
        sum += client.acknowledged_sum;
        field_sums[usize::from(client.index) % FIELD_COUNT as usize] += client.acknowledged_sum;
    }
    let response = send_request(engine, build_read(vec![build_get(ROW_KEY, false)])).await?;
    let Some(Response::Read(response)) = response else { bail!("a lock has no owner") };
    let (row, expected_row) = (&response.results[0].value, field_sums.map(i64::to_be_bytes).concat());
    ensure!(row.as_ref() == Some(&expected_row), "the row is {row:?}, but its fields must be {field_sums:?}");
    // A held counter cannot be read, but these two answers determine its value and its reservation.
    let lowest = sum + i64::from(is_stalled) * STALLED_DELTA;
    for excess in [0, 1] {
        let probe = build_increment(COUNTER_KEY, -excess, Some(lowest), Some(sum));
        let request =
            build_execute(build_xid(&[process_index, excess as u8]), vec![probe], Completion::Commit);
        let is_granted = send_request(engine, request).await?.is_some();
        ensure!(is_granted == (excess == 0), "the counter's outcomes are not {lowest} and {sum}");
    }
    Ok(())
}

async fn run_process(world: &World, mut clients: Vec<Client>, process_index: u8) -> Result<Vec<Client>> {
    let is_rebuilt = process_index % 3 == 2;
    if is_rebuilt {
        world.delete_derived_state();
    }
    let environment = Environment { file_system: world.disk.get_file_system(), ..Environment::from_os() };
    let (path, progress) = (Path::new(DATA_DIRECTORY), RecoveryProgress::default());
    let engine = Engine::open(environment, path, world.options.clone(), &progress)?;
    ensure!(engine.get_status().recovery.was_rebuilt == is_rebuilt, "was_rebuilt must be {is_rebuilt}");
    check_counter(&engine, &mut clients, process_index).await?;
    engine.write_checkpoint().await?;

    let (commits, crash_count) = (Arc::new(Semaphore::new(0)), world.disk.get_crash_count());
    let load_gate = Arc::new(RwLock::new(()));
    let spawn_client = |mut client: Client| {
        let (engine, disk, commits) = (engine.clone(), world.disk.clone(), commits.clone());
        let load_gate = load_gate.clone();
        let task = tokio::spawn(async move {
            loop {
                drop(load_gate.read().await);
                match client.run_transaction(&engine).await {
                    Ok(is_committed) => commits.add_permits(is_committed.into()),
                    Err(error) if disk.get_crash_count() == crash_count => return Err(error),
                    Err(_) => return Ok(client),
                }
                tokio::task::yield_now().await;
            }
        });
        async { task.await? }
    };
    let mut tasks = futures::future::try_join_all(clients.into_iter().map(spawn_client));
    let clean_continuously = async {
        // The clients add files, and each file slows the remaining steps of `clean_log`. They pause if it has not
        // returned after `COMMITS_PER_PROCESS` commits, which bounds the run.
        let call_count = watch::Sender::new(0);
        let workload = async {
            commits.acquire_many(COMMITS_PER_PROCESS).await?.forget();
            if *call_count.borrow() == 0 {
                let _pause = load_gate.write().await;
                call_count.subscribe().wait_for(|count| *count > 0).await?;
            }
            commits.forget_permits(usize::MAX);
            // The power loss must interrupt the load.
            commits.acquire().await?.forget();
            while engine.get_status().cleaned_segment_count == 0 {
                commits.acquire().await?.forget();
            }
            anyhow::Ok(())
        };
        let mut workload = std::pin::pin!(workload);
        loop {
            tokio::select! {
                result = &mut workload => return result,
                result = engine.clean_log() => result?,
            }
            call_count.send_modify(|count| *count += 1);
        }
    };
    tokio::select! { result = clean_continuously => result?, result = &mut tasks => return result }
    world.disk.lose_power();
    engine.close().await;
    tasks.await
}

#[test]
fn parallel_commits_of_one_counter_survive_checkpoints_cleaning_and_rebuilds() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_time().build().unwrap();
    for seed in 0..get_seed_count(2) {
        let mut world = World::new(seed);
        world.create_store().unwrap();
        let create_client = |index| Client {
            index,
            random: SmallRng::from_rng(&mut world.random),
            acknowledged_sum: 0,
            pending_delta: 0,
        };
        let mut clients = (0..CLIENT_COUNT).map(create_client).collect();
        for process_index in 0..7 {
            let result = runtime.block_on(run_process(&world, clients, process_index));
            clients = result.unwrap_or_else(|error| {
                panic!("violation in seed {seed}, process {process_index}: {error:#}")
            });
        }
    }
}
