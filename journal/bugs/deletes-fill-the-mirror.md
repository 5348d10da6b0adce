# Deletes fill the smaller volume of the only mirror, and the store stops

Status: fixed
Scripts: space2/deletes-fill-the-mirror

- **Found by:** a model tester, as a gap in [the fix for a smaller mirror](k34-full-mirror-stops-store.md).
- **Symptom:** the node refused values and advised deletes. Scattered one-row deletes then filled the mirror, and every request waited until its volume was enlarged.
- **Cause:** only the node's own volume limited small deletes, and only it made cleaning and checkpoints urgent.
- **First fix:** a limit for deletes by the mirror's space, below which cleaning was urgent. A second model tester saw the same stop in 3 of 10 runs of that script and 3 of 6 of `xalog bench`: two urgent passes at once wrote more than the mirror could stage.
- **Fix:** [all rules of a full volume](../mirror-space.md#a-smaller-or-a-filled-volume) apply to the mirror with the most space. Near its limit each pass waits for a snapshot, so cleaning is slower there.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `scattered_deletes_free_a_follower_that_fast_writes_have_filled`, `deletes_are_refused_before_their_outcomes_fill_the_only_follower`.
