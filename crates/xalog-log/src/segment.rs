//! Names for segments and for positions in them.

use std::fmt;

use serde::{Deserialize, Serialize};

const FILE_EXTENSION: &str = ".segment";

/// A head segment is appended to in sequence order. A sealed segment is written whole by the
/// cleaner. Each kind is numbered by itself, and the lowest bit is the kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u64);

impl SegmentId {
    pub fn from_head_number(number: u64) -> Self {
        Self(number << 1)
    }

    pub fn from_sealed_number(number: u64) -> Self {
        Self(number << 1 | 1)
    }

    pub fn is_head(self) -> bool {
        self.0 & 1 == 0
    }

    pub fn get_number(self) -> u64 {
        self.0 >> 1
    }

    /// The next segment of the same kind.
    pub fn get_successor(self) -> Self {
        Self(self.0 + 2)
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let segment = match name.strip_suffix(FILE_EXTENSION)?.split_once('-')? {
            ("head", number) => Self::from_head_number(number.parse().ok()?),
            ("sealed", number) => Self::from_sealed_number(number.parse().ok()?),
            _ => return None,
        };
        (segment.to_string() == name).then_some(segment)
    }
}

/// The file name.
impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_head() { "head" } else { "sealed" };
        write!(formatter, "{kind}-{:012}{FILE_EXTENSION}", self.get_number())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub segment: SegmentId,
    pub offset: u32,
}

impl Location {
    pub fn advance_by(self, byte_count: u32) -> Self {
        Self { segment: self.segment, offset: self.offset.saturating_add(byte_count) }
    }
}

/// The point just after one record, from which a replay can resume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The record's sequence number. The first record has 1.
    pub sequence: u64,
    /// The start of the batch that holds the record.
    pub batch: Location,
}

impl LogPosition {
    /// The position before the first record of a new log.
    pub const START: Self = Self { sequence: 0, batch: Location { segment: SegmentId(0), offset: 0 } };
}
