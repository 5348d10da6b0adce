//! A transaction before its votes.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xalog_client::{ClientError, CommitRecord};
use xalog_proto::{BranchState, Completion, Operation, OperationResult, Xid};

use crate::{
    Branch, BranchResults, Coordinator, CoordinatorId, DecidedTransaction, Decision, Delivery, LockPolicy,
    PreparedTransaction, TransactionError,
    id::TransactionId,
    messages::{Acknowledgement, build_decision_request},
    protocol::{
        branch_handle::BranchStatus,
        branches::{BranchSet, ExecuteOptions, contains_write},
        decision::roll_back_branches,
        flow_control::{FailurePolicy, FlowControl},
    },
    tuning::OUTCOME_QUERY_INTERVAL,
};

/// Any error but `OutcomeUnknown`, `ResultsLost` and `Conflict` rolls the whole transaction back. So does dropping it, or the
/// future of a call that does not commit.
pub struct Transaction {
    owner: CoordinatorId,
    id: TransactionId,
    pub(crate) options: ExecuteOptions,
    /// A call takes this and returns it only on success, so a dropped future rolls back. Boxed because it
    /// moves from one future to the next, and each copy would miss the cache.
    branch_set: Option<Box<BranchSet>>,
}

impl Coordinator {
    /// Sends nothing.
    pub fn begin(&self) -> Transaction {
        Transaction::begin(self, FailurePolicy::Ignore)
    }
}

impl Transaction {
    pub(crate) fn begin(coordinator: &Coordinator, failure_policy: FailurePolicy) -> Self {
        let id = coordinator.get_shared().table.begin_transaction();
        let branch_set = BranchSet {
            coordinator: coordinator.clone(),
            id,
            handles: Default::default(),
            keeps_entry: false,
            has_participant_list: false,
            has_writes: false,
            vote_request_count: 0,
            is_one_phase_commit_sent: false,
            resultless_node_index: None,
            defers_acknowledgements: false,
            commit_record: Some(CommitRecord::begin()),
            flow_control: FlowControl::new(id, failure_policy),
            responses: Default::default(),
        };
        Self {
            owner: coordinator.get_id(),
            id,
            options: ExecuteOptions {
                priority: coordinator.get_shared().key_queues.create_priority(),
                ..ExecuteOptions::default()
            },
            branch_set: Some(Box::new(branch_set)),
        }
    }

    /// The XID of this transaction's branch on every node.
    pub fn get_xid(&self) -> Xid {
        self.owner.encode_xid(self.id)
    }

    /// Applies to the calls that follow. By default the first call waits for this coordinator's other
    /// transactions on the same keys, and calls are parallel, with `parallel_lock_timeout` if the
    /// transaction has several participants. With a policy set, all waiting happens on the nodes.
    pub fn set_lock_policy(&mut self, lock_policy: LockPolicy) {
        self.options.lock_policy = Some(lock_policy);
    }

    /// Longest time that a branch started after this call may stay active.
    pub fn set_branch_timeout(&mut self, branch_timeout: Duration) {
        self.options.branch_timeout = Some(branch_timeout);
    }

    fn take_branch_set(&mut self) -> Result<Box<BranchSet>, TransactionError> {
        let branch_set = self.branch_set.take().ok_or_else(|| {
            let xid = self.get_xid();
            TransactionError::InvalidUse(format!(
                "{xid} is rolled back: an earlier call failed or was dropped"
            ))
        })?;
        if branch_set.coordinator.get_shared().is_closed() {
            Err(TransactionError::Closed)
        } else {
            Ok(branch_set)
        }
    }

    /// Runs `operations` on one node and leaves its branch active.
    pub async fn execute(
        &mut self,
        node_index: usize,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, TransactionError> {
        Ok(self.execute_branches(vec![Branch { node_index, operations }]).await?.swap_remove(0))
    }

    /// Runs operations on several nodes and leaves their branches active.
    pub async fn execute_branches(
        &mut self,
        branches: Vec<Branch>,
    ) -> Result<BranchResults, TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        let results = branch_set.execute_branches(branches, Completion::Unspecified, self.options).await?;
        self.branch_set = Some(branch_set);
        Ok(results)
    }

    /// Collects every vote. A transaction without writes votes read-only and skips phase two.
    pub async fn prepare(mut self) -> Result<PreparedTransaction, TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        branch_set.prepare_branches().await?;
        Ok(PreparedTransaction::new(branch_set))
    }

    /// `execute_and_commit` without further operations. Runs both phases, even for one participant.
    pub async fn commit(self) -> Result<Delivery, TransactionError> {
        Ok(self.execute_and_commit(Vec::new()).await?.0)
    }

    /// After a failed call this returns `Pending`: that call sent the rollback without waiting.
    pub async fn rollback(mut self) -> Result<Delivery, TransactionError> {
        match self.branch_set.take() {
            Some(branch_set) => roll_back_branches(branch_set, Duration::ZERO).await,
            None => Ok(Delivery::Pending),
        }
    }

    /// Sends each branch with its prepare in one request. Branches started earlier are prepared too.
    ///
    /// If a first call only reads, the default policy sends the prepares in a second round trip. The branches
    /// then vote read-only, and hold their locks across no sync.
    pub async fn execute_and_prepare(
        mut self,
        branches: Vec<Branch>,
    ) -> Result<(PreparedTransaction, BranchResults), TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        let results = self.collect_votes(&mut branch_set, branches).await?;
        Ok((PreparedTransaction::new(branch_set), results))
    }

    async fn collect_votes(
        &self,
        branch_set: &mut BranchSet,
        branches: Vec<Branch>,
    ) -> Result<BranchResults, TransactionError> {
        let is_default_first_call = self.options.lock_policy.is_none() && branch_set.handles.is_empty();
        let is_deferred = is_default_first_call && !contains_write(&branches);
        let completion = if is_deferred { Completion::Unspecified } else { Completion::Prepare };
        let results = branch_set.execute_branches(branches, completion, self.options).await?;
        if is_deferred {
            branch_set.prepare_branches().await?;
        }
        Ok(results)
    }

    /// Sends `branches` with their prepares, and returns at the commit point: after one sync, when every vote
    /// is durable. The commits are sent by then, and a later read waits for them.
    ///
    /// If the future is dropped, the transaction either commits or rolls back, as a whole.
    pub async fn execute_and_decide(
        mut self,
        branches: Vec<Branch>,
    ) -> Result<(DecidedTransaction, BranchResults), TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        if !branch_set.coordinator.get_shared().can_log_commits() {
            return Err(TransactionError::Closed);
        }
        branch_set.has_participant_list = branch_set.can_commit_in_one_sync(&branches);
        let results = match branches.is_empty() {
            true => branch_set.prepare_branches().await.map(|()| Vec::new())?,
            false => self.collect_votes(&mut branch_set, branches).await?,
        };
        branch_set.clear_rollback_refusals();
        let (resultless_node_index, has_participant_list) =
            (branch_set.resultless_node_index, branch_set.has_participant_list);
        let mut decided = PreparedTransaction::new(branch_set).decide_commit().await?;
        if !has_participant_list {
            // Boxed because it is rare, and would enlarge every transaction's future.
            decided = Box::pin(decided.deliver_early()).await?;
        }
        match resultless_node_index {
            Some(node_index) => Err(TransactionError::ResultsLost { node_index }),
            None => Ok((decided, results)),
        }
    }

    /// `execute_and_decide` for a caller that never waits for the acknowledgements. Each commit then shares its node's next
    /// sync, and its acknowledgement the next response, which saves CPU time where many processes each send little.
    pub async fn execute_and_commit_in_background(
        mut self,
        branches: Vec<Branch>,
    ) -> Result<(Xid, BranchResults), TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        branch_set.defers_acknowledgements = true;
        self.branch_set = Some(branch_set);
        let (decided, results) = self.execute_and_decide(branches).await?;
        Ok((decided.get_xid(), results))
    }

    /// `execute_and_decide`, and then the wait for every acknowledgement.
    pub async fn execute_and_commit(
        self,
        branches: Vec<Branch>,
    ) -> Result<(Delivery, BranchResults), TransactionError> {
        let (decided, results) = self.execute_and_decide(branches).await?;
        Ok((decided.deliver().await?, results))
    }

    /// Runs `branch` and lets its node decide, with one sync and no decision record. The transaction
    /// must have no other participant. If the branch has not started, that takes a round trip first.
    ///
    /// If the response is lost but the node turns out to have committed, the results are empty. If
    /// the future is dropped, the outcome is unknown.
    pub async fn commit_one_phase(
        mut self,
        branch: Branch,
    ) -> Result<Vec<OperationResult>, TransactionError> {
        let mut branch_set = self.take_branch_set()?;
        if let Some(handle) = branch_set.handles.iter().find(|handle| handle.node_index != branch.node_index)
        {
            return Err(TransactionError::InvalidUse(format!(
                "a one-phase commit on node {} is not atomic with the branch on node {}",
                branch.node_index, handle.node_index
            )));
        }
        // Dropping the branch set no longer implies a rollback.
        let commit_record = branch_set.commit_record.take();
        let error = match branch_set.execute_branches(vec![branch], Completion::Commit, self.options).await {
            Ok(mut results) => {
                branch_set.handles[0].status = BranchStatus::Finished;
                return Ok(results.swap_remove(0));
            }
            Err(error) => error,
        };
        if let TransactionError::Node { source, .. } = &error
            && branch_set.is_one_phase_commit_sent
            && !proves_rollback(source)
            && settle_one_phase_commit(&branch_set, source).await?
        {
            branch_set.handles[0].status = BranchStatus::Finished;
            return Ok(Vec::new());
        }
        branch_set.commit_record = commit_record;
        Err(error)
    }
}

/// Any other refusal may be the answer to one of two copies of the request, and the other copy may
/// have committed, or may still commit.
fn proves_rollback(error: &ClientError) -> bool {
    match error.get_node_error() {
        Some(refusal) => refusal.state() == BranchState::RolledBack,
        None => !error.is_outcome_unknown(),
    }
}

/// Sends `Rollback`, which either prevents the commit or reveals it. Returns whether it committed.
async fn settle_one_phase_commit(
    branch_set: &BranchSet,
    cause: &ClientError,
) -> Result<bool, TransactionError> {
    let shared = branch_set.coordinator.get_shared();
    let query_outcome = async {
        loop {
            let request = build_decision_request(Decision::Rollback, shared.id.encode_xid(branch_set.id));
            let response = branch_set.get_stream(0).client.send_request(request).await;
            match Acknowledgement::from_response(response) {
                Ok(Acknowledgement::Contrary { state, .. }) => return Some(state == BranchState::Committed),
                // A later epoch has released the outcome, whichever it was.
                Ok(Acknowledgement::Released) => return None,
                Ok(_) => return Some(false),
                Err(_) => sleep(OUTCOME_QUERY_INTERVAL).await,
            }
        }
    };
    let is_committed = timeout(branch_set.get_outcome_timeout(), query_outcome).await.ok().flatten();
    is_committed
        .ok_or_else(|| TransactionError::OutcomeUnknown(format!("the one-phase commit failed: {cause}")))
}
