//! Limits the commit holds of snapshots, which any application may request.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::ErrorCode;

use crate::{
    request_error::RequestError,
    xa::commit_hold::{CommitHold, CommitHolds},
};

const HOLD_TIMEOUT: Duration = Duration::from_millis(200);
/// Holds take at most one part in this many of the time.
const REPAYMENT_FACTOR: u32 = 10;
/// This many holds may time out before that share applies.
const BURST_HOLD_COUNT: u32 = 3;

#[derive(Default)]
struct Account {
    /// When all earlier holds are repaid. A running one counts with its timeout.
    repayment_time: Option<Instant>,
    total_time: Duration,
}

impl Account {
    /// Returns the time from which a new hold would be repaid.
    fn check_debt(&self) -> Result<Instant, RequestError> {
        let now = Instant::now();
        let repayment_time = self.repayment_time.map_or(now, |time| time.max(now));
        let delay =
            (repayment_time - now).saturating_sub(HOLD_TIMEOUT * REPAYMENT_FACTOR * (BURST_HOLD_COUNT - 1));
        if delay.is_zero() {
            return Ok(repayment_time);
        }
        let message = format!(
            "snapshots may hold commits for 1/{REPAYMENT_FACTOR} of the time, so the next can start in {delay:?}"
        );
        Err(RequestError::new(ErrorCode::Overloaded, message))
    }
}

#[derive(Default)]
pub struct HoldBudget(Mutex<Account>);

impl HoldBudget {
    pub fn check_debt(&self) -> Result<(), RequestError> {
        self.0.lock().check_debt().map(drop)
    }

    pub fn start_hold(self: &Arc<Self>, holds: &CommitHolds) -> Result<BudgetedHold, RequestError> {
        let mut account = self.0.lock();
        account.repayment_time = Some(account.check_debt()? + HOLD_TIMEOUT * REPAYMENT_FACTOR);
        Ok(BudgetedHold { budget: self.clone(), hold: Some(holds.start_hold(HOLD_TIMEOUT)) })
    }

    pub fn get_total_time(&self) -> Duration {
        self.0.lock().total_time
    }
}

/// Returns its unused time to the budget when it ends.
pub struct BudgetedHold {
    budget: Arc<HoldBudget>,
    hold: Option<CommitHold>,
}

impl BudgetedHold {
    /// Fails if the timeout has ended the hold already.
    pub fn release_requests(mut self) -> Result<(), RequestError> {
        self.end_hold().map(drop).ok_or_else(|| {
            let message =
                format!("commits resumed before the cut, because a round took more than {HOLD_TIMEOUT:?}");
            RequestError::new(ErrorCode::Overloaded, message)
        })
    }

    fn end_hold(&mut self) -> Option<Duration> {
        let duration = self.hold.take()?.release_requests();
        let (mut account, used_time) = (self.budget.0.lock(), duration.unwrap_or(HOLD_TIMEOUT));
        let refund = HOLD_TIMEOUT.saturating_sub(used_time) * REPAYMENT_FACTOR;
        account.repayment_time = account.repayment_time.map(|time| time - refund);
        account.total_time += used_time;
        duration
    }
}

impl Drop for BudgetedHold {
    fn drop(&mut self) {
        self.end_hold();
    }
}
