//! The checker's findings.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use crate::history::{NEVER, Time};

const MAX_EXAMPLES_PER_KIND: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum ViolationKind {
    PreparedBranchLost,
    WrongListing,
    UnrequestedDecision,
    ActiveBranchSurvivedRestart,
    RolledBackWriteVisible,
    CommittedWriteMissing,
    UndecidedWriteVisible,
    ConflictingLocks,
    SpuriousLockConflict,
    OutcomeChanged,
    OutcomeLost,
    WrongDecisionResponse,
    WrongRelease,
    PartialCommit,
    WrongResultReported,
    UnresolvedBranch,
    LostUpdate,
    DependencyCycle,
    OwnWriteMissing,
    WrongCounterValue,
    BoundNotReserved,
    PrematureConditionFailure,
    UnwrittenValue,
    RequestExecutedTwice,
    FencedRequestExecuted,
    UnexpectedResponse,
    ProcessFailure,
    IncompleteAudit,
}

impl ViolationKind {
    /// The guarantee that is broken, as `docs/guarantees.md` names it.
    pub fn get_guarantee(self) -> &'static str {
        match self {
            Self::PreparedBranchLost | Self::WrongListing | Self::UnrequestedDecision => "promise 1",
            Self::ActiveBranchSurvivedRestart | Self::RolledBackWriteVisible => "promise 2",
            Self::CommittedWriteMissing => "promises 2 and 5",
            Self::UndecidedWriteVisible | Self::ConflictingLocks | Self::SpuriousLockConflict => "promise 3",
            Self::OutcomeChanged | Self::WrongDecisionResponse | Self::WrongRelease => "promise 4",
            Self::OutcomeLost => "promises 4 and 5",
            Self::PartialCommit | Self::WrongResultReported | Self::UnresolvedBranch => "atomicity",
            Self::LostUpdate | Self::DependencyCycle | Self::OwnWriteMissing => "serializability",
            Self::WrongCounterValue | Self::BoundNotReserved | Self::PrematureConditionFailure => "counters",
            Self::FencedRequestExecuted => "fencing",
            Self::UnwrittenValue | Self::RequestExecutedTwice | Self::UnexpectedResponse => "protocol",
            Self::ProcessFailure | Self::IncompleteAudit => "availability",
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The indexes of the events that show it.
    pub events: Vec<Time>,
    pub message: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub violation_counts: BTreeMap<ViolationKind, usize>,
    /// The first few violations of each kind.
    pub violations: Vec<Violation>,
    /// How often the history exercised each check. A check with a count of 0 proves nothing.
    pub coverage: BTreeMap<&'static str, usize>,
}

impl Report {
    pub fn is_valid(&self) -> bool {
        self.violations.is_empty()
    }

    pub(super) fn add_violation(
        &mut self,
        kind: ViolationKind,
        events: impl IntoIterator<Item = Time>,
        message: String,
    ) {
        let count = self.violation_counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            let events = events.into_iter().filter(|time| *time != NEVER).collect();
            self.violations.push(Violation { kind, events, message });
        }
    }

    pub(super) fn add_count(&mut self, name: &'static str, count: usize) {
        *self.coverage.entry(name).or_default() += count;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.coverage {
            writeln!(formatter, "{count:>10}  {name}")?;
        }
        for Violation { kind, events, message } in &self.violations {
            writeln!(formatter, "{kind:?} ({}): {message}; events {events:?}", kind.get_guarantee())?;
        }
        if self.is_valid() {
            write!(formatter, "PASSED: no violation")
        } else {
            write!(formatter, "FAILED: {:?}", self.violation_counts)
        }
    }
}
