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

pub mod assessment;
mod branches;
mod coordinator;
mod decision;
mod decision_log;
mod error;
mod id;
mod inquiry;
mod key_order;
mod key_queue;
mod maintenance;
mod marked;
mod node;
pub mod one_sync;
mod options;
mod recovery;
mod release;
mod report;
pub mod resolver;
mod retry;
mod schedule;
mod silence;
mod slow_start;
mod store;
mod table;
mod transaction;
mod window;

pub use branches::{Branch, BranchResults, LockPolicy};
pub use coordinator::Coordinator;
pub use decision::{DecidedTransaction, Delivery, PreparedTransaction};
pub use error::{OpenError, OutcomeConflict, TransactionError};
pub use id::{CoordinatorId, FORMAT_ID, ParseIdError, StoreKey};
pub use inquiry::Decision;
pub use key_queue::KeyQueues;
pub use options::CoordinatorOptions;
pub use report::{RecoveryReport, UnreachableNode, UnresolvedTransaction};
pub use retry::Retried;
pub use transaction::Transaction;
