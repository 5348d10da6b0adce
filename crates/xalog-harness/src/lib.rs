//! Local clusters, workloads, benchmarks and fault injection for xalog.

pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod demo;
pub mod fleet_backup;
pub mod history;
pub mod interrupts;
pub mod machine;
pub mod memory_limit;
pub mod power_loss;
pub mod process;
pub mod scenarios;
pub mod storm;
pub mod workload;
