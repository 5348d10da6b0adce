//! The file sets that a session sends beside its batches, and the steps that a catch-up shares.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_engine::replication::StorePin;
use xalog_log::SegmentPin;

use super::Session;
use crate::{
    error::{ReplicationError, Result, fail},
    file_set::{FileEntry, InstalledSegments},
    protocol::Link,
    space_policy::CleaningBudget,
    space_report::estimate_installation_bytes,
    transfer::{Pace, Transfer, TransferProgress},
    tuning::{CHECKPOINT_INTERVAL, SESSION_RETRY_DELAY},
};

/// The free space that no pin of a minority takes. With less, the cleaner tolerates no dead data.
const UNPINNED_SEGMENT_COUNT: u64 = 12;
/// A follower that the store can spare gets an error, for the operator, once its transfer has taken this long.
const SLOW_TRANSFER_DURATION: Duration = Duration::from_secs(10);
pub(super) const SLOW_FOLLOWER_MESSAGE: &str =
    "it receives file sets too slowly, and the store does not wait for it";

pub(super) async fn repeat_periodically(action: impl Fn()) -> Infallible {
    loop {
        action();
        sleep(SESSION_RETRY_DELAY).await;
    }
}

impl Session<'_> {
    pub(super) fn connect_transfer(&self, pace: Pace) -> Result<Transfer> {
        let (transport, epoch) =
            (&self.replicator.member.transport, self.replicator.engine.get_log().get_incarnation());
        let mut transfer = Transfer::new(pace, || {
            Ok((
                self.replicator.store.connect(),
                Link::new(transport.connect_for_files(self.address)?, epoch),
            ))
        })?;
        transfer.destination_process_id = Some(self.process_id);
        transfer.source_engine = Some(self.replicator.engine.clone());
        Ok(transfer)
    }

    pub(super) fn has_cleaning_budget(&self) -> bool {
        let manifest = self.replicator.engine.get_log().get_manifest();
        self.inspect(|follower| follower.has_cleaning_budget(&manifest))
    }

    /// A follower without a report can still confirm batches. Its next file set names the cause of the failure.
    pub(super) async fn refresh_space_report(&self, link: &Link) {
        let budget = self.inspect(|follower| follower.cleaning_budget);
        if let Err(error) =
            self.reserve_space(link, budget.map_or(0, |budget| budget.get_reserved_bytes())).await
        {
            tracing::debug!(address = self.address, %error, "a follower has not reported its space");
        }
    }

    /// Returns the follower's available bytes. `output_bytes` enlarges its reserve.
    async fn reserve_space(&self, link: &Link, output_bytes: u64) -> Result<u64> {
        let mut reserve = self.replicator.engine.get_follower_reserve();
        let segment_count = self.replicator.engine.get_log().get_manifest().segments.len();
        reserve.length += output_bytes + estimate_installation_bytes(segment_count);
        let last_report = self.inspect(|follower| follower.space_report.clone());
        let known_digest = last_report.as_ref().map_or(0, |report| report.segments_digest);
        let mut report = link.reserve_space(reserve, known_digest).await?;
        if let Some(last_report) = last_report.filter(|_| report.segments_digest == known_digest) {
            report.segments = last_report.segments.clone();
        }
        let available_bytes = report.available_bytes;
        self.update(|follower| follower.space_report = Some(Arc::new(report)));
        // A limit from any other follower's report could refuse writes before the next follower's has arrived.
        let id = self.inspect(|follower| follower.id);
        if !self.replicator.state.lock().plan.membership.can_spare(id) {
            self.replicator.engine.apply_follower_reports();
        }
        Ok(available_bytes)
    }

    pub(super) async fn renew_cleaning_budget(&self, link: &Link, next_sealed_number: u64) -> Result<()> {
        let engine = &self.replicator.engine;
        let (manifest, reserve_length) =
            (engine.get_log().get_manifest(), engine.get_follower_reserve().length);
        let reserved_bytes = self.replicator.state.lock().plan_output_reserve(
            self.address,
            &manifest,
            next_sealed_number,
            reserve_length,
        );
        let available_bytes = self.reserve_space(link, reserved_bytes.unwrap_or(0)).await?;
        let budget = CleaningBudget::new(next_sealed_number, available_bytes, reserve_length, reserved_bytes);
        self.update(|follower| (follower.cleaning_budget, follower.checkpoint_error) = (Some(budget), None));
        Ok(())
    }

    /// Sends the cleaner's output and the index, which lets the follower remove what the leader has
    /// removed, and the segments whose repair it requests. A failure interrupts the log only if the follower has
    /// restarted, repairs a head segment or is to discard its copy.
    pub(super) async fn send_checkpoints(&self, link: &Link) -> Result<Infallible> {
        let (engine, transfer) = (&self.replicator.engine, self.connect_transfer(Pace::BACKGROUND)?);
        let (mut sent_state, mut installed) = (None, None);
        loop {
            let request_count = self.replicator.member.get_repair_request_count(self.address);
            let state = Some((engine.get_checkpoint_time(), engine.get_log().get_manifest(), request_count));
            // Only a file set ends the error of a follower that was left behind.
            if state == sent_state && self.inspect(|follower| follower.checkpoint_error.is_none()) {
                // Another process may have taken or freed space.
                self.refresh_space_report(link).await;
            } else {
                let result = tokio::select! {
                    biased;
                    never = self.watch_cleaning_budget(&transfer) => match never {},
                    result = self.send_checkpoint(link, &transfer, &mut installed) => result,
                };
                let manifest = engine.get_log().get_manifest();
                match result {
                    Ok(()) => sent_state = state,
                    Err(ReplicationError::DiscardNeeded { message, .. })
                        if self.replicator.state.lock().permits_discard(self.address, &manifest, 0) =>
                    {
                        return Err(ReplicationError::FileSetNeeded(message));
                    }
                    Err(error @ (ReplicationError::HandshakeNeeded | ReplicationError::FileSetNeeded(_))) => {
                        return Err(error);
                    }
                    Err(error) => {
                        self.report_checkpoint_error(&error);
                        self.refresh_space_report(link).await;
                        self.recover_from(&error).await;
                        sleep(CHECKPOINT_INTERVAL).await;
                        continue;
                    }
                }
            }
            // A cleaner that has used its budget waits for the next file set, as does one that lacks space.
            let deadline = Instant::now() + CHECKPOINT_INTERVAL;
            sleep(SESSION_RETRY_DELAY).await;
            while Instant::now() < deadline
                && self.has_cleaning_budget()
                && !engine.awaits_follower_removals()
            {
                sleep(SESSION_RETRY_DELAY).await;
            }
        }
    }

    pub(super) fn can_spare_follower(&self) -> bool {
        let manifest = self.replicator.engine.get_log().get_manifest();
        self.replicator.state.lock().can_spare_follower(self.address, &manifest)
    }

    /// A follower that the store can spare may retain half of the spare space. With less free
    /// space the cleaner copies more for each byte that it frees, and throttles writes long before the volume is full.
    pub(super) fn limit_pin(&self, pin: &SegmentPin) {
        if self.can_spare_follower() {
            let engine = &self.replicator.engine;
            let margin_bytes = UNPINNED_SEGMENT_COUNT * engine.get_log().get_target_segment_size();
            pin.enforce_budget(engine.get_available_bytes().saturating_sub(margin_bytes));
        }
    }

    pub(super) async fn limit_pin_during<T>(&self, pin: &StorePin, step: impl Future<Output = T>) -> T {
        let enforce_budgets = || {
            self.replicator.engine.enforce_table_budget(pin);
            self.limit_pin(&pin.segments);
        };
        tokio::select! {
            biased;
            result = step => result,
            never = repeat_periodically(enforce_budgets) => match never {},
        }
    }

    /// Skips each file that the store has removed, unless `pin` still keeps it. Returns whether it skipped none.
    pub(super) async fn stage_files(
        &self,
        transfer: &Transfer,
        files: Vec<FileEntry>,
        pin: Option<&SegmentPin>,
        progress: &TransferProgress,
    ) -> Result<bool> {
        let (engine, log) = (&self.replicator.engine, self.replicator.engine.get_log());
        let is_retained = |file: &FileEntry| {
            pin.is_some_and(|pin| pin.check_expiry().is_ok())
                || match file.get_segment() {
                    Some(segment) => log.get_manifest().segments.contains_key(&segment),
                    None => engine.has_published_table(&file.name),
                }
        };
        transfer.stage_files(log.get_identity().salt, files, progress, is_retained).await
    }

    /// Runs beside a background transfer. Speeds it up once the follower has exceeded its budget, and reports it if overdue.
    async fn watch_cleaning_budget(&self, transfer: &Transfer) -> Infallible {
        let start_time = Instant::now();
        let check_budget = || {
            let manifest = self.replicator.engine.get_log().get_manifest();
            let is_exceeded = self.inspect(|follower| {
                follower.cleaning_budget.is_some_and(|budget| budget.is_exceeded(&manifest))
            });
            transfer.set_urgent(is_exceeded);
            if start_time.elapsed() >= SLOW_TRANSFER_DURATION && self.can_spare_follower() {
                self.report_checkpoint_error(&ReplicationError::Refused(SLOW_FOLLOWER_MESSAGE.into()));
            }
        };
        repeat_periodically(check_budget).await
    }

    /// Only a file set that directly follows an installation is incremental.
    async fn send_checkpoint(
        &self,
        link: &Link,
        transfer: &Transfer,
        installed: &mut Option<InstalledSegments>,
    ) -> Result<()> {
        let is_incremental = installed.is_some();
        let (segments, next_sealed_number) = match self.install_checkpoint(transfer, installed.take()).await {
            Err(ReplicationError::Incomplete(_)) if is_incremental => {
                self.install_checkpoint(transfer, None).await?
            }
            result => result?,
        };
        *installed = Some(segments);
        self.update(|follower| follower.has_index = true);
        self.renew_cleaning_budget(link, next_sealed_number).await
    }

    /// Continues with a later file set whenever an expired pin has lost a file. The follower keeps what it has staged.
    /// Also returns the file set's `next_sealed_number`.
    async fn install_checkpoint(
        &self,
        transfer: &Transfer,
        mut installed: Option<InstalledSegments>,
    ) -> Result<(InstalledSegments, u64)> {
        loop {
            let (pin, file_set) = self.replicator.store.pin_file_set_for_follower(installed.take()).await?;
            if pin.has_lost_checkpoint {
                // Without one, the file set would make every follower delete its index.
                self.replicator.engine.write_checkpoint().await?;
                fail!(Refused, "the leader's checkpoint was damaged or missing, and it has written another");
            }
            let stage_files = async {
                self.wait_for_confirmation(file_set.tip).await;
                let files = transfer.list_missing_files(&file_set).await?;
                self.stage_files(transfer, files, Some(&pin.segments), &TransferProgress::default()).await
            };
            if self.limit_pin_during(&pin, stage_files).await? {
                let result =
                    (InstalledSegments::from_file_set(&file_set), file_set.manifest.next_sealed_number);
                drop(pin);
                let _guard = self.replicator.installation_lock.read().await;
                return transfer.install_file_set(file_set).await.map(|()| result);
            }
        }
    }

    fn report_checkpoint_error(&self, error: &ReplicationError) {
        let message = Some(error.to_string());
        if self.inspect(|follower| follower.checkpoint_error != message) {
            tracing::warn!(address = self.address, error = message, "cannot send a checkpoint to a follower");
        }
        self.update(|follower| follower.checkpoint_error = message);
    }
}
