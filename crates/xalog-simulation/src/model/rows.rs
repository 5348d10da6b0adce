//! Every committed version of every row, and what operations must return on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Context, Result, anyhow, ensure};
use xalog_proto::{
    Add, Error, ErrorCode, Get, KeyValue, Operation, OperationResult, Scan, Update, field_operation,
    operation::Kind,
};

use super::{
    Fact, Step,
    counters::{CounterId, Increment, Increments, has_empty_bounds, list_increments},
    locks::{Field, Lock, LockMode},
};

/// The response size limit with which the simulation runs the engine.
pub const SCAN_RESPONSE_BYTES: usize = 4 << 10;
const MAX_ROW_FRAMING_BYTES: usize = 32;
const MAX_UPDATED_VALUE_LENGTH: usize = 4096;

pub type Value = Option<Rc<[u8]>>;

/// What a branch has buffered. No key is in both maps.
#[derive(Clone, Default)]
pub struct Changes {
    pub writes: BTreeMap<Vec<u8>, Value>,
    pub increments: Increments,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.increments.is_empty()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.writes.keys().chain(self.increments.keys().map(|id| &id.key))
    }

    /// Whether the branch has written one of `fields` of `key`, or any byte if there are none.
    fn has_changed(&self, key: &[u8], fields: &[Field]) -> bool {
        let is_selected = |id: &CounterId| {
            fields.is_empty() || fields.iter().any(|field| field.conflicts_with(&id.to_field()))
        };
        self.writes.contains_key(key) || self.increments.keys().any(|id| id.key == key && is_selected(id))
    }
}

/// The concatenation of `fields`, or the whole value if there are none. The error is the index of a missing field.
fn select_fields(value: &Value, fields: &[Field]) -> Result<Value, usize> {
    let Some(value) = value.as_ref().filter(|_| !fields.is_empty()) else { return Ok(value.clone()) };
    let parts = fields.iter().enumerate().map(|(index, field)| value.get(field.bytes.clone()).ok_or(index));
    Ok(Some(parts.collect::<Result<Vec<_>, _>>()?.concat().into()))
}

/// The first operation of a request that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Failure {
    pub operation_index: usize,
    pub code: ErrorCode,
    pub field_index: Option<usize>,
}

impl Failure {
    pub fn from_error(error: &Error, operations: &[Operation]) -> Result<Self> {
        let operation_index = error.operation_index.context("operation_index must be set")? as usize;
        let operation = operations.get(operation_index).context("operation_index is out of range")?;
        let key = operation
            .kind
            .as_ref()
            .and_then(Kind::get_key)
            .filter(|_| error.code() == ErrorCode::ConditionFailed);
        let condition = error.failed_condition.as_ref();
        ensure!(
            condition.map(|condition| &condition.key[..]) == key,
            "failed_condition must have key {key:?}"
        );
        let field_index = condition.and_then(|condition| Some(condition.field_index? as usize));
        Ok(Self { operation_index, code: error.code(), field_index })
    }
}

#[derive(Clone)]
struct Version {
    step: Step,
    /// The step of its writer's vote, or `step` without one. A read that arrives later sees no older version.
    vote_step: Step,
    value: Value,
    /// The commit that wrote it, unless that is known to be durable.
    commit: Option<Fact>,
}

#[derive(Clone, Default)]
pub struct Rows(BTreeMap<Vec<u8>, Vec<Version>>);

impl Rows {
    pub fn apply_changes(
        &mut self,
        changes: &Changes,
        vote_step: Step,
        step: Step,
        commit: Fact,
    ) -> Result<()> {
        let mut writes = changes.writes.clone();
        for (id, increments) in &changes.increments {
            let value = writes.entry(id.key.clone()).or_insert_with(|| self.get_latest_value(&id.key));
            let sum = (id.apply_increments(value.as_deref(), increments))
                .map_err(|code| anyhow!("committing {increments:?} on {value:?} gives {code:?}"))?;
            *value = Some(sum.into());
        }
        for (key, value) in writes {
            self.0.entry(key).or_default().push(Version { step, vote_step, value, commit: Some(commit) });
        }
        Ok(())
    }

    fn list_versions_until(&self, key: &[u8], step: Step) -> &[Version] {
        let versions = self.0.get(key).map_or(&[][..], Vec::as_slice);
        &versions[..versions.partition_point(|version| version.step <= step)]
    }

    pub fn get_value_at(&self, key: &[u8], step: Step) -> Value {
        self.list_versions_until(key, step).last()?.value.clone()
    }

    pub fn get_latest_value(&self, key: &[u8]) -> Value {
        self.get_value_at(key, Step::MAX)
    }

    /// The keys whose present rows had voted by `step`, or have existed ever since.
    pub fn list_keys_present_since(&self, step: Step) -> impl Iterator<Item = &Vec<u8>> {
        let is_present = move |versions: &[Version]| {
            versions
                .iter()
                .rev()
                .take_while(|version| version.value.is_some())
                .any(|version| version.vote_step <= step)
        };
        self.0.iter().filter(move |(_, versions)| is_present(versions)).map(|(key, _)| key)
    }

    /// Keeps only the newest version of each row whose commit survived a crash.
    pub fn discard_lost_versions(&mut self, has_survived: impl Fn(Fact) -> bool) {
        for versions in self.0.values_mut() {
            let survivor = versions.drain(..).rfind(|version| version.commit.is_none_or(&has_survived));
            versions.extend(survivor.map(|version| Version {
                step: 0,
                vote_step: 0,
                commit: None,
                ..version
            }));
        }
    }
}

/// Runs operations on the rows as of one step, beneath a branch's own writes.
pub struct Evaluation<'a> {
    rows: &'a Rows,
    /// The step at which the request began. A `read_committed` read may see any step since then.
    start_step: Step,
    step: Step,
    /// The running operation has reported `has_undecided_write`, so it may lack a commit that had only voted.
    is_flagged: bool,
    pub changes: Changes,
    /// In the search for a failure: the field at which the running operation is reported to fail, if any.
    reported_field_index: Option<Option<usize>>,
    /// Of the field that the running operation has reached.
    field_index: Option<usize>,
    /// Whose bounds have failed the running operation.
    pub failed_counter: Option<CounterId>,
    /// The commits whose effects the operations observed.
    pub observed_commits: Vec<Fact>,
}

impl<'a> Evaluation<'a> {
    pub fn new(rows: &'a Rows, start_step: Step, step: Step, changes: Changes) -> Self {
        Self {
            rows,
            start_step,
            step,
            is_flagged: false,
            changes,
            reported_field_index: None,
            field_index: None,
            failed_counter: None,
            observed_commits: Vec::new(),
        }
    }

    /// Returns the whole value, of which it observes `fields`.
    fn observe_last_version(&mut self, versions: &[Version], fields: &[Field]) -> Value {
        let value = versions.last()?.value.clone();
        // Rewriting the same bytes is not observable, so only the first such write is revealed.
        let selection = select_fields(&value, fields);
        let is_different = |version: &Version| select_fields(&version.value, fields) != selection;
        let run_start = versions.iter().rposition(is_different).map_or(0, |index| index + 1);
        if run_start > 0 || value.is_some() {
            self.observed_commits.extend(versions[run_start].commit);
        }
        value
    }

    fn write_value(&mut self, key: &[u8], value: Value) {
        self.changes.increments.retain(|id, _| id.key != key);
        self.changes.writes.insert(key.to_vec(), value);
    }

    fn read_value(&mut self, key: &[u8]) -> Result<Value, ErrorCode> {
        self.read_fields(key, &[])
    }

    /// Returns the whole value. The branch's increments become a write if it reads their bytes.
    fn read_fields(&mut self, key: &[u8], fields: &[Field]) -> Result<Value, ErrorCode> {
        if let Some(value) = self.changes.writes.get(key) {
            return Ok(value.clone());
        }
        let versions = self.rows.list_versions_until(key, self.step);
        if !self.changes.has_changed(key, fields) {
            return Ok(self.observe_last_version(versions, fields));
        }
        let mut value = self.observe_last_version(versions, &[]);
        for (id, increments) in self.changes.increments.iter().filter(|(id, _)| id.key == key) {
            // No correct node fails here, because it has granted them.
            value = Some(
                id.apply_increments(value.as_deref(), increments).or(Err(ErrorCode::Unspecified))?.into(),
            );
        }
        self.write_value(key, value.clone());
        Ok(value)
    }

    /// Returns the selected bytes. If `mode` permits several versions, they are from the oldest that explains the reply.
    fn read_in_mode(
        &mut self,
        key: &[u8],
        mode: LockMode,
        fields: &[Field],
        reported_value: Option<&[u8]>,
    ) -> Result<Value, ErrorCode> {
        let value = if mode != LockMode::ReadCommitted || self.changes.has_changed(key, &[]) {
            self.read_fields(key, fields)?
        } else {
            let versions = self.rows.list_versions_until(key, Step::MAX);
            let select_prefix = |count: usize| {
                select_fields(&versions[..count].last().and_then(|last| last.value.clone()), fields)
            };
            // A read of fields need not wait for a vote that changes only other bytes.
            let is_required = |count: &usize| {
                let is_awaited = !self.is_flagged
                    && (fields.is_empty() || select_prefix(count - 1) != select_prefix(*count));
                let version = &versions[count - 1];
                self.start_step >= if is_awaited { version.vote_step } else { version.step }
            };
            let required_count = (1..=versions.len()).rfind(is_required).unwrap_or(0);
            let is_reported = |count: &usize| match self.reported_field_index {
                Some(field_index) => select_prefix(*count).err() == field_index,
                None => select_prefix(*count).is_ok_and(|value| value.as_deref() == reported_value),
            };
            let count = (required_count..versions.len()).find(is_reported).unwrap_or(versions.len());
            self.observe_last_version(&versions[..count], fields)
        };
        select_fields(&value, fields).map_err(|index| {
            self.field_index = Some(index);
            ErrorCode::ConditionFailed
        })
    }

    fn scan_rows(&mut self, range: &Lock, reported_rows: &[KeyValue]) -> Result<Vec<KeyValue>, ErrorCode> {
        let all_keys = self.rows.0.keys().chain(self.changes.list_keys());
        let keys: BTreeSet<Vec<u8>> = all_keys.filter(|key| range.contains_key(key)).cloned().collect();
        let mut rows = Vec::new();
        for key in keys {
            let reported_value = reported_rows.iter().find(|row| row.key == key).map(|row| &row.value[..]);
            let value = self.read_in_mode(&key, range.mode, &[], reported_value)?;
            rows.extend(value.map(|value| KeyValue { key: key.into(), value: value.to_vec().into() }));
        }
        Ok(rows)
    }

    fn run_increment(&mut self, id: CounterId, increment: Increment) -> Result<(), ErrorCode> {
        let key = &id.key;
        if self.changes.has_changed(key, &[id.to_field()]) {
            let value = id.apply_increments(self.read_value(key)?.as_deref(), &[increment])?;
            self.write_value(key, Some(value.into()));
            return Ok(());
        }
        let increments = self.changes.increments.entry(id.clone()).or_default();
        increments.push(increment);
        let result = id.apply_increments(self.rows.get_value_at(key, self.step).as_deref(), increments);
        // Other holders may have committed since the grant.
        let observed_step = if result.is_ok() { self.start_step } else { self.step };
        self.observe_last_version(self.rows.list_versions_until(key, observed_step), &[]);
        self.failed_counter = result.is_err().then_some(id);
        result.map(drop)
    }

    fn run_update(&mut self, update: &Update) -> Result<(), ErrorCode> {
        let key = &update.key;
        // No holder of fields changes a value's presence or its length. No field conflicts with this one.
        let empty_field = Field { bytes: 0..0, is_add: false };
        let is_counter = self.changes.increments.contains_key(&CounterId { key: key.clone(), offset: None });
        let value = if is_counter { self.read_value(key)? } else { self.read_fields(key, &[empty_field])? };
        if value.ok_or(ErrorCode::ConditionFailed)?.len() > MAX_UPDATED_VALUE_LENGTH {
            return Err(ErrorCode::InvalidArgument);
        }
        for (index, operation) in update.fields.iter().enumerate() {
            self.field_index = Some(index);
            match operation.kind.as_ref().expect("the workload sets every kind") {
                field_operation::Kind::Add(add) => {
                    self.run_increment(CounterId { key: key.clone(), offset: Some(add.offset) }, *add)?
                }
                field_operation::Kind::Check(check) => {
                    let fields = [Field::from_operation(operation)];
                    let bytes = select_fields(&self.read_fields(key, &fields)?, &fields);
                    if bytes != Ok(Some(check.expected_value.as_slice().into())) {
                        return Err(ErrorCode::ConditionFailed);
                    }
                }
            }
        }
        Ok(())
    }

    fn run_add(&mut self, add: &Add) -> Result<Vec<u8>, ErrorCode> {
        let mut value = self.read_value(&add.key)?.map_or(vec![0; 8], |value| value.to_vec());
        let counter = value.first_chunk_mut::<8>().ok_or(ErrorCode::ConditionFailed)?;
        let sum = i64::from_be_bytes(*counter).checked_add(add.delta);
        let sum = sum.filter(|sum| Some(*sum) >= add.minimum).ok_or(ErrorCode::ConditionFailed)?;
        *counter = sum.to_be_bytes();
        self.write_value(&add.key, Some(value.into()));
        Ok(sum.to_be_bytes().into())
    }

    /// `reported` makes the choices that the node has. A scan ignores its limit and ends at that `resume_key`.
    fn run_operation(
        &mut self,
        operation: &Operation,
        reported: &OperationResult,
    ) -> Result<OperationResult, ErrorCode> {
        self.is_flagged = reported.has_undecided_write
            && matches!(
                operation.kind,
                Some(
                    Kind::Get(Get { last_committed: true, .. })
                        | Kind::Scan(Scan { last_committed: true, .. })
                )
            );
        let mut result = OperationResult { has_undecided_write: self.is_flagged, ..Default::default() };
        let lock = Lock::from_operation(operation, reported.resume_key.as_ref());
        self.field_index = None;
        if has_empty_bounds(operation) {
            return Err(ErrorCode::InvalidArgument);
        }
        match operation.kind.as_ref().ok_or(ErrorCode::InvalidArgument)? {
            Kind::Get(get) => {
                let fields = Vec::from_iter(get.ranges.iter().map(Field::from_range));
                let value = self.read_in_mode(&get.key, lock.mode, &fields, reported.value.as_deref())?;
                result.value = value.map(|value| value.to_vec());
            }
            Kind::Put(put) => self.write_value(&put.key, Some(put.value.as_slice().into())),
            Kind::Delete(delete) => self.write_value(&delete.key, None),
            Kind::Check(check) => {
                if self.read_value(&check.key)?.as_deref() != check.expected_value.as_deref() {
                    return Err(ErrorCode::ConditionFailed);
                }
            }
            Kind::Add(add) => result.value = Some(self.run_add(add)?),
            Kind::Update(update) => self.run_update(update)?,
            Kind::Increment(_) => list_increments(operation)
                .into_iter()
                .try_for_each(|(id, increment)| self.run_increment(id, increment))?,
            Kind::DeleteRange(_) | Kind::EstimateRange(_) => return Err(ErrorCode::Unspecified),
            Kind::Scan(scan) => {
                result.rows = self.scan_rows(&lock, &reported.rows)?;
                if scan.keys_only {
                    result.rows.iter_mut().for_each(|row| row.value.clear());
                }
                if scan.reverse {
                    result.rows.reverse();
                }
                result.resume_key = reported.resume_key.clone();
            }
        }
        Ok(result)
    }

    pub fn check_results(&mut self, operations: &[Operation], results: &[OperationResult]) -> Result<()> {
        ensure!(results.len() == operations.len(), "expected {} results", operations.len());
        let mut response_bytes = 0;
        for (index, (operation, result)) in operations.iter().zip(results).enumerate() {
            let row_bytes =
                result.rows.iter().map(|row| row.key.len() + row.value.len() + MAX_ROW_FRAMING_BYTES);
            response_bytes += result.value.as_ref().map_or(0, Vec::len) + row_bytes.sum::<usize>();
            let expected = self.run_operation(operation, result);
            ensure!(expected.as_ref() == Ok(result), "operation {index} must return {expected:?}");
            if let Some(Kind::Scan(scan)) = &operation.kind {
                check_scan_limit(scan, result, response_bytes)?;
            }
        }
        Ok(())
    }

    /// Whether `reported` can be the first failure of `operations`. Only the reads of that operation are observed.
    pub fn explains_failure(&mut self, operations: &[Operation], reported: Failure) -> bool {
        let failure = operations.iter().enumerate().find_map(|(operation_index, operation)| {
            self.observed_commits.clear();
            self.reported_field_index =
                Some(reported.field_index.filter(|_| operation_index == reported.operation_index));
            let code = self.run_operation(operation, &OperationResult::default()).err()?;
            Some(Failure { operation_index, code, field_index: self.field_index })
        });
        failure == Some(reported)
    }
}

/// `response_bytes` is an upper bound for the response's size up to the end of this result.
fn check_scan_limit(scan: &Scan, result: &OperationResult, response_bytes: usize) -> Result<()> {
    let (row_count, limit) = (result.rows.len(), scan.limit as usize);
    ensure!(limit == 0 || row_count <= limit, "{row_count} rows exceed limit {limit}");
    if let Some(resume_key) = &result.resume_key {
        let is_limit_reached = row_count == limit || response_bytes >= SCAN_RESPONSE_BYTES;
        ensure!(row_count > 0 && is_limit_reached, "resume_key is set after {row_count} rows of {limit}");
        let suffix: &[u8] = if scan.reverse { &[] } else { &[0] };
        let expected_key = [&result.rows[row_count - 1].key, suffix].concat();
        ensure!(*resume_key == expected_key, "resume_key is not adjacent to the last row");
        ensure!(!resume_key.is_empty(), "resume_key is empty");
        ensure!(*resume_key >= scan.start_key, "resume_key is below start_key");
        ensure!(scan.end_key.is_empty() || resume_key <= &scan.end_key, "resume_key is above end_key");
    }
    Ok(())
}
