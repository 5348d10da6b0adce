//! The loop of a range delete, and the estimate of a range.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::time::sleep;
use xalog_proto::{
    DeleteRange, EstimateRange, KeySelection, Operation, OperationResult, RangeSummary, Xid, operation::Kind,
};

use crate::{Attempt, Branch, Client, ClientError, response_codec::create_malformed_response_error};

/// `xdel` in ASCII: the format ID of the batches, as the change feed shows it.
const FORMAT_ID: i32 = i32::from_be_bytes(*b"xdel");
const MAX_SKIPPED_KEY_COUNT: usize = 1000;

/// The progress of a range delete. After an error it is still valid, and [`Self::run`] continues it.
#[derive(Clone, Debug)]
pub struct RangeDelete {
    /// The keys that no batch has covered yet. `None` once the delete is complete.
    pub remaining_keys: Option<KeySelection>,
    pub row_count: u64,
    /// Of the deleted keys and values.
    pub byte_count: u64,
    /// False if the response to a batch that may have committed is lost. The two counts are lower bounds then.
    pub is_exact: bool,
    /// The keys that were locked or in doubt, and that may still have a row.
    pub skipped_count: u64,
    /// The first 1,000 of them.
    pub skipped_keys: Vec<Vec<u8>>,
}

fn create_xid() -> Xid {
    // The time keeps recent outcomes together in the node's index.
    let time_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
    let global_transaction_id = [&time_ns.to_be_bytes()[..], &rand::random::<[u8; 16]>()].concat();
    Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() }
}

fn take_summary(result: &mut OperationResult) -> Result<RangeSummary, ClientError> {
    let summary = result.summary.take().map(|summary| *summary);
    summary.ok_or_else(|| create_malformed_response_error("the result has no summary"))
}

impl RangeDelete {
    /// Sends nothing. The node refuses `keys` without an `end_key` or a `prefix`.
    pub fn new(keys: KeySelection) -> Self {
        let remaining_keys = Some(keys);
        Self {
            remaining_keys,
            row_count: 0,
            byte_count: 0,
            is_exact: true,
            skipped_count: 0,
            skipped_keys: Vec::new(),
        }
    }

    /// Runs the remaining batches, each of which is one transaction.
    pub async fn run(&mut self, client: &Client) -> Result<(), ClientError> {
        while self.remaining_keys.is_some() {
            self.run_batch(client).await?;
        }
        Ok(())
    }

    /// Runs the next batch, if there is one, and retries it for the client's request timeout.
    pub async fn run_batch(&mut self, client: &Client) -> Result<(), ClientError> {
        let Some(keys) = &mut self.remaining_keys else { return Ok(()) };
        let delete = Box::new(DeleteRange { keys: Some(keys.clone()), ..DeleteRange::default() });
        let operation = Operation { kind: Some(Kind::DeleteRange(delete)) };
        let mut attempt = Attempt::new(client.get_request_timeout());
        let mut result = loop {
            let mut branch = Branch::new(client, create_xid());
            // Cleared before the await, so that it also holds when the caller drops this future.
            let was_exact = std::mem::replace(&mut self.is_exact, false);
            let error = match branch.execute_and_commit(vec![operation.clone()]).await {
                Ok(mut results) => {
                    self.is_exact = was_exact;
                    break results.pop().unwrap_or_default();
                }
                Err(error) => error,
            };
            if error.is_outcome_unknown() {
                // The rollback also keeps a late batch from deleting rows that are written after the loop has ended.
                match branch.rollback().await {
                    Ok(_) => {}
                    // The next batch starts at the same key.
                    Err(refusal) if refusal.is_committed() => return Ok(()),
                    Err(_) => return Err(error),
                }
            }
            self.is_exact = was_exact;
            if !error.is_transaction_retryable() {
                return Err(error);
            }
            sleep(attempt.schedule_retry(error.get_retry_delay()).ok_or(error)?).await;
        };
        let summary = take_summary(&mut result)?;
        self.row_count += summary.row_count;
        self.byte_count += summary.byte_count;
        self.skipped_count += summary.skipped_keys.len() as u64;
        self.skipped_keys.extend(summary.skipped_keys);
        self.skipped_keys.truncate(MAX_SKIPPED_KEY_COUNT);
        match result.resume_key {
            Some(resume_key) => keys.start_key = resume_key,
            None => self.remaining_keys = None,
        }
        Ok(())
    }
}

impl Client {
    /// Deletes the selected rows in many small transactions, and skips the keys that are locked or in doubt. To keep
    /// the progress after an error, use [`RangeDelete::run`].
    pub async fn delete_range(&self, keys: KeySelection) -> Result<RangeDelete, ClientError> {
        let mut delete = RangeDelete::new(keys);
        delete.run(self).await.map(|()| delete)
    }

    /// Estimates the selected rows and their bytes, without reading a value.
    pub async fn estimate_range(&self, keys: KeySelection) -> Result<RangeSummary, ClientError> {
        let kind = Some(Kind::EstimateRange(Box::new(EstimateRange { keys: Some(keys) })));
        take_summary(&mut self.run_read(Operation { kind }, None).await?)
    }
}
