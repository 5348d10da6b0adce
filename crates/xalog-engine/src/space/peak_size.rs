//! The size that the reserve has needed recently.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than a checkpoint interval under load, and than the wait of an admitted record for its write.
const WINDOW_DURATION: Duration = Duration::from_secs(30);

/// The largest size of the current and the previous window.
pub struct PeakSize {
    window_start_time: Instant,
    current_peak: u64,
    previous_peak: u64,
    /// The size for which the latest large record was admitted.
    pub extended_size: u64,
}

impl PeakSize {
    pub fn new(size: u64) -> Self {
        Self { window_start_time: Instant::now(), current_peak: size, previous_peak: 0, extended_size: 0 }
    }

    /// Returns the peak.
    pub fn record_size(&mut self, size: u64) -> u64 {
        if self.window_start_time.elapsed() >= WINDOW_DURATION {
            (self.window_start_time, self.previous_peak) =
                (Instant::now(), std::mem::take(&mut self.current_peak));
        }
        self.current_peak = self.current_peak.max(size);
        self.current_peak.max(self.previous_peak)
    }
}
