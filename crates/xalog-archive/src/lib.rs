//! A fleet's continuous archive: base backups, chunks of confirmed batches, and the rounds that list them.
//!
//! A restore calls [`Archive::find_restore_point`] and [`Archive::plan_restore`] once, and then
//! [`xalog_backup::restore_cut`] with an [`ArchivedStore`] for each store.

mod archived_store;
mod archiver;
mod base;
mod base_job;
mod chunk;
mod cut_check;
mod error;
mod identity_check;
mod layout;
mod metrics;
mod outage;
mod planner;
mod point_search;
mod pruning;
mod request_timeout;
mod round;
mod round_watch;
mod storage;
mod store_source;
mod temporary_files;
#[cfg(test)]
mod tests;
mod verification;

pub use archived_store::ArchivedStore;
pub use archiver::{ArchiverOptions, run_archiver};
pub use base::Base;
pub use chunk::Chunk;
pub use cut_check::CutFindings;
pub use error::{ArchiveError, Result};
pub use metrics::{ArchiveMetrics, serve_metrics};
pub use planner::{PlannedTransaction, RestorePlan, is_commit_implied, is_vote_missing};
pub use point_search::PointSearchMiss;
pub use round::{CutStart, MAX_POINT_DISTANCE_MS, RestorePoint, Round, RoundChecks, RoundTime, StoreEntry};
pub use storage::Archive;
pub use verification::{Gap, VerificationReport};
