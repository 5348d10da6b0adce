# A snapshot's hold of commits ignores `remaining_time_ms`, and the request commits after its caller's deadline

Status: fixed
Scripts: record/commit-hold-ignores-remaining-time

**Found by:** a model tester, on real processes.

**Severity:** other promise (minor).

**Promise:** promise (a). `xalog.proto`, `remaining_time_ms`: "Time until the caller gives this work up. No wait in the node lasts longer."

**Trigger:** an ordinary fault: the client of a fleet snapshot stalls or dies between its first two `AdvanceSnapshot` calls. Another client sends an `Execute` with `COMPLETION_COMMIT` and `remaining_time_ms` 20.

**Expected:** a retryable refusal after about 20 ms, as behind a lock or in the admission queue.
**Got:** `COMMITTED` after 200 ms. A caller that has given up by then has an unknown outcome instead of a refusal. A fleet backup uses the same wait, with a `--hold-timeout` of up to 30 s (not run).

**Runs:** 3 of 3, with 200 to 208 ms; control (a wait for a lock) 0 of 3, with 20 to 58 ms.

**Cause:** `crates/xalog-engine/src/xa/mod.rs:80` awaits `commit_holds.wait_for_release()` without a deadline. `WaitParameters::for_execute` starts the request's time only afterwards, so later waits get the whole budget again.

**Fix:** The wait ends at `remaining_time_ms`. The request then gets `OVERLOADED`, and its branch is rolled back, like one that exceeds a memory limit. A rollback is never held. A shorter wait is subtracted from the time that later waits get.

**Cost:** A hold that outlasts a caller's deadline now fails that transaction, which used to commit late.

**Tests:** `crates/xalog-engine/tests/engine/commit_holds.rs`.

The promises:

- (a) Every lock wait has a timeout: `lock_timeout_ms` (0 refuses at once), otherwise 1 s or an immediate refusal behind a queue of over 100 ms, and no wait exceeds `remaining_time_ms`.
