# A late duplicate hides a commit from a plan

Status: fixed
Scripts: followup/late-duplicate-hides-archived-commit

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A's commit expired, and a duplicate of its first `Execute` started the XID again and timed out. The plan and `xalog transaction` both "proved" a rollback of B.
- **Cause:** The planner kept each XID's last record, and the shared rule trusted a rollback beside a vote of any age.
- **Fix:** [The shared rule](../two-phase-evidence.md) doubts that rollback. In a plan, a commit beside a branch that has started after its own outcome leaves the transaction to the operator. Keeping the commit lost: the same records result if a new transaction reuses the XID and rolls back. The evidence now begins at the *earliest* vote in doubt, because a later one may be a duplicate, or at the vote of a committed sibling if that is earlier.
- **Cost:** `--commit` or `--rollback` in that case, and if any vote in doubt precedes a base that may have lost an outcome. Before, all had to precede it.
- **Changed test:** The planner's model accepts an undecided transaction in those two cases.
- **Test:** `a_plan_decides_each_shared_case` in `planner/two_phase_cases.rs`, and `restore-duplicate-replaces-commit.patch`.
