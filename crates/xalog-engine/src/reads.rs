//! Reads of the index and of values. Each runs on the calling thread if its data is in memory. Otherwise
//! the missing range is loaded asynchronously or by a blocking thread, so a cold read never delays a cached one.
//!
//! A request's first cold read waits for admission, and its later ones do not. In a single queue, an
//! overloaded disk would advance every request a little and finish none before its client's timeout.

use std::{future::poll_fn, mem::take, sync::Arc, task::Poll};

use futures::{
    FutureExt,
    future::{OptionFuture, join, join_all},
};
use tokio::time::Instant;
use xalog_index::{Entry, Key};
use xalog_log::LogError;
use xalog_platform::{
    file_system::{MissedRead, ReadMode, with_loaded_ranges},
    thread_priority::ThreadPriority,
};
use xalog_proto::ErrorCode;

use crate::{
    admission::AdmissionTicket,
    error::StoreError,
    node::Node,
    request_error::RequestError,
    state::values::{ReadFailure, get_value_length},
    trace::{WaitKind, start_wait},
    tuning::{MAX_FAILED_READ_REPAIR_COUNT, MAX_LOAD_COUNT, MIN_LARGE_READ_BYTES},
};

#[derive(Clone, Copy)]
pub enum ReadPriority {
    /// New work, which is refused if the disk is overloaded.
    Unadmitted(AdmissionTicket),
    /// Work that has already started.
    Admitted,
    /// `Commit` or `Rollback`, which also waits for the repair of a table that may have its outcome.
    Decision,
    /// A snapshot's scan, which has its own admission.
    Background,
}

impl ReadPriority {
    pub fn for_new_work(client: &str) -> Self {
        Self::Unadmitted(AdmissionTicket::new(client, None))
    }

    fn to_thread_priority(self) -> ThreadPriority {
        if matches!(self, Self::Background) { ThreadPriority::Background } else { ThreadPriority::Foreground }
    }
}

/// A lookup of one committed row.
pub struct RowRead {
    pub key: Key,
    /// The value is read only if it is shorter than this.
    pub value_length_limit: usize,
}

impl RowRead {
    #[inline]
    pub fn read_row(
        &self,
        node: &Node,
        mode: ReadMode,
    ) -> Result<(Option<Entry>, Option<Vec<u8>>), ReadFailure> {
        match node.state.index.get(&self.key, mode)? {
            Some(entry) if get_value_length(entry) < self.value_length_limit => {
                Ok((Some(entry), node.get_value_reader().read_value(&self.key, entry, mode)?))
            }
            entry => Ok((entry, None)),
        }
    }
}

/// Returns `Pending` once. Unlike `yield_now`, it does not wait for the runtime to poll its sockets.
fn end_poll() -> impl Future<Output = ()> {
    let mut is_first_poll = true;
    poll_fn(move |context| {
        if !take(&mut is_first_poll) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

struct RepairAttempt {
    /// Of the error that caused it.
    description: String,
    /// As of its end. A follower that connects afterwards has not been asked.
    refusal: RequestError,
}

impl Node {
    /// Runs `read`, first in [`ReadMode::CachedOnly`]. A cold read raises `priority`.
    pub fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        read: impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static,
    ) -> impl Future<Output = Result<T, RequestError>> {
        self.run_value_read(priority, 0, read)
    }

    /// [`Self::run_read`] for `byte_count` bytes of values. If they are cold, it waits for that much memory.
    pub async fn run_value_read<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        byte_count: usize,
        read: impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static,
    ) -> Result<T, RequestError> {
        self.environment.yield_at("read.before_lookup").await;
        match read(self, ReadMode::CachedOnly) {
            Ok(result) => Ok(result),
            Err(failure) => {
                let retry = self.retry_read(priority, byte_count, Arc::new(read), self.attach_miss(failure));
                Box::pin(retry).await
            }
        }
    }

    /// [`Self::run_read`]. If it needs the disk, the rows of `list_later_rows` are read into the caches beside it.
    pub async fn run_read_with_lookahead<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        read: impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static,
        list_later_rows: impl FnOnce() -> Vec<RowRead>,
    ) -> Result<T, RequestError> {
        self.environment.yield_at("read.before_lookup").await;
        let failure = match read(self, ReadMode::CachedOnly) {
            Ok(result) => return Ok(result),
            Err(failure) => self.attach_miss(failure),
        };
        Box::pin(async {
            // A busy stream moves the rest of the request to another thread.
            end_poll().await;
            let _permit = self.admit_read(priority, &failure.0).await?;
            let later_rows =
                if matches!(failure.0, ReadFailure::WouldBlock) { list_later_rows() } else { Vec::new() };
            let lookahead = join_all(later_rows.into_iter().map(async |row| {
                // The row's own operation reports any other failure, if it runs.
                let load_row = move |node: &Self, mode| match row.read_row(node, mode) {
                    Err(ReadFailure::WouldBlock) => Err(ReadFailure::WouldBlock),
                    _ => Ok(()),
                };
                self.run_read(&mut ReadPriority::Admitted, load_row).await
            }));
            join(self.retry_read(priority, 0, Arc::new(read), failure), lookahead).await.0
        })
        .await
    }

    /// Must precede any await, because the miss belongs to this thread's latest read.
    fn attach_miss(&self, failure: ReadFailure) -> (ReadFailure, Option<MissedRead>) {
        (failure, self.environment.file_system.take_missed_read())
    }

    /// Returns a permit for new work, which the caller holds until its read ends.
    async fn admit_read(
        &self,
        priority: &mut ReadPriority,
        failure: &ReadFailure,
    ) -> Result<Option<impl Send + use<'_>>, RequestError> {
        match (*priority, failure) {
            (ReadPriority::Admitted | ReadPriority::Decision | ReadPriority::Background, _)
            | (_, ReadFailure::Store(_)) => Ok(None),
            (ReadPriority::Unadmitted(ticket), _) => {
                *priority = ReadPriority::Admitted;
                self.admission_queue.admit_disk_read(ticket).await.map(Some)
            }
        }
    }

    async fn retry_read<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        byte_count: usize,
        read: Arc<impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static>,
        (mut failure, mut missed_read): (ReadFailure, Option<MissedRead>),
    ) -> Result<T, RequestError> {
        let _wait = start_wait(WaitKind::Read);
        let (mut load_count, mut permit, mut buffer_permit) = (0, None, None);
        let (mut waiter_permit, mut repair_attempts, mut loaded_ranges) = (None, Vec::new(), Vec::new());
        loop {
            let start_time = Instant::now();
            permit = self.admit_read(priority, &failure).await?.or(permit);
            if !matches!(failure, ReadFailure::WouldBlock) {
                // A repair may replace their bytes.
                loaded_ranges.clear();
            }
            let result = match failure {
                ReadFailure::WouldBlock | ReadFailure::SegmentRemoved => {
                    load_count += 1;
                    if byte_count >= MIN_LARGE_READ_BYTES && buffer_permit.is_none() {
                        buffer_permit = Some(self.admission_queue.reserve_read_buffer(byte_count).await);
                    }
                    let load =
                        missed_read.filter(|_| load_count <= MAX_LOAD_COUNT).map(MissedRead::load_pages);
                    let result = if let Some(range) = OptionFuture::from(load).await.flatten() {
                        loaded_ranges.push(range);
                        with_loaded_ranges(&mut loaded_ranges, || read(self, ReadMode::CachedOnly))
                    } else {
                        let (node, read, mut ranges) = (self.clone(), read.clone(), take(&mut loaded_ranges));
                        let job =
                            self.environment.run_with_priority(priority.to_thread_priority(), move || {
                                with_loaded_ranges(&mut ranges, || read(&node, ReadMode::Blocking))
                            });
                        job.await.ok_or_else(|| self.lifetime.refuse_stopped())?
                    };
                    self.warm_up.add_cold_read(start_time.elapsed());
                    result
                }
                ReadFailure::NotWritten(sequence) => {
                    self.log
                        .wait_until_durable(sequence)
                        .await
                        .map_err(|_| self.lifetime.refuse_stopped())?;
                    read(self, ReadMode::CachedOnly)
                }
                ReadFailure::DamagedValue(error) => {
                    self.attempt_repair(&error, &mut repair_attempts).await?;
                    read(self, ReadMode::CachedOnly)
                }
                ReadFailure::Store(StoreError::Log(error)) if error.is_resource_exhausted() => {
                    return Err(RequestError::new(ErrorCode::Overloaded, error.to_string()));
                }
                ReadFailure::Store(error @ StoreError::TableDamaged(_)) => {
                    if !matches!(priority, ReadPriority::Decision) {
                        return Err(self.index_repair.refuse_read(&error));
                    }
                    self.index_repair.wait_for_retry(&error, &mut waiter_permit).await?;
                    if self.lifetime.is_stopped() {
                        return Err(self.lifetime.refuse_stopped());
                    }
                    read(self, ReadMode::CachedOnly)
                }
                ReadFailure::Store(error) => {
                    self.stop_with(error.into());
                    return Err(self.lifetime.refuse_stopped());
                }
            };
            match result {
                Ok(result) => return Ok(result),
                Err(next_failure) => (failure, missed_read) = self.attach_miss(next_failure),
            }
        }
    }

    /// Returns when the value should be read again, also if the repair has replaced nothing: another one may have
    /// preceded it, or only the read may have failed. Fails if `error` has outlasted the attempts for it.
    async fn attempt_repair(
        &self,
        error: &LogError,
        attempts: &mut Vec<RepairAttempt>,
    ) -> Result<(), RequestError> {
        let description = error.to_string();
        let earlier = Vec::from_iter(attempts.iter().filter(|attempt| attempt.description == description));
        let max_count = if error.is_failed_read() { MAX_FAILED_READ_REPAIR_COUNT } else { 1 };
        if earlier.len() >= max_count {
            let refusal =
                earlier.last().map(|attempt| &attempt.refusal).filter(|refusal| refusal.error.retryable);
            return Err(refusal.cloned().unwrap_or_else(|| self.refuse_damaged_value(error)));
        }
        self.counters.add_damaged_read();
        tracing::error!(%error, "cannot read a value");
        if self.log.get_replicator().is_none() {
            return Err(self.refuse_damaged_value(error));
        }
        self.get_store_view().repair_from_follower(error).await;
        attempts.push(RepairAttempt { description, refusal: self.refuse_damaged_value(error) });
        Ok(())
    }

    /// A value is lost only if no other copy has it, which a node that cannot ask any does not know.
    fn refuse_damaged_value(&self, error: &LogError) -> RequestError {
        if self.lifetime.wait_until_stopped().now_or_never().is_some() {
            self.lifetime.refuse_stopped()
        } else if self.log.get_replicator().is_some_and(|replicator| !replicator.is_connected()) {
            RequestError::new(ErrorCode::Unavailable, format!("{error}, and no other copy is reachable"))
        } else {
            RequestError::new(ErrorCode::DataCorrupted, error.to_string())
        }
    }
}
