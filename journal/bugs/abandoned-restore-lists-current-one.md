# An abandoned restore that has met a client of the current one in its first run never marks itself stale

Status: open
Rank: 2
Scripts: ages/abandoned-restore-lists-current-one

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** wrong answer, and acknowledged writes on an abandoned copy.

**Promise:** `journal/bugs/abandoned-restore-serves.md` 32455f9a narrowed docs/backup.md to "a sibling that it has not met before", so the manual now permits this.

**Trigger:** a restored single node stops answering (SIGSTOP), and the operator repeats the restore on another machine. The first node resumes, refuses one client of the second restore, and is restarted. That client connects again.

**Got:** the restarted node refuses only that client. `xalog get` prints the overwritten value, and `xalog put` exits with 0.

**Runs:** 3 of 3; 0 of 1 with `--control`.

**0.3.0:** has it too. 4b6e54d2 marks itself stale, so it is a regression of 32455f9a.

**Cause:** `check_sibling` lists any sibling as abandoned in the first run, including one that was created after this run began. `timelines/ancestry.rs` presents only earlier siblings in a first run (`client.losses.last() < history.losses.last()`), so no test has this order.

**Suggested fix:** by the journal's argument, the timelines alone cannot tell the two orders apart. Either let `restore` name the timeline that it replaces, or record this as an open bug with an expected-failure test, and remove that filter from the model.

**Test:** [`reproductions/ages/abandoned-restore-lists-current-one`](../../reproductions/ages/abandoned-restore-lists-current-one/run), which is expected to fail.
