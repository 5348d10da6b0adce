# A snapshot takes an operator's commit under 0.1.0 for the manager's

Status: fixed
Scripts: evidence/snapshot-trusts-upgraded-heuristic

- **Found by:** a model tester, on real processes.
- **Symptom:** a snapshot showed a sibling's write without a flag, and the manager then rolled it back.
- **Cause:** 0.1.0 marked such an outcome only by the row that lists it, and snapshots did not read those rows. `Forget` also deleted the only mark.
- **Fix:** snapshots use the lookup of `GetTransaction`. `Forget` of such a decision logs its outcome again, as heuristic. No format changes.
- **Test:** `an_operators_commit_of_version_1_shows_no_sibling` in `crates/xalog-engine/tests/engine/snapshots.rs`, and `a_heuristic_decision_of_version_1_stays_heuristic_after_forget` in `format.rs`.
