//! A segmented, checksummed log with group commit. `docs/log-format.md` describes the bytes.

pub mod batch;
mod descriptor_wait;
mod directory;
mod epoch_rounds;
mod error;
pub mod file_system;
mod follower;
mod free_space;
mod hard_links;
mod head_allocation;
mod inline_sync;
mod log;
mod manifest;
pub mod metadata_file;
mod page_loader;
mod pin;
mod queue;
mod random_access_file;
mod reader;
mod record;
mod recovery;
mod recycling;
mod replication;
pub mod scheduler;
mod sealed_writer;
mod segment;
#[cfg(feature = "simulation")]
pub mod simulated_disk;
#[cfg(feature = "simulation")]
pub mod simulated_scheduler;
pub mod spinning;
mod statistics;
pub mod thread_priority;
mod watermark;
mod writeback;
mod writer;

pub use directory::{LogDirectory, ReadError, create_log};
pub use epoch_rounds::EpochRounds;
pub use error::{IoContext, LogError, is_resource_exhausted, is_storage_full};
pub use follower::{FollowerLog, GROUP_FILE_NAME};
pub use log::{Log, LogOptions, MAX_SEGMENT_SIZE, MIN_SEGMENT_SIZE};
pub use manifest::{IDENTITY_FILE_NAME, Identity, Incarnation, MANIFEST_FILE_NAME, Manifest, StoreId};
pub use pin::SegmentPin;
pub use queue::Appended;
pub use reader::{Batch, SegmentReader};
pub use record::{RECORD_HEADER_SIZE, Record, RecordBuffer};
pub use recovery::{LogEnd, RecoveringLog, TornTail};
pub use replication::{
    ACCEPTED_LOSS_PROPERTY, LogTip, MAX_UNCONFIRMED_BATCH_COUNT, MAX_UNCONFIRMED_BYTES, Replicator,
};
pub use scheduler::Environment;
pub use sealed_writer::SealedWriter;
pub use segment::{Location, LogPosition, SegmentId};
pub use statistics::{LogStatistics, SYNC_LATENCY_BOUNDS_US};
pub use watermark::Watermark;
pub use writer::compute_segment_size;
pub use xalog_prefetch as prefetch;
