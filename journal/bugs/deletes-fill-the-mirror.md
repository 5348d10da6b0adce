# Deletes fill the smaller volume of the only mirror, and the store stops

Status: open, in part
Scripts: space2/deletes-fill-the-mirror

- **Found by:** a model tester, as a gap in [the fix for a smaller mirror](k34-full-mirror-stops-store.md).
- **Symptom:** the node refused values and advised deletes. Scattered one-row deletes then filled the mirror, and every request waited until its volume was enlarged.
- **Cause:** only the node's own volume limited small deletes, and only it made cleaning and checkpoints urgent.
- **Fix:** the node applies the floor of its own spare segments to the mirror with the most space. Below it, deletes get `STORAGE_FULL`, and the cleaner and the checkpointer work as on a full volume.
- **Still open:** a second model tester saw the same stop after the fix, in 3 of 10 runs of that script and 3 of 6 of `xalog bench`. The mirror stays `catching_up`, without room for a snapshot. The cause is not isolated, and no test shows it.
- **Test:** `deletes_are_refused_before_their_outcomes_fill_the_only_mirror` in `crates/xalog-simulation/tests/simulation/mirror_space.rs`.
