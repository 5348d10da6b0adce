//! Memory accounting for one stream, within a total for the node.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Context,
};

use futures::task::AtomicWaker;
use tokio::sync::Notify;

/// The limits of one kind of memory, and its use by all streams together.
pub(crate) struct Pool {
    /// A stream may use this much even if the others have exhausted `total_limit`.
    stream_minimum: usize,
    stream_limit: usize,
    total_limit: usize,
    total_bytes: AtomicUsize,
}

impl Pool {
    pub fn new(stream_minimum: usize, stream_limit: usize, total_limit: usize) -> Arc<Self> {
        Arc::new(Self { stream_minimum, stream_limit, total_limit, total_bytes: AtomicUsize::new(0) })
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Relaxed)
    }

    pub fn exceeds_total_limit(&self) -> bool {
        self.get_total_bytes() >= self.total_limit
    }

    /// Whether the streams' minimums and last reservations have added as much again to the total limit.
    pub fn is_exhausted(&self) -> bool {
        self.get_total_bytes() >= 2 * self.total_limit
    }
}

/// One stream's share of a [`Pool`]. The limits are soft: the last reservation may exceed them.
pub(crate) struct Budget {
    pool: Arc<Pool>,
    stream_bytes: AtomicUsize,
    release_signal: Notify,
    release_waker: AtomicWaker,
}

impl Budget {
    pub fn new(pool: &Arc<Pool>) -> Arc<Self> {
        Arc::new(Self {
            pool: pool.clone(),
            stream_bytes: AtomicUsize::new(0),
            release_signal: Notify::new(),
            release_waker: AtomicWaker::new(),
        })
    }

    /// A stream's limit shrinks in proportion to what the others hold, so stalled streams leave most of
    /// the remainder free. A stream without capacity holds something, and waits only for its own releases.
    pub fn has_capacity(&self) -> bool {
        let (pool, stream_bytes) = (&*self.pool, self.stream_bytes.load(Relaxed));
        if stream_bytes < pool.stream_minimum {
            return true;
        }
        let available_bytes = (pool.total_limit + stream_bytes).saturating_sub(pool.get_total_bytes());
        stream_bytes < available_bytes * pool.stream_limit / pool.total_limit
    }

    /// [`Self::has_capacity`]. If that is false, the next release wakes the task of `context`.
    pub fn poll_capacity(&self, context: &Context<'_>) -> bool {
        self.has_capacity() || {
            self.release_waker.register(context.waker());
            self.has_capacity()
        }
    }

    /// Whether this stream is over its own limit while the node holds twice its total.
    pub fn exceeds_hard_limit(&self) -> bool {
        self.stream_bytes.load(Relaxed) >= self.pool.stream_limit && self.pool.is_exhausted()
    }

    /// Accounts for `size` bytes whether or not there is capacity.
    pub fn reserve_bytes(self: &Arc<Self>, size: usize) -> Reservation {
        self.stream_bytes.fetch_add(size, Relaxed);
        self.pool.total_bytes.fetch_add(size, Relaxed);
        Reservation { budget: self.clone(), size }
    }

    pub async fn wait_to_reserve(self: &Arc<Self>, size: usize) -> Reservation {
        while !self.has_capacity() {
            self.release_signal.notified().await;
        }
        let reservation = self.reserve_bytes(size);
        // One release may have made room for several waiters.
        self.release_signal.notify_one();
        reservation
    }
}

pub(crate) struct Reservation {
    budget: Arc<Budget>,
    size: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.stream_bytes.fetch_sub(self.size, Relaxed);
        self.budget.pool.total_bytes.fetch_sub(self.size, Relaxed);
        self.budget.release_signal.notify_one();
        self.budget.release_waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn each_stalled_stream_gets_a_share_of_the_remainder_and_at_least_the_minimum() {
        let pool = Pool::new(3, 32, 64);
        let fill_stream = |_| {
            let budget = Budget::new(&pool);
            std::iter::from_fn(|| budget.has_capacity().then(|| budget.reserve_bytes(1))).collect()
        };
        let streams: Vec<Vec<_>> = (0..7).map(fill_stream).collect();
        assert_eq!(streams.iter().map(Vec::len).collect::<Vec<_>>(), [32, 16, 8, 4, 3, 3, 3]);
        let (large, small) = (Budget::new(&pool), Budget::new(&pool));
        let reservations = [large.reserve_bytes(64), small.reserve_bytes(4)];
        assert!(large.exceeds_hard_limit() && !small.exceeds_hard_limit());
        drop((streams, reservations));
        assert_eq!(pool.get_total_bytes(), 0);
    }

    #[test]
    fn one_release_admits_every_waiter_that_fits() {
        let budget = Budget::new(&Pool::new(1, 10, 100));
        let reservation = budget.reserve_bytes(10);
        let mut waiters: Vec<_> = (0..3).map(|_| budget.wait_to_reserve(5).boxed()).collect();
        let mut poll_waiters = || waiters.iter_mut().filter_map(|waiter| waiter.now_or_never()).collect();
        let reservations: Vec<_> = poll_waiters();
        assert_eq!(reservations.len(), 0);
        drop(reservation);
        assert_eq!(poll_waiters().len(), 2);
    }
}
