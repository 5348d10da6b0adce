//! Commits each batch exactly once, across retries and runs.
//!
//! An XID names its run, connection, batch and attempt. An attempt starts only after the one before it is
//! durably rolled back, and a batch only after the one before it has committed. So a later run can follow the
//! outcomes from any batch that is known to be committed.
//!
//! A session fences an earlier run only while it is connected. So a run that takes over also rolls back the first
//! attempt without an outcome, and a run that finds an attempt rolled back starts the next only if the progress
//! file is still its own. That rollback can expire, so the later run releases the XIDs after the last commit before
//! it saves the count.
//!
//! A missing outcome proves nothing once it may have expired. The importer's wall clock may have stepped back since
//! the earlier run, so the store must also still have a *witness*: an outcome that precedes the missing one.

use std::{path::PathBuf, time::Duration};

use xalog_client::{Branch, Client, ClientError, CommitTime};
use xalog_proto::{
    BranchState, ErrorCode, GetBranchRequest, IMPORT_FORMAT_ID, Operation, ReleaseOutcomesRequest,
    RollbackRequest, RollbackResponse, Xid,
};

use super::check_latest_run;
use crate::commands::transfer::{Retries, retry_request};

/// One connection of one run.
pub struct BatchWriter {
    pub client: Client,
    pub import_id: [u8; 16],
    pub epoch: u64,
    pub connection_index: u8,
    pub retry_timeout: Duration,
    pub progress_path: PathBuf,
}

/// The store may have discarded the outcome of a commit, so the batch can be neither skipped nor repeated.
#[derive(Debug, thiserror::Error)]
#[error("the outcomes of the last commits may have expired")]
pub struct OutcomeExpired;

/// Why a batch is not known to be committed.
pub struct BatchFailure {
    pub error: anyhow::Error,
    pub may_have_committed: bool,
}

impl BatchWriter {
    fn create_xid(&self, batch_index: u64, attempt_index: u64) -> Xid {
        let fields =
            [self.epoch, self.connection_index.into(), batch_index, attempt_index].map(u64::to_be_bytes);
        let global_transaction_id = [&self.import_id[..], fields.as_flattened()].concat();
        Xid { format_id: IMPORT_FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() }
    }

    /// Rolls an attempt back unless it has committed, which returns `None`. It cannot commit afterwards.
    async fn settle_attempt(
        &self,
        xid: Xid,
        retries: &mut Retries,
    ) -> Result<Option<RollbackResponse>, ClientError> {
        let request = RollbackRequest { xid: Some(xid), ..Default::default() };
        loop {
            let error = match self.client.rollback(request.clone()).await {
                Ok(response) => return Ok(Some(response)),
                Err(error) => error,
            };
            if error.get_node_error().is_some_and(|error| error.state() == BranchState::Committed) {
                return Ok(None);
            }
            retries.wait_after(error).await?;
        }
    }

    pub async fn commit_batch(
        &self,
        batch_index: u64,
        operations: Vec<Operation>,
    ) -> Result<(), BatchFailure> {
        let (mut retries, mut attempt_index) = (Retries::new(self.retry_timeout), 0);
        loop {
            let xid = self.create_xid(batch_index, attempt_index);
            let (mut branch, commit_time) = (Branch::new(&self.client, xid.clone()), CommitTime::now());
            let Err(error) = branch.execute_and_commit(operations.clone()).await else { return Ok(()) };
            let may_have_committed = error.is_outcome_unknown();
            let create_failure =
                |error: ClientError| BatchFailure { error: error.into(), may_have_committed };
            retries.wait_after(error).await.map_err(create_failure)?;
            let Some(response) = self.settle_attempt(xid, &mut retries).await.map_err(create_failure)? else {
                return Ok(());
            };
            if may_have_committed && !commit_time.is_rollback_proven(&response) {
                return Err(BatchFailure { error: OutcomeExpired.into(), may_have_committed });
            }
            check_latest_run(&self.progress_path, self.import_id, self.epoch)
                .map_err(|error| BatchFailure { error, may_have_committed: false })?;
            attempt_index += 1;
        }
    }

    /// Returns how many batches this writer has committed, given that it has at least `batch_count`. It can
    /// commit no more. Its progress file must be taken over, and the caller must check afterwards that no outcome
    /// has expired.
    pub async fn settle_batches(&self, batch_count: u64) -> Result<u64, ClientError> {
        let batch_count = self.count_committed_batches(batch_count).await?;
        // The end is exclusive, which leaves the first witness and the XID of `fetch_retained_age`.
        let [start_id, end_id] =
            [batch_count, u64::MAX].map(|batch_index| self.create_xid(batch_index, 0).global_transaction_id);
        self.release_range(start_id, end_id).await.map(|()| batch_count)
    }

    async fn count_committed_batches(&self, mut batch_count: u64) -> Result<u64, ClientError> {
        let mut attempt_index = 0;
        loop {
            let xid = self.create_xid(batch_count, attempt_index);
            let request = GetBranchRequest { xid: Some(xid.clone()) };
            let result = retry_request(self.retry_timeout, || self.client.get_branch(request.clone())).await;
            let branch = match result {
                // A run that ended before its save has counted the same batches.
                Err(error) if error.get_code() == Some(ErrorCode::OutcomeReleased) => return Ok(batch_count),
                result => result?,
            };
            let is_last_attempt = branch.state() == BranchState::Unspecified && !branch.has_unproven_rollback;
            (batch_count, attempt_index) =
                match self.settle_attempt(xid, &mut Retries::new(self.retry_timeout)).await? {
                    None => (batch_count + 1, 0),
                    Some(_) if is_last_attempt => return Ok(batch_count),
                    Some(_) => (batch_count, attempt_index + 1),
                };
        }
    }

    /// The first attempt of the batch before the next one. Before the run's first batch, `create_witness` decides it.
    fn create_witness_xid(&self, batch_count: u64) -> Xid {
        self.create_xid(batch_count.wrapping_sub(1), 0)
    }

    /// Call it before a progress file names this run, with the number of batches that earlier runs have committed.
    pub async fn create_witness(&self, batch_count: u64) -> Result<(), ClientError> {
        let mut retries = Retries::new(self.retry_timeout);
        self.settle_attempt(self.create_witness_xid(batch_count), &mut retries).await.map(drop)
    }

    /// Whether the store has an outcome from before any commit that [`Self::settle_batches`] has not found. That call
    /// got `saved_count`, and returned `settled_count`.
    pub async fn has_witness(&self, saved_count: u64, settled_count: u64) -> Result<bool, ClientError> {
        let fetch_witness = async |batch_count| {
            let request = GetBranchRequest { xid: Some(self.create_witness_xid(batch_count)) };
            retry_request(self.retry_timeout, || self.client.get_branch(request.clone())).await
        };
        let branch = fetch_witness(saved_count).await?;
        if branch.state() != BranchState::Unspecified || branch.has_unproven_rollback {
            return Ok(true);
        }
        // Release 0.3.0 created no witness. Only a commit counts here, because a later run may have logged a rollback.
        Ok(settled_count > saved_count
            && fetch_witness(settled_count).await?.state() == BranchState::Committed)
    }

    /// The age up to which the store has every outcome, or `None` if none expire.
    pub async fn fetch_retained_age(&self) -> Result<Option<Duration>, ClientError> {
        // Only the rollback of an unknown XID reports it.
        let request = RollbackRequest { xid: Some(self.create_xid(u64::MAX, 1)), ..Default::default() };
        let response = retry_request(self.retry_timeout, || self.client.rollback(request.clone())).await?;
        Ok(response.retained_age_ms.map(Duration::from_millis))
    }

    /// Frees the outcomes of this run and all earlier ones. A later run must be able to settle its own batches.
    pub async fn release_outcomes(&self) -> Result<(), ClientError> {
        let end_id = [&self.import_id[..], &(self.epoch + 1).to_be_bytes()].concat();
        self.release_range(self.import_id.into(), end_id).await
    }

    /// The node refuses every later request for a global transaction ID in `[start_id, end_id)`.
    async fn release_range(&self, start_id: Vec<u8>, end_id: Vec<u8>) -> Result<(), ClientError> {
        let request =
            ReleaseOutcomesRequest { format_id: IMPORT_FORMAT_ID, start_id, end_id, ..Default::default() };
        retry_request(self.retry_timeout, || self.client.release_outcomes(request.clone())).await.map(drop)
    }
}
