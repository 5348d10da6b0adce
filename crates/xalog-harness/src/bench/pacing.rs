//! The arrival schedule of an open-loop run, and a timer precise enough to follow it.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

use crate::workload::LoadShape;

impl LoadShape {
    pub fn has_bursts(&self) -> bool {
        self.burst_seconds > 0.0
    }

    /// The factor by which the load is multiplied `elapsed` after the start.
    pub fn get_factor(&self, elapsed: Duration) -> f64 {
        let is_burst =
            self.has_bursts() && elapsed.as_secs_f64() % self.burst_period_seconds < self.burst_seconds;
        if is_burst { self.burst_factor } else { 1.0 }
    }

    /// The intended start of the booking with `index`, at a base rate of `rate` a second.
    pub fn compute_arrival_time(&self, index: u64, rate: f64) -> Duration {
        // `work` is the time at which the booking would start without bursts.
        let work = index as f64 / rate;
        let burst_work = self.burst_seconds * self.burst_factor;
        let period_work = burst_work + self.burst_period_seconds - self.burst_seconds;
        let seconds = if self.has_bursts() {
            let period_index = (work / period_work).floor();
            let remainder = (work - period_index * period_work).max(0.0);
            let offset = remainder.min(burst_work) / self.burst_factor + (remainder - burst_work).max(0.0);
            period_index * self.burst_period_seconds + offset
        } else {
            work
        };
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

/// Tokio's timers round up to a millisecond, which would show in every latency figure.
pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// `duration` must not be zero, which would disarm the timer.
    pub async fn sleep(&self, duration: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(duration).map_err(io::Error::other)?;
        // Arming resets the expiration count, so the descriptor never has to be read.
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_multiply_the_rate_at_the_start_of_each_period() {
        let shape = LoadShape { burst_factor: 3.0, burst_seconds: 1.0, burst_period_seconds: 4.0 };
        let mut counts = [0; 8];
        for index in 0..1536 {
            counts[shape.compute_arrival_time(index, 128.0).as_secs() as usize] += 1;
        }
        assert_eq!(counts, [384, 128, 128, 128, 384, 128, 128, 128]);
        assert_eq!([0, 1, 4].map(|second| shape.get_factor(Duration::from_secs(second))), [3.0, 1.0, 3.0]);
    }
}
