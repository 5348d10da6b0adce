//! Charges the plans and results of scans.
//!
//! A plan takes several times the bytes of its response. It is charged page by page, and is dropped before a wait for
//! a lock. A scan that finds no memory drops its plan too, and queues for [`crate::admission::OvercommitQueue`].

use tokio::sync::{SemaphorePermit, oneshot};
use xalog_proto::KeyValue;

use crate::{
    operations::{OperationExecutor, scan_plan::ScanPlan},
    request_error::RequestError,
};

#[derive(Default)]
pub struct ScanMemory<'a> {
    /// The plan whose range is being locked. It is `None` afterwards if that needed a wait.
    pub pending_plan: Option<Box<ScanPlan>>,
    /// What the workspace is charged for the running scan.
    charged_bytes: usize,
    /// Never held during a wait for a lock, or during an operation that is no scan.
    overcommit_permit: Option<SemaphorePermit<'a>>,
    /// The results that were read under `overcommit_permit`.
    uncharged_bytes: usize,
}

/// The memory of `row_count` rows that take `response_bytes` in a response.
pub fn estimate_result_memory(row_count: usize, response_bytes: usize) -> usize {
    response_bytes + row_count * size_of::<KeyValue>()
}

impl OperationExecutor<'_> {
    /// Raises the running scan's charge to `byte_count`. After `false`, the caller must drop what it has allocated,
    /// call [`Self::wait_for_overcommit`] and start again.
    pub fn try_charge_scan(&mut self, byte_count: usize) -> Result<bool, RequestError> {
        if self.scan_memory.overcommit_permit.is_some() {
            return Ok(true);
        }
        let missing_bytes = byte_count.saturating_sub(self.scan_memory.charged_bytes);
        let is_charged = self.charge_memory(&mut *self.lock_workspace()?, missing_bytes).is_ok();
        self.scan_memory.charged_bytes += if is_charged { missing_bytes } else { 0 };
        Ok(is_charged)
    }

    /// Fails at the caller's deadline, and as soon as the branch ends.
    pub async fn wait_for_overcommit(&mut self) -> Result<(), RequestError> {
        self.release_scan_memory()?;
        let (release_signal, release) = oneshot::channel();
        self.lock_workspace()?.release_signal = Some(release_signal);
        let permit =
            self.node.flow_control.overcommit_queue.acquire_permit(self.wait_parameters.get_deadline());
        tokio::select! {
            biased;
            _ = release => {}
            permit = Box::pin(permit) => self.scan_memory.overcommit_permit = Some(permit?),
        }
        self.lock_workspace().map(drop)
    }

    /// Ends a scan whose charge includes its result. That part stays until the request ends.
    pub fn add_scan_result(&mut self, row_count: usize, response_bytes: usize) -> Result<(), RequestError> {
        self.count_response_bytes(response_bytes)?;
        let byte_count = estimate_result_memory(row_count, response_bytes);
        if self.scan_memory.overcommit_permit.is_some() {
            self.scan_memory.uncharged_bytes += byte_count;
            return Ok(());
        }
        self.scan_memory.charged_bytes -= byte_count;
        self.request_memory += byte_count;
        self.release_plan_charge()
    }

    fn release_plan_charge(&mut self) -> Result<(), RequestError> {
        let byte_count = std::mem::take(&mut self.scan_memory.charged_bytes);
        if byte_count > 0 {
            self.lock_workspace()?.memory.subtract_bytes(byte_count, &self.node.flow_control);
        }
        Ok(())
    }

    /// Drops the pending plan and the overcommit permit. Fails if the results so far do not fit without that permit.
    pub fn release_scan_memory(&mut self) -> Result<(), RequestError> {
        self.scan_memory.pending_plan = None;
        self.release_plan_charge()?;
        if self.scan_memory.overcommit_permit.take().is_some() {
            let byte_count = std::mem::take(&mut self.scan_memory.uncharged_bytes);
            self.charge_request_memory(byte_count)?;
        }
        Ok(())
    }
}
