//! Schedules of a group of three members that elect their leader. Any member may crash, pause or be cut
//! off at any time. One at a time loses data, until it is admitted again, as `docs/replication.md` assumes.

#[cfg(test)]
mod directed_tests;
mod faults;
pub mod machine;
pub mod network;

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
use rand::Rng;
use tokio::time::{Instant, sleep};
use xalog_log::get_epoch_counter;
use xalog_platform::simulated_scheduler::build_runtime;
use xalog_proto::ErrorCode;

use self::{faults::Group, machine::Leadership};
use crate::{
    Process, World, catch_task_panics, clients::run_clients, mirrored::probe_replaced_node,
    process::ProcessStopped,
};

const ROUND_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After the faults end. A new directory needs two admitted members, so the operator may have to admit them.
const OPERATOR_DELAY: Duration = Duration::from_secs(10);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(40);

/// Returns false if the group has lost more than it tolerates.
async fn wait_for_redundancy(group: &RefCell<Group>) -> Result<bool> {
    group.borrow_mut().end_faults();
    let start_time = Instant::now();
    loop {
        sleep(10 * POLL_INTERVAL).await;
        let group = &mut *group.borrow_mut();
        if group.check_redundancy() {
            return Ok(true);
        }
        if start_time.elapsed() > OPERATOR_DELAY {
            group.admit_intact_members();
        }
        if start_time.elapsed() > LIVENESS_TIMEOUT {
            ensure!(group.may_lack_two_members(), "the group does not recover: {}", group.describe_members());
            return Ok(false);
        }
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
        if ends_faults && !wait_for_redundancy(group).await? {
            break;
        }
    }
    Ok(())
}

async fn supervise_machines(group: &RefCell<Group>) -> Result<()> {
    loop {
        group.borrow_mut().restart_members()?;
        sleep(POLL_INTERVAL).await;
    }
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
        let sequence = deposed.engine.get_durable_sequence();
        let is_contained = log.get_manifest().contains_point(epoch, sequence, log.get_durable_sequence());
        ensure!(is_contained, "a new leader lacks the acknowledged record {sequence} of epoch {epoch}");
        Ok(())
    };
    check_history()?;
    let is_replaced = Cell::new(true);
    tokio::select! {
        biased;
        () = deposed.wait_for_end() => check_history(),
        result = probe_replaced_node(&deposed.engine, &is_replaced) => result,
    }
}

impl World {
    /// Returns only with an error. `has_recovered` says that the model has this leader's sequence numbers.
    async fn serve_group_clients(
        &mut self,
        leadership: &Leadership,
        has_recovered: &Cell<bool>,
        acknowledged_sequence: &Cell<u64>,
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
                run_clients(&process, &mut self.workload, 4, self.random.random()).await?;
                process.wait_until_durable(engine.request_batch()).await?;
                acknowledged_sequence.set(engine.get_durable_sequence());
                sleep(Duration::from_millis(self.random.random_range(1..100))).await;
            }
        };
        let result: Result<()> = tokio::select! {
            biased;
            () = leadership.wait_for_end() => Ok(()),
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
        acknowledged_sequence: &Cell<u64>,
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
                Err(error) = self.serve_group_clients(&latest, &has_recovered, acknowledged_sequence) => bail!(error),
            };
            if has_recovered.get() {
                self.model.acknowledge_replies(latest.engine.get_durable_sequence());
            }
            checks.push(check_deposed_leader(std::mem::replace(&mut latest, successor.clone()), successor));
        }
    }

    pub fn run_group_schedules(&mut self) -> Result<()> {
        self.coverage.add_count("total", "seeds", 1);
        self.create_store()?;
        // A leader without followers stalls, and then steps down.
        self.model.tolerated_codes = vec![ErrorCode::Unavailable, ErrorCode::Overloaded];
        // From a copy of the generator, so that the other seeds keep their schedules.
        self.model.may_have_damaged_tables = self.random.clone().random_bool(0.25);
        let run_group = async {
            let (sender, leaderships) = mpsc::unbounded();
            let group = RefCell::new(Group::new(self, sender));
            let acknowledged_sequence = group.borrow().acknowledged_sequence.clone();
            let result = tokio::select! {
                biased;
                result = supervise_machines(&group) => result,
                result = self.follow_leaders(leaderships, &acknowledged_sequence) => result,
                result = run_rounds(&group) => result,
            };
            self.coverage.merge_counts(&group.borrow().coverage);
            result
        };
        catch_task_panics(|| build_runtime().block_on(run_group))?
    }
}
