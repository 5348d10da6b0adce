//! Request latencies and error counts, sharded so that streams on different cores share no cache line.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use xalog_proto::{ErrorCode, Request, Response};

use crate::tuning::METRICS_SHARD_COUNT;

/// Upper bounds of the latency buckets. One more bucket counts everything slower.
pub(crate) const LATENCY_BOUNDS_US: [u64; 14] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 2_500_000,
    10_000_000,
];
const ERROR_CODE_COUNT: usize = 32;

macro_rules! define_calls {
    ($($variant:ident),*) => {
        #[derive(Clone, Copy, Debug)]
        pub(crate) enum Call {
            $($variant),*
        }

        impl Call {
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }

        impl From<&Request> for Call {
            fn from(request: &Request) -> Self {
                match request {
                    $(Request::$variant(_) => Self::$variant),*
                }
            }
        }
    };
}

define_calls!(
    Execute,
    Prepare,
    Commit,
    Rollback,
    Recover,
    Read,
    ReleaseOutcomes,
    GetStoreInfo,
    GetBranch,
    Forget,
    CreateSnapshot,
    AdvanceSnapshot,
    ReleaseSnapshot
);

#[derive(Default)]
struct LatencyHistogram {
    bucket_counts: [AtomicU64; LATENCY_BOUNDS_US.len() + 1],
    sum_us: AtomicU64,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard {
    latencies: [LatencyHistogram; Call::ALL.len()],
    error_counts: [AtomicU64; ERROR_CODE_COUNT],
}

#[derive(Default)]
pub(crate) struct RequestMetrics {
    shards: [Arc<Shard>; METRICS_SHARD_COUNT],
    next_shard_index: AtomicUsize,
}

impl RequestMetrics {
    pub fn create_recorder(&self) -> RequestRecorder {
        RequestRecorder(
            self.shards[self.next_shard_index.fetch_add(1, Relaxed) % METRICS_SHARD_COUNT].clone(),
        )
    }

    /// The count in each bucket, not cumulative, and the sum of the latencies.
    pub fn get_latencies(&self, call: Call) -> ([u64; LATENCY_BOUNDS_US.len() + 1], Duration) {
        let index = call as usize;
        let counts = std::array::from_fn(|bucket| {
            self.sum_shards(|shard| &shard.latencies[index].bucket_counts[bucket])
        });
        (counts, Duration::from_micros(self.sum_shards(|shard| &shard.latencies[index].sum_us)))
    }

    pub fn get_error_counts(&self) -> impl Iterator<Item = (ErrorCode, u64)> {
        let codes = (1..ERROR_CODE_COUNT as i32).filter_map(|number| ErrorCode::try_from(number).ok());
        codes.map(|code| (code, self.sum_shards(|shard| &shard.error_counts[code as usize])))
    }

    fn sum_shards(&self, get_counter: impl Fn(&Shard) -> &AtomicU64) -> u64 {
        self.shards.iter().map(|shard| get_counter(shard).load(Relaxed)).sum()
    }
}

pub(crate) struct RequestRecorder(Arc<Shard>);

impl RequestRecorder {
    /// `call` is `None` for a request that named no known call.
    pub fn record_response(&self, call: Option<Call>, latency: Duration, response: &Response) {
        if let Some(call) = call {
            let histogram = &self.0.latencies[call as usize];
            let latency_us = latency.as_micros() as u64;
            let bucket = LATENCY_BOUNDS_US.partition_point(|&bound| bound < latency_us);
            histogram.bucket_counts[bucket].fetch_add(1, Relaxed);
            histogram.sum_us.fetch_add(latency_us, Relaxed);
        }
        if let Response::Error(error) = response {
            self.0.error_counts[error.code() as usize].fetch_add(1, Relaxed);
        }
    }
}
