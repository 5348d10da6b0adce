//! An in-memory disk with a page cache, whose faults follow from one seed. `journal/simulation.md`
//! lists what it assumes of a real one.
//!
//! ```
//! use std::path::Path;
//! use xalog_platform::simulated_disk::SimulatedDisk;
//!
//! let disk = SimulatedDisk::new(1);
//! let file_system = disk.get_file_system();
//! file_system.create_directory(Path::new("/data"))?;
//! file_system.create_file(Path::new("/data/file"))?.write_at(b"unsynced", 0)?;
//! disk.lose_power();
//! // The old process is dead; the next one needs a new handle.
//! assert!(file_system.list_directory(Path::new("/data")).is_err());
//! assert!(disk.get_file_system().list_directory(Path::new("/data")).is_ok());
//! # Ok::<(), std::io::Error>(())
//! ```

mod directory;
mod inode;
mod process;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::io::Errno;

use self::{
    directory::{Directory, InodeNumber},
    inode::Inode,
    process::Process,
};
use crate::file_system::FileSystem;

/// The unit in which unsynced data is kept or lost.
pub const SECTOR_SIZE: usize = 512;
/// The unit of caching and allocation. A write endangers every block that it touches.
pub const BLOCK_SIZE: usize = 4096;

/// How much unsynced state reaches the device at a power loss or a failed sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writeback {
    /// The default: sectors are kept, dropped, torn or garbled, and metadata is kept or dropped.
    Random,
    Nothing,
    Everything,
}

impl Writeback {
    fn choose_to_keep(self, random: &mut SmallRng) -> bool {
        self == Self::Everything || (self == Self::Random && random.random())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IoKind {
    /// Of an existing file, or of a directory to list it.
    Open,
    Read,
    Write,
    Sync,
    Allocate,
    Create,
    Remove,
    Rename,
    CreateDirectory,
    SyncDirectory,
}

/// In each case, an affected write stores a random prefix of its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultEffect {
    /// The operation fails with `EIO`. A failed sync leaves its pages cached and clean.
    Error,
    /// The operation fails with `ENOMEM`.
    Exhaustion,
    /// The process dies in the operation, as in [`SimulatedDisk::crash_process`].
    Crash,
}

/// A fault that affects one future operation.
#[derive(Clone, Debug)]
pub struct Fault {
    pub effect: FaultEffect,
    /// `None` matches every kind except [`IoKind::Open`] and [`IoKind::Read`].
    pub kind: Option<IoKind>,
    /// Matches the paths that contain it. For a rename, the path is the destination.
    pub path_substring: &'static str,
    /// How many matching operations succeed first.
    pub skip_count: u64,
}

impl Fault {
    /// Crashes the process after `skip_count` more operations that change the disk.
    pub fn crash_after(skip_count: u64) -> Self {
        Self { effect: FaultEffect::Crash, kind: None, path_substring: "", skip_count }
    }

    /// Fails the next operation of `kind` on a path that contains `path_substring`.
    pub fn fail_next(kind: IoKind, path_substring: &'static str) -> Self {
        Self { effect: FaultEffect::Error, kind: Some(kind), path_substring, skip_count: 0 }
    }

    fn matches_operation(&self, kind: IoKind, path: &Path) -> bool {
        self.kind.map_or(!matches!(kind, IoKind::Open | IoKind::Read), |expected_kind| expected_kind == kind)
            && (self.path_substring.is_empty() || path.to_string_lossy().contains(self.path_substring))
    }
}

/// The operation that a [`Fault`] affected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InjectedFault {
    pub effect: FaultEffect,
    pub kind: IoKind,
    pub path: PathBuf,
}

#[derive(Clone)]
struct DiskState {
    random: SmallRng,
    directories: BTreeMap<PathBuf, Directory>,
    inodes: BTreeMap<InodeNumber, Inode>,
    next_inode_number: InodeNumber,
    /// Incremented by each crash, which invalidates all handles.
    generation: u64,
    writeback: Writeback,
    capacity: u64,
    max_file_count: Option<u64>,
    /// Of each directory whose files are on a volume of their own.
    volume_capacities: BTreeMap<PathBuf, u64>,
    cache_miss_probability: f64,
    scheduled_faults: Vec<Fault>,
    injected_faults: Vec<InjectedFault>,
    operation_counts: BTreeMap<IoKind, u64>,
    read_bytes: u64,
    written_bytes: u64,
}

fn split_path(path: &Path) -> io::Result<(&Path, &str)> {
    path.parent().zip(path.file_name().and_then(|name| name.to_str())).ok_or(ErrorKind::InvalidInput.into())
}

impl DiskState {
    fn get_directory(&mut self, path: &Path) -> io::Result<&mut Directory> {
        self.directories.get_mut(path).ok_or(Errno::NOENT.into())
    }

    fn find_inode(&mut self, path: &Path) -> io::Result<InodeNumber> {
        let (directory, name) = split_path(path)?;
        self.get_directory(directory)?.entries.get(name).copied().ok_or(Errno::NOENT.into())
    }

    fn get_inode(&mut self, inode_number: InodeNumber) -> &mut Inode {
        self.inodes.get_mut(&inode_number).expect("a linked or open inode is not discarded")
    }

    fn create_file(&mut self, path: &Path) -> io::Result<&mut Inode> {
        if let Ok(inode_number) = self.find_inode(path) {
            let inode = self.get_inode(inode_number);
            inode.truncate();
            return Ok(inode);
        }
        let (directory, name) = split_path(path)?;
        let inode_number = self.next_inode_number;
        self.get_directory(directory)?.change_entries(vec![(name.into(), Some(inode_number))]);
        self.next_inode_number += 1;
        let inode = self.inodes.entry(inode_number).or_default();
        inode.is_linked = true;
        Ok(inode)
    }

    fn remove_file(&mut self, path: &Path) -> io::Result<()> {
        let inode_number = self.find_inode(path)?;
        self.get_inode(inode_number).is_linked = false;
        let (directory, name) = split_path(path)?;
        self.get_directory(directory)?.change_entries(vec![(name.into(), None)]);
        Ok(())
    }

    fn discard_unreachable_inodes(&mut self) {
        if self.inodes.values().any(|inode| !inode.is_linked && inode.handle_count == 0) {
            let reachable: BTreeSet<_> =
                self.directories.values().flat_map(Directory::list_reachable_inodes).collect();
            self.inodes.retain(|number, inode| inode.handle_count > 0 || reachable.contains(number));
        }
    }

    fn get_used_block_count(&self) -> u64 {
        let live_inodes = self.inodes.values().filter(|inode| inode.is_linked || inode.handle_count > 0);
        live_inodes.map(|inode| inode.allocated_block_count).sum()
    }

    fn count_free_inodes(&self) -> Option<u64> {
        let live_inodes = self.inodes.values().filter(|inode| inode.is_linked || inode.handle_count > 0);
        self.max_file_count.map(|max_count| max_count.saturating_sub(live_inodes.count() as u64))
    }

    /// The index in `volume_capacities` of the volume that holds `path`.
    fn find_volume(&self, path: &Path) -> Option<usize> {
        self.volume_capacities.keys().position(|directory| path.starts_with(directory))
    }

    fn get_free_block_count(&self, path: &Path) -> u64 {
        let count_blocks = |directory: &PathBuf| -> u64 {
            let numbers = self.directories[directory].entries.values();
            numbers.map(|number| self.inodes[number].allocated_block_count).sum()
        };
        let (capacity, used_count) =
            match self.find_volume(path).and_then(|index| self.volume_capacities.iter().nth(index)) {
                Some((directory, capacity)) => (*capacity, count_blocks(directory)),
                None => (
                    self.capacity,
                    self.get_used_block_count()
                        - self.volume_capacities.keys().map(count_blocks).sum::<u64>(),
                ),
            };
        (capacity / BLOCK_SIZE as u64).saturating_sub(used_count)
    }

    /// Fails if a scheduled fault affects the operation.
    fn count_operation(&mut self, kind: IoKind, path: &Path) -> io::Result<()> {
        *self.operation_counts.entry(kind).or_default() += 1;
        let mut due_effect = None;
        self.scheduled_faults.retain_mut(|fault| {
            if !fault.matches_operation(kind, path) {
                return true;
            }
            if fault.skip_count == 0 && due_effect.is_none() {
                due_effect = Some(fault.effect);
                return false;
            }
            fault.skip_count = fault.skip_count.saturating_sub(1);
            true
        });
        let Some(effect) = due_effect else { return Ok(()) };
        self.injected_faults.push(InjectedFault { effect, kind, path: path.into() });
        if effect == FaultEffect::Crash {
            self.crash_process();
        }
        Err(if effect == FaultEffect::Exhaustion { Errno::NOMEM } else { Errno::IO }.into())
    }

    fn crash_process(&mut self) {
        self.generation += 1;
        self.scheduled_faults.clear();
        self.directories.values_mut().for_each(|directory| directory.is_locked = false);
        self.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
    }
}

/// A handle to one disk. Clones share it; [`SimulatedDisk::fork`] copies it.
///
/// The methods that inspect or damage files are not counted as operations, and panic on a missing
/// file.
#[derive(Clone)]
pub struct SimulatedDisk {
    state: Arc<Mutex<DiskState>>,
}

impl SimulatedDisk {
    /// An empty disk of 1 TiB on which one in four `CachedOnly` reads misses the cache.
    pub fn new(seed: u64) -> Self {
        let state = DiskState {
            random: SmallRng::seed_from_u64(seed),
            directories: BTreeMap::from([("/".into(), Directory::default())]),
            inodes: BTreeMap::new(),
            next_inode_number: 0,
            generation: 0,
            writeback: Writeback::Random,
            capacity: 1 << 40,
            max_file_count: None,
            volume_capacities: BTreeMap::new(),
            cache_miss_probability: 0.25,
            scheduled_faults: Vec::new(),
            injected_faults: Vec::new(),
            operation_counts: BTreeMap::new(),
            read_bytes: 0,
            written_bytes: 0,
        };
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Returns an independent copy, as if the process had crashed on it: unsynced state is still
    /// cached. Its later faults follow from `seed`.
    pub fn fork(&self, seed: u64) -> Self {
        let mut state = self.state.lock().clone();
        state.random = SmallRng::seed_from_u64(seed);
        state.injected_faults.clear();
        state.crash_process();
        Self { state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the file system of the current process. It and its files fail after the next crash.
    pub fn get_file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(Process { disk: self.clone(), generation: self.get_crash_count() })
    }

    /// `kill -9`: handles, locks and scheduled faults end, and the page cache stays.
    pub fn crash_process(&self) {
        self.state.lock().crash_process();
    }

    /// Crashes the process and discards the page cache after a partial [`Writeback`].
    pub fn lose_power(&self) {
        let state = &mut *self.state.lock();
        state.crash_process();
        let mut linked_inodes = BTreeSet::new();
        for directory in state.directories.values_mut() {
            directory.lose_power(state.writeback, &mut state.random);
            linked_inodes.extend(directory.entries.values().copied());
        }
        state.inodes.retain(|inode_number, _| linked_inodes.contains(inode_number));
        for inode in state.inodes.values_mut() {
            inode.is_linked = true;
            inode.lose_power(state.writeback, &mut state.random);
        }
    }

    /// Counts process crashes, scheduled ones included, and power losses.
    pub fn get_crash_count(&self) -> u64 {
        self.state.lock().generation
    }

    pub fn schedule_fault(&self, fault: Fault) {
        self.state.lock().scheduled_faults.push(fault);
    }

    pub fn cancel_faults(&self) {
        self.state.lock().scheduled_faults.clear();
    }

    /// Returns the faults that have occurred since the last call.
    pub fn take_injected_faults(&self) -> Vec<InjectedFault> {
        std::mem::take(&mut self.state.lock().injected_faults)
    }

    /// Counts the attempted operations that match `kind`, as in [`Fault::kind`].
    pub fn get_operation_count(&self, kind: Option<IoKind>) -> u64 {
        let fault = Fault { kind, ..Fault::crash_after(0) };
        let state = self.state.lock();
        let counts = state.operation_counts.iter();
        counts
            .filter(|(kind, _)| fault.matches_operation(**kind, Path::new("")))
            .map(|(_, count)| count)
            .sum()
    }

    /// Of all successful reads.
    pub fn get_read_bytes(&self) -> u64 {
        self.state.lock().read_bytes
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }

    pub fn set_writeback(&self, writeback: Writeback) {
        self.state.lock().writeback = writeback;
    }

    /// Beyond `capacity` bytes, new blocks and new files fail with `ENOSPC`. Overwrites still work.
    pub fn set_capacity(&self, capacity: u64) {
        self.state.lock().capacity = capacity;
    }

    /// Beyond `max_file_count` files on all volumes, new files fail with `ENOSPC`. Directories take no inode.
    pub fn set_max_file_count(&self, max_file_count: u64) {
        self.state.lock().max_file_count = Some(max_file_count);
    }

    /// Puts the files of the existing `directory` on a volume of their own.
    pub fn add_volume(&self, directory: impl AsRef<Path>, capacity: u64) {
        self.state.lock().volume_capacities.insert(directory.as_ref().into(), capacity);
    }

    /// Lowers the capacity to the used bytes, as if another process had filled the volume.
    pub fn take_free_space(&self) {
        let mut state = self.state.lock();
        state.capacity = state.capacity.min(state.get_used_block_count() * BLOCK_SIZE as u64);
    }

    /// Includes removed files that are still open.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_block_count() * BLOCK_SIZE as u64
    }

    /// Sets the probability that a `CachedOnly` read fails with `WouldBlock`.
    pub fn set_cache_miss_probability(&self, probability: f64) {
        self.state.lock().cache_miss_probability = probability;
    }

    /// Returns the files at any depth under `path`, sorted.
    pub fn list_files(&self, path: impl AsRef<Path>) -> Vec<PathBuf> {
        let state = self.state.lock();
        let directories = state.directories.iter().filter(|(directory, _)| directory.starts_with(&path));
        let mut paths: Vec<_> = directories
            .flat_map(|(path, directory)| directory.entries.keys().map(|name| path.join(name)))
            .collect();
        paths.sort();
        paths
    }

    fn access_file<T>(&self, path: &Path, access: impl FnOnce(&mut Inode) -> T) -> T {
        let mut state = self.state.lock();
        let inode_number = state.find_inode(path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        access(state.get_inode(inode_number))
    }

    /// Returns the contents that a process would read.
    pub fn read_file(&self, path: impl AsRef<Path>) -> Vec<u8> {
        self.access_file(path.as_ref(), |inode| {
            let mut contents = vec![0; inode.get_length() as usize];
            inode.read(&mut contents, 0);
            contents
        })
    }

    /// Durably creates or replaces a file in an existing directory, and syncs that directory.
    pub fn write_file(&self, path: impl AsRef<Path>, contents: &[u8]) {
        self.change_directory(path.as_ref(), |state, path| {
            let inode = state.create_file(path)?;
            inode.reserve_blocks(0, contents.len(), u64::MAX);
            inode.write(contents, 0);
            inode.sync();
            Ok(())
        });
    }

    /// Durably removes a file, and syncs its directory.
    pub fn delete_file(&self, path: impl AsRef<Path>) {
        self.change_directory(path.as_ref(), DiskState::remove_file);
    }

    fn change_directory(&self, path: &Path, change: impl FnOnce(&mut DiskState, &Path) -> io::Result<()>) {
        let mut state = self.state.lock();
        change(&mut state, path)
            .and_then(|()| state.get_directory(split_path(path)?.0))
            .unwrap_or_else(|error| panic!("{path:?}: {error}"))
            .sync();
    }

    /// Makes reads of the block at `offset` fail with `EIO` until it is written, as a bad sector does.
    pub fn make_block_unreadable(&self, path: impl AsRef<Path>, offset: u64) {
        self.access_file(path.as_ref(), |inode| inode.unreadable_blocks.insert(offset as usize / BLOCK_SIZE));
    }

    /// Inverts bit `bit_index` (0 to 7) of the byte at `offset`, in the cache and on the device.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: u64, bit_index: u8) {
        self.access_file(path.as_ref(), |inode| inode.flip_bit(offset, bit_index));
    }
}
