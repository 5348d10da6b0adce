//! Decides the transactions that are in doubt at a cut, by the rule of `xalog transaction`.
//!
//! The restored stores cannot be asked: they are not simultaneous, so one may have released an outcome that another has
//! not received. The evidence is the archived decisions, and where those do not reach back far enough, the outcomes of
//! a base. Every base precedes every start, so its releases are sound.
//!
//! Once its outcome has expired, an XID can start again, as a late duplicate or as another transaction. The records do
//! not say which, so a commit beside such a branch decides nothing, and nothing replaces it.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use xalog_coordinator::{
    Decision, ONE_SYNC_FORMAT_IDS,
    assessment::{Assessment, assess_transaction},
};
use xalog_engine::{
    offline::{ClaimChange, Subject, set_owners},
    records::Outcome,
};
use xalog_log::StoreId;
use xalog_proto::{
    BranchState, GetTransactionResponse, HistoryPoint, StoreKey, TransactionBranch, Voter, Xid,
    decode_participant_list, get_series_id_length,
};

use super::{
    CONCURRENT_STORE_COUNT, PlannedTransaction, Planner, StoreState,
    events::{Action, Event, EventSource},
};
use crate::{MAX_POINT_DISTANCE_MS, Result, Round, error::catch_damage};

#[derive(Default)]
struct Transaction {
    xid: Xid,
    /// Those in doubt.
    branches: Vec<(StoreId, Xid)>,
    /// The lowest of its votes', because a later one may be a duplicate that follows the commit.
    evidence_round_number: u64,
    /// Empty unless it is one-sync.
    voters: Vec<Voter>,
    /// A vote in doubt names its application.
    has_owner: bool,
}

impl Transaction {
    fn list_voters(&self, store_id: StoreId) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(move |voter| voter.store == StoreKey::from_store_id(&store_id.0))
    }

    /// Whether a vote on that store may be among its outcomes.
    fn lacks_vote(&self, store_id: StoreId) -> bool {
        self.branches.iter().filter(|(id, _)| *id == store_id).count() < self.list_voters(store_id).count()
    }
}

/// What one store's chunks show of one transaction.
#[derive(Default)]
struct BranchRecords {
    /// They replace the base's states of the same branches.
    branches: HashMap<Xid, TransactionBranch>,
    voted_xids: HashSet<Xid>,
    vote_owners: HashMap<Xid, Arc<Subject>>,
    /// Of each branch's first outcome that has one.
    owner_numbers: HashMap<Xid, u32>,
    /// The end of the batch with each branch's first outcome.
    outcome_sequences: HashMap<Xid, u64>,
    /// Also one that a later use of its XID has replaced.
    has_commit: bool,
    /// A branch has started after its own outcome, or a commit precedes every vote in doubt.
    is_reused: bool,
    /// The vote of a committed branch, if it precedes the chunks that were read.
    unread_vote_sequence: Option<u64>,
}

/// What one store shows of the transactions, by their index. It has no branch of most.
#[derive(Default)]
struct StoreEvidence {
    base_responses: HashMap<usize, GetTransactionResponse>,
    records: HashMap<usize, BranchRecords>,
    /// Of the batches after the base.
    incarnations: BTreeSet<u64>,
}

fn list_transactions(stores: &[StoreState<'_>]) -> Vec<Transaction> {
    let mut transactions = HashMap::<Xid, Transaction>::new();
    for store in stores {
        for (xid, vote) in &store.votes {
            let transaction = transactions.entry(xid.to_transaction_xid()).or_insert_with(|| Transaction {
                xid: xid.to_transaction_xid(),
                evidence_round_number: u64::MAX,
                ..Transaction::default()
            });
            transaction.branches.push((store.base.store_id, xid.clone()));
            transaction.has_owner |= !vote.branch.application_name.is_empty();
            transaction.evidence_round_number =
                transaction.evidence_round_number.min(vote.evidence_round_number);
            let own_vote =
                vote.branch.in_doubt.as_ref().filter(|_| ONE_SYNC_FORMAT_IDS.contains(&xid.format_id));
            if let Some(voters) = own_vote.and_then(|vote| decode_participant_list(&vote.coordinator_context))
            {
                transaction.voters = voters;
            }
        }
    }
    let mut transactions = Vec::from_iter(transactions.into_values());
    transactions.sort_by_cached_key(|transaction| transaction.xid.to_string());
    transactions
}

fn is_manager_outcome(branch: &TransactionBranch, state: BranchState) -> bool {
    branch.state() == state && !branch.is_heuristic && !branch.was_unknown
}

impl BranchRecords {
    fn record_owner_number(&mut self, event: &Event) {
        if event.owner_number != 0 {
            self.owner_numbers.entry(event.xid.clone()).or_insert(event.owner_number);
        }
        if matches!(event.action, Action::Finish(_)) {
            self.outcome_sequences.entry(event.xid.clone()).or_insert(event.batch_end.sequence);
        }
    }

    /// `event` is within the cut. `base_branches` are those of a base that precedes it.
    fn add_event(&mut self, event: &Event, transaction: &Transaction, base_branches: &[TransactionBranch]) {
        self.vote_owners.extend(event.owner.clone().map(|owner| (event.xid.clone(), owner)));
        self.record_owner_number(event);
        match event.action {
            // A start barrier is no use of its XID, and may follow an expired commit.
            Action::Finish(Outcome::RolledBackUnknown) => return,
            Action::Finish(Outcome::HeuristicCommit | Outcome::HeuristicRollback) => {
                self.branches.insert(event.xid.clone(), event.to_branch());
                return;
            }
            Action::Finish(Outcome::Committed) if event.round_number < transaction.evidence_round_number => {
                self.is_reused = true;
                return;
            }
            _ => {}
        }
        let is_earlier_outcome = |branch: &TransactionBranch| {
            branch.xid.as_ref() == Some(&event.xid) && branch.in_doubt.is_none() && !branch.was_unknown
        };
        self.is_reused |=
            self.branches.remove(&event.xid).is_some() || base_branches.iter().any(is_earlier_outcome);
        let Action::Finish(outcome) = event.action else {
            self.voted_xids.insert(event.xid.clone());
            return;
        };
        if outcome == Outcome::Committed {
            self.has_commit = true;
            let unread_sequence = event.vote_sequence.filter(|_| !self.voted_xids.contains(&event.xid));
            self.unread_vote_sequence = self.unread_vote_sequence.or(unread_sequence);
        }
        self.branches.insert(event.xid.clone(), event.to_branch());
    }
}

impl StoreEvidence {
    fn has_commit(&self, index: usize) -> bool {
        let mut base_branches =
            self.base_responses.get(&index).into_iter().flat_map(|response| &response.branches);
        self.records.get(&index).is_some_and(|records| records.has_commit)
            || base_branches.any(|branch| is_manager_outcome(branch, BranchState::Committed))
    }

    /// What `GetTransaction` would answer at the cut, had the store discarded no outcome since its base.
    fn build_response(
        &self,
        store: &StoreState<'_>,
        index: usize,
        transaction: &Transaction,
    ) -> GetTransactionResponse {
        let to_point =
            |incarnation| HistoryPoint { incarnation, synced_position: u64::MAX, ..Default::default() };
        let mut response = match self.base_responses.get(&index).cloned() {
            Some(mut response) => {
                // A chain has one history, and one timeline.
                let incarnations =
                    [store.base.tip.incarnation].into_iter().chain(self.incarnations.iter().copied());
                response.intact_history.extend(incarnations.map(to_point));
                if transaction.evidence_round_number >= store.entry.chain_round_number {
                    response.timeline_id = 0;
                }
                response
            }
            None => GetTransactionResponse {
                store_id: store.base.store_id.0.into(),
                intact_history: transaction.voters.iter().map(|voter| to_point(voter.incarnation)).collect(),
                ..Default::default()
            },
        };
        if let Some(BranchRecords { branches, .. }) = self.records.get(&index) {
            response
                .branches
                .retain(|branch| branch.xid.as_ref().is_none_or(|xid| !branches.contains_key(xid)));
            response.branches.extend(branches.values().cloned());
        }
        response
    }
}

fn weigh_store_evidence(
    stores: &[StoreState<'_>],
    evidence: &[StoreEvidence],
    index: usize,
    transaction: &Transaction,
    ignores_owners: bool,
) -> Assessment {
    let pairs = stores.iter().zip(evidence);
    let mut responses =
        Vec::from_iter(pairs.map(|(store, evidence)| evidence.build_response(store, index, transaction)));
    if ignores_owners {
        let branches = responses.iter_mut().flat_map(|response| &mut response.branches);
        branches.for_each(|branch| branch.application_name.clear());
    }
    let mut records = evidence.iter().filter_map(|evidence| evidence.records.get(&index));
    // A store never starts a one-sync transaction's XID again.
    let is_reused = transaction.voters.is_empty() && records.any(|records| records.is_reused);
    let is_outcome = |branch: &TransactionBranch| {
        is_manager_outcome(branch, BranchState::Committed)
            || is_manager_outcome(branch, BranchState::RolledBack)
    };
    if is_reused {
        responses.iter_mut().for_each(|response| response.branches.retain(|branch| !is_outcome(branch)));
    }
    let names = stores.iter().map(|store| &store.entry.endpoint[..]);
    let mut assessment =
        assess_transaction(&transaction.xid, &Vec::from_iter(names.zip(responses.iter().map(Some))));
    if is_reused && let Some(store_index) = evidence.iter().position(|evidence| evidence.has_commit(index)) {
        let endpoint = &stores[store_index].entry.endpoint;
        assessment.reason =
            format!("{endpoint} has committed, but the XID has started again after an expiry");
        (assessment.decision, assessment.is_presumed_abort) = (None, false);
    }
    // Only the manager's commit proves that every vote is within the cut.
    if assessment.is_heuristic && assessment.decision == Some(Decision::Commit) {
        assessment.decision = None;
    }
    if transaction.voters.is_empty() && transaction.evidence_round_number > 0 && is_vote_missing(&assessment)
    {
        assessment.reason += " in the rounds that the plan has read";
    }
    assessment
}

/// Whether the transaction is committed only because it has all of its votes.
pub fn is_commit_implied(assessment: &Assessment) -> bool {
    assessment.decision == Some(Decision::Commit) && !assessment.is_proven
}

/// Whether the transaction is rolled back only because a participant shows no vote.
pub fn is_vote_missing(assessment: &Assessment) -> bool {
    assessment.decision == Some(Decision::Rollback)
        && !(assessment.is_proven || assessment.is_presumed_abort || assessment.is_heuristic)
}

impl<S: EventSource> Planner<'_, S> {
    /// Returns the first round with any evidence of `transaction` on `store`, or `None` if its base may have some.
    async fn find_evidence_round(
        &self,
        store: &StoreState<'_>,
        transaction: &Transaction,
        voter_rounds: &mut HashMap<u64, Option<u64>>,
    ) -> Result<Option<u64>> {
        let (base, last_number) = (store.base, self.round.number);
        let mut number = Some(transaction.evidence_round_number).filter(|number| *number > base.round_number);
        // A read-only vote may be much older than the other votes, but follows its voter's point.
        for voter in transaction.list_voters(base.store_id).filter(|_| transaction.lacks_vote(base.store_id))
        {
            let sequence = voter.synced_position.saturating_add(1);
            let voter_number = match voter_rounds.get(&sequence) {
                Some(number) => *number,
                None => self.archive.find_round_of_record(base, last_number, sequence).await?,
            };
            voter_rounds.insert(sequence, voter_number);
            number = number.min(voter_number);
        }
        Ok(number)
    }

    async fn collect_evidence(
        &self,
        store: &StoreState<'_>,
        transactions: &[Transaction],
        indexes: &HashMap<&Xid, usize>,
    ) -> Result<StoreEvidence> {
        let (mut first_number, mut base_indexes, mut voter_rounds) = (u64::MAX, Vec::new(), HashMap::new());
        for (index, transaction) in transactions.iter().enumerate() {
            if transaction.voters.is_empty() || transaction.list_voters(store.base.store_id).next().is_some()
            {
                let number = self.find_evidence_round(store, transaction, &mut voter_rounds).await?;
                first_number = first_number.min(number.unwrap_or(store.base.round_number + 1));
                base_indexes.extend(number.is_none().then_some(index));
            }
        }
        let mut evidence = StoreEvidence::default();
        let mut heuristic_branches = Vec::from_iter(store.heuristic_commits.iter().map(Event::to_branch));
        let queried_indexes = if store.has_records_before_base {
            (0..transactions.len()).collect()
        } else {
            base_indexes.clone()
        };
        if !queried_indexes.is_empty() {
            let xids = queried_indexes.iter().map(|index| transactions[*index].xid.clone()).collect();
            let responses = self.source.query_base(store.base, Some(xids)).await?;
            for (index, response) in queried_indexes.into_iter().zip(responses) {
                match base_indexes.binary_search(&index) {
                    Ok(_) => _ = evidence.base_responses.insert(index, response),
                    // What the base has discarded casts no doubt on a later transaction.
                    Err(_) => heuristic_branches
                        .extend(response.branches.into_iter().filter(|branch| branch.is_heuristic)),
                }
            }
        }
        let add_event = |event: Event| {
            evidence.incarnations.insert(event.batch_end.incarnation);
            if let Some(&index) = indexes.get(&event.xid.to_transaction_xid())
                && event.batch_end.sequence <= store.cut.sequence
            {
                let is_after_base = event.batch_end.sequence > store.base.tip.sequence;
                let base_response = evidence.base_responses.get(&index).filter(|_| is_after_base);
                let base_branches = base_response.map_or(&[][..], |response| &response.branches);
                evidence.records.entry(index).or_default().add_event(
                    &event,
                    &transactions[index],
                    base_branches,
                );
            }
        };
        self.scan_events(store.base, first_number, add_event).await?;
        // Only a vote replaces a commit within the cut.
        let mut add_branch = |branch: TransactionBranch| {
            let xid = branch.xid.clone().unwrap_or_default();
            if let Some(index) = indexes.get(&xid.to_transaction_xid()) {
                let branches = &mut evidence.records.entry(*index).or_default().branches;
                let base_branches =
                    evidence.base_responses.get(index).into_iter().flat_map(|response| &response.branches);
                let mut earlier_branches = branches.get(&xid).into_iter().chain(base_branches);
                let is_commit = |other: &TransactionBranch| {
                    other.xid == branch.xid && other.state() == BranchState::Committed
                };
                if branch.in_doubt.is_some() || !earlier_branches.any(is_commit) {
                    branches.insert(xid, branch);
                }
            }
        };
        heuristic_branches.into_iter().for_each(&mut add_branch);
        store.votes.values().for_each(|vote| add_branch(vote.branch.clone()));
        // The owner of a one-sync transaction may have withdrawn a vote, and reported the rollback, by the round's
        // time.
        let later_rollbacks = store
            .later_events
            .iter()
            .filter(|event| matches!(event.action, Action::Finish(Outcome::RolledBack)));
        later_rollbacks.clone().for_each(|event| add_branch(event.to_branch()));
        for event in later_rollbacks.filter(|event| event.owner_number != 0) {
            if let Some(index) = indexes.get(&event.xid.to_transaction_xid()) {
                evidence.records.entry(*index).or_default().record_owner_number(event);
            }
        }
        self.add_outcome_owners(store, transactions, &mut evidence).await?;
        Ok(evidence)
    }

    /// An outcome's owner is its vote's, or else the claimant of its owner number or its series. Finding a claim
    /// reads the base and every chunk since.
    async fn add_outcome_owners(
        &self,
        store: &StoreState<'_>,
        transactions: &[Transaction],
        evidence: &mut StoreEvidence,
    ) -> Result<()> {
        let (mut outcomes, mut claimed_branches) = (Vec::new(), Vec::new());
        for (_, records) in evidence.records.iter_mut().filter(|(index, _)| transactions[**index].has_owner) {
            for (xid, branch) in &mut records.branches {
                let is_in_series = get_series_id_length(xid.format_id).is_some();
                if !branch.application_name.is_empty()
                    || (is_in_series && is_manager_outcome(branch, BranchState::RolledBack))
                {
                    continue;
                } else if let Some(owner) = records.vote_owners.get(xid) {
                    set_owners(branch, &[owner.as_ref()]);
                } else if let Some(claimed_xid) =
                    (records.owner_numbers.get(xid).copied().map(ClaimChange::create_owner_xid))
                        .or_else(|| is_in_series.then(|| xid.clone()))
                {
                    outcomes.push((
                        claimed_xid,
                        *records.outcome_sequences.get(xid).unwrap_or(&store.cut.sequence),
                    ));
                    claimed_branches.push(branch);
                }
            }
        }
        if !outcomes.is_empty() {
            let claimants = self.source.find_claimants(store.base, self.round.number, &outcomes).await?;
            claimed_branches
                .into_iter()
                .zip(claimants)
                .for_each(|(branch, claimants)| set_owners(branch, &claimants));
        }
        Ok(())
    }

    async fn collect_fleet_evidence(
        &self,
        stores: &[StoreState<'_>],
        transactions: &[Transaction],
    ) -> Result<Vec<StoreEvidence>> {
        let indexes = transactions.iter().map(|transaction| &transaction.xid).zip(0..).collect();
        let scans = stream::iter(stores).map(|store| self.collect_evidence(store, transactions, &indexes));
        scans.buffered(CONCURRENT_STORE_COUNT).try_collect().await
    }

    /// A commit of a much older vote may be of an earlier use of the XID, which only the rounds since that vote show.
    /// Returns whether any transaction needs earlier rounds.
    async fn include_earlier_votes(
        &self,
        stores: &[StoreState<'_>],
        evidence: &[StoreEvidence],
        transactions: &mut [Transaction],
    ) -> Result<bool> {
        let mut has_changed = false;
        for (store, evidence) in stores.iter().zip(evidence) {
            for (index, records) in &evidence.records {
                let transaction = &mut transactions[*index];
                if let Some(sequence) = records.unread_vote_sequence.filter(|_| transaction.voters.is_empty())
                {
                    let number =
                        self.archive.find_round_of_record(store.base, self.round.number, sequence).await?;
                    has_changed |= number.unwrap_or(0) < transaction.evidence_round_number;
                    transaction.evidence_round_number =
                        transaction.evidence_round_number.min(number.unwrap_or(0));
                }
            }
        }
        Ok(has_changed)
    }

    /// Whether the previous round may be over [`MAX_POINT_DISTANCE_MS`] older than the plan's.
    async fn follows_outage(&self) -> Result<bool> {
        let Round { number, unix_time_ms, .. } = self.round;
        let previous = catch_damage(self.archive.read_round(number - 1).await)?;
        Ok(!previous
            .is_ok_and(|previous| previous.unix_time_ms.abs_diff(*unix_time_ms) <= MAX_POINT_DISTANCE_MS))
    }

    pub(super) async fn assess_transactions(
        &self,
        stores: &[StoreState<'_>],
    ) -> Result<Vec<PlannedTransaction>> {
        let mut transactions = list_transactions(stores);
        // A vote follows the horizon of its evidence round, and so that round's time.
        let follows_outage = !transactions.is_empty() && self.follows_outage().await?;
        let recent_vote_flags = Vec::from_iter(transactions.iter().map(|transaction| {
            !follows_outage && transaction.evidence_round_number + 1 == self.round.number
        }));
        for transaction in
            transactions.iter_mut().filter(|transaction| self.examined_xids.contains(&transaction.xid))
        {
            transaction.evidence_round_number = 0;
        }
        let mut evidence = self.collect_fleet_evidence(stores, &transactions).await?;
        if self.include_earlier_votes(stores, &evidence, &mut transactions).await? {
            evidence = self.collect_fleet_evidence(stores, &transactions).await?;
        }
        let assess = |(index, transaction): (usize, Transaction)| {
            let assessment = weigh_store_evidence(stores, &evidence, index, &transaction, false);
            let foreign_commit = (transaction.has_owner && assessment.decision.is_none())
                .then(|| weigh_store_evidence(stores, &evidence, index, &transaction, true))
                .filter(|other| {
                    other.decision == Some(Decision::Commit) && other.is_proven && !other.is_split
                });
            let has_only_recent_votes = recent_vote_flags[index];
            PlannedTransaction {
                xid: transaction.xid,
                assessment,
                has_only_recent_votes,
                branches: transaction.branches,
                foreign_commit,
            }
        };
        Ok(transactions.into_iter().enumerate().map(assess).collect())
    }
}
