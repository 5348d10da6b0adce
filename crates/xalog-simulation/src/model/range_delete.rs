//! Checks the reply to a `DeleteRange`, which the workload always sends with `returns_keys`.

use anyhow::{Context, Result, bail, ensure};
use xalog_proto::{DeleteRange, ExecuteRequest, ExecuteResponse, OperationResult};

use super::{Call, Model, Phase, locks::Lock};
use crate::requests::build_delete;

impl Model {
    /// The node chooses which keys it skips. This checks the choice, and then the reported keys as ordinary deletes.
    pub(super) fn check_range_delete(
        &mut self,
        call: &Call,
        index: usize,
        request: &ExecuteRequest,
        delete: &DeleteRange,
        response: &ExecuteResponse,
    ) -> Result<()> {
        let [result] = &response.results[..] else { bail!("expected 1 result") };
        let summary = result.summary.as_ref().context("summary must be set")?;
        let covered_range = Lock::from_operation(&request.operations[0], result.resume_key.as_ref());
        if let Some(resume_key) = &result.resume_key {
            let is_in_range = call.locks[0].contains_key(resume_key);
            ensure!(
                is_in_range && *resume_key > covered_range.start_key,
                "resume_key makes no progress in the range"
            );
        }
        let deleted_keys = Vec::from_iter(result.rows.iter().map(|row| row.key.to_vec()));
        let mut reported_keys = [&deleted_keys[..], &summary.skipped_keys].concat();
        reported_keys.sort();
        ensure!(reported_keys.windows(2).all(|pair| pair[0] < pair[1]), "a key is reported twice");
        ensure!(
            reported_keys.iter().all(|key| covered_range.contains_key(key)),
            "a key is outside the batch's range"
        );
        ensure!(
            delete.limit == 0 || reported_keys.len() <= delete.limit as usize,
            "the keys exceed the limit"
        );
        ensure!(
            summary.skipped_keys.is_empty() || call.is_contended,
            "a key is skipped, but none was locked"
        );

        let mut byte_count = 0;
        for key in &deleted_keys {
            byte_count +=
                key.len() + self.get_value(key).with_context(|| format!("{key:?} had no row"))?.len();
        }
        let expected_counts = (deleted_keys.len() as u64, byte_count as u64, true);
        ensure!(
            (summary.row_count, summary.byte_count, summary.is_exact) == expected_counts,
            "the summary must have {expected_counts:?}"
        );

        let in_doubt_branches = self.branches.iter().filter(|branch| {
            branch.is_used
                && branch.list_phases_since(call.start_step).all(|(_, phase)| phase == Phase::Prepared)
        });
        let mut required_keys = (self.rows.list_keys_present_since(call.start_step))
            .chain(in_doubt_branches.flat_map(|branch| branch.work.changes.list_keys()));
        let missed_key =
            required_keys.find(|key| covered_range.contains_key(key) && !reported_keys.contains(key));
        ensure!(missed_key.is_none(), "{missed_key:?} is neither deleted nor among skipped_keys");
        drop(required_keys);

        let operations = Vec::from_iter(deleted_keys.iter().map(|key| build_delete(key)));
        let results = vec![OperationResult::default(); operations.len()];
        self.check_execute(
            &Call { blockers: Vec::new(), ..call.clone() },
            index,
            &ExecuteRequest { operations, ..request.clone() },
            &ExecuteResponse { results, ..response.clone() },
        )
    }
}
