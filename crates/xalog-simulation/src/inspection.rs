//! Reads a copy of the log to see what the cleaner has done. No check of a reply depends on it.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use xalog_engine::{
    BranchId, LOG_DIRECTORY_NAME,
    records::{LockedKey, LogRecord, decode_record, unpack_decisions},
};
use xalog_log::{LogError, LogOptions, Record, RecoveringLog, SegmentId};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{SimulatedScheduler, build_runtime},
};

use crate::{coverage::Coverage, world::DATA_DIRECTORY};

/// Keys include their key space.
#[derive(Clone, Debug, Default)]
pub struct LogContents {
    pub keys_with_value: BTreeSet<Vec<u8>>,
    pub keys_with_tombstone: BTreeSet<Vec<u8>>,
    /// The keys and versions of the tombstones that the cleaner wrote.
    pub copied_tombstones: BTreeSet<(Vec<u8>, u64)>,
    pub decided_branches: BTreeSet<BranchId>,
    /// The sequence numbers of prepare records.
    pub prepares: BTreeSet<u64>,
    pub relocated_prepares: BTreeSet<u64>,
    /// A crash between the two ends of a relocation leaves two copies.
    pub duplicated_prepare_count: u64,
    /// The segments and horizons of live lists.
    pub live_lists: BTreeSet<(SegmentId, u64)>,
    pub has_torn_tail: bool,
    pub last_batch: Option<xalog_log::Location>,
}

impl LogContents {
    pub fn read_from(disk: &SimulatedDisk) -> Result<Self> {
        let runtime = build_runtime();
        let _context = runtime.enter();
        let environment = SimulatedScheduler::new(0).create_environment(&disk.fork(0));
        let path = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME);
        let mut log = RecoveringLog::open(&environment, &path, LogOptions::default())?;
        let mut contents = Self::default();
        let end = log.replay(None, |record| contents.add_record(&record))?;
        (contents.has_torn_tail, contents.last_batch) =
            (end.torn_tail.is_some(), end.tip.map(|tip| tip.last_batch));
        for segment in log.get_directory().get_manifest().segments.keys().filter(|segment| !segment.is_head())
        {
            let mut reader = log.get_directory().open_reader(*segment)?;
            while let Some(batch) = reader.read_next_batch()? {
                batch.parse_records().try_for_each(|record| contents.add_record(&record?))?;
            }
        }
        Ok(contents)
    }

    fn add_row(&mut self, key: &[u8], has_value: bool) {
        if has_value { &mut self.keys_with_value } else { &mut self.keys_with_tombstone }
            .insert(key.to_vec());
    }

    fn add_writes(&mut self, keys: &[LockedKey]) {
        for LockedKey { key, access } in keys {
            if let Some((length, _)) = access.get_stored_row() {
                self.add_row(key, length.is_some());
            }
        }
    }

    fn add_record(&mut self, record: &Record<'_>) -> Result<(), LogError> {
        match decode_record(record)? {
            LogRecord::Prepare(vote) => {
                self.add_writes(&vote.keys);
                self.duplicated_prepare_count += u64::from(!self.prepares.insert(record.sequence));
                self.relocated_prepares
                    .extend((!record.location.segment.is_head()).then_some(record.sequence));
            }
            LogRecord::Update { decision, writes } => {
                self.add_writes(&writes);
                self.decided_branches.extend(decision.map(|decision| decision.id));
            }
            LogRecord::Rows(rows) => {
                for row in rows {
                    self.add_row(&row.key, row.length.is_some());
                    self.copied_tombstones
                        .extend(row.length.is_none().then(|| (row.key.to_vec(), row.version)));
                }
            }
            LogRecord::Decisions(packed) => {
                let decisions = unpack_decisions(&packed, record)?;
                self.decided_branches.extend(decisions.into_iter().map(|(_, decision)| decision.id));
            }
            LogRecord::LiveList(list) => self.live_lists.extend([(list.segment, list.horizon)]),
            _ => {}
        }
        Ok(())
    }

    /// Counts what has changed since `earlier`. These are lower bounds: a record that came and went
    /// in between is not seen.
    pub fn count_changes(&self, earlier: &Self, coverage: &mut Coverage) {
        let dropped_tombstones = earlier.keys_with_tombstone.difference(&self.keys_with_tombstone);
        let counts = [
            (
                "dropped tombstones",
                dropped_tombstones.filter(|key| !self.keys_with_value.contains(*key)).count(),
            ),
            ("dropped decisions", earlier.decided_branches.difference(&self.decided_branches).count()),
            ("relocated prepares", self.relocated_prepares.difference(&earlier.relocated_prepares).count()),
            ("prepares with two copies", self.duplicated_prepare_count as usize),
            (
                "live lists of head segments",
                self.live_lists
                    .difference(&earlier.live_lists)
                    .filter(|(segment, _)| segment.is_head())
                    .count(),
            ),
            ("dropped live lists", earlier.live_lists.difference(&self.live_lists).count()),
            ("torn tails", self.has_torn_tail.into()),
        ];
        counts.into_iter().for_each(|(name, count)| coverage.add_count("log", name, count as u64));
    }
}
