//! The estimate of a range's rows and bytes. It reads only the index, and ignores locks.

use xalog_platform::file_system::ReadMode;
use xalog_proto::{EstimateRange, OperationResult, RangeSummary};

use crate::{
    format::keys::KeyRange, operations::OperationExecutor, request_error::RequestError,
    state::values::ReadFailure,
};

impl OperationExecutor<'_> {
    pub async fn run_estimate_range(
        &mut self,
        estimate: EstimateRange,
    ) -> Result<OperationResult, RequestError> {
        self.check_outside_branch("EstimateRange", true)?;
        let KeyRange { start, end } = self.check_selection(&estimate.keys.unwrap_or_default())?;
        let read = self.node.run_read(&mut self.read_priority, move |node, mode| match mode {
            // It takes milliseconds even from the cache, so it leaves the request's thread.
            ReadMode::CachedOnly => Err(ReadFailure::WouldBlock),
            ReadMode::Blocking => Ok(node.state.index.estimate_range(&start, &end)?),
        });
        let size = read.await?;
        self.durable_at = self.node.log.get_end_position().sequence;
        let summary = RangeSummary {
            row_count: size.row_count,
            // An index key has one byte more than the user's.
            byte_count: size.byte_count.saturating_sub(size.row_count),
            is_exact: size.is_exact,
            skipped_keys: Vec::new(),
        };
        Ok(OperationResult { summary: Some(Box::new(summary)), ..OperationResult::default() })
    }
}
