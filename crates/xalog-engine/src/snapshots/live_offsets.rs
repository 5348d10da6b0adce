//! Finds the values of a snapshot's range for a scan in log order.
//!
//! The log does not say which of its values are current, and a lookup for each would be a random read. So a sweep of
//! the index collects the offsets in as many segments as fit in memory, and another follows when those are read.
//! Offsets are only a cache: any request can cause the sweep that it needs. See `journal/log-order-scans.md`.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, LazyLock},
    time::Duration,
};

use foldhash::fast::FixedState;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_index::{Index, IndexError, Value};
use xalog_log::SegmentId;
use xalog_platform::parallel::run_jobs;

use super::rows::Snapshot;
use crate::{
    format::{keys::KeyRange, records::VALUE_CHECKSUM_SIZE},
    tuning::MAX_SWEEP_STEP_ENTRY_COUNT,
};

/// Of the scans that have offsets at one time.
pub const MAX_LOG_ORDER_SCAN_COUNT: usize = 2;
/// A scan that is idle for this long loses its offsets.
const SCAN_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A segment that is idle for this long no longer keeps its offsets during a sweep.
const SEGMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A random read costs about as much as reading this many bytes in sequence.
const RANDOM_READ_BYTES: u64 = 16 << 10;
/// A random read costs about as much as sweeping this many entries.
const MAX_SWEEP_COUNT: u64 = 128;
/// A sweep divides its range into this many parts, each with its own thread.
const SWEEP_PART_COUNT: usize = 4;
const OFFSET_SIZE: usize = size_of::<u32>();

#[derive(Default)]
struct UnsortedOffsets {
    offsets: Vec<u32>,
    end_offset: u32,
}

pub struct SegmentOffsets {
    /// Ascending. The first page of each segment sorts them, so that several threads share that work.
    pub offsets: LazyLock<Vec<u32>, Box<dyn FnOnce() -> Vec<u32> + Send>>,
    memory_bytes: usize,
    /// Of the last value.
    pub end_offset: u32,
    /// The next one that has a value of the range.
    pub next_segment: Option<SegmentId>,
}

impl UnsortedOffsets {
    fn get_memory_bytes(&self) -> usize {
        self.offsets.capacity() * OFFSET_SIZE
    }

    fn finish(self, next_segment: Option<SegmentId>) -> SegmentOffsets {
        let (memory_bytes, Self { mut offsets, end_offset }) = (self.get_memory_bytes(), self);
        let sort_offsets = move || {
            offsets.sort_unstable();
            offsets
        };
        SegmentOffsets {
            offsets: LazyLock::new(Box::new(sort_offsets)),
            memory_bytes,
            end_offset,
            next_segment,
        }
    }
}

/// What the first sweep has learned about the whole range.
#[derive(Clone, Copy)]
pub struct RangeSummary {
    pub first_segment: Option<SegmentId>,
    pub is_faster_in_key_order: bool,
}

struct Sweep {
    first_segment: SegmentId,
    /// The lowest one whose offsets did not fit.
    end_segment: Option<SegmentId>,
    /// Disjoint parts of the scan's range. Each step advances all of them.
    remaining_ranges: Vec<KeyRange>,
    segments: BTreeMap<SegmentId, UnsortedOffsets>,
    memory_bytes: usize,
    max_memory_bytes: usize,
    row_count: u64,
    /// Those with a value of the range, whether or not their offsets are kept. Only a sweep from the start of the log
    /// lists them.
    used_segments: Option<HashSet<SegmentId, FixedState>>,
}

/// Returns the segment, offset and length of the first values of `range`, and moves its start past them.
fn list_values(
    index: &Index,
    snapshot: &Snapshot,
    range: &mut KeyRange,
) -> Result<Vec<(SegmentId, u32, u32)>, IndexError> {
    let (mut values, mut position) = (Vec::new(), range.start.clone());
    let mut changed_keys = snapshot.list_changed_keys(range).peekable();
    let max_count = MAX_SWEEP_STEP_ENTRY_COUNT / SWEEP_PART_COUNT;
    index.sweep_view(&snapshot.cut.view, &mut position, &range.end, max_count, |key, entry| {
        let Value::Location { segment, offset, length } = entry.value else { return };
        while changed_keys.next_if(|changed_key| changed_key[..] < *key).is_some() {}
        if changed_keys.peek().is_some_and(|changed_key| changed_key[..] == *key) {
            return;
        }
        values.push((SegmentId(segment), offset, length));
    })?;
    drop(changed_keys);
    range.start = position;
    Ok(values)
}

impl Sweep {
    fn add_offset(&mut self, segment: SegmentId, offset: u32, length: u32) {
        let live_offsets = self.segments.entry(segment).or_default();
        if live_offsets.offsets.len() == live_offsets.offsets.capacity() {
            let old_bytes = live_offsets.get_memory_bytes();
            live_offsets.offsets.reserve_exact(live_offsets.offsets.len() / 8 + 16);
            self.memory_bytes += live_offsets.get_memory_bytes() - old_bytes;
        }
        live_offsets.offsets.push(offset);
        live_offsets.end_offset = live_offsets.end_offset.max(offset + VALUE_CHECKSUM_SIZE + length);
        while self.memory_bytes > self.max_memory_bytes && self.segments.len() > 1 {
            let (segment, live_offsets) = self.segments.pop_last().expect("there are several segments");
            (self.end_segment, self.memory_bytes) =
                (Some(segment), self.memory_bytes - live_offsets.get_memory_bytes());
        }
    }

    /// Returns whether the sweep is complete. After an error it cannot continue.
    fn advance(
        &mut self,
        index: &Index,
        snapshot: &Snapshot,
        thread_count: usize,
    ) -> Result<bool, IndexError> {
        let workers = &mut vec![(); thread_count.min(self.remaining_ranges.len())];
        let values =
            run_jobs(workers, &mut self.remaining_ranges, |(), range| list_values(index, snapshot, range))?;
        for (segment, offset, length) in values.into_iter().flatten() {
            self.row_count += 1;
            self.used_segments.iter_mut().for_each(|segments| _ = segments.insert(segment));
            if segment >= self.first_segment && self.end_segment.is_none_or(|end| segment < end) {
                self.add_offset(segment, offset, length);
            }
        }
        self.remaining_ranges.retain(|range| range.start != range.end);
        Ok(self.remaining_ranges.is_empty())
    }

    fn summarize_range(&self, snapshot: &Snapshot) -> Option<RangeSummary> {
        let (segments, lengths) =
            (self.used_segments.as_ref()?, &snapshot.cut.segments.get_manifest().segments);
        let log_bytes: u64 =
            segments.iter().filter_map(|segment| lengths.get(segment)).copied().map(u64::from).sum();
        let offset_bytes = self.row_count * OFFSET_SIZE as u64;
        let sweep_count = (offset_bytes / self.max_memory_bytes.max(1) as u64).min(segments.len() as u64);
        Some(RangeSummary {
            first_segment: self.segments.keys().next().copied(),
            is_faster_in_key_order: self.row_count * RANDOM_READ_BYTES <= log_bytes
                || sweep_count > MAX_SWEEP_COUNT,
        })
    }
}

struct SweptSegment {
    live_offsets: Arc<SegmentOffsets>,
    /// `None` before its first page and after its last.
    last_use_time: Option<Instant>,
}

#[derive(Default)]
struct SweptSegments {
    by_id: BTreeMap<SegmentId, SweptSegment>,
    summary: Option<RangeSummary>,
}

pub enum SweepStep {
    Advanced,
    /// Another request is sweeping, or the segments that are being read take the memory.
    Busy,
    /// The range has no value in the requested segment.
    UnusedSegment,
}

/// The offsets of one range of one snapshot.
pub struct LiveOffsets {
    snapshot_id: u64,
    range: KeyRange,
    max_memory_bytes: usize,
    /// Locked before `segments`.
    sweep: Mutex<Option<Sweep>>,
    segments: Mutex<SweptSegments>,
}

impl LiveOffsets {
    pub fn get_summary(&self) -> Option<RangeSummary> {
        self.segments.lock().summary
    }

    /// The segment keeps them during sweeps until [`Self::finish_segment`].
    pub fn get_segment_offsets(&self, segment: SegmentId) -> Option<Arc<SegmentOffsets>> {
        let mut segments = self.segments.lock();
        let swept = segments.by_id.get_mut(&segment)?;
        swept.last_use_time = Some(Instant::now());
        Some(swept.live_offsets.clone())
    }

    pub fn finish_segment(&self, segment: SegmentId) {
        self.segments.lock().by_id.entry(segment).and_modify(|swept| swept.last_use_time = None);
    }

    /// Returns `None` while the segments that are being read take half of the memory.
    fn start_sweep(&self, segment: Option<SegmentId>, now: Instant) -> Option<Sweep> {
        let by_id = &mut self.segments.lock().by_id;
        let is_in_use =
            |swept: &SweptSegment| swept.last_use_time.is_some_and(|time| now < time + SEGMENT_IDLE_TIMEOUT);
        let used_bytes: usize = by_id
            .values()
            .filter(|swept| is_in_use(swept))
            .map(|swept| swept.live_offsets.memory_bytes)
            .sum();
        if used_bytes > self.max_memory_bytes / 2 {
            return None;
        }
        by_id.retain(|_, swept| is_in_use(swept));
        Some(Sweep {
            first_segment: segment.unwrap_or(SegmentId(0)),
            end_segment: None,
            remaining_ranges: Vec::new(),
            segments: BTreeMap::new(),
            memory_bytes: 0,
            max_memory_bytes: self.max_memory_bytes - used_bytes,
            row_count: 0,
            used_segments: segment.is_none().then(HashSet::default),
        })
    }

    /// Blocks for one step towards the offsets of `segment`, or without one towards the summary.
    pub fn advance_sweep(
        &self,
        index: &Index,
        snapshot: &Snapshot,
        segment: Option<SegmentId>,
        now: Instant,
        thread_count: usize,
    ) -> Result<SweepStep, IndexError> {
        let Some(mut slot) = self.sweep.try_lock() else { return Ok(SweepStep::Busy) };
        // Another request's step may have preceded this one.
        if segment
            .map_or(self.get_summary().is_some(), |segment| self.segments.lock().by_id.contains_key(&segment))
        {
            return Ok(SweepStep::Advanced);
        }
        let Some(mut sweep) = slot.take().or_else(|| self.start_sweep(segment, now)) else {
            return Ok(SweepStep::Busy);
        };
        if sweep.remaining_ranges.is_empty() {
            let KeyRange { start, end } = self.range.clone();
            let split_keys = index.find_split_keys(&snapshot.cut.view, &start, &end, SWEEP_PART_COUNT)?;
            let bounds = [start].into_iter().chain(split_keys).chain([end]);
            sweep.remaining_ranges =
                bounds.tuple_windows().map(|(start, end)| KeyRange { start, end }).collect();
        }
        if !sweep.advance(index, snapshot, thread_count)? {
            *slot = Some(sweep);
            return Ok(SweepStep::Advanced);
        }
        let (summary, mut next_segment) = (sweep.summarize_range(snapshot), sweep.end_segment);
        let is_unused =
            segment == Some(sweep.first_segment) && !sweep.segments.contains_key(&sweep.first_segment);
        for (segment, live_offsets) in sweep.segments.into_iter().rev() {
            let live_offsets = live_offsets.finish(next_segment.replace(segment));
            // No other sweep may discard the first segment before the request that has waited for it.
            let last_use_time = (segment == sweep.first_segment).then_some(now);
            self.segments
                .lock()
                .by_id
                .entry(segment)
                .or_insert(SweptSegment { live_offsets: Arc::new(live_offsets), last_use_time });
        }
        let mut segments = self.segments.lock();
        segments.summary = segments.summary.or(summary);
        Ok(if is_unused { SweepStep::UnusedSegment } else { SweepStep::Advanced })
    }
}

/// The offsets of all scans, each with the time of its last request.
#[derive(Default)]
pub struct LiveOffsetCache(Mutex<Vec<(Arc<LiveOffsets>, Instant)>>);

impl LiveOffsetCache {
    /// Returns `None` if [`MAX_LOG_ORDER_SCAN_COUNT`] other scans have offsets.
    pub fn get_or_add_scan(
        &self,
        snapshot_id: u64,
        range: &KeyRange,
        max_memory_bytes: usize,
    ) -> Option<Arc<LiveOffsets>> {
        let mut scans = self.0.lock();
        let is_requested = |live_offsets: &LiveOffsets| {
            live_offsets.snapshot_id == snapshot_id && live_offsets.range == *range
        };
        if let Some((live_offsets, last_use_time)) =
            scans.iter_mut().find(|(live_offsets, _)| is_requested(live_offsets))
        {
            *last_use_time = Instant::now();
            return Some(live_offsets.clone());
        }
        (scans.len() < MAX_LOG_ORDER_SCAN_COUNT).then(|| {
            let (sweep, segments) = Default::default();
            let live_offsets = Arc::new(LiveOffsets {
                snapshot_id,
                range: range.clone(),
                max_memory_bytes,
                sweep,
                segments,
            });
            scans.push((live_offsets.clone(), Instant::now()));
            live_offsets
        })
    }

    pub fn remove_scan(&self, live_offsets: &Arc<LiveOffsets>) {
        self.0.lock().retain(|(other, _)| !Arc::ptr_eq(other, live_offsets));
    }

    /// Removes the offsets of idle scans, and of the snapshot `released_id`.
    pub(super) fn remove_unused(&self, released_id: Option<u64>) {
        self.0.lock().retain(|(live_offsets, last_use_time)| {
            Some(live_offsets.snapshot_id) != released_id && last_use_time.elapsed() < SCAN_IDLE_TIMEOUT
        });
    }
}
