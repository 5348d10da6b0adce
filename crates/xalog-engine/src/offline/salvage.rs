//! Reads past the blocks that a device cannot return.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use xalog_log::batch::BLOCK_SIZE;
use xalog_platform::file_system::{File, ReadMode};

pub fn is_device_error(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    error.raw_os_error() == Some(EIO)
}

/// Returns zeros for an unreadable block, which no checksum accepts.
pub struct SalvagedFile {
    file: Arc<dyn File>,
    /// The offset and the error of the first such block.
    pub first_failure: OnceLock<(u64, io::Error)>,
}

impl SalvagedFile {
    pub fn new(file: Arc<dyn File>) -> Self {
        Self { file, first_failure: OnceLock::new() }
    }
}

impl File for SalvagedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        match self.file.read_at(buffer, offset, mode) {
            Err(error) if is_device_error(&error) => {}
            result => return result,
        }
        for (block, offset) in buffer.chunks_mut(BLOCK_SIZE).zip((offset..).step_by(BLOCK_SIZE)) {
            match self.file.read_at(block, offset, mode) {
                Err(error) if is_device_error(&error) => {
                    block.fill(0);
                    self.first_failure.get_or_init(|| (offset, error));
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.write_at(&[], length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.file.prefetch_range(offset, length);
    }
}
