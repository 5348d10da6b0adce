//! The XA state machine.

pub mod commit_hold;
mod decisions;
mod execute;
pub mod prefetch;
pub mod queries;
pub mod transaction_lookup;
pub mod update;
pub mod vote_fence;
