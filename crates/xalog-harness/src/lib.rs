//! Local clusters, workloads, benchmarks and fault injection for xalog.

pub mod chaos;
pub mod cluster;
pub mod history;
pub mod memory_limit;
pub mod power_loss;
pub mod process;
