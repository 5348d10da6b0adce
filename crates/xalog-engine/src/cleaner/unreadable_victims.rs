//! Returns the cleaner to victims whose reads have failed. An I/O error may be transient, and may hit every segment.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_log::SegmentId;

use crate::{store_view::StoreView, tuning::SCRUB_INTERVAL};

/// It doubles with each failure in one segment, because each read of a bad sector may occupy the disk for seconds.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(10);

struct Retry {
    delay: Duration,
    /// `None` once the segment is cleanable again.
    due_time: Option<Instant>,
}

#[derive(Default)]
pub struct UnreadableVictims(Mutex<BTreeMap<SegmentId, Retry>>);

impl UnreadableVictims {
    pub fn record_failure(&self, victim: SegmentId) {
        let mut retries = self.0.lock();
        let delay =
            retries.get(&victim).map_or(FIRST_RETRY_DELAY, |retry| SCRUB_INTERVAL.min(2 * retry.delay));
        retries.insert(victim, Retry { delay, due_time: Some(Instant::now() + delay) });
    }

    /// Makes the segments whose delay has passed cleanable, and forgets those that are removed.
    pub fn release_due_victims(&self, store: StoreView<'_>) {
        let (manifest, now, mut due_victims) = (store.log.get_manifest(), Instant::now(), Vec::new());
        self.0.lock().retain(|victim, retry| {
            due_victims.extend(retry.due_time.take_if(|due_time| *due_time <= now).map(|_| *victim));
            manifest.segments.contains_key(victim)
        });
        due_victims.into_iter().for_each(|victim| store.state.segments.lock().clear_damage(victim));
    }
}
