# `DUPLICATE_XID` reports an expired commit as rolled back, without `has_unproven_rollback`

Status: fixed
Scripts: core/duplicate-start-reports-unproven-rollback

- **Found by:** a model tester, on real processes.
- **Symptom:** A commit expired, and its XID was rolled back. An `Execute` of it then got `DUPLICATE_XID` with `ROLLED_BACK`, and no flag.
- **Cause:** `start_branch` reported the rollback of an unknown XID like an outcome.
- **Fix:** The refusal has `has_unproven_rollback`, and its message says that a commit may have expired. Dropping the state lost: the Rust and Java clients, also those of 0.3.0, conclude from it that this start never takes effect, which is true, and retry the transaction.
- **Test:** `a_duplicate_start_flags_the_rollback_of_an_expired_commit_as_unproven` in `crates/xalog-engine/tests/engine/retention.rs`.
