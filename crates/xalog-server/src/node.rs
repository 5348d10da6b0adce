//! The state that all services share.

use std::{
    ops::Deref,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tokio::{sync::watch, time::timeout};
use tokio_util::sync::CancellationToken;
use tonic::{Status, metadata::MetadataMap};
use xalog_access::RuleFile;
use xalog_engine::{Engine, Environment, LOG_DIRECTORY_NAME, RecoveryProgress, check_expected_store_id};
use xalog_log::{IDENTITY_FILE_NAME, Identity, MANIFEST_FILE_NAME, Manifest, StoreId, metadata_file};
use xalog_proto::{ErrorCode, HistoryPoint, NodeState, Request, Response, STORE_ID_METADATA};
use xalog_replication::{control::MemberReport, group::GroupMember};
use xalog_tls::TlsContext;

use crate::{
    diagnostics::DiagnosticsRecorder,
    group::{create_not_leader_error, get_follower_state},
    pools::Pools,
    request_metrics::RequestMetrics,
    requests::RequestLimits,
    sessions::SessionRegistry,
    status_code::{convert_to_status, create_error, create_stopping_error},
    tuning::RECOVERY_WAIT,
};

/// One incarnation of the store. A process has several if it has to rebuild its index.
pub(crate) struct OpenEngine {
    pub engine: Engine,
    /// Cancelled before the engine closes. It ends the streams, so none outlives its incarnation.
    pub stop_token: CancellationToken,
    /// See [`crate::stall_monitor`].
    pub is_stalled: AtomicBool,
    /// See [`crate::old_votes`].
    pub has_old_votes: watch::Sender<bool>,
}

impl Deref for OpenEngine {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

#[derive(Clone)]
pub(crate) enum Phase {
    Recovering(Arc<RecoveryProgress>),
    Serving(Arc<OpenEngine>),
    /// Of a group's member that does not lead. Only [`ServerState::get_phase`] returns it.
    Following(MemberReport),
    Stopping,
}

impl Phase {
    /// A follower has one too. Unchecked, its `NOT_LEADER` would send a caller to another store's leader.
    pub fn get_store_id(&self) -> Option<StoreId> {
        match self {
            Self::Serving(engine) => Some(engine.get_store_id()),
            Self::Following(report) => report.store_id,
            Self::Recovering(_) | Self::Stopping => None,
        }
    }

    pub fn get_engine(&self) -> Option<&Engine> {
        if let Self::Serving(engine) = self { Some(engine) } else { None }
    }

    pub fn into_engine(self) -> Result<Arc<OpenEngine>, Status> {
        Err(convert_to_status(match self {
            Self::Serving(engine) => return Ok(engine),
            Self::Recovering(_) => create_error(ErrorCode::Unavailable, "the node is recovering"),
            Self::Following(report) => create_not_leader_error(report),
            Self::Stopping => create_stopping_error(),
        }))
    }
}

pub(crate) struct ServerState {
    pub log_directory: PathBuf,
    pub phase: watch::Sender<Phase>,
    pub pools: Pools,
    /// Set before the first connection is accepted.
    pub request_threads: std::sync::OnceLock<Vec<tokio::runtime::Handle>>,
    pub feed_limits: crate::change_feed::FeedLimits,
    pub request_limits: RequestLimits,
    pub member: Arc<GroupMember>,
    pub sessions: Arc<SessionRegistry>,
    pub request_metrics: RequestMetrics,
    pub diagnostics: Arc<DiagnosticsRecorder>,
    pub tls: Option<TlsContext>,
    pub access_rules: Option<Arc<RuleFile>>,
}

impl ServerState {
    pub fn new(
        data_directory: &Path,
        request_limits: RequestLimits,
        member: Arc<GroupMember>,
        tls: Option<TlsContext>,
        access_rules: Option<Arc<RuleFile>>,
        diagnostics: DiagnosticsRecorder,
    ) -> Self {
        Self {
            log_directory: data_directory.join(LOG_DIRECTORY_NAME),
            member,
            phase: watch::Sender::new(Phase::Recovering(Arc::default())),
            pools: Pools::default(),
            request_threads: Default::default(),
            request_limits,
            feed_limits: Default::default(),
            sessions: Arc::default(),
            request_metrics: RequestMetrics::default(),
            diagnostics: diagnostics.into(),
            tls,
            access_rules,
        }
    }

    /// Asks the member itself, because a stalled sync may block the thread that closes a deposed engine.
    pub fn get_phase(&self) -> Phase {
        let phase = self.phase.borrow().clone();
        self.member.get_follower_report().map_or(phase, Phase::Following)
    }

    pub async fn get_state(&self, phase: &Phase) -> NodeState {
        match phase {
            Phase::Recovering(progress) if progress.is_rebuilding() => NodeState::Rebuilding,
            Phase::Recovering(_) => NodeState::Recovering,
            // Unlike the engine's status, this probe takes no mutex that requests need.
            Phase::Serving(engine) => {
                match engine
                    .handle_request(Request::GetStoreInfo(Default::default()), &Arc::default())
                    .await
                    .response
                {
                    Response::Error(error) if error.code() == ErrorCode::StaleStore => NodeState::Stale,
                    Response::Error(_) => NodeState::Stopping,
                    _ if self.member.is_leader_without_quorum() => NodeState::Blocked,
                    _ if engine.is_stalled.load(Relaxed) => NodeState::Blocked,
                    _ => NodeState::Serving,
                }
            }
            Phase::Following(report) => get_follower_state(report),
            Phase::Stopping => NodeState::Stopping,
        }
    }

    /// In any phase, because a starting node already obeys commands. `None` for an empty directory.
    pub async fn find_store_id(&self) -> Result<Option<StoreId>, Status> {
        if let Some(store_id) = self.get_phase().get_store_id() {
            return Ok(Some(store_id));
        }
        let path = self.log_directory.join(IDENTITY_FILE_NAME);
        let read_identity =
            move || metadata_file::read::<Identity>(&*Environment::from_os().file_system, &path);
        let result = tokio::task::spawn_blocking(read_identity)
            .await
            .map_err(|_| convert_to_status(create_stopping_error()))?;
        let identity = result
            .map_err(|error| convert_to_status(create_error(ErrorCode::Unavailable, error.to_string())))?;
        Ok(identity.map(|identity| identity.store_id))
    }

    /// The end of the copy's log as of its manifest. `None` if that is missing or unreadable.
    pub async fn read_manifest_point(&self) -> Option<HistoryPoint> {
        let path = self.log_directory.join(MANIFEST_FILE_NAME);
        let read_manifest =
            move || metadata_file::read::<Manifest>(&*Environment::from_os().file_system, &path);
        let manifest =
            timeout(RECOVERY_WAIT, tokio::task::spawn_blocking(read_manifest)).await.ok()?.ok()?.ok()??;
        Some(HistoryPoint {
            store_id: manifest.store_id.0.into(),
            incarnation: manifest.incarnations.last().map_or(0, |incarnation| incarnation.id),
            synced_position: manifest.synced_sequence,
            timeline_ids: manifest.timelines.list_point_ids(),
        })
    }

    /// Returns the engine for a call, after checking the store ID in its `metadata`.
    pub async fn wait_for_engine(&self, metadata: &MetadataMap) -> Result<Arc<OpenEngine>, Status> {
        self.wait_for_phase(metadata).await?.into_engine()
    }

    /// Returns the phase after any recovery, and after checking the store ID in `metadata`.
    pub async fn wait_for_phase(&self, metadata: &MetadataMap) -> Result<Phase, Status> {
        if matches!(self.get_phase(), Phase::Recovering(_)) {
            let mut receiver = self.phase.subscribe();
            tokio::select! {
                _ = timeout(RECOVERY_WAIT, receiver.wait_for(|phase| !matches!(phase, Phase::Recovering(_)))) => {}
                () = self.member.wait_until_following() => {}
            }
        }
        let phase = self.get_phase();
        check_metadata(phase.get_store_id(), metadata).map(|()| phase)
    }
}

pub(crate) fn check_store_id(store_id: Option<StoreId>, expected_id: &[u8]) -> Result<(), Status> {
    let check = |store_id| check_expected_store_id(store_id, expected_id);
    store_id.map_or(Ok(()), check).map_err(|error| convert_to_status(*error))
}

pub(crate) fn check_metadata(store_id: Option<StoreId>, metadata: &MetadataMap) -> Result<(), Status> {
    metadata.get_all(STORE_ID_METADATA).iter().try_for_each(|value| {
        let expected_id = <[u8; 16] as hex::FromHex>::from_hex(value.as_bytes()).map_err(|error| {
            let message = format!("metadata {STORE_ID_METADATA} is not 32 hexadecimal digits: {error}");
            convert_to_status(create_error(ErrorCode::InvalidArgument, message))
        })?;
        check_store_id(store_id, &expected_id)
    })
}
