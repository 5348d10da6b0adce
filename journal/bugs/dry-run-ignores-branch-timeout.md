# The dry run of a delete holds locks beyond every branch timeout

Status: fixed
Scripts: core15/dry-run-ignores-branch-timeout

- **Found by:** a model tester, on real processes. A regression of [the dry run on a full volume](failed-deletes-of-existing-rows-consume-the-reserve.md).
- **Symptom:** A one-phase delete waits for its second row, and keeps the first locked for its whole `lock_timeout_ms`. No holder is listed, and no rollback ends the wait.
- **Cause:** The dry run precedes the branch, so nothing that ends a branch applies to it.
- **Fix:** It waits for at most 1 s, or the branch's timeout if that is shorter. Its locks still have no listed holder for that time. Cost: in that state, a delete that would have got its lock later gets a retryable `STORAGE_FULL`.
- **Test:** `a_dry_run_releases_its_locks_long_before_its_lock_timeout` in `crates/xalog-engine/tests/engine/reserve.rs`.
