# Recovery rolls back the votes of a reverted disk if the sibling fails during the check of its release

Status: fixed
Scripts: witnesses/sibling-crash-defeats-release-check

- **Found by:** a model tester, on real processes, in [the check of logged releases](disk-reverted-with-coordinator-log.md).
- **Symptom:** A node's disk and the coordinator's log were reverted together. `resolve` kept the votes in doubt, but rolled all of them back in a run in which the sibling was killed.
- **Cause:** The check asks each store again after the decision, and took a missing answer for the absence of a release.
- **Fix:** The resolution is repeated once that store answers, unless another store shows a rollback or lacks its vote, and has lost no records. A transaction that the log lists as finished needs no check, so a sibling that is down does not block it. Votes that are resolved separately from their XID's entry had no check at all, and now have the same one.
- **Cost:** A store that fails just after its answer delays a presumed abort, as one does that fails just before it.
- **Test:** `rollback_awaits_a_store_that_no_longer_answers_unless_another_answer_proves_it` in `crates/xalog-coordinator/src/recovery/release_check.rs`. No test has a separate vote beside a reverted log.
