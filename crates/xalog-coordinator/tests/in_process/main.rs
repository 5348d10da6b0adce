//! The coordinator against real nodes on real sockets, all in this process.
//! `crates/xalog/tests/coordinator/` has the tests that kill processes.

mod assumptions;
mod cluster;
mod contention;
mod evidence;
mod fleet_file;
mod heuristics;
mod log_faults;
mod lost_epochs;
mod old_disks;
mod one_sync;
mod overload;
mod pins;
mod proxy;
mod recovery;
mod release;
mod reported_outcomes;
mod shared_cases;
mod silence;
mod slow_start;
mod transactions;
