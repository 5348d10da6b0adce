//! What log records hold. `docs/log-format.md` describes the encoding.
//!
//! A record's metadata is a [`LogRecord`]. Its payload is the values that the metadata lists, in
//! order, each as a CRC-32C of the key and the value, which the log binds to its position, followed by the value.
//! The order of fields and variants is part of the format.

use std::{num::NonZeroU32, sync::Arc};

use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize, Serializer};
use xalog_access::Subject;
use xalog_index::{Entry, Key, Value};
use xalog_log::{LargePayload, Location, LogError, Record, RecordBuffer, SegmentId};
use xalog_proto::{BranchState, TransactionBranch};

use crate::{format::branch_id::BranchId, locks::escrow::COUNTER_LENGTH};
pub use crate::{
    format::keys::{KeyRange, ROW_SPACE},
    locks::{
        escrow::{CommittedValue, Reservation, ReservedAdd},
        fields::Field,
    },
};

pub const VALUE_CHECKSUM_SIZE: u32 = 4;
/// An upper bound for the decompressed size of one [`LogRecord::Decisions`].
const MAX_DECISIONS_LENGTH: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum LogRecord {
    Prepare(Arc<PrepareRecord>),
    /// Takes effect at once. A commit has a decision, and writes only the rows that it adds to. A one-phase commit and a
    /// heuristic decision have other writes too. `Forget` has one write only.
    Update {
        decision: Option<Decision>,
        writes: Vec<LockedKey>,
    },
    /// Bounds are transaction keys; see [`BranchId`].
    Release(KeyRange),
    /// Committed values and tombstones that the cleaner copied out of their records.
    Rows(Vec<RelocatedRow>),
    /// Decisions that the cleaner copied; see [`pack_decisions`].
    Decisions(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The last record of a sealed segment.
    Summary(SegmentSummary),
    LiveList(LiveList),
}

/// Everything that a prepared branch needs after a restart, except the bytes of its values.
#[derive(Debug, Serialize, Deserialize)]
pub struct PrepareRecord {
    pub id: BranchId,
    pub time_unix_ms: i64,
    #[serde(with = "serde_bytes")]
    pub coordinator_context: Vec<u8>,
    pub keys: Vec<LockedKey>,
    pub ranges: Vec<KeyRange>,
    /// This and `owner` follow the record's other metadata, where formats 1 to 3 have nothing or zeros.
    #[serde(skip)]
    pub client_name: Option<Arc<str>>,
    /// Under access rules, the subject that has started the branch. Release 0.3.0 omits it in a series of XIDs.
    #[serde(skip)]
    pub owner: Option<Arc<Subject>>,
}

/// The encoded length of a vote's `client_name` and `owner`, without their prefixes.
pub(crate) fn measure_origin(client_name: Option<&str>, owner: Option<&Arc<Subject>>) -> usize {
    let owner_length = owner.map_or(0, |owner| serialized_size(owner).expect("measuring cannot fail"));
    client_name.map_or(0, str::len) + owner_length
}

impl PrepareRecord {
    /// Empty if the client gave none.
    pub fn get_client_name(&self) -> &str {
        self.client_name.as_deref().unwrap_or_default()
    }

    /// For a `vote` that was just decoded.
    pub(crate) fn set_origin(vote: &mut Arc<Self>, name: &str, owner: Option<Arc<Subject>>) {
        let vote = Arc::get_mut(vote).expect("the vote is not shared yet");
        (vote.client_name, vote.owner) = ((!name.is_empty()).then(|| name.into()), owner);
    }

    /// Of the coordinator context and the origin.
    pub(crate) fn get_text_length(&self) -> usize {
        self.coordinator_context.len() + measure_origin(self.client_name.as_deref(), self.owner.as_ref())
    }

    pub fn list_increments(&self) -> impl Iterator<Item = (&Key, &PreparedIncrement)> {
        self.keys.iter().filter_map(|LockedKey { key, access }| match access {
            Access::Increment(increment) => Some((key, &**increment)),
            _ => None,
        })
    }

    /// Those of counters too.
    pub fn list_adds(&self) -> impl Iterator<Item = (&Key, ReservedAdd)> {
        self.keys.iter().flat_map(|LockedKey { key, access }| access.list_adds().map(move |add| (key, add)))
    }

    /// The keys that a commit writes in its own record, each with the length of its value.
    pub(crate) fn list_merged_rows(&self) -> impl Iterator<Item = (&LockedKey, u32)> {
        self.keys.iter().filter_map(|locked| Some((locked, locked.access.get_merged_length()?)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LockedKey {
    pub key: Key,
    pub access: Access,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Access {
    Shared,
    Exclusive,
    Put {
        length: u32,
        replaced: Option<ReplacedValue>,
    },
    Delete {
        replaced: Option<ReplacedValue>,
    },
    /// Only in a prepare record.
    Increment(Box<PreparedIncrement>),
    /// The put that commits increments. It repeats its payload, which a replay cannot rely on.
    Counter {
        value: i64,
        replaced: Option<ReplacedValue>,
    },
    /// The put that commits increments or adds to a damaged value. Its payload has an invalid checksum, so reads
    /// fail even if the replaced value, which lacks the increments, becomes readable again.
    DamagedCounter {
        replaced: Option<ReplacedValue>,
    },
    /// Only in a prepare record, since format 6.
    Fields(Box<PreparedFields>),
    /// The put that commits adds to fields, since format 6. Its payload is the whole value.
    MergedRow {
        length: u32,
        replaced: Option<ReplacedValue>,
    },
}

impl Access {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Shared => "shared",
            Self::Exclusive => "exclusive",
            Self::Put { .. }
            | Self::Counter { .. }
            | Self::DamagedCounter { .. }
            | Self::MergedRow { .. } => "put",
            Self::Fields(_) => "fields",
            Self::Delete { .. } => "delete",
            Self::Increment(_) => "increment",
        }
    }

    /// Whether a commit gives the key a new version.
    pub fn is_write(&self) -> bool {
        self.get_stored_row().is_some() || self.get_merged_length().is_some()
    }

    /// What a commit adds to the value as it is then.
    pub fn list_adds(&self) -> impl Iterator<Item = ReservedAdd> {
        let (increment, adds) = match self {
            Self::Increment(increment) => {
                (Some(ReservedAdd { offset: 0, reservation: increment.reservation }), &[][..])
            }
            Self::Fields(fields) => (None, &fields.adds[..]),
            _ => (None, &[][..]),
        };
        increment.into_iter().chain(adds.iter().copied())
    }

    /// The length of the value that results from [`Self::list_adds`], unless that is empty.
    pub(crate) fn get_merged_length(&self) -> Option<u32> {
        match self {
            Self::Increment(_) => Some(COUNTER_LENGTH),
            Self::Fields(fields) if !fields.adds.is_empty() => Some(fields.value_length),
            _ => None,
        }
    }

    /// The fields that a prepared branch locks. Empty if it locks the whole row.
    pub fn get_fields(&self) -> &[Field] {
        match self {
            Self::Increment(_) => &[Field::COUNTER],
            Self::Fields(fields) => &fields.locks,
            _ => &[],
        }
    }

    /// For a row that this record stores: the length of its value, unless it is a tombstone, and what it replaces.
    pub fn get_stored_row(&self) -> Option<(Option<u32>, Option<ReplacedValue>)> {
        match *self {
            Self::Shared | Self::Exclusive | Self::Increment(_) | Self::Fields(_) => None,
            Self::Put { length, replaced } | Self::MergedRow { length, replaced } => {
                Some((Some(length), replaced))
            }
            Self::Counter { replaced, .. } | Self::DamagedCounter { replaced } => {
                Some((Some(COUNTER_LENGTH), replaced))
            }
            Self::Delete { replaced } => Some((None, replaced)),
        }
    }

    pub(crate) fn get_value_length(&self) -> Option<u32> {
        self.get_stored_row()?.0
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PreparedIncrement {
    pub reservation: Reservation,
    /// As of the prepare record's position in the log.
    pub committed: CommittedValue,
}

/// Unlike [`PreparedIncrement`], it has no copy of the value, which would double the bytes that an update logs. After a
/// restart, the next update or commit reads the row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreparedFields {
    pub locks: Vec<Field>,
    /// One for each of `locks` that is an add.
    pub adds: Vec<ReservedAdd>,
    /// 0 without an add.
    pub value_length: u32,
}

/// The value that a write makes dead. It lets a replay update segment utilization without reading
/// the index. The cleaner may have moved the value by the time of the commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplacedValue {
    pub segment: SegmentId,
    pub length: u32,
    /// Not logged. The cleaner relies on every write of a row to name it; see [`crate::state::liveness`].
    #[serde(skip)]
    pub offset: Option<NonZeroU32>,
}

impl ReplacedValue {
    pub(crate) fn from_value(value: Value) -> Option<Self> {
        let Value::Location { segment, offset, length } = value else { return None };
        Some(Self { segment: SegmentId(segment), length, offset: offset.try_into().ok() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    RolledBack,
    /// The rollback was the first that the node heard of the XID.
    RolledBackUnknown,
    ReadOnly,
    /// An operator's decisions. They say nothing about the other branches, even after `Forget`.
    HeuristicCommit,
    HeuristicRollback,
    /// The branch has voted under another XID.
    Renamed,
}

impl Outcome {
    /// Indexed by `outcome as u8`.
    pub(crate) const ALL: [Self; 7] = [
        Self::Committed,
        Self::RolledBack,
        Self::RolledBackUnknown,
        Self::ReadOnly,
        Self::HeuristicCommit,
        Self::HeuristicRollback,
        Self::Renamed,
    ];

    pub(crate) fn from_kind(kind: u8) -> Option<Self> {
        Self::ALL.get(usize::from(kind)).copied()
    }

    pub fn is_committed(self) -> bool {
        self.to_state() == BranchState::Committed
    }

    pub(crate) fn is_heuristic(self) -> bool {
        matches!(self, Self::HeuristicCommit | Self::HeuristicRollback)
    }

    pub fn to_state(self) -> BranchState {
        match self {
            Self::Committed | Self::HeuristicCommit => BranchState::Committed,
            Self::RolledBack | Self::RolledBackUnknown | Self::HeuristicRollback => BranchState::RolledBack,
            Self::ReadOnly => BranchState::ReadOnly,
            Self::Renamed => BranchState::Renamed,
        }
    }

    /// The result has no XID.
    pub fn to_branch(self) -> TransactionBranch {
        TransactionBranch {
            state: self.to_state().into(),
            is_heuristic: self.is_heuristic(),
            was_unknown: self == Self::RolledBackUnknown,
            ..Default::default()
        }
    }

    pub(crate) fn describe(self) -> &'static str {
        match self {
            Self::Committed | Self::HeuristicCommit => "was committed",
            Self::RolledBack | Self::RolledBackUnknown | Self::HeuristicRollback => "was rolled back",
            Self::ReadOnly => "voted read-only",
            Self::Renamed => "voted under a new XID",
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "(BranchId, u32, u32, Option<u64>)")]
pub struct Decision {
    pub id: BranchId,
    pub outcome: Outcome,
    pub time_unix_s: u32,
    /// The prepare record that this decides. `None` if there was none, or no copy of it is left.
    pub prepare_sequence: Option<u64>,
    /// See [`crate::xa::outcome_owners`]. 0 is none. It is encoded in the bits above those of `outcome`.
    pub owner_number: u32,
}

const OUTCOME_BIT_COUNT: u32 = 4;
pub(crate) const MAX_OWNER_NUMBER: u32 = u32::MAX >> OUTCOME_BIT_COUNT;

impl Serialize for Decision {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let code = self.owner_number << OUTCOME_BIT_COUNT | self.outcome as u32;
        (&self.id, code, self.time_unix_s, self.prepare_sequence).serialize(serializer)
    }
}

impl TryFrom<(BranchId, u32, u32, Option<u64>)> for Decision {
    type Error = &'static str;

    fn try_from(
        (id, code, time_unix_s, prepare_sequence): (BranchId, u32, u32, Option<u64>),
    ) -> Result<Self, Self::Error> {
        let outcome = Outcome::from_kind((code % (1 << OUTCOME_BIT_COUNT)) as u8).ok_or("unknown outcome")?;
        Ok(Self { id, outcome, time_unix_s, prepare_sequence, owner_number: code >> OUTCOME_BIT_COUNT })
    }
}

impl Decision {
    /// For [`SegmentSummary::outcome_sample`], which every checkpoint repeats. No release names a branch qualifier.
    pub(crate) fn to_sample(&self) -> Self {
        let id = BranchId::from_parts(self.id.get_format_id(), self.id.get_global_id(), &[]);
        Self { id, prepare_sequence: None, ..*self }
    }

    pub(crate) fn to_entry(&self, sequence: u64) -> Entry {
        Entry {
            version: sequence,
            value: Value::Outcome {
                kind: self.outcome as u8,
                time: self.time_unix_s,
                owner_number: self.owner_number,
            },
        }
    }
}

/// The value of a row in the heuristic key space.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeuristicDetails {
    pub reason: String,
    pub time_unix_ms: i64,
    #[serde(with = "serde_bytes")]
    pub coordinator_context: Vec<u8>,
    /// That of the vote. It follows the other fields, where earlier releases have nothing and ignore it.
    #[serde(skip)]
    pub owner: Option<Arc<Subject>>,
}

impl HeuristicDetails {
    pub(crate) fn encode_value(&self) -> Vec<u8> {
        let result = match &self.owner {
            Some(owner) => postcard::to_allocvec(&(self, owner)),
            None => postcard::to_allocvec(self),
        };
        result.expect("encoding into memory cannot fail")
    }

    pub(crate) fn decode_value(value: &[u8]) -> postcard::Result<Self> {
        let (details, rest) = postcard::take_from_bytes::<Self>(value)?;
        let owner = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        Ok(Self { owner, ..details })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RelocatedRow {
    pub key: Key,
    /// The sequence number of the commit. For a tombstone it may be later.
    pub version: u64,
    /// `None` for a tombstone.
    pub length: Option<u32>,
}

/// Every other value of `segment` whose version is below `horizon` is dead.
#[derive(Debug, Serialize, Deserialize)]
pub struct LiveList {
    pub segment: SegmentId,
    pub horizon: u64,
    /// The ascending offsets of the values, each less the previous one.
    pub offset_deltas: Vec<u32>,
}

/// What the cleaner knows of a segment without reading it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentSummary {
    /// No record with a lower sequence number overwrote, deleted or decided anything in the segment. A
    /// [`LiveList`] advances it for the values, but not for the prepare records.
    pub horizon: u64,

    /// Bounds, inclusive, for the sequence numbers of its prepare records.
    pub prepare_sequences: Option<(u64, u64)>,
    /// Sealed segments only: the live bytes when it was written.
    pub copied_bytes: u64,
    /// Bytes of tombstones and released decisions, which only older copies elsewhere keep alive.
    pub pinned_bytes: u64,
    /// The highest sequence number among those.
    pub pinned_sequence: u64,
    /// Bytes of outcomes that were not released.
    pub outcome_bytes: u64,
    /// One of those outcomes, drawn at random. Once it is released, the others are presumed to be.
    pub outcome_sample: Option<Decision>,
}

/// One write of a record, with the position of its value.
pub struct Write<'a> {
    pub key: &'a Key,
    /// A tombstone, or the location of the value's checksum and the length of the value.
    pub value: Value,
    pub replaced: Option<ReplacedValue>,
}

fn advance_past_value(next_value: &mut Location, length: Option<u32>) -> Value {
    let Some(length) = length else { return Value::Tombstone };
    let Location { segment, offset } = *next_value;
    next_value.offset = offset.saturating_add(length).saturating_add(VALUE_CHECKSUM_SIZE);
    Value::Location { segment: segment.0, offset, length }
}

/// Lists the writes among `keys`, for a record whose payload starts at `payload`.
pub fn list_writes(keys: &[LockedKey], mut payload: Location) -> impl Iterator<Item = Write<'_>> {
    keys.iter().filter_map(move |LockedKey { key, access }| {
        let (length, replaced) = access.get_stored_row()?;
        Some(Write { key, value: advance_past_value(&mut payload, length), replaced })
    })
}

/// Lists the index entries of `rows`, for a record whose payload starts at `payload`.
pub fn list_row_entries(rows: &[RelocatedRow], mut payload: Location) -> impl Iterator<Item = (&Key, Entry)> {
    rows.iter().map(move |row| {
        (&row.key, Entry { version: row.version, value: advance_past_value(&mut payload, row.length) })
    })
}

/// The index entries that `record` writes, or will write if its branch commits.
pub(crate) fn list_written_entries<'a>(record: &Record<'_>, content: &'a LogRecord) -> Vec<(&'a Key, Entry)> {
    let payload = get_payload_location(record);
    let list_entries = |keys| {
        let writes = list_writes(keys, payload);
        writes.map(|write| (write.key, Entry { version: record.sequence, value: write.value })).collect()
    };
    match content {
        LogRecord::Prepare(vote) => list_entries(&vote.keys),
        LogRecord::Update { writes, .. } => list_entries(writes),
        LogRecord::Rows(rows) => list_row_entries(rows, payload).collect(),
        _ => Vec::new(),
    }
}

pub fn get_payload_location(record: &Record<'_>) -> Location {
    record.location.advance_by(record.get_payload_offset())
}

/// A record, and then the client's name and the owner, as far as a prepare record has them.
struct Metadata<'a>(&'a LogRecord);

impl Serialize for Metadata<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            LogRecord::Prepare(vote) if vote.owner.is_some() => {
                (self.0, vote.get_client_name(), &vote.owner).serialize(serializer)
            }
            LogRecord::Prepare(vote) if vote.client_name.is_some() => {
                (self.0, vote.get_client_name()).serialize(serializer)
            }
            content => content.serialize(serializer),
        }
    }
}

/// `values` has one value for each [`Access::Put`] and [`Access::MergedRow`] of `content`. The result omits those of the
/// puts if `payload` has them.
pub(crate) fn encode_record(
    content: &LogRecord,
    values: &[&[u8]],
    payload: Option<&LargePayload>,
) -> RecordBuffer {
    let keys: &[LockedKey] = match content {
        LogRecord::Prepare(vote) => &vote.keys,
        LogRecord::Update { writes, .. } => writes,
        _ => &[],
    };
    let get_size =
        |locked: &LockedKey| locked.key.len() + locked.access.get_value_length().unwrap_or(0) as usize + 32;
    let mut record = match payload {
        Some(payload) => RecordBuffer::encode_for_payload(&Metadata(content), payload),
        None => RecordBuffer::encode(&Metadata(content), keys.iter().map(get_size).sum::<usize>() + 320),
    };
    let mut values = values.iter();
    for LockedKey { key, access } in keys {
        let value: &[u8] = match access {
            Access::Put { .. } if payload.is_some() => {
                values.next();
                continue;
            }
            Access::Put { .. } | Access::MergedRow { .. } => values.next().expect("each put has a value"),
            Access::Counter { value, .. } => &value.to_be_bytes(),
            Access::DamagedCounter { .. } => {
                let value = [0; COUNTER_LENGTH as usize];
                record.append_checksum(!compute_value_checksum(key, &value));
                record.extend_payload(&value);
                continue;
            }
            _ => continue,
        };
        record.append_checksum(compute_value_checksum(key, value));
        record.extend_payload(value);
    }
    record
}

/// Decodes the metadata, and checks that the values that it lists fill the payload exactly.
pub fn decode_record(record: &Record<'_>) -> Result<LogRecord, LogError> {
    let convert_error = |error| record.to_error(format!("undecodable record: {error}"));
    let (mut content, rest) = postcard::take_from_bytes(record.metadata).map_err(convert_error)?;
    if let LogRecord::Prepare(vote) = &mut content
        && !rest.is_empty()
    {
        let (name, rest) = postcard::take_from_bytes(rest).map_err(convert_error)?;
        let owner = if rest.is_empty() { None } else { postcard::from_bytes(rest).map_err(convert_error)? };
        PrepareRecord::set_origin(vote, name, owner);
    }
    let mut has_empty_key = false;
    let mut measure = |key: &Key, length: Option<u32>| {
        has_empty_key |= key.is_empty();
        length.map_or(0, |length| u64::from(length) + u64::from(VALUE_CHECKSUM_SIZE))
    };
    let mut measure_keys = |keys: &[LockedKey]| {
        keys.iter().map(|locked| measure(&locked.key, locked.access.get_value_length())).sum()
    };
    let expected_length: u64 = match &content {
        LogRecord::Prepare(vote) => measure_keys(&vote.keys),
        LogRecord::Update { writes, .. } => measure_keys(writes),
        LogRecord::Rows(rows) => rows.iter().map(|row| measure(&row.key, row.length)).sum(),
        LogRecord::Release(_) | LogRecord::Decisions(_) | LogRecord::Summary(_) | LogRecord::LiveList(_) => 0,
    };
    if has_empty_key {
        return Err(record.to_error("record has a key without a key space"));
    }
    if expected_length != record.payload.len() as u64 {
        return Err(record
            .to_error(format!("payload has {} bytes, expected {expected_length}", record.payload.len())));
    }
    Ok(content)
}

pub fn compute_value_checksum(key: &[u8], value: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(key), value)
}

/// Returns the value in `stored`, which starts with its checksum, and the mask by which that differs from the CRC.
pub fn split_stored_value<'a>(key: &[u8], stored: &'a [u8]) -> (&'a [u8], u32) {
    let (checksum, value) = stored.split_first_chunk().expect("a stored value has a checksum");
    (value, u32::from_le_bytes(*checksum) ^ compute_value_checksum(key, value))
}

/// The bytes of the value at `offset` of the segment of `record`, starting with its checksum.
pub fn get_stored_value<'a>(record: &Record<'a>, offset: u32, length: u32) -> &'a [u8] {
    let start = offset - get_payload_location(record).offset;
    &record.payload[start as usize..][..(length + VALUE_CHECKSUM_SIZE) as usize]
}

/// False if `value` is the location of a damaged value in `record`.
pub fn is_value_intact(record: &Record<'_>, key: &[u8], value: Value) -> bool {
    let Value::Location { offset, length, .. } = value else { return true };
    split_stored_value(key, get_stored_value(record, offset, length)).1 == record.seed.compute_mask(offset)
}

/// The bytes that a row takes in a sealed segment, which is its share of the live data.
pub(crate) fn get_row_size(key: &[u8], value_length: u32) -> i64 {
    const ROW_OVERHEAD: i64 = 12;
    key.len() as i64 + i64::from(value_length) + ROW_OVERHEAD
}

/// An upper bound for the bytes that a counter or a merged row adds to a commit record.
pub(crate) fn get_merged_write_size(key: &[u8], value_length: usize) -> usize {
    key.len() + value_length + 31
}

/// Compresses decisions with their sequence numbers. XIDs of one manager differ in a few bytes only.
pub(crate) fn pack_decisions(decisions: &[(u64, Decision)]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(
        &postcard::to_allocvec(decisions).expect("encoding into memory cannot fail"),
    )
}

/// `record` only labels errors.
pub fn unpack_decisions(packed: &[u8], record: &Record<'_>) -> Result<Vec<(u64, Decision)>, LogError> {
    lz4_flex::block::uncompressed_size(packed)
        .ok()
        .filter(|(length, _)| *length <= MAX_DECISIONS_LENGTH)
        .and_then(|(length, compressed)| lz4_flex::block::decompress(compressed, length).ok())
        .and_then(|bytes| postcard::from_bytes(&bytes).ok())
        .ok_or_else(|| record.to_error("undecodable decisions"))
}
