# A commit made a counter unreadable for good, although the log had its value

Status: fixed
Scripts: known/known-k12-damaged-counter-loses-increments (K12)

- **Found by:** a model tester, on real processes.
- **Symptom:** No mirror. One bit flipped in the newest value of a counter that a prepared branch held, and the index
  was rebuilt. The commit of that branch then wrote an invalid checksum in place of the sum.
- **Cause:** A rebuild read the value from the payload only. The commit repeats it in its checksummed metadata, which
  only a replay used.
- **Fix:** The rebuild falls back on that metadata, and the cleaner no longer moves a damaged value away from it. If the
  damage comes after the cleaner has moved the value, no second copy exists. The key then answers `DATA_CORRUPTED` until
  it is overwritten, like any value whose only copy is damaged.
- **Test:** `xalog-engine/tests/engine/counters.rs`:
  `a_rebuild_takes_the_damaged_value_of_a_held_counter_from_the_metadata_of_its_commit`.
