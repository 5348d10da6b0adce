//! The queue in which new work waits for the node's capacity. It is short, and refuses the excess at once,
//! so that a backlog waits in the clients and no stream has to be paused.
//!
//! A new branch waits for the write rate before it takes any lock. A new branch or a read waits for a disk
//! read slot at its first cache miss, so that cached work never waits for the disk. Decisions, `Recover`,
//! probes and the later requests of a branch never enter the queue.

use std::{
    hash::BuildHasher,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use crossbeam_utils::CachePadded;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, SemaphorePermit, oneshot},
    time::{Instant, sleep, timeout},
};
use xalog_proto::OverloadLimit;

use super::{
    fair_queue::{EntryId, FairQueue},
    write_rate::{Backlog, WriteRateLimiter},
};
use crate::{
    request_error::RequestError,
    trace::{WaitKind, start_wait},
    tuning::{
        DISK_READ_SLOT_COUNT, DISPATCH_INTERVAL, MAX_ADMISSION_WAIT, MAX_ADMISSION_WAITER_COUNT,
        MAX_COLD_READ_BYTES, MAX_OVERLOAD_RETRY_DELAY, MAX_PIPELINE_DELAY, MAX_STARTING_BYTES,
        MAX_UNSYNCED_BYTES, MIN_OVERLOAD_RETRY_DELAY, MIN_PIPELINE_LENGTH, WAITER_OVERHEAD,
    },
};

/// What the queue knows about one request.
#[derive(Clone, Copy)]
pub struct AdmissionTicket {
    client_id: u64,
    /// For all waits of the request together.
    max_wait: Duration,
}

impl AdmissionTicket {
    pub fn new(client: &str, remaining_time: Option<Duration>) -> Self {
        let max_wait = remaining_time
            .map_or(MAX_ADMISSION_WAIT, |remaining_time| remaining_time.min(MAX_ADMISSION_WAIT));
        Self { client_id: FixedState::default().hash_one(client), max_wait }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Resource {
    WriteRate,
    DiskRead,
}

struct Waiter {
    request_bytes: usize,
    arrival_time: Instant,
    grant_sender: oneshot::Sender<()>,
}

#[derive(Default)]
struct WaitList {
    waiters: FairQueue<Waiter>,
    /// Since when requests have found the resource exhausted, without any being admitted.
    stall_start_time: Option<Instant>,
}

impl WaitList {
    /// A new request is expected to wait as long as the oldest one of its client has, or as the stall has lasted.
    fn estimate_wait(&self, client_id: u64) -> Duration {
        let arrival_time = self.waiters.get_oldest_entry(client_id).map(|waiter| waiter.arrival_time);
        arrival_time
            .into_iter()
            .chain(self.stall_start_time)
            .min()
            .map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the reason why the request of `ticket` may not wait. The last waiter may exceed `max_bytes`.
    fn check_limits(&self, ticket: &AdmissionTicket, max_bytes: usize) -> Result<(), String> {
        let (total, own) = (self.waiters.get_size(), self.waiters.get_client_size(ticket.client_id));
        if own.entry_count + total.entry_count >= MAX_ADMISSION_WAITER_COUNT
            || own.byte_count + total.byte_count >= max_bytes
        {
            return Err(format!(
                "the admission queue is full with {} requests of {} bytes, {} of them from this connection",
                total.entry_count, total.byte_count, own.entry_count
            ));
        }
        let max_wait = match own.entry_count {
            ..MIN_PIPELINE_LENGTH => ticket.max_wait,
            _ => ticket.max_wait.min(MAX_PIPELINE_DELAY),
        };
        let expected_wait = self.estimate_wait(ticket.client_id);
        if expected_wait >= max_wait {
            return Err(format!("admission would take {expected_wait:.0?}, with a limit of {max_wait:.0?}"));
        }
        Ok(())
    }
}

/// Invariant: a resource that has capacity has no waiter.
#[derive(Default)]
struct QueueState {
    write_list: WaitList,
    disk_read_list: WaitList,
    write_rate: WriteRateLimiter,
    starting_bytes: usize,
    disk_read_count: usize,
    /// From 0 to 1. Irrational steps cover that range evenly.
    retry_jitter: f64,
}

impl QueueState {
    fn get_list(&mut self, resource: Resource) -> &mut WaitList {
        match resource {
            Resource::WriteRate => &mut self.write_list,
            Resource::DiskRead => &mut self.disk_read_list,
        }
    }

    fn has_capacity(&self, resource: Resource) -> bool {
        match resource {
            Resource::WriteRate => self.starting_bytes < MAX_STARTING_BYTES && self.write_rate.has_capacity(),
            Resource::DiskRead => self.disk_read_count < DISK_READ_SLOT_COUNT,
        }
    }

    fn consume_capacity(&mut self, resource: Resource, request_bytes: usize) {
        match resource {
            Resource::WriteRate => {
                self.write_rate.consume_bytes(request_bytes);
                self.starting_bytes += request_bytes + WAITER_OVERHEAD;
            }
            Resource::DiskRead => self.disk_read_count += 1,
        }
    }

    fn release_capacity(&mut self, resource: Resource, request_bytes: usize) {
        match resource {
            Resource::WriteRate => self.starting_bytes -= request_bytes + WAITER_OVERHEAD,
            Resource::DiskRead => self.disk_read_count -= 1,
        }
        self.admit_waiters(resource);
    }

    fn admit_waiters(&mut self, resource: Resource) {
        while self.has_capacity(resource) {
            let list = self.get_list(resource);
            list.stall_start_time = None;
            let Some(waiter) = list.waiters.pop_entry() else { return };
            self.consume_capacity(resource, waiter.request_bytes);
            // If the receiver is gone, the request's permit is about to be dropped, which frees the capacity.
            let _ = waiter.grant_sender.send(());
        }
    }

    fn describe_limit(&self, resource: Resource) -> (OverloadLimit, String) {
        match resource {
            Resource::WriteRate => (OverloadLimit::WriteRate, self.write_rate.describe_limit()),
            Resource::DiskRead => {
                (OverloadLimit::DiskReads, format!("{DISK_READ_SLOT_COUNT} requests are reading the disk"))
            }
        }
    }

    fn create_error(&mut self, resource: Resource, ticket: &AdmissionTicket, reason: &str) -> RequestError {
        let (limit, cause) = self.describe_limit(resource);
        let expected_wait = self.get_list(resource).estimate_wait(ticket.client_id);
        // Clients follow the delay exactly, so requests that are refused together need different ones.
        self.retry_jitter = (self.retry_jitter + std::f64::consts::SQRT_2).fract();
        let retry_delay = expected_wait
            .clamp(MIN_OVERLOAD_RETRY_DELAY, MAX_OVERLOAD_RETRY_DELAY)
            .mul_f64(0.5 + self.retry_jitter);
        let mut refusal = RequestError::from_limit(limit, format!("{cause}; {reason}"));
        refusal.error.retry_after_us = retry_delay.as_micros() as u32;
        refusal
    }
}

/// A position in the queue, and then the capacity that was granted. Dropping it frees either.
pub struct AdmissionPermit<'a> {
    queue: &'a AdmissionQueue,
    resource: Resource,
    request_bytes: usize,
    entry_id: Option<EntryId>,
}

impl Drop for AdmissionPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        let waiter = self.entry_id.and_then(|id| state.get_list(self.resource).waiters.remove_entry(id));
        if waiter.is_none() {
            state.release_capacity(self.resource, self.request_bytes);
        }
    }
}

pub struct AdmissionQueue {
    /// For each resource.
    max_bytes: usize,
    /// The write rate is under pressure or has waiters. Otherwise new branches do not lock `state`.
    is_limiting_writes: AtomicBool,
    /// Padded, because every branch reads `is_limiting_writes`.
    state: CachePadded<Mutex<QueueState>>,
    write_waiter_signal: Notify,
    /// One permit for each byte of the large reads that wait for the disk.
    cold_read_permits: Semaphore,
}

impl AdmissionQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            is_limiting_writes: AtomicBool::new(false),
            state: CachePadded::default(),
            write_waiter_signal: Notify::new(),
            cold_read_permits: Semaphore::new(MAX_COLD_READ_BYTES),
        }
    }

    pub fn get_waiter_count(&self) -> usize {
        let state = self.state.lock();
        state.write_list.waiters.get_size().entry_count + state.disk_read_list.waiters.get_size().entry_count
    }

    pub fn list_limits(&self, unsynced_bytes: u64) -> Vec<(OverloadLimit, String)> {
        let state = self.state.lock();
        let write_rate = self.is_limiting_writes(unsynced_bytes).then_some(Resource::WriteRate);
        let disk_read = (!state.disk_read_list.waiters.is_empty()).then_some(Resource::DiskRead);
        write_rate.into_iter().chain(disk_read).map(|resource| state.describe_limit(resource)).collect()
    }

    /// Whether a new branch needs [`Self::admit_write`].
    pub fn is_limiting_writes(&self, unsynced_bytes: u64) -> bool {
        self.is_limiting_writes.load(Relaxed) || unsynced_bytes > MAX_UNSYNCED_BYTES
    }

    /// See [`Backlog::pressure`].
    pub fn get_pressure(&self) -> f64 {
        self.state.lock().write_rate.get_pressure()
    }

    pub fn set_backlog(&self, backlog: Backlog, unsynced_bytes: u64) {
        let mut state = self.state.lock();
        state.write_rate.set_backlog(backlog);
        self.dispatch_writes(&mut state, unsynced_bytes);
    }

    /// Counts a write that does not wait against the rate of those that do.
    pub fn record_write(&self, request_bytes: usize) {
        self.state.lock().write_rate.consume_bytes(request_bytes);
    }

    pub async fn admit_write(
        &self,
        ticket: &mut AdmissionTicket,
        request_bytes: usize,
        unsynced_bytes: u64,
    ) -> Result<(), RequestError> {
        self.dispatch_writes(&mut self.state.lock(), unsynced_bytes);
        self.acquire_permit(Resource::WriteRate, ticket, request_bytes).await.map(drop)
    }

    /// The request's operations count as branch memory by now, and so not as bytes of the queue.
    pub async fn admit_disk_read(
        &self,
        mut ticket: AdmissionTicket,
    ) -> Result<AdmissionPermit<'_>, RequestError> {
        self.acquire_permit(Resource::DiskRead, &mut ticket, 0).await
    }

    /// Refuses nothing, because the holders wait only for the disk.
    pub async fn reserve_read_buffer(&self, byte_count: usize) -> SemaphorePermit<'_> {
        let permit = self.cold_read_permits.acquire_many(byte_count.min(MAX_COLD_READ_BYTES) as u32);
        permit.await.expect("the semaphore is never closed")
    }

    /// Admits waiting writes as time passes and the log syncs. Never returns.
    pub async fn run_dispatcher(&self, get_unsynced_bytes: impl Fn() -> u64) {
        loop {
            self.write_waiter_signal.notified().await;
            while !self.state.lock().write_list.waiters.is_empty() {
                sleep(DISPATCH_INTERVAL).await;
                self.dispatch_writes(&mut self.state.lock(), get_unsynced_bytes());
            }
        }
    }

    fn dispatch_writes(&self, state: &mut QueueState, unsynced_bytes: u64) {
        state.write_rate.refill_balance(unsynced_bytes + state.starting_bytes as u64);
        state.admit_waiters(Resource::WriteRate);
        let is_limiting = state.write_rate.get_pressure() > 0.0 || !state.write_list.waiters.is_empty();
        self.is_limiting_writes.store(is_limiting, Relaxed);
    }

    async fn acquire_permit(
        &self,
        resource: Resource,
        ticket: &mut AdmissionTicket,
        request_bytes: usize,
    ) -> Result<AdmissionPermit<'_>, RequestError> {
        let (entry_id, grant_receiver, arrival_time) = {
            let mut state = self.state.lock();
            if state.has_capacity(resource) {
                state.consume_capacity(resource, request_bytes);
                return Ok(AdmissionPermit { queue: self, resource, request_bytes, entry_id: None });
            }
            let (list, arrival_time) = (state.get_list(resource), Instant::now());
            list.stall_start_time.get_or_insert(arrival_time);
            if let Err(reason) = list.check_limits(ticket, self.max_bytes) {
                return Err(state.create_error(resource, ticket, &reason));
            }
            if resource == Resource::WriteRate {
                self.is_limiting_writes.store(true, Relaxed);
                self.write_waiter_signal.notify_one();
            }
            let (grant_sender, grant_receiver) = oneshot::channel();
            let waiter = Waiter { request_bytes, arrival_time, grant_sender };
            let entry_id = list.waiters.push_entry(ticket.client_id, waiter, request_bytes + WAITER_OVERHEAD);
            (entry_id, grant_receiver, arrival_time)
        };
        let permit = AdmissionPermit { queue: self, resource, request_bytes, entry_id: Some(entry_id) };
        let _wait = start_wait(WaitKind::Queue);
        if timeout(ticket.max_wait, grant_receiver).await.is_err() {
            let reason = format!("the request was not admitted within {:.0?}", ticket.max_wait);
            return Err(self.state.lock().create_error(resource, ticket, &reason));
        }
        ticket.max_wait = ticket.max_wait.saturating_sub(arrival_time.elapsed());
        Ok(permit)
    }
}
