//! A file system that keeps every change in memory, so that the code which opens a store, with the repairs
//! that it makes after a crash, can run on a directory that must not change.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use xalog_log::SegmentId;
use xalog_platform::{
    Environment,
    file_system::{File, FileSystem, ReadMode},
};

use super::{OfflineStore, salvage::SalvagedFile};

/// Returns `environment` with a file system that changes no file. Its locks last as long as it does.
pub fn create_overlay(environment: &Environment) -> Environment {
    build_overlay(environment, false)
}

impl OfflineStore {
    /// [`create_overlay`] whose segments have zeros for their unreadable blocks. Only for a log that has no other
    /// copy, and whose manifest covers every batch: elsewhere, zeros can look like a write that never finished.
    pub fn create_salvage_overlay(environment: &Environment) -> Environment {
        build_overlay(environment, true)
    }
}

fn build_overlay(environment: &Environment, salvages_segments: bool) -> Environment {
    let overlay = Overlay {
        salvages_segments,
        base: environment.file_system.clone(),
        entries: Mutex::default(),
        created_directories: Mutex::default(),
        locks: Mutex::default(),
    };
    Environment { file_system: Arc::new(overlay), ..environment.clone() }
}

/// The offset and the bytes of each write, oldest first.
type Writes = Arc<Mutex<Vec<(u64, Vec<u8>)>>>;

#[derive(Clone, Default)]
struct Inode {
    /// `None` for a created file.
    base_path: Option<PathBuf>,
    writes: Writes,
}

struct OverlayFile {
    base: Option<Arc<dyn File>>,
    writes: Writes,
}

impl OverlayFile {
    fn get_base_length(&self) -> io::Result<u64> {
        self.base.as_ref().map_or(Ok(0), |base| base.get_length())
    }
}

impl File for OverlayFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        if let Some(base) = self.base.as_ref().filter(|_| self.writes.lock().is_empty()) {
            return base.read_at(buffer, offset, mode);
        }
        let end_offset = offset + buffer.len() as u64;
        if end_offset > self.get_length()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.fill(0);
        if let Some(base) = &self.base {
            let length = base.get_length()?.clamp(offset, end_offset) - offset;
            base.read_at(&mut buffer[..length as usize], offset, mode)?;
        }
        for (write_offset, bytes) in self.writes.lock().iter() {
            let (start, end) = (offset.max(*write_offset), end_offset.min(write_offset + bytes.len() as u64));
            if start < end {
                buffer[(start - offset) as usize..(end - offset) as usize]
                    .copy_from_slice(&bytes[(start - write_offset) as usize..(end - write_offset) as usize]);
            }
        }
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.writes.lock().push((offset, bytes.into()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.write_at(&[], length)
    }

    fn get_length(&self) -> io::Result<u64> {
        let written_end = self.writes.lock().iter().map(|(offset, bytes)| offset + bytes.len() as u64).max();
        Ok(self.get_base_length()?.max(written_end.unwrap_or(0)))
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.base.as_ref().map_or(Ok(()), |base| base.drop_cache())
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.base.as_ref().inspect(|base| base.prefetch_range(offset, length));
    }
}

struct Overlay {
    base: Arc<dyn FileSystem>,
    salvages_segments: bool,
    /// The paths that have been opened or changed. `None` is a removed file.
    entries: Mutex<BTreeMap<PathBuf, Option<Inode>>>,
    created_directories: Mutex<BTreeSet<PathBuf>>,
    locks: Mutex<BTreeMap<PathBuf, Box<dyn Any + Send + Sync>>>,
}

impl Overlay {
    fn open_base_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = self.base.open_for_reading(path)?;
        let segment = path.file_name().and_then(|name| SegmentId::from_file_name(name.to_str()?));
        Ok(if self.salvages_segments && segment.is_some() { Arc::new(SalvagedFile::new(file)) } else { file })
    }

    fn open_inode(&self, path: &Path) -> io::Result<(Inode, Arc<dyn File>)> {
        let entry = self.entries.lock().get(path).cloned();
        let inode = entry
            .unwrap_or_else(|| Some(Inode { base_path: Some(path.into()), ..Inode::default() }))
            .ok_or(io::ErrorKind::NotFound)?;
        let base = inode.base_path.as_ref().map(|path| self.open_base_file(path)).transpose()?;
        let mut entries = self.entries.lock();
        let inode =
            entries.entry(path.into()).or_insert(Some(inode)).clone().ok_or(io::ErrorKind::NotFound)?;
        Ok((inode.clone(), Arc::new(OverlayFile { base, writes: inode.writes })))
    }
}

impl FileSystem for Overlay {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.entries.lock().insert(path.into(), Some(Inode::default()));
        self.open_for_writing(path)
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.open_inode(path)?.1)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_for_reading(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.entries.lock().insert(path.into(), None);
        Ok(())
    }

    /// Opening a store truncates nothing.
    fn truncate_file(&self, _: &Path, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let (inode, _) = self.open_inode(source)?;
        self.entries.lock().extend([(source.into(), None), (destination.into(), Some(inode))]);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.created_directories.lock().insert(path.into());
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let is_created = self.created_directories.lock().contains(path);
        let mut names = match self.base.list_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && is_created => BTreeSet::new(),
            result => BTreeSet::from_iter(result?),
        };
        for (entry_path, inode) in
            self.entries.lock().iter().filter(|(entry, _)| entry.parent() == Some(path))
        {
            let name = entry_path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            match inode {
                Some(_) => names.insert(name),
                None => names.remove(&name),
            };
        }
        Ok(names.into_iter().collect())
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    /// The changes in memory are valid only while no other process changes the files beneath them.
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let mut locks = self.locks.lock();
        if !locks.contains_key(path) {
            locks.insert(path.into(), self.base.lock_directory(path)?);
        }
        Ok(Box::new(()))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.base.get_available_bytes(path)
    }

    fn get_max_cached_file_count(&self) -> usize {
        self.base.get_max_cached_file_count()
    }
}
