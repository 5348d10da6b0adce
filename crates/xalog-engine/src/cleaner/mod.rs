//! The cleaner: it copies what is live in some segments, the victims, into one sealed segment.
//!
//! A pass plans (`policy`), copies (`copy`, into `output`), waits until all that it observed is
//! durable, lists the output, points the index and the in-doubt branches at it (`swap`), and
//! retires the victims. The next checkpoint removes them. A crash at any step leaves the victims
//! listed, and at most a redundant output. `docs/cleaner.md` argues why each drop is safe.

mod borrowed;
mod copy;
mod full_volume;
mod output;
mod policy;
mod swap;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_log::SegmentId;
use xalog_platform::thread_priority::ThreadPriority;

pub use self::policy::measure_space;
use self::{
    copy::{Copier, CopyError},
    policy::{CleaningMode, Plan},
};
use crate::{
    background::trigger::{Trigger, answer_requests},
    checkpoint::STORAGE_FULL_RETRY_INTERVAL,
    engine::Node,
    error::StoreError,
    state::segments::Availability,
};

const THREAD_COUNT: usize = 2;
/// New branches are slowed within this share of the limit on the log's files.
const SLOWDOWN_SHARE: f64 = 1.0 / 32.0;

#[derive(Default)]
pub struct Cleaner {
    pub trigger: Trigger,
    /// A thorough pass takes each of these once, however little of it is dead.
    pub requested_segments: Mutex<BTreeSet<SegmentId>>,
    /// As of the latest plan: the limit on the log's files, and whether a pass is running or due.
    max_log_bytes: AtomicU64,
    has_victims: AtomicBool,
    /// Since when deletes are refused for lack of space, and no pass, merge or checkpoint can free any.
    stall_start_time: Mutex<Option<Instant>>,
    /// A large record is in memory twice while it is copied, so only one pass at a time copies one.
    large_batch_lock: tokio::sync::Mutex<()>,
}

impl Node {
    /// 0 where new branches begin to be slowed, and 1 at the limit on the log's files, where they stop. It
    /// is 0 unless a pass or a checkpoint is going to remove some, so throttling always ends.
    pub fn compute_cleaner_pressure(&self) -> f64 {
        // The limit is zero before the first plan.
        let max_log_bytes = self.cleaner.max_log_bytes.load(Ordering::Relaxed);
        let will_remove_files = self.options.is_cleaner_enabled
            && max_log_bytes > 0
            && (self.cleaner.has_victims.load(Ordering::Relaxed)
                || !self.state.segments.lock().retired.is_empty());
        if !will_remove_files {
            return 0.0;
        }
        let log_bytes = self.log.get_manifest().sum_segment_lengths() + self.log.get_recyclable_bytes();
        1.0 + (log_bytes as f64 / max_log_bytes as f64 - 1.0) / SLOWDOWN_SHARE
    }

    pub fn is_cleaner_behind(&self) -> bool {
        self.compute_cleaner_pressure() > 0.0
    }

    pub fn start_cleaner(self: &Arc<Self>) {
        for _ in 0..THREAD_COUNT {
            self.spawn_worker("cleaner", |node| Box::pin(node.run_cleaner()));
        }
    }

    async fn run_cleaner(self: &Arc<Self>) {
        self.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        while !self.is_stopped() {
            let requests = self.cleaner.trigger.take_requests();
            let result = if !requests.is_empty() {
                let result = self.clean_thoroughly().await;
                answer_requests(requests, &result);
                result.map(|()| true)
            } else if !self.options.is_cleaner_enabled {
                Ok(false)
            } else if self.space.is_full() {
                self.run_pass(CleaningMode::Full).await
            } else {
                self.run_pass(CleaningMode::Normal).await
            };
            match result {
                Ok(true) => {}
                Ok(false) => self.cleaner.trigger.wait_for_wake_or_timeout().await,
                Err(error) => {
                    self.report_background_error(error);
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Under load new garbage never stops coming, so the number of passes is bounded. A segment
    /// takes up to three: for its values, to advance its horizon, and for its tombstones.
    async fn clean_thoroughly(self: &Arc<Self>) -> Result<(), StoreError> {
        let mut remaining_pass_count = 3 * self.log.get_manifest().segments.len();
        while remaining_pass_count > 0 && !self.is_stopped() {
            let has_other_pass = self
                .state
                .segments
                .lock()
                .segments
                .values()
                .any(|usage| usage.availability == Availability::Busy);
            if !self.run_pass(CleaningMode::Full).await? {
                if !has_other_pass {
                    break;
                }
                sleep(Duration::from_millis(10)).await;
                continue;
            }
            remaining_pass_count -= 1;
        }
        Ok(())
    }

    /// Returns whether there was anything to clean.
    async fn run_pass(self: &Arc<Self>, mode: CleaningMode) -> Result<bool, StoreError> {
        self.environment.yield_at("cleaner.before_plan").await;
        let allocation_guard = self.acquire_cleaning_permit().await;
        let volume = allocation_guard.as_ref().map(|_| self.inspect_volume()).transpose()?;
        let Some(plan) = self.plan_pass(mode, volume) else { return Ok(false) };
        let result = match self.clean_victims(&plan).await {
            Err(CopyError::DamagedVictim(_, error)) if self.repair_from_mirror(&error).await => Ok(()),
            result => result,
        };
        let mut segments = self.state.segments.lock();
        plan.victims.iter().for_each(|victim| segments.set_availability(*victim, Availability::Cleanable));
        match result {
            Ok(()) => Ok(true),
            Err(CopyError::Exhausted(error)) => {
                tracing::warn!(%error, "the cleaner will try a segment again");
                Ok(false)
            }
            Err(CopyError::DamagedVictim(victim, error)) => {
                tracing::error!(%error, "the cleaner leaves a damaged segment as it is");
                segments.set_availability(victim, Availability::Damaged);
                Ok(true)
            }
            Err(CopyError::Store(error)) => Err(error),
        }
    }

    async fn clean_victims(self: &Arc<Self>, plan: &Plan) -> Result<(), CopyError> {
        let mut copier = Copier::new(self, plan);
        for victim in &plan.victims {
            copier.copy_victim(*victim).await.map_err(CopyError::separate_exhaustion)?;
            // The estimate was low. The remaining victims are left for another pass.
            if copier.output.get_length() >= plan.output_size {
                break;
            }
        }
        let (victims, output) = copier.finish()?;
        self.environment.yield_at("cleaner.after_copy").await;
        // Records were dropped because of newer ones, which a crash must not take back.
        self.log.wait_until_durable(self.log.get_end_position().sequence).await?;
        let Some(output) = output.publish()? else {
            self.retire_victims(&victims, None);
            return Ok(());
        };
        self.counters.add_cleaner_output(output.length);
        {
            let mut segments = self.state.segments.lock();
            let usage = segments.segments.entry(output.segment).or_default();
            (usage.summary, usage.availability) = (output.summary.clone(), Availability::Busy);
        }
        self.environment.yield_at("cleaner.after_publish").await;
        let superseded_bytes = self.swap_locations(&output.relocations, plan.generation).await?;
        self.environment.yield_at("cleaner.after_swap").await;
        self.retire_victims(
            &victims,
            Some((output.segment, output.summary.copied_bytes as i64 - superseded_bytes)),
        );
        Ok(())
    }

    /// `output` comes with its live bytes.
    fn retire_victims(&self, victims: &[SegmentId], output: Option<(SegmentId, i64)>) {
        let (mut segments, shards) = self.state.lock_segments_and_shards();
        // Earlier changes to the victims are already reflected in the output's live bytes.
        segments.collect_changes(shards);
        if let Some((segment, live_bytes)) = output {
            segments.add_live_bytes(segment, live_bytes);
            segments.set_availability(segment, Availability::Cleanable);
        }
        victims
            .iter()
            .for_each(|victim| segments.retire_segment(*victim, output.map(|(segment, _)| segment)));
        self.counters.add_cleaned_segments(victims.len());
    }
}
