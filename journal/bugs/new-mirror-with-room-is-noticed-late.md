# Values are refused for a moment after a mirror with room begins to count

Status: fixed
Scripts: none

- **Found by:** the mirrored simulation, in seed 1098. The check was loosened, and a model that [reviewed the changed tests](../changed-tests.md) recorded the bug.
- **Symptom:** The only mirror is full, and a second one with room begins to count. Values still get a retryable `STORAGE_FULL` that calls every mirror nearly full. A start that has waited for that mirror refuses its first values in this way. Nothing is lost.
- **Cause:** Only the node's monitor renews the limits of writes, every 100 ms.
- **Fix:** The step in which a mirror's space begins to count marks the limits as outdated. While they are, and the mirrors leave under 1 MiB for values, a new branch waits for the monitor's next update. A branch that began before that mirror counted can still be refused. Waking the monitor as well was built and lost: in two tests of `followers/space.rs` it led to refusals of values, whose cause was not examined. The cost: those branches wait for about 100 ms.
- **Test:** `values_are_accepted_once_a_follower_with_room_counts_beside_a_full_one` in `crates/xalog-simulation/tests/simulation/followers/space.rs`. `tolerate_full_mirrors` no longer has an allowance after a start.
