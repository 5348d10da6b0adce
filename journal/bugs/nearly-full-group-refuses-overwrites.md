# A nearly full group stops accepting overwrites, although its live data does not grow

Status: open
Rank: 4
Scripts: nodes/nearly-full-group-refuses-overwrites

- **Found by:** a model tester, as a lead on real processes: the current build refused all overwrites where 0.3.0 accepted half.
- **Symptom:** Three voters on 80 MiB volumes with 1 MiB segments accept 1,900 rows of 30 kB. One is stopped, and 150 rows a second are overwritten. From 30 to 45 s after the start, every overwrite gets `STORAGE_FULL`, in 2 of 2 runs. In the tester's script, deletes and commits still worked, and no row was wrong.
- **Controls:** 0.3.0 refused every one too, in one run, so the difference between the releases did not repeat. With 1,400 or 1,691 rows, none was refused.
- **Cause:** Not examined. It is also unknown whether the stopped follower matters, and whether the refusals end after the load.
- **Not tried:** No fix was attempted, for lack of time.
- **Test:** Commit 4f113357 has the script `reproductions/nodes/nearly-full-group-refuses-overwrites`, which depends on the timing of the cleaner.
