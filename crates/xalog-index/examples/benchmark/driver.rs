//! Runs worker threads while checkpoints and compactions run behind them, as on a node.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use xalog_platform::file_system::File;

use crate::{process::get_thread_cpu_seconds, subject::Subject};

const CHECKPOINT_INSERT_COUNT: u64 = 200_000;
const COMPACTION_THREAD_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct Driver<'a> {
    subject: &'a Subject,
    /// Inserts since the last checkpoint began.
    pending_insert_count: AtomicU64,
    checkpoint_count: AtomicU64,
    is_finished: AtomicBool,
}

pub struct Report<T> {
    pub results: Vec<T>,
    pub worker_seconds: f64,
    pub flush_cpu_seconds: f64,
    /// Includes the compactions that were still due when the workers finished.
    pub compaction_cpu_seconds: f64,
}

impl Driver<'_> {
    /// Counts inserts, and waits while checkpoints or compactions are behind.
    pub fn report_inserts(&self, insert_count: u64) {
        self.pending_insert_count.fetch_add(insert_count, Relaxed);
        while self.pending_insert_count.load(Relaxed) > 2 * CHECKPOINT_INSERT_COUNT
            || self.subject.is_compaction_behind()
        {
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn run_checkpoints(&self) -> f64 {
        while !self.is_finished.load(Relaxed) {
            if self.pending_insert_count.load(Relaxed) >= CHECKPOINT_INSERT_COUNT {
                self.pending_insert_count.store(0, Relaxed);
                self.subject.write_checkpoint();
                self.checkpoint_count.fetch_add(1, Relaxed);
            } else {
                thread::sleep(POLL_INTERVAL);
            }
        }
        get_thread_cpu_seconds()
    }

    fn run_compactions(&self) -> f64 {
        while !self.is_finished.load(Relaxed) {
            let checkpoint_count = self.checkpoint_count.load(Relaxed);
            while self.subject.compact() {}
            while self.checkpoint_count.load(Relaxed) == checkpoint_count
                && !self.is_finished.load(Relaxed)
                && !self.subject.is_compaction_behind()
            {
                thread::sleep(POLL_INTERVAL);
            }
        }
        while self.subject.compact() {}
        get_thread_cpu_seconds()
    }
}

pub fn run_workers<T: Send>(
    subject: &Subject,
    thread_count: u64,
    work: impl Fn(&Driver, u64) -> T + Sync,
) -> Report<T> {
    let driver = &Driver {
        subject,
        pending_insert_count: 0.into(),
        checkpoint_count: 0.into(),
        is_finished: false.into(),
    };
    let work = &work;
    thread::scope(|scope| {
        let checkpointer = scope.spawn(|| driver.run_checkpoints());
        let compactors: Vec<_> =
            (0..COMPACTION_THREAD_COUNT).map(|_| scope.spawn(|| driver.run_compactions())).collect();
        let start = Instant::now();
        let workers: Vec<_> =
            (0..thread_count).map(|index| scope.spawn(move || work(driver, index))).collect();
        let results: Vec<_> = workers.into_iter().map(|worker| worker.join()).collect();
        let worker_seconds = start.elapsed().as_secs_f64();
        driver.is_finished.store(true, Relaxed);
        Report {
            results: results.into_iter().map(Result::unwrap).collect(),
            worker_seconds,
            flush_cpu_seconds: checkpointer.join().unwrap(),
            compaction_cpu_seconds: compactors.into_iter().map(|compactor| compactor.join().unwrap()).sum(),
        }
    })
}

/// Runs `work` beside a thread that overwrites and syncs one block each millisecond, as a log would.
pub fn measure_log_syncs<T: Send>(work: impl FnOnce() -> T + Send) -> (T, Histogram<u64>) {
    let file = tempfile::tempfile().unwrap();
    let mut histogram = Histogram::new(2).unwrap();
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            let start = Instant::now();
            file.write_at(&[1; 4096], 0).and_then(|()| file.sync()).unwrap();
            // A stall also delays the writes that were due during it.
            histogram
                .record_correct(start.elapsed().as_nanos() as u64, POLL_INTERVAL.as_nanos() as u64)
                .unwrap();
            thread::sleep(POLL_INTERVAL);
        }
        (worker.join().unwrap(), histogram)
    })
}
