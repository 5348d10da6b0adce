# A silent background reconnection makes a Python request with a short timeout fail, although its node is reachable again

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [the fix that caused it](idle-client-misses-two-moves.md).
- **Symptom:** After a proxy had ignored connections for 1.3 s, a read with `request_timeout=1` and `lock_timeout=0` got `UNAVAILABLE`. The default timeouts outlast the wait.
- **Cause:** `_Worker._reconnect` holds `attempt_lock` for up to `_RECONNECT_TIMEOUT`, and the caller's worker waits for it.
- **Considered, and not built:** A caller that cancels the background worker. The cancellation can close a stream that has just been accepted, which rolls back other threads' transactions. It also ends the reconnection for good if the caller's own attempt fails.
- **Left to try:** A cancellation of the one attempt, which is atomic with the acceptance of its stream.
- **Workaround:** Retry, or keep `request_timeout` well above 3 s.
- **Test:** `test_request_does_not_wait_for_a_silent_background_attempt`, which is expected to fail.
