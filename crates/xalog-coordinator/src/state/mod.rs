//! The state that a coordinator's tasks and transactions share.

pub mod decision_log;
pub mod endpoint;
pub mod epochs;
pub mod finished_ids;
pub mod pins;
pub mod recovery_results;
pub mod resolution_task;
pub mod store;
pub mod table;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use tokio::sync::mpsc;
use xalog_client::{ConcurrencyLimit, FleetFile};
use xalog_log::{Log, SequenceWaiter};

use crate::{
    CoordinatorId, CoordinatorOptions, KeyQueues,
    id::TransactionId,
    state::{
        decision_log::Record, endpoint::EndpointList, epochs::EpochHistory, pins::PinTable,
        recovery_results::RecoveryResults, resolution_task::ResolutionTask, store::StoreSet,
        table::TransactionTable,
    },
};

pub(crate) struct CoordinatorState {
    pub id: CoordinatorId,
    pub epochs: EpochHistory,
    pub pins: parking_lot::Mutex<PinTable>,
    pub options: CoordinatorOptions,
    pub log: Log,
    /// Follows the log's durable position; see [`relay_durable_sequence`].
    pub durable: SequenceWaiter,
    pub table: TransactionTable,
    pub key_queues: Arc<KeyQueues>,
    pub concurrency_limit: ConcurrencyLimit,
    pub nodes: EndpointList,
    /// Its stores have the order of `nodes`.
    pub fleet_file: Option<FleetFile>,
    pub stores: StoreSet,
    pub recovery_results: RecoveryResults,
    pub resolution_sender: mpsc::UnboundedSender<(TransactionId, ResolutionTask)>,
    pub compaction_lock: Arc<tokio::sync::Mutex<()>>,
    pub has_log_failed: AtomicBool,
    pub is_closed: AtomicBool,
}

impl CoordinatorState {
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// Whether a commit record would become durable soon.
    pub fn can_log_commits(&self) -> bool {
        !self.is_closed() && !self.has_log_failed.load(Ordering::Acquire) && !self.log.is_out_of_space()
    }

    /// Returns the record's sequence number.
    pub fn append_record(&self, record: &Record) -> u64 {
        self.log.append(&record.encode()).sequence
    }
}
