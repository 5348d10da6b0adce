//! A network without latency, which delays or stalls chosen requests. A follower's address is its index.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::BoxFuture, stream::BoxStream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use xalog_platform::scheduler::Scheduler;
use xalog_replication::{
    ReplicationError,
    protocol::{Call, Peer, Reply, Request, Transport},
};
use xalog_simulation::group::{
    machine::MemberProcess,
    network::{Host, refuse_heartbeat},
};

use super::fixture::LEADER_ADDRESS;

#[derive(Default)]
pub struct NetworkState {
    /// By address.
    pub processes: BTreeMap<String, MemberProcess>,
    /// Of the requests of a file transfer, and not of batches.
    pub file_delay: Duration,
    /// The follower to which `file_delay` does not apply. Nor does it then apply to the usual leader, which needs a
    /// file set before an interim leader hands over to it.
    pub undelayed_index: Option<usize>,
    /// The rate in bytes a second at which the first follower takes batches and files.
    pub first_follower_rate: Option<f64>,
    /// The bytes that it has been sent, and the time at which it has taken them.
    pub first_follower_bytes: u64,
    idle_time: Option<Instant>,
    /// Of `GetStatus`, which begins a session.
    pub handshake_delay: Duration,
    pub discard_calls: Vec<Call>,
    /// How many file transfers have begun.
    pub transfer_count: usize,
    /// The follower that never answers `ReadBatch`.
    pub stalled_batch_index: Option<usize>,
    /// The follower that never finishes `WriteFile`, and so never answers `WaitForWrites`.
    pub stalled_write_index: Option<usize>,
    /// The follower that never answers `ReserveSpace`.
    pub stalled_report_index: Option<usize>,
}

#[derive(Clone)]
struct Connection {
    network: Arc<Mutex<NetworkState>>,
    sender: Host,
    address: String,
    is_for_files: bool,
}

pub fn create_transport(network: &Arc<Mutex<NetworkState>>, sender: &Host) -> Arc<dyn Transport> {
    Arc::new(Connection {
        network: network.clone(),
        sender: sender.clone(),
        address: String::new(),
        is_for_files: false,
    })
}

type Listener = (Host, Arc<dyn Peer>);

impl Connection {
    fn find_listener(&self) -> Option<Listener> {
        self.network
            .lock()
            .processes
            .get(&self.address)
            .map(|process| (process.host.clone(), process.create_peer()))
    }

    /// Returns the time at which a recipient with a limited rate has taken `byte_count` more bytes.
    fn record_bytes(&self, byte_count: usize) -> Option<Instant> {
        let mut state = (self.address == "0" && byte_count > 0).then(|| self.network.lock())?;
        state.first_follower_bytes += byte_count as u64;
        let duration = Duration::from_secs_f64(byte_count as f64 / state.first_follower_rate?);
        state.idle_time = state.idle_time.max(Some(Instant::now())).map(|time| time + duration);
        state.idle_time
    }

    async fn deliver_call(self, listener: Option<Listener>, call: Call) -> Reply {
        if let Some(time) = self.record_bytes(call.data.len()) {
            sleep_until(time).await;
        }
        if let Some((host, peer)) = listener.filter(|(host, _)| host.is_alive() && self.sender.is_alive()) {
            let reply = peer.call(call).await;
            if host.is_alive() {
                return reply;
            }
        } else if let Some(error) = refuse_heartbeat(&call) {
            return Err(error);
        }
        Err(ReplicationError::Unreachable("it is stopped".into()))
    }
}

impl Peer for Connection {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let mut state = self.network.lock();
        if matches!(call.request, Request::DiscardCopy { .. }) {
            state.discard_calls.push(call.clone());
        }
        state.transfer_count += usize::from(matches!(call.request, Request::ListMissingFiles { .. }));
        let is_recipient =
            |index: Option<usize>| index.is_some_and(|index| index.to_string() == self.address);
        let stalled_index = match call.request {
            Request::ReadBatch { .. } => state.stalled_batch_index,
            Request::WriteFile { .. } | Request::WaitForWrites => state.stalled_write_index,
            Request::ReserveSpace { .. } => state.stalled_report_index,
            _ => None,
        };
        if is_recipient(stalled_index) {
            return Box::pin(std::future::pending());
        }
        let is_undelayed = is_recipient(state.undelayed_index)
            || (state.undelayed_index.is_some() && self.address == LEADER_ADDRESS);
        let delay = match call.request {
            _ if self.is_for_files && !is_undelayed => state.file_delay,
            Request::GetStatus => state.handshake_delay,
            _ => Duration::ZERO,
        };
        let connection = self.clone();
        Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let listener = connection.find_listener();
            connection.deliver_call(listener, call).await
        })
    }

    /// Unlike a call, a stream does not reach the next process at its address.
    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        let listener = self.find_listener();
        calls.then(move |call| (*self).clone().deliver_call(listener.clone(), call)).boxed()
    }
}

impl Transport for Connection {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>, ReplicationError> {
        Ok(Arc::new(Self { address: address.into(), ..self.clone() }))
    }

    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>, ReplicationError> {
        Ok(Arc::new(Self { address: address.into(), is_for_files: true, ..self.clone() }))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.sender.scheduler.spawn_worker("replication", task);
    }
}
