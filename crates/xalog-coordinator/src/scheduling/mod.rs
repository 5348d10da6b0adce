//! When a transaction may use its nodes. This only delays or refuses work; no outcome depends on it.

pub mod key_queue;
pub mod latency;
pub mod slow_start;
pub mod window;
