//! Which locks an operation needs, and which locks conflict.

use xalog_proto::{Operation, OperationResult, operation::Kind};

/// The keys in `[start_key, end_key)`. An empty `end_key` means no upper bound.
#[derive(Clone, Debug)]
pub struct Lock {
    pub start_key: Vec<u8>,
    pub end_key: Vec<u8>,
    pub is_exclusive: bool,
}

impl Lock {
    /// A scan with a `resume_key` covered only the keys below it, or the others if it is reverse.
    pub fn from_operation(operation: &Operation, resume_key: Option<&Vec<u8>>) -> Self {
        let (key, is_exclusive) = match operation.kind.as_ref().expect("the workload sets every kind") {
            Kind::Get(get) => (&get.key, get.for_update),
            Kind::Check(check) => (&check.key, false),
            Kind::Put(put) => (&put.key, true),
            Kind::Delete(delete) => (&delete.key, true),
            Kind::Increment(increment) => (&increment.key, true),
            Kind::Add(add) => (&add.key, true),
            Kind::Scan(scan) => {
                let (start_key, end_key) = match resume_key {
                    Some(key) if scan.reverse => (key, &scan.end_key),
                    key => (&scan.start_key, key.unwrap_or(&scan.end_key)),
                };
                return Self { start_key: start_key.clone(), end_key: end_key.clone(), is_exclusive: false };
            }
        };
        Self { start_key: key.clone(), end_key: [key.as_slice(), &[0]].concat(), is_exclusive }
    }

    pub fn from_results(operations: &[Operation], results: &[OperationResult]) -> Vec<Self> {
        let pairs = operations.iter().zip(results);
        pairs.map(|(operation, result)| Self::from_operation(operation, result.resume_key.as_ref())).collect()
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end_key.is_empty() || key < self.end_key.as_slice()
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.start_key.as_slice() <= key && self.ends_after(key)
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        (self.is_exclusive || other.is_exclusive) && {
            let start_key = (&self.start_key).max(&other.start_key);
            self.ends_after(start_key) && other.ends_after(start_key)
        }
    }
}

pub fn has_conflict(left_locks: &[Lock], right_locks: &[Lock]) -> bool {
    left_locks.iter().any(|left| right_locks.iter().any(|right| left.conflicts_with(right)))
}
