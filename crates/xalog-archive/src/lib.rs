//! A fleet's continuous archive: base backups, chunks of confirmed batches, and the rounds that list them.
//!
//! A restore calls [`Archive::find_restore_point`], reads that point's start round, and for each of its stores calls
//! [`Archive::download_base`] and [`Archive::stream_chunks`].

mod archiver;
mod base;
mod base_job;
mod chunk;
mod error;
mod extraction;
mod layout;
mod metrics;
mod pruning;
mod round;
mod storage;
mod store_source;
#[cfg(test)]
mod tests;
mod verification;

pub use archiver::{ArchiverOptions, run_archiver};
pub use base::Base;
pub use chunk::Chunk;
pub use error::{ArchiveError, Result};
pub use metrics::{ArchiveMetrics, serve_metrics};
pub use round::{RestorePoint, Round, RoundTime, StoreEntry};
pub use storage::Archive;
pub use verification::{Gap, MAX_POINT_DISTANCE_MS, VerificationReport};
