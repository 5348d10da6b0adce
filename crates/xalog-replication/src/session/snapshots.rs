//! The snapshots of a session: at full speed before its batches, and in the background beside them.

use std::{convert::Infallible, sync::Arc};

use tokio::time::{Instant, sleep, timeout};
use xalog_log::{LogTip, Manifest, SegmentPin};

use super::Session;
use crate::{
    error::{MirrorError, Result, fail},
    protocol::Link,
    snapshot::Snapshot,
    space_policy::{CleaningBudget, SLOW_SNAPSHOT_TIMEOUT},
    transfer::{Pace, Transfer, TransferProgress},
    tuning::{CHECKPOINT_INTERVAL, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, SESSION_RETRY_DELAY},
};

impl Session<'_> {
    fn connect_transfer(&self, pace: Pace) -> Result<Transfer> {
        let (transport, epoch) = (&self.set.node.transport, self.set.engine.get_log().get_incarnation());
        let mut transfer = Transfer::new(pace, || {
            Ok((self.set.store.connect(), Link::new(transport.connect_for_files(self.address)?, epoch)))
        })?;
        transfer.destination_start_id = Some(self.inspect(|mirror| mirror.start_id));
        Ok(transfer)
    }

    fn has_cleaning_budget(&self) -> bool {
        let manifest = self.set.engine.get_log().get_manifest();
        self.inspect(|mirror| mirror.has_cleaning_budget(&manifest))
    }

    /// A mirror without a report can still confirm batches. Its next snapshot names the cause of the failure.
    pub(super) async fn refresh_space_report(&self, link: &Link) {
        if let Err(error) = self.reserve_space(link).await {
            tracing::debug!(address = self.address, %error, "a mirror has not reported its space");
        }
    }

    /// Returns the mirror's available bytes.
    async fn reserve_space(&self, link: &Link) -> Result<u64> {
        let progress = TransferProgress::default();
        let report = tokio::select! {
            biased;
            result = link.reserve_space(self.set.engine.get_mirror_reserve()) => result?,
            never = self.watch_progress(&progress) => match never {},
        };
        let available_bytes = report.available_bytes;
        self.update(|mirror| mirror.space_report = Some(Arc::new(report)));
        Ok(available_bytes)
    }

    async fn renew_cleaning_budget(&self, link: &Link, installed_manifest: &Manifest) -> Result<()> {
        let budget = CleaningBudget::new(installed_manifest, self.reserve_space(link).await?);
        self.update(|mirror| (mirror.cleaning_budget, mirror.checkpoint_error) = (Some(budget), None));
        Ok(())
    }

    /// For a mirror that cannot be sent batches. Returns its new tip, and a pin of the batches after it.
    pub(super) async fn send_catch_up_snapshots(&self, link: &Link) -> Result<(LogTip, SegmentPin)> {
        tracing::info!(address = self.address, "sending a snapshot to a mirror");
        let transfer = self.connect_transfer(Pace::CATCH_UP)?;
        loop {
            let (pin, snapshot) = self.set.store.pin_snapshot_for_mirror().await?;
            tokio::select! {
                biased;
                never = self.watch_cleaning_budget(&transfer) => match never {},
                result = self.overwrite_copy(link, &transfer, &snapshot) => result?,
            }
            self.renew_cleaning_budget(link, &snapshot.manifest).await?;
            // The store must not come to depend on a new mirror whose next snapshot may not fit.
            if self.inspect(|mirror| mirror.is_admitted) || self.has_cleaning_budget() {
                return Ok((snapshot.tip, pin.segments));
            }
        }
    }

    /// Stops counting the mirror, and returns true, unless the store depends on its copy.
    async fn revoke_admission(&self) -> bool {
        let (log, address) = (self.set.engine.get_log(), self.address.to_owned());
        let round = log.get_epoch_rounds().get_next_round();
        log.request_epoch_round(round);
        let _ = timeout(
            HEARTBEAT_INTERVAL,
            self.wait_until(move |state, _| state.permits_discard(&address, round)),
        )
        .await;
        // One step, so that two mirrors never discard their copies in reliance on each other.
        self.set.state.modify(|state| {
            let is_permitted = state.permits_discard(self.address, round);
            if let Some(mirror) = state.mirrors.get_mut(self.address) {
                mirror.is_admitted &= !is_permitted;
            }
            is_permitted
        })
    }

    async fn overwrite_copy(&self, link: &Link, transfer: &Transfer, snapshot: &Snapshot) -> Result<()> {
        loop {
            let result = transfer.copy_snapshot(snapshot.clone(), &self.set.node.progress).await;
            let Err(MirrorError::DiscardNeeded { token, .. }) = result else { return result };
            if !self.revoke_admission().await {
                return result;
            }
            transfer.discard_copy(token).await?;
            // The mirror keeps its promise, so the next handshake need not ask the other members for theirs.
            self.update(|mirror| mirror.highest_tip = None);
            link.call_for_status(self.set.create_promise_request(self.address, link.epoch, false).await.0)
                .await?;
        }
    }

    /// Sends the cleaner's output and the index, which lets the mirror remove what the node has
    /// removed. A failure interrupts the log only if the mirror has restarted or is to discard its copy.
    pub(super) async fn send_checkpoints(&self, link: &Link) -> Result<Infallible> {
        let (engine, transfer) = (&self.set.engine, self.connect_transfer(Pace::BACKGROUND)?);
        let mut sent_state = None;
        loop {
            let state = Some((engine.get_checkpoint_time(), engine.get_log().get_manifest()));
            // Only a snapshot ends the error of a mirror that was left behind.
            if state == sent_state && self.inspect(|mirror| mirror.checkpoint_error.is_none()) {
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
                    Err(MirrorError::DiscardNeeded { message, .. })
                        if self.set.state.lock().permits_discard(self.address, 0) =>
                    {
                        return Err(MirrorError::SnapshotNeeded(message));
                    }
                    Err(error @ MirrorError::HandshakeNeeded) => return Err(error),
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

    /// Runs beside a snapshot. One slow disk may delay the cleaner, but must not keep it from freeing a full volume.
    async fn watch_cleaning_budget(&self, transfer: &Transfer) -> Infallible {
        let start_time = Instant::now();
        loop {
            let manifest = self.set.engine.get_log().get_manifest();
            let is_exceeded = self
                .inspect(|mirror| mirror.cleaning_budget.is_some_and(|budget| budget.is_exceeded(&manifest)));
            transfer.set_urgent(is_exceeded);
            if is_exceeded && start_time.elapsed() >= SLOW_SNAPSHOT_TIMEOUT {
                self.stop_waiting_if_urgent();
            }
            sleep(SESSION_RETRY_DELAY).await;
        }
    }

    /// Runs beside each call that writes to the mirror's disk. The store also waits for a mirror that has no budget yet,
    /// or that lacks space until its next snapshot. It then sends no batch, so a stall would not end the session.
    async fn watch_progress(&self, progress: &TransferProgress) -> Infallible {
        let (mut completed_bytes, mut progress_time) = (0, Instant::now());
        loop {
            sleep(SESSION_RETRY_DELAY).await;
            if progress.get_completed_bytes() != completed_bytes {
                (completed_bytes, progress_time) = (progress.get_completed_bytes(), Instant::now());
            } else if progress_time.elapsed() >= HEARTBEAT_TIMEOUT {
                self.stop_waiting_if_urgent();
            }
        }
    }

    /// Neither the cleaner nor a write waits for a mirror with an error.
    fn stop_waiting_if_urgent(&self) {
        let manifest = self.set.engine.get_log().get_manifest();
        if self.set.engine.is_space_urgent()
            && self.set.state.lock().does_other_keep_up(self.address, &manifest)
        {
            let reason = "it receives snapshots too slowly, so the cleaner has left it behind";
            self.report_checkpoint_error(&MirrorError::Refused(reason.into()));
        }
    }

    async fn send_checkpoint(
        &self,
        link: &Link,
        transfer: &Transfer,
        progress: &TransferProgress,
    ) -> Result<()> {
        let (pin, snapshot) = self.set.store.pin_snapshot_for_mirror().await?;
        if pin.has_lost_checkpoint {
            // Without one, the snapshot would make every mirror delete its index.
            self.set.engine.write_checkpoint().await?;
            fail!(Refused, "the node's checkpoint was damaged or missing, and it has written another");
        }
        self.wait_for_confirmation(snapshot.tip).await;
        transfer.copy_files(&snapshot, progress).await?;
        let _guard = self.set.installation_lock.read().await;
        transfer.install_snapshot(snapshot).await?;
        self.renew_cleaning_budget(link, pin.segments.get_manifest()).await
    }

    fn report_checkpoint_error(&self, error: &MirrorError) {
        let message = Some(error.to_string());
        if self.inspect(|mirror| mirror.checkpoint_error != message) {
            tracing::warn!(address = self.address, error = message, "cannot send a checkpoint to a mirror");
        }
        self.update(|mirror| mirror.checkpoint_error = message);
    }
}
