//! A file system through which recovery code cannot change a store.

use std::{any::Any, io, path::Path, sync::Arc};

use xalog_platform::file_system::{File, FileSystem, ReadMode};

/// Refuses writes, and ignores the syncs and removals of leftover files that opening a store makes.
pub struct ReadOnly<T: ?Sized>(pub Arc<T>);

fn refuse_write<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl File for ReadOnly<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        self.0.read_at(buffer, offset, mode)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        refuse_write()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        refuse_write()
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

impl FileSystem for ReadOnly<dyn FileSystem> {
    fn create_file(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        refuse_write()
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(ReadOnly(self.0.open_for_reading(path)?)))
    }

    fn open_for_writing(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        refuse_write()
    }

    fn remove_file(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn truncate_file(&self, _: &Path, _: u64) -> io::Result<()> {
        refuse_write()
    }

    fn rename_file(&self, _: &Path, _: &Path) -> io::Result<()> {
        refuse_write()
    }

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        refuse_write()
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.0.lock_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.0.get_available_bytes(path)
    }

    fn get_max_cached_file_count(&self) -> usize {
        self.0.get_max_cached_file_count()
    }
}
