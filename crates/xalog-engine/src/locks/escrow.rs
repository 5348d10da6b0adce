//! Escrow: the undecided adds to one row, and which further ones they permit. A counter is a row with one field.
//!
//! The invariant: **whichever holders commit, in whichever order, each commit leaves each field within
//! that holder's bounds.** A yes vote can therefore always commit. See `journal/escrow.md` and `journal/field-updates.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::{
    format::records::ReplacedValue,
    locks::fields::Field,
    tuning::{MAX_ESCROW_SEARCH_LENGTH, MAX_ESCROW_WAITER_COUNT, MAX_IDLE_COUNTER_COUNT},
};

pub const COUNTER_LENGTH: u32 = 8;

/// All adds to one field by one branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// A sum of deltas may need 65 bits.
    pub delta: i128,
    /// Bounds for the value that the branch's commit leaves.
    pub minimum: Option<i64>,
    pub maximum: Option<i64>,
}

impl Reservation {
    fn get_bounds(self) -> (i128, i128) {
        (self.minimum.unwrap_or(i64::MIN).into(), self.maximum.unwrap_or(i64::MAX).into())
    }

    /// Equals `self` followed by `next`, each within its bounds. Returns `None` if no value permits both.
    fn append_increment(self, next: Self) -> Option<Self> {
        let ((minimum, maximum), (next_minimum, next_maximum)) = (self.get_bounds(), next.get_bounds());
        let minimum = i64::try_from(next_minimum.max(minimum + next.delta)).ok()?;
        let maximum = i64::try_from(next_maximum.min(maximum + next.delta)).ok()?;
        (minimum <= maximum).then_some(Self {
            delta: self.delta + next.delta,
            minimum: (minimum > i64::MIN).then_some(minimum),
            maximum: (maximum < i64::MAX).then_some(maximum),
        })
    }

    /// Returns the sum, unless it is outside the bounds.
    pub(crate) fn add_to(self, value: i64) -> Option<i64> {
        let ((minimum, maximum), sum) = (self.get_bounds(), i128::from(value) + self.delta);
        (minimum..=maximum).contains(&sum).then_some(sum as i64)
    }
}

/// A reservation on the integer at `offset` of a value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReservedAdd {
    pub offset: u32,
    pub reservation: Reservation,
}

fn read_integer(value: &[u8], offset: u32) -> Option<i64> {
    Some(i64::from_be_bytes(*value.get(offset as usize..)?.first_chunk()?))
}

impl ReservedAdd {
    /// Returns false, and changes nothing, if `value` lacks the field or the sum is outside the bounds.
    #[must_use]
    pub(crate) fn apply_to(self, value: &mut [u8]) -> bool {
        let sum = read_integer(value, self.offset).and_then(|integer| self.reservation.add_to(integer));
        sum.map(|sum| {
            value[self.offset as usize..][..COUNTER_LENGTH as usize].copy_from_slice(&sum.to_be_bytes())
        })
        .is_some()
    }
}

/// The committed state of a counter, as prepare records and checkpoints store it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CommittedValue {
    pub value: i64,
    pub version: u64,
    /// What the next commit replaces. `None` if the key is absent.
    pub location: Option<ReplacedValue>,
}

impl CommittedValue {
    const DAMAGED_VERSION: u64 = u64::MAX;

    /// A rebuild found the value damaged. The holders can still be decided, but the key stays damaged.
    pub fn from_damaged_value(location: Option<ReplacedValue>) -> Self {
        Self { value: 0, version: Self::DAMAGED_VERSION, location }
    }

    pub fn is_damaged(self) -> bool {
        self.version == Self::DAMAGED_VERSION
    }
}

/// The committed state of a row that has escrow holders.
#[derive(Clone, Debug)]
pub struct CommittedRow {
    /// `None` if it is damaged. The holders can still be decided, but the key stays damaged. An absent counter has zeros.
    pub value: Option<Vec<u8>>,
    pub version: u64,
    /// What the next commit replaces. `None` if the key is absent.
    pub location: Option<ReplacedValue>,
}

impl CommittedRow {
    pub fn from_counter(counter: CommittedValue) -> Self {
        let CommittedValue { value, version, location } = counter;
        match counter.is_damaged() {
            true => Self { value: None, version: 0, location },
            false => Self { value: Some(value.to_be_bytes().into()), version, location },
        }
    }

    pub fn to_counter(&self) -> CommittedValue {
        let Self { value, version, location } = self;
        let Some(value) = value else { return CommittedValue::from_damaged_value(*location) };
        let value = read_integer(value, 0).expect("a counter has 8 bytes");
        CommittedValue { value, version: *version, location: *location }
    }
}

/// The escrow state of a key exists for as long as any branch has an escrow lock on it.
pub type SharedRow = Arc<Mutex<EscrowRow>>;

#[derive(Debug, PartialEq, Eq)]
pub enum ReserveError {
    /// No outcome of the other holders satisfies the increment.
    Unsatisfiable,
    /// Some outcome violates its bounds or another holder's.
    Undecided,
}

/// The reservations on one field.
#[derive(Default)]
struct Counter {
    /// The newest commit, or decision of a prepared holder. A grant may reveal it.
    decision_sequence: u64,
    negative_sum: i128,
    positive_sum: i128,
    /// Multisets: what each holder requires of the lowest and of the highest outcome.
    floors: BTreeMap<i128, i32>,
    ceilings: BTreeMap<i128, i32>,
    /// A multiset of the holders' absolute deltas. Each outcome exceeds the lowest by the sum of a subset.
    magnitudes: BTreeMap<i128, i32>,
    waiters: Vec<oneshot::Sender<()>>,
}

fn update_count(multiset: &mut BTreeMap<i128, i32>, element: i128, change: i32) {
    let count = multiset.entry(element).or_default();
    *count += change;
    if *count == 0 {
        multiset.remove(&element);
    }
}

impl Counter {
    /// `change` is 1 to add `reservation`, and -1 to remove it.
    fn count_reservation(&mut self, reservation: Reservation, change: i32) {
        let (negative, positive) = (reservation.delta.min(0), reservation.delta.max(0));
        let (minimum, maximum) = reservation.get_bounds();
        self.negative_sum += negative * i128::from(change);
        self.positive_sum += positive * i128::from(change);
        // A holder's bounds apply only to the outcomes that include its own delta.
        update_count(&mut self.floors, minimum - positive, change);
        update_count(&mut self.ceilings, maximum - negative, change);
        update_count(&mut self.magnitudes, reservation.delta.abs(), change);
    }

    /// Whether an outcome may exceed the lowest one by `minimum` to `maximum`. That is the subset sum problem,
    /// so a search that ends early answers true, and the increment waits.
    fn may_have_outcome(&self, minimum: i128, maximum: i128) -> bool {
        let span = self.positive_sum - self.negative_sum;
        if minimum > maximum || maximum < 0 || minimum > span {
            return false;
        }
        if minimum <= 0 || maximum >= span {
            return true;
        }
        let (mut sums, mut step_count) = (BTreeSet::from([0]), 0);
        let magnitudes = self.magnitudes.range(1..=maximum);
        magnitudes.flat_map(|(magnitude, count)| iter::repeat_n(magnitude, *count as usize)).any(
            |magnitude| {
                let next_sums: Vec<_> =
                    sums.range(..=maximum - magnitude).map(|sum| sum + magnitude).collect();
                step_count += next_sums.len();
                sums.extend(next_sums);
                sums.last() >= Some(&minimum) || step_count > MAX_ESCROW_SEARCH_LENGTH
            },
        )
    }

    fn check_reservation(&self, value: i64, reservation: Reservation) -> Result<Reservation, ReserveError> {
        let (value, delta) = (i128::from(value), reservation.delta);
        let (lowest, highest) = (value + self.negative_sum, value + self.positive_sum);
        let (minimum, maximum) = reservation.get_bounds();
        if !self.may_have_outcome(minimum - delta - lowest, maximum - delta - lowest) {
            return Err(ReserveError::Unsatisfiable);
        }
        let keeps_bounds = lowest + delta >= minimum
            && highest + delta <= maximum
            && self.floors.keys().next_back().is_none_or(|floor| lowest + delta.min(0) >= *floor)
            && self.ceilings.keys().next().is_none_or(|ceiling| highest + delta.max(0) <= *ceiling);
        if keeps_bounds { Ok(reservation) } else { Err(ReserveError::Undecided) }
    }

    /// Extends the caller's `held` reservation by `increment`. An error changes nothing.
    fn reserve_increment(
        &mut self,
        value: i64,
        held: Option<Reservation>,
        increment: Reservation,
    ) -> Result<Reservation, ReserveError> {
        let combined = held.map_or(Some(increment), |held| held.append_increment(increment));
        let combined = combined.ok_or(ReserveError::Unsatisfiable)?;
        held.into_iter().for_each(|held| self.count_reservation(held, -1));
        let result = self.check_reservation(value, combined);
        result.as_ref().ok().or(held.as_ref()).into_iter().for_each(|kept| self.count_reservation(*kept, 1));
        if held.is_some() && result.is_ok() {
            // The sum may be nearer to zero than `held` was.
            self.waiters.clear();
        }
        result
    }

    /// Returns a channel that closes at the next release, or `None` if too many increments are waiting.
    fn subscribe_to_release(&mut self, is_unlimited: bool) -> Option<oneshot::Receiver<()>> {
        // Removing those that have given up only before the vector grows keeps the cost of a call constant.
        if self.waiters.len() == self.waiters.capacity() {
            self.waiters.retain(|waiter| !waiter.is_closed());
        }
        let has_capacity = is_unlimited || self.waiters.len() < MAX_ESCROW_WAITER_COUNT;
        let (sender, receiver) = has_capacity.then(oneshot::channel)?;
        self.waiters.push(sender);
        Some(receiver)
    }

    fn release_reservation(&mut self, reservation: Option<Reservation>, decision_sequence: u64) {
        reservation.into_iter().for_each(|reservation| self.count_reservation(reservation, -1));
        self.decision_sequence = self.decision_sequence.max(decision_sequence);
        self.waiters.clear();
    }
}

#[derive(Default)]
pub struct EscrowRow {
    /// `None` until a holder has read it. Afterwards only commits of holders change it.
    committed: Option<CommittedRow>,
    /// The newest record on which a field without a counter depends.
    base_sequence: u64,
    /// By offset.
    counters: SmallVec<[(u32, Counter); 1]>,
}

impl EscrowRow {
    pub fn get_committed(&self) -> Option<&CommittedRow> {
        self.committed.as_ref()
    }

    /// Takes `stored` as the committed state, unless it has one: another holder can have committed since the caller's read
    /// only after it has set the state itself. Returns false, and changes nothing, if `stored` violates a restored
    /// reservation.
    #[must_use]
    pub fn load_committed(&mut self, stored: CommittedRow) -> bool {
        if self.committed.is_some() {
            return true;
        }
        let permits_reservations = |value: &Vec<u8>| {
            self.counters.iter().all(|(offset, counter)| {
                let integer = read_integer(value, *offset);
                integer
                    .is_some_and(|integer| counter.check_reservation(integer, Reservation::default()).is_ok())
            })
        };
        let is_valid = stored.value.as_ref().is_none_or(permits_reservations);
        if is_valid {
            self.base_sequence = self.base_sequence.max(stored.version);
            self.committed = Some(stored);
        }
        is_valid
    }

    /// The newest record on which a grant or a read of `field` may depend. The commits of other fields change no answer, so a
    /// read of a hot row's stable fields waits for no sync. An add may also reveal the commit of a branch that has read its
    /// field.
    pub fn get_revealed_sequence(&self, field: Field) -> u64 {
        let overlaps = |offset: u32| Field::for_add(offset).conflicts_with(Field { is_add: false, ..field });
        let counters = self.counters.iter().filter(|(offset, _)| overlaps(*offset));
        let version =
            self.committed.as_ref().filter(|_| field.is_add).map_or(0, |committed| committed.version);
        counters.map(|(_, counter)| counter.decision_sequence).fold(self.base_sequence.max(version), u64::max)
    }

    fn get_counter(&mut self, offset: u32) -> &mut Counter {
        let index = self.counters.iter().position(|(other, _)| *other == offset).unwrap_or_else(|| {
            self.counters.push((offset, Counter::default()));
            self.counters.len() - 1
        });
        &mut self.counters[index].1
    }

    /// Extends the caller's `held` reservation by `add`. The committed value has that field. An error changes nothing.
    pub fn reserve_add(
        &mut self,
        held: Option<Reservation>,
        add: ReservedAdd,
    ) -> Result<Reservation, ReserveError> {
        let integer = self.committed.as_ref().and_then(|row| read_integer(row.value.as_ref()?, add.offset));
        let integer = integer.expect("the caller has checked the committed value");
        let result = self.get_counter(add.offset).reserve_increment(integer, held, add.reservation);
        self.remove_idle_counters();
        result
    }

    /// For a branch that has voted before a restart. [`Self::load_committed`] checks it.
    pub fn restore_add(&mut self, add: ReservedAdd) {
        self.get_counter(add.offset).count_reservation(add.reservation, 1);
    }

    /// Returns a channel that closes at the next release at `offset`, or `None` if too many adds are waiting.
    pub fn subscribe_to_release(&mut self, offset: u32, is_unlimited: bool) -> Option<oneshot::Receiver<()>> {
        self.get_counter(offset).subscribe_to_release(is_unlimited)
    }

    /// `decision_sequence` is 0 for the rollback of a branch that was not prepared, because a crash releases that too.
    pub fn release_adds(&mut self, adds: impl Iterator<Item = ReservedAdd>, decision_sequence: u64) {
        for add in adds {
            self.get_counter(add.offset).release_reservation(Some(add.reservation), decision_sequence);
        }
        self.remove_idle_counters();
    }

    /// The value that a commit of `adds` leaves now, or `None` if it is damaged.
    pub fn merge_adds(&self, mut adds: impl Iterator<Item = ReservedAdd>) -> Option<Vec<u8>> {
        let mut value = self.committed.as_ref().expect("a row is read before a commit").value.clone()?;
        assert!(adds.all(|add| add.apply_to(&mut value)), "a granted reservation can always commit");
        Some(value)
    }

    /// `committed` is the result of a holder's commit of `adds`.
    pub fn commit_adds(&mut self, adds: impl Iterator<Item = ReservedAdd>, committed: CommittedRow) {
        let previous_version = self.committed.as_ref().map(|previous| previous.version);
        assert!(previous_version < Some(committed.version), "the versions of a row must ascend");
        self.release_adds(adds, committed.version);
        self.committed = Some(committed);
    }

    /// One holder in doubt keeps the row's state for hours, and no branch is charged for a counter without a reservation.
    fn remove_idle_counters(&mut self) {
        if self.counters.len() > MAX_IDLE_COUNTER_COUNT {
            self.counters.retain(|(_, counter)| {
                let is_idle = counter.magnitudes.is_empty();
                self.base_sequence =
                    self.base_sequence.max(if is_idle { counter.decision_sequence } else { 0 });
                !is_idle
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn apply_increments<'a>(
        value: i64,
        mut increments: impl Iterator<Item = &'a Reservation>,
    ) -> Option<i64> {
        increments.try_fold(value, |value, increment| increment.add_to(value))
    }

    /// The results of every subset of `branches`, in every order.
    fn list_outcomes(value: i64, branches: &[Vec<Reservation>]) -> Vec<Option<i64>> {
        let orders = (0..=branches.len()).flat_map(|length| branches.iter().permutations(length));
        orders.map(|order| apply_increments(value, order.into_iter().flatten())).collect()
    }

    #[test]
    fn grants_and_refusals_match_an_enumeration_of_all_outcomes() {
        let (mut random, mut result_counts) = (StdRng::seed_from_u64(1), [0; 3]);
        for origin in [0, i64::MIN + 12, i64::MAX - 12] {
            let (mut counter, mut value) = (Counter::default(), origin);
            let (mut branches, mut held) = (vec![Vec::new(); 4], [None; 4]);
            for _ in 0..10_000 {
                let index = random.random_range(0..4);
                if random.random_bool(0.3) {
                    let sum = apply_increments(value, std::mem::take(&mut branches[index]).iter());
                    assert_eq!(held[index].unwrap_or(Reservation::default()).add_to(value), sum);
                    counter.release_reservation(held[index].take(), 0);
                    value = if random.random_bool(0.5) { sum.unwrap() } else { value };
                    continue;
                }
                let increment = Reservation {
                    delta: random.random_range(-6..=6),
                    minimum: random.random_bool(0.5).then(|| origin + random.random_range(-12..3)),
                    maximum: random.random_bool(0.5).then(|| origin - random.random_range(-12..3)),
                };
                branches[index].push(increment);
                let is_safe = !list_outcomes(value, &branches).contains(&None);
                let result = counter.reserve_increment(value, held[index], increment);
                assert_eq!(result.is_ok(), is_safe, "value {value}, branch {index} of {branches:?}");
                match result {
                    Ok(reservation) => {
                        (held[index], result_counts[0]) = (Some(reservation), result_counts[0] + 1)
                    }
                    Err(error) => {
                        let mut own = std::mem::take(&mut branches[index]);
                        let mut bases = list_outcomes(value, &branches).into_iter().flatten();
                        let is_satisfiable = bases.any(|base| apply_increments(base, own.iter()).is_some());
                        assert_eq!(error == ReserveError::Undecided, is_satisfiable, "{own:?}, {branches:?}");
                        result_counts[1 + error as usize] += 1;
                        own.pop();
                        branches[index] = own;
                    }
                }
            }
        }
        assert!(result_counts.iter().all(|count| *count > 1000), "{result_counts:?}");
    }
}
