# `UNLESS_VOTED` rolls back a large branch whose `Prepare` is running

Status: fixed
Scripts: clients/unless-voted-cancels-running-prepare

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A resolver cost a live owner its transaction.
- **Cause:** A request counted as running once it had taken the token, and `Prepare` stages a large record first.
- **Fix:** A staging `Prepare` counts too. Taking the token earlier lost, because a resent `Prepare` would then be refused.
- **Test:** `a_resolver_does_not_cancel_a_running_prepare` in `xalog-engine/tests/engine/lock_waits.rs`.
