//! The minimum interval between two writes of a stream.
//!
//! Each write costs a system call, a packet and a wake-up of the node, whatever it carries. A long round
//! trip is a sign that those are scarce, and makes a delay matter less. The interval is below the round trip,
//! so it does not delay a caller that sends one request at a time. See `journal/scale-out.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::tuning::{MAX_ROUND_TRIP, MAX_UNPACED_ROUND_TRIP, MIN_SEND_INTERVAL, ROUND_TRIP_SAMPLE_COUNT};

#[derive(Default)]
pub(crate) struct SendPacer {
    /// A moving average of the time from a write to the first response that it causes.
    round_trip: Duration,
    /// The first request ID and the time of the write that is being measured.
    sample: Option<(u64, Instant)>,
    /// `None` while there is no interval.
    pub next_write_time: Option<Instant>,
}

impl SendPacer {
    pub fn record_write(&mut self, first_request_id: u64, now: Instant) {
        self.sample.get_or_insert((first_request_id, now));
        let interval = self.round_trip.saturating_sub(MAX_UNPACED_ROUND_TRIP);
        self.next_write_time = (interval >= MIN_SEND_INTERVAL).then(|| now + interval);
    }

    /// For a write whose response the node defers, which is no round trip.
    pub fn discard_sample(&mut self, first_request_id: u64) {
        self.sample.take_if(|(id, _)| *id == first_request_id);
    }

    /// Any later request ends the sample too, because the measured one may be waiting for a lock.
    pub fn record_response(&mut self, request_id: u64, get_time: impl FnOnce() -> Instant) {
        if let Some((_, write_time)) = self.sample.take_if(|(first_id, _)| request_id >= *first_id) {
            let round_trip = (get_time() - write_time).min(MAX_ROUND_TRIP);
            self.round_trip =
                (self.round_trip * (ROUND_TRIP_SAMPLE_COUNT - 1) + round_trip) / ROUND_TRIP_SAMPLE_COUNT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval in milliseconds after `write_count` writes with the given round trip.
    fn measure_interval(pacer: &mut SendPacer, round_trip_ms: u64, write_count: u64) -> Option<f64> {
        let now = Instant::now();
        for request_id in 0..write_count {
            pacer.record_write(request_id, now);
            pacer.record_response(request_id, || now + Duration::from_millis(round_trip_ms));
        }
        pacer.record_write(0, now);
        pacer.next_write_time.map(|time| ((time - now).as_secs_f64() * 1e3).round())
    }

    #[test]
    fn interval_follows_the_round_trip_within_its_bounds() {
        let intervals = [1, 11, 20, 5000]
            .map(|round_trip_ms| measure_interval(&mut SendPacer::default(), round_trip_ms, 200));
        assert_eq!(intervals, [None, None, Some(10.0), Some(30.0)]);
    }

    #[test]
    fn one_long_lock_wait_causes_no_interval() {
        let mut pacer = SendPacer::default();
        measure_interval(&mut pacer, 5, 200);
        assert_eq!(measure_interval(&mut pacer, 60_000, 1), None);
    }

    #[test]
    fn only_a_response_to_the_measured_write_or_a_later_one_ends_the_sample() {
        let mut pacer = SendPacer::default();
        pacer.record_write(5, Instant::now());
        pacer.record_response(4, Instant::now);
        assert!(pacer.sample.is_some());
        pacer.record_response(9, Instant::now);
        assert!(pacer.sample.is_none());
    }
}
