//! Writes the rounds. The last one is all of an archiver's state, so a restart, an outage of the bucket and a race
//! lost to another archiver are one case: read it again.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, future::join_all, stream};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{JoinHandle, spawn_blocking},
    time::{Instant, MissedTickBehavior, interval, sleep},
};
use xalog_backup::CheckedStore;
use xalog_client::{ClientOptions, FleetFile};
use xalog_log::{HistoryPosition, StoreId};

use crate::{
    Archive, ArchiveError, ArchiveMetrics, Base, CutStart, MAX_POINT_DISTANCE_MS, Result, Round, StoreEntry,
    base_job::{JobDirectory, take_base},
    cut_check::check_live_stores,
    error::catch_damage,
    identity_check::{
        ChainAction, StoreIdentityCheck, TAKEOVER_DELAY, check_same_fleet, is_any_store_proven,
        is_whole_fleet_proven,
    },
    pruning::Pruner,
    round_watch::{RoundWatch, write_heartbeats},
    store_source::StoreSource,
};

/// Each holds one chunk in memory.
const CONCURRENT_STORE_COUNT: usize = 32;
/// Between the warnings about one subject.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// The delay after a failed base doubles from one second up to this.
const MAX_BASE_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A round whose starts and horizons took longer is incomplete, because a plan keeps the records between them in memory.
const MAX_READ_DURATION: Duration = Duration::from_secs(5);
const MAX_PRUNING_INTERVAL: Duration = Duration::from_secs(600);
/// How long the last round must be missing or unreadable before it counts as damaged.
const UNAVAILABLE_ROUND_TIMEOUT: Duration = Duration::from_secs(60);
/// The bounds of [`Archiver::race_backoff`]. The lower one exceeds a round with a backlog.
const MIN_RACE_DELAY: Duration = Duration::from_secs(10);
const MAX_RACE_DELAY: Duration = Duration::from_secs(80);

pub struct ArchiverOptions {
    /// One for each store.
    pub endpoints: Vec<String>,
    /// Instead of `endpoints`. Each round uses its present stores and addresses.
    pub fleet_file: Option<FleetFile>,
    /// Enrolled stores for which rounds stop waiting.
    pub retired_store_ids: Vec<StoreId>,
    /// While this is the last complete round, a store may have any history.
    pub accepted_change_round_number: Option<u64>,
    pub client_options: ClientOptions,
    pub staging_directory: PathBuf,
    pub retention: Duration,
    pub base_interval: Duration,
    pub round_interval: Duration,
}

#[derive(Clone, Copy)]
struct BaseBackoff {
    next_attempt_time: Instant,
    delay: Duration,
}

struct Archiver<'a> {
    archive: &'a Archive,
    options: Arc<ArchiverOptions>,
    metrics: &'a ArchiveMetrics,
    sources: Vec<StoreSource>,
    /// By the index in `sources`.
    base_backoffs: Vec<BaseBackoff>,
    /// One at a time, so the staging directory needs space for the largest store only.
    base_job: Option<(usize, JoinHandle<Result<Base>>)>,
    has_checked_conditional_put: bool,
    warning_times: BTreeMap<String, Instant>,
    round_start_time: Instant,
    may_prune: watch::Sender<bool>,
    /// The number of a last round that is ahead of this clock, and when it was first read.
    future_round: Option<(u64, Instant)>,
    /// Set by a race that this process has lost while a store was silent. Until its end, it writes no round without
    /// that store, because the winner may reach it, and would lose each race in which it copies a backlog.
    race_backoff: Option<(Instant, Duration)>,
    has_silent_store: bool,
    round_watch: RoundWatch,
    /// The last round that this process has read or written, or 0.
    known_round_number: u64,
    /// Whether the archive has lost that round, and that has been counted.
    has_reported_lost_rounds: bool,
}

fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A damaged last round ends every chain, because nothing else lists its chunks. A server may list an object before
/// it serves it, so this first waits for one that is unavailable. A round that only the marker names is missing too, and
/// its number is not used again, so that a verification still reports it.
pub(crate) async fn load_last_round(archive: &Archive) -> Result<(u64, Round)> {
    let (deadline, mut has_warned) = (Instant::now() + UNAVAILABLE_ROUND_TIMEOUT, false);
    loop {
        // Before the listing, which then has the round that it names.
        let marked_number = catch_damage(archive.read_last_round_marker(false).await)?.unwrap_or(0);
        let (first_number, listed_number) = archive.find_round_numbers().await?.into_inner();
        let last_number = listed_number.max(marked_number);
        if last_number < first_number {
            return Ok((last_number, Round::default()));
        }
        match catch_damage(archive.read_round(last_number).await)? {
            Ok(round) => return Ok((last_number, round)),
            Err(error) if error.is_unavailable_object() && Instant::now() < deadline => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "reading the last round again, for up to {UNAVAILABLE_ROUND_TIMEOUT:?}");
                }
                sleep(Duration::from_secs(1)).await;
            }
            Err(_) => {
                let round =
                    archive.find_last_intact_round(first_number..=listed_number.min(last_number - 1)).await?;
                // The search also ends when an outage of all reads does.
                let last_round = catch_damage(archive.read_round(last_number).await)?.ok();
                return Ok((last_number, last_round.or(round).unwrap_or_default()));
            }
        }
    }
}

fn report_gap(metrics: &ArchiveMetrics, store_id: StoreId, reason: &str) {
    metrics.gaps.inc();
    tracing::error!(%store_id, reason, "the archive has a gap; later times are restorable after a new base");
}

/// `checked_stores` have passed the fleet check in `round`.
fn record_left_timelines(round: &mut Round, previous: &Round, checked_stores: &[CheckedStore]) {
    let mut left_timelines = previous.checks.left_timelines.clone();
    left_timelines.extend(previous.stores.iter().map(|store| (store.store_id, store.position.timeline_id)));
    for StoreEntry { store_id, position, .. } in &round.stores {
        let statuses =
            checked_stores.iter().filter(|store| store.store_id == store_id.0).map(|store| &store.status);
        let ancestry = statuses
            .filter(|status| status.get_current_id() == position.timeline_id)
            .flat_map(|status| &status.ancestry);
        left_timelines.extend(ancestry.map(|timeline| (*store_id, timeline.parent_id)));
        left_timelines.remove(&(*store_id, position.timeline_id));
    }
    left_timelines.retain(|(store_id, _)| round.find_store(*store_id).is_some());
    round.checks.left_timelines = left_timelines;
}

/// Returns the store's entry, and whether that has `target`.
async fn advance_store(
    (archive, metrics): (&Archive, &ArchiveMetrics),
    round: &Round,
    source: &mut StoreSource,
    (store_id, target): (StoreId, HistoryPosition),
    action: ChainAction,
) -> (Option<StoreEntry>, Result<bool>) {
    let mut entry = round.find_store(store_id).cloned();
    match (&mut entry, action) {
        (_, ChainAction::Deferred(error)) => return (entry, Err(error)),
        (Some(store), ChainAction::ContinuesChain) => {
            let count_bytes = |byte_count| _ = metrics.chunk_bytes.inc_by(byte_count);
            match source.copy_batches(archive, round, store, target, count_bytes).await {
                Err(ArchiveError::Gap(reason)) => report_gap(metrics, store_id, &reason),
                result => return (entry, result.map(|()| true)),
            }
        }
        (Some(store), _) => {
            let reason =
                format!("the store is at {target}, and lacks the archived position {}", store.position);
            report_gap(metrics, store_id, &reason)
        }
        (None, _) => {}
    }
    match source.start_chain(round.number, target.timeline_id).await {
        Ok(store) => {
            tracing::info!(%store_id, endpoint = source.endpoint, position = %store.position, "archiving a store");
            (Some(store), Ok(false))
        }
        Err(error) => (entry, Err(error)),
    }
}

impl Archiver<'_> {
    fn report_error(&mut self, subject: String, error: &ArchiveError) {
        self.metrics.errors.inc();
        if self.warning_times.get(&subject).is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            tracing::warn!(%error, "{subject}");
            self.warning_times.insert(subject, Instant::now());
        }
    }

    /// Returns the stores that have answered, by their index in `sources`.
    async fn read_positions(&mut self) -> Result<Vec<Option<(StoreId, CutStart)>>> {
        let mut positions = Vec::<Option<(StoreId, CutStart)>>::new();
        for result in join_all(self.sources.iter_mut().map(StoreSource::read_position)).await {
            let endpoint = &self.sources[positions.len()].endpoint;
            let reason = match &result {
                Ok((id, _)) if self.options.retired_store_ids.contains(id) => {
                    format!("{id}, which is in --retire-store")
                }
                Ok((id, _)) if positions.iter().flatten().any(|(other_id, _)| other_id == id) => {
                    format!("{id}, like an earlier one of --endpoints; join a group's members by +")
                }
                _ => {
                    let subject = format!("cannot read the position of {endpoint}");
                    positions.push(result.inspect_err(|error| self.report_error(subject, error)).ok());
                    continue;
                }
            };
            return Err(ArchiveError::InvalidArgument(format!("{endpoint} serves store {reason}")));
        }
        Ok(positions)
    }

    /// Returns `None` unless every store has answered, and they belong together.
    async fn check_fleet(&mut self, positions: &[Option<(StoreId, CutStart)>]) -> Option<Vec<CheckedStore>> {
        let positions = positions.iter().copied().collect::<Option<Vec<_>>>()?;
        let result = check_live_stores(&mut self.sources, &positions).await;
        let subject = "no time is restorable until the fleet passes its check";
        result.inspect_err(|error| self.report_error(subject.into(), error)).ok()
    }

    /// Returns the action of each store that has answered, or `None` if this process must not write a round.
    async fn check_stores(
        &mut self,
        identity_check: &StoreIdentityCheck<'_>,
        positions: &[Option<(StoreId, CutStart)>],
    ) -> Result<Option<Vec<ChainAction>>> {
        check_same_fleet(identity_check.options, identity_check.previous, &self.sources)?;
        let queries = self.sources.iter_mut().zip(positions).filter_map(|(source, position)| {
            position.map(|(store_id, start)| identity_check.check_store(source, (store_id, start.position)))
        });
        let actions = join_all(queries).await.into_iter().collect::<Result<Vec<_>>>()?;
        let is_owner = identity_check.is_fleet_proven
            || is_any_store_proven(identity_check.previous, &self.sources)
            || actions.iter().any(|action| matches!(action, ChainAction::StartsChain));
        if is_owner && !actions.iter().any(|action| matches!(action, ChainAction::AwaitsTakeover)) {
            if identity_check.is_replaced_fleet_proven(&self.sources, positions, &actions) {
                self.may_prune.send_replace(true);
            } else if self.round_watch.is_storage_full && !*self.may_prune.borrow() {
                self.report_error(
                    "cannot prune the full archive".into(),
                    &identity_check.describe_unproven_fleet(),
                );
            }
            return Ok(Some(actions));
        }
        self.metrics.lagging_stores.set(positions.len() as i64);
        for ((store_id, _), action) in positions.iter().flatten().zip(actions) {
            let error = match action {
                ChainAction::Deferred(error) => error,
                ChainAction::AwaitsTakeover => ArchiveError::Store(
                    "it has a new timeline; waiting for any archiver that still reaches the archived one"
                        .into(),
                ),
                _ => continue,
            };
            self.report_error(format!("the archive lags behind store {store_id}"), &error);
        }
        Ok(None)
    }

    /// Reads the positions, and writes the chunks up to them. Returns `None` if this process must not write a round.
    async fn build_round(&mut self, number: u64, previous: &Round) -> Result<Option<Round>> {
        let previous_start_time = std::mem::replace(&mut self.round_start_time, Instant::now());
        let (starts, clock_time_ms) = (self.read_positions().await?, get_unix_time_ms());
        self.has_silent_store = starts.contains(&None);
        if self.race_backoff.is_some()
            && (!self.has_silent_store || self.round_watch.has_writer_stopped(self.archive).await)
        {
            self.race_backoff = None;
        }
        if self.race_backoff.is_some_and(|(start_time, delay)| start_time.elapsed() < delay) {
            return Ok(None);
        }
        let positions = if starts.contains(&None) { starts.clone() } else { self.read_positions().await? };
        let has_horizons = !starts.contains(&None) && self.round_start_time.elapsed() <= MAX_READ_DURATION;
        let (checked_stores, options) = (self.check_fleet(&positions).await, self.options.clone());
        let identity_check = StoreIdentityCheck {
            options: &options,
            previous,
            is_fleet_checked: checked_stores.is_some(),
            is_fleet_proven: is_whole_fleet_proven(&options, previous, &self.sources),
        };
        if identity_check.is_fleet_proven && is_any_store_proven(previous, &self.sources) {
            self.may_prune.send_replace(true);
        }
        let Some(actions) = self.check_stores(&identity_check, &positions).await? else { return Ok(None) };
        let mut stores = previous.stores.clone();
        stores.retain(|store| !self.options.retired_store_ids.contains(&store.store_id));
        for store in &mut stores {
            (store.chunk_count, store.start) = (0, None);
            if number != previous.number + 1 {
                report_gap(self.metrics, store.store_id, &format!("round {} is damaged", number - 1));
                (store.chain_round_number, store.base) = (number, None);
            }
        }
        if number != previous.number + 1 && stores.is_empty() {
            self.metrics.gaps.inc();
            tracing::error!(
                number,
                "the archive has a gap, because no earlier intact round lists its stores"
            );
        }
        let mut round = Round { number, id: rand::random(), stores, ..Round::default() };
        let elapsed =
            (self.round_start_time - previous_start_time).max(self.round_watch.get_full_storage_duration());
        round.set_times(previous, clock_time_ms, elapsed.as_millis() as u64);
        let (context, shared_round) = ((self.archive, self.metrics), &round);
        let answers =
            self.sources.iter_mut().zip(&positions).filter_map(|(source, answer)| Some((source, (*answer)?)));
        let copies = answers.zip(actions).map(|((source, (store_id, start)), action)| async move {
            (store_id, advance_store(context, shared_round, source, (store_id, start.position), action).await)
        });
        let results = tokio::select! {
            results = stream::iter(copies).buffer_unordered(CONCURRENT_STORE_COUNT).collect::<Vec<_>>() => results,
            never = write_heartbeats(self.archive), if !self.has_silent_store => match never {},
        };

        let mut stores = BTreeMap::from_iter(round.stores.drain(..).map(|store| (store.store_id, store)));
        if results.len() == positions.len() {
            for store_id in stores.keys().filter(|store_id| results.iter().all(|(id, _)| id != *store_id)) {
                let error =
                    ArchiveError::Store("add it, or pass --retire-store if it is gone for good".into());
                self.report_error(
                    format!("the archived store {store_id} is not in --endpoints or --fleet"),
                    &error,
                );
            }
        }
        let mut current_store_count = 0;
        for (store_id, (entry, result)) in results {
            stores.extend(entry.map(|entry| (store_id, entry)));
            match result {
                Ok(is_current) => current_store_count += usize::from(is_current),
                Err(error) => {
                    let error = match error {
                        ArchiveError::Diverged(reason) => identity_check.describe_lost_records(&reason),
                        error => error,
                    };
                    self.report_error(format!("the archive lags behind store {store_id}"), &error)
                }
            }
        }
        let lagging_store_count = stores.len().max(positions.len()) - current_store_count;
        self.metrics.lagging_stores.set(lagging_store_count as i64);
        for (store_id, start) in starts.into_iter().flatten() {
            // A disk that is exchanged between the two reads may lack the start.
            let is_before = |horizon: HistoryPosition| {
                start.position.timeline_id == horizon.timeline_id
                    && start.position.sequence <= horizon.sequence
            };
            stores
                .entry(store_id)
                .and_modify(|store| store.start = is_before(store.position).then_some(start));
        }
        round.checks.has_passed_fleet_check = identity_check.is_fleet_checked;
        round.is_complete = has_horizons
            && identity_check.is_fleet_checked
            && lagging_store_count == 0
            && stores.values().all(|store| store.start.is_some());
        round.stores = stores.into_values().collect();
        record_left_timelines(&mut round, previous, &checked_stores.unwrap_or_default());
        round.checks.heuristic_round_numbers.clone_from(&previous.checks.heuristic_round_numbers);
        for source in &mut self.sources {
            source.skips_copy = false;
            let store_id = source.store_id.filter(|_| std::mem::take(&mut source.has_heuristic_commit));
            round.checks.heuristic_round_numbers.extend(store_id.map(|store_id| (store_id, number)));
        }
        round.link_to_previous(previous);
        Ok(Some(round))
    }

    /// Fails while another archiver writes rounds that are ahead of this clock. The archive would show each time twice.
    fn check_clock(&mut self, previous: &Round) -> Result<()> {
        let lag_ms = previous.unix_time_ms.saturating_sub(get_unix_time_ms());
        self.future_round.take_if(|(number, _)| *number != previous.number);
        if lag_ms <= MAX_POINT_DISTANCE_MS
            || self.future_round.get_or_insert((previous.number, Instant::now())).1.elapsed()
                >= TAKEOVER_DELAY
        {
            return Ok(());
        }
        Err(ArchiveError::Store(format!(
            "this clock is {} s behind the last round, so this archiver waits until no other has written one for \
             {TAKEOVER_DELAY:?}; correct the wrong clock",
            lag_ms / 1000
        )))
    }

    /// Reports rounds that have disappeared together with their marker. Fails while all have, because the directory may
    /// be the mount point of an unmounted volume.
    fn check_lost_rounds(&mut self, last_number: u64) -> Result<()> {
        let known_number = self.known_round_number;
        if last_number < known_number && !std::mem::replace(&mut self.has_reported_lost_rounds, true) {
            self.metrics.gaps.inc();
            tracing::error!(
                last_number,
                known_number,
                "the archive has lost its newest rounds and their times"
            );
        }
        if last_number == 0 && known_number > 0 {
            return Err(ArchiveError::Store(format!(
                "--archive had round {known_number}, and is empty now; mount its volume again, or restart the archiver \
                 to begin a new archive"
            )));
        }
        (self.known_round_number, self.has_reported_lost_rounds) = (last_number, false);
        Ok(())
    }

    /// Returns the new last round, unless another archiver has written it, or this one must write none.
    async fn write_round(&mut self, last_round: Option<Round>) -> Result<Option<Round>> {
        let (last_number, previous) = match last_round {
            Some(round) => (round.number, round),
            None => {
                let (last_number, previous) = load_last_round(self.archive).await?;
                self.check_lost_rounds(last_number)?;
                self.metrics.record_round(&previous);
                self.check_clock(&previous)?;
                (last_number, previous)
            }
        };
        self.round_watch.observe_round(last_number);
        // Before the positions are read, because a restore needs a base that precedes its round on every store.
        self.finish_base_job().await;
        let Some(mut round) = self.build_round(last_number + 1, &previous).await? else { return Ok(None) };
        // During a long pause, another archiver may have pruned both rounds. A volume may also have been unmounted.
        if last_number > 0
            && previous.number == last_number
            && !self.archive.has_round(last_number, previous.id).await?
        {
            return Err(ArchiveError::Store(format!("the archive has lost round {last_number}")));
        }
        round.checks.has_marker = previous.checks.has_marker || self.write_marker(last_number).await;
        if !self.archive.create_round(&round).await? {
            return self.handle_lost_race(&round, &previous).await.map(|()| None);
        }
        if !self.has_checked_conditional_put && self.archive.create_round(&round).await? {
            let message =
                "the archive's server ignores If-None-Match, so two archivers could overwrite a round";
            return Err(ArchiveError::InvalidArgument(message.into()));
        }
        (self.has_checked_conditional_put, self.known_round_number) = (true, round.number);
        self.metrics.record_round(&round);
        self.start_base_job(&round);
        self.write_marker(round.number).await;
        Ok(Some(round))
    }

    /// Returns whether the write has succeeded.
    async fn write_marker(&mut self, round_number: u64) -> bool {
        let result = self.archive.write_last_round_marker(round_number).await;
        let subject = "cannot write the marker of the last round";
        result.inspect_err(|error| self.report_error(subject.into(), error)).is_ok()
    }

    /// The number of `round` was taken.
    async fn handle_lost_race(&mut self, round: &Round, previous: &Round) -> Result<()> {
        let winner = self.archive.read_round(round.number).await?;
        // After a lost response, the round is this process's own.
        if winner.id == round.id {
            return Ok(());
        }
        // The winner has copied nothing of such a store, so it may not reach it. A round without that backlog is quick
        // enough to win, which starts the other's backoff.
        for source in &mut self.sources {
            let get_position = |round: &Round| Some(round.find_store(source.store_id?)?.position);
            let winner_entry = source.store_id.and_then(|store_id| winner.find_store(store_id));
            source.skips_copy = winner_entry.is_some_and(|store| store.start.is_none())
                && get_position(&winner) == get_position(previous)
                && get_position(round) != get_position(previous);
        }
        if self.has_silent_store && !self.sources.iter().any(|source| source.skips_copy) {
            let delay = self.race_backoff.map_or(MIN_RACE_DELAY, |(_, delay)| MAX_RACE_DELAY.min(2 * delay));
            self.race_backoff = Some((Instant::now(), delay));
        }
        self.archive.delete_chunks(round).await
    }

    async fn finish_base_job(&mut self) {
        let Some((index, job)) = self.base_job.take_if(|(_, job)| job.is_finished()) else { return };
        let mut delay = Duration::ZERO;
        match job.await.expect("the job is not cancelled") {
            Ok(base) => {
                tracing::info!(store_id = %base.store_id, position = %base.position, base.byte_count, "uploaded a base");
                self.sources[index].new_base = Some(base);
            }
            Err(error) => {
                self.report_error(format!("cannot take a base of {}", self.sources[index].endpoint), &error);
                delay =
                    (2 * self.base_backoffs[index].delay).clamp(Duration::from_secs(1), MAX_BASE_RETRY_DELAY);
            }
        }
        self.base_backoffs[index] = BaseBackoff { next_attempt_time: Instant::now() + delay, delay };
    }

    /// Prefers a store without a base, and then the one that has waited longest for an attempt.
    fn start_base_job(&mut self, round: &Round) {
        let candidates = self.sources.iter().enumerate().filter_map(|(index, source)| {
            let (store, address) = (round.find_store(source.store_id?)?, source.client.get_leader_address()?);
            let get_age = |base: Base| Duration::from_millis(round.unix_time_ms.abs_diff(base.unix_time_ms));
            let attempt_time = self.base_backoffs[index].next_attempt_time;
            let is_due = attempt_time <= Instant::now()
                && source.new_base.is_none()
                && store.base.is_none_or(|base| get_age(base) >= self.options.base_interval);
            is_due.then_some((store.base.is_some(), attempt_time, index, store.store_id, address))
        });
        let Some((.., index, store_id, address)) = candidates.min().filter(|_| self.base_job.is_none())
        else {
            return;
        };
        let (archive, options, address) = (self.archive.clone(), self.options.clone(), address.to_owned());
        let round = round.clone();
        let job =
            move || Handle::current().block_on(take_base(&archive, &options, &address, store_id, &round));
        self.base_job = Some((index, spawn_blocking(job)));
    }

    /// A store with other addresses gets a new source, which has to prove its history as after a restart.
    fn apply_fleet_file(&mut self) -> Result<()> {
        let stores = self.options.fleet_file.as_ref().map(FleetFile::list_endpoints).unwrap_or_default();
        for (index, store) in stores.iter().enumerate() {
            if self.sources.get(index).is_some_and(|source| source.endpoint == store.get_endpoint()) {
                continue;
            }
            let expected_store_id = Some(store.get_store().id.into());
            let options = ClientOptions { expected_store_id, ..self.options.client_options.clone() };
            let mut source = StoreSource::new(store.get_endpoint(), &options)?;
            if let Some(previous) = self.sources.get_mut(index) {
                (source.new_base, source.has_heuristic_commit) =
                    (previous.new_base, previous.has_heuristic_commit);
                *previous = source;
            } else {
                self.sources.push(source);
                self.base_backoffs
                    .push(BaseBackoff { next_attempt_time: Instant::now(), delay: Duration::ZERO });
            }
        }
        Ok(())
    }

    async fn write_rounds(&mut self) -> Result<Infallible> {
        let mut ticks = interval(self.options.round_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last_round = None;
        loop {
            ticks.tick().await;
            self.apply_fleet_file()?;
            match self.write_round(last_round.take()).await {
                Ok(round) => last_round = round,
                Err(error @ (ArchiveError::InvalidArgument(_) | ArchiveError::UnsupportedVersion { .. })) => {
                    return Err(error);
                }
                Err(error) => {
                    self.round_watch.is_storage_full |= error.is_storage_full();
                    self.report_error("cannot write a round".into(), &error);
                }
            }
        }
    }
}

async fn prune_periodically(
    archive: &Archive,
    retention: Duration,
    metrics: &ArchiveMetrics,
    mut may_prune: watch::Receiver<bool>,
) -> Result<Infallible> {
    may_prune.wait_for(|may_prune| *may_prune).await.expect("the archiver outlives this future");
    let mut pruner = Pruner::default();
    loop {
        if let Err(error) = pruner.prune_archive(archive, retention).await {
            metrics.errors.inc();
            tracing::warn!(%error, "cannot prune the archive");
        }
        sleep(MAX_PRUNING_INTERVAL.min(retention / 4)).await;
    }
}

/// Fails only for invalid options, or an archive of another fleet or a later release. Every other error is logged and retried.
pub async fn run_archiver(
    archive: &Archive,
    options: ArchiverOptions,
    metrics: &ArchiveMetrics,
) -> Result<Infallible> {
    // A failed round starts again, and is reported.
    let archive = &Archive { read_attempt_count: 1, ..archive.clone() };
    let sources =
        options.endpoints.iter().map(|endpoint| StoreSource::new(endpoint, &options.client_options));
    let (sources, retention) = (sources.collect::<Result<Vec<_>>>()?, options.retention);
    match JobDirectory::create(&options.staging_directory) {
        Err(error) if error.is_storage_full() => {
            tracing::warn!(%error, "--staging-directory is full; rounds continue, but each base fails until it has space")
        }
        result => drop(result?),
    }
    let (may_prune, pruning_permission) = watch::channel(false);
    let mut archiver = Archiver {
        archive,
        options: options.into(),
        metrics,
        base_backoffs: vec![
            BaseBackoff { next_attempt_time: Instant::now(), delay: Duration::ZERO };
            sources.len()
        ],
        sources,
        base_job: None,
        has_checked_conditional_put: false,
        warning_times: BTreeMap::new(),
        round_start_time: Instant::now(),
        may_prune,
        future_round: None,
        race_backoff: None,
        has_silent_store: false,
        round_watch: RoundWatch::new(0),
        known_round_number: 0,
        has_reported_lost_rounds: false,
    };
    tokio::select! {
        result = archiver.write_rounds() => result,
        result = prune_periodically(archive, retention, metrics, pruning_permission) => result,
    }
}
