//! The node's side of the protocol with one mirror. A session lasts until a call fails.

mod snapshots;

use std::{convert::Infallible, pin::pin, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xalog_engine::StoreError;
use xalog_log::{LogError, LogTip, PinHolder, SegmentId, SegmentPin};

use crate::{
    append_stream::{AppendSender, AppendStream},
    error::{MirrorError, Result, fail},
    mirror_set::MirrorSet,
    protocol::{Link, Request, concatenate_batches, run_blocking},
    set_state::{MirrorState, SetState},
    snapshot::MAX_CHUNK_SIZE,
    state::Membership,
    tuning::{
        CHECKPOINT_INTERVAL, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, MAX_STREAMED_SEGMENT_COUNT,
        SESSION_RETRY_DELAY, extend_timeout,
    },
};

impl MirrorSet {
    /// Returns when the mirror is dropped or this node is superseded.
    pub async fn run_sessions(self: Arc<Self>, address: String) {
        let session = Session { set: &self, address: &address };
        let is_dropped = |_: &SetState, mirror: &MirrorState| mirror.dropped_at.is_some();
        tokio::select! {
            biased;
            () = session.wait_until(is_dropped) => session.update(|mirror| mirror.confirmed_tip = None),
            reason = session.repeat_until_superseded() => {
                let message = format!("another node has replaced this one: mirror {address}: {reason}");
                self.engine.get_log().fail_with(LogError::Superseded(message));
            }
        }
    }
}

/// Returns once a mirror whose last confirmation was `tip` no longer answers as it did then.
async fn watch_mirror(link: &Link, sender: &Mutex<AppendSender>, tip: LogTip) -> Result<Infallible> {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let Ok(status) = timeout(HEARTBEAT_TIMEOUT, link.call_for_status(Request::GetStatus)).await else {
            fail!(Unreachable, "it did not answer a heartbeat within {HEARTBEAT_TIMEOUT:?}")
        };
        let status = status?;
        if status.promised_epoch != link.epoch || (status.tip != Some(tip) && sender.lock().is_idle()) {
            fail!(
                Unreachable,
                "it has promised epoch {} and tip {:?}; expected epoch {} and tip {tip:?}",
                status.promised_epoch,
                status.tip,
                link.epoch
            );
        }
    }
}

struct Session<'a> {
    set: &'a MirrorSet,
    address: &'a str,
}

impl Session<'_> {
    fn update(&self, change: impl FnOnce(&mut MirrorState)) {
        self.set.update_mirror(self.address, change);
    }

    fn inspect<T: Default>(&self, read: impl FnOnce(&MirrorState) -> T) -> T {
        self.set.state.lock().mirrors.get(self.address).map(read).unwrap_or_default()
    }

    /// Also returns if the mirror is no longer listed, in which case the session is ending.
    async fn wait_until(&self, condition: impl Fn(&SetState, &MirrorState) -> bool + Send + 'static) {
        let address = self.address.to_owned();
        self.set
            .state
            .wait_until(move |state| {
                state.mirrors.get(&address).is_none_or(|mirror| condition(state, mirror))
            })
            .await;
    }

    async fn wait_for_confirmation(&self, tip: LogTip) {
        self.wait_until(move |_, mirror| mirror.confirmed_tip >= Some(tip)).await;
    }

    async fn repeat_until_superseded(&self) -> String {
        let (mut last_message, mut needs_snapshot) = (None, false);
        loop {
            let Err(error) = self.run(needs_snapshot).await;
            needs_snapshot = matches!(error, MirrorError::SnapshotNeeded(_));
            if matches!(error, MirrorError::Superseded(_)) && self.inspect(|mirror| mirror.is_ready) {
                return error.to_string();
            }
            let message = Some(error.to_string());
            // An error that repeats is logged again only after a session that streamed batches.
            if message != last_message || self.inspect(|mirror| mirror.confirmed_tip.is_some()) {
                last_message.clone_from(&message);
                tracing::warn!(address = self.address, %error, "cannot use a mirror");
            }
            self.update(|mirror| (mirror.session_error, mirror.confirmed_tip) = (message, None));
            self.recover_from(&error).await;
        }
    }

    /// Repairs the damage that `error` reports, if it does, and waits before the next attempt.
    async fn recover_from(&self, error: &MirrorError) {
        let name = match error {
            MirrorError::DamagedFile(name) => Some(name.as_str()),
            MirrorError::Store(StoreError::Log(LogError::Corrupted { path, .. })) => {
                path.file_name().and_then(|name| name.to_str())
            }
            _ => None,
        };
        match name.and_then(SegmentId::from_file_name).zip(self.set.engine.get_log().get_replicator()) {
            Some((segment, replicator)) if !replicator.repair_segment(segment).await => {
                sleep(CHECKPOINT_INTERVAL).await
            }
            _ => sleep(SESSION_RETRY_DELAY).await,
        }
    }

    async fn run(&self, needs_snapshot: bool) -> Result<Infallible> {
        let (set, link) = (self.set, self.set.connect(self.address)?);
        let status = self.report_if_slow("handshake", set.obtain_promise(self.address, &link)).await?;
        // Taken first, so that every batch after the mirror's tip stays until it is sent.
        let pin = SegmentPin::new(set.engine.get_log().get_directory(), PinHolder::Follower);
        let (directory, own_tip) = (set.engine.get_log().get_directory().clone(), set.get_tip());
        let is_near = move |tip: &LogTip| {
            !needs_snapshot
                && tip.next_batch.segment.get_number() + MAX_STREAMED_SEGMENT_COUNT
                    >= own_tip.next_batch.segment.get_number()
        };
        // A snapshot is right for any mirror, so an unreadable header only costs time.
        let is_prefix = move |tip: &LogTip| directory.verify_prefix(*tip, own_tip).unwrap_or(false);
        let job = move || Ok(status.tip.filter(is_near).filter(is_prefix));
        let (tip, pin) = match run_blocking(&set.node.environment, job).await?.zip(Some(pin)) {
            Some(tip_and_pin) => {
                self.report_if_slow("space report", self.refresh_space_report(&link)).await;
                self.update(|mirror| mirror.session_error = None);
                tip_and_pin
            }
            None => {
                // The cleaner does not wait for a mirror that may need a copy of the whole store.
                self.update(|mirror| {
                    mirror.cleaning_budget = mirror.cleaning_budget.filter(|_| needs_snapshot)
                });
                tokio::select! {
                    biased;
                    result = self.send_catch_up_snapshots(&link) => result?,
                    error = self.watch_writes(&link) => return error,
                }
            }
        };
        tokio::select! {
            biased;
            result = self.stream_batches(&link, tip, pin) => result,
            result = self.publish_membership(&link) => result,
            result = self.send_checkpoints(&link) => result,
        }
    }

    /// For a step that no heartbeat accompanies. Sets `session_error` if it outlasts [`HEARTBEAT_TIMEOUT`], so that a
    /// command stops waiting. The step continues: a slow disk would never finish one that starts again after each timeout.
    async fn report_if_slow<T>(&self, step_name: &str, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        if let Ok(result) = timeout(HEARTBEAT_TIMEOUT, &mut step).await {
            return result;
        }
        let error = format!("its {step_name} has not finished within {HEARTBEAT_TIMEOUT:?}");
        tracing::warn!(address = self.address, error, "still waiting for a mirror");
        self.update(|mirror| mirror.session_error = Some(error));
        step.await
    }

    /// Returns once a mirror that receives a snapshot has stalled. The snapshot's pin would fill the node's volume.
    async fn watch_writes(&self, link: &Link) -> Result<Infallible> {
        let write_timeout =
            extend_timeout(HEARTBEAT_TIMEOUT, self.inspect(|mirror| mirror.write_timeout_count));
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let Ok(result) = timeout(write_timeout, link.call(Request::WaitForWrites)).await else {
                self.update(|mirror| mirror.write_timeout_count += 1);
                fail!(Unreachable, "it has not finished a write within {write_timeout:?}")
            };
            result?;
        }
    }

    /// Receives the confirmations, and sends the batches that the writer could not send itself.
    async fn stream_batches(&self, link: &Link, tip: LogTip, pin: SegmentPin) -> Result<Infallible> {
        let (set, log) = (self.set, self.set.engine.get_log());
        let mut stream =
            AppendStream::open(link, tip, log.get_target_segment_size(), log.get_epoch_rounds().clone())
                .await?;
        // `APPEND_ADMISSION` and `READ_ADMISSION`: the stream must lead to the process whose admission is known.
        if let process_id @ Some(_) = self.inspect(|mirror| mirror.process_id)
            && link.call_for_status(Request::GetStatus).await?.process_id != process_id
        {
            fail!(Unreachable, "it has restarted");
        }
        let (sender, mut pin, mut confirmed_tip) = (stream.sender.clone(), Some(pin), tip);
        self.update(|mirror| (mirror.sender, mirror.write_timeout_count) = (Arc::downgrade(&sender), 0));
        loop {
            let is_near = self.record_confirmation(confirmed_tip, &stream);
            // The follower may be past the files of an expired pin, and then continues under a new one.
            pin.take_if(|pin| is_near || pin.check_expiry().is_err());
            sender.lock().segment_size = log.get_target_segment_size();
            let weak_sender = Arc::downgrade(&sender);
            let has_unsent_batch = move |state: &SetState| {
                let can_send = |sender: &AppendSender| state.sent_tip > sender.sent_tip && !sender.is_full();
                weak_sender.upgrade().is_some_and(|sender| can_send(&sender.lock()))
            };
            tokio::select! {
                biased;
                () = set.state.wait_until(has_unsent_batch) => {}
                tip = stream.receive_tip() => {
                    confirmed_tip = tip?;
                    continue;
                }
                error = watch_mirror(link, &sender, confirmed_tip) => return error,
            }
            let sent_tip = sender.lock().sent_tip;
            if let Some((batches, tip)) = self.take_queued_batches(sent_tip) {
                sender.lock().send_batches(batches, tip);
                continue;
            }
            pin.get_or_insert_with(|| SegmentPin::new(log.get_directory(), PinHolder::Follower));
            let (directory, end) = (log.get_directory().clone(), log.get_tip().next_batch);
            let job = move || {
                Ok(directory.read_batches_and_tip(sent_tip.next_batch, end, MAX_CHUNK_SIZE as usize)?)
            };
            let (batches, tip) = run_blocking(&set.node.environment, job).await?;
            sender.lock().send_batches(batches.into(), tip.unwrap_or(sent_tip));
        }
    }

    /// Returns whether the queue has all batches after `tip`.
    fn record_confirmation(&self, tip: LogTip, stream: &AppendStream) -> bool {
        self.set.state.modify(|state| {
            let is_near = state.has_batches_after(tip);
            if let Some(mirror) = state.mirrors.get_mut(self.address) {
                self.set.apply_mirror_change(mirror, |mirror| mirror.confirmed_tip = Some(tip));
                mirror.highest_tip = Some(tip);
                mirror.confirmed_round = stream.confirmed_round;
                mirror.is_ready |= is_near;
                if mirror.is_admitted {
                    state.confirmed_sequence = state.confirmed_sequence.max(tip.sequence);
                }
            }
            stream.sender.lock().offer_empty_append(state.sent_tip);
            state.trim_queue();
            is_near
        })
    }

    /// Returns the batches after `tip` that are in one segment, and the tip after them. Returns `None`
    /// if the first has left the queue. It is then synced on the disk.
    fn take_queued_batches(&self, tip: LogTip) -> Option<(Bytes, LogTip)> {
        let state = self.set.state.lock();
        let index =
            state.queue.binary_search_by_key(&tip.next_batch, |(queued, _)| queued.last_batch).ok()?;
        let same_segment = state
            .queue
            .range(index..)
            .take_while(|(queued, _)| queued.last_batch.segment == tip.next_batch.segment);
        let (tips, batches): (Vec<LogTip>, Vec<Bytes>) = same_segment.cloned().unzip();
        drop(state);
        Some((concatenate_batches(batches), *tips.last()?))
    }

    /// Sends each new membership, and admits the mirror once every member lists it and it has caught up.
    async fn publish_membership(&self, link: &Link) -> Result<Infallible> {
        loop {
            self.wait_until(|state, mirror| {
                mirror.stored_version < state.membership.version
                    || (!mirror.is_admitted && state.is_known_to_all(mirror))
            })
            .await;
            let membership = self.set.state.lock().membership.clone();
            if self.inspect(|mirror| mirror.stored_version < membership.version)
                || (membership.has_elections && !self.confirm_with_witness(&membership).await)
            {
                // The reply also shows an admission that the operator has forced.
                let (request, version) =
                    self.set.create_promise_request(self.address, link.epoch, true).await;
                let status = link.call_for_status(request).await?;
                if self.inspect(|mirror| (mirror.id, mirror.start_id) != (status.id, status.start_id)) {
                    fail!(Unreachable, "it was replaced");
                }
                self.update(|mirror| {
                    (mirror.stored_version, mirror.is_admitted) = (version, status.is_admitted);
                    mirror.has_joined = status.has_joined();
                });
            } else {
                let (tip, process_id) = (self.set.get_tip(), self.inspect(|mirror| mirror.process_id));
                self.wait_for_confirmation(tip).await;
                self.update(|mirror| mirror.filled_id = Some(mirror.id));
                self.wait_until(|state, mirror| !state.new_member_ids.contains(&mirror.id)).await;
                link.call(Request::Admit { tip, process_id, version: membership.version }).await?;
                self.update(|mirror| mirror.is_admitted = true);
                tracing::info!(address = self.address, "a mirror has caught up");
            }
        }
    }

    /// Returns false, after a delay, unless the third member of the group confirms this leader.
    async fn confirm_with_witness(&self, membership: &Membership) -> bool {
        let version = membership.version;
        let is_published =
            move |state: &SetState| state.list_members().all(|(_, mirror)| mirror.stored_version >= version);
        let _ = timeout(SESSION_RETRY_DELAY, self.set.state.wait_until(is_published)).await;
        let error = self.set.ask_witness(self.address, membership).await.err();
        self.update(|mirror| mirror.witness_error = error.as_ref().map(ToString::to_string));
        if error.is_some() {
            sleep(SESSION_RETRY_DELAY).await;
        }
        error.is_none()
    }
}
