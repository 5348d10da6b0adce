# A write with a long `--lock-timeout` reports a final refusal

Status: fixed
Scripts: python/long-lock-timeout-exit-status

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** `xalog put --lock-timeout 70s` gave up after 60 s with exit status 4.
- **Cause:** The command left the branch timeout at its default.
- **Fix:** The branch timeout covers the lock timeout. If the node's limit is lower, the command says so and exits with 5.
- **Test:** `a_write_whose_lock_wait_outlasts_the_branch_timeout_is_retryable` in `end_to_end/store_identity.rs`.
