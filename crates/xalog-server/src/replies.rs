//! Accounts for the memory of responses, from the engine's reply until the transport has them.

use std::sync::Arc;

use axum::body::Body;
use http_body_util::BodyExt;
use prost::bytes::Bytes;
use xalog_engine::Reply;
use xalog_proto::{ErrorCode, ReadRequest, Request, Response};

use crate::{
    budget::{Budget, Reservation},
    status_code::create_error,
    tuning::MIN_RESERVED_REPLY_SIZE,
};

pub(crate) fn reserve_reply(budget: &Arc<Budget>, reply: &Reply) -> Option<Reservation> {
    let size = reply.response.encoded_len();
    (size >= MIN_RESERVED_REPLY_SIZE).then(|| budget.reserve_bytes(size))
}

/// Copies the one kind of request that [`wait_for_reply_capacity`] may run again.
pub(crate) fn copy_read(request: &Request) -> Option<ReadRequest> {
    if let Request::Read(read) = request { Some(read.clone()) } else { None }
}

/// Returns the reply to reserve, for a request that started without knowing that its reply would
/// fit. Thousands of those can finish, with large values, while their client reads nothing.
pub(crate) async fn wait_for_reply_capacity<F: Future<Output = Reply>>(
    budget: &Arc<Budget>,
    reply: Reply,
    read: Option<ReadRequest>,
    handle_request: impl FnOnce(Request) -> F,
) -> Reply {
    let size = reply.response.encoded_len();
    if size < MIN_RESERVED_REPLY_SIZE || budget.has_capacity() {
        return reply;
    }
    if let Some(read) = read {
        // A read has no effect, so it can run again once the client has caught up.
        drop(reply);
        let _reservation = budget.wait_to_reserve(size).await;
        return Box::pin(handle_request(Request::Read(read))).await;
    }
    if !budget.exceeds_hard_limit() {
        return reply;
    }
    let message = format!("a response of {size} bytes was discarded: too many responses are unread");
    Reply::new(Response::Error(create_error(ErrorCode::Unavailable, message)), 0)
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Moves the reservation in a unary response's extensions into its bytes. HTTP/2 buffers a unary
/// response whole, and frees those bytes only when the client's window has let them all through.
pub(crate) async fn attach_reservation(mut response: axum::response::Response) -> axum::response::Response {
    let Some(reservation) = response.extensions_mut().remove::<Arc<Reservation>>() else { return response };
    let attach = move |bytes| Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation.clone() });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach))))
}
