//! A private volume on a loop device that can lose its unsynced writes. Needs root.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{Advice, fadvise},
    ioctl::{Opcode, Setter, ioctl, opcode},
};
use xalog_launcher::process::run_command;

/// ext4 and XFS share this request and its flags.
const FS_IOC_SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const FS_SHUTDOWN_FLAGS_NOLOGFLUSH: u32 = 2;
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystemType {
    /// With a journal.
    Ext4,
    Ext4WithoutJournal,
    /// Needs at least 300 MiB.
    Xfs,
    /// Most kernels refuse [`PowerLossVolume::cut_power`] for it.
    Btrfs,
}

impl FileSystemType {
    fn create_format_command(self) -> Command {
        let (program, arguments): (_, &[&str]) = match self {
            // The sparse image already reads as zeros, and lazy initialization would write during a run.
            Self::Ext4 => (
                "mkfs.ext4",
                &["-m", "0", "-O", "has_journal", "-E", "lazy_itable_init=1,lazy_journal_init=1"],
            ),
            Self::Ext4WithoutJournal => ("mkfs.ext4", &["-O", "^has_journal"]),
            Self::Xfs => ("mkfs.xfs", &[]),
            Self::Btrfs => ("mkfs.btrfs", &[]),
        };
        let mut command = Command::new(program);
        command.arg("-q").args(arguments);
        command
    }

    fn get_mount_options(self) -> &'static str {
        match self {
            Self::Ext4 | Self::Ext4WithoutJournal => "loop,noinit_itable",
            Self::Xfs | Self::Btrfs => "loop",
        }
    }
}

/// A power loss is killing every process that has a file open on the volume, then
/// [`cut_power`](Self::cut_power), then [`remount`](Self::remount). Sectors are neither torn nor reordered. A small
/// volume also serves for disk-full tests. Dropping it unmounts it and deletes its image.
pub struct PowerLossVolume {
    directory: PathBuf,
    image: PathBuf,
    file_system_type: FileSystemType,
}

impl PowerLossVolume {
    /// Whether this process has the privilege and the devices that a volume needs.
    pub fn is_supported() -> bool {
        rustix::process::geteuid().is_root() && Path::new("/dev/loop-control").exists()
    }

    /// [`Self::create_with_type`] for ext4.
    pub fn create(directory: &Path, size_bytes: u64) -> Result<Self> {
        Self::create_with_type(directory, size_bytes, FileSystemType::Ext4)
    }

    /// Mounts a new volume on `directory`. Its sparse image is the sibling file `DIRECTORY.img`.
    pub fn create_with_type(
        directory: &Path,
        size_bytes: u64,
        file_system_type: FileSystemType,
    ) -> Result<Self> {
        ensure!(Self::is_supported(), "a power-loss volume needs root and /dev/loop-control");
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let directory = directory.canonicalize()?;
        let image = directory.with_added_extension("img");
        let file = File::create_new(&image).with_context(|| format!("cannot create {image:?}"))?;
        let volume = Self { directory, image, file_system_type };
        file.set_len(size_bytes)?;
        run_command(file_system_type.create_format_command().arg(&volume.image))?;
        volume.mount()?;
        Ok(volume)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Stops all I/O without flushing. Every later operation on the volume fails with EIO.
    pub fn cut_power(&self) -> Result<()> {
        self.check_mount()?;
        let root = File::open(&self.directory)?;
        // SAFETY: FS_IOC_SHUTDOWN reads one u32 through its argument.
        unsafe { ioctl(&root, Setter::<FS_IOC_SHUTDOWN, u32>::new(FS_SHUTDOWN_FLAGS_NOLOGFLUSH)) }
            .with_context(|| format!("cannot shut down {:?}", self.directory))
    }

    /// Makes every write to the volume wait for `duration`.
    pub fn stall_writes(&self, duration: Duration) -> Result<()> {
        self.check_mount()?;
        // One process in a group of its own does both, so that the end of this one leaves nothing frozen.
        let script = r#"fsfreeze --freeze "$0" && { sleep "$1"; fsfreeze --unfreeze "$0"; }"#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(&self.directory).arg(duration.as_secs_f64().to_string());
        run_command(command.process_group(0)).map(drop)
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
        let options = ["-o", self.file_system_type.get_mount_options()];
        run_command(Command::new("mount").args(options).arg(&self.image).arg(&self.directory))?;
        run_command(Command::new("losetup").args(["--direct-io=on", &self.find_device()?])).map(drop)
    }

    fn unmount(&self) -> Result<()> {
        self.check_mount()?;
        // A child that another thread has forked holds this process's descriptors until it executes.
        let deadline = Instant::now() + UNMOUNT_TIMEOUT;
        loop {
            match run_command(Command::new("umount").arg(&self.directory)) {
                Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(50)),
                result => return result.map(drop),
            }
        }
    }

    fn find_device(&self) -> Result<String> {
        let arguments = ["--noheadings", "--output=SOURCE"];
        Ok(run_command(Command::new("findmnt").args(arguments).arg(&self.directory))?.trim().into())
    }

    /// Fails unless the mount point is backed by the image, so that no other file system is affected. It
    /// does not use `stat`, which fails on XFS after a shutdown.
    fn check_mount(&self) -> Result<()> {
        let path =
            format!("/sys/block/{}/loop/backing_file", self.find_device()?.trim_start_matches("/dev/"));
        let backing_file = fs::read_to_string(path).unwrap_or_default();
        ensure!(
            Path::new(backing_file.trim_end()) == self.image,
            "{:?} is not a mount of {:?}",
            self.directory,
            self.image
        );
        Ok(())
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
