//! Reads whole table files past the block cache, and continues after damage.

use std::ops::Range;

use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Entry, Index, IndexError, Key,
    storage::{Storage, format_file_name},
    table::{
        Table, TableFile,
        block::Block,
        fences::{Extent, Fences},
    },
};

/// Describes a table file.
#[derive(Clone, Debug)]
pub struct TableSummary {
    pub number: u64,
    pub file_name: String,
    pub length: u64,
    /// The error of the first read that found the table damaged.
    pub damage: Option<String>,
}

pub(crate) enum TableItem<'a> {
    Entry(&'a [u8], Entry),
    /// The entries of the keys in the range are unreadable.
    Damage(Range<Key>, IndexError),
}

/// Separates damage from the errors that say nothing about the file.
fn catch_damage<T>(result: Result<T, IndexError>) -> Result<Result<T, IndexError>, IndexError> {
    if matches!(result, Err(IndexError::Damaged { .. })) { Ok(result) } else { result.map(Ok) }
}

/// Lists the children, each with its part of `range`. That is empty below a trimmed table's first key.
fn list_children(fences: &Fences, range: &Range<Key>) -> impl Iterator<Item = (Extent, Range<Key>)> {
    let get_bound = |index: usize| match index {
        0 => range.start.clone(),
        _ if index == fences.extents.len() => range.end.clone(),
        _ => fences.get_key(index).clamp(range.start.clone(), range.end.clone()),
    };
    (fences.extents.iter().enumerate())
        .map(move |(index, extent)| (*extent, get_bound(index)..get_bound(index + 1)))
}

/// The data blocks of one partition, from one read.
struct PartitionBlocks {
    fences: Fences,
    bytes: Vec<u8>,
}

impl PartitionBlocks {
    fn read_partition(storage: &Storage, file: &TableFile, extent: Extent) -> Result<Self, IndexError> {
        let fences = file.read_partition(storage, extent, ReadMode::Blocking)?.fences;
        let offset = fences.extents[0].offset;
        let bytes =
            file.read_bytes(storage, offset, extent.offset.saturating_sub(offset), ReadMode::Blocking)?;
        Ok(Self { fences, bytes })
    }

    fn decode_entries(
        &self,
        storage: &Storage,
        file: &TableFile,
        extent: Extent,
    ) -> Result<Vec<(Key, Entry)>, IndexError> {
        let malformed = || file.report_malformed_block(storage, extent);
        let start = extent.offset.wrapping_sub(self.fences.extents[0].offset) as usize;
        let bytes = self.bytes.get(start..).and_then(|rest| rest.get(..extent.length as usize));
        let block =
            file.decode_block(storage, extent, bytes.ok_or_else(malformed)?.to_vec(), Block::decode)?;
        let (mut entries, mut offset, mut key) = (Vec::new(), 0, Vec::new());
        while let Some(entry) = block.read_next(&mut offset, &mut key).map_err(|_| malformed())? {
            entries.push((key[..].into(), entry));
        }
        Ok(entries)
    }
}

impl Table {
    /// Calls `visit` in key order, for the keys that belong to the table's run.
    pub(crate) fn visit_items(
        &self,
        storage: &Storage,
        mut visit: impl FnMut(TableItem<'_>) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        let range = self.first_key.clone()..Direction::Ascending.get_bound_after(&self.last_key);
        let root = match catch_damage(self.file.read_root(storage, ReadMode::Blocking))? {
            Ok(root) => root,
            Err(error) => return visit(TableItem::Damage(range, error)),
        };
        for (extent, range) in list_children(&root.fences, &range) {
            let blocks = match catch_damage(PartitionBlocks::read_partition(storage, &self.file, extent))? {
                Ok(blocks) => blocks,
                Err(error) => {
                    visit(TableItem::Damage(range, error))?;
                    continue;
                }
            };
            for (extent, range) in list_children(&blocks.fences, &range) {
                match blocks.decode_entries(storage, &self.file, extent) {
                    Ok(entries) => (entries.iter().filter(|(key, _)| range.contains(key)))
                        .try_for_each(|(key, entry)| visit(TableItem::Entry(key, *entry)))?,
                    Err(error) => visit(TableItem::Damage(range, error))?,
                }
            }
        }
        Ok(())
    }

    pub(crate) fn verify_blocks(&self, storage: &Storage) -> Result<(), IndexError> {
        self.visit_items(storage, |item| match item {
            TableItem::Entry(..) => Ok(()),
            TableItem::Damage(_, error) => Err(error),
        })
    }
}

impl Index {
    pub fn list_tables(&self) -> Vec<TableSummary> {
        let summarize_table = |Table { file, .. }: &Table| TableSummary {
            number: file.metadata.number,
            file_name: format_file_name(file.metadata.number),
            length: file.metadata.get_size(),
            damage: file.damage.get().cloned(),
        };
        self.layout.load().list_tables().map(summarize_table).collect()
    }

    /// Reads and checks the table `number`, unless a merge has replaced it.
    pub fn verify_table(&self, number: u64) -> Result<(), IndexError> {
        let Some((table, _)) = self.layout.load().find_table(number) else { return Ok(()) };
        // An open handle would hide that the file has lost its name.
        self.storage.close_table(number);
        table.verify_blocks(&self.storage)
    }
}
