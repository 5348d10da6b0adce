//! A segmented, checksummed log with group commit. `docs/log-format.md` describes the bytes.

pub mod file_system;
pub mod scheduler;
#[cfg(feature = "simulation")]
pub mod simulated_disk;
#[cfg(feature = "simulation")]
pub mod simulated_scheduler;
