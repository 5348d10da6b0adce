//! A network that delays, loses, duplicates and reorders calls, and cuts links. The calls of a stream
//! keep their order, and a loss ends the stream.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc,
    future::{BoxFuture, ready},
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use xalog_platform::{
    Environment,
    scheduler::Scheduler,
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler},
};
use xalog_replication::{
    ReplicationError,
    protocol::{Call, ControlRequest, Peer, Reply, Request, Transport},
};

const MAX_MESSAGES_IN_TRANSIT: usize = 64;

/// One life of a process on a disk.
#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub disk: SimulatedDisk,
    pub scheduler: Arc<SimulatedScheduler>,
    pub environment: Environment,
    pub crash_count: u64,
}

impl Host {
    pub fn start(name: &str, disk: &SimulatedDisk, seed: u64, delays: Delays) -> Self {
        let scheduler = SimulatedScheduler::new(seed);
        scheduler.set_delays(delays);
        let (environment, crash_count) = (scheduler.create_environment(disk), disk.get_crash_count());
        Self { name: name.into(), disk: disk.clone(), scheduler, environment, crash_count }
    }

    pub fn is_alive(&self) -> bool {
        self.disk.get_crash_count() == self.crash_count
    }

    pub async fn wait_for_crash(&self) {
        while self.is_alive() {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

/// The first parameter is the address of the call's recipient.
pub type CallFilter = fn(&str, &Request) -> bool;

pub struct NetworkState {
    random: SmallRng,
    pub listeners: BTreeMap<String, (Host, Arc<dyn Peer>)>,
    /// Pairs of a sender's name and an address.
    pub cut_links: BTreeSet<(String, String)>,
    /// A firewall then refuses the connections over `cut_links`, so that members which still run are demoted.
    pub rejects_cut_links: bool,
    pub loss_probability: f64,
    /// By address.
    pub max_delays_ms: BTreeMap<String, u64>,
    /// Applies to the calls outside a stream.
    pub is_call_lost: CallFilter,
    /// `DiscardCopy` has no file set, as from a leader of release 0.3.0.
    pub omits_discard_history: bool,
    /// The sender and the address of each `OpenFileSet`. A member sends one only to adopt a voter's files.
    pub file_set_requests: BTreeSet<(String, String)>,
    /// The addresses that resolve to another one. A connection keeps its destination.
    pub connection_routes: BTreeMap<String, String>,
    /// The same for a stream, which has its own connection and lookup.
    pub stream_routes: BTreeMap<String, String>,
}

#[derive(Clone)]
pub struct Network(pub Arc<Mutex<NetworkState>>);

impl Network {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(NetworkState {
            random: SmallRng::seed_from_u64(seed),
            listeners: BTreeMap::new(),
            cut_links: BTreeSet::new(),
            rejects_cut_links: false,
            loss_probability: 0.0,
            max_delays_ms: BTreeMap::new(),
            is_call_lost: |_, _| false,
            omits_discard_history: false,
            file_set_requests: BTreeSet::new(),
            connection_routes: BTreeMap::new(),
            stream_routes: BTreeMap::new(),
        })))
    }

    pub fn create_transport(&self, sender: &Host) -> Arc<dyn Transport> {
        Arc::new(Connection { network: self.clone(), sender: sender.clone(), address: String::new() })
    }

    fn find_listener(&self, address: &str) -> Option<(Host, Arc<dyn Peer>)> {
        self.0.lock().listeners.get(address).cloned().filter(|(host, _)| host.is_alive())
    }

    async fn deliver_call(&self, address: &str, mut call: Call) -> Option<Reply> {
        if let Request::DiscardCopy { file_set, .. } = &mut call.request {
            file_set.take_if(|_| self.0.lock().omits_discard_history);
        }
        let Some((host, peer)) = self.find_listener(address) else {
            return refuse_heartbeat(&call).map(Err);
        };
        tokio::select! {
            biased;
            () = host.wait_for_crash() => None,
            reply = peer.call(call) => host.is_alive().then_some(reply),
        }
    }
}

#[derive(Clone)]
struct Connection {
    network: Network,
    sender: Host,
    address: String,
}

impl Connection {
    fn is_rejected(&self) -> bool {
        let state = self.network.0.lock();
        state.rejects_cut_links && state.cut_links.contains(&(self.sender.name.clone(), self.address.clone()))
    }

    /// Returns whether the message arrives.
    async fn send_message(&self) -> bool {
        let (delay_ms, is_lost) = {
            let state = &mut *self.network.0.lock();
            let max_delay_ms = state.max_delays_ms.get(&self.address).copied().unwrap_or(1);
            let is_cut = state.cut_links.contains(&(self.sender.name.clone(), self.address.clone()));
            (
                state.random.random_range(0..=max_delay_ms),
                is_cut || state.random.random_bool(state.loss_probability),
            )
        };
        let is_sent = self.sender.is_alive();
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        is_sent && !is_lost
    }

    /// Delivers `messages` in order until one is lost, also after their sender has gone.
    fn relay_messages<T: Send + 'static>(&self, messages: BoxStream<'static, T>) -> BoxStream<'static, T> {
        let (connection, (sender, receiver)) = (self.clone(), mpsc::unbounded());
        let send_message = move |message| {
            let connection = connection.clone();
            async move { connection.send_message().await.then_some(message) }
        };
        let arrivals = messages
            .map(send_message)
            .buffered(MAX_MESSAGES_IN_TRANSIT)
            .scan((), |(), message| ready(message));
        tokio::spawn(arrivals.map(Ok).forward(sender));
        receiver.boxed()
    }

    /// A copy of the call may arrive much later, at whichever process then has the address.
    fn schedule_duplicate(&self, call: &Call) {
        let state = &mut *self.network.0.lock();
        if self.sender.is_alive() && state.random.random_bool(state.loss_probability) {
            let delay = Duration::from_millis(1 << state.random.random_range(0..12));
            let (connection, call) = (self.clone(), call.clone());
            tokio::spawn(async move {
                sleep(delay).await;
                connection.network.deliver_call(&connection.address, call).await;
            });
        }
    }
}

/// The error with which the host of a stopped process answers `call`, if the sender can tell it from a loss.
pub fn refuse_heartbeat(call: &Call) -> Option<ReplicationError> {
    matches!(call.request, Request::Control(ControlRequest::Heartbeat(_)))
        .then(|| ReplicationError::NotListening("connection refused".into()))
}

async fn report_loss() -> Reply {
    sleep(Duration::from_millis(20)).await;
    Err(ReplicationError::Unreachable("no response".into()))
}

impl Peer for Connection {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        if (self.network.0.lock().is_call_lost)(&self.address, &call.request) {
            return Box::pin(report_loss());
        }
        if matches!(call.request, Request::OpenFileSet) {
            self.network.0.lock().file_set_requests.insert((self.sender.name.clone(), self.address.clone()));
        }
        let connection = self.clone();
        Box::pin(async move {
            if let Some(error) = refuse_heartbeat(&call).filter(|_| connection.is_rejected()) {
                return report_loss().await.or(Err(error));
            }
            connection.schedule_duplicate(&call);
            if connection.send_message().await
                && let Some(reply) = connection.network.deliver_call(&connection.address, call).await
                && connection.send_message().await
            {
                return reply;
            }
            report_loss().await
        })
    }

    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        let address = self.network.0.lock().stream_routes.get(&self.address).unwrap_or(&self.address).clone();
        let Some((host, peer)) = self.network.find_listener(&address) else {
            return stream::once(report_loss()).boxed();
        };
        let connection = self.clone();
        let calls =
            self.relay_messages(calls.inspect(move |call| connection.schedule_duplicate(call)).boxed());
        let process = host.clone();
        let replies = peer
            .stream_calls(calls)
            .take_while(move |_| ready(process.is_alive()))
            .take_until(async move { host.wait_for_crash().await });
        self.relay_messages(replies.boxed()).chain(stream::once(report_loss())).boxed()
    }
}

impl Transport for Connection {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>, ReplicationError> {
        let address =
            self.network.0.lock().connection_routes.get(address).map_or(address, String::as_str).into();
        Ok(Arc::new(Self { address, ..self.clone() }))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.sender.scheduler.spawn_worker("replication", task);
    }
}
