//! The background task of a client: connects, reads responses, reconnects and enforces deadlines.

use std::{
    convert::Infallible,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::{
    Stream, StreamExt, future,
    stream::{self, FuturesUnordered},
};
use http_body::Frame;
use http_body_util::StreamBody;
use parking_lot::Mutex;
use prost::bytes::Bytes;
use tokio::{
    sync::Notify,
    time::{Instant, Sleep, sleep, timeout, timeout_at},
};
use tonic::{
    Code, Status, Streaming,
    body::Body,
    codegen::http,
    transport::{Channel, Endpoint},
};
use tower::ServiceExt;
use xalog_proto::{
    ErrorCode, GetStoreInfoRequest, GetStoreInfoResponse, HistoryPoint, MultiplexResponse, Request, Response,
    resource_manager_client::ResourceManagerClient,
};

use crate::{
    ClientError, ClientOptions,
    error::describe_status,
    request_table::{HANDSHAKE_REQUEST_ID, RequestTable},
    send_pacer::SendPacer,
    send_queue::encode_message,
};

const MIN_RECONNECT_BACKOFF: Duration = Duration::from_millis(5);
/// Shortest time between two scans for expired requests.
const DEADLINE_RESOLUTION: Duration = Duration::from_millis(5);
/// Longer than the time for which a recovering node holds a request.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) enum Phase {
    /// No background task runs.
    Idle,
    /// The first attempt is in progress. Requests wait for its result.
    Connecting,
    Connected,
    /// The latest attempt failed with this error. Attempts continue in the background.
    Down(ClientError),
}

pub(crate) struct State {
    pub phase: Phase,
    pub history_point: Option<HistoryPoint>,
    pub response_count: u64,
    /// Every `Client` handle has been dropped.
    pub is_closed: bool,
    /// Incremented when a stream is abandoned, which ends its `RequestStream`.
    stream_number: u64,
    pub requests: RequestTable,
    /// Set while the stream sends nothing.
    stream_waker: Option<Waker>,
    /// The stream has a timer for its next write, so only a full chunk wakes it.
    is_stream_paced: bool,
    pacer: SendPacer,
    /// A task may be waiting for `progress_signal`.
    pub has_progress_waiter: bool,
    /// The HTTP/2 connection of the open stream, or one that was inherited for the first stream.
    pub channel: Option<Channel>,
}

impl State {
    fn abandon_stream(&mut self, reason: &str) {
        self.channel = None;
        self.stream_number += 1;
        self.pacer = SendPacer::default();
        self.requests.fail_sent(reason);
        self.wake_stream();
    }

    fn wake_stream(&mut self) {
        if let Some(waker) = self.stream_waker.take() {
            waker.wake();
        }
    }
}

pub(crate) struct Connection {
    pub endpoint: Arc<str>,
    pub state: Mutex<State>,
    /// Signals an earlier deadline, or `is_closed`.
    pub timer_signal: Notify,
    /// Signals that a request has finished.
    pub progress_signal: Notify,
    transport: Endpoint,
    options: ClientOptions,
}

impl Connection {
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let endpoint: Arc<str> = endpoint.trim().into();
        let state = State {
            phase: Phase::Idle,
            history_point: options.known_point.clone(),
            response_count: 0,
            is_closed: false,
            stream_number: 0,
            requests: RequestTable::new(endpoint.clone()),
            stream_waker: None,
            is_stream_paced: false,
            pacer: SendPacer::default(),
            has_progress_waiter: false,
            channel: None,
        };
        let transport = options.build_transport(&endpoint)?;
        Ok(Self {
            endpoint,
            state: Mutex::new(state),
            timer_signal: Notify::new(),
            progress_signal: Notify::new(),
            transport,
            options,
        })
    }

    /// Returns the request's slot index.
    pub fn enqueue_request(
        self: &Arc<Self>,
        request: &Request,
        request_size: usize,
        deadline: Instant,
        wait_for_ready: bool,
    ) -> Result<usize, ClientError> {
        let mut state = self.state.lock();
        let is_idle = matches!(state.phase, Phase::Idle);
        match &state.phase {
            Phase::Down(error) if !wait_for_ready => return Err(error.clone()),
            Phase::Idle => state.phase = Phase::Connecting,
            _ => {}
        }
        let (slot_index, is_earliest) = state.requests.insert_request(request, request_size, deadline);
        let should_wake = !state.is_stream_paced || state.requests.unsent.has_full_chunk();
        let waker = state.stream_waker.take_if(|_| should_wake);
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
        if is_earliest {
            self.timer_signal.notify_one();
        }
        if is_idle {
            tokio::spawn(BackgroundTask(self.clone()).run());
        }
        Ok(slot_index)
    }

    fn create_not_sent_error(&self, reason: &str) -> ClientError {
        ClientError::NotSent { endpoint: self.endpoint.clone(), reason: reason.into() }
    }

    async fn maintain_stream(self: &Arc<Self>) -> Infallible {
        let mut backoff = MIN_RECONNECT_BACKOFF;
        loop {
            let result = timeout(HANDSHAKE_TIMEOUT, self.open_stream())
                .await
                .unwrap_or_else(|_| Err(self.create_not_sent_error("the handshake timed out")));
            match result {
                Ok(responses) => {
                    if let Some(hook) = &self.options.handshake_hook {
                        hook.report_connection();
                    }
                    let reason = self.read_responses(responses).await;
                    self.mark_down(self.create_not_sent_error(&reason), &reason);
                    backoff = MIN_RECONNECT_BACKOFF;
                }
                Err(error) => self.mark_down(error, "the handshake failed"),
            }
            sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = (backoff * 2).min(self.options.max_reconnect_backoff);
        }
    }

    fn mark_down(&self, error: ClientError, reason: &str) {
        let mut state = self.state.lock();
        state.abandon_stream(reason);
        if !self.options.wait_for_ready || !error.is_retryable() {
            state.requests.fail_unsent(&error);
        }
        state.phase = Phase::Down(error);
        drop(state);
        self.progress_signal.notify_waiters();
    }

    /// No request follows the handshake until the node has accepted the store ID and history point.
    async fn open_stream(self: &Arc<Self>) -> Result<Streaming<MultiplexResponse>, ClientError> {
        let convert_status = |status: Status| self.create_not_sent_error(&describe_status(&status));
        let inherited_channel = self.state.lock().channel.clone();
        let channel = match inherited_channel {
            Some(channel) => channel,
            None => self
                .transport
                .connect()
                .await
                .map_err(|error| convert_status(Status::from_error(error.into())))?,
        };
        let (known_point, stream_number) = {
            let state = self.state.lock();
            (state.history_point.clone(), state.stream_number)
        };
        let expected_store_id = self.options.expected_store_id.clone().unwrap_or_default();
        let mut request = GetStoreInfoRequest { expected_store_id, known_point, session: None };
        if let Some(hook) = &self.options.handshake_hook {
            hook.adjust_request(&mut request);
        }
        let mut handshake = Vec::new();
        encode_message(&mut handshake, HANDSHAKE_REQUEST_ID, &Request::GetStoreInfo(request));
        // The requests are encoded already, so their chunks replace the body that tonic would encode.
        let replace_body = |call: http::Request<Body>| {
            let requests = RequestStream {
                connection: self.clone(),
                stream_number,
                is_writing: false,
                timer: Box::pin(sleep(Duration::ZERO)),
            };
            let chunks = stream::once(future::ready(handshake.clone())).chain(requests);
            let frames = chunks.map(|chunk| Ok::<_, Infallible>(Frame::data(Bytes::from(chunk))));
            call.map(|_| Body::new(StreamBody::new(frames)))
        };
        let mut responses = ResourceManagerClient::new(channel.clone().map_request(replace_body))
            .max_decoding_message_size(usize::MAX)
            .multiplex(stream::empty())
            .await
            .map_err(|status| match status.code() {
                // A TLS server closes a plaintext connection without a reason that HTTP/2 could carry.
                Code::Unknown | Code::Internal | Code::Cancelled if self.options.tls.is_none() => {
                    self.create_not_sent_error(&format!("{}; does it require TLS?", describe_status(&status)))
                }
                _ => convert_status(status),
            })?
            .into_inner();
        match responses.message().await.map_err(convert_status)?.and_then(|message| message.response) {
            Some(Response::GetStoreInfo(GetStoreInfoResponse { point: Some(point) })) => {
                let mut state = self.state.lock();
                state.history_point = Some(point);
                state.phase = Phase::Connected;
                state.channel = Some(channel);
                state.response_count += 1;
                state.wake_stream();
                Ok(responses)
            }
            Some(Response::Error(error)) if error.code() == ErrorCode::Unavailable => {
                Err(self.create_not_sent_error(&error.message))
            }
            Some(Response::Error(error)) => Err(ClientError::Node(error.into())),
            _ => Err(self.create_not_sent_error("the handshake got no GetStoreInfo response")),
        }
    }

    /// Returns the reason why the stream ended.
    async fn read_responses(&self, mut responses: Streaming<MultiplexResponse>) -> String {
        loop {
            let message = match responses.message().await {
                Ok(Some(message)) => message,
                Ok(None) => return "the node closed the stream".into(),
                Err(status) => return describe_status(&status),
            };
            let result = match message.response {
                Some(Response::Error(error)) => Err(ClientError::Node(error.into())),
                Some(response) => Ok(response),
                None => return format!("the response to request_id {} is empty", message.request_id),
            };
            let mut state = self.state.lock();
            // The point advances before the caller sees the response that it covers.
            if let Some(point) = &mut state.history_point {
                point.synced_position = point.synced_position.max(message.synced_position);
            }
            state.response_count += 1;
            state.pacer.record_response(message.request_id, Instant::now);
            state.requests.finish_request(message.request_id, result);
            if std::mem::take(&mut state.has_progress_waiter) {
                drop(state);
                self.progress_signal.notify_waiters();
            }
        }
    }

    /// Returns once the client is closed and its last request has finished.
    async fn enforce_deadlines(&self) {
        loop {
            let (next_deadline, is_closed) = {
                let state = &mut *self.state.lock();
                let now = Instant::now();
                if state.requests.next_deadline.is_some_and(|deadline| deadline <= now) {
                    let error = if let Phase::Down(error) = &state.phase { Some(error) } else { None };
                    state.requests.fail_expired(now, error);
                }
                if state.is_closed && state.requests.get_pending_count() == 0 {
                    return;
                }
                (state.requests.next_deadline, state.is_closed)
            };
            self.progress_signal.notify_waiters();
            sleep(DEADLINE_RESOLUTION).await;
            match next_deadline {
                _ if is_closed => {}
                Some(deadline) => drop(timeout_at(deadline, self.timer_signal.notified()).await),
                None => self.timer_signal.notified().await,
            }
        }
    }
}

/// Fails the remaining requests when dropped, so none waits for a runtime that has shut down.
struct BackgroundTask(Arc<Connection>);

impl BackgroundTask {
    async fn run(self) {
        // The set polls the timers only when one of them wakes it, and not for every response.
        let mut deadlines = FuturesUnordered::from_iter([self.0.enforce_deadlines()]);
        tokio::select! {
            biased;
            _ = deadlines.next() => {}
            _ = self.0.maintain_stream() => {}
        }
    }
}

impl Drop for BackgroundTask {
    fn drop(&mut self) {
        let reason = "the client's task was stopped";
        let mut state = self.0.state.lock();
        state.abandon_stream(reason);
        state.requests.fail_unsent(&self.0.create_not_sent_error(reason));
        state.phase = Phase::Idle;
        drop(state);
        self.0.progress_signal.notify_waiters();
    }
}

/// The requests of one stream, after its handshake.
struct RequestStream {
    connection: Arc<Connection>,
    stream_number: u64,
    /// The previous poll returned a chunk. The transport joins consecutive chunks into one write.
    is_writing: bool,
    timer: Pin<Box<Sleep>>,
}

impl Stream for RequestStream {
    type Item = Vec<u8>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        let Self { connection, stream_number, is_writing, timer } = self.get_mut();
        let state = &mut *connection.state.lock();
        if state.stream_number != *stream_number {
            return Poll::Ready(None);
        }
        state.is_stream_paced = false;
        if matches!(state.phase, Phase::Connected)
            && let Some(first_request_id) = state.requests.unsent.get_first_request_id()
        {
            if !*is_writing {
                let now = Instant::now();
                if let Some(write_time) = state.pacer.next_write_time
                    && now < write_time
                    && !state.requests.unsent.has_full_chunk()
                {
                    timer.as_mut().reset(write_time);
                    state.is_stream_paced = timer.as_mut().poll(context).is_pending();
                }
                if !state.is_stream_paced {
                    state.pacer.record_write(first_request_id, now);
                }
            }
            if !state.is_stream_paced {
                *is_writing = true;
                return Poll::Ready(state.requests.unsent.pop_chunk());
            }
        }
        *is_writing = false;
        state.stream_waker = Some(context.waker().clone());
        Poll::Pending
    }
}
