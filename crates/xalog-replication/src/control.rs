//! The control plane of one member: elections, recovery and membership changes.
//!
//! [`Machine::step`] has no I/O, clock or random source. Time is counted in ticks of the member's own thread, so a
//! member that was paused or starved does not take its own delay for the silence of another. No promise depends on them.
//!
//! `journal/control-plane.md` specifies the protocol, and the names in capitals are its rules.

mod changes;
mod commands;
mod degradation;
mod delays;
mod disk_probe;
mod election;
mod first_membership;
mod follower;
mod forced_removal;
mod leader;
mod leader_health;
mod membership;
mod messages;
mod peers;
mod process_identities;
mod quorum_wait;
mod report;
mod shutdown;
#[cfg(test)]
mod tests;
mod upgrade;

use std::{collections::BTreeMap, time::Duration};

use xalog_log::format::MIN_ACTIVE_FORMAT;

pub use self::{
    commands::{Command, CommandError},
    degradation::HealthReport,
    delays::{Delay, HealthSample},
    leader::{FollowerPlan, LeaderEligibility, Readiness, ReplicationPlan, Successor},
    leader_health::{LogPhase, TransferCause},
    membership::{MAX_VOTER_COUNT, Member, MemberKind, Membership, Version, VoterSet},
    messages::{DamageReport, Heartbeat, MemberRole, RecordId, StepDownReport, StoredState, Tip},
    report::{LeaderHint, MemberList, MemberPhase, MemberReport, MemberSummary, VotingRole},
};
use self::{
    degradation::HealthMonitor,
    disk_probe::DiskProbe,
    election::{Campaign, ElectionTimers},
    first_membership::PeerDirectories,
    follower::LagMonitor,
    forced_removal::ForcedRemoval,
    leader::Leadership,
    leader_health::LeaderTimeouts,
    messages::ProcessIdentity,
    peers::Peers,
};
use crate::tuning::{STALLED_FOLLOWER_TICKS, STORE_RETRY_TICKS, TICK_INTERVAL};

#[derive(Clone, Default)]
pub struct Config {
    /// Random for each start. A disk cannot be rolled back while this stays the same.
    pub process_id: u64,
    /// Empty if the other members could not connect to it.
    pub own_address: String,
    /// Those of `--peer`, until this process is recovered among several voters.
    pub peer_addresses: Vec<String>,
    pub leader_priority: u32,
    /// The newest format that the binary supports.
    pub max_format: u32,
}

impl Config {
    /// A sole voter takes its addresses from the flags, and so does a node of format 3, which did not store its own. They
    /// are stored with its next promise.
    fn apply_addresses(&self, StoredState { id, membership, .. }: &mut StoredState) {
        let is_sole_voter = membership.is_sole_voter(*id);
        let own = membership.members.iter_mut().find(|member| member.id == *id);
        let Some(own) = own.filter(|own| is_sole_voter || own.address.is_empty()) else { return };
        if !self.own_address.is_empty() {
            own.address.clone_from(&self.own_address);
        }
        for address in &self.peer_addresses {
            if membership.find_by_address(address).is_none() {
                // The leader replaces it with that of the directory which answers.
                let placeholder_id = Member::create_placeholder_id(
                    self.process_id.wrapping_add(membership.members.len() as u64),
                );
                let has_free_voter_slot = membership.count_future_voters() < MAX_VOTER_COUNT;
                let kind = if has_free_voter_slot { MemberKind::Joining } else { MemberKind::Learner };
                membership.members.push(Member::new(address, placeholder_id, kind));
            }
        }
    }
}

/// The log of a directory that no engine has open.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogReport {
    /// `None` if the log is missing or without a batch, or if damage hides its end.
    pub tip: Option<Tip>,
    /// Of a damaged log: the last record that its headers show as acknowledged.
    pub lost_record: Option<RecordId>,
    /// `DISCARD_VOTE`: the tip of the copy that this process has discarded to make room for a file transfer. A machine keeps
    /// it only if it was recovered then, and is recovered again once the transfer is installed, which reaches this tip.
    pub discarded_tip: Option<Tip>,
    pub damage: DamageReport,
    /// A new epoch must exceed it.
    pub epoch_floor: u64,
    /// `None` without a manifest.
    pub timeline_id: Option<u64>,
    /// 0 without a manifest.
    pub active_format: u32,
}

/// The open engine of a leader.
#[derive(Clone, Copy, Debug)]
pub struct EngineReport {
    pub synced_tip: Tip,
    pub sent_tip: Tip,
    /// By a write quorum, in the current sessions.
    pub confirmed_tip: Option<Tip>,
    /// Of the [`ReplicationPlan`] that was in force before `sent_tip` was read.
    pub plan_version: Version,
    pub log_phase: LogPhase,
    pub last_sync_latency: Duration,
    pub active_format: u32,
    pub is_checkpoint_overdue: bool,
    /// Its volume is full, and a successor would admit the values that it refuses.
    pub lacks_space: bool,
}

/// An observation's `serial_number` is that of [`Machine::get_serial_number`] before it began.
#[derive(Clone, Debug)]
pub enum Event {
    Tick,
    /// Precedes each tick.
    HealthObserved(HealthSample),
    /// Between ticks, while [`Machine::needs_probes`] holds, and for [`Machine::find_stop_blocker_since`].
    ProbeDue,
    /// Asks the idle voters for a write, for [`Machine::find_stop_blocker_after_probe`].
    DiskProbeRequested,
    /// The reply is [`Machine::create_heartbeat`] after the step.
    HeartbeatReceived(Heartbeat),
    /// Ends the call with the heartbeat of `serial_number`.
    HeartbeatAnswered {
        address: String,
        serial_number: u64,
        reply: Result<Heartbeat, String>,
        /// The host at `address` has refused the connection, so no process listens there.
        is_refused: bool,
        round_trip: Duration,
    },
    /// At the start, and after each leadership. `has_synced_tip` says that the log has lost nothing of the last one.
    FollowerOpened {
        stored: StoredState,
        log: LogReport,
        has_synced_tip: bool,
    },
    /// A sole voter has opened its engine without an election. See [`Machine::may_lead_alone`].
    EngineOpenedAlone {
        stored: StoredState,
        log: LogReport,
    },
    LogObserved {
        serial_number: u64,
        log: LogReport,
    },
    EngineObserved {
        serial_number: u64,
        engine: EngineReport,
    },
    FollowersObserved(Readiness),
    /// Ends [`Action::ProbeIndexVolume`].
    IndexVolumeProbed,
    /// A connection of this leader's session with a follower has failed.
    SessionFailed {
        follower_id: u64,
    },
    /// This member has won, but lacks the file descriptors or the memory to open its engine.
    ResourcesExhausted,
    /// A follower reads `log` after the write, so no earlier epoch can extend it.
    StateStored {
        stored: StoredState,
        log: Option<LogReport>,
    },
    /// The disk still has the previous state.
    StoreFailed(StoredState),
    /// `log` is `None` after a failure.
    AdoptionEnded {
        epoch: u64,
        log: Option<LogReport>,
    },
    /// The leader knows of a confirmation by this process that its log lacks.
    RecordsLost,
    StepDown {
        reason: &'static str,
    },
    /// The leader steps down in favor of a successor.
    LogDrained {
        cause: TransferCause,
        successor_id: u64,
    },
    Command(Command),
    /// The process exits once [`Machine::should_delay_shutdown`] is false.
    StopRequested,
    /// The process is about to exit.
    Stopping,
}

/// At most one of `StoreState`, `AdoptLog` and `OpenEngine` is in progress.
#[derive(Clone, Debug)]
pub enum Action {
    SendHeartbeat {
        address: String,
        heartbeat: Box<Heartbeat>,
    },
    StoreState(StoredState),
    /// Copies the log that ends at `tip` from one of `sources`, unless the leadership of `epoch` ends first.
    AdoptLog {
        epoch: u64,
        tip: Tip,
        sources: Vec<String>,
    },
    /// Closes the follower. The engine stays open while [`Machine::is_leader`] holds.
    OpenEngine,
    /// Replaces the previous plan of this leadership.
    Replicate(ReplicationPlan),
    /// Drains the log, and then reports [`Event::LogDrained`].
    TransferLeadership {
        address: Option<String>,
        cause: TransferCause,
    },
    /// Writes to `index/`, if that has a volume of its own.
    ProbeIndexVolume,
    /// The answer to [`Event::Command`], which has succeeded otherwise.
    RejectCommand(CommandError),
}

enum Phase {
    /// The directory is not open, so the member neither votes nor confirms.
    Closed,
    Follower,
    Candidate(Campaign),
    /// It has won, and adopts the latest log and renews the membership's version.
    Elected,
    Leader(Box<Leadership>),
}

pub struct Machine {
    config: Config,
    phase: Phase,
    forced_removal: Option<ForcedRemoval>,
    stored: StoredState,
    /// Being written. Nobody learns of it until it is stored.
    pending_state: Option<StoredState>,
    /// Until the next attempt after a failed write.
    store_delay_tick_count: u32,
    log: LogReport,
    /// An observation that began earlier is older than `log`.
    log_serial_number: u64,
    /// In the last broadcast. If each member ranked itself by a later tip, each would take itself for the best candidate.
    announced_tip: Option<Tip>,
    /// `VOLATILE_RECOVERY`: this process is known to lack no promise or confirmation of its predecessors.
    is_recovered: bool,
    /// The latest for each member ID.
    process_identities: BTreeMap<u64, ProcessIdentity>,
    /// It has given up its recovered state for good.
    is_stopping: bool,
    /// See [`Heartbeat::is_stop_requested`].
    is_stop_requested: bool,
    /// At the last call of a leader, it lagged or was in [`Heartbeat::unready_ids`]. It does not change during an election,
    /// so that all members compute the same ranks.
    is_unready: bool,
    /// No follower of its last leadership was ready, and no leader has called it since. It may be the cause, so it ranks
    /// like them.
    lacks_ready_follower: bool,
    /// [`Readiness::full_ids`] of this member's leadership, or of the last leader that has called it.
    full_ids: Vec<u64>,
    peer_directories: PeerDirectories,
    /// Counts the steps, and so orders heartbeats and observations.
    serial_number: u64,
    peers: Peers,
    timers: ElectionTimers,
    lag: LagMonitor,
    disk_probe: DiskProbe,
    leader_timeouts: LeaderTimeouts,
    health: HealthMonitor,
    last_step_down: Option<StepDownReport>,
    /// Of the current step.
    actions: Vec<Action>,
    needs_broadcast: bool,
}

impl Machine {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            phase: Phase::Closed,
            forced_removal: None,
            stored: StoredState::default(),
            pending_state: None,
            store_delay_tick_count: 0,
            log: LogReport::default(),
            log_serial_number: 0,
            announced_tip: None,
            is_recovered: false,
            process_identities: BTreeMap::new(),
            is_stopping: false,
            is_stop_requested: false,
            is_unready: false,
            lacks_ready_follower: false,
            full_ids: Vec::new(),
            peer_directories: PeerDirectories::default(),
            serial_number: 0,
            peers: Peers::default(),
            timers: ElectionTimers::default(),
            lag: LagMonitor::default(),
            disk_probe: DiskProbe::default(),
            leader_timeouts: LeaderTimeouts::default(),
            health: HealthMonitor::default(),
            last_step_down: None,
            actions: Vec::new(),
            needs_broadcast: false,
        }
    }

    pub fn step(&mut self, event: Event) -> Vec<Action> {
        self.serial_number += 1;
        let urgent_state = self.get_urgent_state();
        self.apply_event(event);
        // Until then, the disk may be old, and lead back to a time with one voter.
        if self.is_recovered && self.stored.membership.has_several_voters() {
            self.config.peer_addresses.clear();
        }
        match self.phase {
            Phase::Follower => self.campaign_if_due(),
            Phase::Leader(_) => self.lead_group(),
            _ => self.finish_forced_removal(),
        }
        self.count_votes();
        if std::mem::take(&mut self.needs_broadcast) || urgent_state != self.get_urgent_state() {
            self.broadcast_heartbeat();
        }
        std::mem::take(&mut self.actions)
    }

    fn apply_event(&mut self, event: Event) {
        match event {
            Event::Tick => self.advance_tick(),
            Event::HealthObserved(sample) => {
                // No tick counts a pause of this process.
                let silence = sample.tick_lateness + TICK_INTERVAL * self.timers.leaderless_tick_count;
                if matches!(self.phase, Phase::Follower) && silence > TICK_INTERVAL * STALLED_FOLLOWER_TICKS {
                    self.lag.record_interruption();
                }
                self.observe_health(sample)
            }
            Event::ProbeDue => self.send_probes(),
            Event::DiskProbeRequested => self.request_disk_probe(),
            Event::IndexVolumeProbed => self.disk_probe.finish_index_probe(),
            Event::HeartbeatReceived(heartbeat) => {
                self.record_peer_call(&heartbeat);
                if let Some(latest) = self.peers.record_request(heartbeat, &self.stored.membership) {
                    self.obey_heartbeat(&latest);
                    self.record_leader_call(&latest);
                    self.probe_disk_if_requested(&latest);
                }
            }
            Event::HeartbeatAnswered { address, serial_number, reply, is_refused, round_trip } => {
                self.health.delays.record_round_trip(&address, round_trip, reply.is_ok());
                // A process that is starting, or whose binary lacks the store's format, counts as silent.
                let (format, has_host_answered) = (self.get_required_format(), is_refused || reply.is_ok());
                let reply = reply.and_then(|peer| peer.find_format_blocker(format).map_or(Ok(peer), Err));
                if let Some(latest) =
                    self.peers.record_reply(&address, serial_number, reply, has_host_answered)
                {
                    self.record_peer_reply(&address, &latest);
                    self.obey_heartbeat(&latest);
                }
            }
            Event::FollowerOpened { stored, log, has_synced_tip } => {
                self.stay_recovered_if(has_synced_tip);
                self.open_directory(Phase::Follower, stored, log);
            }
            Event::EngineOpenedAlone { stored, log } => {
                self.is_recovered = true;
                self.open_directory(Phase::Leader(Box::default()), stored, log);
                self.claim_process(self.stored.id, self.config.process_id, self.stored.promised_epoch);
            }
            Event::LogObserved { serial_number, log } if serial_number >= self.log_serial_number => {
                self.set_log(log)
            }
            Event::EngineObserved { serial_number, engine } => self.observe_engine(serial_number, engine),
            Event::FollowersObserved(readiness) => self.set_readiness(readiness),
            Event::SessionFailed { follower_id } => self.record_session_failure(follower_id),
            Event::ResourcesExhausted => self.step_down_and_abstain("it lacks file descriptors or memory"),
            Event::StateStored { stored, log } if self.pending_state.as_ref() == Some(&stored) => {
                self.disk_probe.idle_tick_count = 0;
                self.set_stored_state(stored);
                log.into_iter().for_each(|log| self.set_log(log));
                self.forced_removal.take_if(|removal| removal.new_id == self.stored.id);
                if matches!(self.phase, Phase::Elected) && self.forced_removal.is_none() {
                    self.phase = Phase::Leader(Box::default());
                    self.actions.push(Action::OpenEngine);
                }
            }
            Event::StoreFailed(state) if self.pending_state.as_ref() == Some(&state) => {
                (self.pending_state, self.store_delay_tick_count) = (None, STORE_RETRY_TICKS);
                self.abandon_election();
            }
            Event::AdoptionEnded { epoch, log } => self.finish_adoption(epoch, log),
            Event::RecordsLost => self.stay_recovered_if(self.is_leader()),
            Event::StepDown { reason } => self.step_down(reason),
            Event::LogDrained { cause, successor_id } => self.finish_transfer(cause, successor_id),
            Event::Command(command) => {
                let error = self.run_command(command).err();
                self.actions.extend(error.map(Action::RejectCommand));
            }
            Event::StopRequested => (self.is_stop_requested, self.needs_broadcast) = (true, true),
            Event::Stopping => self.revoke_own_recovery(),
            Event::LogObserved { .. } | Event::StateStored { .. } | Event::StoreFailed(_) => {}
        }
    }

    fn advance_tick(&mut self) {
        self.needs_broadcast = true;
        self.store_delay_tick_count = self.store_delay_tick_count.saturating_sub(1);
        self.peers.advance_tick();
        self.disk_probe.advance_tick(self.log.tip);
        self.lag.advance_tick(self.log.tip, self.timers.leader_id.is_some());
        self.advance_election_timers();
        self.check_leader_health();
        self.check_quorum_wait();
    }

    fn open_directory(&mut self, phase: Phase, mut stored: StoredState, log: LogReport) {
        self.phase = phase;
        self.config.apply_addresses(&mut stored);
        self.set_stored_state(stored);
        self.set_log(log);
    }

    fn set_stored_state(&mut self, stored: StoredState) {
        // The first heartbeat of a new leader may follow the promise.
        if stored.promised_epoch != self.stored.promised_epoch {
            self.timers.leaderless_tick_count = 0;
        }
        self.stay_recovered_if(stored.membership.contains_id(stored.id));
        self.process_identities.retain(|id, _| stored.membership.contains_id(*id));
        (self.stored, self.pending_state) = (stored, None);
    }

    fn stay_recovered_if(&mut self, condition: bool) {
        self.is_recovered &= condition;
        self.log.discarded_tip.take_if(|_| !condition);
    }

    fn set_log(&mut self, log: LogReport) {
        let was_recovered = self.is_recovered || self.log.discarded_tip.is_some();
        (self.log, self.log_serial_number, self.timers.unobserved_tick_count) = (log, self.serial_number, 0);
        self.is_recovered = log.tip.is_some();
        self.stay_recovered_if(was_recovered);
        self.lag.observe_tip(log.tip, self.is_recovered);
    }

    fn can_store_state(&self) -> bool {
        self.pending_state.is_none() && self.store_delay_tick_count == 0
    }

    fn store_state(&mut self, state: StoredState) {
        self.actions.push(Action::StoreState(state.clone()));
        assert!(self.pending_state.replace(state).is_none(), "a write of the state is in progress");
    }

    /// A change of this value is sent without waiting for the next tick.
    fn get_urgent_state(&self) -> impl Eq + use<> {
        (self.get_role(), self.stored.get_view(), self.is_recovered, self.grants_pre_vote(), self.is_stopping)
    }

    /// A directory that is no longer a member still asks the members for their leader.
    fn broadcast_heartbeat(&mut self) {
        let addresses = self
            .list_other_members()
            .map(|member| &member.address)
            .chain(self.list_awaited_peers())
            .chain(self.list_discovery_addresses())
            .cloned()
            .collect();
        self.peers.set_addresses(&addresses);
        self.announced_tip = self.log.tip;
        for address in addresses {
            self.actions.push(Action::SendHeartbeat { address, heartbeat: self.create_heartbeat().into() });
        }
    }

    fn send_probes(&mut self) {
        let members = self.list_other_members().filter(|member| self.peers.find_responsive(member).is_some());
        for address in Vec::from_iter(members.map(|member| member.address.clone())) {
            self.actions.push(Action::SendHeartbeat { address, heartbeat: self.create_heartbeat().into() });
        }
    }

    pub fn create_heartbeat(&self) -> Heartbeat {
        let silent_members =
            self.list_other_members().filter(|member| self.peers.find_responsive(member).is_none());
        Heartbeat {
            confirmed_record: None,
            stored: self.stored.clone(),
            process_id: self.config.process_id,
            own_address: self.config.own_address.clone(),
            serial_number: self.serial_number,
            role: self.get_role().into(),
            is_recovered: self.is_recovered,
            tip: self.log.tip,
            lost_record: self.log.lost_record,
            discarded_tip: self.log.discarded_tip,
            damage: self.get_own_damage(),
            timeline_id: self.log.timeline_id,
            grants_pre_vote: self.grants_pre_vote(),
            requests_votes: matches!(self.phase, Phase::Candidate(_)) && self.pending_state.is_none(),
            recovery_grants: self.list_recovery_grants(),
            process_identities: self.process_identities.values().copied().collect(),
            is_stop_requested: Some(self.is_stop_requested),
            is_log_stalled: Some(
                matches!(self.phase, Phase::Follower)
                    && self.timers.unobserved_tick_count > STALLED_FOLLOWER_TICKS,
            ),
            requests_disk_probe: self.disk_probe.request_tick_count > 0,
            has_recent_write: Some(self.disk_probe.has_recent_write()),
            unready_ids: self.get_unready_ids().into(),
            full_ids: self.full_ids.clone(),
            is_unready: self.is_unready || self.lacks_ready_follower,
            peer_directories: self.get_peer_directories().cloned(),
            has_caught_up: self.has_caught_up(),
            silent_ids: silent_members.map(|member| member.id).collect(),
            leader_id: self.timers.leader_id,
            successor_id: self.timers.successor_id,
            leader_priority: self.get_announced_priority(),
            health: self.health.report,
            last_step_down: self.last_step_down.clone(),
            slow_recovery_tick_count: self.leader_timeouts.slow_recovery_tick_count,
            min_format: MIN_ACTIVE_FORMAT,
            max_format: self.config.max_format,
            active_format: self.log.active_format,
        }
    }

    /// Whether the directory that answers at `address` is not the listed one, so that the name may be outdated.
    pub fn has_unexpected_directory(&self, address: &str) -> bool {
        let listed_id = self.stored.membership.find_by_address(address).map(|member| member.id);
        self.peers.find_responsive_at(address).is_some_and(|peer| Some(peer.stored.id) != listed_id)
    }

    pub fn get_serial_number(&self) -> u64 {
        self.serial_number
    }

    pub fn get_role(&self) -> MemberRole {
        match self.phase {
            Phase::Closed => MemberRole::Opening,
            Phase::Follower => MemberRole::Follower,
            Phase::Candidate(_) => MemberRole::Candidate,
            Phase::Elected | Phase::Leader(_) => MemberRole::Leader,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.get_role() == MemberRole::Leader
    }

    pub fn leads_epoch(&self, epoch: u64) -> bool {
        self.is_leader() && self.stored.promised_epoch == epoch
    }

    pub fn get_step_down_reason(&self) -> &str {
        self.last_step_down.as_ref().map_or("", |step_down| &step_down.reason)
    }

    fn has_caught_up(&self) -> bool {
        self.is_recovered && (self.lag.is_current || self.is_leader())
    }

    fn list_other_members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.stored.membership.members.iter().filter(|member| member.id != self.stored.id)
    }

    /// `SOLE_VOTER_PEERS`: the addresses from which this member must hear, because it is or becomes the sole voter.
    fn list_awaited_peers(&self) -> &[String] {
        if self.stored.membership.voters.ids == [self.stored.id] { &self.config.peer_addresses } else { &[] }
    }

    /// The latest heartbeats of the other members that answer.
    fn list_responsive_peers(&self) -> impl Iterator<Item = &Heartbeat> + Clone {
        self.list_other_members().filter_map(|member| self.peers.find_responsive(member))
    }

    fn list_followers(&self) -> impl Iterator<Item = &Heartbeat> + Clone {
        self.list_responsive_peers().filter(|peer| peer.role() == MemberRole::Follower)
    }

    fn find_responsive_peer(&self, id: u64) -> Option<&Heartbeat> {
        self.list_responsive_peers().find(|peer| peer.stored.id == id)
    }
}
