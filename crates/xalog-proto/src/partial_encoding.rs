//! Encodes the bulk of a response where it is read. Concatenated encodings decode as one message with the fields of all.

use prost::{
    DecodeError, Message,
    encoding::{WireType, encode_key, encode_varint},
};

use crate::{CommittedBranch, RowChange, SubscribeResponse};

/// Of both `SubscribeResponse.commits` and `ReadBatchesResponse.batches`.
const BULK_FIELD_NUMBER: u32 = 1;

/// Appends what precedes one commit of a `SubscribeResponse`, or the batches of a `ReadBatchesResponse`.
pub fn put_bulk_field_header(output: &mut Vec<u8>, length: usize) {
    encode_key(BULK_FIELD_NUMBER, WireType::LengthDelimited, output);
    encode_varint(length as u64, output);
}

/// An encoded [`CommittedBranch`] that has only changes.
#[derive(Default)]
pub struct EncodedChanges(Vec<u8>);

impl EncodedChanges {
    pub fn new(changes: Vec<RowChange>) -> Self {
        Self(CommittedBranch { changes, ..CommittedBranch::default() }.encode_to_vec())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// An encoded [`SubscribeResponse`] that has only commits.
#[derive(Default)]
pub struct EncodedCommits(pub Vec<u8>);

impl EncodedCommits {
    /// `first_changes` precede those of `commit`.
    pub fn add_commit(&mut self, first_changes: &EncodedChanges, commit: &CommittedBranch) {
        let length = first_changes.0.len() + commit.encoded_len();
        put_bulk_field_header(&mut self.0, length);
        self.0.reserve(length);
        self.0.extend_from_slice(&first_changes.0);
        commit.encode_raw(&mut self.0);
    }

    pub fn decode_commits(&self) -> Result<Vec<CommittedBranch>, DecodeError> {
        SubscribeResponse::decode(&self.0[..]).map(|response| response.commits)
    }
}
