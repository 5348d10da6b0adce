use std::{fmt, str::FromStr};

use crate::{StoreId, directory::LogDirectory, manifest::Manifest};

/// Earlier releases take the result of [`LogDirectory::get_initial_position`] for a diverged position.
const MIN_INITIAL_POSITION_FORMAT: u32 = 5;

/// The point after one confirmed record. It is the same on every member. No other history has it, except before the
/// first record: see [`LogDirectory::get_feed_position`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct HistoryPosition {
    pub timeline_id: u64,
    /// The one that wrote the record, or 0 before the first record.
    pub incarnation: u64,
    pub sequence: u64,
}

impl Manifest {
    pub fn get_history_position(&self, sequence: u64) -> HistoryPosition {
        let writer = self.incarnations.iter().rfind(|incarnation| incarnation.first_sequence <= sequence);
        let incarnation = writer.map_or(0, |incarnation| incarnation.id);
        HistoryPosition { timeline_id: self.timelines.get_current_id(), incarnation, sequence }
    }
}

impl LogDirectory {
    /// The position before the first record, with a part of the store's ID in place of an incarnation.
    pub fn get_initial_position(&self) -> HistoryPosition {
        self.get_manifest().get_history_position(0).with_store_id(self.get_identity().store_id)
    }

    /// The position for a consumer of the change feed, which no other store accepts.
    pub fn get_feed_position(&self, sequence: u64) -> HistoryPosition {
        let position = self.get_manifest().get_history_position(sequence);
        position.into_feed_position(self.get_identity().store_id, self.get_active_format())
    }
}

impl HistoryPosition {
    fn with_store_id(self, store_id: StoreId) -> Self {
        Self { incarnation: u128::from_be_bytes(store_id.0) as u64, ..self }
    }

    /// See [`LogDirectory::get_feed_position`].
    pub fn into_feed_position(self, store_id: StoreId, active_format: u32) -> Self {
        match self.sequence == 0 && active_format >= MIN_INITIAL_POSITION_FORMAT {
            true => self.with_store_id(store_id),
            false => self,
        }
    }
}

impl fmt::Display for HistoryPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{:x}-{}", self.timeline_id, self.incarnation, self.sequence)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the position is not one that a store has returned")]
pub struct ParsePositionError;

impl FromStr for HistoryPosition {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(3, '-');
        let mut parse_part = |radix| {
            parts.next().and_then(|part| u64::from_str_radix(part, radix).ok()).ok_or(ParsePositionError)
        };
        Ok(Self { timeline_id: parse_part(16)?, incarnation: parse_part(16)?, sequence: parse_part(10)? })
    }
}
