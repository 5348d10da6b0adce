//! Decides, record by record, what survives a victim.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    path::Path,
    sync::Arc,
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};
use xalog_index::{Entry, Key, Value};
use xalog_log::{Batch, ChecksumSeed, IoAction, Location, LogError, Record, SegmentId, SegmentReader};
use xalog_platform::file_system::ReadMode;

use super::{
    mark_file::load_marks,
    output::{DecisionRetention, Output},
    plan::PassPlan,
    tuning::{MAX_LOOKUP_ROW_COUNT, MAX_SMALL_BATCH_LENGTH, MAX_UNDECIDED_DELETE_BYTES, MIN_PAUSE},
};
use crate::{
    error::StoreError,
    format::value_damage::has_only_value_damage,
    format::{
        keys::{KeyRange, describe_key},
        records::{
            Access, Decision, LockedKey, LogRecord, PrepareRecord, decode_record, get_payload_location,
            get_stored_value, is_value_intact, list_row_entries, list_writes, split_stored_value,
            unpack_decisions,
        },
    },
    offline::salvage::SalvagedFile,
    state::liveness::{Liveness, LivenessCursor},
    store_view::StoreView,
};

/// The version of a write in a prepare record, until a mark, a lookup or [`Copier::assign_tombstone_versions`]
/// replaces it.
const UNKNOWN_VERSION: u64 = u64::MAX;

pub enum CopyError {
    DamagedVictim(SegmentId, LogError),
    Store(StoreError),
}

impl<E: Into<StoreError>> From<E> for CopyError {
    fn from(error: E) -> Self {
        Self::Store(error.into())
    }
}

/// A value or a tombstone in a victim, which the index will say is live or dead.
struct Row<'a> {
    key: Key,
    /// For a tombstone, its version is the one that a copy gets.
    entry: Entry,
    /// The checksum and the value.
    stored: &'a [u8],
}

fn list_deleted_keys(prepare: &PrepareRecord) -> impl Iterator<Item = &Key> {
    prepare
        .keys
        .iter()
        .filter(|locked| matches!(locked.access, Access::Delete { .. }))
        .map(|locked| &locked.key)
}

pub struct Copier<'a> {
    store: StoreView<'a>,
    plan: &'a PassPlan,
    large_batch_lock: &'a Mutex<()>,
    mark_path: &'a Path,
    pub output: Output<'a>,
    /// The victims that are copied or being copied. Only they are certain to go with this pass.
    copied_count: usize,
    min_horizon: u64,
    /// When the bytes read so far are due at the plan's rate.
    due_time: Instant,
    /// Of the current victim.
    liveness: LivenessCursor,
    /// Of the current batch.
    seed: ChecksumSeed,
    /// The checksum of the current batch does not match, so each value that survives is verified.
    is_batch_damaged: bool,
    /// Why no value of the current batch may survive: a copy would bind a misplaced one to its new position.
    position_error: Option<LogError>,
    /// Decided prepare records with deletes, by sequence number, with their metadata lengths. The decision
    /// usually follows in the same victim, and spares the deletes their lookups.
    undecided_deletes: BTreeMap<u64, (Arc<PrepareRecord>, usize)>,
    undecided_delete_bytes: usize,
    released_ranges: BTreeSet<KeyRange>,
}

impl<'a> Copier<'a> {
    pub fn new(
        store: StoreView<'a>,
        plan: &'a PassPlan,
        large_batch_lock: &'a Mutex<()>,
        mark_path: &'a Path,
    ) -> Self {
        Self {
            store,
            plan,
            large_batch_lock,
            mark_path,
            output: Output::new(store.log.get_directory(), plan.start.horizon),
            copied_count: 0,
            min_horizon: 0,
            due_time: Instant::now(),
            liveness: LivenessCursor::default(),
            seed: ChecksumSeed::UNBOUND,
            is_batch_damaged: false,
            position_error: None,
            undecided_deletes: BTreeMap::new(),
            undecided_delete_bytes: 0,
            released_ranges: BTreeSet::new(),
        }
    }

    /// Victims must come in the order of the plan.
    ///
    /// An unreadable block is read as zeros. Every record and every live value must still pass its checksum, so
    /// the copy succeeds only if that block held neither.
    pub async fn copy_victim(&mut self, victim: SegmentId) -> Result<(), CopyError> {
        let damaged = |error| CopyError::DamagedVictim(victim, error);
        let (path, salt) = (self.store.log.get_segment_path(victim), self.store.log.get_identity().salt);
        let file = Arc::new(SalvagedFile::new(self.store.log.open_segment_file(victim).map_err(damaged)?));
        let reader = SegmentReader::new(file.clone(), path.clone(), victim, salt).map_err(damaged)?;
        let listed_length = self.store.log.get_manifest().segments.get(&victim).copied();
        let is_truncated = listed_length.is_some_and(|length| reader.get_file_length() < length as usize);
        let result = self.copy_batches(victim, reader).await;
        if is_truncated || file.first_failure.get().is_some() {
            self.store.log.exclude_from_recycling(victim);
        }
        match (result, file.first_failure.get()) {
            (Ok(()), Some((offset, cause))) => {
                tracing::warn!(path = %path.display(), offset, %cause, "the cleaner has skipped an unreadable block without live data; check the device");
                Ok(())
            }
            // The block may be intact, and only a failed read is retried.
            (Err(CopyError::DamagedVictim(..)), Some((offset, cause))) => {
                let cause = Arc::new(io::Error::other(format!("{cause} at offset {offset}")));
                Err(damaged(LogError::Io { action: IoAction::Read, path, cause }))
            }
            (result, _) => result,
        }
    }

    async fn copy_batches(
        &mut self,
        victim: SegmentId,
        victim_reader: SegmentReader,
    ) -> Result<(), CopyError> {
        self.copied_count += 1;
        self.min_horizon = self.plan.get_min_horizon(self.copied_count);
        self.liveness = self.store.state.segments.lock().liveness.start_copy(victim);
        self.liveness.prepare_queries(|marks| {
            load_marks(self.store, self.mark_path, marks)
                .inspect_err(
                    |error| tracing::warn!(%error, %victim, "the cleaner will look up the keys instead"),
                )
                .ok()
        });
        let damaged = |error| CopyError::DamagedVictim(victim, error);
        // Declared before the reader, whose buffer keeps its size to the end of the victim.
        let mut large_batch_guard = None;
        let mut reader = victim_reader;
        loop {
            self.store.check_running()?;
            if large_batch_guard.is_none()
                && reader.peek_batch_length().map_err(damaged)? > MAX_SMALL_BATCH_LENGTH
            {
                large_batch_guard = Some(self.large_batch_lock.lock().await);
            }
            let Some(batch) = reader.read_next_batch().map_err(damaged)? else {
                return self.copy_undecided_deletes().await;
            };
            (self.seed, self.is_batch_damaged) = (batch.header.seed, !batch.is_intact());
            self.position_error = None;
            if self.is_batch_damaged {
                // A follower may have the intact batch. It is not needed if the batch's checksum proves every record
                // and every other value; a damaged live value still fails the copy, which starts a repair.
                let is_lost = self.store.list_lost_offsets(victim).contains(&batch.location.offset);
                if self.store.may_have_followers() && !is_lost && !has_only_value_damage(&batch) {
                    return Err(damaged(batch.to_damage_error()));
                }
                batch.check_record_positions(has_only_value_damage).map_err(damaged)?;
                self.position_error = batch.check_value_positions(has_only_value_damage).err();
            }
            self.copy_batch(&batch).await?;
            self.due_time += Duration::from_secs_f64(batch.bytes.len() as f64 / self.plan.read_rate);
            if self.due_time > Instant::now() + MIN_PAUSE {
                sleep_until(self.due_time).await;
            }
        }
    }

    /// Returns the victims that were copied.
    pub fn finish(mut self) -> Result<(Vec<SegmentId>, Output<'a>), LogError> {
        self.released_ranges.into_iter().try_for_each(|range| self.output.add_release(range))?;
        Ok((self.plan.victims[..self.copied_count].to_vec(), self.output))
    }

    async fn copy_batch(&mut self, batch: &Batch<'_>) -> Result<(), CopyError> {
        let damaged = |error| CopyError::DamagedVictim(batch.location.segment, error);
        let mut rows = Vec::new();
        for record in batch.parse_records() {
            if rows.len() >= MAX_LOOKUP_ROW_COUNT {
                self.copy_live_rows(&mut rows).await?;
            }
            let record = record.map_err(damaged)?;
            match decode_record(&record).map_err(damaged)? {
                LogRecord::Prepare(vote) => {
                    let in_doubt_location = {
                        let shard = self.store.state.branches.lock_shard(&vote.id);
                        shard
                            .prepared
                            .get(&vote.id)
                            .filter(|branch| branch.sequence == record.sequence)
                            .map(|branch| branch.location)
                    };
                    match in_doubt_location {
                        Some(location) if location == record.location => {
                            if self.is_batch_damaged
                                && let Some(write) = list_writes(&vote.keys, get_payload_location(&record))
                                    .find(|write| !is_value_intact(&record, write.key, write.value))
                            {
                                return Err(self.report_damaged_value(write.key, record.location));
                            }
                            if !record.payload.is_empty() {
                                self.position_error.clone().map_or(Ok(()), Err).map_err(damaged)?;
                            }
                            self.output.add_prepare(vote, &record)?
                        }
                        // A crash left two copies, and the branch uses the other.
                        Some(_) => {}
                        None => {
                            if self.undecided_delete_bytes > MAX_UNDECIDED_DELETE_BYTES {
                                self.copy_undecided_deletes().await?;
                            }
                            self.add_decided_prepare(&mut rows, &record, vote)?
                        }
                    }
                }
                LogRecord::Update { decision, writes } => {
                    self.add_writes(&mut rows, &record, &writes, record.sequence)?;
                    decision.map_or(Ok(()), |decision| {
                        self.copy_decision(&mut rows, record.sequence, decision)
                    })?;
                }
                LogRecord::Release(range) => {
                    // One merged range replaces every record that it covers.
                    let merged = self.plan.start.filter.released.find_range(&range.start);
                    self.released_ranges.insert(
                        merged.map_or(range, |(start, end)| KeyRange {
                            start: start.clone(),
                            end: end.clone(),
                        }),
                    );
                }
                LogRecord::Rows(relocated) => {
                    for (key, entry) in list_row_entries(&relocated, get_payload_location(&record)) {
                        self.add_row(&mut rows, &record, key, entry)?;
                    }
                }
                LogRecord::Decisions(packed) => {
                    for (sequence, decision) in unpack_decisions(&packed, &record).map_err(damaged)? {
                        self.copy_decision(&mut rows, sequence, decision)?;
                    }
                }
                LogRecord::LiveList(list) if list.horizon > self.min_horizon => {
                    let reason = format!(
                        "the live list at horizon {} is needed for horizon {}",
                        list.horizon, self.min_horizon
                    );
                    return Err(damaged(record.to_error(reason)));
                }
                LogRecord::Summary(_) | LogRecord::LiveList(_) => {}
            }
        }
        self.copy_live_rows(&mut rows).await
    }

    /// A copy would have a valid batch checksum. The scrub would then miss the damage, and a backup would replace
    /// its intact value with it.
    fn report_damaged_value(&self, key: &[u8], Location { segment, offset }: Location) -> CopyError {
        let reason = format!("checksum mismatch in the value of key {}", describe_key(key));
        CopyError::DamagedVictim(
            segment,
            LogError::from_corruption(&self.store.log.get_segment_path(segment), offset, reason),
        )
    }

    /// `stored` is at `source`, in the current batch.
    fn copy_value(
        &mut self,
        key: &[u8],
        version: u64,
        stored: &[u8],
        source: Location,
    ) -> Result<(), CopyError> {
        if self.is_batch_damaged && split_stored_value(key, stored).1 != self.seed.compute_mask(source.offset)
        {
            return Err(self.report_damaged_value(key, source));
        }
        if let Some(error) = self.position_error.clone() {
            return Err(CopyError::DamagedVictim(source.segment, error));
        }
        Ok(self.output.add_value(key, version, stored, source, self.seed)?)
    }

    /// Empties `rows`.
    async fn copy_live_rows(&mut self, rows: &mut Vec<Row<'_>>) -> Result<(), CopyError> {
        self.assign_tombstone_versions(rows);
        self.store.environment.yield_at("cleaner.before_lookups").await;
        for group in rows.chunks(MAX_LOOKUP_ROW_COUNT) {
            let keys: Vec<&[u8]> = group.iter().map(|row| &*row.key).collect();
            let current_entries = self.store.state.index.peek_all(&keys, ReadMode::Blocking);
            self.store.counters.add_cleaner_lookups(keys.len());
            self.copy_current_rows(group, current_entries.into_iter().collect::<Result<_, _>>()?)?;
        }
        rows.clear();
        Ok(())
    }

    fn copy_current_rows(
        &mut self,
        rows: &[Row<'_>],
        current_entries: Vec<Option<Entry>>,
    ) -> Result<(), CopyError> {
        for (Row { key, entry, stored }, current) in rows.iter().zip(current_entries) {
            let current = current.filter(|current| current.value != Value::Tombstone);
            match (entry.value, current) {
                (Value::Tombstone, None) => self.output.add_tombstone(key, entry.version)?,
                (Value::Location { segment, offset, .. }, Some(current)) if current.value == entry.value => {
                    self.copy_value(
                        key,
                        current.version,
                        stored,
                        Location { segment: SegmentId(segment), offset },
                    )?;
                }
                // A newer value or tombstone hides this one, and whatever this one hid.
                _ => {}
            }
        }
        Ok(())
    }

    /// The outcome of a decided prepare record may be released, so it is not known when or whether its
    /// deletes took effect. If the key is absent at the lookup that follows, the current version is right.
    /// An earlier one is not: the decision may have come after the pass's horizon, and the tombstone would
    /// be dropped while a segment of that horizon still has the value.
    fn assign_tombstone_versions(&self, rows: &mut Vec<Row<'_>>) {
        let mut applied_sequence = None;
        rows.retain_mut(|Row { entry, .. }| {
            if *entry != (Entry { version: UNKNOWN_VERSION, value: Value::Tombstone }) {
                return true;
            }
            entry.version = *applied_sequence.get_or_insert_with(|| {
                let sequence = self.store.log.get_end_position().sequence;
                // A record is applied before its shard is unlocked, so the lookup sees all up to `sequence`.
                self.store.state.branches.lock_each_shard().for_each(drop);
                sequence
            });
            entry.version >= self.min_horizon
        });
    }

    /// Looks up the deletes whose decisions have not been read.
    async fn copy_undecided_deletes(&mut self) -> Result<(), CopyError> {
        let mut rows = Vec::new();
        self.undecided_delete_bytes = 0;
        for (prepare, _) in mem::take(&mut self.undecided_deletes).into_values() {
            let entry = Entry { version: UNKNOWN_VERSION, value: Value::Tombstone };
            rows.extend(list_deleted_keys(&prepare).map(|key| Row { key: key.clone(), entry, stored: &[] }));
        }
        self.copy_live_rows(&mut rows).await
    }

    fn add_decided_prepare<'b>(
        &mut self,
        rows: &mut Vec<Row<'b>>,
        record: &Record<'b>,
        prepare: Arc<PrepareRecord>,
    ) -> Result<(), CopyError> {
        self.add_writes(rows, record, &prepare.keys, UNKNOWN_VERSION)?;
        if list_deleted_keys(&prepare).next().is_some() {
            self.undecided_delete_bytes += record.metadata.len();
            self.undecided_deletes.insert(record.sequence, (prepare, record.metadata.len()));
        }
        Ok(())
    }

    /// Skips the deletes if `version` is [`UNKNOWN_VERSION`].
    fn add_writes<'b>(
        &mut self,
        rows: &mut Vec<Row<'b>>,
        record: &Record<'b>,
        keys: &[LockedKey],
        version: u64,
    ) -> Result<(), CopyError> {
        list_writes(keys, get_payload_location(record))
            .filter(|write| write.value != Value::Tombstone || version != UNKNOWN_VERSION)
            .try_for_each(|write| {
                self.add_row(rows, record, write.key, Entry { version, value: write.value })
            })
    }

    /// Drops the row, copies it, or adds it to the `rows` that need a lookup.
    fn add_row<'b>(
        &mut self,
        rows: &mut Vec<Row<'b>>,
        record: &Record<'b>,
        key: &Key,
        entry: Entry,
    ) -> Result<(), CopyError> {
        let Value::Location { offset, length, .. } = entry.value else {
            return Ok(self.add_tombstone(rows, key, entry.version)?);
        };
        let stored = get_stored_value(record, offset, length);
        let stated_version = Some(entry.version).filter(|version| *version != UNKNOWN_VERSION);
        let liveness = self.liveness.find_liveness(key, record.location.offset, offset, stated_version);
        if cfg!(debug_assertions) {
            self.check_against_index(key, entry.value, liveness)?;
        }
        match liveness {
            Liveness::Dead => {}
            Liveness::Live { version } => {
                self.copy_value(key, version, stored, Location { offset, ..record.location })?
            }
            Liveness::Unknown => rows.push(Row { key: key.clone(), entry, stored }),
        }
        Ok(())
    }

    /// A lookup could show that the key has a value again, but keeping the tombstone is harmless.
    fn add_tombstone(&mut self, rows: &mut Vec<Row<'_>>, key: &Key, version: u64) -> Result<(), LogError> {
        if version < self.min_horizon {
            return Ok(());
        }
        if self.liveness.has_marks() {
            return self.output.add_tombstone(key, version);
        }
        rows.push(Row { key: key.clone(), entry: Entry { version, value: Value::Tombstone }, stored: &[] });
        Ok(())
    }

    /// Fails if the index contradicts `liveness`, which is as of the start of the pass or later.
    fn check_against_index(&self, key: &[u8], value: Value, liveness: Liveness) -> Result<(), StoreError> {
        // Otherwise the read would block, or a tombstone has been dropped.
        let Ok(Some(current)) = self.store.state.index.peek_all(&[key], ReadMode::CachedOnly)[0] else {
            return Ok(());
        };
        let is_consistent = match liveness {
            Liveness::Dead => current.value != value,
            Liveness::Live { version } => {
                current == Entry { version, value }
                    || current.version >= self.plan.start.horizon.max(version.saturating_add(1))
            }
            Liveness::Unknown => true,
        };
        is_consistent.then_some(()).ok_or_else(|| {
            let key = describe_key(key);
            StoreError::IndexDamaged(format!("key {key} has {current:?}, but its {value:?} is {liveness:?}"))
        })
    }

    fn copy_decision(
        &mut self,
        rows: &mut Vec<Row<'_>>,
        sequence: u64,
        mut decision: Decision,
    ) -> Result<(), LogError> {
        if let Some((prepare, metadata_length)) =
            decision.prepare_sequence.and_then(|sequence| self.undecided_deletes.remove(&sequence))
        {
            self.undecided_delete_bytes -= metadata_length;
            if decision.outcome.is_committed() {
                list_deleted_keys(&prepare).try_for_each(|key| self.add_tombstone(rows, key, sequence))?;
            }
        }
        decision.prepare_sequence.take_if(|prepare_sequence| {
            !self.plan.may_hold_prepare(*prepare_sequence, sequence, self.copied_count)
        });
        let is_obsolete = self.plan.start.filter.is_decision_obsolete(&decision);
        if is_obsolete && decision.prepare_sequence.is_none() {
            return Ok(());
        }
        let retention = match is_obsolete {
            false => DecisionRetention::UntilRelease,
            true if sequence < self.min_horizon => DecisionRetention::Indefinite,
            true => DecisionRetention::UntilHorizon,
        };
        self.output.add_decision(sequence, decision, retention)
    }
}
