//! The `coordinator_context` of a one-sync transaction, which coordinators write and snapshots read.

use std::{fmt, str::FromStr};

use crate::OutcomeExpiry;

pub const PARTICIPANT_LIST_VERSION: u8 = 2;
/// A store key and two variable-length integers.
const MAX_VOTER_LENGTH: usize = size_of::<StoreKey>() + 2 * 10;
pub const MAX_VOTER_COUNT: usize = (4096 - 1) / MAX_VOTER_LENGTH;

#[derive(Debug, thiserror::Error, PartialEq)]
#[error("{text:?} is not {expected}")]
pub struct ParseIdError {
    text: String,
    expected: &'static str,
}

/// Returns the first 8 bytes of hexadecimal `text`, if it has one of the `byte_counts`.
pub fn parse_id_prefix(
    text: &str,
    byte_counts: &[usize],
    expected: &'static str,
) -> Result<[u8; 8], ParseIdError> {
    let digits = text.trim();
    let bytes = hex::decode(digits.strip_prefix("0x").unwrap_or(digits)).unwrap_or_default();
    let prefix = bytes.first_chunk().copied().filter(|_| byte_counts.contains(&bytes.len()));
    prefix.ok_or_else(|| ParseIdError { text: text.into(), expected })
}

/// The first 8 bytes of a store ID. Names a participant, whatever its endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct StoreKey(pub [u8; 8]);

impl StoreKey {
    pub fn from_store_id(store_id: &[u8; 16]) -> Self {
        Self(std::array::from_fn(|index| store_id[index]))
    }
}

impl fmt::Display for StoreKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for StoreKey {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_id_prefix(text, &[8, 16], "a store ID (32 hexadecimal digits, or the first 16)").map(Self)
    }
}

/// A participant of a one-sync transaction, with a point in its history from before the vote. An old or
/// restored copy of the store can thus tell that it may have lost the vote. Encoded with postcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Voter {
    pub store: StoreKey,
    pub incarnation: u64,
    pub synced_position: u64,
}

pub fn encode_participant_list(voters: impl ExactSizeIterator<Item = Voter>) -> Vec<u8> {
    let mut context = Vec::with_capacity(1 + voters.len() * MAX_VOTER_LENGTH);
    context.push(PARTICIPANT_LIST_VERSION);
    voters.fold(context, |context, voter| {
        postcard::to_extend(&voter, context).expect("encoding into memory cannot fail")
    })
}

pub fn decode_participant_list(context: &[u8]) -> Option<Vec<Voter>> {
    let (mut voters, mut bytes) = (Vec::new(), context.strip_prefix(&[PARTICIPANT_LIST_VERSION])?);
    while voters.is_empty() || !bytes.is_empty() {
        let (voter, remaining_bytes) = postcard::take_from_bytes(bytes).ok()?;
        voters.push(voter);
        bytes = remaining_bytes;
    }
    Some(voters)
}

/// Empty unless the vote is of a one-sync transaction. The context of another manager's `format_id` is opaque.
pub fn list_one_sync_voters(format_id: i32, context: &[u8]) -> Vec<Voter> {
    let has_own_format = OutcomeExpiry::from_format_id(format_id) != OutcomeExpiry::AfterRetention;
    decode_participant_list(context).filter(|_| has_own_format).unwrap_or_default()
}
