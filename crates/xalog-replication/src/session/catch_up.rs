//! Fills a follower that cannot be sent batches. `journal/refill.md` has the reasons.
//!
//! While it lacks much, rounds of *pre-copy* stage the segments that the log lists at that time. They pin nothing, so
//! they take none of the leader's space, and send no segment that the cleaner has replaced. One pinned round ends them.

use tokio::time::timeout;
use xalog_engine::ownership::is_table_file_name;
use xalog_log::{LogTip, SegmentPin};

use super::{
    Session,
    file_sets::{SLOW_FOLLOWER_MESSAGE, repeat_periodically},
};
use crate::{
    error::{ReplicationError, Result, fail},
    file_set::{FileEntry, FileSet},
    protocol::Link,
    transfer::{Pace, Transfer},
    tuning::{HEARTBEAT_INTERVAL, MAX_STREAMED_SEGMENT_COUNT},
};

/// Beside commits, a catch-up gains on the log by about this many bytes a second.
const BASE_RATE: u64 = 128 << 20;
/// The same while the leader is much slower than its followers, probably because of the catch-up.
const SLOW_LEADER_BASE_RATE: u64 = BASE_RATE / 8;
/// The log, the cleaner's output and the index usually grow by less than this multiple of the log's write rate.
const WRITE_AMPLIFICATION: u64 = 4;

struct Progress {
    /// Of the segments that the follower lacked before the last round.
    missing_bytes: u64,
    /// Doubles after each round that has not halved `missing_bytes`, so only the follower can prevent convergence.
    rate_factor: u64,
    /// The repair of a damaged table needs a write quorum, so a follower that completes one gets its index later.
    omits_index: bool,
}

/// The segments among `files` that no longer grow, in the order in which the cleaner is least likely to remove them.
fn list_full_segments(files: &[FileEntry], file_set: &FileSet) -> Vec<FileEntry> {
    let is_full = |file: &&FileEntry| {
        file.get_segment().is_some_and(|segment| segment != file_set.tip.next_batch.segment)
    };
    let mut segments = Vec::from_iter(files.iter().rev().filter(is_full).cloned());
    segments.sort_by_key(|file| file.get_segment().is_some_and(|segment| segment.is_head()));
    segments
}

impl Session<'_> {
    /// Returns the follower's new tip, and a pin of the batches after it.
    pub(super) async fn send_catch_up_file_sets(&self, link: &Link) -> Result<(LogTip, SegmentPin)> {
        tracing::info!(address = self.address, "sending a file set to a follower");
        let transfer = self.connect_transfer(Pace::CATCH_UP)?;
        let mut progress = Progress { missing_bytes: u64::MAX, rate_factor: 1, omits_index: false };
        loop {
            let rate_factor = progress.rate_factor;
            let result = tokio::select! {
                biased;
                never = repeat_periodically(|| self.pace_transfer(&transfer, rate_factor)) => match never {},
                result = self.run_round(link, &transfer, &mut progress) => result,
            };
            match result {
                Ok(Some(tip_and_pin)) => return Ok(tip_and_pin),
                Ok(None) => {}
                Err(ReplicationError::DiscardNeeded { token, .. }) if self.confirm_discard().await => {
                    let (_, file_set) = self.replicator.store.pin_file_set_for_follower(None).await?;
                    transfer.discard_copy(token, file_set).await?
                }
                Err(ReplicationError::DamagedFile(name))
                    if is_table_file_name(&name)
                        && self.replicator.state.lock().get_confirmed_tip().is_none() =>
                {
                    progress.omits_index = true
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// There is no limit while no commit would gain from one: the log is idle, or waits for this follower.
    fn pace_transfer(&self, transfer: &Transfer, rate_factor: u64) {
        let write_rate = self.replicator.engine.get_log().get_write_rate();
        let is_leader_slow = self.replicator.state.lock().plan.is_leader_slow;
        let base_rate = if is_leader_slow { SLOW_LEADER_BASE_RATE } else { BASE_RATE };
        let rate = (base_rate + WRITE_AMPLIFICATION * write_rate).saturating_mul(rate_factor);
        transfer.rate_limiter.set_rate((write_rate > 0 && self.can_spare_follower()).then_some(rate));
    }

    /// Returns `None` if another round must follow.
    async fn run_round(
        &self,
        link: &Link,
        transfer: &Transfer,
        progress: &mut Progress,
    ) -> Result<Option<(LogTip, SegmentPin)>> {
        let (log, transfer_progress) = (self.replicator.engine.get_log(), &self.replicator.member.progress);
        let (pin, mut file_set) = self.replicator.store.pin_file_set_for_follower(None).await?;
        if progress.omits_index {
            file_set.remove_index();
        }
        let files = self.limit_pin_during(&pin, transfer.list_missing_files(&file_set)).await?;
        let segments = list_full_segments(&files, &file_set);
        let missing_bytes = segments.iter().map(|file| file.length).sum();
        let previous_bytes = std::mem::replace(&mut progress.missing_bytes, missing_bytes);
        tracing::debug!(address = self.address, missing_bytes, "starting a round of a catch-up");
        if missing_bytes > MAX_STREAMED_SEGMENT_COUNT * log.get_target_segment_size()
            && self.can_spare_follower()
        {
            if missing_bytes > previous_bytes / 2 {
                progress.rate_factor = progress.rate_factor.saturating_mul(2);
            }
            // A follower that gains nothing on the cleaner may still keep up with the batches after a pinned round.
            if missing_bytes < previous_bytes {
                drop(pin);
                return self.stage_files(transfer, segments, None, transfer_progress).await.map(|_| None);
            }
        }
        let install_file_set = async {
            if !self.stage_files(transfer, files, Some(&pin.segments), transfer_progress).await? {
                fail!(Refused, "{SLOW_FOLLOWER_MESSAGE}");
            }
            transfer.install_file_set(file_set.clone()).await?;
            self.renew_cleaning_budget(link, file_set.manifest.next_sealed_number).await
        };
        self.limit_pin_during(&pin, install_file_set).await?;
        // The store must not come to depend on a new follower whose next file set may not fit.
        let has_caught_up = self.inspect(|follower| follower.is_counting) || self.has_cleaning_budget();
        Ok(has_caught_up.then(|| (file_set.tip, pin.release_tables())))
    }

    /// Returns false if the store depends on the follower's copy. A follower in a catch-up confirms nothing, so two never
    /// discard their copies in reliance on each other.
    async fn confirm_discard(&self) -> bool {
        let (log, address) = (self.replicator.engine.get_log(), self.address.to_owned());
        let (manifest, round) = (log.get_manifest(), log.get_epoch_rounds().get_next_round());
        log.request_epoch_round(round);
        timeout(
            HEARTBEAT_INTERVAL,
            self.replicator.state.wait_until(move |state| state.permits_discard(&address, &manifest, round)),
        )
        .await
        .is_ok()
    }
}
