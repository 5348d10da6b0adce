//! How long an archiver has seen the same last round, and no sign of another archiver that builds the next.

use std::{convert::Infallible, time::Duration};

use tokio::time::{Instant, sleep};

use crate::{Archive, layout::HEARTBEAT_PATH, storage::encode_value};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// Exceeds the interval between the rounds or heartbeats of a running archiver.
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct RoundWatch {
    last_number: u64,
    first_seen_time: Instant,
    /// The last value that was read since that round, and when it was first read.
    heartbeat: Option<(u64, Instant)>,
    /// Whether a successor of that round has failed on a full volume.
    pub is_storage_full: bool,
}

/// Runs while a round is built that may be complete, so that a waiting archiver does not take its writer for stopped.
pub(crate) async fn write_heartbeats(archive: &Archive) -> Infallible {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        if let Err(error) =
            archive.write_object(&HEARTBEAT_PATH.into(), encode_value(&rand::random::<u64>())).await
        {
            tracing::debug!(%error, "cannot write the heartbeat");
        }
    }
}

impl RoundWatch {
    pub fn new(last_number: u64) -> Self {
        Self { last_number, first_seen_time: Instant::now(), heartbeat: None, is_storage_full: false }
    }

    pub fn observe_round(&mut self, last_number: u64) {
        if last_number != self.last_number {
            *self = Self::new(last_number);
        }
    }

    pub async fn has_writer_stopped(&mut self, archive: &Archive) -> bool {
        if let Ok(value) = archive.read_value(&HEARTBEAT_PATH.into()).await
            && self.heartbeat.is_none_or(|(last_value, _)| last_value != value)
        {
            self.heartbeat = Some((value, Instant::now()));
        }
        self.heartbeat.map_or(self.first_seen_time, |(_, time)| time).elapsed() >= WRITER_TIMEOUT
    }

    /// The time without rounds that counts towards the retention. An outage of the archive must not prune early.
    pub fn get_full_storage_duration(&self) -> Duration {
        if self.is_storage_full { self.first_seen_time.elapsed() } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_writer_has_stopped_once_neither_a_round_nor_a_heartbeat_follows() {
        let (mut watch, archive) =
            (RoundWatch::new(0), Archive::from_objects(Arc::new(InMemory::new()), None));
        for (seconds, number, is_expected) in [(9, 1, false), (9, 2, false), (9, 2, false), (1, 2, true)] {
            sleep(Duration::from_secs(seconds)).await;
            watch.observe_round(number);
            assert_eq!(watch.has_writer_stopped(&archive).await, is_expected);
        }
        for _ in 0..3 {
            timeout(WRITER_TIMEOUT, write_heartbeats(&archive)).await.unwrap_err();
            assert!(!watch.has_writer_stopped(&archive).await);
        }
        sleep(WRITER_TIMEOUT).await;
        assert!(watch.has_writer_stopped(&archive).await);
    }

    #[tokio::test(start_paused = true)]
    async fn all_failed_attempts_on_a_full_volume_count_until_the_next_round() {
        let mut watch = RoundWatch::new(1);
        for (is_storage_full, number, expected_seconds) in
            [(false, 1, 0), (true, 1, 40), (true, 1, 60), (true, 2, 0)]
        {
            watch.is_storage_full = is_storage_full;
            sleep(Duration::from_secs(20)).await;
            watch.observe_round(number);
            assert_eq!(watch.get_full_storage_duration().as_secs(), expected_seconds);
        }
        assert!(!watch.is_storage_full);
    }
}
