# `xalog restore` cannot follow the manager against a heuristic decision

Status: fixed
Scripts: operator/restore-refuses-commit-override

- **Found by:** a model tester.
- **Symptom:** `--commit` exited with 2 for an unproven rollback, once an operator had rolled a branch back.
- **Cause:** Only a presumed abort could be overridden.
- **Fix:** So can a decision that only follows an operator's, in either direction. The restore then exits with 9 for the split, which an override of an unknown decision did not report either.
- **Test:** `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `restore_follows_the_manager_against_a_heuristic_decision_and_reports_the_split`.
