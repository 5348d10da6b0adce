# A plan misses an operator's commit that precedes a sibling's vote

Status: fixed
Scripts: evidence/plan-misses-early-heuristic-commit

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** An operator committed A, and B voted a few rounds later. The plan rolled B back without a warning.
- **Cause:** The planner read evidence only from the round before the vote.
- **Fix:** A node's oldest sequence number for a round also covers the operators' commits that are not forgotten, so the planner reads them from the chunks or the base. A later `Forget` is evidence too. [An earlier one](plan-misses-forgotten-heuristic-commit.md) is not.
- **Cost:** While such a commit is not forgotten, a plan reads that store's log back to it.
- **Test:** `an_operators_commit_long_before_a_vote_needs_a_flag` in `replication/archive/restore.rs`, and `restore-early-heuristic-ignored.patch`.
