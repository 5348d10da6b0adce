//! Reads a response's header at once, and leaves a short response for its caller to decode.
//!
//! The caller runs after many other tasks. Fields that were allocated for it on arrival would have left
//! the CPU's cache by then. See `journal/coordinator-cpu.md`.

use prost::{
    DecodeError, Message,
    bytes::{Buf, Bytes},
};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};
use xalog_proto::{ConfirmationToken, MultiplexResponse, Response};

use crate::{ClientError, tuning::MAX_ENCODED_RESPONSE_LENGTH};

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
    pub fn get_error(&self) -> Option<&ClientError> {
        match self {
            Self::Encoded(_) => None,
            Self::Decoded(result) => (**result).as_ref().err(),
        }
    }

    pub fn into_result(self) -> ResponseResult {
        match self {
            Self::Encoded(bytes) => decode_response(&bytes[..]),
            Self::Decoded(result) => *result,
        }
    }
}

/// The node may have executed the request, so its outcome is unknown.
pub(crate) fn create_malformed_response_error(reason: &str) -> ClientError {
    ClientError::Unanswered { endpoint: "at the other end".into(), reason: reason.into() }
}

/// The rows of a scan share `bytes` if it is a [`Bytes`], and are copied one by one from a slice.
pub(crate) fn decode_response(bytes: impl Buf) -> ResponseResult {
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
    #[prost(message, optional, boxed, tag = "16")]
    token: Option<Box<ConfirmationToken>>,
}

pub(crate) struct ReceivedMessage {
    pub request_id: u64,
    pub synced_position: u64,
    /// Set if the response is provisional.
    pub token: Option<Box<ConfirmationToken>>,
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
        let message = ReceivedMessage::from_bytes(buffer.copy_to_bytes(buffer.remaining()));
        message.map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}

impl ReceivedMessage {
    fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        let ResponseHeader { request_id, synced_position, error, token } =
            ResponseHeader::decode(&bytes[..])?;
        let reply = if error.is_some() || bytes.len() > MAX_ENCODED_RESPONSE_LENGTH {
            Reply::Decoded(Box::new(decode_response(bytes)))
        } else {
            Reply::Encoded(bytes)
        };
        Ok(Self { request_id, synced_position, token, reply })
    }
}

#[cfg(test)]
mod tests {
    use xalog_proto::{Error, ErrorCode, ExecuteResponse, KeyValue, OperationResult, ReadResponse};

    use super::*;

    fn receive_response(response: Response) -> Reply {
        let message =
            MultiplexResponse { request_id: 7, response: Some(response), synced_position: 9, token: None };
        let received = ReceivedMessage::from_bytes(message.encode_to_vec().into()).unwrap();
        assert_eq!((received.request_id, received.synced_position), (7, 9));
        received.reply
    }

    #[test]
    fn refusals_and_long_responses_are_decoded_on_arrival() {
        for (token_length, is_encoded) in [(0, true), (100, true), (MAX_ENCODED_RESPONSE_LENGTH, false)] {
            let response = Response::Execute(ExecuteResponse {
                branch_token: vec![1; token_length],
                ..Default::default()
            });
            let reply = receive_response(response.clone());
            assert_eq!(matches!(reply, Reply::Encoded(_)), is_encoded);
            assert_eq!(reply.into_result().unwrap(), response);
        }
        let refusal = Error { code: ErrorCode::LockConflict.into(), ..Default::default() };
        let Reply::Decoded(result) = receive_response(Response::Error(refusal)) else {
            panic!("not decoded")
        };
        assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::LockConflict));
    }

    #[test]
    fn the_rows_of_a_long_response_share_its_buffer() {
        let rows = vec![KeyValue { key: "key".into(), value: vec![1; MAX_ENCODED_RESPONSE_LENGTH].into() }];
        let response =
            Response::Read(ReadResponse { results: vec![OperationResult { rows, ..Default::default() }] });
        let bytes =
            Bytes::from(MultiplexResponse { response: Some(response), ..Default::default() }.encode_to_vec());
        let result = ReceivedMessage::from_bytes(bytes.clone()).unwrap().reply.into_result();
        let Ok(Response::Read(response)) = result else { panic!("expected a ReadResponse, not {result:?}") };
        assert!(bytes.as_ptr_range().contains(&response.results[0].rows[0].value.as_ptr()));
    }

    #[test]
    fn an_empty_or_malformed_response_leaves_the_outcome_unknown() {
        // Request 7 without a response, and with an `ExecuteResponse` that ends within a varint.
        for bytes in [&[8, 7][..], &[8, 7, 18, 1, 0xff]] {
            let received = ReceivedMessage::from_bytes(Bytes::from_static(bytes)).unwrap();
            assert!(received.reply.into_result().unwrap_err().is_outcome_unknown());
        }
        assert!(ReceivedMessage::from_bytes(Bytes::from_static(&[8, 7, 18, 5])).is_err());
    }
}
