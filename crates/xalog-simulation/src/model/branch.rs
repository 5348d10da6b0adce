//! The life cycle of one XID.

use anyhow::{Result, ensure};
use tokio::time::Instant;
use xalog_proto::{BranchState, Xid};

use super::{Fact, Step, locks::Lock, rows::Changes};

/// What a client can observe of an XID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Unknown,
    Active,
    Prepared,
    Decided { state: BranchState, is_heuristic: bool },
    Released,
}

impl Phase {
    pub const ROLLED_BACK: Self = Self::Decided { state: BranchState::RolledBack, is_heuristic: false };

    pub fn from_state(state: BranchState, is_heuristic: bool) -> Self {
        match state {
            BranchState::Unspecified => Self::Unknown,
            BranchState::Active => Self::Active,
            BranchState::Prepared => Self::Prepared,
            _ => Self::Decided { state, is_heuristic },
        }
    }

    pub fn holds_locks(self) -> bool {
        matches!(self, Self::Active | Self::Prepared)
    }

    /// Whether Recover lists the branch, which also prevents its release.
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Prepared | Self::Decided { is_heuristic: true, .. })
    }
}

/// A value that the node chooses, and that must not change once it is reported.
#[derive(Clone, Default)]
pub struct Stable<T>(Option<T>);

impl<T: Copy + PartialEq + std::fmt::Debug> Stable<T> {
    pub fn check_value(&mut self, name: &str, value: T) -> Result<()> {
        let expected = *self.0.get_or_insert(value);
        ensure!(value == expected, "{name} is {value:?} but must be {expected:?}");
        Ok(())
    }
}

/// The part of a branch that a crash discards unless it is prepared or decided.
#[derive(Clone, Default)]
pub struct Work {
    /// The branch was in doubt while a retention period passed.
    pub precedes_expiry: bool,
    pub token: Vec<u8>,
    pub locks: Vec<Lock>,
    pub changes: Changes,
    /// The highest `durable_at` of its replies that carried a token.
    pub token_durable_at: u64,
    /// The commits that it read from.
    pub dependencies: Vec<Fact>,
    pub coordinator_context: Vec<u8>,
    pub prepare_time: Stable<i64>,
    /// Bounds of the time at which its timeout expires. Set once a request may have started it.
    pub earliest_timeout: Option<Instant>,
    pub latest_timeout: Option<Instant>,
    /// Set by a request that ended without a definite answer: the locks that it may have taken.
    pub abandoned_locks: Option<Vec<Lock>>,
}

#[derive(Clone, Default)]
pub struct Decision {
    pub heuristic_reason: String,
    pub time: Stable<i64>,
    pub was_unknown: Stable<bool>,
}

#[derive(Clone)]
pub struct Branch {
    pub xid: Xid,
    /// Every phase since the last recovery, with the step at which it began. Never empty.
    pub history: Vec<(Step, Phase)>,
    /// Index in `history` of the newest phase that an acknowledged reply has revealed.
    pub acknowledged_index: usize,
    pub is_used: bool,
    /// Tokens of all incarnations. A repeated token would let a stale request through.
    pub issued_tokens: Vec<Vec<u8>>,
    pub work: Work,
    pub decision: Decision,
}

impl Branch {
    pub fn new(xid: Xid) -> Self {
        Self {
            xid,
            history: vec![(0, Phase::Unknown)],
            acknowledged_index: 0,
            is_used: false,
            issued_tokens: Vec::new(),
            work: Work::default(),
            decision: Decision::default(),
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.history[self.history.len() - 1].1
    }

    /// Returns the phases, with their indexes in `history`, from `start_step` until now.
    pub fn list_phases_since(&self, start_step: Step) -> impl Iterator<Item = (usize, Phase)> {
        let first_index = self.history.partition_point(|(step, _)| *step <= start_step) - 1;
        self.history.iter().map(|(_, phase)| *phase).enumerate().skip(first_index)
    }

    /// Whether a request with `token` may start the branch or add to it.
    pub fn accepts_token(&self, token: &[u8]) -> bool {
        match self.get_phase() {
            Phase::Unknown => token.is_empty(),
            Phase::Active => token == self.work.token,
            _ => false,
        }
    }
}
