//! Copies of a store: groups with elections, synchronous mirrors and catch-up.
//!
//! `docs/replication.md` describes them.

mod adoption;
mod append_connection;
mod append_stream;
mod authorization;
mod condition;
pub mod control;
pub mod error;
mod exhaustion;
mod former_mirror;
pub mod group;
pub mod grpc;
mod handshake;
mod history;
mod merged_calls;
mod mirror;
mod mirror_set;
mod node;
mod open_store;
mod operator;
pub mod protocol;
mod repair;
pub mod replica;
mod session;
mod set_state;
pub mod snapshot;
mod space_guard;
mod space_policy;
mod space_report;
mod split_brain;
mod staging;
mod startup;
pub mod state;
pub mod transfer;
mod tuning;

pub use append_connection::{AppendServer, ConnectionKind};
pub use error::MirrorError;
pub use mirror::{Mirror, open_in_role};
pub use node::MirroredNode;
pub use operator::{accept_data_loss, create_mirror, drop_mirrors_offline, promote_mirror, start_timeline};
pub use snapshot::SnapshotSummary;
pub use transfer::TransferProgress;
pub use tuning::LEASE_DURATION;
