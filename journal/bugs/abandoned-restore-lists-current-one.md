# An abandoned restore that has met a client of the current one in its first run never marks itself stale

Status: fixed
Scripts: ages/abandoned-restore-lists-current-one

- **Found by:** a model tester, on real processes.
- **Symptom:** A restored node was suspended, and the restore repeated elsewhere. The first node resumed, refused a client of the second, and then served old rows across restarts.
- **Cause:** A first run listed every sibling as abandoned, even one that was restored during that run.
- **Fix:** [A timeline's ID has its time](../dated-timelines.md), and a store marks itself stale for a sibling that is dated after the start of its process. [A wrong clock](wrong-clock-hides-later-restore.md) can hide that order.
- **Test:** `an_abandoned_restore_that_has_never_stopped_stops_serving_once_it_has_seen_the_current_one` in `end_to_end/fleet/timelines.rs`.
