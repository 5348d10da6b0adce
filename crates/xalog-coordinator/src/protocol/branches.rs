//! Phase one: runs a transaction's branches on their nodes and collects the votes.

use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, Instant},
};

use smallvec::SmallVec;
use xalog_client::{Attempt, ClientError, CommitRecord, ResponseSet};
use xalog_platform::prefetch::prefetch_for_write;
use xalog_proto::{
    BranchState, Completion, ErrorCode, ExecuteRequest, Operation, OperationResult, PrepareRequest, Request,
    Response,
};

use crate::{
    Coordinator, Decision, TransactionError,
    error::COMMITTED_XID_PREFIX,
    id::{MAX_PARTICIPANT_COUNT, TransactionId, Voter, encode_context, encode_participant_list},
    messages::{
        build_conditional_commit, build_decision_request, build_deferred_commit,
        create_unexpected_response_error, send_probe,
    },
    one_sync::excludes_vote,
    protocol::{
        branch_handle::{BranchHandle, BranchStatus},
        flow_control::FlowControl,
        key_order::KeyOrder,
    },
    state::store::{Store, Stream},
};

/// The operations of one transaction on one node.
#[derive(Clone, Debug)]
pub struct Branch {
    /// Index into the coordinator's endpoints.
    pub node_index: usize,
    pub operations: Vec<Operation>,
}

/// For each branch of a call, in the call's order, one result for each operation.
pub type BranchResults = Vec<Vec<OperationResult>>;

/// How one call takes its locks on several nodes. No node can see a deadlock across nodes, so only
/// `lock_timeout` ends one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LockPolicy {
    /// All nodes at once. Fastest without contention; needs a short timeout with it.
    Parallel { lock_timeout: Duration },
    /// One node after another in store ID order, and each node's keys in ascending order unless the
    /// branch scans or has a `read_committed` get. Such calls cannot deadlock with each other.
    Ordered { lock_timeout: Duration },
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ExecuteOptions {
    /// `None` is the default policy.
    pub lock_policy: Option<LockPolicy>,
    pub branch_timeout: Option<Duration>,
    /// That of the first attempt, so that a retry keeps its age in the key queues.
    pub priority: u64,
    /// Set by `run_with_retries`.
    pub attempt: Option<Attempt>,
    /// The node whose silence has ended the previous attempt.
    pub silent_node_index: Option<usize>,
}

struct PendingRequest {
    handle_index: usize,
    /// Where the operations' results go.
    result_index: Option<usize>,
    key_order: KeyOrder,
    /// The number of operations, if none of them returns a value.
    empty_result_count: Option<usize>,
    /// Without its response, the branch may be that of a process from the same memory image, which has the same XIDs.
    starts_branch: bool,
    /// The response may be `CONDITION_FAILED`.
    has_condition: bool,
}

pub(crate) fn contains_write(branches: &[Branch]) -> bool {
    branches.iter().flat_map(|branch| &branch.operations).any(Operation::is_write)
}

impl PendingRequest {
    /// The error names the operation by its index in the caller's branch.
    fn to_caller_error(&self, mut source: ClientError) -> ClientError {
        if let ClientError::Node(error) = &mut source {
            error.operation_index = error.operation_index.map(|index| self.key_order.restore_index(index));
        }
        source
    }
}

type PendingRequests = SmallVec<[PendingRequest; 4]>;

/// Owns a transaction's table entry and its branches. Dropping it before a decision rolls it back.
pub(crate) struct BranchSet {
    pub coordinator: Coordinator,
    pub id: TransactionId,
    pub handles: SmallVec<[BranchHandle; 4]>,
    /// The transaction is committed or left undecided, so dropping this value must not end it.
    pub keeps_entry: bool,
    /// The transaction is committed once every vote is durable. Cleared when that has become impossible.
    pub has_participant_list: bool,
    /// Then no branch votes read-only, which would release its locks before the decision. A snapshot or a restore
    /// could have a later transaction that overwrites what was read, and lack this one.
    pub has_writes: bool,
    pub vote_request_count: usize,
    pub is_one_phase_commit_sent: bool,
    /// The transaction has proved committed, but this node's response with its results is lost.
    pub resultless_node_index: Option<usize>,
    /// Nobody will wait for the acknowledgements of a one-sync commit.
    pub defers_acknowledgements: bool,
    /// Keeps `run_with_retries` from starting another attempt, in whichever task this one goes on.
    pub commit_record: Option<CommitRecord>,
    pub flow_control: FlowControl,
    /// Tagged with their handle indexes. Every round trip reuses it.
    pub responses: ResponseSet,
}

impl Drop for BranchSet {
    fn drop(&mut self) {
        let shared = self.coordinator.get_shared();
        if self.keeps_entry {
            return self.flow_control.release_keys(shared);
        }
        if self.may_be_committed() {
            self.abandon_votes();
            return self.flow_control.release_keys(shared);
        }
        if let Some(commit_record) = self.commit_record.take() {
            commit_record.record_rollback();
        }
        self.roll_back_branches();
        self.coordinator.get_shared().table.lock_shard(self.id).finish_transaction(self.id);
    }
}

fn convert_to_milliseconds(duration: Duration) -> u32 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u32::MAX)
}

impl BranchSet {
    pub fn get_store(&self, handle_index: usize) -> &Store {
        self.handles[handle_index].get_store(self.coordinator.get_shared())
    }

    pub fn get_stream(&self, handle_index: usize) -> &Stream {
        self.get_store(handle_index).get_stream(self.id)
    }

    /// How long to ask for the outcome after a request that may have committed has failed. A retried transaction
    /// outlasts a slow node or a failover, so neither may make its outcome unknown.
    pub fn get_outcome_timeout(&self) -> Duration {
        let options = &self.coordinator.get_shared().options;
        let retried_timeout = options.retry_timeout.max(options.request_timeout);
        options.delivery_timeout.max(retried_timeout * u32::from(self.flow_control.is_retried()))
    }

    fn send_request(&mut self, handle_index: usize, request: &Request) {
        self.vote_request_count += usize::from(match request {
            Request::Execute(request) => request.completion() == Completion::Prepare,
            request => matches!(request, Request::Prepare(_)),
        });
        let store = self.handles[handle_index].get_store(self.coordinator.get_shared());
        let Stream { client, decision_client, .. } = store.get_stream(self.id);
        let is_decision = matches!(request, Request::Commit(_) | Request::Rollback(_));
        let client = if is_decision { decision_client } else { client };
        client.send_tagged_request(request, handle_index as u32, &mut self.responses);
    }

    /// Returns a handle index and its response, or `None` after the last.
    pub fn receive_response(
        &mut self,
    ) -> impl Future<Output = Option<(usize, Result<Response, ClientError>)>> {
        poll_fn(|context| {
            prefetch_for_write(self);
            self.responses
                .poll_response(context)
                .map(|next| next.map(|(tag, response)| (tag as usize, response)))
        })
    }

    /// Sends `decision` to every open branch. From now on, only those requests' responses are received.
    pub fn send_decision(&mut self, decision: Decision) {
        self.responses.discard_responses();
        let xid = self.coordinator.get_id().encode_xid(self.id);
        let request = match decision {
            Decision::Commit if !self.has_participant_list => build_conditional_commit(xid),
            Decision::Commit if self.defers_acknowledgements => build_deferred_commit(xid),
            _ => build_decision_request(decision, xid),
        };
        for handle_index in 0..self.handles.len() {
            if self.handles[handle_index].status == BranchStatus::Open {
                self.send_request(handle_index, &request);
            }
        }
        // The next transaction's requests follow the decision, so they need not wait for its response.
        self.flow_control.release_keys(self.coordinator.get_shared());
    }

    /// Only for a transaction that can no longer commit. Awaits no response, and may be repeated.
    fn roll_back_branches(&mut self) {
        // A client needs a runtime. If a request is not sent or is lost, a scan finds a prepared
        // branch and the release of its range ends an active one.
        // A closed coordinator leaves every vote to the next epoch.
        let may_decide = !self.coordinator.get_shared().is_closed() || self.vote_request_count == 0;
        if may_decide && tokio::runtime::Handle::try_current().is_ok() {
            self.send_decision(Decision::Rollback);
            self.handles.iter_mut().for_each(|handle| handle.status = BranchStatus::Finished);
        }
        self.flow_control.release_keys(self.coordinator.get_shared());
    }

    /// Returns the `CONDITION_FAILED` of one of `requests`, or else `retryable_error`, which would hide that a retry is
    /// useless. The rollback goes first, so that no lock outlasts this wait. An unresponsive node is not awaited.
    async fn prefer_failed_condition(
        &mut self,
        mut retryable_error: TransactionError,
        mut requests: PendingRequests,
    ) -> TransactionError {
        let (mut responses, start_time) = (std::mem::take(&mut self.responses), Instant::now());
        self.roll_back_branches();
        let failed_condition = poll_fn(|context| {
            while let Poll::Ready(Some((tag, response))) = responses.poll_response(context) {
                let handle_index = tag as usize;
                let Some(index) = requests.iter().position(|request| request.handle_index == handle_index)
                else {
                    continue;
                };
                let request = requests.swap_remove(index);
                if let Err(source) = response
                    && source.get_code() == Some(ErrorCode::ConditionFailed)
                {
                    let (node_index, source) =
                        (self.handles[handle_index].node_index, request.to_caller_error(source));
                    return Poll::Ready(Some(TransactionError::Node { node_index, source }));
                }
            }
            // The client wakes the requests of a stream that becomes unresponsive.
            let is_unresponsive =
                |request: &PendingRequest| self.get_stream(request.handle_index).client.is_unresponsive();
            if requests.iter().all(is_unresponsive) { Poll::Ready(None) } else { Poll::Pending }
        })
        .await;
        retryable_error.shorten_retry_delay(start_time.elapsed());
        failed_condition.unwrap_or(retryable_error)
    }

    /// For the first transactions of an epoch on that node.
    async fn wait_for_voter(&self, node_index: usize) -> Result<Voter, TransactionError> {
        let store = self.coordinator.wait_for_store(node_index).await?;
        if let Some(voter) = store.create_voter(self.id) {
            return Ok(voter);
        }
        let probe_result = send_probe(&store.get_stream(self.id).client).await;
        probe_result.map_err(|source| TransactionError::Node { node_index, source })?;
        Ok(store.create_voter(self.id).expect("the stream has had a handshake"))
    }

    /// Returns the handle index for each branch.
    async fn add_participants(
        &mut self,
        branches: &[Branch],
    ) -> Result<SmallVec<[usize; 4]>, TransactionError> {
        let mut handle_indexes = SmallVec::new();
        for &Branch { node_index, .. } in branches {
            let existing_index = self.handles.iter().position(|handle| handle.node_index == node_index);
            if existing_index.is_some_and(|index| handle_indexes.contains(&index)) {
                return Err(TransactionError::InvalidUse(format!(
                    "node_index {node_index} occurs twice in one call"
                )));
            }
            handle_indexes.push(existing_index.unwrap_or(self.handles.len()));
            if existing_index.is_none() {
                let store =
                    self.coordinator.get_shared().nodes.get(node_index).and_then(|node| node.store.get());
                let voter = match store.and_then(|store| store.create_voter(self.id)) {
                    Some(voter) => voter,
                    // Boxed because it is rare, and would enlarge every transaction's future.
                    None => {
                        let handshake = Box::pin(self.wait_for_voter(node_index));
                        Box::pin(self.flow_control.wait_for_handshake(&self.handles, node_index, handshake))
                            .await?
                    }
                };
                self.handles.push(BranchHandle {
                    node_index,
                    status: BranchStatus::Unsent,
                    voter,
                    token: Vec::new(),
                });
            }
        }
        if self.handles.len() > MAX_PARTICIPANT_COUNT {
            let message =
                format!("{} participants exceed the limit of {MAX_PARTICIPANT_COUNT}", self.handles.len());
            return Err(TransactionError::InvalidUse(message));
        }
        Ok(handle_indexes)
    }

    /// Only for the first call. `handle_indexes` has the handle of each branch.
    pub async fn wait_for_admission(
        &mut self,
        branches: &[Branch],
        handle_indexes: &[usize],
        options: ExecuteOptions,
    ) -> Result<(), TransactionError> {
        let shared = self.coordinator.get_shared();
        let stores = handle_indexes.iter().map(|&index| self.get_store(index).key);
        let key_uses =
            shared.key_queues.list_key_uses(stores.zip(branches.iter().map(|branch| &branch.operations[..])));
        self.flow_control
            .wait_for_admission(shared, &self.handles, key_uses, options.priority, options.attempt)
            .await
    }

    fn build_context(&self) -> Vec<u8> {
        if self.has_participant_list {
            return encode_participant_list(self.list_voters());
        }
        encode_context((0..self.handles.len()).map(|index| self.get_store(index).key))
    }

    /// Runs `branches`. A `completion` applies to every branch of the transaction.
    pub async fn execute_branches(
        &mut self,
        branches: Vec<Branch>,
        completion: Completion,
        options: ExecuteOptions,
    ) -> Result<BranchResults, TransactionError> {
        let is_first_call = self.handles.is_empty();
        self.has_writes |= contains_write(&branches);
        let handle_indexes = self.add_participants(&branches).await?;
        self.flow_control.check_nodes(self.coordinator.get_shared(), &self.handles)?;
        // A later call holds locks already, and only a node's lock timeout can bound its wait safely.
        if is_first_call && options.lock_policy.is_none() {
            if self.flow_control.is_retried()
                && let Some(stages) = self.plan_stages(options.silent_node_index)
            {
                return Box::pin(self.execute_in_stages(stages, branches, completion, options)).await;
            }
            self.wait_for_admission(&branches, &handle_indexes, options).await?;
        }
        let policy = self.choose_lock_policy(options, self.handles.len());
        self.send_branches(branches, &handle_indexes, completion, !is_first_call, policy, options).await
    }

    /// Returns whether to take the nodes in order, and the lock timeout.
    pub fn choose_lock_policy(&self, options: ExecuteOptions, participant_count: usize) -> (bool, Duration) {
        let shared = self.coordinator.get_shared();
        match options.lock_policy {
            Some(LockPolicy::Ordered { lock_timeout }) => (true, lock_timeout),
            Some(LockPolicy::Parallel { lock_timeout }) => (false, lock_timeout),
            // The nodes end the waits of an attempt that is retried.
            None if options.attempt.is_some() || participant_count == 1 => {
                (participant_count == 1, shared.options.lock_timeout)
            }
            None => (false, shared.options.parallel_lock_timeout),
        }
    }

    /// `handle_indexes` has the handle of each branch. The others belong to an earlier call or stage.
    pub async fn send_branches(
        &mut self,
        mut branches: Vec<Branch>,
        handle_indexes: &[usize],
        completion: Completion,
        completes_other_branches: bool,
        (is_ordered, lock_timeout): (bool, Duration),
        options: ExecuteOptions,
    ) -> Result<BranchResults, TransactionError> {
        let mut send_execute =
            |this: &mut Self, handle_index: usize, result_index: Option<usize>, completion| {
                let mut operations =
                    result_index.map_or(Vec::new(), |index| std::mem::take(&mut branches[index].operations));
                let key_order =
                    if is_ordered { KeyOrder::sort_operations(&mut operations) } else { KeyOrder::default() };
                let empty_result_count =
                    operations.iter().all(Operation::has_empty_result).then_some(operations.len());
                let has_condition = operations.iter().any(Operation::may_fail_condition);
                let mut request = ExecuteRequest {
                    xid: Some(this.coordinator.get_id().encode_xid(this.id)),
                    branch_token: std::mem::take(&mut this.handles[handle_index].token),
                    operations,
                    completion: i32::from(completion),
                    lock_timeout_ms: Some(convert_to_milliseconds(lock_timeout)),
                    branch_timeout_ms: options.branch_timeout.map(convert_to_milliseconds),
                    bind_to_stream: true,
                    coordinator_context: if completion == Completion::Prepare {
                        this.build_context()
                    } else {
                        Vec::new()
                    },
                    ..ExecuteRequest::default()
                };
                if let (Some(attempt), None) = (options.attempt, options.lock_policy) {
                    attempt.annotate_request(&mut request);
                }
                let starts_branch = this.handles[handle_index].status == BranchStatus::Unsent;
                this.handles[handle_index].status = BranchStatus::Open;
                this.is_one_phase_commit_sent = completion == Completion::Commit;
                this.send_request(handle_index, &Request::Execute(request));
                PendingRequest {
                    handle_index,
                    result_index,
                    key_order,
                    empty_result_count,
                    starts_branch,
                    has_condition,
                }
            };

        let mut results = vec![Vec::new(); handle_indexes.len()];
        // The pairs (handle index, result index) that remain, the next in order last.
        let mut remaining: SmallVec<[(usize, usize); 4]> = handle_indexes.iter().copied().zip(0..).collect();
        if is_ordered {
            remaining.sort_unstable_by_key(|&(handle_index, _)| {
                std::cmp::Reverse(self.get_store(handle_index).key)
            });
            // Not prepared yet, so each step costs a round trip but no sync.
            while let [_, .., (handle_index, result_index)] = remaining[..] {
                remaining.pop();
                let request = send_execute(self, handle_index, Some(result_index), Completion::Unspecified);
                self.collect_responses(smallvec::smallvec![request], &mut results).await?;
            }
        }
        // A lost response is settled by the XID's outcome, which is this transaction's only if it has started the branch.
        if completion == Completion::Commit && self.handles[0].status == BranchStatus::Unsent {
            let request = send_execute(self, 0, None, Completion::Unspecified);
            self.collect_responses(smallvec::smallvec![request], &mut results).await?;
        }
        let mut requests = PendingRequests::new();
        for handle_index in 0..self.handles.len() {
            let result_index = remaining.iter().find(|pair| pair.0 == handle_index).map(|pair| pair.1);
            // Not the Prepare call: a read-only vote would release locks while a sibling still takes its own.
            let is_completed = completion != Completion::Unspecified
                && (handle_indexes.contains(&handle_index) || completes_other_branches);
            if result_index.is_some() || is_completed {
                requests.push(send_execute(self, handle_index, result_index, completion));
            }
        }
        self.collect_responses(requests, &mut results).await?;
        Ok(results)
    }

    pub async fn prepare_branches(&mut self) -> Result<(), TransactionError> {
        if self.has_writes {
            let (policy, options) = ((false, Duration::ZERO), ExecuteOptions::default());
            return self
                .send_branches(Vec::new(), &[], Completion::Prepare, true, policy, options)
                .await
                .map(drop);
        }
        let handle_count = self.handles.len();
        let send_prepare = |handle_index: usize| {
            let request = PrepareRequest {
                xid: Some(self.coordinator.get_id().encode_xid(self.id)),
                branch_token: self.handles[handle_index].token.clone(),
                coordinator_context: self.build_context(),
                new_xid: None,
            };
            self.send_request(handle_index, &Request::Prepare(request));
            PendingRequest {
                handle_index,
                result_index: None,
                key_order: KeyOrder::default(),
                empty_result_count: Some(0),
                starts_branch: false,
                has_condition: false,
            }
        };
        let requests = (0..handle_count).map(send_prepare).collect();
        self.flow_control.release_shared_keys(self.coordinator.get_shared());
        self.collect_responses(requests, &mut []).await
    }

    /// Returns at the first failure, so that the other branches give up their locks at once. Any error but
    /// `OutcomeUnknown` promises a rollback, so a started branch's failure is ignored once a one-sync transaction
    /// proves committed.
    async fn collect_responses(
        &mut self,
        mut requests: PendingRequests,
        results: &mut [Vec<OperationResult>],
    ) -> Result<(), TransactionError> {
        let (send_time, mut is_committed) = (Instant::now(), false);
        while !requests.is_empty() {
            let next_response = poll_fn(|context| {
                prefetch_for_write(self);
                if let Poll::Ready(response) = self.responses.poll_response(context) {
                    return Poll::Ready(Ok(response.expect("each of requests has a response")));
                }
                // The client wakes the requests of a stream that becomes unresponsive.
                if !is_committed {
                    let awaited_indexes = requests.iter().map(|request| request.handle_index);
                    self.flow_control.check_awaited_nodes(
                        self.coordinator.get_shared(),
                        &self.handles,
                        awaited_indexes,
                    )?;
                }
                Poll::<Result<_, TransactionError>>::Pending
            })
            .await;
            let (tag, response) = match next_response {
                Err(mut error) if self.may_be_committed() => {
                    if Box::pin(self.withdraw_votes(&mut error)).await? == Decision::Rollback {
                        return Err(error);
                    }
                    // Every branch has voted, so the responses are on their way.
                    is_committed = true;
                    continue;
                }
                next_response => next_response?,
            };
            let request_index = requests.iter().position(|request| request.handle_index == tag as usize);
            let request = requests.swap_remove(request_index.expect("the tag is that of a request"));
            if response.is_ok() {
                let arrival_time = self.responses.get_early_arrival_time(tag).unwrap_or_else(Instant::now);
                self.get_store(request.handle_index).latency.record_latency(arrival_time - send_time);
            }
            let handle = &mut self.handles[request.handle_index];
            match response {
                Ok(Response::Execute(response)) => {
                    handle.token = response.branch_token;
                    if let Some(result_index) = request.result_index {
                        results[result_index] = response.results;
                        request.key_order.restore_results(&mut results[result_index]);
                    }
                }
                Ok(Response::Prepare(response)) if response.state() == BranchState::Prepared => {}
                Ok(Response::Prepare(response)) if response.state() == BranchState::ReadOnly => {
                    handle.status = BranchStatus::Finished;
                }
                response => {
                    let source = request
                        .to_caller_error(response.err().unwrap_or_else(create_unexpected_response_error));
                    let (node_index, is_vote_excluded) = (handle.node_index, excludes_vote(&source));
                    let state = source.get_node_error().map(|refusal| refusal.state());
                    let mut error = TransactionError::Node { node_index, source };
                    if !is_committed && self.may_be_committed() && !is_vote_excluded {
                        is_committed = Box::pin(self.withdraw_votes(&mut error)).await? == Decision::Commit;
                    }
                    if !is_committed {
                        self.has_participant_list = false;
                        if state == Some(BranchState::RolledBack) {
                            self.handles[request.handle_index].status = BranchStatus::Finished;
                        }
                        requests.retain(|request| request.has_condition);
                        if error.is_retryable() && !requests.is_empty() {
                            error = Box::pin(self.prefer_failed_condition(error, requests)).await;
                        }
                        return Err(error);
                    }
                    if request.starts_branch {
                        return Err(TransactionError::OutcomeUnknown(format!(
                            "{COMMITTED_XID_PREFIX} {}, but the vote on node {node_index} may be that of a copy of \
                             this process, because its request failed with: {error}",
                            self.coordinator.get_id().encode_xid(self.id)
                        )));
                    }
                    match (request.result_index, request.empty_result_count) {
                        (None, _) => {}
                        (Some(index), Some(count)) => results[index].resize_with(count, Default::default),
                        (Some(_), None) => self.resultless_node_index = Some(node_index),
                    }
                }
            }
        }
        Ok(())
    }
}
