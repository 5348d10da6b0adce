//! The leader's changes of the membership: a node with two mirrors becomes a group, and a directory that
//! has caught up replaces one follower.

use std::sync::Arc;

use tokio::time::{sleep, timeout};

use super::MEMBER_COUNT;
use crate::{
    error::{Result, fail},
    mirror_set::MirrorSet,
    protocol::Request,
    set_state::{MirrorState, SetState},
    state::{Member, MembershipVersion, ReplicaState, Role},
    tuning::{REPLACEMENT_TIMEOUT, SESSION_RETRY_DELAY},
};

impl SetState {
    /// Both mirrors count and run `xalog serve --peer`, so no other node can have replaced this one.
    pub fn can_form_group(&self) -> bool {
        let is_peer = |mirror: &MirrorState| {
            mirror.process_id.is_some()
                && mirror.confirmed_tip.is_some()
                && mirror.dropped_at.is_none()
                && mirror.stored_version == self.membership.version
                && self.is_counting(mirror)
        };
        self.mirrors.len() == MEMBER_COUNT - 1 && self.mirrors.values().all(is_peer)
    }

    /// Returns a directory that has caught up and is no member, and the address of the one that it replaces.
    fn find_replacement(&self) -> Option<(Member, &String)> {
        self.mirrors.iter().find_map(|(address, mirror)| {
            let is_ready = mirror.is_ready && mirror.confirmed_tip.is_some() && mirror.process_id.is_some();
            let mut old_addresses = [address].into_iter().chain(&mirror.replaced_address);
            let old_address = old_addresses.find(|address| self.membership.contains_address(address))?;
            (is_ready && !self.membership.contains_id(mirror.id))
                .then(|| (Member { address: address.clone(), id: mirror.id }, old_address))
        })
    }
}

impl MirrorSet {
    /// Returns `stored` with this node as the third member.
    pub fn plan_group(&self, stored: &ReplicaState, own_address: &str) -> ReplicaState {
        let log = self.engine.get_log();
        let (store_id, promised_epoch) = (Some(log.get_store_id()), log.get_incarnation());
        let mut planned = ReplicaState { role: Role::Member, store_id, promised_epoch, ..stored.clone() };
        planned.membership.has_elections = true;
        planned.membership.members.push(Member { address: own_address.into(), id: stored.id });
        planned
    }

    /// Starts filling the directory at `new_address`, and gives up any earlier one.
    pub(super) async fn start_replacement(
        self: &Arc<Self>,
        old_address: &str,
        new_address: &str,
    ) -> Result<()> {
        if self.state.lock().membership.contains_address(new_address) {
            fail!(Refused, "{new_address} is already a member");
        }
        let store_id = self.engine.get_store_id();
        let id = match self.connect(new_address)?.call_for_status(Request::GetStatus).await {
            Err(error) => fail!(Refused, "{new_address}: {error}"),
            Ok(status) if status.process_id.is_none() || status.store_id.is_some_and(|id| id != store_id) => {
                fail!(Refused, "{new_address} must run `xalog serve --peer` on an empty directory")
            }
            Ok(status) => status.id,
        };
        let _guard = self.replacement_lock.lock().await;
        let is_new = self.state.modify(|SetState { membership, mirrors, .. }| {
            if !membership.contains_address(old_address) || !mirrors.contains_key(old_address) {
                fail!(Refused, "{old_address:?} is not a follower in this group; see `xalog mirrors`");
            }
            if membership.contains_address(new_address) || membership.contains_id(id) {
                fail!(Refused, "{new_address} is already a member, or has a copy of a member's directory");
            }
            mirrors.retain(|address, _| membership.contains_address(address) || address == new_address);
            let is_new = !mirrors.contains_key(new_address);
            mirrors.entry(new_address.into()).or_default().replaced_address = Some(old_address.into());
            Ok(is_new)
        })?;
        if is_new {
            self.spawn_task(self.clone().run_sessions(new_address.into()));
        }
        Ok(())
    }

    /// Returns whether the follower that is not at `old_address` answers now, and has every batch sent so far.
    /// Otherwise the store would depend on a follower that has failed since its last confirmation.
    async fn confirm_retained_follower(&self, old_address: &str) -> bool {
        let (log, old_address, tip) =
            (self.engine.get_log(), old_address.to_owned(), self.state.lock().sent_tip);
        let round = log.get_epoch_rounds().get_next_round();
        log.request_epoch_round(round);
        let has_answered = move |state: &SetState| {
            state.list_members().any(|(address, mirror)| {
                *address != old_address
                    && state.is_counting(mirror)
                    && mirror.confirmed_tip >= Some(tip)
                    && mirror.confirmed_round >= round
            })
        };
        timeout(REPLACEMENT_TIMEOUT, self.state.wait_until(has_answered)).await.is_ok()
    }

    /// A slow follower has no error of its own, so nothing else tells the operator why the replacement waits.
    fn report_retained_follower(&self, new_address: &str, has_confirmed: bool) {
        let error = (!has_confirmed).then(|| {
            format!("it joins only after the retained follower confirms the latest batch within {REPLACEMENT_TIMEOUT:?}")
        });
        self.update_mirror(new_address, |mirror| mirror.witness_error = error);
    }

    fn find_admitted_process(&self, address: &str) -> Option<u64> {
        self.state.lock().mirrors.get(address).filter(|mirror| mirror.is_admitted)?.process_id
    }

    /// Lets the new member of `version` join once the removed follower has stored it. Otherwise a retained follower that
    /// has restarted and the new member would wait for each other. A process that was admitted has lost no promise.
    async fn wait_for_removal_witness(
        self: Arc<Self>,
        address: String,
        process_id: u64,
        version: MembershipVersion,
    ) {
        let Ok(link) = self.connect(&address) else { return };
        let poll_status = async {
            while !link.call_for_status(Request::GetStatus).await.is_ok_and(|status| {
                (status.process_id, status.promised_epoch, status.membership.version)
                    == (Some(process_id), link.epoch, version)
            }) {
                sleep(SESSION_RETRY_DELAY).await;
            }
        };
        let is_unneeded = move |state: &SetState| {
            state.membership.version != version || state.list_members().all(|(_, mirror)| mirror.has_joined)
        };
        tokio::select! {
            biased;
            () = self.state.wait_until(is_unneeded) => {}
            () = poll_status => self.state.modify(|state| state.witnessed_version = Some(version)),
        }
    }

    /// An empty directory at a member's address has a new ID, so it replaces that member too.
    pub async fn replace_members(self: &Arc<Self>, mut stored: ReplicaState) {
        loop {
            self.state.wait_until(|state| state.find_replacement().is_some()).await;
            let guard = self.replacement_lock.lock().await;
            let replacement = self.state.lock().find_replacement().map(|(new, old)| (new, old.clone()));
            let Some((new_member, old_address)) = replacement else { continue };
            if !self.confirm_retained_follower(&old_address).await {
                self.report_retained_follower(&new_member.address, false);
                continue;
            }
            // `RETAINED_LOG`: what only the old follower has confirmed must be on the retained one.
            let tip = self.state.modify(|state| {
                state.leaving_id = stored.membership.find_id(&old_address);
                state.sent_tip
            });
            let is_retained = timeout(REPLACEMENT_TIMEOUT, self.wait_for_copy(tip)).await.is_ok();
            self.report_retained_follower(&new_member.address, is_retained);
            if is_retained {
                let mut planned = stored.clone();
                planned.membership.members.retain(|member| member.address != old_address);
                planned.membership.members.push(new_member);
                assert_eq!(planned.membership.members.len(), MEMBER_COUNT, "two quorums would not overlap");
                let process_id = self.find_admitted_process(&old_address);
                self.change_membership(&mut stored, planned).await;
                if let Some(process_id) =
                    process_id.filter(|_| !stored.membership.contains_address(&old_address))
                {
                    let version = stored.membership.version;
                    self.spawn_task(self.clone().wait_for_removal_witness(old_address, process_id, version));
                }
            }
            self.state.modify(|state| state.leaving_id = None);
            drop(guard);
            if !is_retained {
                sleep(REPLACEMENT_TIMEOUT).await;
            }
        }
    }
}
