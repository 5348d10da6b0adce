//! Set-up and audit requests to one node, outside any coordinator.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use xalog_client::{Branch, Client, ClientError, ClientOptions, TlsOptions, operation};
use xalog_proto::{
    ErrorCode, KeyValue, Operation, OperationResult, ReadRequest, RecoverResponse, ReleaseOutcomesRequest,
    Xid,
};

/// The format ID of every branch that a benchmark runs without a coordinator: "xb".
pub const BENCH_FORMAT_ID: i32 = 0x7862;
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const SCAN_PAGE_ROW_COUNT: u32 = 2000;

/// XIDs with a random prefix and a sequence number, so that they can be released as one range.
#[derive(Clone, Debug)]
pub struct XidSequence {
    prefix: [u8; 8],
    next_number: Arc<AtomicU64>,
}

impl Default for XidSequence {
    fn default() -> Self {
        Self { prefix: rand::random(), next_number: Arc::default() }
    }
}

impl XidSequence {
    pub fn build_xid(&self, number: u64) -> Xid {
        let global_transaction_id = [self.prefix, number.to_be_bytes()].concat();
        Xid { format_id: BENCH_FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() }
    }

    pub fn allocate_xid(&self) -> Xid {
        self.build_xid(self.next_number.fetch_add(1, Ordering::Relaxed))
    }

    pub fn get_allocated_count(&self) -> u64 {
        self.next_number.load(Ordering::Relaxed)
    }

    /// Every XID allocated so far must be finished.
    pub async fn release_outcomes(&self, client: &Client) -> Result<()> {
        let request = ReleaseOutcomesRequest {
            format_id: BENCH_FORMAT_ID,
            start_id: self.build_xid(0).global_transaction_id,
            end_id: self.build_xid(self.get_allocated_count()).global_transaction_id,
            ..Default::default()
        };
        if request.start_id != request.end_id {
            retry_request(client, || client.release_outcomes(request.clone())).await?;
        }
        Ok(())
    }
}

/// Repeats `attempt` while it fails with a retryable error, for a bounded time.
pub async fn retry_request<T, F>(client: &Client, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T, ClientError>>,
{
    let start_time = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if error.is_retryable() && start_time.elapsed() < RETRY_TIMEOUT => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Err(error) => return Err(anyhow!(error).context(format!("node {}", client.get_endpoint()))),
        }
    }
}

/// Repeats `attempt` after the advised delay while a node's admission queue refuses it, for a bounded time.
pub async fn retry_until_admitted<T, F: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        let error = match attempt().await {
            Err(error) if start_time.elapsed() < RETRY_TIMEOUT => error,
            result => return result,
        };
        let refusal = error.chain().find_map(|cause| cause.downcast_ref::<ClientError>()?.get_node_error());
        let delay_us = match refusal {
            Some(refusal) if refusal.code() == ErrorCode::Overloaded && refusal.retry_after_us > 0 => {
                refusal.retry_after_us
            }
            _ => return Err(error),
        };
        tokio::time::sleep(Duration::from_micros(delay_us.into())).await;
    }
}

pub async fn list_in_doubt_xids(client: &Client) -> Result<HashSet<Xid>> {
    retry_request(client, || client.recover_all()).await.map(collect_xids)
}

pub fn collect_xids(listing: RecoverResponse) -> HashSet<Xid> {
    listing.branches.into_iter().filter_map(|branch| branch.xid).collect()
}

/// The branch whose lock caused `result`, or `None` if `result` is anything but `LOCK_CONFLICT`.
pub fn get_blocking_xid<T>(result: &Result<T, ClientError>) -> Option<&Xid> {
    let error = result.as_ref().err()?.get_node_error()?;
    error.blocking_xid.as_ref().filter(|_| error.code() == ErrorCode::LockConflict)
}

#[derive(Clone)]
pub struct NodeSession {
    pub client: Client,
    xids: XidSequence,
}

impl NodeSession {
    pub async fn connect(endpoint: &str, timeout: Duration) -> Result<Self> {
        Self::connect_with_tls(endpoint, timeout, None).await
    }

    pub async fn connect_with_tls(
        endpoint: &str,
        timeout: Duration,
        tls: Option<TlsOptions>,
    ) -> Result<Self> {
        let client = Client::new(endpoint, ClientOptions { tls, ..Default::default() })?;
        client.wait_until_ready(timeout).await?;
        Ok(Self { client, xids: XidSequence::default() })
    }

    /// Commits in one phase. After a lost response the operations may be applied twice, in order.
    pub async fn commit_operations(
        &self,
        build_operations: impl Fn() -> Vec<Operation>,
    ) -> Result<Vec<OperationResult>> {
        let attempt = || async {
            let mut branch = Branch::new(&self.client, self.xids.allocate_xid());
            let result = branch.execute_and_commit(build_operations()).await;
            if result.as_ref().is_err_and(ClientError::is_outcome_unknown) {
                // Keeps the unanswered request from taking effect after a later one.
                let _ = retry_request(&self.client, || branch.rollback()).await;
            }
            result
        };
        retry_request(&self.client, attempt).await
    }

    pub async fn put_value(&self, key: &[u8], value: &[u8]) -> Result<()> {
        self.commit_operations(|| vec![operation::put(key, value)]).await.map(drop)
    }

    pub async fn probe_write(&self, key: Vec<u8>) -> Result<(), ClientError> {
        self.probe_operation(operation::delete(key)).await
    }

    /// Tries `operation` without waiting for its lock, and rolls back if it succeeds.
    pub async fn probe_operation(&self, operation: Operation) -> Result<(), ClientError> {
        let mut branch =
            Branch::new(&self.client, self.xids.allocate_xid()).with_lock_timeout(Duration::ZERO);
        branch.execute(vec![operation]).await?;
        branch.rollback().await.map(drop)
    }

    /// Reads `key` without waiting for its lock.
    pub async fn probe_read(&self, key: Vec<u8>) -> Result<Option<Vec<u8>>, ClientError> {
        let request = ReadRequest { operations: vec![operation::get(key)], lock_timeout_ms: Some(0) };
        Ok(self.client.read(request).await?.results.pop().and_then(|result| result.value))
    }

    pub async fn read_one(&self, operation: Operation) -> Result<OperationResult> {
        let request = ReadRequest { operations: vec![operation], lock_timeout_ms: None };
        let mut response = retry_request(&self.client, || self.client.read(request.clone())).await?;
        response.results.pop().context("Read returned no result")
    }

    pub async fn get_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.read_one(operation::get(key)).await?.value)
    }

    pub async fn find_first_key(&self, start_key: &[u8], end_key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.read_one(operation::scan(start_key, end_key, 1)).await?.rows.pop().map(|row| row.key.into()))
    }

    pub fn scan_range(&self, start_key: Vec<u8>, end_key: Vec<u8>) -> RangeScan<'_> {
        RangeScan { session: self, next_key: Some(start_key), end_key }
    }

    pub async fn delete_range(&self, start_key: Vec<u8>, end_key: Vec<u8>) -> Result<()> {
        let mut scan = self.scan_range(start_key, end_key);
        while let Some(rows) = scan.read_page().await? {
            self.commit_operations(|| rows.iter().map(|row| operation::delete(&row.key[..])).collect())
                .await?;
        }
        Ok(())
    }

    /// Every call on this session must have returned.
    pub async fn release_outcomes(&self) -> Result<()> {
        self.xids.release_outcomes(&self.client).await
    }
}

pub struct RangeScan<'a> {
    session: &'a NodeSession,
    next_key: Option<Vec<u8>>,
    end_key: Vec<u8>,
}

impl RangeScan<'_> {
    /// A page with at least one row, or `None` at the end of the range.
    pub async fn read_page(&mut self) -> Result<Option<Vec<KeyValue>>> {
        while let Some(start_key) = self.next_key.take().filter(|key| *key < self.end_key) {
            let scan = operation::scan(start_key, &self.end_key[..], SCAN_PAGE_ROW_COUNT);
            let result = self.session.read_one(scan).await?;
            self.next_key = result.resume_key;
            if !result.rows.is_empty() {
                return Ok(Some(result.rows));
            }
        }
        Ok(None)
    }
}
