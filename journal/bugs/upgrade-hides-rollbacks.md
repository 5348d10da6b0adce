# An upgraded store reports the rollback of an unknown XID as "unknown", although nothing can expire

Status: open
Scripts: core2/upgrade-hides-rollbacks

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** On a store of 0.1.0, or one of 0.2.0 that never ran for ten minutes, `GetBranch` shows no state for such a rollback, and `Commit` gets `UNKNOWN_XID` with `has_unproven_rollback`. The XID stays fenced.
- **Cause:** Such a store cannot prove that no commit expired under 0.1.0, and an XID does not tell its age. See `upgrade-forgets-expired-outcomes.md` and the rule for unproven rollbacks.
- **Fix:** None. Trusting such a store brings back a split transaction, which is worse than an answer that is too cautious. The manifest's format version is no evidence, because 0.2.0 rewrites that of a 0.1.0 store.
- **Test:** expected failure: `crates/xalog-engine/tests/engine/format.rs`, `an_upgraded_store_without_retention_reports_the_rollback_of_an_unknown_xid`.
