//! A private ext4 volume on a loop device that can lose its unsynced writes. Needs root.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{Advice, fadvise, major, minor},
    ioctl::{Opcode, Setter, ioctl, opcode},
};

use crate::process::run_command;

const EXT4_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(10);

/// A power loss is killing every process that has a file open on the volume, then
/// [`cut_power`](Self::cut_power), then [`remount`](Self::remount). Sectors are neither torn nor reordered. A small
/// volume also serves for disk-full tests. Dropping it unmounts it and deletes its image.
pub struct PowerLossVolume {
    directory: PathBuf,
    image: PathBuf,
}

impl PowerLossVolume {
    /// Whether this process has the privilege and the devices that a volume needs.
    pub fn is_supported() -> bool {
        rustix::process::geteuid().is_root() && Path::new("/dev/loop-control").exists()
    }

    /// Mounts a new volume on `directory`. Its sparse image is the sibling file `DIRECTORY.img`.
    pub fn create(directory: &Path, size_bytes: u64) -> Result<Self> {
        ensure!(Self::is_supported(), "a power-loss volume needs root and /dev/loop-control");
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let directory = directory.canonicalize()?;
        let image = directory.with_added_extension("img");
        let file = File::create_new(&image).with_context(|| format!("cannot create {image:?}"))?;
        let volume = Self { directory, image };
        file.set_len(size_bytes)?;
        // The sparse image already reads as zeros, and lazy initialization would write during a run.
        let features = "lazy_itable_init=1,lazy_journal_init=1";
        run_command(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-E", features]).arg(&volume.image))?;
        volume.mount()?;
        Ok(volume)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Stops all I/O without flushing. Every later operation on the volume fails with EIO.
    pub fn cut_power(&self) -> Result<()> {
        let root = self.open_root()?;
        // SAFETY: EXT4_IOC_SHUTDOWN reads one u32 through its argument.
        unsafe { ioctl(&root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH)) }
            .with_context(|| format!("cannot shut down {:?}", self.directory))
    }

    /// Mounts the volume again, with neither its files nor its image in the page cache.
    pub fn remount(&self) -> Result<()> {
        self.unmount()?;
        let image = File::open(&self.image)?;
        image.sync_all()?;
        fadvise(&image, 0, None, Advice::DontNeed)?;
        self.mount()
    }

    /// Without direct I/O a loop device serves one request at a time, and caches the image a second time.
    fn mount(&self) -> Result<()> {
        let options = ["-o", "loop,noinit_itable"];
        run_command(Command::new("mount").args(options).arg(&self.image).arg(&self.directory))?;
        let device = run_command(
            Command::new("findmnt").args(["--noheadings", "--output=SOURCE"]).arg(&self.directory),
        )?;
        run_command(Command::new("losetup").args(["--direct-io=on", device.trim()])).map(drop)
    }

    fn unmount(&self) -> Result<()> {
        self.open_root()?;
        // A child that another thread has forked holds this process's descriptors until it executes.
        let deadline = Instant::now() + UNMOUNT_TIMEOUT;
        loop {
            match run_command(Command::new("umount").arg(&self.directory)) {
                Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(50)),
                result => return result.map(drop),
            }
        }
    }

    /// Opens the mount point only if it is backed by the image, so no other file system is affected.
    fn open_root(&self) -> Result<File> {
        let root = File::open(&self.directory)?;
        let device = root.metadata()?.dev();
        let path = format!("/sys/dev/block/{}:{}/loop/backing_file", major(device), minor(device));
        let backing_file = fs::read_to_string(path).unwrap_or_default();
        ensure!(
            Path::new(backing_file.trim_end()) == self.image,
            "{:?} is not a mount of {:?}",
            self.directory,
            self.image
        );
        Ok(root)
    }
}

impl Drop for PowerLossVolume {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            eprintln!("cannot unmount the power-loss volume: {error:#}");
        }
        let _ = fs::remove_file(&self.image);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs root"]
    fn power_loss_keeps_synced_writes_and_drops_unsynced_ones() {
        let parent = tempfile::tempdir().unwrap();
        let volume = PowerLossVolume::create(&parent.path().join("volume"), 64 << 20).unwrap();
        let (synced, unsynced) = (volume.directory.join("synced"), volume.directory.join("unsynced"));
        fs::write(&synced, "kept").unwrap();
        File::open(&synced).unwrap().sync_all().unwrap();
        fs::write(&unsynced, "lost").unwrap();

        volume.cut_power().unwrap();
        volume.remount().unwrap();

        assert_eq!(fs::read(synced).unwrap(), b"kept");
        assert_eq!(fs::read(unsynced).unwrap_or_default(), b"");
        drop(volume);
        assert!(!parent.path().join("volume.img").exists());
    }
}
