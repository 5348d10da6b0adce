//! A two-phase commit coordinator for xalog nodes. See `docs/coordinator.md`.
//!
//! ```no_run
//! use xalog_client::operation;
//! use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let endpoints = ["127.0.0.1:7420".to_owned(), "127.0.0.1:7421".to_owned()];
//! let coordinator = Coordinator::open("decisions".as_ref(), &endpoints, CoordinatorOptions::default()).await?;
//! let booking = coordinator.run_with_retries(|transaction| {
//!     transaction.execute_and_commit(vec![
//!         Branch { node_index: 0, operations: vec![operation::add("slots/12", -1, Some(0))] },
//!         Branch { node_index: 1, operations: vec![operation::put("invoice/7", "420 EUR")] },
//!     ])
//! });
//! booking.await.result?;
//! # Ok(())
//! # }
//! ```

mod branch_handle;
mod decision_log;
mod discovery;
mod endpoint;
mod epochs;
mod error;
mod id;
mod lifecycle;
mod maintenance;
mod messages;
mod options;
mod participant_states;
mod pins;
mod protocol;
mod recovery;
mod retry;
mod scheduling;
mod shared;
mod store;
mod table;
mod tuning;

pub use error::{OpenError, OutcomeConflict, TransactionError};
pub use id::{CoordinatorId, FORMAT_ID, ONE_SYNC_FORMAT_IDS, ParseIdError, StoreKey};
pub use messages::build_decision_request;
pub use options::CoordinatorOptions;
pub use participant_states::Decision;
pub use protocol::{
    branches::{Branch, BranchResults, LockPolicy},
    decision::{DecidedTransaction, Delivery, PreparedTransaction},
    one_sync,
    transaction::Transaction,
};
pub use recovery::{
    assessment,
    report::{RecoveryReport, UnreachableNode, UnresolvedTransaction},
    resolver,
};
pub use retry::Retried;
pub use scheduling::key_queue::KeyQueues;
pub use shared::Coordinator;
