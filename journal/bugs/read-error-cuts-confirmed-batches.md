# One failed read made a follower zero intact, confirmed batches

Status: fixed
Scripts: replication/read-error-cuts-confirmed-batches

- **Found by:** a model tester, on real processes.
- **Symptom:** The node was lost just after its mirror had confirmed several batches with one write. One `pread64`
  failed with `EIO` during `promote`, which exited with 0 and lost all of those batches.
- **Cause:** `find_damage` took a failed read for a damaged batch. That suited the scrub, but opening a follower used it
  to decide where to cut the last group, and ignored the synced position in the manifest.
- **Fix:** `find_damage` returns the error. Only `find_segment_damage`, whose result leads to a repair from a copy,
  counts an unreadable batch, and only after `retry_failed_read` has tried twice. A group that the manifest records as
  synced is never cut. The audit of the other sites changed `measure_saved_tail`, `is_hard_linked` and
  `LogDirectory::read_at`, which had reported `EIO` as corruption, so that a rebuild exited with 8. Retrying alone lost
  as an option: two errors would still have cut the group.
- **Test:** `xalog-log/tests/log/follower.rs`: `failed_reads_never_cut_an_intact_group`,
  `a_damaged_group_that_the_manifest_records_as_synced_is_not_cut`.
