//! Remembers which overload limits have refused work.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::{Error, ErrorCode, OverloadLimit};

use crate::tuning::LIMIT_REPORT_DURATION;

/// Indexed by their numbers.
pub(crate) const LIMITS: [OverloadLimit; 8] = {
    use OverloadLimit::*;
    [
        Unspecified,
        WriteRate,
        DiskReads,
        BranchMemory,
        PreparedBranches,
        NetworkBuffers,
        ClientConcurrency,
        Storage,
    ]
};

pub(crate) fn get_limit_name(limit: OverloadLimit) -> String {
    match limit {
        OverloadLimit::Unspecified => "other".into(),
        _ => limit.as_str_name().trim_start_matches("OVERLOAD_LIMIT_").to_lowercase(),
    }
}

/// The time and the description of each limit's latest refusal.
#[derive(Default)]
pub(super) struct LimitTracker([Mutex<(Option<Instant>, String)>; LIMITS.len()]);

impl LimitTracker {
    pub fn record_error(&self, error: &Error) {
        // `/health` needs no certificate, and shows the description of each named limit, so those have no keys.
        let (limit, description) = match error.code() {
            ErrorCode::Overloaded => (error.limit(), &*error.message),
            ErrorCode::StorageFull => {
                (OverloadLimit::Storage, "this volume, or those of the followers, are full")
            }
            ErrorCode::LockConflict if error.is_congested => (
                OverloadLimit::ClientConcurrency,
                "lock conflicts make the clients run fewer transactions at once",
            ),
            _ => return,
        };
        // Another thread that holds the mutex is recording the same limit, or has to see it only next time.
        if let Some(mut refusal) = self.0[limit as usize].try_lock() {
            refusal.0 = Some(Instant::now());
            description.clone_into(&mut refusal.1);
        }
    }

    /// Adds the limits of recent refusals to `current_limits`.
    pub fn list_limits(&self, current_limits: Vec<(OverloadLimit, String)>) -> Vec<(OverloadLimit, String)> {
        let recent_limits = LIMITS.into_iter().filter_map(|limit| {
            let (time, description) = &*self.0[limit as usize].lock();
            time.filter(|time| time.elapsed() < LIMIT_REPORT_DURATION).map(|_| (limit, description.clone()))
        });
        BTreeMap::from_iter(recent_limits.chain(current_limits)).into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status_code::create_error;

    #[test]
    fn every_limit_is_listed_at_its_number() {
        assert_eq!(
            Vec::from_iter((0..100).filter_map(|number| OverloadLimit::try_from(number).ok())),
            LIMITS
        );
        assert!(LIMITS.iter().enumerate().all(|(index, limit)| *limit as usize == index));
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_is_reported_without_keys_until_its_refusals_end() {
        let (tracker, conflict) =
            (LimitTracker::default(), create_error(ErrorCode::LockConflict, "key \"secret\""));
        tracker.record_error(&conflict);
        assert_eq!(tracker.list_limits(Vec::new()), []);
        tracker.record_error(&Error { is_congested: true, ..conflict });
        let [(limit, description)] = &tracker.list_limits(Vec::new())[..] else {
            panic!("expected one limit")
        };
        assert_eq!(get_limit_name(*limit), "client_concurrency");
        assert!(!description.contains("secret"));
        tokio::time::sleep(LIMIT_REPORT_DURATION).await;
        assert_eq!(tracker.list_limits(Vec::new()), []);
    }
}
