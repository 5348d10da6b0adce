//! Resource use of this process, from Linux's `/proc`.

use std::{fs, path::Path};

use xalog_platform::file_system::File;

fn read_field(path: &str, name: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

pub fn get_thread_cpu_seconds() -> f64 {
    read_field("/proc/thread-self/schedstat", "") as f64 / 1e9
}

pub fn get_memory_mib(name: &str) -> f64 {
    read_field("/proc/self/status", name) as f64 / 1024.0
}

pub fn get_io_counter(name: &str) -> u64 {
    read_field("/proc/self/io", name)
}

/// Evicts the files below `path` from the page cache, and returns their count and total length.
pub fn evict_files(path: &Path) -> (u64, u64) {
    if path.is_dir() {
        let totals = fs::read_dir(path).unwrap().map(|entry| evict_files(&entry.unwrap().path()));
        return totals.fold((0, 0), |left, right| (left.0 + right.0, left.1 + right.1));
    }
    let file = fs::File::open(path).unwrap();
    file.sync().unwrap();
    file.drop_cache().unwrap();
    (1, file.get_length().unwrap())
}
