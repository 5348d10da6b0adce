//! Detects that other programs keep a request thread from its CPU. The member's ticks do not show that, because the
//! kernel runs a thread that mostly sleeps on time.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use crate::{
    request_threads::RequestThread,
    tuning::{STARVATION_SAMPLE_INTERVAL, TOLERATED_WAIT_FACTOR},
};

/// Returns for how long the thread has run, and for how long it has waited in a run queue.
fn read_thread_times(schedstat: &File) -> io::Result<[Duration; 2]> {
    let mut buffer = [0; 64];
    let length = schedstat.read_at(&mut buffer, 0)?;
    let text = String::from_utf8_lossy(&buffer[..length]);
    let mut times = text.split(' ').map_while(|field| field.parse().ok().map(Duration::from_nanos));
    let error = || io::Error::other(format!("schedstat is {text:?}; expected two numbers"));
    times.next().zip(times.next()).map(Into::into).ok_or_else(error)
}

fn compute_starvation(previous_times: [Duration; 2], times: [Duration; 2]) -> Duration {
    let [run_time, wait_time] = [0, 1].map(|index| times[index].saturating_sub(previous_times[index]));
    wait_time.saturating_sub(TOLERATED_WAIT_FACTOR * run_time)
}

/// What a thread had done at the last sample.
#[derive(Clone, Copy, Default)]
struct ThreadSample {
    busy_time: Duration,
    times: [Duration; 2],
}

pub(super) struct StarvationMonitor {
    samples: Vec<ThreadSample>,
    next_sample_time: Instant,
}

impl StarvationMonitor {
    pub fn new(thread_count: usize) -> Self {
        Self { samples: vec![ThreadSample::default(); thread_count], next_sample_time: Instant::now() }
    }

    /// Returns the longest starvation since the last sample, or `None` if no sample is due or no thread has had work.
    pub fn sample_threads(&mut self, threads: &[RequestThread]) -> Option<Duration> {
        let lateness = Instant::now().checked_duration_since(self.next_sample_time)?;
        // The samples keep their average interval, although the caller's ticks do not divide it.
        self.next_sample_time +=
            STARVATION_SAMPLE_INTERVAL * (lateness.div_duration_f64(STARVATION_SAMPLE_INTERVAL) as u32 + 1);
        let starvations = threads.iter().zip(&mut self.samples).filter_map(|(thread, sample)| {
            let busy_time = Some(thread.get_busy_time()).filter(|time| *time != sample.busy_time)?;
            let times = read_thread_times(thread.schedstat.get()?).ok()?;
            Some(compute_starvation(
                std::mem::replace(sample, ThreadSample { busy_time, times }).times,
                times,
            ))
        });
        starvations.max()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn parse_times(text: &str) -> io::Result<[Duration; 2]> {
        let mut file = File::from(rustix::fs::memfd_create("schedstat", rustix::fs::MemfdFlags::CLOEXEC)?);
        file.write_all(text.as_bytes())?;
        read_thread_times(&file)
    }

    #[test]
    fn only_a_wait_far_beyond_the_run_time_is_starvation() {
        let previous_times = parse_times("1000 5000 7\n").unwrap();
        let compute_nanos = |text| compute_starvation(previous_times, parse_times(text).unwrap()).as_nanos();
        assert_eq!(["1100 5000 8\n", "1050 5050 9\n", "1010 5090 9\n"].map(compute_nanos), [0, 0, 70]);
        assert!(parse_times("").is_err());
    }
}
