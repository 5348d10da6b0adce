//! Tells a release that this decision log has allowed from one that it lacks.
//!
//! A released sibling proves the rollback of a branch in doubt only if that branch's disk is current, and the log's
//! history points show that only if the log is current too. So each release follows a record of the transactions that
//! are finished. A release of any other one proves that the log is an old copy.

use futures::{Stream, StreamExt, stream::FuturesUnordered};

use crate::{
    Decision, StoreKey,
    id::TransactionId,
    participant_states::{Answer, Evidence, Undecided},
    state::{CoordinatorState, decision_log::Record, finished_ids::FinishedIds},
};

impl CoordinatorState {
    /// Returns whether a durable record covers every transaction that has finished before this call. Nothing may be
    /// released otherwise. `logged_ids` is the previous durable record.
    pub(super) async fn log_finished_ids(&self, logged_ids: &mut Option<FinishedIds>) -> bool {
        let ids = FinishedIds::from_table(&self.table);
        if logged_ids.as_ref() == Some(&ids) {
            return true;
        }
        if !self.can_log_commits() {
            return false;
        }
        let sequence = self.log.append(&Record::encode_finished_ids(&ids)).sequence;
        let is_durable = self.log.wait_until_durable(sequence).await.is_ok();
        *logged_ids = is_durable.then_some(ids);
        is_durable
    }

    /// Replaces a rollback that may rest on a release without this log's knowledge.
    pub(super) async fn check_releases(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
        result: Result<Decision, Undecided>,
    ) -> Result<Decision, Undecided> {
        if result != Ok(Decision::Rollback)
            || self.epochs.find_finished_ids(id.epoch).is_none_or(|ids| ids.contains_id(id))
        {
            return result;
        }
        let ask_store = |&store: &StoreKey| async move {
            (store, Answer::from_branch_result(self.get_branch(id, store).await))
        };
        confirm_rollback(FuturesUnordered::from_iter(stores.iter().map(ask_store))).await
    }
}

/// `answers` follow those that decided the rollback. A store that no longer answers may have shown a release, so it is
/// awaited unless another answer proves the rollback.
async fn confirm_rollback(
    mut answers: impl Stream<Item = (StoreKey, Option<Answer>)> + Unpin,
) -> Result<Decision, Undecided> {
    let (mut releasing_stores, mut missing_stores, mut lacks_vote) = (Vec::new(), Vec::new(), false);
    while let Some((store, answer)) = answers.next().await {
        match answer.map(|answer| (answer.evidence, answer.may_have_lost_records)) {
            Some((Evidence::Released, _)) => releasing_stores.push(store),
            Some((Evidence::RolledBack, false)) => return Ok(Decision::Rollback),
            Some((Evidence::NotVoted, false)) => lacks_vote = true,
            None => missing_stores.push(store),
            Some(_) => {}
        }
    }
    if !releasing_stores.is_empty() {
        Err(Undecided::Unprovable(releasing_stores))
    } else if !missing_stores.is_empty() && !lacks_vote {
        Err(Undecided::Unanswered(missing_stores))
    } else {
        Ok(Decision::Rollback)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rollback_awaits_a_store_that_no_longer_answers_unless_another_answer_proves_it() {
        let stores = [0, 1, 2].map(|byte| StoreKey([byte; 8]));
        let [prepared, released, rolled_back, absent] =
            [Evidence::Inconclusive, Evidence::Released, Evidence::RolledBack, Evidence::NotVoted]
                .map(|evidence| Some(Answer::from(evidence)));
        let restored = absent.map(|answer| Answer { may_have_lost_records: true, ..answer });
        let (unanswered, unprovable) =
            (Err(Undecided::Unanswered(vec![stores[1]])), Err(Undecided::Unprovable(vec![stores[1]])));
        for (answers, expected) in [
            ([prepared, None, prepared], unanswered.clone()),
            ([prepared, None, restored], unanswered),
            ([prepared, None, rolled_back], Ok(Decision::Rollback)),
            ([prepared, None, absent], Ok(Decision::Rollback)),
            ([prepared, prepared, prepared], Ok(Decision::Rollback)),
            ([prepared, released, rolled_back], Ok(Decision::Rollback)),
            ([prepared, released, None], unprovable.clone()),
            ([prepared, released, absent], unprovable),
        ] {
            let answer_stream = futures::stream::iter(stores.into_iter().zip(answers));
            assert_eq!(futures::executor::block_on(confirm_rollback(answer_stream)), expected, "{answers:?}");
        }
    }
}
