//! The `Multiplex` stream.
//!
//! The response stream drives everything: polling it reads requests, runs them inline and yields the
//! replies that are durable, so a request that does not wait crosses no thread. The transport stops
//! polling when the client stops reading, which is the flow control.
//!
//! A request that has to wait becomes a task. Tasks run even while the stream is stalled, because a
//! waiter that nobody polls would keep its locks, or its position in a lock queue, from other clients.

use std::{
    future::ready,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use axum::extract::State;
use futures::{
    FutureExt, Stream, StreamExt,
    stream::{BoxStream, SelectAll, select_all},
};
use tokio::{
    task::{JoinSet, coop},
    time::timeout,
};
use tokio_util::sync::{ReusableBoxFuture, WaitForCancellationFutureOwned};
use tonic::{Status, metadata::MetadataMap};
use xalog_engine::{HeldReplies, ProvisionalReplies, ProvisionalReply, Reply, StoreId, StreamLiveness};
use xalog_proto::{ErrorCode, GetStoreInfoRequest, MultiplexRequest, MultiplexResponse, Request, Response};
use xalog_replication::group::GroupMember;

use crate::{
    authorization::Authorizer,
    budget::Reservation,
    client_name::ClientIdentity,
    connection::ConnectionInfo,
    diagnostics::DiagnosticsRecorder,
    expiring_stream::expire_after_stop,
    framing::encode_stream,
    group::{HostRecorder, add_member_addresses, watch_members},
    liveness::LivenessMonitor,
    node::{OpenEngine, ServerState, check_store_id},
    pools::PendingBudgets,
    replies::{EncodedResults, ReplyBudget, copy_read, estimate_response_size},
    request_metrics::{Call, RequestRecorder},
    requests::{ReceivedRequest, Refusal, decode_stream},
    sessions::{SessionGate, SessionRegistry},
    status_code::{convert_to_status, create_error, create_stopping_error},
    task_spreader::TaskSpreader,
    tuning::{MAX_HELD_REPLY_COUNT, STREAM_DRAIN_TIMEOUT},
};

/// What the stream shares with its tasks.
struct Session {
    engine: Arc<OpenEngine>,
    client: ClientIdentity,
    diagnostics: Arc<DiagnosticsRecorder>,
    authorizer: Authorizer,
    liveness: StreamLiveness,
    reply_budget: Arc<ReplyBudget>,
    gate: Arc<SessionGate>,
    sessions: Arc<SessionRegistry>,
}

/// The identity of a request, from its arrival to its response.
#[derive(Clone, Copy)]
struct RequestHeader {
    request_id: u64,
    call: Option<Call>,
    arrival_time: Instant,
    watches_members: bool,
    defers_response: bool,
}

/// What a reply needs to become a response.
struct ReplyContext {
    header: RequestHeader,
    results: EncodedResults,
    _reservation: Option<Reservation>,
}

impl Session {
    async fn handle_request(&self, request: Request) -> Reply {
        let refuse = |error| Reply::new(Response::Error(error), 0);
        let (call, permissions) = match self.authorizer.authorize_request(&request) {
            Ok(permissions) => (Call::from(&request), permissions),
            Err(error) => return refuse(error),
        };
        let session = match &request {
            Request::GetStoreInfo(GetStoreInfoRequest { session, .. }) => session.clone(),
            _ => None,
        };
        let reply = pin!(
            self.engine
                .handle_from(request, self.client.to_origin(Some(&self.liveness), permissions.as_ref()))
        );
        let reply = self.gate.run_request(reply).await.unwrap_or_else(refuse);
        self.authorizer.log_denial(call, &reply.response);
        // Only a handshake that the store accepts may fence that store's streams.
        if let (Some(session), Response::GetStoreInfo(_)) = (session, &reply.response)
            && let Err(error) = self.sessions.start_session(&self.gate, &session)
        {
            return refuse(error);
        }
        reply
    }

    fn reserve_reply(&self, header: RequestHeader, mut reply: Reply) -> (Reply, ReplyContext) {
        let (results, _reservation) = self.reply_budget.reserve_stream_reply(&mut reply.response);
        (reply, ReplyContext { header, results, _reservation })
    }
}

/// A client may wait for the response's headers before it sends a request.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

type RequestStream = BoxStream<'static, Result<ReceivedRequest, Status>>;

pub(crate) async fn open_stream(
    State(node): State<Arc<ServerState>>,
    call: axum::extract::Request,
) -> axum::response::Response {
    let (parts, body) = call.into_parts();
    let connection = ConnectionInfo::from_extensions(&parts.extensions);
    let metadata = MetadataMap::from_headers(parts.headers);
    let phase = match node.wait_for_phase(&metadata).await {
        Ok(phase) => phase,
        Err(status) => return status.into_http(),
    };
    let store_id = phase.get_store_id();
    match phase.into_engine() {
        Ok(engine) => {
            let requests = decode_stream(body, node.request_limits.clone()).boxed();
            let stop_token = engine.stop_token.clone();
            let responses = MultiplexStream::new(&node, engine, connection, &metadata, requests);
            let reply_budget = responses.session.reply_budget.clone();
            let responses = expire_after_stop(responses, stop_token, STREAM_DRAIN_TIMEOUT);
            encode_stream(responses, move |batch| reply_budget.reserve_batch(batch))
        }
        Err(status) if store_id.is_none() => status.into_http(),
        Err(status) => {
            let requests = decode_stream(body, node.request_limits.clone()).boxed();
            check_handshake_store_ids(store_id, requests).await.err().unwrap_or(status).into_http()
        }
    }
}

/// For a follower, whose `NOT_LEADER` would send another store's client to this store's leader.
async fn check_handshake_store_ids(
    store_id: Option<StoreId>,
    mut requests: RequestStream,
) -> Result<(), Status> {
    match timeout(FIRST_REQUEST_TIMEOUT, requests.next()).await {
        Ok(Some(Ok(Ok(MultiplexRequest { request: Some(Request::GetStoreInfo(handshake)), .. })))) => {
            handshake
                .list_expected_store_ids()
                .try_for_each(|expected_id| check_store_id(store_id, expected_id))
        }
        _ => Ok(()),
    }
}

struct MultiplexStream {
    session: Arc<Session>,
    /// `None` once no more requests are read. The stream ends when the rest are answered.
    requests: Option<RequestStream>,
    final_status: Option<Status>,
    stop_signal: Option<Pin<Box<WaitForCancellationFutureOwned>>>,
    pending_budgets: PendingBudgets,
    /// Aborted when the stream is dropped.
    tasks: JoinSet<(Reply, ReplyContext)>,
    task_spreader: TaskSpreader,
    held_replies: HeldReplies<ReplyContext>,
    /// Set while the client wants them. Each has its request's ID.
    provisional_replies: Option<ProvisionalReplies<(u64, Option<Reservation>)>>,
    /// The memory of the last request that did not wait, which is still in the processor's cache.
    spare_future: Option<ReusableBoxFuture<'static, Reply>>,
    recorder: RequestRecorder,
    liveness_monitor: LivenessMonitor,
    member: Arc<GroupMember>,
    host_recorder: HostRecorder,
    /// At most one stream. The set polls it only after a change, because a poll takes a lock that all threads share.
    member_updates: SelectAll<BoxStream<'static, MultiplexResponse>>,
}

impl MultiplexStream {
    fn new(
        node: &ServerState,
        engine: Arc<OpenEngine>,
        connection: ConnectionInfo,
        metadata: &MetadataMap,
        requests: RequestStream,
    ) -> Self {
        let liveness = StreamLiveness::default();
        let authorizer = Authorizer::new(node, connection.caller.clone());
        Self {
            liveness_monitor: LivenessMonitor::new(liveness.clone(), &connection),
            requests: Some(requests),
            member: node.member.clone(),
            host_recorder: HostRecorder::new(connection.host),
            member_updates: SelectAll::new(),
            final_status: None,
            stop_signal: Some(Box::pin(engine.stop_token.child_token().cancelled_owned())),
            pending_budgets: PendingBudgets::new(&node.pools),
            tasks: JoinSet::new(),
            task_spreader: TaskSpreader::new(node.request_threads.get().map_or(&[], Vec::as_slice)),
            held_replies: HeldReplies::new(&engine),
            provisional_replies: None,
            spare_future: None,
            recorder: node.request_metrics.create_recorder(),
            session: Arc::new(Session {
                engine,
                client: ClientIdentity::new(connection.client, metadata),
                diagnostics: node.diagnostics.clone(),
                gate: SessionGate::new(authorizer.get_permission_cache()).into(),
                authorizer,
                liveness,
                reply_budget: ReplyBudget::new(
                    &node.pools.replies,
                    connection.close_signal,
                    &connection.tasks,
                ),
                sessions: node.sessions.clone(),
            }),
        }
    }

    fn refuse_request(&mut self, Refusal { request_id, error }: Refusal) {
        let header = RequestHeader {
            request_id,
            call: None,
            arrival_time: Instant::now(),
            watches_members: false,
            defers_response: false,
        };
        self.hold_reply(self.session.reserve_reply(header, Reply::new(Response::Error(*error), 0)));
    }

    fn start_request(&mut self, MultiplexRequest { request_id, request }: MultiplexRequest) {
        let Some(mut request) = request else {
            let message = "MultiplexRequest.request is unset, or is a call that this node does not know";
            let error = create_error(ErrorCode::InvalidArgument, message).into();
            return self.refuse_request(Refusal { request_id, error });
        };
        let header = RequestHeader {
            request_id,
            call: Some(Call::from(&request)),
            arrival_time: Instant::now(),
            watches_members: matches!(&request, Request::GetStoreInfo(request) if request.watch_members),
            defers_response: request.defers_response(),
        };
        self.host_recorder.record_request(&self.member, header.arrival_time);
        if matches!(&request, Request::Execute(execute) if execute.bind_to_stream) {
            self.liveness_monitor.start_checks();
        }
        if let Request::GetStoreInfo(info) = &request
            && let Some(is_enabled) = info.sends_provisional_responses
        {
            self.provisional_replies = is_enabled.then(|| ProvisionalReplies::new(&self.session.engine));
        }
        let charge = self.pending_budgets.assign_budget(&mut request);
        let read = copy_read(&request);
        let session = self.session.clone();
        let future = async move { session.handle_request(request).await };
        let mut reply = match self.spare_future.take() {
            Some(mut reply) => {
                reply.set(future);
                reply
            }
            None => ReusableBoxFuture::new(future),
        };
        // A pending future is polled again by its task, so each of these polls needs no waker.
        let mut context = Context::from_waker(Waker::noop());
        let first_poll = reply.poll_unpin(&mut context);
        let is_finished = first_poll.is_ready();
        if let Poll::Ready(result) = first_poll {
            let (budget, size) = (&self.session.reply_budget, estimate_response_size(&result.response));
            if !budget.exceeds_node_memory(size) {
                self.spare_future = Some(reply);
                let _reservation = budget.reserve_reply(size);
                let results = EncodedResults::default();
                return self.hold_reply((result, ReplyContext { header, results, _reservation }));
            }
            reply.set(ready(result));
        }
        let (session, reservation) = (self.session.clone(), charge.reserve_memory());
        let mut task = Box::pin(async move {
            let _reservation = reservation;
            let handle_request = |request| session.handle_request(request);
            let reply = session.reply_budget.wait_for_capacity(reply.await, read, handle_request).await;
            session.reserve_reply(header, reply)
        });
        // This frees a reply that does not fit, before the next request produces another.
        if is_finished && let Poll::Ready(held) = task.poll_unpin(&mut context) {
            return self.hold_reply(held);
        }
        let count_reads = || self.session.engine.get_environment().file_system.count_pending_reads();
        match self.task_spreader.choose_thread(self.tasks.len(), count_reads) {
            Some(thread) => self.tasks.spawn_on(task, thread),
            None => self.tasks.spawn(task),
        };
    }

    fn hold_reply(&mut self, (reply, mut context): (Reply, ReplyContext)) {
        // The client may have to repeat a refused request.
        context.header.defers_response &= !matches!(reply.response, Response::Error(_));
        if context.header.defers_response {
            // Its delay is no latency, because nobody waits.
            self.record_reply(context.header, &reply);
            self.held_replies.add_deferred_reply(reply, context);
        } else {
            // A reply whose results are encoded lacks them.
            if let Some(replies) = self.provisional_replies.as_mut().filter(|_| context.results.is_empty()) {
                let budget = &self.session.reply_budget;
                let size = estimate_response_size(&reply.response);
                replies.offer_reply(&reply, || (context.header.request_id, budget.reserve_reply(size)));
            }
            self.held_replies.add_reply(reply, context);
        }
    }

    fn record_reply(&mut self, header: RequestHeader, reply: &Reply) {
        let (Session { engine, client, diagnostics, .. }, latency) =
            (&*self.session, header.arrival_time.elapsed());
        self.recorder.record_response(header.call, latency, &reply.response);
        diagnostics.record_reply(engine, client, header.call, latency, reply);
    }

    fn take_response(&mut self) -> Option<MultiplexResponse> {
        let (mut reply, ReplyContext { header, results, .. }) = self.held_replies.take_sendable_reply()?;
        results.restore_into(&mut reply.response);
        // The watch starts before the addresses are read, so it misses no change.
        if header.watches_members {
            let updates =
                watch_members(&self.member, &self.session.engine, header.request_id, &mut reply.response);
            self.member_updates = select_all([updates]);
        }
        add_member_addresses(&self.member, &mut reply.response);
        if !header.defers_response {
            self.record_reply(header, &reply);
        }
        Some(MultiplexResponse {
            request_id: header.request_id,
            response: Some(reply.response),
            synced_position: self.held_replies.get_durable_sequence(),
            token: None,
        })
    }

    fn take_provisional_response(&mut self) -> Option<MultiplexResponse> {
        loop {
            let ProvisionalReply { response, durable_at, tag: (request_id, _), .. } =
                self.provisional_replies.as_mut()?.take_synced_reply()?;
            let epoch = self.session.engine.get_log().get_incarnation();
            if let Some(token) = self.member.issue_token(epoch, durable_at) {
                let (response, token) = (Some(response), Some(token.into()));
                return Some(MultiplexResponse { request_id, response, synced_position: 0, token });
            }
        }
    }

    fn stop_requests(&mut self) {
        self.requests = None;
        self.stop_signal = None;
        self.tasks = JoinSet::new();
        self.final_status = Some(convert_to_status(create_stopping_error()));
    }

    /// Each of the `poll_` methods returns whether it changed the state.
    fn poll_tasks(&mut self, context: &mut Context<'_>) -> bool {
        match self.tasks.poll_join_next(context) {
            Poll::Ready(Some(Ok(held))) => self.hold_reply(held),
            // Only a runtime that is shutting down cancels a task.
            Poll::Ready(Some(Err(_))) => self.stop_requests(),
            Poll::Ready(None) | Poll::Pending => return false,
        }
        true
    }

    fn poll_requests(&mut self, context: &mut Context<'_>) -> bool {
        // The first and the last condition clear when a reply is sent or a task ends, and both wake this stream.
        let has_capacity = self.held_replies.get_reply_count() < MAX_HELD_REPLY_COUNT
            && self.session.reply_budget.memory.poll_capacity(context)
            && self.pending_budgets.can_accept_request();
        let Some(requests) = self.requests.as_mut().filter(|_| has_capacity) else { return false };
        // A long burst yields now and then, so that its first responses are written meanwhile.
        let Poll::Ready(task_budget) = coop::poll_proceed(context) else { return false };
        match requests.poll_next_unpin(context) {
            Poll::Pending => return false,
            Poll::Ready(Some(Ok(received))) => {
                task_budget.made_progress();
                match received {
                    Ok(message) => self.start_request(message),
                    Err(refusal) => self.refuse_request(refusal),
                }
            }
            Poll::Ready(end) => {
                self.requests = None;
                self.final_status = end.and_then(Result::err);
            }
        }
        true
    }

    fn poll_stop_signal(&mut self, context: &mut Context<'_>) -> bool {
        let is_stopping =
            self.stop_signal.as_mut().is_some_and(|signal| signal.poll_unpin(context).is_ready());
        if is_stopping {
            self.stop_requests();
        }
        is_stopping
    }

    fn poll_held_replies(&mut self, context: &mut Context<'_>) -> bool {
        let Poll::Ready(result) = self.held_replies.poll_progress(context) else { return false };
        if result.is_err() {
            self.stop_requests();
        }
        true
    }

    fn poll_provisional_replies(&mut self, context: &mut Context<'_>) -> bool {
        self.provisional_replies.as_mut().is_some_and(|replies| replies.poll_progress(context).is_ready())
    }
}

impl Stream for MultiplexStream {
    type Item = Result<MultiplexResponse, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let this = self.get_mut();
        loop {
            if this.requests.is_none() {
                this.held_replies.release_deferred_replies();
            }
            if let Some(response) = this.take_provisional_response().or_else(|| this.take_response()) {
                return Poll::Ready(Some(Ok(response)));
            }
            if this.requests.is_none() && this.tasks.is_empty() && this.held_replies.get_reply_count() == 0 {
                return Poll::Ready(this.final_status.take().map(Err));
            }
            if let Poll::Ready(Some(response)) = this.member_updates.poll_next_unpin(context) {
                return Poll::Ready(Some(Ok(response)));
            }
            let has_changed = this.poll_tasks(context)
                || this.poll_requests(context)
                || this.poll_stop_signal(context)
                || this.poll_held_replies(context)
                || this.poll_provisional_replies(context);
            if !has_changed {
                return Poll::Pending;
            }
        }
    }
}
