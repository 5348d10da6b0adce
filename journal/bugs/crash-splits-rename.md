# After a crash during a renaming vote, the repeated `Prepare` denies a vote that has survived

Status: fixed
Scripts: record/crash-splits-rename

- **Found by:** a model tester, on real processes.
- **Symptom:** the repeated `Prepare` got `UNKNOWN_XID`, while `Recover` listed the vote under `new_xid`.
- **Cause:** the vote's record preceded the old XID's outcome, and a large vote has a batch of its own.
- **Fix:** the outcome comes first, so every vote has it. If a crash keeps only the outcome, another branch may take `new_xid`, so the repetition accepts only a vote of the outcome's incarnation. No format changes. A vote that fails logs one more small record.
- **Options that lost:** the old XID in the vote's record needs a format, and a replay, checkpoint and cleaner that derive an outcome from a vote. One batch for both records does not fit a staged payload.
- **Changed model:** with the outcome first, a rollback of the old XID does exclude the vote. `WITHOUT_IGNORING_OLD_XID` therefore runs against the order of release 0.3.
- **Test:** `repeated_prepare_reports_exactly_the_vote_that_has_survived_a_crash` in `crates/xalog-engine/tests/engine/rename.rs` crashes at each disk operation. `model/rename.pml` refutes the other order, and the repetition without the comparison.
