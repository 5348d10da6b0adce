//! The reference model: `xalog.proto` and the five promises, with no knowledge of the engine.
//!
//! It checks each reply when the engine produces it. A request that changes state does so in the
//! poll that completes it; a reply that only reports state may report it as of any step since the
//! request began. Each reply reveals facts, which must survive every crash once the reply is
//! acknowledged, that is, once its `durable_at` is durable.

mod branch;
mod branch_replies;
mod counters;
mod locks;
mod range_delete;
mod recovery;
mod rows;
mod snapshots;
mod store_replies;

use std::{
    collections::{BTreeMap, HashMap},
    rc::Rc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::time::Instant;
use xalog_proto::{BranchState, ErrorCode, HistoryPoint, Operation, OperationResult, Request, Response, Xid};

use self::{
    branch::Branch,
    locks::{Lock, has_common_counter, has_conflict, list_upgrades},
    rows::Rows,
};
pub use self::{branch::Phase, counters::CounterId, rows::SCAN_RESPONSE_BYTES, snapshots::SnapshotModel};

/// How long after its timeout an active branch may still hold locks.
const TIMEOUT_TOLERANCE: Duration = Duration::from_secs(3);
/// Without a fault, only a new branch with less time than this may be refused admission. It holds nothing.
const MAX_ADMISSION_WAIT_MS: u32 = 2000;
const DEFAULT_BRANCH_TIMEOUT_MS: u32 = 60_000;

/// Logical time: the number of phase changes so far.
type Step = u64;
pub type CallId = u64;

/// That a branch reached the phase at `history_index`.
#[derive(Clone, Copy, Debug)]
struct Fact {
    branch_index: usize,
    history_index: usize,
}

/// A request that has no reply yet.
#[derive(Clone)]
struct Call {
    request: Request,
    branch_index: Option<usize>,
    start_step: Step,
    /// One for each operation, followed by the upgrades that they may need.
    locks: Vec<Lock>,
    /// Another branch or request may have held or awaited a conflicting lock during the call.
    is_contended: bool,
    /// Another request may have changed a reservation on one of its counters during the call.
    has_concurrent_increment: bool,
    /// The branches that held a conflicting lock at the start, with the index of the operation.
    blockers: Vec<(usize, usize)>,
    /// Another request with the same branch token overlapped the call.
    has_duplicate: bool,
}

impl Call {
    fn get_token(&self) -> Option<&[u8]> {
        match &self.request {
            Request::Execute(execute) => Some(&execute.branch_token),
            Request::Prepare(prepare) => {
                Some(prepare.branch_token.as_slice()).filter(|token| !token.is_empty())
            }
            _ => None,
        }
    }

    /// Returns the branch timeout of a request that starts a branch.
    fn get_branch_timeout(&self) -> Option<Duration> {
        let Request::Execute(execute) = &self.request else { return None };
        let timeout_ms = execute.branch_timeout_ms.unwrap_or(DEFAULT_BRANCH_TIMEOUT_MS);
        execute.branch_token.is_empty().then(|| Duration::from_millis(timeout_ms.into()))
    }
}

fn get_operations(request: &Request) -> &[Operation] {
    match request {
        Request::Execute(request) => &request.operations,
        Request::Read(request) => &request.operations,
        _ => &[],
    }
}

#[derive(Clone)]
pub struct Model {
    branches: Vec<Branch>,
    branch_indexes: Rc<HashMap<Xid, usize>>,
    rows: Rows,
    step: Step,
    calls: BTreeMap<CallId, Call>,
    next_call_id: CallId,
    /// What the reply that is being checked reveals.
    revealed_facts: Vec<Fact>,
    /// With the `durable_at` of the reply that revealed them.
    unacknowledged_facts: Vec<(u64, Fact)>,
    history_point: Option<HistoryPoint>,
    /// Errors that the injected faults and the configured limits justify.
    pub tolerated_codes: Vec<ErrorCode>,
    /// Accepts the `OVERLOADED` of a request that needs a damaged table, and no other.
    pub tolerates_table_repair: bool,
    /// Otherwise a damaged table is a violation: its repair would hide a missing sync or an early deletion.
    pub may_have_damaged_tables: bool,
}

impl Model {
    /// An empty store. Requests may name only `xids`, which are identified by their index.
    pub fn new(xids: Vec<Xid>) -> Self {
        Self {
            branch_indexes: Rc::new(xids.iter().cloned().zip(0..).collect()),
            branches: xids.into_iter().map(Branch::new).collect(),
            rows: Rows::default(),
            step: 0,
            calls: BTreeMap::new(),
            next_call_id: 0,
            revealed_facts: Vec::new(),
            unacknowledged_facts: Vec::new(),
            history_point: None,
            tolerated_codes: Vec::new(),
            tolerates_table_repair: false,
            may_have_damaged_tables: false,
        }
    }

    pub fn get_xid(&self, branch_index: usize) -> Xid {
        self.branches[branch_index].xid.clone()
    }

    pub fn get_token(&self, branch_index: usize) -> Vec<u8> {
        self.branches[branch_index].work.token.clone()
    }

    pub fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get_latest_value(key).map(|value| value.to_vec())
    }

    pub fn get_history_point(&self) -> Option<HistoryPoint> {
        self.history_point.clone()
    }

    /// Returns the indexes of the XIDs that requests have named or released, filtered by phase.
    pub fn list_branches(&self, is_selected: impl Fn(Phase) -> bool) -> Vec<usize> {
        let branches = self.branches.iter().enumerate();
        branches
            .filter(|(_, branch)| branch.is_used && is_selected(branch.get_phase()))
            .map(|entry| entry.0)
            .collect()
    }

    fn find_branch(&self, xid: Option<&Xid>) -> Result<usize> {
        xid.and_then(|xid| self.branch_indexes.get(xid).copied())
            .with_context(|| format!("{xid:?} was never sent"))
    }

    pub fn start_call(&mut self, request: &Request) -> CallId {
        let mut call = Call {
            request: request.clone(),
            branch_index: request.get_xid().map(|xid| self.branch_indexes[xid]),
            start_step: self.step,
            locks: get_operations(request)
                .iter()
                .map(|operation| Lock::from_operation(operation, None))
                .collect(),
            is_contended: false,
            has_concurrent_increment: false,
            blockers: Vec::new(),
            has_duplicate: false,
        };
        if let Some(index) = call.branch_index {
            call.locks.extend(list_upgrades(&call.locks, &self.branches[index].work.locks));
        }
        for other in self.calls.values_mut() {
            if other.branch_index != call.branch_index {
                other.is_contended |= has_conflict(&other.locks, &call.locks);
                call.is_contended |= has_conflict(&call.locks, &other.locks);
                if has_common_counter(&call.locks, &other.locks) {
                    (other.has_concurrent_increment, call.has_concurrent_increment) = (true, true);
                }
            } else if other.get_token() == call.get_token() {
                (other.has_duplicate, call.has_duplicate) = (true, true);
            }
        }
        if !call.locks.is_empty() {
            self.find_lock_holders(&mut call);
            call.is_contended |= self.may_wait_for_reservation(&call);
        }
        if let Some(branch) = call.branch_index.map(|index| &mut self.branches[index]) {
            branch.is_used = true;
            if let Some(timeout) = call.get_branch_timeout().filter(|_| branch.get_phase() == Phase::Unknown)
            {
                let deadline = Instant::now() + timeout;
                branch.work.earliest_timeout =
                    branch.work.earliest_timeout.into_iter().chain([deadline]).min();
            }
        }
        self.next_call_id += 1;
        self.calls.insert(self.next_call_id, call);
        self.next_call_id
    }

    fn find_lock_holders(&self, call: &mut Call) {
        let now = Instant::now();
        for (index, branch) in self.branches.iter().enumerate().filter(|(_, branch)| branch.is_used) {
            let (phase, work) = (branch.get_phase(), &branch.work);
            if Some(index) == call.branch_index || !(phase.holds_locks() || phase == Phase::Unknown) {
                continue;
            }
            let blocker_count = call.blockers.len();
            let blocked_operations =
                call.locks.chunks(1).enumerate().filter(|(_, lock)| has_conflict(lock, &work.locks));
            call.blockers.extend(blocked_operations.map(|(operation_index, _)| (index, operation_index)));
            let may_conflict = call.blockers.len() > blocker_count
                || work.abandoned_locks.as_ref().is_some_and(|locks| {
                    has_conflict(&call.locks, locks) || has_common_counter(&call.locks, locks)
                });
            let has_timed_out =
                phase != Phase::Prepared && work.latest_timeout.is_some_and(|deadline| now > deadline);
            call.is_contended |= may_conflict && !has_timed_out;
        }
    }

    /// Records that the request's future was dropped.
    pub fn abandon_call(&mut self, call_id: CallId) {
        let call = self.calls[&call_id].clone();
        self.bound_timeout(&call);
        self.record_indefinite_outcome(&call);
        self.calls.remove(&call_id);
    }

    fn bound_timeout(&mut self, call: &Call) {
        if let Some((index, timeout)) = call.branch_index.zip(call.get_branch_timeout())
            && self.branches[index].get_phase() == Phase::Unknown
        {
            let work = &mut self.branches[index].work;
            work.latest_timeout = work.latest_timeout.max(Some(Instant::now() + timeout + TIMEOUT_TOLERANCE));
        }
    }

    fn record_indefinite_outcome(&mut self, call: &Call) {
        if let Some((index, token)) = call.branch_index.zip(call.get_token())
            && self.branches[index].accepts_token(token)
        {
            self.branches[index]
                .work
                .abandoned_locks
                .get_or_insert_default()
                .extend(call.locks.iter().cloned());
        }
    }

    /// Fails unless a correct node could have given `response`. For Recover, it holds all pages.
    pub fn finish_call(&mut self, call_id: CallId, response: &Response, durable_at: u64) -> Result<()> {
        let call = self.calls.remove(&call_id).expect("each call finishes once");
        self.bound_timeout(&call);
        let durable_at = self.cover_earlier_grants(&call, response, durable_at);
        let result = self.check_reply(&call, response).with_context(|| {
            let history = call.branch_index.map(|index| &self.branches[index].history);
            format!(
                "wrong reply\n  request: {}\n  response: {}\n  branch history: {history:?}\n  steps: {}..={}",
                abbreviate(&call.request),
                abbreviate(response),
                call.start_step,
                self.step
            )
        });
        self.unacknowledged_facts.extend(self.revealed_facts.drain(..).map(|fact| (durable_at, fact)));
        result
    }

    /// A reply need not wait again for what the grants of its branch revealed: the request had their token.
    fn cover_earlier_grants(&mut self, call: &Call, response: &Response, durable_at: u64) -> u64 {
        let (Some(index), Response::Execute(_)) = (call.branch_index, response) else { return durable_at };
        let work = &mut self.branches[index].work;
        work.token_durable_at = work.token_durable_at.max(durable_at);
        if work.changes.increments.is_empty() { durable_at } else { work.token_durable_at }
    }

    fn check_reply(&mut self, call: &Call, response: &Response) -> Result<()> {
        if let Response::Error(error) = response {
            use ErrorCode::{DataCorrupted, LockConflict, Overloaded, StorageFull, Unavailable};
            let has_holder =
                error.holder.as_ref().is_some_and(|holder| holder.is_read != error.blocking_xid.is_some());
            ensure!(error.code() != LockConflict || has_holder, "the conflict names no holder");
            let is_retryable = matches!(error.code(), LockConflict | Overloaded | StorageFull | Unavailable);
            ensure!(error.retryable || !is_retryable, "retryable must be set");
            if matches!(error.code(), Overloaded | StorageFull | DataCorrupted | Unavailable) {
                return self.check_refusal(call, error);
            }
        }
        match call.branch_index {
            Some(index) => self.check_branch_reply(call, index, response),
            None => self.check_store_reply(call, response),
        }
    }

    fn check_refusal(&mut self, call: &Call, error: &xalog_proto::Error) -> Result<()> {
        let is_table_repair = error.code() == ErrorCode::Overloaded
            && error.message.starts_with("an index table is being repaired");
        let is_tolerated =
            self.tolerated_codes.contains(&error.code()) || (is_table_repair && self.tolerates_table_repair);
        if let Request::Execute(request) = &call.request
            && request.branch_token.is_empty()
            && request.remaining_time_ms.is_some_and(|time_ms| time_ms < MAX_ADMISSION_WAIT_MS)
            && (error.code(), error.state()) == (ErrorCode::Overloaded, BranchState::Unspecified)
            && !is_tolerated
        {
            return Ok(());
        }
        ensure!(is_tolerated, "no fault or limit justifies the error");
        self.record_indefinite_outcome(call);
        let Some(index) = call.branch_index else { return Ok(()) };
        if matches!(call.request, Request::Commit(_) | Request::Rollback(_))
            && matches!(error.code(), ErrorCode::Overloaded | ErrorCode::StorageFull)
        {
            let mut phases = self.branches[index].list_phases_since(call.start_step);
            ensure!(
                phases.any(|(_, phase)| phase != Phase::Prepared),
                "a limit refused a prepared branch's decision"
            );
        }
        match Phase::from_state(error.state(), error.heuristic) {
            Phase::Unknown => Ok(()),
            phase => self.observe_phase(call, index, phase),
        }
    }

    /// Acknowledges every reply whose `durable_at` is at most `durable_sequence`.
    pub fn acknowledge_replies(&mut self, durable_sequence: u64) {
        for (_, fact) in self.unacknowledged_facts.extract_if(.., |entry| entry.0 <= durable_sequence) {
            let branch = &mut self.branches[fact.branch_index];
            branch.acknowledged_index = branch.acknowledged_index.max(fact.history_index);
        }
    }

    fn enter_phase(&mut self, branch_index: usize, phase: Phase) -> Fact {
        self.step += 1;
        let branch = &mut self.branches[branch_index];
        branch.is_used = true;
        branch.history.push((self.step, phase));
        Fact { branch_index, history_index: branch.history.len() - 1 }
    }

    /// Whether the node may have rolled the branch back without a Rollback request.
    fn may_be_aborted(&self, branch_index: usize) -> bool {
        let branch = &self.branches[branch_index];
        let is_executing = |call: &Call| {
            call.branch_index == Some(branch_index)
                && call.get_token().is_some_and(|token| branch.accepts_token(token))
        };
        matches!(branch.get_phase(), Phase::Unknown | Phase::Active)
            && (branch.work.abandoned_locks.is_some()
                || branch.work.earliest_timeout.is_some_and(|deadline| Instant::now() >= deadline)
                || self.calls.values().any(is_executing))
    }

    /// Fails unless the branch may have been in `phase` during the call, and reveals that.
    fn observe_phase(&mut self, call: &Call, branch_index: usize, phase: Phase) -> Result<()> {
        let branch = &self.branches[branch_index];
        let find_phase =
            |expected| branch.list_phases_since(call.start_step).find(|(_, phase)| *phase == expected);
        if let Some((history_index, _)) = find_phase(phase) {
            self.revealed_facts.push(Fact { branch_index, history_index });
        } else if phase == Phase::ROLLED_BACK && self.may_be_aborted(branch_index) {
            let fact = self.enter_phase(branch_index, phase);
            self.revealed_facts.push(fact);
        } else {
            // A branch is active from some point within its first Execute.
            let may_have_started =
                find_phase(Phase::Unknown).is_some() && branch.work.earliest_timeout.is_some();
            ensure!(
                phase == Phase::Active && may_have_started,
                "{} is not {phase:?}: {:?}",
                branch.xid,
                branch.history
            );
        }
        Ok(())
    }

    /// Obtaining `locks` reveals the decision of each branch that held a conflicting one while it was
    /// prepared, at or before `step`, unless an earlier reply to the branch `owner_index` revealed it.
    fn reveal_lock_releases(&mut self, locks: &[Lock], step: Step, owner_index: Option<usize>) {
        let held_locks = owner_index.map_or(&[][..], |index| &self.branches[index].work.locks);
        for (branch_index, branch) in self.branches.iter().enumerate() {
            let is_prepared =
                |(prepare_step, phase): &(Step, Phase)| *phase == Phase::Prepared && *prepare_step <= step;
            if let Some(history_index) = branch.history.iter().position(is_prepared).map(|index| index + 1)
                && (branch.acknowledged_index + 1..branch.history.len()).contains(&history_index)
                && has_conflict(locks, &branch.work.locks)
                && !has_conflict(held_locks, &branch.work.locks)
            {
                self.revealed_facts.push(Fact { branch_index, history_index });
            }
        }
    }

    /// A grant of increments reveals each decision, at or before `step`, of a prepared holder of their counters.
    fn reveal_reservation_releases(&mut self, locks: &[Lock], step: Step, owner_index: usize) {
        for (branch_index, branch) in self.branches.iter().enumerate() {
            let is_decision = |pair: &[(Step, Phase)]| pair[0].1 == Phase::Prepared && pair[1].0 <= step;
            if let Some(history_index) =
                branch.history.windows(2).position(is_decision).map(|index| index + 1)
                && has_common_counter(locks, &branch.work.locks)
                && !has_conflict(&self.branches[owner_index].work.locks, &branch.work.locks)
            {
                self.revealed_facts.push(Fact { branch_index, history_index });
            }
        }
    }

    /// Fails if a branch that blocked an operation at the start of the call must still hold its locks.
    fn check_blockers_released(&mut self, call: &Call, results: &[OperationResult]) -> Result<()> {
        let locks = Lock::from_results(get_operations(&call.request), results);
        for &(blocker_index, operation_index) in
            call.blockers.iter().filter(|blocker| blocker.1 < results.len())
        {
            if results[operation_index].has_undecided_write {
                continue;
            }
            // A limited scan may have ended before the locks that its blocker held at the start.
            let blocker = &self.branches[blocker_index];
            let is_unchanged =
                blocker.list_phases_since(call.start_step).all(|(_, phase)| phase == Phase::Prepared);
            if results[operation_index].resume_key.is_none()
                || (is_unchanged
                    && has_conflict(&locks[operation_index..=operation_index], &blocker.work.locks))
            {
                self.check_locks_released(blocker_index)?;
            }
        }
        Ok(())
    }

    /// Fails if the branch must still hold its locks, which another request has just obtained.
    fn check_locks_released(&mut self, branch_index: usize) -> Result<()> {
        let branch = &self.branches[branch_index];
        if !branch.get_phase().holds_locks() {
            return Ok(());
        }
        if !self.may_be_aborted(branch_index) {
            bail!(
                "{} is {:?} and holds a conflicting lock: {:?}",
                branch.xid,
                branch.get_phase(),
                branch.work.locks
            );
        }
        self.enter_phase(branch_index, Phase::ROLLED_BACK);
        Ok(())
    }
}

/// Formats a message on one line, without most bytes of its long values.
pub fn abbreviate(message: &impl std::fmt::Debug) -> String {
    let text = format!("{message:?}");
    let abbreviate_part = |part: &str| match part.split_once(']') {
        Some((list, rest)) if list.len() > 60 && list.starts_with(|first: char| first.is_ascii_digit()) => {
            format!("{}.. {} bytes]{rest}", &list[..50], list.split(',').count())
        }
        _ => part.to_owned(),
    };
    text.split('[').map(abbreviate_part).collect::<Vec<_>>().join("[")
}
