//! The transactions that are not finished.
//!
//! An ID of the current epoch that was issued and is absent from the table is either rolled back,
//! or committed and acknowledged by every participant. Recovery and release both rest on that.

use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use xalog_log::RecordBuffer;
use xalog_proto::ExpectedVote;

use crate::{StoreKey, id::TransactionId, state::recovery_results::UnresolvedTransaction};

const SHARD_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Phase {
    /// The caller may still add any participant.
    Running,
    /// Every participant has voted, and the caller has not decided.
    Prepared,
    /// The commit record is appended or deferred. No `Commit` may be sent before `log_sequence` is durable,
    /// which is 0 unless this epoch has decided the commit by logging it.
    Committing { log_sequence: u64 },
    /// Without a commit record or a caller that knows its outcome; see [`crate::recovery::resolution`].
    Resolving { is_unprovable: bool },
    /// Found by a scan, and known not to be committed.
    RollingBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Progress {
    /// Has not answered the request of the current phase.
    Pending,
    Answered,
    /// Holds a contrary heuristic decision that the operator has not forgotten.
    Conflicting,
    /// Acknowledged the decision, or voted read-only.
    Done,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Participant {
    pub store: StoreKey,
    pub progress: Progress,
    /// A scan listed the branch, so recovery counts it when it is resolved.
    pub is_listed: bool,
}

impl Participant {
    pub fn new(store: StoreKey, is_done: bool) -> Self {
        Self { store, progress: if is_done { Progress::Done } else { Progress::Pending }, is_listed: false }
    }
}

pub(crate) type Participants = SmallVec<[Participant; 4]>;

pub(crate) struct Entry {
    pub phase: Phase,
    pub participants: Participants,
    /// Dropped when no participant is pending, which wakes the caller that waits for delivery.
    pub waiter: Option<oneshot::Sender<()>>,
    /// The vote that the participants are from, if recovery has adopted it.
    pub listed_vote: Option<Box<ExpectedVote>>,
}

impl Entry {
    pub fn new(phase: Phase, participants: Participants) -> Self {
        Self { phase, participants, waiter: None, listed_vote: None }
    }

    /// Whether the entry may be that of another application's transaction with this coordinator's XID. Its commit is
    /// never logged: a record has no owner, so the next epoch would apply it to this coordinator's branches.
    pub fn may_be_foreign(&self) -> bool {
        self.listed_vote.as_ref().is_some_and(|vote| !vote.owner.is_empty())
    }

    pub fn find_participant(&mut self, store: StoreKey) -> Option<&mut Participant> {
        self.participants.iter_mut().find(|participant| participant.store == store)
    }

    pub fn list_pending_stores(&self) -> impl Iterator<Item = StoreKey> {
        let pending =
            self.participants.iter().filter(|participant| participant.progress == Progress::Pending);
        pending.map(|participant| participant.store)
    }
}

#[derive(Default)]
pub(crate) struct Shard {
    pub entries: HashMap<TransactionId, Entry>,
    /// See [`crate::recovery::separate_votes`]. The value is `None` while there is nothing to report.
    pub separate_votes: HashMap<(TransactionId, ExpectedVote), Option<UnresolvedTransaction>>,
    /// Finished transactions whose commit records the log still counts as undelivered.
    delivered_ids: Vec<TransactionId>,
    /// Of one-sync transactions. Nobody waits for these, so they share the sync of the next `Delivered` record.
    pub deferred_records: Vec<RecordBuffer>,
}

impl Shard {
    pub fn finish_transaction(&mut self, id: TransactionId) {
        if let Some(Entry { phase: Phase::Committing { .. }, .. }) = self.entries.remove(&id) {
            self.delivered_ids.push(id);
        }
    }

    /// Records a participant's response to the decision, and finishes the transaction after the last.
    pub fn record_progress(&mut self, id: TransactionId, store: StoreKey, progress: Progress) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if let Some(participant) = entry.find_participant(store) {
            participant.progress = progress;
        }
        if entry.list_pending_stores().next().is_none() {
            entry.waiter = None;
        }
        if entry.participants.iter().all(|participant| participant.progress == Progress::Done) {
            self.finish_transaction(id);
        }
    }
}

/// Keeps each mutex on a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct AlignedShard(Mutex<Shard>);

pub(crate) struct TransactionTable {
    pub epoch: u64,
    next_sequence: AtomicU64,
    shards: Box<[AlignedShard]>,
}

impl TransactionTable {
    pub fn new(epoch: u64) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| AlignedShard::default()).collect();
        Self { epoch, next_sequence: AtomicU64::new(0), shards }
    }

    pub fn lock_shard(&self, id: TransactionId) -> MutexGuard<'_, Shard> {
        self.shards[(id.sequence % SHARD_COUNT) as usize].0.lock()
    }

    pub fn get_next_id(&self) -> TransactionId {
        TransactionId { epoch: self.epoch, sequence: self.next_sequence.load(Ordering::Acquire) }
    }

    pub fn begin_transaction(&self) -> TransactionId {
        loop {
            let id = self.get_next_id();
            // The ID is issued under its shard's lock, so nobody sees it both issued and absent.
            let mut shard = self.lock_shard(id);
            if self.get_next_id() == id {
                self.next_sequence.store(id.sequence + 1, Ordering::Release);
                shard.entries.insert(id, Entry::new(Phase::Running, Participants::new()));
                return id;
            }
        }
    }

    /// Locks one shard at a time, so it sees every entry that exists throughout the call.
    pub fn visit_entries(&self, mut visitor: impl FnMut(TransactionId, &Entry)) {
        for shard in &self.shards {
            shard.0.lock().entries.iter().for_each(|(&id, entry)| visitor(id, entry));
        }
    }

    /// Like [`Self::visit_entries`], for [`Shard::separate_votes`].
    pub fn list_separate_votes(&self) -> Vec<(TransactionId, Option<UnresolvedTransaction>)> {
        let mut votes = Vec::new();
        for shard in &self.shards {
            votes.extend(shard.0.lock().separate_votes.iter().map(|((id, _), status)| (*id, status.clone())));
        }
        votes
    }

    /// Returns the deferred commit records and the delivered IDs. No later call returns the record of such an ID.
    pub fn take_unlogged_events(&self) -> (Vec<RecordBuffer>, Vec<TransactionId>) {
        let (mut records, mut ids) = (Vec::new(), Vec::new());
        for mut shard in self.shards.iter().map(|shard| shard.0.lock()) {
            records.append(&mut shard.deferred_records);
            ids.append(&mut shard.delivered_ids);
        }
        (records, ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_issued_id_is_unique_and_already_in_the_table() {
        let table = TransactionTable::new(1);
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    for _ in 0..20_000 {
                        table.begin_transaction();
                        let newest = TransactionId { epoch: 1, sequence: table.get_next_id().sequence - 1 };
                        assert!(table.lock_shard(newest).entries.contains_key(&newest));
                    }
                });
            }
        });
        let mut entry_count = 0;
        table.visit_entries(|_, _| entry_count += 1);
        assert_eq!((entry_count, table.get_next_id().sequence), (80_000, 80_000));
    }
}
