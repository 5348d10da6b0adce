//! The log's tests, in one binary.

mod deferred_sync;
mod disk_faults;
mod follower;
mod head_allocation;
mod inline_sync;
mod large_payload;
mod recovery;
mod recycling;
mod replication;
mod timelines;
