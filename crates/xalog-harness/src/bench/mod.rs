//! `xalog-harness bench`: load the rows, run bookings, then audit every row.

pub mod booking_runner;
pub mod commit_gaps;
pub mod dataset;
pub mod generator_processes;
pub mod group;
mod hold_time;
pub mod ledger;
pub mod load;
mod load_thread;
pub mod pacing;
pub mod progress;
pub mod report;
mod run;
pub mod stalled;
pub mod statistics;

pub use run::{Bench, BenchOptions};
