//! Ticks and heartbeats. These tasks have a thread and connections of their own. They use no disk, write no message,
//! and share no mutex with the log.

use std::sync::Arc;

use tokio::time::{sleep, timeout};

use super::GroupMember;
use crate::{
    condition::Watched,
    control::{Event, Heartbeat},
    error::{Result, fail},
    protocol::{Link, Peer},
    tuning::{MEMBER_HEARTBEAT_TIMEOUT, TICK_INTERVAL},
};

pub(super) async fn exchange_heartbeats(
    peer: Result<Arc<dyn Peer>>,
    heartbeat: Box<Heartbeat>,
) -> Result<Heartbeat> {
    let link = Link::new(peer?, 0);
    let Ok(reply) = timeout(MEMBER_HEARTBEAT_TIMEOUT, link.exchange_heartbeats(heartbeat)).await else {
        fail!(Unreachable, "it did not answer within {MEMBER_HEARTBEAT_TIMEOUT:?}")
    };
    reply
}

impl GroupMember {
    pub(super) async fn run_ticks(self: Arc<Self>) {
        while self.check_vm_generation().is_ok() {
            sleep(TICK_INTERVAL).await;
            self.report_event(Event::Tick);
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
        let peer = self.transport.connect_for_election(&address);
        while let Ok(heartbeat) = timeout(MEMBER_HEARTBEAT_TIMEOUT, next_heartbeat.take_value()).await {
            let serial_number = heartbeat.serial_number;
            let reply = exchange_heartbeats(peer.clone(), heartbeat).await.map_err(|error| error.to_string());
            self.report_event(Event::HeartbeatAnswered { address: address.clone(), serial_number, reply });
        }
        self.next_heartbeats.lock().remove(&address);
    }
}
