//! When a transaction may use its nodes. This only delays or refuses work; no outcome depends on it.

pub mod flow_control;
pub mod key_queue;
pub mod latency;
pub mod slow_start;
pub mod stream_checks;
pub mod window;
