//! When the sync of a deferred record starts.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_log::{Log, LogError, LogOptions, RecordBuffer, RecoveringLog, SyncMode, create_log};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};

fn append_record(log: &Log, sync_mode: SyncMode) -> u64 {
    log.append_with_payload(&RecordBuffer::from_metadata(vec![7; 20]), None, sync_mode).sequence
}

async fn start_log(scheduler: &Arc<SimulatedScheduler>, syncs_inline: bool) -> Log {
    scheduler.set_delays(Delays::NONE);
    let environment = scheduler.create_environment(&SimulatedDisk::new(1));
    create_log(&environment, Path::new("/log")).unwrap();
    let options = LogOptions { syncs_inline, ..LogOptions::default() };
    let mut log = RecoveringLog::open(&environment, Path::new("/log"), options).unwrap();
    log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
    let log = log.start().unwrap();
    log.wait_until_durable(append_record(&log, SyncMode::Immediate)).await.unwrap();
    log
}

/// Runs `trigger` 2 ms after a deferred record is appended, with its sequence number. One batch must have made the
/// record durable after `expected_delay_ms` of simulated time.
fn check_sync_delay(trigger: impl AsyncFn(&Log, u64), expected_delay_ms: u128) {
    for syncs_inline in [false, true] {
        build_runtime().block_on(async {
            let log = start_log(&SimulatedScheduler::new(1), syncs_inline).await;
            let (start_time, start_tip) = (Instant::now(), log.get_tip());
            let sequence = append_record(&log, SyncMode::Deferred);
            let measure_delay = async {
                log.wait_for_deferred_sync(sequence).await.unwrap();
                assert!(log.get_tip().sequence >= sequence, "the wait ended before the sync");
                start_time.elapsed().as_millis()
            };
            let run_trigger = async {
                sleep(Duration::from_millis(2)).await;
                trigger(&log, sequence).await;
            };
            let (delay_ms, ()) = tokio::join!(measure_delay, run_trigger);
            assert_eq!(delay_ms, expected_delay_ms, "syncs_inline: {syncs_inline}");
            assert_eq!(log.get_tip().last_batch, start_tip.next_batch);
        });
    }
}

#[test]
fn a_deferred_record_shares_the_sync_of_the_next_immediate_one() {
    check_sync_delay(
        async |log, _| log.wait_until_durable(append_record(log, SyncMode::Immediate)).await.unwrap(),
        2,
    );
}

#[test]
fn an_immediate_wait_starts_the_sync_of_a_deferred_record() {
    check_sync_delay(async |log, sequence| log.wait_until_durable(sequence).await.unwrap(), 2);
}

#[test]
fn a_later_deferred_record_does_not_extend_the_delay() {
    check_sync_delay(async |log, _| _ = append_record(log, SyncMode::Deferred), 5);
}

#[test]
fn deferred_records_that_arrive_during_a_long_sync_share_the_next() {
    for syncs_inline in [false, true] {
        build_runtime().block_on(async {
            let scheduler = SimulatedScheduler::new(1);
            let log = start_log(&scheduler, syncs_inline).await;
            let (hold, batch_count) =
                (scheduler.hold_point("log.before_sync"), log.get_statistics().batch_count);
            for _ in 0..10 {
                append_record(&log, SyncMode::Deferred);
                sleep(Duration::from_millis(7)).await;
            }
            hold.release();
            let release_time = Instant::now();
            log.wait_for_deferred_sync(log.get_end_position().sequence).await.unwrap();
            assert!(release_time.elapsed() <= Duration::from_millis(5), "syncs_inline: {syncs_inline}");
            assert_eq!(log.get_statistics().batch_count, batch_count + 2);
        });
    }
}
