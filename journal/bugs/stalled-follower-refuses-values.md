# One stalled follower makes a group refuse values

Status: fixed
Scripts: final10/stalled-follower-refuses-values

- **Found by:** a model tester, on real processes.
- **Symptom:** On equal volumes, under overwrites, the former leader's `log/` or `index/` volume stalls after a transfer of the leadership. Dead data fills the new leader, and every value gets `STORAGE_FULL` until the stall ends, while `xalog mirrors` shows both followers as `counting`. It showed in 11 of 12 runs. Nothing is lost.
- **Cause:** A follower was left behind only if it exceeded its cleaning budget during a snapshot. The store also waited for one that had no budget yet, one that stalled in its report of space, and one that lacked space until its next snapshot. A full leader sends no batch, so the session never timed out.
- **Fix:** A follower whose snapshot or report has made no progress for 6 s is left behind too, if space is urgent and another member keeps up. `xalog mirrors` then shows the error. Treating a missing budget as an exceeded one would have covered only the first case, and would have left behind the healthy follower whose first snapshot ends second.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/slow_disk.rs`, the three tests `values_are_accepted_while_...`, one for each case.
