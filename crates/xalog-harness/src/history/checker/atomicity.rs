//! Atomicity across nodes: the branches of a transaction and its application agree on one outcome.

use super::{
    Report, ViolationKind,
    branches::{Branch, Branches, State},
};
use crate::history::{History, NEVER};

pub fn check_atomicity(history: &History, branches: &Branches, report: &mut Report) {
    let list_branches =
        |indexes: &[usize]| -> Vec<&Branch> { indexes.iter().map(|index| &branches.all[*index]).collect() };

    // A run that was cut short leaves decisions undelivered.
    let may_yet_commit = |branch: &Branch| {
        history.audit_started_at.is_none() && branch.outcome.is_none() && branch.prepared_at != NEVER
    };

    for siblings in branches.transactions.values().map(|indexes| list_branches(indexes)) {
        let Some(committed) = siblings.iter().find(|branch| branch.is_committed()) else {
            report.add_count("transactions without a committed branch", 1);
            continue;
        };
        report.add_count("transactions committed", 1);
        report.add_count("transactions committed on several nodes", (siblings.len() > 1).into());
        for sibling in siblings.iter().filter(|sibling| sibling.list_operations().next().is_some()) {
            if !matches!(sibling.outcome, Some(State::Committed | State::ReadOnly))
                && !may_yet_commit(sibling)
            {
                let message =
                    format!("{committed} committed, but {sibling} has the outcome {:?}", sibling.outcome);
                report.add_violation(
                    ViolationKind::PartialCommit,
                    [committed.decided_at, sibling.decided_at],
                    message,
                );
            }
        }
    }

    for (time, result) in &history.results {
        let indexes = branches.transactions.get(&(result.format_id, &result.global_transaction_id[..]));
        let mut committed = list_branches(indexes.map_or(&[], Vec::as_slice));
        committed.retain(|branch| branch.is_committed() || (result.is_committed && may_yet_commit(branch)));
        let committed_nodes: Vec<u32> = committed.iter().map(|branch| branch.node).collect();
        let is_true = match result.is_committed {
            true => result.written_nodes.iter().all(|node| committed_nodes.contains(node)),
            false => committed_nodes.is_empty(),
        };
        report.add_count("outcomes reported to the application", 1);
        if !is_true {
            let message = format!(
                "the application wrote on nodes {:?} and got is_committed={}, but nodes {committed_nodes:?} committed",
                result.written_nodes, result.is_committed
            );
            report.add_violation(ViolationKind::WrongResultReported, [*time], message);
        }
    }

    let audit_started_at = history.audit_started_at.unwrap_or(NEVER);
    for branch in branches.all.iter().filter(|branch| branch.prepared_at != NEVER) {
        if branch.get_in_doubt_end() > audit_started_at {
            let message = format!("{branch} was still in doubt at the audit");
            report.add_violation(ViolationKind::UnresolvedBranch, [branch.prepared_at], message);
        }
    }
}
