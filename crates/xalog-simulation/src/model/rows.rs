//! Every committed version of every row, and what operations must return on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Result, anyhow, ensure};
use xalog_proto::{
    Add, ErrorCode, Get, Increment, KeyValue, Operation, OperationResult, Scan, operation::Kind,
};

use super::{
    Fact, Step,
    counters::{Increments, apply_increments, get_bounds},
    locks::{Lock, LockMode},
};

/// The response size limit with which the simulation runs the engine.
pub const SCAN_RESPONSE_BYTES: usize = 4 << 10;
const MAX_ROW_FRAMING_BYTES: usize = 32;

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
}

fn encode_counter(value: i64) -> Value {
    Some(value.to_be_bytes().into())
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
        for (key, increments) in &changes.increments {
            let value = self.get_latest_value(key);
            let sum = apply_increments(value.as_deref(), increments)
                .map_err(|code| anyhow!("committing {increments:?} on {value:?} gives {code:?}"))?;
            writes.insert(key.clone(), encode_counter(sum));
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
    /// One for each counter that the branch read after incrementing it.
    pub upgraded_locks: Vec<Lock>,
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
            upgraded_locks: Vec::new(),
            observed_commits: Vec::new(),
        }
    }

    fn observe_last_version(&mut self, versions: &[Version]) -> Value {
        let value = versions.last()?.value.clone();
        // Rewriting the same value is not observable, so only the first such write is revealed.
        let run_start =
            versions.iter().rposition(|version| version.value != value).map_or(0, |index| index + 1);
        if run_start > 0 || value.is_some() {
            self.observed_commits.extend(versions[run_start].commit);
        }
        value
    }

    fn write_value(&mut self, key: &[u8], value: Value) {
        self.changes.increments.remove(key);
        self.changes.writes.insert(key.to_vec(), value);
    }

    fn read_value(&mut self, key: &[u8]) -> Result<Value, ErrorCode> {
        if let Some(value) = self.changes.writes.get(key) {
            return Ok(value.clone());
        }
        let mut value = self.observe_last_version(self.rows.list_versions_until(key, self.step));
        if let Some(increments) = self.changes.increments.get(key) {
            // No correct node fails here, because it has granted them.
            value = encode_counter(
                apply_increments(value.as_deref(), increments).or(Err(ErrorCode::Unspecified))?,
            );
            self.write_value(key, value.clone());
            self.upgraded_locks.push(Lock::from_key(key, LockMode::Exclusive));
        }
        Ok(value)
    }

    /// If `mode` permits several versions, returns the oldest that equals `reported_value`.
    fn read_in_mode(
        &mut self,
        key: &[u8],
        mode: LockMode,
        reported_value: Option<&[u8]>,
    ) -> Result<Value, ErrorCode> {
        let is_changed = self.changes.writes.contains_key(key) || self.changes.increments.contains_key(key);
        if mode != LockMode::ReadCommitted || is_changed {
            return self.read_value(key);
        }
        let versions = self.rows.list_versions_until(key, Step::MAX);
        let required_count = versions
            .iter()
            .rposition(|version| {
                self.start_step >= if self.is_flagged { version.step } else { version.vote_step }
            })
            .map_or(0, |index| index + 1);
        let is_reported =
            |prefix: &&[Version]| prefix.last().and_then(|last| last.value.as_deref()) == reported_value;
        let prefix = (required_count..versions.len()).map(|count| &versions[..count]).find(is_reported);
        Ok(self.observe_last_version(prefix.unwrap_or(versions)))
    }

    fn scan_rows(&mut self, range: &Lock, reported_rows: &[KeyValue]) -> Result<Vec<KeyValue>, ErrorCode> {
        let all_keys =
            self.rows.0.keys().chain(self.changes.writes.keys()).chain(self.changes.increments.keys());
        let keys: BTreeSet<Vec<u8>> = all_keys.filter(|key| range.contains_key(key)).cloned().collect();
        let mut rows = Vec::new();
        for key in keys {
            let reported_value = reported_rows.iter().find(|row| row.key == key).map(|row| &row.value[..]);
            let value = self.read_in_mode(&key, range.mode, reported_value)?;
            rows.extend(value.map(|value| KeyValue { key: key.into(), value: value.to_vec().into() }));
        }
        Ok(rows)
    }

    fn run_increment(&mut self, increment: &Increment) -> Result<(), ErrorCode> {
        let key = &increment.key;
        if get_bounds(increment).is_empty() {
            return Err(ErrorCode::InvalidArgument);
        }
        if let Some(value) = self.changes.writes.get_mut(key) {
            *value = encode_counter(apply_increments(value.as_deref(), std::slice::from_ref(increment))?);
            return Ok(());
        }
        let increments = self.changes.increments.entry(key.clone()).or_default();
        increments.push(increment.clone());
        let result = apply_increments(self.rows.get_value_at(key, self.step).as_deref(), increments);
        // Other holders may have committed since the grant.
        let observed_step = if result.is_ok() { self.start_step } else { self.step };
        self.observe_last_version(self.rows.list_versions_until(key, observed_step));
        result.map(drop)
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
        match operation.kind.as_ref().ok_or(ErrorCode::InvalidArgument)? {
            Kind::Get(get) => {
                let value = self.read_in_mode(&get.key, lock.mode, reported.value.as_deref())?;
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
            Kind::Update(_) => return Err(ErrorCode::InvalidArgument),
            Kind::Increment(increment) => self.run_increment(increment)?,
            Kind::Scan(scan) => {
                result.rows = self.scan_rows(&lock, &reported.rows)?;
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

    /// Returns the index and the error of the first operation that fails. Only its reads are observed.
    pub fn find_failing_operation(&mut self, operations: &[Operation]) -> Option<(usize, ErrorCode)> {
        operations.iter().enumerate().find_map(|(index, operation)| {
            self.observed_commits.clear();
            Some((index, self.run_operation(operation, &OperationResult::default()).err()?))
        })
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
