//! The `FollowerConfirmation` service. See `journal/follower-confirmation.md`.
//!
//! A token names no key and changes nothing, so access rules do not restrict it. A stream reads its next token only
//! after it has answered the last, so it has one waiter at most, and the transport's window limits the rest.

use std::sync::Arc;

use axum::{body::Body, extract::State, response::Response};
use futures::{StreamExt, TryStreamExt};
use tonic::Streaming;
use xalog_proto::{ConfirmationToken, ProstDecoder};

use crate::{
    framing::encode_stream,
    node::{Phase, ServerState},
    tuning::MAX_TOKEN_SIZE,
};

pub(crate) const CONFIRM_TOKENS_PATH: &str = "/xalog.v1.FollowerConfirmation/ConfirmTokens";

pub(crate) async fn confirm_tokens(State(node): State<Arc<ServerState>>, body: Body) -> Response {
    let decoder = ProstDecoder::<ConfirmationToken>::default();
    let (member, mut phases) = (node.member.clone(), node.phase.subscribe());
    let confirmations = Streaming::new_request(decoder, body, None, Some(MAX_TOKEN_SIZE))
        .and_then(move |token| {
            let member = member.clone();
            async move { Ok(member.confirm_token(&token).await) }
        })
        // An open stream would delay the shutdown.
        .take_until(async move { drop(phases.wait_for(|phase| matches!(phase, Phase::Stopping)).await) });
    encode_stream(confirmations.boxed(), Into::into)
}
