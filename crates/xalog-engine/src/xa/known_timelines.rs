//! What a store has logged about the timelines of other stores, and how far its own fleet restore has come.
//!
//! These are rows, so they survive whatever a vote survives, and their sequence numbers order them with the votes.
//! The node only stores them. `xalog_backup::plan_fleet_check` decides what they should be.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xalog_index::Key;
use xalog_log::{Log, LogDirectory, Manifest, StoreId, Timelines};
use xalog_platform::file_system::ReadMode;
use xalog_proto::{ErrorCode, KnownTimeline, RecordTimelinesRequest, RestorePhase, Timeline, TimelineStatus};

use crate::{
    error::StoreError,
    format::{
        keys::HEURISTIC_SPACE,
        records::{Access, LockedKey},
    },
    request_error::RequestError,
    state::{State, accepted_loss::precedes_accepted_loss, branches::BranchShard},
    xa::update::{RecordWriter, Update},
};

/// The ID of the store's own timeline and a [`Row`] follow. The second byte is no outcome of a heuristic decision.
pub const TIMELINE_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX - 2];
const MAX_KNOWN_STORE_COUNT: usize = 10_000;
/// A [`Row::Known`] whose store ID is this and a timeline's ID lists that timeline as an abandoned sibling. Release 0.3.0
/// would refuse another variant, and takes this for an unrelated store.
const SIBLING_PREFIX: [u8; 8] = *b"sibling:";
/// Clients supply the IDs.
const MAX_SIBLING_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct OtherTimeline {
    id: u64,
    is_waived: bool,
}

/// Encoded with postcard, so the order of variants and fields is part of the format.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Row {
    Known(StoreId, OtherTimeline),
    Confirmed,
    Voted,
}

/// The rows of the current timeline.
pub struct TimelineRows {
    timelines: Timelines,
    creation_time_unix_ms: Option<i64>,
    timeline_time_unix_ms: Option<i64>,
    phase: RestorePhase,
    /// Each with the sequence number of its row.
    known_timelines: BTreeMap<StoreId, (OtherTimeline, u64)>,
    abandoned_sibling_ids: BTreeSet<u64>,
    /// Replaced rows and those of earlier timelines, which the next write deletes.
    obsolete_keys: Vec<Key>,
}

impl TimelineRows {
    fn from_manifest(manifest: &Manifest) -> Self {
        let (mut phase, mut known_timelines) = (RestorePhase::Unspecified, BTreeMap::new());
        if let Some(cut) = manifest.timelines.get_current_cut() {
            // Format 3 recorded them only before the first vote.
            let import_id = |(&store_id, &id)| (store_id, (OtherTimeline { id, is_waived: false }, 0));
            known_timelines.extend(cut.imported_timeline_ids.iter().map(import_id));
            let is_known = |id: &StoreId| *id == manifest.store_id || known_timelines.contains_key(id);
            phase = match cut.store_ids.iter().all(is_known) {
                _ if cut.has_imported_vote => RestorePhase::Voted,
                true => RestorePhase::Confirmed,
                false => RestorePhase::Unconfirmed,
            };
        }
        Self {
            timelines: manifest.timelines.clone(),
            creation_time_unix_ms: manifest.get_creation_time(),
            timeline_time_unix_ms: manifest.get_timeline_time(),
            phase,
            known_timelines,
            abandoned_sibling_ids: BTreeSet::new(),
            obsolete_keys: Vec::new(),
        }
    }

    /// Blocks.
    pub fn read_from_index(state: &State, manifest: &Manifest) -> Result<Self, StoreError> {
        let mut rows = Self::from_manifest(manifest);
        let end = [TIMELINE_KEY_PREFIX[0], TIMELINE_KEY_PREFIX[1] + 1];
        for (key, entry) in
            state.index.scan(&TIMELINE_KEY_PREFIX, &end, usize::MAX, ReadMode::Blocking)?.entries
        {
            let (timeline_id, row): (u64, Row) = postcard::from_bytes(&key[TIMELINE_KEY_PREFIX.len()..])
                .map_err(|error| StoreError::IndexDamaged(format!("malformed timeline key: {error}")))?;
            match timeline_id == manifest.timelines.get_current_id() {
                true => rows.apply_row(row, entry.version),
                false => rows.obsolete_keys.push(key),
            }
        }
        Ok(rows)
    }

    pub fn get_phase(&self) -> RestorePhase {
        self.phase
    }

    fn encode_key(&self, row: Row) -> Key {
        let content = (self.timelines.get_current_id(), row);
        let bytes = postcard::to_allocvec(&content).expect("encoding into memory cannot fail");
        Key::from_parts(&[&TIMELINE_KEY_PREFIX, &bytes])
    }

    fn apply_row(&mut self, row: Row, sequence: u64) {
        match row {
            Row::Known(StoreId(bytes), _) if bytes.starts_with(&SIBLING_PREFIX) => {
                self.abandoned_sibling_ids.insert(u128::from_be_bytes(bytes) as u64);
            }
            Row::Known(store_id, timeline) => {
                self.known_timelines.insert(store_id, (timeline, sequence));
            }
            Row::Confirmed => self.phase = self.phase.max(RestorePhase::Confirmed),
            Row::Voted => self.phase = RestorePhase::Voted,
        }
    }

    /// The other stores' timelines that had started before this store's record at `sequence`.
    pub fn list_earlier_ids(&self, sequence: u64) -> Vec<u64> {
        let rows = self.known_timelines.values().filter(|(_, row_sequence)| *row_sequence < sequence);
        rows.map(|(timeline, _)| timeline.id).collect()
    }

    fn to_status(&self) -> TimelineStatus {
        let ancestry = self.timelines.ancestry.iter().map(|timeline| Timeline {
            id: timeline.id,
            parent_id: timeline.parent_id,
            fork_sequence: timeline.fork_sequence,
            cut_id: timeline.cut.iter().map(|cut| &cut.id[..]).collect(),
            cut_store_ids: timeline.cut.iter().flat_map(|cut| &cut.store_ids).map(|id| id.0.into()).collect(),
        });
        let known_timelines = self.known_timelines.iter().map(|(store_id, (timeline, _))| KnownTimeline {
            store_id: store_id.0.into(),
            timeline_id: timeline.id,
            is_waived: timeline.is_waived,
        });
        TimelineStatus {
            ancestry: ancestry.collect(),
            phase: self.phase.into(),
            known_timelines: known_timelines.collect(),
            creation_time_unix_ms: self.creation_time_unix_ms,
            timeline_time_unix_ms: self.timeline_time_unix_ms,
        }
    }

    fn list_new_rows(&self, request: &RecordTimelinesRequest) -> Result<Vec<Row>, RequestError> {
        let mut changes = BTreeMap::new();
        for KnownTimeline { store_id, timeline_id, is_waived } in &request.known_timelines {
            let store_id = StoreId(store_id[..].try_into().map_err(|_| {
                RequestError::from_invalid_argument(format!(
                    "store_id has {} bytes; expected 16",
                    store_id.len()
                ))
            })?);
            changes.insert(store_id, OtherTimeline { id: *timeline_id, is_waived: *is_waived });
        }
        changes.retain(|id, timeline| self.known_timelines.get(id).is_none_or(|(own, _)| own != timeline));
        // A later check takes an entry for a store outside the cut as proof that its creation time has been checked.
        // The commands of release 0.3.0, which drop the times, do not check it.
        if let Some(cut) = self.timelines.get_current_cut()
            && self.timeline_time_unix_ms.is_some()
            && request.expected_status.as_ref().is_some_and(|status| status.timeline_time_unix_ms.is_none())
        {
            changes.retain(|id, timeline| {
                timeline.is_waived || cut.store_ids.contains(id) || self.known_timelines.contains_key(id)
            });
        }
        let added_count = changes.keys().filter(|id| !self.known_timelines.contains_key(id)).count();
        let store_count = self.known_timelines.len() + added_count;
        RequestError::check_limit("number of known_timelines", store_count, MAX_KNOWN_STORE_COUNT)?;
        let mut new_rows = Vec::from_iter(changes.into_iter().map(|(id, timeline)| Row::Known(id, timeline)));
        if request.confirms_restore && self.phase == RestorePhase::Unconfirmed {
            new_rows.push(Row::Confirmed);
        }
        let is_expected =
            request.expected_status.as_ref().is_some_and(|expected| match new_rows.is_empty() {
                true => expected.get_current_id() == self.timelines.get_current_id(),
                // The commands of release 0.3.0 drop the times.
                false => {
                    let TimelineStatus { creation_time_unix_ms, timeline_time_unix_ms, .. } = *expected;
                    *expected
                        == TimelineStatus { creation_time_unix_ms, timeline_time_unix_ms, ..self.to_status() }
                }
            });
        if !is_expected {
            let message =
                "expected_status is outdated: the store has since voted, been restored or been checked";
            return Err(RequestError::new(ErrorCode::InvalidState, message));
        }
        Ok(new_rows)
    }
}

pub struct KnownTimelines {
    /// When this engine opened the store, by the wall clock.
    pub(super) start_time_unix_ms: i64,
    rows: Mutex<TimelineRows>,
    /// These two follow the phase, so that a request takes no mutex.
    awaits_confirmation: AtomicBool,
    awaits_first_vote: AtomicBool,
}

impl KnownTimelines {
    /// Blocks.
    pub fn restore(
        state: &State,
        directory: &LogDirectory,
        last_vote_sequence: Option<u64>,
    ) -> Result<Self, StoreError> {
        if last_vote_sequence
            .is_some_and(|sequence| !precedes_accepted_loss(&directory.get_manifest(), sequence))
        {
            directory.import_first_vote()?;
        }
        let rows = TimelineRows::read_from_index(state, &directory.get_manifest())?;
        if rows.phase == RestorePhase::Voted {
            directory.record_first_vote();
        }
        Ok(Self {
            start_time_unix_ms: directory.get_unix_time_ms(),
            awaits_confirmation: (rows.phase == RestorePhase::Unconfirmed).into(),
            awaits_first_vote: matches!(rows.phase, RestorePhase::Unconfirmed | RestorePhase::Confirmed)
                .into(),
            rows: Mutex::new(rows),
        })
    }

    pub fn get_status(&self) -> TimelineStatus {
        self.rows.lock().to_status()
    }

    pub(super) fn is_sibling_abandoned(&self, sibling_id: u64) -> bool {
        self.rows.lock().abandoned_sibling_ids.contains(&sibling_id)
    }

    /// Logs the sibling for the group's later leaders, which may lack this one's manifest. If the limit is reached or the
    /// volume is full, only that manifest lists it.
    pub(super) fn log_abandoned_sibling(&self, writer: RecordWriter, sibling_id: u64) {
        let mut shard = writer.state.branches.lock_each_shard().next().expect("there are shards");
        let mut rows = self.rows.lock();
        if !rows.abandoned_sibling_ids.contains(&sibling_id)
            && rows.abandoned_sibling_ids.len() < MAX_SIBLING_COUNT
            && writer.space.check_last_segment(writer.log).is_ok()
        {
            let bytes = [SIBLING_PREFIX, sibling_id.to_be_bytes()].concat();
            let store_id = StoreId(bytes.try_into().expect("each half has 8 bytes"));
            let row = Row::Known(store_id, OtherTimeline { id: 0, is_waived: false });
            append_timeline_rows(writer, &mut shard, &mut rows, &[row]);
        }
    }

    /// A store of a restored fleet takes no vote or one-phase commit until the others are known to match it.
    pub(crate) fn check_restore_confirmed(&self, log: &Log) -> Result<(), RequestError> {
        if !self.awaits_confirmation.load(Ordering::Acquire) {
            return Ok(());
        }
        let message = format!(
            "store {} was restored from a fleet backup, and refuses votes, commits and fleet snapshots until \
             `xalog status --endpoints` has passed for every store of that backup",
            log.get_store_id()
        );
        Err(RequestError::new(ErrorCode::InvalidState, message))
    }

    /// Must precede each prepare record, and each one-phase commit, which may be a transaction's last resource. After the
    /// first, no other store of the cut may be restored alone.
    pub(super) fn admit_vote(
        &self,
        writer: RecordWriter,
        shard: &mut BranchShard,
    ) -> Result<(), RequestError> {
        if self.awaits_first_vote.load(Ordering::Acquire) {
            self.check_restore_confirmed(writer.log)?;
            let mut rows = self.rows.lock();
            if rows.phase != RestorePhase::Voted {
                append_timeline_rows(writer, shard, &mut rows, &[Row::Voted]);
                self.awaits_first_vote.store(false, Ordering::Release);
                writer.log.get_directory().record_first_vote();
            }
        }
        Ok(())
    }

    pub(super) fn record_timelines(
        &self,
        writer: RecordWriter,
        request: &RecordTimelinesRequest,
    ) -> Result<TimelineStatus, RequestError> {
        let mut shard = writer.state.branches.lock_each_shard().next().expect("there are shards");
        let mut rows = self.rows.lock();
        let new_rows = rows.list_new_rows(request)?;
        if !new_rows.is_empty() {
            writer.space.check_last_segment(writer.log)?;
            append_timeline_rows(writer, &mut shard, &mut rows, &new_rows);
            let is_unconfirmed = rows.phase == RestorePhase::Unconfirmed;
            self.awaits_confirmation.store(is_unconfirmed, Ordering::Release);
        }
        Ok(rows.to_status())
    }
}

fn append_timeline_rows(
    writer: RecordWriter,
    shard: &mut BranchShard,
    rows: &mut TimelineRows,
    new_rows: &[Row],
) {
    for row in new_rows {
        if let Row::Known(store_id, _) = *row
            && let Some(&(replaced, _)) = rows.known_timelines.get(&store_id)
        {
            rows.obsolete_keys.push(rows.encode_key(Row::Known(store_id, replaced)));
        }
    }
    let delete_row = |key| LockedKey { key, access: Access::Delete { replaced: None } };
    let mut writes = Vec::from_iter(rows.obsolete_keys.drain(..).map(delete_row));
    let put_row = |key| LockedKey { key, access: Access::Put { length: 0, replaced: None } };
    writes.extend(new_rows.iter().map(|row| put_row(rows.encode_key(*row))));
    let values = vec![&[][..]; new_rows.len()];
    let sequence = writer.log_update(shard, Update { writes, values, ..Update::default() });
    new_rows.iter().for_each(|row| rows.apply_row(*row, sequence));
}
