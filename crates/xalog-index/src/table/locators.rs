//! A prototype that finds a value without its data block: a fingerprint and a position in memory for each entry.
//!
//! Only the value's checksum, which covers the key, confirms a match. A crafted key can pass both tests, so this is
//! off by default. See `journal/cold-branch-reads.md`.

use xalog_platform::file_system::ReadMode;

use super::{Block, FilterHash, FoundPartition, TableFile};
use crate::{
    Entry, IndexError, Value,
    cache::{Cacheable, Guard},
    key::hash_key,
    storage::Storage,
};

/// Stands for any entry that does not fit, or is no location.
const UNKNOWN_LENGTH: u16 = u16::MAX;

#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
struct Locator {
    fingerprint: u16,
    length: u16,
    segment: u16,
    offset: u32,
    version: u32,
}

/// Of one partition.
pub(crate) struct Locators {
    locators: Box<[Locator]>,
    block_ends: Box<[u32]>,
}

impl Cacheable for Locators {
    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.locators) + size_of_val(&*self.block_ends)
    }
}

pub(crate) enum LocatorMatch {
    Absent,
    Probable(Entry),
    Unknown,
}

fn compute_fingerprint(key: &[u8]) -> u16 {
    (hash_key(key) >> 24) as u16
}

fn to_locator(key: &[u8], Entry { version, value }: Entry) -> Locator {
    let fingerprint = compute_fingerprint(key);
    let convert_entry = || {
        let Value::Location { segment, offset, length } = value else { return None };
        let (length, segment) = (length.try_into().ok()?, segment.try_into().ok()?);
        Some(Locator { fingerprint, length, segment, offset, version: version.try_into().ok()? })
    };
    convert_entry().unwrap_or(Locator {
        fingerprint,
        length: UNKNOWN_LENGTH,
        segment: 0,
        offset: 0,
        version: 0,
    })
}

impl TableFile {
    /// Reads all data blocks of the partition at once.
    fn read_locators(&self, storage: &Storage, found: FoundPartition) -> Result<Locators, IndexError> {
        let extents = &found.partition.fences.extents;
        let (start, last) = (extents[0].offset, extents[extents.len() - 1]);
        let bytes = self.read_bytes(
            storage,
            start,
            last.offset + u64::from(last.length) - start,
            ReadMode::CachedOnly,
        )?;
        let (mut locators, mut block_ends) = (Vec::new(), Vec::new());
        for &extent in extents {
            let block_bytes = bytes[(extent.offset - start) as usize..][..extent.length as usize].to_vec();
            let block = self.decode_block(storage, extent, block_bytes, Block::decode)?;
            let (mut offset, mut key) = (0, Vec::new());
            while let Some(entry) = block
                .read_next(&mut offset, &mut key)
                .map_err(|_| self.report_malformed_block(storage, extent))?
            {
                locators.push(to_locator(&key, entry));
            }
            block_ends.push(locators.len() as u32);
        }
        Ok(Locators { locators: locators.into(), block_ends: block_ends.into() })
    }

    /// Fails with [`IndexError::WouldBlock`] instead of waiting for the device.
    pub fn match_locator(
        &self,
        storage: &Storage,
        key: &[u8],
        guard: &Guard,
    ) -> Result<LocatorMatch, IndexError> {
        let found = self.find_partition(storage, key, guard)?;
        if !found.partition.filter.may_contain(FilterHash::from_key(key)) {
            return Ok(LocatorMatch::Absent);
        }
        let load = || self.read_locators(storage, found);
        let Locators { locators, block_ends } =
            storage.cache.get_or_load(&self.owner, &found.root.locators, found.index, guard, load)?;
        let (block_index, fingerprint) = (found.partition.fences.find_child(key), compute_fingerprint(key));
        let start = block_index.checked_sub(1).map_or(0, |index| block_ends[index]);
        let block_locators = &locators[start as usize..block_ends[block_index] as usize];
        let mut matches = block_locators.iter().copied().filter(|locator| locator.fingerprint == fingerprint);
        Ok(match (matches.next(), matches.next()) {
            (None, _) => LocatorMatch::Absent,
            (Some(locator), None) if locator.length != UNKNOWN_LENGTH => {
                let Locator { length, segment, offset, version, .. } = locator;
                let value = Value::Location { segment: segment.into(), offset, length: length.into() };
                LocatorMatch::Probable(Entry { version: version.into(), value })
            }
            _ => LocatorMatch::Unknown,
        })
    }
}
