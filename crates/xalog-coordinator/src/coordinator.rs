//! Opening and closing a coordinator, and the state that its tasks and transactions share.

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
use xalog_log::{Log, LogError, LogOptions, Watermark};
use xalog_platform::Environment;
use xalog_proto::{Operation, OperationResult, ReadRequest, Xid};

use crate::{
    CoordinatorId, CoordinatorOptions, OpenError, StoreKey, Transaction, TransactionError,
    decision_log::{LoggedState, Record, open_log, replay_log},
    id::choose_epoch,
    key_queue::KeyQueues,
    maintenance::{record_deliveries, relay_durable_sequence, run_maintenance},
    marked::{Resolution, run_resolutions, run_takeover},
    node::{Node, run_node},
    release::run_release_timer,
    report::Findings,
    silence::run_stream_checks,
    store::{Store, StoreSet, build_client_options},
    table::{Entry, Participant, Participants, Phase, TransactionTable},
};

pub(crate) struct Shared {
    pub id: CoordinatorId,
    pub options: CoordinatorOptions,
    pub log: Log,
    /// Follows the log's durable position; see [`relay_durable_sequence`].
    pub durable: Watermark,
    pub table: TransactionTable,
    pub key_queues: Arc<KeyQueues>,
    pub nodes: Vec<Node>,
    pub stores: StoreSet,
    pub findings: Findings,
    pub resolution_sender: mpsc::UnboundedSender<Resolution>,
    pub compaction_lock: Arc<tokio::sync::Mutex<()>>,
    pub has_log_failed: AtomicBool,
    is_closed: AtomicBool,
}

impl Shared {
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// Whether a commit record would become durable soon.
    pub fn can_log_commits(&self) -> bool {
        !self.is_closed() && !self.has_log_failed.load(Ordering::Acquire) && !self.log.is_out_of_space()
    }

    /// Returns the record's sequence number.
    pub fn append_record(&self, record: &Record) -> u64 {
        self.log.append(&record.encode()).sequence
    }
}

/// Stops the background tasks when the last handle or transaction is dropped.
struct Owner {
    shared: Arc<Shared>,
    tasks: tokio::sync::Mutex<JoinSet<()>>,
}

/// A handle to one coordinator. Clones share it.
#[derive(Clone)]
pub struct Coordinator(Arc<Owner>);

fn validate_endpoints(endpoints: &[String], options: &CoordinatorOptions) -> Result<Vec<Node>, OpenError> {
    let mut nodes: Vec<Node> = Vec::new();
    for endpoint in endpoints.iter().map(|endpoint| endpoint.trim()) {
        let client = xalog_client::Client::new(endpoint, build_client_options(options));
        client.map_err(|error| OpenError::InvalidArgument(error.to_string()))?;
        if nodes.iter().any(|node| node.shares_address(endpoint)) {
            return Err(OpenError::InvalidArgument(format!("endpoint {endpoint:?} is listed twice")));
        }
        nodes.push(Node::new(endpoint.into()));
    }
    Ok(nodes)
}

async fn run_blocking<T: Send + 'static>(
    environment: Environment,
    job: impl FnOnce(&Environment) -> Result<T, LogError> + Send + 'static,
) -> Result<T, LogError> {
    tokio::task::spawn_blocking(move || job(&environment)).await.unwrap_or(Err(LogError::Closed))
}

/// Makes the new epoch and the operator's decisions about stores durable, and applies them to `state`.
async fn start_epoch(
    log: &Log,
    state: &mut LoggedState,
    options: &CoordinatorOptions,
) -> Result<CoordinatorId, OpenError> {
    let coordinator_id = match (state.coordinator_id, options.coordinator_id) {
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
    let epoch = choose_epoch(state.epoch, unix_time_ns, rand::random());
    let retirements = options.retired_stores.iter().copied().map(Record::Retired);
    let losses = options.accepted_loss_stores.iter().copied().map(Record::AcceptedLoss);
    for record in [Record::Epoch { coordinator_id, epoch }].into_iter().chain(retirements).chain(losses) {
        log.append(&record.encode());
        state.apply_record(record);
    }
    log.wait_until_durable(log.get_end_position().sequence).await?;
    Ok(coordinator_id)
}

/// Restores the stores, and queues each undelivered commit for its participants.
fn restore_state(state: LoggedState) -> (TransactionTable, StoreSet) {
    let create_store = |(key, record)| {
        (key, Store::new(key, Some(record), state.points.get(&key).copied().unwrap_or_default()))
    };
    let stores = StoreSet {
        stores: RwLock::new(state.stores.into_iter().map(create_store).collect()),
        retired_keys: state.retired_keys,
        queued_count: 0.into(),
    };
    let table = TransactionTable::new(state.epoch);
    for (id, keys) in state.undelivered_commits {
        let remaining_keys = keys.into_iter().filter(|key| !stores.retired_keys.contains(key));
        let participants: Participants = remaining_keys.map(|key| Participant::new(key, false)).collect();
        if !participants.is_empty() {
            participants.iter().for_each(|participant| stores.enqueue_transaction(participant.store, id));
            table
                .lock_shard(id)
                .entries
                .insert(id, Entry::new(Phase::Committing { log_sequence: 0 }, participants));
        }
    }
    (table, stores)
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
        Self::open_in(Environment::from_os(), directory, endpoints, options).await
    }

    /// [`Self::open`] with the decision log on another file system, such as a simulated one.
    pub async fn open_in(
        environment: Environment,
        directory: &Path,
        endpoints: &[String],
        options: CoordinatorOptions,
    ) -> Result<Self, OpenError> {
        options.validate()?;
        let nodes = validate_endpoints(endpoints, &options)?;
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
        let id = match start_epoch(&log, &mut state, &options).await {
            Ok(id) => id,
            Err(error) => {
                log.close().await;
                return Err(error);
            }
        };
        let (table, stores) = restore_state(state);
        let (resolution_sender, resolution_receiver) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            id,
            key_queues: options.key_queues.clone().unwrap_or_default(),
            options,
            durable: Watermark::new(log.get_durable_sequence()),
            log,
            table,
            nodes,
            stores,
            resolution_sender,
            findings: Findings::default(),
            compaction_lock: Arc::default(),
            has_log_failed: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        });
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
            tasks.spawn(run_node(shared.clone(), node_index));
        }
        Ok(Self(Arc::new(Owner { shared, tasks: tasks.into() })))
    }

    /// The endpoints at which a stopped coordinator last saw its stores other than `retired_stores`, or
    /// `None` if `directory` has no decision log. Changes nothing.
    pub async fn list_logged_endpoints(
        directory: &Path,
        retired_stores: &[StoreKey],
    ) -> Result<Option<Vec<String>>, OpenError> {
        let directory = directory.to_owned();
        let read_state =
            move |environment: &_| Ok(replay_log(environment, &directory, LogOptions::default())?.1);
        let mut state = match run_blocking(Environment::from_os(), read_state).await {
            Err(LogError::NoStore(_)) => return Ok(None),
            result => result?,
        };
        state.stores.retain(|key, _| !retired_stores.contains(key));
        let mut endpoints: Vec<String> = state.stores.into_values().map(|store| store.endpoint).collect();
        endpoints.sort();
        endpoints.dedup();
        Ok(Some(endpoints))
    }

    pub(crate) fn get_shared(&self) -> &Shared {
        &self.0.shared
    }

    pub fn get_id(&self) -> CoordinatorId {
        self.get_shared().id
    }

    /// Whether this coordinator created `xid`, in any epoch.
    pub fn owns_xid(&self, xid: &Xid) -> bool {
        self.get_id().decode_xid(xid).is_some()
    }

    pub fn get_node_count(&self) -> usize {
        self.get_shared().nodes.len()
    }

    /// Sends nothing.
    pub fn begin(&self) -> Transaction {
        Transaction::begin(self, Default::default())
    }

    /// Reads committed data on one node, outside any transaction. `Get` and `Scan` only.
    pub async fn read(
        &self,
        node_index: usize,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, TransactionError> {
        let stream = self.wait_for_store(node_index).await?.get_stream(self.get_shared().table.get_next_id());
        let response = stream.client.read(ReadRequest { operations, lock_timeout_ms: None }).await;
        response
            .map(|response| response.results)
            .map_err(|source| TransactionError::Node { node_index, source })
    }

    pub(crate) async fn wait_for_store(&self, node_index: usize) -> Result<&Store, TransactionError> {
        let shared = self.get_shared();
        let node = shared.nodes.get(node_index).ok_or_else(|| {
            let node_count = shared.nodes.len();
            TransactionError::InvalidUse(format!(
                "node_index {node_index} is out of range for {node_count} nodes"
            ))
        })?;
        match node.store.get() {
            Some(store) => Ok(store),
            // Boxed because it is rare, and would enlarge every transaction's future.
            None => match Box::pin(node.wait_for_store()).await {
                Ok(store) => Ok(store),
                Err(_) if shared.is_closed() => Err(TransactionError::Closed),
                Err(reason) => Err(TransactionError::Unavailable { node_index, reason }),
            },
        }
    }

    /// Stops the background work and unlocks the directory. Like a crash, this decides nothing:
    /// transactions send no decision afterwards, and the next epoch resolves them.
    pub async fn close(&self) {
        let shared = self.get_shared();
        let mut tasks = self.0.tasks.lock().await;
        shared.is_closed.store(true, Ordering::Release);
        tasks.shutdown().await;
        for node in &shared.nodes {
            node.failure.send_replace(Some(TransactionError::Closed.to_string()));
        }
        for store in shared.stores.list_stores() {
            store.get_streams().iter().for_each(|stream| stream.window.close());
        }
        let _compaction_guard = shared.compaction_lock.lock().await;
        record_deliveries(shared);
        shared.log.close().await;
        shared.durable.advance_to(shared.log.get_durable_sequence());
        shared.durable.fail_with(LogError::Closed);
    }
}
