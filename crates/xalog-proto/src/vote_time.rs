//! Compares the time of a vote with the wall clock of another store. A result can only add doubt.

use serde::{Deserialize, Serialize};

/// Covers the resolution of an outcome's timestamp, and the time between two stores' responses.
const EARLIER_DECISION_MARGIN_MS: i64 = 10_000;

/// When a branch in doubt has voted, by its own node's clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct VoteTime {
    unix_ms: i64,
    age_ms: i64,
}

impl VoteTime {
    /// `node_unix_ms` is the present time of the vote's node, and `age_ms` its upper bound of the vote's age.
    pub fn new(unix_ms: i64, node_unix_ms: i64, age_ms: Option<u64>) -> Self {
        let age_ms = age_ms.map_or(0, |age_ms| age_ms.try_into().unwrap_or(i64::MAX));
        Self { unix_ms, age_ms: age_ms.max(node_unix_ms.saturating_sub(unix_ms)) }
    }

    /// If both clocks of the vote's machine have stopped, only another machine's clock has that time.
    pub fn compute_age_ms(self, store_unix_ms: i64) -> u64 {
        store_unix_ms.saturating_sub(self.unix_ms).max(0) as u64
    }

    /// Whether a decision of the store whose present time is `store_unix_ms` precedes the vote. A commit follows every
    /// vote of its transaction, so such a one is another transaction's. A skew affects only the comparison of the
    /// times, and a step only that of the ages, so both must agree. The correction of a slow clock affects both.
    pub fn follows_decision(self, decision_unix_s: u32, store_unix_ms: i64) -> bool {
        let latest_unix_ms = i64::from(decision_unix_s) * 1000 + EARLIER_DECISION_MARGIN_MS;
        latest_unix_ms < self.unix_ms && store_unix_ms.saturating_sub(latest_unix_ms) > self.age_ms
    }
}
