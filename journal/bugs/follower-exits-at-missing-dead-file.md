# A follower exited when the cleaner removed a segment whose file it had already lost

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead. A model reproduced it in simulation.
- **Symptom:** The process exited with `cannot install a file set: cannot delete`, although nothing needed that file any more. Nothing was lost.
- **Cause:** A failed deletion or recycling of a segment's file counted as a failed write, also if the file did not exist. A leader and a single node use the same code.
- **Fix:** The deletion of a missing file succeeds, and a new segment gets a new file in place of a missing recyclable one.
- **Test:** `a_follower_keeps_running_if_the_files_of_dead_segments_are_missing` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, which failed without the fix.
