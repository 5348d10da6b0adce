//! Sorts a branch's operations by key, because a node locks keys in the order of the operations.
//!
//! Locking operations on different keys commute, and those on one key keep their order, so the results are
//! the same. Only which of several failing operations is reported can differ.

use smallvec::SmallVec;
use xalog_proto::{Operation, OperationResult, operation::Kind};

/// Returns `None` for an operation that cannot move: it is not confined to one key, or it takes no lock, so that
/// its result depends on the waits before it.
fn get_key(operation: &Operation) -> Option<&[u8]> {
    match operation.kind.as_ref()? {
        Kind::Get(get) if get.read_committed => None,
        kind => kind.get_key(),
    }
}

/// For each operation as sent, the caller's index. Empty if the order is unchanged.
#[derive(Default)]
pub(crate) struct KeyOrder(SmallVec<[u32; 4]>);

impl KeyOrder {
    /// Leaves `operations` as they are if one is a scan or a `read_committed` get.
    pub fn sort_operations(operations: &mut [Operation]) -> Self {
        if operations.is_sorted_by_key(get_key)
            || operations.iter().any(|operation| get_key(operation).is_none())
        {
            return Self::default();
        }
        let mut indexes: SmallVec<[u32; 4]> = (0..operations.len() as u32).collect();
        indexes.sort_by_key(|&index| get_key(&operations[index as usize]));
        operations.sort_by(|left, right| get_key(left).cmp(&get_key(right)));
        Self(indexes)
    }

    pub fn restore_index(&self, index: u32) -> u32 {
        self.0.get(index as usize).copied().unwrap_or(index)
    }

    pub fn restore_results(mut self, results: &mut [OperationResult]) {
        if self.0.len() != results.len() {
            return;
        }
        for index in 0..results.len() {
            while self.0[index] as usize != index {
                let target_index = self.0[index] as usize;
                results.swap(index, target_index);
                self.0.swap(index, target_index);
            }
        }
    }
}
