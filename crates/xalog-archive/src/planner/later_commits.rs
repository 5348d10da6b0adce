//! Decides a transaction whose only commits within the cut are another application's, from the rounds after the cut.
//!
//! Such a commit proves nothing, because any application can commit under the same global transaction ID. A later commit
//! of the branches in doubt is their own manager's, and follows all votes. The starts of the next complete round follow
//! that commit, so if no store has a further branch by then, all of those votes are within the cut.

use std::collections::{HashMap, HashSet};

use xalog_coordinator::assessment::Assessment;
use xalog_engine::records::Outcome;
use xalog_log::StoreId;

use super::{
    PlannedTransaction, Planner, StoreState,
    events::{Action, Event, EventSource},
};
use crate::{Result, Round, error::catch_damage};

fn is_commit_of_vote(planned: &PlannedTransaction, store_id: StoreId, event: &Event) -> bool {
    matches!(event.action, Action::Finish(Outcome::Committed))
        && !event.is_one_phase_commit()
        && planned.branches.iter().any(|(id, xid)| (*id, xid) == (store_id, &event.xid))
}

impl<S: EventSource> Planner<'_, S> {
    /// Returns the first complete round after round `number`, unless it has a store that the plan lacks.
    async fn find_next_complete_round(&self, number: u64) -> Result<Option<u64>> {
        let numbers = number + 1..=*self.archive.find_round_numbers().await?.end();
        let round =
            self.archive.find_last_round(numbers, |round| round.previous_complete_number <= number).await?;
        let has_same_stores =
            |round: &Round| round.stores.iter().all(|store| self.round.find_store(store.store_id).is_some());
        Ok(round.filter(|round| round.is_complete && has_same_stores(round)).map(|round| round.number))
    }

    pub(super) async fn prove_later_commits(
        &self,
        stores: &[StoreState<'_>],
        transactions: &mut [PlannedTransaction],
    ) -> Result<()> {
        let candidates = transactions.iter_mut().filter(|planned| planned.foreign_commit.is_some());
        let mut candidates =
            HashMap::<_, _>::from_iter(candidates.map(|planned| (planned.xid.clone(), planned)));
        let mut commit_round_numbers = HashMap::<_, Vec<u64>>::new();
        for store in stores {
            let branches = candidates.values().flat_map(|planned| &planned.branches);
            let xids = HashSet::from_iter(
                branches.filter(|(id, _)| *id == store.entry.store_id).map(|(_, xid)| xid),
            );
            if xids.is_empty() {
                continue;
            }
            for event in self.find_later_outcomes(store, xids).await? {
                commit_round_numbers
                    .entry(event.xid.to_transaction_xid())
                    .or_default()
                    .push(event.round_number);
            }
        }
        let (mut end_numbers, mut decided) = (HashMap::new(), HashMap::new());
        for (xid, numbers) in commit_round_numbers {
            let planned = candidates.remove(&xid).expect("each outcome is of a candidate");
            let Some(&number) = numbers.iter().max().filter(|_| numbers.len() == planned.branches.len())
            else {
                continue;
            };
            let end_number = match end_numbers.get(&number) {
                Some(end_number) => *end_number,
                None => self.find_next_complete_round(number).await?,
            };
            end_numbers.insert(number, end_number);
            decided.extend(end_number.map(|_| (xid, planned)));
        }
        let Some(last_number) = end_numbers.into_values().flatten().max() else { return Ok(()) };
        for store in stores {
            let check_event = |event: Event| {
                let xid = event.xid.to_transaction_xid();
                if event.batch_end.sequence > store.cut.sequence
                    && decided
                        .get(&xid)
                        .is_some_and(|planned| !is_commit_of_vote(planned, store.entry.store_id, &event))
                {
                    decided.remove(&xid);
                }
            };
            let scan = self.scan_rounds(store.base, self.round.number..=last_number, check_event);
            if catch_damage(scan.await)?.is_err() {
                return Ok(());
            }
        }
        for planned in decided.into_values() {
            planned.assessment = Assessment {
                reason: "its manager has committed since the cut, which has all of its votes".into(),
                ..planned.foreign_commit.take().expect("each candidate has one")
            };
        }
        Ok(())
    }
}
