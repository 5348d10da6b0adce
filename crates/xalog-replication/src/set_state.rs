//! What a running node knows of its mirrors: which of them count, and the batches that they have not confirmed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use xalog_log::{EpochRounds, LogTip};

use crate::{
    append_stream::AppendSender,
    space_policy::CleaningBudget,
    space_report::SpaceReport,
    state::{Member, Membership, MembershipVersion},
    tuning::MAX_QUEUE_BYTES,
};

#[derive(Default)]
pub struct MirrorState {
    pub id: u64,
    /// It has caught up once, so it belongs in the membership.
    pub is_ready: bool,
    /// The node's tip when the operator dropped it.
    pub dropped_at: Option<LogTip>,
    /// The first membership that lists its ID, if this incarnation added it.
    pub added_version: MembershipVersion,
    /// The latest membership that it has stored.
    pub stored_version: MembershipVersion,
    pub is_admitted: bool,
    /// The last directory at this address that had everything for its admission.
    pub filled_id: Option<u64>,
    /// The furthest that it has confirmed, or has shown intact while damaged. One that reports less has lost data.
    pub highest_tip: Option<LogTip>,
    /// What it has confirmed of this node's log in the latest session.
    pub confirmed_tip: Option<LogTip>,
    /// The last epoch round that it has answered. Valid while `confirmed_tip` is set.
    pub confirmed_round: u64,
    /// Set while a session streams batches.
    pub sender: Weak<Mutex<AppendSender>>,
    /// Why the latest session ended, until the next has begun, or which of its first steps is overdue.
    pub session_error: Option<String>,
    /// The catch-ups in a row that a slow write has ended.
    pub write_timeout_count: u32,
    pub checkpoint_error: Option<String>,
    /// In a group: why its last readmission failed, or why it has not joined although it has caught up.
    pub witness_error: Option<String>,
    /// `None` until it has installed a snapshot, and during a catch-up.
    pub cleaning_budget: Option<CleaningBudget>,
    /// The latest. Every session has one before its first batch.
    pub space_report: Option<Arc<SpaceReport>>,
    /// See [`ReplicaStatus::process_id`].
    pub process_id: Option<u64>,
    /// [`ReplicaStatus::start_id`] in the last handshake, which alone compares the copy with `highest_tip`.
    pub start_id: u64,
    /// It has stored a membership that lists it.
    pub has_joined: bool,
    /// In a group: the member that it replaces once it has caught up, if that has another address.
    pub replaced_address: Option<String>,
}

pub struct SetState {
    pub membership: Membership,
    /// As stored. See [`crate::state::ReplicaState::new_member_ids`].
    pub new_member_ids: Vec<u64>,
    pub mirrors: BTreeMap<String, MirrorState>,
    /// Consecutive batches, each with the tip after it. The last is the one being written.
    pub queue: VecDeque<(LogTip, Bytes)>,
    pub queue_bytes: usize,
    pub sent_tip: LogTip,
    /// The last record that an admitted mirror has confirmed to this incarnation, in any session.
    pub confirmed_sequence: u64,
    /// In a group: the follower that is being replaced, and no longer counts.
    pub leaving_id: Option<u64>,
    /// In a group: a membership that the follower which it removes has stored, without having lost a promise.
    pub witnessed_version: Option<MembershipVersion>,
}

impl SetState {
    /// The members that the operator has not dropped.
    pub fn list_members(&self) -> impl Iterator<Item = (&String, &MirrorState)> {
        let is_member = |address: &str| self.membership.contains_address(address);
        self.mirrors.iter().filter(move |(address, mirror)| mirror.dropped_at.is_none() && is_member(address))
    }

    /// A startup that hears from any member must learn of every mirror that has counted.
    pub fn is_known_to_all(&self, mirror: &MirrorState) -> bool {
        self.membership.contains_id(mirror.id)
            && (self.membership.has_elections
                || self.list_members().all(|(_, other)| other.stored_version >= mirror.added_version))
    }

    pub fn is_counting(&self, mirror: &MirrorState) -> bool {
        mirror.is_admitted && self.is_known_to_all(mirror) && self.leaving_id != Some(mirror.id)
    }

    /// Whether the mirror at `address` is a member, and no other member would show a successor's promise.
    pub fn is_last_witness(&self, address: &str) -> bool {
        self.list_members().any(|(listed, _)| listed == address)
            && !self.list_members().any(|(other, mirror)| other != address && self.is_counting(mirror))
    }

    /// The furthest that a mirror which counts has confirmed.
    pub fn get_confirmed_tip(&self) -> Option<LogTip> {
        let counting_mirrors = self.list_members().filter(|(_, mirror)| self.is_counting(mirror));
        counting_mirrors.filter_map(|(_, mirror)| mirror.confirmed_tip).max()
    }

    /// No batch up to the returned tip has to wait for a mirror.
    pub fn get_released_tip(&self) -> Option<LogTip> {
        if self.membership.members.is_empty() { Some(self.sent_tip) } else { self.get_confirmed_tip() }
    }

    /// No reply has to wait for an epoch round up to the returned one.
    pub fn get_released_round(&self, rounds: &EpochRounds) -> u64 {
        if self.membership.members.is_empty() {
            return rounds.get_requested_round();
        }
        let mirrors = self.list_members().map(|(_, mirror)| mirror);
        let counting_mirrors =
            mirrors.filter(|mirror| mirror.confirmed_tip.is_some() && self.is_counting(mirror));
        let confirmed_round = counting_mirrors.map(|mirror| mirror.confirmed_round).max();
        confirmed_round.unwrap_or(0).min(rounds.get_requested_round())
    }

    fn is_drop_complete(&self, mirror: &MirrorState) -> bool {
        mirror
            .dropped_at
            .is_some_and(|tip| self.get_confirmed_tip() >= Some(tip) || self.list_members().next().is_none())
    }

    /// The members and dropped addresses that the node's state file should hold.
    pub fn plan_membership(&self) -> (Vec<Member>, Vec<String>) {
        let listed =
            self.mirrors.iter().filter(|(_, mirror)| mirror.is_ready && !self.is_drop_complete(mirror));
        let members =
            listed.clone().map(|(address, mirror)| Member { address: address.clone(), id: mirror.id });
        let dropped =
            listed.filter(|(_, mirror)| mirror.dropped_at.is_some()).map(|(address, _)| address.clone());
        (members.collect(), dropped.collect())
    }

    /// Whether [`Self::plan_membership`] differs from what is stored. Runs for every batch.
    pub fn is_membership_outdated(&self, dropped_addresses: &[String]) -> bool {
        self.mirrors.iter().any(|(address, mirror)| match mirror.dropped_at {
            Some(_) => !dropped_addresses.contains(address) || self.is_drop_complete(mirror),
            None => {
                mirror.is_ready
                    && !self
                        .membership
                        .members
                        .iter()
                        .any(|member| member.address == *address && member.id == mirror.id)
            }
        })
    }

    /// A member whose first admission waits until [`Self::new_member_ids`] no longer has it.
    pub fn find_filled_new_member(&self) -> Option<u64> {
        self.mirrors
            .values()
            .filter_map(|mirror| mirror.filled_id)
            .find(|id| self.new_member_ids.contains(id))
    }

    pub fn trim_queue(&mut self) {
        while let Some((tip, bytes)) = self.queue.front() {
            let is_needed = self
                .mirrors
                .values()
                .any(|mirror| mirror.confirmed_tip.is_some_and(|confirmed| confirmed < *tip));
            if self.queue.len() == 1 || (is_needed && self.queue_bytes <= MAX_QUEUE_BYTES) {
                break;
            }
            self.queue_bytes -= bytes.len();
            self.queue.pop_front();
        }
    }
}
