//! Tests of the commands and the protocol against real processes, in one binary.

mod backup;
mod bound_branches;
mod client_failover;
mod command_line;
mod duplicate_requests;
mod file_modes;
mod fleet;
mod flow_control;
mod grpc;
mod hard_links;
mod names;
mod offline;
mod operations;
mod path_arguments;
mod range_deletes;
mod records;
mod salvage;
mod serve;
mod store_identity;
#[path = "../support/mod.rs"]
mod support;
mod tls;
mod transfer;
mod unrelated_files;
