//! Reads a response's header at once, and leaves a short response for its caller to decode.
//!
//! The caller runs after many other tasks. Fields that were allocated for it on arrival would have left
//! the CPU's cache by then. See `journal/coordinator-cpu.md`.

use prost::{
    Message,
    bytes::{Buf, Bytes},
};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};
use xalog_proto::{MultiplexResponse, Response};

use crate::ClientError;

/// A longer response is decoded on arrival, which saves a copy.
const MAX_ENCODED_LENGTH: usize = 2 << 10;

pub type ResponseResult = Result<Response, ClientError>;

pub(crate) enum Reply {
    /// A `MultiplexResponse` that is not a refusal.
    Encoded(Bytes),
    Decoded(Box<ResponseResult>),
}

impl From<ClientError> for Reply {
    fn from(error: ClientError) -> Self {
        Self::Decoded(Box::new(Err(error)))
    }
}

impl Reply {
    pub fn into_result(self) -> ResponseResult {
        match self {
            Self::Encoded(bytes) => decode_response(&bytes),
            Self::Decoded(result) => *result,
        }
    }
}

/// The node may have executed the request, so its outcome is unknown.
pub(crate) fn create_malformed_response_error(reason: &str) -> ClientError {
    ClientError::Unanswered { endpoint: "at the other end".into(), reason: reason.into() }
}

pub(crate) fn decode_response(bytes: &[u8]) -> ResponseResult {
    match MultiplexResponse::decode(bytes).map(|message| message.response) {
        Ok(Some(Response::Error(error))) => Err(ClientError::Node(error.into())),
        Ok(Some(response)) => Ok(response),
        Ok(None) => Err(create_malformed_response_error("the response is empty")),
        Err(error) => Err(create_malformed_response_error(&error.to_string())),
    }
}

/// The fields of `MultiplexResponse` that the stream needs.
#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "1")]
    request_id: u64,
    #[prost(uint64, tag = "14")]
    synced_position: u64,
    #[prost(message, optional, tag = "15")]
    error: Option<()>,
}

pub(crate) struct ReceivedMessage {
    pub request_id: u64,
    pub synced_position: u64,
    pub reply: Reply,
}

/// Encodes nothing, because `send_queue` has encoded the requests already.
pub(crate) struct ResponseCodec;

impl Codec for ResponseCodec {
    type Encode = ();
    type Decode = ReceivedMessage;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for ResponseCodec {
    type Item = ();
    type Error = Status;

    fn encode(&mut self, (): (), _: &mut EncodeBuf<'_>) -> Result<(), Status> {
        Ok(())
    }
}

impl Decoder for ResponseCodec {
    type Item = ReceivedMessage;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<ReceivedMessage>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        let ResponseHeader { request_id, synced_position, error } =
            ResponseHeader::decode(&bytes[..]).map_err(|error| Status::internal(error.to_string()))?;
        let reply = if error.is_some() || bytes.len() > MAX_ENCODED_LENGTH {
            Reply::Decoded(Box::new(decode_response(&bytes)))
        } else {
            Reply::Encoded(bytes)
        };
        Ok(Some(ReceivedMessage { request_id, synced_position, reply }))
    }
}
