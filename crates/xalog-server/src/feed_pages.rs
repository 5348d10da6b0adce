//! The memory of the change feed's large pages, and the division of a page into the chunks that the transport gets.

use std::sync::{Arc, Weak};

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
const PAGE_STALL_TIMEOUT: Duration = Duration::from_secs(160);
/// So does one that takes longer than this for [`RATE_SAMPLE_BYTES`], unless its page is protected.
const RATE_SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);
const RATE_SAMPLE_BYTES: usize = 2 << 20;
/// The oldest pages are protected up to this total, or slow consumers would disconnect each other forever. The rest of
/// the budget has room for the largest commit, so slow consumers cannot block a fast one.
const PROTECTED_BYTES: usize = LARGE_PAGE_BUDGET_BYTES / 2;

struct PageProgress {
    chunk_time: Instant,
    sample_start_time: Instant,
    sample_byte_count: usize,
}

pub(crate) struct PageReservation {
    permit: OwnedSemaphorePermit,
    close_signal: Arc<CloseSignal>,
    progress: Mutex<PageProgress>,
}

impl PageReservation {
    pub fn record_progress(&self, byte_count: usize) {
        let mut progress = self.progress.lock();
        progress.chunk_time = Instant::now();
        progress.sample_byte_count += byte_count;
        if progress.sample_byte_count >= RATE_SAMPLE_BYTES {
            (progress.sample_start_time, progress.sample_byte_count) = (progress.chunk_time, 0);
        }
    }
}

pub(crate) struct LargePageBudget {
    bytes: Arc<Semaphore>,
    /// Oldest first.
    reservations: Mutex<Vec<Weak<PageReservation>>>,
}

impl Default for LargePageBudget {
    fn default() -> Self {
        Self { bytes: Semaphore::new(LARGE_PAGE_BUDGET_BYTES).into(), reservations: Mutex::default() }
    }
}

/// Selects stalled and then slow consumers, until their pages have `missing_bytes`. `reservations` has the oldest first.
fn select_evictions(
    reservations: &[Weak<PageReservation>],
    mut missing_bytes: usize,
) -> Vec<Arc<PageReservation>> {
    let (mut stalled, mut slow, mut older_bytes) = (Vec::new(), Vec::new(), 0);
    for reservation in reservations.iter().filter_map(Weak::upgrade) {
        let PageProgress { chunk_time, sample_start_time, .. } = *reservation.progress.lock();
        let is_oldest = older_bytes == 0;
        older_bytes += reservation.permit.num_permits();
        let is_protected = is_oldest || older_bytes <= PROTECTED_BYTES;
        if chunk_time.elapsed() >= PAGE_STALL_TIMEOUT {
            stalled.push(reservation);
        } else if !is_protected && sample_start_time.elapsed() >= RATE_SAMPLE_TIMEOUT {
            slow.push(reservation);
        }
    }
    let is_needed = |reservation: &Arc<PageReservation>| {
        let is_needed = missing_bytes > 0;
        missing_bytes = missing_bytes.saturating_sub(reservation.permit.num_permits());
        is_needed
    };
    // The newest page loses the least progress.
    stalled.into_iter().chain(slow.into_iter().rev()).take_while(is_needed).collect()
}

impl LargePageBudget {
    /// A refusal closes the connections of as many stalled or slow consumers as its retry needs. Nothing else frees
    /// the bytes that the transport holds, and such a consumer resumes from its position.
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
            let (close_signal, now) = (close_signal.clone(), Instant::now());
            let progress = PageProgress { chunk_time: now, sample_start_time: now, sample_byte_count: 0 };
            let reservation = Arc::new(PageReservation { permit, close_signal, progress: progress.into() });
            reservations.push(Arc::downgrade(&reservation));
            return Ok(Some(reservation));
        }
        for reservation in
            select_evictions(&reservations, byte_count.saturating_sub(self.bytes.available_permits()))
        {
            let reason = "its change feed is unread or slow, and the node lacks memory for other consumers";
            reservation.close_signal.close_connection(reason);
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

    const PAGE_BYTES: usize = 56 << 20;

    /// Fills the budget with one page for each rate. Returns the indexes of those that one more page evicts.
    async fn list_evicted_indexes(bytes_per_second: [usize; 4], duration_seconds: u64) -> Vec<usize> {
        let budget = LargePageBudget::default();
        let reserve_page = || budget.reserve_page(PAGE_BYTES, &CloseSignal::new(([127, 0, 0, 1], 1).into()));
        let reservations = bytes_per_second.map(|_| reserve_page().unwrap().unwrap());
        for _ in 0..duration_seconds {
            sleep(Duration::from_secs(1)).await;
            for (reservation, rate) in reservations.iter().zip(bytes_per_second).filter(|pair| pair.1 > 0) {
                reservation.record_progress(rate);
            }
        }
        assert!(reserve_page().is_err());
        (0..4).filter(|&index| reservations[index].close_signal.is_closed()).collect()
    }

    /// Each consumer takes one chunk per `chunk_interval`, and starts its page again after an eviction.
    #[tokio::test(start_paused = true)]
    async fn slow_consumers_that_exceed_the_budget_all_finish() {
        const CONSUMER_COUNT: usize = 14;
        const CHUNK_COUNT: usize = PAGE_BYTES / CHUNK_BYTES;
        for chunk_interval in [Duration::from_millis(650), Duration::from_secs(12)] {
            let (budget, mut eviction_count) = (LargePageBudget::default(), 0);
            let mut consumers: Vec<(Option<Arc<PageReservation>>, usize)> = vec![(None, 0); CONSUMER_COUNT];
            // Enough for one consumer at a time.
            for _ in 0..CONSUMER_COUNT * CHUNK_COUNT {
                sleep(chunk_interval).await;
                consumers.retain_mut(|(reservation, chunk_count)| {
                    match reservation {
                        None => {
                            let close_signal = CloseSignal::new(([127, 0, 0, 1], 1).into());
                            *reservation = budget.reserve_page(PAGE_BYTES, &close_signal).ok().flatten();
                        }
                        Some(page) if page.close_signal.is_closed() => {
                            (*reservation, *chunk_count) = (None, 0);
                            eviction_count += 1;
                        }
                        Some(page) => {
                            page.record_progress(CHUNK_BYTES);
                            *chunk_count += 1;
                        }
                    }
                    *chunk_count < CHUNK_COUNT
                });
            }
            assert_eq!(consumers.len(), 0, "consumers are unfinished with chunk_interval {chunk_interval:?}");
            assert!(eviction_count > 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_consumers_yield_the_newest_page_to_another() {
        assert_eq!(list_evicted_indexes([200_000; 4], 4).await, [0; 0]);
        assert_eq!(list_evicted_indexes([200_000; 4], 5).await, [3]);
        assert_eq!(list_evicted_indexes([200_000, 200_000, 200_000, 600_000], 30).await, [2]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_pages_are_evicted_only_after_the_stall_timeout() {
        assert_eq!(list_evicted_indexes([0, 1, 600_000, 600_000], 159).await, [0; 0]);
        assert_eq!(list_evicted_indexes([1, 0, 1, 1], 160).await, [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_page_is_protected_even_if_it_takes_the_whole_budget() {
        let budget = LargePageBudget::default();
        let reserve_page =
            || budget.reserve_page(LARGE_PAGE_BUDGET_BYTES, &CloseSignal::new(([127, 0, 0, 1], 1).into()));
        let reservation = reserve_page().unwrap().unwrap();
        for (seconds, expects_eviction) in [(12, false), (159, false), (160, true)] {
            reservation.record_progress(CHUNK_BYTES);
            sleep(Duration::from_secs(seconds)).await;
            assert!(reserve_page().is_err());
            assert_eq!(reservation.close_signal.is_closed(), expects_eviction);
        }
    }
}
