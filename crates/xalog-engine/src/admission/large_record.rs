//! Admits a record that the reserve must grow for.

use std::sync::Arc;

use tokio::time::Instant;

use crate::{
    admission::follower_space::admit_record_on_followers, node::Node, request_error::RequestError,
    space::WriteKind, state::branches::ActiveBranch, tuning::MAX_UNSYNCED_BYTES,
};

impl Node {
    /// Returns when the reserve can take the branch's record. The log is written in order, so a record
    /// that found no space after its admission would block every later decision. No wait for the followers lasts beyond `deadline`.
    pub async fn admit_large_record(
        self: &Arc<Self>,
        branch: &ActiveBranch,
        deadline: Option<Instant>,
    ) -> Result<(), RequestError> {
        let (record_bytes, kind) = {
            let workspace = branch.workspace.lock();
            (workspace.byte_count as u64, WriteKind::from_workspace(&workspace))
        };
        let mut admitted_bytes = 0;
        loop {
            admit_record_on_followers(self.get_store_view(), record_bytes, deadline).await?;
            self.space.check_write(&self.log, kind)?;
            let pending_bytes = self.log.get_pending_bytes();
            let is_covered = self.space.covers_write(pending_bytes + record_bytes);
            if pending_bytes > MAX_UNSYNCED_BYTES {
                let sequence = self.log.get_end_position().sequence;
                self.log.wait_until_durable(sequence).await.map_err(|_| self.lifetime.refuse_stopped())?;
            } else if is_covered || admitted_bytes >= pending_bytes + record_bytes {
                return Ok(());
            } else {
                // Rounded up, so that the reserve is extended only a few times.
                admitted_bytes = record_bytes + pending_bytes.next_power_of_two();
                let node = self.clone();
                let job = move || {
                    let needs = node.compute_space_needs();
                    node.space.extend_reserve(
                        node.get_store_view(),
                        needs,
                        record_bytes,
                        admitted_bytes,
                        kind,
                    )
                };
                match self.environment.run_blocking(job).await {
                    Some(Ok(true)) => {}
                    Some(Ok(false)) => return Err(self.space.refuse_write(record_bytes)),
                    Some(Err(error)) => {
                        self.report_background_error(error.into());
                        return Err(self.lifetime.refuse_stopped());
                    }
                    None => return Err(self.lifetime.refuse_stopped()),
                }
            }
        }
    }
}
