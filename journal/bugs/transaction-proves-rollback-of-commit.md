# `xalog transaction` proves the rollback of a committed transaction

Status: fixed
Scripts: known/transaction-proves-rollback-of-commit

- **Found by:** a model tester.
- **Symptom:** One store answered `prepared` before the commit, and a slower one `released` after it.
- **Cause:** A release proves a rollback only if the branch is still in doubt after it. The stores were asked once, concurrently.
- **Fix:** After an answer with a release, the command asks every store again. Recovery and takeover do the same.
- **Test:** `crates/xalog/tests/end_to_end/fleet/lookup.rs`, `commit_that_is_released_between_the_answers_of_two_stores_is_no_rollback`.
