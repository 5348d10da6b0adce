//! The start and the end of head segments, in simulated time.

use std::{path::Path, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_log::{Log, LogError, LogOptions, RecordBuffer, RecoveringLog, create_log};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};

const SEGMENT_SIZE: u64 = 2 << 20;

fn start_log() -> Log {
    let scheduler = SimulatedScheduler::new(1);
    scheduler.set_delays(Delays::NONE);
    let environment = scheduler.create_environment(&SimulatedDisk::new(1));
    create_log(&environment, Path::new("/log")).unwrap();
    let options = LogOptions { segment_size: SEGMENT_SIZE, ..LogOptions::default() };
    let mut log = RecoveringLog::open(&environment, Path::new("/log"), options).unwrap();
    log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
    log.start().unwrap()
}

async fn append_durably(log: &Log, length: usize) {
    let sequence = log.append(&RecordBuffer::from_metadata(vec![7; length])).sequence;
    log.wait_until_durable(sequence).await.unwrap();
}

fn count_spare_segments(log: &Log) -> u64 {
    log.get_manifest().next_head_number - 1 - log.get_end_position().batch.segment.get_number()
}

#[test]
fn zero_fill_is_spread_over_time_but_never_delays_the_writer() {
    build_runtime().block_on(async {
        let log = start_log();

        // 4 MB/s for 2 s. A fill at 1.5 times that rate takes about two thirds of the time.
        let mut filling_count = 0;
        for _ in 0..200 {
            append_durably(&log, 40_000).await;
            sleep(Duration::from_millis(10)).await;
            assert!(count_spare_segments(&log) >= 1);
            filling_count += u32::from(count_spare_segments(&log) == 1);
        }
        assert!(filling_count > 50, "a fill was running at {filling_count} of 200 samples");

        // A burst of five segments, long before the measured write rate follows.
        let start_time = Instant::now();
        for _ in 0..20 {
            append_durably(&log, SEGMENT_SIZE as usize / 4).await;
        }
        assert!(start_time.elapsed() < Duration::from_millis(20), "{:?}", start_time.elapsed());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_spare_segments(&log), 2);
    });
}

#[test]
fn no_small_batch_waits_for_the_manifest_at_the_end_of_a_segment() {
    build_runtime().block_on(async {
        let log = start_log();
        for length in [100, 20_000, 5000, 9000, 100].into_iter().cycle().take(1000) {
            // The allocator and the recorder write the manifest during this pause, which no timer shares with the append.
            sleep(Duration::from_millis(1)).await;
            tokio::task::yield_now().await;
            let (previous_position, recorded_sequence) =
                (log.get_end_position(), log.get_manifest().synced_sequence);
            append_durably(&log, length).await;
            let position = log.get_end_position();
            // Opening a segment wakes the allocator.
            if position.batch.segment == previous_position.batch.segment {
                assert_eq!(log.get_manifest().synced_sequence, recorded_sequence, "at {position:?}");
            }
        }
        // The batches take 9.8 MB.
        assert!(log.get_end_position().batch.segment.get_number() >= 4);
    });
}
