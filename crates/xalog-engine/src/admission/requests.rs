//! Connects the [`super::AdmissionQueue`] to the node's requests and to its background work.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use xalog_proto::{ErrorCode, ExecuteRequest};

use super::{queue::AdmissionTicket, write_rate::Backlog};
use crate::{
    admission::follower_space::{wait_for_follower_limit, wait_for_spare_segments_on_followers},
    node::Node,
    operations::estimate_request_memory,
    reads::ReadPriority,
    request_error::RequestError,
    trace::{WaitKind, start_wait},
    tuning::COMPACTION_PRESSURE_STEP,
};

impl Node {
    pub fn start_admission(self: &Arc<Self>) {
        self.spawn_worker("admission", |node| {
            Box::pin(node.admission_queue.run_dispatcher(|| node.log.get_pending_bytes()))
        });
    }

    /// Whether the rate of new branches is limited.
    pub fn is_throttled(&self) -> bool {
        self.admission_queue.is_limiting_writes(self.log.get_pending_bytes())
    }

    /// Delays or refuses only the first request of a branch. A refusal logs nothing and leaves the XID unused.
    pub async fn admit_execute(
        &self,
        request: &ExecuteRequest,
        client: &str,
    ) -> Result<ReadPriority, RequestError> {
        if !request.branch_token.is_empty() {
            if self.is_throttled() {
                self.admission_queue.record_write(estimate_request_memory(&request.operations));
            }
            return Ok(ReadPriority::Admitted);
        }
        let remaining_time = request.remaining_time_ms.map(|time_ms| Duration::from_millis(time_ms.into()));
        let mut ticket = AdmissionTicket::new(client, remaining_time);
        if self.is_throttled() {
            Box::pin(self.wait_for_write_rate(&mut ticket, estimate_request_memory(&request.operations)))
                .await?;
        }
        if self.space.has_outdated_follower_limit() {
            let _wait = start_wait(WaitKind::Queue);
            Box::pin(wait_for_follower_limit(self.get_store_view(), remaining_time)).await;
        }
        if self.log.is_out_of_space() {
            let _wait = start_wait(WaitKind::Queue);
            Box::pin(wait_for_spare_segments_on_followers(self.get_store_view(), remaining_time)).await;
        }
        Ok(ReadPriority::Unadmitted(ticket))
    }

    async fn wait_for_write_rate(
        &self,
        ticket: &mut AdmissionTicket,
        request_bytes: usize,
    ) -> Result<(), RequestError> {
        tokio::select! {
            biased;
            result = self.admission_queue.admit_write(ticket, request_bytes, self.log.get_pending_bytes()) => {
                result.map_err(|refusal| self.explain_throttle(refusal))
            }
            _ = self.lifetime.wait_until_stopped() => Err(self.lifetime.refuse_stopped()),
        }
    }

    fn explain_throttle(&self, refusal: RequestError) -> RequestError {
        if !self.checkpointer.lacks_space.load(Ordering::Relaxed) {
            return refusal;
        }
        let message =
            "the volume has no space for a checkpoint, which new branches wait for; free some space";
        RequestError::new(ErrorCode::StorageFull, message)
    }

    /// Passes the largest backlog to the queue. Returns [`Self::is_throttled`].
    pub fn update_throttle(&self) -> bool {
        let compaction_pressure = match self.state.index.is_compaction_behind() {
            true => self.admission_queue.get_pressure() + COMPACTION_PRESSURE_STEP,
            false => 0.0,
        };
        let store = self.get_store_view();
        let backlogs = [
            Backlog {
                pressure: self.checkpointer.compute_checkpoint_pressure(store),
                work_name: "checkpointing",
            },
            Backlog { pressure: compaction_pressure, work_name: "index compaction" },
            Backlog { pressure: self.cleaner.compute_pressure(store), work_name: "log cleaning" },
        ];
        let flush = Backlog {
            pressure: self.checkpointer.compute_memtable_pressure(store),
            work_name: "the memtable flush",
        };
        // On a full volume, background work may be waiting for the deletes that this would delay. A flush
        // is not, because deletes free nothing without one.
        let backlogs = backlogs.into_iter().filter(|_| !self.space.is_full()).chain([flush]);
        let backlog = backlogs.max_by(|left, right| left.pressure.total_cmp(&right.pressure));
        let had_pressure = self.admission_queue.get_pressure() > 0.0;
        self.admission_queue.set_backlog(backlog.unwrap_or_default(), self.log.get_pending_bytes());
        if !had_pressure && self.admission_queue.get_pressure() > 0.0 {
            self.counters.add_throttle();
        }
        self.is_throttled()
    }
}
