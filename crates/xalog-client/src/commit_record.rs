//! The commits that an attempt has sent. Its last error may come from a later call, and says nothing of them.

use std::sync::{
    Arc,
    atomic::{AtomicIsize, Ordering::Relaxed},
};

struct CommitCounter {
    count: AtomicIsize,
    /// Of the enclosing attempt, which must not repeat these commits either.
    parent: Option<Arc<CommitCounter>>,
}

tokio::task_local! {
    static CURRENT_COUNTER: Arc<CommitCounter>;
}

/// A commit of the current attempt that may take effect. It counts until [`Self::record_rollback`], also if
/// it is dropped.
pub struct CommitRecord(Option<Arc<CommitCounter>>);

impl CommitRecord {
    /// Must precede the request.
    pub fn begin() -> Self {
        let record = Self(CURRENT_COUNTER.try_with(Arc::clone).ok());
        record.add_to_counts(1);
        record
    }

    /// Follows the proof that the commit has not taken effect, and never will.
    pub fn record_rollback(self) {
        self.add_to_counts(-1);
    }

    fn add_to_counts(&self, change: isize) {
        for counter in std::iter::successors(self.0.as_ref(), |counter| counter.parent.as_ref()) {
            counter.count.fetch_add(change, Relaxed);
        }
    }

    /// Returns the output of `attempt`, and whether it may have committed anything in its own task.
    pub async fn observe_attempt<T>(attempt: impl Future<Output = T>) -> (T, bool) {
        let parent = CURRENT_COUNTER.try_with(Arc::clone).ok();
        let counter = Arc::new(CommitCounter { count: 0.into(), parent });
        (CURRENT_COUNTER.scope(counter.clone(), attempt).await, counter.count.load(Relaxed) > 0)
    }
}
