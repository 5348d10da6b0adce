//! A segmented, checksummed log with group commit. `docs/log-format.md` describes the bytes.

pub mod batch;
mod descriptor_wait;
mod directory;
mod error;
pub mod file_system;
mod follower;
mod free_space;
mod head_allocation;
mod inline_sync;
mod log;
mod manifest;
pub mod metadata_file;
mod page_loader;
mod pin;
pub mod prefetch;
mod queue;
mod random_access_file;
mod reader;
mod record;
mod recovery;
mod replication;
pub mod scheduler;
mod sealed_writer;
mod segment;
#[cfg(feature = "simulation")]
pub mod simulated_disk;
#[cfg(feature = "simulation")]
pub mod simulated_scheduler;
mod statistics;
mod watermark;
mod writer;

pub use directory::{LogDirectory, ReadError, create_log};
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

/// Selects variants for `journal/mirror.md`. Bit 0: the session sends every batch. Bit 1: inline syncs
/// while batches are unconfirmed. Bit 2: no sync of a group's extent (unsafe). Bit 3: no checkpoints to
/// mirrors. Bit 4: sessions on the first request thread. Bit 5: checkpoints every 5 s. Bit 6: the
/// sending request thread also waits for the socket. Bit 7: it then polls the session. Bit 8: no padding
/// on the wire. Bit 9: the session confirms batches itself.
pub fn is_variant_enabled(bit: u32) -> bool {
    static MASK: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
        std::env::var("XALOG_MIRROR_VARIANT").map_or(0, |text| text.parse().expect("a bit mask"))
    });
    *MASK >> bit & 1 == 1
}
