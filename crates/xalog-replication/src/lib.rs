//! Copies of a store: groups with elections, synchronous mirrors, catch-up, backup and restore.
//!
//! `docs/replication.md` describes replication, and `docs/backup.md` the rest.

mod adoption;
mod append_connection;
mod append_stream;
mod authorization;
mod backup;
mod condition;
mod cut_restore;
mod error;
mod exhaustion;
mod former_mirror;
pub mod group;
pub mod grpc;
mod handshake;
mod history;
mod loss_record;
mod merged_calls;
mod mirror;
mod mirror_set;
mod node;
mod open_store;
mod operator;
pub mod protocol;
mod repair;
mod replica;
mod session;
mod set_state;
mod snapshot;
mod space_guard;
mod space_policy;
mod space_report;
mod split_brain;
mod staging;
mod startup;
mod state;
mod transfer;
mod tuning;

pub use append_connection::{AppendServer, ConnectionKind};
pub use backup::{
    BackupTip, CopyReport, StoreBackup, back_up_store, check_backup, check_replica, restore_store,
};
pub use cut_restore::{
    StoreCut, detach_from_cut, read_restored_cut, record_earlier_restores, restore_cut,
    wait_for_restore_record_copies,
};
pub use error::MirrorError;
pub use mirror::Mirror;
pub use node::MirroredNode;
pub use operator::{accept_data_loss, create_mirror, drop_mirrors_offline, promote_mirror};
pub use snapshot::SnapshotSummary;
pub use transfer::TransferProgress;
