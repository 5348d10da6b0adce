//! The grant rule of `Increment`: whichever holders commit, each one's bounds hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use xalog_proto::{ErrorCode, Increment, operation::Kind};

use super::{Call, Model, Phase, Step, get_operations};

/// A branch's increments, in order, of each key that it has not read or written since.
pub type Increments = BTreeMap<Vec<u8>, Vec<Increment>>;
type ValueRange = RangeInclusive<i128>;

pub fn parse_counter(value: Option<&[u8]>) -> Result<i64, ErrorCode> {
    value.map_or(Ok(0), |bytes| bytes.try_into().map(i64::from_be_bytes).or(Err(ErrorCode::InvalidArgument)))
}

pub fn get_bounds(increment: &Increment) -> RangeInclusive<i64> {
    increment.minimum.unwrap_or(i64::MIN)..=increment.maximum.unwrap_or(i64::MAX)
}

pub fn apply_increments(value: Option<&[u8]>, increments: &[Increment]) -> Result<i64, ErrorCode> {
    increments.iter().try_fold(parse_counter(value)?, |value, increment| {
        let sum = value.checked_add(increment.delta);
        sum.filter(|sum| get_bounds(increment).contains(sum)).ok_or(ErrorCode::ConditionFailed)
    })
}

/// The values to which all of `increments` can be applied.
fn compute_permitted_values(increments: &[Increment]) -> ValueRange {
    let (mut lowest, mut highest, mut sum) = (i128::MIN, i128::MAX, 0);
    for increment in increments {
        let (minimum, maximum) = get_bounds(increment).into_inner();
        sum += i128::from(increment.delta);
        lowest = lowest.max(i128::from(minimum) - sum);
        highest = highest.min(i128::from(maximum) - sum);
    }
    lowest..=highest
}

/// A committed value with the undecided increments of some of its holders.
#[derive(Debug)]
struct HeldCounter {
    value: i64,
    /// By branch index.
    holders: BTreeMap<usize, Vec<Increment>>,
}

impl HeldCounter {
    /// Every value that the holders other than `excluded_index` can leave.
    fn compute_outcomes(&self, excluded_index: Option<usize>) -> BTreeSet<i128> {
        let mut outcomes = BTreeSet::from([i128::from(self.value)]);
        for (_, increments) in self.holders.iter().filter(|(index, _)| Some(**index) != excluded_index) {
            let delta: i128 = increments.iter().map(|increment| i128::from(increment.delta)).sum();
            outcomes = outcomes.iter().flat_map(|outcome| [*outcome, outcome + delta]).collect();
        }
        outcomes
    }

    fn can_all_commit(&self) -> bool {
        self.holders.iter().all(|(index, increments)| {
            let values = compute_permitted_values(increments);
            self.compute_outcomes(Some(*index)).iter().all(|outcome| values.contains(outcome))
        })
    }

    fn is_unsatisfiable(&self, branch_index: usize, increments: &[Increment]) -> bool {
        let values = compute_permitted_values(increments);
        !self.compute_outcomes(Some(branch_index)).iter().any(|outcome| values.contains(outcome))
    }
}

impl Model {
    /// Returns `None` if the value of `key` at `step` is not a counter.
    fn find_counter(&self, key: &[u8], step: Step, is_holder: impl Fn(usize) -> bool) -> Option<HeldCounter> {
        let value = parse_counter(self.rows.get_value_at(key, step).as_deref()).ok()?;
        let holders = self.branches.iter().enumerate().filter_map(|(index, branch)| {
            Some((index, branch.work.changes.increments.get(key).filter(|_| is_holder(index))?.clone()))
        });
        Some(HeldCounter { value, holders: holders.collect() })
    }

    fn find_counter_with_possible_holders(&self, key: &[u8]) -> Option<HeldCounter> {
        self.find_counter(key, self.step, |index| self.branches[index].get_phase().holds_locks())
    }

    fn is_certain_holder(&self, branch_index: usize) -> bool {
        self.branches[branch_index].get_phase().holds_locks() && !self.may_be_aborted(branch_index)
    }

    /// The lowest and the highest outcome of the undecided increments of `key`, if it has any.
    pub fn get_counter_outcomes(&self, key: &[u8]) -> Option<(i64, i64)> {
        let counter =
            self.find_counter_with_possible_holders(key).filter(|counter| !counter.holders.is_empty())?;
        let outcomes = counter.compute_outcomes(None);
        i64::try_from(*outcomes.first()?).ok().zip(i64::try_from(*outcomes.last()?).ok())
    }

    /// Fails unless the branch may hold its increments beside the other holders'.
    pub(super) fn check_reservations(&self, branch_index: usize) -> Result<()> {
        for key in self.branches[branch_index].work.changes.increments.keys() {
            let counter = self
                .find_counter(key, self.step, |index| index == branch_index || self.is_certain_holder(index))
                .with_context(|| format!("the value of key {key:?} is not a counter"))?;
            ensure!(counter.can_all_commit(), "an outcome violates a holder's bounds: {counter:?}");
        }
        Ok(())
    }

    /// Whether an increment of the call, which is starting, may have to wait for a present holder. A
    /// decision only removes outcomes, so any other increment stays grantable or unsatisfiable.
    pub(super) fn may_wait_for_reservation(&self, call: &Call) -> bool {
        let Some(branch_index) = call.branch_index else { return false };
        let mut counters = BTreeMap::new();
        for operation in get_operations(&call.request) {
            let Some(Kind::Increment(increment)) = &operation.kind else { continue };
            let find_counter = || self.find_counter_with_possible_holders(&increment.key);
            let Some(counter) = counters.entry(&increment.key).or_insert_with(find_counter) else { continue };
            counter.holders.entry(branch_index).or_default().push(increment.clone());
            if !counter.can_all_commit()
                && !counter.is_unsatisfiable(branch_index, &counter.holders[&branch_index])
            {
                return true;
            }
        }
        false
    }

    /// Whether an outcome of the branches that held the counter at `step` can satisfy `increments`.
    pub(super) fn depends_on_undecided_write(
        &self,
        call: &Call,
        step: Step,
        increments: &[Increment],
    ) -> bool {
        let was_holder = |index: usize| match self.branches[index].list_phases_since(step).next() {
            Some((_, Phase::Prepared)) => true,
            Some((_, Phase::Active)) => !call.has_concurrent_increment && self.is_certain_holder(index),
            _ => false,
        };
        let branch_index = call.branch_index.expect("only a branch increments");
        self.find_counter(&increments[0].key, step, was_holder)
            .is_some_and(|counter| !counter.is_unsatisfiable(branch_index, increments))
    }
}
