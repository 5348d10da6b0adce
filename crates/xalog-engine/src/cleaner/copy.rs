//! Decides, record by record, what survives a victim.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep_until};
use xalog_index::{Entry, IndexError, Key, Value};
use xalog_log::{Batch, Location, LogError, Record, SegmentId};
use xalog_platform::file_system::ReadMode;

use super::{borrowed::decode_prepared_keys, output::Output, policy::Plan};
use crate::{
    engine::Node,
    error::StoreError,
    format::{
        keys::{KeyRange, ROW_SPACE, describe_key},
        records::{
            Decision, LockedKey, LogRecord, VALUE_CHECKSUM_SIZE, decode_record, get_payload_location,
            list_row_entries, list_writes, unpack_decisions,
        },
    },
    state::liveness::HistoryCursor,
};

/// Lookups that need the disk run this many at a time.
const COLD_LOOKUP_PARALLELISM: usize = 16;

/// A row takes about 250 bytes during its lookup, which can be ten times its size in the log.
const MAX_LOOKUP_ROW_COUNT: usize = 8192;

/// A longer batch holds one large record.
const MAX_SMALL_BATCH_LENGTH: usize = 5 << 20;

/// The version of a delete whose commit is not known, until [`Copier::assign_tombstone_versions`] replaces it.
const UNKNOWN_VERSION: u64 = u64::MAX;

const MIN_PAUSE: Duration = Duration::from_millis(1);

pub enum CopyError {
    DamagedVictim(SegmentId, LogError),
    /// The process lacks file descriptors or memory. Nothing is listed yet, so the pass can be repeated.
    Exhausted(LogError),
    Store(StoreError),
}

impl CopyError {
    pub fn separate_exhaustion(self) -> Self {
        match self {
            Self::DamagedVictim(_, error) | Self::Store(StoreError::Log(error))
                if error.is_resource_exhausted() =>
            {
                Self::Exhausted(error)
            }
            error => error,
        }
    }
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
    /// The checksum and the value. They are copied unverified, so damage stays detectable.
    stored: &'a [u8],
}

pub struct Copier<'a> {
    node: &'a Arc<Node>,
    plan: &'a Plan,
    pub output: Output<'a>,
    /// The victims that are copied or being copied. Only they are certain to go with this pass.
    copied_count: usize,
    min_horizon: u64,
    /// When the bytes read so far are due at the plan's rate.
    due_time: Instant,
    /// Of the current victim.
    history: HistoryCursor,
    released_ranges: BTreeSet<KeyRange>,
}

impl<'a> Copier<'a> {
    pub fn new(node: &'a Arc<Node>, plan: &'a Plan) -> Self {
        let output = Output::new(node.log.get_directory(), plan.horizon);
        Self {
            node,
            plan,
            output,
            copied_count: 0,
            min_horizon: 0,
            due_time: Instant::now(),
            history: HistoryCursor::default(),
            released_ranges: BTreeSet::new(),
        }
    }

    /// Victims must come in the order of the plan.
    pub async fn copy_victim(&mut self, victim: SegmentId) -> Result<(), CopyError> {
        self.copied_count += 1;
        self.min_horizon = self.plan.get_min_horizon(self.copied_count);
        let history = self.node.state.segments.lock().start_copy(victim);
        self.history = HistoryCursor::new(history);
        let damaged = |error| CopyError::DamagedVictim(victim, error);
        // Declared before the reader, whose buffer keeps its size to the end of the victim.
        let mut large_batch_guard = None;
        let mut reader = self.node.log.open_reader(victim).map_err(damaged)?;
        loop {
            if self.node.is_stopped() {
                return Err(LogError::Closed.into());
            }
            if large_batch_guard.is_none()
                && reader.peek_batch_length().map_err(damaged)? > MAX_SMALL_BATCH_LENGTH
            {
                large_batch_guard = Some(self.node.cleaner.large_batch_lock.lock().await);
            }
            let Some(batch) = reader.read_next_batch().map_err(damaged)? else { return Ok(()) };
            // A copy would hide the damage under a new checksum, and replace the mirror's intact batch.
            if self.node.may_have_mirrors() && !batch.is_intact() {
                let path = self.node.log.get_segment_path(victim);
                return Err(damaged(LogError::from_corruption(
                    &path,
                    batch.location.offset,
                    "batch is damaged",
                )));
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
        let (mut rows, mut keys) = (Vec::new(), Vec::new());
        for record in batch.parse_records() {
            if rows.len() >= MAX_LOOKUP_ROW_COUNT {
                self.copy_live_rows(&mut rows).await?;
            }
            let record = record.map_err(damaged)?;
            let commit_version = self.history.find_version(&record);
            if let Some(version) = commit_version
                && decode_prepared_keys(&record, &mut keys).is_some()
            {
                self.add_writes(&mut rows, &record, &keys, version, commit_version)?;
                continue;
            }
            match decode_record(&record).map_err(damaged)? {
                LogRecord::Prepare(vote) => {
                    let in_doubt_location = {
                        let shard = self.node.state.branches.lock_shard(&vote.id);
                        shard
                            .prepared
                            .get(&vote.id)
                            .filter(|branch| branch.sequence == record.sequence)
                            .map(|branch| branch.location)
                    };
                    match in_doubt_location {
                        Some(location) if location == record.location => {
                            self.output.add_prepare(vote, &record)?
                        }
                        // A crash left two copies, and the branch uses the other.
                        Some(_) => {}
                        None => self.add_writes(&mut rows, &record, &vote.keys, UNKNOWN_VERSION, None)?,
                    }
                }
                LogRecord::Update { decision, writes } => {
                    self.add_writes(&mut rows, &record, &writes, record.sequence, commit_version)?;
                    decision.map_or(Ok(()), |decision| self.copy_decision(record.sequence, decision))?;
                }
                LogRecord::Release(range) => {
                    // One merged range replaces every record that it covers.
                    let merged = self.plan.filter.released.find_range(&range.start);
                    self.released_ranges.insert(
                        merged.map_or(range, |(start, end)| KeyRange {
                            start: start.clone(),
                            end: end.clone(),
                        }),
                    );
                }
                LogRecord::Rows(relocated) => {
                    for (key, entry) in list_row_entries(&relocated, get_payload_location(&record)) {
                        self.add_row(&mut rows, &record, key, entry, None)?;
                    }
                }
                LogRecord::Decisions(packed) => {
                    for (sequence, decision) in unpack_decisions(&packed, &record).map_err(damaged)? {
                        self.copy_decision(sequence, decision)?;
                    }
                }
                LogRecord::Summary(_) => {}
            }
        }
        self.copy_live_rows(&mut rows).await
    }

    /// Empties `rows`.
    async fn copy_live_rows(&mut self, rows: &mut Vec<Row<'_>>) -> Result<(), CopyError> {
        self.assign_tombstone_versions(rows);
        self.node.environment.yield_at("cleaner.before_lookups").await;
        for group in rows.chunks(MAX_LOOKUP_ROW_COUNT) {
            let current_entries = self.look_up_rows(group).await?;
            self.copy_current_rows(group, current_entries)?;
        }
        rows.clear();
        Ok(())
    }

    fn copy_current_rows(
        &mut self,
        rows: &[Row<'_>],
        current_entries: Vec<Option<Entry>>,
    ) -> Result<(), LogError> {
        for (Row { key, entry, stored }, current) in rows.iter().zip(current_entries) {
            let current = current.filter(|current| current.value != Value::Tombstone);
            match (entry.value, current) {
                (Value::Tombstone, None) => self.output.add_tombstone(key, entry.version)?,
                (Value::Location { segment, offset, .. }, Some(current)) if current.value == entry.value => {
                    self.output.add_value(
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
    /// deletes took effect. If the key is absent at the lookup that follows, a tombstone dated now is right.
    /// An earlier date is not: the decision may have come after the pass's horizon, and the tombstone would
    /// be dropped while a segment of that horizon still has the value.
    fn assign_tombstone_versions(&self, rows: &mut Vec<Row<'_>>) {
        let mut applied_sequence = None;
        rows.retain_mut(|Row { entry, .. }| {
            if *entry != (Entry { version: UNKNOWN_VERSION, value: Value::Tombstone }) {
                return true;
            }
            entry.version = *applied_sequence.get_or_insert_with(|| {
                let sequence = self.node.log.get_end_position().sequence;
                // A record is applied before its shard is unlocked, so the lookup sees all up to `sequence`.
                self.node.state.branches.lock_each_shard().for_each(drop);
                sequence
            });
            entry.version >= self.min_horizon
        });
    }

    /// `version` is the one that a copy of a tombstone gets.
    fn add_writes<'b>(
        &mut self,
        rows: &mut Vec<Row<'b>>,
        record: &Record<'b>,
        keys: &[LockedKey<impl AsRef<[u8]>>],
        version: u64,
        commit_version: Option<u64>,
    ) -> Result<(), StoreError> {
        list_writes(keys, get_payload_location(record)).try_for_each(|write| {
            self.add_row(
                rows,
                record,
                write.key.as_ref(),
                Entry { version, value: write.value },
                commit_version,
            )
        })
    }

    /// Drops the row, copies it, or adds it to the `rows` that need a lookup. `commit_version` is set if
    /// the history lists the commit of `record`.
    fn add_row<'b>(
        &mut self,
        rows: &mut Vec<Row<'b>>,
        record: &Record<'b>,
        key: &[u8],
        entry: Entry,
        commit_version: Option<u64>,
    ) -> Result<(), StoreError> {
        let stored = match entry.value {
            Value::Location { offset, .. } if self.history.is_dead(offset) => return Ok(()),
            Value::Location { offset, length, .. } => {
                let stored = &record.payload[(offset - get_payload_location(record).offset) as usize..]
                    [..(length + VALUE_CHECKSUM_SIZE) as usize];
                // `Forget` does not name the heuristic row that it deletes.
                if let Some(version) = commit_version.filter(|_| key[0] == ROW_SPACE) {
                    if cfg!(debug_assertions) {
                        self.check_against_index(key, Entry { version, ..entry })?;
                    }
                    let source = Location { offset, ..record.location };
                    return Ok(self.output.add_value(key, version, stored, source)?);
                }
                stored
            }
            _ if entry.version < self.min_horizon => return Ok(()),
            _ => &[],
        };
        rows.push(Row { key: key.into(), entry, stored });
        Ok(())
    }

    /// Fails if the index shows that `entry` was dead when the pass started, or has another version.
    fn check_against_index(&self, key: &[u8], entry: Entry) -> Result<(), StoreError> {
        let min_later_version = self.plan.horizon.max(entry.version.saturating_add(1));
        match self.node.state.index.peek_all(&[key], ReadMode::CachedOnly)[0] {
            Ok(Some(current)) if current != entry && current.version < min_later_version => {
                Err(StoreError::IndexDamaged(format!(
                    "key {} has {current:?}, but its history has {entry:?}",
                    describe_key(key)
                )))
            }
            // Otherwise they agree, the read would block, or a later tombstone has been dropped.
            _ => Ok(()),
        }
    }

    fn copy_decision(&mut self, sequence: u64, mut decision: Decision) -> Result<(), LogError> {
        decision.prepare_sequence.take_if(|prepare_sequence| {
            !self.plan.may_hold_prepare(*prepare_sequence, sequence, self.copied_count)
        });
        let is_obsolete = self.plan.filter.is_decision_obsolete(&decision);
        if is_obsolete && decision.prepare_sequence.is_none() {
            return Ok(());
        }
        self.output.add_decision(sequence, decision, is_obsolete)
    }

    async fn look_up_rows(&self, rows: &[Row<'_>]) -> Result<Vec<Option<Entry>>, StoreError> {
        let mut entries = vec![None; rows.len()];
        let mut cold_keys = Vec::new();
        let keys: Vec<&[u8]> = rows.iter().map(|row| &*row.key).collect();
        for (index, result) in
            self.node.state.index.peek_all(&keys, ReadMode::CachedOnly).into_iter().enumerate()
        {
            match result {
                Err(IndexError::WouldBlock) => cold_keys.push((index, rows[index].key.clone())),
                result => entries[index] = result?,
            }
        }
        // Neighbouring keys share index blocks.
        cold_keys.sort_by(|(_, left), (_, right)| left.cmp(right));
        let jobs = cold_keys.chunks(cold_keys.len().div_ceil(COLD_LOOKUP_PARALLELISM).max(1)).map(|chunk| {
            let (node, chunk) = (self.node.clone(), chunk.to_vec());
            self.node.environment.run_blocking(move || {
                let keys: Vec<&[u8]> = chunk.iter().map(|(_, key)| &**key).collect();
                let results = node.state.index.peek_all(&keys, ReadMode::Blocking);
                chunk.iter().map(|(index, _)| *index).zip(results).collect::<Vec<_>>()
            })
        });
        for results in join_all(jobs).await {
            for (index, entry) in results.ok_or(LogError::Closed)? {
                entries[index] = entry?;
            }
        }
        Ok(entries)
    }
}
