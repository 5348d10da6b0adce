//! The xalog node without its network: an ordered key-value store that is an XA participant.
//!
//! `docs/architecture.md` explains how the parts fit together. The XA state machine is in `xa`.
//!
//! Mutexes are taken in this order: the segment table, branch shards (ascending), the claims of XIDs, the known timelines,
//! a branch's workspace, escrow rows (by key), the lock table's sweep, one of its buckets, its range table, its partitions
//! (ascending), its wide ranges.
//! None is held across a wait for the disk.

mod admission;
mod background;
mod checkpoint;
mod cleaner;
mod engine;
mod error;
mod format;
mod lifetime;
mod live_list;
mod locks;
mod node;
pub mod offline;
mod operations;
mod options;
mod reads;
mod recovery;
pub mod replication;
mod reply;
mod request_error;
mod request_origin;
mod snapshots;
mod space;
mod state;
mod status;
mod store_view;
mod trace;
mod tuning;
mod xa;

pub use background::{
    scrub::scrub_files,
    scrub_position::{ScrubPosition, ScrubbedFile},
};
pub use cleaner::MARK_FILE_NAME;
pub use engine::Engine;
pub use error::{Failure, StoreError};
pub use format::{INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME, branch_id::BranchId, records};
pub use options::{EngineOptions, Limits};
pub use recovery::{
    RecoveryProgress, create_store, ownership,
    standby::{Promotion, Standby},
};
pub use reply::{HeldReplies, ProvisionalReplies, ProvisionalReply, Reply};
pub use request_origin::RequestOrigin;
pub use snapshots::{
    creation::MAX_STORE_COUNT,
    position::{FeedPosition, IncludedBranches, Inclusion, format_signed_position},
};
pub use space::{FollowerReserve, RESERVED_INODE_COUNT, SpaceDemand, use_reserve};
pub use state::stream_liveness::StreamLiveness;
pub use status::{
    EngineStatus,
    branch_list::{BranchSummary, LockSummary, LockTarget},
    counters::RecoveryReport,
};
pub use trace::{Blocker, RequestTrace, RequestWaits};
pub use xa::{commit_hold::CommitHold, queries::check_expected_store_id};
pub use xalog_index::TableSummary;
pub use xalog_log::StoreId;
pub use xalog_platform::Environment;
