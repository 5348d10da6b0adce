//! Ticks and heartbeats. These tasks have a thread and connections of their own. They use no disk, write no message,
//! and share no mutex with the log.

use std::sync::Arc;

use tokio::time::{Instant, sleep, timeout};

use super::{Directory, GroupMember};
use crate::{
    condition::Watched,
    control::{Event, HealthSample, Heartbeat, Machine},
    error::{ReplicationError, Result, fail},
    protocol::{Link, Peer},
    tuning::{
        BACKUP_IDLE_TIME, MEMBER_HEARTBEAT_TIMEOUT, PROBE_INTERVAL, RECONNECTION_INTERVAL, TICK_INTERVAL,
    },
};

async fn run_with_heartbeat_timeout<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    let Ok(result) = timeout(MEMBER_HEARTBEAT_TIMEOUT, step).await else {
        fail!(Unreachable, "it did not answer within {MEMBER_HEARTBEAT_TIMEOUT:?}")
    };
    result
}

async fn exchange_heartbeats(peer: Result<Arc<dyn Peer>>, heartbeat: Box<Heartbeat>) -> Result<Heartbeat> {
    let peer = peer?;
    run_with_heartbeat_timeout(peer.open_connection()).await?;
    run_with_heartbeat_timeout(Link::new(peer, 0).exchange_heartbeats(heartbeat)).await
}

impl GroupMember {
    /// For a command, which makes one attempt, and so waits for the name's lookup and the whole connection timeout.
    pub(super) async fn probe_address(&self, address: &str, heartbeat: Box<Heartbeat>) -> Result<Heartbeat> {
        let peer = self.transport.connect_for_election(address)?;
        peer.open_connection().await?;
        exchange_heartbeats(Ok(peer), heartbeat).await
    }

    fn has_bulk_reader(&self) -> bool {
        let has_backup = self.backup_read_time.lock().is_some_and(|time| time.elapsed() < BACKUP_IDLE_TIME);
        has_backup
            || matches!(&*self.directory.lock(), Directory::Leading(store) if store.engine.has_running_export())
    }

    pub(super) async fn run_ticks(self: Arc<Self>) {
        let mut tick_time = Instant::now();
        while self.check_vm_generation().is_ok() {
            sleep(TICK_INTERVAL).await;
            let previous_time = std::mem::replace(&mut tick_time, Instant::now());
            let (elapsed, is_leader) = (tick_time - previous_time, self.machine.lock().is_leader());
            let squared_sync_seconds = std::mem::take(&mut *self.squared_sync_seconds.lock());
            let starvation = std::mem::take(&mut *self.max_starvation.lock());
            let client_host_count = self.client_hosts.lock().count_hosts(is_leader, tick_time);
            self.report_event(Event::HealthObserved(HealthSample {
                elapsed,
                tick_lateness: elapsed.saturating_sub(TICK_INTERVAL),
                starvation,
                squared_sync_seconds,
                client_host_count,
                has_bulk_reader: self.has_bulk_reader(),
            }));
            self.report_event(Event::Tick);
        }
    }

    pub(super) async fn run_probes(self: Arc<Self>) {
        loop {
            self.machine.wait_until(Machine::needs_probes).await;
            sleep(PROBE_INTERVAL).await;
            if self.check_vm_generation().is_err() {
                return;
            }
            self.report_event(Event::ProbeDue);
        }
    }

    /// One call to each address is in progress at a time. A heartbeat replaces one that still waits.
    pub(super) fn send_heartbeat(self: &Arc<Self>, address: String, heartbeat: Box<Heartbeat>) {
        let start_sender = |address: &String| {
            let next_heartbeat = Watched::new(None);
            self.transport.spawn_for_election(Box::pin(
                self.clone().run_sender(address.clone(), next_heartbeat.clone()),
            ));
            next_heartbeat
        };
        self.next_heartbeats.lock().entry(address).or_insert_with_key(start_sender).put_value(heartbeat);
    }

    /// Ends once the machine sends nothing more to `address`.
    async fn run_sender(self: Arc<Self>, address: String, next_heartbeat: Watched<Option<Box<Heartbeat>>>) {
        let (mut peer, mut connection_time) = (self.transport.connect_for_election(&address), Instant::now());
        while let Ok(mut heartbeat) = timeout(MEMBER_HEARTBEAT_TIMEOUT, next_heartbeat.take_value()).await {
            heartbeat.confirmed_record = self.get_confirmed_record();
            let (serial_number, start_time) = (heartbeat.serial_number, Instant::now());
            let reply = exchange_heartbeats(peer.clone(), heartbeat).await;
            self.report_event(Event::HeartbeatAnswered {
                address: address.clone(),
                serial_number,
                is_refused: matches!(reply, Err(ReplicationError::NotListening(_))),
                reply: reply.map_err(|error| error.to_string()),
                round_trip: start_time.elapsed(),
            });
            if connection_time.elapsed() >= RECONNECTION_INTERVAL
                && self.machine.lock().has_unexpected_directory(&address)
            {
                (peer, connection_time) = (self.transport.connect_for_election(&address), Instant::now());
            }
        }
        self.next_heartbeats.lock().remove(&address);
    }
}
