//! Bounds on the memory of requests and responses that wait.
//!
//! A stream must keep reading while its requests wait for locks or for admission, because a decision may
//! come next. So these waiters have a budget of their own. Beyond it a request runs with `lock_timeout_ms`
//! 0, and the engine's admission queue and branch memory bound the rest. The stream pauses only for waits
//! that a decision would share: the log's sync, the lookup of outcomes, or a client that does not read.

use std::sync::Arc;

use xalog_proto::{Operation, Request};

use crate::{
    budget::{Budget, Pool, Reservation},
    eviction::ReplyPool,
    tuning::{MAX_COPIED_READ_SIZE, REQUEST_OVERHEAD},
};

const MIB: usize = 1 << 20;

pub(crate) struct Pools {
    /// Responses that the transport has not written yet.
    pub replies: Arc<ReplyPool>,
    /// Waiting `Execute` and `Read` requests.
    pub operation_waiters: Arc<Pool>,
    /// All other waiting requests. The engine refuses none of them for overload.
    pub other_waiters: Arc<Pool>,
}

impl Default for Pools {
    fn default() -> Self {
        Self {
            replies: ReplyPool::new(Pool::new(MIB, 16 * MIB, 128 * MIB)),
            operation_waiters: Pool::new(MIB / 16, 128 * MIB, 256 * MIB),
            other_waiters: Pool::new(MIB / 16, 4 * MIB, 64 * MIB),
        }
    }
}

/// The memory of the decoded `request`.
pub(crate) fn estimate_request_size(request: &Request) -> usize {
    let operation_count = match request {
        Request::Execute(request) => request.operations.len(),
        Request::Read(request) => request.operations.len(),
        _ => 0,
    };
    request.encoded_len() + operation_count * size_of::<Operation>()
}

pub(crate) struct PendingBudgets {
    operation_waiters: Arc<Budget>,
    other_waiters: Arc<Budget>,
}

/// What a request takes if it has to wait.
pub(crate) struct WaiterCharge<'a> {
    budget: &'a Arc<Budget>,
    size: usize,
}

impl WaiterCharge<'_> {
    pub fn reserve_memory(&self) -> Reservation {
        self.budget.reserve_bytes(self.size)
    }
}

impl PendingBudgets {
    pub fn new(pools: &Pools) -> Self {
        Self {
            operation_waiters: Budget::new(&pools.operation_waiters),
            other_waiters: Budget::new(&pools.other_waiters),
        }
    }

    pub fn can_accept_request(&self) -> bool {
        self.other_waiters.has_capacity()
    }

    pub fn assign_budget(&self, request: &mut Request) -> WaiterCharge<'_> {
        let request_size = estimate_request_size(request);
        let size = request_size + REQUEST_OVERHEAD;
        let (lock_timeout_ms, copy_size) = match request {
            Request::Execute(request) => (&mut request.lock_timeout_ms, 0),
            // See `copy_read`.
            Request::Read(request) => (&mut request.lock_timeout_ms, request_size.min(MAX_COPIED_READ_SIZE)),
            _ => return WaiterCharge { budget: &self.other_waiters, size },
        };
        if !self.operation_waiters.has_capacity() {
            *lock_timeout_ms = Some(0);
        }
        WaiterCharge { budget: &self.operation_waiters, size: size + copy_size }
    }
}
