//! What the writer does with a replicator whose confirmations the test controls.

use std::{path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xalog_log::{
    Log, LogError, LogOptions, LogTip, MAX_UNCONFIRMED_BATCH_COUNT, MAX_UNCONFIRMED_BYTES, RecordBuffer,
    RecoveringLog, Replicator, SegmentId, create_log,
};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

/// Simulated time, in which the writer does all that it may, and the idle timer runs several times.
const SETTLING_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct RecordingReplicator(Mutex<Vec<LogTip>>);

impl RecordingReplicator {
    fn list_tips(&self) -> Vec<LogTip> {
        self.0.lock().clone()
    }
}

impl Replicator for RecordingReplicator {
    fn send_batch(&self, tip: LogTip, _bytes: &[u8], _synced_tip: LogTip) {
        self.0.lock().push(tip);
    }

    fn send_requested_round(&self) {}

    fn has_members(&self) -> bool {
        true
    }

    fn is_connected(&self) -> bool {
        true
    }

    fn permits_cleaning(&self, _manifest: &xalog_log::Manifest) -> bool {
        true
    }

    fn repair_segment(&self, _segment: SegmentId) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
}

fn start_log(syncs_inline: bool) -> (Arc<Log>, Arc<RecordingReplicator>, Arc<SimulatedScheduler>) {
    let (scheduler, directory) = (SimulatedScheduler::new(1), Path::new("/log"));
    let environment = scheduler.create_environment(&SimulatedDisk::new(1));
    create_log(&environment, directory).unwrap();
    let options = LogOptions { syncs_inline, ..LogOptions::default() };
    let mut log = RecoveringLog::open(&environment, directory, options).unwrap();
    log.replay(None, |_| Ok::<(), LogError>(())).unwrap();
    let (log, replicator) = (Arc::new(log.start().unwrap()), Arc::new(RecordingReplicator::default()));
    log.set_replicator(replicator.clone());
    (log, replicator, scheduler)
}

async fn append_and_settle(log: &Arc<Log>, payload_length: usize) {
    let mut record = RecordBuffer::encode(&0u64, 0);
    record.extend_payload(&vec![0xa5; payload_length]);
    let (sequence, log) = (log.append(&record).sequence, log.clone());
    tokio::spawn(async move { log.wait_until_durable(sequence).await });
    sleep(SETTLING_TIME).await;
}

#[tokio::test(start_paused = true)]
async fn batches_are_sent_before_earlier_ones_are_confirmed_and_become_durable_in_order() {
    for syncs_inline in [false, true] {
        let (log, replicator, _) = start_log(syncs_inline);
        for _ in 0..3 {
            append_and_settle(&log, 100).await;
        }
        let tips = replicator.list_tips();
        assert_eq!(tips.iter().map(|tip| tip.sequence).collect::<Vec<_>>(), [1, 2, 3]);
        assert_eq!((log.get_tip(), log.get_durable_sequence()), (tips[2], 0));
        for (index, expected_sequence) in [(1, 2), (0, 2), (2, 3)] {
            log.confirm_batches(tips[index]);
            assert_eq!(log.get_durable_sequence(), expected_sequence);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_batch_is_not_durable_before_its_local_sync() {
    let (log, replicator, scheduler) = start_log(false);
    let hold = scheduler.hold_point("log.before_sync");
    append_and_settle(&log, 100).await;
    log.confirm_batches(replicator.list_tips()[0]);
    assert_eq!(log.get_durable_sequence(), 0);
    drop(hold);
    timeout(SETTLING_TIME, log.wait_until_durable(1)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_writer_stops_at_the_limit_of_unconfirmed_batches_until_one_is_confirmed() {
    for syncs_inline in [false, true] {
        let (log, replicator, _) = start_log(syncs_inline);
        for _ in 0..MAX_UNCONFIRMED_BATCH_COUNT + 1 {
            append_and_settle(&log, 100).await;
        }
        assert_eq!(replicator.list_tips().len(), MAX_UNCONFIRMED_BATCH_COUNT);
        log.confirm_batches(replicator.list_tips()[0]);
        sleep(SETTLING_TIME).await;
        assert_eq!(replicator.list_tips().len(), MAX_UNCONFIRMED_BATCH_COUNT + 1);

        append_and_settle(&log, 100).await;
        timeout(SETTLING_TIME, log.close()).await.unwrap();
        assert!(matches!(log.wait_until_durable(2).await, Err(LogError::Closed)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_writer_stops_at_the_limit_of_unconfirmed_bytes() {
    let (log, replicator, _) = start_log(false);
    for _ in 0..6 {
        append_and_settle(&log, MAX_UNCONFIRMED_BYTES / 4).await;
    }
    assert_eq!(replicator.list_tips().last().unwrap().sequence, 4);
}

#[tokio::test(start_paused = true)]
async fn a_marker_follows_only_confirmed_batches() {
    let (log, replicator, _) = start_log(false);
    append_and_settle(&log, 100).await;
    assert_eq!(replicator.list_tips().len(), 1);
    log.confirm_batches(replicator.list_tips()[0]);
    sleep(SETTLING_TIME).await;
    assert_eq!(replicator.list_tips().len(), 2);

    append_and_settle(&log, 100).await;
    log.close().await;
    assert_eq!(replicator.list_tips().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn no_batch_follows_the_tip_at_which_writing_stopped() {
    let (log, replicator, scheduler) = start_log(false);
    let hold = scheduler.hold_point("log.before_sync");
    append_and_settle(&log, 100).await;
    let (tip, ()) = tokio::join!(log.stop_writing(), async {
        append_and_settle(&log, 100).await;
        hold.release();
    });
    log.confirm_batches(tip);
    append_and_settle(&log, 100).await;
    log.close().await;
    assert_eq!((replicator.list_tips(), log.get_tip(), log.get_durable_sequence()), (vec![tip], tip, 1));
}
