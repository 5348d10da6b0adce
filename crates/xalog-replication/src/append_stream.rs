//! Appends that are sent without waiting for the replies to earlier ones. While a follower keeps up, the
//! log's writer sends them. Otherwise the follower's session does, from the queue or from the disk.
//!
//! Every append is an epoch round. One without batches, which writes nothing, is sent if a reply needs a
//! round and no batch has provided it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use xalog_log::{EpochRounds, LogTip, MAX_UNCONFIRMED_BATCH_COUNT, MAX_UNCONFIRMED_BYTES};

use crate::{
    error::{ReplicationError, Result, fail},
    protocol::{Call, CallSender, Link, Reply, Request, Response},
};

struct PendingCall {
    data_length: usize,
    round: u64,
}

pub struct AppendSender {
    epoch: u64,
    send_call: CallSender,
    /// The calls that have no reply yet.
    pending_calls: VecDeque<PendingCall>,
    rounds: Arc<EpochRounds>,
    sent_round: u64,
    /// Where the next append starts.
    pub sent_tip: LogTip,
    /// For the follower's new segments.
    pub segment_size: u64,
}

impl AppendSender {
    pub fn is_idle(&self) -> bool {
        self.pending_calls.is_empty()
    }

    /// The limits are the writer's, so only a follower that is slower than another one reaches them first.
    pub fn is_full(&self) -> bool {
        self.pending_calls.len() >= MAX_UNCONFIRMED_BATCH_COUNT
            || self.pending_calls.iter().map(|call| call.data_length).sum::<usize>() >= MAX_UNCONFIRMED_BYTES
    }

    /// `data` are the batches from `self.sent_tip` to `tip`.
    pub fn send_batches(&mut self, data: Bytes, tip: LogTip) {
        self.sent_round = self.rounds.start_round();
        self.pending_calls.push_back(PendingCall { data_length: data.len(), round: self.sent_round });
        let request = Request::Append { previous: self.sent_tip, segment_size: self.segment_size };
        (self.send_call)(Call { epoch: self.epoch, request, data });
        self.sent_tip = tip;
    }

    /// Sends the writer's new batch, unless the session has earlier ones to send. So the two never
    /// send at the same time.
    pub fn offer_batch(&mut self, data: &Bytes, tip: LogTip) {
        if self.sent_tip.next_batch == tip.last_batch && !self.is_full() {
            self.send_batches(data.clone(), tip);
        }
    }

    /// Sends an empty append if a reply waits for a round that this follower has not been sent. One at a
    /// time is in flight, so the reads of a round trip share the next. A stream that has not reached
    /// `log_tip` needs none, because it has batches to send.
    pub fn offer_empty_append(&mut self, log_tip: LogTip) {
        if self.rounds.get_requested_round() > self.sent_round
            && self.sent_tip >= log_tip
            && self.pending_calls.iter().all(|call| call.data_length > 0)
        {
            self.send_batches(Bytes::new(), self.sent_tip);
        }
    }
}

pub struct AppendStream {
    /// Locked after the state of the follower set.
    pub sender: Arc<Mutex<AppendSender>>,
    replies: BoxStream<'static, Reply>,
    /// The round of the last call that the peer has accepted.
    pub confirmed_round: u64,
}

impl AppendStream {
    /// `tip` is that of the process with `process_id`.
    pub async fn open(
        link: &Link,
        process_id: u64,
        tip: LogTip,
        segment_size: u64,
        rounds: Arc<EpochRounds>,
    ) -> Result<Self> {
        let (send_call, mut replies) = link.peer.clone().open_stream().await?;
        // `APPEND_RECOVERY` and `READ_RECOVERY`: the stream has its own name lookup, so it may reach another member.
        send_call(Call { epoch: link.epoch, request: Request::GetStatus, data: Bytes::new() });
        let reply = replies.next().await.transpose()?;
        if !matches!(reply, Some((Response::Status(status), _)) if status.process_id == process_id) {
            return Err(ReplicationError::HandshakeNeeded);
        }
        let sender = AppendSender {
            epoch: link.epoch,
            send_call,
            pending_calls: VecDeque::new(),
            rounds,
            sent_round: 0,
            sent_tip: tip,
            segment_size,
        };
        Ok(Self { sender: Arc::new(Mutex::new(sender)), replies, confirmed_round: 0 })
    }

    /// Returns the tip that the peer has synced. Cancelling it loses no reply.
    pub async fn receive_tip(&mut self) -> Result<LogTip> {
        let Some(reply) = self.replies.next().await else { fail!(Unreachable, "the stream has ended") };
        match (reply?.0, self.sender.lock().pending_calls.pop_front()) {
            (Response::Tip(tip), Some(call)) => {
                self.confirmed_round = call.round;
                Ok(tip)
            }
            _ => fail!(Refused, "the response does not match the request"),
        }
    }
}

#[cfg(test)]
mod tests {
    use xalog_log::{Location, SegmentId};

    use super::*;

    /// The tip after `batch_count` batches of one block and one record each.
    fn create_tip(batch_count: usize) -> LogTip {
        let locate =
            |index| Location { segment: SegmentId::from_head_number(0), offset: index as u32 * 4096 };
        let (last_batch, next_batch) = (locate(batch_count - 1), locate(batch_count));
        LogTip { incarnation: 1, last_batch, next_batch, sequence: batch_count as u64 }
    }

    #[test]
    fn an_offered_batch_is_sent_only_if_it_continues_a_stream_that_is_not_full() {
        let (calls, sent_calls) = std::sync::mpsc::channel();
        let mut sender = AppendSender {
            epoch: 1,
            send_call: Box::new(move |call| calls.send(call).unwrap()),
            pending_calls: VecDeque::new(),
            rounds: Arc::default(),
            sent_round: 0,
            sent_tip: create_tip(1),
            segment_size: 1 << 20,
        };
        let data = Bytes::from(vec![0; 4096]);
        sender.offer_batch(&data, create_tip(3));
        assert!(sender.is_idle());

        (2..100).for_each(|batch_count| sender.offer_batch(&data, create_tip(batch_count)));
        let get_previous = |call: Call| match call.request {
            Request::Append { previous, .. } => previous,
            request => panic!("expected an append, not {request:?}"),
        };
        let expected_tips: Vec<_> = (1..=MAX_UNCONFIRMED_BATCH_COUNT).map(create_tip).collect();
        assert_eq!(sent_calls.try_iter().map(get_previous).collect::<Vec<_>>(), expected_tips);
    }
}
