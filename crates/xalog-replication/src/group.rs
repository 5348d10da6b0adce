//! A member's process. It feeds the [`Machine`] with events, and carries out its actions.

mod adoption;
mod client_hosts;
mod commands;
mod confirmation;
mod heartbeats;
mod index_probe;
mod lifecycle;
mod outdated_archivers;
mod startup;
mod tail_repair;
mod tokens;
mod vm_generation;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use parking_lot::Mutex;
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, sleep, timeout},
};
pub use vm_generation::{VM_CLOCK_PATH, VmGeneration};
use xalog_log::{LogError, SegmentId, StoreId, format::get_max_format};
use xalog_platform::Environment;

use self::{client_hosts::ClientHosts, outdated_archivers::OutdatedArchivers};
use crate::{
    condition::Watched,
    control::{Action, CommandError, Config, Event, Heartbeat, Machine, MemberReport, ReplicationPlan},
    error::{ReplicationError, Result, fail},
    follower::Follower,
    merged_calls::answer_merged_calls,
    open_store::OpenStore,
    protocol::{Call, ControlRequest, ControlResponse, Peer, Reply, Request, Response, Transport},
    transfer::TransferProgress,
    tuning::{DISK_PROBE_TIMEOUT, HEARTBEAT_INTERVAL, MEMBER_HEARTBEAT_TIMEOUT, STARTUP_WAIT_TIMEOUT},
};

#[derive(Clone, Default)]
pub struct MemberOptions {
    pub data_directory: PathBuf,
    /// Any other store is refused.
    pub expected_store_id: Option<StoreId>,
    /// `None` if other members could not connect to it. A directory that has joined a group remembers its own.
    pub own_address: Option<String>,
    /// The other voters of a new group. They also keep an old image of a sole voter from serving alone.
    pub peer_addresses: Vec<String>,
    pub leader_priority: u32,
}

#[derive(Clone, Default)]
enum Directory {
    #[default]
    Closed,
    Following(Arc<Follower>),
    Leading(Arc<OpenStore>),
}

pub struct GroupMember {
    pub(crate) environment: Environment,
    pub(crate) transport: Arc<dyn Transport>,
    /// Of the latest file transfer that this member has started.
    pub progress: TransferProgress,
    /// The clients' tokens that this process has confirmed.
    pub confirmed_token_count: AtomicU64,
    options: MemberOptions,
    process_id: u64,
    machine: Watched<Machine>,
    /// Separate from `machine`, so that the cost of an event does not grow with the number of watching clients.
    voter_addresses: watch::Sender<Vec<String>>,
    directory: Watched<Directory>,
    confirmation: Watched<confirmation::Confirmation>,
    /// The leader's address and a link to it. Its holder requests a confirmation for all subscriptions.
    confirmation_link: tokio::sync::Mutex<Option<(String, crate::protocol::Link)>>,
    /// The actions that no task has taken yet.
    directory_action: Watched<Option<Action>>,
    next_plan: Watched<Option<ReplicationPlan>>,
    next_heartbeats: Mutex<BTreeMap<String, Watched<Option<Box<Heartbeat>>>>>,
    /// These three are for the next [`crate::control::HealthSample`].
    squared_sync_seconds: Mutex<f64>,
    max_starvation: Mutex<Duration>,
    backup_read_time: Mutex<Option<Instant>>,
    client_hosts: Mutex<ClientHosts>,
    transfer_lock: tokio::sync::Mutex<()>,
    /// Those for whose damage this process has transferred its leadership.
    unrepaired_segments: Mutex<BTreeSet<SegmentId>>,
    /// Damage that has ended a leadership. The directory opens without a tip next.
    tail_damage: Mutex<Option<LogError>>,
    outdated_archivers: Mutex<OutdatedArchivers>,
    vm_generation: Option<VmGeneration>,
    failure: SetOnce<ReplicationError>,
}

impl GroupMember {
    pub fn start(
        environment: Environment,
        transport: Arc<dyn Transport>,
        options: MemberOptions,
        vm_generation: Option<VmGeneration>,
    ) -> Arc<Self> {
        let config = Config {
            process_id: environment.scheduler.generate_random(),
            own_address: options.own_address.clone().unwrap_or_default(),
            peer_addresses: options.peer_addresses.clone(),
            leader_priority: options.leader_priority,
            max_format: get_max_format(),
        };
        let member = Arc::new(Self {
            environment,
            transport,
            progress: TransferProgress::default(),
            confirmed_token_count: AtomicU64::new(0),
            options,
            process_id: config.process_id,
            machine: Watched::new(Machine::new(config)),
            voter_addresses: watch::Sender::default(),
            directory: Watched::new(Directory::Closed),
            confirmation: Watched::new(Default::default()),
            confirmation_link: Default::default(),
            directory_action: Watched::new(None),
            next_plan: Watched::new(None),
            next_heartbeats: Mutex::default(),
            squared_sync_seconds: Mutex::default(),
            max_starvation: Mutex::default(),
            backup_read_time: Mutex::default(),
            client_hosts: Mutex::default(),
            transfer_lock: Default::default(),
            unrepaired_segments: Mutex::default(),
            tail_damage: Mutex::default(),
            outdated_archivers: Mutex::default(),
            vm_generation,
            failure: SetOnce::new(),
        });
        member.transport.spawn_for_election(Box::pin(member.clone().run_ticks()));
        member.transport.spawn_for_election(Box::pin(member.clone().run_probes()));
        member.transport.spawn(Box::pin(member.clone().log_obstacles()));
        member
    }

    /// Logs each new reason for which another member makes no progress.
    async fn log_obstacles(self: Arc<Self>) {
        let mut logged_obstacles = BTreeSet::new();
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let members = self.machine.lock().list_members().members.into_iter();
            let obstacles =
                BTreeSet::from_iter(members.filter_map(|member| Some((member.address, member.last_error?))));
            for (address, error) in obstacles.difference(&logged_obstacles) {
                tracing::warn!(address, error, "cannot use a member");
            }
            logged_obstacles = obstacles;
        }
    }

    fn report_event(self: &Arc<Self>, event: Event) {
        self.report_numbered_event(event);
    }

    /// Returns the serial number of the step.
    fn report_numbered_event(self: &Arc<Self>, event: Event) -> u64 {
        self.machine.modify(|machine| {
            self.run_step(machine, event).expect("only a command fails");
            machine.get_serial_number()
        })
    }

    /// Hands each action to its task while the machine is locked, so that none overtakes another.
    fn run_step(self: &Arc<Self>, machine: &mut Machine, event: Event) -> Result<()> {
        let mut result = Ok(());
        for action in machine.step(event) {
            match action {
                Action::SendHeartbeat { address, heartbeat } => self.send_heartbeat(address, heartbeat),
                Action::StoreState(_) | Action::AdoptLog { .. } | Action::OpenEngine => {
                    self.directory_action.put_value(action)
                }
                Action::Replicate(plan) => self.next_plan.put_value(plan),
                Action::TransferLeadership { address, cause } => {
                    self.transport.spawn(Box::pin(self.clone().transfer_unless_busy(address, cause)))
                }
                Action::ProbeIndexVolume => self.transport.spawn(Box::pin(self.clone().probe_index_volume())),
                Action::RejectCommand(CommandError::Refused(reason)) => {
                    result = Err(ReplicationError::Refused(reason))
                }
                Action::RejectCommand(CommandError::Unavailable(reason)) => {
                    result = Err(ReplicationError::Unreachable(reason))
                }
            }
        }
        let addresses = machine.list_voter_addresses();
        if *self.voter_addresses.borrow() != addresses {
            self.voter_addresses.send_replace(addresses);
        }
        result
    }

    /// Does nothing unless this member leads `epoch`.
    fn end_leadership(self: &Arc<Self>, epoch: u64, event: Event) {
        self.machine.modify(|machine| machine.leads_epoch(epoch).then(|| self.run_step(machine, event)));
    }

    pub(crate) fn report_session_failure(self: &Arc<Self>, epoch: u64, follower_id: u64) {
        self.end_leadership(epoch, Event::SessionFailed { follower_id });
    }

    /// Gives up the tip of a log that would win every election, but that no follower can receive because of `error`.
    pub(crate) fn step_down_without_tip(self: &Arc<Self>, epoch: u64, error: LogError) {
        let event = Event::StepDown { reason: "a batch that no write quorum has received is damaged" };
        self.machine.modify(|machine| {
            machine.leads_epoch(epoch).then(|| {
                *self.tail_damage.lock() = Some(error);
                self.run_step(machine, event)
            })
        });
    }

    async fn wait_for_step_down(&self, epoch: u64) -> LogError {
        self.machine.wait_until(move |machine| !machine.leads_epoch(epoch)).await;
        let reason = self.machine.lock().get_step_down_reason().to_owned();
        LogError::Superseded(format!("this member no longer leads, because {reason}"))
    }

    fn record_syncs(&self, squared_seconds: f64) {
        *self.squared_sync_seconds.lock() += squared_seconds;
    }

    /// A request thread has been kept from its CPU for `duration`, in about the time of one tick.
    pub fn record_starvation(&self, duration: Duration) {
        let mut max_starvation = self.max_starvation.lock();
        *max_starvation = duration.max(*max_starvation);
    }

    /// A client that keeps sending requests must be recorded at least every second.
    pub fn record_client_request(&self, host: IpAddr) {
        self.client_hosts.lock().record_request(host, Instant::now());
    }

    pub fn get_report(&self) -> MemberReport {
        self.machine.lock().create_report()
    }

    /// `None` for a leader, and for a single node, which has no other member to send a client to.
    pub fn get_follower_report(&self) -> Option<MemberReport> {
        let machine = self.machine.lock();
        is_following(&machine).then(|| machine.create_report())
    }

    pub async fn wait_until_following(&self) {
        self.machine.wait_until(is_following).await;
    }

    /// See [`Machine::get_repair_request_count`].
    pub(crate) fn get_repair_request_count(&self, address: &str) -> u64 {
        self.machine.lock().get_repair_request_count(address)
    }

    /// See [`Machine::is_standalone`].
    pub fn is_standalone(&self) -> bool {
        self.machine.lock().is_standalone()
    }

    /// See [`Machine::list_voter_addresses`].
    pub fn list_voter_addresses(&self) -> Vec<String> {
        self.machine.lock().list_voter_addresses()
    }

    /// See [`Machine::list_nonvoting_addresses`].
    pub fn list_nonvoting_addresses(&self) -> Vec<String> {
        self.machine.lock().list_nonvoting_addresses()
    }

    /// Reports each later change of [`Self::list_voter_addresses`].
    pub fn watch_voter_addresses(&self) -> watch::Receiver<Vec<String>> {
        self.voter_addresses.subscribe()
    }

    /// Returns why the store might stop serving if this member stopped now. Only answers that follow this call count.
    /// With `probes_disks`, so do only voters that have recently completed a write.
    pub async fn fetch_stop_blocker(self: &Arc<Self>, probes_disks: bool) -> Option<String> {
        if let Some(reason) = self.machine.lock().find_stop_blocker() {
            return Some(reason);
        }
        let (event, answer_timeout) = match probes_disks {
            true => (Event::DiskProbeRequested, DISK_PROBE_TIMEOUT),
            false => (Event::ProbeDue, MEMBER_HEARTBEAT_TIMEOUT),
        };
        let serial_number = self.report_numbered_event(event);
        let find_blocker = move |machine: &Machine| match probes_disks {
            true => machine.find_stop_blocker_after_probe(serial_number),
            false => machine.find_stop_blocker_since(serial_number),
        };
        let is_settled =
            move |machine: &Machine| machine.find_stop_blocker().is_some() || find_blocker(machine).is_none();
        let _ = timeout(answer_timeout, self.machine.wait_until(is_settled)).await;
        let blocker = find_blocker(&self.machine.lock());
        blocker.or_else(|| {
            let awaits_index = self.get_replicator()?.state.lock().awaits_first_index();
            awaits_index.then(|| "no other voter has received this leader's index yet".into())
        })
    }

    /// A memory snapshot restores the recovered state, but not the later promises and records.
    fn check_vm_generation(self: &Arc<Self>) -> Result<()> {
        if !self.vm_generation.as_ref().is_some_and(VmGeneration::has_changed) {
            return Ok(());
        }
        const REASON: &str = "its virtual machine was restored from a snapshot";
        let error = ReplicationError::Unreachable(format!("the member must restart, because {REASON}"));
        let _ = self.failure.set(error.clone());
        self.report_event(Event::StepDown { reason: REASON });
        Err(error)
    }

    /// The process must exit when this returns.
    pub async fn wait_for_failure(&self) -> ReplicationError {
        self.failure.wait().await.clone()
    }

    /// Makes `finalize-upgrade` fail, because an archiver that lacks this binary's newest format is running.
    pub fn record_outdated_archiver(&self) {
        self.outdated_archivers.lock().record_call();
    }

    fn check_archivers(&self) -> Result<()> {
        let Directory::Leading(store) = self.directory.lock().clone() else {
            fail!(Unreachable, "this member does not serve the store")
        };
        let log = store.engine.get_log();
        match log.get_active_format() < get_max_format() {
            true => self.outdated_archivers.lock().check_finalization(log.get_incarnation()),
            false => Ok(()),
        }
    }

    async fn handle_call(self: &Arc<Self>, call: Call) -> Reply {
        if let Request::Control(ControlRequest::Heartbeat(heartbeat)) = &call.request
            && let Some(record) = heartbeat.confirmed_record
        {
            self.record_confirmation(record);
        }
        let response = match call.request {
            Request::Control(ControlRequest::Heartbeat(heartbeat)) => self.machine.modify(|machine| {
                self.run_step(machine, Event::HeartbeatReceived(*heartbeat))?;
                Result::<_>::Ok(ControlResponse::Heartbeat(machine.create_heartbeat().into()))
            })?,
            Request::Control(ControlRequest::WaitForConfirmation(sequence)) => {
                ControlResponse::ConfirmedRecord(self.answer_confirmation_request(sequence).await?)
            }
            Request::Control(request @ ControlRequest::FinalizeUpgrade(())) => {
                self.check_archivers()?;
                ControlResponse::Members(self.run_command(request).await?)
            }
            Request::Control(request) => ControlResponse::Members(self.run_command(request).await?),
            _ => return self.call_directory(call).await,
        };
        Ok((Response::Control(response), Bytes::new()))
    }

    async fn call_directory(&self, call: Call) -> Reply {
        if matches!(call.request, Request::OpenFileSet) {
            let opening = self.directory.wait_until(|directory| !matches!(directory, Directory::Closed));
            let _ = timeout(STARTUP_WAIT_TIMEOUT, opening).await;
        }
        let directory = self.directory.lock().clone();
        match directory {
            Directory::Closed => fail!(Unreachable, "the node is starting"),
            Directory::Following(follower) if matches!(call.request, Request::Append { .. }) => {
                let start_time = Instant::now();
                let reply = follower.answer_call(call).await;
                self.record_syncs(start_time.elapsed().as_secs_f64().powi(2));
                reply
            }
            Directory::Following(follower) => follower.answer_call(call).await,
            Directory::Leading(store) => {
                if matches!(call.request, Request::ReadFile { .. }) {
                    *self.backup_read_time.lock() = Some(Instant::now());
                }
                store.answer_call(call).await
            }
        }
    }

    pub fn create_peer(self: &Arc<Self>) -> Arc<dyn Peer> {
        Arc::new(MemberPeer(self.clone()))
    }
}

fn is_following(machine: &Machine) -> bool {
    !machine.is_leader() && !machine.is_standalone()
}

struct MemberPeer(Arc<GroupMember>);

impl Peer for MemberPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let member = self.0.clone();
        Box::pin(async move {
            let reply = member.handle_call(call).await;
            member.check_vm_generation().and(reply.map_err(ReplicationError::into_remote))
        })
    }

    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        answer_merged_calls(self, calls)
    }
}
