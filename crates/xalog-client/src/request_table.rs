//! The requests between their call and their response.

use std::{sync::Arc, task::Waker};

use foldhash::HashMap;
use tokio::{sync::oneshot, time::Instant};
use xalog_proto::{Request, Response};

use crate::{ClientError, send_queue::SendQueue};

pub(crate) type ResponseSender = oneshot::Sender<Result<Response, ClientError>>;

/// Reserved for the `GetStoreInfo` that opens each stream.
pub(crate) const HANDSHAKE_REQUEST_ID: u64 = 0;

struct PendingRequest {
    sender: ResponseSender,
    deadline: Instant,
}

/// A request leaves `unsent` once, for one stream, so nothing is ever sent twice.
pub(crate) struct RequestTable {
    endpoint: Arc<str>,
    pending: HashMap<u64, PendingRequest>,
    /// Every ID below its first has been handed to a stream or has failed.
    pub unsent: SendQueue,
    last_request_id: u64,
    /// No later than any pending deadline, so one timer serves all requests.
    pub next_deadline: Option<Instant>,
    /// Set while the stream has nothing to send.
    pub stream_waker: Option<Waker>,
}

impl RequestTable {
    pub fn new(endpoint: Arc<str>) -> Self {
        Self {
            endpoint,
            pending: HashMap::default(),
            unsent: SendQueue::default(),
            last_request_id: HANDSHAKE_REQUEST_ID,
            next_deadline: None,
            stream_waker: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether `next_deadline` moved.
    pub fn insert_request(
        &mut self,
        request: &Request,
        request_size: usize,
        deadline: Instant,
        sender: ResponseSender,
    ) -> bool {
        self.last_request_id += 1;
        self.pending.insert(self.last_request_id, PendingRequest { sender, deadline });
        self.unsent.push_request(self.last_request_id, request, request_size);
        let is_earliest = self.next_deadline.is_none_or(|next_deadline| deadline < next_deadline);
        if is_earliest {
            self.next_deadline = Some(deadline);
        }
        is_earliest
    }

    /// Returns `None` for a request that has already timed out.
    pub fn remove_request(&mut self, request_id: u64) -> Option<ResponseSender> {
        self.pending.remove(&request_id).map(|request| request.sender)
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
        self.next_deadline = self.pending.values().map(|request| request.deadline).min();
    }

    fn fail_matching(&mut self, get_error: impl Fn(bool, Instant) -> Option<ClientError>) {
        let first_unsent_id = self.unsent.get_first_request_id().unwrap_or(u64::MAX);
        let failures: Vec<(u64, ClientError)> = self
            .pending
            .iter()
            .filter_map(|(&id, request)| Some((id, get_error(id < first_unsent_id, request.deadline)?)))
            .collect();
        for (request_id, error) in failures {
            if let Some(sender) = self.remove_request(request_id) {
                let _ = sender.send(Err(error));
            }
        }
        self.unsent.retain_requests(|request_id| self.pending.contains_key(&request_id));
    }
}
