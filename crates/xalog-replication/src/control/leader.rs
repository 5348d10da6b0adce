//! The leader's recovery of members, and what it tells the data plane.

use std::collections::BTreeMap;

use super::{
    Action, EngineReport, HealthReport, Heartbeat, Machine, Member, MemberKind, MemberRole, Membership,
    Phase, StepDownReport, Tip, TransferCause, Version, messages::RecoveryGrant, quorum_wait::QuorumWait,
};
use crate::tuning::{ABSTENTION_TICKS, ELECTION_TIMEOUT_TICKS};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowerPlan {
    pub id: u64,
    /// The only process that may be sent batches and files. It has stored a membership of this epoch.
    pub process_id: Option<u64>,
    /// `APPEND_RECOVERY` and `READ_RECOVERY`: that process is a recovered voter.
    pub is_counting: bool,
}

/// To whom a leader sends its log, and whose confirmations make a record durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicationPlan {
    pub leader_id: u64,
    pub membership: Membership,
    /// `SOLE_VOTER_PEERS`
    pub needs_second_voter: bool,
    /// Catch-ups then take less of the leader's resources.
    pub is_leader_slow: bool,
    /// Every other member, by address.
    pub followers: BTreeMap<String, FollowerPlan>,
}

impl ReplicationPlan {
    /// Whether the leader and the followers for which `has_confirmed` holds are a write quorum.
    pub fn is_write_quorum(&self, has_confirmed: impl Fn(u64) -> bool) -> bool {
        !self.needs_second_voter
            && self.membership.is_write_quorum(|id| id == self.leader_id || has_confirmed(id))
    }

    pub fn can_spare_leader(&self) -> bool {
        self.membership.can_spare(self.leader_id)
    }

    pub fn needs_followers(&self) -> bool {
        !self.is_write_quorum(|_| false)
    }
}

/// What a leader's data plane knows of the members' ability to serve.
#[derive(Clone, Debug, Default)]
pub struct Readiness {
    /// The followers that lack the index or the space to lead. Their priority counts as 0.
    pub unready_ids: Vec<u64>,
    /// The members that are known to lack the space for new values, which may include the leader.
    pub full_ids: Vec<u64>,
}

/// How a voter would serve as the leader, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeaderEligibility {
    RefusesValues,
    /// It would first have to fetch batches, or to rebuild its index.
    Delayed,
    Ready,
}

impl LeaderEligibility {
    pub(super) fn new(is_unready: bool, lacks_space: bool) -> Self {
        match (is_unready, lacks_space) {
            (_, true) => Self::RefusesValues,
            (true, false) => Self::Delayed,
            (false, false) => Self::Ready,
        }
    }
}

/// A voter that would be the first candidate after a transfer to it.
#[derive(Clone, Debug)]
pub struct Successor {
    pub address: String,
    pub id: u64,
    pub leader_priority: u32,
    pub has_caught_up: bool,
    pub eligibility: LeaderEligibility,
    pub health: HealthReport,
}

impl Successor {
    pub fn get_preference(&self) -> impl Ord + use<> {
        (self.eligibility, !self.health.is_slow, self.leader_priority)
    }
}

struct VoterRecovery {
    /// Of the step in which the process first showed this leader's view.
    serial_number: u64,
    /// Set once the witnesses have answered.
    required_tip: Option<Tip>,
}

#[derive(Default)]
pub(super) struct Leadership {
    /// The latest observation, with its serial number. `None` until the engine is open.
    pub engine: Option<(u64, EngineReport)>,
    plan: Option<ReplicationPlan>,
    /// The version to which the next two fields belong.
    version: Version,
    /// By process ID.
    recoveries: BTreeMap<u64, VoterRecovery>,
    /// `RETAINED_LOG`: whatever the old voters alone have confirmed is within this tip.
    pub retained_tip: Option<Tip>,
    /// See [`Machine::get_agreed_format`].
    pub agreed_format: u32,
    unready_ids: Vec<u64>,
    pub quorum_wait: QuorumWait,
}

impl Machine {
    pub(super) fn get_unready_ids(&self) -> &[u64] {
        if let Phase::Leader(leadership) = &self.phase { &leadership.unready_ids } else { &[] }
    }

    pub(super) fn set_readiness(&mut self, Readiness { unready_ids, full_ids }: Readiness) {
        if let Phase::Leader(leadership) = &mut self.phase {
            let mut voter_ids = self.stored.membership.voters.ids.iter();
            self.lacks_ready_follower = voter_ids.all(|id| *id == self.stored.id || unready_ids.contains(id));
            (leadership.unready_ids, self.full_ids, self.is_unready) = (unready_ids, full_ids, false);
        }
    }

    pub(super) fn lead_group(&mut self) {
        let (plan, version) = (self.create_plan(), self.stored.membership.version);
        let Phase::Leader(leadership) = &mut self.phase else { return };
        if leadership.plan.as_ref() != Some(&plan) {
            self.actions.push(Action::Replicate(leadership.plan.insert(plan).clone()));
        }
        if leadership.version != version {
            (leadership.version, leadership.recoveries, leadership.retained_tip) =
                (version, BTreeMap::new(), None);
        }
        let Some((serial_number, engine)) = leadership.engine else { return };
        if engine.plan_version == version {
            leadership.retained_tip.get_or_insert(engine.sent_tip);
        }
        let recoveries = std::mem::take(&mut leadership.recoveries);
        self.advance_recoveries(recoveries, serial_number, engine.sent_tip);
        self.advance_upgrade();
        self.change_membership();
    }

    pub(super) fn create_plan(&self) -> ReplicationPlan {
        let (epoch, membership) = (self.stored.promised_epoch, &self.stored.membership);
        let plan_follower = |member: &Member| {
            let follows = |peer: &&Heartbeat| {
                [peer.stored.promised_epoch, peer.stored.membership.version.epoch] == [epoch; 2]
            };
            // `FORMAT_FENCE`
            let supports_format = |peer: &&Heartbeat| peer.max_format >= self.get_required_format();
            let peer = self.peers.find_latest(member).filter(follows).filter(supports_format);
            // A sole voter's old image must find a later version on whoever has confirmed a record.
            let is_counting = membership.is_voter(member.id)
                && peer.is_some_and(|peer| peer.is_recovered && peer.stored.membership.is_voter(member.id));
            (
                member.address.clone(),
                FollowerPlan { id: member.id, process_id: peer.map(|peer| peer.process_id), is_counting },
            )
        };
        ReplicationPlan {
            leader_id: self.stored.id,
            membership: membership.clone(),
            needs_second_voter: self.needs_second_voter(),
            is_leader_slow: self.health.report.is_slow,
            followers: self.list_other_members().map(plan_follower).collect(),
        }
    }

    /// A sole voter lists every address of `--peer` when it starts, so one that is not listed has been removed since.
    pub(super) fn needs_second_voter(&self) -> bool {
        let find_kind = |address| self.stored.membership.find_by_address(address).map(Member::kind);
        !self.stored.membership.has_several_voters()
            && self
                .config
                .peer_addresses
                .iter()
                .any(|address| find_kind(address).is_some_and(|kind| kind != MemberKind::Learner))
    }

    pub(super) fn has_own_view(&self, peer: &Heartbeat) -> bool {
        peer.stored.get_view() == self.stored.get_view()
    }

    /// `RECOVERY_WITNESS`: the member with `subject_id` may have voted for a successor and lost that promise before
    /// the step with `serial_number`. One of the witnesses would know.
    ///
    /// `WITNESS_PROMISE`: a witness shows only that it knows no successor, so one whose disk has stalled in an earlier
    /// epoch counts. It keeps the claim for the subject only if its own membership lists that.
    fn has_witnesses(&self, subject_id: u64, serial_number: u64) -> bool {
        let membership = &self.stored.membership;
        let find_answer = |id| {
            membership.find_by_id(id).and_then(|member| self.peers.find_later_than(member, serial_number))
        };
        let can_witness = |peer: &Heartbeat| {
            self.can_be_followed_by(peer) && peer.stored.membership.contains_id(subject_id)
        };
        let is_witness =
            |id| id == self.stored.id || (id != subject_id && find_answer(id).is_some_and(can_witness));
        // `SINGLE_PROCESS`: after the subject's answer, no other process can answer a heartbeat that lacks the claim.
        find_answer(subject_id).is_some_and(|peer| self.has_own_view(peer))
            && membership.is_blocking_quorum(is_witness)
    }

    fn needs_recovery(&self, peer: &Heartbeat) -> bool {
        !peer.is_recovered && self.has_own_view(peer)
    }

    /// `sent_tip` was read after the step with `tip_serial_number`.
    fn advance_recoveries(
        &mut self,
        mut previous: BTreeMap<u64, VoterRecovery>,
        tip_serial_number: u64,
        sent_tip: Tip,
    ) {
        let (mut recoveries, mut has_news) = (BTreeMap::new(), false);
        // The witnesses must answer a heartbeat that has the claim.
        for process_id in self.claim_followers() {
            previous.remove(&process_id);
        }
        let peers = self.list_other_members().filter_map(|member| self.peers.find_latest(member));
        for peer in peers.filter(|peer| self.needs_recovery(peer) && self.is_process_claimed(peer)) {
            let mut recovery = previous.remove(&peer.process_id).unwrap_or_else(|| {
                has_news = true;
                VoterRecovery { serial_number: self.serial_number, required_tip: None }
            });
            // The tip then covers every batch that an earlier process can have confirmed.
            if recovery.required_tip.is_none()
                && tip_serial_number >= recovery.serial_number
                && self.has_witnesses(peer.stored.id, recovery.serial_number)
            {
                (recovery.required_tip, has_news) = (Some(sent_tip), true);
            }
            recoveries.insert(peer.process_id, recovery);
        }
        self.needs_broadcast |= has_news;
        if let Phase::Leader(leadership) = &mut self.phase {
            leadership.recoveries = recoveries;
        }
    }

    pub(super) fn list_recovery_grants(&self) -> Vec<RecoveryGrant> {
        let Phase::Leader(leadership) = &self.phase else { return Vec::new() };
        let recoveries = leadership.recoveries.iter();
        recoveries
            .filter_map(|(&process_id, recovery)| {
                Some(RecoveryGrant { process_id, tip: recovery.required_tip? })
            })
            .collect()
    }

    pub(super) fn observe_engine(&mut self, serial_number: u64, engine: EngineReport) {
        let Phase::Leader(leadership) = &mut self.phase else { return };
        if engine.synced_tip.epoch != self.stored.promised_epoch {
            return;
        }
        let previous = leadership.engine.replace((serial_number, engine));
        self.leader_timeouts.observe_engine(previous.map(|(_, previous)| previous), engine);
        (self.log.tip, self.is_recovered, self.lag.is_current) = (Some(engine.synced_tip), true, true);
        self.log.active_format = engine.active_format;
        self.reset_failure_counts();
    }

    /// Does nothing unless this member leads.
    pub(super) fn step_down(&mut self, reason: &str) {
        match self.phase {
            Phase::Elected => self.abandon_election(),
            Phase::Leader(_) => self.phase = Phase::Closed,
            _ => return,
        }
        self.last_step_down =
            Some(StepDownReport { epoch: self.stored.promised_epoch, reason: reason.into() });
        (self.timers.successor_id, self.timers.leaderless_tick_count) = (None, ELECTION_TIMEOUT_TICKS);
    }

    /// Lets the others elect a leader without this member, whose log they would otherwise prefer or have to adopt.
    pub(super) fn step_down_and_abstain(&mut self, reason: &str) {
        if self.is_leader() {
            self.step_down(reason);
            self.timers.abstention_tick_count = ABSTENTION_TICKS;
            self.health.suspend_priority();
        }
    }

    pub(super) fn finish_transfer(&mut self, cause: TransferCause, successor_id: u64) {
        if self.is_leader() {
            self.step_down(&cause.to_string());
            self.timers.successor_id = Some(successor_id);
            self.leader_timeouts.record_transfer();
            self.health.record_transfer(cause);
        }
    }

    pub(super) fn list_current_successors(&self) -> impl Iterator<Item = Successor> {
        self.list_successors().into_iter().filter(|successor| successor.has_caught_up)
    }

    pub fn list_successors(&self) -> Vec<Successor> {
        let describe_successor = |member: &Member| {
            let peer = self.peers.find_responsive(member)?;
            let is_ready = member.kind() == MemberKind::Voter
                && self.stored.membership.is_stable_voter(member.id)
                && (peer.role(), peer.leader_id) == (MemberRole::Follower, Some(self.stored.id))
                && peer.is_recovered
                && self.has_own_view(peer);
            let Heartbeat { leader_priority, has_caught_up, health, .. } = *peer;
            let is_unready = self.get_unready_ids().contains(&member.id);
            is_ready.then(|| Successor {
                address: member.address.clone(),
                id: member.id,
                leader_priority: if is_unready { 0 } else { leader_priority },
                has_caught_up,
                eligibility: LeaderEligibility::new(is_unready, self.full_ids.contains(&member.id)),
                health,
            })
        };
        self.list_other_members().filter_map(describe_successor).collect()
    }
}
