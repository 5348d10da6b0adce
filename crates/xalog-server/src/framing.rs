//! The length-prefixed messages of a gRPC call.
//!
//! tonic's own framing allocates for every request that is announced, and keeps a stream's largest
//! buffers for as long as the stream lives. Neither is bounded across connections.

use std::{
    future::ready,
    iter,
    task::{Context, Poll},
};

use axum::{
    body::{Body, BodyDataStream},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::Response,
};
use futures::{Stream, StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use prost::{
    Message,
    bytes::{Buf, BufMut, Bytes},
};
use tokio::time::timeout;
use tonic::{Status, Streaming};
use xalog_proto::{ErrorCode, MAX_REQUEST_SIZE, ProstDecoder};

use crate::{
    status_code::{convert_to_status, create_error},
    tuning::{INITIAL_SEND_CAPACITY, MIN_LARGE_REQUEST_SIZE, SEND_BATCH_SIZE, STALL_TIMEOUT},
};

/// A compression flag and a big-endian length.
pub(crate) const PREFIX_LENGTH: usize = 5;

pub(crate) struct BodyReader {
    chunks: BodyDataStream,
    unread: Bytes,
}

impl BodyReader {
    pub fn new(body: Body) -> Self {
        Self { chunks: body.into_data_stream(), unread: Bytes::new() }
    }

    /// Returns false at the end of the body.
    pub async fn fill_unread(&mut self) -> Result<bool, Status> {
        while self.unread.is_empty() {
            let Some(chunk) = self.chunks.next().await else { return Ok(false) };
            self.unread = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
        }
        Ok(true)
    }

    pub async fn read_bytes(&mut self, length: usize) -> Result<Bytes, Status> {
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
                return Err(create_truncation_error());
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(length - bytes.len())));
        }
        Ok(bytes.into())
    }

    /// Returns the length of the next message, or `None` at the end of the body.
    pub async fn read_prefix(&mut self) -> Result<Option<usize>, Status> {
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

    /// Discards `length` bytes as they arrive.
    pub async fn skip_bytes(&mut self, mut length: usize) -> Result<(), Status> {
        while length > 0 {
            if !self.fill_unread().await? {
                return Err(create_truncation_error());
            }
            length -= self.unread.split_to(self.unread.len().min(length)).len();
        }
        Ok(())
    }
}

fn create_truncation_error() -> Status {
    Status::internal("the request stream ends within a message")
}

pub(crate) fn put_prefix(bytes: &mut Vec<u8>, length: usize) {
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
}

/// The response of a streaming call. It ends with the first error, and keeps no buffer while idle.
/// `convert_batch` turns each batch of encoded messages into the bytes that the transport gets.
pub(crate) fn encode_stream<T: Message>(
    messages: impl Stream<Item = Result<T, Status>> + Unpin + Send + 'static,
    convert_batch: impl Fn(Vec<u8>) -> Bytes + Send + 'static,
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
            return Poll::Ready(Some(Ok(Frame::data(convert_batch(batch)))));
        }
        Poll::Ready(final_status.take().map(create_trailers))
    };
    create_response(stream::poll_fn(poll_frame))
}

/// The only message of a call, within tonic's default limit of size.
pub(crate) async fn decode_request<T: Message + Default + 'static>(body: Body) -> Result<T, Status> {
    let message = Streaming::new_request(ProstDecoder::<T>::default(), body, None, None).message().await?;
    message.ok_or_else(create_truncation_error)
}

/// The response of a call whose messages are each encoded already, in parts that are not copied. It ends with the first
/// error.
pub(crate) fn send_encoded_messages(
    messages: impl Stream<Item = Result<Vec<Vec<u8>>, Status>> + Send + 'static,
) -> Response {
    send_framed_chunks(messages.flat_map(|message| {
        stream::iter(match message {
            Ok(parts) => {
                let mut prefix = Vec::new();
                put_prefix(&mut prefix, parts.iter().map(Vec::len).sum());
                let parts = iter::once(prefix).chain(parts).filter(|part| !part.is_empty());
                parts.map(|part| Ok(part.into())).collect()
            }
            Err(status) => vec![Err(status)],
        })
    }))
}

/// Like [`send_encoded_messages`], for `chunks` that include the messages' prefixes.
pub(crate) fn send_framed_chunks(
    chunks: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response {
    let chunks = chunks.chain(stream::once(ready(Err(Status::ok("")))));
    create_response(chunks.map(|chunk| chunk.map(Frame::data).or_else(create_trailers)))
}

fn create_trailers(status: Status) -> Result<Frame<Bytes>, Status> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
}

/// The transport reads no frame after the trailers.
fn create_response(frames: impl Stream<Item = Result<Frame<Bytes>, Status>> + Send + 'static) -> Response {
    let mut response = Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, tonic::metadata::GRPC_CONTENT_TYPE);
    response
}
