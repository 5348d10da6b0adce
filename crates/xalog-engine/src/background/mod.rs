//! Periodic work, and what all background workers share.

mod monitor;
pub mod trigger;
pub mod warm_up;
