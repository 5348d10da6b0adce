//! What a member shows to clients and operators.

use prost::{Enumeration, Message};
use xalog_log::StoreId;

use super::{
    DamageReport, HealthReport, Heartbeat, Machine, Member, MemberKind, MemberRole, Membership,
    StepDownReport, Version, first_membership::PEER_BLOCKER,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderHint {
    pub address: String,
    pub epoch: u64,
}

#[derive(Clone, Debug)]
pub struct MemberReport {
    pub role: MemberRole,
    /// `None` while its directory is empty or not open yet.
    pub store_id: Option<StoreId>,
    pub is_recovered: bool,
    /// Its log keeps up, and it votes unless it is meant to be a learner.
    pub has_caught_up: bool,
    pub promised_epoch: u64,
    /// Of its last synced record.
    pub last_sequence: u64,
    /// Another member.
    pub leader: Option<LeaderHint>,
    /// The elections that this process has started.
    pub election_count: u64,
    pub voter_count: usize,
    /// Those that await a repair, while it follows.
    pub damaged_segment_count: u32,
    /// 0 while its directory is empty or not open yet.
    pub active_format: u32,
    pub max_format: u32,
    pub health: HealthReport,
    /// The leaderships that this process has given up because it was slow, and because its clients could not reach it.
    pub slow_transfer_count: u64,
    pub unreachable_transfer_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum MemberPhase {
    Unreachable = 0,
    CatchingUp = 1,
    /// A learner that keeps up.
    Following = 2,
    /// A voter that keeps up, and whose confirmations count.
    Counting = 3,
    Leading = 4,
}

impl MemberPhase {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::CatchingUp => "catching_up",
            Self::Following => "following",
            Self::Counting => "counting",
            Self::Leading => "leading",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum VotingRole {
    Voter = 0,
    Demoted = 1,
    Joining = 2,
    Learner = 3,
    Leaving = 4,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct MemberSummary {
    #[prost(string, tag = 1)]
    pub address: String,
    #[prost(enumeration = "VotingRole", tag = 2)]
    pub role: i32,
    #[prost(enumeration = "MemberPhase", tag = 3)]
    pub phase: i32,
    #[prost(uint64, tag = 4)]
    pub lag_record_count: u64,
    #[prost(string, optional, tag = 5)]
    pub last_error: Option<String>,
    /// Of its log. `None` if it does not answer, or is empty.
    #[prost(uint32, optional, tag = 10)]
    pub active_format: Option<u32>,
    /// Of its binary. `None` if it does not answer.
    #[prost(uint32, optional, tag = 11)]
    pub max_format: Option<u32>,
    /// `None` if it does not answer.
    #[prost(message, optional, tag = 20)]
    pub health: Option<HealthReport>,
    #[prost(message, optional, tag = 21)]
    pub last_step_down: Option<StepDownReport>,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct MemberList {
    /// Empty while the directory is not open, or has not joined a group.
    #[prost(message, repeated, tag = 1)]
    pub members: Vec<MemberSummary>,
    /// Any other member may be cut off from healthy ones.
    #[prost(bool, tag = 2)]
    pub is_from_leader: bool,
    /// Empty if the directory has no store yet, and from release 0.3.0.
    #[prost(bytes = "vec", tag = 3)]
    pub store_id: Vec<u8>,
    /// Whether a write quorum has stored this membership, so that every later leader has it. `None` from release 0.3.0.
    #[prost(bool, optional, tag = 4)]
    pub is_on_quorum: Option<bool>,
    /// Of the membership. `None` from release 0.3.0.
    #[prost(message, optional, tag = 5)]
    pub version: Option<Version>,
}

impl MemberList {
    /// Whether this membership precedes that with `version`, as that of a leader which was replaced unnoticed does.
    pub fn is_older_than(&self, version: Option<Version>) -> bool {
        self.version.is_some() && self.version < version
    }

    pub fn contains_address(&self, address: &str) -> bool {
        self.members.iter().any(|member| member.address == address)
    }

    /// `None` if nothing shows whether both are of one store.
    pub fn has_same_store(&self, other: &Self) -> Option<bool> {
        if !self.store_id.is_empty() && !other.store_id.is_empty() {
            return Some(self.store_id == other.store_id);
        }
        self.members.iter().any(|member| other.contains_address(&member.address)).then_some(true)
    }
}

impl Membership {
    pub(super) fn get_voting_role(&self, member: &Member) -> VotingRole {
        match member.kind() {
            // A change shows only once it has ended.
            MemberKind::Voter
                if self.old_voters.as_ref().unwrap_or(&self.voters).ids.contains(&member.id) =>
            {
                VotingRole::Voter
            }
            MemberKind::Voter if !self.is_voter(member.id) => VotingRole::Demoted,
            MemberKind::Voter | MemberKind::Joining => VotingRole::Joining,
            MemberKind::Learner => VotingRole::Learner,
            MemberKind::Leaving => VotingRole::Leaving,
        }
    }

    /// Of a member whose log keeps up.
    fn get_current_phase(&self, member: &Member) -> MemberPhase {
        match member.kind() {
            MemberKind::Learner => MemberPhase::Following,
            _ if self.is_stable_voter(member.id) => MemberPhase::Counting,
            _ => MemberPhase::CatchingUp,
        }
    }
}

impl Machine {
    pub fn find_leader(&self) -> Option<LeaderHint> {
        let describe_leader = |member: &Member| {
            let peer = self.peers.find_responsive(member).filter(|peer| self.is_current_leader(peer))?;
            Some(LeaderHint { address: member.address.clone(), epoch: peer.stored.promised_epoch })
        };
        self.list_other_members().filter_map(describe_leader).max_by_key(|leader| leader.epoch)
    }

    pub fn create_report(&self) -> MemberReport {
        let membership = &self.stored.membership;
        let phase = membership.find_by_id(self.stored.id).map(|member| membership.get_current_phase(member));
        MemberReport {
            role: self.get_role(),
            store_id: self.stored.get_store_id(),
            is_recovered: self.is_recovered,
            has_caught_up: self.has_caught_up() && phase != Some(MemberPhase::CatchingUp),
            promised_epoch: self.stored.promised_epoch,
            last_sequence: self.log.tip.map_or(0, |tip| tip.sequence),
            leader: self.find_leader(),
            election_count: self.timers.election_count,
            voter_count: membership.voters.ids.len(),
            damaged_segment_count: self.get_own_damage().segment_count,
            active_format: self.log.active_format,
            max_format: self.config.max_format,
            health: self.health.report,
            slow_transfer_count: self.health.slow_transfer_count,
            unreachable_transfer_count: self.health.unreachable_transfer_count,
        }
    }

    /// A leader's engine tracks and repairs its own damage.
    pub(super) fn get_own_damage(&self) -> DamageReport {
        if self.is_leader() { DamageReport::default() } else { self.log.damage }
    }

    /// Of the member at `address`, by its latest heartbeat.
    pub fn get_repair_request_count(&self, address: &str) -> u64 {
        let member = self.stored.membership.find_by_address(address);
        member
            .and_then(|member| self.peers.find_latest(member))
            .map_or(0, |peer| peer.damage.repair_request_count)
    }

    /// Of the members that may lead. Empty while a sole voter acknowledges alone: a client takes two addresses as proof
    /// that the store is replicated.
    pub fn list_voter_addresses(&self) -> Vec<String> {
        let is_replicated = !self.stored.is_sole_voter() || self.needs_second_voter();
        let members = self.stored.membership.members.iter();
        members
            .filter(|member| is_replicated && member.kind() != MemberKind::Learner)
            .map(|member| member.address.clone())
            .collect()
    }

    /// Of the learners, and of the demoted members that [`Self::list_voter_addresses`] omits.
    pub fn list_nonvoting_addresses(&self) -> Vec<String> {
        let (membership, voter_addresses) = (&self.stored.membership, self.list_voter_addresses());
        let is_nonvoting = |member: &&Member| {
            matches!(membership.get_voting_role(member), VotingRole::Learner | VotingRole::Demoted)
                && !voter_addresses.contains(&member.address)
        };
        membership.members.iter().filter(is_nonvoting).map(|member| member.address.clone()).collect()
    }

    /// The other members' addresses and promises, while this member has neither a tip nor a leader to repair it.
    pub fn list_repair_sources(&self) -> Vec<(String, u64)> {
        let needs_repair = self.log.tip.is_none() && self.grants_pre_vote();
        let describe_source = |member: &Member| {
            Some((member.address.clone(), self.peers.find_responsive(member)?.stored.promised_epoch))
        };
        self.list_other_members().filter(|_| needs_repair).filter_map(describe_source).collect()
    }

    /// Whether it is a single node, which never follows, or may turn out to be one.
    pub fn is_standalone(&self) -> bool {
        self.may_lead_alone() && (self.stored.id == 0 || self.stored.is_sole_voter())
    }

    /// Returns why `member`, whose latest heartbeat is `peer` if it answers, makes no progress.
    fn find_obstacle(&self, member: &Member, peer: Option<&Heartbeat>) -> Option<String> {
        let membership = &self.stored.membership;
        if !self.is_leader() && self.list_awaited_peers().contains(&member.address) {
            return self.find_peer_blocker(&member.address);
        }
        let Some(peer) = peer else {
            return match self.peers.find_responsive_at(&member.address) {
                None => Some(self.peers.describe_silence(&member.address)),
                Some(directory) if membership.is_voter(member.id) && !membership.can_spare(member.id) => self.find_name_blocker(&member.address, directory).or(Some(
                    "it has a new directory, but the group needs the old one; see `xalog help remove-member`"
                        .into(),
                )),
                Some(directory) => self
                    .find_join_blocker(&member.address, directory)
                    .or_else(|| (!directory.may_join(&self.stored)).then(|| PEER_BLOCKER.into()))
                    .filter(|_| self.is_leader()),
            };
        };
        let is_witness =
            |id| id == self.stored.id || (id != member.id && self.find_responsive_peer(id).is_some());
        if self.is_record_missing(peer.lost_record) {
            Some("its damaged log has acknowledged records that no other log has; see \"Corruption\" in docs/runbook.md".into())
        } else if !self.is_leader() {
            None
        } else if peer.stored.membership.distrusts_sole_voter(membership) {
            Some("it knows of other voters, so the sole voter's disk is old; stop that one, and move its directory aside".into())
        } else if !peer.is_recovered && !membership.is_blocking_quorum(is_witness) {
            Some("it is recovered only after more voters confirm this leader".into())
        } else if peer.has_caught_up && self.is_silent_for_voter(member, peer) {
            Some("it gets no answer at the leader's address; check the firewall, and that the leader's certificate has the host of its --advertise".into())
        } else if let count @ 1.. = peer.damage.segment_count {
            Some(format!(
                "it has damaged batches in {count} of its segments; if that lasts, see \"Corruption\" in docs/runbook.md"
            ))
        } else {
            None
        }
    }

    /// All members, as their heartbeats describe them.
    pub fn list_members(&self) -> MemberList {
        let (own_heartbeat, membership) = (self.create_heartbeat(), &self.stored.membership);
        let heartbeats = self.list_responsive_peers().chain([&own_heartbeat]);
        let get_sequence = |heartbeat: &Heartbeat| heartbeat.tip.map_or(0, |tip| tip.sequence);
        let last_sequence = heartbeats.clone().map(get_sequence).max().unwrap_or(0);
        let format = heartbeats
            .clone()
            .map(|heartbeat| heartbeat.active_format)
            .fold(self.get_required_format(), u32::max);
        let describe_member = |member: &Member| {
            let heartbeat = heartbeats.clone().find(|heartbeat| heartbeat.stored.id == member.id);
            let last_error = heartbeat
                .and_then(|heartbeat| heartbeat.find_format_blocker(format))
                .or_else(|| self.find_obstacle(member, heartbeat))
                .or_else(|| self.find_change_obstacle(member));
            let phase = match heartbeat {
                None if last_error.is_none() && self.peers.find_responsive_at(&member.address).is_some() => {
                    MemberPhase::CatchingUp
                }
                None => MemberPhase::Unreachable,
                Some(heartbeat) if heartbeat.role() == MemberRole::Leader => MemberPhase::Leading,
                Some(heartbeat) if heartbeat.has_caught_up => membership.get_current_phase(member),
                Some(_) => MemberPhase::CatchingUp,
            };
            let sequence = heartbeat.or(self.peers.find_latest(member)).map_or(0, get_sequence);
            MemberSummary {
                address: member.address.clone(),
                role: membership.get_voting_role(member).into(),
                phase: phase.into(),
                lag_record_count: last_sequence.saturating_sub(sequence),
                last_error,
                active_format: heartbeat
                    .map(|heartbeat| heartbeat.active_format)
                    .filter(|format| *format > 0),
                max_format: heartbeat.map(|heartbeat| heartbeat.max_format),
                health: heartbeat.map(|heartbeat| heartbeat.health),
                last_step_down: heartbeat.and_then(|heartbeat| heartbeat.last_step_down.clone()),
            }
        };
        let unlisted_peers = self
            .list_awaited_peers()
            .iter()
            .filter(|address| !self.is_leader() && membership.find_by_address(address).is_none());
        let unlisted_peers =
            Vec::from_iter(unlisted_peers.map(|address| Member::new(address, 0, MemberKind::Joining)));
        MemberList {
            members: membership.members.iter().chain(&unlisted_peers).map(describe_member).collect(),
            is_from_leader: self.is_leader(),
            version: Some(membership.version),
            store_id: self.stored.store_id.clone(),
            is_on_quorum: Some(membership.is_write_quorum(|id| {
                let peer = membership.find_by_id(id).and_then(|member| self.peers.find_latest(member));
                id == self.stored.id || peer.is_some_and(|peer| self.has_own_view(peer))
            })),
        }
    }

    /// Returns why the leader cannot give `member` the vote, or take it, as its kind requires.
    fn find_change_obstacle(&self, member: &Member) -> Option<String> {
        let membership = &self.stored.membership;
        let is_waiting = match member.kind() {
            MemberKind::Leaving => membership.is_voter(member.id),
            MemberKind::Voter => !membership.is_stable_voter(member.id),
            MemberKind::Joining | MemberKind::Learner => false,
        };
        if !self.is_leader() || !is_waiting || self.can_change_to(&self.plan_voters(membership, true)) {
            return None;
        }
        let silent_voter = self
            .list_other_members()
            .find(|voter| membership.is_voter(voter.id) && self.peers.find_responsive(voter).is_none())?;
        Some(format!(
            "the voters cannot change while {} does not answer the leader; if it is gone for good, see `xalog help remove-member`",
            silent_voter.address
        ))
    }

    /// Returns why the store might stop serving if this member stopped now, by the latest heartbeats.
    pub fn find_stop_blocker(&self) -> Option<String> {
        self.find_stop_blocker_among(0, |_| true)
    }

    /// The same, by the members that have answered a heartbeat of the step with `serial_number` or a later one.
    /// It also objects if the store would refuse values.
    pub fn find_stop_blocker_since(&self, serial_number: u64) -> Option<String> {
        self.find_stop_blocker_among(serial_number, |_| true).or_else(|| self.find_space_blocker())
    }

    /// A store that refuses values already loses nothing, and its members may have to restart on larger volumes.
    fn find_space_blocker(&self) -> Option<String> {
        let membership = &self.stored.membership;
        let has_space = |id| {
            !self.full_ids.contains(&id)
                && (id == self.stored.id
                    || self.find_responsive_peer(id).is_some_and(|peer| peer.has_caught_up))
        };
        let is_needed = membership.is_write_quorum(has_space)
            && !membership.is_write_quorum(|id| id != self.stored.id && has_space(id));
        let full_voters = self
            .list_other_members()
            .filter(|member| membership.is_voter(member.id) && self.full_ids.contains(&member.id));
        let addresses = Vec::from_iter(full_voters.map(|member| member.address.as_str())).join(" and ");
        is_needed.then(|| {
            format!("too few of the other voters have space for new values; free some on {addresses}")
        })
    }

    /// The same after [`super::Event::DiskProbeRequested`], by those of them whose disks have recently completed a write.
    pub fn find_stop_blocker_after_probe(&self, serial_number: u64) -> Option<String> {
        // Release 0.3.0 makes no probe, and could otherwise not be upgraded one member at a time.
        let can_write = |peer: &Heartbeat| peer.has_recent_write != Some(false);
        self.find_stop_blocker_since(serial_number).or_else(|| {
            self.find_stop_blocker_among(serial_number, can_write)
                .map(|_| "too few of the other voters have completed a write to their disks".into())
        })
    }

    fn find_stop_blocker_among(
        &self,
        serial_number: u64,
        is_counted: impl Fn(&Heartbeat) -> bool + Copy,
    ) -> Option<String> {
        let membership = &self.stored.membership;
        let voters = self.list_other_members().filter(|member| {
            membership.voters.ids.contains(&member.id) && self.peers.find_responsive(member).is_some()
        });
        let voters = voters
            .filter_map(|member| self.peers.find_later_than(member, serial_number))
            .filter(move |peer| peer.has_caught_up && self.has_own_view(peer) && is_counted(peer));
        // The quorum must reach the member that leads afterwards.
        let count_linked_voters = |leader: &Heartbeat| {
            let is_linked = |peer: &&Heartbeat| {
                !leader.silent_ids.contains(&peer.stored.id) && !peer.silent_ids.contains(&leader.stored.id)
            };
            voters.clone().filter(is_linked).count()
        };
        let next_leaders =
            voters.clone().filter(|peer| self.is_leader() || peer.role() == MemberRole::Leader);
        let counting_count = next_leaders.map(count_linked_voters).max().unwrap_or(0);
        let has_leader = self.is_leader() || self.find_leader().is_some();
        let reason = match membership.old_voters {
            _ if !has_leader => "this member knows no leader".into(),
            Some(_) => "the voters are changing".into(),
            None if counting_count >= membership.voters.write_quorum as usize => return None,
            None => format!(
                "a commit needs {} voters, and {counting_count} others count and reach each other",
                membership.voters.write_quorum
            ),
        };
        Some(reason)
    }
}
