# Recovery rolls back a committed branch on a restored store, because its sibling is released

Status: fixed
Scripts: known/known-k19-resolve-rolls-back-released-commit, operator1/watcher-rolls-back-restored-commit (K19)

- **Found by:** a model tester.
- **Symptom:** A backup had branches in doubt that later committed. After the restore, `xalog resolve --accept-data-loss` or any takeover rolled them back, and exited with 0.
- **Cause:** A release proves a rollback only beside a branch that has never acknowledged a decision. A restored store may have lost its acknowledgement. `xalog transaction` had that condition, and the two recovery paths each had a copy of the rule without it.
- **Fix:** `weigh_evidence` is now the only rule, and takes the loss into account for every kind of evidence. `GetBranch` reports whether a vote precedes an accepted loss, by sequence number. Unmarked transactions use the resolution loop of marked ones, in place of their own inquiry. Without proof the branch stays in doubt, is logged and named, and `resolve` exits with 9. Cost: an operator must decide such branches; recovery of an unmarked transaction sends one `GetBranch` to each participant, where a listing used to suffice.
- **Lost option:** applying an operator's decision of the restored branch to the rest. The lost evidence may be the opposite decision, so it could hide a split.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `released_commit_stays_in_doubt_on_a_restored_store_until_an_operator_decides_it`; `WITHOUT_INTACT_WITNESS` in `model/one_sync.pml`.
