//! The messages of `proto/xalog/v1`, and the text form of an XID.

mod application_identity;
mod id_formats;
mod partial_encoding;
mod participant_list;
mod vote_time;
mod xid;

use std::time::Duration;

include!(concat!(env!("OUT_DIR"), "/xalog.v1.rs"));

pub use id_formats::{
    COORDINATOR_FORMAT_ID, IMPORT_FORMAT_ID, LEGACY_COORDINATOR_FORMAT_ID, ORDERED_FORMAT_ID, OutcomeExpiry,
    decode_start_time_ms, find_owner_series, get_series_id_length,
};
pub use multiplex_request::Request;
pub use multiplex_response::Response;
pub use partial_encoding::{EncodedChanges, EncodedCommits, put_bulk_field_header};
pub use participant_list::{
    MAX_VOTER_COUNT, PARTICIPANT_LIST_VERSION, ParseIdError, StoreKey, Voter, decode_participant_list,
    encode_participant_list, list_one_sync_voters, parse_id_prefix,
};
pub use prost::bytes::Bytes;
#[cfg(feature = "grpc")]
pub use tonic_prost::ProstDecoder;
pub use vote_time::VoteTime;
pub use xid::ParseXidError;

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// [`GetStoreInfoResponse::protocol_version`] of this release.
pub const PROTOCOL_VERSION: u32 = 2;
/// The oldest [`GetStoreInfoResponse::protocol_version`] that a client accepts.
pub const MIN_PROTOCOL_VERSION: u32 = 1;
/// The largest encoded request that a node accepts: a 64 MiB branch with its framing.
pub const MAX_REQUEST_SIZE: usize = 72 << 20;
/// For which a node may hold the response to a request with `defers_response`. A client with six requests a second then
/// gets four in five beside another response. Its failure detector starts only after this time, so a longer one would delay
/// the resending of a lost commit beyond an election.
pub const MAX_RESPONSE_DELAY: std::time::Duration = std::time::Duration::from_millis(250);
/// The longest `global_transaction_id` and the longest `branch_qualifier`, as XA specifies.
pub const MAX_XID_PART_LENGTH: usize = 64;
/// The call metadata that pins the store ID, as 32 hexadecimal digits.
pub const STORE_ID_METADATA: &str = "xalog-store-id";
/// The call metadata that names the calling process.
pub const CLIENT_NAME_METADATA: &str = "xalog-client-name-bin";
/// The metadata of an `Admin` response or a `GetLogEnd` request with the newest format of its sender's binary. Absent
/// up to release 0.3.0.
pub const MAX_FORMAT_METADATA: &str = "xalog-max-format";
/// In bytes. A node truncates a longer name.
pub const MAX_CLIENT_NAME_LENGTH: usize = 120;
/// The trailer in which a failed call carries its [`Error`].
pub const ERROR_TRAILER: &str = "xalog-error-bin";

/// The lowest key above all that start with `prefix`, or the empty key if there is none.
pub fn compute_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let Some(index) = prefix.iter().rposition(|&byte| byte != u8::MAX) else { return Vec::new() };
    [&prefix[..index], &[prefix[index] + 1]].concat()
}

/// Ranks [`ContendedKey`]s. A conflict costs its client another attempt, which counts as a wait of 1 ms.
pub fn compute_contention_weight(wait_time_us: u64, conflict_count: u64) -> u64 {
    wait_time_us.saturating_add(conflict_count.saturating_mul(1000))
}

impl Operation {
    pub fn is_write(&self) -> bool {
        use operation::Kind::*;
        match &self.kind {
            Some(Put(_) | Delete(_) | DeleteRange(_) | Add(_) | Increment(_)) => true,
            Some(Update(update)) => update.has_add(),
            Some(Get(_) | Scan(_) | EstimateRange(_) | Check(_)) | None => false,
        }
    }

    /// Whether its result on success is always the default [`OperationResult`].
    pub fn has_empty_result(&self) -> bool {
        use operation::Kind::*;
        match &self.kind {
            Some(Put(_) | Delete(_) | Increment(_) | Update(_) | Check(_)) => true,
            Some(Get(_) | Scan(_) | Add(_) | DeleteRange(_) | EstimateRange(_)) | None => false,
        }
    }

    /// Whether the response may be `CONDITION_FAILED`.
    pub fn may_fail_condition(&self) -> bool {
        use operation::Kind::*;
        match &self.kind {
            Some(Add(_) | Increment(_) | Update(_) | Check(_)) => true,
            Some(Get(get)) => !get.ranges.is_empty(),
            Some(Put(_) | Delete(_) | Scan(_) | DeleteRange(_) | EstimateRange(_)) | None => false,
        }
    }

    /// Whether it works on byte ranges of a value.
    pub fn has_fields(&self) -> bool {
        match &self.kind {
            Some(operation::Kind::Get(get)) => !get.ranges.is_empty(),
            kind => matches!(kind, Some(operation::Kind::Update(_))),
        }
    }

    /// Whether a node of [`GetStoreInfoResponse::protocol_version`] 1 would refuse it, or ignore a part of it.
    pub fn requires_version_2(&self) -> bool {
        use operation::Kind::*;
        match &self.kind {
            Some(DeleteRange(_) | EstimateRange(_)) => true,
            Some(Get(_) | Update(_)) => self.has_fields(),
            Some(Scan(scan)) => scan.keys_only,
            Some(Put(_) | Delete(_) | Add(_) | Increment(_) | Check(_)) | None => false,
        }
    }

    /// Reads no row, and keeps the snapshot from expiring.
    pub fn for_renewal(snapshot_id: u64) -> Self {
        let empty_scan = Scan { start_key: vec![0], end_key: vec![0], snapshot_id, ..Scan::default() };
        Self { kind: Some(operation::Kind::Scan(empty_scan)) }
    }
}

impl Scan {
    /// Narrows the range to the keys that a result with `resume_key` did not cover.
    pub fn apply_resume_key(&mut self, resume_key: Vec<u8>) {
        if self.reverse {
            self.end_key = resume_key;
        } else {
            self.start_key = resume_key;
        }
    }
}

impl KeySelection {
    pub fn from_prefix(prefix: impl Into<Vec<u8>>) -> Self {
        Self { prefix: prefix.into(), ..Self::default() }
    }

    pub fn from_range(start_key: impl Into<Vec<u8>>, end_key: impl Into<Vec<u8>>) -> Self {
        Self { start_key: start_key.into(), end_key: end_key.into(), prefix: Vec::new() }
    }

    /// The `start_key` and `end_key` of a [`Scan`] of the same keys.
    pub fn compute_bounds(&self) -> (Vec<u8>, Vec<u8>) {
        let end_keys = [self.end_key.clone(), compute_prefix_end(&self.prefix)];
        let end_key = end_keys.into_iter().filter(|key| !key.is_empty()).min().unwrap_or_default();
        ((&self.start_key).max(&self.prefix).clone(), end_key)
    }
}

impl GetStoreInfoRequest {
    pub fn list_expected_store_ids(&self) -> impl Iterator<Item = &[u8]> {
        let known_id = self.known_point.as_ref().map(|point| &point.store_id[..]);
        known_id.into_iter().chain(Some(&self.expected_store_id[..]).filter(|id| !id.is_empty()))
    }
}

impl TimelineStatus {
    pub fn get_current_id(&self) -> u64 {
        self.ancestry.last().map_or(0, |timeline| timeline.id)
    }
}

impl RollbackResponse {
    /// Whether the branch has not committed, if the earliest request that could commit it is `request_age` old.
    pub fn proves_rollback(&self, request_age: Duration) -> bool {
        self.retained_age_ms.is_none_or(|age_ms| request_age < Duration::from_millis(age_ms))
    }
}

impl operation::Kind {
    /// `None` for an operation on a range.
    pub fn get_key(&self) -> Option<&[u8]> {
        match self {
            Self::Get(get) => Some(&get.key),
            Self::Put(put) => Some(&put.key),
            Self::Delete(delete) => Some(&delete.key),
            Self::Increment(increment) => Some(&increment.key),
            Self::Update(update) => Some(&update.key),
            Self::Add(add) => Some(&add.key),
            Self::Check(check) => Some(&check.key),
            Self::Scan(_) | Self::DeleteRange(_) | Self::EstimateRange(_) => None,
        }
    }
}

impl Update {
    /// Without an add, the operation only reads.
    pub fn has_add(&self) -> bool {
        self.fields.iter().any(|field| matches!(field.kind, Some(field_operation::Kind::Add(_))))
    }
}

impl Request {
    /// Empty for calls other than `Execute` and `Read`.
    pub fn get_operations(&self) -> &[Operation] {
        match self {
            Self::Execute(request) => &request.operations,
            Self::Read(request) => &request.operations,
            _ => &[],
        }
    }

    /// `None` if the call has no XID, or the field is unset.
    pub fn get_xid(&self) -> Option<&Xid> {
        match self {
            Self::Execute(request) => request.xid.as_ref(),
            Self::Prepare(request) => request.xid.as_ref(),
            Self::Commit(request) => request.xid.as_ref(),
            Self::Rollback(request) => request.xid.as_ref(),
            Self::GetBranch(request) => request.xid.as_ref(),
            Self::Forget(request) => request.xid.as_ref(),
            _ => None,
        }
    }

    pub fn defers_response(&self) -> bool {
        match self {
            Self::Commit(request) => request.defers_response,
            Self::ReleaseOutcomes(request) => request.defers_response,
            _ => false,
        }
    }
}
