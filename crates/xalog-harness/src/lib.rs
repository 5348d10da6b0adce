//! Workloads, benchmarks and fault injection for xalog.

pub mod bench;
pub mod chaos;
pub mod fleet_backup;
pub mod history;
pub mod interrupts;
pub mod machine;
pub mod power_loss;
pub mod storage_benchmarks;
pub mod storm;
pub mod workload;
