//! Counters of the log writer.

use std::time::Duration;

/// Upper bounds of the sync latency buckets. One more bucket counts everything slower.
pub const SYNC_LATENCY_BOUNDS_US: [u64; 13] =
    [100, 200, 400, 800, 1_600, 3_200, 6_400, 12_800, 25_600, 51_200, 102_400, 409_600, 1_638_400];

#[derive(Clone, Debug, Default)]
pub struct LogStatistics {
    pub batch_count: u64,
    /// Bytes of batches in head segments, padding included.
    pub written_bytes: u64,
    /// Time spent in the write and the sync of all batches.
    pub sync_time: Duration,
    /// The sum of the squares of those latencies, in square microseconds. It wraps around.
    pub squared_sync_microseconds: u64,
    pub last_sync_latency: Duration,
    /// Grows with each attempt to allocate a head segment, and with each synced piece of one.
    pub allocation_step_count: u64,
    /// Batches by latency; not cumulative. See [`SYNC_LATENCY_BOUNDS_US`].
    pub sync_latency_counts: [u64; SYNC_LATENCY_BOUNDS_US.len() + 1],
}

impl LogStatistics {
    pub(crate) fn record_batch(&mut self, length: usize, latency: Duration) {
        self.batch_count += 1;
        self.written_bytes += length as u64;
        self.sync_time += latency;
        self.last_sync_latency = latency;
        self.squared_sync_microseconds =
            self.squared_sync_microseconds.wrapping_add((latency.as_micros() as u64).saturating_pow(2));
        let bucket = SYNC_LATENCY_BOUNDS_US.partition_point(|bound| u128::from(*bound) < latency.as_micros());
        self.sync_latency_counts[bucket] += 1;
    }
}
