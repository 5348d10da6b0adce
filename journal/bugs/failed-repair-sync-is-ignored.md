# A failed sync of a repaired batch was ignored, and the page cache hid the damage

Status: fixed
Scripts: contracts/failed-repair-sync-is-ignored

- **Found by:** a model tester, on real processes.
- **Symptom:** The sync of a batch from a mirror failed with `EIO`. The node went on, and reads and the scrub saw the
  cached pages, although the device kept the damage.
- **Cause:** The repair skipped the eviction after the error, and only logged it. Removing a large file likewise
  discarded the error of its directory sync.
- **Fix:** `Log::overwrite_batch` evicts the pages in any case, and fails the log, which ends the process. `remove_file`
  returns the error of its sync.
- **Test:** `xalog-log/tests/log/recovery.rs`:
  `a_failed_sync_of_a_repaired_batch_fails_the_log_and_leaves_the_damage_visible`. The removal has no test.
