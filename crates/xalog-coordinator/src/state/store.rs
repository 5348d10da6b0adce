//! The participants, named by store ID: their streams, history points and queues of recovery work.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Instant,
};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use xalog_client::{Client, ClientError, ClientOptions, FleetEndpoint, HandshakeHook};
use xalog_proto::{GetStoreInfoRequest, Session};

use crate::{
    CoordinatorOptions, StoreKey,
    id::{TransactionId, Voter},
    messages::send_probe,
    scheduling::{latency::StoreLatency, slow_start::SlowStart, window::Window},
    state::decision_log::{Point, StoreRecord},
};

/// What one store may release.
pub(crate) struct ReleasableRanges {
    pub ranges: Vec<Range<TransactionId>>,
    /// The only stream that may send them. Set if they include earlier epochs.
    pub stream_number: Option<u64>,
}

/// Of one store's complete scans.
#[derive(Clone, Copy)]
pub(crate) struct ScanTimes {
    pub last_start_time: Instant,
    /// The stream on which the last scan started.
    pub stream_number: u64,
    /// The end of the first scan on that stream.
    pub first_end_time: Instant,
}

/// Two handles to one `Multiplex` stream, which differ in their timeouts.
pub(crate) struct Stream {
    pub client: Client,
    pub decision_client: Client,
    pub window: Window,
}

pub(crate) struct Store {
    pub key: StoreKey,
    /// `None` for a store that only a `coordinator_context` has named so far.
    pub record: Mutex<Option<StoreRecord>>,
    logged_point: Point,
    pub logged_timeline_ids: Mutex<Vec<u64>>,
    /// Set once an endpoint has answered with this store's ID.
    streams: OnceLock<Box<[Stream]>>,
    /// Transactions that need a request to this store. Their table entries say which.
    queue: Mutex<Vec<TransactionId>>,
    pub releasable_ranges: Mutex<Option<ReleasableRanges>>,
    pub scan_times: Mutex<Option<ScanTimes>>,
    scan_request_count: AtomicU64,
    /// The value of `scan_request_count` at the start of the latest complete scan.
    pub served_scan_count: AtomicU64,
    /// Why the latest round of recovery work failed.
    pub last_error: Mutex<Option<String>>,
    /// The latest refusal of a resolution's request that the store's own state has caused.
    pub last_refusal: Mutex<Option<String>>,
    /// The store has had no space for a conditional rollback, and has not voted for `execute_and_decide` since.
    pub refuses_rollbacks: AtomicBool,
    pub work_signal: Notify,
    pub connection_signal: Notify,
    /// Signals every waiter that [`Self::is_available`] may have changed.
    pub availability_signal: Notify,
    pub slow_start: SlowStart,
    pub latency: StoreLatency,
}

impl Store {
    pub fn new(
        key: StoreKey,
        record: Option<StoreRecord>,
        (logged_point, timeline_ids): (Point, Vec<u64>),
    ) -> Arc<Self> {
        Arc::new(Self {
            key,
            record: Mutex::new(record),
            logged_point,
            logged_timeline_ids: Mutex::new(timeline_ids),
            streams: OnceLock::new(),
            queue: Mutex::default(),
            releasable_ranges: Mutex::default(),
            scan_times: Mutex::default(),
            scan_request_count: AtomicU64::new(1),
            served_scan_count: AtomicU64::new(0),
            last_error: Mutex::default(),
            last_refusal: Mutex::default(),
            refuses_rollbacks: AtomicBool::new(false),
            work_signal: Notify::new(),
            connection_signal: Notify::new(),
            availability_signal: Notify::new(),
            latency: StoreLatency::default(),
            slow_start: SlowStart::new(logged_point.incarnation),
        })
    }

    pub fn is_connected(&self) -> bool {
        self.streams.get().is_some()
    }

    /// Whether no stream is down or unresponsive.
    pub fn is_available(&self) -> bool {
        self.get_streams()
            .iter()
            .all(|stream| !stream.client.get_progress().is_down && !stream.client.is_unresponsive())
    }

    /// Creates the streams, pinned to `store_id`. The first takes over the connection of `probe`.
    pub fn connect(
        self: &Arc<Self>,
        store_id: [u8; 16],
        probe: &Client,
        fleet_endpoint: Option<FleetEndpoint>,
        session: Session,
        options: &CoordinatorOptions,
    ) -> Result<(), ClientError> {
        let client_options = ClientOptions {
            expected_store_id: Some(store_id.into()),
            fleet_endpoint,
            handshake_hook: Some(Arc::new(StoreHandshake { store: Arc::downgrade(self), store_id, session })),
            ..build_client_options(options)
        };
        let create_stream = |index| {
            let client = match index {
                0 => probe.create_successor(client_options.clone())?,
                _ => Client::new(probe.get_endpoint(), client_options.clone())?,
            };
            Ok(Stream {
                decision_client: client.with_request_timeout(options.delivery_timeout),
                client,
                window: Window::new(options.max_queue_delay, Instant::now().into()),
            })
        };
        let streams = (0..options.streams_per_node).map(create_stream).collect::<Result<_, _>>()?;
        // A stream learns its group's members from its handshake, so none may wait for its first use.
        self.streams.get_or_init(|| streams).iter().for_each(|stream| drop(send_probe(&stream.client)));
        Ok(())
    }

    /// All requests of one transaction use one stream, which keeps them in order.
    pub fn get_stream(&self, id: TransactionId) -> &Stream {
        let streams = self.get_streams();
        &streams[(id.sequence % streams.len() as u64) as usize]
    }

    /// Call it before the first request of `id`. Returns `None` before the first handshake of its stream: a
    /// point that no handshake has checked may be of an old disk.
    pub fn create_voter(&self, id: TransactionId) -> Option<Voter> {
        let (incarnation, synced_position) = self.get_stream(id).client.get_history_position()?;
        Some(Voter { store: self.key, incarnation, synced_position })
    }

    /// Empty before `connect`.
    pub fn get_streams(&self) -> &[Stream] {
        self.streams.get().map_or(&[], |streams| streams)
    }

    pub fn get_endpoint(&self) -> Option<String> {
        let connected_endpoint = self.get_streams().first().map(|stream| stream.client.get_endpoint().into());
        connected_endpoint.or_else(|| Some(self.record.lock().as_ref()?.endpoint.clone()))
    }

    /// The newest point in the log or on any stream.
    pub fn get_newest_point(&self) -> Point {
        self.get_streams().iter().map(Stream::get_point).fold(self.logged_point, Point::max)
    }

    /// The `timeline_ids` of the newest point. A store accepts a point only from its own ancestry, so they only grow.
    pub fn list_timeline_ids(&self) -> Vec<u64> {
        let points = self.get_streams().iter().filter_map(|stream| stream.client.get_history_point());
        let logged_ids = self.logged_timeline_ids.lock().clone();
        points.fold(logged_ids, |ids, point| std::cmp::max_by_key(ids, point.timeline_ids, Vec::len))
    }

    /// Returns the `served_scan_count` that a scan which starts after this call will reach.
    pub fn request_scan(&self) -> u64 {
        let request_count = self.scan_request_count.fetch_add(1, Ordering::SeqCst) + 1;
        self.work_signal.notify_one();
        request_count
    }

    /// Returns the value to store in `served_scan_count` after the scan, if one is requested.
    pub fn get_unserved_scan_count(&self) -> Option<u64> {
        let request_count = self.scan_request_count.load(Ordering::SeqCst);
        (request_count > self.served_scan_count.load(Ordering::SeqCst)).then_some(request_count)
    }

    pub fn take_queue(&self) -> Vec<TransactionId> {
        std::mem::take(&mut self.queue.lock())
    }
}

impl Stream {
    /// Covers every response received on this stream.
    pub fn get_point(&self) -> Point {
        let (incarnation, synced_position) = self.client.get_history_position().unwrap_or_default();
        Point { incarnation, synced_position }
    }
}

pub(crate) fn build_client_options(options: &CoordinatorOptions) -> ClientOptions {
    ClientOptions {
        request_timeout: options.request_timeout,
        tls: options.tls.clone(),
        tls_context: options.tls_context.clone(),
        detects_failures: true,
        follower_confirmation: options.follower_confirmation,
        application_name: options.application_name.clone(),
        ..Default::default()
    }
}

struct StoreHandshake {
    store: Weak<Store>,
    store_id: [u8; 16],
    /// Makes the node discard what the previous process still has in flight.
    session: Session,
}

impl fmt::Debug for StoreHandshake {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "StoreHandshake({})", hex::encode(self.store_id))
    }
}

impl HandshakeHook for StoreHandshake {
    /// A stream's own point is not enough: an old disk may lack only what another stream saw.
    fn adjust_request(&self, request: &mut GetStoreInfoRequest) {
        request.session = Some(self.session.clone());
        if let Some(store) = self.store.upgrade()
            && let Some(point) =
                store.get_newest_point().to_history_point(self.store_id, store.list_timeline_ids())
        {
            request.known_point = Some(point);
        }
    }

    fn report_connection(&self) {
        if let Some(store) = self.store.upgrade() {
            // A group's new leader has replayed its log as a follower, and must take the full load at once.
            if !store.get_streams().iter().any(|stream| stream.client.is_group()) {
                store.slow_start.record_connection(store.get_newest_point().incarnation, Instant::now());
            }
            store.request_scan();
            store.connection_signal.notify_one();
            store.availability_signal.notify_waiters();
        }
    }
}

/// Every store that the log, an endpoint or a `coordinator_context` has named, except retired ones.
pub(crate) struct StoreSet {
    pub stores: RwLock<HashMap<StoreKey, Arc<Store>>>,
    pub retired_keys: Vec<StoreKey>,
    /// Items that are queued or being worked on. Follow-up work is counted before its cause ends.
    pub queued_count: AtomicUsize,
}

impl StoreSet {
    pub fn list_stores(&self) -> Vec<Arc<Store>> {
        self.stores.read().values().cloned().collect()
    }

    pub fn get_or_create_store(&self, key: StoreKey) -> Arc<Store> {
        if let Some(store) = self.stores.read().get(&key) {
            return store.clone();
        }
        self.stores.write().entry(key).or_insert_with(|| Store::new(key, None, Default::default())).clone()
    }

    pub fn enqueue_transaction(&self, key: StoreKey, id: TransactionId) {
        let store = self.get_or_create_store(key);
        self.queued_count.fetch_add(1, Ordering::SeqCst);
        let mut queue = store.queue.lock();
        queue.push(id);
        if queue.len() == 1 {
            store.work_signal.notify_one();
        }
    }
}
