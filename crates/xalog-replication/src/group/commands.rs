//! The operator's requests to a member, and transfers of the leadership.

use std::{collections::BTreeSet, sync::Arc};

use tokio::time::{Instant, sleep, timeout};
use xalog_log::SegmentId;

use super::{Directory, GroupMember};
use crate::{
    control::{
        Command, Event, Heartbeat, Machine, MemberList, MemberPhase, MemberSummary, Successor, TransferCause,
    },
    error::{ReplicationError, Result, fail},
    protocol::{ControlRequest, Replacement},
    replicator::LeaderReplicator,
    tuning::{
        CLAIM_WAIT_TIMEOUT, DRAIN_TIMEOUT, LEADERSHIP_TRANSFER_TIMEOUT, MEMBER_HEARTBEAT_TIMEOUT,
        SHUTDOWN_DEMOTION_TIMEOUT, SUCCESSOR_POLL_INTERVAL, TICK_INTERVAL, VOTE_TIMEOUT_TICKS,
    },
};

/// A leader that has stopped writing must step down, even if the operator's call is cancelled.
struct StepDownGuard<'a> {
    member: &'a Arc<GroupMember>,
    epoch: u64,
    cause: TransferCause,
    successor_id: u64,
}

impl Drop for StepDownGuard<'_> {
    fn drop(&mut self) {
        let Self { member, epoch, cause, successor_id } = *self;
        member.end_leadership(epoch, Event::LogDrained { cause, successor_id });
    }
}

impl GroupMember {
    pub(super) async fn run_command(self: &Arc<Self>, request: ControlRequest) -> Result<MemberList> {
        let is_learner = matches!(request, ControlRequest::AddLearner(_));
        let event = match request {
            ControlRequest::Heartbeat(_)
            | ControlRequest::WaitForConfirmation(_)
            | ControlRequest::ListMembers(()) => {
                let mut list = self.list_members();
                list.is_from_leader &= !self.machine.lock().may_be_cut_off();
                return Ok(list);
            }
            ControlRequest::TransferLeadership(address) => {
                self.transfer_leadership(
                    Some(&*address).filter(|address| !address.is_empty()),
                    TransferCause::Command,
                )
                .await?;
                return Ok(self.list_members());
            }
            ControlRequest::ReportLostRecords(()) => Event::RecordsLost,
            ControlRequest::AddVoter(address) | ControlRequest::AddLearner(address) => {
                Event::Command(Command::AddMember {
                    directory: self.inspect_directory(&address).await?,
                    address,
                    is_learner,
                })
            }
            ControlRequest::ReplaceMember(Replacement { old_address, new_address }) => {
                self.refuse_alias(&old_address).await?;
                // A learner that does not answer may be cut off for a moment, whereas an unknown address may be wrong.
                let is_listed = self.machine.lock().list_members().contains_address(&new_address);
                let directory =
                    self.inspect_directory(&new_address).await.map_err(|error| match is_listed {
                        true => ReplicationError::Unreachable(error.to_string()),
                        false => error,
                    })?;
                Event::Command(Command::ReplaceMember { old_address, new_address, directory })
            }
            ControlRequest::RemoveMember(address) => {
                self.refuse_alias(&address).await?;
                Event::Command(Command::RemoveMember { address })
            }
            ControlRequest::ForceRemoval(address) => Event::Command(Command::ForceRemoval {
                address,
                new_id: self.environment.scheduler.generate_random(),
            }),
            ControlRequest::ForceAdmission(()) => {
                // A claim for the previous process would end the recovered state if it arrived afterwards.
                let _ =
                    timeout(CLAIM_WAIT_TIMEOUT, self.machine.wait_until(Machine::has_claims_of_all_members))
                        .await;
                Event::Command(Command::ForceAdmission)
            }
            ControlRequest::StepDownWithoutQuorum(()) => Event::Command(Command::StepDownWithoutQuorum),
            ControlRequest::FinalizeUpgrade(()) => Event::Command(Command::FinalizeUpgrade),
        };
        self.machine.modify(|machine| self.run_step(machine, event))?;
        Ok(self.list_members())
    }

    /// A command for an address that is not listed succeeds, because it may be a repetition. This refuses it if a member
    /// answers there.
    async fn refuse_alias(&self, address: &str) -> Result<()> {
        let membership = self.machine.lock().create_heartbeat().stored.membership;
        if membership.find_by_address(address).is_none()
            && let Ok(peer) = self.probe_address(address, Box::default()).await
            && let Some(member) = membership.find_by_id(peer.stored.id)
        {
            fail!(
                Refused,
                "{address:?} is not a member of this group, but the member {:?} answers there; use that address",
                member.address
            );
        }
        Ok(())
    }

    async fn inspect_directory(&self, address: &str) -> Result<Heartbeat> {
        let heartbeat = self.machine.lock().create_heartbeat().into();
        self.probe_address(address, heartbeat).await.map_err(|error| {
            ReplicationError::Refused(format!(
                "{address} must run `xalog serve --peer` on an empty directory: {error}"
            ))
        })
    }

    /// A leader adds what its sessions know.
    pub fn list_members(&self) -> MemberList {
        let mut list = self.machine.lock().list_members();
        let Some(replicator) = self.get_replicator().filter(|_| list.is_from_leader) else { return list };
        let state = replicator.state.lock();
        for member in list.members.iter_mut().filter(|member| member.phase() != MemberPhase::Unreachable) {
            let Some(follower) = state.followers.get(&member.address) else { continue };
            if follower.confirmed_tip.is_none() {
                member.set_phase(if follower.session_error.is_some() {
                    MemberPhase::Unreachable
                } else {
                    MemberPhase::CatchingUp
                });
            }
            member.lag_record_count =
                state.sent_tip.sequence.saturating_sub(follower.highest_tip.map_or(0, |tip| tip.sequence));
            member.last_error = follower
                .session_error
                .clone()
                .or(follower.checkpoint_error.clone())
                .or(member.last_error.take());
        }
        list
    }

    /// The other members, if this one leads.
    pub fn list_followers(&self) -> Vec<MemberSummary> {
        let MemberList { members, is_from_leader, .. } = self.list_members();
        members
            .into_iter()
            .filter(|member| is_from_leader && member.phase() != MemberPhase::Leading)
            .collect()
    }

    pub(super) fn get_replicator(&self) -> Option<Arc<LeaderReplicator>> {
        let Directory::Leading(store) = &*self.directory.lock() else { return None };
        store.get_replicator()
    }

    /// True if this member leads, and too few followers can confirm a batch or a read.
    pub fn is_leader_without_quorum(&self) -> bool {
        self.get_replicator().is_some_and(|replicator| replicator.state.lock().get_confirmed_tip().is_none())
    }

    /// A leader hands over if the others can go on without it, so that they do not wait for the election timeout.
    pub async fn prepare_shutdown(self: &Arc<Self>) {
        self.report_event(Event::StopRequested);
        let demotion = self.machine.wait_until(|machine| !machine.should_delay_shutdown());
        if timeout(SHUTDOWN_DEMOTION_TIMEOUT, demotion).await.is_err() {
            tracing::warn!(
                "stopping before a silent voter is demoted; the next process will wait for that voter"
            );
        }
        if self.get_replicator().is_some_and(|replicator| replicator.state.lock().plan.can_spare_leader())
            && let Err(error) = self.transfer_leadership(None, TransferCause::Shutdown).await
        {
            tracing::warn!(%error, "stopping without a successor");
        }
        let serial_number = self.report_numbered_event(Event::Stopping);
        let delivery = self.machine.wait_until(move |machine| !machine.awaits_leader_reply(serial_number));
        let _ = timeout(MEMBER_HEARTBEAT_TIMEOUT, delivery).await;
    }

    pub(super) async fn transfer_unless_busy(self: Arc<Self>, address: Option<String>, cause: TransferCause) {
        let Ok(_guard) = self.transfer_lock.try_lock() else { return };
        tracing::warn!("transferring the leadership, because {cause}");
        if let Err(error) = self.transfer_leadership(address.as_deref(), cause).await {
            tracing::warn!(%error, "cannot transfer the leadership");
        }
    }

    /// Follows a failed repair. The followers may have the records of `segment` in other files, because they have cleaned
    /// it, or have not received it from the cleaner yet. A successor's file transfer then replaces it here. Every copy may
    /// be damaged, so a process tries this once for each segment.
    /// `holder_addresses` are the followers whose replies show that they may have those records.
    pub(crate) async fn transfer_for_damage(
        self: &Arc<Self>,
        segment: SegmentId,
        holder_addresses: &BTreeSet<String>,
    ) {
        let successors = self.machine.lock().list_successors();
        let holder = successors
            .into_iter()
            .filter(|successor| successor.has_caught_up && holder_addresses.contains(&successor.address))
            .max_by_key(Successor::get_preference);
        // As a follower, this member may lose its recovered state to the damage. Unless the others are a quorum,
        // commits then wait for its repair, which only a successor with the records can complete.
        let is_needed = self.machine.lock().find_stop_blocker().is_some();
        if (is_needed && holder.is_none()) || !self.unrepaired_segments.lock().insert(segment) {
            return;
        }
        tracing::warn!(%segment, "transferring the leadership, because no follower has supplied a damaged batch");
        if let Err(error) = self
            .transfer_leadership(holder.as_ref().map(|holder| &*holder.address), TransferCause::Damage)
            .await
        {
            tracing::warn!(%segment, %error, "cannot transfer the leadership");
            self.unrepaired_segments.lock().remove(&segment);
        }
    }

    /// Returns the preferred successor of those that have confirmed the current tip, once there is one.
    async fn wait_for_successor(
        &self,
        replicator: &LeaderReplicator,
        address: Option<&str>,
    ) -> Result<Successor> {
        let tip = replicator.get_sent_tip();
        let start_time = Instant::now();
        let find_successor = async {
            loop {
                let mut successors = self.machine.lock().list_successors();
                // The ablest voter may not be the first to confirm `tip`, but it may also have stalled.
                if address.is_none() && start_time.elapsed() < LEADERSHIP_TRANSFER_TIMEOUT / 2 {
                    let current_successors = successors.iter().filter(|successor| successor.has_caught_up);
                    let best_eligibility = current_successors.map(|successor| successor.eligibility).max();
                    successors.retain(|successor| Some(successor.eligibility) >= best_eligibility);
                }
                let get_tip = |successor: &Successor| {
                    replicator.state.lock().followers.get(&successor.address)?.confirmed_tip
                };
                successors.retain(|successor| {
                    address.is_none_or(|address| address == successor.address)
                        && get_tip(successor) >= Some(tip)
                });
                match successors
                    .into_iter()
                    .max_by_key(|successor| (successor.get_preference(), get_tip(successor)))
                {
                    Some(successor) => return successor,
                    None => sleep(SUCCESSOR_POLL_INTERVAL).await,
                }
            }
        };
        tokio::select! {
            biased;
            error = self.wait_for_step_down(tip.incarnation) => fail!(Unreachable, "{error}"),
            successor = find_successor => return Ok(successor),
            () = sleep(LEADERSHIP_TRANSFER_TIMEOUT) => {}
        }
        let subject = address.map_or("no member is".into(), |address| format!("{address} is not"));
        fail!(Refused, "{subject} a recovered follower that keeps up and votes; see `xalog members`")
    }

    /// Steps down in favor of the voter at `address`, or of the preferred one. The voters then hold an ordinary
    /// election, without its timeout.
    async fn transfer_leadership(
        self: &Arc<Self>,
        address: Option<&str>,
        cause: TransferCause,
    ) -> Result<()> {
        let MemberList { members, is_from_leader, .. } = self.list_members();
        let find_phase =
            |address| members.iter().find(|member| member.address == address).map(MemberSummary::phase);
        let replicator = match (address.map(|address| (address, find_phase(address))), self.get_replicator())
        {
            _ if !is_from_leader => fail!(Unreachable, "this member does not lead its group"),
            (Some((_, Some(MemberPhase::Leading))), _) => return Ok(()),
            (Some((address, None)), _) => {
                fail!(Refused, "{address:?} is not a member of this group; see `xalog members`")
            }
            (_, None) if members.len() == 1 => fail!(Refused, "this store has no other member"),
            (_, None) => fail!(Unreachable, "this member has not opened its store yet"),
            (_, Some(replicator)) => replicator,
        };
        // A successor's session may need an installation, so this wait precedes `installation_lock`.
        self.wait_for_successor(&replicator, address).await?;
        let installation_guard =
            timeout(LEADERSHIP_TRANSFER_TIMEOUT, replicator.installation_lock.write()).await;
        let Successor { address, id: successor_id, .. } =
            self.wait_for_successor(&replicator, address).await?;
        // A batch that the successor lacked would be a diverged tail here, which only a file transfer replaces.
        let log = replicator.engine.get_log();
        let step_down_guard =
            StepDownGuard { member: self, epoch: log.get_incarnation(), cause, successor_id };
        let drain_log = async {
            let tip = Some(log.stop_writing().await);
            replicator
                .state
                .wait_until(move |state| {
                    state.followers.get(&address).is_none_or(|follower| follower.confirmed_tip >= tip)
                })
                .await;
        };
        let _ = timeout(DRAIN_TIMEOUT, drain_log).await;
        drop((step_down_guard, installation_guard));
        drop(replicator);
        let wait_for_election = |duration| {
            timeout(
                duration,
                self.machine.wait_until(|machine| machine.is_leader() || machine.find_leader().is_some()),
            )
        };
        let mut result = wait_for_election(LEADERSHIP_TRANSFER_TIMEOUT).await;
        // Each candidate whose disk has stalled gives up its campaign, and the next one needs this process's vote.
        let spare_count = self.machine.lock().count_spare_voters();
        for _ in 0..spare_count {
            if result.is_ok() || cause != TransferCause::Shutdown || !self.machine.lock().knows_candidate() {
                break;
            }
            result = wait_for_election(TICK_INTERVAL * VOTE_TIMEOUT_TICKS).await;
        }
        Ok(())
    }
}
