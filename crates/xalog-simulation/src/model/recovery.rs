//! Checks what survived a crash, and continues from there.

use anyhow::{Context, Result, bail, ensure};
use xalog_proto::{BranchState, ErrorCode, Response};

use super::{Fact, Model, Phase, locks::has_conflict};

impl Model {
    /// `replies` holds the restarted node's acknowledged GetBranch reply for each used XID. They
    /// determine which unacknowledged changes survived; later reads must agree with that choice.
    pub fn check_recovery(&mut self, replies: &[(usize, Response)]) -> Result<()> {
        let mut survivors: Vec<(usize, Phase)> = vec![(0, Phase::Unknown); self.branches.len()];
        for (index, response) in replies {
            let phase = match response {
                Response::GetBranch(response) => {
                    Phase::from_state(response.state(), response.heuristic.is_some())
                }
                Response::Error(error) if error.code() == ErrorCode::OutcomeReleased => Phase::Released,
                _ => bail!("GetBranch({}) after a restart returned {response:?}", self.branches[*index].xid),
            };
            survivors[*index] = (self.find_surviving_phase(*index, phase)?, phase);
        }
        let has_survived = |fact: Fact| fact.history_index <= survivors[fact.branch_index].0;
        self.check_surviving_branches(&survivors, has_survived)?;
        self.rows.discard_lost_versions(has_survived);

        for (branch, (history_index, phase)) in self.branches.iter_mut().zip(survivors) {
            if !matches!(branch.history[history_index].1, Phase::Decided { .. }) {
                branch.decision = Default::default();
            }
            if !phase.is_listed() {
                branch.work = Default::default();
            }
            branch.work.dependencies.clear();
            branch.work.abandoned_locks = None;
            branch.history.clear();
            branch.history.push((0, phase));
            branch.acknowledged_index = 0;
        }
        self.calls.clear();
        self.unacknowledged_facts.clear();
        self.list_branches(Phase::holds_locks)
            .into_iter()
            .try_for_each(|index| self.check_reservations(index))?;
        replies.iter().try_for_each(|(index, response)| match response {
            Response::GetBranch(response) => self.check_branch_details(*index, response),
            _ => Ok(()),
        })
    }

    /// Must directly follow [`Self::check_recovery`].
    pub fn expire_outcomes(&mut self) {
        for branch in &mut self.branches {
            branch.work.precedes_expiry = branch.get_phase() == Phase::Prepared;
        }
        for branch in
            self.branches.iter_mut().filter(|branch| matches!(branch.get_phase(), Phase::Decided { .. }))
        {
            branch.history = vec![(0, Phase::Unknown)];
            branch.decision = Default::default();
        }
    }

    /// Returns the index in the branch's history that a restart left in `recovered_phase`.
    fn find_surviving_phase(&self, branch_index: usize, recovered_phase: Phase) -> Result<usize> {
        let branch = &self.branches[branch_index];
        let may_have_started = branch.work.earliest_timeout.is_some();
        let is_match = |phase: Phase| match phase {
            // Promise 2: a branch that was active is rolled back, with or without a record of that.
            Phase::Unknown | Phase::Active if may_have_started => {
                matches!(recovered_phase, Phase::Unknown | Phase::ROLLED_BACK)
            }
            _ => phase == recovered_phase,
        };
        let mut candidates = branch.acknowledged_index..branch.history.len();
        candidates.rfind(|index| is_match(branch.history[*index].1)).with_context(|| {
            format!(
                "{} is {recovered_phase:?} after a restart; its history is {:?}, acknowledged up to index {}",
                branch.xid, branch.history, branch.acknowledged_index
            )
        })
    }

    /// A surviving branch needs the commits that it read, and the decisions that freed its locks.
    fn check_surviving_branches(
        &self,
        survivors: &[(usize, Phase)],
        has_survived: impl Fn(Fact) -> bool,
    ) -> Result<()> {
        let is_effective = |phase: Phase| {
            matches!(phase, Phase::Prepared | Phase::Decided { state: BranchState::Committed, .. })
        };
        let mut effective_branches = Vec::new();
        for (branch, (history_index, phase)) in self.branches.iter().zip(survivors) {
            if let Some((step, _)) =
                branch.history[..=*history_index].iter().find(|entry| is_effective(entry.1))
            {
                let lost_commit = branch.work.dependencies.iter().find(|fact| !has_survived(**fact));
                let lost_xid = lost_commit.map(|fact| &self.branches[fact.branch_index].xid);
                ensure!(
                    lost_xid.is_none(),
                    "{} survived, but not the commit of {lost_xid:?} that it read",
                    branch.xid
                );
                effective_branches.push((*step, branch, *phase));
            }
        }
        for (prepare_step, in_doubt, _) in
            effective_branches.iter().filter(|entry| entry.2 == Phase::Prepared)
        {
            for (_, later, _) in effective_branches.iter().filter(|entry| entry.0 > *prepare_step) {
                ensure!(
                    !has_conflict(&in_doubt.work.locks, &later.work.locks),
                    "{} is in doubt again, but {} took its locks and survived",
                    in_doubt.xid,
                    later.xid
                );
            }
        }
        Ok(())
    }
}
