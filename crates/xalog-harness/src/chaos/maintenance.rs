//! Shows from a node's files that its cleaner and its checkpoints ran during the faults.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::Serialize;

/// Lower bounds: a segment or a checkpoint that comes and goes between two samples is missed.
#[derive(Clone, Default, Serialize)]
pub struct MaintenanceActivity {
    pub removed_segment_count: usize,
    pub checkpoint_count: usize,
    #[serde(skip)]
    data_directory: PathBuf,
    #[serde(skip)]
    segments: HashSet<OsString>,
    #[serde(skip)]
    checkpoint_time: Option<SystemTime>,
}

impl MaintenanceActivity {
    pub fn new(data_directory: &Path) -> Self {
        Self { data_directory: data_directory.into(), ..Self::default() }
    }

    pub fn is_observed(&self) -> bool {
        self.removed_segment_count > 0 && self.checkpoint_count > 0
    }

    /// Fails while the volume is down or the index is being rebuilt.
    pub fn sample_files(&mut self) -> io::Result<()> {
        let entries = fs::read_dir(self.data_directory.join("log"))?;
        let mut segments: HashSet<OsString> =
            entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        segments.retain(|name| name.as_encoded_bytes().ends_with(b".segment"));
        // The newest segments may be preallocated ones that a restart deleted.
        let mut previous: Vec<&OsString> = self.segments.iter().collect();
        previous.sort();
        let survivor_index = previous.iter().rposition(|name| segments.contains(*name)).unwrap_or(0);
        self.removed_segment_count +=
            previous[..survivor_index].iter().filter(|name| !segments.contains(**name)).count();
        self.segments = segments;

        let checkpoint_time = fs::metadata(self.data_directory.join("index/checkpoint"))?.modified()?;
        if self.checkpoint_time.replace(checkpoint_time).is_some_and(|previous| previous < checkpoint_time) {
            self.checkpoint_count += 1;
        }
        Ok(())
    }
}
