# `xalog resolve --coordinator-id` creates a decision log that a coordinator of 0.3.0 cannot open

Status: fixed
Scripts: runbooks/resolve-creates-log-that-old-coordinator-refuses

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** During an upgrade, the new command replaced the lost log of an application of 0.3.0, which then refused its format 5.
- **Cause:** Every new log had the binary's newest format.
- **Fix:** `resolve` creates it in format 4, which every upgraded log has too.
- **Option that lost:** Format 4 for the logs that applications create. Only format 5 proves that an unreadable block after the log's end hides no batch, so such a block would stop their starts.
- **Cost:** A log that `resolve` has created lacks that proof.
- **Test:** `resolve_replaces_a_lost_log_in_the_format_of_the_previous_release` in `coordinator/operator.rs`.
