use std::time::Duration;

use parking_lot::Mutex;
use xalog_proto::*;

use crate::{Attempt, Client, ClientError, CommitRecord, CommitTime};

/// One XA branch on one node. Carries the branch token from each request to the next.
///
/// After a failed, unanswered or cancelled `execute` the branch is rollback-only. Dropping a
/// `Branch` sends nothing: an active branch stays until its timeout, a prepared one until decided.
pub struct Branch {
    client: Client,
    xid: Xid,
    branch_token: Vec<u8>,
    is_rollback_only: bool,
    lock_timeout_ms: Option<u32>,
    branch_timeout_ms: Option<u32>,
    attempt: Option<Attempt>,
    is_bound_to_stream: bool,
    /// When its one-phase commit was sent.
    commit_time: Option<CommitTime>,
    /// Of that commit, until a rollback is proven.
    commit_record: Mutex<Option<CommitRecord>>,
}

fn convert_to_milliseconds(duration: Duration) -> Option<u32> {
    Some(duration.as_millis().try_into().unwrap_or(u32::MAX))
}

impl Branch {
    /// Sends nothing: the first `execute` starts the branch on the node.
    pub fn new(client: &Client, xid: Xid) -> Self {
        Self {
            client: client.clone(),
            xid,
            branch_token: Vec::new(),
            is_rollback_only: false,
            lock_timeout_ms: None,
            branch_timeout_ms: None,
            attempt: None,
            is_bound_to_stream: false,
            commit_time: None,
            commit_record: Mutex::default(),
        }
    }

    pub fn with_lock_timeout(self, timeout: Duration) -> Self {
        Self { lock_timeout_ms: convert_to_milliseconds(timeout), ..self }
    }

    pub fn with_branch_timeout(self, timeout: Duration) -> Self {
        Self { branch_timeout_ms: convert_to_milliseconds(timeout), ..self }
    }

    /// See [`crate::run_with_retries`]. On a group, the branch then settles an unanswered `Execute` itself. A
    /// one-phase commit that took effect, but whose results are lost, fails with [`ClientError::is_committed`].
    pub fn with_attempt(self, attempt: Attempt) -> Self {
        Self { attempt: Some(attempt), ..self }
    }

    /// Until the prepare, the node rolls the branch back if this client disconnects, or is silent for 2.5 s.
    pub fn with_stream_binding(self) -> Self {
        Self { is_bound_to_stream: true, ..self }
    }

    pub fn get_xid(&self) -> &Xid {
        &self.xid
    }

    /// Runs `operations` and leaves the branch active.
    pub async fn execute(&mut self, operations: Vec<Operation>) -> Result<Vec<OperationResult>, ClientError> {
        self.send_execute(operations, Completion::Unspecified, Vec::new()).await
    }

    /// Runs `operations` and prepares the branch in one round trip.
    pub async fn execute_and_prepare(
        &mut self,
        operations: Vec<Operation>,
        coordinator_context: Vec<u8>,
    ) -> Result<Vec<OperationResult>, ClientError> {
        self.send_execute(operations, Completion::Prepare, coordinator_context).await
    }

    /// Runs `operations` and commits in one phase. If the outcome is unknown, `rollback` settles it:
    /// `ALREADY_DECIDED` with the state `COMMITTED` means that the commit took effect.
    pub async fn execute_and_commit(
        &mut self,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, ClientError> {
        self.send_execute(operations, Completion::Commit, Vec::new()).await
    }

    /// Returns the vote: `Prepared` or `ReadOnly`. The second releases the locks, so if another branch of the
    /// transaction writes, a reader calls `execute_and_prepare` instead.
    pub async fn prepare(&self, coordinator_context: Vec<u8>) -> Result<BranchState, ClientError> {
        self.check_not_rollback_only()?;
        let (xid, branch_token) = (Some(self.xid.clone()), self.branch_token.clone());
        let request = PrepareRequest { xid, branch_token, coordinator_context, new_xid: None };
        Ok(self.client.resend_after_failover(|| self.client.prepare(request.clone())).await?.state())
    }

    /// Commits the prepared branch.
    pub async fn commit(&self) -> Result<CommitResponse, ClientError> {
        self.check_not_rollback_only()?;
        CommitRecord::begin();
        let send_commit =
            || self.client.commit(CommitRequest { xid: Some(self.xid.clone()), ..Default::default() });
        self.client.resend_after_failover(send_commit).await.map_err(|error| match self.attempt {
            Some(_) => ClientError::UndeliveredCommit(error.into()),
            None => error,
        })
    }

    /// Fails with an unknown outcome if the branch's one-phase commit may have taken effect and then expired.
    pub async fn rollback(&self) -> Result<RollbackResponse, ClientError> {
        let send_rollback =
            || self.client.rollback(RollbackRequest { xid: Some(self.xid.clone()), ..Default::default() });
        let response = self.client.resend_after_failover(send_rollback).await?;
        if self.commit_time.is_some_and(|time| !time.is_rollback_proven(&response)) {
            let reason = format!("the outcome of branch {} may have expired", self.xid);
            return Err(ClientError::Unanswered {
                endpoint: self.client.get_endpoint().into(),
                reason: reason.into(),
            });
        }
        self.record_rollback();
        Ok(response)
    }

    fn record_rollback(&self) {
        if let Some(record) = self.commit_record.lock().take() {
            record.record_rollback();
        }
    }

    /// Sends `Rollback`, which either prevents an unanswered `Execute` or reveals its one-phase commit.
    /// `write_count` is the number of its operations if none of them has a result.
    async fn settle_execute(
        &self,
        cause: ClientError,
        write_count: Option<usize>,
    ) -> Result<Vec<OperationResult>, ClientError> {
        match self.rollback().await {
            Ok(_) => Err(ClientError::Node(Box::new(Error {
                code: ErrorCode::AlreadyDecided.into(),
                message: format!("branch {} is rolled back after: {cause}", self.xid),
                retryable: true,
                state: BranchState::RolledBack.into(),
                ..Error::default()
            }))),
            Err(error) if error.is_committed() => {
                write_count.map(|count| vec![OperationResult::default(); count]).ok_or_else(|| {
                    ClientError::Node(Box::new(Error {
                        code: ErrorCode::AlreadyDecided.into(),
                        message: format!(
                            "branch {} is committed, but its results are lost: {cause}",
                            self.xid
                        ),
                        state: BranchState::Committed.into(),
                        ..Error::default()
                    }))
                })
            }
            Err(_) => Err(cause),
        }
    }

    fn check_not_rollback_only(&self) -> Result<(), ClientError> {
        if self.is_rollback_only {
            let message = format!("branch {} is rollback-only: an earlier Execute did not succeed", self.xid);
            return Err(ClientError::InvalidArgument(message));
        }
        Ok(())
    }

    async fn send_execute(
        &mut self,
        operations: Vec<Operation>,
        completion: Completion,
        coordinator_context: Vec<u8>,
    ) -> Result<Vec<OperationResult>, ClientError> {
        self.check_not_rollback_only()?;
        // Set before the await, so that it also holds when the caller drops this future.
        self.is_rollback_only = true;
        if completion == Completion::Commit {
            self.commit_time.get_or_insert_with(CommitTime::now);
            self.commit_record.get_mut().get_or_insert_with(CommitRecord::begin);
        }
        let mut request = ExecuteRequest {
            xid: Some(self.xid.clone()),
            branch_token: self.branch_token.clone(),
            operations,
            completion: completion.into(),
            lock_timeout_ms: self.lock_timeout_ms,
            branch_timeout_ms: self.branch_timeout_ms,
            bind_to_stream: self.is_bound_to_stream,
            coordinator_context,
            ..ExecuteRequest::default()
        };
        self.attempt.inspect(|attempt| attempt.annotate_request(&mut request));
        let write_count =
            request.operations.iter().all(Operation::has_empty_result).then_some(request.operations.len());
        let response = match self.client.execute(request).await {
            Err(error) if error.is_outcome_unknown() && self.attempt.is_some() && self.client.is_group() => {
                return Box::pin(self.settle_execute(error, write_count)).await;
            }
            Err(error) if !error.is_outcome_unknown() && !error.is_committed() => {
                self.record_rollback();
                return Err(error);
            }
            result => result?,
        };
        self.is_rollback_only = false;
        self.branch_token = response.branch_token;
        Ok(response.results)
    }
}
