# A suspended import writes a batch again whose outcome has expired

Status: fixed
Scripts: operator2/suspended-import-rewrites-expired-batch

- **Found by:** a model tester.
- **Symptom:** The response to a commit was lost, and the import slept beyond `--outcome-retention`. It then overwrote 500 of 500 later updates, and exited with 0.
- **Cause:** Within a run, every successful `Rollback` counted as proof. The Rust, Python and Java clients did compare the commit's age with `retained_age_ms`, but by a monotonic clock, which stops while a machine is suspended.
- **Fix:** The import makes that comparison, and exits with 4 without proof. Every client takes the larger of the monotonic and the wall-clock age. The coordinator needs neither, because its outcomes never expire. Cost: one more clock read for each one-phase commit, and a forward step of the wall clock can turn a rollback into an unknown outcome.
- **Test:** `end_to_end/transfer/lost_response.rs`; `xalog-client/src/commit_time.rs`; Python's `test_commit_that_expires_while_the_machine_is_suspended_is_unknown`; Java's `CommitTimeTest`. No machine was suspended.
