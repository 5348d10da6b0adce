# `restore` cannot override an operator's decision in a fleet backup of 0.2.0

Status: fixed
Scripts: operator7/restore-refuses-override-of-0.2.0-backup

- **Found by:** a model tester, on real processes.
- **Symptom:** `--commit` exited with 2 for a transaction of which an operator had rolled back one branch.
- **Cause:** The `fleet.json` of 0.2.0 lacks the fields that [the override](restore-refuses-commit-override.md) reads.
- **Fix:** They are inferred from the saved reason. Assessing the cut again lost: a machine has only its own store's directory, and all must reach the same decisions. The other decisions in such a backup thus stay those of 0.2.0's rule.
- **Test:** `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `restore_follows_the_manager_against_a_heuristic_decision_and_reports_the_split`.
