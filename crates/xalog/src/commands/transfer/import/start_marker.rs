//! Tells a run that another has ended the same import since its start.
//!
//! Runs fence each other through the progress file, but its default name has the store's ID, which a run learns only
//! from the node, and an import that has ended leaves no file. So a run holds a marker file until it holds the progress
//! file. A run that ends adds its import's ID to every such marker before it deletes the progress file.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use rustix::fs::{Mode, OFlags};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::commands::transfer::get_parent_directory;

const MARKER_PREFIX: &str = ".xalog-import-";
const MARKER_RANDOM_LENGTH: usize = 32;
const MARKER_SUFFIX: &str = ".marker";

/// The markers in the directory of one import's progress file.
pub struct MarkerSet {
    directory: PathBuf,
    file_name: Vec<u8>,
}

/// Is locked while its run lives, and is deleted when dropped.
pub struct StartMarker {
    file: NamedTempFile,
    file_name: Vec<u8>,
}

impl MarkerSet {
    /// `path` is the progress file, or the input if the progress file has its default name.
    pub fn new(path: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: get_parent_directory(path)?,
            file_name: path.file_name().unwrap_or_default().as_bytes().to_vec(),
        })
    }

    pub fn create_marker(&self) -> io::Result<StartMarker> {
        loop {
            let file = tempfile::Builder::new()
                .prefix(MARKER_PREFIX)
                .rand_bytes(MARKER_RANDOM_LENGTH)
                .suffix(MARKER_SUFFIX)
                .tempfile_in(&self.directory)?;
            // The run that ends may be another user's. A file system without modes refuses this, and needs none.
            let _ = file.as_file().set_permissions(Permissions::from_mode(0o622));
            // Until it is locked, a run that ends takes it for that of a killed run, and deletes it.
            if try_lock_file(file.as_file())? && file.as_file().metadata()?.nlink() > 0 {
                return Ok(StartMarker { file, file_name: self.file_name.clone() });
            }
        }
    }

    /// Also deletes the markers of killed runs.
    pub fn report_end(&self, store_id: &[u8]) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if !is_marker_name(entry.file_name().as_bytes()) {
                continue;
            }
            let flags =
                OFlags::WRONLY | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let mut file = match rustix::fs::open(entry.path(), flags, Mode::empty()) {
                // A marker that is not writable yet belongs to a run that is only starting.
                Err(rustix::io::Errno::NOENT | rustix::io::Errno::ACCESS) => continue,
                result => File::from(result?),
            };
            if try_lock_file(&file)? {
                // A marker that remains affects no run.
                let _ = fs::remove_file(entry.path());
            } else {
                file.write_all(format!("{}\n", format_import_id(&self.file_name, store_id)).as_bytes())?;
                // The other run may be on another machine.
                file.sync_data()?;
            }
        }
        Ok(())
    }
}

impl StartMarker {
    /// Call it while holding the progress file. Fails if the marker was deleted.
    pub fn has_import_ended(self, store_id: &[u8]) -> io::Result<bool> {
        Ok(fs::read_to_string(self.file.path())?.contains(&format_import_id(&self.file_name, store_id)))
    }
}

/// Is the same for the name of an input and for the default name of its progress file, which `--progress-file` may give.
fn format_import_id(mut file_name: &[u8], store_id: &[u8]) -> String {
    let store_id = hex::encode(store_id);
    let default_suffix = format!(".{store_id}.progress");
    // The input's own name may have that suffix too.
    while let Some(stem) = file_name.strip_suffix(default_suffix.as_bytes()) {
        file_name = stem;
    }
    format!("{store_id} {:016x}", xxh3_64(file_name))
}

/// The directory is the user's, whose own files may have the prefix.
fn is_marker_name(name: &[u8]) -> bool {
    name.strip_prefix(MARKER_PREFIX.as_bytes())
        .and_then(|rest| rest.strip_suffix(MARKER_SUFFIX.as_bytes()))
        .is_some_and(|random_part| random_part.len() == MARKER_RANDOM_LENGTH)
}

fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_reaches_only_earlier_runs_of_the_same_input_and_store() {
        let directory = tempfile::tempdir().unwrap();
        let [markers, other_markers] =
            ["rows", "other"].map(|name| MarkerSet::new(&directory.path().join(name)).unwrap());
        let [same_import, other_store, other_input, killed_run] =
            [&markers, &markers, &other_markers, &markers].map(|markers| markers.create_marker().unwrap());
        drop(killed_run.file.keep().unwrap());
        markers.report_end(&[1; 16]).unwrap();
        let later_run = markers.create_marker().unwrap();
        let runs = [(same_import, 1), (other_store, 2), (other_input, 1), (later_run, 1)];
        let results = runs.map(|(marker, id_byte)| marker.has_import_ended(&[id_byte; 16]).unwrap());
        assert_eq!(results, [true, false, false, false]);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }

    #[test]
    fn an_end_keeps_a_progress_file_with_the_prefix_of_markers() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(".xalog-import-orders");
        fs::write(&path, "progress").unwrap();
        MarkerSet::new(&directory.path().join("rows")).unwrap().report_end(&[1; 16]).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "progress");
    }

    #[test]
    fn an_end_reaches_a_run_that_names_the_same_progress_file_differently() {
        let directory = tempfile::tempdir().unwrap();
        let create_set = |name: &str| MarkerSet::new(&directory.path().join(name)).unwrap();
        let [default_name, other_name] =
            [1, 2].map(|byte| format!("rows.{}.progress", hex::encode([byte; 16])));
        let cases = [
            ("rows", &*default_name, true),
            (&default_name, "rows", true),
            (&default_name, &other_name, false),
            (&other_name, "rows", false),
        ];
        for (suspended_name, ended_name, expected) in cases {
            let marker = create_set(suspended_name).create_marker().unwrap();
            create_set(ended_name).report_end(&[1; 16]).unwrap();
            assert_eq!(
                marker.has_import_ended(&[1; 16]).unwrap(),
                expected,
                "{suspended_name}, {ended_name}"
            );
        }
    }
}
