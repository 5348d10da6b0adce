//! The coordinator against real nodes on real sockets, all in this process.
//! `crates/xalog/tests/coordinator/` has the tests that kill processes.

mod cluster;
mod contention;
mod heuristics;
mod log_faults;
mod old_disks;
mod one_sync;
mod overload;
mod proxy;
mod recovery;
mod release;
mod silence;
mod slow_start;
mod transactions;
