//! Which locks an operation needs, and which locks conflict.

use std::ops::Range;

use xalog_proto::{ByteRange, FieldOperation, Operation, OperationResult, field_operation, operation::Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Waits for writers like `Shared`, but is never held.
    ReadCommitted,
    /// Reads some fields.
    FieldRead,
    Shared,
    /// Adds to some fields, and may read others.
    Escrow,
    Exclusive,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub bytes: Range<usize>,
    pub is_add: bool,
}

impl Field {
    /// That of an `Increment`.
    pub const COUNTER: Self = Self { bytes: 0..usize::MAX, is_add: true };

    fn new(offset: u32, length: usize, is_add: bool) -> Self {
        Self { bytes: offset as usize..offset as usize + length, is_add }
    }

    pub fn for_add(offset: u32) -> Self {
        Self::new(offset, 8, true)
    }

    pub fn from_range(range: &ByteRange) -> Self {
        Self::new(range.offset, range.length as usize, false)
    }

    pub fn from_operation(operation: &FieldOperation) -> Self {
        match operation.kind.as_ref().expect("the workload sets every kind") {
            field_operation::Kind::Add(add) => Self::for_add(add.offset),
            field_operation::Kind::Check(check) => Self::new(check.offset, check.expected_value.len(), false),
        }
    }

    pub fn conflicts_with(&self, other: &Self) -> bool {
        let overlaps = self.bytes.start < other.bytes.end && other.bytes.start < self.bytes.end;
        overlaps && (self.is_add || other.is_add) && self != other
    }
}

/// The keys in `[start_key, end_key)`. An empty `end_key` means no upper bound.
#[derive(Clone, Debug)]
pub struct Lock {
    pub start_key: Vec<u8>,
    pub end_key: Vec<u8>,
    pub mode: LockMode,
    /// Empty for the whole row.
    pub fields: Vec<Field>,
    pub is_scan: bool,
}

impl Lock {
    /// A scan with a `resume_key` covered only the keys below it, or the others if it is reverse.
    pub fn from_operation(operation: &Operation, resume_key: Option<&Vec<u8>>) -> Self {
        let (key, mode, fields) = match operation.kind.as_ref().expect("the workload sets every kind") {
            Kind::Get(get) if get.for_update => (&get.key, LockMode::Exclusive, Vec::new()),
            Kind::Get(get) => {
                let fields = Vec::from_iter(get.ranges.iter().map(Field::from_range));
                (&get.key, get_read_mode(get.read_committed || get.last_committed, &fields), fields)
            }
            Kind::Check(check) => (&check.key, LockMode::Shared, Vec::new()),
            Kind::Put(put) => (&put.key, LockMode::Exclusive, Vec::new()),
            Kind::Delete(delete) => (&delete.key, LockMode::Exclusive, Vec::new()),
            Kind::Increment(increment) => (&increment.key, LockMode::Escrow, vec![Field::COUNTER]),
            Kind::Update(update) => {
                let mode = if update.has_add() { LockMode::Escrow } else { LockMode::FieldRead };
                (&update.key, mode, update.fields.iter().map(Field::from_operation).collect())
            }
            Kind::Add(add) => (&add.key, LockMode::Exclusive, Vec::new()),
            // The keys that it may lock. Its reply is checked as the deletes that it reports.
            Kind::DeleteRange(delete) => {
                let (start_key, end_key) = delete.keys.clone().unwrap_or_default().compute_bounds();
                let end_key = resume_key.cloned().unwrap_or(end_key);
                return Self {
                    start_key,
                    end_key,
                    mode: LockMode::Exclusive,
                    fields: Vec::new(),
                    is_scan: true,
                };
            }
            Kind::EstimateRange(_) => unreachable!("the workload sends no estimate"),
            Kind::Scan(scan) => {
                let (start_key, end_key) = match resume_key {
                    Some(key) if scan.reverse => (key, &scan.end_key),
                    key => (&scan.start_key, key.unwrap_or(&scan.end_key)),
                };
                return Self {
                    start_key: start_key.clone(),
                    end_key: end_key.clone(),
                    mode: get_read_mode(scan.read_committed || scan.last_committed, &[]),
                    fields: Vec::new(),
                    is_scan: true,
                };
            }
        };
        Self { fields, ..Self::from_key(key, mode) }
    }

    pub fn from_key(key: &[u8], mode: LockMode) -> Self {
        Self {
            start_key: key.to_vec(),
            end_key: [key, &[0]].concat(),
            mode,
            fields: Vec::new(),
            is_scan: false,
        }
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

    fn has_fields(&self) -> bool {
        matches!(self.mode, LockMode::FieldRead | LockMode::Escrow)
    }

    fn has_field_pair(&self, other: &Self, is_selected: fn(&Field, &Field) -> bool) -> bool {
        self.fields.iter().any(|field| other.fields.iter().any(|other| is_selected(field, other)))
    }

    /// Whether a request for this lock must wait for `other`.
    fn conflicts_with(&self, other: &Self) -> bool {
        use LockMode::{Escrow, Exclusive, ReadCommitted};
        self.overlaps_with(other)
            && match (self.mode, other.mode) {
                (_, ReadCommitted) => false,
                (Exclusive, _) | (_, Exclusive) => true,
                (Escrow, _) | (_, Escrow) => {
                    self.fields.is_empty()
                        || other.fields.is_empty()
                        || self.has_field_pair(other, Field::conflicts_with)
                }
                _ => false,
            }
    }
}

fn get_read_mode(read_committed: bool, fields: &[Field]) -> LockMode {
    match (read_committed, fields) {
        (true, _) => LockMode::ReadCommitted,
        (false, []) => LockMode::Shared,
        (false, _) => LockMode::FieldRead,
    }
}

/// Whether one of `requested_locks` must wait for one of `other_locks`.
pub fn has_conflict(requested_locks: &[Lock], other_locks: &[Lock]) -> bool {
    requested_locks.iter().any(|requested| other_locks.iter().any(|other| requested.conflicts_with(other)))
}

/// Whether both sides add to one counter or field.
pub fn has_common_counter(left_locks: &[Lock], right_locks: &[Lock]) -> bool {
    let is_common = |left: &Field, right: &Field| left.is_add && left == right;
    left_locks.iter().any(|left| {
        right_locks.iter().any(|right| left.overlaps_with(right) && left.has_field_pair(right, is_common))
    })
}

/// The further locks that a branch with `held_locks` takes for `requested_locks`: for a `read_committed` read of a key
/// that it adds to, and an exclusive one if its own locks on a key conflict.
pub fn list_upgrades(requested_locks: &[Lock], held_locks: &[Lock]) -> Vec<Lock> {
    let (mut own_locks, mut upgrades) = (held_locks.to_vec(), Vec::new());
    for requested in requested_locks {
        let first_index = upgrades.len();
        own_locks.push(requested.clone());
        let key_locks = own_locks.iter().filter(|own| !own.is_scan && own.overlaps_with(requested));
        for own in key_locks.filter(|own| own.has_fields() || requested.has_fields()) {
            if requested.mode == LockMode::ReadCommitted && own.mode == LockMode::Escrow {
                let fields = requested.fields.clone();
                upgrades.push(Lock {
                    fields,
                    ..Lock::from_key(&own.start_key, get_read_mode(false, &requested.fields))
                });
            }
            if requested.conflicts_with(own) {
                upgrades.push(Lock::from_key(&own.start_key, LockMode::Exclusive));
            }
        }
        own_locks.extend_from_slice(&upgrades[first_index..]);
    }
    upgrades
}
