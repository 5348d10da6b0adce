//! The leader's rules for a follower that may have lost promises or records.

use futures::FutureExt;

use super::election::LogPhase;
use crate::{
    error::{Result, fail},
    mirror_set::MirrorSet,
    protocol::{ReplicaStatus, Request},
    set_state::{MirrorState, SetState},
    state::{Member, Membership},
};

impl SetState {
    /// `JOIN_WITNESS`: a new member votes once it has stored a membership that lists it. So an admitted
    /// follower, the retained or the removed one, must store that first, after which the previous members can
    /// elect nobody.
    pub fn may_send_membership(&self, mirror: &MirrorState) -> bool {
        let is_witness =
            |other: &MirrorState| self.is_counting(other) && other.stored_version == self.membership.version;
        !self.membership.has_elections
            || mirror.has_joined
            || !self.membership.contains_id(mirror.id)
            || self.witnessed_version == Some(self.membership.version)
            || self.list_members().any(|(_, other)| other.id != mirror.id && is_witness(other))
    }
}

impl MirrorSet {
    pub(super) fn describe_leader(&self, process_id: u64) -> (ReplicaStatus, LogPhase) {
        let log = self.engine.get_log();
        let (membership, confirmed_tip, sent_tip) = {
            let state = self.state.lock();
            (state.membership.clone(), state.get_confirmed_tip(), state.sent_tip)
        };
        let status = ReplicaStatus {
            id: self.store.get_directory_id(),
            store_id: Some(log.get_store_id()),
            promised_epoch: log.get_incarnation(),
            membership,
            is_admitted: true,
            tip: Some(log.get_tip()),
            process_id: Some(process_id),
            ..ReplicaStatus::default()
        };
        let log_phase = if confirmed_tip > status.tip {
            LogPhase::Syncing
        } else if confirmed_tip == Some(sent_tip) && log.get_end_position().sequence > sent_tip.sequence {
            LogPhase::Preparing
        } else {
            LogPhase::Waiting
        };
        (status, log_phase)
    }

    /// The member that is neither this leader nor at `address`.
    pub(super) fn find_third_member(&self, membership: &Membership, address: &str) -> Member {
        let is_third =
            |member: &&Member| member.address != address && member.id != self.store.get_directory_id();
        membership.members.iter().find(is_third).expect("a group has three members").clone()
    }

    /// `READMISSION_WITNESS`: the follower at `address`, whose process has stored this epoch and
    /// `membership`, may have voted for a successor and lost that promise. Both other members would know.
    pub async fn ask_witness(&self, address: &str, membership: &Membership) -> Result<()> {
        let witness = self.find_third_member(membership, address);
        let link = self.connect(&witness.address)?;
        let reason = match link.call_for_status(Request::GetStatus).await {
            Ok(status)
                if (status.id, status.promised_epoch, status.membership.version)
                    == (witness.id, link.epoch, membership.version) =>
            {
                // This member votes only after its log has closed.
                let failure = self.engine.get_log().wait_for_failure().now_or_never();
                return failure.map_or(Ok(()), |error| Err(error.into()));
            }
            Ok(status) => format!(
                "it has directory {}, epoch {} and membership version {:?}; expected {}, {} and {:?}",
                status.id,
                status.promised_epoch,
                status.membership.version,
                witness.id,
                link.epoch,
                membership.version
            ),
            Err(error) => error.to_string(),
        };
        fail!(Unreachable, "it is admitted only after {} confirms this leader: {reason}", witness.address)
    }
}
