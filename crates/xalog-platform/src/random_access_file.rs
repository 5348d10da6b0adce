//! A file for random reads, which remembers the range that a cached read missed.

use std::{
    cell::Cell,
    fs, io,
    sync::{Arc, Weak},
};

use futures::future::BoxFuture;
use rustix::io::Errno;

use crate::{
    file_system::{File, ReadMode},
    page_loader::load_range,
};

struct MissedRange {
    /// Weak, so that a forgotten miss does not keep the space of a deleted file.
    file: Weak<fs::File>,
    offset: u64,
    length: usize,
}

thread_local! {
    static MISSED_RANGE: Cell<Option<MissedRange>> = const { Cell::new(None) };
}

/// See [`crate::file_system::FileSystem::take_missed_read`].
pub fn take_missed_read() -> Option<BoxFuture<'static, bool>> {
    let MissedRange { file, offset, length } = MISSED_RANGE.take()?;
    Some(Box::pin(async move {
        let Some(file) = file.upgrade() else { return false };
        load_range(file, offset, length).await
    }))
}

pub struct RandomAccessFile(pub Arc<fs::File>);

impl File for RandomAccessFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        let result = self.0.read_at(buffer, offset, mode);
        if result.as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::AGAIN)) {
            MISSED_RANGE.set(Some(MissedRange {
                file: Arc::downgrade(&self.0),
                offset,
                length: buffer.len(),
            }));
        }
        result
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.allocate(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.0.drop_cache()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.0.prefetch_range(offset, length);
    }
}
