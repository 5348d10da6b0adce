//! Verifies the checksums of a table file that belongs to no open index, without decoding its entries.

use std::io;

use xalog_platform::file_system::{File, ReadMode};

use super::{Partition, ROOT_MAGIC, Root, fences::Extent};

const MIN_TAIL_LENGTH: u64 = 64 << 10;

fn read_range(file: &dyn File, start_offset: u64, end_offset: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; end_offset.saturating_sub(start_offset) as usize];
    file.read_at(&mut bytes, start_offset, ReadMode::Blocking).map(|()| bytes)
}

/// The root is the suffix of the file that starts with the magic and has `checksum`.
fn find_root(file: &dyn File, length: u64, checksum: u32) -> io::Result<Option<Root>> {
    let mut tail_length = MIN_TAIL_LENGTH;
    loop {
        let tail = read_range(file, length.saturating_sub(tail_length), length)?;
        let mut suffixes = (0..tail.len()).rev().map(|index| &tail[index..]);
        let root =
            suffixes.find(|suffix| suffix.starts_with(&ROOT_MAGIC) && crc32c::crc32c(suffix) == checksum);
        if root.is_some() || tail_length >= length {
            return Ok(root.and_then(|bytes| Root::decode(bytes.to_vec())));
        }
        tail_length *= 2;
    }
}

/// `length` and `root_checksum` are those of [`crate::IndexState::list_file_identities`].
pub fn is_table_file_intact(file: &dyn File, length: u64, root_checksum: u32) -> io::Result<bool> {
    let Some(root) = find_root(file, length, root_checksum)? else { return Ok(false) };
    let mut start_offset = 0;
    // Each partition follows its data blocks.
    for extent in root.fences.extents.iter() {
        let end_offset = extent.offset.saturating_add(extent.length.into()).min(length);
        let bytes = read_range(file, start_offset, end_offset)?;
        let get_intact_block = |extent: &Extent| {
            let rest = bytes.get(extent.offset.checked_sub(start_offset)? as usize..)?;
            rest.get(..extent.length as usize).filter(|block| crc32c::crc32c(block) == extent.checksum)
        };
        let partition = get_intact_block(extent).and_then(|block| Partition::decode(block.to_vec()));
        let has_intact_blocks = |partition: Partition| {
            partition.fences.extents.iter().all(|extent| get_intact_block(extent).is_some())
        };
        if !partition.is_some_and(has_intact_blocks) {
            return Ok(false);
        }
        start_offset = end_offset;
    }
    Ok(true)
}
