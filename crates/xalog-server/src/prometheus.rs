//! The HTTP endpoint: `/metrics` in the OpenMetrics text format, and `/health`.

use std::{fmt, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use tokio::net::TcpListener;
use xalog_log::SYNC_LATENCY_BOUNDS_US;
use xalog_proto::{NodeState, OverloadLimit};

use crate::{
    diagnostics::{LIMITS, PHASE_NAMES, get_limit_name},
    listener::BoundedListener,
    metrics::{Metric, MetricsReading},
    node::ServerState,
    request_metrics::{Call, LATENCY_BOUNDS_US},
    tuning::METRICS_DESCRIPTOR_DIVISOR,
};

const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve_http(listener: TcpListener, node: Arc<ServerState>) -> std::io::Result<()> {
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/health", get(get_health))
        .route("/health/safe-to-stop", get(check_safe_to_stop));
    axum::serve(BoundedListener::new(listener, METRICS_DESCRIPTOR_DIVISOR), router.with_state(node)).await
}

async fn get_health(State(node): State<Arc<ServerState>>) -> impl IntoResponse {
    let phase = node.get_phase();
    let state = node.get_state(&phase).await;
    let code = if matches!(state, NodeState::Serving | NodeState::Following) {
        StatusCode::OK
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    };
    // A slow or overloaded member still serves or counts, so a supervisor must not restart it.
    let mut lines = vec![format!("{state:?}").to_lowercase()];
    lines.extend(node.member.get_report().health.describe_slowness());
    let limits = node.diagnostics.list_limits(phase.get_engine()).into_iter();
    lines.extend(limits.map(|(limit, description)| {
        // Any error may be the cause of this one, and its message may have a key.
        let description =
            if limit == OverloadLimit::Unspecified { "see xalog top --json" } else { &description };
        format!("limited by {}: {description}", get_limit_name(limit))
    }));
    (code, lines.join("\n") + "\n")
}

async fn check_safe_to_stop(State(node): State<Arc<ServerState>>) -> impl IntoResponse {
    match node.member.fetch_stop_blocker(true).await {
        None => (StatusCode::OK, "safe to stop\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

async fn get_metrics(State(node): State<Arc<ServerState>>) -> impl IntoResponse {
    let collector = Scrape { reading: MetricsReading::collect(&node).await, node };
    let mut registry = Registry::with_prefix("xalog");
    registry.register_collector(Box::new(collector));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, OPEN_METRICS_TYPE)], body)
}

struct Scrape {
    reading: MetricsReading,
    node: Arc<ServerState>,
}

impl fmt::Debug for Scrape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Scrape")
    }
}

/// `counts` has one more element than `bounds_us`, for everything slower.
fn encode_latencies(
    mut encoder: MetricEncoder<'_>,
    bounds_us: &[u64],
    counts: &[u64],
    sum: Duration,
) -> fmt::Result {
    let bounds = bounds_us.iter().map(|&bound| bound as f64 / 1e6).chain([f64::INFINITY]);
    let buckets: Vec<(f64, u64)> = bounds.zip(counts.iter().copied()).collect();
    encoder.encode_histogram::<NoLabelSet>(sum.as_secs_f64(), counts.iter().sum(), &buckets, None)
}

fn encode_metrics(metrics: &[Metric], encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
    for Metric { name, help, value } in metrics {
        match name.strip_suffix("_total") {
            Some(name) => encoder
                .encode_descriptor(name, help, None, MetricType::Counter)?
                .encode_counter::<NoLabelSet, _, u64>(value, None)?,
            None => encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(value)?,
        }
    }
    Ok(())
}

fn encode_diagnostics(node: &ServerState, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
    let help = "Time that the slow requests have spent in each phase";
    let mut family =
        encoder.encode_descriptor("slow_request_phase_seconds", help, None, MetricType::Counter)?;
    for (name, time) in PHASE_NAMES.into_iter().zip(node.diagnostics.get_slow_totals().phase_times) {
        family
            .encode_family(&[("phase", name)])?
            .encode_counter::<NoLabelSet, _, u64>(&time.as_secs_f64(), None)?;
    }
    let help = "1 while this limit delays work, and for 10 s after it has refused some";
    let mut family = encoder.encode_descriptor("overload_limit", help, None, MetricType::Gauge)?;
    let current_limits = node.diagnostics.list_limits(node.get_phase().get_engine());
    for limit in LIMITS {
        let is_in_force = current_limits.iter().any(|(current, _)| *current == limit);
        family.encode_family(&[("limit", get_limit_name(limit))])?.encode_gauge(&i64::from(is_in_force))?;
    }
    Ok(())
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        encode_metrics(&self.reading.metrics, &mut encoder)?;
        encode_diagnostics(&self.node, &mut encoder)?;
        if let Some(status) = &self.reading.engine_status {
            let help = "Time to write and sync one batch of the log";
            let histogram =
                encoder.encode_descriptor("sync_duration_seconds", help, None, MetricType::Histogram)?;
            encode_latencies(
                histogram,
                &SYNC_LATENCY_BOUNDS_US,
                &status.log.sync_latency_counts,
                status.log.sync_time,
            )?;
        }
        let help = "Time from reading a request to releasing its response, lock waits and the sync included";
        let mut family =
            encoder.encode_descriptor("request_duration_seconds", help, None, MetricType::Histogram)?;
        for &call in Call::ALL {
            let (counts, sum) = self.node.request_metrics.get_latencies(call);
            encode_latencies(
                family.encode_family(&[("call", format!("{call:?}"))])?,
                &LATENCY_BOUNDS_US,
                &counts,
                sum,
            )?;
        }
        let mut family =
            encoder.encode_descriptor("request_errors", "Requests refused", None, MetricType::Counter)?;
        for (code, count) in self.node.request_metrics.get_error_counts() {
            let labels = [("code", code.as_str_name().trim_start_matches("ERROR_CODE_"))];
            family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        Ok(())
    }
}
