//! The leader's side of the protocol with one follower. A session lasts until a call fails.

mod catch_up;
mod file_sets;

use std::{convert::Infallible, pin::pin, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xalog_engine::{StoreError, ownership::is_table_file_name};
use xalog_log::{LogError, LogTip, PinHolder, SegmentId, SegmentPin};

use crate::{
    append_stream::{AppendSender, AppendStream},
    error::{ReplicationError, Result, fail},
    file_set::MAX_CHUNK_SIZE,
    protocol::{ControlRequest, Link, ReplicaStatus, Request, concatenate_batches, run_blocking},
    replicator::{FollowerState, LeaderReplicator, ReplicatorState},
    tuning::{
        CHECKPOINT_INTERVAL, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, MAX_STREAMED_SEGMENT_COUNT,
        SESSION_RETRY_DELAY, extend_timeout,
    },
};

impl LeaderReplicator {
    /// Returns when the follower at `address` has another task, or is no longer a member.
    pub async fn run_sessions(self: Arc<Self>, address: String, process_id: u64, task_number: u64) {
        let session = Session { replicator: &self, address: &address, process_id, task_number };
        tokio::select! {
            biased;
            () = session.wait_until(|_| false) => {}
            never = session.run_repeatedly() => match never {},
        }
    }
}

/// Returns once a follower whose last confirmation was `tip` no longer answers as it did then.
async fn watch_follower(link: &Link, sender: &Mutex<AppendSender>, tip: LogTip) -> Result<Infallible> {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let Ok(status) = timeout(HEARTBEAT_TIMEOUT, link.fetch_status()).await else {
            fail!(Unreachable, "it did not answer a heartbeat within {HEARTBEAT_TIMEOUT:?}")
        };
        let found_tip = status?.tip;
        if found_tip != Some(tip) && sender.lock().is_idle() {
            fail!(Unreachable, "it has tip {found_tip:?}; expected {tip:?}");
        }
    }
}

struct Session<'a> {
    replicator: &'a LeaderReplicator,
    address: &'a str,
    process_id: u64,
    task_number: u64,
}

impl ReplicatorState {
    fn find_follower(&self, address: &str, task_number: u64) -> Option<&FollowerState> {
        self.followers.get(address).filter(|follower| follower.task_number == task_number)
    }
}

impl Session<'_> {
    /// Has no effect once this task is ending.
    fn change_follower(&self, state: &mut ReplicatorState, change: impl FnOnce(&mut FollowerState)) {
        if let Some(follower) =
            state.followers.get_mut(self.address).filter(|follower| follower.task_number == self.task_number)
        {
            self.replicator.change_follower(follower, change);
        }
        state.trim_queue();
    }

    fn update(&self, change: impl FnOnce(&mut FollowerState)) {
        self.replicator.state.modify(|state| self.change_follower(state, change));
    }

    fn inspect<T: Default>(&self, read: impl FnOnce(&FollowerState) -> T) -> T {
        self.replicator
            .state
            .lock()
            .find_follower(self.address, self.task_number)
            .map(read)
            .unwrap_or_default()
    }

    /// Also returns once this task is ending.
    async fn wait_until(&self, condition: impl Fn(&FollowerState) -> bool + Send + 'static) {
        let (address, task_number) = (self.address.to_owned(), self.task_number);
        self.replicator
            .state
            .wait_until(move |state| state.find_follower(&address, task_number).is_none_or(&condition))
            .await;
    }

    async fn wait_for_confirmation(&self, tip: LogTip) {
        self.wait_until(move |follower| follower.confirmed_tip >= Some(tip)).await;
    }

    async fn run_handshake(&self, link: &Link) -> Result<ReplicaStatus> {
        let status = link.fetch_status_of(self.process_id).await?;
        // Only a memory snapshot takes the log of a process back.
        if status.reached_tip < self.inspect(|follower| follower.highest_tip) {
            link.run_command(ControlRequest::ReportLostRecords(())).await?;
            self.update(|follower| follower.highest_tip = None);
            fail!(Unreachable, "it has lost records that it had confirmed, and must be recovered again");
        }
        self.update(|follower| (follower.highest_tip, follower.session_error) = (status.reached_tip, None));
        Ok(status)
    }

    async fn run_repeatedly(&self) -> Infallible {
        let (mut last_message, mut needs_file_set) = (None, false);
        loop {
            let Err(error) = self.run(needs_file_set).await;
            needs_file_set = matches!(error, ReplicationError::FileSetNeeded(_));
            let message = Some(error.to_string());
            // An error that repeats is logged again only after a session that streamed batches.
            if message != last_message || self.inspect(|follower| follower.confirmed_tip.is_some()) {
                last_message.clone_from(&message);
                tracing::warn!(address = self.address, %error, "cannot use a follower");
            }
            self.update(|follower| (follower.session_error, follower.confirmed_tip) = (message, None));
            if matches!(error, ReplicationError::Unreachable(_)) {
                let epoch = self.replicator.engine.get_log().get_incarnation();
                self.replicator.member.report_session_failure(epoch, self.inspect(|follower| follower.id));
            }
            needs_file_set |= self.recover_from(&error).await;
        }
    }

    /// Repairs the damage that `error` reports, if it does, and waits before the next attempt. Returns whether no member
    /// has the damaged batch, so that only a file transfer can take the follower past it.
    async fn recover_from(&self, error: &ReplicationError) -> bool {
        let name = match error {
            ReplicationError::DamagedFile(name) => Some(name.as_str()),
            ReplicationError::Store(StoreError::Log(LogError::Corrupted { path, .. })) => {
                path.file_name().and_then(|name| name.to_str())
            }
            _ => None,
        };
        let (engine, segment) = (&self.replicator.engine, name.and_then(SegmentId::from_file_name));
        if let Some(name) = name.filter(|name| is_table_file_name(name)) {
            engine.check_table(name.into()).await;
            sleep(CHECKPOINT_INTERVAL).await;
            // A file set lists the repaired table only after a checkpoint. If that fails, the next refusal repeats it.
            let _ = timeout(CHECKPOINT_INTERVAL, engine.write_checkpoint()).await;
        }
        match segment.zip(engine.get_log().get_replicator()) {
            Some((segment, replicator)) if !replicator.repair_segment(segment).await => {
                sleep(CHECKPOINT_INTERVAL).await
            }
            _ => sleep(SESSION_RETRY_DELAY).await,
        }
        segment.is_some_and(|segment| !engine.list_lost_offsets(segment).is_empty())
    }

    async fn run(&self, needs_file_set: bool) -> Result<Infallible> {
        let (replicator, link) = (self.replicator, self.replicator.connect(self.address)?);
        let status = self.report_if_slow("handshake", self.run_handshake(&link)).await?;
        // Taken first, so that every batch after the follower's tip stays until it is sent.
        let pin = SegmentPin::new(replicator.engine.get_log().get_directory(), PinHolder::Follower);
        let (directory, own_tip) =
            (replicator.engine.get_log().get_directory().clone(), replicator.get_sent_tip());
        let is_near = move |tip: &LogTip| {
            !needs_file_set
                && tip.next_batch.segment.get_number() + MAX_STREAMED_SEGMENT_COUNT
                    >= own_tip.next_batch.segment.get_number()
        };
        // A file set is right for any follower, so an unreadable header only costs time.
        let is_prefix = move |tip: &LogTip| directory.verify_prefix(*tip, own_tip).unwrap_or(false);
        let job = move || Ok(status.tip.filter(is_near).filter(is_prefix));
        let (tip, pin) = match run_blocking(&replicator.member.environment, job).await?.zip(Some(pin)) {
            Some(tip_and_pin) => {
                self.report_if_slow("space report", self.refresh_space_report(&link)).await;
                self.update(|follower| follower.session_error = None);
                tip_and_pin
            }
            None => {
                // The cleaner does not wait for a follower that may need a copy of the whole store.
                self.update(|follower| {
                    follower.cleaning_budget = follower.cleaning_budget.filter(|_| needs_file_set)
                });
                tokio::select! {
                    biased;
                    result = self.send_catch_up_file_sets(&link) => result?,
                    error = self.watch_writes(&link) => return error,
                }
            }
        };
        tokio::select! {
            biased;
            result = self.stream_batches(&link, tip, pin) => result,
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
        tracing::warn!(address = self.address, error, "still waiting for a follower");
        self.update(|follower| follower.session_error = Some(error));
        step.await
    }

    /// Returns once a follower that receives a file set has stalled. The file set's pin would fill the leader's volume.
    async fn watch_writes(&self, link: &Link) -> Result<Infallible> {
        let write_timeout =
            extend_timeout(HEARTBEAT_TIMEOUT, self.inspect(|follower| follower.write_timeout_count));
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let Ok(result) = timeout(write_timeout, link.call(Request::WaitForWrites)).await else {
                self.update(|follower| follower.write_timeout_count += 1);
                fail!(Unreachable, "it has not finished a write within {write_timeout:?}")
            };
            result?;
        }
    }

    /// Receives the confirmations, and sends the batches that the writer could not send itself.
    async fn stream_batches(&self, link: &Link, tip: LogTip, pin: SegmentPin) -> Result<Infallible> {
        let (replicator, log) = (self.replicator, self.replicator.engine.get_log());
        let (segment_size, rounds) = (log.get_target_segment_size(), log.get_epoch_rounds().clone());
        let mut stream = AppendStream::open(link, self.process_id, tip, segment_size, rounds).await?;
        let (sender, mut pin, mut confirmed_tip) = (stream.sender.clone(), Some(pin), tip);
        self.update(|follower| {
            (follower.sender, follower.write_timeout_count) = (Arc::downgrade(&sender), 0)
        });
        loop {
            let is_near = self.record_confirmation(confirmed_tip, &stream);
            if let Some(pin) = &pin {
                self.limit_pin(pin);
            }
            // The follower may be past the files of an expired pin, and then continues under a new one.
            pin.take_if(|pin| is_near || pin.check_expiry().is_err());
            sender.lock().segment_size = log.get_target_segment_size();
            let weak_sender = Arc::downgrade(&sender);
            let has_unsent_batch = move |state: &ReplicatorState| {
                let can_send = |sender: &AppendSender| state.sent_tip > sender.sent_tip && !sender.is_full();
                weak_sender.upgrade().is_some_and(|sender| can_send(&sender.lock()))
            };
            tokio::select! {
                biased;
                () = replicator.state.wait_until(has_unsent_batch) => {}
                tip = stream.receive_tip() => {
                    confirmed_tip = tip?;
                    continue;
                }
                error = watch_follower(link, &sender, confirmed_tip) => return error,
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
            let (batches, tip) = run_blocking(&replicator.member.environment, job).await?;
            sender.lock().send_batches(batches.into(), tip.unwrap_or(sent_tip));
        }
    }

    /// Returns whether the queue has all batches after `tip`.
    fn record_confirmation(&self, tip: LogTip, stream: &AppendStream) -> bool {
        self.replicator.state.modify(|state| {
            let is_near = state.has_batches_after(tip);
            self.change_follower(state, |follower| {
                (follower.confirmed_tip, follower.highest_tip) = (Some(tip), Some(tip));
                follower.confirmed_round = stream.confirmed_round;
            });
            stream.sender.lock().offer_empty_append(state.sent_tip);
            is_near
        })
    }

    /// Returns the batches after `tip` that are in one segment, and the tip after them. Returns `None`
    /// if the first has left the queue. It is then synced on the disk.
    fn take_queued_batches(&self, tip: LogTip) -> Option<(Bytes, LogTip)> {
        let state = self.replicator.state.lock();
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
}
