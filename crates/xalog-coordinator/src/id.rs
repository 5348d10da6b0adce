//! Identifiers, and their encoding in an XID and in `coordinator_context`.

use std::{fmt, str::FromStr};

use smallvec::SmallVec;
use xalog_proto::Xid;

/// The `format_id` of every XID that this crate creates: `xalg` in ASCII.
pub const FORMAT_ID: i32 = i32::from_be_bytes(*b"xalg");

const CONTEXT_VERSION: u8 = 1;
/// A node stores at most 4 KiB of `coordinator_context`.
pub(crate) const MAX_PARTICIPANT_COUNT: usize = (4096 - 1) / size_of::<StoreKey>();

#[derive(Debug, thiserror::Error, PartialEq)]
#[error("{text:?} is not {expected}")]
pub struct ParseIdError {
    text: String,
    expected: &'static str,
}

/// Names one decision log, and starts every global transaction ID that it creates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CoordinatorId(pub(crate) [u8; 8]);

impl fmt::Display for CoordinatorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for CoordinatorId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode_prefix(text, &[8, 24]).map(Self).ok_or_else(|| ParseIdError {
            text: text.into(),
            expected: "a coordinator ID (16 hexadecimal digits) or a global transaction ID (48)",
        })
    }
}

/// The first 8 bytes of a store ID. Names a participant, whatever its endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct StoreKey(pub(crate) [u8; 8]);

impl StoreKey {
    pub(crate) fn from_store_id(store_id: &[u8; 16]) -> Self {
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
        decode_prefix(text, &[8, 16]).map(Self).ok_or_else(|| ParseIdError {
            text: text.into(),
            expected: "a store ID (32 hexadecimal digits, or the first 16)",
        })
    }
}

/// Returns the first 8 bytes of hexadecimal `text`, if it has one of the `byte_counts`.
fn decode_prefix(text: &str, byte_counts: &[usize]) -> Option<[u8; 8]> {
    let text = text.trim();
    let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(text)).ok()?;
    bytes.first_chunk().copied().filter(|_| byte_counts.contains(&bytes.len()))
}

/// A transaction of one coordinator. The derived order is the byte order of the encoded ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct TransactionId {
    pub epoch: u64,
    pub sequence: u64,
}

impl TransactionId {
    pub fn get_successor(self) -> Self {
        // Saturates because a node may list any XID, including one that no coordinator created.
        Self { sequence: self.sequence.saturating_add(1), ..self }
    }
}

impl CoordinatorId {
    pub(crate) fn encode_global_id(self, id: TransactionId) -> Vec<u8> {
        [self.0, id.epoch.to_be_bytes(), id.sequence.to_be_bytes()].as_flattened().to_vec()
    }

    /// A transaction has at most one branch on a node, so the branch qualifier is empty.
    pub(crate) fn encode_xid(self, id: TransactionId) -> Xid {
        Xid {
            format_id: FORMAT_ID,
            global_transaction_id: self.encode_global_id(id),
            branch_qualifier: Vec::new(),
        }
    }

    /// Returns `None` for an XID that this coordinator did not create.
    pub(crate) fn decode_xid(self, xid: &Xid) -> Option<TransactionId> {
        let (&[owner, epoch, sequence], []) = xid.global_transaction_id.as_chunks::<8>() else {
            return None;
        };
        (xid.format_id == FORMAT_ID && owner == self.0 && xid.branch_qualifier.is_empty()).then(|| {
            TransactionId { epoch: u64::from_be_bytes(epoch), sequence: u64::from_be_bytes(sequence) }
        })
    }
}

/// Chooses the epoch of a new process.
///
/// A counter would repeat after an old copy of the log is restored, so the epoch is the time. If the
/// clock is behind the log, a random increment separates processes that start from the same copy.
pub(crate) fn choose_epoch(previous_epoch: u64, unix_time_ns: u64, random: u32) -> u64 {
    if unix_time_ns > previous_epoch { unix_time_ns } else { previous_epoch + 1 + u64::from(random) }
}

pub(crate) fn encode_context(stores: impl ExactSizeIterator<Item = StoreKey>) -> Vec<u8> {
    let mut context = Vec::with_capacity(1 + stores.len() * size_of::<StoreKey>());
    context.push(CONTEXT_VERSION);
    stores.for_each(|store| context.extend_from_slice(&store.0));
    context
}

pub(crate) fn decode_context(context: &[u8]) -> Option<SmallVec<[StoreKey; 4]>> {
    let (keys, remainder) = context.strip_prefix(&[CONTEXT_VERSION])?.as_chunks::<8>();
    remainder.is_empty().then(|| keys.iter().copied().map(StoreKey).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: CoordinatorId = CoordinatorId([1; 8]);

    #[test]
    fn encoded_ids_sort_by_epoch_then_sequence() {
        let ids = [(1, 255), (1, 256), (1, u64::MAX), (2, 0), (256, 0)];
        let encoded = ids.map(|(epoch, sequence)| OWNER.encode_global_id(TransactionId { epoch, sequence }));
        assert!(encoded.is_sorted_by(|left, right| left < right));
    }

    #[test]
    fn only_own_xids_are_decoded() {
        let id = TransactionId { epoch: 7, sequence: 9 };
        let xid = OWNER.encode_xid(id);
        assert_eq!(OWNER.decode_xid(&xid), Some(id));
        assert_eq!(CoordinatorId([2; 8]).decode_xid(&xid), None);
        assert_eq!(OWNER.decode_xid(&Xid { format_id: 1, ..xid.clone() }), None);
        assert_eq!(OWNER.decode_xid(&Xid { branch_qualifier: vec![0], ..xid.clone() }), None);
        assert_eq!(OWNER.decode_xid(&Xid { global_transaction_id: vec![1; 25], ..xid }), None);
    }

    #[test]
    fn epoch_exceeds_the_previous_one_when_the_clock_is_behind() {
        assert_eq!(choose_epoch(100, 200, 5), 200);
        assert_eq!(choose_epoch(100, 100, 0), 101);
        assert_ne!(choose_epoch(100, 50, 1), choose_epoch(100, 50, 2));
    }

    #[test]
    fn context_round_trips_and_fits_the_node_limit() {
        let stores = [StoreKey([3; 8]), StoreKey([4; 8])];
        assert_eq!(decode_context(&encode_context(stores.into_iter())).unwrap()[..], stores);
        assert!(encode_context(std::iter::repeat_n(stores[0], MAX_PARTICIPANT_COUNT)).len() <= 4096);
        for malformed in [&[][..], &[2], &[1, 0]] {
            assert_eq!(decode_context(malformed), None);
        }
    }

    #[test]
    fn ids_parse_in_every_form_that_is_printed() {
        assert_eq!(" 0101010101010101\n".parse(), Ok(OWNER));
        assert_eq!(format!("0x{}", "01".repeat(24)).parse(), Ok(OWNER));
        assert_eq!("AB".repeat(16).parse(), Ok(StoreKey([0xab; 8])));
        assert!("abab".parse::<StoreKey>().unwrap_err().to_string().contains("32 hexadecimal digits"));
    }
}
