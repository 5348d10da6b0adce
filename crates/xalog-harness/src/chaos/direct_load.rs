//! Clients that talk to one node without a coordinator. They provoke what a well-behaved
//! coordinator avoids, and never release their outcomes, like a JTA transaction manager.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use xalog_client::{
    Branch, Client, ClientError, ClientOptions,
    operation::{check, delete, get, get_committed, get_for_update, put},
};
use xalog_proto::{
    CommitRequest, ForgetRequest, GetBranchRequest, Operation, ReadRequest, RecoverRequest, Request,
    RollbackRequest, Xid, operation::Kind,
};

use super::{
    RESOLUTION_TIMEOUT,
    operations::{BRANCH_TIMEOUT, OperationGenerator, REQUEST_TIMEOUT, build_field_row_puts},
};

const FORMAT_ID: i32 = 7;
const MAX_THINK_TIME: Duration = Duration::from_millis(40);

#[derive(Clone, Copy)]
pub enum Role {
    Reader,
    /// Pages through `Recover` and queries the branches that it lists.
    Lister,
    /// Compare-and-swap in one phase.
    Swapper,
    /// Increments a counter in one phase.
    Incrementer,
    /// Updates the fields of a row in one phase, and sometimes replaces the row.
    Updater,
    /// Sends conflicting requests for one branch at once, on two connections.
    Racer,
    /// Keeps a branch in doubt for up to this long, and meanwhile tries to take its locks.
    Staller(Duration),
}

pub const ROLES: [Role; 11] = [
    Role::Reader,
    Role::Reader,
    Role::Lister,
    Role::Swapper,
    Role::Swapper,
    Role::Incrementer,
    Role::Updater,
    Role::Racer,
    Role::Staller(Duration::from_secs(2)),
    Role::Staller(Duration::from_secs(20)),
    Role::Staller(Duration::MAX),
];

struct DirectClient {
    client: Client,
    second_client: Client,
    generator: OperationGenerator,
    shutdown: CancellationToken,
    xids: Vec<Xid>,
    /// The latest heuristic decision, which the next one replaces.
    unforgotten_xid: Option<Xid>,
}

pub async fn create_field_rows(endpoint: &str) -> Result<()> {
    let client = Client::new(endpoint, ClientOptions::default())?;
    let xid =
        Xid { format_id: FORMAT_ID, global_transaction_id: "fields".into(), branch_qualifier: Vec::new() };
    Branch::new(&client, xid).execute_and_commit(build_field_row_puts()).await?;
    Ok(())
}

/// Returns the XIDs that it used, all of them decided.
pub async fn run_direct_client(
    endpoint: String,
    role: Role,
    generator: OperationGenerator,
    shutdown: CancellationToken,
) -> Result<Vec<Xid>> {
    let options = ClientOptions { request_timeout: REQUEST_TIMEOUT, ..Default::default() };
    let mut direct = DirectClient {
        client: Client::new(&endpoint, options.clone())?,
        second_client: Client::new(&endpoint, options)?,
        generator: if let Role::Staller(_) = role { generator.avoid_hot_keys() } else { generator },
        shutdown,
        xids: Vec::new(),
        unforgotten_xid: None,
    };
    // A refusal or a timeout is not an error here: the history has it, and the checker judges it.
    while !direct.shutdown.is_cancelled() {
        match role {
            Role::Reader => direct.read_keys().await,
            Role::Lister => drop(direct.list_branches().await),
            Role::Swapper => direct.swap_value().await?,
            Role::Incrementer => direct.increment_counter().await?,
            Role::Updater => direct.update_fields().await?,
            Role::Racer => direct.race_requests().await?,
            Role::Staller(max_duration) => direct.stall_branch(max_duration).await?,
        }
        sleep(direct.generator.choose_duration(MAX_THINK_TIME)).await;
    }
    Ok(direct.xids)
}

impl DirectClient {
    fn create_branch(&mut self) -> Branch {
        let global_transaction_id = self.generator.create_id();
        let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: b"\0\xff\n".into() };
        self.xids.push(xid.clone());
        let lock_timeout = self.generator.choose_lock_timeout();
        Branch::new(&self.client, xid).with_lock_timeout(lock_timeout).with_branch_timeout(BRANCH_TIMEOUT)
    }

    async fn read_keys(&mut self) {
        let lock_timeout_ms = Some(self.generator.choose_lock_timeout().as_millis() as u32);
        let _ = self
            .client
            .read(ReadRequest { operations: self.generator.create_reads(), lock_timeout_ms })
            .await;
    }

    async fn list_branches(&mut self) -> Result<(), ClientError> {
        let mut request = RecoverRequest {
            page_size: self.generator.random.random_range(0..8),
            page_token: Vec::new(),
            filter: None,
        };
        loop {
            let page = self.client.recover(request.clone()).await?;
            if let Some(branch) = page.branches.choose(&mut self.generator.random) {
                drop(self.client.get_branch(GetBranchRequest { xid: branch.xid.clone() }));
            }
            if page.next_page_token.is_empty() || self.shutdown.is_cancelled() {
                return Ok(());
            }
            request.page_token = page.next_page_token;
        }
    }

    async fn try_read_value(&self, key: &str) -> Option<Vec<u8>> {
        let read = self.client.read(ReadRequest { operations: vec![get(key)], lock_timeout_ms: Some(0) });
        read.await.ok()?.results.pop()?.value
    }

    async fn update_fields(&mut self) -> Result<()> {
        let mut swap = None;
        if self.generator.random.random_ratio(1, 4) {
            let key = self.generator.choose_field_row();
            swap = self.try_read_value(&key).await.and_then(|row| self.generator.create_row_swap(key, row));
        }
        let operations = swap.unwrap_or_else(|| self.generator.create_updates());
        self.commit_operations(operations).await
    }

    async fn swap_value(&mut self) -> Result<()> {
        let key = self.generator.choose_key();
        let Some(old_value) = self.try_read_value(&key).await else { return Ok(()) };
        sleep(self.generator.choose_duration(MAX_THINK_TIME)).await;
        let write = match self.generator.random.random_ratio(1, 8) {
            true => delete(key.clone()),
            false => put(key.clone(), self.generator.create_value()),
        };
        self.commit_operations(vec![check(key, Some(old_value)), write]).await
    }

    async fn increment_counter(&mut self) -> Result<()> {
        let operations = self.generator.create_increments();
        self.commit_operations(operations).await
    }

    async fn commit_operations(&mut self, operations: Vec<Operation>) -> Result<()> {
        let mut branch = self.create_branch();
        if branch.execute_and_commit(operations).await.is_err() {
            self.decide_branch(&branch, false, None).await?;
        }
        Ok(())
    }

    async fn race_requests(&mut self) -> Result<()> {
        let mut branch = self.create_branch();
        let operations = self.generator.create_writes();
        let rollback = RollbackRequest {
            xid: Some(branch.get_xid().clone()),
            heuristic_reason: None,
            ..Default::default()
        };
        let send_rollback = async || drop(self.second_client.rollback(rollback.clone()).await);
        match self.generator.random.random_range(0..4) {
            0 => drop(tokio::join!(branch.execute_and_prepare(operations, Vec::new()), send_rollback())),
            variant if branch.execute(operations.clone()).await.is_ok() => match variant {
                1 => drop(tokio::join!(branch.prepare(Vec::new()), send_rollback())),
                2 => drop(tokio::join!(branch.execute_and_commit(Vec::new()), send_rollback())),
                _ if branch.prepare(Vec::new()).await.is_ok() => {
                    drop(tokio::join!(branch.commit(), send_rollback()))
                }
                _ => {}
            },
            _ => {}
        }
        self.decide_branch(&branch, false, None).await
    }

    async fn stall_branch(&mut self, max_duration: Duration) -> Result<()> {
        let mut branch = self.create_branch();
        let mut operations: Vec<Operation> = (0..3).flat_map(|_| self.generator.create_reads()).collect();
        operations.push(get_for_update(self.generator.choose_key()));
        operations.extend(self.generator.create_writes());
        let context = self.generator.create_id();
        let is_prepared = branch.execute_and_prepare(operations.clone(), context).await.is_ok();
        let (start_time, duration) =
            (tokio::time::Instant::now(), self.generator.choose_duration(max_duration));
        while is_prepared && start_time.elapsed() < duration && !self.shutdown.is_cancelled() {
            self.probe_lock(&operations).await?;
            sleep(self.generator.choose_duration(2 * MAX_THINK_TIME)).await;
        }
        let should_commit = is_prepared && self.generator.random.random_ratio(3, 4);
        let is_heuristic = is_prepared && self.generator.random.random_ratio(1, 3);
        self.decide_branch(&branch, should_commit, is_heuristic.then(|| "chaos".into())).await?;
        if is_heuristic && let Some(xid) = self.unforgotten_xid.replace(branch.get_xid().clone()) {
            send_until_answered(|| self.client.forget(ForgetRequest { xid: Some(xid.clone()) })).await??;
        }
        Ok(())
    }

    /// Requests a lock that conflicts with one of `operations`.
    async fn probe_lock(&mut self, operations: &[Operation]) -> Result<()> {
        let operation =
            match operations.choose(&mut self.generator.random).and_then(|chosen| chosen.kind.clone()) {
                // A key in a gap of the range, which only a range lock covers.
                Some(Kind::Scan(scan)) => get_for_update([&scan.start_key[..], b"-gap"].concat()),
                Some(Kind::Get(read)) if !read.for_update => get_for_update(read.key),
                Some(Kind::Get(read)) => get(read.key),
                Some(Kind::Put(write)) => get(write.key),
                Some(Kind::Delete(write)) => get(write.key),
                Some(Kind::Increment(write)) => get_committed(write.key),
                Some(Kind::Update(write)) => get_for_update(write.key),
                _ => return Ok(()),
            };
        let mut branch = self.create_branch();
        let _ = branch.execute(vec![operation]).await;
        self.decide_branch(&branch, false, None).await
    }

    /// Resends the decision until the node accepts or finally refuses it.
    async fn decide_branch(
        &self,
        branch: &Branch,
        should_commit: bool,
        heuristic_reason: Option<String>,
    ) -> Result<()> {
        let xid = Some(branch.get_xid().clone());
        let request = match should_commit {
            true => Request::Commit(CommitRequest { xid, heuristic_reason, ..Default::default() }),
            false => Request::Rollback(RollbackRequest { xid, heuristic_reason, ..Default::default() }),
        };
        send_until_answered(|| self.client.send_request(request.clone())).await.map(drop)
    }
}

/// Repeats an idempotent request while it fails retryably, for at most [`RESOLUTION_TIMEOUT`].
pub async fn send_until_answered<T, F: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> F,
) -> Result<Result<T, ClientError>> {
    let mut last_error = None;
    let attempts = async {
        loop {
            match send_request().await {
                Err(error) if error.is_retryable() => last_error = Some(error),
                result => return result,
            }
            sleep(MAX_THINK_TIME).await;
        }
    };
    let result = timeout(RESOLUTION_TIMEOUT, attempts).await;
    result.with_context(|| format!("a request failed for {RESOLUTION_TIMEOUT:?}, last with {last_error:?}"))
}
