//! One node's process: the gRPC services and the metrics endpoint around an engine.
//!
//! `docs/protocol.md` describes what clients see, and `docs/metrics.md` what Prometheus sees.

mod acceptor;
mod admin;
mod archive_source;
mod authorization;
mod balancer;
mod budget;
mod change_feed;
mod client_name;
mod connection;
mod diagnostics;
mod eviction;
mod expiring_stream;
mod feed_pages;
mod follower_confirmation;
mod framing;
mod group;
mod health;
mod listener;
mod liveness;
mod metrics;
mod multiplex;
mod node;
mod old_votes;
mod ping_timer;
mod pools;
mod prometheus;
mod replies;
mod request_metrics;
mod request_threads;
mod requests;
mod resource_manager;
mod server;
mod sessions;
mod stall_monitor;
mod status_code;
mod task_spreader;
mod transport;
mod tuning;

pub use request_threads::create_runtime_builder;
pub use server::{GroupOptions, ServerError, ServerOptions, run_server};
