//! Identifiers, and their encoding in an XID and in `coordinator_context`.

use std::{fmt, str::FromStr};

use smallvec::SmallVec;
pub(crate) use xalog_proto::{MAX_VOTER_COUNT, PARTICIPANT_LIST_VERSION, decode_participant_list};
use xalog_proto::{ORDERED_FORMAT_ID, Xid, parse_id_prefix};
pub use xalog_proto::{ParseIdError, StoreKey, Voter, encode_participant_list};

/// The `format_id` of every XID that this crate creates. A transaction has its XID before it is known
/// to be one-sync.
pub const FORMAT_ID: i32 = xalog_proto::COORDINATOR_FORMAT_ID;
/// Only under these is a context a participant list.
pub const ONE_SYNC_FORMAT_IDS: [i32; 2] = [FORMAT_ID, ORDERED_FORMAT_ID];
pub(crate) const LEGACY_FORMAT_ID: i32 = xalog_proto::LEGACY_COORDINATOR_FORMAT_ID;
/// Lower IDs have `LEGACY_FORMAT_ID`. No transaction has this one.
const FORMAT_BOUNDARY: TransactionId = TransactionId { epoch: 1 << 63, sequence: 0 };

const CONTEXT_VERSION: u8 = 1;
/// A node stores at most 4 KiB of `coordinator_context`.
pub(crate) const MAX_PARTICIPANT_COUNT: usize = (4096 - 1) / size_of::<StoreKey>();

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
        parse_id_prefix(
            text,
            &[8, 24],
            "a coordinator ID (16 hexadecimal digits) or a global transaction ID (48)",
        )
        .map(Self)
    }
}

/// A transaction of one coordinator. The derived order is the byte order of the encoded ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct TransactionId {
    pub epoch: u64,
    pub sequence: u64,
}

impl TransactionId {
    pub fn get_format_id(self) -> i32 {
        if self < FORMAT_BOUNDARY { LEGACY_FORMAT_ID } else { FORMAT_ID }
    }

    /// Whether a node's `outcome_retention` applies, so that a participant without a record may have committed.
    pub fn can_outcome_expire(self) -> bool {
        self.get_format_id() == LEGACY_FORMAT_ID
    }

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
            format_id: id.get_format_id(),
            global_transaction_id: self.encode_global_id(id),
            branch_qualifier: Vec::new(),
        }
    }

    /// Returns `None` for an XID that this coordinator did not create.
    pub(crate) fn decode_xid(self, xid: &Xid) -> Option<TransactionId> {
        let (&[owner, epoch, sequence], []) = xid.global_transaction_id.as_chunks::<8>() else {
            return None;
        };
        let id = TransactionId { epoch: u64::from_be_bytes(epoch), sequence: u64::from_be_bytes(sequence) };
        (xid.format_id == id.get_format_id() && owner == self.0 && xid.branch_qualifier.is_empty())
            .then_some(id)
    }
}

/// A transaction of an owner without a decision log, such as the Java client.
#[derive(Clone, Copy, Debug)]
pub struct OrderedId {
    pub start_time_unix_ms: u64,
    pub random_bits: u128,
    pub sequence: u64,
}

impl OrderedId {
    pub fn encode_xid(self) -> Xid {
        let (time, sequence) = (self.start_time_unix_ms.to_be_bytes(), self.sequence.to_be_bytes());
        Xid {
            format_id: ORDERED_FORMAT_ID,
            global_transaction_id: [&time[..], &self.random_bits.to_be_bytes(), &sequence].concat(),
            branch_qualifier: Vec::new(),
        }
    }
}

/// Chooses the epoch of a new process.
///
/// A counter would repeat after an old copy of the log is restored, so the epoch is the time. If the
/// clock is behind the log, a random increment separates processes that start from the same copy.
pub(crate) fn choose_epoch(previous_epoch: u64, unix_time_ns: u64, random: u32) -> u64 {
    let clock_epoch = FORMAT_BOUNDARY.epoch | unix_time_ns.max(1);
    if clock_epoch > previous_epoch { clock_epoch } else { previous_epoch + 1 + u64::from(random) }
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
        let previous_epoch = choose_epoch(7, 100, 5);
        assert_eq!(previous_epoch, FORMAT_BOUNDARY.epoch + 100);
        assert_eq!(choose_epoch(previous_epoch, 200, 5), previous_epoch + 100);
        assert_eq!(choose_epoch(previous_epoch, 100, 0), previous_epoch + 1);
        assert_ne!(choose_epoch(previous_epoch, 50, 1), choose_epoch(previous_epoch, 50, 2));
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
    fn participant_list_round_trips_and_fits_the_node_limit() {
        let voters = vec![
            Voter { store: StoreKey([3; 8]), incarnation: u64::MAX, synced_position: u64::MAX };
            MAX_VOTER_COUNT
        ];
        let context = encode_participant_list(voters.iter().copied());
        assert!(context.len() <= 4096 && decode_context(&context).is_none());
        assert_eq!(decode_participant_list(&context), Some(voters));
        for length in [0, 1, 9, 18] {
            assert_eq!(decode_participant_list(&context[..length]), None);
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
