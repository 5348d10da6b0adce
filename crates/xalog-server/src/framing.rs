//! The length-prefixed messages of a gRPC call.
//!
//! tonic's own framing allocates for every request that is announced, and keeps a stream's largest
//! buffers for as long as the stream lives. Neither is bounded across connections.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll},
};

use axum::{
    body::{Body, BodyDataStream},
    extract::{Request, State},
    http::{HeaderMap, header::CONTENT_TYPE},
    middleware::Next,
    response::Response,
};
use futures::{Stream, StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use prost::{
    Message,
    bytes::{Buf, BufMut, Bytes},
};
use tokio::{sync::Semaphore, time::timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use xalog_proto::{ErrorCode, MAX_REQUEST_SIZE};

use crate::{
    status_code::{convert_to_status, create_error, create_stopping_error},
    tuning::{
        INITIAL_SEND_CAPACITY, MAX_INLINE_DECODE_SIZE, MIN_LARGE_REQUEST_SIZE, RECEIVE_LIMIT,
        SEND_BATCH_SIZE, STALL_TIMEOUT,
    },
};

/// A compression flag and a big-endian length.
const PREFIX_LENGTH: usize = 5;

struct BodyReader {
    chunks: BodyDataStream,
    unread: Bytes,
}

impl BodyReader {
    fn new(body: Body) -> Self {
        Self { chunks: body.into_data_stream(), unread: Bytes::new() }
    }

    /// Returns false at the end of the body.
    async fn fill_unread(&mut self) -> Result<bool, Status> {
        while self.unread.is_empty() {
            let Some(chunk) = self.chunks.next().await else { return Ok(false) };
            self.unread = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
        }
        Ok(true)
    }

    async fn read_bytes(&mut self, length: usize) -> Result<Bytes, Status> {
        if length <= self.unread.len() {
            return Ok(self.unread.split_to(length));
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let has_bytes = if length < MIN_LARGE_REQUEST_SIZE {
                self.fill_unread().await?
            } else {
                timeout(STALL_TIMEOUT, self.fill_unread()).await.map_err(|_| {
                    let message = format!("a request of {length} bytes has stalled for {STALL_TIMEOUT:?}");
                    convert_to_status(create_error(ErrorCode::Unavailable, message))
                })??
            };
            if !has_bytes {
                return Err(Status::internal("the request stream ends within a message"));
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(length - bytes.len())));
        }
        Ok(bytes.into())
    }

    /// Returns the length of the next message, or `None` at the end of the body.
    async fn read_prefix(&mut self) -> Result<Option<usize>, Status> {
        if !self.fill_unread().await? {
            return Ok(None);
        }
        let mut prefix = self.read_bytes(PREFIX_LENGTH).await?;
        match (prefix.get_u8(), prefix.get_u32() as usize) {
            (1.., _) => Err(Status::unimplemented("compressed requests are not supported")),
            (_, length) if length > MAX_REQUEST_SIZE => Err(Status::out_of_range(format!(
                "request size {length} exceeds the limit of {MAX_REQUEST_SIZE} bytes"
            ))),
            (_, length) => Ok(Some(length)),
        }
    }

    async fn read_message<T: Message + Default + 'static>(
        mut self,
        length: usize,
    ) -> Result<(T, Self), Status> {
        let bytes = self.read_bytes(length).await?;
        let message = if length <= MAX_INLINE_DECODE_SIZE {
            T::decode(bytes)
        } else {
            let decoding = tokio::task::spawn_blocking(|| T::decode(bytes));
            decoding.await.map_err(|_| convert_to_status(create_stopping_error()))?
        };
        Ok((message.map_err(|error| Status::internal(error.to_string()))?, self))
    }
}

fn put_prefix(bytes: &mut Vec<u8>, length: usize) {
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
}

/// The messages of a streaming call. A large one waits for its share of `receive_permits`.
pub(crate) fn decode_stream<T: Message + Default + 'static>(
    body: Body,
    receive_permits: Arc<Semaphore>,
) -> impl Stream<Item = Result<T, Status>> {
    stream::try_unfold((BodyReader::new(body), receive_permits), async |(mut reader, permits)| {
        let Some(length) = reader.read_prefix().await? else { return Ok(None) };
        let (message, reader) = if length < MIN_LARGE_REQUEST_SIZE {
            reader.read_message(length).await?
        } else {
            // A task, because a stream whose client stops reading is not polled and would keep its share.
            let permit = permits.clone().acquire_many_owned(length as u32);
            let task = AbortOnDropHandle::new(tokio::spawn(async move {
                let _permit = permit.await;
                reader.read_message(length).await
            }));
            task.await.map_err(|_| convert_to_status(create_stopping_error()))??
        };
        Ok(Some((message, (reader, permits))))
    })
}

/// Middleware that receives the request of a unary call. A large one is refused unless its share is
/// free now: the unread bytes of calls that waited would fill their connection's window.
pub(crate) async fn receive_unary_request(
    State(receive_permits): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    let (mut parts, body) = request.into_parts();
    let receive_body = async {
        let mut reader = BodyReader::new(body);
        let Some(length) = reader.read_prefix().await? else { return Ok(Body::empty()) };
        if length >= MIN_LARGE_REQUEST_SIZE {
            let permit = receive_permits.try_acquire_many_owned(length as u32).map_err(|_| {
                let message = format!(
                    "a request of {length} bytes would exceed the limit of {RECEIVE_LIMIT} bytes being received"
                );
                convert_to_status(create_error(ErrorCode::Overloaded, message))
            })?;
            // The service drops the extensions when it passes the request to the engine.
            parts.extensions.insert(Arc::new(permit));
        }
        let mut prefix = Vec::new();
        put_prefix(&mut prefix, length);
        let chunks = [prefix.into(), reader.read_bytes(length).await?];
        // A response that preceded the end of the request would reset the stream.
        if reader.fill_unread().await? {
            return Err(Status::internal("a unary call has more than one request"));
        }
        Ok::<_, Status>(Body::from_stream(stream::iter(chunks.map(Ok::<_, Infallible>))))
    };
    match receive_body.await {
        Ok(body) => next.run(Request::from_parts(parts, body)).await,
        Err(status) => status.into_http(),
    }
}

/// The response of a streaming call. It ends with the first error, and keeps no buffer while idle.
pub(crate) fn encode_stream<T: Message>(
    messages: impl Stream<Item = Result<T, Status>> + Unpin + Send + 'static,
) -> Response {
    let (mut messages, mut final_status) = (Some(messages), None);
    let poll_frame = move |context: &mut Context<'_>| {
        let mut batch = Vec::new();
        while let Some(stream) = messages.as_mut().filter(|_| batch.len() < SEND_BATCH_SIZE) {
            match stream.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(message))) => {
                    let length = message.encoded_len();
                    batch.reserve((PREFIX_LENGTH + length).max(INITIAL_SEND_CAPACITY));
                    put_prefix(&mut batch, length);
                    message.encode(&mut batch).expect("a vector grows");
                }
                Poll::Ready(end) => {
                    (messages, final_status) = (None, end.and_then(Result::err).or(Some(Status::ok(""))));
                }
                Poll::Pending if batch.is_empty() => return Poll::Pending,
                Poll::Pending => break,
            }
        }
        if !batch.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(Bytes::from(batch)))));
        }
        Poll::Ready(final_status.take().map(|status: Status| {
            let mut trailers = HeaderMap::new();
            status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
        }))
    };
    let mut response = Response::new(Body::new(StreamBody::new(stream::poll_fn(poll_frame))));
    response.headers_mut().insert(CONTENT_TYPE, tonic::metadata::GRPC_CONTENT_TYPE);
    response
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use tonic::Code;

    use super::*;

    async fn decode_in_chunks(bytes: &[u8], chunk_length: usize) -> Vec<Result<String, Code>> {
        let chunks: Vec<_> =
            bytes.chunks(chunk_length).map(|chunk| Ok::<_, Infallible>(chunk.to_vec())).collect();
        let permits = Arc::new(Semaphore::new(RECEIVE_LIMIT));
        let messages = decode_stream(Body::from_stream(stream::iter(chunks)), permits.clone());
        let results = messages.map(|result| result.map_err(|status| status.code())).collect().await;
        assert_eq!(permits.available_permits(), RECEIVE_LIMIT);
        results
    }

    #[tokio::test]
    async fn messages_and_the_final_status_survive_any_division_into_chunks() {
        let messages = [0, 1, MIN_LARGE_REQUEST_SIZE, 0, 300].map(|length| "x".repeat(length));
        let results = messages.clone().map(Ok).into_iter().chain([Err(Status::aborted("end"))]);
        let body = encode_stream(stream::iter(results)).into_body().collect().await.unwrap();
        assert_eq!(Status::from_header_map(body.trailers().unwrap()).unwrap().code(), Code::Aborted);
        let bytes = body.to_bytes();
        for chunk_length in [1, 3, 5, 7, 1000, bytes.len()] {
            assert_eq!(decode_in_chunks(&bytes, chunk_length).await, messages.clone().map(Ok));
        }
    }

    #[tokio::test]
    async fn a_malformed_message_ends_the_stream_after_the_earlier_ones() {
        let cases: [(&[u8], Code); 5] = [
            (&[0, 0], Code::Internal),
            (&[0, 0, 0, 0, 2, 10], Code::Internal),
            (&[0, 0, 0, 0, 1, 0xff], Code::Internal),
            (&[1, 0, 0, 0, 0], Code::Unimplemented),
            (&[0, 0xff, 0xff, 0xff, 0xff], Code::OutOfRange),
        ];
        for (bytes, expected_code) in cases {
            let results = decode_in_chunks(&[&[0; PREFIX_LENGTH], bytes].concat(), 4).await;
            assert_eq!(results, [Ok(String::new()), Err(expected_code)]);
        }
    }
}
