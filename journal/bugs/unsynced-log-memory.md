# Writes in a branch's second request filled the unsynced log without a bound

Status: fixed
Scripts: protocol/unsynced-log-memory

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** during a stall of the disk, 3,072 branches each prepared 400 KiB, and a node sized for 448 MiB took 1,300.
- **Cause:** only a branch's first request, and a record of 1 MiB or more, waited for the log. The append returned the branch's memory while the values were still queued.
- **Fix:** a record of 4 KiB or more waits like a large one while 32 MiB are unsynced. It waits in branch memory, whose limit refuses the excess. The branch is active meanwhile, so its timeout applies. Waiting before the operations run lost, because nothing would count the waiting requests.
- **Test:** `crates/xalog-engine/tests/engine/throttle.rs`, `the_later_requests_of_branches_keep_their_values_in_branch_memory_while_the_log_is_full`.
