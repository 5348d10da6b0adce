# A plan misses an operator's commit that precedes a sibling's vote

Status: fixed
Scripts: evidence/plan-misses-early-heuristic-commit

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** An operator committed A, and B voted a few rounds later. The plan rolled B back without a warning.
- **Cause:** The planner read evidence only from the round before the vote.
- **Fix:** The rounds whose chunks have an operator's commit form a linked list for each store, which the planner follows through every retained round of the chain. For a commit from before that, a node's oldest sequence number for a round also covers those that are not forgotten, and a `Forget` is evidence too.
- **Wrong guess:** That sequence number alone, which misses a commit that is forgotten before the vote. Reading every log since its base would take a day's log of the fleet for each plan.
- **Cost:** The archiver decodes each record, which is not measured. While such a commit is not forgotten, a plan reads that store's log back to it.
- **Test:** `an_operators_commit_long_before_a_vote_needs_a_flag` in `replication/archive/restore.rs`, and `restore-early-heuristic-ignored.patch`.
