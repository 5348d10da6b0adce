//! Opens the directory as a follower or as the leader, in turns, and carries out the actions that use it.

mod start_repair;

use std::{convert::Infallible, sync::Arc};

use tokio::time::sleep;
use xalog_engine::{
    Engine, EngineOptions, Promotion, RecoveryProgress, StoreError,
    replication::{DamagedValue, DamagedValues},
};
use xalog_log::{LogError, LogTip};

use self::start_repair::{StartRepair, find_damaged_segment};
use super::{Directory, GroupMember};
use crate::{
    control::{Action, Event, LogReport, MemberRole, ReplicationPlan, StoredState},
    error::{ReplicationError, Result},
    exhaustion::retry_while_exhausted,
    file_set::StoreFiles,
    follower::Follower,
    open_store::OpenStore,
    protocol::run_blocking,
    replicator::{LeaderReplicator, describe_engine},
    state::ReplicaState,
    tuning::{STORE_RETRY_TICKS, TAIL_REPAIR_INTERVAL, TICK_INTERVAL},
};

impl GroupMember {
    /// Follows other leaders until this member leads, and returns once its store has every acknowledged record. The
    /// engine fails with [`LogError::Superseded`] when the member steps down, and the caller closes it and calls this
    /// again. An error is final.
    pub async fn open_engine(
        self: &Arc<Self>,
        options: EngineOptions,
        progress: Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        self.report_event(Event::StepDown { reason: "its engine has stopped" });
        let mut damaged_segments = Vec::new();
        let mut synced_tip = match self.directory.modify(std::mem::take) {
            Directory::Leading(store) => {
                damaged_segments = store.engine.list_damaged_segments();
                self.environment.run_blocking(move || store.close()).await
            }
            _ => None,
        };
        if self.machine.lock().is_standalone() {
            let (state, has_state_files) = retry_while_exhausted(|| self.run_job(Self::read_state)).await?;
            if state.stored.is_sole_voter() {
                let has_other_copies = state.stored.membership.members.len() > 1;
                let damaged_values = Arc::new(DamagedValues::new(has_other_copies));
                let options = EngineOptions { damaged_values, ..options.clone() };
                match self.open_alone(state, has_state_files, options, progress.clone()).await {
                    // The other members answer only the winner of an election.
                    Err(error) if has_other_copies && find_damaged_segment(&error).is_some() => {
                        tracing::warn!(%error, "asking the other members for the damaged batch")
                    }
                    result => return result,
                }
            }
        }
        let mut damage = self.tail_damage.lock().take();
        loop {
            let follower = self.open_follower(synced_tip.take(), damage.take(), &options).await?;
            damaged_segments
                .drain(..)
                .for_each(|segment| follower.replica.repair_requests.lock().request_repair(segment));
            progress.report_locked();
            tokio::select! {
                biased;
                error = follower.run_until_failure() => return Err(error),
                () = self.run_follower_actions(&follower) => {}
                Err(error) = self.observe_log(&follower) => return Err(error),
                never = self.repair_tail(&follower) => match never {},
            }
            self.directory.modify(|directory| *directory = Directory::Closed);
            let elected_tip = follower.replica.get_tip();
            match self.take_leadership(follower, &options, &progress).await {
                Err(error) if error.is_resource_exhausted() && self.get_report().voter_count > 1 => {
                    tracing::warn!(%error, "cannot open the store as the leader");
                    self.report_event(Event::ResourcesExhausted);
                    synced_tip = elected_tip;
                }
                Err(ReplicationError::Store(StoreError::Log(error @ LogError::Corrupted { .. })))
                    if self.get_report().voter_count > 1 =>
                {
                    self.report_event(Event::StepDown { reason: "its log is damaged" });
                    damage = Some(error);
                }
                result => return result,
            }
        }
    }

    async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let member = self.clone();
        run_blocking(&self.environment, move || job(&member)).await
    }

    /// Blocks.
    fn recover_engine(
        &self,
        options: EngineOptions,
        progress: &RecoveryProgress,
        promotion: Option<Promotion>,
    ) -> Result<Engine> {
        Ok(Engine::open_promoted(
            self.environment.clone(),
            &self.options.data_directory,
            options,
            progress,
            promotion,
        )?)
    }

    /// A sole voter needs no election, so it reads its log only once.
    async fn open_alone(
        self: &Arc<Self>,
        state: ReplicaState,
        has_state_files: bool,
        options: EngineOptions,
        progress: Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        let job = move |member: &Self| {
            // The log's first batch stands for the next promise.
            let promised_epoch = has_state_files.then_some(state.stored.promised_epoch);
            let engine =
                member.recover_engine(EngineOptions { promised_epoch, ..options }, &progress, None)?;
            if has_state_files {
                state.repair_files(engine.get_environment(), &member.options.data_directory)?;
            }
            Ok((state.into_stored_state(engine.get_log().get_incarnation()), engine))
        };
        let (stored, engine) = self.run_job(job).await?;
        let log = engine.get_log();
        self.report_opening(Event::EngineOpenedAlone {
            stored: StoredState {
                store_id: log.get_store_id().0.into(),
                promised_epoch: log.get_incarnation(),
                ..stored
            },
            log: LogReport::new(Some(log.get_tip()), Some(&log.get_manifest())),
        });
        self.start_leadership(&engine, self.next_plan.take_value().await).await;
        Ok(engine)
    }

    /// An action that the last leadership has left must not take effect after a later promise.
    fn report_opening(self: &Arc<Self>, event: Event) {
        self.directory_action.modify(Option::take);
        self.next_plan.modify(Option::take);
        self.report_event(event);
    }

    /// If this process has led, its log had reached `synced_tip`, or opening the engine has found `damage`.
    async fn open_follower(
        self: &Arc<Self>,
        synced_tip: Option<LogTip>,
        damage: Option<LogError>,
        options: &EngineOptions,
    ) -> Result<Arc<Follower>> {
        let open_directory = || {
            let (damage, options) = (damage.clone(), options.clone());
            self.run_job(move |member| {
                // A refused directory stays unchanged.
                member.read_state()?;
                let follower = Follower::open(
                    &member.environment,
                    &member.options.data_directory,
                    member.process_id,
                    damage,
                )?;
                let (mut state, has_state_files) = member.read_state()?;
                follower.load_state(&state, has_state_files)?;
                follower.replica.start_standby(&member.environment, options);
                let store_id = follower
                    .replica
                    .get_store_id()
                    .or(state.stored.get_store_id())
                    .or(member.options.expected_store_id);
                state.stored.store_id = store_id.map_or_else(Vec::new, |store_id| store_id.0.into());
                let log = follower.describe_log();
                Ok((state.into_stored_state(log.tip.map_or(0, |tip| tip.epoch)), log, follower))
            })
        };
        let (stored, log, follower) = retry_while_exhausted(open_directory).await?;
        self.directory.modify(|directory| *directory = Directory::Following(follower.clone()));
        let has_synced_tip = synced_tip.is_some_and(|tip| log.tip >= Some(tip.into()));
        self.report_opening(Event::FollowerOpened { stored, log, has_synced_tip });
        Ok(follower)
    }

    /// Returns when the engine is to open.
    async fn run_follower_actions(self: &Arc<Self>, follower: &Arc<Follower>) {
        loop {
            match self.directory_action.take_value().await {
                Action::StoreState(stored) => {
                    if self.machine.lock().get_role() == MemberRole::Candidate {
                        tracing::info!(epoch = stored.promised_epoch, "starting an election");
                    }
                    let (follower, state) = (follower.clone(), stored.clone());
                    let result = self.run_job(move |_| follower.store_state(state)).await;
                    self.report_state_write(stored, result.map(Some));
                }
                Action::AdoptLog { epoch, tip, sources } => {
                    let result = tokio::select! {
                        biased;
                        error = self.wait_for_step_down(epoch) => Err(error.into()),
                        result = self.adopt_log(follower, epoch, tip, &sources) => result,
                    };
                    let log =
                        result.inspect_err(|error| tracing::warn!(%error, "the election has failed")).ok();
                    self.report_event(Event::AdoptionEnded { epoch, log });
                }
                _ => return,
            }
        }
    }

    fn report_state_write(self: &Arc<Self>, stored: StoredState, result: Result<Option<LogReport>>) {
        let (epoch, members) = (stored.promised_epoch, stored.membership.to_string());
        match result {
            Ok(log) => {
                self.report_event(Event::StateStored { stored, log });
                tracing::info!(epoch, members, "stored a promise and a membership");
            }
            Err(error) => {
                self.report_event(Event::StoreFailed(stored));
                tracing::warn!(epoch, %error, "cannot store a promise and a membership");
            }
        }
    }

    async fn observe_log(self: &Arc<Self>, follower: &Arc<Follower>) -> Result<Infallible> {
        loop {
            sleep(TICK_INTERVAL).await;
            let (serial_number, follower) = (self.machine.lock().get_serial_number(), follower.clone());
            let log = self.run_job(move |_| Ok(follower.describe_log())).await?;
            self.report_event(Event::LogObserved { serial_number, log });
        }
    }

    async fn take_leadership(
        self: &Arc<Self>,
        follower: Arc<Follower>,
        options: &EngineOptions,
        progress: &Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        let plan = self.next_plan.take_value().await;
        let (epoch, progress) = (plan.membership.version.epoch, progress.clone());
        tracing::info!(epoch, "elected");
        let options = EngineOptions {
            incarnation: Some(epoch),
            has_followers: plan.needs_followers(),
            damaged_values: Arc::new(DamagedValues::new(!plan.followers.is_empty())),
            ..options.clone()
        };
        let mut damaged_segments = follower.replica.repair_requests.lock().list_segments();
        // Damage since the election must not pass for a torn tail in a later attempt, which opens the log again.
        let elected_tip = follower.replica.get_reached_tip();
        let agreed_sequence = elected_tip.map_or(0, |tip| tip.sequence).max(options.agreed_sequence);
        let mut repair = StartRepair::new(self, &plan, elected_tip);
        let mut follower = Some(follower);
        let engine = loop {
            let (follower, progress) = (follower.take(), progress.clone());
            let attempt_options = EngineOptions { agreed_sequence, ..options.clone() };
            let job = move |member: &Self| {
                let promotion = follower.map(|follower| follower.close_for_leadership()).transpose()?;
                member.recover_engine(attempt_options, &progress, promotion.flatten())
            };
            let error = match self.run_job(job).await {
                Ok(engine) => break engine,
                Err(error) => error,
            };
            let refused_value = options.damaged_values.take_refused_value();
            if let Some(value) = self.resolve_damage(&mut repair, &plan, error, refused_value).await? {
                options.damaged_values.accept_batch(value.batch);
                damaged_segments.push(value.batch.segment);
            }
        };
        self.start_leadership(&engine, plan).await;
        self.transport.spawn(Box::pin(engine.clone().repair_known_damage(damaged_segments)));
        Ok(engine)
    }

    /// Follows an attempt to open the engine that has failed with `error`, at `refused_value` if there is one. Returns
    /// `error` unless another attempt can get further, and otherwise the value that this attempt must do without.
    async fn resolve_damage(
        &self,
        repair: &mut StartRepair<'_>,
        plan: &ReplicationPlan,
        error: ReplicationError,
        refused_value: Option<DamagedValue>,
    ) -> Result<Option<DamagedValue>> {
        while !repair.repair_segment(&error).await? {
            let Some(value) = refused_value else { return Err(error) };
            let has_successor = plan.membership.has_several_voters();
            if !(has_successor || value.is_loss_permanent) || self.is_value_lost(plan, value).await {
                tracing::error!(%error, "starting without a damaged value, because no member has supplied its batch");
                return Ok(Some(value));
            }
            if has_successor {
                return Err(error);
            }
            tracing::error!(%error, "waiting for a member that may have the damaged value; see \"Corruption\" in docs/runbook.md");
            tokio::select! {
                biased;
                error = self.wait_for_step_down(plan.membership.version.epoch) => return Err(error.into()),
                () = sleep(TAIL_REPAIR_INTERVAL) => {}
            }
        }
        Ok(None)
    }

    /// Ends the leadership with the engine, and the engine with the leadership.
    async fn start_leadership(self: &Arc<Self>, engine: &Engine, plan: ReplicationPlan) {
        let store =
            OpenStore::new(engine.clone(), StoreFiles::new(&self.environment, &self.options.data_directory));
        let replicator = self.apply_plan(&store, plan);
        self.outdated_archivers.lock().start_observation(engine.get_log().get_incarnation());
        self.directory.modify(|directory| *directory = Directory::Leading(store.clone()));
        let member = self.clone();
        self.transport.spawn(Box::pin(async move {
            let (log, epoch) = (store.engine.get_log(), store.engine.get_log().get_incarnation());
            // The engine learns of its log's failure on a request thread, which a sync may have stalled.
            tokio::select! {
                biased;
                _ = log.wait_for_failure() => {}
                _ = store.engine.wait_for_failure() => {}
                error = member.wait_for_step_down(epoch) => log.fail_with(error),
                _ = async { tokio::join!(member.apply_plans(&store), member.run_leader_actions(&store), member.observe_engine(&store), member.raise_formats(&store)) } => {}
            }
            member.end_leadership(epoch, Event::StepDown { reason: "its engine has stopped" });
        }));
        // `FIRST_BATCH`: the adopted log is final only once a write quorum has a batch of this epoch.
        if let Some(replicator) = replicator {
            tokio::select! {
                biased;
                _ = engine.wait_for_failure() => return,
                () = replicator.wait_for_quorum(engine.get_log().get_tip()) => {}
            }
            // Until now, a full follower outside the quorum may have limited the writes.
            engine.wait_for_follower_limit().await;
        }
        self.confirm_own_epoch(engine.get_log().get_incarnation());
    }

    /// A single node has no replicator, and so pays nothing for one.
    fn apply_plan(
        self: &Arc<Self>,
        store: &Arc<OpenStore>,
        plan: ReplicationPlan,
    ) -> Option<Arc<LeaderReplicator>> {
        if !plan.followers.is_empty() {
            store.replicator.get_or_init(|| Arc::downgrade(&LeaderReplicator::start(self, store, &plan)));
        }
        store.get_replicator().inspect(|replicator| replicator.apply_plan(plan))
    }

    async fn apply_plans(self: &Arc<Self>, store: &Arc<OpenStore>) {
        loop {
            self.apply_plan(store, self.next_plan.take_value().await);
        }
    }

    async fn run_leader_actions(self: &Arc<Self>, store: &Arc<OpenStore>) {
        let epoch = store.engine.get_log().get_incarnation();
        // This task may outlast its leadership, and must then leave the follower's actions alone.
        let is_own = move |action: &Action| matches!(action, Action::StoreState(stored) if stored.promised_epoch == epoch);
        while let Action::StoreState(stored) = self.directory_action.take_value_if(is_own).await {
            let result = store.write_state(stored.clone()).await;
            self.report_state_write(stored, result.map(|()| None));
        }
    }

    async fn raise_formats(&self, store: &Arc<OpenStore>) {
        loop {
            let active_format = store.engine.get_log().get_active_format();
            self.machine.wait_until(move |machine| machine.get_agreed_format() > active_format).await;
            let format = self.machine.lock().get_agreed_format();
            match store.raise_active_format(format).await {
                Ok(()) => tracing::info!(format, "raised the active format"),
                Err(error) => {
                    tracing::warn!(format, %error, "cannot raise the active format");
                    sleep(TICK_INTERVAL * STORE_RETRY_TICKS).await;
                }
            }
        }
    }

    async fn observe_engine(self: &Arc<Self>, store: &OpenStore) {
        let mut reported_sum = 0;
        loop {
            let serial_number = self.machine.lock().get_serial_number();
            let statistics = store.engine.get_log().get_statistics();
            let sum = statistics.squared_sync_microseconds;
            self.record_syncs(sum.wrapping_sub(std::mem::replace(&mut reported_sum, sum)) as f64 / 1e12);
            self.report_event(Event::EngineObserved {
                serial_number,
                engine: describe_engine(store, &statistics),
            });
            if let Some(replicator) = store.get_replicator() {
                self.report_event(Event::FollowersObserved(replicator.assess_readiness()));
            }
            sleep(TICK_INTERVAL).await;
        }
    }
}
