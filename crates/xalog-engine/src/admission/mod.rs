//! Admission of new work: memory, the prepared count, large records, and throttling while background
//! work is behind. Nothing here refuses the decision of a prepared branch.

mod empty_deletes;
mod fair_queue;
pub mod follower_space;
mod large_record;
mod memory;
mod overcommit;
mod queue;
pub mod request_size;
mod requests;
mod write_rate;

pub use self::{
    memory::{FlowControl, MemoryCharge, estimate_field_memory},
    overcommit::OvercommitQueue,
    queue::{AdmissionQueue, AdmissionTicket},
};
