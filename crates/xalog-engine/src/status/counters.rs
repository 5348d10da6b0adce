//! What requests, workers and recovery record for the status.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

#[derive(Clone, Debug, Default)]
pub struct RecoveryReport {
    pub duration: Duration,
    pub replayed_bytes: u64,
    /// The part of `replayed_bytes` that a standby had replayed before the engine was opened.
    pub standby_bytes: u64,
    pub was_rebuilt: bool,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(super) lock_wait_count: AtomicU64,
    pub(super) lock_conflict_count: AtomicU64,
    pub(super) congestion_conflict_count: AtomicU64,
    pub(super) escrow_wait_count: AtomicU64,
    pub(super) damaged_read_count: AtomicU64,
    pub(super) scan_skipped_key_count: AtomicU64,
    pub(super) throttle_count: AtomicU64,
    pub(super) checkpoint_count: AtomicU64,
    pub(super) checkpoint_written_bytes: AtomicU64,
    pub(super) cleaned_segment_count: AtomicU64,
    pub(super) cleaner_written_bytes: AtomicU64,
    pub(super) index_sweep_count: AtomicU64,
    pub(super) sweep_time_ms: AtomicU64,
    pub(super) cleaner_lookup_count: AtomicU64,
}

impl Counters {
    pub fn add_lock_wait(&self) {
        self.lock_wait_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_lock_conflict(&self) {
        self.lock_conflict_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_congestion_conflict(&self) {
        self.congestion_conflict_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_escrow_wait(&self) {
        self.escrow_wait_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_scan_skipped_keys(&self, key_count: usize) {
        // Most scans skip none, and must not contend for the cache line.
        if key_count > 0 {
            self.scan_skipped_key_count.fetch_add(key_count as u64, Ordering::Relaxed);
        }
    }

    pub fn add_damaged_read(&self) {
        self.damaged_read_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_throttle(&self) {
        self.throttle_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_checkpoint(&self, file_length: usize) {
        self.checkpoint_count.fetch_add(1, Ordering::Relaxed);
        self.checkpoint_written_bytes.fetch_add(file_length as u64, Ordering::Relaxed);
    }

    pub fn add_cleaned_segments(&self, count: usize) {
        self.cleaned_segment_count.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn add_index_sweep(&self, duration: Duration) {
        self.sweep_time_ms.fetch_add(duration.as_millis() as u64, Ordering::Relaxed);
        self.index_sweep_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_cleaner_lookups(&self, key_count: usize) {
        self.cleaner_lookup_count.fetch_add(key_count as u64, Ordering::Relaxed);
    }

    pub fn add_cleaner_output(&self, length: u32) {
        self.cleaner_written_bytes.fetch_add(length.into(), Ordering::Relaxed);
    }
}
