//! Lets the resolvers of one `BranchFilter::resolver_group` share their listings.
//!
//! Any of them can finish what a listing contains. So the node's work, for the listing and for the requests that
//! follow it, depends neither on the number of resolvers nor, up to a limit, on the number of branches in doubt.

use std::{collections::HashMap, hash::BuildHasher, time::Duration};

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::BranchFilter;

/// An empty listing serves its group for this fraction of `BranchFilter::min_age_ms`.
const MIN_AGE_DIVISOR: u32 = 8;
/// With the resolvers' takeover timeout and poll interval, it stays within 5 s.
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(2);
const INTERVAL_PER_BRANCH: Duration = Duration::from_micros(300);
/// Beyond this, every group is forgotten, which costs one more listing for each.
const MAX_GROUP_COUNT: usize = 4096;

struct Listing {
    start_time: Instant,
    /// Until the group's next listing.
    interval: Duration,
}

/// The latest listing, by the hash of its filter.
#[derive(Default)]
pub struct ResolverGroups(Mutex<HashMap<u64, Listing, FixedState>>);

impl ResolverGroups {
    /// Returns `false` if the listing is to be skipped.
    pub fn try_start_listing(&self, filter: &BranchFilter) -> bool {
        if filter.resolver_group == 0 {
            return true;
        }
        let (hash, mut listings) = (FixedState::default().hash_one(filter), self.0.lock());
        if listings.get(&hash).is_some_and(|listing| listing.start_time.elapsed() < listing.interval) {
            return false;
        }
        if listings.len() >= MAX_GROUP_COUNT {
            listings.clear();
        }
        let interval =
            MAX_LISTING_INTERVAL.min(Duration::from_millis(filter.min_age_ms.into()) / MIN_AGE_DIVISOR);
        listings.insert(hash, Listing { start_time: Instant::now(), interval });
        true
    }

    pub fn record_page(&self, filter: &BranchFilter, branch_count: usize) {
        if let Some(Listing { interval, .. }) = self.0.lock().get_mut(&FixedState::default().hash_one(filter))
        {
            *interval = MAX_LISTING_INTERVAL.min(*interval + INTERVAL_PER_BRANCH * branch_count as u32);
        }
    }
}
