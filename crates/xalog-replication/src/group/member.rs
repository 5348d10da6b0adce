//! A member's process, which opens its directory as a follower or as the leader, in turns.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};
use xalog_engine::{Engine, EngineOptions, Promotion, RecoveryProgress, StoreError};
use xalog_log::{LogError, LogTip, SegmentId};

use super::{
    election::{Election, MemberReport},
    space_transfer::TransferBackoff,
    vm_generation::VmGeneration,
};
use crate::{
    condition::Watched,
    error::{MirrorError, Result, fail},
    exhaustion::retry_while_exhausted,
    merged_calls::answer_merged_calls,
    mirror::Mirror,
    node::MirroredNode,
    protocol::{Call, Peer, ReplicaStatus, Reply, Request, Response, run_blocking},
    startup::{Agreement, Statuses},
    state::{ReplicaState, Role},
    tuning::TICK_INTERVAL,
};

/// What a member remembers of its directory while it is not a follower.
struct LastLeadership {
    /// The member stays admitted if its log still reaches this tip.
    synced_tip: Option<LogTip>,
    /// Opening the engine has found it.
    damage: Option<LogError>,
}

pub struct GroupMember {
    pub(super) node: Arc<MirroredNode>,
    pub(super) election: Watched<Election>,
    /// Those for whose damage this process has transferred its leadership.
    pub(super) unrepaired_segments: Mutex<BTreeSet<SegmentId>>,
    /// Delays the transfers of this process's leadership because of a full volume.
    pub(super) space_transfer_backoff: Mutex<TransferBackoff>,
    process_id: u64,
    follower: Mutex<Option<Arc<Mirror>>>,
    vm_generation: Option<VmGeneration>,
    failure: SetOnce<MirrorError>,
}

impl GroupMember {
    /// The mirrors of `node` are the other members, and reach this one at `own_address`. Both matter only
    /// until the group exists.
    pub fn start(
        node: Arc<MirroredNode>,
        own_address: Option<String>,
        vm_generation: Option<VmGeneration>,
    ) -> Arc<Self> {
        if let Some(address) = own_address {
            node.own_address.get_or_init(|| address);
        }
        let member = Arc::new(Self {
            process_id: node.environment.scheduler.generate_random(),
            node,
            election: Watched::new(Election::new()),
            unrepaired_segments: Mutex::default(),
            space_transfer_backoff: Mutex::default(),
            follower: Mutex::default(),
            vm_generation,
            failure: SetOnce::new(),
        });
        member.node.group_member.get_or_init(|| Arc::downgrade(&member));
        let task_member = member.clone();
        member.node.transport.spawn_for_election(Box::pin(async move { task_member.run_heartbeats().await }));
        member
    }

    /// Follows other leaders until this member is elected. Then it returns like
    /// [`MirroredNode::open_engine`]. The engine fails with [`LogError::Superseded`] when the member steps
    /// down, and the caller closes it and calls this again. An error is final.
    pub async fn open_engine(
        self: &Arc<Self>,
        options: EngineOptions,
        progress: Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        self.election.modify(|election| election.step_down("its engine has stopped"));
        let synced_tip = self.node.close_store().await;
        let mut last_leadership = LastLeadership { synced_tip, damage: None };
        if !self.is_follower_directory().await? {
            // The store leads as a node with mirrors, and forms the group once they count.
            self.election.modify(|election| election.become_leader(ReplicaStatus::default()));
            match self.node.open_engine(options.clone(), progress.clone()).await {
                Ok(engine) => {
                    self.spawn_leader_monitor(&engine);
                    return Ok(engine);
                }
                Err(error) if !self.is_follower_directory().await? => return Err(error),
                Err(_) => self.election.modify(|election| election.step_down("the group already exists")),
            }
        }
        loop {
            let follower = self.open_follower(last_leadership, options.clone()).await?;
            progress.report_locked();
            let (state, promotion) = tokio::select! {
                biased;
                error = follower.run_until_failure() => return Err(error),
                result = self.follow_until_elected(&follower) => result?,
            };
            self.follower.lock().take();
            match self.take_leadership(state, promotion, &options, &progress).await {
                Err(MirrorError::Store(StoreError::Log(error @ LogError::Corrupted { .. }))) => {
                    self.election.modify(|election| election.step_down("its log is damaged"));
                    last_leadership = LastLeadership { synced_tip: None, damage: Some(error) };
                }
                result => return result,
            }
        }
    }

    async fn is_follower_directory(&self) -> Result<bool> {
        let read_role = || {
            let node = self.node.clone();
            run_blocking(&self.node.environment, move || node.read_role())
        };
        Ok(matches!(retry_while_exhausted(read_role).await?, None | Some(Role::Mirror | Role::Member)))
    }

    /// The member neither votes nor confirms until this returns, and each attempt compares the log with `synced_tip`.
    async fn open_follower(
        &self,
        LastLeadership { synced_tip, damage }: LastLeadership,
        options: EngineOptions,
    ) -> Result<Arc<Mirror>> {
        let open_directory = || {
            let (node, process_id) = (self.node.clone(), self.process_id);
            let (damage, options) = (damage.clone(), options.clone());
            run_blocking(&self.node.environment, move || {
                node.check_store_id()?;
                let follower = Mirror::open_follower(&node, process_id, synced_tip, damage)?;
                follower.get_replica().start_standby(&node.environment, options);
                Ok(follower)
            })
        };
        let follower = retry_while_exhausted(open_directory).await?;
        Ok(self.follower.lock().insert(follower).clone())
    }

    /// Returns the state of the closed directory.
    async fn follow_until_elected(
        &self,
        follower: &Arc<Mirror>,
    ) -> Result<(ReplicaState, Option<Promotion>)> {
        let environment = &self.node.environment;
        loop {
            // A follower whose disk has stalled waits here, and so does not become a candidate.
            let mirror = follower.clone();
            let status = run_blocking(environment, move || Ok(mirror.get_status())).await?;
            let latest_promise = self.election.modify(|election| {
                election.observe_follower(status.clone());
                election.start_election()
            });
            let Some(latest_promise) = latest_promise else {
                let _ =
                    timeout(TICK_INTERVAL, self.election.wait_until(Election::should_start_election)).await;
                continue;
            };
            let win_election = async {
                let own_vote = self.run_campaign(follower, &status, latest_promise).await?;
                let mirror = follower.clone();
                run_blocking(environment, move || mirror.close_for_leadership(&own_vote)).await
            };
            match win_election.await {
                Ok(state) => return Ok(state),
                Err(error) => tracing::warn!(%error, "the election has failed"),
            }
            self.election.modify(Election::abandon_election);
        }
    }

    async fn take_leadership(
        self: &Arc<Self>,
        state: ReplicaState,
        promotion: Option<Promotion>,
        options: &EngineOptions,
        progress: &Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        tracing::info!(epoch = state.promised_epoch, "elected");
        let agreement = Agreement { epoch: state.promised_epoch, state, statuses: Statuses::new() };
        let engine = self.node.recover_engine(Some(&agreement), options, progress, promotion).await?;
        self.node.start_replication(&engine, Some(agreement));
        self.spawn_leader_monitor(&engine);
        // `FIRST_BATCH`: the adopted log is final only once a follower has a batch of this epoch.
        self.node.wait_for_first_copy().await;
        Ok(engine)
    }

    pub(super) async fn wait_for_step_down(&self) -> LogError {
        self.election.wait_until(|election| !election.is_leader()).await;
        let reason = self.election.lock().get_step_down_reason();
        LogError::Superseded(format!("this member no longer leads, because {reason}"))
    }

    /// Ends the leadership with the engine, and the engine with the leadership.
    fn spawn_leader_monitor(self: &Arc<Self>, engine: &Engine) {
        let (member, engine, set) = (self.clone(), engine.clone(), self.node.get_mirror_set());
        if let Some(set) = &set {
            set.spawn_task(self.clone().transfer_while_full(set.clone()));
        }
        self.node.transport.spawn(Box::pin(async move {
            let log = engine.get_log();
            loop {
                if let Some(set) = &set {
                    let (status, log_phase) = set.describe_leader(member.process_id);
                    let is_overdue = engine.is_checkpoint_overdue();
                    member.election.modify(|election| {
                        election.observe_leader(status, log_phase);
                        election.observe_checkpoint(is_overdue);
                    });
                }
                // The engine learns of its log's failure on a request thread, which a sync may have stalled.
                tokio::select! {
                    biased;
                    _ = log.wait_for_failure() => break,
                    _ = engine.wait_for_failure() => break,
                    error = member.wait_for_step_down() => return log.fail_with(error),
                    () = sleep(TICK_INTERVAL) => {}
                }
            }
            member.election.modify(|election| election.step_down("its engine has stopped"));
        }));
    }

    pub fn get_report(&self) -> MemberReport {
        self.election.lock().create_report()
    }

    pub async fn wait_until_not_leader(&self) {
        self.wait_for_step_down().await;
    }

    /// False while the store is still a node with mirrors.
    pub fn has_elections(&self) -> bool {
        self.node.has_formed_group.load(Ordering::Acquire)
            || self.election.lock().get_status().membership.has_elections
    }

    /// Before the group exists, those of its future members.
    pub fn list_member_addresses(&self) -> Vec<String> {
        let election = self.election.lock();
        let membership = &election.get_status().membership;
        if !membership.has_elections {
            return self
                .node
                .configured_addresses
                .iter()
                .chain(self.node.own_address.get())
                .cloned()
                .collect();
        }
        membership.members.iter().map(|member| member.address.clone()).collect()
    }

    pub(super) fn get_follower(&self) -> Option<Arc<Mirror>> {
        self.follower.lock().clone()
    }

    /// A memory snapshot restores the admission, but not the later promises and records.
    pub(super) fn check_vm_generation(&self) -> Result<()> {
        if !self.vm_generation.as_ref().is_some_and(VmGeneration::has_changed) {
            return Ok(());
        }
        const REASON: &str = "its virtual machine was restored from a snapshot";
        let error = MirrorError::Unreachable(format!("the member must restart, because {REASON}"));
        let _ = self.failure.set(error.clone());
        self.election.modify(|election| election.step_down(REASON));
        Err(error)
    }

    /// The process must exit when this returns.
    pub async fn wait_for_failure(&self) -> MirrorError {
        self.failure.wait().await.clone()
    }

    async fn handle_call(&self, call: Call) -> Reply {
        let response = match call.request {
            Request::Heartbeat(heartbeat) => self.election.modify(|election| {
                election.receive_heartbeat(&heartbeat);
                Response::Heartbeat(Box::new(election.create_heartbeat()))
            }),
            Request::ListMirrors
            | Request::TransferLeadership { .. }
            | Request::ReplaceMember { .. }
            | Request::ForceAdmission => Response::Mirrors(self.run_command(call.request).await?),
            Request::AddMirror { .. } | Request::DropMirror { .. } if self.has_elections() => {
                fail!(Refused, "a group always has three members; use `xalog replace-member`")
            }
            _ => {
                return match (self.get_follower(), &call.request) {
                    (Some(follower), _) => follower.connect().call(call).await,
                    (None, Request::GetStatus | Request::InspectCopy { .. } | Request::Vote { .. })
                        if self.has_elections() =>
                    {
                        fail!(Unreachable, "it is not a follower yet")
                    }
                    (None, Request::GetStatus | Request::InspectCopy { .. } | Request::Vote { .. }) => fail!(
                        Unreachable,
                        "it is starting or leads a store; only one member of a new group may have a store"
                    ),
                    (None, _) => self.node.create_peer().call(call).await,
                };
            }
        };
        Ok((response, Bytes::new()))
    }

    pub fn create_peer(self: &Arc<Self>) -> Arc<dyn Peer> {
        Arc::new(MemberPeer(self.clone()))
    }
}

struct MemberPeer(Arc<GroupMember>);

impl Peer for MemberPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let member = self.0.clone();
        Box::pin(async move {
            let reply = member.handle_call(call).await;
            member.check_vm_generation().and(reply.map_err(MirrorError::into_remote))
        })
    }

    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        answer_merged_calls(self, calls)
    }
}
