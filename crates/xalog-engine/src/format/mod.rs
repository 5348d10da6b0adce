//! The encodings of keys, XIDs and log records.

pub mod branch_id;
pub mod keys;
pub mod range_set;
pub mod records;
pub mod value_damage;
