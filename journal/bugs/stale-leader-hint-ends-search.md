# The leader hint of an earlier search gives a pinned client a final `STALE_STORE` from a healthy group

Status: fixed
Scripts: clients2/stale-leader-hint-ends-search

- **Found by:** a model tester, on real processes, while checking the fix of [foreign-leader-hint](foreign-leader-hint.md). 0.2.0 has it too.
- **Symptom:** A leader dies and is replaced, and another store takes its address. Of 150 idle Python clients with a store ID, 9 to 28 failed their next call with a `StaleStoreError` that is not retryable.
- **Cause:** A search ends when the leader that the store's followers name refuses. Hints outlive their search, so the other store's refusal ended it if it arrived before a follower's answer. The Rust and Java clients had the same rule.
- **Fix:** A hint ends a search only while a follower's latest answer in that search names the address. Clearing the hints lost: an old one may be the only way to a new member. No cost.
- **Test:** `the_hint_of_an_earlier_search_does_not_end_the_search` in `xalog-client/tests/client/group.rs`, and its namesakes in the Python client's `test_failover.py` and in Java's `LeaderSearchTest`.
