//! One `Subscribe` call to one member. A cancelled read loses neither the call, a fragment nor the deadline.

use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, stream::BoxStream};
use parking_lot::Mutex;
use prost::Message;
use tokio::{
    task::unconstrained,
    time::{Instant, timeout_at},
};
use tonic::Status;
use xalog_proto::{SubscribeRequest, SubscribeResponse, change_feed_client::ChangeFeedClient};

use crate::{ClientOptions, admin::create_store_call};

/// A read takes no further response once it has this much.
const MAX_MERGED_BYTES: usize = 4 << 20;

pub(crate) struct Subscription {
    /// The mutex only makes the feed `Sync`.
    responses: Mutex<BoxStream<'static, Result<SubscribeResponse, Status>>>,
    fragments: Vec<u8>,
    /// The start and the timeout of the wait for the next message.
    wait: Option<(Instant, Duration)>,
    /// Follows the responses of the last read.
    failure: Option<Status>,
}

impl Subscription {
    /// Connects at the first read.
    pub fn new(options: &ClientOptions, address: &str, request: SubscribeRequest) -> Self {
        let transport = options.build_transport(address).map_err(|error| error.to_string());
        let call = create_store_call(request, options.expected_store_id.as_deref());
        let start_call = async move {
            let channel = transport.map_err(Status::unavailable)?.connect_lazy();
            let mut stub = ChangeFeedClient::new(channel).max_decoding_message_size(usize::MAX);
            Ok(stub.subscribe(call).await?.into_inner())
        };
        Self {
            responses: start_call.try_flatten_stream().boxed().into(),
            fragments: Vec::new(),
            wait: None,
            failure: None,
        }
    }

    /// Waits for one response, and merges those that have arrived after it. `timeout` applies to each fragment.
    pub async fn read_response(&mut self, timeout: Duration) -> Result<SubscribeResponse, Status> {
        self.failure.take().map_or(Ok(()), Err)?;
        let mut response = loop {
            let (start_time, timeout) = *self.wait.get_or_insert((Instant::now(), timeout));
            let message =
                timeout_at(start_time + timeout, self.responses.get_mut().next()).await.map_err(|_| {
                    Status::deadline_exceeded(format!("no response arrived within {timeout:.1?}"))
                })?;
            self.wait = None;
            if let Some(response) = self.assemble_response(message)? {
                break response;
            }
        };
        let mut byte_count = response.encoded_len();
        while byte_count < MAX_MERGED_BYTES
            && self.failure.is_none()
            && let Some(message) = unconstrained(self.responses.get_mut().next()).now_or_never()
        {
            match self.assemble_response(message) {
                Ok(Some(mut later)) => {
                    byte_count += later.encoded_len();
                    response.commits.append(&mut later.commits);
                    response.position = later.position;
                    if !later.member_addresses.is_empty() {
                        response.member_addresses = later.member_addresses;
                    }
                }
                Ok(None) => {}
                Err(status) => self.failure = Some(status),
            }
        }
        Ok(response)
    }

    /// Whether part of the next response has arrived.
    pub fn has_fragments(&self) -> bool {
        !self.fragments.is_empty()
    }

    /// Returns `None` for a fragment.
    fn assemble_response(
        &mut self,
        message: Option<Result<SubscribeResponse, Status>>,
    ) -> Result<Option<SubscribeResponse>, Status> {
        let mut response =
            message.ok_or_else(|| Status::unavailable("the node has ended the change feed"))??;
        if !response.commits_fragment.is_empty() {
            self.fragments.append(&mut response.commits_fragment);
            return Ok(None);
        }
        let result = response.merge(&std::mem::take(&mut self.fragments)[..]);
        result.map(|()| Some(response)).map_err(|error| Status::internal(error.to_string()))
    }
}
