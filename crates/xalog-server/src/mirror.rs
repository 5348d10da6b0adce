//! A mirror's process, and the figures of a node's mirrors.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use axum::{Router, extract::State, response::IntoResponse, routing::get};
use tokio_util::sync::CancellationToken;
use xalog_engine::{Environment, LOG_DIRECTORY_NAME};
use xalog_log::get_epoch_counter;
use xalog_replication::{AppendServer, Mirror, MirroredNode, grpc::create_service, protocol::MirrorPhase};
use xalog_tls::TlsContext;

use crate::{
    acceptor::Acceptor,
    metrics::{Metric, list_metrics, list_tls_metrics, measure_volume},
    pools::Pools,
    prometheus::{MetricList, encode_collector, serve_router},
    server::{ServerError, bind_listener, configure_server},
    transport::start_transport,
    tuning::{MIRROR_THREAD_COUNT, MIRROR_WINDOW_SIZE},
};

pub struct MirrorOptions {
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub tls: Option<TlsContext>,
}

/// Serves until `shutdown` completes or a write fails. Calls `on_listening` with the gRPC address
/// once the directory is open.
pub async fn run_mirror(
    options: MirrorOptions,
    on_listening: impl FnOnce(SocketAddr),
    shutdown: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let mirror = Mirror::open(&Environment::from_os(), &options.data_directory).map_err(ServerError::Open)?;
    let (listener, address) = bind_listener(options.listen_address)?;
    if let Some((listener, address)) = options.metrics_address.map(bind_listener).transpose()? {
        tracing::info!(%address, "serving /metrics and /health");
        let router =
            Router::new().route("/metrics", get(get_metrics)).route("/health", get(async || "mirror\n"));
        let state = (mirror.clone(), options.tls.clone(), options.data_directory.join(LOG_DIRECTORY_NAME));
        tokio::spawn(serve_router(listener, router.with_state(state)));
    }
    let router = configure_server()
        .initial_stream_window_size(MIRROR_WINDOW_SIZE)
        .initial_connection_window_size(MIRROR_WINDOW_SIZE)
        .add_service(create_service(mirror.connect()));
    let acceptor = Acceptor {
        tls: options.tls,
        append_server: Some(AppendServer(mirror.connect())),
        reply_pool: Pools::default().replies,
    };
    let transport =
        start_transport(&router, listener, acceptor, MIRROR_THREAD_COUNT, CancellationToken::new());
    tokio::spawn(transport.map_err(|error| ServerError::Listen(address, error))?);
    on_listening(address);
    tokio::select! {
        () = shutdown => Ok(()),
        error = mirror.run_until_failure() => Err(ServerError::MirrorFailed(error)),
    }
}

async fn get_metrics(
    State((mirror, tls, log_directory)): State<(Arc<Mirror>, Option<TlsContext>, PathBuf)>,
) -> impl IntoResponse {
    let status =
        tokio::task::spawn_blocking(move || mirror.get_status()).await.expect("the job does not panic");
    let mut metrics = list_metrics! {
        mirror_admitted = u8::from(status.is_admitted), "1 if this mirror is a member that has caught up";
        mirror_last_record = status.tip.map_or(0, |tip| tip.sequence), "Sequence number of the last synced record";
        mirror_epoch = get_epoch_counter(status.promised_epoch), "Counter of the incarnation that this mirror follows";
    };
    metrics.extend(tls.iter().flat_map(list_tls_metrics));
    metrics.extend(measure_volume(log_directory).await);
    encode_collector(MetricList(metrics))
}

pub(crate) fn list_node_metrics(node: &MirroredNode) -> Vec<Metric> {
    let mirrors = node.list_mirrors();
    let counting_count = mirrors.iter().filter(|mirror| mirror.phase == MirrorPhase::Counting).count();
    let progress = &node.progress;
    let max_lag = mirrors.iter().map(|mirror| mirror.lag_record_count).max().unwrap_or(0);
    list_metrics! {
        mirrors = mirrors.len(), "Mirrors that the store has, or waits for at startup";
        counting_mirrors = counting_count, "Mirrors that are connected and can confirm records";
        failing_mirrors = mirrors.iter().filter(|mirror| mirror.last_error.is_some()).count(), "Mirrors that are unreachable or refuse checkpoints";
        mirror_lag_records = max_lag, "Records that the slowest mirror has not confirmed";
        catch_up_remaining_bytes = progress.get_total_bytes().saturating_sub(progress.get_completed_bytes()), "Bytes left of a snapshot that goes to or comes from a mirror";
    }
}
