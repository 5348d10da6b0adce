//! Opening and closing a coordinator.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{SystemTime, UNIX_EPOCH},
};

use parking_lot::RwLock;
use tokio::{sync::mpsc, task::JoinSet};
use xalog_client::FleetFile;
use xalog_log::{Log, LogError, LogOptions, SequenceWaiter};
use xalog_platform::Environment;
use xalog_proto::HistoryPoint;

use crate::{
    Coordinator, CoordinatorId, CoordinatorOptions, OpenError, StoreKey, TransactionError,
    coordinator::Owner,
    discovery::{run_endpoint, run_new_endpoints},
    id::{TransactionId, choose_epoch},
    maintenance::{record_deliveries, relay_durable_sequence, run_maintenance},
    protocol::one_sync_commit::run_takeover,
    recovery::{release::run_release_timer, resolution::run_resolutions},
    state::{
        CoordinatorState,
        decision_log::{LoggedState, Record, create_compatible_log, open_log, replay_log},
        endpoint::{ConfiguredEndpoint, EndpointList},
        epochs::EpochHistory,
        pins::shares_address,
        recovery_results::RecoveryResults,
        resolution_task::ResolutionTask,
        store::{Store, StoreSet, build_client_options},
        table::TransactionTable,
    },
    stream_checks::run_stream_checks,
};

fn validate_endpoints(
    endpoints: &[String],
    options: &CoordinatorOptions,
) -> Result<Vec<ConfiguredEndpoint>, OpenError> {
    let mut nodes: Vec<ConfiguredEndpoint> = Vec::new();
    for endpoint in endpoints.iter().map(|endpoint| endpoint.trim()) {
        let client = xalog_client::Client::new(endpoint, build_client_options(options));
        client.map_err(|error| OpenError::InvalidArgument(error.to_string()))?;
        if nodes.iter().any(|node| shares_address(&node.endpoint, endpoint)) {
            return Err(OpenError::InvalidArgument(format!("endpoint {endpoint:?} is listed twice")));
        }
        nodes.push(ConfiguredEndpoint::new(endpoint.into()));
    }
    Ok(nodes)
}

async fn run_blocking<T: Send + 'static>(
    environment: Environment,
    job: impl FnOnce(&Environment) -> Result<T, LogError> + Send + 'static,
) -> Result<T, LogError> {
    tokio::task::spawn_blocking(move || job(&environment)).await.unwrap_or(Err(LogError::Closed))
}

/// `None` if `directory` has no decision log.
async fn read_logged_state(directory: &Path) -> Result<Option<LoggedState>, LogError> {
    let directory = directory.to_owned();
    let read_state = move |environment: &_| Ok(replay_log(environment, &directory, LogOptions::default())?.1);
    match run_blocking(Environment::from_os(), read_state).await {
        Err(LogError::NoStore(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Makes the new epoch and the operator's decisions about stores durable, and applies them to `state`.
async fn start_epoch(
    log: &Log,
    state: &mut LoggedState,
    nodes: &EndpointList,
    options: &CoordinatorOptions,
) -> Result<(CoordinatorId, EpochHistory), OpenError> {
    let (logged_id, logged_epochs) = state.owner.take().unzip();
    let coordinator_id = match (logged_id, options.coordinator_id) {
        (Some(logged_id), Some(expected_id)) if logged_id != expected_id => {
            let message = format!("the decision log belongs to coordinator {logged_id}, not {expected_id}");
            return Err(OpenError::InvalidArgument(message));
        }
        (logged_id, expected_id) => {
            logged_id.or(expected_id).unwrap_or_else(|| CoordinatorId(rand::random()))
        }
    };
    if let Some(key) = options.accepted_loss_stores.iter().find(|key| !state.stores.contains_key(key)) {
        return Err(OpenError::InvalidArgument(format!("the decision log has no store {key}")));
    }
    let unix_time_ns =
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_nanos() as u64);
    let mut epochs = logged_epochs.unwrap_or_default();
    epochs.add_epoch(choose_epoch(epochs.get_last_epoch(), unix_time_ns, rand::random()));
    let mut pins = state.get_pins();
    let retired_keys = [&state.retired_keys[..], &options.retired_stores].concat();
    pins.start_epoch(&epochs, &nodes.list_endpoints(), &retired_keys, options.repin_endpoints);
    let start = Record::Epochs { coordinator_id, epochs: epochs.clone() };
    let retirements = options.retired_stores.iter().copied().map(Record::Retired);
    let losses = options.accepted_loss_stores.iter().copied().map(Record::AcceptedLoss);
    // The epoch is last, so that a copy of the log that has it also has its endpoints.
    for record in retirements.chain(losses).chain([Record::Pins(pins), start]) {
        log.append(&record.encode());
        state.apply_record(record);
    }
    log.wait_until_durable(log.get_end_position().sequence).await?;
    Ok((coordinator_id, epochs))
}

fn restore_stores(state: LoggedState) -> StoreSet {
    let create_store = |(key, record)| (key, Store::new(key, Some(record), state.get_point(key)));
    StoreSet {
        stores: RwLock::new(state.stores.clone().into_iter().map(create_store).collect()),
        retired_keys: state.retired_keys,
        queued_count: 0.into(),
    }
}

fn resume_commit(shared: &CoordinatorState, id: TransactionId, stores: Vec<StoreKey>) {
    if stores.iter().any(|key| !shared.stores.retired_keys.contains(key)) {
        let mut shard = shared.table.lock_shard(id);
        shard.entries.insert(id, shared.start_resolution(id, ResolutionTask::LoggedCommit(stores)));
    }
}

impl Coordinator {
    /// Opens the decision log in `directory`, or creates one, which makes a new coordinator.
    ///
    /// Connecting and recovery run in the background. A `node_index` is an index into `endpoints`
    /// (`HOST:PORT`); the list may differ from the previous run's.
    pub async fn open(
        directory: &Path,
        endpoints: &[String],
        options: CoordinatorOptions,
    ) -> Result<Self, OpenError> {
        Self::open_in(Environment::from_os_with_lock_checks(), directory, endpoints, options).await
    }

    /// [`Self::open`] for the stores of `fleet_file`, whose later stores and addresses take effect too.
    /// [`Self::get_node_index`] finds a store by its name.
    pub async fn open_fleet(
        directory: &Path,
        fleet_file: &FleetFile,
        options: CoordinatorOptions,
    ) -> Result<Self, OpenError> {
        let endpoints = fleet_file.list_endpoints();
        // Checks the TLS options, as `validate_endpoints` does.
        xalog_client::Client::new(endpoints[0].get_endpoint(), build_client_options(&options))
            .map_err(|error| OpenError::InvalidArgument(error.to_string()))?;
        let nodes = endpoints.into_iter().map(ConfiguredEndpoint::from_fleet).collect();
        Self::open_nodes(
            Environment::from_os_with_lock_checks(),
            directory,
            nodes,
            Some(fleet_file.clone()),
            options,
        )
        .await
    }

    /// [`Self::open`] with the decision log on another file system, such as a simulated one.
    pub async fn open_in(
        environment: Environment,
        directory: &Path,
        endpoints: &[String],
        options: CoordinatorOptions,
    ) -> Result<Self, OpenError> {
        Self::open_nodes(environment, directory, validate_endpoints(endpoints, &options)?, None, options)
            .await
    }

    async fn open_nodes(
        environment: Environment,
        directory: &Path,
        nodes: Vec<ConfiguredEndpoint>,
        fleet_file: Option<FleetFile>,
        options: CoordinatorOptions,
    ) -> Result<Self, OpenError> {
        options.validate()?;
        let nodes = EndpointList::new(nodes);
        let (directory, log_options) = (
            directory.to_owned(),
            LogOptions {
                segment_size: options.log_segment_size,
                syncs_inline: options.syncs_inline,
                ..LogOptions::default()
            },
        );
        let (log, mut state) =
            run_blocking(environment, move |environment| open_log(environment, &directory, log_options))
                .await?;
        let (id, epochs) = match start_epoch(&log, &mut state, &nodes, &options).await {
            Ok(owner) => owner,
            Err(error) => {
                log.close().await;
                return Err(error);
            }
        };
        let pins = state.get_pins().into();
        let undelivered_commits = std::mem::take(&mut state.undelivered_commits);
        let (table, stores) = (TransactionTable::new(epochs.get_last_epoch()), restore_stores(state));
        let (resolution_sender, resolution_receiver) = mpsc::unbounded_channel();
        let shared = Arc::new(CoordinatorState {
            id,
            epochs,
            pins,
            concurrency_limit: Default::default(),
            key_queues: options.key_queues.clone().unwrap_or_default(),
            options,
            durable: SequenceWaiter::new(log.get_durable_sequence()),
            log,
            table,
            nodes,
            fleet_file,
            stores,
            resolution_sender,
            recovery_results: RecoveryResults::default(),
            compaction_lock: Arc::default(),
            has_log_failed: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        });
        undelivered_commits
            .into_iter()
            .for_each(|(id, stores)| resume_commit(&shared, id, stores.into_vec()));
        let mut tasks = JoinSet::new();
        tasks.spawn(run_maintenance(shared.clone()));
        tasks.spawn(run_stream_checks(shared.clone()));
        tasks.spawn(relay_durable_sequence(shared.clone()));
        tasks.spawn(run_resolutions(shared.clone(), resolution_receiver));
        if let Some(takeover_timeout) = shared.options.takeover_timeout {
            tasks.spawn(run_takeover(shared.clone(), takeover_timeout));
        }
        if let Some(interval) = shared.options.release_interval {
            tasks.spawn(run_release_timer(shared.clone(), interval));
        }
        for node_index in 0..shared.nodes.len() {
            tasks.spawn(run_endpoint(shared.clone(), node_index));
        }
        if let Some(fleet_file) = shared.fleet_file.clone() {
            tasks.spawn(run_new_endpoints(shared.clone(), fleet_file, shared.nodes.len()));
        }
        Ok(Self(Arc::new(Owner { shared, tasks: tasks.into() })))
    }

    /// Creates an empty decision log in `directory`, unless it has one, in the format of the previous release. It is for a
    /// tool that replaces the lost log of an application, which may not be upgraded yet.
    pub async fn create_compatible_log(directory: &Path) -> Result<(), OpenError> {
        let directory = directory.to_owned();
        Ok(run_blocking(Environment::from_os(), move |environment| {
            create_compatible_log(environment, &directory)
        })
        .await?)
    }

    /// The endpoints at which a stopped coordinator last saw its stores other than `retired_stores`, and those
    /// that never answered its last run. `None` if `directory` has no decision log. Changes nothing.
    pub async fn list_logged_endpoints(
        directory: &Path,
        retired_stores: &[StoreKey],
    ) -> Result<Option<Vec<String>>, OpenError> {
        // A log without an owner was created, but never opened.
        let Some(mut state) = read_logged_state(directory).await?.filter(|state| state.owner.is_some())
        else {
            return Ok(None);
        };
        state.stores.retain(|key, _| !retired_stores.contains(key));
        let mut endpoints = state.get_pins().list_unpinned_endpoints();
        endpoints.extend(state.stores.into_values().map(|store| store.endpoint));
        endpoints.sort();
        endpoints.dedup();
        Ok(Some(endpoints))
    }

    /// For each of `endpoints`, the ID of the only store that a stopped coordinator accepts there when it is
    /// opened with `options`, if there is one. Changes nothing.
    pub async fn list_pinned_store_ids(
        directory: &Path,
        endpoints: &[String],
        options: &CoordinatorOptions,
    ) -> Result<Vec<Option<[u8; 16]>>, OpenError> {
        let state = read_logged_state(directory).await?.unwrap_or_default();
        let pins = state.get_pins();
        let is_enforced = |key: &StoreKey| !options.repin_endpoints && !options.retired_stores.contains(key);
        let find_store_id = |endpoint: &String| {
            Some(state.stores.get(&pins.find_only_store(endpoint).filter(is_enforced)?)?.store_id)
        };
        Ok(endpoints.iter().map(find_store_id).collect())
    }

    /// The newest history point that a stopped coordinator has seen of each of `stores`, if any. Changes nothing.
    pub async fn list_logged_points(
        directory: &Path,
        stores: &[StoreKey],
    ) -> Result<Vec<HistoryPoint>, OpenError> {
        let state = read_logged_state(directory).await?.unwrap_or_default();
        let find_point = |key: &StoreKey| {
            let (point, timeline_ids) = state.get_point(*key);
            point.to_history_point(state.stores.get(key)?.store_id, timeline_ids)
        };
        Ok(stores.iter().filter_map(find_point).collect())
    }

    /// Stops the background work and unlocks the directory. Like a crash, this decides nothing: the next epoch
    /// resolves each transaction that has requested a vote. Any other rolls back when it fails or is dropped.
    pub async fn close(&self) {
        let shared = self.get_shared();
        let mut tasks = self.0.tasks.lock().await;
        shared.is_closed.store(true, Ordering::Release);
        tasks.shutdown().await;
        // `add_new_endpoints` has ended, or sees `is_closed`.
        drop(shared.pins.lock());
        for node in shared.nodes.iter() {
            node.failure.send_replace(Some(TransactionError::Closed.to_string()));
        }
        for store in shared.stores.list_stores() {
            store.get_streams().iter().for_each(|stream| stream.window.close());
        }
        let _compaction_guard = shared.compaction_lock.lock().await;
        record_deliveries(shared, &mut Vec::new());
        shared.log.close().await;
        shared.durable.advance_to(shared.log.get_durable_sequence());
        shared.durable.fail_with(LogError::Closed);
    }
}
