//! Runs the real engine, log and index on a simulated disk and scheduler, and checks every reply
//! against a reference model. `docs/testing.md` describes what is checked and what is replaced.

mod campaign;
pub mod clients;
mod coordinated;
pub mod coverage;
pub mod feed_consumer;
pub mod group;
pub mod index_damage;
pub mod inspection;
pub mod model;
mod panics;
mod plan;
mod process;
pub mod requests;
mod schedules;
mod snapshot_reader;
pub mod workload;
mod world;

pub use campaign::{Campaign, Report, Topology};
pub use panics::catch_task_panics;
pub use process::Process;
pub use world::{DATA_DIRECTORY, Stop, World};
