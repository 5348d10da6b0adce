//! Detects that other programs keep a request thread from its CPU. The member's ticks do not show that, because the
//! kernel runs a thread that mostly sleeps on time.

use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc, time::Duration};

use tokio::time::sleep;
use xalog_replication::group::GroupMember;

use crate::tuning::{STARVATION_SAMPLE_INTERVAL, TOLERATED_WAIT_FACTOR};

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

/// Must stay on one thread.
pub(crate) async fn monitor_starvation(member: Arc<GroupMember>) {
    let sample_thread = async {
        let _ = member.watch_voter_addresses().wait_for(|addresses| !addresses.is_empty()).await;
        let schedstat = File::open("/proc/thread-self/schedstat")?;
        let mut times = read_thread_times(&schedstat)?;
        loop {
            sleep(STARVATION_SAMPLE_INTERVAL).await;
            let previous_times = std::mem::replace(&mut times, read_thread_times(&schedstat)?);
            member.record_starvation(compute_starvation(previous_times, times));
        }
    };
    let Err::<std::convert::Infallible, io::Error>(error) = sample_thread.await;
    tracing::info!(%error, "cannot read /proc/thread-self/schedstat, so CPU starvation moves no leadership");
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
