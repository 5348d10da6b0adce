//! The background task of a client: connects, reads responses, reconnects and enforces deadlines.

use std::{
    convert::Infallible,
    future::poll_fn,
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
use http_body_util::{BodyExt, StreamBody};
use parking_lot::{Mutex, MutexGuard};
use prost::bytes::Bytes;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, Sleep, sleep, timeout, timeout_at},
};
use tonic::{Code, Status, Streaming, body::Body, client::Grpc, codegen::http};
use tower::ServiceExt;
use xalog_proto::{
    ConfirmationToken, ErrorCode, GetStoreInfoRequest, GetStoreInfoResponse, HistoryPoint,
    MIN_PROTOCOL_VERSION, Request, Response,
};

use crate::{
    ClientError, ClientOptions,
    client_name::add_client_name,
    error::{decode_refusal, describe_status},
    failure_detector::FailureDetector,
    members::{Leader, MemberSet},
    request_table::{HANDSHAKE_REQUEST_ID, PendingRequest, RequestTable},
    response_codec::{ReceivedMessage, ResponseCodec},
    send_pacer::SendPacer,
    send_queue::encode_message,
    tuning::{
        DEADLINE_RESOLUTION, HANDSHAKE_TIMEOUT, MAX_PENDING_TOKEN_COUNT, MAX_RESPONSE_GROUP_SIZE,
        MIN_RECONNECT_BACKOFF,
    },
};

const HANDSHAKE_FAILURE: &str = "the handshake failed";
pub(crate) const OLD_RELEASE_REASON: &str =
    "its protocol_version is older than this client's; upgrade nodes before clients and coordinators";
const ENDED_STREAM_REASON: &str = "the stream that the request requires has ended";
const MULTIPLEX_PATH: &str = "/xalog.v1.ResourceManager/Multiplex";

pub(crate) enum Phase {
    /// No background task runs.
    Idle,
    /// The first attempt, or the first search for a lost leader's successor, is in progress. Requests wait.
    Connecting,
    Connected,
    /// The latest attempt failed with this error. Attempts continue in the background.
    Down(ClientError),
}

pub(crate) struct State {
    pub phase: Phase,
    pub history_point: Option<HistoryPoint>,
    /// That of the latest handshake. The members of a group may differ.
    pub protocol_version: u32,
    pub response_count: u64,
    /// Every `Client` handle has been dropped.
    pub is_closed: bool,
    /// Incremented when a stream is abandoned, which ends its `RequestStream`.
    pub stream_number: u64,
    /// The last request that only the present stream may send, or 0.
    last_bound_request_id: u64,
    pub requests: RequestTable,
    /// Set while the stream sends nothing.
    stream_waker: Option<Waker>,
    /// The stream has a timer for its next write, so only a full chunk wakes it.
    is_stream_paced: bool,
    pacer: SendPacer,
    /// A task may be waiting for `progress_signal`.
    pub has_progress_waiter: bool,
    /// The node of the present stream or of the next one. Unset once it has answered `NOT_LEADER`.
    pub leader: Option<Leader>,
}

impl State {
    fn abandon_stream(&mut self, reason: &str) {
        self.leader = None;
        self.stream_number += 1;
        self.pacer = SendPacer::default();
        self.requests.fail_sent(reason);
        self.requests.fail_unsent_through(self.last_bound_request_id, ENDED_STREAM_REASON);
        self.wake_stream();
    }

    fn wake_stream(&mut self) {
        if let Some(waker) = self.stream_waker.take() {
            waker.wake();
        }
    }
}

pub(crate) struct Connection {
    pub members: MemberSet,
    pub failure_detector: FailureDetector,
    pub state: Mutex<State>,
    /// Signals an earlier deadline, or `is_closed`.
    pub timer_signal: Notify,
    /// Signals that a request has finished.
    pub progress_signal: Notify,
    pub options: ClientOptions,
}

impl Connection {
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let members = MemberSet::new(endpoint, options.clone())?;
        let state = State {
            phase: Phase::Idle,
            history_point: options.known_point.clone(),
            protocol_version: 0,
            response_count: 0,
            is_closed: false,
            stream_number: 0,
            last_bound_request_id: 0,
            requests: RequestTable::new(members.endpoint.clone()),
            stream_waker: None,
            is_stream_paced: false,
            pacer: SendPacer::default(),
            has_progress_waiter: false,
            leader: None,
        };
        Ok(Self {
            members,
            failure_detector: FailureDetector::default(),
            state: Mutex::new(state),
            timer_signal: Notify::new(),
            progress_signal: Notify::new(),
            options,
        })
    }

    pub fn enqueue_request(
        self: &Arc<Self>,
        request: &Request,
        request_size: usize,
        pending: PendingRequest,
        wait_for_ready: bool,
        stream_number: Option<u64>,
    ) {
        let mut state = self.state.lock();
        if stream_number.is_some_and(|number| number != state.stream_number) {
            return pending.fail_request(self.create_not_sent_error(ENDED_STREAM_REASON));
        }
        let is_idle = matches!(state.phase, Phase::Idle);
        match &state.phase {
            Phase::Down(error) if !wait_for_ready => return pending.fail_request(error.clone()),
            Phase::Connected if pending.requires_version_2 && state.protocol_version < 2 => {
                return pending.fail_request(self.create_version_error(state.protocol_version));
            }
            Phase::Idle => state.phase = Phase::Connecting,
            _ => {}
        }
        let is_earliest = state.requests.insert_request(request, request_size, pending);
        if stream_number.is_some() {
            state.last_bound_request_id = state.requests.get_last_request_id();
        }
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
    }

    fn create_not_sent_error(&self, reason: &str) -> ClientError {
        ClientError::NotSent { endpoint: self.members.endpoint.clone(), reason: reason.into() }
    }

    /// The node would ignore the ranges of a get, and return the whole value.
    fn create_version_error(&self, protocol_version: u32) -> ClientError {
        ClientError::InvalidArgument(format!(
            "node {} has protocol version {protocol_version}, and range deletes, estimates, keys-only scans, \
             field updates and ranged gets require 2; upgrade every member",
            self.members.endpoint
        ))
    }

    /// `None` until a store is pinned.
    pub fn get_store_id(&self) -> Option<Vec<u8>> {
        let known_id = self.state.lock().history_point.as_ref().map(|point| point.store_id.clone());
        self.options.expected_store_id.clone().or(known_id)
    }

    async fn maintain_stream(self: &Arc<Self>) -> Infallible {
        let mut backoff = MIN_RECONNECT_BACKOFF;
        loop {
            match self.connect_to_leader().await {
                Ok(leader) => match self.run_stream(leader).await {
                    Ok((reason, successor)) => {
                        backoff = MIN_RECONNECT_BACKOFF;
                        if self.members.is_group() {
                            self.start_failover(&reason, successor);
                            continue;
                        }
                        self.mark_down(self.create_not_sent_error(&reason), &reason);
                    }
                    Err(error) => {
                        self.members.record_leader_hint(&error);
                        // Every member runs that release, and a failover would hide the reason.
                        let is_old_release = matches!(&error, ClientError::NotSent { reason, .. } if **reason == *OLD_RELEASE_REASON);
                        if error.is_retryable() && self.members.is_group() && !is_old_release {
                            self.start_failover(HANDSHAKE_FAILURE, None);
                        } else {
                            self.mark_down(error, HANDSHAKE_FAILURE);
                        }
                    }
                },
                Err(error) => self.mark_down(error, HANDSHAKE_FAILURE),
            }
            sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = (backoff * 2).min(self.options.max_reconnect_backoff);
        }
    }

    async fn connect_to_leader(&self) -> Result<Leader, ClientError> {
        let known_leader = self.state.lock().leader.clone();
        // A deposed leader may answer before it knows, and would lack the known point. If no later one is
        // found, the store may be an old copy, and the handshake decides.
        let is_current = |incarnation| {
            let state = self.state.lock();
            matches!(state.phase, Phase::Down(_))
                || state.history_point.as_ref().is_none_or(|point| incarnation >= point.incarnation)
        };
        let leader = match (known_leader, self.members.get_only_address()) {
            (Some(leader), _) => leader,
            (None, None) => self.members.find_leader(self.get_store_id().as_deref(), is_current).await?,
            (None, Some(address)) => {
                let channel = self.members.build_transport(&address)?.connect().await.map_err(|error| {
                    self.create_not_sent_error(&describe_status(&Status::from_error(error.into())))
                })?;
                Leader { address, channel, incarnation: 0 }
            }
        };
        Ok(self.state.lock().leader.insert(leader).clone())
    }

    /// Returns the reason why the stream ended, and the leader's successor if that is the reason. An error
    /// is that of the handshake.
    async fn run_stream(self: &Arc<Self>, leader: Leader) -> Result<(String, Option<Leader>), ClientError> {
        let stream = async {
            let responses = timeout(HANDSHAKE_TIMEOUT, self.open_stream(leader))
                .await
                .unwrap_or_else(|_| Err(self.create_not_sent_error("the handshake timed out")))?;
            if let Some(hook) = &self.options.handshake_hook {
                hook.report_connection();
            }
            let (provisional_sender, provisional_messages) = mpsc::channel(MAX_PENDING_TOKEN_COUNT);
            let mut confirmation =
                FuturesUnordered::from_iter([self.confirm_responses(provisional_messages)]);
            tokio::select! {
                biased;
                reason = self.read_responses(responses, provisional_sender) => Ok((reason, None)),
                Some(never) = confirmation.next() => match never {},
            }
        };
        // The set polls the search only when that wakes it, and not for every response.
        let mut search = FuturesUnordered::from_iter([self.wait_for_successor()]);
        tokio::select! {
            biased;
            result = stream => result,
            Some(successor) = search.next() => Ok((format!("{} now leads", successor.address), Some(successor))),
        }
    }

    /// Unsent requests stay queued for the next leader.
    fn start_failover(&self, reason: &str, successor: Option<Leader>) {
        let mut state = self.state.lock();
        self.failure_detector.set_unresponsive(true);
        state.abandon_stream(reason);
        (state.phase, state.leader) = (Phase::Connecting, successor);
        drop(state);
        self.progress_signal.notify_waiters();
    }

    fn mark_down(&self, error: ClientError, reason: &str) {
        let mut state = self.state.lock();
        state.abandon_stream(reason);
        if !self.options.wait_for_ready || !error.is_retryable() {
            state.requests.fail_unsent(&error);
        }
        state.phase = Phase::Down(error);
        self.failure_detector.set_unresponsive(false);
        drop(state);
        self.progress_signal.notify_waiters();
    }

    /// No request follows the handshake until the node has accepted the store ID and history point.
    async fn open_stream(
        self: &Arc<Self>,
        leader: Leader,
    ) -> Result<Streaming<ReceivedMessage>, ClientError> {
        let convert_status = |status: Status| self.create_not_sent_error(&describe_status(&status));
        let (known_point, stream_number) = {
            let state = self.state.lock();
            (state.history_point.clone(), state.stream_number)
        };
        let expected_store_id = self.options.expected_store_id.clone().unwrap_or_default();
        let mut request = GetStoreInfoRequest {
            expected_store_id,
            known_point,
            session: None,
            skip_stale_mark: self.options.skip_stale_mark,
            watch_members: true,
            sends_provisional_responses: None,
        };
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
        let observe_body = |response: http::Response<Body>| {
            response.map(|body| Body::new(body.map_frame(self.create_frame_observer())))
        };
        let channel = leader.channel.clone().map_request(replace_body).map_response(observe_body);
        let mut service = Grpc::new(channel).max_decoding_message_size(usize::MAX);
        service.ready().await.map_err(|error| convert_status(Status::from_error(error.into())))?;
        let path = http::uri::PathAndQuery::from_static(MULTIPLEX_PATH);
        let mut call = tonic::Request::new(stream::empty());
        add_client_name(call.metadata_mut(), self.options.application_name.as_deref());
        let mut responses = service
            .streaming(call, path, ResponseCodec)
            .await
            .map_err(|status| match status.code() {
                // A TLS server closes a plaintext connection without a reason that HTTP/2 could carry.
                Code::Unknown | Code::Internal | Code::Cancelled
                    if self.options.tls.is_none() && self.options.tls_context.is_none() =>
                {
                    self.create_not_sent_error(&format!("{}; does it require TLS?", describe_status(&status)))
                }
                _ => decode_refusal(&status)
                    .filter(|refusal| refusal.get_code() == Some(ErrorCode::NotLeader))
                    .unwrap_or_else(|| convert_status(status)),
            })?
            .into_inner();
        match responses.message().await.map_err(convert_status)?.map(|message| message.reply.into_result()) {
            // It would ignore the request fields that it does not know.
            Some(Ok(Response::GetStoreInfo(response)))
                if response.protocol_version < MIN_PROTOCOL_VERSION =>
            {
                Err(self.create_not_sent_error(OLD_RELEASE_REASON))
            }
            Some(Ok(Response::GetStoreInfo(GetStoreInfoResponse {
                point: Some(point),
                member_addresses,
                protocol_version,
                ..
            }))) => {
                self.members.record_members(member_addresses);
                let mut state = self.state.lock();
                state.leader = Some(Leader { incarnation: point.incarnation, ..leader });
                state.history_point = Some(point);
                state.protocol_version = protocol_version;
                if protocol_version < 2 {
                    state.requests.fail_unsent_for_version_2(&self.create_version_error(protocol_version));
                }
                state.phase = Phase::Connected;
                self.failure_detector.set_unresponsive(false);
                state.response_count += 1;
                state.wake_stream();
                Ok(responses)
            }
            Some(Err(ClientError::Node(error))) if error.code() == ErrorCode::Unavailable => {
                Err(self.create_not_sent_error(&error.message))
            }
            Some(Err(error @ ClientError::Node(_))) => Err(error),
            _ => Err(self.create_not_sent_error("the handshake got no GetStoreInfo response")),
        }
    }

    /// Returns the reason why the stream ended.
    async fn read_responses(
        &self,
        mut responses: Streaming<ReceivedMessage>,
        provisional_sender: mpsc::Sender<(ConfirmationToken, ReceivedMessage)>,
    ) -> String {
        let mut messages = Vec::new();
        loop {
            let end_reason = poll_fn(|context| {
                while messages.len() < MAX_RESPONSE_GROUP_SIZE {
                    match responses.poll_next_unpin(context) {
                        Poll::Ready(Some(Ok(mut message))) => match message.token.take() {
                            // A partitioned leader also sends these, so they show neither progress nor a position.
                            Some(token) => drop(provisional_sender.try_send((*token, message))),
                            None => messages.push(message),
                        },
                        Poll::Ready(Some(Err(status))) => return Poll::Ready(Some(describe_status(&status))),
                        Poll::Ready(None) => return Poll::Ready(Some("the node closed the stream".into())),
                        Poll::Pending if messages.is_empty() => return Poll::Pending,
                        Poll::Pending => break,
                    }
                }
                Poll::Ready(None)
            })
            .await;
            for update in messages.extract_if(.., |message| message.request_id == HANDSHAKE_REQUEST_ID) {
                if let Ok(Response::GetStoreInfo(info)) = update.reply.into_result() {
                    self.members.record_members(info.member_addresses);
                }
            }
            let mut state = self.state.lock();
            for message in &messages {
                // The point advances before the caller sees the response that it covers.
                if let Some(point) = &mut state.history_point {
                    point.synced_position = point.synced_position.max(message.synced_position);
                }
                state.pacer.record_response(message.request_id, Instant::now);
                // Later requests wait for the successor. Those in flight may still be answered.
                if message.reply.get_error().is_some_and(|error| self.members.record_leader_hint(error)) {
                    (state.phase, state.leader) = (Phase::Connecting, None);
                }
            }
            self.failure_detector.set_unresponsive(state.leader.is_none());
            state.response_count += messages.len() as u64;
            self.finish_requests(state, &mut messages);
            if let Some(reason) = end_reason {
                return reason;
            }
        }
    }

    /// Empties `messages`. The first answer to a request counts.
    pub fn finish_requests(&self, mut state: MutexGuard<'_, State>, messages: &mut Vec<ReceivedMessage>) {
        let mut completed_inboxes = Vec::with_capacity(messages.len());
        state.requests.finish_requests(messages, &mut completed_inboxes);
        let has_progress_waiter = std::mem::take(&mut state.has_progress_waiter);
        drop(state);
        completed_inboxes.iter().for_each(|inbox| inbox.wake_owner());
        if has_progress_waiter {
            self.progress_signal.notify_waiters();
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
        let mut timers = FuturesUnordered::from_iter([async {
            tokio::select! {
                () = self.0.enforce_deadlines() => {}
                _ = self.0.detect_failures() => {}
                _ = self.0.refresh_members() => {}
                _ = self.0.send_heartbeats() => {}
            }
        }]);
        tokio::select! {
            biased;
            _ = timers.next() => {}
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
                    if state.requests.is_deferred(first_request_id) {
                        state.pacer.discard_sample(first_request_id);
                    }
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
