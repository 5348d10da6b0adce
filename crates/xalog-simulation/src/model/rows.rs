//! Every committed version of every row, and what operations must return on them.

use std::{collections::BTreeMap, rc::Rc};

use anyhow::{Result, ensure};
use xalog_proto::{KeyValue, Operation, OperationResult, Scan, operation::Kind};

use super::{Fact, Step, locks::Lock};

/// The response size limit with which the simulation runs the engine.
pub const SCAN_RESPONSE_BYTES: usize = 4 << 10;
const MAX_ROW_FRAMING_BYTES: usize = 32;

pub type Value = Option<Rc<[u8]>>;
pub type Writes = BTreeMap<Vec<u8>, Value>;

#[derive(Clone)]
struct Version {
    step: Step,
    value: Value,
    /// The commit that wrote it, unless that is known to be durable.
    commit: Option<Fact>,
}

#[derive(Clone, Default)]
pub struct Rows(BTreeMap<Vec<u8>, Vec<Version>>);

impl Rows {
    pub fn apply_writes(&mut self, writes: &Writes, step: Step, commit: Fact) {
        for (key, value) in writes {
            let versions = self.0.entry(key.clone()).or_default();
            versions.push(Version { step, value: value.clone(), commit: Some(commit) });
        }
    }

    pub fn get_latest_value(&self, key: &[u8]) -> Value {
        self.0.get(key)?.last()?.value.clone()
    }

    /// Keeps only the newest version of each row whose commit survived a crash.
    pub fn discard_lost_versions(&mut self, has_survived: impl Fn(Fact) -> bool) {
        for versions in self.0.values_mut() {
            let survivor = versions.drain(..).rfind(|version| version.commit.is_none_or(&has_survived));
            versions.extend(survivor.map(|version| Version { step: 0, commit: None, ..version }));
        }
    }
}

/// Runs operations on the rows as of one step, beneath a branch's own writes.
pub struct Evaluation<'a> {
    rows: &'a Rows,
    step: Step,
    pub writes: Writes,
    /// The commits whose effects the operations observed.
    pub observed_commits: Vec<Fact>,
}

impl<'a> Evaluation<'a> {
    pub fn new(rows: &'a Rows, step: Step, writes: Writes) -> Self {
        Self { rows, step, writes, observed_commits: Vec::new() }
    }

    fn read_value(&mut self, key: &[u8]) -> Value {
        if let Some(value) = self.writes.get(key) {
            return value.clone();
        }
        let versions = self.rows.0.get(key)?;
        let versions = &versions[..versions.partition_point(|version| version.step <= self.step)];
        let value = versions.last()?.value.clone();
        // Rewriting the same value is not observable, so only the first such write is revealed.
        let run_start =
            versions.iter().rposition(|version| version.value != value).map_or(0, |index| index + 1);
        if run_start > 0 || value.is_some() {
            self.observed_commits.extend(versions[run_start].commit);
        }
        value
    }

    fn scan_rows(&mut self, range: &Lock) -> Vec<KeyValue> {
        let all_keys = self.rows.0.keys().chain(self.writes.keys());
        let mut keys: Vec<Vec<u8>> = all_keys.filter(|key| range.contains_key(key)).cloned().collect();
        keys.sort();
        keys.dedup();
        keys.into_iter()
            .filter_map(|key| {
                Some(KeyValue { value: self.read_value(&key)?.to_vec().into(), key: key.into() })
            })
            .collect()
    }

    /// Returns `None` for CONDITION_FAILED. A scan ignores its limit and ends at `resume_key`.
    fn run_operation(
        &mut self,
        operation: &Operation,
        resume_key: Option<&Vec<u8>>,
    ) -> Option<OperationResult> {
        let mut result = OperationResult::default();
        match operation.kind.as_ref()? {
            Kind::Get(get) => result.value = self.read_value(&get.key).map(|value| value.to_vec()),
            Kind::Put(put) => drop(self.writes.insert(put.key.clone(), Some(put.value.as_slice().into()))),
            Kind::Delete(delete) => drop(self.writes.insert(delete.key.clone(), None)),
            Kind::Check(check) => {
                if self.read_value(&check.key).as_deref() != check.expected_value.as_deref() {
                    return None;
                }
            }
            Kind::Add(add) => {
                let mut value = self.read_value(&add.key).map_or(vec![0; 8], |value| value.to_vec());
                let counter = value.first_chunk_mut::<8>()?;
                let sum = i64::from_be_bytes(*counter).checked_add(add.delta)?;
                if add.minimum.is_some_and(|minimum| sum < minimum) {
                    return None;
                }
                *counter = sum.to_be_bytes();
                result.value = Some(counter.to_vec());
                self.writes.insert(add.key.clone(), Some(value.into()));
            }
            Kind::Increment(_) => unreachable!("the workload has no increments"),
            Kind::Scan(scan) => {
                result.rows = self.scan_rows(&Lock::from_operation(operation, resume_key));
                if scan.reverse {
                    result.rows.reverse();
                }
                result.resume_key = resume_key.cloned();
            }
        }
        Some(result)
    }

    pub fn check_results(&mut self, operations: &[Operation], results: &[OperationResult]) -> Result<()> {
        ensure!(results.len() == operations.len(), "expected {} results", operations.len());
        let mut response_bytes = 0;
        for (index, (operation, result)) in operations.iter().zip(results).enumerate() {
            let row_bytes =
                result.rows.iter().map(|row| row.key.len() + row.value.len() + MAX_ROW_FRAMING_BYTES);
            response_bytes += result.value.as_ref().map_or(0, Vec::len) + row_bytes.sum::<usize>();
            let expected = self.run_operation(operation, result.resume_key.as_ref());
            ensure!(expected.as_ref() == Some(result), "operation {index} must return {expected:?}");
            if let Some(Kind::Scan(scan)) = &operation.kind {
                check_scan_limit(scan, result, response_bytes)?;
            }
        }
        Ok(())
    }

    /// Returns the index of the first operation whose condition fails. Only its reads are observed.
    pub fn find_failing_operation(&mut self, operations: &[Operation]) -> Option<usize> {
        operations.iter().position(|operation| {
            self.observed_commits.clear();
            self.run_operation(operation, None).is_none()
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
