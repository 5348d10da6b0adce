//! An alternative to sweeps: every overwrite and commit is an index entry, keyed by its location.
//!
//! It needs no memory for marks, but adds four index entries to a branch's five. `XALOG_DEAD_OFFSETS=1` turns it
//! on for a comparison, with one store in the process; see `journal/cold-cleaning.md`. Offsets are not logged, so
//! it covers only the segments that this process wrote.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{LazyLock, OnceLock},
};

use parking_lot::Mutex;
use xalog_index::{Entry, Index, IndexError, Key, Value};
use xalog_log::{Manifest, SegmentId};
use xalog_platform::file_system::ReadMode;

use crate::state::{
    liveness::{Liveness, UnlocatedKeys},
    released::OutcomeFilter,
};

const EVENT_SPACE: u8 = 3;

pub static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("XALOG_DEAD_OFFSETS").is_some());
pub static RETIRED_SEGMENTS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
/// Of the first head segment and the first sealed segment of this process.
static FIRST_NUMBERS: OnceLock<(u64, u64)> = OnceLock::new();

pub fn start_recording(manifest: &Manifest) {
    FIRST_NUMBERS.get_or_init(|| (manifest.next_head_number, manifest.next_sealed_number));
}

pub fn covers_segment(segment: SegmentId) -> bool {
    let is_new = |&(head, sealed)| segment.get_number() >= if segment.is_head() { head } else { sealed };
    *IS_ENABLED && FIRST_NUMBERS.get().is_some_and(is_new)
}

fn to_event_key(segment: SegmentId, offset: u32) -> Key {
    Key::from_parts(&[&[EVENT_SPACE], &segment.0.to_be_bytes(), &offset.to_be_bytes()])
}

/// `offset` is that of a value that record `sequence` overwrote, or of a prepare record that it committed.
pub fn record_event(index: &Index, segment: SegmentId, offset: u32, sequence: u64) {
    if covers_segment(segment) {
        index.insert(
            to_event_key(segment, offset),
            Entry { version: sequence, value: Value::Outcome { kind: 0, time: 0 } },
        );
    }
}

pub fn extend_filter(filter: OutcomeFilter) -> impl Fn(&[u8], &Entry) -> bool {
    let retired = RETIRED_SEGMENTS.lock().clone();
    move |key, entry| match (key[0], key[1..].first_chunk()) {
        (EVENT_SPACE, Some(segment)) => retired.contains(&u64::from_be_bytes(*segment)),
        _ => filter.is_obsolete(key, entry),
    }
}

pub struct VictimEvents {
    sequences: BTreeMap<u32, u64>,
    unlocated_keys: UnlocatedKeys,
}

impl VictimEvents {
    pub fn read_from(
        index: &Index,
        victim: SegmentId,
        unlocated_keys: UnlocatedKeys,
    ) -> Result<Self, IndexError> {
        let page = index.scan(
            &to_event_key(victim, 0),
            &to_event_key(victim, u32::MAX),
            usize::MAX,
            ReadMode::Blocking,
        )?;
        let parse_event =
            |(key, entry): (Key, Entry)| Some((u32::from_be_bytes(*key.last_chunk()?), entry.version));
        Ok(Self { sequences: page.entries.into_iter().filter_map(parse_event).collect(), unlocated_keys })
    }

    pub fn find_liveness(
        &self,
        key: &[u8],
        record_offset: u32,
        value_offset: u32,
        stated_version: Option<u64>,
    ) -> Liveness {
        match stated_version.or_else(|| self.sequences.get(&record_offset).copied()) {
            _ if self.sequences.contains_key(&value_offset) => Liveness::Dead,
            Some(version) if !self.unlocated_keys.may_contain(key) => Liveness::Live { version },
            _ => Liveness::Unknown,
        }
    }
}
