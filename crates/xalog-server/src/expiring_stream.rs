//! Drops a response stream after its incarnation, also if the transport never polls it again.
//!
//! The transport does not poll a stream whose client has stopped reading. That stream would keep the closed engine,
//! with its caches, for as long as the client answers pings.

use std::{
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::Status;

use crate::status_code::{convert_to_status, create_stopping_error};

struct State<S> {
    /// `None` once it has expired.
    stream: Option<S>,
    waker: Waker,
}

/// Yields the items of `stream` until `drain_timeout` after `stop_token` is cancelled, and then `UNAVAILABLE`.
pub(crate) fn expire_after_stop<T, S: Stream<Item = Result<T, Status>> + Unpin + Send + 'static>(
    stream: S,
    stop_token: CancellationToken,
    drain_timeout: Duration,
) -> impl Stream<Item = Result<T, Status>> + Unpin + Send {
    let state = Arc::new(Mutex::new(State { stream: Some(stream), waker: Waker::noop().clone() }));
    let weak_state = Arc::downgrade(&state);
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        stop_token.cancelled().await;
        sleep(drain_timeout).await;
        if let Some(state) = weak_state.upgrade() {
            let mut state = state.lock();
            state.stream = None;
            state.waker.wake_by_ref();
        }
    }));
    stream::poll_fn(move |context| {
        let (_task, State { stream, waker }) = (&task, &mut *state.lock());
        let Some(stream) = stream else {
            return Poll::Ready(Some(Err(convert_to_status(create_stopping_error()))));
        };
        waker.clone_from(context.waker());
        stream.poll_next_unpin(context)
    })
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use tonic::Code;

    use super::*;

    #[tokio::test]
    async fn a_stream_that_is_not_polled_is_dropped_after_the_stop_and_ends_with_an_error() {
        let ((engine, is_dropped), stop_token) = (oneshot::channel::<()>(), CancellationToken::new());
        let responses = stream::repeat_with(move || Ok(engine.is_closed()));
        let mut responses = expire_after_stop(responses, stop_token.clone(), Duration::from_millis(1));
        sleep(Duration::from_millis(20)).await;
        stop_token.cancel();
        assert!(responses.next().await.unwrap().is_ok());
        tokio::time::timeout(Duration::from_secs(60), is_dropped).await.unwrap().unwrap_err();
        assert_eq!(responses.next().await.unwrap().unwrap_err().code(), Code::Unavailable);
    }
}
