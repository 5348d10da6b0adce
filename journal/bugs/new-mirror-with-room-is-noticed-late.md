# Values are refused for a moment after a mirror with room begins to count

Status: open
Scripts: none

- **Found by:** the mirrored simulation, in seed 1098. The check was loosened, and a model that [reviewed the changed tests](../changed-tests.md) recorded the bug.
- **Symptom:** The only mirror is full, and a second one with room begins to count. Values still get a retryable `STORAGE_FULL` that calls every mirror nearly full. A start that has waited for that mirror refuses its first values in this way. Nothing is lost.
- **Cause:** Only the node's monitor renews the limits of writes, every 100 ms.
- **Fix:** None was tried, for lack of time. Left to try: renew the limits and the spare segments when a mirror begins to count, and before a start returns. Until then, `tolerate_full_mirrors` accepts the refusal for 300 ms.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, `values_are_accepted_once_a_mirror_with_room_counts_beside_a_full_one`, an expected failure on a running node. It passes with a delay of 300 ms before the write.
