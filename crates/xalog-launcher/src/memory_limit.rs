//! A control group that caps a process's memory, page cache included. Needs root.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, Result};

static NEXT_GROUP_NUMBER: AtomicU64 = AtomicU64::new(0);

/// A child of this process's own control group, so the limits of that group still apply. With
/// cgroup v2, the memory controller must be enabled in that group's `cgroup.subtree_control`.
pub struct MemoryLimit {
    directory: PathBuf,
}

impl MemoryLimit {
    pub fn create(limit_bytes: u64) -> Result<Self> {
        let membership = fs::read_to_string("/proc/self/cgroup")?;
        let find_path = |controller| membership.lines().find_map(|line| Some(line.split_once(controller)?.1));
        let (parent, limit_file) = match find_path(":memory:") {
            Some(path) => (format!("/sys/fs/cgroup/memory{path}"), "memory.limit_in_bytes"),
            None => (format!("/sys/fs/cgroup{}", find_path("::").unwrap_or_default()), "memory.max"),
        };
        let number = NEXT_GROUP_NUMBER.fetch_add(1, Ordering::Relaxed);
        let directory = PathBuf::from(format!("{parent}/xalog-{}-{number}", std::process::id()));
        fs::create_dir(&directory).with_context(|| {
            format!("cannot create control group {directory:?}; a memory limit needs root")
        })?;
        let group = Self { directory };
        let path = group.directory.join(limit_file);
        fs::write(&path, limit_bytes.to_string())
            .with_context(|| format!("cannot write the memory limit {limit_bytes} to {path:?}"))?;
        Ok(group)
    }

    /// Makes the process that `command` starts join the group before it executes.
    pub fn apply_to_command(&self, command: &mut Command) -> Result<()> {
        let mut members = File::options().write(true).open(self.directory.join("cgroup.procs"))?;
        // SAFETY: the closure makes one write system call and does not allocate. 0 means the caller.
        unsafe { command.pre_exec(move || members.write_all(b"0")) };
        Ok(())
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.directory);
    }
}
