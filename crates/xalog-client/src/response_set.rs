//! Hands responses to the task that awaits them, with one wake-up for all of its requests.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Instant,
};

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::{
    response_codec::{Reply, ResponseResult, decode_response},
    tuning::INLINE_RESPONSE_BYTES,
};

/// A tag and a length, which follow each response in `InboxState::encoded`.
const TRAILER_LENGTH: usize = 8;

#[derive(Default)]
struct InboxState {
    /// The responses that must still arrive before the wake-up, or 0 if none is due.
    awaited_count: u32,
    /// Dropping a waker can drop a transaction, which then sends requests. So only the set's owner
    /// drops it, and never a stream that has locked its requests.
    waker: Option<Waker>,
    encoded: SmallVec<[u8; INLINE_RESPONSE_BYTES]>,
    decoded: Vec<(u32, ResponseResult)>,
    /// The tags and times of the responses that arrived before the last, since the set last had no request.
    early_arrivals: SmallVec<[(u32, Instant); 3]>,
}

/// The side of a [`ResponseSet`] that its pending requests refer to.
#[derive(Default)]
pub(crate) struct Inbox(Mutex<InboxState>);

impl Inbox {
    /// Returns whether the caller must call [`Self::wake_owner`].
    #[must_use]
    pub fn add_reply(&self, tag: u32, reply: Reply) -> bool {
        let state = &mut *self.0.lock();
        let is_failure = matches!(&reply, Reply::Decoded(result) if result.is_err());
        match reply {
            Reply::Encoded(bytes) => {
                let trailer = u64::from(tag) << 32 | bytes.len() as u64;
                state.encoded.reserve(bytes.len() + TRAILER_LENGTH);
                state.encoded.extend_from_slice(&bytes);
                state.encoded.extend_from_slice(&trailer.to_ne_bytes());
            }
            Reply::Decoded(result) => state.decoded.push((tag, *result)),
        }
        let should_wake = state.awaited_count == 1 || (state.awaited_count > 1 && is_failure);
        if state.awaited_count > 1 {
            state.early_arrivals.push((tag, Instant::now()));
        }
        state.awaited_count = if should_wake { 0 } else { state.awaited_count.saturating_sub(1) };
        if let Some(waker) = state.waker.as_ref().filter(|_| should_wake) {
            xalog_platform::prefetch::prefetch_waker(waker);
        }
        should_wake
    }

    pub fn wake_owner(&self) {
        self.0.lock().waker.iter().for_each(Waker::wake_by_ref);
    }
}

impl InboxState {
    fn pop_response(&mut self) -> Option<(u32, ResponseResult)> {
        let Some((bytes, trailer)) = self.encoded.split_last_chunk::<TRAILER_LENGTH>() else {
            return self.decoded.pop();
        };
        let trailer = u64::from_ne_bytes(*trailer);
        let start = bytes.len() - trailer as u32 as usize;
        let result = decode_response(&bytes[start..]);
        self.encoded.truncate(start);
        Some(((trailer >> 32) as u32, result))
    }
}

/// The responses to requests on any number of clients; see [`Client::send_tagged_request`].
///
/// A task that waits is woken when every response has arrived, or as soon as one is an error.
///
/// [`Client::send_tagged_request`]: crate::Client::send_tagged_request
#[derive(Default)]
pub struct ResponseSet {
    inbox: Arc<Inbox>,
    /// The requests whose responses have not been returned.
    unread_count: u32,
}

impl Drop for ResponseSet {
    fn drop(&mut self) {
        let _waker = self.inbox.0.lock().waker.take();
    }
}

impl ResponseSet {
    /// The caller must add exactly one reply to the returned inbox.
    pub(crate) fn add_request(&mut self) -> Arc<Inbox> {
        if self.unread_count == 0 {
            self.inbox.0.lock().early_arrivals.clear();
        }
        self.unread_count += 1;
        self.inbox.clone()
    }

    /// Discards the responses to the requests so far, whether or not they have arrived.
    pub fn discard_responses(&mut self) {
        if self.unread_count > 0 {
            *self = Self::default();
        }
    }

    /// Returns a response with its request's tag, in no particular order, and `None` after the last.
    pub fn poll_response(&mut self, context: &mut Context<'_>) -> Poll<Option<(u32, ResponseResult)>> {
        if self.unread_count == 0 {
            return Poll::Ready(None);
        }
        let mut state = self.inbox.0.lock();
        if let Some(response) = state.pop_response() {
            self.unread_count -= 1;
            return Poll::Ready(Some(response));
        }
        state.awaited_count = self.unread_count;
        if !state.waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            let _previous_waker = state.waker.replace(context.waker().clone());
            drop(state);
        }
        Poll::Pending
    }

    /// Returns `None` unless the response with `tag` arrived while the task waited for others too.
    pub fn get_early_arrival_time(&self, tag: u32) -> Option<Instant> {
        let state = self.inbox.0.lock();
        state.early_arrivals.iter().rfind(|arrival| arrival.0 == tag).map(|arrival| arrival.1)
    }

    /// As [`Self::poll_response`].
    pub fn receive_response(&mut self) -> impl Future<Output = Option<(u32, ResponseResult)>> {
        poll_fn(|context| self.poll_response(context))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        iter,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        task::Wake,
    };

    use prost::Message;
    use xalog_proto::{ExecuteResponse, MultiplexResponse, Response};

    use super::*;
    use crate::ClientError;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    fn create_response(token_length: u32) -> Response {
        let branch_token = vec![token_length as u8; token_length as usize];
        Response::Execute(ExecuteResponse { branch_token, ..Default::default() })
    }

    fn encode_reply(token_length: u32) -> Reply {
        let response = Some(create_response(token_length));
        Reply::Encoded(MultiplexResponse { response, ..Default::default() }.encode_to_vec().into())
    }

    fn poll_once(set: &mut ResponseSet) -> Poll<Option<(u32, ResponseResult)>> {
        set.poll_response(&mut Context::from_waker(Waker::noop()))
    }

    #[test]
    fn only_the_last_response_wakes_and_each_keeps_its_tag() {
        let mut set = ResponseSet::default();
        let tags = [0, 3, 1000, 70];
        let inboxes = tags.map(|_| set.add_request());
        assert!(poll_once(&mut set).is_pending());
        let wakes = iter::zip(tags, inboxes).map(|(tag, inbox)| inbox.add_reply(tag, encode_reply(tag)));
        assert_eq!(wakes.collect::<Vec<_>>(), [false, false, false, true]);
        let mut received_tags = Vec::new();
        while let Poll::Ready(Some((tag, result))) = poll_once(&mut set) {
            assert_eq!(result.unwrap(), create_response(tag));
            received_tags.push(tag);
        }
        received_tags.sort();
        assert_eq!(received_tags, [0, 3, 70, 1000]);
        assert!(matches!(poll_once(&mut set), Poll::Ready(None)));
    }

    #[test]
    fn an_error_wakes_at_once_and_the_rest_can_still_be_awaited() {
        let mut set = ResponseSet::default();
        let [first, second, third] = [(); 3].map(|()| set.add_request());
        assert!(poll_once(&mut set).is_pending());
        assert!(first.add_reply(1, ClientError::InvalidArgument("refused".into()).into()));
        assert!(!second.add_reply(2, encode_reply(2)));
        assert!(matches!(poll_once(&mut set), Poll::Ready(Some((2, Ok(_))))));
        assert!(matches!(poll_once(&mut set), Poll::Ready(Some((1, Err(_))))));
        assert!(poll_once(&mut set).is_pending());
        assert!(third.add_reply(3, encode_reply(3)));
    }

    #[test]
    fn a_discarded_request_neither_wakes_nor_answers_a_later_one() {
        let (mut set, counter) = (ResponseSet::default(), Arc::new(WakeCounter::default()));
        let old_inbox = set.add_request();
        assert!(set.poll_response(&mut Context::from_waker(&counter.clone().into())).is_pending());
        old_inbox.wake_owner();
        set.discard_responses();
        let _new_inbox = set.add_request();
        let _ = old_inbox.add_reply(0, encode_reply(0));
        old_inbox.wake_owner();
        assert!(poll_once(&mut set).is_pending());
        assert_eq!((counter.0.load(Relaxed), Arc::strong_count(&counter)), (1, 1));
    }
}
