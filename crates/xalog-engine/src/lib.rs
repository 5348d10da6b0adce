//! The xalog node without its network: an ordered key-value store that is an XA participant.
//!
//! `docs/architecture.md` explains how the parts fit together.
//!
//! Mutexes are taken in this order: the segment table, branch shards (ascending), a branch's
//! workspace, escrow counters (by key), the lock table's sweep, one of its buckets, its range table, its partitions
//! (ascending), its wide ranges.
//! None is held across a wait for the disk.

mod admission;
mod branch_id;
mod branches;
mod checkpoint;
mod cleaner;
mod contention;
mod counter_recovery;
mod decisions;
mod engine;
mod error;
mod escrow;
mod execute;
mod increment;
mod keys;
mod lazy_order_map;
mod liveness;
mod lock_recovery;
mod lock_wait;
mod locks;
pub mod mirroring;
mod monitor;
pub mod offline;
mod operations;
mod options;
pub mod ownership;
mod prefetch;
mod queries;
mod range_set;
mod reads;
mod rebuild;
pub mod records;
mod recovery;
mod released;
mod request_error;
mod retention;
mod scan;
mod scan_gaps;
mod scan_locks;
mod scan_plan;
mod scan_values;
mod segments;
mod space;
mod state;
mod status;
mod stream_presence;
mod trigger;
mod update;
mod vote_fence;
mod warm_up;
mod workspace;

pub use branch_id::BranchId;
pub use engine::{Engine, Reply};
pub use error::{Failure, StoreError};
pub use options::{EngineOptions, Limits};
pub use recovery::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME, RecoveryProgress, create_store};
pub use status::{BranchSummary, EngineStatus, LockSummary, LockTarget, RecoveryReport};
pub use stream_presence::StreamPresence;
pub use xalog_log::StoreId;
pub use xalog_platform::Environment;
