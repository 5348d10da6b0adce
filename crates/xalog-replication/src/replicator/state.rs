//! What a leader knows of its followers' logs, and the batches that they have not confirmed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use xalog_log::{Location, LogTip};

use crate::{
    append_stream::AppendSender, control::ReplicationPlan, space_policy::CleaningBudget,
    space_report::SpaceReport, tuning::MAX_QUEUE_BYTES,
};

#[derive(Default)]
pub struct FollowerState {
    /// These three are those of its [`crate::control::FollowerPlan`].
    pub id: u64,
    pub process_id: Option<u64>,
    pub is_counting: bool,
    /// Of the only task whose sessions may change the other fields.
    pub task_number: u64,
    /// The furthest that this process has confirmed.
    pub highest_tip: Option<LogTip>,
    /// What it has confirmed of this leader's log in the current session.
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
    /// This process has installed a checkpoint of this leader.
    pub has_index: bool,
    /// `None` until it has installed a file transfer, and during a catch-up.
    pub cleaning_budget: Option<CleaningBudget>,
    /// The latest. Every session has one before its first batch.
    pub space_report: Option<Arc<SpaceReport>>,
}

impl FollowerState {
    pub(super) fn restart_sessions(&mut self, process_id: Option<u64>, task_number: u64) {
        (self.process_id, self.task_number, self.has_index) = (process_id, task_number, false);
        (self.highest_tip, self.confirmed_tip, self.sender) = (None, None, Weak::new());
    }

    pub fn can_confirm(&self) -> bool {
        self.is_counting && self.confirmed_tip.is_some()
    }
}

pub struct ReplicatorState {
    pub plan: ReplicationPlan,
    /// By address.
    pub followers: BTreeMap<String, FollowerState>,
    pub(super) task_count: u64,
    /// Consecutive batches, each with the tip after it. The last is the one being written.
    pub queue: VecDeque<(LogTip, Bytes)>,
    pub(super) queue_bytes: usize,
    pub sent_tip: LogTip,
    /// The leader's directory had this batch when the last was sent. Sessions can read later ones only from `queue`.
    pub(super) synced_tip: LogTip,
    pub(super) awaits_first_batch: bool,
    /// The furthest that a write quorum has confirmed, in any sessions.
    pub durable_tip: Option<LogTip>,
}

impl ReplicatorState {
    pub(super) fn new(sent_tip: LogTip) -> Self {
        Self {
            plan: ReplicationPlan::default(),
            followers: BTreeMap::new(),
            task_count: 0,
            queue: VecDeque::new(),
            queue_bytes: 0,
            sent_tip,
            synced_tip: sent_tip,
            awaits_first_batch: false,
            durable_tip: None,
        }
    }

    /// Whether a batch after `sent_tip`, from before the replicator's start, may become durable.
    pub(super) fn has_unknown_batch(&self) -> bool {
        self.awaits_first_batch && self.queue.is_empty()
    }

    pub fn list_voters(&self) -> impl Iterator<Item = &FollowerState> + Clone {
        self.followers.values().filter(|follower| self.plan.membership.is_voter(follower.id))
    }

    /// Whether the leader and the followers for which `condition` holds are a write quorum.
    pub fn is_write_quorum(&self, condition: impl Fn(&FollowerState) -> bool) -> bool {
        self.plan.is_write_quorum(|id| {
            self.followers.values().any(|follower| follower.id == id && condition(follower))
        })
    }

    /// The processes each of which forms a write quorum with the leader: `TOKEN_RECOVERY`, `TOKEN_QUORUM` and, through the
    /// plan, `TOKEN_SERVING`, `TOKEN_OLD_SIDE` and `TOKEN_NEW_SIDE`.
    pub fn list_confirming_processes(&self) -> Vec<u64> {
        let completes_quorum = |follower: &&FollowerState| {
            follower.can_confirm() && self.plan.is_write_quorum(|id| id == follower.id)
        };
        self.followers.values().filter(completes_quorum).filter_map(|follower| follower.process_id).collect()
    }

    /// Whether any successor would have to rebuild its index now, but not after a file transfer that has not failed.
    pub fn awaits_first_index(&self) -> bool {
        let mut voters = self.list_voters().filter(|follower| follower.can_confirm());
        !voters.clone().any(|follower| follower.has_index)
            && voters.any(|follower| follower.checkpoint_error.is_none())
    }

    /// Whether the handshakes show that no write quorum has received the batch at `location` from an earlier leader.
    pub fn is_unreplicated(&self, location: Location) -> bool {
        let lacks_batch =
            |tip: LogTip| tip.incarnation < self.sent_tip.incarnation && tip.next_batch <= location;
        location.segment.is_head()
            && self.is_write_quorum(|_| true)
            && !self.is_write_quorum(|follower| !follower.highest_tip.is_some_and(lacks_batch))
    }

    /// The greatest value that a write quorum has confirmed. The leader has `own_value`.
    fn find_confirmed_value<T: Copy + Ord>(
        &self,
        own_value: T,
        get_value: impl Fn(&FollowerState) -> T,
    ) -> Option<T> {
        if !self.plan.needs_followers() {
            return Some(own_value);
        }
        let values = self.followers.values().filter(|follower| follower.can_confirm()).map(&get_value);
        values
            .filter(|value| {
                self.is_write_quorum(|follower| follower.can_confirm() && get_value(follower) >= *value)
            })
            .max()
    }

    /// No batch up to the returned tip has to wait for a follower.
    pub fn get_confirmed_tip(&self) -> Option<LogTip> {
        self.find_confirmed_value(Some(self.sent_tip), |follower| follower.confirmed_tip)?
    }

    /// Nobody waits for the result.
    pub(super) fn advance_durable_tip(&mut self) -> Option<LogTip> {
        self.durable_tip = self.durable_tip.max(self.get_confirmed_tip());
        self.durable_tip
    }

    /// No reply has to wait for an epoch round up to the returned one.
    pub fn get_confirmed_round(&self, requested_round: u64) -> u64 {
        self.find_confirmed_value(requested_round, |follower| follower.confirmed_round.min(requested_round))
            .unwrap_or(0)
    }

    /// Whether the queue has every batch that a follower at `tip` lacks.
    pub fn has_batches_after(&self, tip: LogTip) -> bool {
        tip >= self.sent_tip
            || self.queue.front().is_some_and(|(first, _)| first.last_batch <= tip.next_batch)
    }

    pub fn trim_queue(&mut self) {
        while let Some((tip, bytes)) = self.queue.front() {
            let is_needed = self
                .followers
                .values()
                .any(|follower| follower.confirmed_tip.is_some_and(|confirmed| confirmed < *tip));
            if *tip > self.synced_tip || (is_needed && self.queue_bytes <= MAX_QUEUE_BYTES) {
                break;
            }
            self.queue_bytes -= bytes.len();
            self.queue.pop_front();
        }
    }
}
