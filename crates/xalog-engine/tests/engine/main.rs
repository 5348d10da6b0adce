//! The engine's tests, in one binary that links once and runs them concurrently.
//! A test that changes the process's limits or allocator needs its own binary in the parent directory.

mod blockers;
mod checkpoint_copy;
mod checkpoint_interval;
mod cold_cleaning;
mod cold_reads;
mod commit_holds;
mod contention;
mod counters;
mod decisions_during_repair;
mod epoch_gaps;
mod evicted_reads;
mod exhaustion;
mod expiry_threshold;
mod first_vote;
mod foreign_checkpoint;
mod format;
mod full_volume;
mod large_branch_scans;
mod live_bytes;
mod lock_waits;
mod log_order_scans;
mod memtable_limit;
mod misplaced_blocks;
mod read_errors;
mod regressions;
mod rename;
mod request_memory;
mod requests;
mod reserve;
mod resolver_groups;
mod retention;
mod retention_outages;
mod reverse_scans;
mod scan_values;
mod scrub;
mod snapshots;
mod space;
mod standby;
mod stress;
#[path = "../support/mod.rs"]
mod support;
mod throttle;
mod two_phase_cases;
mod vote_fences;
mod xid_claims;
