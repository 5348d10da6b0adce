# An oversized `coordinator_context` waits for locks, uncounted

Status: fixed
Scripts: storage/oversized-context-waits-for-locks

- **Found by:** a model tester, on real processes.
- **Symptom:** 20 requests with contexts of 64 MiB waited for a branch in doubt, took 1,354 MiB, and got the retryable `LOCK_CONFLICT`.
- **Cause:** the length was checked when the vote was logged, and the branch memory counted only operations.
- **Fix:** `Execute` checks it before any wait, and fails its branch as before. It drops a context that it would ignore. [Every other call](../request-memory.md#each-call) has a limit on its size that precedes its waits, and a large `Execute` is charged during its waits for admission and for the lookup of its XID.
- **Cost:** a `Prepare` above 64 KiB is refused without effect, where it rolled its branch back.
- **Test:** `each_call_with_an_oversized_field_is_refused_within_the_sizing_rule` in `crates/xalog/tests/scenarios/request_memory.rs`; `an_oversized_context_is_refused_before_any_lock_wait` and `a_large_execute_is_charged_while_it_waits_for_the_lookup_of_its_xid` in `crates/xalog-engine/tests/engine/request_memory.rs`.
