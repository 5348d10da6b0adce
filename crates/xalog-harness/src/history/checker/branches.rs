//! Groups the exchanges by branch and derives what is certain about each branch.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, HashMap, HashSet},
    fmt,
    ops::Bound,
};

use xalog_proto::{
    BranchState, Completion, ErrorCode, ExecuteRequest, ExecuteResponse, ReleaseOutcomesRequest, Request,
    Response, RollbackCondition, Xid, operation::Kind,
};

use super::{Report, ViolationKind};
use crate::history::{Exchange, History, NEVER, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The node has no record of the XID.
    Unknown,
    Active,
    Prepared,
    Committed,
    RolledBack,
    ReadOnly,
    Released,
}

/// A branch's phase never decreases, even across a crash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Volatile,
    InDoubt,
    Decided,
    Released,
}

impl State {
    pub fn get_phase(self) -> Phase {
        match self {
            Self::Unknown | Self::Active => Phase::Volatile,
            Self::Prepared => Phase::InDoubt,
            Self::Committed | Self::RolledBack | Self::ReadOnly => Phase::Decided,
            Self::Released => Phase::Released,
        }
    }
}

/// The node reported `state` in its response to `exchange`.
#[derive(Clone, Copy)]
pub struct Observation<'h> {
    pub state: State,
    pub exchange: &'h Exchange,
}

/// An `Execute` that took effect. Only the last one of a completed branch can lack its response.
#[derive(Clone, Copy)]
pub struct Step<'h> {
    pub request: &'h ExecuteRequest,
    pub response: Option<&'h ExecuteResponse>,
    pub sent_at: Time,
    pub received_at: Time,
}

pub struct Branch<'h> {
    pub node: u32,
    pub xid: &'h Xid,
    /// Every request that names the XID, in the order of `sent_at`.
    pub exchanges: Vec<&'h Exchange>,
    /// In the order of `received_at`.
    pub observations: Vec<Observation<'h>>,
    pub prepare_requested_at: Time,
    /// By `Commit`, or by an `Execute` that commits in one phase.
    pub commit_requested_at: Time,
    pub rollback_requested_at: Time,
    pub release_requested_at: Time,
    pub release_acknowledged_at: Time,
    /// The earliest evidence of each.
    pub prepared_at: Time,
    pub decided_at: Time,
    /// `None` if the history does not show one, in which case no write of the branch was read.
    pub outcome: Option<State>,
    /// The steps that were prepared or committed, first to last.
    pub completed_steps: Vec<Step<'h>>,
}

/// A node, a key and a value.
type WriteId<'h> = (u32, &'h [u8], &'h [u8]);

#[derive(Default)]
pub struct Branches<'h> {
    pub all: Vec<Branch<'h>>,
    /// The indexes of the branches of each global transaction.
    pub transactions: BTreeMap<(i32, &'h [u8]), Vec<usize>>,
    indexes: HashMap<(u32, &'h Xid), usize>,
    /// Built only to explain a violation.
    writers: OnceCell<HashMap<WriteId<'h>, usize>>,
}

impl<'h> Branches<'h> {
    pub fn collect(history: &'h History, report: &mut Report) -> Self {
        let mut branches = Self::default();
        for exchange in &history.exchanges {
            if let Some(xid) = exchange.request.get_xid() {
                branches.get_or_insert(exchange.node, xid).add_exchange(exchange);
            }
            if let Some(Response::Recover(page)) = &exchange.response {
                for xid in page.branches.iter().filter_map(|branch| branch.xid.as_ref()) {
                    let observation = Observation { state: State::Prepared, exchange };
                    branches.get_or_insert(exchange.node, xid).observations.push(observation);
                }
            }
        }
        branches.all.iter_mut().for_each(Branch::summarize_observations);
        branches.apply_releases(history);
        branches.infer_commits(history);
        branches.all.iter_mut().for_each(|branch| branch.find_completed_steps(report));
        branches
    }

    pub fn find(&self, node: u32, xid: &Xid) -> Option<&Branch<'h>> {
        self.indexes.get(&(node, xid)).map(|index| &self.all[*index])
    }

    /// The branch that sent a `Put` of `value` to `key`, whether or not it took effect.
    pub fn find_writer(&self, node: u32, key: &[u8], value: &[u8]) -> Option<&Branch<'h>> {
        let writers = self.writers.get_or_init(|| {
            let mut writers = HashMap::new();
            for (index, branch) in self.all.iter().enumerate() {
                for kind in branch.list_operations() {
                    if let Kind::Put(put) = kind {
                        writers.insert((branch.node, &put.key[..], &put.value[..]), index);
                    }
                }
            }
            writers
        });
        writers.get(&(node, key, value)).map(|index| &self.all[*index])
    }

    fn get_or_insert(&mut self, node: u32, xid: &'h Xid) -> &mut Branch<'h> {
        let index = *self.indexes.entry((node, xid)).or_insert_with(|| {
            let transaction_id = (xid.format_id, &xid.global_transaction_id[..]);
            self.transactions.entry(transaction_id).or_default().push(self.all.len());
            self.all.push(Branch::new(node, xid));
            self.all.len() - 1
        });
        &mut self.all[index]
    }

    /// A commit whose response was lost, and whose outcome nobody asked for, took effect if one of
    /// its values was read, or if nothing else can have ended a prepared branch that was then released.
    fn infer_commits(&mut self, history: &'h History) {
        let mut read_values: HashSet<&[u8]> = HashSet::new();
        for exchange in &history.exchanges {
            let results = match &exchange.response {
                Some(Response::Execute(response)) => &response.results,
                Some(Response::Read(response)) => &response.results,
                _ => continue,
            };
            // A branch also reads its own writes, which is no evidence of a commit.
            let reader = exchange.request.get_xid().and_then(|xid| self.find(exchange.node, xid));
            if reader.is_none_or(|reader| !reader.is_indeterminate()) {
                for result in results {
                    let row_values = result.rows.iter().map(|row| &row.value[..]);
                    read_values.extend(result.value.as_deref().into_iter().chain(row_values));
                }
            }
        }
        for branch in self.all.iter_mut().filter(|branch| branch.is_indeterminate()) {
            let is_read =
                |kind: &Kind| matches!(kind, Kind::Put(put) if read_values.contains(&put.value[..]));
            let has_ended = branch.prepared_at != NEVER && branch.release_acknowledged_at != NEVER;
            if has_ended && branch.rollback_requested_at == NEVER {
                (branch.outcome, branch.decided_at) =
                    (Some(State::Committed), branch.release_acknowledged_at);
            } else if branch.list_operations().any(is_read) {
                branch.outcome = Some(State::Committed);
            }
        }
    }

    fn apply_releases(&mut self, history: &'h History) {
        let mut releases: Vec<(&Exchange, &ReleaseOutcomesRequest)> = Vec::new();
        for exchange in &history.exchanges {
            if let Request::ReleaseOutcomes(range) = &exchange.request {
                releases.push((exchange, range));
            }
        }
        self.visit_first_release(&releases, |branch, release| branch.release_requested_at = release.sent_at);
        releases.retain(|(exchange, _)| matches!(exchange.response, Some(Response::ReleaseOutcomes(_))));
        releases.sort_by_key(|(exchange, _)| exchange.received_at);
        self.visit_first_release(&releases, |branch, release| {
            branch.release_acknowledged_at = release.received_at;
        });
    }

    /// Visits each branch with the first of `releases` whose range contains it.
    fn visit_first_release(
        &mut self,
        releases: &[(&'h Exchange, &'h ReleaseOutcomesRequest)],
        visit_branch: impl Fn(&mut Branch<'h>, &Exchange),
    ) {
        let mut remaining: BTreeMap<_, usize> = (self.all.iter().enumerate())
            .map(|(index, Branch { node, xid, .. })| {
                ((*node, xid.format_id, &xid.global_transaction_id[..], index), index)
            })
            .collect();
        for (exchange, range) in releases.iter().filter(|(_, range)| range.start_id < range.end_id) {
            let get_bound = |id: &'h Vec<u8>| (exchange.node, range.format_id, &id[..], 0);
            let bounds =
                (Bound::Included(get_bound(&range.start_id)), Bound::Excluded(get_bound(&range.end_id)));
            for (_, index) in remaining.extract_if(bounds, |_, _| true) {
                visit_branch(&mut self.all[index], exchange);
            }
        }
    }
}

impl<'h> Branch<'h> {
    fn new(node: u32, xid: &'h Xid) -> Self {
        Self {
            node,
            xid,
            exchanges: Vec::new(),
            observations: Vec::new(),
            prepare_requested_at: NEVER,
            commit_requested_at: NEVER,
            rollback_requested_at: NEVER,
            release_requested_at: NEVER,
            release_acknowledged_at: NEVER,
            prepared_at: NEVER,
            decided_at: NEVER,
            outcome: None,
            completed_steps: Vec::new(),
        }
    }

    pub fn is_committed(&self) -> bool {
        self.outcome == Some(State::Committed)
    }

    /// When the first rollback with `condition` was sent.
    pub fn find_first_rollback(&self, condition: RollbackCondition) -> Time {
        self.exchanges
            .iter()
            .find(|exchange| has_condition(exchange, condition))
            .map_or(NEVER, |exchange| exchange.sent_at)
    }

    /// Whether a resolver was told of the branch's vote.
    pub fn is_fenced(&self) -> bool {
        self.observations.iter().any(|seen| {
            seen.state == State::Prepared && has_condition(seen.exchange, RollbackCondition::UnlessVoted)
        })
    }

    fn is_indeterminate(&self) -> bool {
        self.outcome.is_none() && self.commit_requested_at != NEVER
    }

    /// A prepared branch was certainly undecided from `prepared_at` until this time.
    pub fn get_in_doubt_end(&self) -> Time {
        let still_prepared = self.observations.iter().filter(|seen| seen.state == State::Prepared);
        let first_decision = self.commit_requested_at.min(self.rollback_requested_at);
        still_prepared.map(|seen| seen.exchange.sent_at).fold(first_decision, Time::max)
    }

    /// The operations of every `Execute` that was sent, whether or not it took effect.
    pub fn list_operations(&self) -> impl Iterator<Item = &'h Kind> {
        let requests = self.exchanges.iter().filter_map(|exchange| match &exchange.request {
            Request::Execute(request) => Some(request),
            _ => None,
        });
        requests.flat_map(|request| &request.operations).filter_map(|operation| operation.kind.as_ref())
    }

    pub fn list_answered_steps(&self) -> impl Iterator<Item = Step<'h>> {
        self.exchanges.iter().filter_map(|exchange| match (&exchange.request, &exchange.response) {
            (Request::Execute(request), Some(Response::Execute(response))) => Some(Step {
                request,
                response: Some(response),
                sent_at: exchange.sent_at,
                received_at: exchange.received_at,
            }),
            _ => None,
        })
    }

    /// The steps that led to `token`, first to last. `None` if the node never issued it.
    pub fn trace_steps(&self, mut token: &'h [u8]) -> Option<Vec<Step<'h>>> {
        let mut steps: Vec<Step<'h>> = Vec::new();
        while !token.is_empty() {
            let before = steps.last().map_or(NEVER, |step| step.sent_at);
            let step = self
                .list_answered_steps()
                .find(|step| step.received_at < before && step.get_issued_token() == token)?;
            token = &step.request.branch_token;
            steps.push(step);
        }
        steps.reverse();
        Some(steps)
    }

    fn add_exchange(&mut self, exchange: &'h Exchange) {
        self.exchanges.push(exchange);
        if let Some(state) = exchange.response.as_ref().and_then(get_reported_state) {
            self.observations.push(Observation { state, exchange });
        }
        let requested_at = match &exchange.request {
            Request::Execute(request) => match request.completion() {
                Completion::Prepare => &mut self.prepare_requested_at,
                Completion::Commit => &mut self.commit_requested_at,
                Completion::Unspecified => return,
            },
            Request::Prepare(_) => &mut self.prepare_requested_at,
            Request::Commit(_) => &mut self.commit_requested_at,
            Request::Rollback(_) => &mut self.rollback_requested_at,
            _ => return,
        };
        *requested_at = exchange.sent_at.min(*requested_at);
    }

    fn summarize_observations(&mut self) {
        self.observations.sort_by_key(|seen| seen.exchange.received_at);
        let find_first = |phase| self.observations.iter().find(|seen| seen.state.get_phase() == phase);
        self.prepared_at = find_first(Phase::InDoubt).map_or(NEVER, |seen| seen.exchange.received_at);
        if let Some(decision) = find_first(Phase::Decided) {
            (self.outcome, self.decided_at) = (Some(decision.state), decision.exchange.received_at);
        }
        // No conditional rollback may end a fenced branch, whenever it was sent.
        if self.prepared_at != NEVER {
            let owner_requested_at = if self.is_fenced() {
                NEVER
            } else {
                self.find_first_rollback(RollbackCondition::UnlessFenced)
            };
            self.rollback_requested_at =
                self.find_first_rollback(RollbackCondition::Unspecified).min(owner_requested_at);
        }
    }

    fn find_completed_steps(&mut self, report: &mut Report) {
        let has_finished = matches!(self.outcome, Some(State::Committed | State::ReadOnly));
        if self.prepared_at == NEVER && !has_finished {
            return;
        }
        // The successful copy of the completing request if there is one, otherwise the first copy.
        let mut completions: Vec<&Exchange> = self.exchanges.clone();
        completions.retain(|exchange| match &exchange.request {
            Request::Execute(request) => request.completion() != Completion::Unspecified,
            request => matches!(request, Request::Prepare(_)),
        });
        completions.sort_by_key(|exchange| !matches!(exchange.response, Some(Response::Execute(_))));
        let steps = completions.first().and_then(|exchange| match (&exchange.request, &exchange.response) {
            (Request::Prepare(request), _) => self.trace_steps(&request.branch_token),
            (Request::Execute(request), response) => {
                let (response, received_at) = match response {
                    Some(Response::Execute(response)) => (Some(response), exchange.received_at),
                    _ => (None, self.prepared_at.min(self.decided_at)),
                };
                let mut steps = self.trace_steps(&request.branch_token)?;
                steps.push(Step { request, response, sent_at: exchange.sent_at, received_at });
                Some(steps)
            }
            _ => None,
        });
        match steps {
            Some(steps) => self.completed_steps = steps,
            None => {
                let message =
                    format!("{self} was prepared or finished without a request that has a valid token");
                report.add_violation(
                    ViolationKind::UnrequestedDecision,
                    [self.prepared_at, self.decided_at],
                    message,
                );
            }
        }
    }
}

impl<'h> Step<'h> {
    pub fn get_issued_token(&self) -> &'h [u8] {
        self.response.map_or(&[], |response| &response.branch_token)
    }
}

impl fmt::Display for Branch<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "branch {} on node {}", self.xid, self.node)
    }
}

pub fn has_condition(exchange: &Exchange, condition: RollbackCondition) -> bool {
    matches!(&exchange.request, Request::Rollback(request) if request.condition() == condition)
}

fn get_reported_state(response: &Response) -> Option<State> {
    let state = match response {
        Response::Execute(response) => response.state(),
        Response::Prepare(response) => response.state(),
        Response::Commit(response) => response.state(),
        Response::Rollback(response) => response.state(),
        Response::GetBranch(response) => response.state(),
        Response::Error(error) => match error.code() {
            ErrorCode::OutcomeReleased => return Some(State::Released),
            ErrorCode::UnknownXid => return Some(State::Unknown),
            _ if error.state() == BranchState::Unspecified => return None,
            _ => error.state(),
        },
        _ => return None,
    };
    Some(match state {
        BranchState::Unspecified | BranchState::Renamed => State::Unknown,
        BranchState::Active => State::Active,
        BranchState::Prepared => State::Prepared,
        BranchState::Committed => State::Committed,
        BranchState::RolledBack => State::RolledBack,
        BranchState::ReadOnly => State::ReadOnly,
    })
}
