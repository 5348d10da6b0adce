//! Translates the operations that took effect into accesses to single keys.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, HashSet},
    fmt,
    ops::Bound,
};

use xalog_proto::{
    Completion, ErrorCode, FieldAdd, Increment, Operation, OperationResult, Request, Response, Scan,
    operation::Kind,
};

use super::{
    Report, ViolationKind,
    branches::{Branch, Branches, State, Step},
    fields::{FIELD_COUNT, split_access},
};
use crate::history::{Exchange, History, NEVER, Time, display::format_value};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<'h> {
    pub node: u32,
    pub bytes: &'h [u8],
    /// Set in the accesses to a row with fields.
    pub field_index: Option<u32>,
}

impl<'h> Key<'h> {
    pub fn new(node: u32, bytes: &'h [u8]) -> Self {
        Self { node, bytes, field_index: None }
    }
}

/// `None` is an absent key.
pub type Value<'h> = Option<Cow<'h, [u8]>>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Owner {
    /// An index into [`Branches::all`].
    Branch(usize),
    /// A `Read`, which is a transaction of its own, identified by its `sent_at`.
    Read(Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Waits only for the writers that hold the key when it arrives, and is never held.
    ReadCommitted,
    Shared,
    Escrow,
    Exclusive,
}

/// The lock was acquired between `sent_at` and `received_at`, and not released before `held_until`.
#[derive(Clone)]
pub struct Access<'h> {
    pub owner: Owner,
    pub sent_at: Time,
    pub received_at: Time,
    pub held_until: Time,
    pub mode: LockMode,
    /// The access belongs to a `Read`, or to the steps that were prepared or committed.
    pub is_completed: bool,
    /// What it found, unless that was the branch's own write.
    pub read: Option<Value<'h>>,
    /// `CONDITION_FAILED`. For a `Check`, the key held anything but `read`.
    pub has_failed: bool,
    pub written: Option<Value<'h>>,
    /// Of an `Add` whose response was lost.
    pub unanswered_delta: Option<i64>,
    /// An `Increment`, an add to a field, or what a `Put` changes in a field.
    pub increment: Option<FieldAdd>,
    /// The sum of the branch's earlier increments of the key.
    pub own_delta: i128,
}

type Accesses<'h> = BTreeMap<Key<'h>, Vec<Access<'h>>>;

struct Collector<'h, 'r> {
    accesses: Accesses<'h>,
    own_writes: HashMap<&'h [u8], Value<'h>>,
    own_deltas: HashMap<Key<'h>, i128>,
    field_rows: &'r HashSet<Key<'h>>,
    report: &'r mut Report,
}

pub fn collect_accesses<'h>(
    history: &'h History,
    branches: &Branches<'h>,
    field_rows: &HashSet<Key<'h>>,
    report: &mut Report,
) -> Accesses<'h> {
    let mut collector = Collector {
        accesses: list_keys(history),
        own_writes: HashMap::new(),
        own_deltas: HashMap::new(),
        field_rows,
        report,
    };
    for (row, index) in field_rows.iter().flat_map(|row| (0..FIELD_COUNT).map(move |index| (row, index))) {
        collector.accesses.insert(Key { field_index: Some(index), ..*row }, Vec::new());
    }
    for (index, branch) in branches.all.iter().enumerate() {
        collector.add_branch(Owner::Branch(index), branch);
    }
    for exchange in &history.exchanges {
        if let (Request::Read(request), Some(Response::Read(response))) =
            (&exchange.request, &exchange.response)
        {
            let template = Access::new(Owner::Read(exchange.sent_at), exchange.sent_at, exchange.received_at);
            collector.clear_own_changes();
            collector.add_operations(exchange.node, &request.operations, &response.results, &template);
        }
    }
    collector.accesses.retain(|key, _| !field_rows.contains(key));
    collector.accesses
}

/// The keys that an `Update` or a ranged `Get` names.
pub fn list_field_rows(history: &History) -> HashSet<Key<'_>> {
    let mut rows = HashSet::new();
    for exchange in &history.exchanges {
        let operations = exchange.request.get_operations().iter().filter(|operation| operation.has_fields());
        let keys = operations.filter_map(|operation| operation.kind.as_ref()?.get_key());
        rows.extend(keys.map(|bytes| Key::new(exchange.node, bytes)));
    }
    rows
}

fn convert_increment(&Increment { delta, minimum, maximum, .. }: &Increment) -> FieldAdd {
    FieldAdd { offset: 0, delta, minimum, maximum }
}

/// Every key that was named or returned. A scan accesses those in its range, present or not.
fn list_keys(history: &History) -> Accesses<'_> {
    let mut accesses = Accesses::new();
    for Exchange { node, request, response, .. } in &history.exchanges {
        let results = match response {
            Some(Response::Execute(response)) => &response.results[..],
            Some(Response::Read(response)) => &response.results,
            _ => &[],
        };
        let named =
            request.get_operations().iter().filter_map(|operation| operation.kind.as_ref()?.get_key());
        let returned = results.iter().flat_map(|result| &result.rows).map(|row| &row.key[..]);
        for bytes in named.chain(returned) {
            accesses.entry(Key::new(*node, bytes)).or_default();
        }
    }
    accesses
}

impl<'h> Collector<'h, '_> {
    fn clear_own_changes(&mut self) {
        self.own_writes.clear();
        self.own_deltas.clear();
    }

    fn add_branch(&mut self, owner: Owner, branch: &Branch<'h>) {
        let held_until = match branch.completed_steps.last() {
            _ if branch.prepared_at != NEVER => branch.get_in_doubt_end(),
            Some(step) if step.request.completion() == Completion::Commit => step.sent_at,
            _ if branch.outcome == Some(State::ReadOnly) => branch.prepare_requested_at,
            _ => branch.prepare_requested_at.min(branch.commit_requested_at),
        };
        self.add_steps(owner, branch.node, &branch.completed_steps, held_until, true);

        // The other attempts ended in a rollback or a crash, at some time after their last step.
        let steps: Vec<Step> = branch.list_answered_steps().collect();
        for step in &steps {
            let token = step.get_issued_token();
            let has_successor =
                steps.iter().any(|next| !token.is_empty() && next.request.branch_token == token);
            let is_completed =
                branch.completed_steps.iter().any(|completed| completed.sent_at == step.sent_at);
            if !has_successor && !is_completed {
                let mut attempt = branch.trace_steps(&step.request.branch_token).unwrap_or_default();
                attempt.push(*step);
                self.add_steps(owner, branch.node, &attempt, step.sent_at, false);
            }
        }
        branch.exchanges.iter().for_each(|exchange| self.add_failed_condition(owner, exchange));
    }

    fn add_steps(
        &mut self,
        owner: Owner,
        node: u32,
        steps: &[Step<'h>],
        held_until: Time,
        is_completed: bool,
    ) {
        self.clear_own_changes();
        for step in steps {
            let template = Access {
                held_until: held_until.max(step.sent_at),
                is_completed,
                ..Access::new(owner, step.sent_at, step.received_at)
            };
            let results = step.response.map_or(&[][..], |response| &response.results);
            self.add_operations(node, &step.request.operations, results, &template);
        }
    }

    /// Only a branch's first operation on a key is certain not to have seen the branch's own write.
    fn add_failed_condition(&mut self, owner: Owner, exchange: &'h Exchange) {
        if let (Request::Execute(request), Some(Response::Error(error))) =
            (&exchange.request, &exchange.response)
            && let (ErrorCode::ConditionFailed, Some(index)) = (error.code(), error.operation_index)
            && request.branch_token.is_empty()
            && let Some((earlier, [Operation { kind: Some(kind) }, ..])) =
                request.operations.split_at_checked(index as usize)
            && let Some(bytes) = kind.get_key()
            && earlier.iter().all(|operation| operation.kind.as_ref().and_then(Kind::get_key) != Some(bytes))
        {
            let mut access = Access {
                mode: get_lock_mode(kind),
                is_completed: false,
                has_failed: true,
                ..Access::new(owner, exchange.sent_at, exchange.received_at)
            };
            let key = Key::new(exchange.node, bytes);
            self.clear_own_changes();
            if self.field_rows.contains(&key) {
                let field_index = error.failed_condition.as_ref().and_then(|condition| condition.field_index);
                return self.add_failed_field(key, kind, field_index, access);
            }
            match kind {
                Kind::Check(check) => access.read = Some(check.expected_value.as_deref().map(Cow::from)),
                Kind::Increment(increment) => access.increment = Some(convert_increment(increment)),
                _ => return,
            }
            self.add_access(key, access);
        }
    }

    /// `failed_index` is the index in the operation's fields.
    fn add_failed_field(
        &mut self,
        row: Key<'h>,
        kind: &'h Kind,
        failed_index: Option<u32>,
        template: Access<'h>,
    ) {
        let accesses = split_access(kind, None, &template);
        match (kind, failed_index.and_then(|index| accesses.split_at_checked(index as usize))) {
            // Any one of the fields may have differed.
            (Kind::Check(_), _) => {}
            (Kind::Update(_), Some((earlier, [(index, access), ..]))) => {
                if earlier.iter().all(|(earlier_index, _)| earlier_index != index) {
                    self.add_access(Key { field_index: Some(*index), ..row }, access.clone());
                }
            }
            _ => {
                let message = format!("CONDITION_FAILED reports {row} as absent or short");
                self.report.add_violation(ViolationKind::UnexpectedResponse, [template.received_at], message);
            }
        }
    }

    /// `results` is empty if the response was lost.
    fn add_operations(
        &mut self,
        node: u32,
        operations: &'h [Operation],
        results: &'h [OperationResult],
        template: &Access<'h>,
    ) {
        for (index, operation) in operations.iter().enumerate() {
            let (Some(kind), result) = (&operation.kind, results.get(index)) else { continue };
            let mut access = Access { mode: get_lock_mode(kind), ..template.clone() };
            if access.mode == LockMode::ReadCommitted {
                access.held_until = access.sent_at;
                self.report.add_count("reads without a lock", 1);
            }
            match kind {
                Kind::Get(_) => access.read = result.map(|result| result.value.as_deref().map(Cow::from)),
                Kind::Put(put) => access.written = Some(Some(Cow::from(&put.value))),
                Kind::Delete(_) => access.written = Some(None),
                Kind::Check(check) => access.read = Some(check.expected_value.as_deref().map(Cow::from)),
                Kind::Add(add) => {
                    access.unanswered_delta = result.is_none().then_some(add.delta);
                    let sum = result.and_then(|result| result.value.as_deref()?.try_into().ok());
                    if let Some(sum) = sum.map(i64::from_be_bytes) {
                        let encode_counter =
                            |count: i64| (count != 0).then(|| count.to_be_bytes().to_vec().into());
                        access.read = Some(encode_counter(sum.wrapping_sub(add.delta)));
                        access.written = Some(encode_counter(sum));
                    }
                }
                Kind::Increment(increment) => access.increment = Some(convert_increment(increment)),
                Kind::Update(_) => {}
                Kind::DeleteRange(_) | Kind::EstimateRange(_) => {
                    unimplemented!("the checker has no model of range deletes and estimates")
                }
                Kind::Scan(scan) => {
                    result.into_iter().for_each(|result| self.add_scan(node, kind, scan, result, &access))
                }
            }
            if let Some(bytes) = kind.get_key() {
                self.add_row_access(Key::new(node, bytes), kind, operations[..index].last(), access);
            }
        }
    }

    fn add_scan(
        &mut self,
        node: u32,
        kind: &'h Kind,
        scan: &'h Scan,
        result: &'h OperationResult,
        template: &Access<'h>,
    ) {
        let requested_start = Key::new(node, &scan.start_key);
        let requested_end = match &scan.end_key[..] {
            [] => Key::new(node + 1, &[]),
            bytes => Key::new(node, bytes),
        };
        let (start, end) = match result.resume_key.as_deref().map(|bytes| Key::new(node, bytes)) {
            Some(key) if scan.reverse => (key.max(requested_start), requested_end),
            Some(key) => (requested_start, key.min(requested_end)),
            None => (requested_start, requested_end),
        };
        let range = self.accesses.range((Bound::Included(start), Bound::Excluded(end.max(start))));
        let mut keys: Vec<Key> = range.map(|(key, _)| *key).filter(|key| key.field_index.is_none()).collect();
        if scan.reverse {
            keys.reverse();
            self.report.add_count("reverse scans", 1);
        }
        let mut rows = result.rows.iter().peekable();
        for key in keys {
            let value = rows.next_if(|row| row.key == key.bytes).map(|row| Cow::from(&row.value[..]));
            self.add_row_access(key, kind, None, Access { read: Some(value), ..template.clone() });
        }
        self.report.add_count("scans", 1);
        if rows.next().is_some() || (scan.limit != 0 && result.rows.len() > scan.limit as usize) {
            let message = format!("the scan from {start} returned rows out of order, range or limit");
            self.report.add_violation(ViolationKind::UnexpectedResponse, [template.received_at], message);
        }
    }

    fn add_row_access(
        &mut self,
        key: Key<'h>,
        kind: &'h Kind,
        previous: Option<&Operation>,
        access: Access<'h>,
    ) {
        if !self.field_rows.contains(&key) {
            return self.add_access(key, access);
        }
        let count_name = match kind {
            Kind::Update(_) => "field updates",
            Kind::Get(get) if !get.ranges.is_empty() => "ranged reads",
            Kind::Put(_) => "puts of rows with fields",
            _ => "whole reads of rows with fields",
        };
        self.report.add_count(count_name, 1);
        for (index, access) in split_access(kind, previous, &access) {
            self.add_access(Key { field_index: Some(index), ..key }, access);
        }
    }

    fn add_access(&mut self, key: Key<'h>, mut access: Access<'h>) {
        if let Some(expected) = self.own_writes.get(key.bytes)
            && let Some(actual) = access.read.take()
        {
            self.report.add_count("reads of a branch's own write", 1);
            if actual != *expected {
                let (expected, actual) = (format_value(expected.as_deref()), format_value(actual.as_deref()));
                let message = format!("a branch wrote {expected} to {key}, then read {actual}");
                self.report.add_violation(ViolationKind::OwnWriteMissing, [access.received_at], message);
            }
        }
        if let Some(value) = &access.written {
            self.own_writes.insert(key.bytes, value.clone());
        }
        access.own_delta = self.own_deltas.get(&key).copied().unwrap_or(0);
        if let Some(increment) = access.increment {
            self.own_deltas.insert(key, access.own_delta + i128::from(increment.delta));
        }
        self.accesses.entry(key).or_default().push(access);
    }
}

impl Access<'_> {
    fn new(owner: Owner, sent_at: Time, received_at: Time) -> Self {
        Self {
            owner,
            sent_at,
            received_at,
            held_until: sent_at,
            mode: LockMode::Shared,
            is_completed: true,
            read: None,
            has_failed: false,
            written: None,
            unanswered_delta: None,
            increment: None,
            own_delta: 0,
        }
    }
}

impl Owner {
    pub fn format_name(self, branches: &Branches) -> String {
        match self {
            Self::Branch(index) => format!("branch {}", branches.all[index].xid),
            Self::Read(sent_at) => format!("the Read at event {sent_at}"),
        }
    }
}

impl fmt::Display for Key<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(index) = self.field_index {
            write!(formatter, "field {index} of ")?;
        }
        write!(formatter, "key \"{}\" on node {}", self.bytes.escape_ascii(), self.node)
    }
}

pub fn get_lock_mode(kind: &Kind) -> LockMode {
    match kind {
        Kind::Get(get) if get.for_update => LockMode::Exclusive,
        Kind::Get(get) if get.read_committed => LockMode::ReadCommitted,
        Kind::Scan(scan) if scan.read_committed => LockMode::ReadCommitted,
        Kind::EstimateRange(_) => LockMode::ReadCommitted,
        Kind::Put(_) | Kind::Delete(_) | Kind::DeleteRange(_) | Kind::Add(_) => LockMode::Exclusive,
        Kind::Update(update) if !update.has_add() => LockMode::Shared,
        Kind::Increment(_) | Kind::Update(_) => LockMode::Escrow,
        Kind::Get(_) | Kind::Check(_) | Kind::Scan(_) => LockMode::Shared,
    }
}
