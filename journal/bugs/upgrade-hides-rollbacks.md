# An upgraded store reports the rollback of an unknown XID as "unknown", although nothing can expire

Status: no broken promise
Scripts: core2/upgrade-hides-rollbacks

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** On a store of 0.1.0, or a replicated or restored one of 0.2.0, `GetBranch` shows no state for such a rollback, and `Commit` gets `UNKNOWN_XID` with `has_unproven_rollback`. The XID stays fenced, and the commit is refused either way.
- **Cause:** Such a store cannot prove that no commit expired under 0.1.0, and an XID does not tell its age. See `upgrade-forgets-expired-outcomes.md` and the rule for unproven rollbacks.
- **Fix:** In part. The identity file is written only by `init` and by a copy, and a copy keeps its replica file for good. So an identity of version 2 without that file proves that 0.2.0 created the store, and the upgrade records that. The manifest's version is no evidence, because 0.2.0 rewrites it.
- **Why no fix is left to try for the others:** In one execution, 0.1.0 commits branch X with `--outcome-retention`, the outcome expires, the rows are overwritten, the cleaner removes the segment, and the node is restarted without the option. In the other, the option was never set, and the removed records were those of a released branch Y. 0.1.0 stored neither the option nor an expiry, so nothing that is left names X or an expiry. After `Rollback(X)`, "rolled back" is true only in the second, and in the first it splits a transaction. A mirror of 0.2.0 writes the same identity for both, so a replicated or restored store is as ambiguous. Taking the properties of 0.2.0 for evidence [gave a wrong answer](upgrade-through-0.2.0-proves-rollback-of-commit.md). A log that was never cleaned could be searched for expired outcomes, which would help only a store that has had almost no use.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_store_that_version_2_created_reports_the_rollback_of_an_unknown_xid`, and `a_store_of_version_1_fences_an_unknown_xid_without_claiming_its_rollback`.
