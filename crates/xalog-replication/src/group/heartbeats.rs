//! Feeds an [`Election`] with ticks and heartbeats. These tasks have a thread and connections of their
//! own. They use no disk, write no message, and share no mutex with the log.

use std::convert::Infallible;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{MEMBER_COUNT, election::Election, member::GroupMember};
use crate::{
    protocol::Link,
    state::Member,
    tuning::{MEMBER_HEARTBEAT_TIMEOUT, TICK_INTERVAL},
};

impl GroupMember {
    pub(super) async fn run_heartbeats(&self) {
        let run_ticks = async {
            while self.check_vm_generation().is_ok() {
                sleep(TICK_INTERVAL).await;
                self.election.modify(Election::advance_tick);
            }
        };
        tokio::select! {
            biased;
            _ = join_all((0..MEMBER_COUNT).map(|index| self.follow_peer(index))) => {}
            () = run_ticks => {}
        }
    }

    /// Sends heartbeats to whichever member has `index` among the peers.
    async fn follow_peer(&self, index: usize) -> Infallible {
        loop {
            let peer = self.election.lock().list_peers().nth(index).cloned();
            let known_peer = peer.clone();
            let has_changed =
                move |election: &Election| election.list_peers().nth(index) != known_peer.as_ref();
            tokio::select! {
                biased;
                () = self.election.wait_until(has_changed) => {}
                Some(never) = self.send_heartbeats(peer) => return never,
            }
        }
    }

    /// Returns `None` if there is no peer with a valid address.
    async fn send_heartbeats(&self, peer: Option<Member>) -> Option<Infallible> {
        let Member { address, id } = peer?;
        let link = Link::new(self.node.transport.connect_for_election(&address).ok()?, 0);
        loop {
            let (heartbeat, sent_state) =
                self.election.modify(|election| (election.create_heartbeat(), election.get_urgent_state()));
            let reply = timeout(MEMBER_HEARTBEAT_TIMEOUT, link.exchange_heartbeats(heartbeat)).await;
            let reply = reply.ok().and_then(Result::ok);
            self.election.modify(|election| election.receive_reply(id, reply.as_ref()));
            let has_changed = move |election: &Election| election.get_urgent_state() != sent_state;
            let _ = timeout(TICK_INTERVAL, self.election.wait_until(has_changed)).await;
        }
    }
}
