//! The operations of a request that have not started. When one operation needs the disk, the rows of the following
//! ones are read beside it, so that the request waits for the disk once, and holds its locks for less time.

use std::vec;

use xalog_index::KeyUse;
use xalog_proto::Operation;

use crate::{node::Node, reads::RowRead, tuning::LOOKAHEAD_OPERATION_COUNT, xa::prefetch::find_key_use};

#[derive(Default)]
pub struct PendingOperations {
    pub operations: vec::IntoIter<Operation>,
    /// The number of trailing operations that no lookahead has covered.
    unread_count: usize,
}

impl PendingOperations {
    pub fn new(operations: Vec<Operation>) -> Self {
        Self { unread_count: operations.len(), operations: operations.into_iter() }
    }

    /// Returns each row at most once. The reads take no lock and only fill the caches, so they omit a value that
    /// no cache would keep.
    pub fn list_unread_rows(&mut self, node: &Node) -> Vec<RowRead> {
        let operations = self.operations.as_slice();
        let start = operations.len().saturating_sub(self.unread_count);
        let end = operations.len().min(LOOKAHEAD_OPERATION_COUNT);
        self.unread_count = operations.len() - end;
        let keys = operations[start..end]
            .iter()
            .filter_map(|operation| find_key_use(operation, &node.options.limits));
        let max_length = node.state.index.get_max_cached_value_length();
        let to_read = |(key, key_use)| RowRead {
            key,
            value_length_limit: if key_use == KeyUse::GetValue { max_length + 1 } else { 0 },
        };
        keys.map(to_read).collect()
    }
}
