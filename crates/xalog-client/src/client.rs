use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::time::{Instant, sleep};
use xalog_proto::*;

use crate::{
    Attempt, ClientError, ClientOptions, FleetFile, ResponseSet,
    connection::{Connection, Phase},
    request_table::PendingRequest,
    response_codec::create_malformed_response_error,
    send_queue::MAX_REQUEST_ID_SIZE,
    tuning::CONNECTION_POLL_INTERVAL,
};

/// Keeps the sum of a time and any `request_timeout` representable.
pub const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Closes the connection, after its pending requests, when the last `Client` is dropped.
struct ConnectionOwner(Arc<Connection>);

impl Drop for ConnectionOwner {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.timer_signal.notify_one();
    }
}

/// How far a node has got with a client's requests. Requests are numbered from 1, in the order of the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamProgress {
    pub last_request_number: u64,
    /// The highest number of a request that has got a response or has failed. A node starts requests in
    /// order, so those below it are not queued, though they may wait for a lock or a sync.
    pub last_finished_number: u64,
    /// The requests that have not finished.
    pub pending_count: usize,
    /// Whether [`Client::get_connection_error`] returns an error.
    pub is_down: bool,
}

/// A handle to one store. Clones share one stream.
///
/// Each call enqueues its request when it is made, not when its future is polled, and dropping the
/// future does not cancel it. A request is sent at most once. Calls need a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    owner: Arc<ConnectionOwner>,
    request_timeout: Duration,
    wait_for_ready: bool,
    stream_number: Option<u64>,
}

macro_rules! define_calls {
    ($($method:ident: $variant:ident($request:ty) -> $response:ty;)*) => {$(
        #[doc = concat!("The `", stringify!($variant), "` call of `xalog.proto`.")]
        pub fn $method(&self, request: $request) -> ResponseFuture<$response> {
            self.enqueue_request(Request::$variant(request), |response| match response {
                Response::$variant(response) => Some(response),
                _ => None,
            })
        }
    )*};
}

impl Client {
    /// Checks `endpoint` (`HOST:PORT`, or a group's members joined by `+`) and `options`. The first request
    /// opens the connection.
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let (request_timeout, wait_for_ready) = (options.request_timeout, options.wait_for_ready);
        let owner = Arc::new(ConnectionOwner(Arc::new(Connection::new(endpoint, options)?)));
        Ok(Self { owner, request_timeout, wait_for_ready, stream_number: None })
    }

    /// A client of the store with this name, which follows the file's addresses and refuses any other store.
    pub fn from_fleet(
        fleet_file: &FleetFile,
        name: &str,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let store =
            fleet_file.get_endpoint(name).map_err(|error| ClientError::InvalidArgument(error.to_string()))?;
        Self::new(store.get_endpoint(), options.with_fleet_endpoint(&store))
    }

    /// Like [`Self::new`] for the same endpoint, but the first stream uses this client's connection, if
    /// it has one. That saves a handshake, and the node sees one connection instead of two.
    pub fn create_successor(&self, options: ClientOptions) -> Result<Self, ClientError> {
        let successor = Self::new(self.get_endpoint(), options)?;
        let leader = self.owner.0.state.lock().leader.clone();
        successor.owner.0.state.lock().leader = leader;
        Ok(successor)
    }

    /// A handle to the same stream whose requests have another timeout.
    pub fn with_request_timeout(&self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self.clone() }
    }

    /// The number of the present stream, or of the next one. It changes whenever a stream ends.
    pub fn get_stream_number(&self) -> u64 {
        self.owner.0.state.lock().stream_number
    }

    /// A handle whose requests fail with `NotSent` instead of using a later stream than `stream_number`, for those that
    /// rely on the stream's session.
    pub fn bind_to_stream(&self, stream_number: u64) -> Self {
        Self { stream_number: Some(stream_number), ..self.clone() }
    }

    pub(crate) fn get_request_timeout(&self) -> Duration {
        self.request_timeout
    }

    pub fn get_endpoint(&self) -> &str {
        &self.owner.0.members.endpoint
    }

    /// The newest point seen. It covers every response received so far, and is presented again on
    /// each reconnection.
    pub fn get_history_point(&self) -> Option<HistoryPoint> {
        self.owner.0.state.lock().history_point.clone()
    }

    /// The `incarnation` and `synced_position` of [`Self::get_history_point`], without its allocation.
    pub fn get_history_position(&self) -> Option<(u64, u64)> {
        let state = self.owner.0.state.lock();
        state.history_point.as_ref().map(|point| (point.incarnation, point.synced_position))
    }

    pub fn get_progress(&self) -> StreamProgress {
        let state = self.owner.0.state.lock();
        StreamProgress {
            last_request_number: state.requests.get_last_request_id(),
            last_finished_number: state.requests.last_finished_id,
            pending_count: state.requests.get_pending_count(),
            is_down: matches!(state.phase, Phase::Down(_)),
        }
    }

    /// Returns once [`StreamProgress::last_finished_number`] exceeds `request_number`.
    pub async fn wait_for_progress(&self, request_number: u64) {
        let connection = &self.owner.0;
        loop {
            let notified = connection.progress_signal.notified();
            {
                let mut state = connection.state.lock();
                if state.requests.last_finished_id > request_number {
                    return;
                }
                state.has_progress_waiter = true;
            }
            notified.await;
        }
    }

    /// Wakes each task that awaits a response of this stream, so that it can decide to stop waiting.
    pub fn wake_pending_requests(&self) {
        self.owner.0.state.lock().requests.wake_pending_requests();
    }

    /// Whether the endpoint has several addresses, or its node has reported peers.
    pub fn is_group(&self) -> bool {
        self.owner.0.members.is_group()
    }

    /// Whether the node has sent no response for 150 to 200 ms, not even to a probe, or requests wait for a
    /// group's next leader. A node without peers needs [`ClientOptions::detects_failures`].
    pub fn is_unresponsive(&self) -> bool {
        self.owner.0.failure_detector.is_unresponsive()
    }

    /// While the node is down, the error with which requests fail.
    pub fn get_connection_error(&self) -> Option<ClientError> {
        match &self.owner.0.state.lock().phase {
            Phase::Down(error) => Some(error.clone()),
            _ => None,
        }
    }

    /// Waits until the node answers a request. Returns the last error after `timeout`, and an error
    /// that is not retryable at once.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClientError> {
        let start_time = Instant::now();
        loop {
            let client = self.with_request_timeout(timeout.saturating_sub(start_time.elapsed()));
            match client.get_store_info(GetStoreInfoRequest::default()).await {
                Err(error) if error.is_retryable() && start_time.elapsed() < timeout => {
                    sleep(CONNECTION_POLL_INTERVAL).await;
                }
                result => return result.map(drop),
            }
        }
    }

    define_calls! {
        execute: Execute(ExecuteRequest) -> ExecuteResponse;
        prepare: Prepare(PrepareRequest) -> PrepareResponse;
        commit: Commit(CommitRequest) -> CommitResponse;
        rollback: Rollback(RollbackRequest) -> RollbackResponse;
        recover: Recover(RecoverRequest) -> RecoverResponse;
        read: Read(ReadRequest) -> ReadResponse;
        release_outcomes: ReleaseOutcomes(ReleaseOutcomesRequest) -> ReleaseOutcomesResponse;
        get_store_info: GetStoreInfo(GetStoreInfoRequest) -> GetStoreInfoResponse;
        get_branch: GetBranch(GetBranchRequest) -> GetBranchResponse;
        forget: Forget(ForgetRequest) -> ForgetResponse;
        create_snapshot: CreateSnapshot(CreateSnapshotRequest) -> CreateSnapshotResponse;
        advance_snapshot: AdvanceSnapshot(AdvanceSnapshotRequest) -> AdvanceSnapshotResponse;
        release_snapshot: ReleaseSnapshot(ReleaseSnapshotRequest) -> ReleaseSnapshotResponse;
    }

    /// Any request. A refusal is an `Err`, never a `Response::Error`.
    pub fn send_request(&self, request: Request) -> ResponseFuture<Response> {
        self.enqueue_request(request, Some)
    }

    /// Repeats `send_request`, which must be idempotent, on the next leader if a group's leader is lost or
    /// deposed before it answers. No repetition starts after `request_timeout`.
    pub async fn resend_after_failover<T>(
        &self,
        send_request: impl Fn() -> ResponseFuture<T>,
    ) -> Result<T, ClientError> {
        let (mut attempt, mut unanswered_error) = (Attempt::new(self.request_timeout), None);
        loop {
            let error = match send_request().await {
                // An earlier copy may have taken effect, which `NotSent` would deny.
                Err(error @ ClientError::NotSent { .. }) => return Err(unanswered_error.unwrap_or(error)),
                Err(error) if error.is_outcome_unknown() && self.is_group() => {
                    unanswered_error.insert(error).clone()
                }
                Err(error) if error.get_code() == Some(ErrorCode::NotLeader) => {
                    unanswered_error.clone().unwrap_or(error)
                }
                result => return result,
            };
            sleep(attempt.schedule_retry(None).ok_or(error)?).await;
        }
    }

    /// Every page of `Recover`, concatenated. Pages are as large as the node permits.
    pub async fn recover_all(&self) -> Result<RecoverResponse, ClientError> {
        let mut listing = RecoverResponse::default();
        let mut page_token = Vec::new();
        loop {
            let request = RecoverRequest { page_size: u32::MAX, page_token, filter: None };
            let page = self.resend_after_failover(|| self.recover(request.clone())).await?;
            listing.branches.extend(page.branches);
            listing.heuristic_branches.extend(page.heuristic_branches);
            if page.next_page_token.is_empty() {
                return Ok(listing);
            }
            page_token = page.next_page_token;
        }
    }

    /// Reads the committed value of one key.
    pub async fn read_value(&self, key: impl Into<Vec<u8>>) -> Result<Option<Vec<u8>>, ClientError> {
        Ok(self.run_read(crate::operation::get(key), None).await?.value)
    }

    /// Runs one get or one page of a scan, outside any branch. The node's default `lock_timeout` is 1 s.
    pub async fn run_read(
        &self,
        operation: Operation,
        lock_timeout: Option<Duration>,
    ) -> Result<OperationResult, ClientError> {
        let lock_timeout_ms = lock_timeout.map(|timeout| timeout.as_millis().try_into().unwrap_or(u32::MAX));
        let request = ReadRequest { operations: vec![operation], lock_timeout_ms };
        let mut response = self.resend_after_failover(|| self.read(request.clone())).await?;
        response.results.pop().ok_or_else(|| create_malformed_response_error("the response has no result"))
    }

    /// Like [`Self::send_request`], but `responses` returns the response, with `tag`.
    pub fn send_tagged_request(&self, request: &Request, tag: u32, responses: &mut ResponseSet) {
        let lock_timeout_ms = match request {
            Request::Execute(request) => request.lock_timeout_ms(),
            Request::Read(request) => request.lock_timeout_ms(),
            _ => 0,
        };
        let deadline = Instant::now()
            + self.request_timeout.min(MAX_REQUEST_TIMEOUT)
            + Duration::from_millis(lock_timeout_ms.into());
        let requires_version_2 = request.get_operations().iter().any(Operation::requires_version_2);
        let pending = PendingRequest { inbox: responses.add_request(), tag, deadline, requires_version_2 };
        // The node ends a stream that carries an oversized message, which would fail the others.
        let request_size = request.encoded_len();
        let message_size = request_size + MAX_REQUEST_ID_SIZE;
        if message_size > MAX_REQUEST_SIZE {
            let message =
                format!("request size {message_size} exceeds the limit of {MAX_REQUEST_SIZE} bytes");
            return pending.fail_request(ClientError::InvalidArgument(message));
        }
        self.owner.0.enqueue_request(request, request_size, pending, self.wait_for_ready, self.stream_number);
    }

    fn enqueue_request<T>(&self, request: Request, extract: fn(Response) -> Option<T>) -> ResponseFuture<T> {
        let mut responses = ResponseSet::default();
        self.send_tagged_request(&request, 0, &mut responses);
        ResponseFuture { responses, extract }
    }
}

/// The response to a request that is already enqueued.
#[must_use = "the request is sent anyway, but its result is lost"]
pub struct ResponseFuture<T> {
    responses: ResponseSet,
    extract: fn(Response) -> Option<T>,
}

impl<T> Future for ResponseFuture<T> {
    type Output = Result<T, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (_, result) = ready!(self.responses.poll_response(context))
            .expect("a ResponseFuture is polled after it has completed");
        Poll::Ready((self.extract)(result?).ok_or_else(|| {
            create_malformed_response_error("the response's type does not match the request's")
        }))
    }
}
