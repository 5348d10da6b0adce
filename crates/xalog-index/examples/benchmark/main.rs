//! Times the index under a node's traffic, and checks every answer.
//! `journal/measurements-0.1.0.md` has results.

mod driver;

mod process;
mod subject;

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use hdrhistogram::Histogram;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{
    Direction::{Ascending, Descending},
    Entry, IndexOptions, Value,
};

use crate::{
    driver::{measure_log_syncs, run_workers},
    process::{evict_files, get_io_counter, get_memory_mib},
    subject::{RELEASE_TIME, Subject},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREAD_COUNT: u64 = 8;
const BATCH_SIZE: u64 = 64;
const INSERTS_PER_BRANCH: u64 = 4;
/// Outcomes are released this many branches later.
const RELEASE_LAG: u64 = 100_000;

#[derive(Parser)]
struct Arguments {
    /// Rows to load first.
    #[arg(long, default_value_t = 15_000_000)]
    key_count: u64,
    /// Rows that branches update, spread evenly over the loaded ones.
    #[arg(long, default_value_t = 1_000_000)]
    hot_key_count: u64,
    /// Each branch looks up and inserts its XID, two hot rows and a new row.
    #[arg(long, default_value_t = 4_000_000)]
    branch_count: u64,
    /// Branches per second.
    #[arg(long, default_value_t = 300_000.0)]
    branch_rate: f64,
    /// Use random instead of ascending rows and XIDs.
    #[arg(long)]
    random_keys: bool,
    #[arg(long, default_value_t = IndexOptions::default().table_size)]
    table_size: u64,
    #[arg(long, default_value_t = IndexOptions::default().row_cache_percent)]
    row_cache_percent: u8,
    #[arg(long, default_value_t = IndexOptions::default().sync_interval)]
    sync_interval: u64,
    /// The directory in which the second process reopens the index.
    #[arg(long, hide = true)]
    reopen: Option<PathBuf>,
}

/// A bijection that scatters consecutive numbers.
fn scatter(number: u64) -> u64 {
    let number = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (number ^ number >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

fn create_key(prefix: &[u8; 17], number: u64) -> [u8; 25] {
    let mut key = [0; 25];
    key[..17].copy_from_slice(prefix);
    key[17..].copy_from_slice(&number.to_be_bytes());
    key
}

fn create_location(version: u64) -> Entry {
    let value = Value::Location { segment: version >> 17, offset: scatter(version) as u32 >> 6, length: 450 };
    Entry { version, value }
}

/// Returns the mean microseconds of `operation`.
fn time_operations(count: u64, operation: impl FnMut(u64)) -> f64 {
    let start = Instant::now();
    (0..count).for_each(operation);
    start.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn record_latency<T>(histogram: &mut Histogram<u64>, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    histogram.record(start.elapsed().as_nanos() as u64).unwrap();
    result
}

fn print_latencies(name: &str, histogram: &Histogram<u64>) {
    let [median, tail] = [0.5, 0.999].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
    println!("  {name}: mean {:.2} p50 {median:.2} p99.9 {tail:.0} us", histogram.mean() / 1e3);
}

impl Arguments {
    fn open_subject(&self, directory: &Path) -> Subject {
        let options = IndexOptions {
            table_size: self.table_size,
            row_cache_percent: self.row_cache_percent,
            sync_interval: self.sync_interval,
            ..IndexOptions::default()
        };
        Subject::open(directory, options)
    }

    fn order_number(&self, number: u64) -> u64 {
        if self.random_keys { scatter(number) } else { number }
    }

    /// Odd numbers are never inserted.
    fn get_key(&self, number: u64) -> [u8; 25] {
        create_key(b"\0shipment/row/000", self.order_number(number))
    }

    fn get_row_key(&self, row: u64) -> [u8; 25] {
        self.get_key(2 * row)
    }

    fn get_hot_row(&self, hot_index: u64) -> u64 {
        hot_index * (self.key_count / self.hot_key_count)
    }

    fn load_rows(&self, subject: &Subject) {
        let report = run_workers(subject, 1, |driver, _| {
            for row in 0..self.key_count {
                subject.insert(&self.get_row_key(row), create_location(row));
                if row % BATCH_SIZE == 0 {
                    driver.report_inserts(BATCH_SIZE);
                }
            }
        });
        println!(
            "load: {:.2} M inserts/s from one thread, {:.0} B written per insert",
            self.key_count as f64 / report.worker_seconds / 1e6,
            get_io_counter("wchar:") as f64 / self.key_count as f64
        );
    }

    /// Returns the versions of the hot rows. Thread `t` owns those whose index is `t` modulo `THREAD_COUNT`.
    fn run_branches(&self, subject: &Subject) -> Vec<Vec<u64>> {
        let (start, previous_written_bytes) = (Instant::now(), get_io_counter("wchar:"));
        let report = run_workers(subject, THREAD_COUNT, |driver, thread_index| {
            let mut random = SmallRng::seed_from_u64(thread_index);
            let get_hot_row = |index: usize| self.get_hot_row(index as u64 * THREAD_COUNT + thread_index);
            let mut versions: Vec<u64> =
                (0..(self.hot_key_count / THREAD_COUNT) as usize).map(get_hot_row).collect();
            let mut latencies: [Histogram<u64>; 4] = std::array::from_fn(|_| Histogram::new(2).unwrap());
            let [hot_get, new_row_get, xid_get, insert] = &mut latencies;
            for branch in (thread_index..self.branch_count).step_by(THREAD_COUNT as usize) {
                if branch / THREAD_COUNT == self.branch_count / THREAD_COUNT / 2 {
                    // The first half warms the caches.
                    [&mut *hot_get, new_row_get, xid_get, insert].into_iter().for_each(Histogram::reset);
                }
                let version = self.key_count + branch;
                let xid = create_key(b"\x02coordinator/0001", self.order_number(branch));
                assert_eq!(record_latency(xid_get, || subject.get(&xid)), None);
                for _ in 0..2 {
                    let index = random.random_range(0..versions.len());
                    let key = self.get_row_key(get_hot_row(index));
                    let expected = create_location(versions[index]);
                    assert_eq!(record_latency(hot_get, || subject.get(&key)), Some(expected));
                    record_latency(insert, || subject.insert(&key, create_location(version)));
                    versions[index] = version;
                }
                let key = self.get_row_key(version);
                assert_eq!(record_latency(new_row_get, || subject.get(&key)), None);
                record_latency(insert, || subject.insert(&key, create_location(version)));
                let outcome = Entry {
                    version,
                    value: Value::Outcome { kind: 1, time: branch as u32, owner_number: 0 },
                };
                record_latency(insert, || subject.insert(&xid, outcome));

                if (branch / THREAD_COUNT).is_multiple_of(BATCH_SIZE) {
                    RELEASE_TIME.fetch_max(branch.saturating_sub(RELEASE_LAG) as u32, Ordering::Relaxed);
                    driver.report_inserts(BATCH_SIZE * INSERTS_PER_BRANCH);
                    thread::sleep(
                        Duration::from_secs_f64(branch as f64 / self.branch_rate)
                            .saturating_sub(start.elapsed()),
                    );
                }
            }
            (versions, latencies)
        });

        let million_inserts = (self.branch_count * INSERTS_PER_BRANCH) as f64 / 1e6;
        println!(
            "traffic: {:.0} branches/s; per insert: flush {:.2} us, compaction {:.2} us of CPU, {:.0} B written",
            self.branch_count as f64 / report.worker_seconds,
            report.flush_cpu_seconds / million_inserts,
            report.compaction_cpu_seconds / million_inserts,
            (get_io_counter("wchar:") - previous_written_bytes) as f64 / million_inserts / 1e6,
        );
        for (index, name) in ["hot get", "new row get", "XID get", "insert"].into_iter().enumerate() {
            let histogram: Histogram<u64> =
                report.results.iter().map(|(_, latencies)| latencies[index].clone()).sum();
            print_latencies(name, &histogram);
        }
        report.results.into_iter().map(|(versions, _)| versions).collect()
    }

    fn time_cached_reads(&self, subject: &Subject, versions: &[Vec<u64>]) {
        let get_hot_key = |number: u64| {
            let index = scatter(number) % (self.hot_key_count / THREAD_COUNT * THREAD_COUNT);
            let version = versions[(index % THREAD_COUNT) as usize][(index / THREAD_COUNT) as usize];
            assert_eq!(
                subject.get(&self.get_row_key(self.get_hot_row(index))),
                Some(create_location(version))
            );
        };
        let get_absent_key = |number: u64| {
            assert_eq!(subject.get(&self.get_key(scatter(number) % self.key_count * 2 + 1)), None)
        };
        time_operations(300_000, get_hot_key);
        let hot_time = time_operations(300_000, |number| get_hot_key(number + 300_000));
        time_operations(300_000, get_absent_key);
        let absent_time = time_operations(300_000, |number| get_absent_key(number + 300_000));
        println!("one thread: hot get {hot_time:.2}, absent get {absent_time:.2} us");
        for (direction, last_bound) in [(Ascending, [1]), (Descending, [0])] {
            for row_count in [20, 1000] {
                let scan_rows = |number: u64| {
                    let first_bound = self.get_row_key(scatter(number % 100) % self.key_count);
                    let (start, end) = direction.orient_pair(&first_bound[..], &last_bound);
                    assert!(
                        subject.count_range(start, &Ascending.get_bound_after(end), direction, row_count) > 0
                    );
                };
                time_operations(1000, scan_rows);
                println!("{direction:?} {row_count}-row scan: {:.1} us", time_operations(10_000, scan_rows));
            }
        }
    }

    fn time_queue(&self, subject: &Subject) {
        let get_key = |number: u64| create_key(b"\0queue/shipments/", number);
        let tombstone = Entry { version: 0, value: Value::Tombstone };
        subject.insert(&get_key(0), create_location(0));
        let time = time_operations(5000, |number| {
            subject.insert(&get_key(number + 1), create_location(number));
            subject.insert(&get_key(number), tombstone);
            assert_eq!(subject.count_range(&get_key(0), &get_key(u64::MAX), Ascending, 2), 1);
        });
        println!("queue: {time:.1} us per push, pop and scan from the start");
    }

    fn time_restart(&self, directory: &Path) {
        let (file_count, disk_bytes) = evict_files(directory);
        let (start, previous_memory) = (Instant::now(), get_memory_mib("RssAnon:"));
        let subject = self.open_subject(directory);
        println!(
            "open: {:.2} ms, +{:.1} MiB, {file_count} files, {:.1} B per row",
            start.elapsed().as_secs_f64() * 1e3,
            get_memory_mib("RssAnon:") - previous_memory,
            disk_bytes as f64 / (self.key_count + self.branch_count) as f64
        );
        let (read_count, read_bytes) = (get_io_counter("syscr:"), get_io_counter("read_bytes:"));
        let lookup_count = 2000;
        let cold_time = time_operations(lookup_count, |number| {
            // The row after a hot one is never updated.
            let row = self.get_hot_row(scatter(number) % self.hot_key_count) + 1;
            assert_eq!(subject.get(&self.get_row_key(row)), Some(create_location(row)));
        });
        println!(
            "cold get: {cold_time:.0} us, {:.1} reads, {:.0} KiB",
            (get_io_counter("syscr:") - read_count) as f64 / lookup_count as f64,
            (get_io_counter("read_bytes:") - read_bytes) as f64 / lookup_count as f64 / 1024.0
        );
        let insert_time = time_operations(200_000, |number| {
            subject.insert(&self.get_row_key(scatter(number) % self.key_count), create_location(number));
        });
        let scan_time = time_operations(1, |_| {
            assert!(subject.count_range(&self.get_row_key(0), &[1], Ascending, 20) > 0)
        });
        println!("replay: {insert_time:.2} us per insert, first scan {:.1} ms", scan_time / 1e3);
    }
}

fn main() {
    let arguments = Arguments::parse();
    assert!(
        (THREAD_COUNT..=arguments.key_count / 2).contains(&arguments.hot_key_count),
        "--hot-key-count must be between {THREAD_COUNT} and half of --key-count"
    );
    if let Some(directory) = &arguments.reopen {
        return arguments.time_restart(directory);
    }
    let directory = tempfile::tempdir().unwrap();
    let subject = arguments.open_subject(directory.path());
    arguments.load_rows(&subject);
    let (versions, sync_latencies) = measure_log_syncs(|| arguments.run_branches(&subject));
    print_latencies("log sync", &sync_latencies);
    arguments.time_cached_reads(&subject, &versions);
    arguments.time_queue(&subject);
    subject.write_checkpoint();
    drop(subject);
    println!("peak memory: {:.0} MiB", get_memory_mib("VmHWM:"));

    let mut command = Command::new(env::current_exe().unwrap());
    assert!(
        command
            .args(env::args_os().skip(1))
            .arg("--reopen")
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
}
