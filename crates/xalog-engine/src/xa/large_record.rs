//! Prepares the payload of a large record off the request thread, before any shared lock is taken.

use std::sync::Arc;

use postcard::experimental::serialized_size;
use tokio::sync::OwnedMutexGuard;
use xalog_log::{LargePayload, LogError};

use crate::{
    format::{
        branch_id::MAX_BRANCH_ID_LENGTH,
        records::{VALUE_CHECKSUM_SIZE, compute_value_checksum, measure_origin},
    },
    node::Node,
    request_error::RequestError,
    state::{branches::ActiveBranch, workspace::Workspace},
};

/// Bounds a record's tag, time, outcome and length prefixes, each a varint.
const MAX_FIXED_METADATA_LENGTH: usize = 64;
/// Bounds a counter's value, version and location, which are known only at the append.
const MAX_COUNTER_STATE_LENGTH: usize = 64;
/// Admission counts a staged record again, in the log and in the reserve, and the free space may not yet
/// reflect the previous one. With room for fewer records, staging could cause a refusal.
const MIN_FREE_SPACE_FACTOR: u64 = 4;

pub struct StagedRecord {
    /// The values of the branch's puts.
    pub payload: Box<LargePayload>,
    /// Only one branch at a time has its values in memory twice.
    _guard: OwnedMutexGuard<()>,
}

/// `other_metadata_length` is that of the XID, the coordinator context and the vote's origin.
fn build_payload(workspace: &Workspace, other_metadata_length: usize) -> LargePayload {
    let keys: Vec<_> = workspace.list_locked_keys(std::iter::empty()).collect();
    let counter_bytes = workspace.escrow_holds.len() * MAX_COUNTER_STATE_LENGTH;
    let metadata_length = serialized_size(&(&keys, &workspace.ranges)).expect("measuring cannot fail")
        + other_metadata_length
        + counter_bytes
        + MAX_FIXED_METADATA_LENGTH;
    let value_bytes: usize =
        workspace.list_puts().map(|(_, value)| value.len() + VALUE_CHECKSUM_SIZE as usize).sum();
    let mut payload = LargePayload::new(metadata_length, value_bytes + workspace.merged_write_bytes);
    for (key, value) in workspace.list_puts() {
        payload.append_checksum(compute_value_checksum(key, value));
        payload.append_bytes(value);
    }
    payload
}

impl Node {
    /// Returns `None` unless `branch` is large enough and has `token`. A workspace changes only after its
    /// token is taken, so the result is current for the request that has taken, or goes on to take, `token`.
    pub async fn stage_large_record(
        self: &Arc<Self>,
        branch: &Arc<ActiveBranch>,
        token: Option<[u8; 16]>,
        context_length: usize,
    ) -> Result<Option<StagedRecord>, RequestError> {
        if branch.workspace.lock().byte_count < self.options.min_staged_record_bytes {
            return Ok(None);
        }
        let guard = self.staging_lock.clone().lock_owned().await;
        let (node, branch) = (self.clone(), branch.clone());
        let stage_record = move || {
            let workspace = branch.workspace.lock();
            if workspace.token != token || workspace.is_finished {
                return Ok(None);
            }
            let origin_length = measure_origin(branch.client_name.as_deref(), branch.get_subject());
            let mut payload =
                Box::new(build_payload(&workspace, MAX_BRANCH_ID_LENGTH + context_length + origin_length));
            let required_bytes = MIN_FREE_SPACE_FACTOR * workspace.byte_count as u64;
            drop(workspace);
            if node.space.get_free_bytes_for_values() >= required_bytes {
                node.log.stage_payload(&mut payload)?;
            }
            Ok::<_, LogError>(Some(StagedRecord { payload, _guard: guard }))
        };
        let result = self.run_disk_job(stage_record).await.ok_or_else(|| self.lifetime.refuse_stopped())?;
        result.map_err(|error| {
            self.report_background_error(error.into());
            self.lifetime.refuse_stopped()
        })
    }
}
