//! Which locks an operation needs, and which locks conflict.

use xalog_proto::{Operation, OperationResult, operation::Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Waits for writers like `Shared`, but is never held.
    ReadCommitted,
    Shared,
    /// Together with `Shared` it conflicts with every mode, like `Exclusive`.
    Escrow,
    Exclusive,
}

/// The keys in `[start_key, end_key)`. An empty `end_key` means no upper bound.
#[derive(Clone, Debug)]
pub struct Lock {
    pub start_key: Vec<u8>,
    pub end_key: Vec<u8>,
    pub mode: LockMode,
}

impl Lock {
    /// A scan with a `resume_key` covered only the keys below it, or the others if it is reverse.
    pub fn from_operation(operation: &Operation, resume_key: Option<&Vec<u8>>) -> Self {
        let (key, mode) = match operation.kind.as_ref().expect("the workload sets every kind") {
            Kind::Get(get) if get.for_update => (&get.key, LockMode::Exclusive),
            Kind::Get(get) => (&get.key, get_read_mode(get.read_committed || get.last_committed)),
            Kind::Check(check) => (&check.key, LockMode::Shared),
            Kind::Put(put) => (&put.key, LockMode::Exclusive),
            Kind::Delete(delete) => (&delete.key, LockMode::Exclusive),
            Kind::Increment(increment) => (&increment.key, LockMode::Escrow),
            Kind::Update(update) => (&update.key, LockMode::Escrow),
            Kind::Add(add) => (&add.key, LockMode::Exclusive),
            Kind::Scan(scan) => {
                let (start_key, end_key) = match resume_key {
                    Some(key) if scan.reverse => (key, &scan.end_key),
                    key => (&scan.start_key, key.unwrap_or(&scan.end_key)),
                };
                return Self {
                    start_key: start_key.clone(),
                    end_key: end_key.clone(),
                    mode: get_read_mode(scan.read_committed || scan.last_committed),
                };
            }
        };
        Self::from_key(key, mode)
    }

    pub fn from_key(key: &[u8], mode: LockMode) -> Self {
        Self { start_key: key.to_vec(), end_key: [key, &[0]].concat(), mode }
    }

    pub fn from_results(operations: &[Operation], results: &[OperationResult]) -> Vec<Self> {
        let pairs = operations.iter().zip(results);
        pairs.map(|(operation, result)| Self::from_operation(operation, result.resume_key.as_ref())).collect()
    }

    /// Omits each read with `has_undecided_write`, which has not waited for the writers' decisions.
    pub fn from_unflagged_results(operations: &[Operation], results: &[OperationResult]) -> Vec<Self> {
        let pairs = Self::from_results(operations, results).into_iter().zip(results);
        pairs.filter(|(_, result)| !result.has_undecided_write).map(|(lock, _)| lock).collect()
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end_key.is_empty() || key < self.end_key.as_slice()
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.start_key.as_slice() <= key && self.ends_after(key)
    }

    fn overlaps_with(&self, other: &Self) -> bool {
        let start_key = (&self.start_key).max(&other.start_key);
        self.ends_after(start_key) && other.ends_after(start_key)
    }
}

fn get_read_mode(read_committed: bool) -> LockMode {
    if read_committed { LockMode::ReadCommitted } else { LockMode::Shared }
}

fn has_overlap(
    left_locks: &[Lock],
    right_locks: &[Lock],
    is_selected: fn(LockMode, LockMode) -> bool,
) -> bool {
    left_locks.iter().any(|left| {
        right_locks.iter().any(|right| is_selected(left.mode, right.mode) && left.overlaps_with(right))
    })
}

/// Whether one of `requested_locks` must wait for one of `other_locks`.
pub fn has_conflict(requested_locks: &[Lock], other_locks: &[Lock]) -> bool {
    use LockMode::{Escrow, ReadCommitted, Shared};
    has_overlap(requested_locks, other_locks, |requested, other| {
        !matches!(
            (requested, other),
            (_, ReadCommitted) | (ReadCommitted | Shared, Shared) | (Escrow, Escrow)
        )
    })
}

pub fn has_common_counter(left_locks: &[Lock], right_locks: &[Lock]) -> bool {
    has_overlap(left_locks, right_locks, |left, right| (left, right) == (LockMode::Escrow, LockMode::Escrow))
}

/// The locks that the `read_committed` reads among `requested_locks` may take on their branch's own counters.
pub fn list_upgrades(requested_locks: &[Lock], held_locks: &[Lock]) -> Vec<Lock> {
    let is_read = |key: &[u8]| {
        requested_locks.iter().any(|lock| lock.mode == LockMode::ReadCommitted && lock.contains_key(key))
    };
    let locks = requested_locks.iter().chain(held_locks);
    locks
        .filter(|lock| lock.mode == LockMode::Escrow && is_read(&lock.start_key))
        .map(|lock| Lock::from_key(&lock.start_key, LockMode::Exclusive))
        .collect()
}
