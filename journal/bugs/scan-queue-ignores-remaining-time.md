# A scan that waits for memory ignores `remaining_time_ms`

Status: fixed
Scripts: requests/scan-queue-ignores-remaining-time

- **Found by:** a model tester, on real processes. It was a regression of [the queue of scans](refused-scan-starves.md), and is in no release.
- **Symptom:** Beside 160 cold scans, a booking with `remaining_time_ms` 200 gets `OVERLOADED` after more than 5 s, and keeps its locks meanwhile.
- **Cause:** The wait for the overcommit permit had only its fixed timeout. The end of the branch did not end it either.
- **Fix:** It ends at the caller's deadline with `OVERLOADED`, and at once when the branch is rolled back.
- **Cost:** None in speed or format. A scan with a short deadline is refused sooner.
- **Test:** `engine/request_memory.rs`, `a_scan_leaves_the_overcommit_queue_at_its_deadline_and_when_its_branch_ends`.
