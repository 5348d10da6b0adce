//! Decides which of a client's replies may be sent, and what the others wait for. Does no I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use xalog_log::SyncMode;

use super::Reply;
use crate::tuning::MAX_DEFERRED_REPLY_COUNT;

/// How far the log has come. No field ever decreases.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogProgress {
    pub durable_sequence: u64,
    pub confirmed_round: u64,
}

/// `T` is what the caller needs to send a reply.
pub(super) struct ReplyQueue<T> {
    progress: LogProgress,
    /// By [`Reply::epoch_round`]. No queue is empty. A reply moves to `confirmed` with its round.
    unconfirmed: BTreeMap<u64, VecDeque<(Reply, T)>>,
    /// Ordered by [`Reply::durable_at`].
    confirmed: VecDeque<(Reply, T)>,
    /// Nobody waits for these. They join the others when one of those is taken, and so share its packet.
    deferred: Vec<(Reply, T)>,
    reply_count: usize,
    /// The highest `durable_at` of any reply with [`SyncMode::Immediate`].
    due_sequence: u64,
}

impl<T> ReplyQueue<T> {
    pub fn new(progress: LogProgress) -> Self {
        Self {
            progress,
            unconfirmed: BTreeMap::new(),
            confirmed: VecDeque::new(),
            deferred: Vec::new(),
            reply_count: 0,
            due_sequence: 0,
        }
    }

    pub fn get_reply_count(&self) -> usize {
        self.reply_count
    }

    pub fn get_progress(&self) -> LogProgress {
        self.progress
    }

    pub fn add_reply(&mut self, reply: Reply, tag: T) {
        self.count_reply(&reply);
        self.schedule_reply((reply, tag));
    }

    pub fn add_deferred_reply(&mut self, reply: Reply, tag: T) {
        self.count_reply(&reply);
        self.deferred.push((reply, tag));
        if self.deferred.len() == MAX_DEFERRED_REPLY_COUNT {
            self.release_deferred_replies();
        }
    }

    pub fn has_deferred_replies(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// They still wait for the log, as any other reply does.
    pub fn release_deferred_replies(&mut self) {
        mem::take(&mut self.deferred).into_iter().for_each(|entry| self.schedule_reply(entry));
    }

    fn count_reply(&mut self, reply: &Reply) {
        self.reply_count += 1;
        if reply.sync_mode == SyncMode::Immediate {
            self.due_sequence = self.due_sequence.max(reply.durable_at);
        }
    }

    fn schedule_reply(&mut self, entry: (Reply, T)) {
        if entry.0.epoch_round > self.progress.confirmed_round {
            self.unconfirmed.entry(entry.0.epoch_round).or_default().push_back(entry);
        } else {
            self.add_confirmed_reply(entry);
        }
    }

    fn add_confirmed_reply(&mut self, entry: (Reply, T)) {
        let is_earlier = |(other, _): &(Reply, T)| other.durable_at <= entry.0.durable_at;
        if self.confirmed.back().is_none_or(is_earlier) {
            self.confirmed.push_back(entry);
        } else {
            self.confirmed.insert(self.confirmed.partition_point(is_earlier), entry);
        }
    }

    pub fn record_progress(&mut self, progress: LogProgress) {
        self.progress = progress;
        while let Some(round) = self.unconfirmed.first_entry()
            && *round.key() <= progress.confirmed_round
        {
            round.remove().into_iter().for_each(|entry| self.add_confirmed_reply(entry));
        }
    }

    pub fn take_sendable_reply(&mut self) -> Option<(Reply, T)> {
        let durable_sequence = self.progress.durable_sequence;
        let entry = self.confirmed.pop_front_if(|(reply, _)| reply.durable_at <= durable_sequence)?;
        self.reply_count -= 1;
        self.release_deferred_replies();
        Some(entry)
    }

    /// The record up to which a sync must start now, although earlier replies may wait for an earlier one.
    pub fn get_due_sequence(&self) -> Option<u64> {
        Some(self.due_sequence).filter(|sequence| *sequence > self.progress.durable_sequence)
    }

    /// The next record whose commit matters, and whether its sync may be deferred.
    pub fn get_awaited_sequence(&self) -> Option<(u64, SyncMode)> {
        let first_sequence = self.confirmed.front().map(|(reply, _)| reply.durable_at);
        let sequence = first_sequence.into_iter().chain(self.get_due_sequence()).min()?;
        Some((sequence, SyncMode::from_flag(sequence > self.due_sequence)))
    }

    /// The next epoch round whose confirmation matters.
    pub fn get_awaited_round(&self) -> Option<u64> {
        self.unconfirmed.keys().next().copied()
    }

    /// For a log that makes no further progress.
    pub fn discard_unsendable_replies(&mut self) {
        let durable_sequence = self.progress.durable_sequence;
        self.release_deferred_replies();
        self.unconfirmed.clear();
        self.confirmed.retain(|(reply, _)| reply.durable_at <= durable_sequence);
        (self.reply_count, self.due_sequence) = (self.confirmed.len(), 0);
    }
}
