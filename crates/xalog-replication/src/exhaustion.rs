//! Waits for file descriptors or memory, whose lack says nothing about a file.

use tokio::time::{Instant, sleep};

use crate::{
    error::Result,
    tuning::{EXHAUSTION_RETRY_INTERVAL, EXHAUSTION_TIMEOUT},
};

/// Repeats `attempt` while it fails for lack of file descriptors or memory, up to [`EXHAUSTION_TIMEOUT`].
pub async fn retry_while_exhausted<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let mut deadline = None;
    loop {
        match attempt().await {
            Err(error)
                if error.is_resource_exhausted()
                    && deadline.is_none_or(|deadline| Instant::now() < deadline) =>
            {
                deadline.get_or_insert_with(|| {
                    tracing::warn!(%error, "waiting up to {EXHAUSTION_TIMEOUT:?} for a free file descriptor or memory");
                    Instant::now() + EXHAUSTION_TIMEOUT
                });
                sleep(EXHAUSTION_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// [`retry_while_exhausted`] for a thread that may block.
pub fn block_while_exhausted<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = std::time::Instant::now() + EXHAUSTION_TIMEOUT;
    loop {
        match attempt() {
            Err(error) if error.is_resource_exhausted() && std::time::Instant::now() < deadline => {
                std::thread::sleep(EXHAUSTION_RETRY_INTERVAL)
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use std::{path::Path, sync::Arc};

    use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
    use xalog_platform::{
        simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
        simulated_scheduler::SimulatedScheduler,
    };

    use super::*;
    use crate::{error::ReplicationError, replica::Replica};

    #[tokio::test(start_paused = true)]
    async fn a_lack_of_memory_delays_the_check_of_a_segment_and_is_not_damage() {
        let (disk, path) = (Arc::new(SimulatedDisk::new(1)), Path::new("/data"));
        let environment = SimulatedScheduler::new(1).create_environment(&disk);
        create_store(&environment, path).unwrap();
        let progress = RecoveryProgress::default();
        Engine::open(environment.clone(), path, EngineOptions::default(), &progress).unwrap().close().await;
        let replica = Replica::open(&environment, path).unwrap();
        let segment = replica.get_tip().unwrap().last_batch.segment;
        let check_with_faults = async |effect, fault_count| {
            for _ in 0..fault_count {
                disk.schedule_fault(Fault { effect, ..Fault::fail_next(IoKind::Read, "/log/") });
            }
            let start_time = Instant::now();
            let result = retry_while_exhausted(|| async { replica.check_segment(segment) }).await;
            disk.cancel_faults();
            let is_damaged =
                replica.get_damage().is_some() || replica.repair_requests.lock().get_segment_count() > 0;
            (result.is_ok(), start_time.elapsed(), is_damaged)
        };

        assert_eq!(
            check_with_faults(FaultEffect::Exhaustion, 5).await,
            (true, 5 * EXHAUSTION_RETRY_INTERVAL, false)
        );
        assert_eq!(
            check_with_faults(FaultEffect::Exhaustion, 1000).await,
            (false, EXHAUSTION_TIMEOUT, false)
        );
        for (effect, is_damage) in [(FaultEffect::Exhaustion, false), (FaultEffect::Error, true)] {
            (0..2).for_each(|_| {
                disk.schedule_fault(Fault { effect, ..Fault::fail_next(IoKind::Read, "/log/") })
            });
            let error = replica.files.read_chunk(&segment.to_string(), 0, 100).unwrap_err();
            assert_eq!(matches!(error, ReplicationError::DamagedFile(_)), is_damage, "{error}");
            disk.cancel_faults();
        }
        assert_eq!(check_with_faults(FaultEffect::Error, 4).await, (true, Duration::ZERO, true));
    }
}
