//! Which records share a sync, and when it starts, if waiters sync.

use std::{path::Path, pin::pin, sync::Arc, time::Duration};

use futures::poll;
use tokio::{
    task::yield_now,
    time::{Instant, sleep, timeout},
};
use xalog_log::{Log, LogError, LogOptions, RecordBuffer, RecoveringLog, create_log};
use xalog_platform::{
    Environment,
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};

fn append_record(log: &Log) -> u64 {
    log.append(&RecordBuffer::from_metadata(vec![7; 20])).sequence
}

/// The writer thread syncs the first batch, because it opens the segment.
async fn open_log(options: LogOptions) -> Arc<Log> {
    open_log_with_scheduler(options, &SimulatedScheduler::new(1)).await
}

async fn open_log_with_scheduler(options: LogOptions, scheduler: &Arc<SimulatedScheduler>) -> Arc<Log> {
    scheduler.set_delays(Delays::NONE);
    let environment = scheduler.create_environment(&SimulatedDisk::new(1));
    create_log(&environment, Path::new("/log")).unwrap();
    let options = LogOptions { syncs_inline: true, ..options };
    let mut log = RecoveringLog::open(&environment, Path::new("/log"), options).unwrap();
    log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
    let log = log.start().unwrap();
    log.wait_until_durable(append_record(&log)).await.unwrap();
    Arc::new(log)
}

#[test]
fn request_that_is_read_by_one_task_and_executed_by_another_joins_the_next_sync() {
    build_runtime().block_on(async {
        let log = open_log(LogOptions::default()).await;
        let (waiter_log, executor_log) = (log.clone(), log.clone());
        let waiter =
            tokio::spawn(async move { waiter_log.wait_until_durable(append_record(&waiter_log)).await });
        // `yield_now` resumes when the sockets have been polled, as the task of a readable socket does.
        let reader = tokio::spawn(async move {
            yield_now().await;
            tokio::spawn(async move { append_record(&executor_log) }).await.unwrap()
        });
        waiter.await.unwrap().unwrap();
        assert_eq!(log.get_durable_sequence(), reader.await.unwrap());
    });
}

#[test]
fn sync_interval_spaces_syncs_but_lets_two_start_at_once_after_a_pause() {
    build_runtime().block_on(async {
        let log =
            open_log(LogOptions { sync_interval: Duration::from_millis(3), ..LogOptions::default() }).await;
        sleep(Duration::from_millis(20)).await;
        let (start_time, mut sync_times_ms) = (Instant::now(), Vec::new());
        for _ in 0..5 {
            log.wait_until_durable(append_record(&log)).await.unwrap();
            sync_times_ms.push(start_time.elapsed().as_millis());
        }
        assert_eq!(sync_times_ms, [0, 0, 3, 6, 9]);
    });
}

#[test]
fn a_batch_that_needs_a_write_of_the_manifest_is_left_to_the_writer_thread() {
    build_runtime().block_on(async {
        let scheduler = SimulatedScheduler::new(1);
        let log = open_log_with_scheduler(
            LogOptions { segment_size: 64 << 10, ..LogOptions::default() },
            &scheduler,
        )
        .await;
        sleep(Duration::from_millis(20)).await;
        // Only the writer thread stops there.
        let mut hold = scheduler.hold_point("log.before_write");
        let (manifest, mut inline_count) = (log.get_manifest(), 0);
        loop {
            tokio::select! {
                result = log.wait_until_durable(append_record(&log)) => result.unwrap(),
                () = hold.wait_until_reached() => break,
            }
            inline_count += 1;
        }
        assert!(inline_count > 5, "{inline_count} inline syncs");
        assert_eq!(log.get_manifest().synced_sequence, manifest.synced_sequence);
    });
}

#[tokio::test]
async fn records_of_inline_syncs_are_replayed() {
    let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::from_os());
    create_log(&environment, directory.path()).unwrap();
    let options = LogOptions { syncs_inline: true, ..LogOptions::default() };
    for expected_count in [0, 20, 40] {
        let mut log = RecoveringLog::open(&environment, directory.path(), options.clone()).unwrap();
        let mut record_count = 0;
        let replayed = log.replay(None, |_| {
            record_count += 1;
            Ok::<_, LogError>(())
        });
        replayed.unwrap();
        assert_eq!(record_count, expected_count);
        let log = log.start().unwrap();
        for _ in 0..20 {
            log.wait_until_durable(append_record(&log)).await.unwrap();
        }
        log.close().await;
    }
}

#[test]
fn a_suspension_leaves_syncs_to_the_writer_thread_and_its_end_strands_no_waiter() {
    build_runtime().block_on(async {
        let scheduler = SimulatedScheduler::new(1);
        let log = open_log_with_scheduler(LogOptions::default(), &scheduler).await;
        sleep(Duration::from_millis(20)).await;
        // Only the writer thread stops there.
        let mut hold = scheduler.hold_point("log.before_write");
        log.wait_until_durable(append_record(&log)).await.unwrap();

        let suspension = log.suspend_inline_syncs();
        let mut wait = pin!(log.wait_until_durable(append_record(&log)));
        // This wakes the writer thread, which then finds that the batch is left to the waiter again.
        assert!(poll!(&mut wait).is_pending());
        drop(suspension);
        timeout(Duration::from_secs(1), wait).await.unwrap().unwrap();

        let _suspension = log.suspend_inline_syncs();
        tokio::select! {
            _ = log.wait_until_durable(append_record(&log)) => panic!("the waiter has synced"),
            () = hold.wait_until_reached() => {}
        }
    });
}
