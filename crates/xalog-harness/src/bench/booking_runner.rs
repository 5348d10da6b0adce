//! Runs one booking through the coordinator, with retries.

use std::time::Instant;

use xalog_coordinator::{Branch, Coordinator, Delivery, Retried, Transaction, TransactionError};

use crate::workload::{Booking, BranchPlan, Workload};

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Send each branch and its prepare in one request
    OneShot,
    /// Read for update, then send the writes with the prepare
    Interactive,
}

pub struct FinishedBooking {
    pub delivery: Delivery,
    /// When the last vote arrived, which is the commit point.
    pub decided_time: Instant,
}

/// The inner error is a wrong answer from a node.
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
    let mut last_branches = Vec::with_capacity(plans.len());
    match mode {
        Mode::OneShot => last_branches
            .extend(plans.iter().map(|plan| build_branch(plan, plan.build_one_shot_operations(workload)))),
        Mode::Interactive => {
            let reads = plans.iter().map(|plan| build_branch(plan, plan.build_reads(workload)));
            let results = transaction.execute_branches(reads.collect()).await?;
            for (plan, results) in plans.iter().zip(results) {
                match plan.build_writes(workload, results) {
                    Ok(operations) if operations.is_empty() => {}
                    Ok(operations) => last_branches.push(build_branch(plan, operations)),
                    Err(error) => return Ok(Err(error)),
                }
            }
        }
    }
    let (decided_time, delivery, results) = if booking.is_rollback {
        let (prepared, results) = transaction.execute_and_prepare(last_branches).await?;
        (Instant::now(), prepared.rollback().await?, results)
    } else {
        match transaction.execute_and_decide(last_branches).await {
            Ok((decided, results)) => (Instant::now(), decided.deliver().await?, results),
            // The load generator is never copied, and the audit checks each commit's rows.
            Err(error) if error.is_xid_committed() => (Instant::now(), Delivery::Pending, Vec::new()),
            Err(error) => return Err(error),
        }
    };
    let mut unverified_results = plans.iter().zip(results).filter(|_| mode == Mode::OneShot);
    let verification =
        unverified_results.try_for_each(|(plan, results)| plan.verify_one_shot_results(workload, &results));
    Ok(verification.map(|()| FinishedBooking { delivery, decided_time }))
}
