//! `STOP_NOTICE`: a follower gives up its admission before it exits, and tells its leader.
//!
//! No process of that member is admitted then, so a rival of the leader needs the larger election quorum. That leaves
//! enough witnesses for the member's next process although another voter is silent.

use super::{Heartbeat, Machine, Phase, membership::Vote};

impl Machine {
    /// A leader without a successor stays admitted, because it serves until it exits.
    pub(super) fn give_stop_notice(&mut self) {
        if self.is_leader() || self.is_stopping {
            return;
        }
        self.stop_version = self.can_give_stop_notice().then_some(self.stored.membership.version);
        self.is_stopping = true;
        self.keep_admission_if(false);
    }

    /// `STOP_NOTICE_ADMISSION`: only an admitted process knows that its member has promised no later epoch.
    fn can_give_stop_notice(&self) -> bool {
        self.is_admitted
            && matches!(self.phase, Phase::Follower)
            && self.stored.membership.version.epoch == self.stored.promised_epoch
    }

    /// Whether this member will need a stop notice, but does not have its leader's version yet, as after a handover.
    pub fn should_delay_stop_notice(&self) -> bool {
        let membership = &self.stored.membership;
        let has_silent_voter = self
            .list_other_members()
            .any(|member| membership.is_voter(member.id) && self.peers.find_responsive(member).is_none());
        let Some(leader) = self.list_responsive_peers().find(|peer| self.is_current_leader(peer)) else {
            return false;
        };
        self.is_admitted && has_silent_voter && !(self.can_give_stop_notice() && self.has_own_view(leader))
    }

    /// Whether this member knows a leader that has not answered a heartbeat of the step with `serial_number` or a later one.
    pub fn awaits_leader_reply(&self, serial_number: u64) -> bool {
        self.find_leader()
            .and_then(|leader| self.stored.membership.find_by_address(&leader.address))
            .is_some_and(|leader| self.peers.find_later_than(leader, serial_number).is_none())
    }

    pub(super) fn record_stop_notices(&mut self) {
        let Phase::Leader(leadership) = &self.phase else { return };
        let mut stopped_ids = leadership.stopped_ids.clone();
        for peer in self.list_other_members().filter_map(|member| self.peers.find_latest(member)) {
            let Heartbeat { stored, process_id, is_admitted, stop_version, .. } = peer;
            if *is_admitted {
                stopped_ids.remove(&stored.id);
            } else if *stop_version == Some(self.stored.membership.version)
                && !self.is_process_replaced(stored.id, *process_id)
            {
                stopped_ids.insert(stored.id);
            }
        }
        if let Phase::Leader(leadership) = &mut self.phase {
            leadership.stopped_ids = stopped_ids;
        }
    }

    /// `STOP_NOTICE_WITNESS`: whether the member with `subject_id` has given a stop notice, and can have elected nobody
    /// since with the voters for which `is_witness` is false.
    pub(super) fn excludes_rivals(&self, subject_id: u64, is_witness: impl Fn(u64) -> bool) -> bool {
        let (Phase::Leader(leadership), membership) = (&self.phase, &self.stored.membership) else {
            return false;
        };
        let find_vote = |id| {
            (id == subject_id || !is_witness(id))
                .then_some(Vote { is_admitted: id != subject_id, has_log: true })
        };
        leadership.stopped_ids.contains(&subject_id)
            && membership.old_voters.is_none()
            && !membership.is_election_quorum(find_vote)
    }
}
