//! Statistics of the current period and the previous one, which need no timer to expire.

use std::time::Duration;

use tokio::time::Instant;

use crate::tuning::DIAGNOSTICS_PERIOD;

pub(super) struct WindowClock {
    start_time: Instant,
}

impl WindowClock {
    pub fn start() -> Self {
        Self { start_time: Instant::now() }
    }

    pub fn get_period(&self) -> u32 {
        self.start_time.elapsed().div_duration_f64(DIAGNOSTICS_PERIOD) as u32
    }

    pub fn get_window_length(&self) -> Duration {
        let window_start = DIAGNOSTICS_PERIOD * self.get_period().saturating_sub(1);
        self.start_time.elapsed().saturating_sub(window_start)
    }
}

/// Each value has its period. The index is that period's parity.
#[derive(Default)]
pub(super) struct RecentWindow<T>([(u32, T); 2]);

impl<T: Default> RecentWindow<T> {
    pub fn get_current(&mut self, period: u32) -> &mut T {
        let slot = &mut self.0[period as usize % 2];
        if slot.0 < period {
            *slot = (period, T::default());
        }
        &mut slot.1
    }

    /// Older first.
    pub fn list_values(&self, period: u32) -> impl Iterator<Item = &T> {
        let slots = [period + 1, period].map(|parity| &self.0[parity as usize % 2]);
        slots.into_iter().filter(move |(slot_period, _)| slot_period + 1 >= period).map(|(_, value)| value)
    }
}
