//! What a member does on the heartbeat of another: it follows, votes or declares itself recovered.

use xalog_log::get_epoch_counter;

use super::{Heartbeat, Machine, MemberRole, Membership, Phase, StoredState, Tip};
use crate::tuning::{ELECTION_TIMEOUT_TICKS, MAX_LAG_TICKS, RIVAL_TIMEOUT_TICKS, STALLED_FOLLOWER_TICKS};

/// A tip from a heartbeat of the leader.
struct LeaderTip {
    tip: Tip,
    age_tick_count: u32,
}

/// A recovery needs only a tip that may be seconds old, because a later one would leave the group without a quorum
/// for longer. This tells whether the log keeps up.
#[derive(Default)]
pub(super) struct LagMonitor {
    /// It has been within [`MAX_LAG_TICKS`] since its recovery, and has not lagged by [`STALLED_FOLLOWER_TICKS`] since.
    pub is_current: bool,
    /// From the last [`MAX_LAG_TICKS`].
    recent_tip: Option<LeaderTip>,
    /// The log has not reached it yet.
    awaited_tip: Option<LeaderTip>,
    /// Until the heartbeats that have waited during an interruption are processed. Their tips are old.
    ignored_tick_count: u32,
}

impl LagMonitor {
    fn record_leader_tip(&mut self, tip: Option<Tip>) {
        if self.ignored_tick_count > 0 {
            return;
        }
        for known_tip in
            [&mut self.recent_tip, &mut self.awaited_tip].into_iter().filter(|known| known.is_none())
        {
            *known_tip = tip.map(|tip| LeaderTip { tip, age_tick_count: 0 });
        }
    }

    /// The follower has not heard its leader for [`STALLED_FOLLOWER_TICKS`], and so does not know its lag.
    pub fn record_interruption(&mut self) {
        if self.is_current {
            *self = Self { ignored_tick_count: ELECTION_TIMEOUT_TICKS, ..Self::default() };
        }
    }

    pub fn observe_tip(&mut self, own_tip: Option<Tip>, is_recovered: bool) {
        let has_recent_tip = self.recent_tip.as_ref().is_some_and(|recent| own_tip >= Some(recent.tip));
        self.is_current = is_recovered && (self.is_current || has_recent_tip);
    }

    pub fn advance_tick(&mut self, own_tip: Option<Tip>, has_leader: bool) {
        self.ignored_tick_count = self.ignored_tick_count.saturating_sub(1);
        self.recent_tip.take_if(|recent| {
            recent.age_tick_count += 1;
            recent.age_tick_count > MAX_LAG_TICKS
        });
        self.awaited_tip.take_if(|awaited| !has_leader || own_tip >= Some(awaited.tip));
        if let Some(awaited) = &mut self.awaited_tip {
            awaited.age_tick_count = awaited.age_tick_count.saturating_add(1);
            self.is_current &= awaited.age_tick_count <= STALLED_FOLLOWER_TICKS;
        }
    }
}

impl Membership {
    /// `SOLE_VOTER_FENCE`: every group has an old image with one voter, which elects itself. So a directory does not
    /// believe that one voter is left, unless that has happened since its own version.
    pub(super) fn distrusts_sole_voter(&self, later: &Self) -> bool {
        self.voters.ids.len() > 1
            && later.voters.ids.iter().any(|id| later.is_sole_voter(*id))
            && later.shrink_version <= self.version
    }
}

impl Machine {
    pub(super) fn obey_heartbeat(&mut self, peer: &Heartbeat) {
        // A copy of this directory is no member, and may have elected itself.
        if self.stored.is_of_other_store(&peer.stored) || peer.stored.id == self.stored.id {
            return;
        }
        self.merge_process_identities(peer);
        if self.timers.leader_id == Some(peer.stored.id) && peer.role() != MemberRole::Leader {
            (self.timers.leader_id, self.timers.successor_id) = (None, peer.successor_id);
            self.timers.leaderless_tick_count = ELECTION_TIMEOUT_TICKS;
        }
        match self.phase {
            Phase::Closed => {}
            Phase::Elected | Phase::Leader(_) => {
                if self.peers.is_from_member(peer, &self.stored.membership) && !self.can_be_followed_by(peer)
                {
                    self.step_down("another member has promised a later epoch");
                }
            }
            Phase::Follower | Phase::Candidate(_) => {
                self.accept_recovery_grant(peer);
                if let Some(state) = self.plan_promise(peer).filter(|_| self.can_store_state()) {
                    if peer.requests_votes
                        && !peer.is_recovered
                        && state.promised_epoch == peer.stored.promised_epoch
                    {
                        self.claim_process(peer.stored.id, peer.process_id, state.promised_epoch);
                    }
                    self.abandon_election();
                    self.store_state(state);
                }
            }
        }
    }

    /// A member that voted for the loser of an election follows its winner, whose epoch has the same counter.
    pub(super) fn can_be_followed_by(&self, peer: &Heartbeat) -> bool {
        let (epoch, followed_epoch) = (self.stored.promised_epoch, peer.stored.membership.version.epoch);
        get_epoch_counter(peer.stored.promised_epoch) <= get_epoch_counter(epoch)
            && (followed_epoch == epoch || get_epoch_counter(followed_epoch) < get_epoch_counter(epoch))
    }

    /// Returns the state with which this member votes for `peer`, or learns of its membership.
    fn plan_promise(&self, peer: &Heartbeat) -> Option<StoredState> {
        let (own, membership) = (&self.stored, &peer.stored.membership);
        let (own_version, version) = (own.membership.version, membership.version);
        let promised_counter = get_epoch_counter(own.promised_epoch);
        // `VERSION_CHECK`
        if version < own_version
            || membership.voters.ids.is_empty()
            || own.membership.distrusts_sole_voter(membership)
        {
            return None;
        }
        // `FORMAT_FENCE`
        if membership.required_format > self.config.max_format {
            return None;
        }
        // `FIRST_MEMBERSHIP`
        if self.get_peer_directories().is_some_and(|peers| !peers.has_member_of(&peer.stored)) {
            return None;
        }
        // `SINGLE_PROCESS`. A mirror of format 3 knows no address until its first vote.
        let is_from_member = own.membership.voters.ids.is_empty()
            || self.peers.is_from_member(peer, &own.membership)
            || self.is_recovered_by_identity(peer)
            || self.may_vote_without_address(peer);
        // `SINGLE_VOTE`
        let grants_vote = peer.requests_votes
            && is_from_member
            && self.timers.abstention_tick_count == 0
            && membership.is_voter(own.id)
            && get_epoch_counter(peer.stored.promised_epoch) > promised_counter;
        // `MEMBERSHIP_GOSSIP`
        let is_later = version > own_version
            && (version.epoch == own_version.epoch
                || get_epoch_counter(version.epoch) > get_epoch_counter(own_version.epoch))
            && (membership.contains_id(own.id) || own.membership.contains_id(peer.stored.id));
        let promised_epoch = match (grants_vote, is_later) {
            (true, _) => peer.stored.promised_epoch,
            (false, true) if get_epoch_counter(version.epoch) >= promised_counter => version.epoch,
            (false, true) => own.promised_epoch,
            (false, false) => return None,
        };
        Some(StoredState { id: own.id, promised_epoch, ..peer.stored.clone() })
    }

    /// `RECOVERY_CATCH_UP`
    fn accept_recovery_grant(&mut self, leader: &Heartbeat) {
        let mut recovery_grants =
            leader.recovery_grants.iter().filter(|grant| grant.process_id == self.config.process_id);
        let is_offered = leader.stored.get_view() == self.stored.get_view()
            && !self.is_stopping
            && recovery_grants.any(|grant| {
                self.log.tip.is_some_and(|tip| tip.epoch == grant.tip.epoch && tip >= grant.tip)
            });
        // A leader of release 0.3.0 makes no claim.
        if is_offered && leader.process_identities.is_empty() {
            self.claim_own_process();
        }
        self.is_recovered |= is_offered && !self.is_process_replaced(self.stored.id, self.config.process_id);
    }

    pub(super) fn is_current_leader(&self, peer: &Heartbeat) -> bool {
        peer.role() == MemberRole::Leader
            && peer.stored.id != self.stored.id
            && self.stored.membership.contains_id(peer.stored.id)
            && get_epoch_counter(peer.stored.promised_epoch) >= get_epoch_counter(self.stored.promised_epoch)
    }

    /// Only a leader that can open connections to this member keeps it from timing out.
    pub(super) fn record_leader_call(&mut self, peer: &Heartbeat) {
        if self.is_outgrown_by(peer) {
            self.timers.rival_tick_count = RIVAL_TIMEOUT_TICKS;
            self.step_down("its directory is from before the store had other voters");
        }
        if self.is_leader() || !self.is_current_leader(peer) {
            return;
        }
        (self.timers.leader_id, self.timers.successor_id) = (Some(peer.stored.id), None);
        (self.timers.leaderless_tick_count, self.timers.abstention_tick_count) = (0, 0);
        self.is_unready = peer.unready_ids.contains(&self.stored.id) || !self.has_caught_up();
        (self.full_ids, self.lacks_ready_follower) = (peer.full_ids.clone(), false);
        self.lag.record_leader_tip(peer.tip);
        if peer.tip.is_some_and(|tip| tip.epoch == peer.stored.promised_epoch) {
            self.reset_failure_counts();
        }
    }

    /// Whether this sole voter is an old image of a member of the group that `peer` leads. A leader from before the change to
    /// one voter has been replaced, and is no evidence.
    fn is_outgrown_by(&self, peer: &Heartbeat) -> bool {
        self.stored.is_sole_voter()
            && self.timers.election_count == 0
            && peer.role() == MemberRole::Leader
            && peer.stored.store_id == self.stored.store_id
            && peer.timeline_id == self.log.timeline_id
            && !peer.stored.is_sole_voter()
            && peer.stored.membership.version >= self.stored.membership.shrink_version
    }
}
