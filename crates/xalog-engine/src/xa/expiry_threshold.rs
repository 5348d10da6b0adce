//! Advances the expiry threshold of ordered IDs, which bounds what their dead owners leave behind.
//!
//! An XID below it gets `OUTCOME_EXPIRED`, which is evidence for no decision. So any expiry threshold is safe, and the
//! rules here only keep a wrong clock from costing availability. See `journal/ordered-ids.md`.

use std::{sync::OnceLock, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::{ErrorCode, ORDERED_FORMAT_ID, decode_start_time_ms};

use crate::{
    format::{
        branch_id::BranchId,
        records::{LogRecord, encode_record},
    },
    request_error::RequestError,
    state::released::{decode_bound_time_ms, to_ordered_range},
    store_view::StoreView,
    xa::update::append_record,
};

/// Covers an owner that renews its ID hourly, and a clock that is set to any local time.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(24 * 3600);
/// Each step is a log record.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(600);
const STEPS_PER_RETENTION: u32 = 16;
/// A step exceeds the uptime since the last one by at most this fraction. The expiry threshold thus catches up after an
/// outage, but neither an outage nor a step of the clock expires anything at once.
const CATCH_UP_DIVISOR: u64 = 8;
/// Ordered IDs keep this fraction of `max_released_range_count`. Each checkpoint copies and writes every range.
const RANGE_LIMIT_DIVISOR: usize = 10;
/// Beyond that limit, one step discards this fraction of it.
const DISCARDED_RANGE_DIVISOR: usize = 8;
/// Resolvers get this long whatever the number of ranges.
const MIN_EXPIRY_AGE_MS: u64 = 60_000;
/// The same under access rules. The expiry threshold is shared, and one application can add ranges at any rate.
const MIN_SHARED_EXPIRY_AGE_MS: u64 = 2 * 24 * 3_600_000;

#[derive(Default)]
pub struct ExpiryProgress {
    /// The start time in the first ordered ID that this node has admitted, and when it did.
    first_start: OnceLock<(u64, Instant)>,
    last_step_uptime_ms: Mutex<Option<u64>>,
}

fn convert_to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Returns `None` unless `id` has the format ID of ordered IDs.
pub(super) fn parse_start_time_ms(id: &BranchId) -> Result<Option<u64>, RequestError> {
    if id.get_format_id() != ORDERED_FORMAT_ID {
        return Ok(None);
    }
    decode_start_time_ms(id.get_global_id()).map(Some).ok_or_else(|| {
        RequestError::from_invalid_argument(format!(
            "{id} has the format_id of ordered IDs, whose global_transaction_id needs more than 8 bytes"
        ))
    })
}

fn get_clock_ms(store: StoreView) -> u64 {
    store.environment.scheduler.get_unix_time_ms().max(0) as u64
}

fn get_clock_tolerance_ms(store: StoreView) -> u64 {
    convert_to_milliseconds(MAX_CLOCK_DIFFERENCE.min(store.options.ordered_id_retention / 2))
}

/// The number of ranges above which one with `start_time_ms` is refused. The expiry threshold does not reach those of a
/// client whose clock is far ahead, so they must leave room for the other clients.
pub(super) fn get_range_count_limit(store: StoreView, start_time_ms: Option<u64>) -> usize {
    let is_ahead = start_time_ms > Some(get_clock_ms(store) + get_clock_tolerance_ms(store));
    store.options.limits.max_released_range_count / if is_ahead { 2 } else { 1 }
}

/// Returns an expiry threshold that discards the oldest ranges, if there are too many.
fn plan_step_by_count(store: StoreView) -> Option<u64> {
    let limit = store.options.limits.max_released_range_count / RANGE_LIMIT_DIVISOR;
    let released = Some(store.state.read_released()).filter(|released| released.get_range_count() > limit)?;
    let min_age_ms =
        if store.options.has_access_rules { MIN_SHARED_EXPIRY_AGE_MS } else { MIN_EXPIRY_AGE_MS };
    let old_ids = to_ordered_range(get_clock_ms(store).checked_sub(min_age_ms)?);
    let discarded_count = limit / DISCARDED_RANGE_DIVISOR;
    let mut starts = released.list_starts(&old_ids).rev();
    let newest_discarded_start = starts.nth(limit - discarded_count)?;
    starts.nth(discarded_count).map(|_| decode_bound_time_ms(newest_discarded_start) + 1)
}

impl ExpiryProgress {
    /// Refuses a branch whose outcome would expire too early for its siblings, or too late to be bounded.
    pub(super) fn admit_start_time(&self, store: StoreView, id: &BranchId) -> Result<(), RequestError> {
        let Some(start_time_ms) = parse_start_time_ms(id)? else { return Ok(()) };
        let (clock_ms, tolerance_ms) = (get_clock_ms(store), get_clock_tolerance_ms(store));
        let difference_ms = start_time_ms.abs_diff(clock_ms);
        if difference_ms > tolerance_ms {
            let message = format!(
                "cannot start branch {id}: its start time is {:?} {} the node's clock, which exceeds the limit of \
                 {:?}; correct the clock of the client or of the node",
                Duration::from_millis(difference_ms),
                if start_time_ms > clock_ms { "ahead of" } else { "behind" },
                Duration::from_millis(tolerance_ms)
            );
            return Err(RequestError::new(ErrorCode::ClockMismatch, message));
        }
        self.first_start.get_or_init(|| (start_time_ms, Instant::now()));
        Ok(())
    }

    /// Returns the expiry threshold that `ordered_id_retention` requires, if a step is due.
    fn plan_step_by_age(&self, store: StoreView, threshold_ms: Option<u64>, uptime_ms: u64) -> Option<u64> {
        let retention = store.options.ordered_id_retention;
        let mut last_step_uptime_ms = self.last_step_uptime_ms.lock();
        let elapsed_ms = uptime_ms.saturating_sub(*last_step_uptime_ms.get_or_insert(uptime_ms));
        if Duration::from_millis(elapsed_ms) < MAX_STEP_INTERVAL.min(retention / STEPS_PER_RETENTION) {
            return None;
        }
        *last_step_uptime_ms = Some(uptime_ms);
        let retention_ms = convert_to_milliseconds(retention);
        let limit_ms = match threshold_ms {
            Some(threshold_ms) => threshold_ms.saturating_add(elapsed_ms + elapsed_ms / CATCH_UP_DIVISOR),
            None if uptime_ms < retention_ms => return None,
            // A client's clock confirms the first expiry threshold, and a store without ordered IDs never logs one.
            None => {
                let (start_time_ms, admission_time) = self.first_start.get()?;
                (start_time_ms + convert_to_milliseconds(admission_time.elapsed()))
                    .checked_sub(retention_ms)?
            }
        };
        Some(limit_ms.min(get_clock_ms(store).checked_sub(retention_ms)?))
    }

    /// `uptime_ms` is the time for which the store could answer, over all its starts.
    pub fn advance_expiry_threshold(&self, store: StoreView, uptime_ms: u64) {
        let threshold_ms = store.state.read_released().get_expiry_threshold_ms();
        let target_ms = self.plan_step_by_age(store, threshold_ms, uptime_ms).max(plan_step_by_count(store));
        if let Some(target_ms) = target_ms.filter(|_| target_ms > threshold_ms)
            && store.space.check_last_segment(store.log).is_ok()
        {
            let range = to_ordered_range(target_ms);
            let record = encode_record(&LogRecord::Release(range.clone()), &[], None);
            let mut shards = store.state.branches.lock_all_shards();
            append_record(store.log, &mut shards[0], &record, None);
            store.state.apply_release(range);
        }
    }
}
