//! The compact form of an XID.

use std::{cmp::Ordering, fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xalog_proto::{MAX_CLIENT_NAME_LENGTH, MAX_XID_PART_LENGTH, Xid};

use crate::{format::keys::OUTCOME_SPACE, request_error::RequestError};

/// The key space and the format ID.
pub(crate) const PREFIX_LENGTH: usize = 5;
pub(crate) const MAX_BRANCH_ID_LENGTH: usize = PREFIX_LENGTH + 2 * MAX_XID_PART_LENGTH + 1;
const _: () = assert!(size_of::<u64>() + MAX_CLIENT_NAME_LENGTH <= 2 * MAX_XID_PART_LENGTH);

/// An XID, held as the index key of its outcome: the key space, the format ID (big-endian), the
/// global transaction ID, the branch qualifier, and the length of the global transaction ID.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct BranchId(Arc<[u8]>);

impl BranchId {
    pub(crate) fn from_parts(format_id: i32, global_transaction_id: &[u8], branch_qualifier: &[u8]) -> Self {
        let length = [global_transaction_id.len() as u8];
        let parts = [
            &[OUTCOME_SPACE][..],
            &format_id.to_be_bytes(),
            global_transaction_id,
            branch_qualifier,
            &length,
        ];
        // A release bound may be one byte longer than an ID.
        let (mut bytes, mut length) = ([0; MAX_BRANCH_ID_LENGTH + 1], 0);
        for part in parts {
            bytes[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        Self(bytes[..length].into())
    }

    pub(crate) fn from_request(xid: Option<&Xid>) -> Result<Self, RequestError> {
        let xid = xid.ok_or_else(|| RequestError::from_invalid_argument("xid is missing"))?;
        if xid.format_id == -1 {
            return Err(RequestError::from_invalid_argument("format_id is -1, which is the null XID"));
        }
        if xid.global_transaction_id.is_empty() {
            return Err(RequestError::from_invalid_argument(
                "global_transaction_id is empty; it needs 1 to 64 bytes",
            ));
        }
        RequestError::check_limit(
            "global_transaction_id length",
            xid.global_transaction_id.len(),
            MAX_XID_PART_LENGTH,
        )?;
        RequestError::check_limit(
            "branch_qualifier length",
            xid.branch_qualifier.len(),
            MAX_XID_PART_LENGTH,
        )?;
        Ok(Self::from_parts(xid.format_id, &xid.global_transaction_id, &xid.branch_qualifier))
    }

    /// The lock owner of a read outside any branch. No request can name it: it is a null XID.
    pub(crate) fn from_read_number(number: u64) -> Self {
        Self::from_reader(number, "")
    }

    /// [`Self::from_read_number`]. No table lists reads, so the owner itself holds the name of its client.
    pub(crate) fn from_reader(number: u64, client_name: &str) -> Self {
        Self::from_parts(
            -1,
            &number.to_be_bytes(),
            &client_name.as_bytes()[..client_name.len().min(MAX_CLIENT_NAME_LENGTH)],
        )
    }

    pub(crate) fn get_reader_name(&self) -> Option<Arc<str>> {
        str::from_utf8(self.get_qualifier()).ok().filter(|name| !name.is_empty()).map(Arc::from)
    }

    pub(crate) fn is_branch(&self) -> bool {
        self.0[1..PREFIX_LENGTH] != (-1i32).to_be_bytes()
    }

    /// Returns `None` unless `key` is the result of [`Self::as_key`].
    pub(crate) fn from_key(key: &[u8]) -> Option<Self> {
        get_transaction_key(key).map(|_| Self(key.into()))
    }

    pub(crate) fn as_key(&self) -> &[u8] {
        &self.0
    }

    /// The prefix that all branches of one global transaction share. Its byte order is the order of
    /// `ReleaseOutcomes` ranges.
    pub(crate) fn get_transaction_key(&self) -> &[u8] {
        &self.0[..PREFIX_LENGTH + usize::from(self.0[self.0.len() - 1])]
    }

    fn get_qualifier(&self) -> &[u8] {
        &self.0[self.get_transaction_key().len()..self.0.len() - 1]
    }

    pub(crate) fn get_format_id(&self) -> i32 {
        get_format_id(&self.0)
    }

    pub(crate) fn get_global_id(&self) -> &[u8] {
        &self.get_transaction_key()[PREFIX_LENGTH..]
    }

    pub fn to_xid(&self) -> Xid {
        Xid {
            format_id: self.get_format_id(),
            global_transaction_id: self.get_global_id().to_vec(),
            branch_qualifier: self.get_qualifier().to_vec(),
        }
    }
}

/// `key` is that of an outcome.
pub(crate) fn get_format_id(key: &[u8]) -> i32 {
    i32::from_be_bytes(key[1..PREFIX_LENGTH].try_into().expect("the slice has 4 bytes"))
}

/// [`BranchId::get_transaction_key`] for any index key. Returns `None` outside the outcome space.
pub(crate) fn get_transaction_key(key: &[u8]) -> Option<&[u8]> {
    let (length, content) = key.split_last().filter(|_| key[0] == OUTCOME_SPACE)?;
    content.get(..PREFIX_LENGTH + usize::from(*length))
}

/// By format ID, then global transaction ID, then branch qualifier.
impl Ord for BranchId {
    fn cmp(&self, other: &Self) -> Ordering {
        let transaction_order = self.get_transaction_key().cmp(other.get_transaction_key());
        transaction_order.then_with(|| self.get_qualifier().cmp(other.get_qualifier()))
    }
}

impl PartialOrd for BranchId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_xid().fmt(formatter)
    }
}

impl fmt::Debug for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for BranchId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for BranchId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_key(<&[u8]>::deserialize(deserializer)?).ok_or_else(|| de::Error::custom("malformed XID"))
    }
}
