//! Keeps the last of a full volume's reserve for deletes that free something. The outcome of a branch takes space even
//! if its rows are absent, and so does its refusal once it has started.

use std::sync::Arc;

use xalog_proto::{Completion, ErrorCode, ExecuteRequest, Operation, operation::Kind};

use crate::{
    format::{
        keys::{KeyRange, to_row_key},
        records::ReplacedValue,
    },
    node::Node,
    reads::ReadPriority,
    request_error::RequestError,
};

impl Node {
    /// Fails if the first request of a branch would free nothing now. The XID stays unused, so a failed dry run must
    /// not be reported as the branch's result.
    pub async fn admit_deletes(
        self: &Arc<Self>,
        request: &ExecuteRequest,
        priority: &mut ReadPriority,
    ) -> Result<(), RequestError> {
        self.require_existing_row(&request.operations, priority).await?;
        // `check_start` limits the failures of all other branches.
        if request.completion() != Completion::Commit {
            return Ok(());
        }
        self.execute_dry_run(request, priority).await.map_err(|cause| {
            let message = format!(
                "the volume is nearly full, deletes that freed nothing have used their share of its reserve, and this \
                 request would fail now: {}; free some space, or delete other rows",
                cause.error.message
            );
            RequestError::new(ErrorCode::StorageFull, message)
        })
    }

    /// Fails if `operations` would delete no row now. It takes no lock, so the result must decide only an admission.
    /// After a failed read the branch starts, and its own read reports the cause.
    async fn require_existing_row(
        self: &Arc<Self>,
        operations: &[Operation],
        priority: &mut ReadPriority,
    ) -> Result<(), RequestError> {
        for operation in operations {
            let lookup = match &operation.kind {
                Some(Kind::Delete(delete)) => {
                    let key = to_row_key(&delete.key);
                    self.run_read(priority, move |node, mode| Ok(node.state.index.get(&key, mode)?)).await
                }
                Some(Kind::DeleteRange(delete)) => {
                    let (start_key, end_key) = delete.keys.clone().unwrap_or_default().compute_bounds();
                    let KeyRange { start, end } = KeyRange::from_user_keys(&start_key, &end_key);
                    let page = self.run_read(priority, move |node, mode| {
                        Ok(node.state.index.scan(&start, &end, 1, mode)?)
                    });
                    page.await.map(|mut page| page.entries.pop().map(|(_, entry)| entry))
                }
                _ => continue,
            };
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
