# Deletes fill the smaller volume of the only mirror, and the store stops

Status: fixed
Scripts: space2/deletes-fill-the-mirror

- **Found by:** a model tester, as a gap in [the fix for a smaller mirror](k34-full-mirror-stops-store.md).
- **Symptom:** the node refused values and advised deletes. Scattered one-row deletes then filled the mirror, and every request waited until its volume was enlarged.
- **Cause:** only the node's own volume limited small deletes, and only it made cleaning and checkpoints urgent.
- **Fix:** the node applies the floor of its own spare segments to the mirror with the most space. Below it, deletes get `STORAGE_FULL`, and the cleaner and the checkpointer work as on a full volume.
- **Test:** `deletes_are_refused_before_their_outcomes_fill_the_only_mirror` in `crates/xalog-simulation/tests/simulation/mirror_space.rs`.
