//! Snapshots of one store or of a fleet. The stores carry the rule for branches in doubt.

use std::{sync::Arc, time::Duration};

use futures::{
    Stream,
    future::{join_all, try_join_all},
    stream,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_proto::{
    AdvanceSnapshotRequest, CreateSnapshotRequest, Get, Operation, OperationResult, ReadRequest,
    ReleaseSnapshotRequest, Request, Response, Scan, operation::Kind,
};

use crate::{
    Attempt, Client, ClientError, operation::build_ranged_get,
    response_codec::create_malformed_response_error,
};

/// Makes one attempt to create a snapshot of `request.store_count` stores, and returns its ID and position on each.
///
/// `send_request` takes a store's index. Its request must be sent even if its future is dropped.
pub async fn create_snapshot_ids<F: Future<Output = Result<Response, ClientError>>>(
    request: CreateSnapshotRequest,
    send_request: impl Fn(usize, Request) -> F,
) -> Result<Vec<(u64, String)>, ClientError> {
    let (store_count, send_request) = (request.store_count as usize, &send_request);
    let send_to_all =
        |request: Request| (0..store_count).map(move |index| send_request(index, request.clone()));
    let refuse_response =
        || create_malformed_response_error("the response's type does not match the request's");
    let mut guard = ReleaseGuard(Vec::new(), |index, snapshot_id| {
        drop(send_request(index, Request::ReleaseSnapshot(ReleaseSnapshotRequest { snapshot_id })));
    });
    let (mut messages, mut positions, mut first_error) = (Vec::new(), Vec::new(), None);
    for (index, result) in
        join_all(send_to_all(Request::CreateSnapshot(request))).await.into_iter().enumerate()
    {
        if let Ok(Response::CreateSnapshot(response)) = result {
            guard.0.push((index, response.snapshot_id));
            messages.push(response.message);
            positions.push(response.position);
        } else {
            first_error.get_or_insert_with(|| result.err().unwrap_or_else(refuse_response));
        }
    }
    first_error.map_or(Ok(()), Err)?;
    while messages.iter().any(|message| !message.is_empty()) {
        // The first failure returns, so that the releases end the other stores' holds at once.
        let responses =
            try_join_all(send_to_all(Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages }))).await?;
        let get_message = |response| match response {
            Response::AdvanceSnapshot(response) => Ok((response.message, response.position)),
            _ => Err(refuse_response()),
        };
        (messages, positions) = responses.into_iter().map(get_message).collect::<Result<_, _>>()?;
    }
    Ok(guard.0.drain(..).map(|(_, snapshot_id)| snapshot_id).zip(positions).collect())
}

/// Calls its function for each store index and snapshot ID that it still has.
struct ReleaseGuard<F: Fn(usize, u64)>(Vec<(usize, u64)>, F);

impl<F: Fn(usize, u64)> Drop for ReleaseGuard<F> {
    fn drop(&mut self) {
        self.0.iter().for_each(|&(index, snapshot_id)| self.1(index, snapshot_id));
    }
}

/// One snapshot's leases on all of its stores.
struct Leases {
    stores: Vec<(Client, u64)>,
    renewal_interval: Duration,
    renewal_time: Mutex<Instant>,
    /// The releases need one, wherever the last handle is dropped.
    runtime: tokio::runtime::Handle,
}

impl Leases {
    /// A report may read one store for longer than the timeout before it reads the next.
    fn renew_if_due(&self) {
        let mut renewal_time = self.renewal_time.lock();
        if renewal_time.elapsed() < self.renewal_interval {
            return;
        }
        *renewal_time = Instant::now();
        for &(ref client, snapshot_id) in &self.stores {
            let operations = vec![Operation::for_renewal(snapshot_id)];
            drop(client.read(ReadRequest { operations, lock_timeout_ms: None }));
        }
    }
}

impl Drop for Leases {
    fn drop(&mut self) {
        let _guard = self.runtime.enter();
        for &(ref client, snapshot_id) in &self.stores {
            drop(client.release_snapshot(ReleaseSnapshotRequest { snapshot_id }));
        }
    }
}

/// One store's rows at one instant. Reads take no lock, and fail with `SNAPSHOT_EXPIRED` once the store no longer has
/// the snapshot. A fleet's is released when the last of its handles is dropped.
#[derive(Clone)]
pub struct Snapshot {
    leases: Arc<Leases>,
    store_index: usize,
    position: String,
}

impl Snapshot {
    /// The snapshot expires when it has not been read for `timeout`.
    pub async fn create(client: &Client, timeout: Duration) -> Result<Self, ClientError> {
        Ok(Self::create_for_fleet(std::slice::from_ref(client), timeout).await?.remove(0))
    }

    /// Returns one handle for each of `clients`. Together they show each transaction whole or not at all, and a read
    /// of one keeps all from expiring. Failed attempts are repeated for the first client's `request_timeout`.
    pub async fn create_for_fleet(clients: &[Client], timeout: Duration) -> Result<Vec<Self>, ClientError> {
        let first_client =
            clients.first().ok_or_else(|| ClientError::InvalidArgument("clients is empty".into()))?;
        // A read renews the other stores only once the renewal interval has passed.
        let store_timeout = if clients.len() > 1 { timeout.saturating_add(timeout / 4) } else { timeout };
        let timeout_ms = store_timeout.as_millis().clamp(1, u32::MAX.into()) as u32;
        let request =
            CreateSnapshotRequest { store_count: clients.len() as u32, timeout_ms, ..Default::default() };
        let mut attempt = Attempt::new(first_client.get_request_timeout());
        loop {
            // Only a response names the snapshot to release, so the attempt outlives a cancelled call.
            let task = tokio::spawn(Self::run_creation(clients.into(), request.clone(), timeout));
            let result = task.await.map_err(|error| ClientError::NotSent {
                endpoint: first_client.get_endpoint().into(),
                reason: format!("the task that creates the snapshot has ended: {error}").into(),
            });
            match result? {
                Err(error) if error.is_retryable() => {
                    sleep(attempt.schedule_retry(error.get_retry_delay()).ok_or(error)?).await;
                }
                result => return result,
            }
        }
    }

    async fn run_creation(
        clients: Vec<Client>,
        request: CreateSnapshotRequest,
        timeout: Duration,
    ) -> Result<Vec<Self>, ClientError> {
        let send_request = |index: usize, request| clients[index].send_request(request);
        let (snapshot_ids, positions): (Vec<_>, Vec<_>) =
            create_snapshot_ids(request, send_request).await?.into_iter().unzip();
        let leases = Arc::new(Leases {
            stores: clients.iter().cloned().zip(snapshot_ids).collect(),
            renewal_interval: timeout / 4,
            renewal_time: Mutex::new(Instant::now()),
            runtime: tokio::runtime::Handle::current(),
        });
        Ok(positions
            .into_iter()
            .enumerate()
            .map(|(store_index, position)| Self { leases: leases.clone(), store_index, position })
            .collect())
    }

    /// From here, a [`crate::ChangeFeed`] has the store's later commits.
    pub fn get_position(&self) -> &str {
        &self.position
    }

    /// The result has `value` and `has_undecided_write`.
    pub async fn get(&self, key: impl Into<Vec<u8>>) -> Result<OperationResult, ClientError> {
        self.run_read(|snapshot_id| Kind::Get(Get { key: key.into(), snapshot_id, ..Get::default() })).await
    }

    /// Like [`Self::get`], for the bytes of [`crate::operation::get_ranges`].
    pub async fn get_ranges(
        &self,
        key: impl Into<Vec<u8>>,
        ranges: impl IntoIterator<Item = (u32, u32)>,
    ) -> Result<OperationResult, ClientError> {
        let get = build_ranged_get(key, ranges);
        self.run_read(|snapshot_id| Kind::Get(Get { snapshot_id, ..get })).await
    }

    /// Yields every page of `scan`, whose `limit` is that of one page.
    pub fn scan(&self, scan: Scan) -> impl Stream<Item = Result<OperationResult, ClientError>> + Unpin {
        Box::pin(stream::try_unfold(Some(scan), move |scan| async move {
            let Some(mut scan) = scan else { return Ok(None) };
            let page = self.run_read(|snapshot_id| Kind::Scan(Scan { snapshot_id, ..scan.clone() })).await?;
            let has_next_page = page.resume_key.clone().map(|key| scan.apply_resume_key(key)).is_some();
            Ok(Some((page, has_next_page.then_some(scan))))
        }))
    }

    async fn run_read(&self, build_kind: impl FnOnce(u64) -> Kind) -> Result<OperationResult, ClientError> {
        self.leases.renew_if_due();
        let (client, snapshot_id) = &self.leases.stores[self.store_index];
        client.run_read(Operation { kind: Some(build_kind(*snapshot_id)) }, None).await
    }
}
