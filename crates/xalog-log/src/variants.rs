//! Competing ways to write the log, selected by environment variables for a comparison.

use std::{
    fs, io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    str::FromStr,
    sync::{Arc, LazyLock},
};

use io_uring::{IoUring, opcode, types::Fd};
use parking_lot::Mutex;
use rustix::{fs::OFlags, io::ReadWriteFlags};

use crate::{
    batch::BLOCK_SIZE,
    file_system::{File, ReadMode},
};

pub(crate) struct Variants {
    /// `buffered`, `direct` or `io-uring`.
    pub write_method: String,
    /// `recycled`, `zero-filled`, `fallocated` or `appended`.
    pub segment_source: String,
    pub paces_zero_fill: bool,
    pub sync_interval_us: u64,
    /// The wait for the sync interval blocks the request thread.
    pub blocks_for_interval: bool,
    pub syncs_inline: bool,
}

fn read_variable<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

pub(crate) static VARIANTS: LazyLock<Variants> = LazyLock::new(|| Variants {
    write_method: read_variable("XALOG_WRITE_METHOD", "buffered".into()),
    segment_source: read_variable("XALOG_SEGMENT_SOURCE", "recycled".into()),
    paces_zero_fill: read_variable("XALOG_PACES_ZERO_FILL", true),
    sync_interval_us: read_variable("XALOG_SYNC_INTERVAL_US", 0),
    blocks_for_interval: read_variable("XALOG_BLOCKS_FOR_INTERVAL", false),
    syncs_inline: read_variable("XALOG_SYNCS_INLINE", true),
});

/// Writes whole blocks with `O_DIRECT`. With a ring, each write is one `RWF_DSYNC` submission.
pub(crate) struct DirectFile {
    file: fs::File,
    buffer: Mutex<Vec<u8>>,
    ring: Option<Mutex<IoUring>>,
}

impl DirectFile {
    pub fn open(path: &Path, uses_ring: bool) -> io::Result<Arc<dyn File>> {
        let file =
            fs::OpenOptions::new().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
        let ring = uses_ring.then(|| IoUring::new(2).map(Mutex::new)).transpose()?;
        Ok(Arc::new(Self { file, buffer: Mutex::default(), ring }))
    }
}

impl File for DirectFile {
    fn read_at(&self, _buffer: &mut [u8], _offset: u64, _mode: ReadMode) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        buffer.clear();
        buffer.reserve(bytes.len() + BLOCK_SIZE);
        let start = buffer.as_ptr().align_offset(BLOCK_SIZE);
        buffer.resize(start, 0);
        buffer.extend_from_slice(bytes);
        let bytes = &buffer[start..];
        let Some(mut ring) = self.ring.as_ref().map(Mutex::lock) else {
            return self.file.write_all_at(bytes, offset);
        };
        let write = opcode::Write::new(Fd(self.file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32)
            .offset(offset)
            .rw_flags(ReadWriteFlags::DSYNC.bits() as i32);
        // SAFETY: `buffer` and `self.file` outlive the completion, which this function waits for.
        unsafe { ring.submission().push(&write.build()) }.map_err(io::Error::other)?;
        let result = loop {
            match ring.submit_and_wait(1) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => panic!("io_uring_enter: {error}"),
                _ => {}
            }
            if let Some(completion) = ring.completion().next() {
                break completion.result();
            }
        };
        match usize::try_from(result) {
            Ok(length) if length == bytes.len() => Ok(()),
            Ok(_) => Err(io::ErrorKind::WriteZero.into()),
            Err(_) => Err(io::Error::from_raw_os_error(-result)),
        }
    }

    fn sync(&self) -> io::Result<()> {
        if self.ring.is_some() { Ok(()) } else { self.file.sync() }
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.file.allocate(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }
}
