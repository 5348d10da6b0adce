//! Keeps the files of removed segments for a reader that copies the log.

use std::sync::{Arc, Weak};

use crate::{
    directory::LogDirectory, error::LogError, manifest::Manifest, segment::SegmentId,
    tuning::MIN_PINNED_BYTES_LIMIT,
};

#[derive(Default)]
pub(crate) struct Pins {
    manifests: Vec<Weak<Manifest>>,
    /// Files that only pins keep, with their lengths.
    pub files: Vec<(SegmentId, u32)>,
}

/// Keeps the files of the segments in its manifest and of all later head segments, unless the
/// volume fills up or they outgrow the log. Then they are deleted, and reading them fails.
pub struct SegmentPin {
    directory: Arc<LogDirectory>,
    manifest: Arc<Manifest>,
}

impl SegmentPin {
    pub fn new(directory: &Arc<LogDirectory>) -> Self {
        let mut pins = directory.pins.lock();
        // A copy of its own, so that the reference count tells when this pin ends.
        let manifest = Arc::new(Manifest::clone(&directory.get_manifest()));
        pins.manifests.push(Arc::downgrade(&manifest));
        Self { directory: directory.clone(), manifest }
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }
}

impl Drop for SegmentPin {
    fn drop(&mut self) {
        let mut pins = self.directory.pins.lock();
        pins.manifests.retain(|manifest| manifest.as_ptr() != Arc::as_ptr(&self.manifest));
        if pins.files.is_empty() {
            return;
        }
        drop(pins);
        self.directory.release_files_later(Vec::new());
    }
}

impl LogDirectory {
    /// Runs [`Self::release_files`] off the calling thread.
    pub(crate) fn release_files_later(self: &Arc<Self>, files: Vec<(SegmentId, u32)>) {
        let directory = self.clone();
        self.environment.scheduler.spawn_blocking(Box::new(move || {
            if let Err(error) = directory.release_files(files) {
                tracing::debug!(%error, "an unlisted segment file remains");
            }
        }));
    }

    /// Takes the files of segments that the manifest no longer lists, and returns those of them and
    /// of earlier ones that no pin keeps.
    pub(crate) fn take_unpinned_files(
        &self,
        files: Vec<(SegmentId, u32)>,
    ) -> Result<Vec<(SegmentId, u32)>, LogError> {
        let mut pins = self.pins.lock();
        pins.files.extend(files);
        let manifests: Vec<_> = pins.manifests.iter().filter_map(Weak::upgrade).collect();
        let is_pinned = |segment: SegmentId| {
            manifests.iter().any(|manifest| {
                manifest.segments.contains_key(&segment)
                    || (segment.is_head() && segment.get_number() >= manifest.next_head_number)
            })
        };
        let unpinned = pins.files.extract_if(.., |(segment, _)| !is_pinned(*segment)).collect();
        let pinned_bytes: u64 = pins.files.iter().map(|(_, length)| u64::from(*length)).sum();
        if pinned_bytes > MIN_PINNED_BYTES_LIMIT
            && pinned_bytes > self.get_manifest().segments.values().map(|length| u64::from(*length)).sum()
        {
            tracing::warn!(
                pinned_bytes,
                "a backup or a mirror is too slow; deleting the segments kept for it"
            );
            let files = std::mem::take(&mut pins.files);
            drop(pins);
            files.into_iter().try_for_each(|(segment, _)| self.delete_file(segment))?;
        }
        Ok(unpinned)
    }
}
