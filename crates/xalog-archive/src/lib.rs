//! A fleet's continuous archive: base backups, chunks of confirmed batches, and the rounds that list them.
//!
//! A restore calls [`Archive::find_restore_point`], reads that point's start round, and for each of its stores calls
//! [`Archive::download_base`] and [`Archive::stream_chunks`].

mod base;
mod chunk;
mod error;
mod layout;
mod round;
mod storage;
#[cfg(test)]
mod tests;

pub use base::Base;
pub use chunk::Chunk;
pub use error::{ArchiveError, Result};
pub use round::{RestorePoint, Round, RoundTime, StoreEntry};
pub use storage::Archive;
