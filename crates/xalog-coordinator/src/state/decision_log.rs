//! The coordinator's durable state: its records, and the state that replaying them yields.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;
use xalog_log::{
    Log, LogError, LogOptions, RecordBuffer, RecoveringLog, create_log, create_log_in_format,
    format::MIN_ACTIVE_FORMAT,
};
use xalog_platform::Environment;
use xalog_proto::HistoryPoint;

use crate::{
    CoordinatorId, StoreKey,
    id::TransactionId,
    state::{epochs::EpochHistory, finished_ids::FinishedIds, pins::PinTable, table::Participants},
};

/// Enough for a commit record with four participants.
const RECORD_CAPACITY: usize = 128;

/// A store's history point without its store ID and timelines. The default precedes every real point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub incarnation: u64,
    pub synced_position: u64,
}

impl Point {
    /// Returns `None` for the default.
    pub fn to_history_point(self, store_id: [u8; 16], timeline_ids: Vec<u64>) -> Option<HistoryPoint> {
        let Self { incarnation, synced_position } = self;
        (self != Self::default()).then(|| HistoryPoint {
            store_id: store_id.into(),
            incarnation,
            synced_position,
            timeline_ids,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreRecord {
    pub store_id: [u8; 16],
    pub endpoint: String,
}

/// Encoded with postcard, so the order of variants and fields is part of the format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    /// Format versions 1 and 2 have this in place of `Epochs`.
    Epoch {
        coordinator_id: CoordinatorId,
        epoch: u64,
    },
    /// Durable before the store takes part in a transaction.
    Store(StoreRecord),
    Retired(StoreKey),
    /// Unless the transaction is one-sync, durable before any `Commit` is sent. Each point covers that participant's
    /// vote.
    Commit {
        id: TransactionId,
        participants: SmallVec<[(StoreKey, Point); 4]>,
    },
    /// These commits need no resending. The points cover their acknowledgements.
    Delivered {
        ids: Vec<TransactionId>,
        points: Vec<(StoreKey, Point)>,
    },
    /// The store's earlier points may be in a history whose loss the operator accepted.
    AcceptedLoss(StoreKey),
    /// Durable before the last of `epochs` issues an ID.
    Epochs {
        coordinator_id: CoordinatorId,
        epochs: EpochHistory,
    },
    /// Replaces the previous table. Durable before a pinned store takes part in a transaction.
    Pins(PinTable),
    /// The `timeline_ids` of the store's newest point.
    Timelines(StoreKey, Vec<u64>),
}

/// A record, and what may follow its last field.
#[derive(Deserialize)]
struct ExtendedRecord(Record, #[serde(deserialize_with = "decode_suffix")] Option<FinishedIds>);

fn decode_suffix<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<FinishedIds>, D::Error> {
    Ok(FinishedIds::deserialize(deserializer).ok())
}

impl Record {
    /// `ids` follows a record without effect, so that release 0.3.0 still opens the log.
    pub fn encode_finished_ids(ids: &FinishedIds) -> RecordBuffer {
        RecordBuffer::encode(&(Self::Delivered { ids: Vec::new(), points: Vec::new() }, ids), RECORD_CAPACITY)
    }

    pub fn encode(&self) -> RecordBuffer {
        RecordBuffer::encode(self, RECORD_CAPACITY)
    }

    /// A commit record that leaves the points to other records.
    pub fn from_participants(id: TransactionId, participants: &Participants) -> Self {
        Self::Commit {
            id,
            participants: participants.iter().map(|each| (each.store, Point::default())).collect(),
        }
    }
}

#[derive(Default)]
pub(crate) struct LoggedState {
    /// `None` for a new log.
    pub owner: Option<(CoordinatorId, EpochHistory)>,
    pins: Option<PinTable>,
    pub stores: BTreeMap<StoreKey, StoreRecord>,
    pub points: HashMap<StoreKey, Point>,
    pub timeline_ids: HashMap<StoreKey, Vec<u64>>,
    pub retired_keys: Vec<StoreKey>,
    pub undelivered_commits: HashMap<TransactionId, SmallVec<[StoreKey; 4]>>,
}

impl LoggedState {
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Epoch { coordinator_id, epoch } => {
                self.owner.get_or_insert((coordinator_id, EpochHistory::default())).1.add_epoch(epoch)
            }
            Record::Epochs { coordinator_id, epochs } => self.owner = Some((coordinator_id, epochs)),
            Record::Pins(pins) => self.pins = Some(pins),
            Record::Store(store) => drop(self.stores.insert(StoreKey::from_store_id(&store.store_id), store)),
            Record::Retired(key) => {
                self.stores.remove(&key);
                if !self.retired_keys.contains(&key) {
                    self.retired_keys.push(key);
                }
            }
            Record::AcceptedLoss(key) => drop((self.points.remove(&key), self.timeline_ids.remove(&key))),
            Record::Timelines(key, ids) => drop(self.timeline_ids.insert(key, ids)),
            Record::Commit { id, participants } => {
                self.undelivered_commits.insert(id, participants.iter().map(|&(key, _)| key).collect());
                self.advance_points(&participants);
            }
            Record::Delivered { ids, points } => {
                ids.iter().for_each(|id| drop(self.undelivered_commits.remove(id)));
                self.advance_points(&points);
            }
        }
    }

    /// A log of format version 1 or 2 has its pins in its `Store` records.
    pub fn get_pins(&self) -> PinTable {
        let list_pins = || self.stores.iter().map(|(&key, store)| (store.endpoint.clone(), key)).collect();
        self.pins.clone().unwrap_or_else(|| match &self.owner {
            Some((_, epochs)) => PinTable::new(list_pins()).with_unknown_endpoint(epochs),
            None => PinTable::new(list_pins()),
        })
    }

    /// The newest point of the store, and its `timeline_ids`.
    pub fn get_point(&self, key: StoreKey) -> (Point, Vec<u64>) {
        let point = self.points.get(&key).copied().unwrap_or_default();
        (point, self.timeline_ids.get(&key).cloned().unwrap_or_default())
    }

    fn advance_points(&mut self, points: &[(StoreKey, Point)]) {
        for &(key, point) in points {
            let newest_point = self.points.entry(key).or_default();
            *newest_point = point.max(*newest_point);
        }
    }
}

/// A subdirectory, so that a node's log is never mistaken for a decision log.
fn get_log_directory(directory: &Path) -> PathBuf {
    directory.join("decisions")
}

/// Locks and replays the log in `directory`. Blocks.
pub(crate) fn replay_log(
    environment: &Environment,
    directory: &Path,
    options: LogOptions,
) -> Result<(RecoveringLog, LoggedState), LogError> {
    let mut log = RecoveringLog::open(environment, &get_log_directory(directory), options)?;
    let (mut state, mut ids_by_epoch) = (LoggedState::default(), BTreeMap::new());
    log.replay(None, |record| {
        let ExtendedRecord(record, finished_ids) = record.decode()?;
        state.apply_record(record);
        if let Some(ids) = finished_ids {
            let earlier_ids = ids_by_epoch.remove(&ids.get_epoch());
            ids_by_epoch.insert(ids.get_epoch(), earlier_ids.into_iter().fold(ids, FinishedIds::merge_ids));
        }
        Ok::<_, LogError>(())
    })?;
    if let Some((_, epochs)) = &mut state.owner {
        epochs.set_finished_ids(ids_by_epoch);
    }
    Ok((log, state))
}

/// Creates a log in `directory` that the previous release can open too, unless there is one. Blocks.
pub(crate) fn create_compatible_log(environment: &Environment, directory: &Path) -> Result<(), LogError> {
    match create_log_in_format(environment, &get_log_directory(directory), MIN_ACTIVE_FORMAT) {
        Err(LogError::NotEmpty(_)) => Ok(()),
        result => result.map(drop),
    }
}

/// Opens the log in `directory` for appending, after creating it if there is none. Blocks.
pub(crate) fn open_log(
    environment: &Environment,
    directory: &Path,
    options: LogOptions,
) -> Result<(Log, LoggedState), LogError> {
    let (log, state) = match replay_log(environment, directory, options.clone()) {
        Err(LogError::NoStore(log_directory)) => {
            create_log(environment, &log_directory)?;
            replay_log(environment, directory, options)?
        }
        result => result?,
    };
    Ok((log.start()?, state))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_format_version_2_keep_their_pins_and_their_epochs() {
        let epoch_record = [&[0][..], &[7; 8], &[0xff; 9], &[1]].concat();
        let store_record = [&[1][..], &[3; 16], &[3], b"a:1"].concat();
        let mut state = LoggedState::default();
        for bytes in [[&epoch_record[..9], &[1]].concat(), epoch_record, store_record] {
            state.apply_record(postcard::from_bytes(&bytes).unwrap());
        }
        let (coordinator_id, epochs) = state.owner.as_ref().unwrap();
        assert_eq!((*coordinator_id, epochs.get_last_epoch()), (CoordinatorId([7; 8]), u64::MAX));
        assert!(!epochs.contains_epoch(u64::MAX - 1) && epochs.contains_epoch(1));
        let check_store = |byte| state.get_pins().check_store("a:1", StoreKey([byte; 8]), &[]);
        assert!(check_store(3).is_ok() && check_store(4).is_err());
    }

    #[test]
    fn epochs_of_format_version_2_may_have_listed_any_endpoint() {
        let mut state = LoggedState::default();
        assert!(!state.get_pins().may_lack_participant(0));
        for epoch in [1, 2] {
            state.apply_record(postcard::from_bytes(&[&[0][..], &[7; 8], &[epoch]].concat()).unwrap());
        }
        let (mut pins, mut epochs) = (state.get_pins(), state.owner.unwrap().1);
        for epoch in [5, 6] {
            epochs.add_epoch(epoch);
            pins.start_epoch(&epochs, &["a:1"], &[], false);
            pins.pin_store("a:1", StoreKey([3; 8]));
        }
        assert_eq!([1, 2, 5, 6].map(|epoch| pins.may_lack_participant(epoch)), [true, true, false, false]);
        assert!(pins.list_unpinned_endpoints().is_empty());
    }
}
