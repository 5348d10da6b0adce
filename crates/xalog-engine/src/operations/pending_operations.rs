//! The operations of a request that have not started. When one operation needs the disk, the rows of the following
//! ones are read beside it, so that the request waits for the disk once, and holds its locks for less time.

use itertools::Itertools;
use xalog_index::{Key, KeyUse};
use xalog_proto::Operation;

use crate::{node::Node, reads::RowRead, tuning::LOOKAHEAD_OPERATION_COUNT, xa::prefetch::find_key_use};

/// Short requests are not reallocated.
const MAX_SPARE_OPERATION_COUNT: usize = 16;

#[derive(Default)]
pub struct PendingOperations {
    operations: Vec<Operation>,
    started_count: usize,
    /// The number of trailing operations that no lookahead has covered.
    unread_count: usize,
}

impl PendingOperations {
    pub fn new(mut operations: Vec<Operation>) -> Self {
        // The decoder's spare capacity is not charged.
        operations.shrink_to(operations.len() + MAX_SPARE_OPERATION_COUNT);
        Self { unread_count: operations.len(), operations, started_count: 0 }
    }

    pub fn get_remainder(&self) -> &[Operation] {
        &self.operations[self.started_count..]
    }

    /// Returns the next operation. With `is_restartable` that is a copy, so the request exists only once.
    pub fn start_operation(&mut self, is_restartable: bool) -> Operation {
        let operation = &mut self.operations[self.started_count];
        self.started_count += 1;
        if is_restartable { operation.clone() } else { std::mem::take(operation) }
    }

    /// Returns all operations, each of which must have started with `is_restartable` or not at all.
    pub fn take_operations(&mut self) -> Vec<Operation> {
        std::mem::take(self).operations
    }

    /// Returns each row at most once, and not the current operation's: concurrent misses of one block are separate
    /// device reads. The reads take no lock and only fill the caches, so they omit a value that no cache would keep.
    pub fn list_unread_rows(&mut self, node: &Node, current_key: &Key) -> Vec<RowRead> {
        let operations = &self.operations[self.started_count..];
        let start = operations.len().saturating_sub(self.unread_count);
        let end = operations.len().min(LOOKAHEAD_OPERATION_COUNT);
        self.unread_count = operations.len() - end;
        let keys = operations[start..end]
            .iter()
            .filter_map(|operation| find_key_use(operation, &node.options.limits))
            .filter(|(key, _)| key != current_key)
            .unique_by(|(key, _)| key.to_vec());
        let max_length = node.state.index.get_max_cached_value_length();
        let to_read = |(key, key_use)| RowRead {
            key,
            value_length_limit: if key_use == KeyUse::GetValue { max_length + 1 } else { 0 },
        };
        keys.map(to_read).collect()
    }
}
