# Under access rules, an operator's export waits for a half-committed transaction

Status: fixed
Scripts: owners/export-waits-for-two-phase-branch

- **Found by:** a model tester, on real processes.
- **Symptom:** A manager stopped between its two commits. An operator's fleet export exited with 5, even with `--last-committed`.
- **Cause:** [An earlier fix](foreign-sibling-exposes-undecided-write.md) made every snapshot under rules distrust a sibling's commit, whoever relayed it.
- **Fix:** A commit [of the same owner](foreign-sibling-splits-snapshot.md) shows the branch, if the snapshot has one store or its creator may decide every branch.
- **Cost:** Any other creator's fleet snapshot still waits, because it could have altered the messages. After a restart, [the commit's owner may be unknown](foreign-xids-outside-a-series.md).
- **Test:** `operators_snapshot_shows_a_branch_whose_own_sibling_has_committed` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
