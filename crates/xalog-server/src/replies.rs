//! Accounts for the memory of responses, from the engine's reply until the transport has written them.

use std::{
    mem::take,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use axum::body::Body;
use futures::FutureExt;
use http_body_util::BodyExt;
use prost::{Message, bytes::Bytes};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use xalog_engine::Reply;
use xalog_platform::task_group::TaskGroup;
use xalog_proto::{ErrorCode, ExecuteResponse, ReadRequest, ReadResponse, Request, Response};

use crate::{
    budget::{Budget, Reservation},
    connection::CloseSignal,
    eviction::{ReplyPool, SendProgress},
    framing::PREFIX_LENGTH,
    pools::estimate_request_size,
    status_code::{create_buffer_error, create_error},
    tuning::{
        LIVENESS_CHECK_INTERVAL, MAX_COPIED_READ_SIZE, MAX_REPLY_MEMORY_WAIT, MIN_LARGE_REPLY_SIZE,
        MIN_RESERVED_REPLY_SIZE, REQUEST_OVERHEAD, SEND_BATCH_SIZE,
    },
};

/// Copies the one kind of request that [`ReplyBudget::wait_for_capacity`] may run again. The branch memory counts no
/// copy, and a stream may keep one beyond its budget, so a large read runs only once.
pub(crate) fn copy_read(request: &Request) -> Option<ReadRequest> {
    match request {
        Request::Read(read) if estimate_request_size(request) <= MAX_COPIED_READ_SIZE => Some(read.clone()),
        _ => None,
    }
}

/// The memory of `response` until it is encoded.
pub(crate) fn estimate_response_size(response: &Response) -> usize {
    response.encoded_len() + estimate_decoding_overhead(response)
}

/// A small row or result takes many times its encoded length.
fn estimate_decoding_overhead(response: &Response) -> usize {
    let results = match response {
        Response::Execute(response) => &response.results[..],
        Response::Read(response) => &response.results[..],
        _ => &[],
    };
    let element_bytes =
        size_of_val(results) + results.iter().map(|result| size_of_val(&result.rows[..])).sum::<usize>();
    // `REQUEST_OVERHEAD` and the limit on the count of replies cover a few elements.
    element_bytes.saturating_sub(REQUEST_OVERHEAD)
}

/// The `results` field of a response that waits to be sent. Encoded, it takes no more memory than its client will read.
#[derive(Clone, Default)]
pub(crate) struct EncodedResults(Vec<u8>);

impl EncodedResults {
    /// Leaves results that are few in `response`.
    fn take_from(response: &mut Response) -> Self {
        Self(match (estimate_decoding_overhead(response), response) {
            (1.., Response::Execute(response)) => {
                ExecuteResponse { results: take(&mut response.results), ..Default::default() }.encode_to_vec()
            }
            (1.., Response::Read(response)) => {
                ReadResponse { results: take(&mut response.results) }.encode_to_vec()
            }
            _ => Vec::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn restore_into(self, response: &mut Response) {
        let result = match response {
            Response::Execute(response) => response.merge(&self.0[..]),
            Response::Read(response) => response.merge(&self.0[..]),
            _ => Ok(()),
        };
        result.expect("take_from has encoded the same message type");
    }

    /// `frame` is the gRPC message with the response's other fields. Protobuf accepts fields in any order.
    fn append_to_frame(self, frame: Bytes) -> Bytes {
        if self.0.is_empty() {
            return frame;
        }
        let mut frame = [&frame[..], &self.0].concat();
        let message_length = (frame.len() - PREFIX_LENGTH) as u32;
        frame[1..PREFIX_LENGTH].copy_from_slice(&message_length.to_be_bytes());
        frame.into()
    }
}

/// The responses of one stream, or of the unary calls of one connection.
pub(crate) struct ReplyBudget {
    pub memory: Arc<Budget>,
    pool: Arc<ReplyPool>,
    progress: Arc<SendProgress>,
    _eviction_guard: DropGuard,
}

impl ReplyBudget {
    pub fn new(pool: &Arc<ReplyPool>, close_signal: Arc<CloseSignal>, tasks: &TaskGroup) -> Arc<Self> {
        let progress = Arc::<SendProgress>::default();
        let (eviction, stop_token) =
            (pool.clone().evict_when_stalled(progress.clone(), close_signal), CancellationToken::new());
        tasks.spawn(stop_token.clone().run_until_cancelled_owned(eviction).map(drop));
        let memory = Budget::new(&pool.memory);
        Arc::new(Self { memory, pool: pool.clone(), progress, _eviction_guard: stop_token.drop_guard() })
    }

    pub fn reserve_reply(&self, size: usize) -> Option<Reservation> {
        (size >= MIN_RESERVED_REPLY_SIZE).then(|| self.memory.reserve_bytes(size))
    }

    /// For a stream's reply. Decoding its results again takes time, so they are encoded only if memory is short.
    pub fn reserve_stream_reply(&self, response: &mut Response) -> (EncodedResults, Option<Reservation>) {
        if self.memory.has_capacity() && !self.pool.memory.exceeds_total_limit() {
            return (EncodedResults::default(), self.reserve_reply(estimate_response_size(response)));
        }
        self.reserve_encoded_reply(response)
    }

    /// [`attach_reservation`] adds the results that this takes out of `response`.
    pub fn reserve_unary_reply(self: &Arc<Self>, response: &mut Response) -> Option<UnaryReservation> {
        let (results, reservation) = self.reserve_encoded_reply(response);
        let reservation =
            reservation.or_else(|| (!results.0.is_empty()).then(|| self.memory.reserve_bytes(0)))?;
        Some(UnaryReservation(self.clone(), Arc::new(reservation), results))
    }

    fn reserve_encoded_reply(&self, response: &mut Response) -> (EncodedResults, Option<Reservation>) {
        let results = EncodedResults::take_from(response);
        let reservation = self.reserve_reply(response.encoded_len() + results.0.len());
        (results, reservation)
    }

    /// Whether the node has no memory for a reply of `size` bytes, whatever this stream holds.
    pub fn exceeds_node_memory(&self, size: usize) -> bool {
        size >= MIN_LARGE_REPLY_SIZE && self.pool.memory.is_exhausted()
    }

    /// Returns the reply to reserve, for a request that started without knowing that its reply would
    /// fit. Thousands of those can finish, with large values, while their client reads nothing.
    pub async fn wait_for_capacity<F: Future<Output = Reply>>(
        &self,
        mut reply: Reply,
        read: Option<ReadRequest>,
        handle_request: impl Fn(Request) -> F,
    ) -> Reply {
        let refuse = |error| Reply::new(Response::Error(error), 0);
        loop {
            let size = reply.response.encoded_len();
            if size < MIN_RESERVED_REPLY_SIZE {
                return reply;
            }
            let (has_capacity, exceeds_node_memory) =
                (self.memory.has_capacity(), self.exceeds_node_memory(size));
            if has_capacity && !exceeds_node_memory {
                return reply;
            }
            if has_capacity {
                self.pool.shortage_signal.notify_waiters();
            }
            let refuse_read = || {
                let message =
                    format!("a response of {size} bytes does not fit: too many responses are unread");
                refuse(create_buffer_error(message))
            };
            let Some(read) = &read else {
                let has_values = matches!(reply.response, Response::Execute(_) | Response::Read(_));
                if self.memory.exceeds_hard_limit() || (has_values && exceeds_node_memory) {
                    if matches!(reply.response, Response::Read(_)) {
                        return refuse_read();
                    }
                    let message =
                        format!("a response of {size} bytes was discarded: too many responses are unread");
                    return refuse(create_error(ErrorCode::Unavailable, message));
                }
                return reply;
            };
            // A read has no effect, so it can run again once there is memory for its response.
            drop(reply);
            let may_wait = read.lock_timeout_ms != Some(0);
            let Some(reservation) = self.wait_to_reserve(size, may_wait).await else {
                return refuse_read();
            };
            // The reservation can pause the stream, so it is not held while the read waits for a lock: the
            // decision that frees the lock may be the stream's next request.
            reply = Box::pin(handle_request(Request::Read(ReadRequest {
                lock_timeout_ms: Some(0),
                ..read.clone()
            })))
            .await;
            drop(reservation);
            if !(may_wait
                && matches!(&reply.response, Response::Error(error) if error.code() == ErrorCode::LockConflict))
            {
                return reply;
            }
            reply = Box::pin(handle_request(Request::Read(read.clone()))).await;
        }
    }

    /// Waits for this stream's client without a timeout, which pauses the stream. Waiting for other clients
    /// does not, so it requires `may_wait`, which is false beyond the budget of waiting requests.
    async fn wait_to_reserve(&self, size: usize, may_wait: bool) -> Option<Reservation> {
        let mut deadline = None;
        loop {
            drop(self.memory.wait_to_reserve(0).await);
            if !self.exceeds_node_memory(size) {
                return Some(self.memory.reserve_bytes(size));
            }
            self.pool.shortage_signal.notify_waiters();
            if !may_wait || Instant::now() >= *deadline.get_or_insert(Instant::now() + MAX_REPLY_MEMORY_WAIT)
            {
                return None;
            }
            sleep(LIVENESS_CHECK_INTERVAL).await;
        }
    }

    /// Reserves a full batch of a stream until the transport frees it. The transport bounds smaller ones.
    pub fn reserve_batch(self: &Arc<Self>, batch: Vec<u8>) -> Bytes {
        if batch.len() < SEND_BATCH_SIZE {
            return batch.into();
        }
        let reservation = Arc::new(self.memory.reserve_bytes(batch.len()));
        self.track_bytes(batch.into(), reservation)
    }

    fn track_bytes(self: &Arc<Self>, bytes: Bytes, reservation: Arc<Reservation>) -> Bytes {
        self.progress.queued_count.fetch_add(1, Relaxed);
        Bytes::from_owner(ReservedBytes { bytes, budget: self.clone(), _reservation: reservation })
    }
}

struct ReservedBytes {
    bytes: Bytes,
    budget: Arc<ReplyBudget>,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ReservedBytes {
    fn drop(&mut self) {
        self.budget.progress.written_count.fetch_add(1, Relaxed);
    }
}

/// An extension of a unary response.
#[derive(Clone)]
pub(crate) struct UnaryReservation(Arc<ReplyBudget>, Arc<Reservation>, EncodedResults);

/// Moves the reservation in a unary response's extensions into its bytes. HTTP/2 buffers a unary
/// response whole, and frees those bytes only when the client's window has let them all through.
pub(crate) async fn attach_reservation(mut response: axum::response::Response) -> axum::response::Response {
    let Some(UnaryReservation(budget, reservation, mut results)) = response.extensions_mut().remove() else {
        return response;
    };
    let mut attach =
        move |bytes| budget.track_bytes(take(&mut results).append_to_frame(bytes), reservation.clone());
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&mut attach))))
}

#[cfg(test)]
mod tests {
    use xalog_proto::{KeyValue, OperationResult};

    use super::*;
    use crate::pools::Pools;

    #[test]
    fn a_stream_without_capacity_holds_results_at_their_encoded_length() {
        let pool = Pools::default().replies;
        let budget = ReplyBudget {
            memory: Budget::new(&pool.memory),
            pool: pool.clone(),
            progress: Arc::default(),
            _eviction_guard: CancellationToken::new().drop_guard(),
        };
        let rows = vec![KeyValue { key: "k".into(), value: "v".into() }; 1000];
        let results = vec![OperationResult { rows, ..Default::default() }];
        let execute =
            ExecuteResponse { results: results.clone(), branch_token: "token".into(), ..Default::default() };
        let backlog_bytes = 16 << 20;
        let _backlog = budget.reserve_reply(backlog_bytes);
        for expected in [Response::Execute(execute), Response::Read(ReadResponse { results })] {
            let mut response = expected.clone();
            let (results, _reservation) = budget.reserve_stream_reply(&mut response);
            assert_eq!(estimate_decoding_overhead(&response), 0);
            // The length prefix of the response differs by a byte.
            assert!((pool.memory.get_total_bytes() - backlog_bytes).abs_diff(expected.encoded_len()) <= 1);
            results.restore_into(&mut response);
            assert_eq!(response, expected);
        }
    }
}
