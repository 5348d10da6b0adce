//! The file system as one process sees it.

use std::{
    any::Any,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::MutexGuard;
use rand::Rng;
use rustix::io::Errno;

use super::{BLOCK_SIZE, DiskState, IoKind, SimulatedDisk, directory::InodeNumber, split_path};
use crate::file_system::{File, FileSystem, ReadMode};

/// Valid until the disk's next process crash or power loss.
#[derive(Clone)]
pub(super) struct Process {
    pub disk: SimulatedDisk,
    pub generation: u64,
}

impl Process {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.state.lock();
        if state.generation != self.generation {
            return Err(io::Error::other("the simulated process has crashed"));
        }
        Ok(state)
    }

    /// Counts an operation that has no effect when it fails.
    fn start_operation(&self, kind: IoKind, path: &Path) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state()?;
        state.count_operation(kind, path)?;
        Ok(state)
    }

    fn open_file(&self, state: &mut DiskState, path: &Path, is_writable: bool) -> io::Result<Arc<dyn File>> {
        let inode_number = state.find_inode(path)?;
        state.get_inode(inode_number).handle_count += 1;
        Ok(Arc::new(OpenFile { process: self.clone(), path: path.into(), inode_number, is_writable }))
    }
}

impl FileSystem for Process {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut state = self.start_operation(IoKind::Create, path)?;
        if state.find_inode(path).is_err()
            && (state.get_free_block_count(path) == 0 || state.count_free_inodes() == Some(0))
        {
            return Err(Errno::NOSPC.into());
        }
        state.create_file(path)?;
        self.open_file(&mut state, path, true)
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_file(&mut *self.start_operation(IoKind::Open, path)?, path, false)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_file(&mut *self.start_operation(IoKind::Open, path)?, path, true)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.start_operation(IoKind::Remove, path)?.remove_file(path)
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        let mut state = self.start_operation(IoKind::Allocate, path)?;
        let inode_number = state.find_inode(path)?;
        state.get_inode(inode_number).shorten_durably(length);
        Ok(())
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.start_operation(IoKind::Rename, destination)?;
        let ((directory, source_name), (destination_directory, name)) =
            (split_path(source)?, split_path(destination)?);
        state.get_directory(destination_directory)?;
        let inode_number = state.find_inode(source)?;
        if let Ok(replaced) = state.find_inode(destination) {
            state.get_inode(replaced).is_linked = replaced == inode_number;
        }
        let mut change = vec![(source_name.into(), None), (name.into(), Some(inode_number))];
        if directory != destination_directory {
            // The removal is durable first, because an inode cannot have two names here.
            let source_directory = state.get_directory(directory)?;
            source_directory.change_entries(vec![change.remove(0)]);
            source_directory.sync();
        }
        state.get_directory(destination_directory)?.change_entries(change);
        Ok(())
    }

    fn exchange_files(&self, first: &Path, second: &Path) -> io::Result<()> {
        let mut state = self.start_operation(IoKind::Rename, second)?;
        let ((directory, first_name), (_, second_name)) = (split_path(first)?, split_path(second)?);
        let change = vec![
            (first_name.into(), Some(state.find_inode(second)?)),
            (second_name.into(), Some(state.find_inode(first)?)),
        ];
        state.get_directory(directory)?.change_entries(change);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.start_operation(IoKind::CreateDirectory, path)?;
        for ancestor in path.ancestors() {
            state.directories.entry(ancestor.into()).or_default();
        }
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut state = self.start_operation(IoKind::Open, path)?;
        let mut names: Vec<String> = state.get_directory(path)?.entries.keys().cloned().collect();
        let subdirectories = state.directories.keys().filter(|directory| directory.parent() == Some(path));
        names.extend(subdirectories.filter_map(|directory| Some(directory.file_name()?.to_str()?.into())));
        rand::seq::SliceRandom::shuffle(names.as_mut_slice(), &mut state.random);
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.start_operation(IoKind::SyncDirectory, path)?;
        state.get_directory(path)?.sync();
        state.discard_unreachable_inodes();
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        if std::mem::replace(&mut self.lock_state()?.get_directory(path)?.is_locked, true) {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(DirectoryLock { process: self.clone(), path: path.into() }))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        Ok(self.lock_state()?.get_free_block_count(path) * BLOCK_SIZE as u64)
    }

    fn count_free_inodes(&self, _path: &Path) -> io::Result<Option<u64>> {
        Ok(self.disk.state.lock().count_free_inodes())
    }

    fn get_volume_id(&self, path: &Path) -> io::Result<u64> {
        Ok(self.disk.state.lock().find_volume(path).map_or(0, |index| index as u64 + 1))
    }
}

struct DirectoryLock {
    process: Process,
    path: PathBuf,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        if let Ok(mut state) = self.process.lock_state()
            && let Ok(directory) = state.get_directory(&self.path)
        {
            directory.is_locked = false;
        }
    }
}

struct OpenFile {
    process: Process,
    path: PathBuf,
    inode_number: InodeNumber,
    is_writable: bool,
}

impl OpenFile {
    fn check_writable(&self) -> io::Result<()> {
        if self.is_writable { Ok(()) } else { Err(Errno::BADF.into()) }
    }
}

impl File for OpenFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        let mut state = self.process.start_operation(IoKind::Read, &self.path)?;
        let miss_probability = state.cache_miss_probability;
        let is_past_end = offset.saturating_add(buffer.len() as u64)
            > state.get_inode(self.inode_number).get_length()
            && !buffer.is_empty();
        if mode == ReadMode::CachedOnly && (is_past_end || state.random.random_bool(miss_probability)) {
            return Err(ErrorKind::WouldBlock.into());
        }
        if is_past_end {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let inode = state.get_inode(self.inode_number);
        if !inode.is_readable(offset, buffer.len()) {
            return Err(Errno::IO.into());
        }
        inode.read(buffer, offset);
        state.read_bytes += buffer.len() as u64;
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_writable()?;
        let mut state = self.process.lock_state()?;
        let result = state.count_operation(IoKind::Write, &self.path);
        let length = if result.is_ok() { bytes.len() } else { state.random.random_range(0..=bytes.len()) };
        let free_block_count = state.get_free_block_count(&self.path);
        let inode = state.get_inode(self.inode_number);
        let written_length = inode.reserve_blocks(offset, length, free_block_count);
        inode.write(&bytes[..written_length], offset);
        state.written_bytes += written_length as u64;
        result?;
        if written_length < length { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut guard = self.process.lock_state()?;
        let state = &mut *guard;
        let result = state.count_operation(IoKind::Sync, &self.path);
        let inode = state.inodes.get_mut(&self.inode_number).expect("an open inode is not discarded");
        if result.is_ok() {
            inode.sync();
        } else if state.generation == self.process.generation {
            inode.fail_sync(state.writeback, &mut state.random);
        }
        result
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.check_writable()?;
        let mut state = self.process.start_operation(IoKind::Allocate, &self.path)?;
        let free_block_count = state.get_free_block_count(&self.path);
        let inode = state.get_inode(self.inode_number);
        // Like ext4, a failed call keeps the blocks that it obtained.
        let reserved_length = inode.reserve_blocks(0, length as usize, free_block_count) as u64;
        inode.extend(reserved_length);
        if reserved_length < length { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.process.lock_state()?.get_inode(self.inode_number).get_length())
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.process.lock_state()?.get_inode(self.inode_number).drop_cache();
        Ok(())
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Ok(mut state) = self.process.lock_state() {
            state.get_inode(self.inode_number).handle_count -= 1;
        }
    }
}
