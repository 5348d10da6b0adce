//! `CreateSnapshot` and `AdvanceSnapshot`. The client only passes each store's message to every store, so a step
//! starts after all stores have finished the previous one.
//!
//! | Step | Action | Message |
//! |---|---|---|
//! | 1 | Waits briefly for the branches that are prepared already | `Created` |
//! | 2 | Holds commits | `Holding` |
//! | 3 | Takes the cut, and ends the hold | The cut's branches in doubt |
//! | 4 | Looks up every store's branches in its own cut | Its evidence |
//! | 5 | Chooses which of its own branches are shown | None, or `Decided` if the creation continues |
//! | 6 | Looks for [`super::late_votes`] of every store's decided branches | `LateVotes`, or none without such branches |
//! | 7 | Lets those without one follow their decisions | None |
//!
//! [`crate::xa::commit_hold`] explains why the cuts are consistent. Like any reply, that of step 3 is sent only once
//! the cut is durable, and the node has confirmed that it still led when the request arrived.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use xalog_access::Permissions;
use xalog_log::StoreId;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{
    AdvanceSnapshotRequest, AdvanceSnapshotResponse, CreateSnapshotRequest, CreateSnapshotResponse,
    ErrorCode, ReleaseSnapshotRequest, ReleaseSnapshotResponse, Response, compute_prefix_end,
    list_one_sync_voters,
};

use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    node::Node,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    snapshots::{
        commit_proof::{CommitProof, list_commit_proofs, needs_late_votes},
        cut::{Cut, PendingCut},
        evidence::{Evidence, Question, Visibility, choose_visibility, collect_evidence},
        hold_budget::BudgetedHold,
        late_votes::wait_for_decisions,
        position::format_signed_position,
        rows::Snapshot,
        stage::{Choice, Parameters, Stage, Step},
    },
    state::values::ReadFailure,
    xa::authorization::CallerPermissions,
};

pub const MAX_STORE_COUNT: usize = 1024;
/// A snapshot waits for a prepared branch until it is this old. A stalled branch thus delays no snapshot.
const MAX_AWAITED_VOTE_AGE: Duration = Duration::from_millis(200);
/// Well below the time for which a fleet's other stores wait for the next step.
const MAX_DECISION_TIMEOUT: Duration = Duration::from_secs(10);

/// The order of the variants is part of the protocol between members of different releases.
#[derive(Serialize, Deserialize)]
enum Content {
    Created,
    Holding,
    Questions(Vec<Question>),
    /// One element for each question, in the order of the stores' IDs. The bytes follow the encoded message; see
    /// [`super::commit_proof`].
    Evidence(Vec<Evidence>, #[serde(skip)] Vec<u8>),
    Decided(Vec<BranchId>),
    /// One element for each decided branch, in the order of the stores' IDs.
    LateVotes(Vec<bool>),
}

#[derive(Serialize, Deserialize)]
struct Message {
    store_id: StoreId,
    snapshot_id: u64,
    content: Content,
}

impl Step {
    fn has_sent(&self, content: &Content) -> bool {
        match (self, content) {
            (Self::Created, Content::Created)
            | (Self::Holding(_), Content::Holding)
            | (Self::Cut(_), Content::Questions(_))
            | (Self::Decided(_), Content::Decided(_)) => true,
            (Self::Checked { choice, first_index }, Content::LateVotes(flags)) => {
                flags.len() >= first_index + choice.unproven_indexes.len()
            }
            (Self::Answered { cut, first_question_index, .. }, Content::Evidence(evidence, _)) => {
                evidence.len() >= first_question_index + cut.branches.len()
            }
            _ => false,
        }
    }
}

/// The messages of one step, by store ID.
type Contents = BTreeMap<[u8; 16], Content>;

/// Also returns the snapshot ID in the message of `own_id`.
fn decode_messages(messages: &[Vec<u8>], own_id: StoreId) -> Result<(u64, Contents), RequestError> {
    let (mut own_snapshot_id, mut contents) = (None, Contents::new());
    for (index, bytes) in messages.iter().enumerate() {
        let (Message { store_id, snapshot_id, mut content }, suffix) = postcard::take_from_bytes(bytes)
            .map_err(|_| {
                RequestError::from_invalid_argument(format!(
                    "messages[{index}] is not one that a store returned"
                ))
            })?;
        if let Content::Evidence(_, owner_bytes) = &mut content {
            *owner_bytes = suffix.into();
        } else if let Content::Questions(questions) = &mut content {
            let vote_times: Vec<_> = postcard::from_bytes(suffix).unwrap_or_default();
            questions.iter_mut().zip(vote_times).for_each(|(question, time)| question.vote_time = time);
        }
        if contents.insert(store_id.0, content).is_some() {
            return Err(RequestError::from_invalid_argument(format!(
                "the snapshot lists store {store_id} twice"
            )));
        }
        own_snapshot_id = own_snapshot_id.or((store_id == own_id).then_some(snapshot_id));
    }
    let refuse = || RequestError::from_invalid_argument(format!("messages has none from store {own_id}"));
    Ok((own_snapshot_id.ok_or_else(refuse)?, contents))
}

impl Node {
    pub async fn create_snapshot(
        self: &Arc<Self>,
        request: CreateSnapshotRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let store_count = request.store_count.max(1) as usize;
        RequestError::check_limit("store_count", store_count, MAX_STORE_COUNT)?;
        let prefix_length = request.exact_prefix().len();
        RequestError::check_limit("exact_prefix length", prefix_length, self.options.limits.max_key_bytes)?;
        let exact_range = request
            .exact_prefix
            .as_ref()
            .map(|prefix| KeyRange::from_user_keys(prefix, &compute_prefix_end(prefix)));
        if store_count > 1 {
            self.known_timelines.check_restore_confirmed(&self.log)?;
            // Otherwise the other stores would hold commits in vain.
            self.snapshots.hold_budget.check_debt(permissions)?;
        }
        let snapshot_id = self.environment.scheduler.generate_random().max(1);
        // Scans sort the memtable's keys, and the writes in doubt get a tree.
        let memory_bytes =
            2 * (self.state.index.get_memtable_bytes() + self.flow_control.get_prepared_bytes() as usize);
        self.snapshots.add_lease(snapshot_id, &request, memory_bytes, permissions)?;
        let mut parameters = Parameters {
            exact_range,
            store_count,
            start_sequence: self.log.get_end_position().sequence,
            start_timestamp: self.retention_clock.get_timestamp(),
            inline_sync_suspension: None,
        };
        if let Some(range) = parameters.exact_range.as_ref().filter(|_| request.decision_timeout_ms > 0) {
            let timeout = Duration::from_millis(request.decision_timeout_ms.into());
            self.wait_for_writers(range, timeout.min(MAX_DECISION_TIMEOUT)).await;
        }
        parameters.inline_sync_suspension = (store_count > 1).then(|| self.log.suspend_inline_syncs());
        self.wait_for_recent_votes().await;

        let (mut stage, mut content) = (Stage::Incomplete(parameters, Step::Created), Some(Content::Created));
        while store_count == 1
            && let Some(own_content) = content.take()
            && let Stage::Incomplete(parameters, step) = stage
        {
            let contents = [(self.log.get_store_id().0, own_content)].into();
            (stage, content) = self.run_step(snapshot_id, parameters, step, contents, permissions).await?;
        }
        let (message, position) = self.finish_step(snapshot_id, stage, content)?;
        Ok(self.reply_at_log_end(Response::CreateSnapshot(CreateSnapshotResponse {
            snapshot_id,
            message,
            position,
        })))
    }

    pub async fn advance_snapshot(
        self: &Arc<Self>,
        request: AdvanceSnapshotRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let _permit = self.snapshots.message_budget.reserve_bytes(&request.messages)?;
        let (snapshot_id, contents) = decode_messages(&request.messages, self.log.get_store_id())?;
        let (parameters, step) =
            self.with_stage(snapshot_id, |stage| match std::mem::replace(stage, Stage::Running) {
                Stage::Incomplete(parameters, step)
                    if contents.len() == parameters.store_count
                        && contents.values().all(|content| step.has_sent(content)) =>
                {
                    Ok((parameters, step))
                }
                other_stage => {
                    *stage = other_stage;
                    let message =
                        "messages must be the latest one of each of store_count stores, and be sent once";
                    Err(RequestError::new(ErrorCode::InvalidState, message))
                }
            })??;
        let (stage, content) = self.run_step(snapshot_id, parameters, step, contents, permissions).await?;
        // The other stores hold commits meanwhile, so step 2 waits for no sync.
        let durable_at = stage.get_cut().map_or(0, |cut| cut.sequence);
        let (message, position) = self.finish_step(snapshot_id, stage, content)?;
        Ok(Reply::new(Response::AdvanceSnapshot(AdvanceSnapshotResponse { message, position }), durable_at))
    }

    pub fn release_snapshot(&self, request: ReleaseSnapshotRequest) -> Reply {
        self.snapshots.release_snapshot(request.snapshot_id);
        Reply::new(Response::ReleaseSnapshot(ReleaseSnapshotResponse {}), 0)
    }

    /// The creation can start again, so an expiry is retryable here.
    fn with_stage<T>(
        &self,
        snapshot_id: u64,
        action: impl FnOnce(&mut Stage) -> T,
    ) -> Result<T, RequestError> {
        match self.snapshots.leases.lock().renew_lease(snapshot_id) {
            Ok(lease) => Ok(action(&mut lease.stage)),
            Err(mut refusal) => {
                refusal.error.retryable = true;
                Err(refusal)
            }
        }
    }

    /// Returns the encoded message, and the position of a complete snapshot.
    fn finish_step(
        &self,
        snapshot_id: u64,
        stage: Stage,
        content: Option<Content>,
    ) -> Result<(Vec<u8>, String), RequestError> {
        let position = match &stage {
            Stage::Ready(snapshot) => {
                let history = self.log.get_directory().get_feed_position(snapshot.cut.sequence);
                format_signed_position(
                    history,
                    &snapshot.list_included_branches(),
                    self.log.get_identity().salt,
                )
            }
            _ => String::new(),
        };
        self.with_stage(snapshot_id, |current_stage| *current_stage = stage)?;
        let message =
            content.map(|content| Message { store_id: self.log.get_store_id(), snapshot_id, content });
        let message = message.map(|message| {
            let mut bytes = postcard::to_stdvec(&message).expect("encoding cannot fail");
            if let Content::Evidence(_, owner_bytes) = message.content {
                bytes.extend(owner_bytes);
            } else if let Content::Questions(questions) = message.content {
                let vote_times = Vec::from_iter(questions.iter().map(|question| question.vote_time));
                bytes = postcard::to_extend(&vote_times, bytes).expect("encoding cannot fail");
            }
            bytes
        });
        Ok((message.unwrap_or_default(), position))
    }

    /// Their managers may have acknowledged them already, so the snapshot would have to flag their keys.
    async fn wait_for_recent_votes(&self) {
        let (now, mut waits) = (Instant::now(), Vec::new());
        for mut shard in self.state.branches.lock_each_shard() {
            waits.extend(shard.prepared.values_mut().filter_map(|branch| {
                let deadline = branch.start_time? + MAX_AWAITED_VOTE_AGE;
                (deadline > now).then(|| (deadline, branch.decision_signal.get_or_insert_default().clone()))
            }));
        }
        for (deadline, decision) in waits {
            let _ = timeout_at(deadline, decision.wait()).await;
        }
    }

    /// Waits for the decisions of the prepared branches that write in `range`. A later vote is not flagged, so a
    /// steady load cannot prolong the wait.
    async fn wait_for_writers(&self, range: &KeyRange, timeout: Duration) {
        let (deadline, mut waits) = (Instant::now() + timeout, Vec::new());
        for mut shard in self.state.branches.lock_each_shard() {
            waits.extend(
                shard.prepared.values_mut().map(|branch| {
                    (branch.vote.clone(), branch.decision_signal.get_or_insert_default().clone())
                }),
            );
        }
        let wait_for_all = async {
            for (vote, decision) in waits {
                let mut keys =
                    vote.keys.iter().filter(|locked| locked.access.is_write()).map(|locked| &locked.key);
                if keys.any(|key| (&range.start..&range.end).contains(&key)) {
                    decision.wait().await;
                }
            }
        };
        tokio::select! {
            biased;
            _ = timeout_at(deadline, wait_for_all) => {}
            _ = self.lifetime.wait_until_stopped() => {}
        }
    }

    /// A failure ends the lease.
    async fn run_step(
        self: &Arc<Self>,
        snapshot_id: u64,
        mut parameters: Parameters,
        previous_step: Step,
        contents: Contents,
        permissions: CallerPermissions<'_>,
    ) -> Result<(Stage, Option<Content>), RequestError> {
        let run_action = async {
            let (step, content) = match previous_step {
                Step::Created => {
                    let start_hold =
                        || self.snapshots.hold_budget.start_hold(&self.commit_holds, permissions);
                    (
                        Step::Holding((parameters.store_count > 1).then(start_hold).transpose()?),
                        Content::Holding,
                    )
                }
                Step::Holding(hold) => {
                    parameters.inline_sync_suspension = None;
                    let cut = self.take_cut(hold).await?;
                    let unix_time_ms = self.environment.scheduler.get_unix_time_ms();
                    let questions = cut
                        .branches
                        .iter()
                        .map(|branch| Question::from_branch(branch, unix_time_ms))
                        .collect();
                    (Step::Cut(cut), Content::Questions(questions))
                }
                Step::Cut(cut) => self.answer_questions(cut, contents).await?,
                Step::Answered { cut, first_question_index, reused_ids } => {
                    let reports = contents.values().filter_map(|content| match content {
                        Content::Evidence(_, report) => Some(&report[..]),
                        _ => None,
                    });
                    let (continues, permissions) = (needs_late_votes(reports), permissions.cloned());
                    let scope = (parameters.store_count, parameters.start_sequence);
                    let choose = move |_: &Self| {
                        choose_visibilities(
                            cut,
                            scope,
                            first_question_index,
                            &reused_ids,
                            &contents,
                            permissions.as_deref(),
                        )
                    };
                    let mut choice = self.run_blocking(choose).await?;
                    if !continues {
                        return self.build_snapshot(choice, parameters).await;
                    }
                    choice.unproven_indexes = wait_for_decisions(&choice.cut, choice.unproven_indexes).await;
                    let ids = choice
                        .unproven_indexes
                        .iter()
                        .map(|index| choice.cut.branches[*index].vote.id.clone())
                        .collect();
                    (Step::Decided(choice), Content::Decided(ids))
                }
                Step::Decided(choice) => {
                    let (mut all_ids, mut first_index) = (Vec::new(), 0);
                    for (store_id, content) in contents {
                        if store_id == self.log.get_store_id().0 {
                            first_index = all_ids.len();
                        }
                        if let Content::Decided(ids) = content {
                            all_ids.extend(ids);
                        }
                    }
                    if all_ids.is_empty() {
                        return self.build_snapshot(choice, parameters).await;
                    }
                    let (cut, start_timestamp) = (choice.cut.clone(), parameters.start_timestamp);
                    let read_votes = move |node: &Self, mode| match mode {
                        ReadMode::CachedOnly => Err(ReadFailure::WouldBlock),
                        _ => {
                            node.find_late_votes(&cut, &all_ids, start_timestamp).map_err(ReadFailure::Store)
                        }
                    };
                    let flags = self.run_read(&mut ReadPriority::Admitted, read_votes).await?;
                    (Step::Checked { choice, first_index }, Content::LateVotes(flags))
                }
                Step::Checked { mut choice, first_index } => {
                    for (branch_index, index) in choice.unproven_indexes.iter().zip(first_index..) {
                        if contents
                            .values()
                            .all(|content| matches!(content, Content::LateVotes(flags) if !flags[index]))
                        {
                            choice.visibilities[*branch_index] = Visibility::FollowsDecision;
                        }
                    }
                    return self.build_snapshot(choice, parameters).await;
                }
            };
            Ok((Stage::Incomplete(parameters, step), Some(content)))
        };
        run_action.await.inspect_err(|_| self.snapshots.release_snapshot(snapshot_id))
    }

    async fn build_snapshot(
        self: &Arc<Self>,
        choice: Choice,
        parameters: Parameters,
    ) -> Result<(Stage, Option<Content>), RequestError> {
        let build = move |_: &Self| {
            let snapshot = Snapshot::new(choice.cut, choice.visibilities);
            parameters.exact_range.iter().try_for_each(|range| snapshot.check_exact(range)).map(|()| snapshot)
        };
        Ok((Stage::Ready(Arc::new(self.run_blocking(build).await??)), None))
    }

    /// Takes the cut before its first await, and ends `hold` right after it.
    async fn take_cut(self: &Arc<Self>, hold: Option<BudgetedHold>) -> Result<Arc<Cut>, RequestError> {
        let pending_cut = PendingCut::start(self.get_store_view());
        let hold_result = hold.map_or(Ok(()), BudgetedHold::release_requests);
        let cut = self.run_blocking(move |node| pending_cut.finish(&node.state.index)).await?;
        hold_result.map(|()| Arc::new(cut))
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, RequestError> {
        let node = self.clone();
        self.environment.run_blocking(move || job(&node)).await.ok_or_else(|| self.lifetime.refuse_stopped())
    }

    async fn answer_questions(
        self: &Arc<Self>,
        cut: Arc<Cut>,
        contents: Contents,
    ) -> Result<(Step, Content), RequestError> {
        let store_count = contents.len();
        let (mut all_questions, mut first_question_index) = (Vec::new(), 0);
        for (store_id, content) in contents {
            if store_id == self.log.get_store_id().0 {
                first_question_index = all_questions.len();
            }
            if let Content::Questions(questions) = content {
                all_questions.extend(questions);
            }
        }
        let (shared_cut, unix_time_ms) = (cut.clone(), self.environment.scheduler.get_unix_time_ms());
        let read_evidence = move |node: &Self, mode| match mode {
            ReadMode::CachedOnly if !all_questions.is_empty() => Err(ReadFailure::WouldBlock),
            _ => collect_evidence(
                node.get_store_view(),
                &shared_cut,
                &all_questions,
                first_question_index,
                unix_time_ms,
            )
            .and_then(|(evidence, reused_ids)| {
                let owner_bytes = node.encode_report(&shared_cut, &all_questions, &evidence, store_count)?;
                Ok((Content::Evidence(evidence, owner_bytes), reused_ids))
            })
            .map_err(ReadFailure::Store),
        };
        let (content, reused_ids) = self.run_read(&mut ReadPriority::Admitted, read_evidence).await?;
        Ok((Step::Answered { cut, first_question_index, reused_ids }, content))
    }
}

fn choose_visibilities(
    cut: Arc<Cut>,
    (store_count, start_sequence): (usize, u64),
    first_question_index: usize,
    reused_ids: &BTreeSet<BranchId>,
    contents: &Contents,
    permissions: Option<&Permissions>,
) -> Choice {
    let question_indexes = first_question_index..first_question_index + cut.branches.len();
    let mut proofs = vec![CommitProof::Missing; cut.branches.len()];
    for content in contents.values() {
        let (Content::Evidence(evidence, owner_bytes), Some(permissions)) = (content, permissions) else {
            continue;
        };
        let store_proofs = list_commit_proofs(permissions, &cut, question_indexes.clone(), owner_bytes);
        for (proof, store_proof, evidence) in
            izip!(&mut proofs, store_proofs, &evidence[question_indexes.clone()])
        {
            if *evidence == Evidence::Committed {
                *proof = store_proof.max(*proof);
            }
        }
    }
    // Any other caller may have altered a message, in order to read an undecided write.
    let trusts_messages = store_count == 1 || permissions.is_some_and(Permissions::decides_all);
    let mut unproven_indexes = Vec::new();
    let visibilities = cut.branches.iter().zip(first_question_index..).map(|(branch, question_index)| {
        let reports = contents.values().filter_map(|content| match content {
            Content::Evidence(evidence, _) => Some(evidence[question_index]),
            _ => None,
        });
        let evidence = reports.fold(Evidence::Inconclusive, Evidence::max);
        let is_reused = reused_ids.contains(&branch.vote.id);
        match choose_visibility(branch, is_reused, evidence, cut.segments.get_manifest(), start_sequence) {
            Visibility::Shown if permissions.is_some() => match proofs[question_index - first_question_index]
            {
                CommitProof::SameOwner if trusts_messages => Visibility::Shown,
                // Without a list of participants, a sibling may still vote after the cuts.
                CommitProof::Missing
                    if list_one_sync_voters(
                        branch.vote.id.get_format_id(),
                        &branch.vote.coordinator_context,
                    )
                    .is_empty() =>
                {
                    unproven_indexes.push(question_index - first_question_index);
                    Visibility::Refused
                }
                _ => Visibility::FollowsDecision,
            },
            visibility => visibility,
        }
    });
    let visibilities = visibilities.collect_vec();
    Choice { cut, visibilities, unproven_indexes }
}
