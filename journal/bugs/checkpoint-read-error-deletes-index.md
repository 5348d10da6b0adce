# One failed read of an intact checkpoint deleted it

Status: fixed
Scripts: replication/checkpoint-read-error-deletes-index

- **Found by:** a model tester, on real processes.
- **Symptom:** `EIO`, `ENOMEM` or `ENFILE` at the first read of `index/checkpoint` started a rebuild. With a damaged old
  record as well, no later start succeeded.
- **Cause:** `read_checkpoint` mapped every error to `IndexDamaged`. A single failed read of a table at startup had the
  same effect.
- **Fix:** Only bytes that were read and are wrong cause a rebuild. Any other error ends the start, and names the file.
  A table counts as damaged after two failed attempts. Cost: a checkpoint on a bad sector must be deleted by the
  operator, unless [its copy](replica-ignores-checkpoint-copy.md) is intact.
- **Also found,** by the simulation's errors at every read: two failed reads of the table of heuristic decisions still
  caused a rebuild, so that recovery is now repeated first. Two failed reads of such a decision's details listed it
  with the error as its reason; they now end the start.
- **Test:** `xalog-engine/tests/engine/read_errors.rs`:
  `no_failed_open_or_read_of_a_start_causes_a_rebuild_or_a_report_of_corruption`.
