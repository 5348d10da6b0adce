# A restarted JVM reports a deposed leader as a stale store

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading the new decision log.
- **Symptom:** if the deposed leader answered first, the request failed with `STALE_STORE` and the advice to accept a loss of data.
- **Cause:** the search for the leader ignored the incarnation that the decision log remembers.
- **Fix:** the search waits for that incarnation, as it does for one that the client has seen. If no such leader answers within 3 s, the next attempt still reports the older one as stale, because it may be an old copy.
- **Test:** `FailoverTest.newClientWaitsForTheIncarnationThatTheDecisionLogRemembers`.
