//! Merges the contiguous appends of a stream into one call.

use std::sync::Arc;

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use xalog_log::MAX_UNCONFIRMED_BATCH_COUNT;

use crate::protocol::{Call, Peer, Reply, Request, concatenate_batches};

/// The appends that arrive during one sync share the next.
pub(crate) fn answer_merged_calls(
    peer: Arc<dyn Peer>,
    calls: BoxStream<'static, Call>,
) -> BoxStream<'static, Reply> {
    let answer_calls = move |(call, call_count)| {
        let reply = peer.call(call);
        async move { stream::repeat(reply.await).take(call_count) }
    };
    let merged_calls = calls.ready_chunks(MAX_UNCONFIRMED_BATCH_COUNT).map(merge_appends);
    merged_calls.flat_map(stream::iter).then(answer_calls).flatten().boxed()
}

/// Whether both calls are appends of one epoch, and `next` starts where `call` ends, in the same segment.
fn is_contiguous(call: &Call, next: &Call) -> bool {
    let get_start = |call: &Call| match call.request {
        Request::Append { previous, .. } => Some(previous.next_batch),
        _ => None,
    };
    get_start(call).zip(get_start(next)).is_some_and(|(start, next_start)| {
        (call.epoch, start.segment) == (next.epoch, next_start.segment)
            && start.offset as usize + call.data.len() == next_start.offset as usize
    })
}

/// Turns each run of contiguous appends into one call. Returns each call with the number that it replaces.
fn merge_appends(calls: Vec<Call>) -> Vec<(Call, usize)> {
    let merge_run = |run: &[Call]| {
        let data = concatenate_batches(run.iter().map(|call| call.data.clone()).collect());
        (Call { data, ..run[0].clone() }, run.len())
    };
    calls.chunk_by(is_contiguous).map(merge_run).collect()
}
