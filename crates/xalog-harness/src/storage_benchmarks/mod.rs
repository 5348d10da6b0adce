//! Benchmarks of one node. Each checks every answer, and fails instead of reporting a wrong run.

mod direct_load;
pub mod figures;
mod fixture;
pub mod large_store;
pub mod memory;
pub mod operations;
pub mod outcomes;
mod random_reads;
pub mod restart;
pub mod space;
mod store_files;

pub use fixture::ScenarioContext;
