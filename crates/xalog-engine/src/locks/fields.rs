//! Locks on fields: byte ranges of a value that a holder reads, or adds to.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::locks::escrow::COUNTER_LENGTH;

/// The order of the fields is part of the log's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Field {
    pub is_add: bool,
    pub offset: u32,
    pub length: u32,
}

impl Field {
    /// That of an `Increment`. It can create its key, so it conflicts with every other field.
    pub const COUNTER: Self = Self { is_add: true, offset: 0, length: u32::MAX };

    pub fn for_add(offset: u32) -> Self {
        Self { is_add: true, offset, length: COUNTER_LENGTH }
    }

    pub fn for_read(offset: u32, length: u32) -> Self {
        Self { is_add: false, offset, length }
    }

    pub fn get_end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }

    /// `None` if `value` ends before the field does.
    pub fn get_bytes(self, value: &[u8]) -> Option<&[u8]> {
        value.get(self.offset as usize..)?.get(..self.length as usize)
    }

    /// Reads commute, and so do adds to one field.
    pub fn conflicts_with(self, other: Self) -> bool {
        let overlaps = u64::from(self.offset) < other.get_end() && u64::from(other.offset) < self.get_end();
        (self.is_add || other.is_add) && self != other && (overlaps || [self, other].contains(&Self::COUNTER))
    }
}

pub fn have_conflict(fields: &[Field], other_fields: &[Field]) -> bool {
    fields.iter().any(|field| other_fields.iter().any(|other| field.conflicts_with(*other)))
}

/// How many holders of one key have each field. The bookings of a hot row all have the same few, so the cost of a request
/// does not grow with the number of holders.
#[derive(Default)]
pub struct FieldCounts(BTreeMap<Field, u32>);

impl FieldCounts {
    /// Reads may have any number of distinct ranges, so only an add that no holder has yet is compared with them.
    pub fn conflicts_with(&self, fields: &[Field]) -> bool {
        // No two held fields conflict.
        fields.iter().filter(|field| !self.0.contains_key(field)).any(|field| {
            let first_candidate = Field { is_add: !field.is_add, offset: 0, length: 0 };
            self.0.range(first_candidate..).any(|(held, _)| held.conflicts_with(*field))
        })
    }

    pub fn add_fields(&mut self, fields: &[Field]) {
        fields.iter().for_each(|field| *self.0.entry(*field).or_default() += 1);
    }

    pub fn remove_fields(&mut self, fields: &[Field]) {
        for field in fields {
            let count = self.0.get_mut(field).expect("a holder's fields are counted");
            *count -= 1;
            if *count == 0 {
                self.0.remove(field);
            }
        }
    }
}
