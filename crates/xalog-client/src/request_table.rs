//! The requests between their call and the delivery of their response.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use tokio::time::Instant;
use xalog_platform::prefetch::prefetch_for_write;
use xalog_proto::{MAX_RESPONSE_DELAY, Request};

use crate::{ClientError, response_codec::ReceivedMessage, response_set::Inbox, send_queue::SendQueue};

/// Reserved for the `GetStoreInfo` that opens each stream.
pub(crate) const HANDSHAKE_REQUEST_ID: u64 = 0;

pub(crate) struct PendingRequest {
    pub inbox: Arc<Inbox>,
    pub tag: u32,
    pub deadline: Instant,
    /// A node of protocol version 1 must not get the request.
    pub requires_version_2: bool,
}

impl PendingRequest {
    pub fn fail_request(self, error: ClientError) {
        if self.inbox.add_reply(self.tag, error.into()) {
            self.inbox.wake_owner();
        }
    }
}

/// A request leaves `unsent` once, for one stream, so nothing is ever sent twice.
pub(crate) struct RequestTable {
    endpoint: Arc<str>,
    /// The requests that have not finished.
    pending: HashMap<u64, PendingRequest>,
    /// The ID and the time of each recent request with `defers_response`, oldest first. It may have finished.
    deferred: VecDeque<(u64, Instant)>,
    last_request_id: u64,
    /// Every ID below its first has been handed to a stream or has failed.
    pub unsent: SendQueue,
    /// The highest ID of a request that has got a response or has failed.
    pub last_finished_id: u64,
    /// No later than any pending deadline, so one timer serves all requests.
    pub next_deadline: Option<Instant>,
}

impl RequestTable {
    pub fn new(endpoint: Arc<str>) -> Self {
        Self {
            endpoint,
            pending: HashMap::default(),
            deferred: VecDeque::new(),
            last_request_id: HANDSHAKE_REQUEST_ID,
            unsent: SendQueue::default(),
            last_finished_id: HANDSHAKE_REQUEST_ID,
            next_deadline: None,
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Whether a request is pending, other than one whose response the node may still be deferring.
    pub fn has_due_request(&self) -> bool {
        let now = Instant::now();
        let is_held =
            |(id, time): &&(u64, Instant)| now - *time <= MAX_RESPONSE_DELAY && self.pending.contains_key(id);
        self.pending.len() > self.deferred.iter().filter(is_held).count()
    }

    pub fn is_deferred(&self, request_id: u64) -> bool {
        self.deferred.binary_search_by_key(&request_id, |(id, _)| *id).is_ok()
    }

    pub fn get_last_request_id(&self) -> u64 {
        self.last_request_id
    }

    /// Returns whether `next_deadline` moved.
    pub fn insert_request(
        &mut self,
        request: &Request,
        request_size: usize,
        pending: PendingRequest,
    ) -> bool {
        let is_earliest = self.next_deadline.is_none_or(|next_deadline| pending.deadline < next_deadline);
        if is_earliest {
            self.next_deadline = Some(pending.deadline);
        }
        self.last_request_id += 1;
        if request.defers_response() {
            while self.deferred.pop_front_if(|(id, _)| !self.pending.contains_key(id)).is_some() {}
            self.deferred.push_back((self.last_request_id, Instant::now()));
        }
        self.unsent.push_request(self.last_request_id, request, request_size);
        self.pending.insert(self.last_request_id, pending);
        is_earliest
    }

    /// Returns `None` for a request that has already timed out.
    fn remove_request(&mut self, request_id: u64) -> Option<PendingRequest> {
        let request = self.pending.remove(&request_id)?;
        self.last_finished_id = self.last_finished_id.max(request_id);
        Some(request)
    }

    /// Empties `messages`. Adds the inboxes whose owners the caller must wake to `completed_inboxes`.
    pub fn finish_requests(
        &mut self,
        messages: &mut Vec<ReceivedMessage>,
        completed_inboxes: &mut Vec<Arc<Inbox>>,
    ) {
        for request in messages.iter().filter_map(|message| self.pending.get(&message.request_id)) {
            prefetch_for_write(&*request.inbox);
        }
        for ReceivedMessage { request_id, reply, .. } in messages.drain(..) {
            if let Some(PendingRequest { inbox, tag, .. }) = self.remove_request(request_id)
                && inbox.add_reply(tag, reply)
            {
                completed_inboxes.push(inbox);
            }
        }
    }

    pub fn wake_pending_requests(&self) {
        self.pending.values().for_each(|request| request.inbox.wake_owner());
    }

    /// Fails the requests that were handed to a stream.
    pub fn fail_sent(&mut self, reason: &str) {
        let error = ClientError::Unanswered { endpoint: self.endpoint.clone(), reason: reason.into() };
        self.fail_matching(|is_sent, _| is_sent.then(|| error.clone()));
    }

    pub fn fail_unsent(&mut self, error: &ClientError) {
        self.fail_matching(|is_sent, _| (!is_sent).then(|| error.clone()));
    }

    pub fn fail_unsent_for_version_2(&mut self, error: &ClientError) {
        self.fail_matching(|is_sent, request| {
            (!is_sent && request.requires_version_2).then(|| error.clone())
        });
    }

    /// Fails every unsent request, unless all of them follow `request_id`.
    pub fn fail_unsent_through(&mut self, request_id: u64, reason: &str) {
        if self.unsent.get_first_request_id().is_some_and(|first_id| first_id <= request_id) {
            self.fail_unsent(&ClientError::NotSent {
                endpoint: self.endpoint.clone(),
                reason: reason.into(),
            });
        }
    }

    /// `connection_error` explains why an unsent request was not sent.
    pub fn fail_expired(&mut self, now: Instant, connection_error: Option<&ClientError>) {
        let (endpoint, reason): (_, Arc<str>) = (self.endpoint.clone(), "the request timed out".into());
        let unanswered = ClientError::Unanswered { endpoint: endpoint.clone(), reason: reason.clone() };
        let not_sent = connection_error.cloned().unwrap_or(ClientError::NotSent { endpoint, reason });
        self.fail_matching(|is_sent, request| {
            (request.deadline <= now).then(|| if is_sent { unanswered.clone() } else { not_sent.clone() })
        });
        self.next_deadline = self.pending.values().map(|request| request.deadline).min();
    }

    fn fail_matching(&mut self, get_error: impl Fn(bool, &PendingRequest) -> Option<ClientError>) {
        let first_unsent_id = self.unsent.get_first_request_id().unwrap_or(u64::MAX);
        let failures: Vec<(u64, ClientError)> = self
            .pending
            .iter()
            .filter_map(|(&id, request)| Some((id, get_error(id < first_unsent_id, request)?)))
            .collect();
        for (request_id, error) in failures {
            self.remove_request(request_id).expect("the request was just listed").fail_request(error);
        }
        self.unsent.retain_requests(|request_id| self.pending.contains_key(&request_id));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;
    use xalog_proto::CommitRequest;

    use super::*;
    use crate::ResponseSet;

    #[tokio::test(start_paused = true)]
    async fn a_deferred_request_is_due_only_after_the_nodes_limit() {
        for (defers_response, due_time) in
            [(false, Duration::ZERO), (true, MAX_RESPONSE_DELAY + Duration::from_millis(1))]
        {
            let (mut table, start_time) = (RequestTable::new("node".into()), Instant::now());
            let request = Request::Commit(CommitRequest { defers_response, ..Default::default() });
            let (inbox, deadline) =
                (ResponseSet::default().add_request(), start_time + Duration::from_secs(10));
            let pending = PendingRequest { inbox, tag: 0, deadline, requires_version_2: false };
            table.insert_request(&request, request.encoded_len(), pending);
            while !table.has_due_request() {
                sleep(Duration::from_millis(1)).await;
            }
            assert_eq!((start_time.elapsed(), table.is_deferred(1)), (due_time, defers_response));
        }
    }
}
