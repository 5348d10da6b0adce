//! Admission of new work: memory, the prepared count, disk space, and throttling while background
//! work is behind. Nothing here refuses the decision of a prepared branch.

mod fair_queue;
mod memory;
mod queue;
mod requests;
mod write_rate;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tokio::{
    sync::MutexGuard,
    time::{Instant, sleep},
};
use xalog_log::SegmentId;
use xalog_proto::ErrorCode;

use self::write_rate::MAX_UNSYNCED_BYTES;
pub use self::{
    memory::{BRANCH_OVERHEAD, LOCK_OVERHEAD, MemoryCharge},
    queue::{AdmissionQueue, AdmissionTicket},
};
use crate::{branches::ActiveBranch, engine::Node, refusal::Refusal};

/// Smaller records rely on the spare segments and on the usual size of the reserve.
pub const MIN_LARGE_RECORD_SIZE: usize = 1 << 20;
/// Enough for a checkpoint, a pass over dead segments, and the checkpoint that removes them.
const MAX_DECISION_DELAY: Duration = Duration::from_secs(1);
const SPARE_SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A prepare writes all of these, so they share one cache line.
#[derive(Default)]
pub struct Usage {
    pub memory_bytes: AtomicUsize,
    /// The part of `memory_bytes` that reads outside any branch hold.
    read_memory_bytes: AtomicUsize,
    prepared_count: AtomicUsize,
    /// What new values may still take on the volume. The monitor renews it.
    pub writable_bytes: AtomicI64,
}

#[derive(Default)]
pub struct Admission {
    /// Padded, because every branch reads the flags.
    pub usage: CachePadded<Usage>,
    /// Free space on the volume at the monitor's last check.
    pub available_bytes: AtomicU64,

    /// Only the reserve is left.
    pub is_storage_full: AtomicBool,
    /// The latest segment for which decisions were delayed, and until when.
    decision_delay: Mutex<Option<(SegmentId, Instant)>>,
}

fn refuse_storage_full() -> Refusal {
    Refusal::new(
        ErrorCode::StorageFull,
        "only the reserve is left on the volume; free some space or delete rows",
    )
}

impl Node {
    /// Work that stores no value may use the reserve, but not the log's last spare segments. Those
    /// are for the branches that have already started.
    pub fn check_storage(&self, stores_values: bool) -> Result<(), Refusal> {
        if self.log.is_out_of_space()
            || (stores_values && self.admission.is_storage_full.load(Ordering::Relaxed))
        {
            return Err(refuse_storage_full());
        }
        Ok(())
    }

    /// Delays a decision that would go to the log's last segment, once for each such segment. A
    /// decision that comes alone takes a whole block. If those blocks took the last free bytes, no
    /// checkpoint could be written, and so they could never be cleaned.
    pub async fn wait_for_spare_segment(&self) {
        while let Some(segment) = self.log.get_head_without_spare().filter(|_| self.log.is_out_of_space()) {
            let deadline = {
                let mut delay = self.admission.decision_delay.lock();
                delay.take_if(|(delayed_segment, _)| *delayed_segment != segment);
                delay.get_or_insert_with(|| (segment, Instant::now() + MAX_DECISION_DELAY)).1
            };
            if Instant::now() >= deadline {
                return;
            }
            sleep(SPARE_SEGMENT_POLL_INTERVAL).await;
        }
    }

    /// Returns `None` unless the volume is full.
    pub async fn lock_spending_if_full(&self) -> Option<MutexGuard<'_, ()>> {
        match self.admission.is_storage_full.load(Ordering::Relaxed) {
            true => Some(self.reserve.spending_lock.lock().await),
            false => None,
        }
    }

    /// Admits a record of about `byte_count` bytes.
    pub fn reserve_storage(&self, stores_values: bool, byte_count: usize) -> Result<(), Refusal> {
        self.check_storage(stores_values)?;
        let byte_count = byte_count as i64;
        if stores_values
            && self.admission.usage.writable_bytes.fetch_sub(byte_count, Ordering::Relaxed) < byte_count
        {
            self.admission.usage.writable_bytes.fetch_add(byte_count, Ordering::Relaxed);
            return Err(refuse_storage_full());
        }
        Ok(())
    }

    /// Returns when the reserve can take the branch's record. The log is written in order, so a record
    /// that found no space after its admission would block every later decision.
    pub async fn admit_large_record(self: &Arc<Self>, branch: &ActiveBranch) -> Result<(), Refusal> {
        let (record_bytes, stores_values) = {
            let workspace = branch.workspace.lock();
            (workspace.byte_count as u64, workspace.has_puts())
        };
        let mut admitted_bytes = 0;
        loop {
            self.check_storage(stores_values)?;
            let pending_bytes = self.log.get_pending_bytes();
            let is_covered = self.reserve.get_covered_write_bytes() >= pending_bytes + record_bytes;
            if pending_bytes > MAX_UNSYNCED_BYTES {
                let sequence = self.log.get_end_position().sequence;
                self.log.wait_until_durable(sequence).await.map_err(|_| self.refuse_stopped())?;
            } else if is_covered || admitted_bytes >= pending_bytes + record_bytes {
                return Ok(());
            } else {
                // Rounded up, so that the reserve is extended only a few times.
                admitted_bytes = record_bytes + pending_bytes.next_power_of_two();
                let node = self.clone();
                let job = move || node.extend_reserve(record_bytes, admitted_bytes, stores_values);
                match self.environment.run_blocking(job).await {
                    Some(Ok(true)) => {}
                    Some(Ok(false)) => return Err(refuse_storage_full()),
                    Some(Err(error)) => {
                        self.report_background_error(error.into());
                        return Err(self.refuse_stopped());
                    }
                    None => return Err(self.refuse_stopped()),
                }
            }
        }
    }
}
