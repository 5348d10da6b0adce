//! Limits the commit holds of snapshots, which any application may request.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::ErrorCode;

use crate::{
    request_error::RequestError,
    xa::{
        authorization::CallerPermissions,
        commit_hold::{CommitHold, CommitHolds},
    },
};

const HOLD_TIMEOUT: Duration = Duration::from_millis(200);
/// Holds take at most one part in this many of the time.
const REPAYMENT_FACTOR: u32 = 10;
/// This many holds may time out before that share applies.
const BURST_HOLD_COUNT: u32 = 3;

/// An application's name, or `None` for all operators and peers, and the repayment factor of its share.
type Share = (Option<String>, u32);

fn find_share(caller: CallerPermissions) -> Option<Share> {
    let caller = caller?;
    Some((caller.get_application_name().map(Into::into), REPAYMENT_FACTOR * caller.get_share_count() as u32))
}

#[derive(Default)]
struct Account {
    /// When all earlier holds are repaid. A running one counts with its timeout.
    repayment_time: Option<Instant>,
    /// The same for each share's own holds. The shares add up to the whole budget, so a caller that has repaid its own
    /// may start a hold whatever the others owe.
    share_repayment_times: BTreeMap<Option<String>, Instant>,
    total_time: Duration,
}

impl Account {
    /// Returns the time from which a new hold would be repaid.
    fn check_debt(&mut self, share: Option<&Share>) -> Result<Instant, RequestError> {
        let now = Instant::now();
        self.share_repayment_times.retain(|_, time| *time > now);
        let repayment_time = self.repayment_time.map_or(now, |time| time.max(now));
        let delay =
            (repayment_time - now).saturating_sub(HOLD_TIMEOUT * REPAYMENT_FACTOR * (BURST_HOLD_COUNT - 1));
        if delay.is_zero() || share.is_some_and(|(name, _)| !self.share_repayment_times.contains_key(name)) {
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
    pub fn check_debt(&self, caller: CallerPermissions) -> Result<(), RequestError> {
        self.0.lock().check_debt(find_share(caller).as_ref()).map(drop)
    }

    pub fn start_hold(
        self: &Arc<Self>,
        holds: &CommitHolds,
        caller: CallerPermissions,
    ) -> Result<BudgetedHold, RequestError> {
        let (mut account, share) = (self.0.lock(), find_share(caller));
        account.repayment_time = Some(account.check_debt(share.as_ref())? + HOLD_TIMEOUT * REPAYMENT_FACTOR);
        if let Some((name, factor)) = &share {
            *account.share_repayment_times.entry(name.clone()).or_insert_with(Instant::now) +=
                HOLD_TIMEOUT * *factor;
        }
        Ok(BudgetedHold {
            budget: self.clone(),
            share: share.map(Box::new),
            hold: Some(holds.start_hold(HOLD_TIMEOUT)),
        })
    }

    pub fn get_total_time(&self) -> Duration {
        self.0.lock().total_time
    }
}

/// Returns its unused time to the budget when it ends.
pub struct BudgetedHold {
    budget: Arc<HoldBudget>,
    share: Option<Box<Share>>,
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
        let unused_time = HOLD_TIMEOUT.saturating_sub(used_time);
        account.repayment_time = account.repayment_time.map(|time| time - unused_time * REPAYMENT_FACTOR);
        if let Some((name, factor)) = self.share.as_deref() {
            account
                .share_repayment_times
                .entry(name.clone())
                .and_modify(|time| *time -= unused_time * *factor);
        }
        account.total_time += used_time;
        duration
    }
}

impl Drop for BudgetedHold {
    fn drop(&mut self) {
        self.end_hold();
    }
}
