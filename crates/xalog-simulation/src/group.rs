//! Schedules of a group of one to five voters and its learners, whose membership changes. Any member may crash, pause or
//! be cut off at any time. One at a time loses data, until it is recovered again, as `docs/replication.md` assumes.

mod backups;
mod change_feed;
mod cluster;
mod confirming_clients;
#[cfg(test)]
mod directed_tests;
mod disk_faults;
mod faults;
mod justification;
pub mod machine;
pub mod network;
mod slow_members;

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
use rand::Rng;
use tokio::time::{Instant, sleep};
use xalog_engine::{Engine, Reply};
use xalog_log::get_epoch_counter;
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_proto::{ErrorCode, Response};

use self::{
    backups::back_up_leader, cluster::Group, faults::Fault, justification::update_tolerated_codes,
    machine::Leadership,
};
use crate::{
    DATA_DIRECTORY, Process, World, catch_task_panics,
    clients::run_clients,
    process::ProcessStopped,
    requests::{build_get, build_read, build_recover},
    workload::choose_one,
};

const ROUND_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// These three are counted from the end of the faults.
const FORCED_ADMISSION_DELAY: Duration = Duration::from_secs(10);
const FORCED_REMOVAL_DELAY: Duration = Duration::from_secs(14);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(40);
/// Long enough for the other members to learn of a forced removal.
const INTERVENTION_INTERVAL: Duration = Duration::from_secs(2);
/// From a start to the end of its first scrub.
const SCRUB_DURATION: Duration = Duration::from_secs(35);

/// Lets an engine open the copy on `disk` without its group.
pub fn delete_state_files(disk: &SimulatedDisk) {
    let paths = disk.list_files(DATA_DIRECTORY).into_iter();
    paths.filter(|path| path.file_stem() == Some("replica".as_ref())).for_each(|path| disk.delete_file(path));
}

/// The liveness check: once the faults end, the store commits, and every member catches up in its intended role.
async fn wait_for_redundancy(group: &RefCell<Group>) -> Result<()> {
    group.borrow_mut().end_faults();
    let (start_time, mut intervention_delay) = (Instant::now(), FORCED_ADMISSION_DELAY);
    loop {
        let previous_sequence = group.borrow().acknowledged_sequence;
        sleep(15 * POLL_INTERVAL).await;
        let group = &mut *group.borrow_mut();
        if group.acknowledged_sequence > previous_sequence && group.check_redundancy() {
            return Ok(());
        }
        if start_time.elapsed() > intervention_delay {
            let removal_duration = intervention_delay.checked_sub(FORCED_REMOVAL_DELAY);
            group.intervene_after_lost_vote(
                removal_duration.map(|duration| duration.div_duration_f64(INTERVENTION_INTERVAL) as usize),
            );
            intervention_delay += INTERVENTION_INTERVAL;
        }
        ensure!(
            start_time.elapsed() < LIVENESS_TIMEOUT,
            "the group does not recover: {}",
            group.describe_members()
        );
    }
}

async fn run_rounds(group: &RefCell<Group>) -> Result<()> {
    for round_index in 0..ROUND_COUNT {
        let steps = group.borrow_mut().plan_faults();
        for (fault, index, delay) in steps {
            group.borrow_mut().inject_fault(fault, index);
            sleep(delay).await;
        }
        group.borrow_mut().coverage.add_count("total", "crash schedules", 1);
        let ends_faults = round_index + 1 == ROUND_COUNT || group.borrow_mut().random.random_bool(0.7);
        if ends_faults {
            wait_for_redundancy(group).await?;
        }
        if ends_faults && group.borrow_mut().random.random_bool(0.03) {
            let indexes = group.borrow().list_indexes();
            let index = choose_one(&mut group.borrow_mut().random, &indexes);
            group.borrow_mut().inject_fault(Fault::DamageBatch, index);
            sleep(SCRUB_DURATION).await;
            wait_for_redundancy(group).await?;
        }
    }
    slow_members::check_flapping(group).await
}

async fn supervise_machines(group: &RefCell<Group>) -> Result<()> {
    loop {
        group.borrow_mut().restart_members()?;
        sleep(POLL_INTERVAL).await;
    }
}

/// Fails if the engine of a leader that has a successor answers a request, or makes a new record durable.
async fn probe_deposed_leader(engine: &Engine) -> Result<()> {
    let (mut replies, mut first_sequence) = (Vec::new(), u64::MAX);
    for request in [build_recover(0), build_read(vec![build_get(b"absent", false)])].iter().cycle() {
        let reply = engine.handle_request(request.clone(), &"probe".into()).await;
        if !matches!(&reply.response, Response::Error(error) if error.retryable) && replies.len() < 4 {
            replies.push(reply);
        }
        let is_sendable = |reply: &&Reply| {
            reply.durable_at <= engine.get_log().get_durable_sequence()
                && engine.is_epoch_confirmed(reply.epoch_round)
        };
        if let Some(reply) = replies.iter().find(is_sendable) {
            bail!("a deposed leader answered: {:?}", reply.response);
        }
        if matches!(request, xalog_proto::Request::Recover(_)) {
            first_sequence = first_sequence.min(engine.request_batch());
        }
        ensure!(
            engine.get_log().get_durable_sequence() < first_sequence,
            "a deposed leader committed a record"
        );
        sleep(Duration::from_millis(15)).await;
    }
    Ok(())
}

/// Checks, until `deposed` stops, that it acknowledges nothing that `successor` lacks.
async fn check_deposed_leader(deposed: Leadership, successor: Leadership) -> Result<()> {
    let (epoch, log) = (deposed.get_epoch(), successor.engine.get_log());
    ensure!(
        get_epoch_counter(epoch) != get_epoch_counter(successor.get_epoch()),
        "epoch counter {} has two leaders",
        get_epoch_counter(epoch)
    );
    let check_history = || {
        let sequence = deposed.engine.get_log().get_durable_sequence();
        let is_contained = log.get_manifest().contains_point(epoch, sequence, log.get_durable_sequence());
        ensure!(is_contained, "a new leader lacks the acknowledged record {sequence} of epoch {epoch}");
        Ok(())
    };
    check_history()?;
    tokio::select! {
        biased;
        () = deposed.wait_for_end() => check_history(),
        result = probe_deposed_leader(&deposed.engine) => result,
    }
}

impl World {
    /// Returns only with an error. `has_recovered` says that the model has this leader's sequence numbers.
    async fn serve_group_clients(
        &mut self,
        leadership: &Leadership,
        has_recovered: &Cell<bool>,
        group: &RefCell<Group>,
    ) -> Result<()> {
        let Leadership { host, engine } = leadership;
        let process = Process {
            engine: engine.clone(),
            scheduler: host.scheduler.clone(),
            disk: host.disk.clone(),
            model: RefCell::new(&mut self.model),
            coverage: RefCell::new(&mut self.coverage),
            crash_count: host.crash_count,
            start_time: Instant::now(),
            is_traced: self.is_traced,
            has_outcome_retention: self.options.outcome_retention.is_some(),
        };
        let work = async {
            process.check_recovery().await.context("wrong state after an election")?;
            has_recovered.set(true);
            process.check_history_point().await?;
            process.check_rows(&self.workload).await?;
            loop {
                if self.random.random_bool(0.02) {
                    let clients = run_clients(&process, &mut self.workload, 20, self.random.random());
                    futures::try_join!(clients, back_up_leader(group, &process, &host.name))?;
                }
                run_clients(&process, &mut self.workload, 4, self.random.random()).await?;
                process.wait_until_durable(engine.request_batch()).await?;
                group.borrow_mut().acknowledged_sequence = engine.get_log().get_durable_sequence();
                sleep(Duration::from_millis(self.random.random_range(1..100))).await;
            }
        };
        let result: Result<()> = tokio::select! {
            biased;
            () = leadership.wait_for_end() => Ok(()),
            never = update_tolerated_codes(group, &process, &host.name) => match never {},
            result = work => result,
        };
        match result {
            Err(error) if !error.is::<ProcessStopped>() => Err(error),
            _ => std::future::pending().await,
        }
    }

    /// The clients use the leader of the latest epoch.
    async fn follow_leaders(
        &mut self,
        mut leaderships: mpsc::UnboundedReceiver<Leadership>,
        group: &RefCell<Group>,
    ) -> Result<()> {
        let (mut latest, mut checks) = (leaderships.select_next_some().await, FuturesUnordered::new());
        loop {
            self.coverage.add_count("group", "a leader serves", 1);
            let has_recovered = Cell::new(false);
            let wait_for_successor = async {
                loop {
                    tokio::select! {
                        biased;
                        Some(result) = checks.next() => result?,
                        next = leaderships.select_next_some() => {
                            if next.get_epoch() > latest.get_epoch() {
                                return anyhow::Ok(next);
                            }
                            checks.push(check_deposed_leader(next, latest.clone()));
                        }
                    }
                }
            };
            let successor = tokio::select! {
                biased;
                result = wait_for_successor => result?,
                Err(error) = self.serve_group_clients(&latest, &has_recovered, group) => bail!(error),
            };
            if has_recovered.get() {
                self.model.acknowledge_replies(latest.engine.get_log().get_durable_sequence());
            }
            checks.push(check_deposed_leader(std::mem::replace(&mut latest, successor.clone()), successor));
        }
    }

    pub fn run_group_schedules(&mut self) -> Result<()> {
        self.coverage.add_count("total", "seeds", 1);
        self.create_store()?;
        // A leader without followers steps down.
        self.model.tolerated_codes = vec![ErrorCode::Unavailable];
        self.model.may_have_damaged_tables = self.random.random_bool(0.25);
        let has_consumer = self.options.history_retention.is_enabled();
        let run_group = async {
            let (sender, leaderships) = mpsc::unbounded();
            let group = RefCell::new(Group::new(self, sender));
            let result = tokio::select! {
                biased;
                result = supervise_machines(&group) => result,
                result = self.follow_leaders(leaderships, &group) => result,
                result = run_rounds(&group) => result,
                Err(error) = confirming_clients::run_confirming_clients(&group) => Err(error),
                Err(error) = change_feed::consume_change_feed(&group), if has_consumer => Err(error),
            };
            self.coverage.merge_counts(&group.borrow().coverage);
            let group = &mut *group.borrow_mut();
            let leader_disk = group.find_leader().map(|(_, leader)| leader.host.disk.clone());
            result.map(|()| {
                (leader_disk.expect("the group has recovered"), std::mem::take(&mut group.restored_backups))
            })
        };
        let (leader_disk, backups) = catch_task_panics(|| build_runtime().block_on(run_group))??;
        // Most of its files have usually come from earlier leaders.
        self.verify_copy(leader_disk, self.model.clone()).context("in the last leader's copy")?;
        backups.into_iter().try_for_each(|(disk, model)| self.verify_copy(disk, model)).context("in a backup")
    }
}
