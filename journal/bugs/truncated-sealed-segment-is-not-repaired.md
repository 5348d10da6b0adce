# A node did not fetch a truncated segment from its mirror

Status: fixed
Scripts: mirrors/truncated-sealed-segment-is-not-repaired, mirrors/repaired-short-segment-stops-cleaning

- **Found by:** a model tester, on real processes.
- **Symptom:** an old segment of a stopped node was truncated. After the start, its rows gave `DATA_CORRUPTED`, or they were repaired but the file stayed short. No snapshot could be made, so the cleaner stopped and the volume filled.
- **Cause:** a start checked that each listed segment exists, but not its length.
- **Fix:** if all mirrors are admitted, a start compares every length, and fetches a short segment like a missing one. That opens each segment once more. Otherwise the node starts as before, with the rows that it has. A segment that is truncated under a running node still needs a restart.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_leader_fetches_a_truncated_segment_at_its_start`.
