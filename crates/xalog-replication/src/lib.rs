//! Copies of a store: groups of one to five voters, their learners, and file transfers.
//!
//! `docs/replication.md` describes them.

mod append_connection;
mod append_stream;
mod authorization;
mod condition;
pub mod control;
pub mod error;
mod exhaustion;
pub mod file_set;
mod follower;
pub mod group;
pub mod grpc;
mod history;
mod merged_calls;
mod open_store;
mod operator;
pub mod protocol;
mod repair;
pub mod replica;
mod replicator;
mod session;
mod space_guard;
mod space_policy;
mod space_report;
mod staging;
pub mod state;
pub mod transfer;
mod tuning;

pub use append_connection::{AppendServer, ConnectionKind};
pub use error::ReplicationError;
pub use file_set::FileSetSummary;
pub use operator::{accept_data_loss, open_in_role, start_timeline};
pub use transfer::TransferProgress;
pub use tuning::LEASE_DURATION;
