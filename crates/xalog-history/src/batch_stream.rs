//! Follows one member's confirmed batches from a position.
//!
//! It reads the files only when its consumer asks, and holds no lock, pin or file in between. So the writer does nothing
//! for it, and a consumer that stops costs nothing but its own memory.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout},
};
use xalog_engine::BranchId;
use xalog_log::{Batch, ConfirmedLog, HistoryCursor, HistoryPosition};
use xalog_platform::Environment;
use xalog_proto::{RecoverRequest, Request, Response};

use crate::{HistorySource, StreamError};

/// A page ends with the batch that reaches this many bytes of the log.
pub(crate) const PAGE_LOG_BYTES: usize = 2 << 20;
/// Between the starts of the pages of a stream that has caught up, so that its cost does not grow with the number of
/// batches.
const PAGE_INTERVAL: Duration = Duration::from_millis(1);
/// An idle stream yields an empty page this often.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// From the first [`Readiness::AwaitsDecision`] to the one that fails the stream.
const DECISION_TIMEOUT: Duration = Duration::from_secs(5);

/// Until its decoder is ready, a stream yields empty pages at its first position.
pub enum Readiness {
    Ready,
    Loading,
    /// The member's log has no decision of this branch yet.
    AwaitsDecision(BranchId),
}

pub trait BatchDecoder: Send + 'static {
    type Output: Default + Send;

    /// Precedes the batches of a page that starts after record `_sequence`. May block.
    fn start_page(
        &mut self,
        _log: &ConfirmedLog,
        _sequence: u64,
        _output: &mut Self::Output,
    ) -> Result<Readiness, StreamError> {
        Ok(Readiness::Ready)
    }

    /// Adds the records of `batch` after `sequence` to `output`, and breaks with the last of them if that is full. An
    /// error leaves `output` unchanged. May block.
    fn decode_batch(
        &mut self,
        log: &ConfirmedLog,
        batch: &Batch<'_>,
        sequence: u64,
        output: &mut Self::Output,
    ) -> Result<ControlFlow<u64>, StreamError>;
}

pub struct Page<T> {
    pub output: T,
    /// Of the page's last record.
    pub position: HistoryPosition,
    /// The member knows of no later confirmed record.
    pub has_caught_up: bool,
}

pub struct BatchStream<D> {
    environment: Environment,
    source: Arc<dyn HistorySource>,
    cursor: HistoryCursor,
    decoder: D,
    has_caught_up: bool,
    page_start_time: Instant,
    /// The first page of a stream without a position is empty, so that it tells the consumer its start.
    skips_read: bool,
    /// Of the last page's decoder.
    awaits_decision: bool,
    decision_deadline: Option<Instant>,
    /// Has ended the last page.
    error: Option<StreamError>,
}

/// Returns the last committed record if `source` leads. Fails if its store is stale, or it has been deposed.
async fn confirm_leadership(source: &dyn HistorySource) -> Result<Option<u64>, StreamError> {
    let Some(engine) = source.get_leading_engine() else { return Ok(None) };
    // Unlike `GetStoreInfo`, it waits until a quorum has confirmed the epoch.
    let request = Request::Recover(RecoverRequest { page_size: 1, ..Default::default() });
    match engine.handle_durably(request, &Arc::default()).await {
        Ok(Response::Error(error)) => Err(StreamError::Refused(error.into())),
        Ok(_) => {
            // A reply can precede the leader's own sync.
            let sequence = engine.get_log().get_durable_sequence();
            engine.wait_until_durable(sequence).await.map(|()| Some(sequence)).or(Err(StreamError::NoLeader))
        }
        Err(_) => Err(StreamError::NoLeader),
    }
}

impl<D: BatchDecoder> BatchStream<D> {
    /// Starts after `position`, or else after the leader's last confirmed record, which this member may still lack.
    pub async fn open(
        environment: Environment,
        source: Arc<dyn HistorySource>,
        position: Option<HistoryPosition>,
        decoder: D,
    ) -> Result<Self, StreamError> {
        let (leader_sequence, shared_source) = (confirm_leadership(&*source).await?, source.clone());
        let present_sequence = match leader_sequence {
            None if position.is_none() => {
                source.fetch_present_sequence().await.ok_or(StreamError::NoLeader)?
            }
            sequence => sequence.unwrap_or_default(),
        };
        let log = environment.run_blocking(move || shared_source.get_confirmed_log()).await;
        let log = log.flatten().ok_or(StreamError::NoLeader)?;
        if let Some(requested) = position {
            let own = log.directory.get_manifest().get_history_position(requested.sequence.min(log.sequence));
            // All members of a group have one timeline. Within it, only a leader can tell that none has the record.
            if requested.timeline_id == own.timeline_id
                && requested.sequence > log.sequence
                && leader_sequence.is_none_or(|last| requested.sequence <= last)
            {
                return Err(StreamError::NotReached(requested));
            }
            let requested = if requested == log.directory.get_initial_position() { own } else { requested };
            if own != requested {
                return Err(StreamError::Diverged { requested, own });
            }
        }
        let sequence = position.map_or(log.sequence.max(present_sequence), |position| position.sequence);
        let cursor = HistoryCursor::after_record(sequence);
        Ok(Self {
            environment,
            source,
            cursor,
            decoder,
            skips_read: position.is_none(),
            has_caught_up: false,
            awaits_decision: false,
            decision_deadline: None,
            page_start_time: Instant::now(),
            error: None,
        })
    }

    /// Starts at `next_batch`, which follows the stream's position, and so skips no marker.
    pub(crate) fn start_at_batch(&mut self, next_batch: xalog_log::Location) {
        self.cursor = HistoryCursor::at_batch(self.cursor.get_sequence(), next_batch);
    }

    /// Waits for the next page, and reads it with one of `read_permits`.
    pub async fn read_page(
        mut self,
        read_permits: &Semaphore,
    ) -> Result<(Page<D::Output>, Self), StreamError> {
        if self.awaits_decision {
            sleep(DECISION_POLL_INTERVAL).await;
        } else if self.has_caught_up {
            sleep_until(self.page_start_time + PAGE_INTERVAL).await;
            let _ = timeout(IDLE_INTERVAL, self.source.wait_for_confirmation(self.cursor.get_sequence() + 1))
                .await;
        }
        self.page_start_time = Instant::now();
        let (_permit, environment) = (read_permits.acquire().await, self.environment.clone());
        let job = move || Ok((self.read_batches()?, self));
        environment.run_blocking(job).await.ok_or(StreamError::NoLeader)?
    }

    fn read_batches(&mut self) -> Result<Page<D::Output>, StreamError> {
        self.error.take().map_or(Ok(()), Err)?;
        let mut log = self.source.get_confirmed_log().ok_or(StreamError::NoLeader)?;
        if std::mem::take(&mut self.skips_read) {
            log.sequence = log.sequence.min(self.cursor.get_sequence());
        }
        let (start_sequence, mut output, mut byte_count) =
            (self.cursor.get_sequence(), D::Output::default(), 0);
        let readiness = self.decoder.start_page(&log, start_sequence, &mut output)?;
        self.awaits_decision = matches!(readiness, Readiness::AwaitsDecision(_));
        if let Readiness::AwaitsDecision(id) = &readiness
            && self.page_start_time
                >= *self.decision_deadline.get_or_insert(self.page_start_time + DECISION_TIMEOUT)
        {
            return Err(StreamError::Undecided(id.clone()));
        }
        if !matches!(readiness, Readiness::Ready) {
            let position = log.directory.get_manifest().get_history_position(start_sequence);
            return Ok(Page { output, position, has_caught_up: self.awaits_decision });
        }
        let result = self.cursor.read_batches(&log, |batch| {
            byte_count += batch.bytes.len();
            let flow = self.decoder.decode_batch(&log, batch, start_sequence, &mut output)?;
            Ok(if byte_count < PAGE_LOG_BYTES || flow.is_break() {
                flow
            } else {
                ControlFlow::Break(batch.compute_tip().sequence)
            })
        });
        let sequence = self.cursor.get_sequence();
        match result {
            // Another member may have what follows, and lack what this page has.
            Err(error) if sequence > start_sequence => self.error = Some(error),
            result => result?,
        }
        self.has_caught_up = sequence >= log.sequence;
        let position = log.directory.get_manifest().get_history_position(sequence);
        Ok(Page { output, position, has_caught_up: self.has_caught_up })
    }
}
