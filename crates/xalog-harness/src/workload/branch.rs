//! Turns a branch's plan into operations, and verifies their results.

use anyhow::{Result, ensure};
use smallvec::SmallVec;
use xalog_client::operation;
use xalog_proto::{Operation, OperationResult};

use super::{RowCodec, RowKind, Workload};

/// One operation, with the ID of its row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Read(u64),
    CommittedRead(u64),
    Update(u64),
    Scan(u64),
    Insert(u64),
    Delete(u64),
    Increment(u64),
}

impl Step {
    pub fn get_id(&self) -> u64 {
        let (Self::Read(id)
        | Self::CommittedRead(id)
        | Self::Update(id)
        | Self::Scan(id)
        | Self::Insert(id)
        | Self::Delete(id)
        | Self::Increment(id)) = *self;
        id
    }

    fn is_read(&self) -> bool {
        !matches!(self, Self::Insert(_) | Self::Delete(_) | Self::Increment(_))
    }
}

pub struct BranchPlan {
    pub node_index: usize,
    /// The steps that read come first.
    pub steps: SmallVec<[Step; 4]>,
    pub updates_hottest_key: bool,
}

impl BranchPlan {
    /// The whole branch, with each update as an `Add` or an `Update`.
    pub fn build_one_shot_operations(&self, workload: &Workload) -> Vec<Operation> {
        self.steps.iter().map(|step| self.build_operation(workload, *step)).collect()
    }

    pub fn verify_one_shot_results(&self, workload: &Workload, results: &[OperationResult]) -> Result<()> {
        self.check_result_count(results, self.steps.len())?;
        self.steps
            .iter()
            .zip(results)
            .try_for_each(|(step, result)| self.verify_result(workload, *step, result))
    }

    /// The first round trip of an interactive branch: its reads, scans and reads for update.
    pub fn build_reads(&self, workload: &Workload) -> Vec<Operation> {
        let codec = RowCodec::new(workload, self.node_index);
        let build_read = |step: &Step| match *step {
            Step::Update(row) if workload.field_updates => {
                self.build_operation(workload, Step::CommittedRead(row))
            }
            Step::Update(row) => operation::get_for_update(codec.build_key(RowKind::Preloaded, row)),
            step => self.build_operation(workload, step),
        };
        self.steps.iter().filter(|step| step.is_read()).map(build_read).collect()
    }

    /// Verifies the results of [`build_reads`](Self::build_reads) and builds the second round trip.
    pub fn build_writes(&self, workload: &Workload, results: Vec<OperationResult>) -> Result<Vec<Operation>> {
        let codec = RowCodec::new(workload, self.node_index);
        let (reads, blind_writes) = self.steps.split_at(self.steps.partition_point(Step::is_read));
        self.check_result_count(&results, reads.len())?;
        let mut writes = Vec::with_capacity(self.steps.len());
        for (step, result) in reads.iter().zip(results) {
            let Step::Update(row) = *step else {
                self.verify_result(workload, *step, &result)?;
                continue;
            };
            if workload.field_updates {
                codec.verify_payload(row, result.value.as_deref())?;
                writes.push(codec.build_field_update(row, result.value.as_deref()));
                continue;
            }
            let counter = codec.verify_value(RowKind::Preloaded, row, result.value.as_deref())?;
            let mut value = result.value.expect("verify_value refuses an absent row");
            value[..8].copy_from_slice(&(counter + 1).to_be_bytes());
            writes.push(operation::put(codec.build_key(RowKind::Preloaded, row), value));
        }
        writes.extend(blind_writes.iter().map(|step| self.build_operation(workload, *step)));
        Ok(writes)
    }

    fn build_operation(&self, workload: &Workload, step: Step) -> Operation {
        let codec = RowCodec::new(workload, self.node_index);
        match step {
            Step::Read(row) if workload.field_updates => codec.build_payload_read(row),
            Step::CommittedRead(row) if workload.field_updates => {
                operation::with_read_committed(codec.build_payload_read(row))
            }
            Step::Update(row) if workload.field_updates => codec.build_field_update(row, None),
            Step::Read(row) => operation::get(codec.build_key(RowKind::Preloaded, row)),
            Step::CommittedRead(row) => operation::get_committed(codec.build_key(RowKind::Preloaded, row)),
            Step::Increment(id) => codec.build_increment(id),
            Step::Update(row) => operation::add(codec.build_key(RowKind::Preloaded, row), 1, None),
            Step::Scan(row) => {
                let (_, end_key) = RowCodec::get_key_range(RowKind::Preloaded);
                operation::scan(codec.build_key(RowKind::Preloaded, row), end_key, workload.branch.scan_rows)
            }
            Step::Insert(id) => operation::put(
                codec.build_key(RowKind::Inserted, id),
                codec.build_value(RowKind::Inserted, id),
            ),
            Step::Delete(id) => operation::delete(codec.build_key(RowKind::Inserted, id)),
        }
    }

    fn verify_result(&self, workload: &Workload, step: Step, result: &OperationResult) -> Result<()> {
        let codec = RowCodec::new(workload, self.node_index);
        match step {
            Step::Read(row) | Step::CommittedRead(row) if workload.field_updates => {
                codec.verify_payload(row, result.value.as_deref())
            }
            Step::Update(_) if workload.field_updates => Ok(()),
            Step::Read(row) | Step::CommittedRead(row) => {
                codec.verify_value(RowKind::Preloaded, row, result.value.as_deref()).map(drop)
            }
            Step::Update(row) => {
                let counter =
                    result.value.as_deref().and_then(|value| value.try_into().ok()).map(i64::from_be_bytes);
                ensure!(counter > Some(0), "Add to row {row} returned {:?}", result.value);
                Ok(())
            }
            Step::Scan(first_row) => {
                let expected_count =
                    u64::from(workload.branch.scan_rows).min(workload.keys_per_node - first_row);
                let row_count = result.rows.len() as u64;
                let hit_size_limit = result.resume_key.is_some() && (1..expected_count).contains(&row_count);
                ensure!(
                    row_count == expected_count || hit_size_limit,
                    "a scan from row {first_row} returned {row_count} rows, expected {expected_count}"
                );
                let mut expected_key = codec.build_key(RowKind::Preloaded, first_row);
                for (row, pair) in (first_row..).zip(&result.rows) {
                    RowCodec::rewrite_key(&mut expected_key, RowKind::Preloaded, row);
                    ensure!(
                        pair.key == expected_key,
                        "a scan returned key {} in place of row {row}",
                        pair.key.escape_ascii()
                    );
                    codec.verify_value(RowKind::Preloaded, row, Some(&pair.value))?;
                }
                Ok(())
            }
            Step::Insert(_) | Step::Delete(_) | Step::Increment(_) => Ok(()),
        }
    }

    fn check_result_count(&self, results: &[OperationResult], expected: usize) -> Result<()> {
        let (node_index, count) = (self.node_index, results.len());
        ensure!(count == expected, "node {node_index} returned {count} results for {expected} operations");
        Ok(())
    }
}
