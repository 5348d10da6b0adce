//! The archivers that lack this binary's newest format, which `finalize-upgrade` would stop.

use std::time::Duration;

use tokio::time::Instant;
use xalog_log::format::get_max_format;

use crate::error::{Result, fail};

/// Exceeds the longest `--round-interval`.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);
/// Three default rounds, in which an archiver finds a new leader.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct OutdatedArchivers {
    last_call_time: Option<Instant>,
    /// The incarnation of the last request to finalize, and the time of its first one.
    observation_start: Option<(u64, Instant)>,
}

impl OutdatedArchivers {
    pub fn record_call(&mut self) {
        self.last_call_time = Some(Instant::now());
    }

    /// A refusal is final, because a caller that repeats it would succeed on the next leader.
    pub fn check_finalization(&mut self, incarnation: u64) -> Result<()> {
        if self.last_call_time.is_some_and(|time| time.elapsed() < CALL_TIMEOUT) {
            fail!(
                Refused,
                "an archiver without format {} has read this store in the last {CALL_TIMEOUT:?}, and \
                 could archive nothing of that format; upgrade that archiver first",
                get_max_format()
            );
        }
        self.observation_start.take_if(|(observed_incarnation, _)| *observed_incarnation != incarnation);
        let (_, start_time) = self.observation_start.get_or_insert((incarnation, Instant::now()));
        if start_time.elapsed() < OBSERVATION_TIME {
            fail!(
                Unreachable,
                "the leader first waits {OBSERVATION_TIME:?} for a call of an outdated archiver"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;
    use crate::error::ReplicationError::{Refused, Unreachable};

    #[tokio::test(start_paused = true)]
    async fn each_leader_waits_for_an_archiver_and_refuses_after_its_call() {
        let mut archivers = OutdatedArchivers::default();
        for incarnation in [1, 2] {
            assert!(matches!(archivers.check_finalization(incarnation), Err(Unreachable(_))));
            advance(OBSERVATION_TIME).await;
            archivers.check_finalization(incarnation).unwrap();
        }
        archivers.record_call();
        advance(Duration::from_secs(10)).await;
        assert!(matches!(archivers.check_finalization(2), Err(Refused(_))));
        advance(CALL_TIMEOUT).await;
        archivers.check_finalization(2).unwrap();
    }
}
