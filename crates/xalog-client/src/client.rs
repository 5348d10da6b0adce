use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use xalog_proto::*;

use crate::{
    ClientError, ClientOptions,
    connection::{Connection, Phase},
    send_queue::MAX_REQUEST_ID_SIZE,
};

/// Keeps the sum of a time and any `request_timeout` representable.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Closes the connection, after its pending requests, when the last `Client` is dropped.
struct ConnectionOwner(Arc<Connection>);

impl Drop for ConnectionOwner {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.timer_signal.notify_one();
    }
}

/// A handle to one node. Clones share one stream.
///
/// Each call enqueues its request when it is made, not when its future is polled, and dropping the
/// future does not cancel it. A request is sent at most once. Calls need a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    owner: Arc<ConnectionOwner>,
    request_timeout: Duration,
    wait_for_ready: bool,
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
    /// Checks `endpoint` (`HOST:PORT`) and `options`. The first request opens the connection.
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let (request_timeout, wait_for_ready) = (options.request_timeout, options.wait_for_ready);
        let owner = Arc::new(ConnectionOwner(Arc::new(Connection::new(endpoint, options)?)));
        Ok(Self { owner, request_timeout, wait_for_ready })
    }

    /// A handle to the same stream whose requests have another timeout.
    pub fn with_request_timeout(&self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self.clone() }
    }

    pub fn get_endpoint(&self) -> &str {
        &self.owner.0.endpoint
    }

    /// The newest point seen. It covers every response received so far, and is presented again on
    /// each reconnection.
    pub fn get_history_point(&self) -> Option<HistoryPoint> {
        self.owner.0.state.lock().history_point.clone()
    }

    /// The responses received so far, late ones and those to handshakes included.
    pub fn get_response_count(&self) -> u64 {
        self.owner.0.state.lock().response_count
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
    }

    /// Any request. A refusal is an `Err`, never a `Response::Error`.
    pub fn send_request(&self, request: Request) -> ResponseFuture<Response> {
        self.enqueue_request(request, Some)
    }

    /// Every page of `Recover`, concatenated. Pages are as large as the node permits.
    pub async fn recover_all(&self) -> Result<RecoverResponse, ClientError> {
        let mut listing = RecoverResponse::default();
        let mut page_token = Vec::new();
        loop {
            let page = self.recover(RecoverRequest { page_size: u32::MAX, page_token }).await?;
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
        let request = ReadRequest { operations: vec![crate::operation::get(key)], lock_timeout_ms: None };
        Ok(self.read(request).await?.results.pop().and_then(|result| result.value))
    }

    fn enqueue_request<T>(&self, request: Request, extract: fn(Response) -> Option<T>) -> ResponseFuture<T> {
        let (sender, receiver) = oneshot::channel();
        // The node ends a stream that carries an oversized message, which would fail the others.
        let request_size = request.encoded_len();
        let message_size = request_size + MAX_REQUEST_ID_SIZE;
        if message_size > MAX_REQUEST_SIZE {
            let message =
                format!("request size {message_size} exceeds the limit of {MAX_REQUEST_SIZE} bytes");
            let _ = sender.send(Err(ClientError::InvalidArgument(message)));
        } else {
            let lock_timeout_ms = match &request {
                Request::Execute(request) => request.lock_timeout_ms(),
                Request::Read(request) => request.lock_timeout_ms(),
                _ => 0,
            };
            let deadline = Instant::now()
                + self.request_timeout.min(MAX_REQUEST_TIMEOUT)
                + Duration::from_millis(lock_timeout_ms.into());
            self.owner.0.enqueue_request(&request, request_size, deadline, self.wait_for_ready, sender);
        }
        ResponseFuture { receiver, extract }
    }
}

/// The response to a request that is already enqueued.
#[must_use = "the request is sent anyway, but its result is lost"]
pub struct ResponseFuture<T> {
    receiver: oneshot::Receiver<Result<Response, ClientError>>,
    extract: fn(Response) -> Option<T>,
}

impl<T> Future for ResponseFuture<T> {
    type Output = Result<T, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let response = ready!(Pin::new(&mut self.receiver).poll(context))
            .expect("the request table answers every request that it removes")?;
        Poll::Ready((self.extract)(response).ok_or_else(|| ClientError::Unanswered {
            endpoint: "at the other end".into(),
            reason: "the response's type does not match the request's".into(),
        }))
    }
}
