//! Keeps the last of a full volume's reserve for deletes that free something. The outcome of a branch takes space even
//! if its rows are absent, and so does its refusal once it has started.

use std::sync::Arc;

use xalog_proto::{ErrorCode, Operation, operation::Kind};

use crate::{
    format::{keys::to_row_key, records::ReplacedValue},
    node::Node,
    reads::ReadPriority,
    request_error::RequestError,
};

impl Node {
    /// Fails if `operations` would delete no row now. It takes no lock, so the result must decide only an admission.
    /// After a failed read the branch starts, and its own read reports the cause.
    pub async fn require_existing_row(
        self: &Arc<Self>,
        operations: &[Operation],
        priority: &mut ReadPriority,
    ) -> Result<(), RequestError> {
        for operation in operations {
            let Some(Kind::Delete(delete)) = &operation.kind else { continue };
            let key = to_row_key(&delete.key);
            let lookup =
                self.run_read(priority, move |node, mode| Ok(node.state.index.get(&key, mode)?)).await;
            let Ok(entry) = lookup else { return Ok(()) };
            if entry.and_then(|entry| ReplacedValue::from_value(entry.value)).is_some() {
                return Ok(());
            }
        }
        let message = "the volume is nearly full, deletes of absent rows have used their share of its reserve, and \
                       this request deletes no existing row; free some space, or delete rows that exist";
        Err(RequestError::new(ErrorCode::StorageFull, message))
    }
}
