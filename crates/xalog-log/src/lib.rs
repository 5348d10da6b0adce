//! A segmented, checksummed log with group commit. `docs/log-format.md` describes the bytes, and the
//! module `pipeline` the path of a record from its append to its commit.

pub mod batch;
mod checksum_seed;
mod directory;
mod epoch_rounds;
mod error;
mod exchanged_file;
mod follower;
pub mod format;
mod free_space;
mod hard_links;
mod head_allocation;
mod head_file;
mod history;
mod large_payload;
mod log;
mod manifest;
pub mod metadata_file;
mod pin;
mod pipeline;
mod queue;
mod reader;
mod record;
mod record_walk;
mod recovery;
mod recycling;
mod replication;
mod sealed_writer;
mod segment;
mod segment_lengths;
mod segment_scan;
mod sequence_waiter;
mod statistics;
mod synced_position;
mod timeline;
mod timers;
mod tuning;
mod unbound_values;
mod wait_analysis;
mod waiting;
mod writer;

pub use checksum_seed::ChecksumSeed;
pub use directory::{LogDirectory, ReadError, create_log, create_log_in_format};
pub use epoch_rounds::EpochRounds;
pub use error::{IoAction, IoContext, LogError, is_resource_exhausted, is_storage_full, retry_failed_read};
pub use follower::{FollowerLog, GROUP_FILE_NAME};
pub use history::{
    ConfirmedLog, HistoryCursor, HistoryError, HistoryPosition, HistoryRetention, ParsePositionError,
    RecordFinder, is_history_file_name,
};
pub use large_payload::LargePayload;
pub use log::{Log, LogOptions, MAX_SEGMENT_SIZE, MIN_SEGMENT_SIZE};
pub use manifest::{
    CREATION_VERSION_PROPERTY, IDENTITY_FILE_NAME, Identity, Incarnation, MANIFEST_FILE_NAME, Manifest,
    REPLICATED_PROPERTY, StoreId, get_epoch_counter,
};
pub use pin::{ExpiryCause, PinExpired, PinHolder, SegmentPin};
pub use queue::{Appended, SyncMode};
pub use reader::{Batch, SegmentReader, ValueDamageCheck};
pub use record::{RECORD_HEADER_SIZE, Record, RecordBuffer};
pub use record_walk::{RecordPosition, RecordWalk};
pub use recovery::{LogEnd, RecoveringLog, ReplayCursor, TornTail};
pub use replication::{
    IndexSize, LogTip, MAX_UNCONFIRMED_BATCH_COUNT, MAX_UNCONFIRMED_BYTES, ReplicaSpace, Replicator,
};
pub use sealed_writer::SealedWriter;
pub use segment::{Location, LogPosition, SegmentId};
pub use segment_lengths::SegmentLengths;
pub use segment_scan::{ScannedHead, SegmentScanner};
pub use sequence_waiter::SequenceWaiter;
pub use statistics::{LogStatistics, SYNC_LATENCY_BOUNDS_US};
pub use synced_position::{SYNCED_POSITION_FILE_NAME, SyncedPosition, read_synced_position};
pub use timeline::{Cut, PointOrigin, STALE_PROPERTY, SiblingState, StoreRun, Timeline, Timelines};
pub use timers::compute_segment_size;
pub use tuning::SPARE_SEGMENT_COUNT;
pub use wait_analysis::CommitWait;
