//! Runs one booking through the coordinator, with retries.

use std::time::Instant;

use xalog_coordinator::{Branch, Coordinator, Delivery, Retried, Transaction, TransactionError};

use crate::workload::{Booking, BranchPlan, Workload};

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Send each branch and its prepare in one request
    OneShot,
    /// Read for update, then write, then prepare, as a JTA application does
    Interactive,
}

pub struct FinishedBooking {
    pub delivery: Delivery,
    /// When the last vote arrived.
    pub prepared_time: Instant,
    /// When the decision was durable. A rollback is not logged, so it has `prepared_time`.
    pub decided_time: Instant,
}

/// The inner error is a wrong answer from a node; the booking is then rolled back.
type AttemptResult = anyhow::Result<FinishedBooking>;

pub async fn run_booking(
    coordinator: &Coordinator,
    workload: &Workload,
    mode: Mode,
    booking: &Booking,
) -> Retried<AttemptResult> {
    coordinator.run_with_retries(|transaction| attempt_booking(transaction, workload, mode, booking)).await
}

async fn attempt_booking(
    mut transaction: Transaction,
    workload: &Workload,
    mode: Mode,
    booking: &Booking,
) -> Result<AttemptResult, TransactionError> {
    let plans = &booking.branches;
    let build_branch = |plan: &BranchPlan, operations| Branch { node_index: plan.node_index, operations };
    let prepared = match mode {
        Mode::OneShot => {
            let branches =
                plans.iter().map(|plan| build_branch(plan, plan.build_one_shot_operations(workload)));
            let (prepared, results) = transaction.execute_and_prepare(branches.collect()).await?;
            let verify_results =
                |(plan, results): (&BranchPlan, Vec<_>)| plan.verify_one_shot_results(workload, &results);
            if let Err(error) = plans.iter().zip(results).try_for_each(verify_results) {
                return Ok(Err(error));
            }
            prepared
        }
        Mode::Interactive => {
            let reads = plans.iter().map(|plan| build_branch(plan, plan.build_reads(workload)));
            let results = transaction.execute_branches(reads.collect()).await?;
            let mut writes = Vec::with_capacity(plans.len());
            for (plan, results) in plans.iter().zip(results) {
                match plan.build_writes(workload, results) {
                    Ok(operations) if operations.is_empty() => {}
                    Ok(operations) => writes.push(build_branch(plan, operations)),
                    Err(error) => return Ok(Err(error)),
                }
            }
            if !writes.is_empty() {
                transaction.execute_branches(writes).await?;
            }
            transaction.prepare().await?
        }
    };
    let prepared_time = Instant::now();
    let (decided_time, delivery) = if booking.is_rollback {
        (prepared_time, prepared.rollback().await?)
    } else {
        let decided = prepared.log_commit().await?;
        (Instant::now(), decided.deliver().await?)
    };
    Ok(Ok(FinishedBooking { delivery, prepared_time, decided_time }))
}
