//! Periodic work, and what all background workers share.

pub mod index_repair;
mod index_salvage;
pub mod monitor;
pub mod scrub;
pub mod scrub_position;
pub mod trigger;
pub mod warm_up;
