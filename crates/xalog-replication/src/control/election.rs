//! From the loss of a leader to the next one's renewed membership.

use std::collections::BTreeMap;

use xalog_log::{Incarnation, get_epoch_counter};

use super::{
    Action, Heartbeat, LeaderEligibility, LogReport, MAX_VOTER_COUNT, Machine, MemberRole, Phase, RecordId,
    StoredState, Tip, membership::Vote,
};
use crate::tuning::{
    CANDIDATE_DELAY_TICKS, ELECTION_TIMEOUT_TICKS, MAX_FAILED_ELECTION_COUNT, MAX_UNOBSERVED_TICKS,
    VOTE_TIMEOUT_TICKS, extend_timeout,
};

const COPY_BLOCKER: &str = "it has this member's ID, so one of the two directories is a copy of the other; start that one on an empty directory";

#[derive(Default)]
pub(super) struct ElectionTimers {
    /// The sender of the last heartbeat of a leader.
    pub leader_id: Option<u64>,
    pub successor_id: Option<u64>,
    /// Since that heartbeat.
    pub leaderless_tick_count: u32,
    /// Since the last report of the log. A follower whose disk has stalled does not become a candidate.
    pub unobserved_tick_count: u32,
    /// Until a sole voter forgets that the leader of a larger group has called it.
    pub rival_tick_count: u32,
    /// Until a former leader that could not serve votes and campaigns again, unless another leader calls it first.
    pub abstention_tick_count: u32,
    /// Since it could have started an election.
    eligible_tick_count: u32,
    /// Since a leader last recovered.
    failed_election_count: u32,
    /// Of those, the ones whose votes took too long.
    vote_timeout_count: u32,
    /// The elections that this process has started.
    pub election_count: u64,
}

#[derive(Default)]
pub(super) struct Campaign {
    tick_count: u32,
    /// By the ID of each other voter: its process, and its vote.
    votes: BTreeMap<u64, (u64, Vote)>,
    /// Of the step in which `votes` last changed.
    serial_number: u64,
}

/// Votes go only to the latest membership, and the latest log needs no adoption.
fn compute_rank(peer: &Heartbeat) -> impl Ord + use<> {
    let StoredState { id, membership, .. } = &peer.stored;
    (
        membership.voters.ids.contains(id),
        membership.version,
        peer.is_recovered,
        peer.successor_id == Some(*id),
        peer.is_stop_requested != Some(true),
        peer.tip.is_some(),
        LeaderEligibility::new(peer.is_unready, peer.full_ids.contains(id)),
        !peer.health.is_slow,
        peer.leader_priority,
        // Its tip may still grow.
        !peer.grants_pre_vote,
        peer.tip,
        *id,
    )
}

impl Machine {
    pub(super) fn grants_pre_vote(&self) -> bool {
        matches!(self.phase, Phase::Follower)
            && self.can_store_state()
            && self.timers.abstention_tick_count == 0
            && (self.timers.leaderless_tick_count >= ELECTION_TIMEOUT_TICKS || self.stored.is_sole_voter())
    }

    /// Whether a directory that is its own sole voter may open its engine without [`super::Event::FollowerOpened`].
    pub fn may_lead_alone(&self) -> bool {
        self.config.peer_addresses.is_empty() && self.timers.rival_tick_count == 0
    }

    /// A new store has no batch yet, and the engine of a sole voter finds out whether its log is usable.
    fn get_own_vote(&self) -> Vote {
        Vote {
            is_recovered: self.is_recovered,
            has_log: self.log.tip.is_some() || self.stored.is_sole_voter(),
        }
    }

    fn is_election_quorum(&self, find_vote: impl Fn(u64) -> Option<Vote>) -> bool {
        match self.forced_removal {
            None => self.stored.membership.is_election_quorum(find_vote),
            // `FORCED_QUORUM`, `FORCED_ADMISSION`: the operator vouches only for this member's disk.
            Some(_) => self.stored.membership.is_blocking_quorum(|id| {
                id == self.stored.id || find_vote(id).is_some_and(|vote| vote.is_recovered)
            }),
        }
    }

    /// Whether this member and the responsive peers for which `is_voting` holds are an election quorum.
    pub(super) fn has_election_quorum(&self, is_voting: impl Fn(&Heartbeat) -> bool) -> bool {
        self.is_election_quorum(|id| match id == self.stored.id {
            true => Some(self.get_own_vote()),
            false => self
                .find_responsive_peer(id)
                .filter(|peer| is_voting(peer))
                .map(|peer| peer.get_vote(self.log.tip)),
        })
    }

    /// `SOLE_VOTER_PEERS`: returns why the peer at `address` keeps this sole voter, whose disk may be old, from leading.
    pub(super) fn find_peer_blocker(&self, address: &str) -> Option<String> {
        let Some(peer) = self.peers.find_responsive_at(address) else {
            return Some(format!(
                "a sole voter starts only once every address of --peer answers; {}",
                self.peers.describe_silence(address)
            ));
        };
        let is_listed = self.stored.membership.contains_id(peer.stored.id);
        let blocker = self
            .find_name_blocker(address, peer)
            .or((peer.stored.id == self.stored.id).then(|| COPY_BLOCKER.into()))
            .or(self.find_foreign_history(peer).filter(|_| !is_listed));
        // A removed member may have a batch that this one has sent but not synced. Only its version shows an old disk.
        let is_of_group = is_listed || peer.stored.membership.contains_id(self.stored.id);
        let is_later = peer.stored.membership.version > self.stored.membership.version
            || (!is_of_group && (peer.tip > self.log.tip || peer.role() == MemberRole::Leader));
        blocker.or_else(|| {
            is_later.then(|| "it has a later state than the sole voter, whose disk may be old".into())
        })
    }

    /// Whether no intact log has `record`. Then two disks have lost data, and an election would overwrite the damaged one.
    pub(super) fn is_record_missing(&self, record: Option<RecordId>) -> bool {
        let latest_tip = self.list_responsive_peers().map(|peer| peer.tip).fold(self.log.tip, Ord::max);
        record > latest_tip.map(|Tip { epoch, sequence, .. }| RecordId { epoch, sequence })
    }

    fn may_campaign(&self) -> bool {
        let StoredState { id, membership, .. } = &self.stored;
        if self.is_stopping
            || self.list_awaited_peers().iter().any(|address| self.find_peer_blocker(address).is_some())
        {
            return false;
        }
        if membership.is_sole_voter(*id) {
            return self.timers.rival_tick_count == 0;
        }
        if self.is_record_missing(
            self.list_responsive_peers().map(|peer| peer.lost_record).fold(self.log.lost_record, Ord::max),
        ) {
            return false;
        }
        // A leader must remain a voter. The only voter of a side has no witness, so no other leader could recover it.
        membership.is_stable_voter(*id)
            || (membership.voters.ids.contains(id) && membership.has_several_voters())
    }

    /// Returns `None` unless the pre-votes are a quorum, and no other election is in progress.
    fn count_better_candidates(&self) -> Option<u32> {
        let StoredState { id, promised_epoch, membership, .. } = &self.stored;
        let grants_pre_vote =
            |peer: &Heartbeat| peer.grants_pre_vote && peer.stored.membership.version <= membership.version;
        // The pre-vote of a member that has just elected another may still be on record.
        let has_later_claim = |peer: &Heartbeat| {
            peer.role() == MemberRole::Candidate
                || (peer.role() == MemberRole::Leader && peer.stored.promised_epoch > *promised_epoch)
        };
        let is_eligible = self.grants_pre_vote()
            && self.may_campaign()
            && !self.list_responsive_peers().any(has_later_claim)
            && self.has_election_quorum(grants_pre_vote);
        let own_rank = is_eligible
            .then(|| compute_rank(&Heartbeat { tip: self.announced_tip, ..self.create_heartbeat() }))?;
        // The pre-vote of a better candidate, or of the successor, may arrive after those of a quorum.
        let voters = self.list_followers();
        let awaits_successor = self.timers.successor_id.is_some_and(|successor_id| {
            successor_id != *id && !voters.clone().any(|peer| peer.successor_id == Some(peer.stored.id))
        });
        Some(voters.filter(|peer| compute_rank(peer) > own_rank).count() as u32 + u32::from(awaits_successor))
    }

    pub(super) fn advance_election_timers(&mut self) {
        let timers = &mut self.timers;
        timers.leaderless_tick_count = timers.leaderless_tick_count.saturating_add(1);
        timers.unobserved_tick_count = timers.unobserved_tick_count.saturating_add(1);
        timers.rival_tick_count = timers.rival_tick_count.saturating_sub(1);
        timers.abstention_tick_count = timers.abstention_tick_count.saturating_sub(1);
        self.timers.eligible_tick_count =
            self.count_better_candidates().map_or(0, |_| self.timers.eligible_tick_count.saturating_add(1));
        let Phase::Candidate(campaign) = &mut self.phase else { return };
        campaign.tick_count += 1;
        // The others wait for a candidate, whose disk may have stalled. So only a timeout extends that time.
        if campaign.tick_count >= extend_timeout(VOTE_TIMEOUT_TICKS, self.timers.vote_timeout_count) {
            self.timers.vote_timeout_count += 1;
            self.abandon_election();
        }
    }

    pub(super) fn campaign_if_due(&mut self) {
        let has_penalty = self.timers.failed_election_count >= MAX_FAILED_ELECTION_COUNT;
        let penalty = if has_penalty { MAX_VOTER_COUNT as u32 } else { 0 };
        let is_due = |better_count| {
            self.timers.eligible_tick_count >= (better_count + penalty) * CANDIDATE_DELAY_TICKS
        };
        if self.timers.unobserved_tick_count <= MAX_UNOBSERVED_TICKS
            && self.count_better_candidates().is_some_and(is_due)
        {
            self.start_campaign();
        }
    }

    pub(super) fn start_campaign(&mut self) {
        let peers =
            self.list_other_members().filter_map(|member| self.peers.find_responsive_at(&member.address));
        let promises = peers
            .filter(|peer| self.find_foreign_history(peer).is_none())
            .map(|peer| peer.stored.promised_epoch);
        let floor = promises.fold(self.stored.promised_epoch.max(self.log.epoch_floor), u64::max);
        // A process stores each counter once, so its ID makes the epoch unique.
        let promised_epoch = Incarnation::generate_id(floor, self.config.process_id);
        (self.timers.leader_id, self.timers.successor_id) = (None, None);
        self.timers.election_count += 1;
        self.phase = Phase::Candidate(Campaign::default());
        self.store_state(StoredState { promised_epoch, ..self.stored.clone() });
    }

    /// The other voters that have shown this candidate's epoch since its step with `serial_number`.
    fn list_voters(&self, serial_number: u64) -> impl Iterator<Item = (&String, &Heartbeat)> + Clone {
        let voters = self.list_other_members().filter(|member| self.stored.membership.is_voter(member.id));
        voters
            .filter_map(move |member| {
                Some((&member.address, self.peers.find_later_than(member, serial_number)?))
            })
            .filter(|(_, peer)| peer.stored.promised_epoch == self.stored.promised_epoch)
            .filter(|(_, peer)| peer.stored.membership.version <= self.stored.membership.version)
    }

    fn collect_votes(&self, serial_number: u64) -> BTreeMap<u64, (u64, Vote)> {
        self.list_voters(serial_number)
            .map(|(_, peer)| (peer.stored.id, (peer.process_id, peer.get_vote(self.log.tip))))
            .collect()
    }

    pub(super) fn count_votes(&mut self) {
        if !matches!(self.phase, Phase::Candidate(_)) || self.pending_state.is_some() {
            return;
        }
        let (epoch, votes) = (self.stored.promised_epoch, self.collect_votes(0));
        let Phase::Candidate(campaign) = &mut self.phase else { return };
        if campaign.votes != votes {
            (campaign.votes, campaign.serial_number, self.needs_broadcast) =
                (votes, self.serial_number, true);
        }
        // `VOTE_CONFIRMATION`: the promises must have been in force at one time.
        let serial_number = campaign.serial_number;
        let confirmed_votes = self.collect_votes(serial_number);
        let find_vote = |id| match id == self.stored.id {
            true => Some(self.get_own_vote()),
            false => confirmed_votes.get(&id).map(|(_, vote)| *vote),
        };
        let may_vote = |peer: &Heartbeat| {
            peer.stored.promised_epoch == epoch
                || get_epoch_counter(peer.stored.promised_epoch) < get_epoch_counter(epoch)
        };
        if self.is_election_quorum(find_vote) {
            self.start_adoption(serial_number);
        } else if !self.has_election_quorum(may_vote) {
            self.abandon_election();
        }
    }

    /// `LOG_ADOPTION`
    fn start_adoption(&mut self, serial_number: u64) {
        let (epoch, voters) = (self.stored.promised_epoch, self.list_voters(serial_number));
        let latest_tip = voters.clone().filter_map(|(_, peer)| peer.tip).max();
        let processes = voters.clone().map(|(_, peer)| (peer.stored.id, peer.process_id)).collect();
        let sources =
            voters.filter(|(_, peer)| peer.tip == latest_tip).map(|(address, _)| address.clone()).collect();
        self.phase = Phase::Elected;
        self.claim_voters(processes);
        self.leader_timeouts.start_leadership();
        match latest_tip.filter(|tip| Some(*tip) > self.log.tip) {
            Some(tip) => self.actions.push(Action::AdoptLog { epoch, tip, sources }),
            None => self.finish_adoption(epoch, Some(self.log)),
        }
    }

    pub(super) fn finish_adoption(&mut self, epoch: u64, log: Option<LogReport>) {
        if !matches!(self.phase, Phase::Elected) || epoch != self.stored.promised_epoch {
            return;
        }
        let Some(log) = log else { return self.abandon_election() };
        self.set_log(log);
        // `VERSION_RENEWAL`: no unfinished change of an earlier leader outranks this membership.
        self.store_membership(self.stored.membership.clone());
    }

    /// Does nothing unless this member is a candidate, or has not yet begun to open its engine.
    pub(super) fn abandon_election(&mut self) {
        if matches!(self.phase, Phase::Candidate(_) | Phase::Elected) {
            (self.phase, self.forced_removal, self.timers.eligible_tick_count) = (Phase::Follower, None, 0);
            self.timers.failed_election_count = self.timers.failed_election_count.saturating_add(1);
        }
    }

    pub(super) fn reset_failure_counts(&mut self) {
        (self.timers.failed_election_count, self.timers.vote_timeout_count) = (0, 0);
        self.leader_timeouts.slow_recovery_tick_count = 0;
    }
}
