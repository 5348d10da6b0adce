//! Receives and decodes requests within bounds on their memory.
//!
//! A large request takes its whole length from one pool before it is read. If that is not free it is refused:
//! while it waited, so would every decision behind it, for as long as other clients took to send theirs.

use std::{convert::Infallible, sync::Arc};

use axum::{
    body::Body,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures::{Stream, stream};
use prost::{
    DecodeError, Message,
    bytes::{Buf, BufMut, Bytes},
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use xalog_engine::MAX_STORE_COUNT;
use xalog_proto::{Error, ErrorCode, MultiplexRequest, Operation};

use crate::{
    framing::{BodyReader, put_prefix},
    status_code::{convert_to_status, create_buffer_error, create_error, create_stopping_error},
    tuning::{MAX_INLINE_DECODE_SIZE, MIN_LARGE_REQUEST_SIZE, RECEIVE_LIMIT},
};

const MAX_VARINT_LENGTH: usize = 10;

// These have the field numbers of `xalog.proto`, and count the elements of lists without allocating.
// An operation of 2 bytes takes 40 times as many once it is decoded.

#[derive(Message)]
struct ExecuteOutline {
    #[prost(message, repeated, tag = "3")]
    operations: Vec<()>,
}

#[derive(Message)]
struct ReadOutline {
    #[prost(message, repeated, tag = "1")]
    operations: Vec<()>,
}

#[derive(Default)]
struct AdvanceSnapshotOutline {
    message_count: usize,
}

/// Not derived, because `()` would parse each element, which is not protobuf. It is never encoded.
impl Message for AdvanceSnapshotOutline {
    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        bytes: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.message_count += usize::from(tag == 1);
        skip_field(wire_type, tag, bytes, context)
    }

    fn encode_raw(&self, _: &mut impl BufMut) {}

    fn encoded_len(&self) -> usize {
        0
    }

    fn clear(&mut self) {
        self.message_count = 0;
    }
}

#[derive(Message)]
#[prost(skip_debug)]
struct MultiplexOutline {
    #[prost(uint64, tag = "1")]
    request_id: u64,
    #[prost(message, required, tag = "2")]
    execute: ExecuteOutline,
    #[prost(message, required, tag = "7")]
    read: ReadOutline,
    #[prost(message, required, tag = "21")]
    advance_snapshot: AdvanceSnapshotOutline,
}

impl MultiplexOutline {
    fn count_operations(&self) -> usize {
        self.execute.operations.len().max(self.read.operations.len())
    }
}

/// A request of a stream that is refused before it is decoded, and so without effect.
#[derive(Debug)]
pub(crate) struct Refusal {
    pub request_id: u64,
    pub error: Box<Error>,
}

pub(crate) type ReceivedRequest = Result<MultiplexRequest, Refusal>;

#[derive(Clone)]
pub(crate) struct RequestLimits {
    /// One permit for each byte of the large requests that are being received.
    receive_permits: Arc<Semaphore>,
    max_operation_count: usize,
}

impl RequestLimits {
    pub fn new(max_operation_count: usize) -> Self {
        Self { receive_permits: Arc::new(Semaphore::new(RECEIVE_LIMIT)), max_operation_count }
    }

    fn try_reserve(&self, length: usize) -> Result<OwnedSemaphorePermit, Error> {
        self.receive_permits.clone().try_acquire_many_owned(length as u32).map_err(|_| {
            let message = format!(
                "a request of {length} bytes would exceed the limit of {RECEIVE_LIMIT} bytes being received"
            );
            create_buffer_error(message)
        })
    }

    fn check_outline(&self, outline: &MultiplexOutline) -> Result<(), Error> {
        let counts = [
            ("branch operation count", outline.count_operations(), self.max_operation_count),
            ("the count of messages", outline.advance_snapshot.message_count, MAX_STORE_COUNT),
        ];
        let Some((name, count, limit)) = counts.into_iter().find(|(_, count, limit)| count > limit) else {
            return Ok(());
        };
        let message = format!("{name} is {count}, which exceeds the limit of {limit}");
        Err(create_error(ErrorCode::InvalidArgument, message))
    }

    fn decode_large_request(&self, bytes: Bytes) -> Result<ReceivedRequest, DecodeError> {
        let outline = MultiplexOutline::decode(&bytes[..])?;
        match self.check_outline(&outline) {
            Ok(()) => MultiplexRequest::decode(bytes).map(Ok),
            Err(error) => Ok(Err(Refusal { request_id: outline.request_id, error: error.into() })),
        }
    }
}

fn convert_decode_error(error: DecodeError) -> Status {
    Status::internal(error.to_string())
}

async fn run_decoder<T: Send + 'static>(
    bytes: Bytes,
    decode: impl FnOnce(Bytes) -> Result<T, DecodeError> + Send + 'static,
) -> Result<T, Status> {
    let result = if bytes.len() <= MAX_INLINE_DECODE_SIZE {
        decode(bytes)
    } else {
        let decoding = tokio::task::spawn_blocking(|| decode(bytes));
        decoding.await.map_err(|_| convert_to_status(create_stopping_error()))?
    };
    result.map_err(convert_decode_error)
}

/// Appends the next varint of `reader` to `bytes`, and returns those bytes of it.
async fn copy_varint<'a>(reader: &mut BodyReader, bytes: &'a mut Vec<u8>) -> Result<&'a [u8], Status> {
    let start = bytes.len();
    while bytes[start..].last().is_none_or(|byte| *byte >= 0x80) && bytes.len() - start < MAX_VARINT_LENGTH {
        bytes.extend(reader.read_bytes(1).await?);
    }
    Ok(&bytes[start..])
}

/// Reads a message of `length` bytes that has no share of the pool, and keeps only its small fields. It is
/// refused with `error` unless the other fields are unknown ones, which decoding would discard too.
async fn read_small_fields(
    reader: &mut BodyReader,
    mut length: usize,
    error: Error,
) -> Result<ReceivedRequest, Status> {
    let (mut message, mut kept_length, mut is_complete) = (MultiplexRequest::default(), 0, true);
    while length > 0 {
        let mut field = Vec::new();
        let (_, wire_type) =
            decode_key(&mut copy_varint(reader, &mut field).await?).map_err(convert_decode_error)?;
        let key_length = field.len();
        let content_length = match wire_type {
            WireType::Varint => copy_varint(reader, &mut field).await.map(|_| 0)?,
            WireType::LengthDelimited => decode_varint(&mut copy_varint(reader, &mut field).await?)
                .map_err(convert_decode_error)? as usize,
            WireType::ThirtyTwoBit => 4,
            WireType::SixtyFourBit => 8,
            WireType::StartGroup | WireType::EndGroup => {
                return Err(Status::internal("a request has a group field"));
            }
        };
        length = length
            .checked_sub(content_length.saturating_add(field.len()))
            .ok_or_else(|| Status::internal("a field ends after its request"))?;
        if wire_type == WireType::LengthDelimited && kept_length + content_length >= MIN_LARGE_REQUEST_SIZE {
            reader.skip_bytes(content_length).await?;
            let empty_field = [&field[..key_length], &[0]].concat();
            is_complete &=
                MultiplexRequest::decode(&empty_field[..]).map_err(convert_decode_error)?.request.is_none();
        } else {
            kept_length += content_length;
            field.extend(reader.read_bytes(content_length).await?);
            message.merge(&field[..]).map_err(convert_decode_error)?;
        }
    }
    Ok(if is_complete {
        Ok(message)
    } else {
        Err(Refusal { request_id: message.request_id, error: error.into() })
    })
}

async fn read_large_request(
    reader: &mut BodyReader,
    length: usize,
    limits: RequestLimits,
) -> Result<ReceivedRequest, Status> {
    match limits.try_reserve(length) {
        Ok(_permit) => {
            run_decoder(reader.read_bytes(length).await?, move |bytes| limits.decode_large_request(bytes))
                .await
        }
        Err(error) => read_small_fields(reader, length, error).await,
    }
}

/// The requests of a `Multiplex` stream.
pub(crate) fn decode_stream(
    body: Body,
    limits: RequestLimits,
) -> impl Stream<Item = Result<ReceivedRequest, Status>> {
    stream::try_unfold((BodyReader::new(body), limits), async |(mut reader, limits)| {
        let Some(length) = reader.read_prefix().await? else { return Ok(None) };
        if length < MIN_LARGE_REQUEST_SIZE {
            let message =
                MultiplexRequest::decode(reader.read_bytes(length).await?).map_err(convert_decode_error)?;
            return Ok(Some((Ok(message), (reader, limits))));
        }
        // A task, because a stream whose client stops reading is not polled and would keep its share.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let request = read_large_request(&mut reader, length, limits.clone()).await?;
            Ok(Some((request, (reader, limits))))
        }));
        task.await.map_err(|_| convert_to_status(create_stopping_error()))?
    })
}

/// Middleware that receives the request of a unary call.
pub(crate) async fn receive_unary_request(
    State(limits): State<RequestLimits>,
    request: Request,
    next: Next,
) -> Response {
    let (mut parts, body) = request.into_parts();
    let receive_body = async {
        let mut reader = BodyReader::new(body);
        let Some(length) = reader.read_prefix().await? else { return Ok(Body::empty()) };
        let is_large = length >= MIN_LARGE_REQUEST_SIZE;
        let permit = is_large.then(|| limits.try_reserve(length)).transpose().map_err(convert_to_status)?;
        let bytes = reader.read_bytes(length).await?;
        // A response that preceded the end of the request would reset the stream.
        if reader.fill_unread().await? {
            return Err(Status::internal("a unary call has more than one request"));
        }
        let mut outline = MultiplexOutline::default();
        match parts.uri.path().rsplit('/').next().filter(|_| is_large) {
            Some("Execute") => outline.execute = run_decoder(bytes.clone(), Message::decode).await?,
            Some("Read") => outline.read = run_decoder(bytes.clone(), Message::decode).await?,
            Some("AdvanceSnapshot") => {
                outline.advance_snapshot = run_decoder(bytes.clone(), Message::decode).await?
            }
            _ => {}
        }
        limits.check_outline(&outline).map_err(convert_to_status)?;
        if let Some(mut permit) = permit {
            // The decoded request may wait for a recovery. The service drops the extensions when it passes it to the engine.
            let operation_bytes = outline.count_operations() * size_of::<Operation>();
            permit.merge(limits.try_reserve(operation_bytes).map_err(convert_to_status)?);
            parts.extensions.insert(Arc::new(permit));
        }
        let mut prefix = Vec::new();
        put_prefix(&mut prefix, length);
        Ok::<_, Status>(Body::from_stream(stream::iter([prefix.into(), bytes].map(Ok::<_, Infallible>))))
    };
    match receive_body.await {
        Ok(body) => next.run(Request::from_parts(parts, body)).await,
        Err(status) => status.into_http(),
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, middleware::from_fn_with_state, routing::any};
    use futures::StreamExt;
    use http_body_util::BodyExt;
    use tonic::Code;
    use tower::Service;
    use xalog_proto::{AdvanceSnapshotRequest, ExecuteRequest, ReadRequest, Request};

    use super::*;
    use crate::framing::encode_stream;

    const MAX_OPERATION_COUNT: usize = MIN_LARGE_REQUEST_SIZE;

    type Decoded = Result<Result<MultiplexRequest, (u64, ErrorCode)>, Code>;

    async fn decode_in_chunks(bytes: &[u8], chunk_length: usize, free_bytes: usize) -> Vec<Decoded> {
        let chunks: Vec<_> =
            bytes.chunks(chunk_length).map(|chunk| Ok::<_, Infallible>(chunk.to_vec())).collect();
        let limits = RequestLimits::new(MAX_OPERATION_COUNT);
        let _permit = limits.try_reserve(RECEIVE_LIMIT - free_bytes).unwrap();
        let summarize = |refusal: Refusal| (refusal.request_id, refusal.error.code());
        let results = decode_stream(Body::from_stream(stream::iter(chunks)), limits.clone())
            .map(|result| result.map(|request| request.map_err(summarize)).map_err(|status| status.code()))
            .collect()
            .await;
        assert_eq!(limits.receive_permits.available_permits(), free_bytes);
        results
    }

    fn create_execute(request_id: u64, context_length: usize) -> MultiplexRequest {
        let execute = ExecuteRequest { coordinator_context: vec![7; context_length], ..Default::default() };
        MultiplexRequest { request_id, request: Some(Request::Execute(execute)) }
    }

    fn join_messages(messages: &[Vec<u8>]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for message in messages {
            put_prefix(&mut bytes, message.len());
            bytes.extend(message);
        }
        bytes
    }

    #[tokio::test]
    async fn messages_and_the_final_status_survive_any_division_into_chunks() {
        let [short, large, medium] = [1, MIN_LARGE_REQUEST_SIZE, 300].map(|length| create_execute(1, length));
        let messages = [MultiplexRequest::default(), short, large, MultiplexRequest::default(), medium];
        let results = messages.clone().map(Ok).into_iter().chain([Err(Status::aborted("end"))]);
        let body = encode_stream(stream::iter(results), Bytes::from).into_body().collect().await.unwrap();
        assert_eq!(Status::from_header_map(body.trailers().unwrap()).unwrap().code(), Code::Aborted);
        let bytes = body.to_bytes();
        for chunk_length in [1, 3, 5, 7, 1000, bytes.len()] {
            let results = decode_in_chunks(&bytes, chunk_length, RECEIVE_LIMIT).await;
            assert_eq!(results, messages.clone().map(Ok).map(Ok));
        }
    }

    #[tokio::test]
    async fn a_malformed_message_ends_the_stream_after_the_earlier_ones() {
        let cases: [(&[u8], Code); 7] = [
            (&[0, 0], Code::Internal),
            (&[0, 0, 0, 0, 2, 10], Code::Internal),
            (&[0, 0, 0, 0, 1, 0xff], Code::Internal),
            (&[1, 0, 0, 0, 0], Code::Unimplemented),
            (&[0, 0xff, 0xff, 0xff, 0xff], Code::OutOfRange),
            // Large messages with a truncated field, and with a field that is longer than the message.
            (&[0, 0, 2, 0, 0, 0x12, 0x80, 0x80, 4, 0], Code::Internal),
            (&[0, 0, 2, 0, 0, 0x12, 0x80, 0x80, 8, 0], Code::Internal),
        ];
        for (bytes, expected_code) in cases {
            let results = decode_in_chunks(&[&join_messages(&[Vec::new()]), bytes].concat(), 4, 0).await;
            assert_eq!(results, [Ok(Ok(MultiplexRequest::default())), Err(expected_code)]);
        }
    }

    #[tokio::test]
    async fn a_large_request_without_a_share_is_refused_whole_and_the_next_ones_are_read() {
        let encode = |request_id, length| create_execute(request_id, length).encode_to_vec();
        let mut padded = encode(3, 10);
        prost::encoding::bytes::encode(99, &vec![7; MIN_LARGE_REQUEST_SIZE], &mut padded);
        // Concatenated messages are merged. This one has its ID last, and a part that would fit.
        let merged = [encode(0, MIN_LARGE_REQUEST_SIZE), encode(2, 10)].concat();
        let bytes = join_messages(&[encode(1, MIN_LARGE_REQUEST_SIZE), merged, padded, encode(4, 10)]);
        let refuse = |request_id| Err((request_id, ErrorCode::Overloaded));
        let expected = [refuse(1), refuse(2), Ok(create_execute(3, 10)), Ok(create_execute(4, 10))].map(Ok);
        for chunk_length in [1, 7, bytes.len()] {
            assert_eq!(decode_in_chunks(&bytes, chunk_length, 0).await, expected);
        }
    }

    #[tokio::test]
    async fn a_unary_call_holds_a_share_for_its_decoded_operations() {
        let limits = RequestLimits::new(MAX_OPERATION_COUNT);
        let permits = limits.receive_permits.clone();
        let get_share = move |call: axum::extract::Request| async move {
            let share = RECEIVE_LIMIT - permits.available_permits();
            drop(call);
            share.to_string()
        };
        let mut router = Router::new()
            .route("/Read", any(get_share))
            .route_layer(from_fn_with_state(limits.clone(), receive_unary_request));
        let operations = vec![Operation::default(); MAX_OPERATION_COUNT];
        let message = ReadRequest { operations, lock_timeout_ms: None }.encode_to_vec();
        let expected_share = message.len() + MAX_OPERATION_COUNT * size_of::<Operation>();
        let call = axum::http::Request::post("/Read").body(Body::from(join_messages(&[message]))).unwrap();
        let body = router.call(call).await.unwrap().into_body().collect().await.unwrap().to_bytes();
        assert_eq!(body, expected_share.to_string());
        assert_eq!(limits.receive_permits.available_permits(), RECEIVE_LIMIT);
    }

    #[tokio::test]
    async fn snapshot_messages_are_counted_before_they_are_decoded() {
        for (message_count, is_allowed) in [(MAX_STORE_COUNT, true), (MAX_STORE_COUNT + 1, false)] {
            let request = AdvanceSnapshotRequest { messages: vec![vec![0xff; 100]; message_count] };
            let message =
                MultiplexRequest { request_id: 5, request: Some(Request::AdvanceSnapshot(request)) };
            let results =
                decode_in_chunks(&join_messages(&[message.encode_to_vec()]), 1000, RECEIVE_LIMIT).await;
            assert!(
                results == [Ok(if is_allowed { Ok(message) } else { Err((5, ErrorCode::InvalidArgument)) })]
            );
        }
    }

    #[tokio::test]
    async fn operations_are_counted_before_they_are_decoded() {
        for operation_count in [MAX_OPERATION_COUNT, MAX_OPERATION_COUNT + 1] {
            let operations = vec![Operation::default(); operation_count];
            let read = ReadRequest { operations: operations.clone(), lock_timeout_ms: None };
            for request in
                [Request::Read(read), Request::Execute(ExecuteRequest { operations, ..Default::default() })]
            {
                let message = MultiplexRequest { request_id: 5, request: Some(request) };
                let results =
                    decode_in_chunks(&join_messages(&[message.encode_to_vec()]), 1000, RECEIVE_LIMIT).await;
                let is_allowed = operation_count <= MAX_OPERATION_COUNT;
                assert!(
                    results
                        == [Ok(if is_allowed { Ok(message) } else { Err((5, ErrorCode::InvalidArgument)) })]
                );
            }
        }
    }
}
