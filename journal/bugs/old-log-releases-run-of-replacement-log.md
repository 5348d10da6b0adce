# The backup of a lost decision log splits a commit of the log that replaced it

Status: fixed
Scripts: clients4/old-log-releases-run-of-replacement-log

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The log is lost, and the application runs with `coordinator_id`, an empty log and one more node. It dies with a commit that only an old node has received. `xalog resolve` on the lost log's backup releases that commit, and a second one with every endpoint rolls back the other branch. Both exit with 0. 0.2.0 has it too.
- **Cause:** A new log has no gap, so its runs leave no [mark](old-log-releases-unmarked-epoch.md), and it cannot know the backup's last epoch.
- **Fix:** A log [releases only the epochs that it has recorded](slow-clock-hides-lost-run.md). A fixed ID as the mark of a replacement would have been a fourth special case.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `old_log_keeps_the_outcomes_of_a_run_with_a_replacement_log`.
