//! Binds the checksum of each record and value to its position, so that intact bytes in the wrong place, as
//! after a misdirected or a lost write, fail their check.
//!
//! A stored checksum is the CRC of the content, XORed with a mask of its offset and its batch's seed. The seed
//! is that of the segment, with two exceptions, which the first header of the segment reveals: batches from
//! before format version 3 have none, and a staged batch has a random one, because its segment is not yet known
//! when its payload is written.

use std::path::Path;

use xalog_platform::file_system::ReadMode;

use crate::{
    batch::{BATCH_HEADER_SIZE, BatchHeader, SegmentTag},
    directory::{LogDirectory, ReadError},
    error::LogError,
    history::RELOCATED_PROPERTY_PREFIX,
    manifest::Manifest,
    reader::ValueDamageCheck,
    record::{CHECKSUM_SIZE, Record, read_u32},
    segment::{Location, SegmentId},
};

/// With a segment's file name, the manifest property that repeats the seed of its staged batch. Otherwise damage
/// to one header would make every value of that batch unreadable.
const SEED_PROPERTY_PREFIX: &str = "seed-of-";

/// The finalizer of SplitMix64.
fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

/// 31 bits, which a batch header stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChecksumSeed(pub(crate) u32);

impl ChecksumSeed {
    /// Its masks are zero.
    pub const UNBOUND: Self = Self(0);

    /// Never [`Self::UNBOUND`].
    pub(crate) fn from_bits(bits: u64) -> Self {
        Self(((mix_bits(bits) >> 33) as u32).max(1))
    }

    /// For the checksum that is stored at `offset` of its segment.
    #[inline]
    pub fn compute_mask(self, offset: u32) -> u32 {
        if self == Self::UNBOUND { 0 } else { mix_bits(u64::from(self.0) << 32 | u64::from(offset)) as u32 }
    }

    /// Binds the checksum at the start of `bytes`, which are at `offset`, or reverses that.
    #[inline]
    pub fn toggle_mask(self, bytes: &mut [u8], offset: u32) {
        let checksum = read_u32(bytes, 0) ^ self.compute_mask(offset);
        bytes[..CHECKSUM_SIZE].copy_from_slice(&checksum.to_le_bytes());
    }
}

fn format_seed_property(segment: SegmentId) -> String {
    format!("{SEED_PROPERTY_PREFIX}{segment}")
}

impl Manifest {
    /// Takes the properties of `source`, which lacks the seeds of the batches that have arrived since.
    pub(crate) fn adopt_properties(&mut self, source: &Self) {
        self.properties.retain(|name, _| {
            name.starts_with(SEED_PROPERTY_PREFIX) || name.starts_with(RELOCATED_PROPERTY_PREFIX)
        });
        self.properties.extend(source.properties.clone());
    }

    pub(crate) fn remove_unused_seeds(&mut self) {
        self.properties.retain(|name, _| {
            let segment = name.strip_prefix(SEED_PROPERTY_PREFIX).and_then(SegmentId::from_file_name);
            segment.is_none_or(|segment| self.segments.contains_key(&segment))
        });
    }
}

impl LogDirectory {
    pub(crate) fn get_tag(&self, segment: SegmentId) -> SegmentTag {
        SegmentTag::new(self.identity.salt, segment)
    }

    /// Notes the `seed` of a batch of `segment` for the next write of the manifest, if only its header has it.
    pub(crate) fn record_seed(&self, segment: SegmentId, seed: ChecksumSeed) {
        if seed != ChecksumSeed::UNBOUND && seed != self.get_tag(segment).get_seed() {
            self.set_volatile_property(format_seed_property(segment), seed.0.to_string());
        }
    }

    /// The seed of the first batch of `segment`.
    fn read_first_seed(&self, segment: SegmentId, mode: ReadMode) -> Result<ChecksumSeed, ReadError> {
        if let Some(seed) = self.first_seeds.read().get(&segment) {
            return Ok(*seed);
        }
        let mut bytes = [0; BATCH_HEADER_SIZE];
        let header = match self.read_at(Location { segment, offset: 0 }, &mut bytes, mode) {
            Ok(()) => BatchHeader::parse(&bytes, self.get_tag(segment), 0),
            Err(ReadError::Failed(error)) if !error.is_resource_exhausted() => None,
            Err(error) => return Err(error),
        };
        if let Some(header) = header {
            self.first_seeds.write().insert(segment, header.seed);
            return Ok(header.seed);
        }
        let manifest = self.get_manifest();
        let recorded_seed = manifest.properties.get(&format_seed_property(segment));
        Ok(recorded_seed.and_then(|text| text.parse().ok()).map_or(ChecksumSeed::UNBOUND, ChecksumSeed))
    }

    /// Whether `segment` starts with a batch from before format version 3. False if that header is damaged. Blocks.
    pub fn has_unbound_checksums(&self, segment: SegmentId) -> Result<bool, LogError> {
        let header = self.open_reader(segment)?.read_header(0)?;
        Ok(header.is_some_and(|header| header.seed == ChecksumSeed::UNBOUND))
    }

    /// Whether the checksum at the start of `stored` was written at `location`, given its XOR with the CRC of its
    /// content.
    #[inline]
    pub fn verify_mask(
        &self,
        location: Location,
        stored: &[u8],
        mask: u32,
        mode: ReadMode,
        has_only_value_damage: ValueDamageCheck,
    ) -> Result<bool, ReadError> {
        if mask == self.get_tag(location.segment).get_seed().compute_mask(location.offset) {
            return Ok(true);
        }
        match self.read_first_seed(location.segment, mode)? {
            ChecksumSeed::UNBOUND if mask == 0 => {
                self.verify_unbound_checksum(location, &stored[..CHECKSUM_SIZE], mode, has_only_value_damage)
            }
            seed => Ok(mask == seed.compute_mask(location.offset)),
        }
    }

    /// [`Record::parse`] for `bytes` that were read without their batch, from a segment that stays listed. Blocks.
    pub fn parse_record<'a>(
        &self,
        bytes: &'a [u8],
        location: Location,
        path: &'a Path,
    ) -> Result<Record<'a>, LogError> {
        Record::parse(bytes, location, path, self.get_tag(location.segment).get_seed()).or_else(|_| {
            let seed = self.read_first_seed(location.segment, ReadMode::Blocking);
            Record::parse(bytes, location, path, seed.map_err(|error| self.to_log_error(error, location))?)
        })
    }
}
