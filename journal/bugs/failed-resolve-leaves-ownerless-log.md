# After a `resolve --coordinator-id` that is refused for its arguments, the next `resolve` invents a coordinator

Status: fixed
Scripts: outages/failed-resolve-leaves-ownerless-log

- **Found by:** a model tester, on real processes. It was a regression of [the compatible log](resolve-creates-log-that-old-coordinator-refuses.md).
- **Symptom:** `resolve` without the ID exited with 0 for a random coordinator instead of 3, and the right command was then refused.
- **Cause:** The command creates the log before the options are validated, and a log without an owner counted as an existing one.
- **Fix:** Such a log counts as lost. That also covers a crash before its first record.
- **Test:** `resolve_that_is_refused_for_its_arguments_leaves_the_log_lost`, which failed without the fix. The script passes.
