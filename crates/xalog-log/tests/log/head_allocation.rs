//! The pace of the zero fill of new head segments, in simulated time.

use std::{path::Path, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_log::{Log, LogError, LogOptions, RecordBuffer, RecoveringLog, create_log};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};

const SEGMENT_SIZE: u64 = 2 << 20;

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
        let scheduler = SimulatedScheduler::new(1);
        scheduler.set_delays(Delays::NONE);
        let environment = scheduler.create_environment(&SimulatedDisk::new(1));
        create_log(&environment, Path::new("/log")).unwrap();
        let options = LogOptions { segment_size: SEGMENT_SIZE, ..LogOptions::default() };
        let mut log = RecoveringLog::open(&environment, Path::new("/log"), options).unwrap();
        log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
        let log = log.start().unwrap();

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
