//! The memory of branches and of reads, and the count of prepared branches.
//!
//! In-doubt branches can hold all of `max_branch_memory_bytes` for hours, and more than that after a
//! restart with a lower limit. Reads of other keys must not depend on it, so they have two more sources.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use xalog_proto::OverloadLimit;

use crate::{
    admission::OvercommitQueue,
    format::records::PrepareRecord,
    locks::fields::Field,
    options::Limits,
    request_error::RequestError,
    space::estimate_vote_bytes,
    tuning::{
        BRANCH_OVERHEAD, COUNTER_OVERHEAD, FIELD_OVERHEAD, KEY_COPY_COUNT, LOCK_OVERHEAD,
        MEMORY_RESERVATION_STEP, UNRESERVED_READ_BYTES,
    },
};

/// A prepare writes all of these, so they share one cache line.
#[derive(Default)]
pub struct Usage {
    pub memory_bytes: AtomicUsize,
    /// The part of `memory_bytes` that reads outside any branch hold.
    read_memory_bytes: AtomicUsize,
    prepared_count: AtomicUsize,
    /// The sum of [`estimate_vote_bytes`].
    prepared_bytes: AtomicU64,
}

#[derive(Default)]
pub struct FlowControl {
    /// Padded, because every branch reads its neighbours in [`crate::engine::Node`].
    pub usage: CachePadded<Usage>,
    pub overcommit_queue: OvercommitQueue,
}

/// One workspace's share of the memory limit.
#[derive(Default)]
pub struct MemoryCharge {
    used_bytes: usize,
    reserved_bytes: usize,
    /// The workspace belongs to a read outside any branch.
    is_read: bool,
}

impl MemoryCharge {
    pub fn for_read() -> Self {
        Self { is_read: true, ..Self::default() }
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    pub fn add_bytes(
        &mut self,
        byte_count: usize,
        flow_control: &FlowControl,
        limits: &Limits,
    ) -> Result<(), RequestError> {
        let usable_bytes = self.reserved_bytes + if self.is_read { UNRESERVED_READ_BYTES } else { 0 };
        let missing_bytes = (self.used_bytes + byte_count).saturating_sub(usable_bytes);
        if missing_bytes > 0 {
            self.reserve_bytes(missing_bytes + MEMORY_RESERVATION_STEP, flow_control, limits)?;
        }
        self.used_bytes += byte_count;
        Ok(())
    }

    /// The bytes stay reserved up to two steps, for the next request.
    pub fn subtract_bytes(&mut self, byte_count: usize, flow_control: &FlowControl) {
        self.used_bytes = self.used_bytes.saturating_sub(byte_count);
        self.release_bytes(
            self.reserved_bytes.saturating_sub(self.used_bytes + 2 * MEMORY_RESERVATION_STEP),
            flow_control,
        );
    }

    pub fn release_reservation(mut self, flow_control: &FlowControl) {
        self.release_bytes(self.reserved_bytes, flow_control);
    }

    fn reserve_bytes(
        &mut self,
        byte_count: usize,
        flow_control: &FlowControl,
        limits: &Limits,
    ) -> Result<(), RequestError> {
        self.reserved_bytes += byte_count;
        let total_bytes = flow_control.usage.memory_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        let fits_read_memory = self.is_read
            && flow_control.usage.read_memory_bytes.fetch_add(byte_count, Relaxed) + byte_count
                <= limits.get_min_read_memory_bytes();
        let limit = limits.max_branch_memory_bytes;
        if total_bytes <= limit || fits_read_memory {
            return Ok(());
        }
        let advice = match !self.is_read && self.reserved_bytes > limit {
            true => "; this branch alone exceeds it, so divide the transaction or raise --branch-memory",
            false => "",
        };
        self.release_bytes(byte_count, flow_control);
        let message =
            format!("branch memory would be {total_bytes} bytes, which exceeds the limit of {limit}{advice}");
        Err(RequestError::from_limit(OverloadLimit::BranchMemory, message))
    }

    fn release_bytes(&mut self, byte_count: usize, flow_control: &FlowControl) {
        if byte_count == 0 {
            return;
        }
        self.reserved_bytes -= byte_count;
        flow_control.usage.memory_bytes.fetch_sub(byte_count, Relaxed);
        if self.is_read {
            flow_control.usage.read_memory_bytes.fetch_sub(byte_count, Relaxed);
        }
    }
}

pub fn estimate_field_memory(fields: &[Field]) -> usize {
    fields.iter().map(|field| if field.is_add { COUNTER_OVERHEAD } else { FIELD_OVERHEAD }).sum()
}

/// Includes its copy in the bytes of a checkpoint, which are in memory while it is written, read or sent.
fn estimate_vote_memory(vote: &PrepareRecord) -> usize {
    let key_lengths = vote.keys.iter().map(|locked| locked.key.len());
    let range_lengths = vote.ranges.iter().map(|range| range.start.len() + 2 * range.end.len());
    let lock_bytes: usize =
        key_lengths.chain(range_lengths).map(|length| KEY_COPY_COUNT * length + LOCK_OVERHEAD).sum();
    BRANCH_OVERHEAD
        + 2 * vote.get_text_length()
        + lock_bytes
        + vote.keys.iter().map(|locked| estimate_field_memory(locked.access.get_fields())).sum::<usize>()
        + vote.list_merged_rows().map(|(_, value_length)| value_length as usize).sum::<usize>()
}

impl FlowControl {
    /// Counts a prepared branch in place of the `reserved_bytes` of its workspace.
    pub fn add_prepared(
        &self,
        vote: &PrepareRecord,
        reserved_bytes: usize,
        max_count: usize,
    ) -> Result<(), RequestError> {
        let count = self.usage.prepared_count.fetch_add(1, Relaxed) + 1;
        if count > max_count {
            self.usage.prepared_count.fetch_sub(1, Relaxed);
            let message =
                format!("prepared branch count would be {count}, which exceeds the limit of {max_count}");
            return Err(RequestError::from_limit(OverloadLimit::PreparedBranches, message));
        }
        self.usage.memory_bytes.fetch_add(estimate_vote_memory(vote).wrapping_sub(reserved_bytes), Relaxed);
        self.usage.prepared_bytes.fetch_add(estimate_vote_bytes(vote), Relaxed);
        Ok(())
    }

    pub fn get_prepared_bytes(&self) -> u64 {
        self.usage.prepared_bytes.load(Relaxed)
    }

    pub fn remove_prepared(&self, vote: &PrepareRecord) {
        self.usage.prepared_count.fetch_sub(1, Relaxed);
        self.usage.prepared_bytes.fetch_sub(estimate_vote_bytes(vote), Relaxed);
        self.usage.memory_bytes.fetch_sub(estimate_vote_memory(vote), Relaxed);
    }
}
