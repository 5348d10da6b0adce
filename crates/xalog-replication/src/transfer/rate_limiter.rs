//! A token bucket that also chooses the size of each chunk.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::file_set::MAX_CHUNK_SIZE;

const MIN_PACED_CHUNK_SIZE: u32 = 256 << 10;

struct Bucket {
    bytes_per_second: f64,
    /// The tokens up to this time are used.
    empty_time: Instant,
}

/// A chunk takes all tokens. So a fast destination gets small chunks at even intervals, behind which a batch barely
/// queues, and a slow or distant one gets the large chunks that it needs to reach the rate.
#[derive(Default)]
pub struct RateLimiter(Mutex<Option<Bucket>>);

impl RateLimiter {
    /// `None` removes the limit.
    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        let mut bucket = self.0.lock();
        let empty_time = bucket.as_ref().map_or_else(Instant::now, |bucket| bucket.empty_time);
        *bucket = bytes_per_second.map(|rate| Bucket { bytes_per_second: rate as f64, empty_time });
    }

    /// Returns the length of the next chunk, at most `max_length`, once it is due.
    pub(super) async fn acquire_bytes(&self, max_length: u32) -> u32 {
        let now = Instant::now();
        let (length, due_time) = match &mut *self.0.lock() {
            None => return max_length,
            Some(Bucket { bytes_per_second, empty_time }) => {
                let token_count = ((now - *empty_time).as_secs_f64() * *bytes_per_second) as u32;
                let length = token_count.clamp(MIN_PACED_CHUNK_SIZE, MAX_CHUNK_SIZE).min(max_length);
                let missing_count = length.saturating_sub(token_count);
                *empty_time = now.max(*empty_time)
                    + Duration::from_secs_f64(f64::from(missing_count) / *bytes_per_second);
                (length, *empty_time)
            }
        };
        if due_time > now {
            sleep_until(due_time).await;
        }
        length
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn chunks_grow_with_the_latency_of_the_destination_and_keep_the_rate() {
        for (latency_ms, expected_length) in [(0, MIN_PACED_CHUNK_SIZE), (20, 2_000_000)] {
            let (limiter, start_time, mut lengths) = (RateLimiter::default(), Instant::now(), Vec::new());
            limiter.set_rate(Some(100_000_000));
            while start_time.elapsed() < Duration::from_secs(1) {
                lengths.push(limiter.acquire_bytes(MAX_CHUNK_SIZE).await);
                sleep(Duration::from_millis(latency_ms)).await;
            }
            assert_eq!(lengths.last(), Some(&expected_length));
            let byte_count: u32 = lengths.iter().sum();
            assert!((95_000_000..101_000_000).contains(&byte_count), "{byte_count} bytes in 1 s");
        }
    }
}
