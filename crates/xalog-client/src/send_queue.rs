//! Requests that no stream has taken yet, as length-prefixed gRPC messages.
//!
//! A request is encoded by its caller, while its fields are still in the CPU's cache.

use std::{collections::VecDeque, iter};

use prost::encoding::{decode_varint, uint64};
use xalog_proto::Request;

use crate::tuning::{FULL_CHUNK_LENGTH, MIN_CHUNK_CAPACITY};

/// A compression flag and a big-endian length.
const PREFIX_LENGTH: usize = 5;
/// The field number of `MultiplexRequest.request_id`. Its key takes one byte.
const REQUEST_ID_FIELD: u32 = 1;
/// The most that `request_id` adds to the size of a `Request`.
pub(crate) const MAX_REQUEST_ID_SIZE: usize = 11;

/// Ordered by request ID. Each chunk holds one or more whole messages.
#[derive(Default)]
pub(crate) struct SendQueue {
    chunks: VecDeque<Vec<u8>>,
    /// The next chunk is probably about as long, and growing it would copy it.
    last_chunk_length: usize,
}

/// Appends a `MultiplexRequest` with its prefix. `request_id` comes first, even if it is 0.
pub(crate) fn encode_message(chunk: &mut Vec<u8>, request_id: u64, request: &Request) {
    let start = chunk.len();
    chunk.extend([0; PREFIX_LENGTH]);
    uint64::encode(REQUEST_ID_FIELD, &request_id, chunk);
    request.encode(chunk);
    let length = (chunk.len() - start - PREFIX_LENGTH) as u32;
    chunk[start + 1..start + PREFIX_LENGTH].copy_from_slice(&length.to_be_bytes());
}

/// Yields each message with its request ID.
fn split_messages(mut chunk: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    iter::from_fn(move || {
        let ([_, length @ ..], mut body) = chunk.split_first_chunk::<PREFIX_LENGTH>()?;
        body = &body[1..];
        let request_id = decode_varint(&mut body).expect("encode_message wrote request_id");
        Some((request_id, chunk.split_off(..PREFIX_LENGTH + u32::from_be_bytes(*length) as usize)?))
    })
}

impl SendQueue {
    /// `request_size` is `request.encoded_len()`.
    pub fn push_request(&mut self, request_id: u64, request: &Request, request_size: usize) {
        let message_size = PREFIX_LENGTH + MAX_REQUEST_ID_SIZE + request_size;
        if self.chunks.back().is_none_or(|chunk| chunk.len() >= FULL_CHUNK_LENGTH) {
            let expected_length = (2 * self.last_chunk_length).min(FULL_CHUNK_LENGTH) + MIN_CHUNK_CAPACITY;
            self.chunks.push_back(Vec::with_capacity(message_size.max(expected_length)));
        }
        let chunk = self.chunks.back_mut().expect("a chunk exists or was just added");
        chunk.reserve(message_size);
        encode_message(chunk, request_id, request);
    }

    pub fn pop_chunk(&mut self) -> Option<Vec<u8>> {
        self.chunks.pop_front().inspect(|chunk| self.last_chunk_length = chunk.len())
    }

    pub fn has_full_chunk(&self) -> bool {
        self.chunks.front().is_some_and(|chunk| chunk.len() >= FULL_CHUNK_LENGTH) || self.chunks.len() > 1
    }

    pub fn get_first_request_id(&self) -> Option<u64> {
        Some(split_messages(self.chunks.front()?).next()?.0)
    }

    pub fn retain_requests(&mut self, should_retain: impl Fn(u64) -> bool) {
        self.chunks.retain_mut(|chunk| {
            if !split_messages(chunk).all(|(request_id, _)| should_retain(request_id)) {
                let retained = split_messages(chunk).filter(|(request_id, _)| should_retain(*request_id));
                *chunk = retained.map(|(_, message)| message).collect::<Vec<_>>().concat();
            }
            !chunk.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use xalog_proto::{MultiplexRequest, RecoverRequest};

    use super::*;

    fn create_request(request_id: u64) -> Request {
        let length = [0, 1, 200, FULL_CHUNK_LENGTH, 9000][request_id as usize % 5];
        Request::Recover(RecoverRequest { page_size: 0, page_token: vec![7; length], filter: None })
    }

    #[test]
    fn retained_requests_leave_in_order_as_protobuf_messages() {
        let request_ids = (120..140).chain([u64::MAX]);
        let should_retain = |request_id: u64| request_id > 125 && request_id % 4 != 1;
        let mut queue = SendQueue::default();
        for request_id in request_ids.clone() {
            let request = create_request(request_id);
            queue.push_request(request_id, &request, request.encoded_len());
        }
        queue.retain_requests(should_retain);
        assert_eq!(queue.get_first_request_id(), Some(126));
        let encode_expected = |request_id| {
            let body =
                MultiplexRequest { request_id, request: Some(create_request(request_id)) }.encode_to_vec();
            [&[0][..], &(body.len() as u32).to_be_bytes(), &body].concat()
        };
        let expected: Vec<u8> =
            request_ids.filter(|id| should_retain(*id)).flat_map(encode_expected).collect();
        assert_eq!(iter::from_fn(|| queue.pop_chunk()).flatten().collect::<Vec<_>>(), expected);
        assert_eq!(queue.get_first_request_id(), None);
    }
}
