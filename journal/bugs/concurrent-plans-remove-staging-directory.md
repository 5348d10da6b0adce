# Concurrent jobs removed each other's staging directories

Status: fixed
Scripts: none

- **Found by:** the [restore check](../restore-check.md), in 1 of 24 runs of `plan-restore`, six at a time, with a branch in doubt since before a base.
- **Symptom:** `plan-restore` exited with 1 and `cannot access "/var/tmp": No such file or directory`, although that directory existed. An archiver's base uses the same code.
- **Cause:** a job first removes every unlocked job directory. A new directory is unlocked between its creation and its `flock`. The remover also released its lock before the removal, so it could delete a directory that its owner had locked since.
- **Fix:** the remover keeps the lock, and the owner creates another directory if its own is gone once it has the lock.
- **Test:** `crates/xalog-archive/src/base_job.rs`, `concurrent_jobs_keep_their_directories`.
