//! The latest heartbeat from each address, and the failure detector.

use std::collections::{BTreeMap, BTreeSet};

use super::{Heartbeat, Member, Membership};
use crate::tuning::{DEMOTION_TIMEOUT_TICKS, ELECTION_TIMEOUT_TICKS};

/// In the error of a TLS handshake with a server whose certificate lacks the host of its address. The tests
/// in `crates/xalog/tests/end_to_end/tls/rejections.rs` assert this text.
pub(super) const NAME_MISMATCH_MESSAGE: &str = "not valid for name";

#[derive(Default)]
struct Peer {
    /// Of the process that has last answered at this address.
    heartbeat: Option<Heartbeat>,
    /// `heartbeat` is later than this member's step with this number, because its process has answered a heartbeat of
    /// that step.
    answered_serial_number: u64,
    /// Since the last reply, which shows that both directions of the link work.
    silent_tick_count: u32,
    /// Of the last call that has ended.
    call_result: Option<Result<(), String>>,
    /// Since the last usable reply, the host has refused a connection, or an unusable process has answered.
    has_process_ended: bool,
    /// The process of `heartbeat` has called this member after such a refusal, which a firewall has then caused. That
    /// outweighs the refusals for this many more ticks.
    running_tick_count: u32,
}

impl Peer {
    fn get_responsive_heartbeat(&self) -> Option<&Heartbeat> {
        let is_responsive =
            self.call_result == Some(Ok(())) && self.silent_tick_count < ELECTION_TIMEOUT_TICKS;
        self.heartbeat.as_ref().filter(|_| is_responsive)
    }

    /// Returns the latest heartbeat of its process.
    fn record_heartbeat(&mut self, heartbeat: Heartbeat) -> Heartbeat {
        match self.heartbeat.as_ref().filter(|known| known.process_id == heartbeat.process_id) {
            Some(known) if known.serial_number >= heartbeat.serial_number => return known.clone(),
            Some(_) => {}
            None => (self.answered_serial_number, self.running_tick_count) = (0, 0),
        }
        self.heartbeat.insert(heartbeat).clone()
    }
}

/// By address.
#[derive(Default)]
pub(super) struct Peers(BTreeMap<String, Peer>);

impl Peers {
    pub fn set_addresses(&mut self, addresses: &BTreeSet<String>) {
        self.0.retain(|address, _| addresses.contains(address));
        for address in addresses {
            self.0.entry(address.clone()).or_default();
        }
    }

    pub fn advance_tick(&mut self) {
        for peer in self.0.values_mut() {
            peer.silent_tick_count = peer.silent_tick_count.saturating_add(1);
            peer.running_tick_count = peer.running_tick_count.saturating_sub(1);
        }
    }

    /// Returns the sender's latest heartbeat, or `None` if the sender is to be ignored.
    pub fn record_request(&mut self, heartbeat: Heartbeat, membership: &Membership) -> Option<Heartbeat> {
        let member = membership.find_by_id(heartbeat.stored.id);
        let Some(peer) = member.and_then(|member| self.0.get_mut(&member.address)) else {
            return Some(heartbeat);
        };
        // A copy of a member's directory has its ID too. The member is the process that answers at its address, so a
        // request alone is no evidence. It may still be from the member's next process, and carry news of the group.
        if peer.heartbeat.as_ref().is_some_and(|known| known.process_id == heartbeat.process_id) {
            if peer.has_process_ended {
                peer.running_tick_count = DEMOTION_TIMEOUT_TICKS;
            }
            return Some(peer.record_heartbeat(heartbeat));
        }
        peer.get_responsive_heartbeat().is_none().then_some(heartbeat)
    }

    /// Returns the sender's latest heartbeat. A process that has not opened its directory counts as silent.
    pub fn record_reply(
        &mut self,
        address: &str,
        serial_number: u64,
        reply: Result<Heartbeat, String>,
        has_host_answered: bool,
    ) -> Option<Heartbeat> {
        let peer = self.0.get_mut(address).filter(|peer| serial_number > peer.answered_serial_number)?;
        let reply = reply
            .and_then(|reply| if reply.stored.id == 0 { Err("it is starting".into()) } else { Ok(reply) });
        peer.call_result = Some(reply.as_ref().map(drop).map_err(String::clone));
        peer.has_process_ended = reply.is_err() && (has_host_answered || peer.has_process_ended);
        let latest = peer.record_heartbeat(reply.ok()?);
        (peer.answered_serial_number, peer.silent_tick_count) = (serial_number, 0);
        Some(latest)
    }

    pub fn describe_silence(&self, address: &str) -> String {
        let error = self.0.get(address).and_then(|peer| peer.call_result.clone()?.err());
        error.unwrap_or_else(|| "it does not answer".into())
    }

    /// Of whichever directory answers at `address`.
    pub fn find_responsive_at(&self, address: &str) -> Option<&Heartbeat> {
        self.0.get(address)?.get_responsive_heartbeat()
    }

    pub fn find_responsive(&self, member: &Member) -> Option<&Heartbeat> {
        self.find_responsive_at(&member.address).filter(|heartbeat| heartbeat.stored.id == member.id)
    }

    /// The latest heartbeat of `member`, if that is later than this member's step with `serial_number`.
    pub fn find_later_than(&self, member: &Member, serial_number: u64) -> Option<&Heartbeat> {
        let peer = self.0.get(&member.address).filter(|peer| peer.answered_serial_number >= serial_number)?;
        peer.heartbeat.as_ref().filter(|heartbeat| heartbeat.stored.id == member.id)
    }

    /// The latest heartbeat of `member`, however old.
    pub fn find_latest(&self, member: &Member) -> Option<&Heartbeat> {
        self.find_later_than(member, 0)
    }

    /// Whether the sender of `heartbeat` is the process that has last answered at the address of its member.
    pub fn is_from_member(&self, heartbeat: &Heartbeat, membership: &Membership) -> bool {
        let latest = membership.find_by_id(heartbeat.stored.id).and_then(|member| self.find_latest(member));
        latest.is_some_and(|latest| latest.process_id == heartbeat.process_id)
    }

    /// Whether no process has ever answered at `address`, and the certificate of the one that listens there lacks its host.
    pub fn is_address_unverifiable(&self, address: &str) -> bool {
        self.0.get(address).is_some_and(|peer| peer.heartbeat.is_none())
            && self.describe_silence(address).contains(NAME_MISMATCH_MESSAGE)
    }

    /// Whether there is evidence that no recovered process of `member` runs. Silence is none.
    pub fn has_lost_recovery(&self, member: &Member) -> bool {
        let is_unrecovered = |heartbeat: &Heartbeat| {
            heartbeat.stored.id != member.id || (!heartbeat.is_recovered && heartbeat.discarded_tip.is_none())
        };
        self.0.get(&member.address).is_some_and(|peer| {
            (peer.has_process_ended && peer.running_tick_count == 0)
                || peer.heartbeat.as_ref().is_some_and(is_unrecovered)
        })
    }

    /// Also true if another directory answers at the address of `member`.
    pub fn is_silent_for(&self, member: &Member, tick_count: u32) -> bool {
        self.0.get(&member.address).is_some_and(|peer| {
            peer.silent_tick_count >= tick_count
                || peer.get_responsive_heartbeat().is_some_and(|heartbeat| heartbeat.stored.id != member.id)
        })
    }
}
