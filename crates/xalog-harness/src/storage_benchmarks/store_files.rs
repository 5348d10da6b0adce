//! A data directory, observed from outside its node. Files may vanish at any moment.

use std::{
    collections::HashSet,
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::fs::{Advice, fadvise};

/// Sizes are allocated blocks, so preallocated and spare segments count.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    pub log_bytes: u64,
    pub index_bytes: u64,
    pub segment_count: usize,
    pub index_file_count: usize,
}

impl DiskUsage {
    pub fn measure(data_directory: &Path) -> Self {
        let (mut log_files, index_files) =
            (list_files(&data_directory.join("log")), list_files(&data_directory.join("index")));
        // The history has a bound of its own, and would hide the work of the cleaner.
        log_files.retain(|(path, _)| path.extension() != Some("history".as_ref()));
        let sum_sizes =
            |files: &[(PathBuf, Metadata)]| files.iter().map(|(_, metadata)| metadata.blocks() * 512).sum();
        Self {
            log_bytes: sum_sizes(&log_files),
            index_bytes: sum_sizes(&index_files),
            segment_count: log_files.iter().filter(|(path, _)| is_segment(path)).count(),
            index_file_count: index_files.len(),
        }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.log_bytes + self.index_bytes
    }
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "segment")
}

fn list_files(directory: &Path) -> Vec<(PathBuf, Metadata)> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)))
        .filter(|(_, metadata)| metadata.is_file())
        .collect()
}

pub fn list_segments(data_directory: &Path) -> HashSet<PathBuf> {
    list_files(&data_directory.join("log"))
        .into_iter()
        .map(|(path, _)| path)
        .filter(|path| is_segment(path))
        .collect()
}

/// Removes a stopped node's files from the page cache.
pub fn evict_files(data_directory: &Path) -> io::Result<()> {
    for (path, _) in ["log", "index"].into_iter().flat_map(|name| list_files(&data_directory.join(name))) {
        let file = File::open(path)?;
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}
