//! Members whose syncs are slow while they lead, and the check that the leadership does not flap.

use std::{cell::RefCell, convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use rand::Rng;
use tokio::time::{sleep, timeout};
use xalog_log::get_epoch_counter;

use super::{cluster::Group, faults::Fault, network::Host, wait_for_redundancy};

const SYNC_DURATION: Duration = Duration::from_millis(200);
const SLOW_PHASE_DURATION: Duration = Duration::from_secs(30);
/// A transfer to a higher priority may be due when the faults end.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
/// One transfer for the delay, one to a higher priority, and a split vote.
const MAX_ELECTION_COUNT: u64 = 3;

/// A follower's append takes no simulated time, so each of `hosts` seems healthy until it leads.
pub async fn delay_syncs(hosts: &[Host]) -> Infallible {
    loop {
        let _holds = Vec::from_iter(hosts.iter().map(|host| host.scheduler.hold_point("log.before_sync")));
        sleep(SYNC_DURATION).await;
    }
}

/// In some schedules, slows down most members of a healthy group.
pub async fn check_flapping(group: &RefCell<Group>) -> Result<()> {
    if !group.borrow_mut().random.random_bool(0.2) {
        return Ok(());
    }
    sleep(SETTLING_DURATION).await;
    let indexes = group.borrow().list_indexes();
    let list_reports = || indexes.iter().filter_map(|index| group.borrow().get_report(*index));
    let get_counter =
        || list_reports().map(|report| get_epoch_counter(report.promised_epoch)).fold(0, u64::max);
    let count_transfers = || list_reports().map(|report| report.slow_transfer_count).sum::<u64>();
    let choose_host = |index: &usize| {
        let group = &mut *group.borrow_mut();
        let process = group.machines[*index].process.as_ref().filter(|_| group.random.random_bool(0.8))?;
        group.fault_history.record_fault(Fault::StallSync, *index);
        Some(process.host.clone())
    };
    let hosts = Vec::from_iter(indexes.iter().filter_map(choose_host));
    let (previous_counter, previous_transfer_count) = (get_counter(), count_transfers());
    let _ = timeout(SLOW_PHASE_DURATION, delay_syncs(&hosts)).await;
    let election_count = get_counter().saturating_sub(previous_counter);
    ensure!(
        election_count <= MAX_ELECTION_COUNT,
        "slow members have held {election_count} elections in {SLOW_PHASE_DURATION:?}: {}",
        group.borrow().describe_members()
    );
    let transfer_count = count_transfers().saturating_sub(previous_transfer_count);
    group.borrow_mut().coverage.add_count("group", "a slow leader steps down", transfer_count);
    wait_for_redundancy(group).await
}
