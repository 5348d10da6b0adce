//! Decides when a member starts an election, and when a leader steps down. No promise depends on it.
//!
//! It has no I/O, clock or random source. Time is counted in ticks of the member's own thread, so a
//! member that was paused or starved does not take its own delay for the silence of another.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use xalog_log::{LogTip, StoreId, get_epoch_counter};

use super::MEMBER_COUNT;
use crate::{
    protocol::{MirrorPhase, MirrorSummary, ReplicaStatus},
    state::{Member, Membership},
    tuning::{
        CANDIDATE_DELAY_TICKS, CHECKPOINT_TIMEOUT_TICKS, ELECTION_TIMEOUT_TICKS, MAX_FAILED_ELECTION_COUNT,
        MAX_LAG_TICKS, PREPARATION_TIMEOUT_TICKS, QUORUM_TIMEOUT_TICKS, RECOVERY_TIMEOUT_TICKS,
        STALLED_FOLLOWER_TICKS, SYNC_TIMEOUT_TICKS, VOTE_TIMEOUT, extend_timeout,
    },
};

/// What a leader's log does on the local disk, while its followers wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogPhase {
    /// The leader adopts a log, or opens its engine.
    Recovering,
    /// The log is idle, or waits for a follower.
    Waiting,
    /// It has records but has sent no batch of them, as while it allocates a segment.
    Preparing,
    /// A follower has confirmed a batch that it has not synced.
    Syncing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberRole {
    /// It opens its directory as a follower, and cannot vote yet.
    Opening,
    Follower,
    Candidate,
    /// From its quorum on, so also while it adopts a log and opens its engine.
    Leader,
}

/// What each member sends to the others at every tick, and what they answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// It may be a tick old, so votes do not use it.
    pub status: ReplicaStatus,
    pub role: MemberRole,
    /// `PRE_VOTE`: the sender is a follower that has lost its leader.
    pub grants_pre_vote: bool,
    /// See [`MemberReport::has_caught_up`].
    pub has_caught_up: bool,
    /// The leader whose step-down the sender would notice without a timeout.
    pub leader_id: Option<u64>,
    /// The sender was chosen in a leadership transfer.
    pub is_successor: bool,
    /// The member that the sender chose when it stepped down.
    pub successor_id: Option<u64>,
    /// The duration of the sender's recovery that has timed out. 0 once a leader has recovered.
    pub slow_recovery_tick_count: u32,
    /// Orders the heartbeats of one process, which arrive on two connections.
    pub serial_number: u64,
}

impl Heartbeat {
    /// Votes go only to the latest membership, and the latest log needs no adoption.
    fn compute_rank(&self) -> impl Ord + use<> {
        let ReplicaStatus { membership, is_admitted, tip, id, .. } = &self.status;
        (membership.version, *is_admitted, self.is_successor, *tip, *id)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderHint {
    pub address: String,
    pub epoch: u64,
}

/// What a member shows to clients and operators.
#[derive(Clone, Debug)]
pub struct MemberReport {
    pub role: MemberRole,
    /// `None` while its directory is empty or not open yet.
    pub store_id: Option<StoreId>,
    pub is_admitted: bool,
    /// It has been within `MAX_LAG_TICKS` of a leader since its admission, which needs only a tip that
    /// may be seconds old, and has not lagged by `STALLED_FOLLOWER_TICKS` since. A later admission would leave
    /// the group without a quorum for longer.
    pub has_caught_up: bool,
    pub promised_epoch: u64,
    /// Of its last synced record.
    pub last_sequence: u64,
    /// Another member.
    pub leader: Option<LeaderHint>,
    /// The elections that this process has started.
    pub election_count: u64,
}

fn get_view(status: &ReplicaStatus) -> impl Eq + use<> {
    (status.promised_epoch, status.membership.version)
}

struct PeerRecord {
    heartbeat: Heartbeat,
    /// Since its last reply, which shows that both directions of the link work.
    unresponsive_tick_count: u32,
}

/// A leader's tip from a heartbeat of the last [`MAX_LAG_TICKS`].
struct RecentTip {
    tip: LogTip,
    age_tick_count: u32,
}

/// `VOTER_ADMISSION`: a member that is not admitted may have lost promises and records.
pub fn has_quorum<'a>(voters: impl Iterator<Item = &'a ReplicaStatus> + Clone) -> bool {
    let count_voters = |condition: fn(&&ReplicaStatus) -> bool| voters.clone().filter(condition).count();
    count_voters(|voter| voter.is_admitted) > MEMBER_COUNT / 2
        || (count_voters(|_| true) == MEMBER_COUNT
            && count_voters(|voter| voter.tip.is_some()) > MEMBER_COUNT / 2)
}

pub struct Election {
    role: MemberRole,
    status: ReplicaStatus,
    /// By ID.
    peers: BTreeMap<u64, PeerRecord>,
    /// The sender of the last heartbeat of a leader.
    leader_id: Option<u64>,
    successor_id: Option<u64>,
    /// Of a follower: since that heartbeat. Of a leader: since the last reply.
    unresponsive_tick_count: u32,
    /// Of a follower: since it could have started an election.
    eligible_tick_count: u32,
    /// Of a leader: since its tip or `log_phase` changed.
    stalled_tick_count: u32,
    log_phase: LogPhase,
    recent_tip: Option<RecentTip>,
    /// A tip of the leader that this follower has not reached since it heard of it.
    awaited_tip: Option<RecentTip>,
    has_caught_up: bool,
    /// Of a leader: for how long its checkpoint has been overdue, if it is.
    overdue_tick_count: Option<u32>,
    /// If a checkpoint takes longer than this on every member, one must eventually be allowed to finish.
    checkpoint_timeout_tick_count: u32,
    slow_recovery_tick_count: u32,
    /// Since a leader last recovered.
    failed_election_count: u32,
    /// Of those, the ones whose votes took too long.
    vote_timeout_count: u32,
    step_down_reason: &'static str,
    serial_number: u64,
    election_count: u64,
}

impl Election {
    pub fn new() -> Self {
        Self {
            role: MemberRole::Opening,
            status: ReplicaStatus::default(),
            peers: BTreeMap::new(),
            leader_id: None,
            successor_id: None,
            unresponsive_tick_count: 0,
            eligible_tick_count: 0,
            stalled_tick_count: 0,
            log_phase: LogPhase::Recovering,
            recent_tip: None,
            awaited_tip: None,
            has_caught_up: false,
            overdue_tick_count: None,
            checkpoint_timeout_tick_count: CHECKPOINT_TIMEOUT_TICKS,
            slow_recovery_tick_count: 0,
            failed_election_count: 0,
            vote_timeout_count: 0,
            step_down_reason: "",
            serial_number: 0,
            election_count: 0,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.role == MemberRole::Leader
    }

    /// The others wait this long for a candidate whose disk has stalled. So only a timeout extends it, and it never
    /// exceeds the time without a leader by more than [`VOTE_TIMEOUT`].
    pub fn get_vote_timeout(&self) -> Duration {
        extend_timeout(VOTE_TIMEOUT, self.vote_timeout_count)
    }

    pub fn record_vote_timeout(&mut self) {
        self.vote_timeout_count = self.vote_timeout_count.saturating_add(1);
    }

    fn reset_failure_counts(&mut self) {
        (self.slow_recovery_tick_count, self.failed_election_count, self.vote_timeout_count) = (0, 0, 0);
    }

    pub fn get_status(&self) -> &ReplicaStatus {
        &self.status
    }

    pub fn get_step_down_reason(&self) -> &'static str {
        self.step_down_reason
    }

    /// The recipients of heartbeats. A directory that is not a member asks all three for their leader.
    pub fn list_peers(&self) -> impl Iterator<Item = &Member> {
        let Membership { members, has_elections, .. } = &self.status.membership;
        members.iter().filter(|member| *has_elections && member.id != self.status.id)
    }

    /// A change of this value is sent without waiting for the next tick.
    pub fn get_urgent_state(&self) -> (MemberRole, bool) {
        (self.role, self.grants_pre_vote())
    }

    fn grants_pre_vote(&self) -> bool {
        self.role == MemberRole::Follower
            && self.status.has_joined()
            && self.unresponsive_tick_count >= ELECTION_TIMEOUT_TICKS
    }

    fn describe_member(&self) -> Heartbeat {
        Heartbeat {
            status: self.status.clone(),
            role: self.role,
            grants_pre_vote: self.grants_pre_vote(),
            has_caught_up: self.has_caught_up,
            leader_id: self.leader_id,
            is_successor: self.successor_id == Some(self.status.id),
            successor_id: self.successor_id,
            slow_recovery_tick_count: self.slow_recovery_tick_count,
            serial_number: self.serial_number,
        }
    }

    pub fn create_heartbeat(&mut self) -> Heartbeat {
        self.serial_number += 1;
        self.describe_member()
    }

    fn list_reachable_peers(&self) -> impl Iterator<Item = &Heartbeat> + Clone {
        let peers = self.peers.values().filter(|peer| peer.unresponsive_tick_count < ELECTION_TIMEOUT_TICKS);
        peers.map(|peer| &peer.heartbeat)
    }

    /// Returns false if the sender is not another member.
    fn record_peer(&mut self, heartbeat: &Heartbeat) -> bool {
        let id = heartbeat.status.id;
        if !self.list_peers().any(|member| member.id == id) {
            return false;
        }
        let create_record = || PeerRecord { heartbeat: heartbeat.clone(), unresponsive_tick_count: u32::MAX };
        let known = &mut self.peers.entry(id).or_insert_with(create_record).heartbeat;
        if known.status.process_id != heartbeat.status.process_id
            || known.serial_number < heartbeat.serial_number
        {
            *known = heartbeat.clone();
        }
        if self.leader_id == Some(id) && known.role != MemberRole::Leader {
            (self.leader_id, self.successor_id) = (None, known.successor_id);
            self.unresponsive_tick_count = ELECTION_TIMEOUT_TICKS;
        }
        if get_epoch_counter(heartbeat.status.promised_epoch) > get_epoch_counter(self.status.promised_epoch)
        {
            self.step_down("another member has promised a later epoch");
        }
        true
    }

    /// Only a leader that can open connections to this member keeps it from timing out.
    pub fn receive_heartbeat(&mut self, heartbeat: &Heartbeat) {
        // A copy of a member's directory has its ID too. The member is the process that answers at its address.
        let ReplicaStatus { id, process_id, .. } = heartbeat.status;
        let is_copy = self
            .list_reachable_peers()
            .any(|peer| peer.status.id == id && peer.status.process_id != process_id);
        if !is_copy
            && self.record_peer(heartbeat)
            && !self.is_leader()
            && self.is_current_leader(&self.peers[&heartbeat.status.id].heartbeat)
        {
            (self.leader_id, self.successor_id) = (Some(heartbeat.status.id), None);
            self.unresponsive_tick_count = 0;
            for known_tip in
                [&mut self.recent_tip, &mut self.awaited_tip].into_iter().filter(|tip| tip.is_none())
            {
                *known_tip = heartbeat.status.tip.map(|tip| RecentTip { tip, age_tick_count: 0 });
            }
            if heartbeat.status.tip.is_some_and(|tip| tip.incarnation == heartbeat.status.promised_epoch) {
                self.reset_failure_counts();
            }
        }
    }

    /// `reply` is `None` if the call to the member with `id` has failed.
    pub fn receive_reply(&mut self, id: u64, reply: Option<&Heartbeat>) {
        let has_answered = reply.is_some_and(|reply| reply.status.id == id && self.record_peer(reply));
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.unresponsive_tick_count = if has_answered { 0 } else { u32::MAX };
        }
        if has_answered && self.is_leader() {
            self.unresponsive_tick_count = 0;
        }
    }

    fn is_current_leader(&self, peer: &Heartbeat) -> bool {
        peer.role == MemberRole::Leader
            && get_epoch_counter(peer.status.promised_epoch) >= get_epoch_counter(self.status.promised_epoch)
    }

    pub fn advance_tick(&mut self) {
        let peer_counts = self.peers.values_mut().map(|peer| &mut peer.unresponsive_tick_count);
        let own_counts = [&mut self.unresponsive_tick_count, &mut self.stalled_tick_count];
        for tick_count in peer_counts.chain(own_counts).chain(&mut self.overdue_tick_count) {
            *tick_count = tick_count.saturating_add(1);
        }
        self.recent_tip.take_if(|recent| {
            recent.age_tick_count += 1;
            recent.age_tick_count > MAX_LAG_TICKS
        });
        self.awaited_tip.take_if(|awaited| self.leader_id.is_none() || self.status.tip >= Some(awaited.tip));
        if let Some(awaited) = &mut self.awaited_tip {
            awaited.age_tick_count = awaited.age_tick_count.saturating_add(1);
            self.has_caught_up &= awaited.age_tick_count <= STALLED_FOLLOWER_TICKS;
        }
        self.eligible_tick_count = self.count_better_candidates().map_or(0, |_| self.eligible_tick_count + 1);
        if !self.status.membership.has_elections {
            return;
        }
        if self.unresponsive_tick_count >= QUORUM_TIMEOUT_TICKS {
            self.step_down("no follower answers");
        }
        // A recovery that has timed out still runs to its end.
        if self.role == MemberRole::Opening && self.slow_recovery_tick_count > 0 {
            self.slow_recovery_tick_count = self.slow_recovery_tick_count.saturating_add(1);
        }
        // A slow leader is better than none.
        if self.is_leader() && has_quorum(self.list_followers().map(|peer| &peer.status)) {
            match (self.log_phase, self.stalled_tick_count) {
                (LogPhase::Recovering, tick_count) if tick_count >= self.compute_recovery_timeout() => {
                    self.slow_recovery_tick_count = tick_count;
                    self.step_down("its recovery takes too long");
                }
                (LogPhase::Syncing, SYNC_TIMEOUT_TICKS..) => self.step_down("a sync of its log has stalled"),
                (LogPhase::Preparing, PREPARATION_TIMEOUT_TICKS..) => self.step_down("its log cannot grow"),
                _ if self.overdue_tick_count >= Some(self.checkpoint_timeout_tick_count) => {
                    self.checkpoint_timeout_tick_count = self.checkpoint_timeout_tick_count.saturating_mul(2);
                    self.step_down("its checkpoint has stalled");
                }
                _ => {}
            }
        }
    }

    /// In ticks. Every member may have to rebuild its index, and with a fixed timeout none would ever serve.
    fn compute_recovery_timeout(&self) -> u32 {
        let tick_counts = self.list_followers().map(|peer| peer.slow_recovery_tick_count);
        tick_counts
            .fold(self.slow_recovery_tick_count, u32::max)
            .saturating_mul(2)
            .max(RECOVERY_TIMEOUT_TICKS)
    }

    fn list_followers(&self) -> impl Iterator<Item = &Heartbeat> + Clone {
        self.list_reachable_peers().filter(|peer| peer.role == MemberRole::Follower)
    }

    /// Returns `None` unless the pre-votes are a quorum, and no other election is in progress.
    fn count_better_candidates(&self) -> Option<u32> {
        let voters = self.list_reachable_peers().filter(|peer| {
            peer.grants_pre_vote && peer.status.membership.version <= self.status.membership.version
        });
        // The pre-vote of a member that has just elected another may still be on record.
        let has_later_claim = |peer: &Heartbeat| {
            peer.role == MemberRole::Candidate
                || (peer.role == MemberRole::Leader
                    && peer.status.promised_epoch > self.status.promised_epoch)
        };
        let is_eligible = self.grants_pre_vote()
            && !self.list_reachable_peers().any(has_later_claim)
            && has_quorum(voters.clone().map(|peer| &peer.status).chain([&self.status]));
        let own_rank = is_eligible.then(|| self.describe_member().compute_rank())?;
        // The successor's pre-vote may arrive after the third member's.
        let awaits_successor = self
            .successor_id
            .is_some_and(|id| id != self.status.id && !voters.clone().any(|peer| peer.is_successor));
        let better_count = voters.filter(|peer| peer.compute_rank() > own_rank).count() as u32;
        Some(better_count + u32::from(awaits_successor))
    }

    pub fn should_start_election(&self) -> bool {
        let penalty =
            if self.failed_election_count < MAX_FAILED_ELECTION_COUNT { 0 } else { MEMBER_COUNT as u32 };
        self.count_better_candidates().is_some_and(|better_count| {
            self.eligible_tick_count >= (better_count + penalty) * CANDIDATE_DELAY_TICKS
        })
    }

    /// Returns the latest promise that it knows of, if it has become a candidate.
    pub fn start_election(&mut self) -> Option<u64> {
        if !self.should_start_election() {
            return None;
        }
        (self.role, self.leader_id, self.successor_id) = (MemberRole::Candidate, None, None);
        self.election_count += 1;
        let statuses = self.list_reachable_peers().map(|peer| &peer.status).chain([&self.status]);
        statuses.map(|status| status.promised_epoch).max()
    }

    /// Takes effect at once, because the others wait for a candidate, whose disk may have stalled.
    pub fn abandon_election(&mut self) {
        (self.role, self.eligible_tick_count) = (MemberRole::Opening, 0);
        self.failed_election_count = self.failed_election_count.saturating_add(1);
    }

    fn set_status(&mut self, status: ReplicaStatus) {
        // The first heartbeat of a new leader or membership may follow the promise.
        if get_view(&status) != get_view(&self.status) {
            self.unresponsive_tick_count = 0;
        }
        self.peers.retain(|id, _| status.membership.contains_id(*id));
        // A mirror's stored admission does not hold in a group.
        let is_admitted = status.is_admitted && status.membership.has_elections;
        let has_recent_tip = self.recent_tip.as_ref().is_some_and(|recent| status.tip >= Some(recent.tip));
        self.has_caught_up = is_admitted && (self.has_caught_up || has_recent_tip || self.is_leader());
        self.status = ReplicaStatus { is_admitted, incarnations: Vec::new(), ..status };
    }

    /// Reports the directory of a follower, which a candidate that has failed is too.
    pub fn observe_follower(&mut self, status: ReplicaStatus) {
        self.role = MemberRole::Follower;
        self.set_status(status);
    }

    pub fn observe_checkpoint(&mut self, is_overdue: bool) {
        self.overdue_tick_count = is_overdue.then(|| self.overdue_tick_count.unwrap_or(0));
    }

    pub fn become_leader(&mut self, status: ReplicaStatus) {
        (self.role, self.leader_id, self.log_phase) = (MemberRole::Leader, None, LogPhase::Recovering);
        (self.unresponsive_tick_count, self.stalled_tick_count, self.overdue_tick_count) = (0, 0, None);
        self.set_status(status);
    }

    /// Reports the open log of a leader.
    pub fn observe_leader(&mut self, status: ReplicaStatus, log_phase: LogPhase) {
        if (log_phase, status.tip) != (self.log_phase, self.status.tip) {
            (self.log_phase, self.stalled_tick_count) = (log_phase, 0);
        }
        if self.is_leader() {
            self.reset_failure_counts();
        }
        self.set_status(status);
    }

    /// Does nothing unless this member leads.
    pub fn step_down(&mut self, reason: &'static str) {
        if self.is_leader() {
            (self.role, self.step_down_reason) = (MemberRole::Opening, reason);
            self.unresponsive_tick_count = ELECTION_TIMEOUT_TICKS;
        }
    }

    /// Whether the member with `id` would be the first candidate after a transfer to it. It needs a heartbeat
    /// of this leader, and observes its own promise, membership and admission up to a tick late.
    pub fn is_successor_ready(&self, id: u64) -> bool {
        self.list_followers().any(|Heartbeat { status, leader_id, .. }| {
            (status.id, *leader_id) == (id, Some(self.status.id))
                && status.is_admitted
                && get_view(status) == get_view(&self.status)
        })
    }

    pub fn transfer_leadership(&mut self, successor_id: u64) {
        self.successor_id = Some(successor_id);
        self.step_down("it transfers the leadership");
    }

    pub fn find_leader(&self) -> Option<LeaderHint> {
        let leaders = self.list_reachable_peers().filter(|peer| self.is_current_leader(peer));
        let status = leaders.map(|peer| &peer.status).max_by_key(|status| status.promised_epoch)?;
        let member = self.list_peers().find(|member| member.id == status.id)?;
        Some(LeaderHint { address: member.address.clone(), epoch: status.promised_epoch })
    }

    pub fn create_report(&self) -> MemberReport {
        MemberReport {
            role: self.role,
            store_id: self.status.store_id,
            is_admitted: self.status.is_admitted,
            has_caught_up: self.has_caught_up,
            promised_epoch: self.status.promised_epoch,
            last_sequence: self.status.tip.map_or(0, |tip| tip.sequence),
            leader: self.find_leader(),
            election_count: self.election_count,
        }
    }

    /// All members, as their heartbeats describe them.
    pub fn list_members(&self) -> Vec<MirrorSummary> {
        let own_heartbeat = self.describe_member();
        let heartbeats = self.list_reachable_peers().chain([&own_heartbeat]);
        let get_sequence = |heartbeat: &Heartbeat| heartbeat.status.tip.map_or(0, |tip| tip.sequence);
        let last_sequence = heartbeats.clone().map(get_sequence).max().unwrap_or(0);
        let describe = |member: &Member| {
            let heartbeat = heartbeats.clone().find(|heartbeat| heartbeat.status.id == member.id);
            MirrorSummary {
                address: member.address.clone(),
                phase: match heartbeat {
                    None => MirrorPhase::Unreachable,
                    Some(Heartbeat { role: MemberRole::Leader, .. }) => MirrorPhase::Leading,
                    Some(heartbeat) if heartbeat.has_caught_up => MirrorPhase::Counting,
                    Some(_) => MirrorPhase::CatchingUp,
                },
                lag_record_count: heartbeat.map_or(0, |heartbeat| last_sequence - get_sequence(heartbeat)),
                last_error: None,
            }
        };
        self.status.membership.members.iter().map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use xalog_log::{Location, SegmentId};

    use super::*;

    fn create_tip(sequence: u64) -> Option<LogTip> {
        let location = Location { segment: SegmentId::from_head_number(0), offset: sequence as u32 };
        Some(LogTip { incarnation: 1 << 32, last_batch: location, next_batch: location, sequence })
    }

    /// Member 0 leads. Each member's ID is its index.
    struct Group([Election; MEMBER_COUNT]);

    impl Group {
        fn new() -> Self {
            let members = (0..3).map(|id| Member { address: format!("member-{id}"), id }).collect();
            let membership =
                Membership { version: (1 << 32, 0), members, has_elections: true, ..Membership::default() };
            let mut group = Self([0, 1, 2].map(|id| {
                let mut election = Election::new();
                election.observe_follower(ReplicaStatus {
                    id,
                    promised_epoch: 1 << 32,
                    membership: membership.clone(),
                    is_admitted: true,
                    tip: create_tip(1),
                    ..ReplicaStatus::default()
                });
                election
            }));
            group.0[0].become_leader(group.0[0].status.clone());
            group.set_log_phase(0, LogPhase::Waiting);
            group
        }

        fn set_log_phase(&mut self, index: usize, log_phase: LogPhase) {
            self.0[index].observe_leader(self.0[index].status.clone(), log_phase);
        }

        /// Returns the first members that would start an election, if any does within `tick_count`.
        fn run_ticks(&mut self, tick_count: u32, can_call: impl Fn(usize, usize) -> bool) -> Vec<usize> {
            for _ in 0..tick_count {
                self.0.iter_mut().for_each(Election::advance_tick);
                for (sender, recipient) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
                    if can_call(sender, recipient) {
                        let heartbeat = self.0[sender].create_heartbeat();
                        self.0[recipient].receive_heartbeat(&heartbeat);
                        let reply = self.0[recipient].create_heartbeat();
                        self.0[sender].receive_reply(recipient as u64, Some(&reply));
                    }
                }
                let candidates: Vec<_> =
                    (0..3).filter(|index| self.0[*index].should_start_election()).collect();
                if !candidates.is_empty() {
                    return candidates;
                }
            }
            Vec::new()
        }
    }

    fn isolate_leader(sender: usize, recipient: usize) -> bool {
        sender != 0 && recipient != 0
    }

    #[test]
    fn only_the_follower_with_the_later_log_replaces_a_silent_leader() {
        let mut group = Group::new();
        group.0[1].status.tip = create_tip(2);
        assert!(group.run_ticks(100, |_, _| true).is_empty());
        assert!(group.run_ticks(ELECTION_TIMEOUT_TICKS - 1, isolate_leader).is_empty());
        assert_eq!(group.run_ticks(1, isolate_leader), [1]);
    }

    #[test]
    fn a_copy_of_the_leaders_directory_does_not_depose_it() {
        let mut group = Group::new();
        assert!(group.run_ticks(10, |_, _| true).is_empty());
        let mut copy = Election::new();
        copy.observe_follower(ReplicaStatus { process_id: Some(7), ..group.0[0].status.clone() });
        for follower in &mut group.0[1..] {
            follower.receive_heartbeat(&copy.create_heartbeat());
        }
        assert!(group.run_ticks(ELECTION_TIMEOUT_TICKS - 2, isolate_leader).is_empty());
    }

    /// Member 2 restarts, is admitted, and then follows a growing log with a lag of `lag_tick_count`.
    fn readmit_lagging_follower(lag_tick_count: u32) -> Group {
        let mut group = Group::new();
        for sequence in 100..200 {
            group.0[0].status.tip = create_tip(sequence);
            group.run_ticks(1, |_, _| true);
            let (tip, is_admitted) = (create_tip(sequence - u64::from(lag_tick_count)), sequence > 100);
            group.0[2].observe_follower(ReplicaStatus { tip, is_admitted, ..group.0[2].status.clone() });
        }
        group
    }

    #[test]
    fn an_admitted_follower_that_lags_votes_but_is_reported_as_catching_up() {
        for (lag_tick_count, expected_phase) in
            [(MAX_LAG_TICKS, MirrorPhase::Counting), (MAX_LAG_TICKS + 1, MirrorPhase::CatchingUp)]
        {
            let mut group = readmit_lagging_follower(lag_tick_count);
            assert_eq!(group.0[0].list_members()[2].phase, expected_phase);
            assert_eq!(group.0[2].create_report().has_caught_up, expected_phase == MirrorPhase::Counting);
            assert_eq!(group.run_ticks(ELECTION_TIMEOUT_TICKS, isolate_leader), [2]);
        }
    }

    #[test]
    fn a_follower_that_stops_confirming_is_no_longer_reported_as_caught_up() {
        let mut group = readmit_lagging_follower(MAX_LAG_TICKS);
        group.run_ticks(STALLED_FOLLOWER_TICKS - MAX_LAG_TICKS, |_, _| true);
        assert!(group.0[2].create_report().has_caught_up);
        group.run_ticks(2 * MAX_LAG_TICKS, |_, _| true);
        assert!(!group.0[2].create_report().has_caught_up);
        group.0[2]
            .observe_follower(ReplicaStatus { tip: group.0[0].status.tip, ..group.0[2].status.clone() });
        assert!(group.0[2].create_report().has_caught_up);
    }

    #[test]
    fn a_follower_with_a_bad_link_deposes_nobody() {
        let mut group = Group::new();
        assert!(group.run_ticks(1000, |sender, recipient| sender + recipient != 2).is_empty());
        assert!(group.0[0].is_leader());
    }

    #[test]
    fn an_isolated_leader_steps_down_and_a_restarted_follower_is_no_quorum() {
        let mut group = Group::new();
        group.0[2].status.is_admitted = false;
        assert!(group.run_ticks(QUORUM_TIMEOUT_TICKS, isolate_leader).is_empty());
        assert!(!group.0[0].is_leader());
        group.0[0].observe_follower(group.0[0].status.clone());
        assert_eq!(group.run_ticks(1, |_, _| true), [1]);
    }

    #[test]
    fn a_leader_with_a_stalled_sync_steps_down_only_if_the_followers_can_replace_it() {
        let mut group = Group::new();
        group.set_log_phase(0, LogPhase::Syncing);
        assert!(group.run_ticks(1000, |sender, recipient| sender != 2 && recipient != 2).is_empty());
        assert!(group.0[0].is_leader());
        assert_eq!(group.run_ticks(2, |_, _| true), [2]);
    }

    #[test]
    fn the_timeout_of_an_overdue_checkpoint_doubles() {
        let mut group = Group::new();
        for factor in [1, 2, 4] {
            group.0[0].become_leader(group.0[0].status.clone());
            group.set_log_phase(0, LogPhase::Waiting);
            // A checkpoint that is published in time starts the count again.
            for is_overdue in [true, false, true] {
                group.0[0].observe_checkpoint(is_overdue);
                assert!(group.run_ticks(factor * CHECKPOINT_TIMEOUT_TICKS - 1, |_, _| true).is_empty());
            }
            assert_eq!(group.run_ticks(2, |_, _| true), [2]);
        }
    }

    #[test]
    fn only_timeouts_extend_the_wait_for_a_candidate() {
        let mut group = Group::new();
        (0..5).for_each(|_| group.0[1].abandon_election());
        assert_eq!(group.0[1].get_vote_timeout(), VOTE_TIMEOUT);
        group.0[1].record_vote_timeout();
        assert_eq!(group.0[1].get_vote_timeout(), 2 * VOTE_TIMEOUT);
        group.run_ticks(1, |_, _| true);
        assert_eq!(group.0[1].get_vote_timeout(), VOTE_TIMEOUT);
    }

    #[test]
    fn a_transfer_starts_the_election_of_the_successor_without_a_timeout() {
        let mut group = Group::new();
        group.run_ticks(1, |_, _| true);
        group.0[0].transfer_leadership(1);
        assert_eq!(group.run_ticks(1, |_, _| true), [1]);
    }

    #[test]
    fn a_successor_is_ready_only_if_it_would_be_the_first_candidate() {
        for (has_heartbeat, has_membership, is_admitted) in
            [(true, true, true), (false, true, true), (true, false, true), (true, true, false)]
        {
            let mut group = Group::new();
            group.0[1].status.is_admitted = is_admitted;
            let status = group.0[1].status.clone();
            group.0[1].status.membership.version.0 -= u64::from(!has_membership);
            group.run_ticks(1, |sender, recipient| has_heartbeat || (sender, recipient) != (0, 1));
            let is_ready = group.0[0].is_successor_ready(1);
            assert_eq!(is_ready, has_heartbeat && has_membership && is_admitted);

            group.0[0].transfer_leadership(1);
            let heartbeat = group.0[0].create_heartbeat();
            group.0[1].receive_heartbeat(&heartbeat);
            group.0[1].observe_follower(status);
            group.0[0].observe_follower(group.0[0].status.clone());
            assert_eq!(group.run_ticks(100, |_, _| true) == [1], is_ready);
        }
    }

    #[test]
    fn the_other_members_wait_one_candidate_delay_for_a_late_successor() {
        let mut group = Group::new();
        group.run_ticks(1, |_, _| true);
        group.0[0].transfer_leadership(1);
        group.0[0].observe_follower(group.0[0].status.clone());
        let isolate_successor = |sender, recipient| sender != 1 && recipient != 1;
        assert!(group.run_ticks(CANDIDATE_DELAY_TICKS, isolate_successor).is_empty());
        assert_eq!(group.run_ticks(1, isolate_successor), [2]);
    }

    #[test]
    fn a_member_serves_although_every_recovery_exceeds_the_timeout() {
        for recovery_tick_count in [3, 5, 20].map(|factor| factor * RECOVERY_TIMEOUT_TICKS / 2) {
            let mut group = Group::new();
            group.0[0].become_leader(group.0[0].status.clone());
            let mut end_ticks = [Some(recovery_tick_count), None, None];
            let has_served = (0..3 * recovery_tick_count).any(|tick| {
                if let Some(&index) = group.run_ticks(1, |_, _| true).first() {
                    group.0.iter_mut().for_each(|member| member.status.promised_epoch += 1 << 32);
                    group.0[index].become_leader(group.0[index].status.clone());
                    end_ticks[index] = Some(tick + recovery_tick_count);
                }
                let Some(index) = end_ticks.iter().position(|end| *end == Some(tick)) else { return false };
                group.set_log_phase(index, LogPhase::Waiting);
                if !group.0[index].is_leader() {
                    group.0[index].observe_follower(group.0[index].status.clone());
                }
                group.0[index].is_leader()
            });
            assert!(has_served, "no member serves if a recovery takes {recovery_tick_count} ticks");
        }
    }

    #[test]
    fn an_outdated_pre_vote_does_not_make_the_old_leader_depose_its_successor() {
        let mut group = Group::new();
        group.run_ticks(1, |_, _| true);
        group.0[0].transfer_leadership(1);
        group.run_ticks(1, |_, _| true);
        group.0[1].become_leader(ReplicaStatus { promised_epoch: 2 << 32, ..group.0[1].status.clone() });
        group.0[0].observe_follower(group.0[0].status.clone());
        assert!(group.run_ticks(1, |sender, _| sender == 0).is_empty());
    }
}
