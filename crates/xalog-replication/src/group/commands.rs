//! The operator's requests to a member.

use tokio::time::timeout;
use xalog_log::SegmentId;

use super::member::GroupMember;
use crate::{
    error::{Result, fail},
    mirror_set::MirrorSet,
    protocol::{MirrorPhase, MirrorSummary, Request, run_blocking},
    set_state::{MirrorState, SetState},
    tuning::{DRAIN_TIMEOUT, LEADERSHIP_TRANSFER_TIMEOUT, MEMBER_HEARTBEAT_TIMEOUT},
};

/// A leader that has stopped writing must step down, even if the operator's call is cancelled.
struct StepDownGuard<'a> {
    member: &'a GroupMember,
    successor_id: u64,
}

impl Drop for StepDownGuard<'_> {
    fn drop(&mut self) {
        self.member.election.modify(|election| election.transfer_leadership(self.successor_id));
    }
}

impl GroupMember {
    pub(super) async fn run_command(&self, request: Request) -> Result<Vec<MirrorSummary>> {
        match request {
            Request::TransferLeadership { address } => self.transfer_leadership(address.as_deref()).await?,
            Request::ReplaceMember { old_address, new_address } => {
                self.require_leadership()?.start_replacement(&old_address, &new_address).await?;
            }
            Request::ForceAdmission => {
                let Some(follower) = self.get_follower() else {
                    fail!(Refused, "this member leads or is starting")
                };
                run_blocking(&self.node.environment, move || follower.force_admission()).await?;
            }
            // An empty list would mean a store without mirrors.
            _ if self.list_members().is_empty() && !self.election.lock().is_leader() => {
                fail!(Unreachable, "this member is starting or has not joined its group; ask another member")
            }
            // A node that is becoming a group has no members yet.
            _ if self.list_members().is_empty() => return Ok(self.node.list_startup_mirrors()),
            _ => {}
        }
        Ok(self.list_members())
    }

    /// A leader adds what its sessions know, and the directories that are to become members.
    pub fn list_members(&self) -> Vec<MirrorSummary> {
        let mut members = self.election.lock().list_members();
        if self.election.lock().is_leader() {
            let mut sessions = self.node.list_mirrors();
            for session in sessions.iter_mut().filter(|session| session.phase == MirrorPhase::Counting) {
                let member = members.iter().find(|member| member.address == session.address);
                if member.is_some_and(|member| member.phase == MirrorPhase::CatchingUp) {
                    session.phase = MirrorPhase::CatchingUp;
                }
            }
            members.splice(0..0, sessions);
            members.sort_by(|left, right| left.address.cmp(&right.address));
            members.dedup_by(|right, left| left.address == right.address);
        }
        members
    }

    /// True if this member leads a group, and no follower can confirm a batch or a read.
    pub fn is_leader_without_quorum(&self) -> bool {
        self.require_leadership().is_ok_and(|set| set.state.lock().get_confirmed_tip().is_none())
    }

    fn require_leadership(&self) -> Result<std::sync::Arc<MirrorSet>> {
        let is_leader = self.election.lock().is_leader();
        match self.node.get_mirror_set().filter(|_| is_leader) {
            Some(set) if self.has_elections() => Ok(set),
            Some(_) => fail!(Refused, "the group forms once exactly two peers count; see `xalog mirrors`"),
            None => fail!(Unreachable, "this member does not lead its group"),
        }
    }

    /// A leader hands over if it can, so that its group does not wait for the election timeout.
    pub async fn prepare_shutdown(&self) {
        if self.require_leadership().is_ok()
            && let Err(error) = self.transfer_leadership(None).await
        {
            tracing::warn!(%error, "stopping without a successor");
        }
    }

    /// Follows a failed repair. The followers may have the records of `segment` in other files, because they have cleaned
    /// it, or have not received it from the cleaner yet. A successor's snapshot then replaces it here. Every copy may be
    /// damaged, so a process tries this once for each segment.
    pub(crate) async fn transfer_for_damage(&self, segment: SegmentId) {
        // As a follower, this member loses its admission to the damage, so the other two must be a quorum.
        let has_both_followers = |state: &SetState| {
            state
                .list_members()
                .all(|(_, mirror)| state.is_counting(mirror) && mirror.confirmed_tip.is_some())
        };
        if !self.require_leadership().is_ok_and(|set| has_both_followers(&set.state.lock()))
            || !self.unrepaired_segments.lock().insert(segment)
        {
            return;
        }
        tracing::warn!(%segment, "transferring the leadership, because no follower has supplied a damaged batch");
        if let Err(error) = self.transfer_leadership(None).await {
            tracing::warn!(%segment, %error, "cannot transfer the leadership");
            self.unrepaired_segments.lock().remove(&segment);
        }
    }

    /// Steps down in favor of the follower at `address`, or of the one with the latest log. The followers
    /// then hold an ordinary election, without its timeout.
    pub(super) async fn transfer_leadership(&self, address: Option<&str>) -> Result<()> {
        let set = self.require_leadership()?;
        if address.is_some_and(|address| {
            set.state.lock().membership.find_id(address) == Some(set.store.get_directory_id())
        }) {
            return Ok(());
        }
        if let Some(address) = address
            && !set.state.lock().membership.contains_address(address)
        {
            fail!(Refused, "{address:?} is not a member of this group; see `xalog mirrors`");
        }
        let required_address = address.map(str::to_owned);
        let find_successor = move |state: &SetState| {
            let is_eligible = |(address, mirror): &(&String, &MirrorState)| {
                required_address.as_ref().is_none_or(|required| required == *address)
                    && state.is_counting(mirror)
            };
            let followers = state.list_members().filter(is_eligible);
            followers.filter_map(|(_, mirror)| Some((mirror.confirmed_tip?, mirror.id))).max()
        };
        // A follower reports `following` from a new leader's first heartbeat, which may precede its session.
        // The session may need an installation, so this wait precedes `installation_lock`.
        let find = find_successor.clone();
        let has_successor = move |state: &SetState| find(state).is_some();
        tokio::select! {
            biased;
            error = self.wait_for_step_down() => fail!(Unreachable, "{error}"),
            _ = timeout(LEADERSHIP_TRANSFER_TIMEOUT, set.state.wait_until(has_successor)) => {}
        }
        let installation_guard = timeout(LEADERSHIP_TRANSFER_TIMEOUT, set.installation_lock.write()).await;
        let (tip, find) = (set.get_tip(), find_successor.clone());
        let is_settled = move |state: &SetState| find(state).is_none_or(|(confirmed, _)| confirmed >= tip);
        let _ = timeout(LEADERSHIP_TRANSFER_TIMEOUT, set.state.wait_until(is_settled)).await;
        let Some((_, id)) = find_successor(&set.state.lock()).filter(|(confirmed, _)| *confirmed >= tip)
        else {
            let subject = address.map_or("no member is".into(), |address| format!("{address} is not"));
            fail!(Refused, "{subject} an admitted follower that keeps up; see `xalog mirrors`")
        };
        let readiness = self
            .election
            .wait_until(move |election| !election.is_leader() || election.is_successor_ready(id));
        let _ = timeout(MEMBER_HEARTBEAT_TIMEOUT, readiness).await;
        // A batch that the successor lacked would be a diverged tail here, which only a snapshot replaces.
        let step_down_guard = StepDownGuard { member: self, successor_id: id };
        let drain_log = async {
            let tip = Some(set.engine.get_log().stop_writing().await);
            let has_tip = move |mirror: &MirrorState| mirror.id == id && mirror.confirmed_tip >= tip;
            set.state.wait_until(move |state| state.mirrors.values().any(has_tip)).await;
        };
        let _ = timeout(DRAIN_TIMEOUT, drain_log).await;
        drop((step_down_guard, installation_guard));
        drop(set);
        let election = self.election.wait_until(|election| election.find_leader().is_some());
        let _ = timeout(LEADERSHIP_TRANSFER_TIMEOUT, election).await;
        Ok(())
    }
}
