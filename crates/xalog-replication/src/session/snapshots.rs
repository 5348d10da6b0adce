//! The snapshots of a session: at full speed before its batches, and in the background beside them.

use std::{convert::Infallible, sync::Arc};

use tokio::time::{Instant, sleep, timeout};
use xalog_log::{LogTip, Manifest, SegmentPin};

use super::Session;
use crate::{
    error::{ReplicationError, Result, fail},
    protocol::Link,
    snapshot::Snapshot,
    space_policy::{CleaningBudget, SLOW_SNAPSHOT_TIMEOUT},
    transfer::{Pace, Transfer, TransferProgress},
    tuning::{CHECKPOINT_INTERVAL, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, SESSION_RETRY_DELAY},
};

impl Session<'_> {
    fn connect_transfer(&self, pace: Pace) -> Result<Transfer> {
        let (transport, epoch) =
            (&self.replicator.member.transport, self.replicator.engine.get_log().get_incarnation());
        let mut transfer = Transfer::new(pace, || {
            Ok((
                self.replicator.store.connect(),
                Link::new(transport.connect_for_files(self.address)?, epoch),
            ))
        })?;
        transfer.destination_process_id = Some(self.process_id);
        Ok(transfer)
    }

    fn has_cleaning_budget(&self) -> bool {
        let manifest = self.replicator.engine.get_log().get_manifest();
        self.inspect(|follower| follower.has_cleaning_budget(&manifest))
    }

    /// A follower without a report can still confirm batches. Its next snapshot names the cause of the failure.
    pub(super) async fn refresh_space_report(&self, link: &Link) {
        if let Err(error) = self.reserve_space(link).await {
            tracing::debug!(address = self.address, %error, "a follower has not reported its space");
        }
    }

    /// Returns the follower's available bytes.
    async fn reserve_space(&self, link: &Link) -> Result<u64> {
        let progress = TransferProgress::default();
        let last_report = self.inspect(|follower| follower.space_report.clone());
        let known_digest = last_report.as_ref().map_or(0, |report| report.segments_digest);
        let mut report = tokio::select! {
            biased;
            result = link.reserve_space(self.replicator.engine.get_mirror_reserve(), known_digest) => result?,
            never = self.watch_progress(&progress) => match never {},
        };
        if let Some(last_report) = last_report.filter(|_| report.segments_digest == known_digest) {
            report.segments = last_report.segments.clone();
        }
        let available_bytes = report.available_bytes;
        self.update(|follower| follower.space_report = Some(Arc::new(report)));
        Ok(available_bytes)
    }

    async fn renew_cleaning_budget(&self, link: &Link, installed_manifest: &Manifest) -> Result<()> {
        let budget = CleaningBudget::new(installed_manifest, self.reserve_space(link).await?);
        self.update(|follower| (follower.cleaning_budget, follower.checkpoint_error) = (Some(budget), None));
        Ok(())
    }

    /// For a follower that cannot be sent batches. Returns its new tip, and a pin of the batches after it.
    pub(super) async fn send_catch_up_snapshots(&self, link: &Link) -> Result<(LogTip, SegmentPin)> {
        tracing::info!(address = self.address, "sending a snapshot to a follower");
        let transfer = self.connect_transfer(Pace::CATCH_UP)?;
        loop {
            let (pin, snapshot) = self.replicator.store.pin_snapshot_for_follower().await?;
            tokio::select! {
                biased;
                result = self.overwrite_copy(&transfer, &snapshot) => result?,
                never = self.watch_pin(&pin.segments) => match never {},
            }
            self.renew_cleaning_budget(link, &snapshot.manifest).await?;
            // The store must not come to depend on a new follower whose next snapshot may not fit.
            if self.inspect(|follower| follower.is_counting) || self.has_cleaning_budget() {
                return Ok((snapshot.tip, pin.segments));
            }
        }
    }

    /// Returns false if the store depends on the follower's copy. A follower in a catch-up confirms nothing, so two never
    /// discard their copies in reliance on each other.
    async fn confirm_discard(&self) -> bool {
        let (log, address) = (self.replicator.engine.get_log(), self.address.to_owned());
        let round = log.get_epoch_rounds().get_next_round();
        log.request_epoch_round(round);
        timeout(
            HEARTBEAT_INTERVAL,
            self.replicator.state.wait_until(move |state| state.permits_discard(&address, round)),
        )
        .await
        .is_ok()
    }

    async fn overwrite_copy(&self, transfer: &Transfer, snapshot: &Snapshot) -> Result<()> {
        loop {
            let result = transfer.copy_snapshot(snapshot.clone(), &self.replicator.member.progress).await;
            let Err(ReplicationError::DiscardNeeded { token, .. }) = result else { return result };
            if !self.confirm_discard().await {
                return result;
            }
            transfer.discard_copy(token).await?;
        }
    }

    /// Sends the cleaner's output and the index, which lets the follower remove what the leader has
    /// removed, and the segments whose repair it requests. A failure interrupts the log only if the follower has
    /// restarted, repairs a head segment or is to discard its copy.
    pub(super) async fn send_checkpoints(&self, link: &Link) -> Result<Infallible> {
        let (engine, transfer) = (&self.replicator.engine, self.connect_transfer(Pace::BACKGROUND)?);
        let mut sent_state = None;
        loop {
            let request_count = self.replicator.member.get_repair_request_count(self.address);
            let state = Some((engine.get_checkpoint_time(), engine.get_log().get_manifest(), request_count));
            // Only a snapshot ends the error of a follower that was left behind.
            if state == sent_state && self.inspect(|follower| follower.checkpoint_error.is_none()) {
                // Another process may have taken or freed space.
                self.refresh_space_report(link).await;
            } else {
                let progress = TransferProgress::default();
                let result = tokio::select! {
                    biased;
                    never = self.watch_cleaning_budget(&transfer) => match never {},
                    result = self.send_checkpoint(link, &transfer, &progress) => result,
                    never = self.watch_progress(&progress) => match never {},
                };
                match result {
                    Ok(()) => sent_state = state,
                    Err(ReplicationError::DiscardNeeded { message, .. })
                        if self.replicator.state.lock().permits_discard(self.address, 0) =>
                    {
                        return Err(ReplicationError::SnapshotNeeded(message));
                    }
                    Err(
                        error @ (ReplicationError::HandshakeNeeded | ReplicationError::SnapshotNeeded(_)),
                    ) => return Err(error),
                    Err(error) => {
                        self.report_checkpoint_error(&error);
                        self.refresh_space_report(link).await;
                        self.recover_from(&error).await;
                        sleep(CHECKPOINT_INTERVAL).await;
                        continue;
                    }
                }
            }
            // A cleaner that has used its budget waits for the next snapshot, as does one that lacks space.
            let deadline = Instant::now() + CHECKPOINT_INTERVAL;
            sleep(SESSION_RETRY_DELAY).await;
            while Instant::now() < deadline && self.has_cleaning_budget() && !engine.awaits_mirror_removals()
            {
                sleep(SESSION_RETRY_DELAY).await;
            }
        }
    }

    /// A lagging minority may retain half of the space that would be free without `pin`. With less free space the
    /// cleaner copies more for each byte that it frees, and throttles writes long before a full volume expires any pin.
    pub(super) fn limit_pin(&self, pin: &SegmentPin) {
        let engine = &self.replicator.engine;
        let manifest = engine.get_log().get_manifest();
        if self.replicator.state.lock().is_in_lagging_minority(self.address, &manifest) {
            pin.enforce_budget(engine.get_available_bytes());
        }
    }

    async fn watch_pin(&self, pin: &SegmentPin) -> Infallible {
        loop {
            sleep(SESSION_RETRY_DELAY).await;
            self.limit_pin(pin);
        }
    }

    /// Runs beside a background transfer. Speeds it up once the follower has exceeded its budget, and reports it if overdue.
    async fn watch_cleaning_budget(&self, transfer: &Transfer) -> Infallible {
        let start_time = Instant::now();
        loop {
            let manifest = self.replicator.engine.get_log().get_manifest();
            let is_exceeded = self.inspect(|follower| {
                follower.cleaning_budget.is_some_and(|budget| budget.is_exceeded(&manifest))
            });
            transfer.set_urgent(is_exceeded);
            if is_exceeded && start_time.elapsed() >= SLOW_SNAPSHOT_TIMEOUT {
                self.report_overdue_transfer();
            }
            sleep(SESSION_RETRY_DELAY).await;
        }
    }

    /// Runs beside each call that writes to the follower's disk. The store also waits for a follower that has no budget yet,
    /// or that lacks space until its next snapshot. It then sends no batch, so a stall would not end the session.
    async fn watch_progress(&self, progress: &TransferProgress) -> Infallible {
        let (mut completed_bytes, mut progress_time) = (0, Instant::now());
        loop {
            sleep(SESSION_RETRY_DELAY).await;
            if progress.get_completed_bytes() != completed_bytes {
                (completed_bytes, progress_time) = (progress.get_completed_bytes(), Instant::now());
            } else if progress_time.elapsed() >= HEARTBEAT_TIMEOUT {
                self.report_overdue_transfer();
            }
        }
    }

    /// The error makes the follower count as lagging, so the store no longer waits for its space.
    fn report_overdue_transfer(&self) {
        let manifest = self.replicator.engine.get_log().get_manifest();
        if self.replicator.state.lock().does_other_keep_up(self.address, &manifest) {
            let reason = "it receives snapshots too slowly, so the cleaner has left it behind";
            self.report_checkpoint_error(&ReplicationError::Refused(reason.into()));
        }
    }

    async fn send_checkpoint(
        &self,
        link: &Link,
        transfer: &Transfer,
        progress: &TransferProgress,
    ) -> Result<()> {
        let (pin, snapshot) = self.replicator.store.pin_snapshot_for_follower().await?;
        if pin.has_lost_checkpoint {
            // Without one, the snapshot would make every follower delete its index.
            self.replicator.engine.write_checkpoint().await?;
            fail!(Refused, "the leader's checkpoint was damaged or missing, and it has written another");
        }
        let copy_files = async {
            self.wait_for_confirmation(snapshot.tip).await;
            transfer.copy_files(&snapshot, progress).await
        };
        tokio::select! {
            biased;
            result = copy_files => result?,
            never = self.watch_pin(&pin.segments) => match never {},
        }
        let _guard = self.replicator.installation_lock.read().await;
        transfer.install_snapshot(snapshot).await?;
        self.renew_cleaning_budget(link, pin.segments.get_manifest()).await
    }

    fn report_checkpoint_error(&self, error: &ReplicationError) {
        let message = Some(error.to_string());
        if self.inspect(|follower| follower.checkpoint_error != message) {
            tracing::warn!(address = self.address, error = message, "cannot send a checkpoint to a follower");
        }
        self.update(|follower| follower.checkpoint_error = message);
    }
}
