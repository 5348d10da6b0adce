//! Log records in their users' terms: XIDs, keys and values.

use xalog_index::{Key, Value};
use xalog_log::{Location, LogError, Record, SegmentId};
use xalog_proto::{BranchState, Xid};

use super::{Item, OfflineStore};
use crate::{
    format::{
        keys::{ROW_SPACE, to_user_key},
        records::{
            Access, Decision, Field, HeuristicDetails, LockedKey, LogRecord, Outcome, Reservation,
            VALUE_CHECKSUM_SIZE, get_payload_location, get_stored_value, is_value_intact, list_row_entries,
            list_writes, unpack_decisions,
        },
    },
    state::branches::Heuristic,
};

/// Returns the operator's decision that an update with `writes` forgets.
pub fn find_forgotten_decision(writes: &[LockedKey]) -> Option<(Xid, Outcome)> {
    let [LockedKey { key, access: Access::Delete { .. } }] = writes else { return None };
    Heuristic::parse_row_key(key).map(|(id, outcome)| (id.to_xid(), outcome))
}

#[derive(Default)]
pub struct DumpedKey<'a> {
    /// `put`, `delete`, `increment`, `shared`, `exclusive` or `range`.
    pub action: &'static str,
    pub key: &'a [u8],
    /// Of a range lock. Empty means no upper bound.
    pub end_key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// One entry describes one field.
    pub field: Option<Field>,
    pub increment: Option<Reservation>,
    pub is_damaged: bool,
    /// Of a row that the cleaner copied: the sequence number of its commit.
    pub version: Option<u64>,
}

pub struct DumpedRecord<'a> {
    pub location: Location,
    /// 0 for a record that only the cleaner writes.
    pub sequence: u64,
    /// `prepare`, `decision`, `forget`, `empty`, `release`, `rows` or `summary`.
    pub kind: &'static str,
    pub xid: Option<Xid>,
    pub outcome: Option<BranchState>,
    pub time_unix_ms: Option<i64>,
    pub coordinator_context: &'a [u8],
    pub client_name: &'a str,
    pub heuristic_reason: Option<String>,
    /// The bounds of a release, as format ID and global transaction ID in the index's encoding.
    pub released_range: Option<(&'a [u8], &'a [u8])>,
    pub keys: Vec<DumpedKey<'a>>,
}

impl<'a> DumpedRecord<'a> {
    fn new(record: &Record<'_>, kind: &'static str) -> Self {
        Self {
            location: record.location,
            sequence: record.sequence,
            kind,
            xid: None,
            outcome: None,
            time_unix_ms: None,
            coordinator_context: &[],
            client_name: "",
            heuristic_reason: None,
            released_range: None,
            keys: Vec::new(),
        }
    }

    fn from_decision(record: &Record<'_>, sequence: u64, decision: &Decision) -> Self {
        Self {
            sequence,
            xid: Some(decision.id.to_xid()),
            outcome: Some(decision.outcome.to_state()),
            time_unix_ms: Some(i64::from(decision.time_unix_s) * 1000),
            ..Self::new(record, "decision")
        }
    }

    fn add_write(&mut self, record: &Record<'a>, key: &'a Key, value: Value, version: Option<u64>) {
        let stored = match value {
            Value::Location { offset, length, .. } => Some(get_stored_value(record, offset, length)),
            _ => None,
        };
        let is_intact = is_value_intact(record, key, value);
        let value = stored.map(|stored| &stored[VALUE_CHECKSUM_SIZE as usize..]);
        if key[0] == ROW_SPACE {
            self.keys.push(DumpedKey {
                field: None,
                action: if value.is_some() { "put" } else { "delete" },
                key: to_user_key(key),
                end_key: None,
                value,
                increment: None,
                is_damaged: !is_intact,
                version,
            });
        } else if let (Some((id, _)), None) = (Heuristic::parse_row_key(key), version) {
            self.xid = Some(id.to_xid());
            match value.map(postcard::from_bytes::<HeuristicDetails>) {
                Some(details) => self.heuristic_reason = Some(details.unwrap_or_default().reason),
                None => self.kind = "forget",
            }
        }
    }

    fn add_keys(&mut self, record: &Record<'a>, keys: &'a [LockedKey]) {
        for write in list_writes(keys, get_payload_location(record)) {
            self.add_write(record, write.key, write.value, None);
        }
        for LockedKey { key, access } in keys.iter().filter(|locked| locked.access.get_stored_row().is_none())
        {
            let describe_key = |action| DumpedKey { action, key: to_user_key(key), ..Default::default() };
            let Access::Fields(fields) = access else {
                let increment = access.list_adds().next().map(|add| add.reservation);
                self.keys.push(DumpedKey { increment, ..describe_key(access.get_name()) });
                continue;
            };
            for field in fields.locks.iter().filter(|field| !field.is_add) {
                self.keys.push(DumpedKey { field: Some(*field), ..describe_key("field read") });
            }
            for add in &fields.adds {
                let (field, increment) = (Some(Field::for_add(add.offset)), Some(add.reservation));
                self.keys.push(DumpedKey { field, increment, ..describe_key("field add") });
            }
        }
    }
}

fn describe_record<'a>(
    record: &Record<'a>,
    content: &'a LogRecord,
) -> Result<Vec<DumpedRecord<'a>>, LogError> {
    let mut dumped = DumpedRecord::new(record, "empty");
    match content {
        LogRecord::Prepare(vote) => {
            dumped.kind = "prepare";
            dumped.xid = Some(vote.id.to_xid());
            dumped.time_unix_ms = Some(vote.time_unix_ms);
            dumped.coordinator_context = &vote.coordinator_context;
            dumped.client_name = vote.get_client_name();
            dumped.add_keys(record, &vote.keys);
            dumped.keys.extend(vote.ranges.iter().map(|range| DumpedKey {
                action: "range",
                key: to_user_key(&range.start),
                end_key: Some(to_user_key(&range.end)),
                ..Default::default()
            }));
        }
        LogRecord::Update { decision, writes } => {
            if let Some(decision) = decision {
                dumped = DumpedRecord::from_decision(record, record.sequence, decision);
            }
            dumped.add_keys(record, writes);
        }
        LogRecord::Release(range) => {
            (dumped.kind, dumped.released_range) = ("release", Some((&*range.start, &*range.end)));
        }
        LogRecord::Rows(rows) => {
            dumped.kind = "rows";
            for (key, entry) in list_row_entries(rows, get_payload_location(record)) {
                dumped.add_write(record, key, entry.value, Some(entry.version));
            }
        }
        LogRecord::Decisions(packed) => {
            let decisions = unpack_decisions(packed, record)?.into_iter();
            return Ok(decisions
                .map(|(sequence, decision)| DumpedRecord::from_decision(record, sequence, &decision))
                .collect());
        }
        LogRecord::LiveList(_) => dumped.kind = "live_list",
        LogRecord::Summary(_) => dumped.kind = "summary",
    }
    Ok(vec![dumped])
}

impl OfflineStore {
    /// Visits each record of a listed segment, and each damaged part that it skips, in file order.
    pub fn dump_segment<E: From<LogError>>(
        &self,
        segment: SegmentId,
        mut visit: impl FnMut(Result<DumpedRecord<'_>, LogError>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.walk_segment(segment, |item| match item {
            Item::Record(record, content) => match describe_record(record, &content) {
                Ok(records) => records.into_iter().try_for_each(|record| visit(Ok(record))),
                Err(error) => visit(Err(error)),
            },
            Item::Damage(error) => visit(Err(error)),
            Item::BatchEnd(_) => Ok(()),
        })
    }

    /// The damage, if any, that hides where the log ends.
    pub fn get_replay_error(&self) -> Option<&crate::StoreError> {
        self.recovery_errors.last().filter(|_| self.end.is_none())
    }
}
