use std::{fmt, str::FromStr};

use crate::manifest::Manifest;

/// The point after one confirmed record. It is the same on every member, and no other history has it.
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
