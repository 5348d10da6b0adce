//! Bounds on the memory of requests that wait.
//!
//! A stream must keep reading while its requests wait for locks, because the decision that frees
//! them may come next. So lock waiters have a budget of their own, and beyond it a request runs with
//! `lock_timeout_ms` 0. Every other wait ends by itself, so there the stream can pause instead.

use std::sync::Arc;

use tokio::sync::Semaphore;
use xalog_proto::Request;

use crate::{
    budget::{Budget, Pool, Reservation},
    framing::RECEIVE_LIMIT,
};

const MIB: usize = 1 << 20;
/// Approximate memory of a waiting request beyond its message: its task, future and timer.
const REQUEST_OVERHEAD: usize = 4096;

pub(crate) struct Pools {
    /// Responses that are not yet handed to the transport.
    pub replies: Arc<Pool>,
    /// Waiting requests that may be waiting for a lock.
    pub lock_waiters: Arc<Pool>,
    /// Waiting requests that cannot be.
    pub other_waiters: Arc<Pool>,
    /// One permit for each byte of the large requests that are being received.
    pub receive_permits: Arc<Semaphore>,
}

impl Default for Pools {
    fn default() -> Self {
        Self {
            replies: Pool::new(16 * MIB, 128 * MIB),
            lock_waiters: Pool::new(128 * MIB, 256 * MIB),
            other_waiters: Pool::new(4 * MIB, 64 * MIB),
            receive_permits: Arc::new(Semaphore::new(RECEIVE_LIMIT)),
        }
    }
}

pub(crate) struct PendingBudgets {
    lock_waiters: Arc<Budget>,
    other_waiters: Arc<Budget>,
}

/// The budget that an admitted request uses if it has to wait.
pub(crate) struct Admission<'a> {
    budgets: &'a PendingBudgets,
    may_wait_for_lock: bool,
    size: usize,
}

impl Admission<'_> {
    pub fn reserve_memory(&self) -> Reservation {
        if self.may_wait_for_lock {
            self.budgets.lock_waiters.reserve_bytes(self.size)
        } else {
            self.reserve_for_pause()
        }
    }

    /// Only for a wait that ends without any further request: enough of these pause the stream.
    pub fn reserve_for_pause(&self) -> Reservation {
        self.budgets.other_waiters.reserve_bytes(self.size)
    }
}

impl PendingBudgets {
    pub fn new(pools: &Pools) -> Self {
        Self {
            lock_waiters: Budget::new(&pools.lock_waiters),
            other_waiters: Budget::new(&pools.other_waiters),
        }
    }

    pub fn can_accept_request(&self) -> bool {
        self.other_waiters.has_capacity()
    }

    pub fn admit_request(&self, request: &mut Request) -> Admission<'_> {
        let size = request.encoded_len() + REQUEST_OVERHEAD;
        let lock_timeout_ms = match request {
            Request::Execute(request) => &mut request.lock_timeout_ms,
            Request::Read(request) => &mut request.lock_timeout_ms,
            _ => return Admission { budgets: self, may_wait_for_lock: false, size },
        };
        if !self.lock_waiters.has_capacity() {
            *lock_timeout_ms = Some(0);
        }
        Admission { budgets: self, may_wait_for_lock: *lock_timeout_ms != Some(0), size }
    }
}
