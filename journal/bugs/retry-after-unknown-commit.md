# `run_with_retries` repeats an attempt that has committed

Status: fixed
Scripts: python/retry-after-unknown-commit

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A retryable error from a `finally` block replaced `OutcomeUnknownError`, and a charge of 1,800 became 3,600.
- **Cause:** A commit was recorded only once it was known to have taken effect.
- **Fix:** It is recorded before it is sent, and removed only by a proven rollback. The Rust client had the same fault even after an acknowledged commit, and now keeps such a record for each task. So had the coordinator's `run_with_retries`, where a transaction carries the record from its start until its rollback. A commit that is proven, but whose results are lost, says so (K65).
- **Test:** `clients/python/tests/test_faults.py`, `test_unresolved_commit_is_not_retried_after_another_error`; `no_attempt_follows_one_that_may_have_committed` in `xalog-client`; `attempt_that_fails_after_its_commit_is_neither_repeated_nor_reported_as_rolled_back` in `xalog-coordinator`.
