//! The grant rule of `Increment` and `FieldAdd`: whichever holders commit, each one's bounds hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use xalog_proto::{ErrorCode, FieldAdd, Operation, field_operation, operation::Kind};

use super::{Call, Model, Phase, Step, get_operations, locks::Field};

/// An integer that branches add to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CounterId {
    pub key: Vec<u8>,
    /// `None` for the whole value of an `Increment`.
    pub offset: Option<u32>,
}

/// The `offset` of each is that of its [`CounterId`], or 0.
pub type Increment = FieldAdd;
/// A branch's increments, in order, of each key that it has not read or written since.
pub type Increments = BTreeMap<CounterId, Vec<Increment>>;
type ValueRange = RangeInclusive<i128>;

impl CounterId {
    pub fn to_field(&self) -> Field {
        self.offset.map_or(Field::COUNTER, Field::for_add)
    }

    pub fn read_integer(&self, value: Option<&[u8]>) -> Result<i64, ErrorCode> {
        let bytes = match (self.offset, value) {
            (None, None) => return Ok(0),
            (None, Some(value)) => value.try_into().or(Err(ErrorCode::InvalidArgument))?,
            (Some(offset), value) => {
                let bytes = value.and_then(|value| value.get(offset as usize..)?.first_chunk());
                *bytes.ok_or(ErrorCode::ConditionFailed)?
            }
        };
        Ok(i64::from_be_bytes(bytes))
    }

    /// Returns the new value.
    pub fn apply_increments(
        &self,
        value: Option<&[u8]>,
        increments: &[Increment],
    ) -> Result<Vec<u8>, ErrorCode> {
        let sum = increments.iter().try_fold(self.read_integer(value)?, |integer, increment| {
            let sum = integer.checked_add(increment.delta);
            sum.filter(|sum| get_bounds(increment).contains(sum)).ok_or(ErrorCode::ConditionFailed)
        })?;
        let mut value = value.map_or(vec![0; 8], <[u8]>::to_vec);
        value[self.offset.unwrap_or(0) as usize..][..8].copy_from_slice(&sum.to_be_bytes());
        Ok(value)
    }
}

pub fn get_bounds(increment: &Increment) -> RangeInclusive<i64> {
    increment.minimum.unwrap_or(i64::MIN)..=increment.maximum.unwrap_or(i64::MAX)
}

pub fn list_increments(operation: &Operation) -> Vec<(CounterId, Increment)> {
    match &operation.kind {
        Some(Kind::Increment(xalog_proto::Increment { key, delta, minimum, maximum })) => {
            let increment = Increment { offset: 0, delta: *delta, minimum: *minimum, maximum: *maximum };
            vec![(CounterId { key: key.clone(), offset: None }, increment)]
        }
        Some(Kind::Update(update)) => {
            Vec::from_iter(update.fields.iter().filter_map(|field| match field.kind {
                Some(field_operation::Kind::Add(add)) => {
                    Some((CounterId { key: update.key.clone(), offset: Some(add.offset) }, add))
                }
                _ => None,
            }))
        }
        _ => Vec::new(),
    }
}

/// Such an operation is refused before it takes a lock.
pub fn has_empty_bounds(operation: &Operation) -> bool {
    list_increments(operation).iter().any(|(_, increment)| get_bounds(increment).is_empty())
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
    /// Returns `None` if the value at `step` lacks that integer.
    fn find_counter(
        &self,
        id: &CounterId,
        step: Step,
        is_holder: impl Fn(usize) -> bool,
    ) -> Option<HeldCounter> {
        let value = id.read_integer(self.rows.get_value_at(&id.key, step).as_deref()).ok()?;
        let holders = self.branches.iter().enumerate().filter_map(|(index, branch)| {
            Some((index, branch.work.changes.increments.get(id).filter(|_| is_holder(index))?.clone()))
        });
        Some(HeldCounter { value, holders: holders.collect() })
    }

    fn find_counter_with_possible_holders(&self, id: &CounterId) -> Option<HeldCounter> {
        self.find_counter(id, self.step, |index| self.branches[index].get_phase().holds_locks())
    }

    fn is_certain_holder(&self, branch_index: usize) -> bool {
        self.branches[branch_index].get_phase().holds_locks() && !self.may_be_aborted(branch_index)
    }

    /// Each counter with undecided increments, with their lowest and their highest outcome.
    pub fn list_counter_outcomes(&self) -> Vec<(CounterId, i64, i64)> {
        let holders = self.branches.iter().filter(|branch| branch.get_phase().holds_locks());
        let ids = BTreeSet::from_iter(holders.flat_map(|branch| branch.work.changes.increments.keys()));
        Vec::from_iter(ids.into_iter().filter_map(|id| {
            let outcomes = self.find_counter_with_possible_holders(id)?.compute_outcomes(None);
            Some((
                id.clone(),
                i64::try_from(*outcomes.first()?).ok()?,
                i64::try_from(*outcomes.last()?).ok()?,
            ))
        }))
    }

    /// Fails unless the branch may hold its increments beside the other holders'.
    pub(super) fn check_reservations(&self, branch_index: usize) -> Result<()> {
        for id in self.branches[branch_index].work.changes.increments.keys() {
            let counter = self
                .find_counter(id, self.step, |index| index == branch_index || self.is_certain_holder(index))
                .with_context(|| format!("the committed value lacks {id:?}"))?;
            ensure!(counter.can_all_commit(), "an outcome violates a holder's bounds: {counter:?}");
        }
        Ok(())
    }

    /// Whether an increment of the call, which is starting, may have to wait for a present holder. A
    /// decision only removes outcomes, so any other increment stays grantable or unsatisfiable.
    pub(super) fn may_wait_for_reservation(&self, call: &Call) -> bool {
        let Some(branch_index) = call.branch_index else { return false };
        let mut counters = BTreeMap::new();
        for (id, increment) in get_operations(&call.request).iter().flat_map(list_increments) {
            let find_counter = |id: &CounterId| self.find_counter_with_possible_holders(id);
            let Some(counter) = counters.entry(id).or_insert_with_key(find_counter) else { continue };
            counter.holders.entry(branch_index).or_default().push(increment);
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
        id: &CounterId,
        increments: &[Increment],
    ) -> bool {
        let was_holder = |index: usize| match self.branches[index].list_phases_since(step).next() {
            Some((_, Phase::Prepared)) => true,
            Some((_, Phase::Active)) => !call.has_concurrent_increment && self.is_certain_holder(index),
            _ => false,
        };
        let branch_index = call.branch_index.expect("only a branch increments");
        self.find_counter(id, step, was_holder)
            .is_some_and(|counter| !counter.is_unsatisfiable(branch_index, increments))
    }
}
