# A plan rolls back a branch whose sibling's commit is archived

Status: fixed
Scripts: evidence/plan-rolls-back-archived-commit

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A's commit expired, and A then got a rollback of that XID, as the Java resolver sends. The plan rolled B back without a warning.
- **Cause:** The planner kept each XID's last record, so the start barrier replaced the commit.
- **Fix:** The planner skips start barriers. It now runs `proto/two-phase-cases.txt`, and its model generates them.
- **Test:** `a_plan_decides_each_shared_case` in `planner/two_phase_cases.rs`, and `restore-barrier-replaces-commit.patch`.
