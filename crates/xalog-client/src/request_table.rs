//! The requests between their call and the delivery of their response.

use std::{
    sync::Arc,
    task::{Poll, Waker},
};

use foldhash::HashMap;
use slab::Slab;
use tokio::time::Instant;
use xalog_proto::{CommitResponse, ExecuteResponse, PrepareResponse, Request, Response};

use crate::{ClientError, send_queue::SendQueue};

pub(crate) type ResponseResult = Result<Response, ClientError>;

/// Reserved for the `GetStoreInfo` that opens each stream.
pub(crate) const HANDSHAKE_REQUEST_ID: u64 = 0;

enum SlotState {
    Pending,
    /// Pending, and its `ResponseFuture` is dropped.
    Abandoned,
    Finished(CompactResult),
}

/// A quarter of the size of a `ResponseResult`, whose largest variants are rare.
pub(crate) enum CompactResult {
    Execute(ExecuteResponse),
    Prepare(PrepareResponse),
    Commit(CommitResponse),
    Other(Box<ResponseResult>),
}

impl From<ResponseResult> for CompactResult {
    fn from(result: ResponseResult) -> Self {
        match result {
            Ok(Response::Execute(response)) => Self::Execute(response),
            Ok(Response::Prepare(response)) => Self::Prepare(response),
            Ok(Response::Commit(response)) => Self::Commit(response),
            result => Self::Other(Box::new(result)),
        }
    }
}

impl From<CompactResult> for ResponseResult {
    fn from(result: CompactResult) -> Self {
        match result {
            CompactResult::Execute(response) => Ok(Response::Execute(response)),
            CompactResult::Prepare(response) => Ok(Response::Prepare(response)),
            CompactResult::Commit(response) => Ok(Response::Commit(response)),
            CompactResult::Other(result) => *result,
        }
    }
}

/// Exists until the request has finished and its `ResponseFuture` has completed or is dropped.
pub(crate) struct Slot {
    state: SlotState,
    deadline: Instant,
    /// Dropping a waker can drop a `ResponseFuture`, so none is dropped while the table is locked.
    waker: Option<Waker>,
}

/// A request leaves `unsent` once, for one stream, so nothing is ever sent twice.
pub(crate) struct RequestTable {
    endpoint: Arc<str>,
    slots: Slab<Slot>,
    /// The slot index of each request that has not finished.
    pending: HashMap<u64, usize>,
    /// Every ID below its first has been handed to a stream or has failed.
    pub unsent: SendQueue,
    pub last_request_id: u64,
    /// The highest ID of a request that has got a response or has failed.
    pub last_finished_id: u64,
    /// No later than any pending deadline, so one timer serves all requests.
    pub next_deadline: Option<Instant>,
}

impl RequestTable {
    pub fn new(endpoint: Arc<str>) -> Self {
        Self {
            endpoint,
            slots: Slab::new(),
            pending: HashMap::default(),
            unsent: SendQueue::default(),
            last_request_id: HANDSHAKE_REQUEST_ID,
            last_finished_id: HANDSHAKE_REQUEST_ID,
            next_deadline: None,
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns the slot index, and whether `next_deadline` moved.
    pub fn insert_request(
        &mut self,
        request: &Request,
        request_size: usize,
        deadline: Instant,
    ) -> (usize, bool) {
        self.last_request_id += 1;
        let slot_index = self.slots.insert(Slot { state: SlotState::Pending, deadline, waker: None });
        self.pending.insert(self.last_request_id, slot_index);
        self.unsent.push_request(self.last_request_id, request, request_size);
        let is_earliest = self.next_deadline.is_none_or(|next_deadline| deadline < next_deadline);
        if is_earliest {
            self.next_deadline = Some(deadline);
        }
        (slot_index, is_earliest)
    }

    /// Ignores a request that has already timed out.
    pub fn finish_request(&mut self, request_id: u64, result: ResponseResult) {
        let Some(slot_index) = self.pending.remove(&request_id) else { return };
        self.last_finished_id = self.last_finished_id.max(request_id);
        let slot = &mut self.slots[slot_index];
        if matches!(slot.state, SlotState::Abandoned) {
            self.slots.remove(slot_index);
        } else {
            slot.state = SlotState::Finished(result.into());
            slot.waker.iter().for_each(Waker::wake_by_ref);
        }
    }

    /// `Ready` frees the slot. Also returns a waker that the caller must drop after it has unlocked.
    pub fn poll_slot(&mut self, slot_index: usize, waker: &Waker) -> (Poll<CompactResult>, Option<Waker>) {
        let slot = &mut self.slots[slot_index];
        if !matches!(slot.state, SlotState::Finished(_)) {
            let is_registered = slot.waker.as_ref().is_some_and(|registered| registered.will_wake(waker));
            return (Poll::Pending, if is_registered { None } else { slot.waker.replace(waker.clone()) });
        }
        match self.slots.remove(slot_index) {
            Slot { state: SlotState::Finished(result), waker, .. } => (Poll::Ready(result), waker),
            _ => unreachable!("the state is Finished"),
        }
    }

    /// Returns a waker that the caller must drop after it has unlocked.
    pub fn abandon_slot(&mut self, slot_index: usize) -> Option<Waker> {
        let slot = &mut self.slots[slot_index];
        if matches!(slot.state, SlotState::Finished(_)) {
            return self.slots.remove(slot_index).waker;
        }
        slot.state = SlotState::Abandoned;
        slot.waker.take()
    }

    pub fn wake_pending_requests(&self) {
        self.pending
            .values()
            .flat_map(|&slot_index| &self.slots[slot_index].waker)
            .for_each(Waker::wake_by_ref);
    }

    /// Fails the requests that were handed to a stream.
    pub fn fail_sent(&mut self, reason: &str) {
        let error = ClientError::Unanswered { endpoint: self.endpoint.clone(), reason: reason.into() };
        self.fail_matching(|is_sent, _| is_sent.then(|| error.clone()));
    }

    pub fn fail_unsent(&mut self, error: &ClientError) {
        self.fail_matching(|is_sent, _| (!is_sent).then(|| error.clone()));
    }

    /// `connection_error` explains why an unsent request was not sent.
    pub fn fail_expired(&mut self, now: Instant, connection_error: Option<&ClientError>) {
        let (endpoint, reason): (_, Arc<str>) = (self.endpoint.clone(), "the request timed out".into());
        let unanswered = ClientError::Unanswered { endpoint: endpoint.clone(), reason: reason.clone() };
        let not_sent = connection_error.cloned().unwrap_or(ClientError::NotSent { endpoint, reason });
        self.fail_matching(|is_sent, deadline| {
            (deadline <= now).then(|| if is_sent { unanswered.clone() } else { not_sent.clone() })
        });
        self.next_deadline = self.pending.values().map(|&slot_index| self.slots[slot_index].deadline).min();
    }

    fn fail_matching(&mut self, get_error: impl Fn(bool, Instant) -> Option<ClientError>) {
        let first_unsent_id = self.unsent.get_first_request_id().unwrap_or(u64::MAX);
        let failures: Vec<(u64, ClientError)> = self
            .pending
            .iter()
            .filter_map(|(&id, &index)| {
                Some((id, get_error(id < first_unsent_id, self.slots[index].deadline)?))
            })
            .collect();
        for (request_id, error) in failures {
            self.finish_request(request_id, Err(error));
        }
        self.unsent.retain_requests(|request_id| self.pending.contains_key(&request_id));
    }
}

#[cfg(test)]
mod tests {
    use xalog_proto::{GetStoreInfoRequest, GetStoreInfoResponse};

    use super::*;

    #[test]
    fn slot_is_freed_once_the_request_has_finished_and_its_future_is_gone() {
        let mut table = RequestTable::new("node".into());
        let request = Request::GetStoreInfo(GetStoreInfoRequest::default());
        let [polled, dropped_early, dropped_late] =
            [(); 3].map(|()| table.insert_request(&request, request.encoded_len(), Instant::now()).0);
        assert!(table.poll_slot(polled, Waker::noop()).0.is_pending());
        table.abandon_slot(dropped_early);
        assert_eq!(table.slots.len(), 3);
        for request_id in [3, 1, 2, 2, 9] {
            table.finish_request(request_id, Ok(Response::GetStoreInfo(GetStoreInfoResponse::default())));
        }
        assert_eq!((table.slots.len(), table.get_pending_count(), table.last_finished_id), (2, 0, 3));
        assert!(matches!(table.poll_slot(polled, Waker::noop()).0, Poll::Ready(CompactResult::Other(_))));
        table.abandon_slot(dropped_late);
        assert!(table.slots.is_empty());
    }
}
