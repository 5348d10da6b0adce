# A stream stopped reading while its repeated reads waited for the branch that its next request decided

Status: fixed
Scripts: protocol/commit-blocked-by-repeated-reads

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** 20 scans of 2 MB finished together and ran again, behind a second branch. That branch's `Commit`, on the same stream, took the scans' whole lock timeout.
- **Cause:** a repeated read kept the reservation for its response while it waited for locks, and those reservations paused the stream.
- **Fix:** the read runs under its reservation with a lock timeout of 0. After a conflict it waits without one, and checks the budget again. Such a conflict counts in `xalog_lock_conflicts_total`. Repeating without any reservation lost: all waiting cold reads would start together, and most would be discarded again.
- **Test:** `crates/xalog/tests/scenarios/overload/connections.rs`, `repeated_reads_that_wait_for_a_branch_do_not_block_its_decision`.
