use std::{io, sync::Arc};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::net::TcpListener;

use crate::Round;

/// [`serve_metrics`] describes the fields.
#[derive(Clone, Default)]
pub struct ArchiveMetrics {
    restorable_time: Gauge,
    oldest_base_time: Gauge,
    pub(crate) lagging_stores: Gauge,
    pub(crate) chunk_bytes: Counter,
    pub(crate) gaps: Counter,
    pub(crate) errors: Counter,
}

impl ArchiveMetrics {
    pub(crate) fn record_round(&self, round: &Round) {
        let convert_to_seconds = |unix_time_ms: Option<u64>| (unix_time_ms.unwrap_or(0) / 1000) as i64;
        let base_times = round.stores.iter().map(|store| Some(store.base?.unix_time_ms));
        self.oldest_base_time.set(convert_to_seconds(base_times.min().flatten()));
        self.restorable_time
            .set(convert_to_seconds(round.restore_point.map(|point| point.round.unix_time_ms)));
    }
}

pub async fn serve_metrics(listener: TcpListener, metrics: ArchiveMetrics) -> io::Result<()> {
    let mut registry = Registry::with_prefix("xalog_archive");
    registry.register(
        "restorable_timestamp_seconds",
        "The latest restorable time, or 0",
        metrics.restorable_time,
    );
    registry.register(
        "oldest_base_timestamp_seconds",
        "The oldest of the stores' latest bases, or 0 if a store has none",
        metrics.oldest_base_time,
    );
    registry.register(
        "lagging_stores",
        "Stores that were silent or behind in the last round",
        metrics.lagging_stores,
    );
    registry.register("chunk_bytes", "Bytes of batches that were uploaded", metrics.chunk_bytes);
    registry.register(
        "gaps",
        "Times that a store could not continue from its archived position",
        metrics.gaps,
    );
    registry.register("errors", "Failed steps, each of which is retried", metrics.errors);
    let registry = Arc::new(registry);
    let get_metrics = move || {
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        async { ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text) }
    };
    axum::serve(listener, Router::new().route("/metrics", get(get_metrics))).await
}
