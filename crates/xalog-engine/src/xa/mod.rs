//! The XA state machine.

mod decisions;
mod execute;
pub mod prefetch;
pub mod queries;
pub mod update;
pub mod vote_fence;
