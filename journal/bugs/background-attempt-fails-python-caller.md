# A silent background reconnection makes a Python request with a short timeout fail, although its node is reachable again

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [the fix that caused it](idle-client-misses-two-moves.md).
- **Symptom:** After a proxy had ignored connections for 1.3 s, a read with `request_timeout=1` and `lock_timeout=0` got `UNAVAILABLE`.
- **Cause:** `_Worker._reconnect` held `attempt_lock` for its whole attempt, and the caller's worker waited for it.
- **Fix:** The background attempt takes the lock only to publish its stream. If a caller has opened one meanwhile, it closes its own, which has carried only the handshake.
- **Option that lost, not built:** A caller that cancels the background worker can close a stream that has just been accepted.
- **Cost:** Two connections may be opened at once.
- **Test:** `test_request_does_not_wait_for_a_silent_background_attempt`, which was expected to fail.
