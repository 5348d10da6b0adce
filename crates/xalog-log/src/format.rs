//! The format versions of a data directory.
//!
//! A store's *active* format governs every byte that it writes, so the previous release can read a store until the
//! operator raises that. A release that changes an encoding must keep the old one, and choose by
//! [`crate::LogDirectory::get_active_format`].

use std::{ops::RangeInclusive, sync::LazyLock};

use crate::{manifest::Manifest, metadata_file};

/// The newest format of this release.
pub const FORMAT_VERSION: u32 = 6;
/// The oldest format that this release writes. A store of an earlier one gets it with its first write.
pub const MIN_ACTIVE_FORMAT: u32 = 4;
/// Stands for the next release's format in tests. Its batches have other header checksums, so a binary without it takes
/// them for a torn tail.
pub const TEST_FORMAT_VERSION: u32 = FORMAT_VERSION + 1;
/// Enables [`TEST_FORMAT_VERSION`], in a build that has both debug assertions and the feature `test-format`.
pub const TEST_FORMAT_VARIABLE: &str = "XALOG_TEST_NEXT_FORMAT";
/// Absent up to [`MIN_ACTIVE_FORMAT`].
const ACTIVE_FORMAT_PROPERTY: &str = "active-format";

/// The newest format that this process reads and writes.
#[inline]
pub fn get_max_format() -> u32 {
    static IS_VARIABLE_SET: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os(TEST_FORMAT_VARIABLE).is_some());
    let has_test_format = cfg!(all(feature = "test-format", debug_assertions)) && *IS_VARIABLE_SET;
    if has_test_format { TEST_FORMAT_VERSION } else { FORMAT_VERSION }
}

/// The active formats with which this process can run a store.
#[inline]
pub fn get_supported_formats() -> RangeInclusive<u32> {
    MIN_ACTIVE_FORMAT..=get_max_format()
}

impl Manifest {
    /// No batch or file of the log has a later format.
    pub fn get_active_format(&self) -> u32 {
        let format = self.properties.get(ACTIVE_FORMAT_PROPERTY).and_then(|text| text.parse().ok());
        format.unwrap_or(0).max(MIN_ACTIVE_FORMAT)
    }

    /// Never lowers it.
    pub fn raise_active_format(&mut self, format: u32) {
        if format > self.get_active_format() {
            self.properties.insert(ACTIVE_FORMAT_PROPERTY.into(), format.to_string());
        }
    }

    /// A binary that lacks the active format refuses the result.
    pub fn encode_file(&self) -> Vec<u8> {
        metadata_file::encode(self.get_active_format(), self)
    }
}
