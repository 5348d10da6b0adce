//! Shows from a node's files that its cleaner and its checkpoints ran during the faults.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::Serialize;

/// Lower bounds: a segment or a checkpoint that comes and goes between two samples is missed.
#[derive(Clone, Default, Serialize)]
pub struct MaintenanceActivity {
    pub removed_segment_count: usize,
    /// Segments into which the cleaner copied live data.
    pub relocation_segment_count: usize,
    pub checkpoint_count: usize,
    #[serde(skip)]
    data_directory: PathBuf,
    #[serde(skip)]
    head_segments: BTreeSet<String>,
    #[serde(skip)]
    sealed_segments: BTreeSet<String>,
    #[serde(skip)]
    checkpoint_time: Option<SystemTime>,
}

impl MaintenanceActivity {
    pub fn new(data_directory: &Path) -> Self {
        Self { data_directory: data_directory.into(), ..Self::default() }
    }

    pub fn is_observed(&self) -> bool {
        self.removed_segment_count > 0 && self.relocation_segment_count > 0 && self.checkpoint_count > 0
    }

    /// Fails while the volume is down or the index is being rebuilt.
    pub fn sample_files(&mut self) -> io::Result<()> {
        let entries = fs::read_dir(self.data_directory.join("log"))?;
        let names: Vec<String> =
            entries.map(|entry| Ok(entry?.file_name().display().to_string())).collect::<io::Result<_>>()?;
        let list_segments = |prefix| names.iter().filter(move |name| name.starts_with(prefix)).cloned();
        let head_segments: BTreeSet<String> = list_segments("head-").collect();
        // One without a surviving successor may be a preallocated one that a restart deleted.
        let newest_survivor = self.head_segments.intersection(&head_segments).last();
        let removed =
            self.head_segments.difference(&head_segments).filter(|name| Some(*name) < newest_survivor);
        self.removed_segment_count += removed.count();
        self.head_segments = head_segments;
        self.sealed_segments.extend(list_segments("sealed-"));
        self.relocation_segment_count = self.sealed_segments.len();

        let checkpoint_time = fs::metadata(self.data_directory.join("index/checkpoint"))?.modified()?;
        if self.checkpoint_time.replace(checkpoint_time).is_some_and(|previous| previous < checkpoint_time) {
            self.checkpoint_count += 1;
        }
        Ok(())
    }
}
