//! The listeners, and the life cycle of the engine within the process.

use std::{
    convert::Infallible, io, net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration,
};

use axum::{
    extract::{Request, State},
    middleware,
    response::IntoResponse,
    routing::any,
};
use futures::FutureExt;
use tokio::{
    net::{TcpListener, TcpSocket},
    task::JoinHandle,
    time::timeout,
};
use tokio_util::sync::CancellationToken;
use tonic::{codegen::Service, service::Routes};
use tonic_health::pb::health_server::HealthServer;
use xalog_access::RuleFile;
use xalog_engine::{Engine, EngineOptions, Environment, Failure, RecoveryProgress, StoreId};
use xalog_log::LogError;
use xalog_proto::{
    MAX_REQUEST_SIZE, NodeState, admin_server::AdminServer, resource_manager_server::ResourceManagerServer,
};
use xalog_replication::{
    ReplicationError,
    group::{GroupMember, MemberOptions, VmGeneration},
    grpc::{CALL_PATH, GrpcTransport, MAX_CONTROL_SIZE, MemberTransport, create_service},
};
use xalog_tls::TlsContext;

use crate::{
    acceptor::Acceptor,
    admin::AdminService,
    authorization::AuthorizedRoutes,
    change_feed::{SUBSCRIBE_PATH, serve_subscription},
    diagnostics::DiagnosticsRecorder,
    follower_confirmation::{CONFIRM_TOKENS_PATH, confirm_tokens},
    health::HealthService,
    multiplex::open_stream,
    node::{OpenEngine, Phase, ServerState},
    prometheus,
    replies::attach_reservation,
    requests::{RequestLimits, receive_unary_request},
    resource_manager::ResourceManagerService,
    stall_monitor::monitor_stalls,
    transport::start_transport,
    tuning::{CLOSE_TIMEOUT, DRAIN_TIMEOUT, LISTEN_BACKLOG, MAX_ADMIN_REQUEST_SIZE, PROGRESS_INTERVAL},
};

pub struct ServerOptions {
    pub data_directory: PathBuf,
    pub engine: EngineOptions,
    pub listen_address: SocketAddr,
    /// The most threads that run requests. The caller's runtime runs none.
    pub thread_count: NonZeroUsize,
    /// Plain HTTP: `/metrics` and `/health`.
    pub metrics_address: Option<SocketAddr>,
    /// The node's identity, and the authorities of which every client needs a certificate.
    pub tls: Option<TlsContext>,
    /// They restrict certificates without a role, so they need `tls`.
    pub access_rules: Option<Arc<RuleFile>>,
    /// Any other store is refused.
    pub expected_store_id: Option<StoreId>,
    pub peer_transport: GrpcTransport,
    pub group: GroupOptions,
    /// A request that takes this long is logged.
    pub slow_request_threshold: Duration,
}

#[derive(Default)]
pub struct GroupOptions {
    /// At which the other members reach this one, if that is not the address on which it listens.
    pub own_address: Option<String>,
    /// See [`MemberOptions::peer_addresses`].
    pub peer_addresses: Vec<String>,
    pub leader_priority: u32,
    /// The VMClock device, which shows that a memory snapshot was restored.
    pub vm_clock_path: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    #[error("cannot open the store")]
    Open(#[source] ReplicationError),
    #[error("the member failed")]
    MemberFailed(#[source] ReplicationError),
    #[error("the node failed")]
    Failed(#[source] Failure),
}

pub(crate) fn bind_listener(address: SocketAddr) -> Result<(TcpListener, SocketAddr), ServerError> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let local_address = socket.local_addr()?;
        Ok((socket.listen(LISTEN_BACKLOG)?, local_address))
    };
    bind().map_err(|error| ServerError::Listen(address, error))
}

/// A single node must not buffer a message of the size that a follower accepts.
async fn serve_replication(State(member): State<Arc<GroupMember>>, request: Request) -> impl IntoResponse {
    let mut service = create_service(member.create_peer());
    if member.is_standalone() {
        service = service.max_decoding_message_size(MAX_CONTROL_SIZE);
    }
    service.call(request).await
}

fn build_routes(node: &Arc<ServerState>) -> AuthorizedRoutes {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(xalog_proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let resource_manager = ResourceManagerServer::new(ResourceManagerService::new(node.clone()));
    let routes = Routes::new(resource_manager.max_decoding_message_size(MAX_REQUEST_SIZE)).into_axum_router();
    // A layer applies only to the routes before it, which are the unary calls.
    let routes = routes
        .layer(middleware::map_response(attach_reservation))
        .route_layer(middleware::from_fn_with_state(node.request_limits.clone(), receive_unary_request))
        .route("/xalog.v1.ResourceManager/Multiplex", any(open_stream).with_state(node.clone()))
        .route(CONFIRM_TOKENS_PATH, any(confirm_tokens).with_state(node.clone()))
        .route(SUBSCRIBE_PATH, any(serve_subscription).with_state(node.clone()))
        .merge(crate::archive_source::create_routes(node.clone()))
        .route(CALL_PATH, any(serve_replication).with_state(node.member.clone()));
    let routes = Routes::from(routes)
        .add_service(
            AdminServer::new(AdminService(node.clone())).max_decoding_message_size(MAX_ADMIN_REQUEST_SIZE),
        )
        .add_service(HealthServer::new(HealthService(node.clone())))
        .add_service(configure_reflection().build_v1().expect("the descriptors are compiled in"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are compiled in"));
    AuthorizedRoutes(routes.prepare())
}

/// An engine that is being opened.
struct Recovery {
    progress: Arc<RecoveryProgress>,
    task: JoinHandle<Result<Engine, ReplicationError>>,
}

impl Recovery {
    fn start(node: &ServerState, options: &ServerOptions) -> Self {
        let progress = Arc::<RecoveryProgress>::default();
        node.phase.send_replace(Phase::Recovering(progress.clone()));
        let (member, options, shared) = (node.member.clone(), options.engine.clone(), progress.clone());
        let task = tokio::spawn(async move { member.open_engine(options, shared).await });
        Self { progress, task }
    }

    async fn wait_for_engine(&mut self, node: &ServerState) -> Result<Engine, ServerError> {
        loop {
            if let Ok(result) = timeout(PROGRESS_INTERVAL, &mut self.task).await {
                return result.expect("recovery panicked").map_err(ServerError::Open);
            }
            if self.progress.is_rebuilding() {
                let (completed_bytes, total_bytes) =
                    (self.progress.get_completed_bytes(), self.progress.get_total_bytes());
                let percent = 100 * completed_bytes / total_bytes.max(1);
                tracing::info!(percent, completed_bytes, total_bytes, "rebuilding the index from the log");
            } else {
                match node.get_state(&node.get_phase()).await {
                    NodeState::Following => {}
                    NodeState::Joining => {
                        tracing::info!("catching up, or waiting for the other members; see `xalog members`")
                    }
                    NodeState::Electing => tracing::warn!("the group has no leader; see `xalog members`"),
                    _ => tracing::info!("replaying the log, or waiting for a quorum"),
                }
            }
        }
    }
}

/// Serves until `shutdown` completes or the engine fails. Calls `on_listening` with the gRPC
/// address once it is bound and the store is locked, which is before recovery ends.
pub async fn run_server(
    options: ServerOptions,
    on_listening: impl FnOnce(SocketAddr),
    shutdown: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let (listener, address) = bind_listener(options.listen_address)?;
    let GroupOptions { own_address, peer_addresses, leader_priority, vm_clock_path } = &options.group;
    let member_options = MemberOptions {
        data_directory: options.data_directory.clone(),
        expected_store_id: options.expected_store_id,
        own_address: own_address
            .clone()
            .or_else(|| (!address.ip().is_unspecified()).then(|| address.to_string())),
        peer_addresses: peer_addresses.clone(),
        leader_priority: *leader_priority,
    };
    let vm_generation = vm_clock_path.as_deref().and_then(VmGeneration::open);
    let member_transport = MemberTransport::new(options.peer_transport.clone());
    let commit_tasks = member_transport.commit_tasks.clone();
    let member = GroupMember::start(
        Environment::from_os_with_lock_checks(),
        Arc::new(member_transport),
        member_options,
        vm_generation,
    );
    let request_limits = RequestLimits::new(options.engine.limits.max_branch_operation_count);
    let node = Arc::new(ServerState::new(
        &options.data_directory,
        request_limits,
        member.clone(),
        options.tls.clone(),
        options.access_rules.clone(),
        DiagnosticsRecorder::new(options.slow_request_threshold),
    ));
    let routes = build_routes(&node);
    if let Some((listener, address)) = options.metrics_address.map(bind_listener).transpose()? {
        tracing::info!(%address, "serving /metrics and /health");
        tokio::spawn(prometheus::serve_http(listener, node.clone()));
    }
    let drain_token = CancellationToken::new();
    let acceptor =
        Acceptor { tls: options.tls.clone(), member: member.clone(), reply_pool: node.pools.replies.clone() };
    let transport =
        start_transport(routes, listener, acceptor, options.thread_count, commit_tasks, drain_token.clone());
    let (request_threads, transport) = transport.map_err(|error| ServerError::Listen(address, error))?;
    node.request_threads.get_or_init(|| request_threads);
    let transport = tokio::spawn(transport);

    let shutdown = async {
        shutdown.await;
        member.prepare_shutdown().await;
    };
    let result = tokio::select! {
        biased;
        () = shutdown => Ok(()),
        error = member.wait_for_failure() => Err(ServerError::MemberFailed(error)),
        Err(error) = run_engine(&node, &options, || on_listening(address)) => Err(error),
    };
    let phase = node.phase.send_replace(Phase::Stopping);
    drain_token.cancel();
    // Stopping is as safe as a crash at any point, so nothing here waits without a bound.
    if let Phase::Serving(engine) = phase {
        engine.stop_token.cancel();
        let _ = timeout(DRAIN_TIMEOUT, transport).await;
        let _ = timeout(CLOSE_TIMEOUT, engine.close()).await;
    }
    result
}

/// Opens the engine, and again after damage to its index. Returns the failure that ends the process.
async fn run_engine(
    node: &ServerState,
    options: &ServerOptions,
    on_locked: impl FnOnce(),
) -> Result<Infallible, ServerError> {
    let mut recovery = Recovery::start(node, options);
    let progress = recovery.progress.clone();
    // A missing, newer or locked store ends the join with its error, so it is never announced.
    let announce = progress.wait_until_locked().map(|()| on_locked()).map(Ok);
    let ((), mut engine) = tokio::try_join!(announce, recovery.wait_for_engine(node))?;
    loop {
        let stop_token = CancellationToken::new();
        let open_engine = Arc::new(OpenEngine {
            engine: engine.clone(),
            stop_token: stop_token.clone(),
            is_stalled: false.into(),
            has_old_votes: Default::default(),
        });
        node.phase.send_replace(Phase::Serving(open_engine.clone()));
        log_start(&engine);
        let failure = tokio::select! {
            failure = engine.wait_for_failure() => failure,
            never = monitor_stalls(&open_engine) => match never {},
            never = crate::old_votes::monitor_old_votes(&open_engine) => match never {},
        };
        drop(open_engine);
        match failure {
            Failure::IndexDamaged(reason) => {
                tracing::error!(reason, "the index is damaged; reopening the store to rebuild it")
            }
            Failure::Storage(LogError::Superseded(reason)) => {
                tracing::warn!(reason, "becoming a follower")
            }
            failure => return Err(ServerError::Failed(failure)),
        }
        node.phase.send_replace(Phase::Recovering(Arc::default()));
        stop_token.cancel();
        engine.close().await;
        drop(engine);
        engine = Recovery::start(node, options).wait_for_engine(node).await?;
    }
}

fn log_start(engine: &Engine) {
    let status = engine.get_status();
    tracing::info!(
        store_id = %status.store_id,
        incarnation = status.incarnation,
        in_doubt_count = status.in_doubt_count,
        recovery_ms = status.recovery.duration.as_millis() as u64,
        replayed_bytes = status.recovery.replayed_bytes,
        standby_bytes = status.recovery.standby_bytes,
        was_rebuilt = status.recovery.was_rebuilt,
        "serving"
    );
    if let Some(reason) = status.stale_reason {
        tracing::error!(reason, "the store is stale, and refuses every request");
    }
}
