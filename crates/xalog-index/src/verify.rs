//! Checks of whole table files, for offline verification.

use xalog_platform::file_system::ReadMode;

use crate::{Index, IndexError, table::block::Block};

impl Index {
    /// Reads and checks the root, every partition and every block of one table, without caching the
    /// blocks. `table_index` is below [`crate::IndexStatistics::table_count`].
    pub fn verify_table(&self, table_index: usize) -> Result<(), IndexError> {
        let snapshot = self.snapshot.load_full();
        let Some(table) = snapshot.list_tables().nth(table_index) else { return Ok(()) };
        let (file, storage) = (&table.file, &*self.storage);
        for &extent in &file.get_root(storage, ReadMode::Blocking)?.fences.extents {
            let partition = file.read_partition(storage, extent, ReadMode::Blocking)?;
            // One read covers all the blocks of the partition.
            let extents = &partition.fences.extents;
            let start = extents.iter().map(|block| block.offset).min().unwrap_or(0);
            let ends = extents.iter().map(|block| block.offset.saturating_add(block.length.into()));
            let bytes =
                file.read_bytes(storage, start, ends.max().unwrap_or(0) - start, ReadMode::Blocking)?;
            for &block in extents {
                let block_bytes = bytes[(block.offset - start) as usize..][..block.length as usize].to_vec();
                file.decode_block(storage, block, block_bytes, Block::decode)?;
            }
        }
        Ok(())
    }
}
