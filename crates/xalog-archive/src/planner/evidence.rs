//! Decides the transactions that are in doubt at a cut, by the rule of `xalog transaction`.
//!
//! The restored stores cannot be asked: they are not simultaneous, so one may have released an outcome that another has
//! not received. The evidence is the archived decisions, and where those do not reach back far enough, the outcomes of
//! a base. Every base precedes every start, so its releases are sound.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use xalog_coordinator::{Decision, MARKED_FORMAT_IDS, assessment::assess_transaction};
use xalog_engine::records::Outcome;
use xalog_log::StoreId;
use xalog_proto::{
    GetTransactionResponse, HistoryPoint, StoreKey, TransactionBranch, Voter, Xid, decode_marked_context,
};

use super::{
    CONCURRENT_STORE_COUNT, PlannedTransaction, Planner, StoreState,
    events::{Action, Event, EventSource},
};
use crate::Result;

#[derive(Default)]
struct Transaction {
    xid: Xid,
    /// Those in doubt.
    branches: Vec<(StoreId, Xid)>,
    /// A commit follows every vote, so this is the highest of theirs.
    evidence_round_number: u64,
    /// Empty unless it is marked.
    voters: Vec<Voter>,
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

/// What one store shows of the transactions, by their index. It has no branch of most.
#[derive(Default)]
struct StoreEvidence {
    base_responses: HashMap<usize, GetTransactionResponse>,
    /// They replace the base's states of the same branches.
    branches: HashMap<usize, HashMap<Xid, TransactionBranch>>,
    /// Of the batches after the base.
    incarnations: BTreeSet<u64>,
}

fn list_transactions(stores: &[StoreState<'_>]) -> Vec<Transaction> {
    let mut transactions = HashMap::<Xid, Transaction>::new();
    for store in stores {
        for (xid, vote) in &store.votes {
            let transaction = transactions.entry(xid.to_transaction_xid()).or_default();
            transaction.xid = xid.to_transaction_xid();
            transaction.branches.push((store.base.store_id, xid.clone()));
            transaction.evidence_round_number =
                transaction.evidence_round_number.max(vote.evidence_round_number);
            let own_vote =
                vote.branch.in_doubt.as_ref().filter(|_| MARKED_FORMAT_IDS.contains(&xid.format_id));
            if let Some(voters) = own_vote.and_then(|vote| decode_marked_context(&vote.coordinator_context)) {
                transaction.voters = voters;
            }
        }
    }
    let mut transactions = Vec::from_iter(transactions.into_values());
    transactions.sort_by_cached_key(|transaction| transaction.xid.to_string());
    transactions
}

impl StoreEvidence {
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
        if let Some(branches) = self.branches.get(&index) {
            response
                .branches
                .retain(|branch| branch.xid.as_ref().is_none_or(|xid| !branches.contains_key(xid)));
            response.branches.extend(branches.values().cloned());
        }
        response
    }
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
        if !base_indexes.is_empty() {
            let xids = base_indexes.iter().map(|index| transactions[*index].xid.clone()).collect();
            let responses = self.source.query_base(store.base, Some(xids)).await?;
            evidence.base_responses = base_indexes.into_iter().zip(responses).collect();
        }
        let mut add_branch = |xid: &Xid, build_branch: &dyn Fn() -> TransactionBranch| {
            if let Some(index) = indexes.get(&xid.to_transaction_xid()) {
                evidence.branches.entry(*index).or_default().insert(xid.clone(), build_branch());
            }
        };
        let add_outcome = |event: Event| {
            evidence.incarnations.insert(event.batch_end.incarnation);
            if matches!(event.action, Action::Finish(_)) && event.batch_end.sequence <= store.cut.sequence {
                add_branch(&event.xid, &|| event.to_branch());
            }
        };
        self.scan_events(store.base, first_number, add_outcome).await?;
        store.votes.iter().for_each(|(xid, vote)| add_branch(xid, &|| vote.branch.clone()));
        // The owner of a marked transaction may have withdrawn a vote, and reported the rollback, by the round's time.
        for event in store
            .later_events
            .iter()
            .filter(|event| matches!(event.action, Action::Finish(Outcome::RolledBack)))
        {
            add_branch(&event.xid, &|| event.to_branch());
        }
        Ok(evidence)
    }

    pub(super) async fn assess_transactions(
        &self,
        stores: &[StoreState<'_>],
    ) -> Result<Vec<PlannedTransaction>> {
        let transactions = list_transactions(stores);
        let indexes = transactions.iter().map(|transaction| &transaction.xid).zip(0..).collect();
        let scans = stream::iter(stores).map(|store| self.collect_evidence(store, &transactions, &indexes));
        let evidence: Vec<_> = scans.buffered(CONCURRENT_STORE_COUNT).try_collect().await?;
        let assess = |(index, transaction): (usize, Transaction)| {
            let pairs = stores.iter().zip(&evidence);
            let responses = Vec::from_iter(
                pairs.map(|(store, evidence)| evidence.build_response(store, index, &transaction)),
            );
            let names = stores.iter().map(|store| &store.entry.endpoint[..]);
            let mut assessment =
                assess_transaction(&transaction.xid, &Vec::from_iter(names.zip(responses.iter().map(Some))));
            // Only the manager's commit proves that every vote is within the cut.
            if assessment.is_heuristic && assessment.decision == Some(Decision::Commit) {
                assessment.decision = None;
            }
            PlannedTransaction { xid: transaction.xid, assessment, branches: transaction.branches }
        };
        Ok(transactions.into_iter().enumerate().map(assess).collect())
    }
}
