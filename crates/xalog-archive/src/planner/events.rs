//! What the planner reads of chunks and bases.

use std::{path::Path, pin::pin, sync::Arc};

use futures::TryStreamExt;
use tokio::{sync::Mutex, task::spawn_blocking};
use xalog_engine::{
    StoreError,
    offline::{ClaimChange, OfflineStore, Subject, find_forgotten_decision, set_owners},
    records::{LogRecord, Outcome, decode_record},
};
use xalog_log::{HistoryPosition, LogError};
use xalog_platform::Environment;
use xalog_proto::{BranchState, GetTransactionResponse, InDoubtBranch, TransactionBranch, Xid};

use crate::{
    Archive, ArchiveError, Base, Chunk, Result, Round, StoreEntry, base_job::JobDirectory,
    layout::get_chunk_path,
};

#[derive(Clone, Debug)]
pub enum Action {
    /// Has the coordinator's context.
    Prepare(Vec<u8>),
    Finish(Outcome),
}

/// A record that changes a branch's state. Releases are none, because they only discard evidence. A `Forget` repeats
/// the operator's decision.
#[derive(Clone)]
pub struct Event {
    pub xid: Xid,
    pub action: Action,
    /// Of a prepare record under access rules.
    pub owner: Option<Arc<Subject>>,
    /// Of an outcome outside a series under access rules, and otherwise 0.
    pub owner_number: u32,
    /// A cut has whole batches.
    pub batch_end: HistoryPosition,
    /// Of the prepare record that an outcome decides.
    pub vote_sequence: Option<u64>,
    /// Of the round whose chunk has the record.
    pub round_number: u64,
    pub previous_complete_number: u64,
}

impl Event {
    pub fn is_one_phase_commit(&self) -> bool {
        matches!(self.action, Action::Finish(Outcome::Committed)) && self.vote_sequence.is_none()
    }

    pub fn is_heuristic_commit(&self) -> bool {
        matches!(self.action, Action::Finish(Outcome::HeuristicCommit))
    }

    /// The branch's state after the event.
    pub fn to_branch(&self) -> TransactionBranch {
        let xid = Some(self.xid.clone());
        let mut branch = match &self.action {
            Action::Prepare(context) => TransactionBranch {
                xid,
                state: BranchState::Prepared.into(),
                in_doubt: Some(InDoubtBranch { coordinator_context: context.clone(), ..Default::default() }),
                ..Default::default()
            },
            Action::Finish(outcome) => TransactionBranch { xid, ..outcome.to_branch() },
        };
        set_owners(&mut branch, self.owner.as_slice());
        branch
    }
}

/// The model has its own.
pub trait EventSource {
    fn read_events<'a>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        chunk_index: u32,
    ) -> impl Future<Output = Result<Vec<Event>>> + use<'a, Self>;

    /// Returns what `base` shows of each of `xids`, or else of each transaction that it has in doubt.
    async fn query_base(&self, base: Base, xids: Option<Vec<Xid>>) -> Result<Vec<GetTransactionResponse>>;

    /// Returns the claimants of each XID's series after the record with its sequence number, which is in a round up to
    /// `last_number`. A source without access rules has none.
    async fn find_claimants(
        &self,
        _base: Base,
        _last_number: u64,
        outcomes: &[(Xid, u64)],
    ) -> Result<Vec<Vec<Subject>>> {
        Ok(vec![Vec::new(); outcomes.len()])
    }
}

pub struct ArchiveEvents<'a> {
    pub archive: &'a Archive,
    pub staging_directory: &'a Path,
    pub report_progress: &'a dyn Fn(u64),
    /// Held while `staging_directory` has an index.
    pub base_lock: Mutex<()>,
}

fn decode_events(
    chunk: &Chunk,
    timeline_id: u64,
    (round_number, previous_complete_number): (u64, u64),
) -> Result<Vec<Event>, LogError> {
    let mut events = Vec::new();
    for batch in chunk.list_batches() {
        let tip = batch.compute_tip();
        let batch_end = HistoryPosition { timeline_id, incarnation: tip.incarnation, sequence: tip.sequence };
        for record in batch.parse_records() {
            let (mut owner, mut owner_number) = (None, 0);
            let (xid, action, vote_sequence) = match decode_record(&record?)? {
                LogRecord::Prepare(vote) => {
                    owner = vote.owner.clone();
                    (vote.id.to_xid(), Action::Prepare(vote.coordinator_context.clone()), None)
                }
                LogRecord::Update { decision: Some(decision), .. } => {
                    owner_number = decision.owner_number;
                    (decision.id.to_xid(), Action::Finish(decision.outcome), decision.prepare_sequence)
                }
                LogRecord::Update { decision: None, writes } => {
                    let Some((xid, outcome)) = find_forgotten_decision(&writes) else { continue };
                    (xid, Action::Finish(outcome), None)
                }
                _ => continue,
            };
            events.push(Event {
                xid,
                action,
                owner,
                owner_number,
                batch_end,
                vote_sequence,
                round_number,
                previous_complete_number,
            });
        }
    }
    Ok(events)
}

/// Also true if a record cannot be decoded, so that a plan reads the chunk and reports that.
pub async fn may_have_heuristic_commit(chunk: Chunk) -> bool {
    let search_chunk = move || {
        let events = decode_events(&chunk, 0, (0, 0)).ok();
        events.is_none_or(|events| events.iter().any(Event::is_heuristic_commit))
    };
    spawn_blocking(search_chunk).await.expect("the job is not cancelled")
}

/// Each change has the sequence number of its record.
fn decode_claim_changes(chunk: &Chunk) -> Result<Vec<(u64, ClaimChange)>, LogError> {
    let mut changes = Vec::new();
    for batch in chunk.list_batches() {
        for record in batch.parse_records() {
            let record = record?;
            if let LogRecord::Update { decision: None, writes } = decode_record(&record)? {
                changes.extend(
                    writes.iter().filter_map(ClaimChange::from_write).map(|change| (record.sequence, change)),
                );
            }
        }
    }
    Ok(changes)
}

impl<'b> ArchiveEvents<'b> {
    fn decode_chunk<'a, T: Send + 'static, F: FnOnce(&Chunk) -> Result<T, LogError> + Send + 'static>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        chunk_index: u32,
        decode: F,
    ) -> impl Future<Output = Result<T>> + use<'a, 'b, T, F> {
        let (path, salt) = (get_chunk_path(round, store, chunk_index), store.salt);
        async move {
            let chunk = self.archive.read_chunk(path, salt).await?;
            (self.report_progress)(chunk.list_batches().map(|batch| batch.bytes.len() as u64).sum());
            let decode_chunk = move || {
                decode(&chunk).map_err(|error| {
                    ArchiveError::from_damage(&chunk.path, format!("has an invalid record: {error}"))
                })
            };
            spawn_blocking(decode_chunk).await.expect("the job is not cancelled")
        }
    }

    async fn read_base<T: Send + 'static>(
        &self,
        base: Base,
        query: impl FnOnce(OfflineStore) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T> {
        let _guard = self.base_lock.lock().await;
        let directory = JobDirectory::create(self.staging_directory)?;
        self.archive.download_index(base, directory.get_path()).await?;
        let result =
            spawn_blocking(move || query(OfflineStore::open(&Environment::from_os(), directory.get_path())?))
                .await;
        result.expect("the job is not cancelled").map_err(|error| ArchiveError::Backup(error.into()))
    }
}

impl<'b> EventSource for ArchiveEvents<'b> {
    fn read_events<'a>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        chunk_index: u32,
    ) -> impl Future<Output = Result<Vec<Event>>> + use<'a, 'b> {
        let (timeline_id, round_numbers) =
            (store.position.timeline_id, (round.number, round.previous_complete_number));
        self.decode_chunk(round, store, chunk_index, move |chunk| {
            decode_events(chunk, timeline_id, round_numbers)
        })
    }

    async fn query_base(&self, base: Base, xids: Option<Vec<Xid>>) -> Result<Vec<GetTransactionResponse>> {
        let query = |store: OfflineStore| {
            xids.map_or_else(|| store.list_in_doubt_xids(), Ok)?
                .iter()
                .map(|xid| store.get_transaction(xid))
                .collect()
        };
        self.read_base(base, query).await
    }

    async fn find_claimants(
        &self,
        base: Base,
        last_number: u64,
        outcomes: &[(Xid, u64)],
    ) -> Result<Vec<Vec<Subject>>> {
        let base_outcomes = outcomes.to_vec();
        let query = move |store: OfflineStore| {
            base_outcomes.iter().map(|(xid, _)| store.read_claimants(xid)).collect()
        };
        let mut claimants: Vec<_> = self.read_base(base, query).await?;
        let read_changes = |round: &Round, store: &StoreEntry, index| {
            self.decode_chunk(round, store, index, decode_claim_changes)
        };
        let mut chunks =
            pin!(self.archive.map_chunks(base, base.round_number + 1..=last_number, read_changes));
        while let Some(changes) = chunks.try_next().await? {
            for (sequence, change) in changes.iter().filter(|(sequence, _)| *sequence > base.tip.sequence) {
                for ((xid, _), claimants) in
                    outcomes.iter().zip(&mut claimants).filter(|((_, end), _)| sequence <= end)
                {
                    change.update_claimants(xid, claimants);
                }
            }
        }
        Ok(claimants)
    }
}
