//! Selects the designs that `journal/coordinator-hot-keys.md` and `journal/load-control.md` compare.

use std::{str::FromStr, sync::LazyLock};

pub(crate) struct Trial {
    pub has_only_exclusive_keys: bool,
    pub hands_over_with_decision: bool,
    /// Above 100, prepares are never deferred.
    pub min_read_only_percent: usize,
    pub has_rounds: bool,
    /// 100 turns the admission limit off.
    pub max_conflict_percent: usize,
    /// 0 keeps the parallel lock timeout fixed.
    pub timeout_hold_count: u32,
}

fn read_variable<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

pub(crate) static TRIAL: LazyLock<Trial> = LazyLock::new(|| Trial {
    has_only_exclusive_keys: read_variable("XALOG_ONLY_EXCLUSIVE_KEYS", false),
    hands_over_with_decision: read_variable("XALOG_HAND_OVER_WITH_DECISION", false),
    min_read_only_percent: read_variable("XALOG_MIN_READ_ONLY_PERCENT", 50),
    has_rounds: read_variable("XALOG_ROUNDS", false),
    max_conflict_percent: read_variable("XALOG_MAX_CONFLICT_PERCENT", 2),
    timeout_hold_count: read_variable("XALOG_TIMEOUT_HOLD_COUNT", 3),
});
