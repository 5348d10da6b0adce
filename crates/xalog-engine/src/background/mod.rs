//! Periodic work, and what all background workers share.

pub mod monitor;
pub mod trigger;
pub mod warm_up;
