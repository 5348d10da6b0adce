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

// Each layer imports only from those above it, and from earlier modules of its own:
//
// 1. Rules without state: `tuning`, `id`, `participant_states`, `messages`, `error`, `one_sync`.
// 2. Queues and windows: `scheduling`, `options`.
// 3. Shared state and its handle: `state`, `coordinator`.
// 4. Transactions without a caller: `recovery`.
// 5. Transactions with a caller: `protocol`, `retry`.
// 6. Background tasks, and their start: `discovery`, `maintenance`, `stream_checks`, `lifecycle`.

mod coordinator;
mod discovery;
mod error;
mod id;
mod lifecycle;
mod maintenance;
mod messages;
pub mod one_sync;
mod options;
mod participant_states;
mod protocol;
mod recovery;
mod retry;
mod scheduling;
mod state;
mod stream_checks;
mod tuning;

pub use coordinator::Coordinator;
pub use error::{OpenError, OutcomeConflict, TransactionError};
pub use id::{CoordinatorId, FORMAT_ID, ONE_SYNC_FORMAT_IDS, ParseIdError, StoreKey};
pub use messages::build_decision_request;
pub use options::CoordinatorOptions;
pub use participant_states::Decision;
pub use protocol::{
    branches::{Branch, BranchResults, LockPolicy},
    decision::{DecidedTransaction, Delivery, PreparedTransaction},
    transaction::Transaction,
};
pub use recovery::{
    assessment,
    report::{RecoveryReport, UnreachableNode},
    resolver,
};
pub use retry::Retried;
pub use scheduling::key_queue::KeyQueues;
pub use state::recovery_results::UnresolvedTransaction;
