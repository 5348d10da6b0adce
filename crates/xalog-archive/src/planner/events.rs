//! What the planner reads of chunks and bases.

use std::path::Path;

use tokio::{sync::Mutex, task::spawn_blocking};
use xalog_engine::{
    StoreError,
    offline::{OfflineStore, find_forgotten_decision},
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
        match &self.action {
            Action::Prepare(context) => TransactionBranch {
                xid,
                state: BranchState::Prepared.into(),
                in_doubt: Some(InDoubtBranch { coordinator_context: context.clone(), ..Default::default() }),
                ..Default::default()
            },
            Action::Finish(outcome) => TransactionBranch { xid, ..outcome.to_branch() },
        }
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
            let (xid, action, vote_sequence) = match decode_record(&record?)? {
                LogRecord::Prepare(vote) => {
                    (vote.id.to_xid(), Action::Prepare(vote.coordinator_context.clone()), None)
                }
                LogRecord::Update { decision: Some(decision), .. } => {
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

fn query_directory(
    directory: &Path,
    xids: Option<Vec<Xid>>,
) -> Result<Vec<GetTransactionResponse>, StoreError> {
    let store = OfflineStore::open(&Environment::from_os(), directory)?;
    xids.map_or_else(|| store.list_in_doubt_xids(), Ok)?
        .iter()
        .map(|xid| store.get_transaction(xid))
        .collect()
}

impl<'b> EventSource for ArchiveEvents<'b> {
    fn read_events<'a>(
        &'a self,
        round: &Round,
        store: &StoreEntry,
        chunk_index: u32,
    ) -> impl Future<Output = Result<Vec<Event>>> + use<'a, 'b> {
        let (path, salt) = (get_chunk_path(round, store, chunk_index), store.salt);
        let (timeline_id, round_numbers) =
            (store.position.timeline_id, (round.number, round.previous_complete_number));
        async move {
            let chunk = self.archive.read_chunk(path, salt).await?;
            (self.report_progress)(chunk.list_batches().map(|batch| batch.bytes.len() as u64).sum());
            let decode_chunk = move || {
                decode_events(&chunk, timeline_id, round_numbers).map_err(|error| {
                    ArchiveError::from_damage(&chunk.path, format!("has an invalid record: {error}"))
                })
            };
            spawn_blocking(decode_chunk).await.expect("the job is not cancelled")
        }
    }

    async fn query_base(&self, base: Base, xids: Option<Vec<Xid>>) -> Result<Vec<GetTransactionResponse>> {
        let _guard = self.base_lock.lock().await;
        let directory = JobDirectory::create(self.staging_directory)?;
        self.archive.download_index(base, directory.get_path()).await?;
        let responses = spawn_blocking(move || query_directory(directory.get_path(), xids)).await;
        responses.expect("the job is not cancelled").map_err(|error| ArchiveError::Backup(error.into()))
    }
}
