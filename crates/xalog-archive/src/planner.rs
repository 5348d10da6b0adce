//! Computes a fleet's consistent cut at one restore point, and the decisions of its branches in doubt.
//!
//! The cut begins at the round's starts, and advances to a fixed point: if a transaction has a commit within the cut on
//! any store, the cut on every other store includes its vote, a read-only one too. A last resource's one-phase commit is
//! its vote. Such a vote precedes that commit, so it is within the horizons. `journal/restore.md` has the argument,
//! and `model.rs` checks it.
//!
//! Memory holds the branches in doubt, and the records between the starts and the horizons.

mod events;
mod evidence;
mod later_commits;
#[cfg(test)]
mod model;
#[cfg(test)]
mod two_phase_cases;

use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
    path::Path,
    pin::pin,
};

use futures::{StreamExt, TryStreamExt, stream};
use xalog_coordinator::assessment::Assessment;
use xalog_engine::records::Outcome;
use xalog_log::{HistoryPosition, StoreId};
use xalog_proto::{TransactionBranch, Xid};

pub(crate) use self::events::may_have_heuristic_commit;
use self::events::{Action, ArchiveEvents, Event, EventSource};
pub use self::evidence::{is_commit_implied, is_vote_missing};
use crate::{
    Archive, ArchiveError, Base, CutStart, Result, Round, StoreEntry, error::catch_damage,
    layout::get_round_path,
};

/// Each holds a few chunks in memory.
const CONCURRENT_STORE_COUNT: usize = 4;

pub struct PlannedTransaction {
    /// Without a branch qualifier.
    pub xid: Xid,
    pub assessment: Assessment,
    /// Each of `branches` has voted after the previous round's time, and no outage follows that round.
    pub has_only_recent_votes: bool,
    /// Those that are in doubt at the cut.
    pub branches: Vec<(StoreId, Xid)>,
    /// The assessment if the commit of another application counted, where only that leaves it undecided.
    foreign_commit: Option<Assessment>,
}

pub struct RestorePlan {
    /// The last record of each of the round's stores.
    pub cuts: Vec<HistoryPosition>,
    pub transactions: Vec<PlannedTransaction>,
}

struct Vote {
    branch: TransactionBranch,
    /// The manager's commits of the transaction are in this round or later ones. 0 if only the base shows the vote.
    evidence_round_number: u64,
}

/// One store at its cut.
struct StoreState<'a> {
    entry: &'a StoreEntry,
    base: Base,
    cut: HistoryPosition,
    /// The branches in doubt.
    votes: HashMap<Xid, Vote>,
    /// Operators' commits. They may long precede a sibling's vote.
    heuristic_commits: Vec<Event>,
    /// Why `heuristic_commits` may lack one of a retained round.
    heuristic_commit_damage: Option<ArchiveError>,
    /// The base may have further ones.
    has_records_before_base: bool,
    /// After the cut, up to the horizon, and then the rollbacks of transactions that have all of their votes.
    later_events: Vec<Event>,
}

impl StoreState<'_> {
    fn apply_event(&mut self, event: Event) {
        match event.action {
            _ if event.batch_end.sequence > self.cut.sequence => self.later_events.push(event),
            Action::Prepare(_) => {
                let vote =
                    Vote { branch: event.to_branch(), evidence_round_number: event.previous_complete_number };
                self.votes.insert(event.xid, vote);
            }
            Action::Finish(_) => {
                self.votes.remove(&event.xid);
                self.heuristic_commits.extend(Some(event).filter(Event::is_heuristic_commit));
            }
        }
    }
}

struct Planner<'a, S> {
    archive: &'a Archive,
    source: &'a S,
    round: &'a Round,
    /// Their evidence is read back to the bases.
    examined_xids: &'a [Xid],
}

impl<'a, S: EventSource> Planner<'a, S> {
    /// Visits the store's events from round `first_number` up to its horizon.
    async fn scan_events(&self, base: Base, first_number: u64, visit_event: impl FnMut(Event)) -> Result<()> {
        self.scan_rounds(base, first_number..=self.round.number, visit_event).await
    }

    async fn scan_rounds(
        &self,
        base: Base,
        numbers: RangeInclusive<u64>,
        mut visit_event: impl FnMut(Event),
    ) -> Result<()> {
        let read_events =
            |round: &Round, store: &StoreEntry, index| self.source.read_events(round, store, index);
        let mut chunks = pin!(self.archive.map_chunks(base, numbers, read_events));
        while let Some(events) = chunks.try_next().await? {
            events.into_iter().for_each(&mut visit_event);
        }
        Ok(())
    }

    /// Returns the operators' commits in the store's retained rounds before `end_number`, the forgotten ones too, and
    /// the damage at which that list ends.
    async fn list_earlier_heuristic_commits(
        &self,
        store: &StoreEntry,
        end_number: u64,
    ) -> Result<(Vec<Event>, Option<ArchiveError>)> {
        let (mut commits, mut end_number) = (Vec::new(), end_number.min(self.round.number + 1));
        let mut last_read_number = 0;
        let read_rounds = async {
            while end_number > store.chain_round_number {
                last_read_number = end_number - 1;
                let checks = self.archive.read_round(last_read_number).await?.checks;
                let number = checks.heuristic_round_numbers.get(&store.store_id).copied();
                let Some(number) =
                    number.filter(|number| (store.chain_round_number..end_number).contains(number))
                else {
                    break;
                };
                last_read_number = number;
                let round = self.archive.read_round(number).await?;
                let Some(entry) = round.find_store(store.store_id) else { break };
                for index in 0..entry.chunk_count {
                    let events = self.source.read_events(&round, entry, index).await?;
                    commits.extend(events.into_iter().filter(Event::is_heuristic_commit));
                }
                end_number = number;
            }
            Ok(())
        };
        let Err(damage) = catch_damage(read_rounds.await)? else { return Ok((commits, None)) };
        let is_retained = last_read_number >= *self.archive.find_round_numbers().await?.start();
        Ok((commits, is_retained.then_some(damage)))
    }

    /// Returns the store at its start. Reads back only as far as its oldest branch in doubt.
    async fn load_store(&self, entry: &'a StoreEntry) -> Result<StoreState<'a>> {
        let Some((base, CutStart { position, oldest_vote_sequence })) = entry.base.zip(entry.start) else {
            return Err(ArchiveError::from_damage(
                &get_round_path(self.round.number),
                "is not a restore point",
            ));
        };
        let first_number =
            self.archive.find_round_of_record(base, self.round.number, oldest_vote_sequence).await?;
        let mut store = StoreState {
            entry,
            base,
            cut: position,
            votes: HashMap::new(),
            heuristic_commits: Vec::new(),
            heuristic_commit_damage: None,
            has_records_before_base: first_number.is_none(),
            later_events: Vec::new(),
        };
        if first_number.is_none() {
            let branches =
                self.source.query_base(base, None).await?.into_iter().flat_map(|response| response.branches);
            for branch in branches.filter(|branch| branch.in_doubt.is_some()) {
                store.votes.insert(
                    branch.xid.clone().unwrap_or_default(),
                    Vote { branch, evidence_round_number: 0 },
                );
            }
        }
        let first_number = first_number.unwrap_or(base.round_number + 1);
        (store.heuristic_commits, store.heuristic_commit_damage) =
            self.list_earlier_heuristic_commits(entry, first_number).await?;
        self.scan_events(base, first_number, |event| store.apply_event(event)).await?;
        Ok(store)
    }

    /// Advances the cuts to their fixed point.
    async fn advance_cuts(&self, stores: &mut [StoreState<'_>]) -> Result<()> {
        let mut later_votes = HashMap::<Xid, Vec<(usize, &Event)>>::new();
        for (store_index, store) in stores.iter().enumerate() {
            for event in &store.later_events {
                if matches!(event.action, Action::Prepare(_) | Action::Finish(Outcome::ReadOnly))
                    || event.is_one_phase_commit()
                {
                    later_votes.entry(event.xid.to_transaction_xid()).or_default().push((store_index, event));
                }
            }
        }
        // A commit follows such a vote, and thus the previous round.
        let scans = stream::iter(stores.iter().enumerate()).map(async |(store_index, store)| {
            let mut commits = Vec::new();
            let add_commit = |event: Event| {
                if matches!(event.action, Action::Finish(Outcome::Committed))
                    && let Some(votes) = later_votes.get(&event.xid.to_transaction_xid())
                {
                    // Nothing orders two one-phase commits, so the other may be later than the round's time.
                    let votes = votes
                        .iter()
                        .filter(|(_, vote)| !(vote.is_one_phase_commit() && event.is_one_phase_commit()));
                    let vote_ends = Vec::from_iter(votes.map(|(index, vote)| (*index, vote.batch_end)));
                    commits.push((store_index, event.batch_end.sequence, vote_ends));
                }
            };
            self.scan_events(store.base, self.round.number, add_commit).await.map(|()| commits)
        });
        let mut commits = scans.buffered(CONCURRENT_STORE_COUNT).try_concat().await?;
        loop {
            let is_within_cut = |(store_index, sequence, _): &mut (usize, u64, _)| {
                *sequence <= stores[*store_index].cut.sequence
            };
            let included_commits = Vec::from_iter(commits.extract_if(.., is_within_cut));
            if included_commits.is_empty() {
                break;
            }
            for (store_index, batch_end) in included_commits.into_iter().flat_map(|(.., votes)| votes) {
                if stores[store_index].cut.sequence < batch_end.sequence {
                    stores[store_index].cut = batch_end;
                }
            }
        }
        for store in stores {
            std::mem::take(&mut store.later_events).into_iter().for_each(|event| store.apply_event(event));
        }
        Ok(())
    }

    /// Returns the first outcome of each of `xids` after the store's cut, up to the archive's end, a gap or damage.
    async fn find_later_outcomes(
        &self,
        store: &StoreState<'_>,
        mut xids: HashSet<&Xid>,
    ) -> Result<Vec<Event>> {
        let numbers = self.round.number..=*self.archive.find_round_numbers().await?.end();
        let read_events =
            |round: &Round, store: &StoreEntry, index| self.source.read_events(round, store, index);
        let (mut chunks, mut outcomes) =
            (pin!(self.archive.map_chunks(store.base, numbers, read_events)), Vec::new());
        while !xids.is_empty()
            && let Ok(Some(events)) = catch_damage(chunks.try_next().await)?
        {
            outcomes.extend(events.into_iter().filter(|event| {
                event.batch_end.sequence > store.cut.sequence
                    && matches!(event.action, Action::Finish(_))
                    && xids.remove(&event.xid)
            }));
        }
        Ok(outcomes)
    }

    /// The owner of a one-sync transaction that has all of its votes may still withdraw one. A copy beside the original
    /// fleet must not have such a commit, because no change feed shows that difference.
    async fn follow_later_decisions(
        &self,
        stores: &mut [StoreState<'_>],
        transactions: &mut Vec<PlannedTransaction>,
    ) -> Result<()> {
        let implied_commits = transactions.iter().filter(|planned| is_commit_implied(&planned.assessment));
        let branches = Vec::from_iter(implied_commits.flat_map(|planned| &planned.branches));
        let (mut committed_xids, mut has_rollback) = (HashSet::new(), false);
        for store in stores.iter_mut() {
            let own_branches = branches.iter().filter(|(store_id, xid)| {
                *store_id == store.entry.store_id && !committed_xids.contains(&xid.to_transaction_xid())
            });
            let xids = HashSet::from_iter(own_branches.map(|(_, xid)| xid));
            if xids.is_empty() {
                continue;
            }
            for event in self.find_later_outcomes(store, xids).await? {
                match event.action {
                    Action::Finish(Outcome::Committed) => {
                        _ = committed_xids.insert(event.xid.to_transaction_xid())
                    }
                    Action::Finish(Outcome::RolledBack) => {
                        store.later_events.push(event);
                        has_rollback = true;
                    }
                    _ => {}
                }
            }
        }
        if has_rollback {
            *transactions = self.assess_transactions(stores).await?;
        }
        for planned in transactions.iter_mut().filter(|planned| is_commit_implied(&planned.assessment)) {
            planned.assessment.is_proven = committed_xids.contains(&planned.xid);
        }
        Ok(())
    }

    async fn build_plan(&self) -> Result<RestorePlan> {
        let loads = stream::iter(&self.round.stores).map(|entry| self.load_store(entry));
        let mut stores: Vec<_> = loads.buffered(CONCURRENT_STORE_COUNT).try_collect().await?;
        self.advance_cuts(&mut stores).await?;
        let mut transactions = self.assess_transactions(&stores).await?;
        self.follow_later_decisions(&mut stores, &mut transactions).await?;
        self.prove_later_commits(&stores, &mut transactions).await?;
        if transactions.iter().any(|transaction| !transaction.assessment.is_proven)
            && let Some(damage) = stores.iter_mut().find_map(|store| store.heuristic_commit_damage.take())
        {
            return Err(damage);
        }
        Ok(RestorePlan { cuts: stores.iter().map(|store| store.cut).collect(), transactions })
    }
}

impl Archive {
    /// The position from which a change feed has the commits after each of `cuts`, which are those of `round`'s stores.
    pub async fn list_feed_positions(
        &self,
        round: &Round,
        cuts: &[HistoryPosition],
    ) -> Result<Vec<HistoryPosition>> {
        let mut positions = Vec::new();
        for (store, cut) in round.stores.iter().zip(cuts) {
            // Only the position before the first record depends on the format.
            positions.push(match store.base.filter(|_| cut.sequence == 0) {
                Some(base) => {
                    let active_format = self.read_file_set(base).await?.manifest.get_active_format();
                    cut.into_feed_position(store.store_id, active_format)
                }
                None => *cut,
            });
        }
        Ok(positions)
    }

    /// `round` is that of a restore point. For a branch in doubt since before a base, `staging_directory` holds the index
    /// of one base at a time. Calls `report_progress` with the bytes of each chunk that it has read.
    ///
    /// A participant's read-only vote may precede the other votes by any time. For `examined_xids` only, the plan reads
    /// the whole log since the bases to find it.
    pub async fn plan_restore(
        &self,
        round: &Round,
        examined_xids: &[Xid],
        staging_directory: &Path,
        report_progress: &dyn Fn(u64),
    ) -> Result<RestorePlan> {
        let source = ArchiveEvents {
            archive: self,
            staging_directory,
            report_progress,
            base_lock: Default::default(),
        };
        Planner { archive: self, source: &source, round, examined_xids }.build_plan().await
    }
}
