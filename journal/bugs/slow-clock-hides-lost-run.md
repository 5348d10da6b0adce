# An old decision log that has run with a slow clock splits a commit of a lost run

Status: open
Scripts: clients4/slow-clock-hides-lost-run

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The lost run used a node that the copy does not know, and died with a partly delivered commit. `xalog resolve` runs on the copy with a clock before that run's start, then with the right clock, then with every endpoint. All exit with 0, and the booking is split. 0.2.0 has it too.
- **Cause:** The slow run takes an epoch inside the [marked gap](old-log-releases-unmarked-epoch.md). The next run finds no mark after that epoch, and releases the lost run's commit.
- **Fix:** None yet. Left to try: once a store shows a foreign gap, keep every later gap of that log there. The released ranges would then grow with each run.
- **Test:** `crates/xalog-coordinator/tests/in_process/epoch_marks.rs`, `old_log_keeps_the_outcomes_of_a_lost_run_after_a_run_with_a_slow_clock`, expected to fail.
