//! The hardware facts that belong beside every figure.

use std::{fmt, fs, io::Write, path::Path, thread, time::Instant};

use anyhow::{Context, Result};

const SYNC_SAMPLE_COUNT: usize = 41;

#[derive(Clone, Debug, serde::Serialize)]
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
