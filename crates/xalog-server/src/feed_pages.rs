//! The memory of the change feed's large pages, and the division of a page into the chunks that the transport gets.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use prost::{
    bytes::Bytes,
    encoding::{WireType, encode_key, encode_varint},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Duration, Instant},
};
use xalog_proto::{Error, ErrorCode};

use crate::{connection::CloseSignal, framing::put_prefix, status_code::create_error};

/// Each subscription may hold a page of this size. Larger ones share [`LARGE_PAGE_BUDGET_BYTES`].
const MAX_SMALL_PAGE_BYTES: usize = 2 << 20;
const LARGE_PAGE_BUDGET_BYTES: usize = 256 << 20;
/// A client's timeout applies to one fragment, and the node observes a consumer's progress in these units.
const CHUNK_BYTES: usize = 128 << 10;
/// Of `SubscribeResponse.commits_fragment`.
const FRAGMENT_FIELD_NUMBER: u32 = 5;
/// A consumer that has taken no chunk for this long loses its connection if another one needs its page's memory.
const PAGE_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// See [`LargePageBudget::stall_timeout`].
const MAX_PAGE_STALL_TIMEOUT: Duration = Duration::from_secs(160);

pub(crate) struct PageReservation {
    permit: OwnedSemaphorePermit,
    close_signal: Arc<CloseSignal>,
    progress_time: Mutex<Instant>,
    is_evicted: AtomicBool,
    stall_timeout: Arc<Mutex<Duration>>,
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        if !*self.is_evicted.get_mut() {
            *self.stall_timeout.lock() = PAGE_STALL_TIMEOUT;
        }
    }
}

impl PageReservation {
    pub fn record_progress(&self) {
        *self.progress_time.lock() = Instant::now();
    }
}

pub(crate) struct LargePageBudget {
    bytes: Arc<Semaphore>,
    /// Oldest first.
    reservations: Mutex<Vec<Weak<PageReservation>>>,
    /// Doubles with each eviction until a page ends without one. Otherwise consumers that take longer for a chunk
    /// would disconnect each other forever.
    stall_timeout: Arc<Mutex<Duration>>,
}

impl Default for LargePageBudget {
    fn default() -> Self {
        Self {
            bytes: Semaphore::new(LARGE_PAGE_BUDGET_BYTES).into(),
            reservations: Mutex::default(),
            stall_timeout: Arc::new(PAGE_STALL_TIMEOUT.into()),
        }
    }
}

impl LargePageBudget {
    /// A refusal closes the connections of as many stalled consumers as its retry needs. Nothing else frees the
    /// bytes that the transport holds, and such a consumer resumes from its position.
    pub fn reserve_page(
        &self,
        byte_count: usize,
        close_signal: &Arc<CloseSignal>,
    ) -> Result<Option<Arc<PageReservation>>, Error> {
        if byte_count <= MAX_SMALL_PAGE_BYTES {
            return Ok(None);
        }
        let (byte_count, mut reservations) =
            (byte_count.min(LARGE_PAGE_BUDGET_BYTES), self.reservations.lock());
        reservations.retain(|reservation| reservation.strong_count() > 0);
        if let Ok(permit) = self.bytes.clone().try_acquire_many_owned(byte_count as u32) {
            let (close_signal, progress_time) = (close_signal.clone(), Instant::now().into());
            let reservation = Arc::new(PageReservation {
                permit,
                close_signal,
                progress_time,
                is_evicted: false.into(),
                stall_timeout: self.stall_timeout.clone(),
            });
            reservations.push(Arc::downgrade(&reservation));
            return Ok(Some(reservation));
        }
        let (mut free_bytes, stall_timeout) = (self.bytes.available_permits(), *self.stall_timeout.lock());
        for reservation in reservations.iter().filter_map(Weak::upgrade) {
            if free_bytes < byte_count && reservation.progress_time.lock().elapsed() >= stall_timeout {
                if !reservation.is_evicted.swap(true, Relaxed) {
                    *self.stall_timeout.lock() = MAX_PAGE_STALL_TIMEOUT.min(2 * stall_timeout);
                }
                let reason = "its change feed is unread, and the node lacks memory for other consumers";
                reservation.close_signal.close_connection(reason);
                free_bytes += reservation.permit.num_permits();
            }
        }
        let message =
            format!("other consumers' unread responses leave no memory for one of {byte_count} bytes");
        Err(create_error(ErrorCode::Overloaded, message))
    }
}

/// Returns the framed messages of a page, without copying `commits`. `remainder` has its response's other fields.
pub(crate) fn split_page(commits: Bytes, remainder: Vec<u8>, accepts_fragments: bool) -> Vec<Bytes> {
    let slices = commits.chunks(CHUNK_BYTES).map(|chunk| commits.slice_ref(chunk));
    let create_prefix = |length| {
        let mut prefix = Vec::new();
        put_prefix(&mut prefix, length);
        prefix
    };
    let mut chunks = Vec::<Bytes>::new();
    if accepts_fragments && commits.len() > CHUNK_BYTES {
        for slice in slices {
            let mut header = Vec::new();
            encode_key(FRAGMENT_FIELD_NUMBER, WireType::LengthDelimited, &mut header);
            encode_varint(slice.len() as u64, &mut header);
            chunks.extend([[create_prefix(header.len() + slice.len()), header].concat().into(), slice]);
        }
        chunks.push(create_prefix(remainder.len()).into());
    } else {
        chunks.push(create_prefix(commits.len() + remainder.len()).into());
        chunks.extend(slices);
    }
    chunks.push(remainder.into());
    chunks
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn consumers_that_need_12_s_for_a_chunk_stop_disconnecting_each_other() {
        let budget = LargePageBudget::default();
        let reserve_page =
            || budget.reserve_page(LARGE_PAGE_BUDGET_BYTES, &CloseSignal::new(([127, 0, 0, 1], 1).into()));
        let is_evicted_after = async |seconds| {
            let reservation = reserve_page().unwrap().unwrap();
            sleep(Duration::from_secs(seconds)).await;
            assert!(reserve_page().is_err());
            reservation.is_evicted.load(Relaxed)
        };
        for (seconds, expects_eviction) in [(12, true), (12, true), (12, false), (5, true)] {
            assert_eq!(is_evicted_after(seconds).await, expects_eviction);
        }
    }
}
