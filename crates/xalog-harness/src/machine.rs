//! The hardware facts that belong beside every figure.

use std::{fmt, fs, io::Write, os::unix::fs::MetadataExt, path::Path, thread, time::Instant};

use anyhow::{Context, Result};
use rustix::fs::{major, minor};

const SYNC_SAMPLE_COUNT: usize = 41;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Machine {
    pub cpu_model: String,
    /// Available to this process.
    pub cpu_count: usize,
    /// Median time to append 4 KiB to a file and `fdatasync` it.
    pub sync_latency_us: u64,
}

impl Machine {
    /// Measures the sync latency of the file system that holds `directory`.
    pub fn measure(directory: &Path) -> Result<Self> {
        let mut file =
            tempfile::tempfile_in(directory).with_context(|| format!("cannot write in {directory:?}"))?;
        let mut latencies = Vec::new();
        for _ in 0..SYNC_SAMPLE_COUNT {
            let start_time = Instant::now();
            file.write_all(&[1; 4096])?;
            file.sync_data()?;
            latencies.push(start_time.elapsed().as_micros() as u64);
        }
        latencies.sort_unstable();
        let cpu_info = fs::read_to_string("/proc/cpuinfo")?;
        let cpu_model =
            cpu_info.lines().find_map(|line| Some(line.strip_prefix("model name")?.split_once(": ")?.1));
        Ok(Self {
            cpu_model: cpu_model.unwrap_or("unknown CPU").to_owned(),
            cpu_count: thread::available_parallelism()?.get(),
            sync_latency_us: latencies[SYNC_SAMPLE_COUNT / 2],
        })
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}, {} CPUs, append and sync {} µs",
            self.cpu_model, self.cpu_count, self.sync_latency_us
        )
    }
}

/// Cumulative counters of a block device. They include the I/O of every process.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct DeviceUsage {
    pub read_count: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
}

impl DeviceUsage {
    /// Of the device that holds `path`. `None` for a file system without one, such as tmpfs.
    pub fn measure(path: &Path) -> Option<Self> {
        const SECTOR_BYTES: u64 = 512;
        let device = fs::metadata(path).ok()?.dev();
        let text =
            fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device))).ok()?;
        let get_field = |index: usize| text.split_whitespace().nth(index)?.parse::<u64>().ok();
        Some(Self {
            read_count: get_field(0)?,
            write_count: get_field(4)?,
            written_bytes: get_field(6)? * SECTOR_BYTES,
            flush_count: get_field(15)?,
        })
    }

    /// The counters' increase since `earlier`.
    pub fn measure_since(path: &Path, earlier: Option<Self>) -> Option<Self> {
        let (now, earlier) = Self::measure(path).zip(earlier)?;
        Some(Self {
            read_count: now.read_count - earlier.read_count,
            write_count: now.write_count - earlier.write_count,
            written_bytes: now.written_bytes - earlier.written_bytes,
            flush_count: now.flush_count - earlier.flush_count,
        })
    }
}
