//! Tells a few busy keys from contention that spreads. See `journal/lock-queue-depth.md`.

use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use crate::tuning::MAX_CONFLICT_BALANCE;

/// A longer queue keeps a busy key in use without retries, but prolongs deadlocks and convoys across nodes, which no
/// node can see. They need holders that wait elsewhere, so they are rare while few branches meet a conflict and few
/// long waits time out. Commits earn the budget, and those two events spend it.
#[derive(Default)]
pub struct ConflictBudget {
    /// In commits.
    balance: AtomicI32,
}

impl ConflictBudget {
    pub fn is_available(&self) -> bool {
        self.balance.load(Relaxed) > 0
    }

    /// A lost update only omits one event.
    pub fn change_balance(&self, change: i32) {
        let balance = self.balance.load(Relaxed) + change;
        self.balance.store(balance.clamp(-MAX_CONFLICT_BALANCE, MAX_CONFLICT_BALANCE), Relaxed);
    }
}
