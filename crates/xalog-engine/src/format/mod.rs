//! The encodings of keys, XIDs and log records, and the subdirectories of a store.

pub mod branch_id;
pub mod keys;
pub mod range_set;
pub mod records;
pub mod value_damage;

pub const LOG_DIRECTORY_NAME: &str = "log";
pub const INDEX_DIRECTORY_NAME: &str = "index";
